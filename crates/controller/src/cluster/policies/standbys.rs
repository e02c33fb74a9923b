//! Gives each program a standby in another zone, or else another rack, which keeps its checkpoint on disk
//! and its drafts in memory. A failover then reads local disks instead of flooding the store.
//!
//! A download can take minutes when there are many. So a standby that has its layers is replaced by a
//! better placed one only once that *candidate* has them too. A standby with a backlog of
//! downloads that is long, or that lasts, is raced by candidates that have none. Executors do not say
//! how much room they have, so a candidate that fails makes way for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Executor, Fitness, Fleet, Program};
use crate::cluster::placer::{Duty, Needs, Spread, Wish};

/// A new standby means a download, so they are chosen at a bounded rate.
const REQUESTED_PER_TICK: usize = 32;
const UNREQUESTED_PER_TICK: usize = 4;
const CANDIDACIES_PER_EXECUTOR_MAX: usize = 2;
/// A backlog of no more than this is left alone...
const BACKLOG_SLACK: usize = 2;
/// ...for this long. A standby that has no room would never catch up.
const BACKLOG_AGE_MAX: Duration = Duration::from_secs(60);
/// A candidate finds out that it has no room only by downloading, so it is rarely asked again.
const CANDIDACY_RETRY: Duration = Duration::from_secs(600);
/// Downloads must not compete with a failover.
const HOLD_OFF: Duration = Duration::from_secs(2);

/// Whose standby to look at next.
#[derive(Default)]
pub struct Standbys {
    requested: BTreeSet<ProgramId>,
    /// A slow round of all programs notices executors and racks that have joined.
    cursor: ProgramId,
    not_before: Duration,
    /// Who has failed to get a program's checkpoint as a candidate, and when it may be asked again.
    failed_candidacies: BTreeMap<(ProgramId, Boot), Duration>,
}

/// What to do with the executor that the placer finds best.
pub enum Change {
    Appoint,
    /// Have it download the layers first.
    Nominate,
}

impl Standbys {
    pub fn request(&mut self, id: ProgramId) {
        self.requested.insert(id);
    }

    pub fn handle_failover(&mut self, now: Duration) {
        self.not_before = now + HOLD_OFF;
    }

    pub fn handle_failed_candidacy(&mut self, id: ProgramId, candidate: Boot, now: Duration) {
        self.failed_candidacies.retain(|_, retry_at| now < *retry_at);
        self.failed_candidacies.insert((id, candidate), now + CANDIDACY_RETRY);
    }

    /// The programs to look at in this tick.
    pub fn poll_due(&mut self, fleet: &Fleet, now: Duration) -> Vec<ProgramId> {
        if now < self.not_before {
            return Vec::new();
        }
        if self.requested.is_empty() {
            let behind = fleet.executors().values().filter(|it| it.backlog().len() > BACKLOG_SLACK);
            // Downloads are made in order, so the last has furthest to go.
            let last = |it: &Executor| {
                fleet
                    .each(it.backlog().iter().rev())
                    .find(|it| it.candidate.is_none())
                    .map(Program::id)
            };
            self.requested.extend(behind.filter_map(last));
        }
        let requested = std::iter::from_fn(|| self.requested.pop_first());
        let mut due = Vec::from_iter(requested.take(REQUESTED_PER_TICK));
        for _ in 0..UNREQUESTED_PER_TICK {
            let next = fleet.programs().range((Excluded(self.cursor), Unbounded)).next();
            self.cursor = next.map(|(&id, _)| id).unwrap_or_default();
            due.push(self.cursor);
        }
        due
    }

    pub fn wish(&self, program: &Program, fleet: &Fleet, now: Duration) -> Option<Wish> {
        let mut needs = Needs::at_worst(Fitness::LacksMetadata);
        // Any standby is better than none. But one without a cache would have the copies on disk deleted.
        if let Some(incumbent) = fleet.standby_of(program) {
            needs.cache = incumbent.vitals.has_cache || program.standby_cold_since.is_some();
            let id = program.id();
            let failed = self.failed_candidacies.range((id, Boot(0))..=(id, Boot(u64::MAX)));
            needs.not = failed.filter(|(_, at)| now < **at).map(|((_, boot), _)| *boot).collect();
        }
        program.wants_standby().then(|| Wish::new(program, Duty::StandBy, needs))
    }
}

/// Whether `best` is so much better than the program's standby that a change is worth its download.
pub fn change(program: &Program, best: &Executor, fleet: &Fleet, now: Duration) -> Option<Change> {
    let Some(incumbent) = fleet.standby_of(program) else { return Some(Change::Appoint) };
    let [old, new] = [incumbent, best].map(|it| Spread::of(it, program, fleet, now));
    let is_as_well_placed = new.nearness == old.nearness && !new.is_one_too_many;
    // Shares do not count the changes that are under way, so two at once could overshoot.
    let is_fairer = new.share + 1 < old.share
        && !best.was_relieved(now)
        && fleet.owner_of(program).is_none_or(|owner| owner.changing_standby().is_empty());
    let is_better = new.nearness < old.nearness || (is_as_well_placed && is_fairer);
    let is_behind = program.standby_cold_since.is_some_and(|since| {
        now >= since + BACKLOG_AGE_MAX || incumbent.backlog().len() > BACKLOG_SLACK
    });
    if is_better && (!program.has_layers() || program.standby_cold_since.is_some()) {
        return Some(Change::Appoint);
    }
    // A candidate must have no more urgent downloads to make.
    let may_nominate = program.candidate.is_none()
        && best.candidacies().len() < CANDIDACIES_PER_EXECUTOR_MAX
        && best.backlog().is_empty();
    (may_nominate && (is_better || (is_as_well_placed && is_behind))).then_some(Change::Nominate)
}
