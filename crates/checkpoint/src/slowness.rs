//! Decides whether a cache's disk is too slow to run programs from.
//!
//! Any disk is slow while it is busy, and that is no reason to empty an executor. So reads are timed only
//! while some guest gets nowhere, and then tell a slow disk from a lack of cores. A trial queues behind the
//! reads of all such guests, so it gets only its share of the disk, and is judged by that.

use std::time::Duration;

/// How much one trial reads.
pub(crate) const TRIAL_BYTES: u64 = 1 << 20;
/// It reads that in several pieces in a row, so that latency counts too.
pub(crate) const TRIAL_PIECE_BYTES: u64 = 256 << 10;
/// At this pace a heap of 256 MiB takes half a minute.
const SLOW_TRIAL: Duration = Duration::from_millis(125);
/// So many trials in a row change the verdict. An idle disk looks better than it is, so the way back is longer.
const SLOW_TRIALS: u32 = 5;
const QUICK_TRIALS: u32 = 60;
/// A trial counts once for each second that it takes, or the slowest disks would be found last. One alone is never enough.
const TRIAL_WEIGHT_MAX: u32 = SLOW_TRIALS - 1;
/// For how many trials one suspicion is good.
const TRIALS_PER_SUSPICION: u32 = 3;

#[derive(Default)]
pub(crate) struct Slowness {
    is_slow: bool,
    /// How many trials in a row have said otherwise.
    contrary: u32,
    wanted: u32,
    /// The most guests that have been stuck at once since the last trial ended, and how many last were.
    most_guests: u32,
    guests: u32,
}

impl Slowness {
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub fn handle_suspicion(&mut self, guests: u32) {
        (self.guests, self.most_guests) = (guests, self.most_guests.max(guests));
        self.wanted = TRIALS_PER_SUSPICION;
    }

    pub fn wants_trial(&self) -> bool {
        self.is_slow || self.wanted > 0
    }

    /// Whether a trial that has taken so long is slow. It then need not read the rest, and the next can begin.
    pub fn is_over_time(&self, took: Duration) -> bool {
        took > SLOW_TRIAL * self.most_guests.max(1)
    }

    /// One that could not be made says nothing against the disk.
    pub fn handle_trial(&mut self, took: Option<Duration>) {
        let was_slow = took.is_some_and(|it| self.is_over_time(it));
        let seconds = u32::try_from(took.unwrap_or_default().as_secs()).unwrap_or(u32::MAX);
        let weight = seconds.saturating_add(1).min(TRIAL_WEIGHT_MAX);
        self.contrary = if was_slow == self.is_slow { 0 } else { self.contrary + weight };
        if self.contrary >= if was_slow { SLOW_TRIALS } else { QUICK_TRIALS } {
            (self.is_slow, self.contrary) = (was_slow, 0);
        }
        self.wanted = self.wanted.saturating_sub(1);
        self.most_guests = if self.wanted > 0 { self.guests } else { 0 };
        if !self.wants_trial() {
            self.contrary = 0;
        }
    }
}
