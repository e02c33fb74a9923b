//! How fast an executor moves checkpoints to disks that its journal may share.
//!
//! ```text
//!   the log's syncs ─▶ Rate ─┬─▶ Flow: files, from the page cache to this disk
//!                            └─▶ Flow: uploads, and reading them back
//! ```
//!
//! A sync waits for all that its disk has been given, and every user waits for the sync. So a slow sync
//! lowers the rate, and time raises it, much as TCP treats a lost packet. A journal with disks of its
//! own is not slowed by checkpoints, and so does not slow them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MB: f64 = 1e6;
/// In bytes a second. The least is what a full executor of streaming programs needs, since a journal may be
/// slow for reasons of its own. `journal/pacing-by-the-journal.md` has the measurements.
const RATE_MIN: f64 = 48.0 * MB;
const RATE_MAX: f64 = 2000.0 * MB;
/// What the rate gains in a second, and the most that is left of it after a slow sync.
const RISE: f64 = 20.0 * MB;
const FALL: f64 = 0.8;
/// A sync is slow if it takes this much longer than the quickest of late.
const SLOW_BY: Duration = Duration::from_millis(6);
/// The quickest grows by one part in this many of the time that passes: a journal node may have moved.
const FORGETTING: u32 = 10_000;
/// Whatever the journal says, a flow is fast enough to move what it is given within this time. The kernel
/// writes all pages at once that have been dirty for 30 s, and a late checkpoint leaves more to replay.
const FILES_WITHIN: Duration = Duration::from_secs(20);
/// This is for each of an object's copies, and for reading it back.
const UPLOADS_WITHIN: Duration = Duration::from_secs(30);

/// One node's. Clones share it.
#[derive(Clone, Debug)]
pub struct Pace {
    rate: Arc<Mutex<Rate>>,
    /// What the cache writes.
    pub files: Arc<Flow>,
    /// What is put in the store.
    pub uploads: Arc<Flow>,
}

/// One kind of bulk traffic. Each has the whole rate, so that neither starves the other.
#[derive(Debug)]
pub struct Flow {
    rate: Arc<Mutex<Rate>>,
    within: Duration,
    backlog: Mutex<Backlog>,
    /// When the next piece may begin.
    free_at: Mutex<Instant>,
}

#[derive(Debug, Default)]
struct Backlog {
    bytes: u64,
    /// For each item, the size of the backlog once it had joined, and its number.
    places: BTreeSet<(u64, u64)>,
    last_number: u64,
}

/// Bytes that a flow has yet to move. They count until this is dropped.
#[derive(Debug)]
pub struct Queued {
    flow: Arc<Flow>,
    bytes: u64,
    place: (u64, u64),
}

#[derive(Debug)]
struct Rate {
    /// As it was at `lowered_at`.
    bytes_per_s: f64,
    lowered_at: Instant,
    /// How long the quickest sync took, as of this time.
    quickest: Option<(Duration, Instant)>,
}

impl Default for Pace {
    fn default() -> Self {
        let now = Instant::now();
        let rate = Rate { bytes_per_s: RATE_MAX, lowered_at: now, quickest: None };
        let rate = Arc::new(Mutex::new(rate));
        let [files, uploads] = [FILES_WITHIN, UPLOADS_WITHIN].map(|within| {
            let (backlog, free_at) = (Mutex::default(), Mutex::new(now));
            Arc::new(Flow { rate: rate.clone(), within, backlog, free_at })
        });
        Self { rate, files, uploads }
    }
}

impl Pace {
    /// An entry of the log has just become durable, so long after it was sent.
    pub fn handle_sync(&self, took: Duration) {
        self.rate.lock().handle_sync(Instant::now(), took);
    }
}

impl Flow {
    /// Adds to the backlog.
    pub fn queue(self: &Arc<Self>, bytes: u64) -> Queued {
        let mut backlog = self.backlog.lock();
        backlog.bytes += bytes;
        backlog.last_number += 1;
        let place = (backlog.bytes, backlog.last_number);
        backlog.places.insert(place);
        Queued { flow: self.clone(), bytes, place }
    }

    pub(crate) fn backlog_bytes(&self) -> u64 {
        self.backlog.lock().bytes
    }

    /// Books the next turn for a piece of so many `bytes`, and returns how far away that is.
    #[expect(clippy::cast_precision_loss, reason = "a rate need not be exact")]
    pub(crate) fn book(&self, now: Instant, bytes: usize) -> Duration {
        let (due_bytes, _) = self.backlog.lock().places.last().copied().unwrap_or_default();
        let needed = due_bytes as f64 / self.within.as_secs_f64();
        let bytes_per_s = self.rate.lock().at(now).max(needed);
        let mut free_at = self.free_at.lock();
        let turn = now.max(*free_at);
        *free_at = turn + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        turn - now
    }

    /// Waits for the turn of a piece of so many `bytes`.
    pub(crate) async fn admit(&self, bytes: usize) {
        let wait = self.book(Instant::now(), bytes);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        let mut backlog = self.flow.backlog.lock();
        backlog.bytes -= self.bytes;
        backlog.places.remove(&self.place);
    }
}

impl Rate {
    fn at(&self, now: Instant) -> f64 {
        RATE_MAX.min(self.bytes_per_s + RISE * (now - self.lowered_at).as_secs_f64())
    }

    fn handle_sync(&mut self, now: Instant, took: Duration) {
        let quickest = self.quickest.map_or(took, |(took, at)| took + (now - at) / FORGETTING);
        self.quickest = Some((quickest.min(took), now));
        let limit = quickest + SLOW_BY;
        // Entries that were on their way together were held up by the same thing.
        if took > limit && now - self.lowered_at >= took {
            let left = FALL.min(limit.div_duration_f64(took));
            (self.bytes_per_s, self.lowered_at) = (RATE_MIN.max(self.at(now) * left), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A pace whose log has made these syncs one after another, and the time by then.
    fn after_syncs(times_ms: impl IntoIterator<Item = u64>) -> (Pace, Instant) {
        let (pace, mut now) = (Pace::default(), Instant::now());
        for took in times_ms.into_iter().map(Duration::from_millis) {
            now += took;
            pace.rate.lock().handle_sync(now, took);
        }
        (pace, now)
    }

    fn ms_for(flow: &Flow, now: Instant, megabytes: usize) -> u128 {
        let first = flow.book(now, megabytes * 1_000_000);
        flow.book(now, 0).saturating_sub(first).as_millis()
    }

    #[test]
    fn a_journal_that_is_far_away_and_steady_slows_nothing() {
        let (pace, now) = after_syncs([20, 24, 21, 25].repeat(100));
        assert_eq!(ms_for(&pace.uploads, now, 2000), 1000);
    }

    #[test]
    fn slow_syncs_slow_both_flows_until_time_has_passed() {
        let (pace, now) = after_syncs([1, 70, 70]);
        assert_eq!([&pace.files, &pace.uploads].map(|it| ms_for(it, now, 48)), [1000, 1000]);
        assert_eq!(ms_for(&pace.files, now + Duration::from_secs(10), 248), 1000);
    }

    #[test]
    fn entries_that_were_late_together_count_once() {
        let (pace, now) = after_syncs([1, 8]);
        pace.rate.lock().handle_sync(now, Duration::from_millis(8));
        assert_eq!(ms_for(&pace.files, now, 1600), 1000);
    }

    #[test]
    fn the_last_of_a_long_backlog_is_on_time_however_slow_the_journal() {
        let (pace, now) = after_syncs([1, 500, 500]);
        let files = Vec::from_iter((0..20).map(|_| pace.files.queue(100_000_000)));
        let total_ms: u128 = files.into_iter().map(|_file| ms_for(&pace.files, now, 100)).sum();
        assert_eq!(total_ms, FILES_WITHIN.as_millis());
        assert_eq!((pace.files.backlog_bytes(), ms_for(&pace.files, now, 48)), (0, 1000));
    }
}
