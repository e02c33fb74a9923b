//! A restore that is late is raced by an executor that is likely to win.

use driftwood_protocol::control::{Order, Report, Status};

use super::world::*;
use crate::view::ProgramState;

fn with_checkpoints(executors: usize, programs: usize) -> World {
    let mut world = World::with_programs(executors, executors, programs);
    (0..programs).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world
}

fn rounds(world: &World, name: &str) -> usize {
    world.nodes[name].received.iter().filter(|it| matches!(it, Order::Prepare(..))).count()
}

#[test]
fn a_victim_that_is_not_live_half_a_second_after_its_heir_was_told_goes_to_its_other_standby() {
    let mut world = with_checkpoints(4, 1);
    world.node("e1").restores_slowly = true;
    world.is_journal_down = true;
    world.kill(&["e0"]);
    // A slow commit is no fault of the heir's.
    (world.is_journal_down, world.is_metadata_down) = (false, true);
    world.pass(secs(1));
    world.is_metadata_down = false;
    world.pass(ms(400));
    assert_eq!((&*world.owner("p0"), rounds(&world, "e2")), ("e1", 0));
    world.pass(ms(200));
    assert_eq!((&*world.owner("p0"), world.state("p0")), ("e2", ProgramState::Running));
}

#[test]
fn an_heir_that_wins_keeps_its_program_and_the_rival_is_told_to_stop() {
    let mut world = with_checkpoints(4, 1);
    (world.node("e1").restores_slowly, world.node("e2").never_finishes_replicas) = (true, true);
    world.kill(&["e0"]);
    world.pass(secs(3));
    assert_eq!((rounds(&world, "e2"), world.node("e2").replicas.len()), (1, 1));
    world.go_live("e1", world.incarnation("p0"));
    world.pass(secs(3));
    assert_eq!((&*world.owner("p0"), world.node("e2").replicas.len()), ("e1", 0));
}

#[test]
fn an_heir_that_is_live_before_it_has_been_told_to_let_go_keeps_its_program() {
    let mut world = with_checkpoints(4, 1);
    world.node("e1").restores_slowly = true;
    world.kill(&["e0"]);
    world.is_metadata_down = true;
    world.pass(ms(700));
    assert_eq!(rounds(&world, "e2"), 1);
    world.go_live("e1", world.incarnation("p0"));
    world.is_metadata_down = false;
    world.pass(secs(3));
    assert_eq!((&*world.owner("p0"), world.node("e2").replicas.len()), ("e1", 0));
}

#[test]
fn nobody_is_raced_while_every_heir_is_late() {
    let mut world = with_checkpoints(6, 120);
    world.nodes.values_mut().for_each(|it| it.restores_slowly = true);
    world.kill(&["e0"]);
    let all_rounds =
        |world: &World| world.executor_names().iter().map(|it| rounds(world, it)).sum::<usize>();
    let before = all_rounds(&world);
    world.pass(secs(6));
    assert_eq!(all_rounds(&world), before);
}

#[test]
fn a_program_does_not_go_to_and_fro_between_heirs_that_are_both_slow() {
    let mut world = with_checkpoints(3, 1);
    world.nodes.values_mut().for_each(|it| it.restores_slowly = true);
    world.kill(&["e0"]);
    world.pass(secs(7));
    assert_eq!(world.incarnation("p0").epoch.0, 3);
}

#[test]
fn an_executor_that_was_given_many_slow_restores_after_quick_ones_is_relieved_of_them() {
    let mut world = World::with_programs(3, 3, 200);
    world.lose_all_executors();
    world.boot_slow("e0");
    world.pass(secs(1));
    while !world.cluster.fleet.line().is_empty() {
        world.restores_on("e0").into_iter().for_each(|id| world.go_live("e0", id));
    }
    assert_eq!(world.restores_on("e0").len(), 96);
    world.boot("e1", "r1");
    world.pass(secs(8));
    assert!(world.restores_on("e0").len() <= 16, "{}", world.restores_on("e0").len());
}

#[test]
fn a_rival_that_is_no_standby_gets_the_victim_that_it_has_won() {
    let mut world = with_checkpoints(4, 1);
    (world.node("e1").restores_slowly, world.node("e2").never_finishes_replicas) = (true, true);
    world.kill(&["e0"]);
    world.node("e3").is_seeded_slowly = true;
    world.fall_behind("e3", "p0");
    world.pass(secs(1));
    let id = world.incarnation("p0");
    world.report("e1", Report::Status(id, Status::Stalled("a pigeon".into())));
    world.report("e2", Report::ReplicaStalled(id));
    world.pass(secs(1));
    assert_eq!(world.owner("p0"), "e3");
}
