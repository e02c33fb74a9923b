//! The one way in which an owner is told to let a program go, whether for a move, a drain, new limits or memory.
//!
//! A running program's memory may be its last good copy, so the order waits for [proof](super::pending_release)
//! that it is not. Without one, the release is called off and the program runs on.

use driftwood_protocol::audit::{Condition, Findings};
use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Activity, PlacementFailure, Program};
use super::pending_release::{LACKS_RECORDS, PendingRelease, Step};
use crate::view::Ending;

impl Cluster {
    /// The first reason stands.
    pub(super) fn order_release(&mut self, id: ProgramId, why: Ending) {
        if self.fleet.program(id).is_some_and(|it| it.releasing.is_none()) {
            self.note_reading_of_log(id);
        }
        self.release_once_proved(id, why, true);
    }

    /// Somebody is about to read the program's log, as far as that is known to be durable.
    pub(super) fn note_reading_of_log(&mut self, id: ProgramId) {
        let owner = self.fleet.program(id).and_then(|it| self.fleet.owner_of(it));
        let durable = owner.map(|it| it.vitals.durable).unwrap_or_default();
        self.fleet.change(id, |program| program.read_until = durable);
    }

    /// The owner reads the rest of what the next one will need.
    pub(super) fn release_order(&self, program: &Program, incarnation: Incarnation) -> Order {
        let watermark = self.fleet.owner_of(program).map(|it| it.vitals.watermarks.latest);
        let needed_from =
            program.record.history.latest.open_span().map(|it| it.from).max(watermark);
        Order::Release(incarnation, program.read_until.max(needed_from.unwrap_or_default()))
    }

    pub(super) fn handle_not_released(&mut self, owner: Boot, incarnation: Incarnation) {
        let program = self.fleet.program(incarnation.program);
        if self.fleet.is_current(owner, incarnation)
            && program.is_some_and(|it| self.has_ordered_release(it))
        {
            self.refuse_release(incarnation.program, owner, LACKS_RECORDS);
        }
    }

    /// The same for a program whose replica has replayed the journal, and so has proved that.
    pub(super) fn order_release_to_replica(&mut self, id: ProgramId, why: Ending) {
        self.release_once_proved(id, why, false);
    }

    fn release_once_proved(&mut self, id: ProgramId, why: Ending, reads_journal: bool) {
        let Some(program) = self.fleet.program(id).filter(|it| it.releasing.is_none()) else {
            return;
        };
        // One that must free its memory goes even if it has nowhere to go.
        let commit = program.shed_bytes.map_or_else(|| self.unsaved.confirm_leadership(), |_| 0);
        self.pending_releases
            .insert(id, PendingRelease::new(program, &self.fleet, commit, reads_journal, self.now));
        self.fleet.change(id, |program| program.releasing = Some(why));
        self.advance_release(id);
    }

    /// Whether its owner has been sent `Release`, which only the owner can call off.
    pub(super) fn has_ordered_release(&self, program: &Program) -> bool {
        program.releasing.is_some() && !self.pending_releases.contains_key(&program.id())
    }

    pub(super) fn advance_releases(&mut self) {
        for id in Vec::from_iter(self.pending_releases.keys().copied()) {
            self.advance_release(id);
        }
    }

    pub(super) fn handle_findings_for_release(&mut self, findings: &Findings) {
        let asker = self.pending_releases.iter_mut().find(|(_, it)| it.has_asked(findings.ticket));
        let Some((&id, pending)) = asker else { return };
        pending.handle_findings(findings);
        self.note_damage_in(findings);
        self.advance_release(id);
    }

    pub(super) fn note_damage_in(&mut self, findings: &Findings) {
        for (object, _) in findings.conditions.iter().filter(|it| it.1 == Condition::Damaged) {
            self.handle_damaged(object.clone());
        }
    }

    fn advance_release(&mut self, id: ProgramId) {
        let Some(mut pending) = self.pending_releases.remove(&id) else { return };
        let program = self.fleet.program(id).filter(|it| it.record.epoch == pending.epoch);
        let Some((program, owner)) = program.and_then(|it| Some((it, it.record.owner()?))) else {
            return;
        };
        let step = match program.activity {
            // The search begins afterwards, so that its proof is fresh.
            _ if !self.unsaved.has_committed(pending.commit) => {
                pending = PendingRelease::new(
                    program,
                    &self.fleet,
                    pending.commit,
                    pending.reads_journal,
                    self.now,
                );
                Step::Wait
            }
            // It has no memory to lose.
            Activity::Sleeping | Activity::NotLive => Step::Proved,
            Activity::Running | Activity::Unknown => {
                pending.poll(program, &self.fleet, &mut self.audit, self.now)
            }
        };
        match step {
            Step::Proved => {
                return self.order(owner, self.release_order(program, program.incarnation()));
            }
            Step::Refuse(why) => return self.refuse_release(id, owner, why),
            Step::Ask(executor, check) => self.order(executor, Order::Check(check)),
            Step::Wait => {}
        }
        self.pending_releases.insert(id, pending);
    }

    /// Without its replica, the program can be given the checkpoint that replaces a damaged one.
    fn refuse_release(&mut self, id: ProgramId, owner: Boot, why: &str) {
        let text = format!("its memory may be its last good copy, since {why}");
        let failure = PlacementFailure { at: self.now, executor: owner, text };
        self.record_event_of(id, format!("stays where it is: {}", failure.text));
        self.fleet.change(id, |program| {
            if program.releasing.take() == Some(Ending::Upgraded) {
                program.upgrade = None;
            }
            (program.shed_bytes, program.placement_failure) = (None, Some(failure));
        });
        self.abandon_replica(id);
        self.progressed = true;
    }

    /// A move whose replica has gone has nowhere to release the program to.
    pub(super) fn call_off_pending_release(&mut self, id: ProgramId, why: Ending) {
        if self.fleet.program(id).is_some_and(|it| it.releasing == Some(why))
            && self.pending_releases.remove(&id).is_some()
        {
            self.fleet.change(id, |program| program.releasing = None);
        }
    }
}
