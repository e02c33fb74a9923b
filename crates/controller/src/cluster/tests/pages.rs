//! A program's older points are saved in pages, which every leader must find as the last one left them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use driftwood_protocol::{Epoch, FormatLevel, ProgramId, Term};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::ages::{age, aged};
use super::archiving::{answer, checkpoint, deploy};
use super::world::*;
use crate::cluster::{Command, Job};
use crate::records::Write;
use crate::records::{Archive, Key, ProgramRecord, at_level, encode_compactly};
use crate::view::ProgramState;

const P: ProgramId = ProgramId(1);

fn world(points: usize) -> World {
    let mut world = World::new(4, 4);
    deploy(&mut world, "old", "7d");
    world.start("p").unwrap();
    age(&mut world, P, points);
    world.pass(secs(1));
    world
}

fn record(world: &World) -> ProgramRecord {
    world.cluster.fleet.program(P).unwrap().record.clone()
}

fn pages(world: &World) -> BTreeMap<String, Bytes> {
    world.metadata.clone().into_iter().filter(|it| it.0.starts_with("points/")).collect()
}

#[test]
fn a_follower_may_read_a_record_and_its_pages_at_any_moments() {
    let mut world = world(64);
    let (first, mut moments) = (world.metadata.clone(), Vec::new());
    world.commits.clear();
    for serial in 1..60 {
        checkpoint(&mut world, serial);
        answer(&mut world, None);
    }
    world.pass(secs(1));
    let mut metadata = first.clone();
    for commit in std::mem::take(&mut world.commits) {
        for Write { path, value } in commit.clone() {
            metadata.remove(&path);
            metadata.extend(value.map(|it| (path, it)));
        }
        moments.push((Vec::from_iter(commit.into_iter().map(|it| it.path)), metadata.clone()));
    }
    let lacks_a_page = |(paths, metadata): &(Vec<String>, BTreeMap<_, _>)| {
        paths.iter().any(|it| it.starts_with("points/") && !metadata.contains_key(it))
    };
    assert!(moments.iter().any(lacks_a_page));

    world.metadata = first;
    for seed in 0..20 {
        let (mut following, mut rng) = (world.follow(Term(9)), StdRng::seed_from_u64(seed));
        let (mut stale, mut listed) = (BTreeSet::new(), 0);
        for (now, (_, metadata)) in moments.iter().enumerate() {
            let is_last = now + 1 == moments.len();
            let heard = if is_last { now + 1 } else { rng.random_range(listed..=now + 1) };
            stale.extend(moments[listed..heard].iter().flat_map(|it| &it.0));
            listed = heard;
            let mut read = Vec::from_iter(stale.extract_if(.., |_| is_last || rng.random()));
            read.sort_by_cached_key(|_| rng.random::<u32>());
            read.into_iter().for_each(|it| following.read([it].into_iter(), metadata, world.now));
        }
        let cluster = following.follower.take_over(Term(9), Vec::new(), world.now);
        assert!(cluster.unreadable.is_empty());
        assert_eq!(cluster.fleet.program(P).unwrap().record.archive, record(&world).archive);
    }
}

#[test]
fn a_program_with_a_page_that_is_damaged_missing_or_out_of_date_is_unreadable_and_loses_nothing() {
    let mut world = world(64);
    let (before, sound) = (record(&world).archive, pages(&world));
    let [one, other, ..] = Vec::from_iter(&sound)[..] else { panic!("it has too few pages") };
    for value in [Some("{garbage".into()), None, Some(other.1.clone())] {
        world.metadata.remove(one.0);
        world.metadata.extend(value.map(|it| (one.0.clone(), it)));
        let damaged = pages(&world);
        world.elect();
        world.jobs.clear();
        world.pass(secs(20));
        assert!(world.has_problem("points/1-") && pages(&world) == damaged);
        assert!(!world.jobs.iter().any(|it| matches!(it, Job::Collect(..) | Job::Purge(_))));

        world.metadata.extend(sound.clone());
        world.elect();
        assert_eq!((world.state("p"), &record(&world).archive), (ProgramState::Running, &before));
    }
}

#[test]
fn pages_go_with_their_program_even_if_an_operator_deletes_its_record() {
    for is_by_hand in [false, true] {
        let mut world = world(64);
        assert!(!pages(&world).is_empty());
        if is_by_hand {
            Key::Program(P).paths().for_each(|it| _ = world.metadata.remove(&it));
            world.elect();
        } else {
            world.command(Command::Stop("p".into())).unwrap();
            world.command(Command::Remove("p".into())).unwrap();
        }
        world.pass(secs(1));
        assert!(pages(&world).is_empty() && !world.has_problem("unreadable"));
    }
}

#[test]
fn a_victim_keeps_its_points_through_a_change_of_leader_even_if_the_last_were_not_saved() {
    for is_saved in [true, false] {
        let mut world = world(64);
        checkpoint(&mut world, 1);
        world.is_journal_down = true;
        world.kill(&[&world.owner("p")]);
        if !is_saved {
            age(&mut world, P, 30);
        }
        world.is_journal_down = false;
        world.run_until_idle();
        assert_eq!(world.failover_records(), usize::from(is_saved));
        let before = record(&world);
        assert_eq!(before.epoch, Epoch(2));

        world.elect();
        assert_eq!(
            (record(&world).history, record(&world).archive),
            (before.history, before.archive)
        );
    }
}

fn whole(archive: &Archive) -> String {
    serde_json::to_string(archive).unwrap()
}

#[test]
fn the_points_of_level_4_move_to_pages_even_from_a_failovers_record_that_another_failover_follows()
{
    let mut world = world(0);
    let v4 = |value| at_level(FormatLevel::V4, value);
    let [older, newer] = [20, 40].map(|points| aged(points, 1, world.cluster.clock_ms()));
    let own = ProgramRecord { archive: older, ..record(&world) };
    world.kill(&[&world.owner("p")]);
    let victim = ProgramRecord { archive: newer.clone(), ..record(&world) };
    let path = world.metadata.keys().find(|it| it.contains("failover")).unwrap().clone();
    let failover = serde_json::json!({ "programs": { "1": victim } });
    world.metadata.insert(path, v4(encode_compactly(&failover)));
    world.metadata.insert(Key::Program(P).path(), v4(encode_compactly(&own)));

    world.elect();
    world.kill(&[&world.owner("p")]);
    world.elect();
    assert_eq!((record(&world).epoch, whole(&record(&world).archive)), (Epoch(3), whole(&newer)));

    world.pass(secs(3));
    world.elect();
    assert_eq!((pages(&world).len(), world.failover_records()), (3, 0));
    assert_eq!(whole(&record(&world).archive), whole(&newer));
}

#[test]
fn no_page_is_decoded_for_a_failover_and_none_stays_so_for_a_long_sleeper() {
    let decoded = |world: &World| record(world).archive.pages().decoded();
    let mut world = world(64);
    let before = pages(&world);
    // This keeps the election from comparing two leaders, which would decode everything.
    world.metadata.insert("cluster/other".into(), Bytes::new());
    world.elect();
    world.kill(&[&world.owner("p")]);
    assert_eq!((world.incarnation("p").epoch, decoded(&world)), (Epoch(2), 0));

    world.put_away("p", None);
    while !answer(&mut world, None).is_empty() || world.cluster.fleet.packed_count() == 0 {
        world.pass(secs(1));
    }
    let asleep = whole(&record(&world).archive);
    world.pass(ms(100));
    assert_eq!((world.cluster.fleet.packed_count(), decoded(&world)), (1, 0));

    world.commits.clear();
    world.ask_for("p");
    world.pass(secs(1));
    assert!(!world.is_away("p") && whole(&record(&world).archive) == asleep && before.len() > 3);
    assert!(world.commits.iter().flatten().all(|it| !it.path.starts_with("points/")));
}
