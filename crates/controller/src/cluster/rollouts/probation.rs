//! How far new code has proved itself, and so how many programs may be risked on it.
//!
//! New code has no network on its trial, so it most likely fails just after it has taken over. Each program is
//! therefore on probation for a while, and no more are at risk than have passed it, or than may fail.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::ProgramId;

/// A rollout stops after this many programs in a row have failed.
pub const FAILURES_MAX: usize = 3;
/// Probation lasts for this many looks after the last that found the new code's first calls unanswered...
const CALM_LOOKS: u32 = 2;
/// ...but not for longer than this.
const PROBATION_MAX: Duration = Duration::from_secs(60);
/// A program that has made no call lets no other be risked until the new code has run for this long somewhere.
const FIRST_CALL_WITHIN: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// This bounds the leader's work in a tick.
pub const AT_RISK_MAX: usize = 2_048;

#[derive(Default)]
pub struct Probations {
    watched: BTreeMap<ProgramId, Watch>,
    passed: usize,
    failures_in_a_row: usize,
    /// Whether any program has ended on the new code.
    has_lost_one: bool,
    first_began_at: Option<Duration>,
}

struct Watch {
    ends_at: Duration,
    look_at: Duration,
    /// The keys of the first calls that any look has found.
    first_calls: BTreeSet<String>,
    calm_looks: u32,
    /// Until when to wait for those, if other programs' fate depends on it.
    first_call_by: Duration,
}

impl Watch {
    fn is_over(&self, now: Duration) -> bool {
        let may_yet_call = self.first_calls.is_empty() && now < self.first_call_by;
        self.calm_looks >= CALM_LOOKS && !may_yet_call || now >= self.ends_at
    }
}

impl Probations {
    pub fn len(&self) -> usize {
        self.watched.len()
    }

    pub fn has_failed_in_a_row(&self) -> bool {
        self.failures_in_a_row >= FAILURES_MAX
    }

    pub fn has_only_failed(&self) -> bool {
        self.has_lost_one && self.passed == 0
    }

    /// How many programs may be in an upgrade or on probation.
    pub fn may_risk(&self) -> usize {
        match self.has_failed_in_a_row() {
            true => 0,
            false => self.passed.clamp(FAILURES_MAX, AT_RISK_MAX) - self.failures_in_a_row,
        }
    }

    /// The program has just begun to run the new code.
    pub fn begin(&mut self, id: ProgramId, do_others_wait: bool, now: Duration) {
        let since = *self.first_began_at.get_or_insert(now);
        let watch = Watch {
            ends_at: now + PROBATION_MAX,
            look_at: now + LOOK_EVERY,
            first_calls: BTreeSet::new(),
            calm_looks: 0,
            first_call_by: if do_others_wait { since + FIRST_CALL_WITHIN } else { now },
        };
        self.watched.insert(id, watch);
    }

    /// Lets those pass whose time is up, and returns those whose calls are to be listed.
    pub fn poll_looks(&mut self, now: Duration) -> Vec<ProgramId> {
        let passed = self.watched.extract_if(.., |_, it| it.is_over(now)).count();
        if passed > 0 && !self.has_failed_in_a_row() {
            (self.passed, self.failures_in_a_row) = (self.passed + passed, 0);
        }
        let due = self.watched.iter_mut().filter(|(_, it)| it.look_at <= now);
        Vec::from_iter(due.map(|(id, it)| {
            it.look_at = now + LOOK_EVERY;
            *id
        }))
    }

    /// These are the keys of the calls that the program has under way.
    pub fn handle_look(&mut self, id: ProgramId, calls: BTreeSet<String>) {
        let Some(watch) = self.watched.get_mut(&id) else { return };
        if watch.first_calls.is_empty() {
            watch.first_calls.clone_from(&calls);
        }
        let is_calm = calls.is_disjoint(&watch.first_calls);
        watch.calm_looks = if is_calm { watch.calm_looks + 1 } else { 0 };
    }

    /// The old code or the new would not do its part.
    pub fn handle_refusal(&mut self) {
        self.failures_in_a_row += 1;
    }

    /// A program has ended in its upgrade, or on probation.
    pub fn handle_loss(&mut self) {
        (self.has_lost_one, self.failures_in_a_row) = (true, self.failures_in_a_row + 1);
    }

    /// Returns whether the program was on probation.
    pub fn forget(&mut self, id: ProgramId) -> bool {
        self.watched.remove(&id).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks once a second, and returns after how many looks the program has passed.
    fn looks_to_pass(do_others_wait: bool, calls: &[&str]) -> u64 {
        let (mut probations, id) = (Probations::default(), ProgramId(1));
        probations.begin(id, do_others_wait, Duration::ZERO);
        let mut calls = calls.iter();
        let has_passed = |&second: &u64| {
            assert_eq!(probations.poll_looks(Duration::from_secs(second)), [id]);
            let call = calls.next().filter(|it| !it.is_empty()).map(|it| (*it).to_owned());
            probations.handle_look(id, call.into_iter().collect());
            probations.poll_looks(Duration::from_secs(second));
            probations.len() == 0
        };
        (1..15).find(has_passed).unwrap_or(15)
    }

    #[test]
    fn probation_waits_for_a_first_call_that_begins_after_the_first_look() {
        assert_eq!(looks_to_pass(false, &["", "first", "first", "second"]), 5);
    }

    #[test]
    fn a_program_that_has_made_no_call_passes_only_once_the_new_code_has_had_time_for_one() {
        assert_eq!([looks_to_pass(false, &[]), looks_to_pass(true, &[])], [2, 15]);
        assert_eq!(looks_to_pass(true, &["", "", "", "first"]), 6);
    }
}
