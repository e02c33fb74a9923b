use driftwood_protocol::Epoch;
use driftwood_protocol::control::{Order, Secret};

use super::world::*;
use crate::cluster::{Command, Input};
use crate::view::{Drain, NodeState, ProgramState, RefusalKind};

#[test]
fn a_new_leader_changes_nothing_that_works() {
    let mut world = World::with_programs(4, 2, 12);
    world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    let describe = |world: &World| {
        let warm: Vec<_> = world.nodes.values().map(|node| node.warm.clone()).collect();
        let standbys: Vec<_> = (0..12).map(|n| world.inspect(&format!("p{n}")).standby).collect();
        let mut settings = world.nodes["a0"].settings.clone();
        // This names the leader's term.
        settings.credentials_version = Default::default();
        (world.cluster.programs(), standbys, warm, settings)
    };
    let before = describe(&world);
    world.elect();
    world.pass(secs(10));
    assert_eq!(describe(&world), before);
}

#[test]
fn a_new_leader_finishes_a_failover_as_soon_as_the_standby_has_found_it() {
    let mut world = World::with_programs(3, 1, 4);
    assert_eq!(
        [world.inspect("p0").standby.unwrap(), world.inspect("p3").standby.unwrap()],
        ["e1", "e2"]
    );
    world.is_journal_down = true;
    world.kill(&["e0"]);
    world.is_journal_down = false;
    world.node("e2").is_paused = true;
    world.elect();
    world.pass(ms(100));
    world.node("e2").is_paused = false;
    world.connect("e2");
    world.pass(ms(50));
    assert_eq!([world.owner("p0"), world.owner("p3")], ["e1", "e2"]);
}

#[test]
fn an_executor_that_died_with_no_leader_is_given_a_grace_period_and_then_evicted() {
    let mut world = World::with_programs(3, 3, 3);
    world.nodes.remove("e0");
    world.node("e1").is_paused = true;
    world.elect();
    world.pass(secs(2));
    world.node("e1").is_paused = false;
    world.connect("e1");
    assert!(world.evictions().is_empty());
    world.pass(secs(1));
    assert_eq!(world.evictions(), ["e0"]);
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn a_zombie_is_turned_away_by_a_leader_that_never_knew_it() {
    let mut world = World::with_programs(2, 2, 2);
    world.node("e0").is_paused = true;
    world.pass(secs(2));
    world.elect();
    world.node("e0").is_paused = false;
    world.connect("e0");
    assert!(world.node("e0").is_evicted);
    let live = vec![world.node("e1").hello.boot];
    assert_eq!(world.node("a0").settings.executors, live);
}

#[test]
fn a_program_released_for_a_leader_that_died_is_placed_by_the_next() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e0").defers_orders = true;
    world.ask(migrate("p0", "e1"));
    world.is_metadata_down = true;
    world.handle_deferred_orders("e0");
    world.node("e0").defers_orders = false;
    assert_eq!(world.load("e0") + world.load("e1"), 0);
    world.is_metadata_down = false;
    world.elect();
    world.pass(secs(2));
    assert_eq!(
        (world.state("p0"), world.incarnation("p0").epoch),
        (ProgramState::Running, Epoch(2))
    );
}

#[test]
fn a_new_leader_finishes_a_stop_and_a_drain() {
    let mut world = World::with_programs(2, 2, 4);
    world.node("e0").defers_orders = true;
    world.ask(Command::Stop("p0".into()));
    world.ask(Command::Drain("e0".into(), Drain::default()));
    let stop = Order::Stop(world.incarnation("p0"));
    assert!(world.node("e0").unread.contains(&stop));

    world.node("e0").defers_orders = false;
    world.elect();
    world.pass(secs(1));
    assert_eq!(
        (world.state("p0"), world.node_state("e0")),
        (ProgramState::Exited, NodeState::Drained)
    );
}

#[test]
fn a_leader_without_metadata_keeps_its_nodes_while_it_hears_a_follower() {
    let mut world = World::with_programs(2, 2, 2);
    world.is_metadata_down = true;
    for _ in 0..100 {
        world.input(Input::Follower("c0".into()));
        world.pass(ms(200));
    }
    assert!(!world.has_resigned && world.has_problem("metadata store has not answered"));
    assert_eq!(world.start("new").unwrap_err().kind, RefusalKind::Unavailable);
    assert_eq!(world.state("p0"), ProgramState::Running);

    world.pass(secs(2));
    assert!(world.has_resigned, "it may be the one that is cut off");
}

#[test]
fn a_leader_that_is_cut_off_before_it_has_met_the_other_controller_resigns_all_the_same() {
    for controllers in [1, 2] {
        let mut world = World::new(1, 1);
        world.node("e0").vitals.controllers = controllers;
        world.is_metadata_down = true;
        world.pass(secs(6));
        assert_eq!(world.has_resigned, controllers > 1);
    }
}

#[test]
fn a_leader_that_cannot_seal_resigns_and_its_successor_takes_longer_to() {
    let mut world = World::with_programs(2, 2, 2);
    world.input(Input::Follower("c0".into()));
    world.is_journal_down = true;
    world.kill(&["e0"]);
    world.pass(secs(6));
    assert!(world.has_resigned, "e1 can reach the journal, so another controller might");

    world.elect();
    world.has_resigned = false;
    world.pass(secs(14));
    assert!(!world.has_resigned, "the journal is probably down for both");
    world.pass(secs(2));
    assert!(world.has_resigned, "by now it may be back for the other alone");
}

#[test]
fn a_leader_that_no_executor_has_ever_reached_resigns_if_there_are_programs_to_run() {
    for programs in [0, 2] {
        let mut world = World::with_programs(2, 2, programs);
        world.input(Input::Follower("c0".into()));
        world.node("e0").is_paused = true;
        world.node("e1").is_paused = true;
        world.elect();
        world.pass(secs(16));
        assert_eq!(world.has_resigned, programs > 0);
    }
}

#[test]
fn a_leader_that_hears_anchors_but_no_executor_resigns() {
    let mut world = World::with_programs(2, 2, 2);
    world.input(Input::Follower("c0".into()));
    world.node("e0").is_paused = true;
    world.node("e1").is_paused = true;
    world.pass(secs(6));
    assert!(world.has_resigned);
}

fn is_stored_bare(world: &World, text: &str) -> bool {
    world.metadata.values().any(|value| String::from_utf8_lossy(value).contains(text))
}

#[test]
fn secrets_and_specs_are_stored_encrypted_and_outlive_their_leader() {
    let mut world = World::new(1, 1);
    world.start("confidential").unwrap();
    world
        .command(Command::SetSecret("KEY".into(), Secret("hunter2".into()), Default::default()))
        .unwrap();
    world.elect();
    world.pass(secs(1));

    assert!(!is_stored_bare(&world, "hunter2") && !is_stored_bare(&world, "confidential"));
    assert_eq!(world.nodes["a0"].settings.secrets["KEY"].value.0, "hunter2");
    assert_eq!(world.state("confidential"), ProgramState::Running);
}
