use driftwood_protocol::control::{Memory, Report, Status};

use super::world::*;
use crate::view::ProgramState;

const GIB: u64 = 1 << 30;

/// One executor for each capacity, and the program `p0` on the first.
fn world_of(capacities_gib: &[u64]) -> World {
    let mut world = World::with_programs(capacities_gib.len(), capacities_gib.len(), 1);
    for (index, gib) in capacities_gib.iter().enumerate() {
        world.node(&format!("e{index}")).vitals.memory.capacity_bytes = gib * GIB;
    }
    world.pass(secs(1));
    assert_eq!(world.owner("p0"), "e0");
    world
}

fn report(world: &mut World, status: impl FnOnce(driftwood_protocol::Position) -> Status) {
    let (owner, incarnation) = (world.owner("p0"), world.incarnation("p0"));
    let status = status(world.node(&owner).vitals.durable);
    world.report(&owner, Report::Status(incarnation, status));
    world.pass(secs(2));
}

#[test]
fn a_program_that_outgrows_its_executor_moves_to_a_larger_one_and_fails_if_there_is_none() {
    let mut world = world_of(&[2, 2, 8]);
    report(&mut world, |at| Status::NoRoom(at, GIB));
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "e2"));
    report(&mut world, |at| Status::NoRoom(at, 3 * GIB));
    assert_eq!(world.state("p0"), ProgramState::Failed);
}

#[test]
fn a_program_that_cannot_be_restored_for_want_of_room_waits_for_a_larger_executor() {
    let mut world = world_of(&[8, 2]);
    world.kill(&["e0"]);
    world.pass(secs(5));
    report(&mut world, |_| Status::Restoring);
    report(&mut world, |at| Status::NoRoom(at, GIB));
    assert!(world.has_problem("1 program waits for an executor with more memory"));
    world.boot("e0", "r0");
    world.pass(secs(5));
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "e0"));
}

#[test]
fn a_program_that_grows_while_the_only_large_executor_is_down_waits_for_it_whoever_leads() {
    let mut world = world_of(&[2, 8]);
    world.kill(&["e1"]);
    world.pass(secs(5));
    world.elect();
    world.pass(secs(5));
    report(&mut world, |at| Status::NoRoom(at, GIB));
    assert!(world.has_problem("1 program waits for an executor with more memory"));
    world.boot("e1", "r1");
    world.node("e1").vitals.memory.capacity_bytes = 8 * GIB;
    world.pass(secs(5));
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "e1"));
}

#[test]
fn an_executor_that_a_new_leader_has_yet_to_hear_from_is_not_taken_to_be_too_small() {
    let mut world = world_of(&[2, 8]);
    world.node("e1").is_paused = true;
    world.elect();
    let status = Status::NoRoom(world.node("e0").vitals.durable, GIB);
    world.report("e0", Report::Status(world.incarnation("p0"), status));
    world.node("e1").is_paused = false;
    world.connect("e1");
    world.pass(secs(5));
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "e1"));
}

#[test]
fn new_programs_avoid_an_executor_whose_few_programs_take_most_of_its_memory() {
    let mut world = world_of(&[8, 8]);
    let vitals = &mut world.node("e0").vitals;
    (vitals.memory, vitals.programs) = (Memory { capacity_bytes: 8 * GIB, used_bytes: 6 * GIB }, 1);
    world.pass(secs(1));
    (0..12).for_each(|n| _ = world.start(&format!("new{n}")).unwrap());
    world.pass(secs(90));
    assert_eq!((world.load("e0"), world.load("e1")), (1, 12));
}

#[test]
fn a_program_that_keeps_losing_its_worker_is_a_problem_until_it_makes_progress() {
    let mut world = world_of(&[8, 8]);
    for _ in 0..3 {
        assert!(!world.has_problem("keeps losing"));
        report(&mut world, |at| Status::GivenUp(at, "it crashed".into()));
    }
    assert!(world.has_problem("p0 keeps losing its worker") && world.has_problem("it crashed"));
    world.checkpoint("p0", &[1]);
    assert!(!world.has_problem("keeps losing"));
}
