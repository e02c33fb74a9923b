//! Whether an executor's machine keeps pausing it, though never for long enough to seem dead.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::timeouts::{SUSPECT_AFTER, TICK};

/// A third of its time may be lost for ever without a verdict.
const FORGIVEN_PER_TICK: Duration = Duration::from_nanos_u128(TICK.as_nanos() / 3);
/// The debt stops at so many times the limit, so it outlasts its cause by only a moment.
const DEBT_PER_LIMIT_MAX: u32 = 4;
const AVERAGED_TICKS: u32 = 20;

#[derive(Default)]
pub struct Pauses {
    reported_ms: Option<u64>,
    /// What has been reported since the last tick, and in the tick before it.
    uncounted: Duration,
    latest: Duration,
    /// The time lost, less what has been forgiven.
    debt: Duration,
    average_per_tick: Duration,
}

impl Pauses {
    pub fn handle_report(&mut self, total_ms: u64) {
        let before_ms = self.reported_ms.unwrap_or(total_ms);
        self.reported_ms = Some(total_ms.max(before_ms));
        // One long pause is the business of the timeout, and is over by now.
        let more = Duration::from_millis(total_ms.saturating_sub(before_ms));
        self.uncounted = self.uncounted.saturating_add(more).min(SUSPECT_AFTER);
    }

    /// Call it only while the executor is heard, since it may be in another pause otherwise.
    pub fn handle_tick(&mut self, since_last: Duration, limit: Duration) {
        // A leader that is late hears of several ticks' pauses at once.
        let ticks = u32::try_from(millis(since_last) / millis(TICK)).unwrap_or(u32::MAX);
        self.latest = std::mem::take(&mut self.uncounted) / ticks.max(1);
        let debt = (self.debt + self.latest).saturating_sub(FORGIVEN_PER_TICK);
        self.debt = debt.min(limit.saturating_mul(DEBT_PER_LIMIT_MAX));
        self.average_per_tick =
            (self.average_per_tick * (AVERAGED_TICKS - 1) + self.latest) / AVERAGED_TICKS;
    }

    /// Whether it has had more than one pause just now.
    pub fn are_frequent(&self) -> bool {
        self.debt >= SUSPECT_AFTER
    }

    /// Whether they add up to more than `limit`, and go on.
    pub fn exceed(&self, limit: Duration) -> bool {
        self.have_exceeded(limit) && self.latest > FORGIVEN_PER_TICK
    }

    pub fn have_exceeded(&self, limit: Duration) -> bool {
        self.debt > limit
    }

    /// Of the last second or so.
    pub fn percent(&self) -> u64 {
        millis(self.average_per_tick * 100) / millis(TICK)
    }
}
