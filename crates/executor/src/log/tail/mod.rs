//! Reading other boots' logs.
//!
//! When an executor dies, each survivor is handed several of its programs at once, and all their
//! tails are interleaved in one log. So a log is read in segments, which are split by incarnation
//! once and shared for a few seconds. Only the readers' chunks are kept: they are a twelfth of the
//! whole, and fresh memory for the rest would take longer than all else.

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
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::batch::{self, Chunk};
use super::demand::Demand;
use super::forwarding::Received;
use super::lookahead::Lookahead;
use super::read_budget::{Budget, Room, SEGMENTS_KEPT_MAX};
use crate::scheduler::{Scheduler, Work};

/// An urgent reader who lacks no more than this overtakes all others, here and at the journal's nodes. It is half a
/// second of a busy log, and a standby usually lacks a tenth.
const EXPRESS_ENTRIES_MAX: u64 = 256;
const SEGMENTS_AHEAD: usize = 16;
/// Of each, only the first segment is read ahead.
const SPANS_AHEAD: usize = 32;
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
    /// That of its most urgent reader.
    demand: Demand,
    is_express: bool,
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
    budget: Arc<Budget>,
    kept: Mutex<VecDeque<Kept>>,
    lookahead: Lookahead,
    pub forwarded: Arc<Received>,
}

impl Tails {
    /// For an executor with so much memory.
    pub fn new(journal: Journal, scheduler: Scheduler, capacity_bytes: u64) -> Self {
        let budget = Arc::new(Budget::new(capacity_bytes));
        Self {
            journal,
            scheduler,
            budget,
            kept: Mutex::default(),
            lookahead: Lookahead::default(),
            forwarded: Arc::new(Received::new(capacity_bytes)),
        }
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
        demand: Demand,
    ) -> impl Stream<Item = (Span, Result<Stretch, ReadError>)> {
        let mut unbegun = spans.clone().into_iter().skip(1);
        stream::iter(spans).enumerate().flat_map(move |(index, (span, range))| {
            let of = |span: Span| Incarnation { program, epoch: span.epoch };
            let ahead = unbegun.by_ref().take(if index == 0 { SPANS_AHEAD } else { 1 });
            for (span, range) in std::iter::once((span, range.clone())).chain(ahead) {
                if !(use_forwarded && self.forwarded.has_any_of(of(span), span.log)) {
                    _ = self.segment_at(of(span), span.log, &range, &demand);
                }
            }
            let stretches = match use_forwarded {
                true => self.read_forwarded(of(span), span.log, range, &demand).left_stream(),
                false => self.read(of(span), span.log, range, demand.clone()).right_stream(),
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
        demand: Demand,
    ) -> impl Stream<Item = Result<Stretch, ReadError>> {
        let mut rest = range;
        let segments = std::iter::from_fn(move || {
            let next = || self.segment_at(incarnation, log, &rest, &demand);
            let (whole, segment) = (!rest.is_empty()).then(next)?;
            let (wanted, demand) = (rest.start..whole.range.end.min(rest.end), demand.clone());
            rest.start = wanted.end;
            Some(async move {
                let segment = tokio::select! {
                    biased;
                    segment = segment.clone() => segment,
                    () = demand.until_urgent() => {
                        whole.demand.raise();
                        segment.await
                    }
                };
                let segment = match segment {
                    // The damage may lie in a part that only another reader needs.
                    Err(_) if whole.range != wanted => {
                        let (range, read) = (wanted.clone(), OnceLock::new());
                        let own =
                            Entries { log, range, read, demand, is_express: whole.is_express };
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
    fn read_forwarded<'a>(
        &'a self,
        incarnation: Incarnation,
        log: Boot,
        range: Range<Position>,
        demand: &Demand,
    ) -> impl Stream<Item = Result<Stretch, ReadError>> + use<'a> {
        let all_but_last = range.start..Position(range.end.0.saturating_sub(1));
        let excerpt = self.forwarded.excerpt(incarnation, log, all_but_last);
        let covered = excerpt.as_ref().map_or(range.end..range.end, |it| it.range.clone());
        let stretch =
            excerpt.map(|it| Stretch { chunks: it.chunks, end: covered.end, written_at: None });
        let rest = covered.end..range.end;
        if !rest.is_empty() {
            // This sets the read going, to overlap with the replay.
            _ = self.segment_at(incarnation, log, &rest, demand);
        }
        self.read(incarnation, log, range.start..covered.start, demand.clone())
            .chain(stream::iter(stretch.map(Ok)))
            .chain(self.read(incarnation, log, rest, demand.clone()))
    }

    /// `log` is durable up to `from`, and may be about to be sealed a little later than that.
    pub fn look_ahead(&self, log: Boot, from: Position) {
        self.lookahead.begin(&self.journal, &self.budget, log, from);
    }

    /// Forgets segments that have been kept long enough.
    pub fn expire(&self) {
        let mut kept = self.kept.lock();
        kept.retain(|kept| kept.since.elapsed() < KEPT_FOR);
        self.lookahead.forget_older_than(KEPT_FOR);
    }

    /// The segment that holds the start of `range`, and the entries that it is made of.
    fn segment_at(
        &self,
        reader: Incarnation,
        log: Boot,
        range: &Range<Position>,
        demand: &Demand,
    ) -> (Arc<Entries>, Task<Segment>) {
        let mut kept = self.kept.lock();
        // One that failed may have reached beyond what this reader needs.
        kept.retain(|kept| !matches!(kept.segment.peek(), Some(Err(_))));

        let is_express = demand.is_urgent() && range.end.0 - range.start.0 <= EXPRESS_ENTRIES_MAX;
        let longest = self.budget.segment_entries;
        let mut end = range.end.min(Position(range.start.0.saturating_add(longest)));
        // Whoever has read one part of a log is likely to come for the next.
        let mut expected = Wanted::from([(reader, range.start)]);
        for other in kept.iter_mut().filter(|other| other.entries.log == log) {
            for (&incarnation, &from) in &other.readers.lock().incarnations {
                want(&mut expected, incarnation, from);
            }
            if is_express && !other.entries.is_express && other.entries.read.get().is_none() {
                continue;
            }
            let theirs = other.entries.range.clone();
            if theirs.contains(&range.start) {
                if !other.readers.lock().admit(reader, range.start) {
                    (other.readers, other.segment) = self.split(other.entries.clone(), expected);
                }
                if demand.is_urgent() {
                    other.entries.demand.raise();
                }
                return (other.entries.clone(), other.segment.clone());
            } else if theirs.start > range.start {
                end = end.min(theirs.start);
            }
        }

        // Its own, since a reader who joins must not hurry all the rest of this one's segments.
        let demand = if demand.is_urgent() { Demand::urgent() } else { Demand::default() };
        let range = range.start..end;
        let read =
            self.lookahead.get(log, &range).map_or_else(OnceLock::new, |it| Arc::new(it).into());
        let entries = Arc::new(Entries { log, range, read, demand, is_express });
        let (readers, segment) = self.split(entries.clone(), expected);
        if kept.len() == SEGMENTS_KEPT_MAX {
            kept.pop_front();
        }
        let found = (entries.clone(), segment.clone());
        kept.push_back(Kept { since: Instant::now(), entries, readers, segment });
        found
    }

    fn split(
        &self,
        entries: Arc<Entries>,
        incarnations: Wanted,
    ) -> (Arc<Mutex<Readers>>, Task<Segment>) {
        let readers = Arc::new(Mutex::new(Readers { incarnations, is_final: false }));
        let (scheduler, joining) = (self.scheduler.clone(), readers.clone());
        let (journal, budget) = (self.journal.clone(), self.budget.clone());
        let segment = spawn(async move {
            let (read, _room) = entries.fetch(&journal, &budget).await?;
            let split = move || {
                let readers = joining.lock().finalise();
                Segment::split(entries.log, entries.range.start, &read, &readers)
            };
            scheduler.run(Work::Restore, split).await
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
    /// Waits out any outage of the journal. The room must be held for as long as the entries are.
    async fn fetch<'a>(
        &self,
        journal: &Journal,
        budget: &'a Budget,
    ) -> Result<(Arc<Vec<Bytes>>, Option<Room<'a>>), ReadError> {
        if let Some(entries) = self.read.get() {
            return Ok((entries.clone(), None));
        }
        let (log, count) = (self.log, self.range.end.0 - self.range.start.0);
        loop {
            let range = self.range.clone();
            let (room, read) = match self.is_express {
                true => (budget.express_room(count).await, journal.read_urgently(log, range).await),
                false => (budget.room(count, &self.demand).await, journal.read(log, range).await),
            };
            match read.map(Arc::new) {
                Ok(entries) => {
                    let bytes: usize = entries.iter().map(Bytes::len).sum();
                    if bytes as u64 <= budget.kept_bytes_per_segment {
                        _ = self.read.set(entries.clone());
                    }
                    return Ok((entries, Some(room)));
                }
                Err(error @ driftwood_journal::Error::Unavailable(_)) => {
                    tracing::warn!(%log, %error, "waiting for the journal");
                    // Other logs may be readable.
                    drop(room);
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
mod tests;
