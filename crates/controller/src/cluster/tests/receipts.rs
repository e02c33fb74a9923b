//! A receipt and its command's change are saved together, or not at all.

use std::sync::Arc;

use driftwood_protocol::control::Outcome;
use driftwood_protocol::rewind::Before;

use super::world::*;
use crate::cluster::{Caller, Command, Ring};
use crate::view::{Drain, Grant, ProgramState, RefusalKind, Release, Rewind, Upgrade};

fn by_call(id: impl Into<Option<u64>>, command: Command) -> Command {
    let caller = Caller {
        cluster_token: Default::default(),
        token: None,
        grant: Grant::EVERYTHING,
        call: String::new(),
        ring: Some(Ring::Programs),
        id: id.into(),
        stamp: None,
        subject: Default::default(),
    };
    Command::By(Arc::new(caller), command.into())
}

fn count(world: &World, directory: &str) -> usize {
    world.metadata.keys().filter(|path| path.starts_with(directory)).count()
}

#[test]
fn changes_that_take_several_commits_each_have_their_receipt_in_their_own() {
    const CALLS: usize = 60;
    let world = &mut World::with_programs(3, 3, 1);
    world.is_metadata_down = true;
    for call in 1..=CALLS {
        let value =
            (0..6_000).map(|it| format!("{:x}", crate::cluster::digest(&[&it.to_string()])));
        let Command::Start(mut start) = start(&format!("new{call}")) else { unreachable!() };
        start.env.insert("FILLER".into(), value.collect());
        world.ask(by_call(call as u64, Command::Start(start)));
    }
    let mut counts = vec![0];
    while counts.last() < Some(&CALLS) {
        world.commit_once();
        counts.push(count(world, "programs/") - 1);
        assert_eq!(counts.last(), Some(&count(world, "receipts/")));
    }
    assert!(counts.iter().any(|it| (2..CALLS).contains(it)), "one commit took all: {counts:?}");
}

fn rewind(request: &str, before: Option<Before>) -> Command {
    Command::Rewind("p0".into(), Rewind { before, paused: true, request: Some(request.into()) })
}

#[test]
fn a_repeat_undoes_no_rewind_that_came_between() {
    let name = || "p0".to_owned();
    for (command, before) in [
        (Command::Stop(name()), None),
        (Command::ForceStop(name()), None),
        (Command::Release(name(), Release::default()), None),
        (Command::Upgrade(name(), Upgrade::default()), Some(Before::Upgrade)),
    ] {
        let mut world = World::with_programs(2, 2, 1);
        world.deploy("new");
        if matches!(command, Command::Stop(_) | Command::ForceStop(_)) {
            world.end("p0", Outcome::Failed("trap".into()));
        }
        world.command(by_call(1, command.clone())).unwrap();
        // A rollback's has no receipt either.
        world.command(rewind("between", before)).unwrap();
        world.elect();
        let module = world.inspect("p0").module;
        let repeat = world.command(by_call(1, command.clone()));
        assert_eq!(repeat.err().map(|it| it.kind), Some(RefusalKind::Conflict), "{command:?}");
        let after = world.inspect("p0");
        assert!(after.program.paused && after.program.outcome.is_none() && after.module == module);
    }
}

#[test]
fn a_repeated_stop_does_not_end_a_program_that_was_retried() {
    let mut world = World::with_programs(2, 2, 1);
    world.end("p0", Outcome::Failed("trap".into()));
    world.command(by_call(1, Command::Stop("p0".into()))).unwrap();
    world.command(by_call(2, Command::Retry("p0".into(), Default::default()))).unwrap();
    world.command(by_call(1, Command::Stop("p0".into()))).unwrap_err();
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn a_rewind_that_has_only_its_request_does_not_act_again_after_another() {
    let mut world = World::with_programs(2, 2, 1);
    for request in ["a", "a", "b"] {
        world.command(by_call(None, rewind(request, None))).unwrap();
    }
    let epoch = world.inspect("p0").program.epoch;
    world.command(by_call(None, rewind("a", None))).unwrap_err();
    assert_eq!(world.inspect("p0").program.epoch, epoch);
}

#[test]
fn only_a_new_call_puts_a_drains_deadline_off() {
    let mut world = World::with_programs(1, 1, 1);
    world.node("a0").connections = 3;
    for (call, asked_s, left_s) in
        [(1, 30, 30), (1, 30, 29), (2, 600, 600), (2, 600, 599), (1, 30, 598)]
    {
        let drain = Drain { deadline_ms: Some(asked_s * 1_000), force: false };
        world.ask(by_call(call, Command::Drain("a0".into(), drain)));
        let deadline_ms = world.cluster.settings.record().drained["a0"];
        assert_eq!(deadline_ms - world.cluster.now_ms(), left_s * 1_000);
        world.pass(secs(1));
    }
    assert!(world.node("a0").settings.drain_within_ms > Some(30_000));
}
