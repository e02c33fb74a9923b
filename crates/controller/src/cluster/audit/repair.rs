//! Advances each audit task: asks the next executor, or acts on the answers once all have been
//! asked.

use std::time::Duration;

use driftwood_protocol::audit::{Condition, Object, Subject};
use driftwood_protocol::control::Order;
use driftwood_protocol::{Boot, History, Layer, ProgramId};

use super::{AuditTask, Question};
use crate::cluster::{Cluster, TICK};
use crate::records::{Key, ProgramRecord};

const INQUIRIES_PER_TICK: usize = 256;
const ROUND_EVERY: Duration = Duration::from_secs(2);
/// The slower pace for objects that are lost, which an operator may yet put back.
const LOST_ROUND_EVERY: Duration = Duration::from_secs(30);

impl Cluster {
    pub(super) fn advance_audit_tasks(&mut self) {
        for _ in 0..INQUIRIES_PER_TICK {
            let Some((_, subject)) = self.audit.due.first().filter(|(at, _)| *at <= self.now)
            else {
                break;
            };
            self.advance_audit_task(&subject.clone());
        }
        self.notice_all_repaired();
    }

    pub(in crate::cluster) fn handle_audited(
        &mut self,
        executor: Boot,
        subject: Subject,
        mut findings: Vec<(Object, Condition)>,
    ) {
        // An answer to an earlier connection's question may be of any age.
        let question = self.audit.asked.get_mut(&executor).and_then(|it| it.remove(&subject));
        let Some(Question { is_hedge, .. }) = question else { return };
        let named = self.named(&subject);
        let unnamed = findings.extract_if(.., |(object, _)| !named.contains(object));
        let has_restored_garbage = unnamed.filter(|it| it.1 == Condition::Restored).count() > 0;
        if let (Subject::Program(id), true) = (&subject, has_restored_garbage) {
            self.housekeeping.collect_soon(*id, self.now);
        }

        let is_keeper = self.keepers(&subject).contains(&executor);
        let AuditTask { states, has_asked_keeper, hedging, .. } =
            self.audit.open(subject.clone(), self.now);
        let damaged_before = states.damaged().count();
        let audited = Vec::from_iter(findings.iter().map(|(object, _)| object.clone()));
        let is_in_vain =
            findings.iter().any(|it| matches!(it.1, Condition::Damaged | Condition::Unknown));
        let repaired = match is_hedge {
            true => states.handle_hedge_answer(executor, findings),
            false => states.handle_answer(executor, findings),
        };
        hedging.handle_answer(executor, repaired > 0, is_in_vain);
        if !is_hedge {
            states.note_reader(audited, is_keeper && *has_asked_keeper);
        }
        if states.damaged().count() + repaired > damaged_before {
            self.notice_damage();
        }
        self.count_repairs(repaired);
        self.advance_audit_task(&subject);
    }

    /// Whether a program that is not being restored has a keeper, or is about to be given one.
    fn can_be_kept(&self, subject: &Subject) -> bool {
        let has_candidate = || self.fleet.executors().values().any(|it| it.may_stand_by());
        self.program_of(subject).is_some_and(|program| match program.record.outcome {
            None => program.is_live() && !self.keepers(subject).is_empty(),
            Some(_) => program.standbys_needed() > 0 && has_candidate(),
        })
    }

    /// A former holder may have become the owner or the standby again.
    fn has_duty(&self, executor: Boot, subject: &Subject) -> bool {
        let record = self.program_of(subject).map(|program| &program.record);
        record.is_some_and(|it| it.holders().any(|it| it == executor))
    }

    fn needs_keeping(&self, subject: &Subject) -> bool {
        self.program_of(subject).is_some_and(|it| it.is_live() || it.standbys_needed() > 0)
    }

    pub(super) fn audit_task(&mut self, subject: &Subject) -> &mut AuditTask {
        self.audit.tasks.get_mut(subject).expect("only an open audit task is advanced")
    }

    fn advance_audit_task(&mut self, subject: &Subject) {
        if let Some(due_at) = self.audit_task(subject).due_at.take() {
            self.audit.due.remove(&(due_at, subject.clone()));
        }
        let named = self.named(subject);
        let replaced = self.audit_task(subject).states.retain(&named);
        self.count_repairs(replaced);
        self.save_damage(subject);
        if self.can_be_kept(subject) {
            self.audit_task(subject).states.verify_unkept();
        }
        for former_holder in self.audit_task(subject).states.poll_released() {
            self.progressed = true;
            // Otherwise it keeps them, and reports them as leftovers again.
            if let &Subject::Program(id) = subject
                && self.dependants(id).all(|it| it.is_live() || it.record.outcome.is_some())
                && !self.has_duty(former_holder, subject)
                && (self.can_be_kept(subject) || !self.needs_keeping(subject))
            {
                self.order(former_holder, Order::Discard(id));
            }
        }

        let states = &self.audit.tasks[subject].states;
        if let Some(awaited) = states.awaited() {
            return self.hedge_against(awaited, subject);
        }
        let (is_verified, is_damaged) = (states.is_verified(), states.is_damaged());
        if !self.awaits_parents_layers(subject) {
            self.resume_if_unharmed(subject);
        } else if is_verified {
            self.audit.open(subject.clone(), self.now + TICK);
            return;
        }
        if is_verified && !is_damaged {
            // Resuming may have given it more to do.
            if self.audit_task(subject).due_at.is_none() {
                self.audit.tasks.remove(subject);
            }
            return;
        }
        // Mere verifying must not compete with the program's restore.
        let must_yield = !is_damaged && self.is_being_restored(subject);
        match self.next_to_ask(subject) {
            Some(next) if must_yield || self.audit.busy_since(next, subject).is_some() => {
                self.audit.open(subject.clone(), self.now + TICK);
                self.hedge_against(next, subject);
            }
            Some(next) => {
                self.audit_task(subject).has_asked_keeper = self.keepers(subject).contains(&next);
                let objects = self.audit_task(subject).states.ask(next);
                self.order_audit(next, subject, objects, false);
                self.hedge_against(next, subject);
            }
            None => self.end_round(subject),
        }
    }

    pub(super) fn order_audit(
        &mut self,
        executor: Boot,
        subject: &Subject,
        objects: Vec<Object>,
        is_hedge: bool,
    ) {
        let question = Question { asked_at: self.now, is_hedge };
        let asked = self.audit.asked.entry(executor).or_default();
        let earlier = asked.insert(subject.clone(), question);
        assert!(earlier.is_none(), "an answer could be taken for that to another question");
        self.order(executor, Order::Audit(subject.clone(), objects));
    }

    fn is_being_restored(&self, subject: &Subject) -> bool {
        let Subject::Program(id) = subject else { return false };
        self.fleet.program(*id).is_some_and(|it| it.record.owner().is_some() && !it.is_live())
    }

    /// Holders go first, since they can repair what they find. But anybody can verify.
    fn next_to_ask(&self, subject: &Subject) -> Option<Boot> {
        let AuditTask { states, first, .. } = &self.audit.tasks[subject];
        let may_ask = |boot: &Boot| {
            let is_able = |boot| self.fleet.executors()[boot].presence.is_responsive();
            self.audit.asked.contains_key(boot) && is_able(boot) && !states.asked().contains(boot)
        };
        let holders = self.holders(subject);
        let holder = first.iter().chain(&holders).copied().filter(may_ask);
        holder.min_by_key(|boot| self.fleet.executors()[boot].is_cut_off).or_else(|| {
            let has_asked_other = states.asked().iter().any(|boot| !holders.contains(boot));
            let is_needed =
                !has_asked_other && (states.asked().is_empty() || !states.is_verified());
            let others = self.audit.asked.iter().filter(|(boot, _)| is_needed && may_ask(boot));
            let best =
                others.min_by_key(|(boot, it)| (self.fleet.executors()[boot].is_cut_off, it.len()));
            best.map(|(&boot, _)| boot)
        })
    }

    /// Whether this is a fork that could not be restored, and what it inherits is still in doubt.
    pub(super) fn awaits_parents_layers(&self, subject: &Subject) -> bool {
        let &Subject::Program(id) = subject else { return false };
        let is_in_doubt = |layer: &Object| {
            self.audit.tasks.get(&layer.subject()).is_some_and(|it| it.states.is_in_doubt(layer))
        };
        self.parents_layers(id).iter().any(is_in_doubt) && self.is_unrestorable(id)
    }

    /// Does what has waited for the store to have a good copy of the program's latest checkpoint.
    /// The fallback is not waited for, since it may stay unread, or neither repaired nor lost, for good.
    fn resume_if_unharmed(&mut self, subject: &Subject) {
        let &Subject::Program(id) = subject else { return };
        let states = &self.audit.tasks[subject].states;
        let is_harmed = |it: &ProgramRecord| {
            let mut layers = it.history.latest.checkpoint.layers.iter();
            layers.any(|layer| states.is_pending(&Object::Layer(id, *layer)))
        };
        if self.fleet.program(id).is_some_and(|it| it.records().any(is_harmed)) {
            return;
        }
        let task = self.audit_task(subject);
        let (dropping_fallback, unrestorable) =
            (task.dropping_fallback.take(), task.unrestorable.take());
        task.has_retried_fallback = false;
        let Some(program) = self.fleet.program(id) else { return };
        let latest = (program.incarnation(), program.record.history.latest.checkpoint.clone());
        if dropping_fallback == Some(latest) && program.deferred.checkpoint.is_none() {
            self.fleet.change(id, |it| it.deferred.drop_fallback = true);
            self.advance_history(id);
        }
        if unrestorable.is_some() && self.awaits_repair(id) {
            self.reassign(id, None);
        }
    }

    pub(super) fn is_unrestorable(&self, id: ProgramId) -> bool {
        let task = self.audit.tasks.get(&Subject::Program(id));
        task.is_some_and(|it| it.unrestorable.is_some()) && self.awaits_repair(id)
    }

    /// An operator may have stopped it, and even retried it, since it was found to be unrestorable.
    fn awaits_repair(&self, id: ProgramId) -> bool {
        let record = &self.fleet.program(id).expect("it exists").record;
        record.owner().is_none()
            && record.outcome.is_none()
            && !self.fleet.unassigned().contains(&id)
    }

    /// Everybody who could help has been asked, and something is still in doubt.
    fn end_round(&mut self, subject: &Subject) {
        let states = &self.audit.tasks[subject].states;
        // If nobody could be asked, all the answers are old.
        let is_lost = !states.asked().is_empty() && states.is_lost(&self.holders(subject));
        let is_disputed = self.audit_task(subject).states.end_round();
        let is_final = match *subject {
            Subject::Module(_) => is_lost,
            Subject::Program(id) => {
                self.do_without_files(id, is_lost, is_disputed);
                // The standby must not go on trying to download what is lost, if only a fork or a fallback needs it.
                if self.harmed(id).any(|it| it.spec.id != id || it.record.outcome.is_some()) {
                    self.tell_standbys(id);
                }
                is_lost && self.harmed(id).all(|it| it.record.outcome.is_some())
            }
        };
        let pause = if is_final { LOST_ROUND_EVERY } else { ROUND_EVERY };
        self.audit.open(subject.clone(), self.now + pause);
    }

    /// No file has repaired the store, but the program's memory or its other lineage may.
    fn do_without_files(&mut self, id: ProgramId, is_lost: bool, is_disputed: bool) {
        let Some(program) = self.fleet.program(id) else { return };
        let subject = Subject::Program(id);
        let History { fallback, .. } = &program.record.history;
        let has_good_fallback =
            fallback.as_ref().is_some_and(|it| !self.audit.is_damaged(id, &it.checkpoint));
        let AuditTask { states, unrestorable, has_retried_fallback, .. } =
            &self.audit.tasks[&subject];
        let is_waiting = unrestorable.is_some() && states.is_verified() && self.awaits_repair(id);
        let is_fallback_lost = is_lost && fallback.is_some() && !has_good_fallback;
        let (is_live, has_retried_fallback) = (program.is_live(), *has_retried_fallback);

        match (self.newest_damaged(id), program.record.owner()) {
            // Until it is live, the fallback may be the only lineage that can be replayed.
            (None, _) if is_fallback_lost && is_live => {
                self.fleet.change(id, |it| it.record.history.fallback = None);
                self.unsaved.routinely(Key::Program(id));
            }
            // The next round will show whether the fallback is good again.
            (Some(_), Some(_)) if is_disputed && self.may_lose_better_fallback(id) => {}
            (Some(layer), Some(owner)) if is_live => {
                self.order(owner, Order::Rebase(id, layer));
            }
            // The fallback may have been repaired only after it was tried.
            (Some(_), None) if is_waiting && has_good_fallback && !has_retried_fallback => {
                let task = self.audit_task(&subject);
                (task.unrestorable, task.has_retried_fallback) = (None, true);
                self.reassign(id, None);
            }
            _ => {}
        }
    }

    /// The last of the damaged layers of the program's latest checkpoint.
    pub(super) fn newest_damaged(&self, id: ProgramId) -> Option<Layer> {
        let latest = &self.fleet.program(id)?.record.history.latest;
        let mut damaged = self.audit.tasks[&Subject::Program(id)].states.damaged().rev();
        damaged.find_map(|object| match object {
            Object::Layer(_, layer) => latest.checkpoint.layers.contains(layer).then_some(*layer),
            Object::Module(_) => None,
        })
    }
}
