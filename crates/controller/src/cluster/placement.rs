//! Chooses a program's next owner.

use std::time::Duration;

use driftwood_protocol::control::Outcome;
use driftwood_protocol::{Boot, ModuleHash, ProgramId};

use super::Cluster;
use super::fleet::{Departure, Executor};
use super::strain::CRITICAL_PERCENT;

impl Cluster {
    /// The best executor of those that are `eligible`: one that is in good order, then the one with the
    /// most memory to spare, then the least loaded, then the one in the least loaded rack.
    pub(super) fn best_executor(
        &self,
        module: &ModuleHash,
        avoid: Option<Boot>,
        eligible: impl Fn(Boot, &Executor) -> bool,
    ) -> Option<Boot> {
        let rank = |boot: Boot, it: &Executor| {
            let lacks_module = !it.modules.contains(module);
            let fullness = (
                it.is_overloaded(),
                it.strain.is_recent(self.now),
                it.memory_pressure(),
                it.load(),
            );
            (Some(boot) == avoid, !it.can_restore(), lacks_module, fullness)
        };
        let rack_load = |executor: &Executor| self.fleet.rack_load(executor);
        let candidates = self.fleet.executors().iter().filter(|(boot, it)| eligible(**boot, it));
        let ranked = candidates.map(|(&boot, it)| (rank(boot, it), boot, it));
        let best = ranked.min_by(|(a_rank, _, a), (b_rank, _, b)| {
            a_rank.cmp(b_rank).then_with(|| (rack_load(a), &a.name).cmp(&(rack_load(b), &b.name)))
        });
        best.map(|(_, boot, _)| boot)
    }

    /// Who could run the program soonest: whoever has it in memory, else whoever has it on disk.
    pub(super) fn failover_target(&self, id: ProgramId, avoid: Option<Boot>) -> Option<Boot> {
        let program = &self.fleet.programs()[&id];
        let module = &program.spec.module;
        let is_able = |boot, it: &Executor| {
            it.is_eligible() && !program.is_refused_by(boot) && program.fits_after_shedding(it)
        };
        let may_take = |boot, it: &Executor| is_able(boot, it) && !program.was_given_up_by(boot);
        let is_ready = |boot: &Boot| {
            let it = &self.fleet.executors()[boot];
            Some(*boot) != avoid
                && may_take(*boot, it)
                && it.can_restore()
                && it.vitals.memory.percent_with(0) < CRITICAL_PERCENT
                && it.modules.contains(module)
        };
        let replica = program.replica.as_ref().map(|replica| replica.host);
        // A move goes where it was sent, even to an executor that once gave the program up.
        let replica = replica.filter(|host| is_able(*host, &self.fleet.executors()[host]));
        replica
            .or(program.record.standby.filter(is_ready))
            .or_else(|| self.best_executor(module, avoid, may_take))
            .or_else(|| self.best_executor(module, avoid, is_able))
    }

    /// Finds an owner for a program that has none, now or as soon as there is one.
    pub(super) fn reassign(&mut self, id: ProgramId, avoid: Option<Boot>) {
        if self.fleet.programs()[&id].record.stopping {
            return self.end_program(id, Outcome::Stopped);
        }
        let wait = self.fleet.programs()[&id].next_try_at().saturating_sub(self.now);
        if !wait.is_zero() {
            return self.reassign_after(id, wait);
        }
        let target = self.failover_target(id, avoid).or_else(|| self.last_resort(id));
        match target.filter(|_| !self.awaits_more_executors()) {
            Some(target) => self.begin_incarnation(id, target),
            None => self.reassign_after(id, Duration::ZERO),
        }
    }

    /// An executor that is retiring, but has not been declared safe to kill. It cannot leave until
    /// another is eligible for its programs, so until then it may as well run one more.
    fn last_resort(&self, id: ProgramId) -> Option<Boot> {
        self.last_resorts()
            .find(|(boot, it)| {
                let program = &self.fleet.programs()[&id];
                !program.is_refused_by(**boot) && program.fits_after_shedding(it)
            })
            .map(|(&boot, _)| boot)
    }

    pub(super) fn last_resorts(&self) -> impl Iterator<Item = (&Boot, &Executor)> {
        self.fleet.executors().iter().filter(|(boot, it)| {
            it.is_healthy() && it.departure != Departure::Dismissed && !self.is_empty(**boot)
        })
    }

    /// Whether executors are still arriving, so that the first would get more than its share.
    fn awaits_more_executors(&self) -> bool {
        self.now < self.await_executors_until || !self.knows_node_states()
    }

    pub(super) fn reassign_after(&mut self, id: ProgramId, delay: Duration) {
        self.program(id).needs_owner_at = Some(self.now + delay);
    }

    pub(super) fn assign_waiting_programs(&mut self) {
        if self.awaits_more_executors()
            || !self.fleet.executors().values().any(Executor::is_healthy)
        {
            return;
        }
        let due = self
            .fleet
            .each(self.fleet.unassigned())
            .filter(|it| it.needs_owner_at <= Some(self.now));
        for id in due.map(|it| it.id()).collect::<Vec<_>>() {
            let avoid = self.fleet.programs()[&id]
                .placement_failure
                .as_ref()
                .map(|failure| failure.executor);
            self.reassign(id, avoid);
        }
    }
}
