//! What a leader does, and says, while it may not or cannot delete.

use driftwood_checkpoint::Generation;
use driftwood_protocol::{ProgramId, Tag};

use super::world::*;
use crate::cluster::{Command, Finding, Input, Job};
use crate::custody::{Custody, Doubt};

const HELD: Custody = Custody::Held { needed_from: 0, was_store_behind: false };

fn behind(number: u64) -> Custody {
    Custody::InDoubt(Doubt::Behind(Some(Generation { number, tag: Tag(1) })))
}

fn remove(world: &mut World, name: &str) -> Job {
    let id = world.incarnation(name).program;
    world.command(Command::Stop(name.into())).unwrap();
    world.command(Command::Remove(name.into())).unwrap();
    Job::Purge(id)
}

#[test]
fn a_leader_in_doubt_fails_programs_over_but_deletes_nothing_until_it_has_custody() {
    let mut world = World::with_programs(2, 2, 2);
    world.custody = behind(7);
    world.elect();
    world.jobs.clear();
    let purge = remove(&mut world, "p0");
    let lost = world.owner("p1");
    world.kill(&[&lost]);
    world.pass(secs(3_600));
    assert_ne!(world.owner("p1"), lost);
    assert!(world.nodes[&world.owner("p1")].cluster_info.is_custody_in_doubt);
    assert_eq!(world.jobs.iter().find(|it| it.deletes()), None);
    assert!(world.has_problem("`driftwood claim-store`") && !world.has_stopped);

    world.custody = HELD;
    world.pass(secs(10));
    assert!(!world.nodes[&world.owner("p1")].cluster_info.is_custody_in_doubt);
    assert!(world.jobs.contains(&purge) && !world.has_problem("claim-store"));
    assert!(world.jobs.iter().any(|it| matches!(it, Job::Trim(..))));
}

#[test]
#[should_panic = "a known issue"]
fn a_claimed_store_is_rid_of_the_programs_of_the_abandoned_future() {
    let mut world = World::with_programs(1, 1, 1);
    world.custody = behind(7);
    world.elect();
    world.pass(secs(10));
    world.custody = HELD;
    world.pass(secs(10));
    let found = Finding::Objects([(ProgramId(9), 1)].into(), [].into());
    world.input(Input::JobDone(Job::ScanStore, Ok(found)));
    world.pass(secs(600));
    assert!(world.jobs.contains(&Job::Purge(ProgramId(9))), "a known issue");
}

#[test]
fn a_leader_stops_when_a_rival_moves_unless_it_was_there_first() {
    for was_first in [true, false] {
        let mut world = World::new(1, 1);
        world.custody = Custody::InDoubt(Doubt::Copied);
        if !was_first {
            world.elect();
        }
        world.pass(secs(10));
        world.custody = behind(8);
        world.pass(secs(10));
        assert_eq!(world.has_stopped, !was_first);
    }
}

#[test]
fn a_store_that_is_behind_is_a_problem_until_all_of_it_has_been_listed() {
    let mut world = World::with_programs(2, 2, 1);
    (world.custody, world.is_store_down) =
        (Custody::Held { needed_from: 0, was_store_behind: true }, true);
    world.pass(secs(4));
    world.custody = HELD;
    world.pass(secs(60));
    assert!(world.has_problem("replaced by an older copy"));
    world.is_store_down = false;
    world.pass(secs(12));
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn deletions_that_keep_failing_are_a_problem_until_they_have_been_done() {
    let mut world = World::with_programs(2, 2, 1);
    world.are_deletions_denied = true;
    let purge = remove(&mut world, "p0");
    world.pass(secs(10));
    assert!(
        world.has_problem("deletions keep failing") && world.has_problem("permission is denied")
    );
    assert!(world.cluster.status().failing_deletions > 0);

    world.are_deletions_denied = false;
    world.pass(secs(3));
    let status = world.cluster.status();
    assert_eq!((status.problems, status.failing_deletions), (Vec::new(), 0));
    assert!(world.jobs.contains(&purge));
}

#[test]
fn an_executor_that_the_store_refuses_is_not_said_to_be_out_of_its_reach() {
    let mut world = World::new(3, 3);
    let vitals = &mut world.node("e0").vitals;
    (vitals.store_down, vitals.store_refusal) = (true, Some("the credentials have expired".into()));
    world.pass(secs(30));
    let expected = "e0 is refused by the checkpoint store, because the credentials have expired";
    assert_eq!(world.cluster.status().problems, [expected]);
}
