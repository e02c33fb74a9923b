//! Asks the executor that a [`PendingFork`] names, and makes the program once its past is known.

use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::Order;
use driftwood_protocol::fork::Rescue;
use driftwood_protocol::{Boot, Checkpoint, Lineage, Position, ProgramId, Spec};
use rand::Rng;

use super::commands::check_namespace;
use super::fleet::Program;
use super::goals::Goal;
use super::pending_fork::{PendingFork, Source, cannot_fork};
use super::{Answer, Cluster, RequestId};
use crate::records::ProgramRecord;
use crate::view::RefusalKind::{Pending, Unavailable};
use crate::view::{Fork, Refusal};

impl Cluster {
    pub(super) fn fork(&mut self, name: &str, fork: Fork) -> Result<Goal, Refusal> {
        if let Some(id) = self.check_new_name(&fork.name, fork.request.as_ref())? {
            return Ok(Goal::Live(id));
        }
        let (question, clock) = (self.leader.rng.random(), self.sleep_clock());
        let parent = self.named_program(name)?;
        check_namespace(&fork.name, &parent.spec.app)?;
        self.check_quota(&parent.spec.app, 1, parent.spec.memory_bytes)?;
        let pending = PendingFork::new(fork, question, parent, &self.fleet, self.now, clock)?;
        self.home_for(&parent.spec.module, Some(parent.id()))?;
        match pending.source() {
            Source::Record(past) => {
                return self.make_fork(&pending, past.clone(), None).map(Goal::Live);
            }
            Source::Owner(_) => self.locate_once_proved(parent.incarnation(), question),
            &Source::Rescuer(rescuer) => {
                self.order(rescuer, Order::Rescue(question, self.durable_past(parent)))
            }
            Source::NotYet => {}
        }
        Ok(Goal::Fork(Box::new(pending)))
    }

    pub(super) fn why_not_forked(&self, pending: &PendingFork) -> Refusal {
        match self.surviving(pending.parent()) {
            Ok(parent) if pending.is_worth_waiting_for(parent, &self.fleet) => {
                Pending.because(self.describe(parent))
            }
            Ok(parent) => {
                Unavailable.because(format!("`{}` has changed meanwhile", parent.spec.name))
            }
            Err(gone) => gone,
        }
    }

    pub(super) fn handle_located(&mut self, owner: Boot, question: u64, durable: Position) {
        // A backup asks too, with its request's number.
        self.handle_reading(RequestId(question), Answer::Located(durable));
        self.answer_fork(question, |this, pending| {
            let past = pending.handle_located(owner, durable, &this.fleet);
            let past = past.ok_or_else(|| this.why_not_forked(pending))?;
            this.make_fork(pending, past, None)
        });
    }

    pub(super) fn handle_rescued(
        &mut self,
        question: u64,
        rescued: Result<(Checkpoint, Rescue), String>,
    ) {
        self.answer_fork(question, |this, pending| {
            let (past, rescue) =
                pending.handle_rescued(rescued, this.surviving(pending.parent())?)?;
            this.make_fork(pending, past, Some(rescue))
        });
    }

    fn make_fork(
        &mut self,
        pending: &PendingFork,
        past: Lineage,
        rescue: Option<Rescue>,
    ) -> Result<ProgramId, Refusal> {
        let Fork { name, request, .. } = &pending.fork;
        if let Some(id) = self.check_new_name(name, request.as_ref())? {
            return Ok(id);
        }
        let parent = self.surviving(pending.parent())?;
        let parents = match rescue.as_ref().is_some_and(|it| it.is_before_upgrade) {
            true => self.spec_before_upgrade(parent)?.into(),
            false => parent.spec.clone(),
        };
        let record = pending.record(parent, &parents, past, rescue);
        self.check_quota(&parents.app, 1, parents.memory_bytes)?;
        let layers_of = record.history.parent().map_or(parents.id, |it| it.id);
        let owner = self.home_for(&parents.module, Some(layers_of))?;
        let spec =
            parents.for_program(self.fleet.next_id(), self.leader.random_uid(), name.clone());
        self.record_event(name.clone(), format!("was forked from {}", parents.name));
        let child = self.launch(spec, record, owner);
        self.tell_holders(layers_of);
        let changed = self.accesses.handle_fork(parents.id, child);
        self.save_accesses(changed);
        self.fork_children(parents.id, child, pending.is_rescue());
        Ok(child)
    }

    fn spec_before_upgrade(&self, parent: &Program) -> Result<Spec, Refusal> {
        let old_code = parent.record.history.refuge.as_ref().and_then(|it| it.old_code.as_ref());
        let spec = old_code.and_then(|old| self.apps.before_upgrade(&parent.spec, old));
        let why = "it has failed since its upgrade, and the revision that it had before is no longer kept";
        spec.filter(|it| self.may_use_module(&it.module)).ok_or_else(|| cannot_fork(parent, why))
    }

    /// Called whenever a program's record has been saved or deleted. Few programs have such forks at a time.
    pub(super) fn release_parent(&mut self, id: ProgramId, new: Option<&ProgramRecord>) {
        if new.is_some_and(|new| new.history.parent().is_some()) {
            return;
        }
        for parent in self.forks.remove(id) {
            self.housekeeping.collect_soon(parent, self.now);
            self.audit.reconsider(Subject::Program(parent), self.now);
            self.tell_holders(parent);
        }
    }
}
