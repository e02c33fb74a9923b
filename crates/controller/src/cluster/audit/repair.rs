//! Takes each inquiry a step further: asks the next executor, or acts on what all have said.

use std::time::Duration;

use driftwood_protocol::audit::{Condition, Object, Subject};
use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::{Boot, History, ProgramId};

use super::Inquiry;
use crate::cluster::{Cluster, TICK};
use crate::records::Key;
use crate::view::{NodeRole, NodeState};

/// Each holds one object in memory, and shares the store with restores.
const AUDITS_PER_EXECUTOR_MAX: usize = 2;
const INQUIRIES_PER_TICK: usize = 256;
const ROUND_EVERY: Duration = Duration::from_secs(2);
/// For what is lost, and may yet be put back by an operator.
const LOST_ROUND_EVERY: Duration = Duration::from_secs(30);
/// How long a program waits for an executor that is down, whose disk may have the last good copy.
/// After that its users are told, though a copy that turns up later is still put back for `retry`.
const RESTART_WITHIN: Duration = Duration::from_secs(60);

impl Cluster {
    pub(super) fn pursue_inquiries(&mut self) {
        for _ in 0..INQUIRIES_PER_TICK {
            let Some((_, subject)) = self.audit.due.first().filter(|(at, _)| *at <= self.now)
            else {
                break;
            };
            self.pursue_inquiry(&subject.clone());
        }
        self.notice_wholeness();
    }

    pub(in crate::cluster) fn handle_audited(
        &mut self,
        executor: Boot,
        subject: Subject,
        mut findings: Vec<(Object, Condition)>,
    ) {
        // An answer to an earlier connection's question may be of any age.
        if !self.audit.asked.get_mut(&executor).is_some_and(|asked| asked.remove(&subject)) {
            return;
        }
        let named = self.named(&subject);
        let unnamed = findings.extract_if(.., |(object, _)| !named.contains(object));
        let has_revived_garbage = unnamed.filter(|it| it.1 == Condition::Restored).count() > 0;
        if let (Subject::Program(id), true) = (&subject, has_revived_garbage) {
            self.housekeeping.collect_soon(*id, self.now);
        }

        let case = &mut self.audit.open(subject.clone(), self.now).case;
        let damaged_before = case.damaged().count();
        let repaired = case.handle_answer(executor, findings);
        if case.damaged().count() + repaired > damaged_before {
            self.notice_damage();
        }
        self.count_repairs(repaired);
        self.pursue_inquiry(&subject);
    }

    fn inquiry(&mut self, subject: &Subject) -> &mut Inquiry {
        self.audit.inquiries.get_mut(subject).expect("only an open inquiry is pursued")
    }

    fn pursue_inquiry(&mut self, subject: &Subject) {
        if let Some(due_at) = self.inquiry(subject).due_at.take() {
            self.audit.due.remove(&(due_at, subject.clone()));
        }
        let named = self.named(subject);
        let replaced = self.inquiry(subject).case.retain(&named);
        self.count_repairs(replaced);
        for leaver in self.inquiry(subject).case.poll_released() {
            self.progressed = true;
            if let Subject::Program(id) = subject {
                self.order(leaver, Order::Discard(*id));
            }
        }

        let case = &self.audit.inquiries[subject].case;
        if case.is_awaiting() {
            return;
        }
        if case.is_verified() && !case.is_damaged() {
            return self.close_inquiry(subject);
        }
        // Mere verifying must not compete with the program's restore.
        let must_yield = !case.is_damaged() && self.is_being_restored(subject);
        let is_busy = |it: &Boot| self.audit.asked[it].len() >= AUDITS_PER_EXECUTOR_MAX;
        match self.next_to_ask(subject) {
            Some(next) if must_yield || is_busy(&next) => {
                self.audit.open(subject.clone(), self.now + TICK);
            }
            Some(next) => {
                let objects = self.inquiry(subject).case.ask(next);
                self.audit.asked.entry(next).or_default().insert(subject.clone());
                self.order(next, Order::Audit(subject.clone(), objects));
            }
            None => self.end_round(subject),
        }
    }

    fn is_being_restored(&self, subject: &Subject) -> bool {
        let Subject::Program(id) = subject else { return false };
        self.programs.get(id).is_some_and(|it| it.record.owner().is_some() && !it.is_live())
    }

    /// Holders go first, since they can repair what they find. But anybody can verify.
    fn next_to_ask(&self, subject: &Subject) -> Option<Boot> {
        let Inquiry { case, first, .. } = &self.audit.inquiries[subject];
        let may_ask = |boot: &Boot| {
            let is_able = |boot| self.executors[boot].presence.is_speaking();
            self.audit.asked.contains_key(boot) && is_able(boot) && !case.asked().contains(boot)
        };
        let holders = self.holders(subject);
        let holder = first.iter().chain(&holders).copied().filter(may_ask);
        holder.min_by_key(|boot| self.executors[boot].is_cut_off).or_else(|| {
            let has_asked_other = case.asked().iter().any(|boot| !holders.contains(boot));
            let is_needed = !has_asked_other && (case.asked().is_empty() || !case.is_verified());
            let others = self.audit.asked.iter().filter(|(boot, _)| is_needed && may_ask(boot));
            let best = others.min_by_key(|(boot, it)| (self.executors[boot].is_cut_off, it.len()));
            best.map(|(&boot, _)| boot)
        })
    }

    /// The store has a good copy of all that was in doubt.
    fn close_inquiry(&mut self, subject: &Subject) {
        let inquiry = self.audit.inquiries.remove(subject).expect("it was open");
        let &Subject::Program(id) = subject else { return };
        let Some(program) = self.programs.get_mut(&id) else { return };
        let resting_on = (program.incarnation(), program.record.history.latest.checkpoint.clone());
        if inquiry.settling == Some(resting_on) && program.put_off.checkpoint.is_none() {
            program.put_off.settle = true;
            self.advance_history(id);
        }
        if inquiry.unrestorable.is_some() && self.awaits_repair(id) {
            self.rehouse(id, None);
        }
    }

    /// An operator may have stopped it, and even retried it, since it was found to be unrestorable.
    fn awaits_repair(&self, id: ProgramId) -> bool {
        let record = &self.programs[&id].record;
        record.owner().is_none() && record.outcome.is_none() && !self.homeless.contains_key(&id)
    }

    /// Everybody who could help has been asked, and something is still in doubt.
    fn end_round(&mut self, subject: &Subject) {
        let is_lost = self.audit.inquiries[subject].case.is_lost(&self.holders(subject));
        self.inquiry(subject).case.end_round();
        let is_final = match *subject {
            Subject::Module(_) => is_lost,
            Subject::Program(id) => {
                self.do_without_files(id, is_lost);
                is_lost && self.programs[&id].record.outcome.is_some()
            }
        };
        let pause = if is_final { LOST_ROUND_EVERY } else { ROUND_EVERY };
        self.audit.open(subject.clone(), self.now + pause);
    }

    /// No file has repaired the store, but the program's memory or its other lineage may.
    fn do_without_files(&mut self, id: ProgramId, is_lost: bool) {
        let (subject, program) = (Subject::Program(id), &self.programs[&id]);
        let History { latest, fallback } = &program.record.history;
        let has_good_fallback =
            fallback.as_ref().is_some_and(|it| !self.audit.is_damaged(id, &it.checkpoint));
        let Inquiry { case, unrestorable, has_retried_fallback, .. } =
            &self.audit.inquiries[&subject];
        let newest_damaged = case.damaged().rev().find_map(|object| match object {
            Object::Layer(_, layer) => latest.checkpoint.layers.contains(layer).then_some(*layer),
            Object::Module(_) => None,
        });
        let is_waiting = unrestorable.is_some() && case.is_verified() && self.awaits_repair(id);

        match (newest_damaged, program.record.owner()) {
            (None, _) if is_lost && fallback.is_some() && !has_good_fallback => {
                self.program(id).record.history.fallback = None;
                self.unsaved.routinely(Key::Program(id));
            }
            (Some(layer), Some(owner)) if program.is_live() => {
                self.order(owner, Order::Rebase(id, layer));
            }
            // The fallback may have been repaired only after it was tried.
            (Some(_), None) if is_waiting && has_good_fallback && !has_retried_fallback => {
                let inquiry = self.inquiry(&subject);
                (inquiry.unrestorable, inquiry.has_retried_fallback) = (None, true);
                self.rehouse(id, None);
            }
            (Some(_), None) if is_waiting && is_lost && !self.may_a_disk_return() => {
                let why = self.inquiry(&subject).unrestorable.take().unwrap_or_default();
                let why = format!("no good copy of its checkpoint is left on any executor: {why}");
                self.end_program(id, Outcome::Diverged(why));
            }
            _ => {}
        }
    }

    fn may_a_disk_return(&self) -> bool {
        let is_unheard = |node: &crate::view::NodeView| {
            let has_reported = node.boot.is_some_and(|boot| self.audit.asked.contains_key(&boot));
            node.role == NodeRole::Executor && (node.state == NodeState::Down || !has_reported)
        };
        self.since(self.audit.evicted_at) < RESTART_WITHIN && self.nodes().iter().any(is_unheard)
    }
}
