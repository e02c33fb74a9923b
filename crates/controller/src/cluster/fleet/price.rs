//! What an executor costs, for its size.

use std::time::Duration;

use super::{Executor, ROOMY_PERCENT};

impl Executor {
    /// For a TiB of memory.
    pub fn price(&self) -> u64 {
        let mib = self.vitals.memory.capacity_bytes >> 20;
        self.cost_micros.saturating_mul(1 << 20) / mib.max(1)
    }

    /// A low price draws programs only while there is room and CPU for them.
    pub fn asking_price(&self, now: Duration) -> u64 {
        let is_filled = || {
            self.history.is_lagging()
                || self.history.is_recent(now)
                || !self.has_room_for(0, ROOMY_PERCENT)
        };
        if self.cost_micros > 0 && is_filled() { u64::MAX } else { self.price() }
    }
}
