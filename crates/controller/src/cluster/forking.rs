//! Asks the executor that a [`PendingFork`] names, and makes the program once its past is known.

use driftwood_protocol::audit::Subject;
use driftwood_protocol::rewind::{Found, NotFound, Purpose};
use driftwood_protocol::{Boot, Position, ProgramId, Spec};
use rand::Rng;

use super::commands::check_namespace;
use super::fleet::Program;
use super::goals::Goal;
use super::pending_fork::{PendingFork, Source};
use super::reviews::{check_depth, refusal_of};
use super::rewinding::Rewinder;
use super::{Answer, Cluster, RequestId};
use crate::records::ProgramRecord;
use crate::view::RefusalKind::{Invalid, Pending, Unavailable};
use crate::view::{Fork, Refusal};

impl Cluster {
    pub(super) fn fork(&mut self, name: &str, fork: Fork) -> Result<Goal, Refusal> {
        if let Some(id) = self.check_new_name(&fork.name, fork.request.as_ref())? {
            return Ok(Goal::Live(id));
        }
        if fork.paused && fork.release {
            return Err(Invalid.because("a fork cannot be both paused and released"));
        }
        let (question, clock) = (self.leader.rng.random(), self.sleep_clock());
        let parent = self.named_program(name)?;
        check_namespace(&fork.name, &parent.spec.app)?;
        self.check_quota(&parent.spec.app, 1, parent.spec.memory_bytes)?;
        let mut pending = PendingFork::new(fork, question, parent, &self.fleet, clock)?;
        self.home_for(&parent.spec.module, Some(parent.id()))?;
        match pending.source() {
            Source::Record(past) => {
                let record = pending.record(parent, past.clone());
                return self.make_fork(&pending, &parent.spec.clone(), record).map(Goal::Live);
            }
            Source::Owner(_) => self.locate_once_proved(parent.incarnation(), question),
            Source::Review(_) => {
                let (of, before) = (parent.incarnation(), pending.fork.before);
                pending.handle_asked(self.ask_for_review(
                    of,
                    before,
                    Purpose::Fork,
                    Rewinder::Operator,
                )?);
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
            let parent = this.surviving(pending.parent())?;
            this.make_fork(pending, &parent.spec.clone(), pending.record(parent, past))
        });
    }

    pub(super) fn handle_review_for_fork(
        &mut self,
        question: u64,
        answer: Result<Box<Found>, NotFound>,
    ) {
        self.answer_fork(question, |this, pending| {
            let parent = this.surviving(pending.parent())?;
            let (name, new) = (&parent.spec.name, &pending.fork.name);
            let command = format!("fork {name} --name {new}");
            let is_stale =
                matches!(pending.source(), Source::Review(Some(it)) if it.has_old_segments(parent));
            let found = answer.map_err(|why| match why {
                NotFound::Unreadable(why) if is_stale => {
                    Unavailable.because(format!("its history has changed meanwhile: {why}"))
                }
                why => refusal_of(why, "fork", name, &command),
            })?;
            let period = this.period_of(parent, &found).filter(|_| pending.is_about(parent));
            let period = period.ok_or_else(|| Unavailable.because("it has changed meanwhile"))?;
            check_depth(&period)?;
            let record = pending.record_at(parent, &period, &found);
            this.make_fork(pending, &period.spec, record)
        });
    }

    /// `parents` is the spec that goes with the past in its first `record`.
    fn make_fork(
        &mut self,
        pending: &PendingFork,
        parents: &Spec,
        record: ProgramRecord,
    ) -> Result<ProgramId, Refusal> {
        let Fork { name, request, .. } = &pending.fork;
        if let Some(id) = self.check_new_name(name, request.as_ref())? {
            return Ok(id);
        }
        let parents = self.with_missed_limits(self.surviving(pending.parent())?, parents);
        self.check_quota(&parents.app, 1, parents.memory_bytes)?;
        let owner = self.home_for(&parents.module, record.history.parent().map(|it| it.id))?;
        let spec =
            parents.for_program(self.fleet.next_id(), self.leader.random_uid(), name.clone());
        let child = self.launch(spec, record, owner);
        self.adopt_fork(pending.parent(), child, pending.replaces_parent());
        Ok(child)
    }

    /// Gives a new fork what it has of its parent besides the past.
    pub(super) fn adopt_fork(
        &mut self,
        parent: ProgramId,
        child: ProgramId,
        replaces_parent: bool,
    ) {
        let name = self.fleet.program(parent).map(|it| it.spec.name.clone()).unwrap_or_default();
        self.record_event_of(child, format!("was forked from {name}"));
        let layers_of =
            self.fleet.program(child).and_then(|it| Some(it.record.history.parent()?.id));
        self.tell_holders(layers_of.unwrap_or(parent));
        let changed = self.accesses.handle_fork(parent, child, self.now_ms());
        self.save_accesses(changed);
        self.remember_secrets(child, &self.families.subtree(parent)[1..]);
        self.fork_children(parent, child, replaces_parent);
    }

    /// Called whenever a program's record has been saved or deleted.
    pub(super) fn release_parent(&mut self, id: ProgramId) {
        let record = self.fleet.program(id).map(|it| &it.record);
        let pinned = record.filter(|it| it.is_in_store_alone()).and_then(|it| it.history.parent());
        let pinned = pinned.map(|it| it.id);
        if record.is_some_and(|it| it.archive.has_inherited() && !it.is_left()) {
            self.review_archive_soon(id);
        }
        pinned.into_iter().for_each(|parent| self.tell_holders(parent));
        let records = Vec::from_iter(self.fleet.program(id).into_iter().flat_map(Program::records));
        for parent in self.forks.retain(id, &records) {
            self.housekeeping.collect_soon(parent, self.now);
            self.audit.reconsider(Subject::Program(parent), self.now);
            self.tell_holders(parent);
        }
    }
}
