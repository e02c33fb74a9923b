//! What a long sleeper's record says of its sleep.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::long_sleep::Resting;
use serde::{Deserialize, Serialize};

/// Time enough to wake 100,000 programs.
const ALARM_LEAD_MS_MAX: u64 = 120_000;

/// Times are by the [`SleepClock`], which never gains on real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongSleep {
    pub resting: Resting,
    /// No earlier than the moment at which its executor read `resting.uptime_ns`.
    pub since_ms: u64,
    /// When to wake it for its next alarm, in milliseconds since 1970.
    pub alarm_wake_ms: Option<u64>,
}

impl LongSleep {
    /// Many alarms are set for the same round time, so their programs get an executor ahead of it.
    pub fn new(resting: Resting, clock: Duration, date_ms: u64) -> Self {
        let lead_ms = |at_ms: u64| (at_ms.saturating_sub(date_ms) / 16).min(ALARM_LEAD_MS_MAX);
        let alarm_wake_ms = resting.alarm_ms.map(|at_ms| at_ms - lead_ms(at_ms));
        Self { resting, since_ms: millis(clock).saturating_add(1), alarm_wake_ms }
    }

    /// When its next timer is due.
    pub fn wake_at(&self) -> Option<Duration> {
        let left_ns = self.resting.timer_ns?.saturating_sub(self.resting.uptime_ns);
        Some(Duration::from_millis(self.since_ms) + Duration::from_nanos(left_ns))
    }

    /// Whether it has anything to do without a peer.
    pub fn wakes_by_itself(&self) -> bool {
        self.resting.timer_ns.is_some() || self.resting.alarm_ms.is_some()
    }

    /// How far the program's own time has come.
    pub fn uptime_ns(&self, clock: Duration) -> u64 {
        let slept = clock.saturating_sub(Duration::from_millis(self.since_ms));
        self.resting.uptime_ns.saturating_add(u64::try_from(slept.as_nanos()).unwrap_or(u64::MAX))
    }
}

/// The clock that long sleepers' timers go by: the cluster's, and the time which that has lost between leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SleepClock {
    /// Only a [reading](driftwood_protocol::long_sleep::SleepTime) with this tag may set it forward.
    pub tag: u64,
    pub lead_ms: u64,
}
