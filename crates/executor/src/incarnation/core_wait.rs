//! How long one guest waits for a core while it has work.
//!
//! It has work from when it is given input, or its timer is due, until its worker says that it waits again. Whatever
//! of that time its thread did not spend running, it was waiting. So neither input that it leaves unread nor its own
//! computing counts. A wait is known once it is over, and so costs no reading of a clock or of the kernel's counts.

use std::ops::{AddAssign, Sub};
use std::time::Duration;

/// About how long the kernel lets one thread run while others wait.
const RUN: Duration = Duration::from_millis(4);
/// A guest is stuck once it has waited this much longer than nine times its CPU time, without a rest.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const WAIT_PER_CPU: u32 = 9;
/// A longer wait weighs no more, or one guest whose disk is slow would speak for all.
const WEIGHT_MAX: Duration = Duration::from_millis(500);

/// Counts of one guest's waits, or of several guests'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// How many turns on a core it has had.
    pub runs: u64,
    /// How long it has waited for them in all.
    pub waited: Duration,
    /// The same, with each wait multiplied by its length in seconds.
    pub weighted: Duration,
}

impl AddAssign for Waits {
    fn add_assign(&mut self, more: Self) {
        *self = Self {
            runs: self.runs + more.runs,
            waited: self.waited + more.waited,
            weighted: self.weighted + more.weighted,
        };
    }
}

impl Sub for Waits {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            runs: self.runs - earlier.runs,
            waited: self.waited - earlier.waited,
            weighted: self.weighted - earlier.weighted,
        }
    }
}

/// Times are the machine's uptime.
#[derive(Default)]
pub struct CoreWait {
    /// Since when the guest has had work that no status has accounted for.
    since: Option<Duration>,
    /// By how much its waits have outgrown its running, since it last had no work.
    shortfall: Duration,
}

impl CoreWait {
    /// The guest has been given something to do.
    pub fn handle_work(&mut self, now: Duration) {
        self.since.get_or_insert(now);
    }

    /// Its worker has used `cpu` since its last status. Returns the waits that are over.
    pub fn handle_status(&mut self, now: Duration, cpu: Duration, has_work: bool) -> Waits {
        let since = std::mem::replace(&mut self.since, has_work.then_some(now));
        let passed = since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        // The CPU time is a worker's word, and a guest may have taken that over.
        let cpu = cpu.min(passed);
        let (waited, runs) = (passed - cpu, (cpu.as_micros() / RUN.as_micros()).max(1));
        let shortfall = (self.shortfall + waited).saturating_sub(cpu * WAIT_PER_CPU);
        self.shortfall = if has_work { shortfall.min(2 * STUCK_AFTER) } else { Duration::ZERO };
        let weighted = waited.mul_f64(waited.div_f64(runs as f64).min(WEIGHT_MAX).as_secs_f64());
        Waits { runs: since.and(runs.try_into().ok()).unwrap_or(0), waited, weighted }
    }

    /// Whether it has long had work, and under a tenth of a core for it. It may be waiting for a disk.
    pub fn is_stuck(&self) -> bool {
        self.shortfall >= STUCK_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn a_guest_waits_only_while_it_has_work_and_is_not_running() {
        let mut wait = CoreWait::default();
        wait.handle_work(ms(1_000));
        wait.handle_work(ms(1_005));
        let weighted = Duration::from_micros(28 * 28);
        assert_eq!(
            wait.handle_status(ms(1_030), ms(2), true),
            Waits { runs: 1, waited: ms(28), weighted }
        );
        assert_eq!(
            wait.handle_status(ms(1_430), ms(400), false),
            Waits { runs: 100, ..Waits::default() }
        );
        assert_eq!(wait.handle_status(ms(9_000), ms(1), false), Waits::default());
    }

    #[test]
    fn a_guest_is_stuck_while_it_computes_with_a_sliver_of_a_core_and_at_no_other_time() {
        let (mut wait, mut now) = (CoreWait::default(), Duration::ZERO);
        for (has_work, ms_per_second, is_stuck) in [
            (true, 900, false),
            (true, 20, true),
            (true, 200, false),
            (true, 20, true),
            (false, 0, false),
        ] {
            for _ in 0..5 {
                now += ms(1_000);
                wait.handle_status(now, ms(ms_per_second), has_work);
            }
            assert_eq!(wait.is_stuck(), is_stuck, "with {ms_per_second} ms");
        }
    }
}
