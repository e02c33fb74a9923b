use std::collections::BTreeSet;

use driftwood_protocol::control::{Order, Report, Status};
use driftwood_protocol::{Epoch, Position, Watermarks};

use super::world::*;
use crate::cluster::{DisconnectReason, Input, TICK};
use crate::view::{NodeState, ProgramState};

#[test]
fn a_killed_executors_programs_run_on_their_standbys_before_any_time_passes() {
    let mut world = World::with_programs(4, 2, 8);
    let standby = world.inspect("p0").standby.unwrap();
    let watermarks = Watermarks { latest: Position(70), fallback: Position(70) };
    world.node("e0").vitals.watermarks = watermarks;
    world.pass(ms(100));
    let (end, began_at) = (world.node("e0").vitals.durable, world.now);
    world.commits.clear();

    world.kill(&["e0"]);

    assert_eq!(world.now, began_at);
    assert_eq!((world.state("p0"), world.owner("p0")), (ProgramState::Running, standby));
    let spans = world.inspect("p0").history.latest.spans;
    assert_eq!(
        (spans[0].from, spans[0].to, spans[1].epoch),
        (watermarks.latest, Some(end), Epoch(2))
    );
    assert_eq!(world.commits.len(), 2, "one for the eviction, and one for all its programs");
    let timeline = world.cluster.events_after(0).into_iter().find_map(|it| it.failover).unwrap();
    assert_eq!((timeline.programs, timeline.recovered.len()), (2, 2));
    assert!(timeline.sealed_ms.is_some() && timeline.committed_ms.is_some());
}

#[test]
fn a_silent_executor_is_replicated_and_then_evicted() {
    let mut world = World::with_programs(3, 3, 3);
    let (id, standby) = (world.incarnation("p0").program, world.inspect("p0").standby.unwrap());
    world.node("e0").is_paused = true;

    world.pass(ms(150));
    assert!(world.node(&standby).replicas.contains(&id));
    assert_eq!(world.owner("p0"), "e0");
    world.pass(ms(150));
    assert_eq!(world.owner("p0"), standby);
    assert!(!world.node(&standby).received.contains(&Order::Abandon(id)));

    world.node("e0").is_paused = false;
    world.pass(TICK);
    assert!(world.node("e0").is_evicted);
}

#[test]
fn a_suspect_that_responds_again_keeps_its_programs() {
    let mut world = World::with_programs(3, 3, 3);
    world.node("e0").is_paused = true;
    world.pass(ms(200));
    assert!(world.nodes.values().any(|node| !node.replicas.is_empty()));
    world.node("e0").is_paused = false;
    world.pass(secs(3));

    assert_eq!(world.incarnation("p0").epoch, Epoch(1));
    assert!(world.nodes.values().all(|node| node.replicas.is_empty()));
}

#[test]
fn a_frozen_executor_is_evicted_as_soon_whatever_came_before() {
    let pasts: [fn(&mut World); 4] = [
        |world| {
            world.node("e1").is_paused = true;
            world.pass(ms(200));
            world.node("e1").is_paused = false;
        },
        |world| world.kill(&["e0"]),
        |world| world.node("e1").vitals.memory_bytes = 1 << 30,
        World::elect,
    ];
    for past in pasts {
        let mut world = World::with_programs(4, 4, 4);
        past(&mut world);
        world.pass(ms(200));
        world.node("e1").is_paused = true;
        world.pass(ms(200));
        assert_eq!(world.owner("p1"), "e1");
        world.pass(TICK);
        assert_ne!(world.owner("p1"), "e1");
    }
}

#[test]
fn a_leader_that_misses_every_executors_heartbeats_at_once_evicts_nobody() {
    let mut world = World::with_programs(3, 3, 3);
    let executors = ["e0", "e1", "e2"];
    world.pass(secs(1));
    for is_paused in [true, false] {
        executors.iter().for_each(|name| world.node(name).is_paused = is_paused);
        world.pass(secs(2));
    }
    assert!(world.cluster.programs().iter().all(|program| program.epoch == Epoch(1)));
}

#[test]
fn no_program_of_a_silent_rack_is_sent_to_that_rack() {
    let mut world = World::with_programs(7, 2, 70);
    let rack = ["e0", "e2", "e4", "e6"];
    for name in rack.iter().chain(&["a0"]) {
        world.node(name).is_paused = true;
    }
    world.pass(ms(1_100));

    assert_eq!(["e1", "e3", "e5"].map(|name| world.load(name)).iter().sum::<usize>(), 70);
    assert!(world.cluster.programs().iter().all(|program| program.epoch <= Epoch(2)));
}

#[test]
fn programs_wait_for_an_executor_and_spread_over_a_fleet_that_restarts() {
    let mut world = World::with_programs(3, 3, 30);
    world.kill(&["e0", "e1", "e2"]);
    world.pass(secs(1));
    assert_eq!(world.state("p0"), ProgramState::Recovering);
    assert!(world.has_problem("30 programs wait for an executor"));

    for name in ["e0", "e1", "e2"] {
        world.boot(name, name);
        world.pass(ms(200));
    }
    assert_eq!(["e0", "e1", "e2"].map(|name| world.load(name)), [10; 3]);
}

#[test]
fn a_new_boot_ends_the_silent_one_of_its_name_even_when_all_are_silent() {
    let mut world = World::with_programs(4, 2, 8);
    for name in ["e0", "e1", "e2", "e3"] {
        world.boot(name, name);
    }
    world.pass(secs(1));
    assert!(world.cluster.programs().iter().all(|it| it.state == ProgramState::Running));
    assert_eq!(world.evictions().len(), 4);
}

#[test]
fn a_second_process_cannot_take_the_name_of_one_that_is_responsive() {
    let mut world = World::with_programs(2, 2, 2);
    let mut hello = world.node("e0").hello.clone();
    hello.boot.0 = 999;
    let session = crate::cluster::SessionId(999);
    world.input(Input::Connected(session, hello));
    for _ in 0..20 {
        world.input(Input::Report(session, Report::Vitals(Default::default())));
        world.pass(ms(100));
    }
    assert!(world.evictions().is_empty());
}

#[test]
fn a_controller_that_was_paused_evicts_nobody() {
    let mut world = World::with_programs(4, 2, 8);
    world.now += secs(30);
    let names = ["e0", "e1", "e2", "e3", "a0", "a1"];
    names.iter().for_each(|name| world.disconnect(name, DisconnectReason::Dropped));
    for name in names {
        world.pass(ms(300));
        world.connect(name);
    }
    world.pass(secs(15));
    assert!(world.evictions().is_empty());
    assert_eq!(world.node_state("a0"), NodeState::Up);
}

#[test]
fn a_controller_that_hears_nobody_evicts_nobody_and_makes_way_for_another() {
    let mut world = World::with_programs(4, 2, 8);
    world.nodes.values_mut().for_each(|node| node.is_paused = true);
    world.pass(secs(60));
    assert!(!world.has_resigned, "there is no other");
    world.input(Input::Follower("c0".into()));
    world.pass(TICK);
    assert!(world.has_resigned);

    for name in ["e0", "a0", "e1", "a1", "e2", "e3"] {
        world.node(name).is_paused = false;
        world.pass(ms(400));
    }
    world.pass(secs(5));
    assert!(world.evictions().is_empty());
}

#[test]
fn most_of_a_fleet_falling_silent_is_believed_only_after_a_while() {
    let mut world = World::with_programs(9, 3, 9);
    (1..9).for_each(|index| world.node(&format!("e{index}")).is_paused = true);
    world.pass(secs(9));
    assert!(world.evictions().is_empty());
    world.pass(secs(2));
    assert_eq!(world.load("e0"), 9);
}

#[test]
fn a_silent_executor_is_not_waited_for_while_the_only_other_is_shutting_down() {
    let mut world = World::with_programs(2, 2, 2);
    world.node("e0").is_paused = true;
    world.report("e1", Report::Leaving);
    world.pass(secs(2));
    assert_eq!(world.load("e1"), 2);
}

#[test]
fn an_executor_that_is_shutting_down_takes_a_program_back_if_its_heir_falls_silent() {
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint("p0", &[1]);
    world.report("e0", Report::Leaving);
    let has_moved = (0..20).any(|_| {
        world.pass(ms(50));
        world.owner("p0") == "e1"
    });
    assert!(has_moved);
    world.node("e1").is_paused = true;
    world.pass(secs(2));
    assert_eq!(world.owner("p0"), "e0");
}

#[test]
fn the_only_executor_is_waited_for() {
    let mut world = World::with_programs(1, 1, 1);
    world.node("e0").is_paused = true;
    world.pass(secs(20));
    assert!(world.evictions().is_empty());
}

#[test]
fn an_executor_whose_log_alone_stands_still_is_evicted() {
    let mut world = World::with_programs(3, 3, 3);
    world.node("e0").vitals.stalled_ms = 1;
    world.pass(secs(6));
    assert_eq!(world.evictions(), ["e0"]);
}

#[test]
fn an_executor_cut_off_from_the_journal_is_replicated_and_then_evicted_within_about_a_second() {
    let mut world = World::with_programs(3, 3, 3);
    world.pass(secs(2));
    let (id, standby) = (world.incarnation("p0").program, world.inspect("p0").standby.unwrap());
    let vitals = &mut world.node("e0").vitals;
    (vitals.stalled_ms, vitals.unreached_ms) = (1, 1);
    world.pass(ms(950));
    assert!(world.node(&standby).replicas.contains(&id) && world.evictions().is_empty());
    world.pass(ms(100));
    assert_eq!(world.owner("p0"), standby);
}

#[test]
fn an_outage_of_the_journal_is_reported_and_evicts_nobody() {
    let mut world = World::with_programs(3, 3, 3);
    world.nodes.values_mut().for_each(|node| node.vitals.stalled_ms = 1);
    world.pass(secs(30));
    assert!(world.has_problem("every executor is waiting for the journal"));
    for name in ["e0", "e1", "e2"] {
        world.node(name).vitals.stalled_ms = 0;
        world.pass(secs(2));
    }
    assert!(world.evictions().is_empty());
}

#[test]
fn nothing_is_assigned_before_the_seal_and_the_commit() {
    let mut world = World::with_programs(2, 2, 1);
    world.is_journal_down = true;
    world.kill(&["e0"]);
    world.is_metadata_down = true;
    world.cluster.confirm_leadership();
    world.pass(secs(3));
    assert!(world.has_problem("metadata store") && world.has_problem("to seal e0's log"));
    world.is_journal_down = false;
    world.pass(secs(1));
    assert_eq!(world.load("e1"), 0);
    world.is_metadata_down = false;
    world.run_until_idle();
    assert_eq!(world.load("e1"), 1);
}

#[test]
fn a_failover_overtakes_a_backlog_of_checkpoints() {
    let mut world = World::with_programs(10, 2, 2_000);
    world.is_metadata_down = true;
    (0..2_000).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world.pass(TICK);
    world.kill(&["e0"]);
    world.commits.clear();
    world.is_metadata_down = false;
    world.run_until_idle();

    // The one that was in flight, the one that shows the store to be up, and the eviction.
    assert!(world.commits[..3].iter().all(|it| it.len() < 100));
    // Where the log ends goes before its programs.
    let [seal, first, ..] = &world.commits[3][..] else { panic!() };
    assert!(seal.path.starts_with("boots/"));
    let owners = crate::records_in_failover(&first.path, first.value.as_ref().unwrap());
    assert!(owners.unwrap().len() == 200 && world.commits[3].len() < 100);
}

#[test]
fn standbys_are_few_even_and_in_another_rack_and_keep_the_latest_checkpoint() {
    let mut world = World::with_programs(40, 4, 40 * 36);
    for executor in world.cluster.fleet.executors().values() {
        let all = world.cluster.fleet.executors().values();
        let heirs = Vec::from_iter(all.filter(|it| executor.share_of(it.boot) > 0));
        let shares = Vec::from_iter(heirs.iter().map(|it| executor.share_of(it.boot)));
        assert!(shares.len() <= 18 && shares.iter().all(|it| *it <= 3), "{shares:?}");
        assert_eq!(shares.iter().sum::<usize>(), 36);
        assert!(executor.standing_by().len().abs_diff(2 * 36) <= 2);
        assert!(heirs.iter().all(|it| it.site != executor.site));
    }
    let (id, standby) = (world.incarnation("p0").program, world.inspect("p0").standby.unwrap());
    let layers = world.checkpoint("p0", &[1, 2]);
    world.pass(TICK);
    assert_eq!(world.node(&standby).warm[&id], layers);

    world.kill(&[&standby]);
    world.pass(secs(3));
    let next = world.inspect("p0").standby.unwrap();
    assert_eq!(world.node(&next).warm[&id], layers);
}

#[test]
fn a_standby_does_not_wait_for_a_checkpoints_pointer_to_be_saved() {
    let mut world = World::with_programs(2, 2, 1);
    world.is_metadata_down = true;
    let (id, layers) = (world.incarnation("p0").program, world.checkpoint("p0", &[1]));
    assert_eq!(world.node("e1").warm[&id], layers);
}

#[test]
fn standbys_move_to_another_rack_when_one_appears() {
    let mut world = World::with_programs(2, 1, 10);
    assert_eq!(world.inspect("p0").standby.unwrap(), "e1");
    world.boot("e2", "r9");
    world.pass(secs(1));
    assert!((0..10).all(|index| world.inspect(&format!("p{index}")).standby.unwrap() == "e2"));
}

#[test]
fn a_standby_that_has_the_layers_stays_until_a_better_one_has_them_too() {
    let mut world = World::with_programs(3, 1, 1);
    let id = world.incarnation("p0").program;
    world.checkpoint("p0", &[1]);
    world.boot("e3", "r9");
    world.node("e3").defers_orders = true;
    world.pass(secs(5));
    let layers = world.checkpoint("p0", &[1, 2]);
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").standbys, ["e1", "e2", "e3"]);
    assert_eq!(world.node("e2").warm[&id], layers);

    world.handle_deferred_orders("e3");
    assert_eq!(world.inspect("p0").standbys, ["e3", "e1"]);
    assert_eq!(world.node("e3").warm[&id], layers);
    assert!(!world.node("e2").warm.contains_key(&id) && !world.has_problem("standby"));
}

/// Prints how long it takes to choose one more standby for each program of these executors.
fn time_choices(world: &World, executors: &[String]) {
    use crate::cluster::fleet::Fitness;
    use crate::cluster::placer::{Duty, Needs, Wish};

    let fleet = &world.cluster.fleet;
    let owners = executors.iter().filter_map(|name| fleet.executor(world.nodes[name].hello.boot));
    let wishes = Vec::from_iter(owners.flat_map(|it| fleet.each(it.owned())).map(|it| {
        let duty = Duty::StandBy { replaces: it.record.standbys.first().copied() };
        Wish::new(it, duty, Needs::at_worst(Fitness::Good))
    }));
    let stopwatch = std::time::Instant::now();
    assert!(wishes.iter().all(|wish| world.cluster.place(wish).is_ok()));
    println!("{} standbys chosen in {:?}", wishes.len(), stopwatch.elapsed());
}

#[test]
fn a_rack_of_a_full_size_fleet_fails_over_in_a_few_commits_and_spreads_widely() {
    let mut world = World::with_programs(300, 15, 40_000);
    let rack: Vec<_> = (0..20).map(|index| format!("e{}", index * 15)).collect();
    world.commits.clear();
    time_choices(&world, &rack);
    let stopwatch = std::time::Instant::now();
    world.kill(&rack.iter().map(String::as_str).collect::<Vec<_>>());
    let took = stopwatch.elapsed();

    let loads: BTreeSet<_> = world.nodes.keys().map(|name| world.load(name)).collect();
    println!("{took:?} and {} commits; loads {loads:?}", world.commits.len());
    assert_eq!(world.cluster.status().programs[&ProgramState::Running], 40_000);
    assert!(world.commits.len() <= 8);
    assert!(*loads.last().unwrap() <= 134 + 3 * 12);
}

#[test]
fn programs_leave_an_executor_that_alone_cannot_reach_the_store_even_in_mid_restore() {
    let mut world = World::with_programs(2, 2, 4);
    let (stranded, other) = (world.owner("p0"), world.owner("p1"));
    let (id, restoring) = (world.incarnation("p0"), Status::Restoring);
    world.node(&stranded).programs.insert(id, restoring.clone());
    world.report(&stranded, Report::Status(id, restoring));
    world.node(&stranded).vitals.store_down = true;
    world.is_store_down = true;
    world.pass(secs(30));
    assert_eq!(world.incarnation("p0"), id, "nobody is known to do better");
    assert_eq!(world.load(&other), 2);

    world.node(&other).vitals.checkpoint_bytes += 1;
    world.pass(secs(6));
    assert_eq!((world.load(&other), world.state("p0")), (4, ProgramState::Running));
}

#[test]
fn programs_leave_an_executor_that_alone_cannot_reach_the_store_though_no_other_uses_it() {
    let mut world = World::with_programs(2, 2, 4);
    world.node("e0").vitals.store_down = true;
    world.pass(secs(8));
    assert_eq!(world.load("e1"), 4);
}

#[test]
fn programs_avoid_and_then_leave_an_executor_that_alone_cannot_reach_the_metadata_store() {
    let mut world = World::with_programs(3, 3, 6);
    world.node("e0").vitals.metadata_down = true;
    world.pass(ms(100));
    world.kill(&["e1"]);
    assert_eq!([world.load("e0"), world.load("e2")], [2, 4]);
    world.pass(secs(8));
    assert!(world.load("e2") == 6 && world.has_problem("e0 is unable to reach the metadata store"));
}

#[test]
fn an_outage_of_the_metadata_store_that_one_executor_notices_first_moves_nobody() {
    let mut world = World::with_programs(3, 3, 6);
    (world.is_metadata_down, world.node("e0").vitals.metadata_down) = (true, true);
    world.pass(secs(20));
    world.is_metadata_down = false;
    world.pass(secs(2));
    world.node("e0").vitals.metadata_down = false;
    world.pass(secs(8));
    assert_eq!(world.load("e0"), 2);
}

#[test]
fn an_overloaded_store_moves_nobody() {
    let mut world = World::with_programs(3, 3, 6);
    for _ in 0..10 {
        world.node("e0").vitals.store_down = true;
        world.node("e1").vitals.store_down = true;
        world.node("e2").vitals.checkpoint_bytes += 1;
        world.pass(secs(2));
    }
    assert_eq!(world.load("e2"), 2);
}

#[test]
fn a_slow_replay_is_a_problem_until_it_ends_and_is_never_given_up_on() {
    let mut world = World::with_programs(2, 2, 0);
    world.start("p").unwrap();
    let (incarnation, owner) = (world.incarnation("p"), world.owner("p"));
    world.report(&owner, Report::Status(incarnation, Status::SlowReplay("position 7".into())));
    world.pass(secs(600));
    assert!(world.has_problem("the replay of p is still computing at position 7"));
    assert_eq!(world.inspect("p").slow_replay.as_deref(), Some("position 7"));
    assert_eq!(world.incarnation("p"), incarnation);

    world.report(&owner, Report::Status(incarnation, Status::Running(Default::default())));
    assert!(!world.has_problem("replay"));
}

#[test]
fn a_program_whose_guest_has_exited_shows_as_ending_while_its_owner_says_so() {
    let mut world = World::with_programs(2, 2, 1);
    let (incarnation, owner) = (world.incarnation("p0"), world.owner("p0"));
    for (status, is_shown) in [(Status::Ending, true), (Status::Running(<_>::default()), false)] {
        world.report(&owner, Report::Status(incarnation, status));
        let shown = world.inspect("p0").program;
        assert_eq!((shown.state, shown.ending), (ProgramState::Running, is_shown));
    }
}

#[test]
fn a_sleepers_inherited_draft_and_the_time_that_it_has_slept_are_saved_in_one_commit() {
    use driftwood_protocol::control::Report;
    use driftwood_protocol::{Checkpoint, ClockShift, Layer, Tag};

    let mut world = World::with_programs(2, 2, 1);
    let draft = Layer { epoch: world.incarnation("p0").epoch, serial: 9, tag: Tag::NONE, bytes: 1 };
    world.command(crate::Command::Migrate("p0".into(), Default::default())).unwrap();
    let (incarnation, heir) = (world.incarnation("p0"), world.owner("p0"));
    let shift = Some(ClockShift { epoch: incarnation.epoch, ns: 60_000_000_000 });
    let (checkpoint, from) =
        (Checkpoint { layers: vec![draft], chunks: 1 }, world.nodes[&heir].vitals.durable);
    world.report(
        &heir,
        Report::Checkpointed { incarnation, checkpoint, from, waited_after: None, shift },
    );
    world.pass(secs(5));
    let latest = world.inspect("p0").history.latest;
    assert_eq!(
        (latest.checkpoint.layers, latest.spans.len(), latest.clock_shift),
        (vec![draft], 1, shift)
    );
}
