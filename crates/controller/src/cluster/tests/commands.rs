use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Order, Outcome, Secret};
use driftwood_protocol::{Epoch, History, ModuleHash, Offset};

use super::world::*;
use crate::cluster::{Answer, Command};
use crate::view::{ProgramState, RefusalKind, Retry, Start};

#[test]
fn programs_are_spread_over_executors_and_racks() {
    let mut world = World::new(0, 1);
    for (name, rack) in [("e0", "r0"), ("e1", "r0"), ("e2", "r1"), ("e3", "r1")] {
        world.boot(name, rack);
    }
    let owners = ["p0", "p1", "p2", "p3"].map(|name| {
        world.start(name).unwrap();
        world.owner(name)
    });
    assert_eq!(owners, ["e0", "e2", "e1", "e3"]);
}

#[test]
fn a_start_avoids_an_overloaded_executor_and_is_refused_when_all_are() {
    let mut world = World::new(2, 2);
    world.node("e0").vitals.pressure.shortage = Some(Shortage::Memory);
    world.pass(ms(100));
    world.start("p0").unwrap();
    assert_eq!(world.owner("p0"), "e1");

    world.node("e1").vitals.pressure.shortage = Some(Shortage::Memory);
    world.pass(ms(100));
    assert_eq!(world.start("p1").unwrap_err().kind, RefusalKind::Pending);
    world.pass(secs(15));
    assert_eq!(world.start("p1").unwrap_err().kind, RefusalKind::Overloaded);
    world.kill(&["e1"]);
    assert_eq!(world.load("e0"), 1, "a failover is not refused");
}

#[test]
fn a_start_or_a_fork_waits_out_lag_and_a_lost_metadata_store_unless_that_has_lasted() {
    for (percent, metadata_down) in [(130, false), (0, true)] {
        let mut world = World::with_programs(1, 1, 1);
        world.node("e0").set_load(percent);
        world.node("e0").vitals.metadata_down = metadata_down;
        for kind in [RefusalKind::Pending, RefusalKind::Overloaded] {
            world.pass(secs(150));
            let fork = crate::view::Fork { name: "q".into(), ..Default::default() };
            for command in [start("q"), Command::Fork("p0".into(), fork)] {
                assert_eq!(world.command(command).unwrap_err().kind, kind);
            }
        }
    }
}

#[test]
fn a_start_does_not_wait_for_an_executor_that_is_cordoned() {
    let mut world = World::new(1, 1);
    world.command(Command::Cordon("e0".into())).unwrap();
    world.node("e0").vitals.metadata_down = true;
    world.pass(ms(100));
    assert_eq!(world.start("p").unwrap_err().kind, RefusalKind::Overloaded);
}

/// Clients repeat what is `Unavailable`. An executor that was evicted is forgotten before it joins again.
#[test]
fn a_start_is_to_be_repeated_while_the_last_executor_is_away() {
    let mut world = World::new(1, 1);
    world.kill(&["e0"]);
    for _ in 0..100 {
        assert_eq!(world.start("p0").unwrap_err().kind, RefusalKind::Unavailable);
        world.pass(ms(100));
    }
    world.boot("e0", "r0");
    world.start("p0").unwrap();
}

#[test]
fn a_start_may_be_repeated_by_its_own_caller_only() {
    let mut world = World::new(1, 1);
    let start = |request: &str| {
        let (app, name) = ("chat".into(), "p0".into());
        Command::Start(Start { app, name, request: Some(request.into()), ..Start::default() })
    };
    world.command(start("mine")).unwrap();
    world.elect();
    world.command(start("mine")).unwrap();
    assert_eq!(world.command(start("another's")).unwrap_err().kind, RefusalKind::Conflict);
    assert_eq!(world.load("e0"), 1);
}

#[test]
fn a_reused_name_gets_a_new_identity_and_its_own_environment() {
    let mut world = World::with_programs(1, 1, 1);
    assert_eq!(
        world.command(Command::Remove("p0".into())).unwrap_err().kind,
        RefusalKind::Conflict
    );
    world.command(Command::Stop("p0".into())).unwrap();
    world.command(Command::Remove("p0".into())).unwrap();
    assert!(
        !world.metadata.keys().any(|key| key.starts_with("specs") || key.starts_with("programs"))
    );
    world.elect();
    let env = [("B".into(), "own".into())].into();
    let start = Start { app: "chat".into(), name: "p0".into(), env, ..Start::default() };
    world.command(Command::Start(start)).unwrap();

    let assigned = world.nodes["e0"].received.iter().filter_map(|order| match order {
        Order::Assign(assignment) => Some(&assignment.spec),
        _ => None,
    });
    let [old, new] = assigned.collect::<Vec<_>>()[..] else { panic!("two were started") };
    assert!(old.id != new.id && old.uid != new.uid);
    assert_eq!(Vec::from_iter(new.env.values()), ["app", "own", "p0"]);
}

#[test]
fn a_deployment_waits_for_live_executors_and_leaves_programs_their_module() {
    let mut world = World::with_programs(3, 3, 1);
    world.node("e1").defers_orders = true;
    world.node("e2").is_paused = true;
    let request = world.ask(deployment("two"));
    world.pass(ms(500));
    assert!(!world.replies.contains_key(&request));
    world.handle_deferred_orders("e1");
    assert!(world.replies[&request].is_ok());

    assert_eq!(world.node("e0").modules.len(), 2);
    world.command(Command::Stop("p0".into())).unwrap();
    assert_eq!(world.node("e0").modules, [ModuleHash("two".into())]);
}

#[test]
fn a_failed_program_keeps_its_history_for_a_retry_and_an_exited_one_does_not() {
    let mut world = World::with_programs(1, 1, 2);
    let layers = world.checkpoint("p0", &[1]);
    world.checkpoint("p1", &[1]);
    world.end("p0", Outcome::Diverged("at 7".into()));
    world.end("p1", Outcome::Exited(0));
    assert_eq!(world.inspect("p1").history, History::default());
    assert_eq!(world.state("p0"), ProgramState::Diverged);

    let retry = |name: &str| Command::Retry(name.into(), Retry { from_epoch: Some(Epoch(1)) });
    assert_eq!(world.command(retry("p1")).unwrap_err().kind, RefusalKind::Conflict);
    world.command(retry("p0")).unwrap();
    world.command(retry("p0")).unwrap();
    assert_eq!(
        (world.state("p0"), world.incarnation("p0").epoch),
        (ProgramState::Running, Epoch(2))
    );
    assert_eq!(world.inspect("p0").history.latest.checkpoint.layers, layers);
}

#[test]
fn a_forced_stop_succeeds_though_the_owner_dies_or_there_is_none() {
    let mut world = World::with_programs(1, 1, 2);
    world.node("e0").defers_orders = true;
    let request = world.ask(Command::ForceStop("p0".into()));
    world.kill(&["e0"]);
    world.wait(request).unwrap();
    world.command(Command::ForceStop("p1".into())).unwrap();
    world.boot("e0", "r0");
    world.pass(secs(1));
    assert_eq!(
        (world.state("p0"), world.state("p1"), world.load("e0")),
        (ProgramState::Exited, ProgramState::Exited, 0)
    );
}

#[test]
fn the_console_is_read_from_the_owner_and_after_the_end_from_the_store() {
    let mut world = World::with_programs(2, 2, 1);
    let read = Command::ReadConsole("p0".into(), Offset(5));
    world.command(migrate("p0", "e1")).unwrap();
    assert_eq!(
        world.command(read.clone()),
        Ok(Answer::Console(Excerpt { bytes: b"e1".into(), ..Excerpt::empty(Offset(5)) }))
    );
    world.end("p0", Outcome::Exited(0));
    let id = world.incarnation("p0").program;
    assert!(matches!(world.command(read), Ok(Answer::ConsoleStored(it, _)) if it == id));
}

#[test]
fn secrets_reach_anchors_and_outlive_the_leader() {
    let mut world = World::new(1, 1);
    let set =
        |value: &str| Command::SetSecret("KEY".into(), Secret(value.into()), Default::default());
    world.command(set("one")).unwrap();
    assert_eq!(world.command(set("a\r\nHost: evil")).unwrap_err().kind, RefusalKind::Invalid);
    world.elect();
    assert_eq!(world.node("a1").settings.secrets["KEY"].value.0, "one");
    world.command(Command::RemoveSecret("KEY".into())).unwrap();
    assert!(world.node("a1").settings.secrets.is_empty());
}
