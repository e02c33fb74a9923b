use driftwood_protocol::past::{Copied, Copying};
use driftwood_protocol::{Boot, Epoch, KeyId, Position, Tag};

use xxhash_rust::xxh3::xxh3_64;

use super::*;

const DAY_MS: u64 = 86_400_000;
const WEEK: Retention = Retention { keep_ms: 7 * DAY_MS, size_bytes: 1 << 30 };
const KEY: KeyId = KeyId(1);

/// Checkpoint `n` is after `10 n` chunks and entries, and has a layer of its own.
fn displaced(n: u64, layer_bytes: u64) -> Point {
    let layers = vec![Layer { epoch: Epoch(1), serial: n, tag: Tag(1 << 48), bytes: layer_bytes }];
    let (from, to) = (Position(10 * n), Some(Position(10 * n + 11)));
    let lineage = Lineage {
        checkpoint: Checkpoint { layers, chunks: 10 * n },
        spans: vec![Span { epoch: Epoch(1), log: Boot(1), from, to }],
        ..Lineage::default()
    };
    Point { lineage, end: Some(10 * n + 10), ..Point::default() }
}

/// What an executor would report, if the new chunks took so many `bytes`.
fn copied(order: &Copying, bytes: u64, ran_ms: u64, key_id: KeyId) -> Copied {
    let segment = Segment {
        serial: order.serial,
        tag: Tag(0),
        chunks: order.merged.first().map_or(order.from, |it| it.chunks.start)..order.end.unwrap(),
        turns: 0..0,
        last_turn_ms: 0,
        bytes: bytes + order.merged.iter().map(|it| it.bytes).sum::<u64>(),
        index_bytes: 0,
        key_id,
        under: None,
    };
    Copied { segment: Some(segment), ran_ms, rest: None }
}

/// Returns how many bytes that has written.
fn copy(archive: &mut Archive, bytes: u64, ran_ms: u64) -> u64 {
    let order = archive.next_copy(KEY).unwrap();
    let copied = copied(&order, bytes, ran_ms, KEY);
    let written = copied.segment.as_ref().unwrap().bytes;
    archive.handle_copied(&order, copied, KEY, 0);
    written
}

fn starts(archive: &Archive) -> Vec<u64> {
    archive.points().map(|it| it.0.start()).collect()
}

fn assert_is_whole(archive: &Archive, end: u64) {
    let chunks = Vec::from_iter(archive.segments().map(|it| it.chunks.clone()));
    assert!(chunks.windows(2).all(|it| it[0].end == it[1].start), "{chunks:?}");
    assert_eq!((chunks[0].start, chunks[chunks.len() - 1].end), (starts(archive)[0], end));
    assert_eq!(archive.spans().count(), 0);
}

#[test]
fn a_point_is_kept_for_each_twenty_seconds_of_replay_and_the_last_few_checkpoints_too() {
    let mut archive = Archive::default();
    for n in 0..11 {
        archive.extend(displaced(n, 1), WEEK, 0);
        copy(&mut archive, 1, 3_900);
    }
    assert_eq!(starts(&archive), [0, 50, 100]);
    assert_eq!(
        Vec::from_iter(archive.checkpoints().map(|it| it.chunks)),
        [0, 50, 60, 70, 80, 90, 100]
    );
    assert_is_whole(&archive, 110);
}

#[test]
fn ten_thousand_checkpoints_leave_a_small_record_and_each_byte_is_written_a_few_times() {
    for (bytes, writes_max) in [(1_000, 100), (300_000, 8)] {
        let (mut archive, mut written) = (Archive::default(), 0);
        for n in 0..10_000 {
            archive.extend(displaced(n, 1), WEEK, 0);
            written += copy(&mut archive, bytes, 10);
            archive.trim(Some(WEEK), &History::default(), 0);
            assert!(archive.bytes(&History::default()) <= WEEK.size_bytes);
        }
        assert_is_whole(&archive, 100_000);
        assert!(archive.segments().count() < 200, "{}", archive.segments().count());
        assert!(written < writes_max * 10_000 * bytes, "{written}");
    }
}

#[test]
fn points_go_by_age_by_size_and_if_they_cannot_be_thinned_by_the_size_of_the_record_oldest_first() {
    let (mut archive, history) = (Archive::default(), History::default());
    for day in 0..10 {
        archive.extend(displaced(day, 100 << 20), WEEK, day * DAY_MS);
        copy(&mut archive, 1, 1);
    }
    archive.trim(Some(WEEK), &history, 9 * DAY_MS);
    assert_eq!(starts(&archive), [30, 40, 50, 60, 70, 80, 90]);

    // Recovery keeps the last one's layer anyway.
    let history = History { latest: displaced(9, 100 << 20).lineage, ..history };
    archive.trim(Some(Retention { size_bytes: 250 << 20, ..WEEK }), &history, 9 * DAY_MS);
    assert_eq!(starts(&archive), [70, 80, 90]);

    let serial = archive.next_serial();
    archive.trim(Some(WEEK), &history, 16 * DAY_MS);
    assert_eq!((starts(&archive), archive.next_serial()), (vec![], serial + 1));

    // Each is of other code, and has a uid as random as a real one, only longer.
    let uid = |n: u64| {
        String::from_iter((0..24).map(|it| format!("{:x}", xxh3_64(&(24 * n + it).to_le_bytes()))))
    };
    for (n, expected) in [(0..1_000, 0..=0), (1_000..1_300, 1..=3_000)] {
        n.for_each(|n| archive.extend(Point { uid: uid(n), ..displaced(n, 1) }, WEEK, 0));
        archive.trim(Some(WEEK), &history, 0);
        assert!(expected.contains(&starts(&archive)[0]) && archive.fits_record());
    }
    archive.trim(None, &history, 0);
    assert!(starts(&archive).is_empty());
}

#[test]
fn a_copy_that_a_checkpoint_overtakes_frees_only_its_own_part_of_the_log() {
    let mut archive = Archive::default();
    archive.extend(displaced(0, 1), WEEK, 0);
    let order = archive.next_copy(KEY).unwrap();
    archive.extend(displaced(1, 1), WEEK, 0);
    archive.handle_copied(&order, copied(&order, 1, 1, KEY), KEY, 0);
    assert_eq!(Vec::from_iter(archive.spans().map(Span::range)), [Position(10)..Position(21)]);

    let before = archive.clone();
    archive.handle_copied(&order, copied(&order, 1, 1, KEY), KEY, 0);
    assert_eq!(archive, before, "a late report has changed something");
    copy(&mut archive, 1, 1);
    assert_is_whole(&archive, 20);
}

#[test]
fn spans_that_are_given_up_leave_a_gap_and_the_next_checkpoint_begins_a_point() {
    let mut archive = Archive::default();
    archive.extend(displaced(0, 1), WEEK, 0);
    let order = archive.next_copy(KEY).unwrap();
    archive.give_up(&order);
    archive.handle_copied(&order, copied(&order, 1, 1, KEY), KEY, 0);
    assert_eq!((archive.spans().count(), archive.segments().count()), (0, 0));
    archive.extend(displaced(1, 1), WEEK, 0);
    assert_eq!(starts(&archive), [0, 10]);
}

#[test]
fn every_segment_is_written_again_under_a_new_key_and_a_lost_one_is_passed_over() {
    let mut archive = Archive::default();
    for n in 0..3 {
        archive.extend(displaced(n, 1), WEEK, n * DAY_MS);
        copy(&mut archive, 1, 1);
    }
    for is_lost in [false, true, false] {
        let order = archive.next_copy(KeyId(2)).unwrap();
        let mut copied = copied(&order, 0, 0, KeyId(2));
        copied.segment.take_if(|_| is_lost);
        archive.handle_copied(&order, copied, KeyId(2), 0);
    }
    assert_eq!(archive.next_copy(KeyId(2)), None);
    assert_eq!(Vec::from_iter(archive.segments().map(|it| it.serial)), [3, 1, 4]);
    assert_is_whole(&archive, 30);
}

/// Copies the new records, and does whatever else is due.
fn settle(archive: &mut Archive, bytes: u64, ran_ms: u64, now_ms: u64) {
    copy(archive, bytes, ran_ms);
    archive.trim(Some(WEEK), &History::default(), now_ms);
    while archive.next_copy(KEY).is_some() {
        copy(archive, 0, 0);
    }
}

#[test]
fn hours_of_computing_keep_every_turn_in_a_small_record_and_old_ones_still_go_with_age() {
    const CHECKPOINTS: u64 = 3_000;
    for apart_ms in [4_000, 6 * DAY_MS / CHECKPOINTS] {
        let mut archive = Archive::default();
        for n in 0..CHECKPOINTS {
            archive.extend(displaced(n, 1 << 20), WEEK, n * apart_ms);
            settle(&mut archive, 200_000, 4_000, n * apart_ms);
        }
        assert_is_whole(&archive, 10 * CHECKPOINTS);
        assert_eq!((starts(&archive)[0], starts(&archive).len()), (0, POINTS_MAX));
        assert!(archive.segments().count() <= 4 * POINTS_MAX);
        let ran = Vec::from_iter(archive.points.iter().map(|it| it.ran_ms));
        assert!(ran[40..].iter().all(|it| *it <= 20_000), "{ran:?}");
        assert!(ran.iter().all(|it| *it <= 2 * CHECKPOINTS * 4_000 / 40), "{ran:?}");
        assert!(archive.points.iter().all(|it| it.ended_ms - it.began_ms <= WEEK.keep_ms / 8));
    }
}

#[test]
fn the_turns_after_a_lost_segment_keep_a_checkpoint_of_their_own() {
    for (first_bytes, is_merged) in [(1_000, true), (1 << 20, false)] {
        let mut archive = Archive::default();
        archive.extend(displaced(0, 1), WEEK, 0);
        copy(&mut archive, first_bytes, 1);
        archive.extend(displaced(1, 1), WEEK, 0);
        let order = archive.next_copy(KEY).unwrap();
        let read = if is_merged { &order.merged } else { &order.checked };
        archive.handle_lost_segment(ProgramId(1), &read[0].object(ProgramId(1)), 0);
        let rest = copied(&Copying { merged: Vec::new(), ..order.clone() }, 1, 1, KEY);
        archive.handle_copied(&order, rest, KEY, 0);
        for n in 2..20 {
            archive.extend(displaced(n, 1), WEEK, 0);
            settle(&mut archive, 1, 600, 0);
        }
        assert_eq!(starts(&archive), [0, 20]);
        assert_eq!(Vec::from_iter(archive.checkpoints().map(|it| it.chunks))[..3], [0, 10, 20]);
    }
}

/// What a week of checkpoints leaves, if each has 4 s of replay and the program has a base of so many bytes.
fn after_a_week(base_bytes: u64, layer_bytes: u64, record_bytes: u64) -> Archive {
    const CHECKPOINTS: u64 = 3_000;
    let (mut archive, mut layers) = (Archive::default(), Vec::<Layer>::new());
    for n in 0..CHECKPOINTS {
        let (mut next, now_ms) = (displaced(n, layer_bytes), n * WEEK.keep_ms / CHECKPOINTS);
        let mut top = next.lineage.checkpoint.layers[0];
        let sizes = Vec::from_iter(layers.iter().map(|it| it.bytes).chain([layer_bytes]));
        let memory_bytes = usize::try_from(base_bytes * 5 / 2).unwrap();
        match driftwood_image::compaction(&sizes, memory_bytes).or((n == 0).then_some(0)) {
            Some(0) => (layers, top.bytes) = (Vec::new(), base_bytes),
            Some(from) => top.bytes += layers.drain(from..).map(|it| it.bytes).sum::<u64>(),
            None => {}
        }
        layers.push(top);
        next.lineage.checkpoint.layers.clone_from(&layers);
        archive.extend(next, WEEK, now_ms);
        settle(&mut archive, record_bytes, 4_000, now_ms);
    }
    archive
}

/// With `--nocapture` it prints the table in `journal/points-in-pages.md`.
#[test]
fn a_full_history_names_a_few_hundred_objects_in_a_few_pages() {
    for (base_kb, layer_kb, records_kb) in [
        (3_000, 60, 50),
        (25_000, 200, 200),
        (45_000, 500, 300),
        (45_000, 2_000, 500),
        (100_000, 8_000, 500),
    ] {
        let archive = after_a_week(base_kb * 1_000, layer_kb * 1_000, records_kb * 1_000);
        let layers = BTreeSet::from_iter(archive.checkpoints().flat_map(|it| &it.layers)).len();
        let (segments, pages) = (archive.segments().count(), archive.pages().all().len());
        let ran_s = Vec::from_iter(archive.points.iter().map(|it| it.ran_ms / 1_000));
        let (all_s, slowest_s) = (ran_s.iter().sum::<u64>(), *ran_s.iter().max().unwrap());
        println!(
            "{base_kb} + {layer_kb} KB: {} points, {layers} layers, {segments} segments, {pages} pages, \
             {all_s} s of replay, {slowest_s} s in the longest",
            ran_s.len()
        );
        assert!(layers + segments <= 750 && pages <= 8);
        assert!(slowest_s <= 20.max(all_s / 16));
    }
}

#[test]
fn the_objects_of_40_000_full_histories_fit_half_of_a_heap_of_4_gib() {
    // A test in `crates/bookkeeper/src/named/pack.rs` holds an object to this.
    const HEAP_BYTES_PER_OBJECT: usize = 50;
    // The objects that are not packed, the packs' own znodes, and the programs' records and pages.
    const OTHER_BYTES: usize = 131_072 * 1_000 + 65_536 * 400 + 40_000 * 16_000;
    for (base_bytes, layer_bytes) in [(25_000_000, 200_000), (45_000_000, 2_000_000)] {
        let archive = after_a_week(base_bytes, layer_bytes, layer_bytes.min(500_000));
        let layers = BTreeSet::from_iter(archive.checkpoints().flat_map(|it| &it.layers)).len();
        let objects = layers + archive.segments().count();
        assert!(40_000 * objects * HEAP_BYTES_PER_OBJECT + OTHER_BYTES <= 2 << 30);
    }
}
