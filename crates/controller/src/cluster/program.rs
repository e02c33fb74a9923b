//! A program's life: owned by one executor after another, until it ends.

use std::ops::Range;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{Assignment, Order, Outcome, Status};
use driftwood_protocol::{Boot, History, Lineage, ModuleHash, Position, ProgramId};

use super::fleet::{Activity, Deferred, Program, ProgramMut};
use super::{Cluster, count_down};
use crate::records::{Key, ProgramRecord};
use crate::view::{Ending, PastIncarnation};

const PAST_INCARNATIONS_MAX: usize = 8;
/// Only a checkpoint undoes splits, and there is none while the store is down.
const SPANS_TO_SPLIT_MAX: usize = 128;

impl Cluster {
    /// For ids from the indexes, which hold only programs that exist.
    pub(super) fn program(&mut self, id: ProgramId) -> ProgramMut<'_> {
        self.fleet.program_mut(id).expect("an index named a program that is gone")
    }

    pub(super) fn add_program(&mut self, mut program: Program) {
        let id = program.spec.id;
        if program.needs_module() {
            self.use_module(&program.spec.module);
        }
        self.forks.add(id, &program.record);
        if let Some(of) = &program.record.child_of {
            self.families.handle_parent(id, of.clone());
        }
        if program.record.is_dismissed {
            self.families.handle_dismissal(id);
        }
        let is_unassigned = program.record.owner().is_none() && program.record.outcome.is_none();
        program.needs_owner_at = is_unassigned.then_some(self.now);
        let standby = program.record.standby.take();
        self.fleet.add_program(program);
        self.inherit_standby(id, standby);
    }

    /// Opens the next epoch on `owner`.
    pub(super) fn begin_incarnation(&mut self, id: ProgramId, owner: Boot) {
        let from = self.fleet.executors()[&owner].vitals.durable;
        self.hand_over_replica(id, owner);
        self.hand_over_standby(id, owner);
        let shed_bytes = self.fleet.change(id, |program| {
            (program.assigned_at, program.needs_owner_at) = (self.now, None);
            program.record.epoch = program.record.epoch.next();
            program.record.history.open(program.record.epoch, owner, from);
            program.shed_bytes.take()
        });
        if let Some(bytes) = shed_bytes.flatten() {
            self.expect_arrival(owner, bytes);
        }
        self.unsaved.urgently(Key::Program(id));
    }

    /// Closes the open span. `kept` comes from a seal, or from the durable position in the owner's
    /// final status.
    pub(super) fn end_incarnation(&mut self, id: ProgramId, kept: Range<Position>, ending: Ending) {
        let owner =
            self.fleet.programs()[&id].record.owner().expect("only an owner ends an incarnation");
        let (ended_at_ms, executor) = (self.now_ms(), &self.fleet.executors()[&owner]);
        let (name, watermarks) = (executor.name.clone(), executor.vitals.watermarks);
        self.stalls.remove(&id);
        self.settle_upgrade(id, owner);
        self.note_sleep(id, false);

        self.unsaved.urgently(Key::Program(id));
        let program = &mut *self.program(id);
        program.pause_replica();
        program.activity = Activity::NotLive;
        (program.recovery, program.slow_replay, program.releasing) = (None, None, None);
        program.deferred = Deferred::default();
        let ProgramRecord { epoch, history, past, .. } = &mut program.record;
        history.close(kept, watermarks);
        if std::mem::take(&mut program.wrote_nothing) {
            history.drop_empty_span(*epoch);
        }
        past.push(PastIncarnation { epoch: *epoch, executor: name, ended_at_ms, ending });
        past.drain(..past.len().saturating_sub(PAST_INCARNATIONS_MAX));
    }

    /// Ends a program that has no owner.
    pub(super) fn end_program(&mut self, id: ProgramId, mut outcome: Outcome) {
        self.abandon_replica(id);
        outcome.clip();
        let first_line = |text: &str| text.lines().next().unwrap_or_default().to_owned();
        let text = match &outcome {
            Outcome::Exited(code) => format!("exited with code {code}"),
            Outcome::Stopped => "was stopped".to_owned(),
            Outcome::Failed(text) => format!("failed: {}", first_line(text)),
            Outcome::Diverged(text) => format!("diverged: {}", first_line(text)),
        };
        let mut program = self.program(id);
        (program.record.outcome, program.record.stopping) = (Some(outcome), false);
        (program.failover, program.placement_failure, program.give_ups) = (None, None, None);
        program.needs_owner_at = None;
        let (spec, is_over) = (program.spec.clone(), !program.needs_module());
        if is_over {
            program.record.history = History::default();
        }
        drop(program);
        if is_over {
            self.release_module(&spec.module);
        }
        if !self.fleet.programs()[&id].wants_standby() {
            self.set_standby(id, None);
        }
        self.reviews.request(id);
        self.record_event(spec.name.clone(), text);
        self.unsaved.urgently(Key::Program(id));
    }

    pub(super) fn assignment(&self, program: &Program, record: &ProgramRecord) -> Assignment {
        let (spec, history) = (program.spec.clone(), record.history.clone());
        Assignment { permit: self.permit(spec.id, record), spec, epoch: record.epoch, history }
    }

    /// The program as decided, with a history that ends at the last position known to be durable.
    pub(super) fn durable_past(&self, program: &Program) -> Assignment {
        let mut past = self.assignment(program, &program.record);
        if let Some(owner) = program.record.owner() {
            let vitals = &self.fleet.executors()[&owner].vitals;
            past.history.close(Position(0)..vitals.durable, vitals.watermarks);
        }
        past
    }

    pub(super) fn handle_status(&mut self, owner: Boot, id: ProgramId, status: Status) {
        self.progressed = true;
        self.program(id).slow_replay = None;
        self.note_sleep(id, status == Status::Sleeping);
        match status {
            Status::Restoring => self.note_restoring(id, None),
            Status::Stalled(waits_for) => self.note_restoring(id, Some(waits_for)),
            Status::SlowReplay(place) => {
                self.note_restoring(id, None);
                self.program(id).slow_replay = Some(place);
            }
            Status::Running(recovery) => {
                self.program(id).recovery = Some(recovery);
                self.went_live(owner, id, Activity::Running);
            }
            Status::Sleeping => self.went_live(owner, id, Activity::Sleeping),
            Status::Released(at) => self.handle_released(owner, id, at),
            Status::Upgraded(at, successor) => self.handle_upgraded(owner, id, at, successor),
            Status::GivenUp(at, why) => self.handle_given_up(owner, id, at, &why),
            Status::Unreadable(at, why) => self.handle_unreadable(owner, id, at, why),
            Status::NoRoom(at, bytes) => self.handle_no_room(owner, id, at, bytes),
            Status::Unrestorable(at, why) => self.handle_unrestorable(id, at, why),
            Status::Ended(at, outcome) => {
                let ending = match outcome {
                    Outcome::Exited(_) | Outcome::Stopped => Ending::Exited,
                    Outcome::Failed(_) => Ending::Failed,
                    Outcome::Diverged(_) => Ending::Diverged,
                };
                self.end_incarnation(id, Position(0)..at, ending);
                self.end_program(id, outcome);
            }
        }
    }

    fn note_restoring(&mut self, id: ProgramId, waits_for: Option<String>) {
        self.program(id).activity = Activity::NotLive;
        self.note_stall(id, waits_for);
    }

    fn went_live(&mut self, owner: Boot, id: ProgramId, activity: Activity) {
        self.end_stall(id);
        if std::mem::replace(&mut self.program(id).activity, activity) == Activity::NotLive {
            self.record_recovered(owner, id);
            self.reviews.request(id);
            self.send_standby_address(id);
        }
    }

    /// Adopts what the owner has reported of its checkpoints, unless a replica needs the old one.
    pub(super) fn advance_history(&mut self, id: ProgramId) {
        let program = &self.fleet.programs()[&id];
        if let (Some(owner), None) = (program.record.owner(), &program.replica) {
            self.apply_deferred(id, owner);
        }
    }

    /// No replica may be in the middle of a round, as what it reads may then be deleted.
    pub(super) fn apply_deferred(&mut self, id: ProgramId, owner: Boot) {
        let Deferred { checkpoint, adoption, drop_fallback } =
            std::mem::take(&mut self.program(id).deferred);
        if checkpoint.is_none() && adoption.is_none() && !drop_fallback {
            return;
        }
        let History { latest, fallback } = &self.fleet.programs()[&id].record.history;
        let is_damaged = |lineage: &Lineage| self.audit.is_damaged(id, &lineage.checkpoint);
        // A damaged checkpoint must not take a good one's place as the fallback.
        let spared = fallback.as_ref().filter(|it| is_damaged(latest) && !is_damaged(it)).cloned();
        let may_drop_fallback = drop_fallback && !is_damaged(latest);
        let is_new = self.fleet.change(id, |program| {
            let history = &mut program.record.history;
            adoption.into_iter().for_each(|shift| history.adopt(shift));
            let is_new =
                checkpoint.is_some_and(|(checkpoint, from)| history.advance(checkpoint, from));
            if may_drop_fallback || spared.is_some() {
                history.fallback = spared;
            }
            is_new
        }) == Some(true);
        self.save_history(id, owner);
        if is_new {
            self.program(id).give_ups = None;
            self.warm(id);
        }
    }

    /// A split that is refused only keeps the owner's log from being trimmed.
    pub(super) fn split_span(&mut self, id: ProgramId, owner: Boot, at: Position) {
        let watermarks = self.fleet.executors()[&owner].vitals.watermarks;
        self.fleet.change(id, |program| {
            if program.record.history.spans().count() < SPANS_TO_SPLIT_MAX {
                program.record.history.split(at, watermarks);
            }
        });
        self.save_history(id, owner);
    }

    /// The owner is sent `Saved` even if nothing has changed.
    pub(super) fn save_history(&mut self, id: ProgramId, owner: Boot) {
        let program = &self.fleet.programs()[&id];
        if program.saved.as_ref().is_some_and(|saved| saved.history == program.record.history) {
            let order = Order::Saved(program.incarnation(), program.record.history.clone());
            self.order(owner, order);
        } else {
            self.unsaved.routinely(Key::Program(id));
        }
    }

    pub(super) fn use_module(&mut self, module: &ModuleHash) {
        let users = self.module_users.entry(module.clone()).or_default();
        *users += 1;
        if *users == 1 {
            self.send_modules();
        }
    }

    pub(super) fn release_module(&mut self, module: &ModuleHash) {
        if count_down(&mut self.module_users, module) {
            self.housekeeping.touch_module(module, self.now);
            self.send_modules();
        }
    }
}
