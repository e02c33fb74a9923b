//! The output of programs that have ended.

use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::{History, Offset, ProgramId};

use super::world::*;
use crate::cluster::{Answer, Command, Job, Layers};
use crate::view::{ProgramState, Refusal, RefusalKind, Retry};

const ID: ProgramId = ProgramId(1);

impl World {
    fn logs(&mut self) -> Result<Answer, Refusal> {
        self.command(Command::ReadConsole("p0".into(), Offset(0)))
    }

    fn has_history(&self) -> bool {
        self.inspect("p0").history != History::default()
            && !self.jobs.contains(&Job::Collect(ID, Layers::All))
    }

    fn stop_without_console() -> Self {
        let mut world = World::with_programs(3, 3, 1);
        world.checkpoint("p0", &[1]);
        world.loses_consoles = true;
        world.command(Command::Stop("p0".into())).unwrap();
        assert_eq!(world.state("p0"), ProgramState::Exited);
        world
    }
}

#[test]
fn a_history_and_its_module_stay_under_any_leader_until_the_output_is_stored() {
    let mut world = World::stop_without_console();
    let users = |world: &World| world.cluster.apps.modules().values().sum::<usize>();
    let users_before = users(&world);
    world.elect();
    world.pass(secs(20));
    assert!(world.has_history() && world.has_problem("output of p0 is not stored"));
    assert_eq!(world.logs().unwrap_err().kind, RefusalKind::Conflict);
    assert_eq!(users(&world), users_before);

    world.loses_consoles = false;
    world.pass(secs(60));
    assert!(matches!(world.logs(), Ok(Answer::ConsoleStored(ID, _))));
    assert!(world.jobs.contains(&Job::Collect(ID, Layers::All)) && !world.has_problem("output"));
    assert_eq!(users(&world), users_before - 1);
}

#[test]
fn rm_does_not_wait_for_the_output() {
    let mut world = World::stop_without_console();
    world.command(Command::Remove("p0".into())).unwrap();
    world.pass(secs(20));
    assert!(world.jobs.contains(&Job::Purge(ID)) && !world.has_problem("output"));
}

#[test]
fn another_executor_stores_the_output_if_the_first_does_not_answer() {
    let mut world = World::with_programs(3, 3, 1);
    world.put_away("p0", None);
    world.nodes.values_mut().for_each(|it| it.defers_orders = true);
    world.command(Command::Stop("p0".into())).unwrap();
    assert_eq!(world.logs().unwrap_err().kind, RefusalKind::Pending);
    for node in world.nodes.values_mut() {
        node.defers_orders = node.unread.iter().any(|it| matches!(it, Order::SaveConsole(_)));
    }
    world.pass(secs(6));
    assert!(world.consoles.contains_key(&ID) && !world.has_history());
}

#[test]
fn the_output_of_an_earlier_failure_does_not_pass_for_the_last() {
    let mut world = World::with_programs(3, 3, 1);
    world.end("p0", Outcome::Failed("a trap".into()));
    world.command(Command::Retry("p0".into(), Retry::default())).unwrap();
    world.loses_consoles = true;
    world.command(Command::Stop("p0".into())).unwrap();
    world.pass(secs(20));
    assert!(world.consoles.contains_key(&ID) && world.has_history());
}

#[test]
fn lost_output_is_rebuilt_if_the_program_has_failed_and_else_reported_until_it_is_back() {
    let mut world = World::with_programs(3, 3, 2);
    world.end("p0", Outcome::Exited(0));
    world.end("p1", Outcome::Failed("a trap".into()));
    world.pass(secs(1));
    world.elect();
    let consoles = std::mem::take(&mut world.consoles);
    world.pass(secs(130));
    assert!(world.has_problem("lost the last output of p0:"));
    assert_eq!(Vec::from_iter(world.consoles.keys()), [&ProgramId(2)]);
    world.consoles = consoles;
    world.pass(secs(130));
    assert!(!world.has_problem("output"));
}

#[test]
fn the_output_that_the_last_release_stored_of_a_failure_does_not_pass_for_that_of_the_next() {
    let mut world = World::with_programs(3, 3, 1);
    let second = world.incarnation("p0").epoch.next();
    world.consoles_name_epochs_from = second;
    world.end("p0", Outcome::Failed("a trap".into()));
    assert!(world.logs().is_ok());
    world.command(Command::Retry("p0".into(), Retry::default())).unwrap();
    world.loses_consoles = true;
    world.nodes.values_mut().for_each(|it| it.defers_orders = true);
    world.end("p0", Outcome::Failed("another".into()));
    assert_eq!(world.logs().unwrap_err().kind, RefusalKind::Pending);

    world.loses_consoles = false;
    world.nodes.values_mut().for_each(|it| it.defers_orders = false);
    world.pass(secs(6));
    assert!(world.logs().is_ok() && world.consoles[&ID] == second);
}

#[test]
fn a_stopped_long_sleeper_has_lost_its_output_only_if_its_record_says_that_there_was_one() {
    let mut world = World::with_programs(1, 1, 1);
    world.put_away("p0", None);
    world.command(Command::Stop("p0".into())).unwrap();
    world.pass(secs(5));
    assert!(matches!(world.logs(), Ok(Answer::ConsoleStored(ID, _))));
    world.cluster.fleet.change(ID, |it| {
        it.record.has_console = false;
        it.saved = Some(it.record.clone());
    });
    assert!(matches!(world.logs(), Ok(Answer::ConsoleStoredIfAny(ID, _))));
}
