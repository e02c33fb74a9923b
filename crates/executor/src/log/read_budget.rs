//! How much of other boots' logs may be in memory, and whose reads go first.
//!
//! Entries are as large as the dead executor's busiest program made them, and that is known only once
//! they have been read. So no more are read at once than would fit if all were full.
//!
//! ```text
//!   ┌───────────────┬───────────────┬───────────────────────────────┐
//!   │ express reads │ any read that │ any read                      │
//!   │               │ is urgent     │                               │
//!   └───────────────┴───────────────┴───────────────────────────────┘
//! ```

use tokio::sync::{Semaphore, SemaphorePermit};

use super::demand::Demand;

pub const SEGMENT_ENTRIES_MIN: u64 = 16;
pub const SEGMENT_ENTRIES_MAX: u64 = 1024;
pub const SEGMENTS_KEPT_MAX: usize = 256;
/// A full entry, and its copy while it is decrypted.
const ENTRY_BYTES: u64 = 1 << 20;
/// Entries that are being read may take one part in so many of the executor's memory...
const MEMORY_PER_READS: u64 = 4;
/// ...and those that are kept for readers who come late, one in so many.
const MEMORY_PER_KEPT: u64 = 16;

/// Each permit stands for one entry.
pub struct Budget {
    pub segment_entries: u64,
    pub kept_bytes_per_segment: u64,
    express: Semaphore,
    general: Semaphore,
    /// How much of `general` may go to reads that no user is waiting for.
    unhurried: Semaphore,
}

/// Room for some entries, from their read until they have been split.
pub struct Room<'a> {
    _permits: [Option<SemaphorePermit<'a>>; 2],
}

impl Budget {
    /// A capacity of zero is unknown.
    pub fn new(capacity_bytes: u64) -> Self {
        let capacity_bytes =
            if capacity_bytes == 0 { u64::from(u32::MAX) << 8 } else { capacity_bytes };
        let quarter = (capacity_bytes / MEMORY_PER_READS / ENTRY_BYTES / 4)
            .min(SEGMENTS_KEPT_MAX as u64 * SEGMENT_ENTRIES_MAX / 4);
        let segment_entries = quarter.clamp(SEGMENT_ENTRIES_MIN, SEGMENT_ENTRIES_MAX);
        let quarters = |count: u64| {
            let entries = (count * quarter).max(segment_entries);
            Semaphore::new(usize::try_from(entries).expect("it is under a million"))
        };
        Self {
            segment_entries,
            kept_bytes_per_segment: capacity_bytes / MEMORY_PER_KEPT / SEGMENTS_KEPT_MAX as u64,
            express: quarters(1),
            general: quarters(3),
            unhurried: quarters(2),
        }
    }

    /// For the end of a log, which is all that most victims lack. It waits for no long read.
    pub async fn express_room(&self, entries: u64) -> Room<'_> {
        let permit = tokio::select! {
            biased;
            permit = take(&self.express, entries) => permit,
            permit = take(&self.general, entries) => permit,
        };
        Room { _permits: [permit, None] }
    }

    /// For any other read of at most a segment.
    pub async fn room(&self, entries: u64, demand: &Demand) -> Room<'_> {
        let unhurried = tokio::select! {
            biased;
            () = demand.until_urgent() => None,
            permit = take(&self.unhurried, entries) => permit,
        };
        Room { _permits: [unhurried, take(&self.general, entries).await] }
    }
}

async fn take(semaphore: &Semaphore, entries: u64) -> Option<SemaphorePermit<'_>> {
    semaphore.acquire_many(u32::try_from(entries).expect("segments are short")).await.ok()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn all_kinds_of_read_together_fit_in_a_quarter_of_the_memory() {
        for gib in [1, 3, 16, 64, 1024] {
            let (budget, mut rooms) = (Budget::new(gib << 30), Vec::new());
            for demand in [Demand::default(), Demand::urgent()] {
                let before = rooms.len();
                rooms.extend(std::iter::from_fn(|| budget.room(16, &demand).now_or_never()));
                assert!(rooms.len() > before);
            }
            let before = rooms.len();
            rooms.extend(std::iter::from_fn(|| budget.express_room(16).now_or_never()));
            assert!(rooms.len() > before);
            assert_eq!(rooms.len() as u64 * 16 * ENTRY_BYTES, (gib << 30) / 4);
        }
    }
}
