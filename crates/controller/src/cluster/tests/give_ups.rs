use driftwood_protocol::control::{Report, Status};
use driftwood_protocol::{Checkpoint, Epoch, Layer, Position, Tag};

use super::world::*;
use crate::cluster::TICK;
use crate::view::ProgramState;

/// Has the owner of `p0` say that it is as `before` says, and then give it up, if it has an owner.
fn give_up(world: &mut World, before: Option<Status>, has_written: bool) {
    let Some(owner) = world.inspect("p0").program.executor else { return };
    let (id, at) = (world.incarnation("p0"), world.node(&owner).vitals.durable);
    let last = world.node(&owner).conclude(id, Status::GivenUp(at, "no worker".into()));
    let before = before.map(|status| Report::Status(id, status));
    for report in before.into_iter().chain((!has_written).then_some(Report::WroteNothing(id))) {
        world.report(&owner, report);
    }
    last.into_iter().for_each(|report| world.report(&owner, report));
}

fn spans(world: &World) -> usize {
    world.inspect("p0").history.spans().count()
}

#[test]
fn a_sleeper_that_nobody_can_wake_is_tried_ever_more_slowly_and_its_record_does_not_grow() {
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint("p0", &[1]);
    for round in 0..2_000 {
        give_up(&mut world, Some(Status::Sleeping), false);
        world.pass(TICK);
        assert!(round < 500 || world.has_problem("could not run it: no worker"));
    }
    let tries = world.incarnation("p0").epoch.0;
    assert!((5..8 + (TICK * 2_000).as_secs() / 8).contains(&tries), "{tries} tries");
    assert!(spans(&world) <= 2, "{} spans", spans(&world));

    world.pass(secs(9));
    let (owner, id) = (world.owner("p0"), world.incarnation("p0"));
    world.report(&owner, Report::Status(id, Status::Sleeping));
    world.pass(secs(11));
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn a_program_that_always_runs_and_never_reaches_a_checkpoint_waits_longer_and_longer_whoever_leads()
{
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint("p0", &[1]);
    for second in 0..3_600 {
        give_up(&mut world, None, true);
        world.pass(secs(1));
        if second > 3_000 && second % 10 == 0 {
            world.elect();
        }
    }
    assert!((512..650).contains(&spans(&world)), "{} spans", spans(&world));
    give_up(&mut world, None, true);
    assert!(world.has_problem("p0 has been restored hundreds of times"));

    world.pass(secs(130));
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn long_computations_during_an_outage_of_the_store_add_only_so_many_spans() {
    let mut world = World::with_programs(1, 1, 1);
    for at in 1_000..2_000 {
        world.report("e0", Report::LongComputation(world.incarnation("p0"), Position(at)));
    }
    world.pass(secs(2));
    assert!((2..=128).contains(&spans(&world)), "{} spans", spans(&world));
}

/// The world checks the size of each commit.
#[test]
fn a_record_that_fits_in_no_commit_holds_up_no_other() {
    let mut world = World::with_programs(2, 2, 2);
    let layers = (0..130_000)
        .map(|serial| Layer { epoch: Epoch(1), serial, tag: Tag(rand::random()), bytes: 1 })
        .collect();
    let (incarnation, checkpoint) = (world.incarnation("p0"), Checkpoint { layers, chunks: 1 });
    let report = Report::Checkpointed {
        waited_after: None,
        shift: None,
        incarnation,
        checkpoint,
        from: Position(0),
    };
    world.report(&world.owner("p0"), report);
    world.pass(secs(2));
    assert!(world.has_problem("no room in one commit for programs/"));

    world.kill(&[&world.owner("p1")]);
    world.pass(secs(2));
    assert_eq!(world.state("p1"), ProgramState::Running);
    (130_000..130_002).for_each(|serial| _ = world.checkpoint("p0", &[serial]));
    world.pass(secs(2));
    assert!(!world.has_problem("no room in one commit"));
}
