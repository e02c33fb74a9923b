//! A program's life: owned by one executor after another, until it ends.

use std::ops::Range;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{Assignment, Order, Outcome, Status, millis};
use driftwood_protocol::{Boot, Epoch, History, Lineage, ModuleHash, Position, ProgramId};

use super::Cluster;
use super::fleet::{
    Activity, BACK_OFF, Deferred, PlacementFailure, Program, Purpose, Readiness, Waiting,
};
use crate::records::{Key, ProgramRecord};
use crate::view::Ending;

/// Only a checkpoint undoes splits, and there is none while the store is down.
const SPANS_TO_SPLIT_MAX: usize = 128;

impl Cluster {
    pub(super) fn add_program(&mut self, mut program: Program) {
        let id = program.spec.id;
        if program.keeps_history() {
            self.use_module(&program.spec.module);
        }
        self.add_archive(&program);
        self.forks.add(id, &program.record);
        if let Some(of) = &program.record.child_of {
            self.families.handle_parent(id, of.clone());
        }
        if program.record.is_dismissed {
            self.families.handle_dismissal(id);
        }
        let is_unassigned = program.record.owner().is_none() && program.record.outcome.is_none();
        program.needs_owner_at = (is_unassigned && !program.is_settled()).then_some(self.now);
        let is_up = |it: &Boot| self.membership.is_live(*it) && self.fleet.executor(*it).is_some();
        for host in std::mem::take(&mut program.record.standbys).into_iter().filter(is_up) {
            program.appoint(host, Readiness::Unknown, self.now);
        }
        // A standby has been left out. Nothing else may save this record again, and `rm` waits until it is.
        if program.record.outcome.is_some() && program.saved.is_some() && !program.has_ended() {
            self.policies.standbys.request(id);
        }
        // Until its owner says otherwise, so that no sleeper gets a second standby from a new leader.
        program.asleep_since = program.saved.is_some().then_some(self.now);
        self.fleet.add_program(program);
        self.review_console(id);
    }

    /// Undoes [`Self::add_program`], for a follower that has found the record changed.
    pub(super) fn unload_program(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.remove_program(id) else { return };
        if program.keeps_history() {
            self.apps.remove_user(&program.spec.module);
        }
        self.forks.retain(id, &[]);
        self.unload_archive(&program);
        self.families.forget_record(id);
        self.consoles.forget(id);
    }

    /// Opens the next epoch on `owner`.
    pub(super) fn begin_incarnation(&mut self, id: ProgramId, owner: Boot) {
        if self.fleet.program(id).is_some_and(|it| self.idle_modules.forget(&it.spec.module)) {
            self.send_modules();
        }
        self.fleet.change(id, |it| {
            it.came_from_afar = !it.record.past.is_empty() && !it.has_copy_on(owner);
        });
        self.hand_over(id, owner);
        let shed_bytes = self.fleet.change(id, |program| program.shed_bytes.take()).flatten();
        let Some(executor) = self.fleet.executor_mut(owner) else { return };
        shed_bytes.into_iter().for_each(|bytes| executor.arrivals.expect(bytes, self.now));
        let from = executor.vitals.durable;
        self.fleet.change(id, |program| program.begin_incarnation(owner, from, self.now));
        self.note_restore(id, owner);
        if !self.do_standbys_wait(id) {
            self.appoint_missing_standbys(id);
        }
        self.unsaved.urgently(Key::Program(id));
    }

    /// Closes the open span. `kept` comes from a seal, or from the durable position in the owner's
    /// final status.
    pub(super) fn end_incarnation(&mut self, id: ProgramId, kept: Range<Position>, ending: Ending) {
        let owner = self.fleet.program(id).and_then(|program| self.fleet.owner_of(program));
        let owner = owner.expect("only an owner ends an incarnation");
        let (boot, log) = (owner.boot, (owner.name.clone(), owner.vitals.watermarks));
        self.policies.races.handle_end(id);
        self.fleet.note_size(id);
        self.settle_upgrade(id, boot);
        self.settle_idle_time(id);
        let wall = self.fleet.wall;
        self.fleet.change(id, |it| it.end_incarnation(log, kept, ending, &wall, self.now));
        self.unsaved.urgently(Key::Program(id));
    }

    /// Ends an incarnation that its owner has let go of, with all its records before `at`.
    pub(super) fn close_released(
        &mut self,
        owner: Boot,
        id: ProgramId,
        at: Position,
        ending: Ending,
    ) {
        self.end_incarnation(id, Position(0)..at, ending);
        if let Some(executor) = self.fleet.executor_mut(owner).filter(|it| it.is_retiring()) {
            executor.departed.insert(id);
        }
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
        self.fleet.change(id, |program| program.end(outcome));
        let Some(program) = self.fleet.program(id) else { return };
        let spec = program.spec.clone();
        if program.needs_module() {
            crate::metrics::FAILURES.with_label_values(&[&spec.app]).inc();
        } else {
            self.settings.save_clock(self.now, &mut self.unsaved);
            let clock_ms = millis(self.settings.clock(self.now));
            self.fleet.change(id, |it| it.record.unused_since_ms = Some(clock_ms));
        }
        self.review_standbys(id);
        self.record_event(spec.name.clone(), text);
        self.unsaved.urgently(Key::Program(id));
        self.review_archive_soon(id);
        self.handle_end_in_roll(id);
    }

    pub(super) fn assignment(&self, program: &Program, record: &ProgramRecord) -> Assignment {
        let (spec, history) = (program.spec.clone(), record.history.clone());
        let standbys = self.fleet.standbys_of(program).map(|(executor, _)| executor);
        let holders = standbys.filter_map(|it| it.vitals.address.clone()).collect();
        let unheard = self.anchors.possible_witnesses().filter(|_| history.has_predecessor());
        Assignment {
            permit: self.permit(spec.id, record),
            witnesses: self.witnesses.of(spec.id, unheard),
            spec,
            epoch: record.epoch,
            history,
            holders,
        }
    }

    /// The program as decided, with a history that ends at the last position known to be durable.
    pub(super) fn durable_past(&self, program: &Program) -> Assignment {
        let history = self.fleet.durable_history(program);
        Assignment { history, ..self.assignment(program, &program.record) }
    }

    pub(super) fn handle_status(&mut self, owner: Boot, id: ProgramId, status: Status) {
        self.progressed = true;
        self.fleet.change(id, |program| {
            program.note_sleep(status == Status::Sleeping, self.now);
            (program.slow_replay, program.is_ending) = (None, status == Status::Ending);
            match &status {
                Status::SlowReplay(place) => program.slow_replay = Some(place.clone()),
                Status::Running(recovery) => {
                    (program.recovery, program.asleep_since) = (Some(*recovery), None)
                }
                Status::Sleeping => _ = program.asleep_since.get_or_insert(self.now),
                _ => {}
            }
        });
        match status {
            Status::Restoring | Status::SlowReplay(_) => self.note_restoring(id, None),
            Status::Stalled(waits_for) => self.note_restoring(id, Some(waits_for)),
            Status::Running(_) | Status::Ending => {
                self.policies.wakes.handle_running(id);
                self.went_live(owner, id, Activity::Running);
                self.sort_in_roll(id);
            }
            Status::Sleeping => self.went_live(owner, id, Activity::Sleeping),
            Status::Released(at) => self.handle_released(owner, id, at),
            Status::PutAway(at, resting) => self.handle_put_away(owner, id, at, resting),
            Status::Upgraded(at, successor) => self.handle_upgraded(owner, id, at, successor),
            Status::GivenUp(at, why) => self.handle_given_up(owner, id, at, &why),
            Status::Unreadable(at, why) => self.handle_unreadable(owner, id, at, why),
            Status::NoRoom(at, bytes) => self.handle_no_room(owner, id, at, bytes),
            Status::Unrestorable(at, _) => self.handle_unrestorable(owner, id, at),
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
        self.fleet.change(id, |program| program.activity = Activity::NotLive);
        if self.policies.races.handle_restoring(id, waits_for, self.now)
            && let Some(why) = self.policies.races.why_stalled(id, &self.fleet)
        {
            self.record_event_of(id, why);
        }
    }

    fn went_live(&mut self, owner: Boot, id: ProgramId, activity: Activity) {
        self.call_off_pending_release(id, Ending::Stalled);
        let has_won_race = self.fleet.program(id).is_some_and(|it| {
            it.releasing.is_none()
                && it.replica.as_ref().is_some_and(|it| it.purpose == Purpose::Race)
        });
        self.policies.races.handle_end(id);
        if has_won_race {
            self.abandon_replica(id);
        }
        self.end_restore(owner, id, activity);
        let before = self.fleet.change(id, |it| {
            it.waiting = Waiting::default();
            std::mem::replace(&mut it.activity, activity)
        });
        if before == Some(Activity::NotLive) {
            let failover = self.fleet.change(id, |program| program.failover.take()).flatten();
            if let Some(program) = self.fleet.program(id) {
                self.events.handle_live(program, self.name_of(owner), failover, self.now);
            }
            self.fleet.change(id, |program| program.renew_patience(self.now));
        }
    }

    /// A release that this leader did not ask for was an earlier leader's order.
    pub(super) fn handle_released(&mut self, owner: Boot, id: ProgramId, at: Position) {
        let asked = self.fleet.program(id).and_then(|program| program.releasing);
        self.close_released(owner, id, at, asked.unwrap_or(Ending::GivenUp));
        self.fleet.change(id, |program| program.placement_failure = None);
        if asked == Some(Ending::Failed) {
            return self.fail_again(id);
        }
        self.reassign(id, Some(owner));
    }

    fn handle_given_up(&mut self, owner: Boot, id: ProgramId, at: Position, why: &str) {
        let had_run = self.fleet.program(id).is_some_and(|program| program.has_run(self.now));
        self.close_released(owner, id, at, Ending::GivenUp);
        // The audit reports that, and the program should go on as soon as the module is back.
        let lacks_module =
            |it: &Program| self.audit.lacks_module(&it.spec.module) && !it.record.stopping;
        if self.fleet.program(id).is_some_and(lacks_module) {
            return self.reassign_after(id, BACK_OFF);
        }
        let why = why.lines().next().unwrap_or_default();
        let text = format!("{} could not run it: {why}", self.name_of(owner));
        self.record_event_of(id, text.clone());
        self.fleet.handle_given_up(
            id,
            PlacementFailure { at: self.now, executor: owner, text },
            had_run,
        );
        self.reassign(id, Some(owner));
    }

    fn handle_unreadable(&mut self, owner: Boot, id: ProgramId, at: Position, why: String) {
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        let why = why.replace('\n', "; ");
        self.record_event_of(id, format!("{} could not read it: {why}", self.name_of(owner)));
        self.fleet.handle_unreadable(id, owner, why);
        self.reassign(id, None);
    }

    /// A program fails only if it asks for more than it has ever had, and no executor has had that much.
    /// One that merely cannot be restored has come from a larger executor, which may come back.
    fn handle_no_room(&mut self, owner: Boot, id: ProgramId, at: Position, bytes: u64) {
        let is_growing =
            |it: &Program| it.activity == Activity::Running || it.record.epoch == Epoch(1);
        let asks_for_more = self.fleet.program(id).is_some_and(is_growing);
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        let most = self.settings.record().largest_room_bytes;
        let need = format!("it needs {} MiB of memory", bytes.div_ceil(1 << 20));
        if asks_for_more && most < bytes {
            let text = format!(
                "{need}, and no executor has room for more than {} MiB, a quarter of its own; \
                 start a larger executor, and `driftwood retry` it",
                most >> 20
            );
            return self.end_program(id, Outcome::Failed(text));
        }
        self.record_event_of(
            id,
            format!("left {}, which is too small: {need}", self.name_of(owner)),
        );
        self.fleet.handle_too_large(id, owner, bytes, need);
        self.reassign(id, None);
    }

    /// Adopts what the owner has reported of its checkpoints, unless a replica needs the old one.
    pub(super) fn advance_history(&mut self, id: ProgramId) {
        let free = self.fleet.program(id).filter(|program| program.replica.is_none());
        if let Some(owner) = free.and_then(|program| program.record.owner()) {
            self.apply_deferred(id, owner);
        }
    }

    /// No round of a replica may still be awaited, as what it reads may then be deleted.
    pub(super) fn apply_deferred(&mut self, id: ProgramId, owner: Boot) {
        let watermarks =
            self.fleet.executor(owner).map(|it| it.vitals.watermarks).unwrap_or_default();
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        let Deferred { checkpoint, waited_after, shift, adoption, drop_fallback } =
            std::mem::take(&mut program.deferred);
        if checkpoint.is_none() && adoption.is_none() && !drop_fallback {
            return;
        }
        let from = checkpoint.as_ref().filter(|_| program.spec.history.is_some()).map(|it| it.1);
        let History { latest, fallback, .. } = &program.record.history;
        let is_damaged = |lineage: &Lineage| self.audit.is_damaged(id, &lineage.checkpoint);
        // A damaged checkpoint must not take the fallback's place, which may be good or about to be repaired.
        let spared = fallback.as_ref().filter(|_| is_damaged(latest)).cloned();
        let may_drop_fallback = drop_fallback && !is_damaged(latest);
        let history = &mut program.record.history;
        adoption.into_iter().for_each(|shift| history.adopt(shift));
        let displaced = history.fallback.clone().filter(|_| spared.is_none());
        let archived = from.map(|from| (history.latest.clone(), from));
        let advanced = checkpoint.map(|(it, from)| Ok(history.advance(history.admit(it)?, from)));
        let is_new = advanced == Some(Ok(true));
        if is_new {
            shift.into_iter().for_each(|shift| history.adopt(shift));
            history.turn_began_after =
                waited_after.filter(|it| *it < history.latest.checkpoint.chunks);
            displaced
                .into_iter()
                .for_each(|it| history.keep_start_of_turn(it, watermarks.fallback));
        }
        if spared.is_some() {
            history.fallback = spared;
        } else if may_drop_fallback {
            history.drop_fallback(watermarks.fallback);
        }
        if is_new {
            program.forget_give_ups();
        }
        drop(program);
        if let Some((lineage, from)) = archived.filter(|_| is_new) {
            self.archive_displaced(id, lineage, (from, watermarks.latest));
        }
        self.review_archive_soon(id);
        self.save_history(id, owner);
        match advanced {
            Some(Ok(true)) => self.tell_unfed_standbys(id),
            Some(Err(replaced)) => self.order(owner, Order::Rebase(id, replaced)),
            _ => {}
        }
    }

    /// A split that is refused only keeps the owner's log from being trimmed.
    pub(super) fn split_span(&mut self, id: ProgramId, owner: Boot, at: Position) {
        let Some(watermarks) = self.fleet.executor(owner).map(|it| it.vitals.watermarks) else {
            return;
        };
        self.fleet.change(id, |program| {
            if program.record.history.spans().count() < SPANS_TO_SPLIT_MAX {
                program.record.history.split(at, watermarks);
            }
        });
        self.save_history(id, owner);
    }

    /// The owner is sent `Saved` even if nothing has changed.
    pub(super) fn save_history(&mut self, id: ProgramId, owner: Boot) {
        let Some(program) = self.fleet.program(id) else { return };
        if program.saved.as_ref().is_some_and(|saved| saved.history == program.record.history) {
            self.tell_saved(id, owner);
        } else {
            self.unsaved.routinely(Key::Program(id));
        }
    }

    pub(super) fn use_module(&mut self, module: &ModuleHash) {
        if self.apps.add_user(module) || self.idle_modules.forget(module) {
            self.send_modules();
        }
    }

    pub(super) fn may_use_module(&self, module: &ModuleHash) -> bool {
        self.unused_modules.may_use(module, &self.apps, &self.settings)
    }

    pub(super) fn release_module(&mut self, module: &ModuleHash, user: Key) {
        self.unused_modules.handle_release(module, user);
        if self.apps.remove_user(module) {
            self.idle_modules.forget(module);
            self.send_modules();
        }
    }
}
