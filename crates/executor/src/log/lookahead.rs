//! The entries at the end of a suspect's log, read before it is sealed.
//!
//! An heir replays up to the last position that the leader knows to be durable. The seal ends a few entries later, and
//! reading those only then would keep its users waiting.
//!
//! **Any of these entries may lie beyond the seal,** since the suspect may be alive. So the only way to get one is to ask
//! for a range that is known to be durable, and nothing outside that range is given.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use driftwood_journal::Journal;
use driftwood_protocol::{Boot, Position};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::demand::Demand;
use super::read_budget::{Budget, SEGMENTS_KEPT_MAX};

/// A busy log gains about twelve between two heartbeats.
const ENTRIES: u64 = 32;
/// Each log may keep one part in so many of what a segment may.
const LOGS_PER_SEGMENT: u64 = 4;

#[derive(Default)]
pub struct Lookahead(Mutex<BTreeMap<Boot, Fetch>>);

struct Fetch {
    since: Instant,
    from: Position,
    entries: Arc<OnceLock<Vec<Bytes>>>,
    _task: AbortOnDropHandle<()>,
}

impl Lookahead {
    /// Nobody waits for it, and if it fails, the entries are read when they are needed.
    pub fn begin(&self, journal: &Journal, budget: &Arc<Budget>, log: Boot, from: Position) {
        let mut logs = self.0.lock();
        if logs.get(&log).map_or(logs.len() == SEGMENTS_KEPT_MAX, |it| it.from == from) {
            return;
        }
        let entries = Arc::<OnceLock<_>>::default();
        let (journal, budget, found) = (journal.clone(), budget.clone(), entries.clone());
        let task = tokio::spawn(async move {
            let count = ENTRIES.min(budget.segment_entries);
            let _room = budget.room(count, &Demand::urgent()).await;
            let range = from..Position(from.0.saturating_add(count));
            let mut bytes = 0;
            let fits = |entry: &Bytes| {
                bytes += entry.len() as u64;
                bytes <= budget.kept_bytes_per_segment / LOGS_PER_SEGMENT
            };
            let read = journal.read_unconfirmed(log, range).await.unwrap_or_default();
            _ = found.set(read.into_iter().take_while(fits).collect());
        });
        let task = AbortOnDropHandle::new(task);
        logs.insert(log, Fetch { since: Instant::now(), from, entries, _task: task });
    }

    /// All of `durable`, if that is here.
    pub fn get(&self, log: Boot, durable: &Range<Position>) -> Option<Vec<Bytes>> {
        let logs = self.0.lock();
        let Fetch { from, entries, .. } = logs.get(&log)?;
        let index = |position: Position| usize::try_from(position.0.checked_sub(from.0)?).ok();
        Some(entries.get()?.get(index(durable.start)?..index(durable.end)?)?.to_vec())
    }

    pub fn forget_older_than(&self, age: Duration) {
        self.0.lock().retain(|_, it| it.since.elapsed() < age);
    }
}
