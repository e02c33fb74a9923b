//! A program's life: owned by one executor after another, until it ends.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{Assignment, Incarnation, Order, Outcome, Recovery, Status};
use driftwood_protocol::{
    Boot, Checkpoint, ClockShift, History, Lineage, ModuleHash, Position, ProgramId, Spec,
};

use super::compatibility::Refusals;
use super::give_ups::GiveUps;
use super::moves::{PlacementFailure, Replica};
use super::upgrades::Upgrade;
use super::{Cluster, count_down};
use crate::records::{Key, ProgramRecord};
use crate::view::{Ending, PastIncarnation};

const PAST_INCARNATIONS_MAX: usize = 8;
/// Only a checkpoint undoes splits, and there is none while the store is down.
const SPANS_TO_SPLIT_MAX: usize = 128;

pub struct Program {
    pub spec: Arc<Spec>,
    /// Whether `spec` has to be written along with the record.
    pub is_spec_dirty: bool,
    /// The leader's latest decisions, which may not be saved yet.
    pub record: ProgramRecord,
    /// As the metadata store holds it.
    pub saved: Option<ProgramRecord>,
    /// As the commit in flight writes it.
    pub saving: Option<ProgramRecord>,
    pub removed: bool,
    pub activity: Activity,
    /// When this leader last gave it an owner.
    pub assigned_at: Duration,
    pub recovery: Option<Recovery>,
    /// Where its replay has long been computing, as its owner last said.
    pub slow_replay: Option<String>,
    /// Whether its owner has said that the current incarnation has ended with no record.
    pub wrote_nothing: bool,
    pub replica: Option<Replica>,
    /// Why `Release` was sent. It cannot be taken back.
    pub releasing: Option<Ending>,
    pub upgrade: Option<Box<Upgrade>>,
    /// Changes to its history that wait while it has a replica, which a new checkpoint would make
    /// useless.
    pub deferred: Deferred,
    pub placement_failure: Option<PlacementFailure>,
    pub refusals: Option<Box<Refusals>>,
    pub give_ups: Option<Box<GiveUps>>,
    /// Its size, from when it is stopped to save its executor's memory until it has an owner again.
    pub shed_bytes: Option<u64>,
    /// The event of the failover that it is recovering in.
    pub failover: Option<u64>,
}

/// What its owner last reported of the current incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It has reported nothing to this leader.
    Unknown,
    /// It is being rebuilt, or has no owner that could run it.
    NotLive,
    Running,
    Sleeping,
}

#[derive(Default)]
pub struct Deferred {
    pub checkpoint: Option<(Checkpoint, Position)>,
    pub adoption: Option<ClockShift>,
    pub drop_fallback: bool,
}

impl Program {
    pub fn new(spec: Spec, record: ProgramRecord) -> Self {
        Self {
            spec: Arc::new(spec),
            is_spec_dirty: true,
            record,
            saved: None,
            saving: None,
            removed: false,
            activity: Activity::NotLive,
            assigned_at: Duration::ZERO,
            recovery: None,
            slow_replay: None,
            wrote_nothing: false,
            replica: None,
            releasing: None,
            upgrade: None,
            deferred: Deferred::default(),
            placement_failure: None,
            refusals: None,
            give_ups: None,
            shed_bytes: None,
            failover: None,
        }
    }

    pub fn found(spec: Spec, saved: ProgramRecord) -> Self {
        let activity = if saved.owner().is_some() { Activity::Unknown } else { Activity::NotLive };
        Self {
            saved: Some(saved.clone()),
            is_spec_dirty: false,
            activity,
            ..Self::new(spec, saved)
        }
    }

    /// Every record that the next leader might find, oldest first. What any of them names is needed.
    pub fn records(&self) -> impl Iterator<Item = &ProgramRecord> {
        self.saved.iter().chain(&self.saving).chain([&self.record])
    }

    pub fn is_live(&self) -> bool {
        matches!(self.activity, Activity::Running | Activity::Sleeping)
    }

    pub fn is_movable(&self) -> bool {
        self.is_live()
            && self.replica.is_none()
            && self.releasing.is_none()
            && !self.record.stopping
    }

    /// One that has failed or diverged does too, or the store would have the only copy of its state.
    pub fn wants_standby(&self) -> bool {
        let has_layers = !self.record.history.latest.checkpoint.layers.is_empty();
        self.is_movable() || (self.record.outcome.is_some() && has_layers)
    }

    pub fn is_checkpoint_saved(&self) -> bool {
        let latest = &self.record.history.latest.checkpoint;
        self.saved.as_ref().is_some_and(|saved| saved.history.latest.checkpoint == *latest)
    }

    pub fn has_ended(&self) -> bool {
        self.record.outcome.is_some() && self.saved.as_ref() == Some(&self.record)
    }

    pub fn incarnation(&self) -> Incarnation {
        self.record.incarnation(self.spec.id)
    }

    /// Whether its history is still kept. If not, that looks like a new program's.
    pub fn has_past(&self) -> bool {
        self.needs_module() && !self.removed
    }

    /// Whether it might ever run again.
    pub fn needs_module(&self) -> bool {
        !matches!(self.record.outcome, Some(Outcome::Exited(_) | Outcome::Stopped))
    }
}

impl Cluster {
    /// For ids from the indexes, which hold only programs that exist.
    pub(super) fn program(&mut self, id: ProgramId) -> &mut Program {
        self.programs.get_mut(&id).expect("an index named a program that is gone")
    }

    pub(super) fn add_program(&mut self, mut program: Program) {
        let id = program.spec.id;
        if program.needs_module() {
            self.use_module(&program.spec.module);
        }
        self.names.insert(program.spec.name.clone(), id);
        self.forks.add(id, &program.record);
        if let Some(of) = &program.record.child_of {
            self.families.handle_parent(id, of.clone());
        }
        if program.record.is_dismissed {
            self.families.handle_dismissal(id);
        }
        let (owner, standby) = (program.record.owner(), program.record.standby.take());
        if owner.is_none() && program.record.outcome.is_none() {
            self.unassigned.insert(id, self.now);
        }
        self.programs.insert(id, program);
        if let Some(owner) = owner {
            self.index_owner(id, owner);
            self.executor(owner).assigned.insert(id);
        }
        self.inherit_standby(id, standby);
    }

    fn index_owner(&mut self, id: ProgramId, owner: Boot) {
        let executor = self.executor(owner);
        executor.owned.insert(id);
        let rack = executor.rack.clone();
        *self.rack_loads.entry(rack).or_default() += 1;
    }

    /// Opens the next epoch on `owner`.
    pub(super) fn begin_incarnation(&mut self, id: ProgramId, owner: Boot) {
        let from = self.executors[&owner].vitals.durable;
        self.hand_over_replica(id, owner);
        self.hand_over_standby(id, owner);
        self.program(id).assigned_at = self.now;
        let record = &mut self.program(id).record;
        record.epoch = record.epoch.next();
        record.history.open(record.epoch, owner, from);
        if let Some(bytes) = self.program(id).shed_bytes.take() {
            self.expect_arrival(owner, bytes);
        }
        self.unassigned.remove(&id);
        self.index_owner(id, owner);
        self.unsaved.urgently(Key::Program(id));
    }

    /// Closes the open span. `kept` comes from a seal, or from the durable position in the owner's
    /// final status.
    pub(super) fn end_incarnation(&mut self, id: ProgramId, kept: Range<Position>, ending: Ending) {
        let owner = self.programs[&id].record.owner().expect("only an owner ends an incarnation");
        let (ended_at_ms, standby) = (self.now_ms(), self.programs[&id].record.standby);
        let executor = self.executor(owner);
        executor.owned.remove(&id);
        if let Some(standby) = standby {
            count_down(&mut executor.standbys, &standby);
        }
        let (name, rack) = (executor.name.clone(), executor.rack.clone());
        let watermarks = executor.vitals.watermarks;
        count_down(&mut self.rack_loads, &rack);
        self.preparing.remove(&id);
        self.stalls.remove(&id);
        self.settle_upgrade(id, owner);
        self.note_sleep(id, false);

        let program = self.program(id);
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
        self.unsaved.urgently(Key::Program(id));
    }

    /// Ends a program that has no owner.
    pub(super) fn end_program(&mut self, id: ProgramId, mut outcome: Outcome) {
        self.abandon_replica(id);
        self.unassigned.remove(&id);
        outcome.clip();
        let first_line = |text: &str| text.lines().next().unwrap_or_default().to_owned();
        let text = match &outcome {
            Outcome::Exited(code) => format!("exited with code {code}"),
            Outcome::Stopped => "was stopped".to_owned(),
            Outcome::Failed(text) => format!("failed: {}", first_line(text)),
            Outcome::Diverged(text) => format!("diverged: {}", first_line(text)),
        };
        let program = self.program(id);
        program.record.outcome = Some(outcome);
        program.record.stopping = false;
        (program.failover, program.placement_failure, program.give_ups) = (None, None, None);
        let spec = program.spec.clone();
        if !program.needs_module() {
            program.record.history = History::default();
            self.release_module(&spec.module);
        }
        if !self.programs[&id].wants_standby() {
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
            let vitals = &self.executors[&owner].vitals;
            past.history.close(Position(0)..vitals.durable, vitals.watermarks);
        }
        past
    }

    /// Whether `incarnation` is the decided one, and `boot` its owner.
    pub(super) fn is_current(&self, boot: Boot, incarnation: Incarnation) -> bool {
        self.programs.get(&incarnation.program).is_some_and(|program| {
            program.incarnation() == incarnation && program.record.owner() == Some(boot)
        })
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
        let program = self.program(id);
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
        let History { latest, fallback } = &self.programs[&id].record.history;
        let is_damaged = |lineage: &Lineage| self.audit.is_damaged(id, &lineage.checkpoint);
        // A damaged checkpoint must not take a good one's place as the fallback.
        let spared = fallback.as_ref().filter(|it| is_damaged(latest) && !is_damaged(it)).cloned();
        let may_drop_fallback = drop_fallback && !is_damaged(latest);
        let history = &mut self.program(id).record.history;
        adoption.into_iter().for_each(|shift| history.adopt(shift));
        let is_new = checkpoint.is_some_and(|(checkpoint, from)| history.advance(checkpoint, from));
        if may_drop_fallback || spared.is_some() {
            history.fallback = spared;
        }
        self.save_history(id, owner);
        if is_new {
            self.program(id).give_ups = None;
            self.warm(id);
        }
    }

    /// A split that is refused only keeps the owner's log from being trimmed.
    pub(super) fn split_span(&mut self, id: ProgramId, owner: Boot, at: Position) {
        let watermarks = self.executors[&owner].vitals.watermarks;
        let history = &mut self.program(id).record.history;
        if history.spans().count() < SPANS_TO_SPLIT_MAX {
            history.split(at, watermarks);
        }
        self.save_history(id, owner);
    }

    /// The owner is sent `Saved` even if nothing has changed.
    pub(super) fn save_history(&mut self, id: ProgramId, owner: Boot) {
        let program = &self.programs[&id];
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
