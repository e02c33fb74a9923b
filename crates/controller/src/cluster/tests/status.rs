use driftwood_protocol::control::{Outcome, Report, Status};

use super::anchors::cut_link;
use super::world::*;
use crate::cluster::Command;
use crate::view::{Drain, ProgramState, Severity};

fn worst(world: &World) -> Option<Severity> {
    world.cluster.status().problem_details.iter().map(|it| it.severity).max()
}

#[test]
fn problems_take_a_few_lines_however_many_programs_they_concern() {
    let mut world = World::with_programs(2, 2, 200);
    (0..100).for_each(|n| world.end(&format!("p{n}"), Outcome::Failed("trap".into())));
    assert!(world.has_problem("programs p0, p1, p10, p11, p12 and 95 more are failed"));
    assert!(world.cluster.status().is_settled());

    world.kill(&["e0", "e1"]);
    world.pass(secs(15));
    assert!(world.has_problem("e0 and e1 are down") && world.has_problem("95 more are recovering"));
    assert!(world.cluster.status().problems.concat().len() < 500);
}

#[test]
fn a_program_without_a_standby_is_a_problem_only_where_it_could_have_one() {
    let mut world = World::with_programs(4, 4, 1);
    let standby = |world: &World| world.inspect("p0").standby.unwrap();
    let first = standby(&world);
    world.kill(&[&first]);
    assert!(world.has_problem("program p0 is short of a standby"));
    world.pass(secs(5));
    assert_eq!(world.cluster.status().problems.len(), 1, "only the executor is still missed");
    world.command(Command::Forget(first)).unwrap();
    assert_eq!(world.cluster.status().problems, [""; 0]);

    let second = standby(&world);
    world.kill(&[&second]);
    assert!(world.has_problem(&format!("{second} is down")) && !world.has_problem("standby"));
}

#[test]
fn a_new_standby_counts_once_it_has_the_layers_and_is_not_waited_for_at_each_checkpoint() {
    const WAITS: &str = "1 program waits for a standby to get a copy";
    let mut world = World::with_programs(4, 4, 1);
    let standby = |world: &World| world.inspect("p0").standby.unwrap();
    let first = standby(&world);
    let third = "e3";
    [&first, third].into_iter().for_each(|name| world.node(name).defers_orders = true);
    world.checkpoint("p0", &[1]);
    assert_eq!(world.cluster.status().problems, [""; 0]);

    world.kill(&[&first]);
    world.pass(secs(5));
    assert!(world.inspect("p0").standbys[1] == third && world.has_problem(WAITS));
    world.handle_deferred_orders(third);
    world.checkpoint("p0", &[1, 2]);
    assert!(!world.has_problem(WAITS));

    world.fall_behind(third, "p0");
    assert!(world.has_problem(WAITS));
}

#[test]
fn a_program_shows_as_sleeping_only_once_its_checkpoint_is_saved() {
    let mut world = World::with_programs(1, 1, 1);
    world.checkpoint("p0", &[1]);
    world.report("e0", Report::Status(world.incarnation("p0"), Status::Sleeping));
    assert_eq!(world.state("p0"), ProgramState::Running);
    world.pass(secs(1));
    assert_eq!(world.state("p0"), ProgramState::Sleeping);
}

#[test]
fn a_standby_that_falls_behind_loses_the_programs_that_it_is_late_with_and_does_not_get_them_back()
{
    let mut world = World::with_programs(4, 4, 48);
    let names = Vec::from_iter((0..48).map(|index| format!("p{index}")));
    names.iter().for_each(|name| _ = world.checkpoint(name, &[1]));
    let duties = |world: &World| {
        let is_duty = |name: &&String| world.inspect(name).standbys.contains(&"e0".into());
        Vec::from_iter(names.iter().filter(is_duty))
    };
    let before = duties(&world);
    let (late, punctual) = before.split_at(8);
    for name in late {
        world.fall_behind("e0", name);
    }
    world.pass(secs(70));
    assert_eq!(duties(&world), punctual);
}

#[test]
fn a_program_that_turns_users_away_is_a_problem_for_as_long_as_an_anchor_says_so() {
    use driftwood_protocol::ProgramId;
    use driftwood_protocol::control::AnchorReport;

    let mut world = World::with_programs(2, 2, 2);
    for anchor in ["a0", "a1"] {
        let session = world.node(anchor).session.unwrap();
        let full = vec![world.incarnation("p1").program, ProgramId(99)];
        world.input(crate::cluster::Input::AnchorReport(session, AnchorReport::TurningAway(full)));
    }
    assert!(world.has_problem("program p1 is turning users away"));
    world.pass(secs(2));
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn it_is_critical_if_the_last_anchor_is_drained_or_dead_or_forgotten() {
    let mut world = World::with_programs(1, 1, 1);
    let drain = |name: &str| Command::Drain(name.into(), Drain::default());
    world.command(drain("a0")).unwrap();
    assert_eq!(worst(&world), None);
    world.command(drain("a1")).unwrap();
    assert_eq!(worst(&world), Some(Severity::Critical));
    world.command(Command::Undrain("a1".into())).unwrap();
    assert_eq!(worst(&world), None);

    ["a0", "a1"].into_iter().for_each(|anchor| cut_link(&mut world, "e0", anchor));
    world.kill(&["a0", "a1"]);
    world.pass(secs(60));
    assert_eq!(worst(&world), Some(Severity::Critical));
    for name in ["a0", "a1"] {
        world.command(Command::Forget(name.into())).unwrap();
    }
    assert_eq!(worst(&world), Some(Severity::Critical));
}

#[test]
fn a_standby_that_never_fills_becomes_a_warning_even_if_others_are_tried() {
    for executors in [2, 6] {
        let mut world = World::with_programs(executors, executors, 1);
        world.checkpoint("p0", &[1]);
        let owner = world.owner("p0");
        for name in (0..executors).map(|it| format!("e{it}")).filter(|it| *it != owner) {
            world.node(&name).defers_orders = true;
        }
        world.inspect("p0").standbys.iter().for_each(|it| world.fall_behind(it, "p0"));
        world.pass(secs(1));
        assert_eq!(worst(&world), Some(Severity::Info));
        world.pass(secs(660));
        let problems = world.cluster.status().problem_details;
        let cold = problems.iter().find(|it| it.text.contains("for a standby to get a copy"));
        assert_eq!(cold.map(|it| it.severity), Some(Severity::Warning), "{problems:?}");
    }
}
