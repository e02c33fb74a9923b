//! How full an executor's memory may get, and what is on its way there.
//!
//! Between "short" and "to spare" lies a wide band in which an executor neither sheds programs nor is
//! sent any. So a cluster that is evenly full moves nothing.
//!
//! ```text
//!   memory   0 ─────────── 75% ──── 80% ───── 85% ───────── 95% ──── 100%
//!            takes shed programs │ no starts │ moves some off │ stops some at once
//! ```

use std::time::Duration;

pub const ROOMY_PERCENT: u64 = 75;
pub const FULL_PERCENT: u64 = 80;
pub const SHED_PERCENT: u64 = 85;
pub const CRITICAL_PERCENT: u64 = 95;

/// A restored program's memory fills over some time.
const ARRIVAL_TAKES: Duration = Duration::from_secs(10);

/// The bytes of the programs that are on their way to an executor, and when they will show in its measurements.
#[derive(Default)]
pub struct Arrivals(Vec<(Duration, u64)>);

impl Arrivals {
    pub fn expect(&mut self, bytes: u64, now: Duration) {
        self.expect_until(bytes, now + ARRIVAL_TAKES);
    }

    pub fn expect_until(&mut self, bytes: u64, until: Duration) {
        // Thousands may wake in a second, and each placement adds these up.
        match self.0.last_mut() {
            Some((at, sum)) if until < *at + ARRIVAL_TAKES / 10 => {
                *sum = sum.saturating_add(bytes);
            }
            _ => self.0.push((until, bytes)),
        }
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.0.retain(|(measured_at, _)| *measured_at > now);
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().fold(0, |sum, (_, bytes)| sum.saturating_add(*bytes))
    }
}
