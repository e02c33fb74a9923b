//! Evens out the number of programs on executors, slowly.

use std::time::Duration;

use super::Proposal;
use crate::cluster::fleet::{Executor, Fitness, Fleet};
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

    /// Pairs the fullest executors with the emptiest, and proposes one move within each pair.
    pub fn poll(&mut self, fleet: &Fleet, now: Duration) -> Vec<Proposal> {
        if now < self.next_at {
            return Vec::new();
        }
        self.next_at = now + REBALANCE_EVERY;
        let mut executors = Vec::from_iter(fleet.executors().values().filter(|it| {
            // One that has had to shed load has fewer programs than others for a reason.
            let is_connected = !it.is_cut_off && it.lacked_anchors.is_empty();
            it.is_eligible() && is_connected && !it.strain.is_recent(now)
        }));
        executors.sort_by_key(|it| it.load());
        let mean = executors.iter().map(|it| it.load()).sum::<usize>() / executors.len().max(1);
        let tolerated = if self.is_active { (mean / 10).max(1) } else { (mean / 3).max(4) };

        let pairs = executors.iter().rev().zip(&executors);
        let uneven =
            Vec::from_iter(pairs.take_while(|(from, to)| from.load() > to.load() + tolerated));
        self.is_active = !uneven.is_empty();
        let uneven = uneven.into_iter().filter(|(from, to)| {
            to.memory_pressure() <= from.memory_pressure() && !to.strain.is_lagging()
        });
        uneven.map(|(from, to)| easiest_move(from, to, fleet, now)).collect()
    }
}

fn easiest_move(from: &Executor, to: &Executor, fleet: &Fleet, now: Duration) -> Proposal {
    let free = fleet.each(from.owned()).filter(|it| {
        it.may_move(now) && !it.came_here_within(MIGRATION_HOLDS_FOR, Ending::Migrated, now)
    });
    let mut free = Vec::from_iter(free);
    free.sort_by_key(|it| (it.placement_failure.is_some(), !it.record.standbys.contains(&to.boot)));
    let needs = || Needs { only: Some(to.boot), ..Needs::at_worst(Fitness::Good) };
    Proposal::some_of(free.into_iter().map(|it| Wish::to_move(it, Ending::Rebalanced, needs())), 1)
}
