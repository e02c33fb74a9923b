//! Makes a new program from another's past.
//!
//! ```text
//!   a live parent:    Locate ─▶ Located ─┐
//!                                        ├─▶ one commit: the child's spec, and a history that names the past
//!   a failed parent:  Rescue ─▶ Rescued ─┘
//! ```
//!
//! The parent takes no part. Its record changes only if it has failed, and hands its children over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::{Incarnation, Order, Outcome};
use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::{Boot, Checkpoint, Layer, Lineage, Position, ProgramId};
use rand::Rng;

use super::Cluster;
use super::commands::check_namespace;
use super::fleet::{Fleet, Program};
use super::goals::Goal;
use super::policies::recovery;
use crate::records::ProgramRecord;
use crate::view::RefusalKind::{Conflict, Pending, Unavailable};
use crate::view::{Fork, Refusal};

/// A fork that waits for an executor to say where the parent's past ends.
#[derive(Clone)]
pub struct PendingFork {
    fork: Fork,
    parent: Incarnation,
    /// Nobody, if the parent has no checkpoint of its own yet.
    asked: Option<Boot>,
    /// Random, as the answer may reach a later leader.
    pub question: u64,
    pub is_rescue: bool,
}

/// For each program, the forks whose histories name its layers.
#[derive(Default)]
pub struct Forks(BTreeMap<ProgramId, BTreeSet<ProgramId>>);

impl Forks {
    pub fn add(&mut self, id: ProgramId, record: &ProgramRecord) {
        if let Some(parent) = record.history.parent() {
            self.0.entry(parent.id).or_default().insert(id);
        }
    }

    /// The fork names no other program's layers any more. Returns whose it did.
    pub fn remove(&mut self, fork: ProgramId) -> Vec<ProgramId> {
        let mut released = Vec::new();
        self.0.retain(|&parent, forks| {
            released.extend(forks.remove(&fork).then_some(parent));
            !forks.is_empty()
        });
        released
    }

    pub fn of(&self, parent: ProgramId) -> impl Iterator<Item = &ProgramId> {
        self.0.get(&parent).into_iter().flatten()
    }

    /// The layers of `id` that its forks need, whether or not it still exists.
    pub fn inherited_layers(&self, id: ProgramId, fleet: &Fleet) -> Option<BTreeSet<Layer>> {
        let records = fleet.each(self.0.get(&id)?).flat_map(Program::records);
        let parents = records.filter_map(|record| record.history.parent());
        Some(parents.flat_map(|parent| &parent.checkpoint.layers).copied().collect())
    }

    /// The first program in `range` that has such forks. It may have been removed.
    pub fn first_parent(&self, range: impl RangeBounds<ProgramId>) -> Option<ProgramId> {
        self.0.range(range).next().map(|(&id, _)| id)
    }
}

impl Cluster {
    pub(super) fn fork(&mut self, name: &str, fork: Fork) -> Result<Goal, Refusal> {
        if let Some(id) = self.check_new_name(&fork.name, fork.request.as_ref())? {
            return Ok(Goal::Live(id));
        }
        let question = self.leader.rng.random();
        let program = self.named_program(name)?;
        check_namespace(&fork.name, &program.spec.app)?;
        self.check_quota(&program.spec.app, 1, program.spec.memory_bytes)?;
        let cannot = |why: &str| Conflict.because(format!("cannot fork `{name}`: {why}"));
        let (parent, history) = (program.incarnation(), &program.record.history);
        if let Some(long_sleep) = program.long_sleep() {
            let slept_until_ns = Some(long_sleep.uptime_ns(self.settings.clock(self.now)));
            let lineage = Lineage { slept_until_ns, ..history.latest.clone() };
            let pending = PendingFork { fork, parent, asked: None, question, is_rescue: false };
            return self.make_fork(&pending, lineage, None).map(Goal::Live);
        }
        let past = self.durable_past(program);
        let (asked, order) = match (&program.record.outcome, program.record.owner()) {
            _ if !program.has_past() => return Err(cannot("it has ended")),
            (Some(Outcome::Diverged(_)), _) => return Err(cannot("its past cannot be replayed")),
            (Some(_), _) if history.latest.parent.is_some() => {
                return Err(cannot("it is a fork that failed at once").help("fork its parent"));
            }
            (Some(_), _) => {
                (Some(self.place(&recovery::rescuer(program))?), Order::Rescue(question, past))
            }
            // It soon will have, and so no history ever names more than one other program.
            (None, owner) => {
                (owner.filter(|_| history.latest.parent.is_none()), Order::Locate(question))
            }
        };
        let is_rescue = matches!(order, Order::Rescue(..));
        if let Some(executor) = asked {
            self.order(executor, order);
        }
        Ok(Goal::Fork(Box::new(PendingFork { fork, parent, asked, question, is_rescue })))
    }

    /// Why the fork has not been made. Once its question has lost its point, the caller must ask again.
    pub(super) fn why_not_forked(&self, pending: &PendingFork) -> Refusal {
        let parent = match self.surviving(pending.parent.program) {
            Ok(parent) => parent,
            Err(gone) => return gone,
        };
        let is_current = parent.incarnation() == pending.parent
            && parent.record.outcome.is_some() == pending.is_rescue;
        let may_be_answered = match pending.asked {
            Some(asked) => {
                self.fleet.executor(asked).is_some_and(|it| it.presence.session.is_some())
            }
            None => {
                parent.record.owner().is_none() || parent.record.history.latest.parent.is_some()
            }
        };
        match is_current && may_be_answered {
            true => Pending.because(self.describe(parent)),
            false => Unavailable.because(format!("`{}` has changed meanwhile", parent.spec.name)),
        }
    }

    pub(super) fn handle_located(&mut self, owner: Boot, question: u64, durable: Position) {
        self.answer_fork(question, |this, pending| {
            if !this.fleet.is_current(owner, pending.parent) {
                return Err(this.why_not_forked(pending));
            }
            let mut history = this.surviving(pending.parent.program)?.record.history.clone();
            let vitals =
                &this.fleet.executor(owner).ok_or_else(|| this.why_not_forked(pending))?.vitals;
            history.close(Position(0)..durable.max(vitals.durable), vitals.watermarks);
            this.make_fork(pending, history.latest, None)
        });
    }

    pub(super) fn handle_rescued(
        &mut self,
        question: u64,
        rescued: Result<(Checkpoint, Rescue), String>,
    ) {
        self.answer_fork(question, |this, pending| {
            let parent = this.surviving(pending.parent.program)?;
            let cannot =
                |why| Conflict.because(format!("cannot fork `{}`: {why}", parent.spec.name));
            let (checkpoint, rescue) = rescued.map_err(cannot)?;
            let is_as_it_was = parent.incarnation() == pending.parent
                && parent.record.outcome.is_some()
                && parent.has_past();
            let is_rescued =
                |it: &&Lineage| is_as_it_was && it.checkpoint == checkpoint && it.parent.is_none();
            let lineage = parent.record.history.lineages().find(is_rescued).cloned();
            let lineage = lineage.ok_or_else(|| Unavailable.because("it has changed meanwhile"))?;
            this.make_fork(pending, lineage, Some(rescue))
        });
    }

    fn make_fork(
        &mut self,
        PendingFork { fork, parent, is_rescue, .. }: &PendingFork,
        lineage: Lineage,
        rescue: Option<Rescue>,
    ) -> Result<ProgramId, Refusal> {
        if let Some(id) = self.check_new_name(&fork.name, fork.request.as_ref())? {
            return Ok(id);
        }
        let parents = self.surviving(parent.program)?.spec.clone();
        self.check_quota(&parents.app, 1, parents.memory_bytes)?;
        let owner = self.home_for(&parents.module, Some(parents.id))?;
        // It may repeat whatever its parent does next. One that has failed does nothing more.
        let was_held = self.surviving(parent.program)?.record.hold.is_held();
        let is_held = !fork.release && (!is_rescue || was_held);

        let spec =
            parents.for_program(self.fleet.next_id(), self.leader.random_uid(), fork.name.clone());
        let mut record =
            ProgramRecord { request: fork.request.clone(), ..ProgramRecord::default() };
        record.labels.clone_from(&self.surviving(parent.program)?.record.labels);
        if is_held {
            record.hold = Hold::Held;
        }
        record.history.latest.parent = Some(Box::new(Parent::new(&parents, lineage, rescue)));
        self.record_event(spec.name.clone(), format!("was forked from {}", parents.name));
        let child = self.launch(spec, record, owner);
        self.tell_holders(parents.id);
        let changed = self.accesses.handle_fork(parents.id, child);
        self.save_accesses(changed);
        self.fork_children(parents.id, child, *is_rescue);
        Ok(child)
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
