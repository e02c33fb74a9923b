//! Which of the executors that could take on a duty is best. Fields are compared in order, and less is better.

use std::cmp::Reverse;

use driftwood_protocol::pressure::{SPARE_LOAD, Shortage};

use super::{Case, Duty};
use crate::cluster::fleet::{
    CRITICAL_PERCENT, Executor, Fitness, Program, Purpose, Readiness, Standby,
};

/// Restores share an heir's idle cores, so the busiest heir's users wait longest. So few more make no difference.
const RESTORES_ALIKE: usize = 4;

impl<'a> Case<'a> {
    /// Who could run the program sooner than any score would tell: whoever has it in memory, and then
    /// the standbys, the readier and then the healthier and quicker first, and then the one with less load or fewer restores.
    pub(super) fn head_starts(&self) -> impl Iterator<Item = &'a Executor> {
        // A move goes where it was sent, even to an executor that once gave the program up.
        let replica = self.program.and_then(|it| it.replica.as_ref());
        let replica = replica.and_then(|it| self.fleet.executor(it.host));
        let replica = replica.filter(|it| self.duty == Duty::Own && it.is_eligible());
        let standbys = self.source.into_iter().flat_map(|it| self.fleet.standbys_of(it));
        let mut standbys = Vec::from_iter(standbys.filter(|(host, _)| self.may_inherit(host)));
        let needs = standbys.iter().map(|(host, _)| host.history.millicores_per_program());
        let millicores = needs.fold(0.0, f64::max);
        // One that lacks only its base pages that in sooner than a very slow one loads its own.
        let class = |host: &Executor, it: &Standby| {
            let is_ready = it.readiness_as_heir(self.now) == Readiness::Ready;
            let can_take_over = it.can_take_over(self.now);
            (can_take_over, can_take_over && !host.history.is_very_slow(), is_ready)
        };
        standbys.sort_by(|(one, its), (other, theirs)| {
            let rank = |host: &Executor, standby: &Standby| {
                let is_short = host.is_short_of_memory() || host.is_short_of(Shortage::Journal);
                (
                    Reverse((class(host, standby), standby.readiness_as_heir(self.now))),
                    host.is_cordoned,
                    is_short,
                    host.history.slowness(),
                )
            };
            let load = |host| load_as_heir(host, millicores);
            let restores = |host: &Executor| host.replicas().len() / RESTORES_ALIKE;
            rank(one, its)
                .cmp(&rank(other, theirs))
                .then(load(one).total_cmp(&load(other)))
                .then(restores(one).cmp(&restores(other)))
        });
        let best = standbys.first().map(|(host, it)| class(host, it));
        let mut ready = standbys
            .iter()
            .filter(|(host, it)| it.can_take_over(self.now) && Some(class(host, it)) == best)
            .peekable();
        let replica = replica.filter(|it| {
            !self.program.is_some_and(Program::has_doubtful_replica)
                || ready.peek().is_none()
                || ready.any(|(host, _)| host.boot == it.boot)
        });
        replica.into_iter().chain(standbys.into_iter().map(|(host, _)| host))
    }

    fn may_inherit(&self, standby: &Executor) -> bool {
        let Score { has_given_up, is_avoided, lacks_module, .. } = Score::of(standby, self);
        let is_fit = match standby.fitness() {
            Fitness::Good => true,
            // Only a program in need is better off on a busy executor than waiting for its checkpoint.
            Fitness::Overloaded | Fitness::Cordoned => {
                self.needs.fitness > Fitness::Cordoned
                    && standby.vitals.memory.percent_with(0) < CRITICAL_PERCENT
            }
            _ => false,
        };
        is_fit && !(has_given_up || is_avoided || lacks_module)
    }
}

/// With the programs that it has been given since it measured, at so many `millicores` each. All that have cores to
/// spare are alike, since the first standby has the least to replay.
fn load_as_heir(host: &Executor, millicores: f64) -> f64 {
    let inherited = host.load().saturating_sub(host.vitals.programs);
    host.history.load_with(millicores * inherited as f64).max(SPARE_LOAD)
}

/// How good an executor is for running a program.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Score<'a> {
    is_draining: bool,
    has_given_up: bool,
    is_avoided: bool,
    cannot_restore: bool,
    lacks_module: bool,
    lacks_time: bool,
    is_overloaded: bool,
    lacks_files: bool,
    /// Whether it is near its limit, with the programs that it has been given since it measured.
    is_busy: bool,
    has_shed_lately: bool,
    /// Restores with no copy share one link, so users wait for as long as the longest queue takes.
    fetches: usize,
    price: u64,
    memory_pressure: u64,
    load: usize,
    zone_load: usize,
    rack_load: usize,
    name: &'a str,
}

impl<'a> Score<'a> {
    pub(super) fn of(it: &'a Executor, case: &Case) -> Self {
        let fitness = it.fitness();
        let is_failover = case.program.is_some()
            && matches!(case.duty, Duty::Own | Duty::Replica(Purpose::Suspicion));
        Self {
            is_draining: fitness == Fitness::Draining,
            has_given_up: case.program.is_some_and(|program| program.was_given_up_by(it.boot)),
            is_avoided: case.needs.avoid == Some(it.boot),
            cannot_restore: fitness > Fitness::Overloaded,
            lacks_module: !it.modules.contains(case.module),
            lacks_time: case.lacks_time_to_restore(it),
            is_overloaded: it.is_overloaded(),
            lacks_files: is_failover && !case.program.is_some_and(|of| of.has_files_on(it.boot)),
            is_busy: load_as_heir(it, it.history.millicores_per_program()) > SPARE_LOAD,
            has_shed_lately: it.history.is_recent(case.now),
            fetches: if is_failover { it.fetching().len() } else { 0 },
            price: it.asking_price(case.now),
            memory_pressure: it.memory_pressure(),
            load: it.load(),
            zone_load: case.fleet.zone_load(&it.site),
            rack_load: case.fleet.rack_load(&it.site),
            name: &it.name,
        }
    }
}
