//! How many restores an executor may have under way, so that it is given only what it can finish soon.
//!
//! A restore with no copy at hand may take milliseconds, or seconds of a core, and no record says which. So an
//! executor begins with a few, and earns more with each that it finishes quickly. A standby needs no turn, since
//! owners keep what it has to replay short. See `journal/pacing-restores.md`.

use std::time::Duration;

use driftwood_protocol::sabotage::Safeguard;

use super::room::Arrivals;
use super::{CRITICAL_PERCENT, Executor, SHED_PERCENT};

/// Each may have 4 s of running to replay.
const FIRST_PER_CORE: usize = 2;
/// Even on one core, some compute while others wait for the store.
const FIRST_MIN: usize = 3;
const EARNED_PER_CORE_MAX: usize = 64;
/// One that took less makes way for three. One that took more makes way for none, if any were earned.
const QUICK: Duration = Duration::from_secs(2);
/// The next programs may be of another kind.
const EARNINGS_LAST: Duration = Duration::from_secs(5);
/// Restores that hang, or are huge, must not keep all others waiting. So it gets one more this often in any case.
const ONE_MORE_EVERY: Duration = Duration::from_secs(4);
/// By then most of the memory of a program that has gone live is loaded, measured and reported.
const MEASURED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct RestorePace {
    earned: usize,
    /// How many programs it may own, while other executors are expected back.
    share: Option<usize>,
    /// When it was last given a restore, and when it last finished one.
    given_at: Duration,
    finished_at: Duration,
    /// The memory of those that have just finished.
    unmeasured: Arrivals,
}

impl Executor {
    /// Whether it could soon finish one more restore of a program that it has no copy of.
    pub fn has_time_to_restore(&self, now: Duration) -> bool {
        // Any program of which a new leader has heard nothing may be one.
        let under_way = self.restores().len() + self.unreported().len();
        under_way < self.first_restores() + self.pace.earned
            && self.pace.share.is_none_or(|most| self.owned().len() < most)
            || now >= self.pace.given_at + ONE_MORE_EVERY
            || Safeguard::RestorePace.is_disabled()
    }

    /// Whether it has so many that another executor could do some sooner, even from the beginning.
    pub fn has_too_many_restores(&self) -> bool {
        self.restores().len() > 2 * self.first_restores() && !Safeguard::RestorePace.is_disabled()
    }

    fn first_restores(&self) -> usize {
        (FIRST_PER_CORE * self.cores()).max(FIRST_MIN)
    }

    /// Whether its restores wait for the store, while it has the files of programs that wait in line. Those need no turn.
    pub fn waits_for_store_with_files(&self) -> bool {
        self.vitals.store_down && self.first_in_line_with_files().is_some()
    }

    /// Whether a program of so many `bytes` would not have to be stopped again at once. That is an estimate, which
    /// keeps nobody waiting for good: one program at a time needs only some room.
    pub fn has_memory_to_restore(&self, bytes: u64) -> bool {
        let memory = self.vitals.memory;
        let reserved = self.restoring_bytes().saturating_add(self.pace.unmeasured.bytes());
        let waking = self.vitals.memory_claims.waking_bytes;
        memory.percent_with(reserved.saturating_add(waking).saturating_add(bytes))
            < CRITICAL_PERCENT
            || reserved == 0 && memory.percent_with(0) < SHED_PERCENT
    }

    /// It has been given a program, or a replica of one, that it has no copy of.
    pub fn handle_restore_given(&mut self, now: Duration) {
        self.pace.given_at = now;
    }

    /// Such a program is live, after so long.
    pub fn handle_restore_finished(&mut self, took: Duration, now: Duration) {
        self.pace.finished_at = now;
        self.pace.earned = match took < QUICK && !self.is_overloaded() {
            true => (self.pace.earned + 2).min(EARNED_PER_CORE_MAX * self.cores()),
            false => self.pace.earned.saturating_sub(1),
        };
    }

    /// A program for which so many `bytes` were reserved has begun to run.
    pub fn expect_restored(&mut self, bytes: u64, now: Duration) {
        self.pace.unmeasured.expect_until(bytes, now + MEASURED_WITHIN);
    }

    /// Call it in every tick.
    pub fn review_restore_pace(&mut self, share: Option<usize>, now: Duration) {
        self.pace.share = share;
        self.pace.unmeasured.handle_tick(now);
        if self.restores().is_empty() && now >= self.pace.finished_at + EARNINGS_LAST {
            self.pace.earned = 0;
        }
    }

    /// Those that it can get. It has one until it has counted them.
    fn cores(&self) -> usize {
        let cores = self.vitals.pressure.load.supply_millicores.div_ceil(1_000);
        usize::from(u16::try_from(cores).unwrap_or(u16::MAX)).max(1)
    }
}
