//! Takes programs off an executor that is short of memory or CPU. None of them is to blame for that.
//!
//! It goes in rounds. One begins only once the last one's moves are over and their effect has been
//! measured, so it stops as soon as it has done enough.

use std::time::Duration;

use driftwood_protocol::control::Order;
use driftwood_protocol::{Boot, ProgramId};

use super::evacuation::MOVES_PER_DESTINATION_MAX;
use super::fleet::Executor;
use super::fleet::{Activity, Program};
use super::moves::Purpose;
use super::strain::{CRITICAL_PERCENT, FULL_PERCENT, ROOMY_PERCENT, SHED_PERCENT};
use super::{Cluster, millis};
use crate::view::Ending;

/// An executor measures its memory once a second, and reports it within half of another.
const MEASURED_AFTER: Duration = Duration::from_millis(1_500);
/// A restored program's memory fills over some time.
const ARRIVAL_TAKES: Duration = Duration::from_secs(10);
/// A round for CPU moves one in so many of the programs that are awake.
const CPU_ROUND_ONE_IN: usize = 10;
/// A program that brings the overload with it wherever it goes must not wander.
const SHED_FOR_CPU_AT_MOST_EVERY: Duration = Duration::from_secs(600);

impl Program {
    /// One that was stopped to save an executor would be stopped again on another that is as full.
    pub fn fits_after_shedding(&self, executor: &Executor) -> bool {
        self.shed_bytes.is_none_or(|bytes| executor.has_room_for(bytes, SHED_PERCENT))
    }
}

impl Executor {
    fn has_room_for(&self, bytes: u64, percent: u64) -> bool {
        self.memory_percent_with(bytes.saturating_add(self.strain.arriving_bytes())) < percent
    }
}

impl Cluster {
    pub(super) fn shed_load(&mut self) {
        let mut strained = Vec::new();
        for it in self.fleet.executors_mut() {
            let boot = it.boot;
            it.strain.handle_tick(&it.vitals, self.now);
            let is_strained = it.vitals.memory.percent_with(0) >= SHED_PERCENT
                || (it.strain.is_short_of_cpu() && self.leader.policy.rebalance);
            let is_measured = it.strain.shed_at.is_none_or(|at| self.now >= at + MEASURED_AFTER);
            strained.extend((is_strained && is_measured && it.is_healthy()).then_some(boot));
        }
        for boot in strained {
            let source = &self.fleet.executors()[&boot];
            let percent = source.vitals.memory.percent_with(0);
            let is_leaving =
                |id| self.fleet.programs()[id].is_live() && !self.fleet.programs()[id].is_movable();
            let has_shed = if percent >= CRITICAL_PERCENT {
                self.stop_the_largest(boot)
            } else if source.owned().iter().any(is_leaving) {
                source.strain.is_recent(self.now)
            } else if percent >= SHED_PERCENT {
                self.move_the_largest(boot)
            } else {
                self.move_some_that_run(boot)
            };
            if has_shed {
                self.executor(boot).strain.shed_at = Some(self.now);
            }
        }
    }

    /// The largest programs of an executor, and how many bytes it is above `percent`.
    fn largest_and_excess(&self, boot: Boot, percent: u64) -> (Vec<(ProgramId, u64)>, u64) {
        let (vitals, owned) =
            (&self.fleet.executors()[&boot].vitals, self.fleet.executors()[&boot].owned());
        let largest = vitals.largest.iter().filter(|(id, _)| owned.contains(id));
        let allowed = vitals.memory.capacity_bytes / 100 * percent;
        (largest.copied().collect(), vitals.memory.used_bytes.saturating_sub(allowed))
    }

    /// There is no time left for a planned move. If no executor has room, these wait until one has,
    /// which is better than that the kernel picks victims, or kills the whole executor.
    fn stop_the_largest(&mut self, boot: Boot) -> bool {
        let (largest, excess) = self.largest_and_excess(boot, SHED_PERCENT);
        let mut freed = 0;
        for (id, bytes) in largest {
            let mut program = self.program(id);
            if freed >= excess || program.activity != Activity::Running {
                continue;
            }
            freed += bytes;
            if program.releasing.is_none() && !program.record.stopping {
                program.releasing = Some(Ending::Shed);
                program.shed_bytes = program.replica.is_none().then_some(bytes);
                let (name, release) =
                    (program.spec.name.clone(), Order::Release(program.incarnation()));
                drop(program);
                self.order(boot, release);
                let text = format!(
                    "must leave {} at once, whose memory is full",
                    self.fleet.executors()[&boot].name
                );
                self.record_event(name, text);
            }
        }
        freed > 0
    }

    fn move_the_largest(&mut self, boot: Boot) -> bool {
        let (largest, excess) = self.largest_and_excess(boot, FULL_PERCENT);
        let mut freed = 0;
        for (id, bytes) in largest {
            if freed < excess && self.may_move_now(id) && self.shed(id, bytes, |_| true) {
                freed += bytes;
            }
        }
        freed > 0
    }

    fn move_some_that_run(&mut self, boot: Boot) -> bool {
        if !self
            .fleet
            .executors()
            .values()
            .any(|it| it.strain.has_cpu_to_spare() && it.accepts_new_programs())
        {
            return false;
        }
        let (vitals, owned) =
            (&self.fleet.executors()[&boot].vitals, self.fleet.executors()[&boot].owned());
        let running =
            owned.iter().filter(|id| self.fleet.programs()[id].activity == Activity::Running);
        let running: Vec<_> = running.copied().collect();
        let (most, bytes) = (
            running.len().div_ceil(CPU_ROUND_ONE_IN),
            vitals.memory_bytes / running.len().max(1) as u64,
        );
        let mut moved = 0;
        for id in running {
            let was_shed = self.fleet.programs()[&id].record.past.last().is_some_and(|last| {
                let age_ms = self.now_ms().saturating_sub(last.ended_at_ms);
                last.ending == Ending::Shed && age_ms < millis(SHED_FOR_CPU_AT_MOST_EVERY)
            });
            if moved < most && !was_shed && self.may_move_now(id) {
                moved += usize::from(self.shed(id, bytes, |it| it.strain.has_cpu_to_spare()));
            }
        }
        moved > 0
    }

    /// Begins to move a program of so many `bytes`, if some executor has room and `is_suitable`.
    fn shed(&mut self, id: ProgramId, bytes: u64, is_suitable: fn(&Executor) -> bool) -> bool {
        let program = &self.fleet.programs()[&id];
        let may_take = |boot: Boot, it: &Executor| {
            Some(boot) != program.record.owner()
                && it.accepts_new_programs()
                && it.replicas().len() < MOVES_PER_DESTINATION_MAX
                && it.has_room_for(bytes, ROOMY_PERCENT)
                && is_suitable(it)
                && !program.is_refused_by(boot)
        };
        let standby =
            program.record.standby.filter(|it| may_take(*it, &self.fleet.executors()[it]));
        let avoid = program.placement_failure.as_ref().map(|failure| failure.executor);
        let standby = standby.filter(|it| Some(*it) != avoid);
        let Some(to) =
            standby.or_else(|| self.best_executor(&program.spec.module, avoid, may_take))
        else {
            return false;
        };
        self.expect_arrival(to, bytes);
        self.build_replica(id, to, Purpose::Move(Ending::Shed));
        true
    }

    pub(super) fn expect_arrival(&mut self, executor: Boot, bytes: u64) {
        let measured_at = self.now + ARRIVAL_TAKES;
        self.executor(executor).strain.arriving.push((measured_at, bytes));
    }
}
