use driftwood_protocol::control::{Outcome, Report, Secret};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatVerifier};
use driftwood_protocol::{Boot, Position};

use super::rollbacks::{KEEP_STATE, REWIND, after_bad_release, roll_back};
use super::world::*;
use crate::cluster::{Command, Heard, TICK};
use crate::records::Key;
use crate::view::{Hitch, LOST_RECORDS, ProgramState, Retry};

/// `p0` and `p3` are on `e0`, whose log this returns.
fn world() -> (World, Boot) {
    let world = World::with_programs(3, 3, 6);
    let log = world.nodes["e0"].hello.boot;
    (world, log)
}

fn stopped(world: &World) -> Vec<String> {
    let names = (0..6).map(|it| format!("p{it}"));
    let is_stopped = |name: &String| matches!(world.inspect(name).program.outcome, Some(Outcome::Diverged(why)) if why.starts_with(LOST_RECORDS));
    names.filter(is_stopped).collect()
}

fn retry(world: &mut World, name: &str) {
    world.command(Command::Retry(name.into(), Retry { from_epoch: None })).unwrap();
}

/// The leader and `e0` die together, and the journal is left with `end` entries of its log.
fn lose_both(world: &mut World, end: Position) {
    let gone = world.nodes.remove("e0").unwrap();
    world.log_ends.insert(gone.hello.boot, end);
    world.elect();
    world.pass(secs(15));
}

/// The executor comes back, with this on its disk.
fn come_back(world: &mut World, log: Boot, mark: Position) {
    world.boot("e0", "r0");
    world.node("e0").vitals.earlier_logs = vec![(log, mark)];
    world.pass(TICK);
}

#[test]
fn a_seal_short_of_a_heartbeat_stops_that_logs_programs_until_each_is_retried() {
    let (mut world, log) = world();
    world.log_ends.get_mut(&log).unwrap().0 -= 1;
    world.kill(&["e0"]);
    assert_eq!(stopped(&world), ["p0", "p3"]);
    assert!(world.has_problem("p0 and p3 are diverged"));

    retry(&mut world, "p0");
    world.elect();
    world.pass(secs(5));
    assert_eq!(world.state("p0"), ProgramState::Running);
    assert_eq!(stopped(&world), ["p3"]);
}

#[test]
fn a_retried_program_names_no_entry_that_the_journal_has_lost() {
    let (mut world, log) = world();
    let (incarnation, at) = (world.incarnation("p0"), world.nodes["e0"].vitals.durable);
    world.report("e0", Report::LongComputation(incarnation, at));
    world.pass(secs(1));
    let end = Position(at.0 - 2);
    world.log_ends.insert(log, end);
    world.kill(&["e0"]);
    retry(&mut world, "p0");
    let history = world.inspect("p0").history;
    assert!(
        history.spans().filter(|it| it.log == log).all(|it| it.from <= end && it.to == Some(end))
    );
}

#[test]
fn a_new_leader_holds_a_seal_against_the_saved_mark() {
    let (mut world, _) = world();
    let end = world.nodes["e0"].vitals.durable;
    world.pass(secs(12));
    lose_both(&mut world, end);
    assert_eq!(stopped(&world), ["p0", "p3"]);
}

#[test]
fn a_new_leader_holds_a_seal_against_what_it_heard_as_a_follower() {
    let (mut world, log) = world();
    world.pass(secs(1));
    let (mut verifier, progress) =
        (HeartbeatVerifier::new(Secret::default()), world.nodes["e0"].vitals.log_progress());
    verifier.verify(&Heartbeat::sign(&Secret::default(), log, 0, progress)).unwrap();
    world.heard = vec![Heard { boot: log, verifier, silence: ms(0) }];
    lose_both(&mut world, Position(progress.durable.0 - 1));
    assert_eq!(stopped(&world), ["p0", "p3"]);
}

#[test]
fn a_mark_that_comes_after_the_failover_stops_the_programs_wherever_they_are_and_only_once() {
    let (mut world, log) = world();
    let end = world.nodes["e0"].vitals.durable;
    lose_both(&mut world, end);
    world.put_away("p3", None);
    world.pass(secs(5));
    world.elect();

    come_back(&mut world, log, end);
    world.pass(secs(5));
    assert_eq!(stopped(&world), [""; 0], "a mark that the seal has reached is no loss");

    come_back(&mut world, log, end.next());
    world.pass(secs(5));
    assert_eq!(stopped(&world), ["p0", "p3"]);
    assert!(world.nodes.values().flat_map(|it| it.running()).count() == 4);

    retry(&mut world, "p0");
    retry(&mut world, "p3");
    world.elect();
    world.pass(secs(5));
    assert_eq!(stopped(&world), [""; 0]);
}

#[test]
fn status_is_red_until_the_owner_lets_go_and_the_next_leader_finishes_the_stop() {
    let (mut world, log) = world();
    let end = world.nodes["e0"].vitals.durable;
    world.kill(&["e0"]);
    let owner = world.owner("p0");
    world.node(&owner).defers_orders = true;
    come_back(&mut world, log, end.next());
    world.pass(secs(1));
    assert!(world.has_problem("about to stop as diverged"));

    world.node(&owner).defers_orders = false;
    world.node("e0").vitals.earlier_logs.clear();
    world.elect();
    world.pass(secs(5));
    assert_eq!(stopped(&world), ["p0", "p3"]);
}

#[test]
fn the_mark_of_one_boot_stops_no_program_of_another_with_its_name() {
    let (mut world, first) = world();
    let end = world.nodes["e0"].vitals.durable;
    world.kill(&["e0"]);
    world.boot("e0", "r0");
    world.pass(secs(3));
    world.command(migrate("p1", "e0")).unwrap();
    world.kill(&["e0"]);
    come_back(&mut world, first, end.next());
    world.node("e0").vitals.earlier_logs.push((Boot(u64::MAX), Position(u64::MAX)));
    world.pass(secs(5));
    assert_eq!(stopped(&world), ["p0", "p3"]);
}

#[test]
fn a_seal_is_noted_by_the_one_commit_that_gives_its_programs_new_owners() {
    let (mut world, log) = world();
    world.is_journal_down = true;
    world.kill(&["e0"]);
    world.commits.clear();
    world.is_journal_down = false;
    world.run_until_idle();
    assert_ne!(world.owner("p0"), "e0");
    let paths = Vec::from_iter(world.commits[0].iter().map(|it| it.path.clone()));
    assert!(paths.contains(&Key::Boot(log).path()), "{paths:?}");
    assert!(paths.iter().any(|it| it.starts_with("cluster/failover-")), "{paths:?}");
}

#[test]
fn a_rollback_brings_no_such_program_back_until_it_has_been_retried() {
    for (how, has_new_leader) in [(REWIND, false), (REWIND, true), (KEEP_STATE, false)] {
        let (mut world, _) = after_bad_release(6);
        let owner = world.owner("p0");
        let log = world.nodes[&owner].hello.boot;
        world.pass(secs(1));
        world.log_ends.insert(log, Position(world.nodes[&owner].vitals.durable.0 - 1));
        world.kill(&[&owner]);
        let lost = stopped(&world);
        assert!(lost.contains(&"p0".into()));

        roll_back(&mut world, how).unwrap();
        if has_new_leader {
            world.elect();
        }
        assert_eq!(world.settled().up_to_date, 6 - lost.len());
        assert_eq!(
            (stopped(&world), world.stragglers(Hitch::Failed)),
            (lost.clone(), lost.clone())
        );

        retry(&mut world, "p0");
        assert_eq!(world.settled().up_to_date, 7 - lost.len());
        assert!(world.running("one").contains(&"p0".into()));
        assert_eq!(world.stragglers(Hitch::Failed), lost[1..]);
    }
}

#[test]
fn a_program_that_has_failed_before_the_loss_is_known_needs_its_own_retry_too() {
    let (mut world, log) = world();
    let end = world.nodes["e0"].vitals.durable;
    world.kill(&["e0"]);
    world.fail("p0");
    come_back(&mut world, log, end.next());
    world.pass(secs(5));
    assert_eq!(stopped(&world), ["p0", "p3"]);
}
