//! What a failover and a checkpoint write does not depend on how long their programs' histories are.
//!
//! With `--nocapture` these print their counts, and `DRIFTWOOD_VICTIMS` and `DRIFTWOOD_POINTS` choose other sizes.

use driftwood_protocol::past::{Copied, Point, Retention, Segment};
use driftwood_protocol::{
    Boot, Checkpoint, Epoch, History, KeyId, Layer, Lineage, ModuleHash, Position, ProgramId, Span,
    Tag,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::archiving::{answer_after, checkpoint, deploy, world};
use super::world::*;
use crate::records::Archive;
use crate::records::Write;

const WEEK: Retention = Retention { keep_ms: 7 * 86_400_000, size_bytes: 1 << 30 };

/// The history of a busy agent, whose checkpoints have up to eight layers. Thinning would leave 64 points, so each
/// beyond those is of other code.
pub fn aged(points: usize, seed: u64, now_ms: u64) -> Archive {
    let (mut archive, rng) = (Archive::default(), &mut StdRng::seed_from_u64(seed));
    let (mut layers, mut chunks, mut uid) = (Vec::new(), 0, String::new());
    let upgrades = points.saturating_sub(64);
    for serial in 0..(upgrades + 5 * (points - upgrades)) as u64 {
        if serial <= upgrades as u64 {
            (uid, chunks) = (format!("{:032x}", rng.random::<u128>()), 0);
        }
        if serial % 8 == 0 || chunks == 0 {
            layers.clear();
        }
        let tag = Tag(1 << 48 | rng.random::<u64>() >> 16);
        layers.push(Layer { epoch: Epoch(0), serial, tag, bytes: rng.random_range(1..500_000) });
        let span = Span { epoch: Epoch(0), log: Boot(1), from: Position(0), to: Some(Position(9)) };
        let checkpoint = Checkpoint { layers: layers.clone(), chunks };
        let lineage = Lineage { checkpoint, spans: vec![span], ..Lineage::default() };
        chunks += rng.random_range(1_000..9_000);
        let (uid, module, end) = (uid.clone(), ModuleHash("old".into()), Some(chunks));
        archive.extend(Point { uid, module, lineage, end, ..Point::default() }, WEEK, now_ms);
        let order = archive.next_copy(KeyId(0)).unwrap();
        let segment = Segment {
            serial: order.serial,
            tag: Tag(rng.random()),
            chunks: order.merged.first().map_or(order.from, |it| it.chunks.start)..chunks,
            turns: 10 * serial..10 * serial + 10,
            last_turn_ms: now_ms + rng.random_range(0..1 << 30),
            bytes: order.merged.iter().map(|it| it.bytes).sum::<u64>()
                + rng.random_range(150_000..250_000),
            index_bytes: rng.random_range(1..9_000),
            key_id: KeyId(1),
            under: None,
        };
        let copied = Copied { segment: Some(segment), ran_ms: 3_900, rest: None };
        archive.handle_copied(&order, copied, KeyId(0), now_ms);
    }
    archive.trim(Some(WEEK), &History::default(), now_ms);
    archive
}

pub fn age(world: &mut World, id: ProgramId, points: usize) {
    let archive = aged(points, id.0, world.cluster.clock_ms());
    world.cluster.change_archive(id, |it, _| *it = archive);
}

fn sizes(name: &str, default: &[usize]) -> Vec<usize> {
    let given = std::env::var(name).ok();
    given.map_or(default.to_vec(), |it| it.split(',').map(|it| it.parse().unwrap()).collect())
}

/// How many commits have had a program in them since the last call, and their bytes.
fn written(world: &mut World) -> (usize, usize) {
    let is_of_program =
        |it: &&Write| !it.path.starts_with("boots/") && it.path != "cluster/settings";
    let bytes = |commit: Vec<Write>| -> usize {
        commit.iter().filter(is_of_program).flat_map(|it| &it.value).map(|it| it.len()).sum()
    };
    let commits = Vec::from_iter(world.commits.drain(..).map(bytes).filter(|it| *it > 0));
    (commits.len(), commits.iter().sum())
}

/// What is written until all have new owners, and what afterwards.
fn fail_over(victims: usize, points: usize) -> [(usize, usize); 2] {
    let mut world = World::new(4, 2);
    deploy(&mut world, "old", "7d");
    (0..2 * victims).for_each(|it| _ = world.start(&format!("p{it}")).unwrap());
    let doomed = ["e0", "e2"].map(|it| Vec::from_iter(world.nodes[it].running())).concat();
    assert_eq!(doomed.len(), victims);
    doomed.iter().for_each(|it| age(&mut world, it.program, points));
    world.pass(secs(20));
    written(&mut world);
    world.kill(&["e0", "e2"]);
    assert_eq!(world.load("e1") + world.load("e3"), 2 * victims);
    let urgent = written(&mut world);
    world.pass(secs(5));
    let later = written(&mut world);
    println!("{victims} victims of {points} points: {urgent:?} commits and bytes, then {later:?}");
    [urgent, later]
}

#[test]
fn a_failover_writes_no_more_for_old_programs_than_for_young_ones() {
    let victims = sizes("DRIFTWOOD_VICTIMS", &[20])[0];
    let ([new, _], [_, young]) = (fail_over(victims, 0), fail_over(victims, 4));
    for points in sizes("DRIFTWOOD_POINTS", &[64, 1_000]) {
        let [urgent, later] = fail_over(victims, points);
        assert!(urgent.0 <= new.0 && urgent.1 <= new.1 * 11 / 10, "{urgent:?} against {new:?}");
        assert!(
            later.0 <= young.0 * 5 / 4 + 1 && later.1 <= young.1 * 5 / 4,
            "{later:?} against {young:?}"
        );
    }
}

/// What a checkpoint and the copy of its records write, on average.
fn save(points: usize) -> (usize, usize) {
    const CHECKPOINTS: usize = 60;
    let mut world = world("7d");
    let id = world.incarnation("p").program;
    age(&mut world, id, points);
    world.pass(secs(1));
    written(&mut world);
    for serial in 1..=CHECKPOINTS as u64 {
        checkpoint(&mut world, serial);
        while !answer_after(&mut world, None, 3_900).is_empty() {}
    }
    let (commits, bytes) = written(&mut world);
    println!("{CHECKPOINTS} checkpoints after {points} points: {commits} commits, {bytes} bytes");
    (commits, bytes / CHECKPOINTS)
}

#[test]
fn a_checkpoint_writes_a_few_kilobytes_at_any_age() {
    let (young, _) = save(0);
    for (commits, bytes) in sizes("DRIFTWOOD_POINTS", &[64, 1_000]).into_iter().map(save) {
        assert!(commits <= young + 1 && bytes < 4_000, "{commits} commits, {bytes} bytes each");
    }
}
