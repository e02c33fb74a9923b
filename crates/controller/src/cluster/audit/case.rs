//! What is wrong with one subject's objects in the store, what waits for them, and who has been asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Check, Condition, Findings, Object, OwnCopy, Subject, Ticket};
use driftwood_protocol::control::Outcome;
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Boot, Epoch, Layer, Lineage, ProgramId};

use super::Facts;
use crate::cluster::fleet::{Activity, Program, Readiness};
use crate::view::Ending;

/// Once everybody has been asked in vain, the pause doubles from the one to the other.
const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// The same while a program waits.
const URGENT_PAUSE_MAX: Duration = Duration::from_secs(2);
/// Unless something is wrong, the history of a program that has exited is dropped by then.
const DELETED_WITHIN: Duration = Duration::from_secs(5);

/// Something that may be done only once the store's copies have been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Nothing follows.
    Scrub,
    /// This former holder deletes its files.
    Discard(Boot),
    /// The program, which is idle in this incarnation, is left with only the checkpoint of this capture.
    DropFallback(Epoch, Option<Moment>),
    /// This program or fork, which could not be restored, tries again.
    Restore(ProgramId),
    /// The layers of this fork, which a rewind has left, are left to the store.
    Pin(ProgramId),
    /// So is this program's way back from an upgrade, whose checkpoint ends in that capture.
    WayBack(ProgramId, Moment),
}

impl Wait {
    pub fn to_drop_fallback(program: &Program) -> Self {
        let top = program.record.history.latest.checkpoint.layers.last();
        Self::DropFallback(program.record.epoch, top.map(Layer::moment))
    }
}

/// Damage and waits each have the last ticket from before they were known. Only later checks can end them.
#[derive(Default)]
pub struct Case {
    pub due_at: Option<Duration>,
    damaged: BTreeMap<Object, Ticket>,
    waits: BTreeMap<Wait, Ticket>,
    /// Who has been asked since the last pause.
    asked: BTreeSet<Boot>,
    /// Who has found the damage, and has not mended it. Checks up to this one may have looked too early to count.
    helpless: BTreeSet<Boot>,
    doubted_up_to: Ticket,
    /// Whether a whole round of questions has been asked since the last damage was found.
    has_asked_all: bool,
    /// Until when nobody is asked, and whose answer would end that.
    rest: (Duration, Option<Boot>),
    pause: Duration,
    last_check: Ticket,
    /// When a program whose latest checkpoint is damaged may next try its fallback, and how often it has.
    fallback_tries: (Duration, u32),
}

pub fn is_being_restored(program: &crate::cluster::fleet::Program) -> bool {
    program.record.owner().is_some() && program.activity == Activity::NotLive
}

impl Case {
    pub fn is_open(&self) -> bool {
        !self.damaged.is_empty() || !self.waits.is_empty()
    }

    pub fn has(&self, wait: Wait) -> bool {
        self.waits.contains_key(&wait)
    }

    pub fn damage(&self) -> impl Iterator<Item = &Object> {
        self.damaged.keys()
    }

    pub fn add(&mut self, wait: Wait, last: Ticket) {
        self.waits.insert(wait, last);
        if let Wait::Discard(executor) = wait {
            // It may have got since what it once lacked.
            self.helpless.remove(&executor);
        }
        self.asked.retain(|it| !self.damaged.is_empty() && self.helpless.contains(it));
        self.hasten();
    }

    /// Returns whether that is news. Even if not, it may have been put back since, and have gone bad again.
    pub fn handle_damage(&mut self, object: Object, last: Ticket) -> bool {
        let is_news = self.damaged.insert(object, last).is_none();
        if is_news {
            self.has_asked_all = false;
            self.asked.clear();
            (self.helpless, self.doubted_up_to) = (BTreeSet::new(), last);
            self.hasten();
        }
        is_news
    }

    /// Forgets what no longer matters. Returns how many damaged objects have been replaced, and the waits that
    /// are over because there is nothing to read.
    pub fn prune(&mut self, subject: &Subject, facts: &Facts) -> (usize, Vec<Wait>) {
        let named = facts.named(subject);
        let replaced = self.damaged.extract_if(.., |object, _| !named.contains(object)).count();
        self.waits.retain(|wait, _| match *wait {
            Wait::Scrub => true,
            Wait::Discard(host) => {
                facts.fleet.executor(host).is_some_and(|it| it.eviction.is_none())
                    && !is_holder(host, subject, facts)
                    && !(self.damaged.is_empty() && facts.keeps_files(host, subject))
            }
            Wait::DropFallback(..) => {
                facts.program(subject).map(Wait::to_drop_fallback) == Some(*wait)
            }
            Wait::Restore(id) => facts.fleet.program(id).is_some_and(Program::awaits_repair),
            Wait::Pin(id) => facts.fleet.program(id).is_some_and(|it| it.record.is_only_kept()),
            Wait::WayBack(id, top) => facts.unread_way_back(id, top).is_some(),
        });
        let is_needed = !named.is_empty() && !facts.needed(subject).is_empty();
        let is_over = |wait: &Wait| named.is_empty() || !is_needed && *wait != Wait::Scrub;
        (replaced, self.waits.extract_if(.., |wait, _| is_over(wait)).map(|it| it.0).collect())
    }
}

/// Whom to ask, when, and what.
impl Case {
    /// Ends a pause, but not the wait for an answer.
    pub fn hasten(&mut self) {
        if self.rest.1.is_none() {
            self.rest.0 = Duration::ZERO;
        }
    }

    pub fn rests_until(&self, subject: &Subject, facts: &Facts) -> Option<Duration> {
        let must_yield = match self.damaged.is_empty() {
            // Mere verifying must not compete with the program's restore, or read what is about to be deleted.
            true => facts.program(subject).is_some_and(|it| {
                is_being_restored(it) && !self.is_urgent()
                    || it.came_here_within(
                        DELETED_WITHIN,
                        Ending::Exited,
                        &facts.fleet.wall,
                        facts.now,
                    )
            }),
            false => self.damaged.keys().all(|it| facts.is_replaced(it)),
        };
        Some(self.rest.0).filter(|it| facts.now < *it).or(must_yield.then(|| facts.now + PAUSE_MIN))
    }

    /// The executors that may have copies, in the order to ask them.
    pub fn holders(&self, subject: &Subject, facts: &Facts) -> Vec<Boot> {
        let mut holders = match *subject {
            Subject::Program(id) => {
                facts.dependants(id).flat_map(|it| it.record.holders()).collect()
            }
            Subject::Module(_) => Vec::new(),
        };
        // A former holder's word drops no copy while there is a present one.
        if !self.damaged.is_empty() || holders.is_empty() {
            holders.extend(self.waits.keys().filter_map(|wait| match wait {
                Wait::Discard(executor) => Some(*executor),
                _ => None,
            }));
        }
        holders.sort_by_key(|it| facts.fleet.executor(*it).is_none_or(|it| it.is_cut_off));
        holders
    }

    /// Whether to go on to an executor that is not known to have a copy. One of those can read as well as any other.
    pub fn wants_others(&self, subject: &Subject, facts: &Facts) -> bool {
        let holders = self.holders(subject, facts);
        let is_for_holders = self.damaged.is_empty()
            && has_holders(subject, facts)
            && self.waits.keys().all(|it| matches!(it, Wait::Discard(_)));
        self.is_search_wide(subject, facts)
            || (!is_for_holders && self.asked.iter().all(|it| holders.contains(it)))
    }

    /// Every executor has the modules, and files outlast the duty for which they were kept.
    fn is_search_wide(&self, subject: &Subject, facts: &Facts) -> bool {
        !self.damaged.is_empty()
            && (self.is_urgent()
                || matches!(subject, Subject::Module(_))
                || self.seeks_former_holders(subject, facts))
    }

    /// Nothing records who has a long sleeper's files, so everybody is asked once.
    fn seeks_former_holders(&self, subject: &Subject, facts: &Facts) -> bool {
        !self.has_asked_all
            && matches!(*subject, Subject::Program(id) if facts.relies_on_former_holders(id))
    }

    fn is_urgent(&self) -> bool {
        self.waits.keys().any(|it| matches!(it, Wait::Restore(_)))
    }

    pub fn has_asked(&self, executor: Boot) -> bool {
        self.asked.contains(&executor)
    }

    pub fn check(&self, ticket: Ticket, subject: &Subject, facts: &Facts) -> Check {
        // Kept points may be many times the size of the rest, and must hold nothing up.
        let is_scrub = self.damaged.is_empty() && self.waits.keys().all(|it| *it == Wait::Scrub);
        let mut objects = if is_scrub { facts.named(subject) } else { facts.needed(subject) };
        objects.extend(self.damaged.keys().filter(|it| !facts.is_replaced(it)).cloned());
        let mut objects = Vec::from_iter(objects);
        let mut checkpoints = Vec::new();
        if let &Subject::Program(id) = subject {
            checkpoints = facts.checkpoints(id);
            for layers in facts.pinned(id).filter(|_| is_scrub) {
                checkpoints.extend((!checkpoints.contains(layers)).then(|| layers.clone()));
            }
        }
        // A fallback is no better off than the latest checkpoint for the layers that they share.
        if self.damaged.is_empty()
            && self.waits.keys().all(|it| matches!(it, Wait::DropFallback(..)))
            && let Some(fallback) =
                facts.program(subject).and_then(|it| it.record.history.fallback.as_ref())
        {
            let shared = &fallback.checkpoint.layers;
            objects.retain(|it| !matches!(it, Object::Layer(_, layer) if shared.contains(layer)));
        }
        // A check gives up after a few failed reads, so each object has its turn to be first.
        let turn = ticket.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
        let turn = usize::try_from(turn).unwrap_or(0).checked_rem(objects.len()).unwrap_or(0);
        objects.rotate_left(turn);
        let reads_own_copy = self.waits.keys().any(|it| matches!(it, Wait::Discard(_)));
        Check {
            ticket,
            subject: subject.clone(),
            objects,
            checkpoints,
            reads_own_copy,
            journal: None,
        }
    }

    pub fn handle_asked(&mut self, executor: Boot, ticket: Ticket, overdue_at: Duration) {
        self.last_check = ticket;
        self.asked.insert(executor);
        self.rest = (overdue_at, Some(executor));
    }

    pub fn handle_hang_up(&mut self, executor: Boot) {
        self.asked.remove(&executor);
        self.stop_waiting_for(executor);
    }

    fn stop_waiting_for(&mut self, executor: Boot) {
        if self.rest.1 == Some(executor) {
            self.rest = Default::default();
        }
    }

    /// Returns when to begin again. The scrub does not wait for an object that nobody can read.
    pub fn handle_all_asked(&mut self, now: Duration) -> Duration {
        let most = if self.is_urgent() { URGENT_PAUSE_MAX } else { PAUSE_MAX };
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, most);
        self.rest = (now + self.pause, None);
        self.asked.clear();
        self.has_asked_all = true;
        self.waits.remove(&Wait::Scrub);
        self.rest.0
    }
}

/// What follows from an answer.
impl Case {
    /// Call it after [`Self::handle_damage`]. Returns how many objects are good again.
    pub fn handle_findings(&mut self, executor: Boot, findings: &Findings, facts: &Facts) -> usize {
        self.stop_waiting_for(executor);
        // It may be good after all, so it is not lost until everybody has looked again.
        if findings.conditions.iter().any(|it| is_good(it.1) && self.damaged.contains_key(&it.0)) {
            (self.helpless, self.doubted_up_to) =
                (BTreeSet::new(), self.doubted_up_to.max(self.last_check));
        }
        let good = self.damaged.extract_if(.., |object, since| {
            let is_good = |it: &(Object, Condition)| it.0 == *object && is_good(it.1);
            *since < findings.ticket && findings.conditions.iter().any(is_good)
        });
        let repaired = good.count();
        let is_bad =
            |it: &(Object, Condition)| it.1 == Condition::Damaged && !facts.is_replaced(&it.0);
        let can_go_on =
            facts.program(&findings.subject).is_some_and(|it| it.can_go_on_from(&findings.drafts));
        if findings.ticket > self.doubted_up_to
            && findings.conditions.iter().any(is_bad)
            && !can_go_on
        {
            self.helpless.insert(executor);
            self.asked.insert(executor);
        } else {
            self.helpless.remove(&executor);
        }
        repaired
    }

    /// Ends the waits that these findings end, and returns those that are to go ahead.
    pub fn poll_over(&mut self, executor: Boot, findings: &Findings, facts: &Facts) -> Vec<Wait> {
        let mut over = Vec::new();
        for (wait, _) in self.waits.clone().into_iter().filter(|it| it.1 < findings.ticket) {
            let latest = |it: &Program| self.is_sound(it, &it.record.history.latest, findings);
            let goes_ahead = match wait {
                Wait::Scrub => {
                    findings.conditions.iter().all(|it| it.1 != Condition::Unknown).then_some(false)
                }
                Wait::Discard(former) => self.may_discard(former, executor, findings, facts),
                Wait::DropFallback(..) => {
                    facts.program(&findings.subject).is_some_and(latest).then_some(true)
                }
                Wait::Pin(id) => facts.fleet.program(id).and_then(|it| {
                    let mut lineages = it.record.history.kept();
                    lineages.all(|one| self.is_sound(it, one, findings)).then_some(true)
                }),
                Wait::WayBack(id, top) => facts.unread_way_back(id, top).and_then(|(of, it)| {
                    let is_lost = self.newest_damaged(of, &it.layers).is_some()
                        && self.is_lost(&findings.subject, facts);
                    (is_lost || self.are_sound(of, &it.layers, findings)).then_some(true)
                }),
                Wait::Restore(id) => facts.fleet.program(id).and_then(|it| {
                    (self.is_sound(it, &it.record.history.latest, findings)
                        || self.may_try_fallback(it, findings, facts.now))
                    .then_some(true)
                }),
            };
            goes_ahead.inspect(|_| _ = self.waits.remove(&wait));
            over.extend((goes_ahead == Some(true)).then_some(wait));
        }
        // Until it has run, the fallback may be the only lineage that can be replayed.
        let has_run =
            |it: &&Program| it.is_live() || matches!(it.record.outcome, Some(Outcome::Failed(_)));
        if let Some(program) = facts.program(&findings.subject).filter(has_run)
            && let mut earlier = program.spare_lineages()
            && earlier.any(|it| self.newest_damaged(program.id(), &it.checkpoint.layers).is_some())
            && self.is_sound(program, &program.record.history.latest, findings)
            && findings.ticket == self.last_check
            && self.is_lost(&findings.subject, facts)
        {
            over.push(Wait::to_drop_fallback(program));
        }
        over
    }

    /// **The rule for dropping a copy.** A former holder's goes once a present holder, which was asked after that,
    /// has read every byte of the store's copy and of its own. If no holder has room for one, the store's will do.
    ///
    /// Returns nothing until it can tell, and false if the copy is to stay but need not hold up a drain.
    fn may_discard(
        &self,
        former: Boot,
        reader: Boot,
        findings: &Findings,
        facts: &Facts,
    ) -> Option<bool> {
        let Findings { subject, conditions, own_copy, .. } = findings;
        let named = facts.named(subject);
        let is_unread =
            |it: &(Object, Condition)| it.1 == Condition::Unknown && named.contains(&it.0);
        if conditions.iter().any(is_unread) {
            return None;
        }
        if !self.damaged.is_empty() {
            let is_final = !self.damaged.keys().any(|it| facts.is_replaced(it));
            return (is_final && self.helpless.contains(&former)).then_some(false);
        }
        let &Subject::Program(id) = subject else { return Some(false) };
        if facts.keeps_files(former, subject)
            || facts.dependants(id).any(|it| it.needs_owner_at.is_some() || it.awaits_repair())
        {
            return Some(false);
        }
        if facts.dependants(id).any(|it| it.record.owner().is_some() && !it.is_live()) {
            return None;
        }
        let Some(program) = facts.program(subject).filter(|it| it.standbys_needed() > 0) else {
            return Some(true);
        };
        let mut standbys = facts.fleet.standbys_of(program);
        let has_room =
            standbys.any(|(host, it)| host.vitals.has_cache && it.readiness > Readiness::Unable);
        match own_copy {
            _ if !has_holders(subject, facts) => Some(false),
            _ if !is_holder(reader, subject, facts) => None,
            OwnCopy::Verified => Some(true),
            OwnCopy::NoRoom => (!has_room).then_some(true),
            OwnCopy::Unknown => None,
        }
    }

    /// The fallback may have been repaired only after it was tried. It may also be of no use, so tries become rare.
    fn may_try_fallback(&mut self, program: &Program, findings: &Findings, now: Duration) -> bool {
        let ((next_at, tries), fallback) = (self.fallback_tries, &program.record.history.fallback);
        let may = now >= next_at && fallback.iter().any(|it| self.is_sound(program, it, findings));
        if may {
            self.fallback_tries = (now + PAUSE_MAX * (1 << tries.min(16)), tries + 1);
        }
        may
    }

    fn is_sound(&self, program: &Program, lineage: &Lineage, findings: &Findings) -> bool {
        let own = (program.id(), &lineage.checkpoint);
        let (id, checkpoint) = lineage.parent.as_ref().map_or(own, |it| (it.id, &it.checkpoint));
        self.are_sound(id, &checkpoint.layers, findings)
    }

    /// A layer that the check did not name is newer than the check, and was read back when it was stored.
    fn are_sound(&self, id: ProgramId, layers: &[Layer], findings: &Findings) -> bool {
        layers.iter().map(|layer| Object::Layer(id, *layer)).all(|layer| {
            !self.damaged.contains_key(&layer)
                && findings.conditions.iter().all(|it| it.0 != layer || is_good(it.1))
        })
    }

    fn newest_damaged(&self, id: ProgramId, layers: &[Layer]) -> Option<Layer> {
        layers.iter().copied().rfind(|layer| self.damaged.contains_key(&Object::Layer(id, *layer)))
    }

    /// Whether all that may have a copy have looked in vain.
    pub fn is_lost(&self, subject: &Subject, facts: &Facts) -> bool {
        let mut all = self.holders(subject, facts);
        if matches!(subject, Subject::Module(_)) {
            all.extend(facts.fleet.executors().keys().filter(|it| facts.is_responsive(**it)));
        }
        !self.seeks_former_holders(subject, facts)
            && !self.helpless.is_empty()
            && all.iter().all(|it| self.helpless.contains(it))
    }

    /// A damaged layer of a live program's latest checkpoint, which its owner has failed to replace from files.
    pub fn lost_by_owner(&self, subject: &Subject, facts: &Facts) -> Option<(ProgramId, Layer)> {
        let program = facts.program(subject).filter(|it| it.is_live())?;
        self.helpless.get(&program.record.owner()?)?;
        let layers = &program.record.history.latest.checkpoint.layers;
        Some((program.id(), self.newest_damaged(program.id(), layers)?))
    }
}

fn is_good(condition: Condition) -> bool {
    matches!(condition, Condition::Sound | Condition::UnderOldKey | Condition::Restored)
}

fn is_holder(executor: Boot, subject: &Subject, facts: &Facts) -> bool {
    facts.program(subject).is_some_and(|it| it.record.holders().any(|it| it == executor))
}

fn has_holders(subject: &Subject, facts: &Facts) -> bool {
    facts.program(subject).is_some_and(|it| it.record.holders().next().is_some())
}
