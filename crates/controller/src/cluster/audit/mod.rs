//! Sees to it that the checkpoint store has a good copy of all that histories and apps name.
//!
//! ```text
//!   a listing, an executor's report ─▶ damaged ────┐          ┌─▶ sound or restored: drop the copy
//!                                                  ├─▶ Audit ─┤
//!   the scrub, a copy to be dropped ─▶ unverified ─┘          └─▶ no holder has it: Rebase, or lost
//! ```
//!
//! Executors do the reading and writing. Nothing here is saved: a new leader lists the store, and
//! executors tell it what they are keeping.

mod case;
mod problems;
mod repair;
mod schedule;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Boot, Checkpoint, ModuleHash, Position, ProgramId};

use self::case::Case;
use self::schedule::Schedule;
use super::Cluster;
use crate::view::Ending;

pub struct Audit {
    inquiries: BTreeMap<Subject, Inquiry>,
    /// When to look at each that awaits no answer.
    due: BTreeSet<(Duration, Subject)>,
    /// What each executor has been asked about, from when it has said which leftovers it has.
    asked: BTreeMap<Boot, BTreeSet<Subject>>,
    /// Retiring executors whose modules are, or have been, being verified.
    retiring: BTreeSet<Boot>,
    schedule: Schedule,
    scrubbing: BTreeSet<Subject>,
    /// How many objects have been repaired since the store was last whole, unless it is now.
    repaired: Option<usize>,
    /// When an executor was last lost, for all that this leader knows.
    evicted_at: Duration,
}

/// A case, and what waits for it.
#[derive(Default)]
struct Inquiry {
    case: Case,
    due_at: Option<Duration>,
    /// Whom to ask first, because its own copies are to be scrubbed.
    first: Option<Boot>,
    /// Its owner wants to drop the fallback, and rest on this checkpoint alone.
    settling: Option<(Incarnation, Checkpoint)>,
    /// Why the program could not be restored. It has no owner meanwhile.
    unrestorable: Option<String>,
    has_retried_fallback: bool,
}

impl Audit {
    pub fn new(now: Duration, scrubbed: Option<Subject>) -> Self {
        Self {
            inquiries: BTreeMap::new(),
            due: BTreeSet::new(),
            asked: BTreeMap::new(),
            retiring: BTreeSet::new(),
            schedule: Schedule::new(now, scrubbed),
            scrubbing: BTreeSet::new(),
            repaired: None,
            evicted_at: now,
        }
    }

    /// The inquiry into `subject`, which is looked at by `at`.
    fn open(&mut self, subject: Subject, at: Duration) -> &mut Inquiry {
        let inquiry = self.inquiries.entry(subject.clone()).or_default();
        if inquiry.due_at.is_none_or(|due_at| at < due_at) {
            if let Some(later) = inquiry.due_at.replace(at) {
                self.due.remove(&(later, subject.clone()));
            }
            self.due.insert((at, subject));
        }
        inquiry
    }

    /// Looks again at a subject that has changed, if there is an inquiry into it.
    pub fn reconsider(&mut self, subject: Subject, now: Duration) {
        if self.inquiries.contains_key(&subject) {
            self.open(subject, now);
        }
    }

    /// Whatever `executor` was asked will not be answered, and it has yet to say what it keeps.
    pub fn handle_hang_up(&mut self, executor: Boot, now: Duration) {
        for subject in self.asked.remove(&executor).unwrap_or_default() {
            self.open(subject, now).case.handle_hang_up(executor);
        }
    }

    pub fn handle_eviction(&mut self, executor: Boot, now: Duration) {
        self.handle_hang_up(executor, now);
        self.inquiries.values_mut().for_each(|it| it.case.handle_eviction(executor));
        self.retiring.remove(&executor);
        self.evicted_at = now;
    }

    /// Whether a retiring executor's disk holds nothing that the store may lack.
    pub fn can_do_without(&self, executor: Boot) -> bool {
        self.asked.contains_key(&executor)
            && self.retiring.contains(&executor)
            && !self.inquiries.values().any(|it| it.case.leavers().contains(&executor))
    }

    /// Whether the store is known to lack a good copy of some layer of `checkpoint`.
    pub fn is_damaged(&self, id: ProgramId, checkpoint: &Checkpoint) -> bool {
        let inquiry = self.inquiries.get(&Subject::Program(id));
        let mut damaged = inquiry.into_iter().flat_map(|it| it.case.damaged());
        damaged.any(|it| matches!(it, Object::Layer(_, layer) if checkpoint.layers.contains(layer)))
    }

    pub fn lacks_module(&self, module: &ModuleHash) -> bool {
        let inquiry = self.inquiries.get(&Subject::Module(module.clone()));
        inquiry.is_some_and(|it| it.case.is_damaged())
    }
}

impl Cluster {
    pub(super) fn audit_store(&mut self) {
        if self.is_acquainted() {
            self.list_store();
            self.scrub_store();
            self.verify_modules_of_the_retiring();
            self.pursue_inquiries();
        }
    }

    /// The objects of `subject` that the metadata store names, or is about to.
    fn named(&self, subject: &Subject) -> BTreeSet<Object> {
        match subject {
            Subject::Module(module) => {
                let named = self.module_users.get_key_value(module);
                named.map(|(module, _)| Object::Module(module.clone())).into_iter().collect()
            }
            Subject::Program(id) => {
                let program = self.programs.get(id).into_iter();
                let records = program.flat_map(|it| it.saved.iter().chain([&it.record]));
                let layers = records.flat_map(|record| record.history.layers());
                layers.map(|layer| Object::Layer(*id, *layer)).collect()
            }
        }
    }

    /// The executors that may have copies of `subject`'s objects.
    fn holders(&self, subject: &Subject) -> Vec<Boot> {
        let mut holders: Vec<_> = match subject {
            Subject::Module(_) => self.executors.keys().copied().collect(),
            Subject::Program(id) => {
                let record = self.programs.get(id).map(|program| &program.record);
                let keepers = record.into_iter().flat_map(|it| [it.owner(), it.standby]).flatten();
                let inquiry = self.audit.inquiries.get(subject);
                keepers
                    .chain(inquiry.into_iter().flat_map(|it| it.case.leavers().clone()))
                    .collect()
            }
        };
        holders.retain(|boot| self.executors.get(boot).is_some_and(|it| it.eviction.is_none()));
        holders
    }

    /// `executor` has no more duty to `subject`, but keeps its files until the store's are verified.
    pub(super) fn leave_copies(&mut self, executor: Boot, subject: Subject) {
        if self.executors.get(&executor).is_some_and(|it| it.eviction.is_none()) {
            let named = self.named(&subject).into_iter().collect();
            self.audit.open(subject, self.now).case.handle_leaver(executor, named);
        }
    }

    pub(super) fn handle_leftovers(&mut self, executor: Boot, programs: Vec<ProgramId>) {
        self.audit.asked.entry(executor).or_default();
        for id in programs {
            let (it, subject) = (&self.executors[&executor], Subject::Program(id));
            let has_duty = it.assigned.contains(&id) || it.standing_by.contains(&id);
            let inquiry = self.audit.inquiries.get(&subject);
            let is_known = inquiry.is_some_and(|it| it.case.leavers().contains(&executor));
            // What an unreadable record names is unknown, so it cannot be verified.
            let may_be_unreadable = !self.unreadable.is_empty() && !self.programs.contains_key(&id);
            if !(has_duty || is_known || may_be_unreadable) {
                self.leave_copies(executor, subject);
            }
        }
        self.verify_modules_of_the_retiring();
        self.pursue_inquiries();
    }

    fn verify_modules_of_the_retiring(&mut self) {
        let retiring = self.executors.iter().filter(|(_, it)| it.is_retiring());
        let retiring: BTreeSet<_> = retiring.map(|(&boot, _)| boot).collect();
        for executor in &retiring - &self.audit.retiring {
            for module in self.module_users.keys().cloned().collect::<Vec<_>>() {
                self.leave_copies(executor, Subject::Module(module));
            }
        }
        self.audit.retiring = retiring;
    }

    /// The fallback is dropped once the layers that replace its part of the journal are verified.
    pub(super) fn handle_settle(&mut self, incarnation: Incarnation) {
        let id = incarnation.program;
        let history = &self.programs[&id].record.history;
        let shared = history.fallback.as_ref().map(|fallback| &fallback.checkpoint.layers);
        let latest = &history.latest.checkpoint;
        let new = latest.layers.iter().filter(|it| shared.is_some_and(|old| !old.contains(it)));
        let inquiry = self.audit.open(Subject::Program(id), self.now);
        inquiry.case.verify(new.map(|layer| Object::Layer(id, *layer)));
        inquiry.settling = Some((incarnation, latest.clone()));
    }

    /// The program waits, without an owner, until its layers are repaired or known to be lost.
    pub(super) fn handle_unrestorable(&mut self, id: ProgramId, at: Position, why: String) {
        let owner = self.programs[&id].record.owner();
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        if self.programs[&id].record.stopping {
            return self.rehouse(id, owner);
        }
        let subject = Subject::Program(id);
        let named = self.named(&subject);
        let inquiry = self.audit.open(subject, self.now);
        inquiry.case.verify(named);
        inquiry.unrestorable = Some(why);
    }
}
