//! Reading other boots' logs.
//!
//! When an executor dies, each survivor is handed several of its programs at once, and all their
//! tails are interleaved in one log. So a log is read in segments, which are split by incarnation
//! once and shared for a few seconds. Only the readers' chunks are kept: they are a twelfth of the
//! whole, and fresh memory for the rest would take longer than all else.
//!
//! Entries are as large as the dead executor's busiest program made them, and that is known only once
//! they have been read. So no more are read at once than would fit if all were full.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use driftwood_journal::Journal;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::{Boot, Position, ProgramId, Span};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::batch::{self, Chunk};
use super::forwarding::Received;
use crate::scheduler::{Scheduler, Work};

const SEGMENT_ENTRIES_MIN: u64 = 16;
const SEGMENT_ENTRIES_MAX: u64 = 1024;
/// A full entry, and its copy while it is decrypted.
const ENTRY_BYTES: u64 = 1 << 20;
/// Entries that are being read may take one part in so many of the executor's memory...
const MEMORY_PER_READS: u64 = 4;
/// ...and those that are kept for readers who come late, one in so many.
const MEMORY_PER_KEPT: u64 = 16;
const SEGMENTS_AHEAD: usize = 16;
/// Of each, only the first segment is read ahead.
const SPANS_AHEAD: usize = 32;
const SEGMENTS_KEPT_MAX: usize = 256;
const KEPT_FOR: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);

/// Why part of a log cannot be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// It should be there, but is gone or damaged.
    #[error("{0}")]
    Lost(String),
    /// It is at a format level that this build does not read.
    #[error("{0}")]
    Unsupported(String),
}

/// One incarnation's share of some consecutive entries.
pub struct Stretch {
    pub chunks: Vec<(Position, Chunk)>,
    /// The position after them.
    pub end: Position,
    /// The writer's uptime at the last of those entries, if they came from the journal.
    pub written_at: Option<Duration>,
}

/// What consecutive entries hold for some incarnations.
#[derive(Default)]
struct Segment {
    start: Position,
    written_at: Vec<Duration>,
    chunks: BTreeMap<Incarnation, Vec<(Position, Chunk)>>,
}

type Task<T> = Shared<BoxFuture<'static, Result<Arc<T>, ReadError>>>;

/// From where on each incarnation wants its chunks. A sleeper's span may begin long before that of a
/// neighbour who wrote gigabytes meanwhile.
type Wanted = BTreeMap<Incarnation, Position>;

/// Whom a segment is split for. Others may join until the split begins.
struct Readers {
    incarnations: Wanted,
    is_final: bool,
}

/// Part of a log, and its entries once they have been read, if they are small enough to keep.
struct Entries {
    log: Boot,
    range: Range<Position>,
    read: OnceLock<Arc<Vec<Bytes>>>,
}

/// How much may be in memory.
struct Budget {
    segment_entries: u64,
    /// One for each segment from its read until it has been split.
    reads: Semaphore,
    kept_bytes_per_segment: u64,
}

impl Budget {
    /// A capacity of zero is unknown.
    fn new(capacity_bytes: u64) -> Self {
        let capacity_bytes =
            if capacity_bytes == 0 { u64::from(u32::MAX) << 8 } else { capacity_bytes };
        let entries = capacity_bytes / MEMORY_PER_READS / ENTRY_BYTES;
        let segment_entries = (entries / 4).clamp(SEGMENT_ENTRIES_MIN, SEGMENT_ENTRIES_MAX);
        let reads = usize::try_from(entries / segment_entries).unwrap_or(usize::MAX);
        Self {
            segment_entries,
            reads: Semaphore::new(reads.clamp(1, SEGMENTS_KEPT_MAX)),
            kept_bytes_per_segment: capacity_bytes / MEMORY_PER_KEPT / SEGMENTS_KEPT_MAX as u64,
        }
    }
}

struct Kept {
    since: Instant,
    entries: Arc<Entries>,
    readers: Arc<Mutex<Readers>>,
    segment: Task<Segment>,
}

/// Reads logs on behalf of all of this executor's restores.
pub struct Tails {
    journal: Journal,
    scheduler: Scheduler,
    work: Work,
    budget: Arc<Budget>,
    kept: Mutex<VecDeque<Kept>>,
    pub forwarded: Arc<Received>,
}

impl Tails {
    /// For an executor with so much memory.
    pub fn new(journal: Journal, scheduler: Scheduler, capacity_bytes: u64) -> Self {
        let budget = Arc::new(Budget::new(capacity_bytes));
        Self {
            journal,
            scheduler,
            work: Work::Restore,
            budget,
            kept: Mutex::default(),
            forwarded: Arc::new(Received::new(capacity_bytes)),
        }
    }

    /// For reads that no user waits for. They take little memory, and only spare cores.
    pub fn in_background(journal: Journal, scheduler: Scheduler) -> Self {
        const CAPACITY_BYTES: u64 = 1 << 30;
        Self { work: Work::History, ..Self::new(journal, scheduler, CAPACITY_BYTES) }
    }

    pub fn work(&self) -> Work {
        self.work
    }

    /// What `program` wrote to these parts of spans, in order. None may be empty.
    ///
    /// Each executor that died while it restored the program has left a span with nothing in it. Read
    /// one after another, those would make every restore slower than the one before.
    pub fn read_spans(
        &self,
        program: ProgramId,
        spans: Vec<(Span, Range<Position>)>,
        use_forwarded: bool,
    ) -> impl Stream<Item = (Span, Result<Stretch, ReadError>)> {
        let mut unbegun = spans.clone().into_iter().skip(1);
        stream::iter(spans).enumerate().flat_map(move |(index, (span, range))| {
            let of = |span: Span| Incarnation { program, epoch: span.epoch };
            let ahead = unbegun.by_ref().take(if index == 0 { SPANS_AHEAD } else { 1 });
            for (span, range) in std::iter::once((span, range.clone())).chain(ahead) {
                if !(use_forwarded && self.forwarded.has_any_of(of(span), span.log)) {
                    _ = self.segment_at(of(span), span.log, &range);
                }
            }
            let stretches = match use_forwarded {
                true => self.read_forwarded(of(span), span.log, range).left_stream(),
                false => self.read(of(span), span.log, range).right_stream(),
            };
            stretches.map(move |stretch| (span, stretch))
        })
    }

    /// What `incarnation` wrote to `range` of `log`, all of which is durable.
    fn read(
        &self,
        incarnation: Incarnation,
        log: Boot,
        range: Range<Position>,
    ) -> impl Stream<Item = Result<Stretch, ReadError>> {
        let mut rest = range;
        let segments = std::iter::from_fn(move || {
            let next = || self.segment_at(incarnation, log, &rest);
            let (whole, segment) = (!rest.is_empty()).then(next)?;
            let wanted = rest.start..whole.end.min(rest.end);
            rest.start = wanted.end;
            Some(async move {
                let segment = match segment.await {
                    // The damage may lie in a part that only another reader needs.
                    Err(_) if whole != wanted => {
                        let own = Entries { log, range: wanted.clone(), read: OnceLock::new() };
                        self.split(own.into(), [(incarnation, wanted.start)].into()).1.await
                    }
                    segment => segment,
                };
                Ok(segment?.stretch(incarnation, wanted))
            })
        });
        stream::iter(segments).buffered(SEGMENTS_AHEAD)
    }

    /// The same, taking what it can from the chunks that were forwarded here. The last entry always comes
    /// from the journal, since it says when the writer was last alive.
    pub fn read_forwarded(
        &self,
        incarnation: Incarnation,
        log: Boot,
        range: Range<Position>,
    ) -> impl Stream<Item = Result<Stretch, ReadError>> {
        let all_but_last = range.start..Position(range.end.0.saturating_sub(1));
        let excerpt = self.forwarded.excerpt(incarnation, log, all_but_last);
        let covered = excerpt.as_ref().map_or(range.end..range.end, |it| it.range.clone());
        let stretch =
            excerpt.map(|it| Stretch { chunks: it.chunks, end: covered.end, written_at: None });
        let rest = covered.end..range.end;
        if !rest.is_empty() {
            // This sets the read going, to overlap with the replay.
            _ = self.segment_at(incarnation, log, &rest);
        }
        self.read(incarnation, log, range.start..covered.start)
            .chain(stream::iter(stretch.map(Ok)))
            .chain(self.read(incarnation, log, rest))
    }

    /// Forgets segments that have been kept long enough.
    pub fn expire(&self) {
        let mut kept = self.kept.lock();
        kept.retain(|kept| kept.since.elapsed() < KEPT_FOR);
    }

    /// The segment that holds the start of `range`, and where it lies.
    fn segment_at(
        &self,
        reader: Incarnation,
        log: Boot,
        range: &Range<Position>,
    ) -> (Range<Position>, Task<Segment>) {
        let mut kept = self.kept.lock();
        // One that failed may have reached beyond what this reader needs.
        kept.retain(|kept| !matches!(kept.segment.peek(), Some(Err(_))));

        let longest = self.budget.segment_entries;
        let mut end = range.end.min(Position(range.start.0.saturating_add(longest)));
        // Whoever has read one part of a log is likely to come for the next.
        let mut expected = Wanted::from([(reader, range.start)]);
        for other in kept.iter_mut().filter(|other| other.entries.log == log) {
            for (&incarnation, &from) in &other.readers.lock().incarnations {
                want(&mut expected, incarnation, from);
            }
            let theirs = other.entries.range.clone();
            if theirs.contains(&range.start) {
                if !other.readers.lock().admit(reader, range.start) {
                    (other.readers, other.segment) = self.split(other.entries.clone(), expected);
                }
                return (theirs, other.segment.clone());
            } else if theirs.start > range.start {
                end = end.min(theirs.start);
            }
        }

        let entries = Arc::new(Entries { log, range: range.start..end, read: OnceLock::new() });
        let (readers, segment) = self.split(entries.clone(), expected);
        if kept.len() == SEGMENTS_KEPT_MAX {
            kept.pop_front();
        }
        kept.push_back(Kept { since: Instant::now(), entries, readers, segment: segment.clone() });
        (range.start..end, segment)
    }

    fn split(
        &self,
        entries: Arc<Entries>,
        incarnations: Wanted,
    ) -> (Arc<Mutex<Readers>>, Task<Segment>) {
        let readers = Arc::new(Mutex::new(Readers { incarnations, is_final: false }));
        let (scheduler, joining) = (self.scheduler.clone(), readers.clone());
        let (journal, budget, work) = (self.journal.clone(), self.budget.clone(), self.work);
        let segment = spawn(async move {
            let (read, _turn) = entries.fetch(&journal, &budget).await?;
            let split = move || {
                let readers = joining.lock().finalise();
                Segment::split(entries.log, entries.range.start, &read, &readers)
            };
            scheduler.run(work, split).await
        });
        (readers, segment)
    }
}

impl Readers {
    /// Whether the segment will have `reader`'s chunks, `from` there on.
    fn admit(&mut self, reader: Incarnation, from: Position) -> bool {
        if !self.is_final {
            want(&mut self.incarnations, reader, from);
        }
        is_wanted(&self.incarnations, reader, from)
    }

    fn finalise(&mut self) -> Wanted {
        self.is_final = true;
        self.incarnations.clone()
    }
}

fn want(wanted: &mut Wanted, reader: Incarnation, from: Position) {
    wanted.entry(reader).and_modify(|it| *it = from.min(*it)).or_insert(from);
}

fn is_wanted(wanted: &Wanted, reader: Incarnation, position: Position) -> bool {
    wanted.get(&reader).is_some_and(|from| *from <= position)
}

/// Work that goes on for as long as anybody may want its result.
fn spawn<T: Send + Sync + 'static>(
    work: impl Future<Output = Result<T, ReadError>> + Send + 'static,
) -> Task<T> {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    task.map(|joined| joined.expect("reading does not panic").map(Arc::new)).boxed().shared()
}

impl Entries {
    /// Waits out any outage of the journal. The permit must be held for as long as the entries are.
    async fn fetch<'a>(
        &self,
        journal: &Journal,
        budget: &'a Budget,
    ) -> Result<(Arc<Vec<Bytes>>, Option<SemaphorePermit<'a>>), ReadError> {
        if let Some(entries) = self.read.get() {
            return Ok((entries.clone(), None));
        }
        let log = self.log;
        loop {
            let turn = budget.reads.acquire().await.ok();
            match journal.read(log, self.range.clone()).await.map(Arc::new) {
                Ok(entries) => {
                    let bytes: usize = entries.iter().map(Bytes::len).sum();
                    if bytes as u64 <= budget.kept_bytes_per_segment {
                        _ = self.read.set(entries.clone());
                    }
                    return Ok((entries, turn));
                }
                Err(error @ driftwood_journal::Error::Unavailable(_)) => {
                    tracing::warn!(%log, %error, "waiting for the journal");
                    // Other logs may be readable.
                    drop(turn);
                    sleep(RETRY).await;
                }
                Err(error @ driftwood_journal::Error::Unsupported(..)) => {
                    return Err(ReadError::Unsupported(error.to_string()));
                }
                Err(error) => {
                    return Err(ReadError::Lost(format!("log {log} cannot be read: {error}")));
                }
            }
        }
    }
}

impl Segment {
    fn split(
        log: Boot,
        start: Position,
        entries: &[Bytes],
        readers: &Wanted,
    ) -> Result<Self, ReadError> {
        let mut segment = Self { start, ..Self::default() };
        for (position, entry) in (start.0..).map(Position).zip(entries) {
            let (written_at, chunks) = batch::decode(entry).map_err(|why| {
                let text = format!("entry {position} of log {log} cannot be read: {why}");
                match why {
                    Unreadable::Damaged => ReadError::Lost(text),
                    Unreadable::Unsupported(_) => ReadError::Unsupported(text),
                }
            })?;
            segment.written_at.push(written_at);
            for mut chunk in
                chunks.into_iter().filter(|it| is_wanted(readers, it.incarnation, position))
            {
                // A slice would keep the whole entry.
                chunk.records = Bytes::copy_from_slice(&chunk.records);
                segment.chunks.entry(chunk.incarnation).or_default().push((position, chunk));
            }
        }
        Ok(segment)
    }

    fn stretch(&self, incarnation: Incarnation, range: Range<Position>) -> Stretch {
        let chunks = self.chunks.get(&incarnation).into_iter().flatten();
        let chunks = chunks.filter(|(position, _)| range.contains(position));
        let last = usize::try_from(range.end.0 - 1 - self.start.0).expect("segments are short");
        Stretch {
            chunks: chunks.cloned().collect(),
            end: range.end,
            written_at: Some(self.written_at[last]),
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_encryption::Keys;
    use driftwood_protocol::Epoch;
    use futures::TryStreamExt;

    use super::*;
    use crate::Linux;
    use crate::log::batch::{Batch, Encoder};

    const LOG: Boot = Boot(1);
    const END: u64 = SEGMENT_ENTRIES_MAX * 2 + 10;

    fn incarnation(program: u64) -> Incarnation {
        Incarnation { program: ProgramId(program), epoch: Epoch(1) }
    }

    async fn sequences(tails: &Tails, program: u64, from: u64) -> Vec<u64> {
        let stretches = tails.read(incarnation(program), LOG, Position(from)..Position(END));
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
            let stretches = tails.read(incarnation(program), log, Position(from)..Position(to));
            stretches.map_ok(|stretch| stretch.chunks).try_concat()
        };
        let (unlucky, lucky) = tokio::join!(biased; read(0, 0, 3), read(1, 1, 2));
        assert!(matches!(unlucky, Err(ReadError::Lost(_))));
        assert_eq!(lucky.unwrap().len(), 1);
    }

    #[tokio::test]
    async fn a_small_executor_reads_little_at_a_time_and_keeps_no_noise_that_nobody_asked_for() {
        let tails = tails(&journal_with(16 << 10).await, 64 << 20);
        let last = tails.read(incarnation(3), LOG, Position(END - 1)..Position(END));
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
        let stretches = tails.read_spans(ProgramId(0), spans.collect(), true);
        let mut sequences =
            std::pin::pin!(stretches.map(|(_, it)| it.unwrap().chunks[0].1.sequence));
        assert_eq!(sequences.next().await, Some(0));
        assert_eq!(tails.kept.lock().len(), 1 + SPANS_AHEAD);
        assert!(sequences.collect::<Vec<_>>().await.into_iter().eq((10..1000).step_by(10)));
    }
}
