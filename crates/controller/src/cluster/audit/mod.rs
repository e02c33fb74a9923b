//! Sees to it that the checkpoint store has a good copy of all that histories and apps name.
//!
//! ```text
//!   a listing, a failed read ─▶ damage ─┐                      ┌─▶ rewritten: the lineage adopts the new base
//!                                       ├─▶ a case ─▶ Check ───┼─▶ sound: what has waited goes ahead
//!   the scrub, a copy to drop ─▶ a wait ┘                      └─▶ neither, or no answer: ask the next executor
//! ```
//!
//! A repair is a layer under a new name, so any number of executors may be at work on one checkpoint, and an
//! answer may take any time. Each answer is judged by itself, and counts only for what was known when it was asked for.
//! Only damage is saved, since a new leader would take hours to find corruption again.
//!
//! No program is ended because its layers cannot be found. A disk that is not mounted looks just like
//! one that has lost them, so the program waits until they turn up or an operator stops it.

mod case;
mod facts;
mod listing;
mod problems;
mod scrub;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_protocol::audit::{Check, Condition, Findings, Object, Subject, Ticket};
use driftwood_protocol::{Boot, Checkpoint, Layer, ModuleHash, ProgramId};

use self::case::Case;
pub use self::case::Wait;
pub use self::facts::Facts;
use self::listing::Listings;
use self::scrub::Scrub;
use super::{Leader, TICK};

/// Each check holds one object in memory, and competes with restores for the store.
const CHECKS_PER_EXECUTOR_MAX: usize = 4;
const CASES_PER_TICK: usize = 256;
/// The next executor is asked too once a check has taken this long, and a second more for each so many bytes.
const PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_BYTES_PER_S: u64 = 8 << 20;

pub struct Audit {
    cases: BTreeMap<Subject, Case>,
    /// When to look at each.
    due: BTreeSet<(Duration, Subject)>,
    /// Each executor's unanswered checks, and when they are overdue. It is asked only once it has reported its `Leftovers`.
    checks: BTreeMap<Boot, BTreeMap<Subject, (Ticket, Duration)>>,
    /// That of the last check, and who got it.
    ticket: Ticket,
    asked_last: Boot,
    /// Retiring executors whose modules are, or have been, being verified.
    retiring: BTreeSet<Boot>,
    listings: Listings,
    scrub: Scrub,
    /// The subjects with damage, and how many objects have been repaired since there were none.
    damaged: BTreeSet<Subject>,
    repaired: usize,
    /// Those of them for which there is only an executor's word, and when that will do. They are treated as
    /// damaged in every way, except that the store is not blamed.
    suspected: BTreeMap<Subject, Duration>,
    has_blamed_store: bool,
    decisions: VecDeque<Decision>,
}

pub enum Decision {
    Check(Boot, Check),
    List(Vec<Object>),
    SaveDamage(Subject),
    /// Nobody can write this segment again, so it is no case.
    LoseSegment(Object),
    /// Something that has happened to the store.
    Announce(String),
    /// No executor can write the program's latest checkpoint again, so its owner must store another without this layer.
    Rebase(ProgramId, Layer),
    /// What has waited for the program's layers may go ahead.
    Proceed(ProgramId, Wait),
}

impl Audit {
    /// If the scrub begins at a random program, leaders whose terms are shorter than a pass cover all between them.
    pub fn new(now: Duration, leader: &Leader, scrubbed: Option<Subject>) -> Self {
        Self {
            cases: BTreeMap::new(),
            due: BTreeSet::new(),
            checks: BTreeMap::new(),
            ticket: Ticket(leader.term.0 << 40),
            asked_last: Boot(0),
            retiring: BTreeSet::new(),
            listings: Listings::new(now, leader.store_pace.sample_every),
            scrub: Scrub::new(now, scrubbed, leader.store_pace.scrub_pass_min),
            damaged: BTreeSet::new(),
            repaired: 0,
            suspected: BTreeMap::new(),
            has_blamed_store: false,
            decisions: VecDeque::new(),
        }
    }

    pub fn poll_decision(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
    }

    /// A ticket that no check has had.
    pub fn next_ticket(&mut self) -> Ticket {
        self.ticket = Ticket(self.ticket.0 + 1);
        self.ticket
    }

    /// Whether a retiring executor's disk holds nothing that the store may lack.
    pub fn can_do_without(&self, executor: Boot) -> bool {
        self.checks.contains_key(&executor)
            && self.retiring.contains(&executor)
            && !self.cases.values().any(|it| it.has(Wait::Discard(executor)))
    }

    /// Whether the store is known to lack a good copy of some layer of `checkpoint`.
    pub fn is_damaged(&self, id: ProgramId, checkpoint: &Checkpoint) -> bool {
        let mut damaged = self.damage(&Subject::Program(id));
        damaged.any(|it| matches!(it, Object::Layer(_, layer) if checkpoint.layers.contains(layer)))
    }

    pub fn damage(&self, subject: &Subject) -> impl Iterator<Item = &Object> + use<'_> {
        self.cases.get(subject).into_iter().flat_map(Case::damage)
    }

    /// Every object of which the store is known to lack a good copy.
    pub fn all_damage(&self) -> impl Iterator<Item = &Object> {
        self.damaged.iter().flat_map(|subject| self.damage(subject))
    }

    pub fn lacks_module(&self, module: &ModuleHash) -> bool {
        module.with_base().any(|it| self.damaged.contains(&Subject::Module(it)))
    }
}

/// What it is told.
impl Audit {
    /// The store has gone back in time, so it may lack anything.
    pub fn handle_setback(&mut self) {
        self.listings.handle_setback();
    }

    /// What `subject` names has changed.
    pub fn reconsider(&mut self, subject: Subject, now: Duration) {
        if self.cases.contains_key(&subject) {
            self.open(subject, now).hasten();
        }
    }

    /// `executor` has reconnected or gone, so its checks will not be answered.
    pub fn handle_hang_up(&mut self, executor: Boot, now: Duration) {
        for subject in self.checks.remove(&executor).unwrap_or_default().into_keys() {
            self.open(subject, now).handle_hang_up(executor);
        }
    }

    /// `executor` has said what its disk holds.
    pub fn handle_inventory(&mut self, executor: Boot, facts: &Facts) {
        self.checks.entry(executor).or_default();
        self.advance_due(facts);
    }

    /// Has `wait` go ahead once a check that is ordered from now on allows it.
    pub fn wait(&mut self, subject: Subject, wait: Wait, now: Duration) {
        let ticket = self.ticket;
        self.open(subject, now).add(wait, ticket);
    }

    pub fn is_waiting(&self, id: ProgramId, wait: Wait) -> bool {
        self.cases.get(&Subject::Program(id)).is_some_and(|it| it.has(wait))
    }

    /// The store has been seen to lack a good copy.
    pub fn handle_damage(&mut self, object: Object, facts: &Facts) {
        let subject = object.subject();
        if self.add_damage(object, facts) {
            self.blame_store(&subject);
        }
    }

    /// An executor could not read `object`. The fault may be its own, so others get time to read it.
    pub fn handle_failed_read(&mut self, object: Object, facts: &Facts) {
        let subject = object.subject();
        let is_first = !self.damaged.contains(&subject);
        if self.add_damage(object, facts) && is_first {
            let time_to_read = patience(&Vec::from_iter(facts.named(&subject)));
            self.suspected.insert(subject, facts.now + time_to_read);
        }
    }

    /// The answer to [`Decision::List`], unless the store gave none.
    pub fn handle_missing(&mut self, missing: Option<Vec<Object>>, facts: &Facts) {
        self.listings.handle_listed(missing);
        self.listings.poll_missing().into_iter().for_each(|it| self.handle_damage(it, facts));
    }

    /// Call it once the lineages have adopted what was rewritten.
    pub fn handle_findings(&mut self, executor: Boot, findings: &Findings, facts: &Facts) {
        let Findings { ticket, subject, conditions, .. } = findings;
        let Some(checks) = self.checks.get_mut(&executor) else { return };
        // An answer to an earlier connection's question may be of any age.
        if checks.extract_if(.., |of, (asked, _)| (of, &*asked) == (subject, ticket)).count() == 0 {
            return;
        }
        for (object, condition) in conditions {
            match condition {
                Condition::Damaged => self.handle_damage(object.clone(), facts),
                Condition::Restored if !self.damaged.contains(subject) => {
                    self.note_damage(subject.clone());
                    self.blame_store(subject);
                    self.note_repairs(subject, 1);
                }
                _ => {}
            }
        }
        let has_mended = !findings.rewritten.is_empty()
            || conditions.iter().any(|it| it.1 == Condition::Restored);
        if has_mended && self.suspected.contains_key(subject) {
            self.blame_store(subject);
        }
        let case = self.open(subject.clone(), facts.now);
        let repaired = case.handle_findings(executor, findings, facts);
        let over = case.poll_over(executor, findings, facts);
        self.note_repairs(subject, repaired);
        self.proceed(subject, over);
        self.advance(subject, facts);
    }

    pub fn handle_tick(&mut self, facts: &Facts) {
        self.decisions.extend(self.listings.poll(facts).map(Decision::List));
        self.listings.poll_missing().into_iter().for_each(|it| self.handle_damage(it, facts));
        let unrefuted = self.suspected.extract_if(.., |_, until| *until <= facts.now);
        Vec::from_iter(unrefuted).iter().for_each(|(subject, _)| self.blame_store(subject));
        // A restore may never end. Its program is read afterwards, and the scrub does not wait for that.
        let is_unread = |it: &Subject| {
            self.cases.get(it).is_some_and(|it| it.has(Wait::Scrub))
                && !facts.program(it).is_some_and(case::is_being_restored)
        };
        for subject in self.scrub.poll(facts, is_unread) {
            self.wait(subject, Wait::Scrub, facts.now);
        }
        self.advance_due(facts);
    }

    fn advance_due(&mut self, facts: &Facts) {
        let retiring = facts.fleet.executors().values().filter(|it| it.is_retiring());
        let retiring = BTreeSet::from_iter(retiring.map(|it| it.boot));
        for executor in &retiring - &self.retiring {
            for module in facts.apps.modules().keys() {
                self.wait(Subject::Module(module.clone()), Wait::Discard(executor), facts.now);
            }
        }
        self.retiring = retiring;
        let due = self.due.iter().take_while(|(at, _)| *at <= facts.now).take(CASES_PER_TICK);
        for subject in Vec::from_iter(due.map(|(_, subject)| subject.clone())) {
            self.advance(&subject, facts);
        }
    }
}

impl Audit {
    /// The case for `subject`, opened if there is none, and due no later than `at`.
    fn open(&mut self, subject: Subject, at: Duration) -> &mut Case {
        let case = self.cases.entry(subject.clone()).or_default();
        if case.due_at.is_none_or(|due_at| at < due_at) {
            if let Some(later) = case.due_at.replace(at) {
                self.due.remove(&(later, subject.clone()));
            }
            self.due.insert((at, subject));
        }
        case
    }

    /// Closes the case, or asks the next executor if it is time to.
    fn advance(&mut self, subject: &Subject, facts: &Facts) {
        let Some(mut case) = self.cases.remove(subject) else { return };
        case.due_at.take().map(|at| self.due.remove(&(at, subject.clone())));
        let (replaced, needless) = case.prune(subject, facts);
        if let Some(at) = case.is_open().then(|| self.ask_next(&mut case, subject, facts)) {
            self.cases.insert(subject.clone(), case);
            self.open(subject.clone(), at);
        }
        self.note_repairs(subject, replaced);
        self.proceed(subject, needless);
    }

    /// Returns when to look again.
    fn ask_next(&mut self, case: &mut Case, subject: &Subject, facts: &Facts) -> Duration {
        let now = facts.now;
        if let Some(until) = case.rests_until(subject, facts) {
            return until;
        }
        let is_free = |it: &Boot| {
            self.checks[it].len() < CHECKS_PER_EXECUTOR_MAX
                && !self.checks[it].contains_key(subject)
        };
        // One that is overdue may have a disk that hangs, and is passed over.
        let is_worth_waiting_for = |it: &Boot| {
            let mut awaited =
                self.checks[it].iter().filter(|(_, (_, overdue_at))| now < *overdue_at);
            awaited.any(|(of, _)| of == subject || !self.checks[it].contains_key(subject))
        };
        let may_ask = |it: &Boot| {
            self.checks.contains_key(it) && facts.is_responsive(*it) && !case.has_asked(*it)
        };
        let mut askable = case.holders(subject, facts);
        askable.retain(|it| may_ask(it) && (is_free(it) || is_worth_waiting_for(it)));
        // Others take turns.
        let others =
            self.checks.range(Boot(self.asked_last.0.wrapping_add(1))..).chain(&self.checks);
        let may_ask_others = askable.is_empty() && case.wants_others(subject, facts);
        let others = others.take(if may_ask_others { self.checks.len() } else { 0 });
        let mut all = askable.iter().copied().chain(others.map(|(it, _)| *it).filter(may_ask));
        let Some(executor) = all.clone().find(is_free) else {
            if all.any(|it| is_worth_waiting_for(&it)) {
                return now + TICK;
            }
            let lost = case.lost_by_owner(subject, facts);
            self.decisions.extend(lost.map(|(id, layer)| Decision::Rebase(id, layer)));
            return case.handle_all_asked(now);
        };
        self.asked_last = executor;
        let check = case.check(self.next_ticket(), subject, facts);
        let overdue_at = now + patience(&check.objects);
        case.handle_asked(executor, self.ticket, overdue_at);
        self.checks.entry(executor).or_default().insert(subject.clone(), (self.ticket, overdue_at));
        self.decisions.push_back(Decision::Check(executor, check));
        overdue_at
    }

    fn proceed(&mut self, subject: &Subject, waits: Vec<Wait>) {
        if let &Subject::Program(id) = subject {
            self.decisions.extend(waits.into_iter().map(|wait| Decision::Proceed(id, wait)));
        }
    }

    /// Returns false if nothing names the object now, which may be why it has gone, or if it cannot be mended.
    fn add_damage(&mut self, object: Object, facts: &Facts) -> bool {
        let (subject, ticket) = (object.subject(), self.ticket);
        let is_named = facts.named(&subject).contains(&object);
        if let Object::Segment(..) = object {
            if is_named && !facts.is_given_up(&object) {
                self.listings.handle_damage();
                self.decisions.push_back(Decision::LoseSegment(object));
            }
            return false;
        }
        if is_named && self.open(subject.clone(), facts.now).handle_damage(object, ticket) {
            self.note_damage(subject);
        }
        is_named
    }

    /// One event covers all damage until everything is repaired, since every program may be affected.
    fn blame_store(&mut self, subject: &Subject) {
        self.suspected.remove(subject);
        if !std::mem::replace(&mut self.has_blamed_store, true) {
            self.decisions.push_back(Decision::Announce("has lost or corrupted objects".into()));
        }
    }

    fn note_damage(&mut self, subject: Subject) {
        self.listings.handle_damage();
        self.damaged.insert(subject.clone());
        self.decisions.push_back(Decision::SaveDamage(subject));
    }

    fn note_repairs(&mut self, subject: &Subject, count: usize) {
        if count == 0 {
            return;
        }
        if !self.suspected.contains_key(subject) {
            self.repaired += count;
        }
        self.decisions.push_back(Decision::SaveDamage(subject.clone()));
        if self.damage(subject).next().is_none() {
            self.damaged.remove(subject);
            self.suspected.remove(subject);
        }
        if self.damaged.len() == self.suspected.len() && std::mem::take(&mut self.has_blamed_store)
        {
            let repaired = problems::count(std::mem::take(&mut self.repaired), "object");
            let text = format!("is whole again: {repaired} restored or replaced");
            self.decisions.push_back(Decision::Announce(text));
        }
    }
}

fn patience(objects: &[Object]) -> Duration {
    PATIENCE + Duration::from_secs(facts::total_bytes(objects) / PATIENCE_BYTES_PER_S)
}
