//! What a long sleeper's record says of its sleep.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::long_sleep::Resting;
use serde::{Deserialize, Serialize};

/// Times are by the [cluster's clock](super::Settings::clock_ms), which never gains on real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongSleep {
    pub resting: Resting,
    /// No earlier than the moment at which its executor read `resting.uptime_ns`.
    pub since_ms: u64,
}

impl LongSleep {
    pub fn new(resting: Resting, clock: Duration) -> Self {
        Self { resting, since_ms: millis(clock).saturating_add(1) }
    }

    /// When its next timer is due.
    pub fn wake_at(&self) -> Option<Duration> {
        let left_ns = self.resting.timer_ns?.saturating_sub(self.resting.uptime_ns);
        Some(Duration::from_millis(self.since_ms) + Duration::from_nanos(left_ns))
    }

    /// How far the program's own time has come.
    pub fn uptime_ns(&self, clock: Duration) -> u64 {
        let slept = clock.saturating_sub(Duration::from_millis(self.since_ms));
        self.resting.uptime_ns.saturating_add(u64::try_from(slept.as_nanos()).unwrap_or(u64::MAX))
    }
}
