//! Gives each program a standby in another rack, which keeps its checkpoint on disk and its drafts
//! in memory.
//!
//! A failover then reads local disks instead of flooding the store. Every standby reads the dead
//! executor's log, so one executor's programs share a few of them.
//!
//! A download can take minutes when there are many. So a standby that has its layers is replaced by a
//! better placed one only once that *candidate* has them too. A standby with a backlog of
//! downloads that is long, or that lasts, is raced by candidates that have none. Executors do not say
//! how much room they have, so a candidate that fails makes way for the next.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{Order, Standby};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::Executor;
use super::fleet::Program;
use crate::records::Key;

const STANDBYS_PER_EXECUTOR_MAX: usize = 12;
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
/// For this long, an executor that has fallen behind is not given its fair share back.
const RELIEVED_FOR: Duration = Duration::from_secs(600);
/// Downloads must not compete with a failover.
const HOLD_OFF: Duration = Duration::from_secs(2);

/// Whose standby to look at next.
#[derive(Default)]
pub struct Reviews {
    requested: BTreeSet<ProgramId>,
    /// A slow round of all programs notices executors and racks that have joined.
    cursor: ProgramId,
    not_before: Duration,
}

impl Reviews {
    pub fn request(&mut self, id: ProgramId) {
        self.requested.insert(id);
    }

    pub fn hold_off(&mut self, now: Duration) {
        self.not_before = now + HOLD_OFF;
    }
}

impl Cluster {
    /// The executor has gone, or has been told afresh what to keep.
    pub(super) fn forget_candidate(&mut self, boot: Boot) {
        for id in self.fleet.executors()[&boot].candidacies().clone() {
            self.program(id).candidate = None;
        }
    }

    pub(super) fn review_standbys(&mut self) {
        if self.now < self.reviews.not_before || !self.knows_node_states() {
            return;
        }
        if self.reviews.requested.is_empty() {
            let behind =
                self.fleet.executors().values().filter(|it| it.backlog().len() > BACKLOG_SLACK);
            // Downloads are made in order, so the last has furthest to go.
            let is_unraced = |id: &&ProgramId| self.fleet.programs()[id].candidate.is_none();
            self.reviews
                .requested
                .extend(behind.filter_map(|it| it.backlog().iter().rfind(is_unraced)));
        }
        for _ in 0..REQUESTED_PER_TICK {
            let Some(id) = self.reviews.requested.pop_first() else { break };
            self.review_standby(id);
        }
        for _ in 0..UNREQUESTED_PER_TICK {
            let next =
                self.fleet.programs().range((Excluded(self.reviews.cursor), Unbounded)).next();
            self.reviews.cursor = next.map(|(&id, _)| id).unwrap_or_default();
            self.review_standby(self.reviews.cursor);
        }
    }

    fn review_standby(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id).filter(|it| it.wants_standby()) else { return };
        let (boot, current) = (program.record.owner(), program.record.standby);
        let owner = boot.map(|boot| &self.fleet.executors()[&boot]);

        let share =
            |boot: &Boot| owner.and_then(|it| it.standbys().get(boot)).copied().unwrap_or(0);
        let is_near = |it: &Executor| owner.is_some_and(|owner| it.rack == owner.rack);
        let is_full = owner.is_some_and(|it| it.standbys().len() >= STANDBYS_PER_EXECUTOR_MAX);
        let was_relieved =
            |it: &Executor| it.relieved_at.is_some_and(|at| self.now < at + RELIEVED_FOR);
        let wait = |it: &Executor| it.backlog().len() + usize::from(was_relieved(it));
        // Any standby is better than none. But one without a cache would have the copies on disk deleted.
        let may_succeed = |it: &Executor, incumbent: &Executor| {
            let keeps_copies = incumbent.vitals.has_cache || incumbent.backlog().contains(&id);
            (it.vitals.has_cache || !keeps_copies)
                && it.failed_candidacies.get(&id).is_none_or(|at| self.now >= *at)
        };
        let candidates = self.fleet.executors().iter().filter(|(other, it)| {
            Some(**other) != boot
                && it.may_stand_by()
                && current.is_none_or(|current| may_succeed(it, &self.fleet.executors()[&current]))
        });
        let best = candidates.min_by_key(|(other, it)| {
            (
                is_near(it),
                is_full && share(other) == 0,
                wait(it),
                share(other),
                it.standing_by().len(),
            )
        });
        let Some((&best, executor)) = best else { return };
        let Some(current) = current else { return self.set_standby(id, Some(best)) };

        let incumbent = &self.fleet.executors()[&current];
        let cold_since = program.standby_cold_since.as_ref();
        let is_cold = cold_since.is_some();
        let is_farther = is_near(incumbent) && !is_near(executor);
        let is_as_well_placed =
            is_near(incumbent) == is_near(executor) && !(is_full && share(&best) == 0);
        let is_overdue = cold_since.is_some_and(|since| self.now >= *since + BACKLOG_AGE_MAX);
        let is_behind = is_overdue || (is_cold && incumbent.backlog().len() > BACKLOG_SLACK);
        // Shares do not count the moves that are under way, so two at once could overshoot.
        let is_moving = |it: &Executor| !it.changing_standby().is_empty();
        let is_fairer = share(&best) + 1 < share(&current)
            && !was_relieved(executor)
            && !owner.is_some_and(is_moving);
        let has_layers = !program.record.history.latest.checkpoint.layers.is_empty();
        if is_farther || (is_as_well_placed && is_fairer) {
            match has_layers && !is_cold {
                true => self.nominate(id, best),
                false => self.set_standby(id, Some(best)),
            }
        } else if is_as_well_placed && is_behind {
            self.nominate(id, best);
        }
    }

    /// Has `candidate` download the layers, unless it has more urgent downloads to make.
    fn nominate(&mut self, id: ProgramId, candidate: Boot) {
        let it = &self.fleet.executors()[&candidate];
        if self.fleet.programs()[&id].candidate.is_none()
            && it.candidacies().len() < CANDIDACIES_PER_EXECUTOR_MAX
            && it.backlog().is_empty()
        {
            self.program(id).candidate = Some(candidate);
            self.warm(id);
        }
    }

    fn dismiss_candidate(&mut self, id: ProgramId) {
        if let Some(candidate) = self.fleet.change(id, |it| it.candidate.take()).flatten() {
            self.order(candidate, Order::Warm(id, Vec::new()));
        }
    }

    pub(super) fn set_standby(&mut self, id: ProgramId, standby: Option<Boot>) {
        self.dismiss_candidate(id);
        let old = self.unlink_standby(id);
        if let Some(old) = old {
            self.order(old, Order::Warm(id, Vec::new()));
            self.discard_once_verified(old, Subject::Program(id));
        }
        if let Some(standby) = standby {
            self.link_standby(id, standby);
            self.warm(id);
        }
        if old != standby {
            // Saved so that a new leader does not shuffle the whole fleet's disks.
            self.unsaved.routinely(Key::Program(id));
            self.send_standby_address(id);
        }
    }

    pub(super) fn handle_warmed(&mut self, standby: Boot, id: ProgramId, is_warm: bool) {
        let now = self.now;
        if self.fleet.executors()[&standby].candidacies().contains(&id) {
            if !is_warm {
                let failed = &mut self.executor(standby).failed_candidacies;
                failed.retain(|_, retry_at| now < *retry_at);
                failed.insert(id, now + CANDIDACY_RETRY);
            }
            if !is_warm || !self.fleet.executors()[&standby].may_stand_by() {
                return self.dismiss_candidate(id);
            }
            self.program(id).candidate = None;
            let incumbent = self.fleet.programs()[&id].record.standby;
            if let Some(loser) =
                incumbent.filter(|it| self.fleet.executors()[it].backlog().contains(&id))
            {
                self.executor(loser).relieved_at = Some(now);
            }
            self.set_standby(id, Some(standby));
            self.program(id).standby_cold_since = None;
        } else if !is_warm && self.fleet.executors()[&standby].standing_by().contains(&id) {
            self.program(id).standby_cold_since.get_or_insert(now);
        } else if is_warm && self.fleet.executors()[&standby].backlog().contains(&id) {
            self.program(id).standby_cold_since = None;
            self.dismiss_candidate(id);
        }
    }

    /// Tells the owner where to send drafts.
    pub(super) fn send_standby_address(&mut self, id: ProgramId) {
        let record = &self.fleet.programs()[&id].record;
        let address = |boot| self.fleet.executor(boot).and_then(|it| it.vitals.address.clone());
        let Some(owner) = record.owner().filter(|&owner| address(owner).is_some()) else { return };
        let standby =
            record.standby.map(|it| address(it).map_or(Standby::Unreachable, Standby::At));
        self.order(owner, Order::Standby(id, standby.unwrap_or(Standby::Nobody)));
    }

    pub(super) fn inherit_standby(&mut self, id: ProgramId, standby: Option<Boot>) {
        let is_live = |boot: &Boot| self.boots.get(boot).is_some_and(|it| it.ended_at_ms.is_none());
        if let Some(standby) =
            standby.filter(|it| is_live(it) && self.fleet.executors().contains_key(it))
        {
            self.link_standby(id, standby);
        }
    }

    /// Called before `owner` gets the program. If it was the standby, it keeps the layers as its own.
    /// Any other standby stays, until it is reviewed.
    pub(super) fn hand_over_standby(&mut self, id: ProgramId, owner: Boot) {
        self.dismiss_candidate(id);
        if self.fleet.programs()[&id].record.standby == Some(owner) {
            self.unlink_standby(id);
        }
    }

    fn link_standby(&mut self, id: ProgramId, standby: Boot) {
        self.fleet.change(id, |program| {
            program.record.standby = Some(standby);
            program.standby_cold_since = program.has_layers().then_some(self.now);
        });
    }

    fn unlink_standby(&mut self, id: ProgramId) -> Option<Boot> {
        let mut program = self.fleet.program_mut(id)?;
        program.standby_cold_since = None;
        program.record.standby.take()
    }

    /// Tells the standby, and any candidate, which layers a failover would start from. It does not wait for them to be
    /// saved: in a large fleet, a checkpoint is often superseded before its record is committed.
    ///
    /// A next leader would start from the saved layers, or from those in the commit in flight, so the
    /// standby keeps those too until then. So it does those that only a fork names, unless they are lost.
    pub(super) fn warm(&mut self, id: ProgramId) {
        let Some(program @ Program { record, .. }) = self.fleet.program(id) else { return };
        let latest = &record.history.latest.checkpoint.layers;
        let Some(standby) = record.standby.filter(|_| !latest.is_empty()) else { return };
        let named = program.records().flat_map(|it| &it.history.latest.checkpoint.layers);
        let mut older = self.inherited_layers(id).unwrap_or_default();
        older.retain(|layer| !self.audit.is_lacked_by(standby, &Object::Layer(id, *layer)));
        older.extend(named);
        older.retain(|layer| !latest.contains(layer));
        let base_again = latest.iter().filter(|_| latest.len() == 1 && !older.is_empty());
        let order =
            Order::Warm(id, older.iter().chain(base_again).chain(latest).copied().collect());
        if let Some(candidate) = program.candidate {
            self.order(candidate, order.clone());
        }
        self.order(standby, order);
    }
}
