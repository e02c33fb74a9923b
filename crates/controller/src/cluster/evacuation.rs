//! Moves that the leader decides on by itself: to empty an executor, and to even out the load.

use std::time::Duration;

use driftwood_protocol::control::Order;
use driftwood_protocol::{Boot, ProgramId};

use super::fleet::Activity;
use super::fleet::Departure;
use super::moves::Purpose;
use super::{Cluster, millis};
use crate::view::Ending;

const MOVES_PER_SOURCE_MAX: usize = 16;
/// Each restore takes a core away from the destination's own programs.
pub const MOVES_PER_DESTINATION_MAX: usize = 4;

/// A restore on an executor that is cut off may well succeed, and is left alone for this long.
const RESTORE_TRIED_FOR: Duration = Duration::from_secs(2);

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

    pub fn restart_wait(&mut self, now: Duration) {
        *self = Self::new(now);
    }
}

impl Cluster {
    pub(super) fn evacuate(&mut self) {
        let unwanted =
            self.fleet.executors().iter().filter(|(_, it)| it.is_retiring() || it.is_cut_off);
        for boot in unwanted.map(|(&boot, _)| boot).collect::<Vec<_>>() {
            self.move_some_off(boot);
            self.release_blocked_restores(boot);
            if self.fleet.executors()[&boot].is_retiring() {
                self.remove_duties(boot);
            }
        }
    }

    fn move_some_off(&mut self, boot: Boot) {
        let source = &self.fleet.executors()[&boot];
        if !source.is_healthy() {
            return;
        }
        let under_way = source.replicated().len();
        let mut room = MOVES_PER_SOURCE_MAX.saturating_sub(under_way);
        for id in source.owned().clone() {
            if room == 0 || !self.may_move_now(id) {
                continue;
            }
            // If one program has no destination then none has, and searching is expensive.
            let Some(to) = self.destination(id) else { return };
            if self.fleet.executors()[&to].replicas().len() < MOVES_PER_DESTINATION_MAX {
                self.build_replica(id, to, Purpose::Move(Ending::Evacuated));
                room -= 1;
            }
        }
    }

    /// Takes back the programs that an executor is restoring while it is cut off. They would have to
    /// leave it anyway, and their restores may be waiting for something else that it cannot reach.
    fn release_blocked_restores(&mut self, boot: Boot) {
        let source = &self.fleet.executors()[&boot];
        if !source.is_cut_off {
            return;
        }
        for id in source.owned() & source.assigned() {
            let program = &self.fleet.programs()[&id];
            let is_blocked = program.activity == Activity::NotLive && program.releasing.is_none();
            let has_had_time = self.since(program.assigned_at) > RESTORE_TRIED_FOR;
            // The executor would ignore a release that came ahead of the assignment.
            let is_told = program.saved.as_ref().is_some_and(|it| it.epoch == program.record.epoch);
            if is_blocked && has_had_time && is_told && self.destination(id).is_some() {
                let release = Order::Release(program.incarnation());
                // It may have come here because all others had, and would then come straight back.
                self.program(id).forget_who_gave_up();
                self.program(id).releasing = Some(Ending::Evacuated);
                self.order(boot, release);
            }
        }
    }

    pub(super) fn may_move_now(&self, id: ProgramId) -> bool {
        let program = &self.fleet.programs()[&id];
        program.is_movable()
            && !program.placement_failure.as_ref().is_some_and(|it| it.is_fresh(self.now))
    }

    /// Takes away an executor's standby duties and replicas, and dismisses it if it is leaving.
    fn remove_duties(&mut self, boot: Boot) {
        for id in self.fleet.executors()[&boot].standing_by().clone() {
            self.set_standby(id, None);
            self.reviews.request(id);
        }
        for id in self.fleet.executors()[&boot].replicas().clone() {
            self.abandon_replica(id);
        }
        let mut departed = std::mem::take(&mut self.executor(boot).departed);
        departed.retain(|id| {
            self.fleet.programs().get(id).is_some_and(|it| !it.is_live() && !it.has_ended())
        });
        self.executor(boot).departed = departed;

        if self.fleet.executors()[&boot].departure == Departure::Leaving
            && self.is_safe_to_remove(boot)
        {
            self.executor(boot).departure = Departure::Dismissed;
            self.order(boot, Order::Dismissed);
        }
    }

    /// Whether killing this executor would stall nobody.
    pub(super) fn is_empty(&self, boot: Boot) -> bool {
        let it = &self.fleet.executors()[&boot];
        [it.owned(), it.assigned(), &it.departed, it.replicas(), it.standing_by()]
            .iter()
            .all(|programs| programs.is_empty())
    }

    /// Whether a retiring executor is empty, and its disk has nothing that the store may lack.
    pub(super) fn is_safe_to_remove(&self, boot: Boot) -> bool {
        self.is_empty(boot) && self.audit.can_do_without(boot)
    }

    /// Pairs the fullest executors with the emptiest, and moves one program within each pair.
    pub(super) fn rebalance(&mut self) {
        if !self.leader.policy.rebalance || self.now < self.rebalancer.next_at {
            return;
        }
        self.rebalancer.next_at = self.now + REBALANCE_EVERY;
        let eligible = self.fleet.executors().iter().filter(|(_, it)| {
            // One that has had to shed load has fewer programs than others for a reason.
            let is_connected = !it.is_cut_off && it.lacked_anchors.is_empty();
            it.is_eligible() && is_connected && !it.strain.is_recent(self.now)
        });
        let mut loads: Vec<_> = eligible.map(|(&boot, it)| (it.load(), boot)).collect();
        loads.sort_unstable();
        let mean = loads.iter().map(|(load, _)| load).sum::<usize>() / loads.len().max(1);
        let tolerated =
            if self.rebalancer.is_active { (mean / 10).max(1) } else { (mean / 3).max(4) };

        self.rebalancer.is_active = false;
        for (&(low, to), &(high, from)) in loads.iter().zip(loads.iter().rev()) {
            if high <= low + tolerated {
                break;
            }
            self.rebalancer.is_active = true;
            let destination = &self.fleet.executors()[&to];
            if destination.accepts_new_programs()
                && destination.memory_pressure() <= self.fleet.executors()[&from].memory_pressure()
                && destination.replicas().is_empty()
                && let Some(id) = self.easiest_to_move(from, to)
            {
                self.build_replica(id, to, Purpose::Move(Ending::Rebalanced));
            }
        }
    }

    fn easiest_to_move(&self, from: Boot, to: Boot) -> Option<ProgramId> {
        let was_put_here = |id: &ProgramId| {
            self.fleet.programs()[id].record.past.last().is_some_and(|last| {
                let age_ms = self.now_ms().saturating_sub(last.ended_at_ms);
                last.ending == Ending::Migrated && age_ms < millis(MIGRATION_HOLDS_FOR)
            })
        };
        let owned = self.fleet.executors()[&from].owned().iter().copied();
        let free = owned.filter(|id| self.may_move_now(*id) && !was_put_here(id));
        free.min_by_key(|id| {
            let program = &self.fleet.programs()[id];
            (program.placement_failure.is_some(), program.record.standby != Some(to))
        })
    }
}
