//! Tells the [audit](super::audit) what executors report of their copies, and carries out what it decides.

use driftwood_protocol::audit::{Findings, Object, Subject};
use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::holding::{Leftover, Moment};
use driftwood_protocol::{Boot, Checkpoint, Layer, Position, ProgramId};

use super::audit::{Audit, Decision, Facts, Wait};
use super::fleet::Program;
use super::policies::wakes;
use super::{Cluster, Output};
use crate::records::{Key, ProgramRecord};
use crate::view::Ending;

impl Cluster {
    pub(super) fn audit_facts(&self) -> Facts<'_> {
        Facts { now: self.now, fleet: &self.fleet, forks: &self.forks, apps: &self.apps }
    }

    /// Has the audit take a step, and carries out what it decides.
    pub(super) fn run_audit(&mut self, step: impl FnOnce(&mut Audit, &Facts)) {
        let Self { now, ref fleet, ref forks, ref apps, .. } = *self;
        step(&mut self.audit, &Facts { now, fleet, forks, apps });
        while let Some(decision) = self.audit.poll_decision() {
            match decision {
                Decision::Check(executor, check) => self.order(executor, Order::Check(check)),
                Decision::List(objects) => self.outputs.push_back(Output::FindMissing(objects)),
                Decision::SaveDamage(subject) => {
                    if let Subject::Program(id) = subject {
                        let all =
                            Vec::from_iter(self.audit_facts().dependants(id).map(Program::id));
                        all.into_iter().for_each(|it| self.review_archive_soon(it));
                    }
                    self.unsaved.routinely(Key::Damage(subject));
                }
                Decision::LoseSegment(segment) => self.handle_segment_lost(&segment),
                Decision::Announce(text) => self.record_event("the checkpoint store".into(), text),
                Decision::Rebase(id, layer) => {
                    if let Some(owner) = self.fleet.program(id).and_then(|it| it.record.owner()) {
                        self.order(owner, Order::Rebase(id, layer));
                    }
                }
                Decision::Proceed(id, wait) => self.proceed(id, wait),
            }
        }
    }

    fn proceed(&mut self, id: ProgramId, wait: Wait) {
        let is_still_idle =
            |it: &Program| Wait::to_drop_fallback(it) == wait && it.deferred.checkpoint.is_none();
        match wait {
            // The executor reports its leftovers again and again, so a refusal needs no memory.
            Wait::Discard(executor)
                if !self.has_duty(executor, id) && self.knows_all_that_is_named() =>
            {
                self.sleeper_copies.handle_files(executor, id, &[], &self.fleet, self.now);
                self.order(executor, Order::Discard(id));
            }
            Wait::DropFallback(..) if self.fleet.program(id).is_some_and(Program::has_ended) => {
                self.fleet.change(id, |program| {
                    let history = &mut program.record.history;
                    history.fallback.take_if(|it| self.audit.is_damaged(id, &it.checkpoint));
                });
                self.unsaved.routinely(Key::Program(id));
                self.tell_holders(id);
            }
            Wait::DropFallback(..) if self.fleet.program(id).is_some_and(is_still_idle) => {
                self.fleet.change(id, |it| it.deferred.drop_fallback = true);
                self.advance_history(id);
            }
            Wait::Restore(id) if self.fleet.program(id).is_some_and(Program::awaits_repair) => {
                self.reassign(id, None);
            }
            Wait::Pin(id) => {
                self.fleet.change(id, |it| it.record.is_proved = true);
                self.unsaved.routinely(Key::Program(id));
            }
            Wait::WayBack(program, top) => {
                self.change_archive(program, |it, _| it.handle_way_back_read(program, id, top));
            }
            _ => {}
        }
    }

    pub(super) fn handle_checked(&mut self, executor: Boot, findings: &Findings) {
        if let Subject::Program(id) = findings.subject {
            findings.rewritten.iter().for_each(|(old, base)| self.adopt_rewrite(id, old, *base));
            self.handle_segments_read(id, &findings.conditions);
        }
        self.run_audit(|audit, facts| audit.handle_findings(executor, findings, facts));
        self.handle_findings_for_release(findings);
        if let Subject::Program(id) = findings.subject {
            self.try_on_holder(executor, id, &findings.drafts);
            self.take_back_hopeless_retry(id);
        }
        self.handle_findings_for_fork(findings);
        if let Subject::Module(module) = &findings.subject
            && self.apps.is_only_kept(module)
            && !self.apps.is_needed_to_run(module)
            && self.audit.has_searched_in_vain(&findings.subject, &self.audit_facts())
        {
            let useless = self.apps.modules().keys().filter(|it| it.needs(module)).cloned();
            Vec::from_iter(useless).iter().for_each(|it| self.forget_revisions_of(it));
            self.audit.reconsider(findings.subject.clone(), self.now);
        }
    }

    /// `retry` would have been refused if this had been known. Its users are turned away again, and nothing is lost.
    fn take_back_hopeless_retry(&mut self, id: ProgramId) {
        let waiting = self.fleet.programs().get(&id).filter(|it| it.awaits_repair());
        if waiting
            .is_some_and(|it| it.is_only_retried() && self.audit.has_lost(it, &self.audit_facts()))
        {
            let why = "it was retried, and no good copy can be found of any of its checkpoints";
            self.end_program(id, Outcome::Failed(why.into()));
        }
    }

    /// The old layers are deleted like any others, once no saved record names them. So is a base that came too late.
    fn adopt_rewrite(&mut self, of: ProgramId, old: &[Layer], base: Layer) {
        for id in Vec::from_iter(self.audit_facts().dependants(of).map(Program::id)) {
            if self.fleet.change(id, |it| it.record.history.rewrite(id, of, old, base))
                == Some(true)
            {
                self.unsaved.routinely(Key::Program(id));
            }
            self.change_archive(id, |it, _| it.rewrite(id, of, old, base));
        }
        self.tell_unfed_standbys(of);
        self.housekeeping.collect_soon(of, self.now);
    }

    pub(super) fn handle_damaged(&mut self, object: Object) {
        self.run_audit(|audit, facts| audit.handle_damage(object, facts));
    }

    /// Takes over the objects of one subject that an earlier leader knew to be damaged. Some may no longer be named.
    pub(super) fn inherit_damage(&mut self, objects: Vec<Object>) {
        objects.first().inspect(|it| self.unsaved.routinely(Key::Damage(it.subject())));
        objects.into_iter().for_each(|object| self.handle_damaged(object));
    }

    /// The store has found by itself that it has no good copy of `key`.
    pub(super) fn handle_lost(&mut self, key: &str) {
        let Some(subject) = Subject::of_key(key) else { return };
        // Any other key of a module's is that of machine code, which goes back with the module.
        let is_affected = |it: &Object| matches!(it, Object::Module(_)) || it.key() == key;
        let affected = self.audit_facts().named(&subject).into_iter().find(is_affected);
        affected.into_iter().for_each(|object| self.handle_damaged(object));
    }

    pub(super) fn has_duty(&self, executor: Boot, id: ProgramId) -> bool {
        let duties =
            self.fleet.executor(executor).map(|it| [it.owned(), it.assigned(), it.standing_by()]);
        duties.into_iter().flatten().any(|programs| programs.contains(&id))
    }

    /// `executor` no longer needs its files of the program.
    pub(super) fn discard_once_verified(&mut self, executor: Boot, id: ProgramId) {
        let subject = Subject::Program(id);
        // Waiting to discard also has it asked to mend any damage.
        let has_nothing_to_do = self.audit_facts().keeps_files(executor, &subject)
            && self.audit.damage(&subject).next().is_none();
        if self.fleet.executor(executor).is_some_and(|it| it.eviction.is_none())
            && !self.has_duty(executor, id)
            && !has_nothing_to_do
        {
            self.audit.wait(subject, Wait::Discard(executor), self.now);
        }
    }

    pub(super) fn handle_leftovers(&mut self, executor: Boot, leftovers: Vec<Leftover>) {
        for Leftover { program: id, ends } in leftovers {
            if self.fleet.is_long_sleeper(id) {
                self.sleeper_copies.handle_files(executor, id, &ends, &self.fleet, self.now);
            }
            self.fleet.handle_files(executor, id, &ends);
            self.try_on_holder(executor, id, &ends);
            if !self.audit.is_waiting(id, Wait::Discard(executor)) {
                self.discard_once_verified(executor, id);
            }
        }
        self.run_audit(|audit, facts| audit.handle_inventory(executor, facts));
    }

    /// A program whose checkpoint is lost, or a fork whose parent's is, can still go on where later `drafts` are.
    fn try_on_holder(&mut self, holder: Boot, id: ProgramId, drafts: &[Moment]) {
        let is_due = |it: &&Program| {
            it.awaits_holder_of(drafts) && it.next_try_at(&self.fleet.wall, self.now) <= self.now
        };
        let waiting = self.fleet.programs().get(&id).filter(is_due);
        if waiting.is_some_and(|it| self.place(&wakes::wish(it, Some(holder))).is_ok()) {
            self.begin_incarnation(id, holder);
        }
    }

    /// The fallback is dropped once the layers that replace its part of the journal are verified.
    pub(super) fn handle_drop_fallback(&mut self, id: ProgramId) {
        let wait = self.fleet.program(id).map(Wait::to_drop_fallback);
        if let Some(wait) = wait.filter(|it| !self.audit.is_waiting(id, *it)) {
            self.audit.wait(Subject::Program(id), wait, self.now);
        }
    }

    /// Has the store's copies of the program's new ways back read, once those are saved. Returns whether any is not.
    pub(super) fn have_ways_back_read(&mut self, id: ProgramId) -> bool {
        let Some(Program { record, saved, .. }) = self.fleet.program(id) else { return false };
        // Holders keep the refuge anyway, and the reading is to be the last thing before they let go.
        let is_refuge = |record: &ProgramRecord, checkpoint: &Checkpoint| {
            let mut refuge = record.history.refuge.iter().map(|it| &it.lineage);
            refuge.any(|it| {
                it.parent.as_ref().map_or(&it.checkpoint, |it| &it.checkpoint) == checkpoint
            })
        };
        let mut has_unsaved = false;
        let unread = record.archive.unread_ways_back(id).filter(|it| !is_refuge(record, it.1));
        for unread @ (of, checkpoint) in unread {
            let is_saved = saved.iter().any(|it| {
                it.archive.unread_ways_back(id).any(|it| it == unread) && !is_refuge(it, checkpoint)
            });
            let wait = checkpoint.layers.last().map(|top| Wait::WayBack(id, top.moment()));
            if let Some(wait) = wait.filter(|it| is_saved && !self.audit.is_waiting(of, *it)) {
                self.audit.wait(Subject::Program(of), wait, self.now);
            }
            has_unsaved |= !is_saved;
        }
        has_unsaved
    }

    /// The program waits, without an owner, until its layers are repaired.
    pub(super) fn handle_unrestorable(&mut self, owner: Boot, id: ProgramId, at: Position) {
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        let Some(program @ Program { record, .. }) = self.fleet.program(id) else { return };
        if record.stopping && !self.must_deliver(program) {
            return self.reassign(id, Some(owner));
        }
        let whose = record.history.latest.parent.as_ref().map_or(id, |parent| parent.id);
        // The audit may find nothing wrong, time after time.
        self.fleet.change(id, |program| program.back_off(self.now));
        self.audit.wait(Subject::Program(whose), Wait::Restore(id), self.now);
    }
}
