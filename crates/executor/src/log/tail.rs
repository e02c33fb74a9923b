//! Reading other boots' logs.
//!
//! When an executor dies, each survivor is handed several of its programs at once, and all their
//! tails are interleaved in one log. So a log is read in segments, which are split by incarnation
//! once and shared for a few seconds. Only the readers' chunks are kept: they are a twelfth of the
//! whole, and fresh memory for the rest would take longer than all else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_journal::Journal;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::{Boot, Position};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::batch::{self, Chunk};
use crate::scheduler::{Scheduler, Work};

const SEGMENT_ENTRIES: u64 = 1024;
const SEGMENTS_AHEAD: usize = 16;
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
    /// The writer's uptime at the last of those entries.
    pub written_at: Duration,
}

/// What consecutive entries hold for some incarnations.
#[derive(Default)]
struct Segment {
    start: Position,
    written_at: Vec<Duration>,
    chunks: BTreeMap<Incarnation, Vec<(Position, Chunk)>>,
}

type Task<T> = Shared<BoxFuture<'static, Result<Arc<T>, ReadError>>>;

/// Whom a segment is split for. Others may join until the split begins.
struct Readers {
    incarnations: BTreeSet<Incarnation>,
    is_final: bool,
}

struct Kept {
    log: Boot,
    range: Range<Position>,
    since: Instant,
    entries: Task<Vec<Bytes>>,
    readers: Arc<Mutex<Readers>>,
    segment: Task<Segment>,
}

/// Reads logs on behalf of all of this executor's restores.
pub struct Tails {
    journal: Journal,
    scheduler: Scheduler,
    kept: Mutex<VecDeque<Kept>>,
}

impl Tails {
    pub fn new(journal: Journal, scheduler: Scheduler) -> Self {
        Self { journal, scheduler, kept: Mutex::default() }
    }

    /// What `incarnation` wrote to `range` of `log`, all of which is durable.
    pub fn read(
        &self,
        incarnation: Incarnation,
        log: Boot,
        range: Range<Position>,
    ) -> impl Stream<Item = Result<Stretch, ReadError>> {
        let mut rest = range;
        let segments = std::iter::from_fn(move || {
            let next = || self.segment_at(incarnation, log, &rest);
            let (end, segment) = (!rest.is_empty()).then(next)?;
            let wanted = rest.start..end.min(rest.end);
            rest.start = wanted.end;
            Some(async move { Ok(segment.await?.stretch(incarnation, wanted)) })
        });
        stream::iter(segments).buffered(SEGMENTS_AHEAD)
    }

    /// Forgets segments that have been kept long enough.
    pub fn expire(&self) {
        let mut kept = self.kept.lock();
        kept.retain(|kept| kept.since.elapsed() < KEPT_FOR);
    }

    /// The segment that holds the start of `range`, and where it ends.
    fn segment_at(
        &self,
        reader: Incarnation,
        log: Boot,
        range: &Range<Position>,
    ) -> (Position, Task<Segment>) {
        let mut kept = self.kept.lock();
        // One that failed may have reached beyond what this reader needs.
        kept.retain(|kept| !matches!(kept.segment.peek(), Some(Err(_))));

        let mut end = range.end.min(Position(range.start.0.saturating_add(SEGMENT_ENTRIES)));
        // Whoever has read one part of a log is likely to come for the next.
        let mut expected = BTreeSet::from([reader]);
        for other in kept.iter_mut().filter(|other| other.log == log) {
            expected.extend(&other.readers.lock().incarnations);
            if other.range.contains(&range.start) {
                if !other.readers.lock().admit(reader) {
                    (other.readers, other.segment) =
                        self.split(log, other.range.start, &other.entries, expected);
                }
                return (other.range.end, other.segment.clone());
            } else if other.range.start > range.start {
                end = end.min(other.range.start);
            }
        }

        let range = range.start..end;
        let entries = spawn(fetch(self.journal.clone(), log, range.clone()));
        let (readers, segment) = self.split(log, range.start, &entries, expected);
        if kept.len() == SEGMENTS_KEPT_MAX {
            kept.pop_front();
        }
        let since = Instant::now();
        kept.push_back(Kept { log, range, since, entries, readers, segment: segment.clone() });
        (end, segment)
    }

    fn split(
        &self,
        log: Boot,
        start: Position,
        entries: &Task<Vec<Bytes>>,
        incarnations: BTreeSet<Incarnation>,
    ) -> (Arc<Mutex<Readers>>, Task<Segment>) {
        let readers = Arc::new(Mutex::new(Readers { incarnations, is_final: false }));
        let (scheduler, entries, joining) =
            (self.scheduler.clone(), entries.clone(), readers.clone());
        let segment = spawn(async move {
            let entries = entries.await?;
            let split = move || {
                let readers = joining.lock().finalise();
                Segment::split(log, start, &entries, &readers)
            };
            scheduler.run(Work::Restore, split).await
        });
        (readers, segment)
    }
}

impl Readers {
    /// Whether the segment will have `reader`'s chunks.
    fn admit(&mut self, reader: Incarnation) -> bool {
        self.incarnations.extend((!self.is_final).then_some(reader));
        self.incarnations.contains(&reader)
    }

    fn finalise(&mut self) -> BTreeSet<Incarnation> {
        self.is_final = true;
        self.incarnations.clone()
    }
}

/// Work that goes on for as long as anybody may want its result.
fn spawn<T: Send + Sync + 'static>(
    work: impl Future<Output = Result<T, ReadError>> + Send + 'static,
) -> Task<T> {
    let task = AbortOnDropHandle::new(tokio::spawn(work));
    task.map(|joined| joined.expect("reading does not panic").map(Arc::new)).boxed().shared()
}

/// Waits out any outage of the journal.
async fn fetch(
    journal: Journal,
    log: Boot,
    range: Range<Position>,
) -> Result<Vec<Bytes>, ReadError> {
    loop {
        match journal.read(log, range.clone()).await {
            Ok(entries) => return Ok(entries),
            Err(error @ driftwood_journal::Error::Unavailable(_)) => {
                tracing::warn!(%log, %error, "waiting for the journal");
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

impl Segment {
    fn split(
        log: Boot,
        start: Position,
        entries: &[Bytes],
        readers: &BTreeSet<Incarnation>,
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
            for mut chunk in chunks.into_iter().filter(|it| readers.contains(&it.incarnation)) {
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
            written_at: self.written_at[last],
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_encryption::Keys;
    use driftwood_protocol::{Epoch, ProgramId};
    use futures::TryStreamExt;

    use super::*;
    use crate::Linux;
    use crate::log::batch::{Batch, Encoder};

    const LOG: Boot = Boot(1);
    const END: u64 = SEGMENT_ENTRIES * 2 + 10;

    fn incarnation(program: u64) -> Incarnation {
        Incarnation { program: ProgramId(program), epoch: Epoch(1) }
    }

    async fn sequences(tails: &Tails, program: u64, from: u64) -> Vec<u64> {
        let stretches = tails.read(incarnation(program), LOG, Position(from)..Position(END));
        let chunks = stretches.map_ok(|stretch| stretch.chunks).try_concat().await.unwrap();
        assert!(chunks.iter().all(|(_, chunk)| chunk.records == program.to_string()));
        chunks.iter().map(|(_, chunk)| chunk.sequence).collect()
    }

    #[tokio::test]
    async fn a_reader_that_comes_after_the_split_gets_its_chunks_without_another_read() {
        let metadata = Arc::new(driftwood_metadata::Memory::new());
        let journal =
            Journal::new(Arc::new(driftwood_journal::Memory::new()), metadata, Keys::for_tests());
        let (mut writer, mut encoder) = (journal.create(LOG).await.unwrap(), Encoder::default());
        for sequence in 0..END {
            let mut batch = Batch::default();
            (0..3).for_each(|it| batch.push(incarnation(it), sequence, it.to_string().as_bytes()));
            writer.append(encoder.encode(batch, Duration::ZERO, Default::default()));
        }
        while writer.committed().await.unwrap() < Position(END) {}

        let tails =
            Tails::new(journal.clone(), Scheduler::new(Arc::new(Linux::new(None).unwrap())));
        let together = tokio::join!(sequences(&tails, 0, 1500), sequences(&tails, 1, 5));
        assert_eq!(together, ((1500..END).collect(), (5..END).collect()));
        journal.delete(LOG).await.unwrap();
        assert_eq!(sequences(&tails, 2, 700).await, Vec::from_iter(700..END));
    }
}
