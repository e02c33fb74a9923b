//! Measures the time for which the machine does not run this process: a CPU quota that is used up, a
//! hypervisor that serves others, or swapping.
//!
//! The heartbeat's thread goes ahead of every guest and of all our own work. So it is late only then.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::timeouts::HEARTBEAT_EVERY;

/// Timers round up to a millisecond, and so do our readings.
const ROUNDING_MS: u64 = 2;

/// It takes no lock, which the heartbeat might have to wait for.
#[derive(Default)]
pub struct Pauses {
    last_ms: AtomicU64,
    total_ms: AtomicU64,
}

impl Pauses {
    /// Call it for each heartbeat at least. Returns the sum of all pauses so far.
    pub fn total_ms(&self, uptime: Duration) -> u64 {
        let gap_ms = millis(uptime).saturating_sub(self.last_ms.fetch_max(millis(uptime), Relaxed));
        let late_ms = gap_ms.saturating_sub(millis(HEARTBEAT_EVERY) + ROUNDING_MS);
        self.total_ms.fetch_add(late_ms, Relaxed) + late_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_by_which_a_heartbeat_is_late_counts() {
        let pauses = Pauses::default();
        let totals =
            [25, 51, 60, 75, 175, 200].map(|at| pauses.total_ms(Duration::from_millis(at)));
        assert_eq!(totals, [0, 0, 0, 0, 73, 73]);
    }
}
