//! A failover's programs are saved as one record, and then each as its own.

use std::collections::BTreeMap;

use driftwood_protocol::control::{Incarnation, Outcome};

use super::world::*;
use crate::cluster::{Command, TICK};
use crate::records::{Key, ProgramRecord, decode};
use driftwood_protocol::Term;

fn running(world: &World) -> BTreeMap<Incarnation, String> {
    let each = world.nodes.iter().flat_map(|(name, it)| it.running().map(|id| (id, name.clone())));
    each.collect()
}

fn are_own_records_current(world: &World) -> bool {
    running(world).keys().all(|it| {
        let own = &world.metadata[&Key::Program(it.program).path()];
        decode::<ProgramRecord>(own).unwrap().epoch == it.epoch
    })
}

#[test]
fn the_programs_that_were_awake_in_a_rack_fail_over_in_one_write() {
    let mut world = World::with_programs(6, 3, 6_000);
    world.pass(secs(5));
    world.commits.clear();
    world.kill(&["e0", "e3"]);
    assert_eq!((running(&world).len(), world.failover_records()), (6_000, 1));
    assert!(world.commits.iter().flatten().all(|it| !it.path.starts_with("programs/")));

    world.pass(secs(3));
    assert!(world.failover_records() == 0 && are_own_records_current(&world));
}

#[test]
fn a_leader_may_die_after_any_commit_of_two_failovers_in_a_row() {
    for commits in 0.. {
        let mut world = World::with_programs(5, 5, 500);
        world.pass(secs(5));
        world.kill(&["e0"]);
        world.kill(&["e1"]);
        let before = running(&world);
        assert!(before.len() == 500 && world.failover_records() == 2);

        world.is_metadata_down = true;
        for _ in 0..commits {
            while !world.has_commit_in_flight() {
                world.pass(TICK);
            }
            world.commit_once();
            assert!(world.failover_records() > 0 || are_own_records_current(&world));
        }
        let is_over = world.failover_records() == 0;
        world.is_metadata_down = false;
        world.elect();
        world.pass(secs(3));
        assert!(world.failover_records() == 0 && are_own_records_current(&world));
        assert_eq!(running(&world), before, "after {commits} commits");
        if is_over {
            return assert!(commits > 2);
        }
    }
}

#[test]
fn what_a_victim_does_next_outranks_the_failovers_record() {
    let mut world = World::with_programs(3, 3, 9);
    world.pass(secs(1));
    let victims = (0..9).map(|it| format!("p{it}")).filter(|it| world.owner(it) == "e0");
    let [removed, ended, other] = Vec::from_iter(victims).try_into().unwrap();
    world.kill(&["e0"]);
    let record = world.metadata.clone().into_iter().find(|it| it.0.contains("failover")).unwrap();
    [&removed, &ended].into_iter().for_each(|it| world.end(it, Outcome::Exited(0)));
    world.pass(secs(3));
    world.command(Command::Remove(removed.clone())).unwrap();

    world.metadata.extend([record]);
    world.elect();
    world.pass(secs(3));
    assert!(world.cluster.inspect(&removed).is_err());
    assert_eq!(world.state(&ended), crate::view::ProgramState::Exited);
    assert_eq!((world.incarnation(&other).epoch.0, world.failover_records()), (2, 0));
}

#[test]
fn a_failovers_record_outlasts_an_unreadable_program_and_nobody_leads_without_it() {
    let mut world = World::with_programs(2, 2, 2);
    world.pass(secs(1));
    world.kill(&[&world.owner("p0")]);
    let before = running(&world);
    let own = world.metadata.insert("programs/1".into(), "{garbage".into()).unwrap();
    world.elect();
    world.pass(secs(5));
    assert_eq!(world.failover_records(), 1);

    let (path, value) =
        world.metadata.clone().into_iter().find(|it| it.0.contains("failover")).unwrap();
    world.metadata.insert(path.clone(), "{garbage".into());
    assert!(world.follow(Term(9)).follower.check().is_err());

    world.metadata.extend([(path, value), ("programs/1".into(), own)]);
    world.elect();
    world.pass(secs(5));
    assert_eq!((running(&world), world.failover_records()), (before, 0));
}
