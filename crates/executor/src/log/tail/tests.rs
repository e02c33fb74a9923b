use driftwood_encryption::Keys;
use driftwood_protocol::Epoch;
use futures::TryStreamExt;
use tokio::task::coop::unconstrained;
use tokio::time::timeout;

use super::*;
use crate::Linux;
use crate::log::batch::{Batch, Encoder};
use crate::log::read_budget::{SEGMENT_ENTRIES_MAX, SEGMENT_ENTRIES_MIN};

const LOG: Boot = Boot(1);
const END: u64 = SEGMENT_ENTRIES_MAX * 2 + 10;

fn incarnation(program: u64) -> Incarnation {
    Incarnation { program: ProgramId(program), epoch: Epoch(1) }
}

async fn sequences(tails: &Tails, program: u64, from: u64) -> Vec<u64> {
    let stretches =
        tails.read(incarnation(program), LOG, Position(from)..Position(END), Demand::default());
    let chunks = stretches.map_ok(|stretch| stretch.chunks).try_concat().await.unwrap();
    assert!(chunks.iter().all(|(_, chunk)| chunk.records == program.to_string()));
    chunks.iter().map(|(_, chunk)| chunk.sequence).collect()
}

/// In each entry, programs 0 to 2 have their own number, and program 3 has so much noise.
async fn journal_with(noise_bytes: usize) -> Journal {
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let journal =
        Journal::new(Arc::new(driftwood_journal::Memory::new()), metadata, Keys::for_tests());
    let (mut writer, mut encoder) = (journal.create(LOG).await.unwrap(), Encoder::default());
    for sequence in 0..END {
        let mut batch = Batch::default();
        (0..3).for_each(|it| batch.push(incarnation(it), sequence, it.to_string().as_bytes()));
        let mut noise = vec![0; noise_bytes];
        rand::fill(&mut noise[..]);
        batch.push(incarnation(3), sequence, &noise);
        writer.append(encoder.encode(&mut batch, Duration::ZERO));
    }
    while writer.committed().await.unwrap() < Position(END) {}
    journal
}

fn tails(journal: &Journal, capacity_bytes: u64) -> Tails {
    let scheduler = Scheduler::new(Arc::new(Linux::new(None).unwrap()));
    Tails::new(journal.clone(), scheduler, capacity_bytes)
}

#[tokio::test]
async fn a_damaged_entry_fails_only_the_readers_who_need_it() {
    let (journal, log) = (journal_with(0).await, Boot(2));
    let mut writer = journal.create(log).await.unwrap();
    writer.append(Bytes::new());
    writer.append(journal.read(LOG, Position(0)..Position(1)).await.unwrap().remove(0));
    writer.append(Bytes::new());
    while writer.committed().await.unwrap() < Position(3) {}
    let tails = tails(&journal, 0);
    let read = |program, from, to| {
        let stretches =
            tails.read(incarnation(program), log, Position(from)..Position(to), Demand::default());
        stretches.map_ok(|stretch| stretch.chunks).try_concat()
    };
    let (unlucky, lucky) = tokio::join!(biased; read(0, 0, 3), read(1, 1, 2));
    assert!(matches!(unlucky, Err(ReadError::Lost(_))));
    assert_eq!(lucky.unwrap().len(), 1);
}

#[tokio::test]
async fn a_small_executor_reads_little_at_a_time_and_keeps_no_noise_that_nobody_asked_for() {
    let tails = tails(&journal_with(16 << 10).await, 64 << 20);
    let last = tails.read(incarnation(3), LOG, Position(END - 1)..Position(END), Demand::default());
    assert_eq!(last.map_ok(|stretch| stretch.chunks).try_concat().await.unwrap().len(), 1);
    for program in [0, 1] {
        assert_eq!(sequences(&tails, program, 0).await, Vec::from_iter(0..END));
    }
    let mut bytes = 0;
    for Kept { entries, segment, .. } in &*tails.kept.lock() {
        assert!(entries.range.end.0 - entries.range.start.0 <= SEGMENT_ENTRIES_MIN);
        let chunks = segment.peek().unwrap().as_ref().unwrap().chunks.values().flatten();
        let raw = entries.read.get().into_iter().flat_map(|it| it.iter());
        bytes += raw.chain(chunks.map(|(_, it)| &it.records)).map(Bytes::len).sum::<usize>();
    }
    assert!(bytes < 1 << 20, "{bytes} bytes are kept");
}

#[tokio::test]
async fn a_reader_that_comes_after_the_split_gets_its_chunks_without_another_read() {
    let journal = journal_with(1).await;
    let tails = tails(&journal, 16 << 30);
    let together = tokio::join!(sequences(&tails, 0, 1500), sequences(&tails, 1, 5));
    assert_eq!(together, ((1500..END).collect(), (5..END).collect()));
    journal.delete(LOG).await.unwrap();
    assert_eq!(sequences(&tails, 2, 700).await, Vec::from_iter(700..END));
}

#[tokio::test]
async fn later_spans_are_read_while_the_first_is_and_still_come_in_order() {
    let tails = tails(&journal_with(1).await, 16 << 30);
    let spans = (0..100).map(|index| {
        let (from, to) = (Position(index * 10), Some(Position(index * 10 + 1)));
        let span = Span { epoch: Epoch(1), log: LOG, from, to };
        (span, span.range())
    });
    let stretches = tails.read_spans(ProgramId(0), spans.collect(), true, Demand::default());
    let mut sequences = std::pin::pin!(stretches.map(|(_, it)| it.unwrap().chunks[0].1.sequence));
    assert_eq!(sequences.next().await, Some(0));
    assert_eq!(tails.kept.lock().len(), 1 + SPANS_AHEAD);
    assert!(sequences.collect::<Vec<_>>().await.into_iter().eq((10..1000).step_by(10)));
}

/// What program 0 has from there on.
async fn read_for(tails: &Tails, from: u64, demand: &Demand) -> usize {
    let stretches = tails.read(incarnation(0), LOG, Position(from)..Position(END), demand.clone());
    stretches.map_ok(|stretch| stretch.chunks).try_concat().await.unwrap().len()
}

/// All the room that reads with this demand can get, as if the journal were slow to answer them.
fn fill<'a>(tails: &'a Tails, demand: &Demand) -> Vec<Room<'a>> {
    let take = || unconstrained(tails.budget.room(1, demand)).now_or_never();
    std::iter::from_fn(take).collect()
}

async fn is_stuck(read: impl Future) -> bool {
    timeout(Duration::from_millis(20), read).await.is_err()
}

#[tokio::test]
async fn a_victim_waits_for_no_move_even_if_both_want_the_same_entries() {
    let tails = tails(&journal_with(1).await, 16 << 30);
    let (planned, urgent) = (Demand::default(), Demand::urgent());
    let _others = fill(&tails, &planned);
    assert!(is_stuck(read_for(&tails, 0, &planned)).await);
    assert_eq!(read_for(&tails, END - 30, &urgent).await, 30);
    assert_eq!(read_for(&tails, 0, &urgent).await as u64, END);
}

#[tokio::test]
async fn a_victim_that_lacks_little_waits_for_none_that_lacks_much() {
    let (tails, urgent) = (tails(&journal_with(1).await, 16 << 30), Demand::urgent());
    let _others = fill(&tails, &urgent);
    assert!(is_stuck(read_for(&tails, 500, &urgent)).await);
    assert_eq!(read_for(&tails, END - 200, &urgent).await, 200);
}

#[tokio::test]
async fn a_move_stops_waiting_for_other_moves_once_its_program_has_stopped() {
    let (tails, demand) = (tails(&journal_with(1).await, 16 << 30), Demand::default());
    let _others = fill(&tails, &demand);
    let mut read = std::pin::pin!(read_for(&tails, 0, &demand));
    assert!(is_stuck(&mut read).await);
    demand.raise();
    assert_eq!(read.await as u64, END);
}

#[tokio::test]
async fn what_was_read_on_suspicion_spares_a_read_and_is_used_only_up_to_the_end_of_the_span() {
    let journal = journal_with(1).await;
    let (tails, from) = (tails(&journal, 16 << 30), END - 10);
    tails.look_ahead(LOG, Position(from));
    while tails.lookahead.get(LOG, &(Position(from)..Position(END))).is_none() {
        tokio::task::yield_now().await;
    }
    journal.delete(LOG).await.unwrap();

    let sealed = Position(from)..Position(from + 4);
    let stretches = tails.read(incarnation(0), LOG, sealed.clone(), Demand::urgent());
    let chunks = stretches.map_ok(|stretch| stretch.chunks).try_concat().await.unwrap();
    assert!(chunks.iter().map(|(position, _)| position.0).eq(from..from + 4));
    assert!(tails.kept.lock().iter().all(|it| it.entries.range == sealed));
}
