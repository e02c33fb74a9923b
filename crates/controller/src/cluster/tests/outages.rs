//! Programs run on where they are while the metadata store is out, and a slow one still serves.

use driftwood_protocol::control::Order;

use super::world::*;
use crate::cluster::{Command, DisconnectReason, TICK};
use crate::view::{Drain, Upgrade};

#[test]
fn an_executor_that_pauses_or_loses_its_connection_in_an_outage_is_not_evicted() {
    let hiccups: [fn(&mut World); 3] = [
        |world| {
            world.node("e0").is_paused = true;
            world.pass(secs(5));
            world.node("e0").is_paused = false;
        },
        |world| {
            world.disconnect("e0", DisconnectReason::Dropped);
            world.pass(secs(1));
            world.connect("e0");
        },
        |world| {
            world.node("e0").paused_percent = 75;
            world.pass(secs(3));
            world.node("e0").paused_percent = 0;
        },
    ];
    for (hiccup, into_outage) in hiccups.iter().flat_map(|it| [(it, ms(0)), (it, secs(10))]) {
        let mut world = World::with_programs(4, 4, 19);
        world.start("last").unwrap();
        world.is_metadata_down = true;
        world.pass(into_outage);
        hiccup(&mut world);
        world.pass(secs(20));
        assert_eq!((world.node("e0").is_evicted, world.load("e0")), (false, 5));
        world.is_metadata_down = false;
        world.pass(secs(2));
        assert!(world.sealed.is_empty());
    }
}

#[test]
fn an_executor_that_dies_in_an_outage_is_failed_over_as_that_ends() {
    for is_killed in [true, false] {
        let mut world = World::with_programs(2, 2, 4);
        world.is_metadata_down = true;
        match is_killed {
            true => world.kill(&["e0"]),
            false => world.node("e0").is_paused = true,
        }
        world.pass(secs(10));
        world.is_metadata_down = false;
        world.run_until_idle();
        assert_eq!(world.load("e1"), 4);
    }
}

#[test]
fn an_executor_is_told_of_its_eviction_only_once_its_log_is_sealed() {
    for reconnects in [false, true] {
        let mut world = World::with_programs(2, 2, 4);
        (world.is_journal_down, world.node("e0").is_paused) = (true, true);
        world.pass(secs(1));
        assert_eq!(world.evictions(), ["e0"]);
        world.node("e0").is_paused = false;
        if reconnects {
            world.disconnect("e0", DisconnectReason::Deliberate);
            world.connect("e0");
        }
        world.pass(secs(3));
        assert_eq!(
            (world.node("e0").is_evicted, world.load("e0"), world.load("e1")),
            (false, 2, 2)
        );
        world.is_journal_down = false;
        world.run_until_idle();
        assert_eq!((world.node("e0").is_evicted, world.load("e1")), (true, 4));
    }
}

#[test]
fn a_drain_releases_no_program_until_a_commit_lands() {
    let mut world = World::with_programs(2, 2, 4);
    world.is_metadata_down = true;
    world.ask(Command::Drain("e0".into(), Drain::default()));
    world.pass(secs(90));
    assert_eq!(world.load("e0"), 2);
    world.is_metadata_down = false;
    world.pass(secs(1));
    assert_eq!(world.load("e1"), 4);
}

#[test]
fn an_upgrade_that_waits_for_its_turn_is_withdrawn_in_an_outage() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("new");
    world.node("e0").defers_orders = true;
    world.ask(Command::Upgrade("p0".into(), Upgrade::default()));
    world.pass(secs(3));
    let withdrawal = Order::Abandon(world.incarnation("p0").program);
    assert!(!world.node("e0").unread.contains(&withdrawal));
    world.is_metadata_down = true;
    world.pass(secs(3));
    assert!(world.node("e0").unread.contains(&withdrawal));

    world.connect("e0");
    world.pass(secs(3));
    assert!(!world.node("e0").unread.iter().any(|it| matches!(it, Order::Upgrade { .. })));
    (world.is_metadata_down, world.node("e0").defers_orders) = (false, false);
    world.pass(secs(1));
    world.command(Command::Upgrade("p0".into(), Upgrade::default())).unwrap();
}

#[test]
fn commands_wait_for_a_store_whose_every_commit_is_slow_but_not_for_one_that_is_out() {
    let mut world = World::new(1, 1);
    let is_refused_within = |world: &mut World, ticks: u32| {
        let commit = world.cluster.confirm_leadership();
        world.is_metadata_down = true;
        world.pass(TICK * ticks);
        let confirmation = world.cluster.confirmation(commit);
        assert!(world.has_problem("metadata store"));
        world.is_metadata_down = false;
        world.run_until_idle();
        confirmation.is_some()
    };
    let refusals = [50, 50, 60, 50, 400].map(|ticks| is_refused_within(&mut world, ticks));
    assert_eq!(refusals, [true, false, false, false, true]);
    world.pass(secs(60));
    assert!(is_refused_within(&mut world, 50));
}
