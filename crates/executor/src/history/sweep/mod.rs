//! Reads logs for histories, each once for all the programs that want it.
//!
//! A program's records are a hundredth of its executor's log, and lie all over its last minutes. When that executor is
//! lost, the leader sends all its programs' copies here, over some seconds. A [`Sweep`] always reads for whoever is
//! furthest behind, so the others wait, and all go on together once it has caught up with them. It is paced by the
//! log's own time, which gives late ones the same chance to join at any load. See `journal/reading-a-lost-log-once.md`.

mod task;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::trace::Unread;
use driftwood_protocol::{Boot, Position};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::task::Sweeper;
use super::block::Gathering;
use crate::log::batch;

/// Entries may take a megabyte each.
const ENTRIES_PER_READ: u64 = 256;
/// A log is read so many times as fast as it was written, so that a reader always catches up...
const TIMES_AS_FAST: u32 = 12;
/// ...or at this rate if that is more, since an idle executor's hours are few bytes.
const BYTES_PER_SECOND_MIN: f64 = 1e6;

/// What has been read for one program.
pub struct Swept {
    pub gathering: Gathering,
    /// Where the entries begin that have yet to be read for it.
    pub next: Position,
}

struct Reader {
    incarnation: Incarnation,
    /// Those that are left. They are durable.
    positions: Range<Position>,
    gathering: Gathering,
    /// From then on it takes what it has.
    deadline: Instant,
    /// Whether the log has been read since it came, if only for others. Until then, it may be unreadable.
    has_seen_progress: bool,
    failure: Option<Unread>,
    answer: oneshot::Sender<Result<Swept, Unread>>,
}

/// The readers of one log.
struct Sweep {
    log: Boot,
    readers: Vec<Reader>,
    /// It shrinks when a read fails, until that is down to one entry, which not every reader may need.
    entries_per_read: u64,
}

impl Sweep {
    fn new(log: Boot) -> Self {
        Self { log, readers: Vec::new(), entries_per_read: ENTRIES_PER_READ }
    }

    fn next_read(&self) -> Option<Range<Position>> {
        let start = self.readers.iter().map(|it| it.positions.start).min()?;
        let first = self.readers.iter().filter(|it| it.positions.start == start);
        let end = first.map(|it| it.positions.end).max()?;
        Some(start..end.min(Position(start.0.saturating_add(self.entries_per_read))))
    }

    /// Returns how long that read and the pause after it should take.
    fn handle_entries(&mut self, start: Position, entries: &[Bytes]) -> Duration {
        let (mut by_incarnation, mut written) = (BTreeMap::<_, Vec<usize>>::new(), None);
        for (index, reader) in self.readers.iter().enumerate() {
            by_incarnation.entry(reader.incarnation).or_default().push(index);
        }
        for (position, entry) in (start.0..).map(Position).zip(entries) {
            let (written_at, chunks) = match batch::decode(entry) {
                Ok(decoded) => decoded,
                Err(why) => {
                    let log = self.log;
                    let why = format!("entry {position} of log {log} cannot be read: {why}");
                    self.fail_at(position, &Unread::Lost(why));
                    continue;
                }
            };
            written.get_or_insert(written_at..written_at).end = written_at;
            for chunk in chunks {
                for &index in by_incarnation.get(&chunk.incarnation).into_iter().flatten() {
                    let reader = &mut self.readers[index];
                    if reader.wants(position) {
                        reader.failure = reader.gathering.push(&chunk).err();
                    }
                }
            }
        }
        let end = Position(start.0 + entries.len() as u64);
        for Reader { positions, has_seen_progress, .. } in &mut self.readers {
            positions.start = end.clamp(positions.start, positions.end);
            *has_seen_progress = true;
        }
        self.entries_per_read = ENTRIES_PER_READ.min(2 * self.entries_per_read);
        let bytes: usize = entries.iter().map(Bytes::len).sum();
        let written_for = written.map_or(Duration::ZERO, |it| it.end.saturating_sub(it.start));
        Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN)
            .min(written_for / TIMES_AS_FAST)
    }

    /// Some entry of this `range` cannot be had. Even if that may pass, nobody waits for it: all who are further
    /// ahead would have to wait too.
    fn handle_failure(&mut self, range: &Range<Position>, why: &Unread) {
        match range.end.0 - range.start.0 {
            1 => self.fail_at(range.start, why),
            count => self.entries_per_read = count / 2,
        }
    }

    fn fail_at(&mut self, position: Position, why: &Unread) {
        let affected = self.readers.iter_mut().filter(|it| it.wants(position));
        affected.for_each(|it| it.failure = Some(why.clone()));
    }

    fn bytes(&self) -> usize {
        self.readers.iter().map(|it| it.gathering.bytes()).sum()
    }

    /// Answers those that are done, have waited long enough, or have gathered `bytes_max`.
    fn answer(&mut self, now: Instant, bytes_max: usize) {
        let is_due = |it: &mut Reader| {
            !it.wants(it.positions.start)
                || it.answer.is_closed()
                || it.gathering.bytes() >= bytes_max
                || (it.has_seen_progress && now >= it.deadline)
        };
        for Reader { positions, gathering, failure, answer, .. } in
            self.readers.extract_if(.., is_due)
        {
            _ = answer.send(failure.map_or(Ok(Swept { gathering, next: positions.start }), Err));
        }
    }
}

impl Reader {
    fn wants(&self, position: Position) -> bool {
        self.positions.contains(&position)
            && !self.gathering.is_complete()
            && self.failure.is_none()
    }
}
