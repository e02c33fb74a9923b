//! While a round waits for an executor whose disk may hang, others are asked on the side. Such an
//! audit is a hedge.
//!
//! **A hedge is never the evidence for deleting.** The round passes nobody over, and only
//! its answers verify an object, or show that an executor lacks a copy. A hedge can only take such
//! evidence away:
//!
//! ```text
//!   it finds damage    ─▶ as if that had been reported, but what the round has since found good is only
//!                         read again
//!   it finds it good   ─▶ nobody is known to lack it, whatever the awaited answer says, and unless
//!                         it was called damaged meanwhile, it is only unverified
//! ```
//!
//! That is enough to start a program, since a restore checks all that it reads.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::Order;
use driftwood_protocol::{Boot, History, ProgramId};
use rand::Rng;

use crate::cluster::{Cluster, TICK};

/// An audit that has taken this long is overdue. Hedges also pause this long once all have been asked.
const HEDGE_AFTER: Duration = Duration::from_secs(10);
/// The wait for a busy executor is drawn at random, so that no subject always comes last.
const RETRY_WITHIN: Duration = Duration::from_secs(1);
const RESTORE_PAUSE_MIN: Duration = Duration::from_secs(30);

/// Hedges go to one executor after another, in passes, and wait for none that is overdue.
#[derive(Default)]
pub struct Hedging {
    /// Who has been asked in this pass, and which of them last.
    asked: BTreeSet<Boot>,
    last: Option<Boot>,
    next_at: Duration,
    /// Who has found no good copy of something. An owner's word is good for one `Rebase`.
    in_vain: BTreeSet<Boot>,
    /// When the program may next be restored in spite of its damage, and how long after the last time.
    restore_at: Duration,
    restore_pause: Duration,
}

impl Hedging {
    pub fn handle_answer(&mut self, executor: Boot, has_repaired: bool, is_in_vain: bool) {
        if has_repaired {
            *self = Self::default();
            return;
        }
        self.in_vain.extend(is_in_vain.then_some(executor));
        if self.last.take_if(|last| *last == executor).is_some() {
            self.next_at = Duration::ZERO;
        }
    }
}

impl Cluster {
    /// The round of `subject` cannot go on before `slow` has answered an audit.
    pub(super) fn hedge_against(&mut self, slow: Boot, subject: &Subject) {
        let Some(since) = self.audit.busy_since(slow, subject) else { return };
        if self.now < since + HEDGE_AFTER {
            self.audit.open(subject.clone(), since + HEDGE_AFTER).hedging.asked.clear();
            return;
        }
        if let &Subject::Program(id) = subject
            && self.may_restore_again(id)
            && self.harmed(id).all(|it| it.spec.id != id)
        {
            self.restore_again(id);
        }
        if self.now >= self.audit.tasks[subject].hedging.next_at {
            let Some(pause) = self.hedge(subject) else { return };
            self.audit_task(subject).hedging.next_at = self.now + pause;
        }
        let next_at = self.audit_task(subject).hedging.next_at;
        self.audit.open(subject.clone(), next_at);
    }

    /// Takes the next step of a pass, and returns the time until the one after. There is none if the
    /// audit only verifies, and no program waits for it.
    fn hedge(&mut self, subject: &Subject) -> Option<Duration> {
        let is_waited_for = matches!(*subject, Subject::Program(id)
            if self.dependants(id).any(|it| self.is_unrestorable(it.spec.id)));
        let task = &self.audit.tasks[subject];
        if !is_waited_for && !task.states.is_damaged() {
            return None;
        }
        // Anybody can verify, and files outlast the duty for which they were kept.
        let mut candidates = self.holders(subject);
        candidates.extend(self.audit.asked.keys().filter(|_| is_waited_for));
        candidates.retain(|boot| {
            (task.states.is_damaged() || !task.states.is_read())
                && self.audit.asked.contains_key(boot)
                && self.fleet.executors()[boot].presence.is_responsive()
                && !task.hedging.asked.contains(boot)
                && self.no_hedge_since(*boot, subject).is_none_or(|at| self.now < at + HEDGE_AFTER)
        });
        let free = candidates.iter().filter(|it| self.no_hedge_since(**it, subject).is_none());
        let next = free.min_by_key(|boot| self.fleet.executors()[boot].is_cut_off).copied();

        let jitter = self.leader.rng.random_range(TICK..RETRY_WITHIN);
        let task = self.audit_task(subject);
        task.hedging.last = next;
        match next {
            Some(next) => {
                task.hedging.asked.insert(next);
                let objects = task.states.hedge(next);
                self.order_audit(next, subject, objects, true);
                Some(HEDGE_AFTER)
            }
            None if !candidates.is_empty() => Some(jitter),
            None => {
                task.hedging.asked.clear();
                if let &Subject::Program(id) = subject {
                    self.do_without_the_overdue(id);
                }
                Some(HEDGE_AFTER + jitter)
            }
        }
    }

    /// Since when `executor` has been too busy for a hedge. It gets one at a time, so that they
    /// cannot crowd out the rounds.
    fn no_hedge_since(&self, executor: Boot, subject: &Subject) -> Option<Duration> {
        let hedge = self.audit.asked[&executor].values().find(|it| it.is_hedge);
        self.audit.busy_since(executor, subject).or(hedge.map(|it| it.asked_at))
    }

    /// No hedge has repaired the store, but the program's memory or its other lineage may do.
    fn do_without_the_overdue(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        let has_good_lineage =
            program.record.history.lineages().any(|it| !self.audit.is_damaged(id, &it.checkpoint));
        let subject = Subject::Program(id);
        if let (Some(layer), Some(owner)) = (self.newest_damaged(id), program.record.owner())
            && program.is_live()
        {
            // Until it has looked it may have the file, and a slow store would wake all its sleepers.
            if !self.may_lose_better_fallback(id)
                && self.audit_task(&subject).hedging.in_vain.remove(&owner)
            {
                self.order(owner, Order::Rebase(id, layer));
            }
        } else if has_good_lineage
            && self.may_restore_again(id)
            && self.now >= self.audit.tasks[&subject].hedging.restore_at
        {
            // Ever more rarely, since each try reads the store.
            let (now, hedging) = (self.now, &mut self.audit_task(&subject).hedging);
            hedging.restore_pause = RESTORE_PAUSE_MIN.max(hedging.restore_pause * 2);
            hedging.restore_at = now + hedging.restore_pause;
            self.restore_again(id);
        }
    }

    /// Whether a new checkpoint would displace a damaged fallback in favour of a checkpoint that
    /// would still be damaged if the fallback were repaired.
    pub(super) fn may_lose_better_fallback(&self, id: ProgramId) -> bool {
        let History { latest, fallback } =
            &self.fleet.program(id).expect("it exists").record.history;
        fallback.as_ref().is_some_and(|fallback| {
            let mut own = latest.checkpoint.clone();
            own.layers.retain(|it| !fallback.checkpoint.layers.contains(it));
            self.audit.is_damaged(id, &fallback.checkpoint) && self.audit.is_damaged(id, &own)
        })
    }

    /// Whether the program waits for an audit, and all its layers have been read since.
    fn may_restore_again(&self, id: ProgramId) -> bool {
        let subject = Subject::Program(id);
        self.fleet.contains(id)
            && self.is_unrestorable(id)
            && self.audit.tasks[&subject].states.is_read()
            && !self.awaits_parents_layers(&subject)
    }

    fn restore_again(&mut self, id: ProgramId) {
        self.audit_task(&Subject::Program(id)).unrestorable = None;
        self.reassign(id, None);
    }
}
