//! Programs that an executor could not run, because of its disk, its memory, the module or a worker.
//!
//! That is evidence against machines only, and the same fault may be on all of them. So however often
//! it happens, the program does not fail: it is offered to each executor in turn, ever more slowly, and
//! `status` says why.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::wall_clock::WallClock;
use driftwood_protocol::{Boot, ProgramId};

use super::{Activity, Fleet, Program};
use crate::cluster::names::Names;

pub const BACK_OFF: Duration = Duration::from_secs(1);
const BACK_OFF_MAX: Duration = Duration::from_secs(8);
/// One or two workers may have been killed by an operator, or for a neighbour's sake.
const REPORTED_FROM: u32 = 3;
/// After so many, that the program has run between two of them no longer ends the back-off.
const FORGIVEN_MAX: u32 = 32;
/// A sleeper is taken over without being loaded, so at first its sleep shows nothing. Whatever it could
/// not be woken for comes again as soon as it has attached to its anchors.
const SLEPT_WELL_AFTER: Duration = Duration::from_secs(10);

/// Each incarnation that writes a record adds a span to each lineage, and only a checkpoint drops those.
/// From so many on, the next incarnation must wait, and the wait doubles with every so many more. A
/// thousand more would take centuries, so a program's record always fits in a commit.
const SPANS_WITHOUT_WAIT: usize = 512;
const SPANS_PER_DOUBLING: usize = 32;

/// The last time that an executor could not take or keep the program.
pub struct PlacementFailure {
    pub at: Duration,
    pub executor: Boot,
    pub text: String,
}

/// What executors have made of a program since it last stored a checkpoint or slept well.
#[derive(Default)]
pub struct GiveUps {
    /// Who has given it up. This begins afresh once everybody has.
    by: BTreeSet<Boot>,
    count: u32,
    /// How many tries have failed since it last ran for a while.
    in_a_row: u32,
    last_reason: String,
    next_try_at: Duration,
    asleep_since: Option<Duration>,
}

impl GiveUps {
    fn are_over(&self, now: Duration) -> bool {
        self.asleep_since.is_some_and(|since| now >= since + SLEPT_WELL_AFTER)
    }

    fn back_off(&mut self, now: Duration) {
        self.next_try_at = now + BACK_OFF_MAX.min(BACK_OFF * self.in_a_row);
        self.in_a_row = self.in_a_row.saturating_add(1);
    }
}

impl Program {
    pub fn has_just_failed(&self, now: Duration) -> bool {
        self.placement_failure.as_ref().is_some_and(|it| now < it.at + BACK_OFF)
    }

    pub fn failed_on(&self) -> Option<Boot> {
        self.placement_failure.as_ref().map(|it| it.executor)
    }

    /// Whether it runs, and did not fail just before.
    pub fn has_run(&self, now: Duration) -> bool {
        self.activity == Activity::Running && !self.has_just_failed(now)
    }

    /// Counts a try that has failed in a way that somebody else reports.
    pub fn back_off(&mut self, now: Duration) {
        self.give_ups.get_or_insert_default().back_off(now);
    }

    /// Called whenever its activity may change.
    pub fn note_sleep(&mut self, is_asleep: bool, now: Duration) {
        self.give_ups.take_if(|it| it.are_over(now));
        if let Some(it) = &mut self.give_ups {
            it.asleep_since = is_asleep.then(|| it.asleep_since.unwrap_or(now));
        }
    }

    /// Lets those that have given it up have it again.
    pub fn forget_who_gave_up(&mut self) {
        self.give_ups.iter_mut().for_each(|it| it.by.clear());
    }

    pub fn was_given_up_by(&self, executor: Boot) -> bool {
        self.give_ups.as_ref().is_some_and(|it| it.by.contains(&executor))
    }

    /// Why it was last given up, if that keeps happening.
    pub fn why_given_up(&self, now: Duration) -> Option<&str> {
        let give_ups = self.give_ups.as_ref().filter(|it| !it.are_over(now))?;
        (give_ups.count >= REPORTED_FROM).then_some(&give_ups.last_reason)
    }

    /// The earliest time for its next incarnation.
    pub fn next_try_at(&self, wall: &WallClock, now: Duration) -> Duration {
        let after_give_up = self.give_ups.as_ref().map(|it| it.next_try_at);
        after_give_up.max(self.next_span_at(wall, now)).unwrap_or_default()
    }

    /// It follows from the record alone, so it holds for every leader and every way to lose an owner.
    fn next_span_at(&self, wall: &WallClock, now: Duration) -> Option<Duration> {
        let excess = self.record.history.spans().count().checked_sub(SPANS_WITHOUT_WAIT)?;
        let wait = BACK_OFF_MAX * (1 << (excess / SPANS_PER_DOUBLING).min(31));
        Some(wall.moment_of(self.record.past.last()?.ended_at_ms, now) + wait)
    }
}

impl Fleet {
    pub fn handle_given_up(&mut self, id: ProgramId, failure: PlacementFailure, had_run: bool) {
        let Some(give_ups) = self.change(id, |program| program.give_ups.take()) else { return };
        let mut give_ups = give_ups.unwrap_or_default();
        if had_run && give_ups.count < FORGIVEN_MAX {
            give_ups.in_a_row = 0;
        }
        give_ups.back_off(failure.at);
        give_ups.by.insert(failure.executor);
        if self.executors.values().all(|it| !it.is_eligible() || give_ups.by.contains(&it.boot)) {
            give_ups.by.clear();
        }
        (give_ups.count, give_ups.last_reason) =
            (give_ups.count.saturating_add(1), failure.text.clone());
        self.change(id, |it| (it.give_ups, it.placement_failure) = (Some(give_ups), Some(failure)));
    }

    pub fn give_up_problem(&self, now: Duration) -> Option<String> {
        let programs = self.troubled();
        let mut given_up = programs.filter_map(|it| Some((&it.spec.name, it.why_given_up(now)?)));
        let (name, why) = given_up.next()?;
        let others = Names::from_iter(given_up.map(|(name, _)| name)).list();
        Some(format!(
            "{name} keeps losing its worker or failing to get one, and last {why}; see that \
             executor's log, or `driftwood stop --force {name}`{}",
            others.map(|names| format!("; the same goes for {names}")).unwrap_or_default()
        ))
    }

    pub fn long_history_problem(&self, now: Duration) -> Option<String> {
        let unassigned = self.each(self.unassigned());
        let mut waiting = unassigned.filter_map(|it| {
            Some((&it.spec.name, it.next_span_at(&self.wall, now)?.checked_sub(now)?))
        });
        let (name, wait) = waiting.next()?;
        let others = Names::from_iter(waiting.map(|(name, _)| name)).list();
        Some(format!(
            "{name} has been restored hundreds of times without reaching a checkpoint, so its next \
             try waits for {} s; see `driftwood events`{}",
            wait.as_secs(),
            others.map(|names| format!("; the same goes for {names}")).unwrap_or_default()
        ))
    }
}
