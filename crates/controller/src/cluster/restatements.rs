//! When a new leader tells each executor all that it should be doing.
//!
//! That is a message for each program, and an answer to each, and nearly all of it is known already. So in a
//! large cluster it waits until the failovers that came with the election are over, and is then paced. Executors
//! take orders meanwhile. Only the last leader's latest assignments are repeated at once, since it may have died
//! between saving and sending them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use super::fleet::{Executor, Fleet};

const BEGIN_AFTER: Duration = Duration::from_secs(1);
/// An assignment that was lost longer before the election waits for its executor's turn.
const RECENT_FOR: Duration = Duration::from_secs(3);

pub struct Restatements {
    per_tick: usize,
    /// While following: assignments and when they were read, oldest first.
    recent: VecDeque<(Duration, Boot, ProgramId)>,
    /// The executors that are yet to have their turn, with their recent assignments.
    waiting: BTreeMap<Boot, Vec<ProgramId>>,
    /// How many programs have been stated that no tick has paid for yet.
    spent: usize,
    begin_at: Duration,
}

/// What to tell an executor that has connected.
pub enum Restate {
    All,
    Only(Vec<ProgramId>),
}

fn cost(executor: &Executor) -> usize {
    executor.assigned().len() + executor.standing_by().len()
}

impl Restatements {
    pub fn new(per_tick: usize) -> Self {
        let (recent, waiting, spent, begin_at) = Default::default();
        Self { per_tick, recent, waiting, spent, begin_at }
    }

    /// A follower has seen a program get this owner.
    pub fn handle_assigned(&mut self, owner: Boot, id: ProgramId, now: Duration) {
        self.forget_old(now);
        self.recent.push_back((now, owner, id));
    }

    fn forget_old(&mut self, now: Duration) {
        self.recent.drain(..self.recent.partition_point(|(at, ..)| *at + RECENT_FOR < now));
    }

    /// The term begins, with these executors.
    pub fn begin(&mut self, executors: impl Iterator<Item = Boot>, now: Duration) {
        self.forget_old(now);
        self.begin_at = now + BEGIN_AFTER;
        self.waiting = executors.map(|boot| (boot, Vec::new())).collect();
        for (_, owner, id) in std::mem::take(&mut self.recent) {
            self.waiting.entry(owner).and_modify(|recent| recent.push(id));
        }
    }

    /// Whether some executor that is connected has yet to be asked about its programs, or has only just been.
    pub fn is_under_way(&self, fleet: &Fleet) -> bool {
        self.spent > self.per_tick || self.next(fleet).is_some()
    }

    fn next<'a>(&self, fleet: &'a Fleet) -> Option<&'a Executor> {
        self.waiting
            .keys()
            .filter_map(|it| fleet.executor(*it))
            .find(|it| it.presence.session.is_some())
    }

    /// The executor has missed an order of this leader, so it must not wait for its turn.
    pub fn handle_missed_order(&mut self, boot: Boot) {
        self.waiting.remove(&boot);
    }

    pub fn handle_connected(&mut self, executor: &Executor) -> Restate {
        let Some(recent) = self.waiting.get_mut(&executor.boot) else { return Restate::All };
        if self.spent + cost(executor) > self.per_tick {
            return Restate::Only(std::mem::take(recent));
        }
        self.give_turn(executor);
        Restate::All
    }

    /// The executors whose turn it is in this tick.
    pub fn poll_tick(&mut self, fleet: &Fleet, now: Duration) -> Vec<Boot> {
        let mut due = Vec::new();
        if now >= self.begin_at {
            self.spent = self.spent.saturating_sub(self.per_tick);
            while let Some(executor) = self.next(fleet).filter(|_| self.spent < self.per_tick) {
                self.give_turn(executor);
                due.push(executor.boot);
            }
        }
        due
    }

    fn give_turn(&mut self, executor: &Executor) {
        self.waiting.remove(&executor.boot);
        self.spent += cost(executor);
    }
}
