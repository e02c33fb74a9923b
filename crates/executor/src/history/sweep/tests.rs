use std::sync::Arc;

use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_protocol::{Epoch, ProgramId, Span};
use futures::future::join_all;

use super::*;
use crate::Linux;
use crate::log::batch::{Batch, Encoder};
use crate::scheduler::Scheduler;

const LOG: Boot = Boot(1);
const PROGRAMS: u64 = 20;
const END: u64 = 3_000;
const ENTRY_EVERY: Duration = Duration::from_millis(60);

type Answer = oneshot::Receiver<Result<Swept, Unread>>;

fn incarnation(program: u64) -> Incarnation {
    Incarnation { program: ProgramId(program), epoch: Epoch(1) }
}

/// Three minutes, in which each program has a chunk of so much noise in each entry.
fn entries(noise_bytes: usize) -> Vec<Bytes> {
    let (mut encoder, mut noise) = (Encoder::default(), vec![0; noise_bytes]);
    Vec::from_iter((0..END).map(|sequence| {
        let mut batch = Batch::default();
        for program in 0..PROGRAMS {
            rand::fill(&mut noise[..]);
            batch.push(incarnation(program), sequence, &noise);
        }
        encoder.encode(&mut batch, ENTRY_EVERY * u32::try_from(sequence).unwrap())
    }))
}

fn join(sweep: &mut Sweep, program: u64, entries: Range<u64>, deadline: Instant) -> Answer {
    let (answer, answered) = oneshot::channel();
    sweep.readers.push(Reader {
        incarnation: incarnation(program),
        positions: Position(entries.start)..Position(entries.end),
        gathering: Gathering::of(entries.start..u64::MAX),
        deadline,
        has_seen_progress: false,
        failure: None,
        answer,
    });
    answered
}

/// Returns how many entries it has read, and how long that takes. An empty entry is one that no journal node can give.
fn step(sweep: &mut Sweep, log: &[Bytes], now: Instant) -> (usize, Duration) {
    let Some(range) = sweep.next_read() else { return (0, Duration::from_millis(100)) };
    let read = &log[usize::try_from(range.start.0).unwrap()..usize::try_from(range.end.0).unwrap()];
    let took = if read.iter().any(Bytes::is_empty) {
        sweep.handle_failure(&range, &Unread::Unavailable("no node has it".into()));
        Duration::ZERO
    } else {
        sweep.handle_entries(range.start, read)
    };
    sweep.answer(now, usize::MAX);
    (read.len(), took)
}

fn sequences(gathering: Gathering) -> Vec<u64> {
    gathering.finish().iter().flat_map(|it| it.unpack().unwrap()).map(|it| it.0).collect()
}

#[test]
fn programs_that_come_over_fifteen_seconds_share_two_readings_of_a_log() {
    let (log, mut sweep, began) = (entries(300), Sweep::new(LOG), Instant::now());
    let (mut answers, mut read, mut elapsed) = (Vec::new(), 0, Duration::ZERO);
    let from = |program: u64| program * 7 % PROGRAMS * 100;
    while elapsed < Duration::from_secs(60) {
        let program = answers.len() as u64;
        if program < PROGRAMS && elapsed >= Duration::from_millis(750 * program) {
            let never = began + Duration::from_hours(1);
            answers.push(join(&mut sweep, program, from(program)..END, never));
            continue;
        }
        let (count, took) = step(&mut sweep, &log, began + elapsed);
        (read, elapsed) = (read + count, elapsed + took);
    }
    assert!(read <= 2 * log.len(), "{read} entries were read");
    for (program, mut answer) in (0..).zip(answers) {
        let Swept { gathering, next } = answer.try_recv().unwrap().unwrap();
        assert_eq!((sequences(gathering), next.0), (Vec::from_iter(from(program)..END), END));
    }
}

#[test]
fn damage_fails_only_those_who_need_that_entry() {
    for damage in [Bytes::new(), Bytes::from("noise")] {
        let (mut log, mut sweep, now) = (entries(1), Sweep::new(LOG), Instant::now());
        log[100] = damage;
        let never = now + Duration::from_hours(1);
        let answers = [0..100, 0..101, 100..200, 101..200].map(|it| join(&mut sweep, 0, it, never));
        (0..100).for_each(|_| _ = step(&mut sweep, &log, now));
        let counts =
            answers.map(|mut it| Some(sequences(it.try_recv().unwrap().ok()?.gathering).len()));
        assert_eq!(counts, [Some(100), None, None, Some(99)]);
    }
}

#[test]
fn at_its_deadline_a_reader_gets_what_has_been_read_unless_the_log_is_unreadable() {
    let (log, mut sweep, now) = (entries(1), Sweep::new(LOG), Instant::now());
    let answers = [0..END, 1_000..END].map(|it| join(&mut sweep, 0, it, now));
    sweep.answer(now, usize::MAX);
    assert_eq!(sweep.readers.len(), 2);
    step(&mut sweep, &log, now);
    let swept = answers.map(|mut it| it.try_recv().unwrap().unwrap());
    let expected = [(Vec::from_iter(0..ENTRIES_PER_READ), ENTRIES_PER_READ), (Vec::new(), 1_000)];
    assert_eq!(swept.map(|it| (sequences(it.gathering), it.next.0)), expected);
}

#[tokio::test]
async fn a_log_that_outgrows_the_memory_is_handed_out_in_parts_that_leave_nothing_out() {
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let journal =
        Journal::new(Arc::new(driftwood_journal::Memory::new()), metadata, Keys::for_tests());
    let (mut writer, mut encoder) = (journal.create(LOG).await.unwrap(), Encoder::default());
    let (mut noise, end) = (vec![0; 10_000], 1_200);
    for sequence in 0..end {
        let mut batch = Batch::default();
        for program in 0..4 {
            rand::fill(&mut noise[..]);
            batch.push(incarnation(program), sequence, &noise);
        }
        writer.append(encoder.encode(&mut batch, Duration::ZERO));
    }
    while writer.committed().await.unwrap() < Position(end) {}
    let sweeper = Sweeper::new(journal, Scheduler::new(Arc::new(Linux::new(None).unwrap())), 0);
    let copy = async |program| {
        let mut span =
            Span { epoch: Epoch(1), log: LOG, from: Position(0), to: Some(Position(end)) };
        let (mut all, mut parts) = (Vec::new(), 0);
        while !span.range().is_empty() {
            let gathering = Gathering::of(all.len() as u64..u64::MAX);
            let never = Instant::now() + Duration::from_hours(1);
            let swept = sweeper.read(ProgramId(program), &span, gathering, never).await.unwrap();
            all.extend(sequences(swept.gathering));
            (span.from, parts) = (swept.next, parts + 1);
        }
        assert_eq!(all, Vec::from_iter(0..end));
        parts
    };
    assert!(join_all((0..4).map(copy)).await.iter().any(|parts| *parts > 1));
}
