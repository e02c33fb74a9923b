//! When a program is checkpointed, and when it sleeps.

use std::time::Duration;

/// How many times its limit a tail may cost before a new incarnation checkpoints at once.
const OVERDUE: u32 = 4;

/// The limits that [`Cadence`] keeps.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// Checkpoint once replaying the tail would take this long...
    pub replay_time: Duration,
    /// ...or would read this many bytes of the program's own records...
    pub replay_bytes: usize,
    /// ...or would start this far back in the log, all of which a successor has to read.
    pub tail_age: Duration,
    /// But no more often than this.
    pub checkpoint_gap: Duration,
    /// Leave memory after being idle for this long, unless a timer is as near.
    pub sleep_after: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            replay_time: Duration::from_millis(150),
            replay_bytes: 2 << 20,
            tail_age: Duration::from_secs(15),
            checkpoint_gap: Duration::from_secs(2),
            sleep_after: Duration::from_secs(20),
        }
    }
}

/// What replaying some records costs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub time: Duration,
    pub bytes: usize,
}

/// Something to do when the time comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Checkpoint,
    Sleep,
}

/// Follows what a failover would cost right now. Times are the executor's uptime.
pub struct Cadence {
    pace: Pace,
    tail: Cost,
    /// When the first record after the last checkpoint was written.
    tail_since: Option<Duration>,
    checkpointed_at: Option<Duration>,
    /// When a checkpoint first found the guest in the middle of its present computation.
    unsavable_since: Option<Duration>,
    active_at: Duration,
}

impl Cadence {
    /// `tail` was replayed to get here. Programs that start together are spread out by `random`.
    pub fn new(mut pace: Pace, tail: Cost, random: u64) -> Self {
        let percent = 70 + u8::try_from(random % 31).expect("it is below 31");
        pace.replay_time = pace.replay_time * percent.into() / 100;
        pace.replay_bytes = pace.replay_bytes / 100 * usize::from(percent);
        pace.tail_age = pace.tail_age * percent.into() / 100;
        Self {
            pace,
            tail,
            tail_since: None,
            checkpointed_at: None,
            unsavable_since: None,
            active_at: Duration::ZERO,
        }
    }

    pub fn handle_run(&mut self, took: Duration) {
        self.tail.time += took;
    }

    /// A checkpoint must wait for the guest's next host call. Returns whether it has waited so long
    /// that the log should not be kept waiting too.
    pub fn handle_unsavable(&mut self, now: Duration) -> bool {
        now >= *self.unsavable_since.get_or_insert(now) + self.pace.tail_age
    }

    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) {
        self.tail.bytes += bytes;
        self.tail_since.get_or_insert(now);
        self.active_at = now;
    }

    pub fn handle_checkpoint(&mut self, now: Duration) {
        self.tail = Cost::default();
        self.tail_since = None;
        self.checkpointed_at = Some(now);
        self.unsavable_since = None;
    }

    /// Asks for a checkpoint as soon as may be, because the last cannot be restored.
    pub fn handle_rot(&mut self, now: Duration) {
        self.tail.time = self.pace.replay_time;
        self.tail_since = Some(now);
    }

    /// Puts sleep off, because it did not work out.
    pub fn stay_awake(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// The next chore and its time, for a guest whose next timer is at `timer`.
    pub fn next(&self, timer: Option<Duration>) -> Option<(Duration, Chore)> {
        let Some(tail_since) = self.tail_since else {
            let at = self.active_at + self.pace.sleep_after;
            let worthwhile = timer.is_none_or(|timer| timer >= at + self.pace.sleep_after);
            return worthwhile.then_some((at, Chore::Sleep));
        };
        let costly =
            self.tail.time >= self.pace.replay_time || self.tail.bytes >= self.pace.replay_bytes;
        let wanted = if costly { tail_since } else { tail_since + self.pace.tail_age };
        // A user who has just sat through a move is spared the pause, unless moves never let up.
        let is_overdue = self.tail.time >= self.pace.replay_time * OVERDUE;
        let disturbed_at = self.checkpointed_at.or((!is_overdue).then_some(tail_since));
        let allowed = disturbed_at.map(|last| last + self.pace.checkpoint_gap);
        Some((wanted.max(allowed.unwrap_or_default()), Chore::Checkpoint))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_JITTER: u64 = 30;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_cheap_tail_waits_until_it_is_old_and_a_costly_one_only_for_the_gap() {
        let pace = Pace::default();
        let mut cadence = Cadence::new(pace, Cost::default(), NO_JITTER);
        cadence.handle_checkpoint(seconds(10));
        cadence.handle_chunk(seconds(11), 100);
        assert_eq!(cadence.next(None), Some((seconds(11) + pace.tail_age, Chore::Checkpoint)));
        cadence.handle_run(pace.replay_time);
        assert_eq!(
            cadence.next(None),
            Some((seconds(10) + pace.checkpoint_gap, Chore::Checkpoint))
        );
    }

    #[test]
    fn a_tail_inherited_from_earlier_incarnations_counts() {
        let pace = Pace::default();
        for (times, wait) in [(1, pace.checkpoint_gap), (OVERDUE, Duration::ZERO)] {
            let tail = Cost { time: pace.replay_time * times, bytes: 0 };
            let mut cadence = Cadence::new(pace, tail, NO_JITTER);
            cadence.handle_chunk(seconds(5), 1);
            assert_eq!(cadence.next(None), Some((seconds(5) + wait, Chore::Checkpoint)));
        }
    }

    #[test]
    fn only_a_checkpointed_program_with_no_timer_near_sleeps() {
        let pace = Pace::default();
        let mut cadence = Cadence::new(pace, Cost::default(), NO_JITTER);
        cadence.handle_chunk(seconds(1), 100);
        cadence.handle_checkpoint(seconds(16));
        let bedtime = seconds(1) + pace.sleep_after;
        assert_eq!(cadence.next(Some(seconds(3600))), Some((bedtime, Chore::Sleep)));
        assert_eq!(cadence.next(Some(bedtime + seconds(1))), None);
    }
}
