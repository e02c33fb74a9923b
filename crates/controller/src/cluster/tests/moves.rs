use driftwood_protocol::Epoch;
use driftwood_protocol::control::{Order, Report};

use super::world::*;
use crate::cluster::{Command, DisconnectReason, TICK};
use crate::view::{Drain, Ending, Migrate, NodeState, ProgramState, RefusalKind};

fn drain(node: &str) -> Command {
    Command::Drain(node.into(), Drain::default())
}

fn count(orders: &[Order], which: fn(&Order) -> bool) -> usize {
    orders.iter().filter(|order| which(order)).count()
}

#[test]
fn the_source_is_released_only_after_a_quick_round() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").defers_orders = true;
    let request = world.ask(migrate("p0", "e1"));
    for _ in 0..2 {
        world.pass(ms(300));
        world.handle_deferred_orders("e1");
        assert_eq!((world.load("e0"), world.state("p0")), (1, ProgramState::Moving));
    }
    world.handle_deferred_orders("e1");
    assert_eq!(world.load("e0"), 0);
    assert!(!world.replies.contains_key(&request));
    world.handle_deferred_orders("e1");

    world.wait(request).unwrap();
    assert_eq!(count(&world.node("e1").received, |it| matches!(it, Order::Prepare(..))), 3);
    assert_eq!(
        (world.owner("p0"), world.inspect("p0").past[0].ending),
        ("e1".into(), Ending::Migrated)
    );
    assert!(world.node("e0").programs.is_empty());
}

/// As when a guest never blocks, and gets half as much CPU time at the destination.
#[test]
fn a_program_that_outruns_its_replica_is_released_and_goes_on_from_its_newest_checkpoint() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").defers_orders = true;
    let request = world.ask(migrate("p0", "e1"));
    let layers = world.checkpoint("p0", &[1]);
    for round in [3, 6] {
        assert_eq!(world.load("e0"), 1);
        world.pass(secs(round));
        world.handle_deferred_orders("e1");
    }
    assert_eq!(world.load("e0"), 0);
    world.handle_deferred_orders("e1");
    world.wait(request).unwrap();
    assert_eq!(world.inspect("p0").history.latest.checkpoint.layers, layers);
}

#[test]
fn a_move_does_not_wait_for_a_round_that_the_programs_checkpoints_have_left_far_behind() {
    for (every_s, has_stalled, is_released) in
        [(4, false, true), (4, true, false), (24, false, false)]
    {
        let mut world = World::with_programs(2, 2, 1);
        world.node("e1").defers_orders = true;
        world.ask(migrate("p0", "e1"));
        if has_stalled {
            world.report("e1", Report::ReplicaStalled(world.incarnation("p0")));
        }
        let mut layers = Vec::new();
        for serial in 1..=20_u64.div_ceil(every_s) {
            assert_eq!(world.load("e0"), 1);
            world.pass(secs(every_s));
            layers = world.checkpoint("p0", &[serial]);
        }
        world.pass(secs(2));
        assert_eq!(world.load("e0") == 0, is_released);
        assert_eq!(world.inspect("p0").history.latest.checkpoint.layers == layers, is_released);
    }
}

#[test]
fn a_drain_moves_a_program_that_no_round_catches_up_with_while_the_store_is_out() {
    let mut world = World::with_programs(2, 2, 1);
    (world.node("e1").defers_orders, world.is_store_down) = (true, true);
    world.node("e0").vitals.store_down = true;
    world.ask(Command::Drain("e0".into(), Default::default()));
    world.pass(secs(15));
    assert_eq!(world.load("e0"), 1);
    world.pass(secs(15));
    assert_eq!(world.load("e0"), 0);
    assert_eq!(count(&world.node("e1").unread, |it| matches!(it, Order::Abandon(_))), 1);
}

#[test]
fn a_round_in_an_outage_of_the_store_is_awaited_if_it_has_stalled_or_no_standby_has_drafts() {
    for has_stalled in [false, true] {
        let mut world =
            if has_stalled { World::with_programs(2, 2, 1) } else { with_no_whole_standby() };
        let to = world.inspect("p0").standbys.remove(0);
        (world.node(&to).never_finishes_replicas, world.node("e0").vitals.store_down) =
            (true, true);
        world.ask(migrate("p0", &to));
        if has_stalled {
            world.report(&to, Report::ReplicaStalled(world.incarnation("p0")));
        }
        world.pass(secs(50));
        assert_eq!(world.owner("p0"), "e0");
    }
}

/// `p0` stores a checkpoint every 10 s meanwhile.
fn download_for(world: &mut World, host: &str, seconds: u64) {
    world.node(host).vitals.downloading = vec![world.incarnation("p0").program];
    for serial in 1..=seconds / 10 {
        world.pass(secs(10));
        world.checkpoint("p0", &[serial]);
    }
    world.node(host).vitals.downloading.clear();
}

#[test]
fn a_drain_waits_for_a_long_download_and_for_the_replay_of_what_happened_meanwhile() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").defers_orders = true;
    world.ask(drain("e0"));
    world.pass(secs(1));
    world.handle_deferred_orders("e1");
    download_for(&mut world, "e1", 300);
    world.handle_deferred_orders("e1");
    for serial in 100..110 {
        world.pass(secs(10));
        world.checkpoint("p0", &[serial]);
    }
    world.handle_deferred_orders("e1");
    assert_eq!(world.load("e0"), 1);
    world.handle_deferred_orders("e1");
    assert_eq!(world.load("e0"), 0);
    assert_eq!(world.inspect("p0").history.layers().count(), 0, "the replica is thrown away");
}

#[test]
fn a_move_leaves_a_slow_link_for_another_destination_unless_an_operator_chose_it() {
    for is_chosen in [false, true] {
        let mut world = World::with_programs(3, 3, 1);
        let (owner, slow) = (world.owner("p0"), world.inspect("p0").standby.unwrap());
        world.node(&slow).never_finishes_replicas = true;
        world.ask(if is_chosen { migrate("p0", &slow) } else { drain(&owner) });
        download_for(&mut world, &slow, 80);
        assert_eq!(world.owner("p0") == owner, is_chosen);
        assert_eq!(world.node(&slow).replicas.len(), usize::from(is_chosen));
        world.pass(secs(61));
        assert!(world.node(&slow).replicas.is_empty(), "a download that has stopped is awaited");
    }
}

#[test]
fn slow_rounds_go_on_while_each_is_shorter_than_the_last() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").defers_orders = true;
    world.ask(migrate("p0", "e1"));
    for round in [16, 8, 4, 2] {
        world.pass(secs(round));
        world.handle_deferred_orders("e1");
        assert_eq!(world.load("e0"), 1);
    }
}

#[test]
fn a_checkpoint_waits_while_there_is_a_replica() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").defers_orders = true;
    world.ask(migrate("p0", "e1"));
    let layers = world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").history.layers().count(), 0);

    world.node("e1").fails_replicas = true;
    world.handle_deferred_orders("e1");
    world.pass(TICK);
    assert_eq!(world.inspect("p0").history.latest.checkpoint.layers, layers);
    assert_eq!(count(&world.node("e0").received, |it| matches!(it, Order::Saved(..))), 1);
}

#[test]
fn a_destination_that_cannot_take_the_program_leaves_it_running() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e1").fails_replicas = true;
    assert!(world.command(migrate("p0", "e1")).unwrap_err().error.contains("disk full"));
    assert_eq!(
        (world.state("p0"), world.incarnation("p0").epoch),
        (ProgramState::Running, Epoch(1))
    );
}

#[test]
fn a_program_whose_destination_dies_after_the_release_goes_back() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e0").defers_orders = true;
    let request = world.ask(migrate("p0", "e1"));
    world.kill(&["e1"]);
    world.node("e0").defers_orders = false;
    assert_eq!(world.wait(request).unwrap_err().kind, RefusalKind::Conflict);
    assert_eq!((world.load("e0"), world.incarnation("p0").epoch), (1, Epoch(2)));
}

#[test]
fn a_program_whose_source_dies_goes_to_the_replica() {
    let mut world = World::with_programs(3, 2, 1);
    world.node("e0").defers_orders = true;
    let request = world.ask(migrate("p0", "e2"));
    world.kill(&["e0"]);
    world.wait(request).unwrap();
    assert_eq!((world.load("e2"), world.incarnation("p0").epoch), (1, Epoch(2)));
}

#[test]
fn a_release_that_was_lost_with_its_connection_is_ordered_again() {
    let mut world = World::with_programs(2, 2, 1);
    world.node("e0").defers_orders = true;
    let request = world.ask(migrate("p0", "e1"));
    world.disconnect("e0", DisconnectReason::Deliberate);
    world.node("e0").defers_orders = false;
    world.connect("e0");
    world.wait(request).unwrap();
}

#[test]
fn a_repeated_migration_moves_the_program_once() {
    let mut world = World::with_programs(3, 3, 1);
    let command = Command::Migrate("p0".into(), Migrate { to: None, from_epoch: Some(Epoch(1)) });
    world.command(command.clone()).unwrap();
    world.command(command).unwrap();
    assert_eq!(world.incarnation("p0").epoch, Epoch(2));
}

#[test]
fn a_program_that_one_executor_gives_up_goes_to_another() {
    let mut world = World::new(2, 2);
    world.node("e0").gives_programs_up = true;
    world.start("p0").unwrap();
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, "e1".into()));
}

#[test]
fn a_program_that_no_executor_can_run_does_not_fail_but_waits_and_says_why() {
    let mut world = World::new(2, 2);
    world.nodes.values_mut().for_each(|node| node.gives_programs_up = true);
    let refusal = world.start("p0").unwrap_err().to_string();
    assert!(refusal.contains("could not run it: disk error"), "{refusal}");
    world.pass(secs(100));
    assert_eq!(world.state("p0"), ProgramState::Recovering);
    assert!(world.has_problem("could not run it: disk error"));
    assert!(world.incarnation("p0").epoch < Epoch(25), "it is tried too often");

    world.node("e1").gives_programs_up = false;
    world.pass(secs(20));
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, "e1".into()));
    world.checkpoint("p0", &[1]);
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn a_program_finds_the_one_executor_that_can_run_it_though_that_is_the_busiest() {
    let mut world = World::new(1, 1);
    (1..4).for_each(|n| _ = world.start(&format!("p{n}")).unwrap());
    for name in ["e1", "e2", "e3", "e4", "e5"] {
        world.boot(name, "r0");
        world.node(name).gives_programs_up = true;
    }
    world.pass(secs(1));
    world.start("p0").unwrap();
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, "e0".into()));

    world.node("e1").gives_programs_up = false;
    world.pass(TICK);
    world.command(migrate("p0", "e1")).unwrap();
}

#[test]
fn a_program_that_is_newer_than_most_executors_finds_the_one_that_can_read_it() {
    let mut world = World::with_programs(9, 3, 1);
    let owner = world.owner("p0");
    let reader = if owner == "e8" { "e7" } else { "e8" };
    world.nodes.iter_mut().for_each(|(name, node)| node.is_too_old = name != reader);
    world.kill(&[&owner]);
    world.pass(secs(5));
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, reader.into()));
}

#[test]
fn a_program_that_no_executor_can_read_waits_with_its_state_until_one_is_upgraded() {
    let mut world = World::with_programs(3, 3, 1);
    let layers = world.checkpoint("p0", &[1]);
    world.nodes.values_mut().for_each(|node| node.is_too_old = true);
    world.kill(&[&world.owner("p0")]);
    world.pass(secs(120));
    assert_eq!(
        (world.state("p0"), world.incarnation("p0").epoch),
        (ProgramState::Recovering, Epoch(3))
    );
    assert!(world.has_problem("`p0` was refused because it is newer"));

    world.boot("e9", "r0");
    world.pass(secs(5));
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, "e9".into()));
    assert_eq!(world.inspect("p0").history.latest.checkpoint.layers, layers);
    assert!(!world.has_problem("refused"));
}

#[test]
fn a_drained_executor_holds_nothing_until_it_is_undrained_even_if_it_restarts() {
    let mut world = World::with_programs(3, 3, 90);
    (0..90).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world.command(drain("e0")).unwrap();
    let node = world.node("e0");
    assert!(node.programs.is_empty() && node.warm.is_empty() && node.replicas.is_empty());
    assert_eq!(world.load("e1") + world.load("e2"), 90);

    world.kill(&["e0"]);
    world.boot("e0", "r0");
    world.start("while-drained").unwrap();
    assert_eq!((world.load("e0"), world.node_state("e0")), (0, NodeState::Drained));
    world.command(Command::Undrain("e0".into())).unwrap();
    world.start("afterwards").unwrap();
    assert_eq!(world.load("e0"), 1);
}

/// `p0` is on `e0`, and has lost both standbys. The new ones have yet to get its base.
fn with_no_whole_standby() -> World {
    let mut world = World::with_programs(6, 6, 1);
    world.nodes.iter_mut().for_each(|(name, node)| node.vitals.address = Some(name.clone()));
    world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    world.nodes.values_mut().for_each(|node| node.is_seeded_slowly = true);
    let standbys = world.inspect("p0").standbys;
    world.kill(&[&standbys[0], &standbys[1]]);
    world.pass(secs(1));
    world
}

#[test]
fn a_drain_returns_only_once_each_program_that_has_left_has_a_whole_standby() {
    let mut world = with_no_whole_standby();
    let (id, refusal) = (world.incarnation("p0").program, world.command(drain("e0")).unwrap_err());
    assert_eq!((refusal.kind, world.load("e0")), (RefusalKind::Pending, 0));
    assert!(refusal.error.contains("waits for a standby"), "{refusal:?}");
    assert_eq!(world.node_state("e0"), NodeState::Draining);

    let standby = world.inspect("p0").standbys.remove(0);
    world.node(&standby).supplies.clear();
    world.report(&standby, world.nodes[&standby].holding(id));
    world.command(drain("e0")).unwrap();
}

#[test]
fn a_new_leader_too_waits_for_the_standbys_of_the_programs_that_have_left() {
    let mut world = with_no_whole_standby();
    let id = world.incarnation("p0").program;
    world.command(drain("e0")).unwrap_err();
    world.elect();
    for _ in 0..3 {
        assert_eq!(world.command(drain("e0")).unwrap_err().kind, RefusalKind::Pending);
        world.pass(secs(1));
    }

    let standby = world.inspect("p0").standbys.remove(0);
    world.node(&standby).supplies.clear();
    world.report(&standby, world.nodes[&standby].holding(id));
    world.command(drain("e0")).unwrap();
}

#[test]
fn the_source_of_a_move_lends_its_chain_if_no_standby_can() {
    let lenders = |mut world: World| {
        let to = world.inspect("p0").standbys.remove(0);
        world.command(migrate("p0", &to)).unwrap();
        world.nodes[&to].received.iter().find_map(|order| match order {
            Order::Prepare(it, _) => Some(it.holders.contains(&"e0".to_owned())),
            _ => None,
        })
    };
    assert_eq!(lenders(with_no_whole_standby()), Some(true));
    let mut world = World::with_programs(3, 3, 1);
    world.nodes.iter_mut().for_each(|(name, node)| node.vitals.address = Some(name.clone()));
    world.pass(secs(1));
    assert_eq!(lenders(world), Some(false));
}

#[test]
fn a_drain_moves_several_at_once_and_gets_past_a_destination_that_fails() {
    let mut world = World::with_programs(3, 3, 60);
    world.node("e1").defers_orders = true;
    world.node("e1").fails_replicas = true;
    let request = world.ask(drain("e0"));
    world.pass(secs(1));
    assert_eq!(count(&world.node("e1").unread, |it| matches!(it, Order::Prepare(..))), 4);
    assert_eq!(world.node_state("e0"), NodeState::Draining);
    world.node("e1").defers_orders = false;
    world.wait(request).unwrap();
    assert_eq!(world.load("e2"), 40);
}

#[test]
fn the_last_executor_cannot_be_drained() {
    let mut world = World::with_programs(2, 2, 2);
    world.command(drain("e0")).unwrap();
    assert!(world.command(drain("e1")).unwrap_err().error.contains("nowhere to go"));
    assert_eq!(world.node_state("e1"), NodeState::Up);
}

#[test]
fn an_executor_that_leaves_is_dismissed_once_empty_and_its_next_boot_takes_work() {
    let mut world = World::with_programs(2, 2, 10);
    world.node("e1").defers_orders = true;
    world.report("e0", Report::Leaving);
    world.pass(secs(1));
    assert!(!world.node("e0").received.contains(&Order::Dismissed));
    world.node("e1").defers_orders = false;
    world.pass(secs(1));
    assert_eq!((world.load("e1"), world.node("e0").received.last()), (10, Some(&Order::Dismissed)));

    world.kill(&["e0"]);
    world.boot("e0", "r0");
    assert_eq!(world.node_state("e0"), NodeState::Up);
}

#[test]
fn a_lopsided_cluster_is_evened_out_slowly_and_then_left_alone() {
    let mut world = World::with_programs(1, 1, 20);
    world.boot("e1", "r1");
    world.pass(secs(59));
    assert_eq!(world.load("e1"), 0);
    world.pass(secs(6));
    assert_eq!(world.load("e1"), 3);
    world.pass(secs(60));
    assert_eq!(world.load("e1"), 10);

    for index in 0..4 {
        let id = world.nodes["e1"].running().next().unwrap().program;
        world.command(Command::Stop(format!("p{}", id.0 - 1))).unwrap();
        world.pass(secs(10));
        assert_eq!(world.load("e1"), 9 - index);
    }
}

#[test]
fn rebalancing_does_not_undo_a_migration() {
    let mut world = World::with_programs(2, 2, 20);
    for index in 0..20 {
        world.command(migrate(&format!("p{index}"), "e0")).unwrap();
    }
    let migrated: Vec<_> = world.nodes["e0"].running().filter(|it| it.epoch == Epoch(2)).collect();
    world.pass(secs(300));
    assert_eq!(world.nodes["e0"].running().collect::<Vec<_>>(), migrated);
}

#[test]
fn a_program_released_just_as_every_executor_begins_to_leave_is_not_left_unassigned() {
    let mut world = World::with_programs(2, 2, 2);
    world.node("e0").defers_orders = true;
    world.ask(migrate("p0", "e1"));
    world.report("e1", Report::Leaving);
    world.report("e0", Report::Leaving);
    world.pass(ms(100));
    world.node("e0").defers_orders = false;
    world.pass(secs(1));
    assert_eq!(
        (world.state("p0"), world.incarnation("p0").epoch),
        (ProgramState::Running, Epoch(2))
    );
}

fn migrate_from(epoch: u32, to: Option<&str>) -> Command {
    let migrate = Migrate { to: to.map(Into::into), from_epoch: Some(Epoch(epoch.into())) };
    Command::Migrate("p0".into(), migrate)
}

#[test]
fn a_repeated_move_does_not_undo_later_ones() {
    let mut world = World::with_programs(3, 3, 1);
    world.command(migrate_from(1, Some("e1"))).unwrap();
    for (moves, later) in (2..12).zip(["e2", "e0"].into_iter().cycle()) {
        world.command(migrate("p0", later)).unwrap();
        let repeat = world.command(migrate_from(1, Some("e1")));
        assert_eq!((world.owner("p0"), repeat.is_ok()), (later.into(), moves < 10));
    }
}

#[test]
fn an_epoch_that_the_program_has_not_reached_and_a_cordoned_destination_are_refused() {
    let mut world = World::with_programs(3, 3, 1);
    world.command(Command::Cordon("e1".into())).unwrap();
    for command in [migrate_from(5, None), migrate_from(1, Some("e1"))] {
        assert_eq!(world.command(command).unwrap_err().kind, RefusalKind::Conflict);
    }
    assert_eq!(world.incarnation("p0").epoch, Epoch(1));
}
