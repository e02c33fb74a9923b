//! Whether an executor is short of memory or CPU, and whether it has any to spare.
//!
//! Between "short" and "to spare" lies a wide band in which an executor neither sheds programs nor is
//! sent any. So a cluster that is evenly overloaded moves nothing.
//!
//! ```text
//!   memory   0 ─────────── 75% ──── 80% ───── 85% ───────── 95% ──── 100%
//!            takes shed programs │ no starts │ moves some off │ stops some at once
//! ```

use std::time::Duration;

use driftwood_protocol::control::Vitals;
use driftwood_protocol::timeouts::{OVERLOADED_LAG, TICK};

use crate::cluster::consecutive_ticks;

pub const ROOMY_PERCENT: u64 = 75;
pub const FULL_PERCENT: u64 = 80;
pub const SHED_PERCENT: u64 = 85;
pub const CRITICAL_PERCENT: u64 = 95;

/// Users of a busy executor were seen to stall if it lost over 15% of its time, and hardly ever under 5%.
const PAUSED_HIGH_PERCENT: u64 = 10;
const PAUSED_LOW_PERCENT: u64 = 5;
/// Outlasts the rush after a failover, which moves would only lengthen.
const EVIDENCE: Duration = Duration::from_secs(5);
/// For this long after an executor has shed a program, it is not filled up again for evenness.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// A restored program's memory fills over some time.
const ARRIVAL_TAKES: Duration = Duration::from_secs(10);

/// One executor's.
#[derive(Default)]
pub struct Strain {
    lag: Evidence,
    pauses: Evidence,
    /// The same, even while it keeps up.
    all_pauses: Evidence,
    /// For how many ticks it has had CPU to spare.
    calm_ticks: u32,
    /// An earlier boot was evicted for being slow, not long ago.
    pub was_slow: bool,
    pub shed_at: Option<Duration>,
    /// The programs that are on their way here, and when they will show in its measurements.
    arriving: Vec<(Duration, u64)>,
}

/// Ticks with a high reading less those without, so that one good second does not undo nine bad ones.
#[derive(Default)]
struct Evidence(Duration);

impl Evidence {
    fn handle_tick(&mut self, is_high: bool) {
        self.0 = if is_high { (self.0 + TICK).min(EVIDENCE) } else { self.0.saturating_sub(TICK) };
    }

    fn is_enough(&self) -> bool {
        self.0 == EVIDENCE
    }
}

impl Strain {
    pub fn handle_tick(&mut self, vitals: &Vitals, paused_percent: u64, now: Duration) {
        let lag = Duration::from_micros(vitals.lag_us);
        self.lag.handle_tick(lag >= OVERLOADED_LAG);
        // An executor that keeps up has no need of the time that it loses.
        let keeps_up = lag < OVERLOADED_LAG / 4;
        self.pauses.handle_tick(paused_percent >= PAUSED_HIGH_PERCENT && !keeps_up);
        self.all_pauses.handle_tick(paused_percent >= PAUSED_HIGH_PERCENT);
        let is_calm = keeps_up && paused_percent < PAUSED_LOW_PERCENT;
        self.calm_ticks = consecutive_ticks(self.calm_ticks, is_calm);
        self.arriving.retain(|(measured_at, _)| *measured_at > now);
    }

    pub fn is_short_of_cpu(&self) -> bool {
        self.lag.is_enough() || self.pauses.is_enough()
    }

    /// Whether it has been short of CPU lately, if only for a moment.
    pub fn is_lagging(&self) -> bool {
        self.was_slow || !(self.lag.0.is_zero() && self.pauses.0.is_zero())
    }

    /// One that keeps losing time may get by, and still has nothing left for the rush of a failover.
    pub fn is_poor_heir(&self) -> bool {
        self.is_lagging() || self.all_pauses.0 >= EVIDENCE / 2
    }

    pub fn has_cpu_to_spare(&self) -> bool {
        TICK * self.calm_ticks >= EVIDENCE
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        self.was_slow || self.shed_at.is_some_and(|at| now < at + REMEMBERED_FOR)
    }

    pub fn expect_arrival(&mut self, bytes: u64, now: Duration) {
        // Thousands may wake in a second, and each placement adds these up.
        match self.arriving.last_mut() {
            Some((at, sum)) if now + ARRIVAL_TAKES < *at + ARRIVAL_TAKES / 10 => {
                *sum = sum.saturating_add(bytes);
            }
            _ => self.arriving.push((now + ARRIVAL_TAKES, bytes)),
        }
    }

    pub fn arriving_bytes(&self) -> u64 {
        self.arriving.iter().fold(0, |sum, (_, bytes)| sum.saturating_add(*bytes))
    }
}
