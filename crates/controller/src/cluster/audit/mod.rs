//! Sees to it that the checkpoint store has a good copy of all that histories and apps name.
//!
//! ```text
//!   a listing, an executor's report ─▶ damaged ────┐          ┌─▶ sound or restored: drop the copy
//!                                                  ├─▶ Audit ─┤
//!   the scrub, a copy to be dropped ─▶ unverified ─┘          └─▶ no holder has it: Rebase, or wait
//! ```
//!
//! Executors do the reading and writing. Only the damage is saved, since a new leader would take
//! hours to find corruption again. Executors tell it what they are keeping.
//!
//! Unlike the leader's other parts, it works on the whole `Cluster`. It has no private state but its own, and it
//! changes a program only by ending its incarnation, offering it to the placer, dropping its fallback, or
//! warming its standby. Keep it to that.
//!
//! No program is ended because its layers cannot be found. A disk that is not mounted looks just like
//! one that has lost them, so the program waits until they turn up or an operator stops it.

mod hedges;
mod object_states;
mod problems;
mod repair;
mod schedule;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Boot, Checkpoint, ModuleHash, Position, ProgramId};

use self::hedges::Hedging;
use self::object_states::ObjectStates;
use self::schedule::Schedule;
use super::Cluster;
use super::fleet::Executor;
use super::fleet::Program;
use crate::records::Key;
use crate::view::Ending;

/// Each audit holds one object in memory, and competes with restores for the store.
const AUDITS_PER_EXECUTOR_MAX: usize = 2;

pub struct Audit {
    tasks: BTreeMap<Subject, AuditTask>,
    /// When to look at each that awaits no answer.
    due: BTreeSet<(Duration, Subject)>,
    /// The unanswered audits of each executor. An executor appears here only once it has reported
    /// its `Leftovers`.
    asked: BTreeMap<Boot, BTreeMap<Subject, Question>>,
    /// Retiring executors whose modules are, or have been, being verified.
    retiring: BTreeSet<Boot>,
    schedule: Schedule,
    /// What the scrub is waiting for, and until when.
    scrubbing: BTreeMap<Subject, Duration>,
    /// How many objects have been repaired since the store was last whole, unless it is now.
    repaired: Option<usize>,
}

struct Question {
    asked_at: Duration,
    is_hedge: bool,
}

/// The audit of one subject, and whatever waits for its result.
#[derive(Default)]
struct AuditTask {
    states: ObjectStates,
    /// The damaged objects that the metadata store knows of, or is about to.
    recorded: Vec<Object>,
    due_at: Option<Duration>,
    /// Whom to ask first, because its own copies are to be scrubbed.
    first: Option<Boot>,
    /// Whether the last to be asked has been a [keeper](Cluster::keepers) ever since.
    has_asked_keeper: bool,
    /// Its owner has asked to drop the fallback, which would leave only this checkpoint.
    dropping_fallback: Option<(Incarnation, Checkpoint)>,
    /// Why the program could not be restored. It has no owner meanwhile.
    unrestorable: Option<String>,
    has_retried_fallback: bool,
    hedging: Hedging,
}

impl Audit {
    pub fn new(now: Duration, scrubbed: Option<Subject>) -> Self {
        Self {
            tasks: BTreeMap::new(),
            due: BTreeSet::new(),
            asked: BTreeMap::new(),
            retiring: BTreeSet::new(),
            schedule: Schedule::new(now, scrubbed),
            scrubbing: BTreeMap::new(),
            repaired: None,
        }
    }

    /// The task for `subject`, created if there is none, and due no later than `at`.
    fn open(&mut self, subject: Subject, at: Duration) -> &mut AuditTask {
        let task = self.tasks.entry(subject.clone()).or_default();
        if task.due_at.is_none_or(|due_at| at < due_at) {
            if let Some(later) = task.due_at.replace(at) {
                self.due.remove(&(later, subject.clone()));
            }
            self.due.insert((at, subject));
        }
        task
    }

    /// The store has gone back in time, so it may lack anything.
    pub fn handle_setback(&mut self) {
        self.schedule.handle_setback();
    }

    /// Makes the task for a subject that has changed due now, if there is one.
    pub fn reconsider(&mut self, subject: Subject, now: Duration) {
        if self.tasks.contains_key(&subject) {
            self.open(subject, now);
        }
    }

    /// `executor` has reconnected or gone, so its audits will not be answered, and it must report
    /// its `Leftovers` again.
    pub fn handle_hang_up(&mut self, executor: Boot, now: Duration) {
        for subject in self.asked.remove(&executor).unwrap_or_default().into_keys() {
            self.open(subject, now).states.handle_hang_up(executor);
        }
    }

    pub fn handle_eviction(&mut self, executor: Boot, now: Duration) {
        self.handle_hang_up(executor, now);
        self.tasks.values_mut().for_each(|it| it.states.handle_eviction(executor));
        self.retiring.remove(&executor);
    }

    /// When the audit was ordered that `executor` must answer before it is asked about `subject`.
    fn busy_since(&self, executor: Boot, subject: &Subject) -> Option<Duration> {
        let asked = self.asked.get(&executor)?;
        let newest = asked.values().map(|it| it.asked_at).max();
        let own = asked.get(subject).map(|it| it.asked_at);
        own.or(newest.filter(|_| asked.len() >= AUDITS_PER_EXECUTOR_MAX))
    }

    /// Whether a retiring executor's disk holds nothing that the store may lack.
    pub fn can_do_without(&self, executor: Boot) -> bool {
        self.asked.contains_key(&executor)
            && self.retiring.contains(&executor)
            && !self.tasks.values().any(|it| it.states.former_holders().contains(&executor))
    }

    /// Whether the store is known to lack a good copy of some layer of `checkpoint`.
    pub fn is_damaged(&self, id: ProgramId, checkpoint: &Checkpoint) -> bool {
        let task = self.tasks.get(&Subject::Program(id));
        let mut damaged = task.into_iter().flat_map(|it| it.states.damaged());
        damaged.any(|it| matches!(it, Object::Layer(_, layer) if checkpoint.layers.contains(layer)))
    }

    /// Whether neither the store nor `executor` has a good copy of `object`.
    pub fn is_lacked_by(&self, executor: Boot, object: &Object) -> bool {
        self.tasks.get(&object.subject()).is_some_and(|it| it.states.is_lacked_by(executor, object))
    }

    /// What the metadata store should hold for `subject`.
    pub fn damage_record(&self, subject: &Subject) -> Option<&Vec<Object>> {
        self.tasks.get(subject).map(|task| &task.recorded).filter(|it| !it.is_empty())
    }

    pub fn lacks_module(&self, module: &ModuleHash) -> bool {
        let task = self.tasks.get(&Subject::Module(module.clone()));
        task.is_some_and(|it| it.states.is_damaged())
    }
}

impl Cluster {
    pub(super) fn audit_store(&mut self) {
        if self.knows_node_states() {
            self.list_store();
            self.scrub_store();
            self.verify_modules_of_the_retiring();
            self.advance_audit_tasks();
        }
    }

    /// Takes over the objects of one subject that an earlier leader knew to be damaged.
    pub(super) fn inherit_damage(&mut self, objects: Vec<Object>) {
        let Some(subject) = objects.first().map(Object::subject) else { return };
        self.handle_damaged(&objects);
        self.audit.open(subject, self.now).recorded = objects;
    }

    fn save_damage(&mut self, subject: &Subject) {
        let Some(task) = self.audit.tasks.get_mut(subject) else { return };
        if !task.states.damaged().eq(&task.recorded) {
            task.recorded = task.states.damaged().cloned().collect();
            self.unsaved.routinely(Key::Damage(subject.clone()));
        }
    }

    /// The objects of `subject` that the metadata store names, or is about to, even if only for a fork.
    pub(super) fn named(&self, subject: &Subject) -> BTreeSet<Object> {
        match subject {
            Subject::Module(module) => {
                let named = self.apps.modules().get_key_value(module);
                named.map(|(module, _)| Object::Module(module.clone())).into_iter().collect()
            }
            Subject::Program(id) => {
                let records = self.fleet.program(*id).into_iter().flat_map(Program::records);
                let mut layers = self.forks.inherited_layers(*id, &self.fleet).unwrap_or_default();
                layers.extend(records.flat_map(|record| record.history.layers()));
                layers.into_iter().map(|layer| Object::Layer(*id, layer)).collect()
            }
        }
    }

    /// The executors that may have copies of `subject`'s objects.
    fn holders(&self, subject: &Subject) -> Vec<Boot> {
        let task = self.audit.tasks.get(subject);
        // Files outlast the duty for which they were kept, so a search for a program that waits is wide.
        let is_waited_for = |id| {
            task.is_some_and(|it| it.states.is_damaged())
                && self.dependants(id).any(|it| self.is_unrestorable(it.spec.id))
        };
        let mut holders: Vec<_> = match *subject {
            Subject::Program(id) if !is_waited_for(id) => {
                let records = self.dependants(id).map(|program| &program.record);
                let keepers = records.flat_map(|it| it.holders());
                keepers
                    .chain(task.into_iter().flat_map(|it| it.states.former_holders().clone()))
                    .collect()
            }
            _ => self.fleet.executors().keys().copied().collect(),
        };
        holders.retain(|boot| {
            self.fleet.executors().get(boot).is_some_and(|it| it.eviction.is_none())
        });
        holders
    }

    /// A program's owner and standby, as far as they can audit. Each has its own copy of what it finds
    /// sound, in memory or on disk, so only their word lets other executors drop theirs.
    fn keepers(&self, subject: &Subject) -> Vec<Boot> {
        let record = self.program_of(subject).map(|program| &program.record);
        let keepers = record.into_iter().flat_map(|it| it.holders());
        let is_able = |it: &Executor| it.presence.is_responsive() && !it.is_cut_off;
        keepers.filter(|boot| self.fleet.executors().get(boot).is_some_and(is_able)).collect()
    }

    fn program_of(&self, subject: &Subject) -> Option<&Program> {
        let Subject::Program(id) = subject else { return None };
        self.fleet.program(*id)
    }

    /// Those of a program and its forks whose histories name a layer of it that is damaged.
    fn harmed(&self, id: ProgramId) -> impl Iterator<Item = &Program> {
        self.dependants(id).filter(move |program| {
            let mut histories = program.records().map(|record| &record.history);
            histories.any(|history| match program.spec.id == id {
                true => history.lineages().any(|it| self.audit.is_damaged(id, &it.checkpoint)),
                false => {
                    history.parent().is_some_and(|it| self.audit.is_damaged(id, &it.checkpoint))
                }
            })
        })
    }

    /// The layers of another program that a fork without a checkpoint of its own begins with.
    fn parents_layers(&self, id: ProgramId) -> Vec<Object> {
        let parent = self.fleet.program(id).and_then(|it| it.record.history.latest.parent.as_ref());
        let layers =
            parent.iter().flat_map(|it| it.checkpoint.layers.iter().map(|layer| (it.id, *layer)));
        layers.map(|(parent, layer)| Object::Layer(parent, layer)).collect()
    }

    /// `executor` no longer needs its copies of `subject`. It may delete them once a keeper has
    /// verified the store's.
    pub(super) fn discard_once_verified(&mut self, executor: Boot, subject: Subject) {
        if self.fleet.executor(executor).is_some_and(|it| it.eviction.is_none()) {
            let named = self.named(&subject).into_iter().collect();
            let task = self.audit.open(subject, self.now);
            task.has_asked_keeper &= task.states.awaited() != Some(executor);
            task.states.handle_former_holder(executor, named);
        }
    }

    pub(super) fn handle_leftovers(&mut self, executor: Boot, programs: Vec<ProgramId>) {
        self.audit.asked.entry(executor).or_default();
        for id in programs {
            let (it, subject) = (&self.fleet.executors()[&executor], Subject::Program(id));
            let has_duty = it.assigned().contains(&id) || it.standing_by().contains(&id);
            let task = self.audit.tasks.get(&subject);
            let is_known = task.is_some_and(|it| it.states.former_holders().contains(&executor));
            // What an unreadable record names is unknown, so it cannot be verified.
            let may_be_unreadable = !self.unreadable.is_empty() && !self.fleet.contains(id);
            if !(has_duty || is_known || may_be_unreadable) {
                self.discard_once_verified(executor, subject);
            }
        }
        self.verify_modules_of_the_retiring();
        self.advance_audit_tasks();
    }

    fn verify_modules_of_the_retiring(&mut self) {
        let retiring = self.fleet.executors().iter().filter(|(_, it)| it.is_retiring());
        let retiring: BTreeSet<_> = retiring.map(|(&boot, _)| boot).collect();
        for executor in &retiring - &self.audit.retiring {
            for module in self.apps.modules().keys().cloned().collect::<Vec<_>>() {
                self.discard_once_verified(executor, Subject::Module(module));
            }
        }
        self.audit.retiring = retiring;
    }

    /// The fallback is dropped once the layers that replace its part of the journal are verified.
    pub(super) fn handle_drop_fallback(&mut self, incarnation: Incarnation) {
        let id = incarnation.program;
        let history = &self.fleet.program(id).expect("it exists").record.history;
        let shared = history.fallback.as_ref().map(|fallback| &fallback.checkpoint.layers);
        let latest = &history.latest.checkpoint;
        let new = latest.layers.iter().filter(|it| shared.is_some_and(|old| !old.contains(it)));
        let task = self.audit.open(Subject::Program(id), self.now);
        task.states.verify(new.map(|layer| Object::Layer(id, *layer)));
        task.dropping_fallback = Some((incarnation, latest.clone()));
    }

    /// The program waits, without an owner, until its layers are repaired.
    pub(super) fn handle_unrestorable(&mut self, id: ProgramId, at: Position, why: String) {
        let owner = self.fleet.program(id).expect("it exists").record.owner();
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        if self.fleet.program(id).expect("it exists").record.stopping {
            return self.reassign(id, owner);
        }
        // The audit may find nothing wrong, time after time.
        self.fleet.change(id, |program| program.back_off(self.now));
        let subject = Subject::Program(id);
        let named = self.named(&subject);
        let task = self.audit.open(subject, self.now);
        task.states.verify(named);
        task.unrestorable = Some(why);
        for layer in self.parents_layers(id) {
            self.audit.open(layer.subject(), self.now).states.verify([layer]);
        }
    }
}
