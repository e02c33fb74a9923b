//! Evens out the number of programs on executors, slowly.

use std::time::Duration;

use super::Proposal;
use crate::cluster::fleet::{Executor, Fitness, Fleet, Program};
use crate::cluster::placer::{Needs, Wish};
use crate::view::Ending;

/// How long the set of executors must have been the same.
const STABLE_FOR: Duration = Duration::from_secs(60);
const REBALANCE_EVERY: Duration = Duration::from_secs(2);
const MIGRATION_HOLDS_FOR: Duration = Duration::from_secs(3_600);

pub struct Rebalancer {
    next_at: Duration,
    /// Rebalancing starts at a large difference in load, and once active continues to a smaller
    /// one.
    is_active: bool,
}

impl Rebalancer {
    pub fn new(now: Duration) -> Self {
        Self { next_at: now + STABLE_FOR, is_active: false }
    }

    /// A node has come or gone, or has been drained or undrained.
    pub fn restart_wait(&mut self, now: Duration) {
        *self = Self::new(now);
    }

    /// Pairs the fullest executors with the emptiest of the same cost, and proposes one move within each pair.
    pub fn poll(&mut self, fleet: &Fleet, now: Duration) -> Vec<Proposal> {
        if now < self.next_at {
            return Vec::new();
        }
        self.next_at = now + REBALANCE_EVERY;
        let mut executors = Vec::from_iter(fleet.executors().values().filter(|it| {
            // One that has had to shed load has fewer programs than others for a reason.
            let is_connected = !it.is_cut_off && it.lacked_anchors.is_empty();
            it.is_eligible() && !it.is_cordoned && is_connected && !it.history.is_recent(now)
        }));
        executors.sort_by_key(|it| (it.cost_micros, it.load()));
        let mut uneven = Vec::new();
        for alike in executors.chunk_by(|one, next| one.cost_micros == next.cost_micros) {
            let mean = alike.iter().map(|it| it.load()).sum::<usize>() / alike.len();
            let tolerated = if self.is_active { (mean / 10).max(1) } else { (mean / 3).max(4) };
            let pairs = alike.iter().rev().zip(alike);
            uneven.extend(pairs.take_while(|(from, to)| from.load() > to.load() + tolerated));
        }
        self.is_active = !uneven.is_empty();
        let uneven = uneven.into_iter().filter(|(from, to)| {
            to.memory_pressure() <= from.memory_pressure() && !to.history.is_lagging()
        });
        uneven.map(|(from, to)| easiest_move(from, to, fleet, now)).collect()
    }
}

/// An operator's own choice of executor holds for a while.
pub fn is_free_to_move(program: &Program, fleet: &Fleet, now: Duration) -> bool {
    let holds = |at_ms| now < fleet.wall.moment_of(at_ms, now) + MIGRATION_HOLDS_FOR;
    program.may_move(now) && !program.migrated_at_ms().is_some_and(holds)
}

fn easiest_move(from: &Executor, to: &Executor, fleet: &Fleet, now: Duration) -> Proposal {
    let mut free =
        Vec::from_iter(fleet.each(from.owned()).filter(|it| is_free_to_move(it, fleet, now)));
    free.sort_by_key(|it| (it.placement_failure.is_some(), !it.record.standbys.contains(&to.boot)));
    let needs = || Needs { only: Some(to.boot), ..Needs::at_worst(Fitness::Good) };
    Proposal::some_of(free.into_iter().map(|it| Wish::to_move(it, Ending::Rebalanced, needs())), 1)
}
