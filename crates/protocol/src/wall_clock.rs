//! How a node's wall clock, which may be set at any moment, stands to its steady clock, which never jumps.
//!
//! Dates, such as an expiry or an alarm, go by the first. Timeouts go by the second, whose time is called `now`.

use std::time::Duration;

use crate::control::millis;

/// Two clocks cannot be read at the same instant, so a smaller difference is ignored.
const NOISE_MS_MAX: u64 = 10;
/// A smaller correction is followed, but does not count as a step.
const STEP_MS_MIN: u64 = 1_000;

/// Its owner keeps it [current](Self::handle_reading).
#[derive(Clone, Copy, Debug, Default)]
pub struct WallClock {
    lead_ms: i64,
    /// Since when dates have kept pace with the steady clock.
    even_since: Duration,
}

impl WallClock {
    /// Returns by how many milliseconds the wall clock was set forward or back, if it was.
    ///
    /// Read `wall` before `now`. A pause between the two then makes no date come early.
    pub fn handle_reading(&mut self, wall: Duration, now: Duration) -> Option<i64> {
        let step_ms = millis(wall).cast_signed() - millis(now).cast_signed() - self.lead_ms;
        if step_ms.unsigned_abs() > NOISE_MS_MAX {
            self.lead_ms += step_ms;
        }
        (step_ms.unsigned_abs() >= STEP_MS_MIN).then(|| {
            self.even_since = now;
            step_ms
        })
    }

    /// The dates so far were written by another machine's clock.
    pub fn handle_takeover(&mut self, now: Duration) {
        self.even_since = now;
    }

    /// The date, in milliseconds since 1970.
    pub fn date_ms(&self, now: Duration) -> u64 {
        millis(now).saturating_add_signed(self.lead_ms)
    }

    /// Whether `wait` has passed since a date. A step proves nothing, so after one the whole wait begins
    /// again. Whatever is deleted by its date must ask this.
    pub fn has_passed(&self, wait: Duration, since_ms: u64, now: Duration) -> bool {
        since_ms.saturating_add(millis(wait)) <= self.date_ms(now) && self.even_since + wait <= now
    }

    /// When something happened, by the steady clock. A date that is yet to come is from before the last step.
    pub fn moment_of(&self, past_ms: u64, now: Duration) -> Duration {
        match past_ms < self.date_ms(now) + STEP_MS_MIN {
            true => Duration::from_millis(past_ms.saturating_add_signed(-self.lead_ms)),
            false => self.even_since,
        }
    }
}
