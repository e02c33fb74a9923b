//! Which of the executors that could take on a duty is best. Fields are compared in order, and less is better.

use std::time::Duration;

use super::{Case, Duty};
use crate::cluster::fleet::{CRITICAL_PERCENT, Executor, Fitness, Fleet, Nearness, Program};

/// Every standby reads the dead executor's log, so one executor's programs share a few of them.
const STANDBYS_PER_EXECUTOR_MAX: usize = 12;

impl<'a> Case<'a> {
    /// Who could run the program sooner than any score would tell: whoever has it in memory, and then
    /// whoever has it on disk.
    pub(super) fn head_starts(&self) -> impl Iterator<Item = &'a Executor> {
        // A move goes where it was sent, even to an executor that once gave the program up.
        let replica = self.program.and_then(|it| it.replica.as_ref());
        let replica = replica.and_then(|it| self.fleet.executor(it.host));
        let replica = replica.filter(|it| self.duty == Duty::Own && it.is_eligible());
        replica.into_iter().chain(self.standby.filter(|it| self.is_ready(it)))
    }

    fn is_ready(&self, standby: &Executor) -> bool {
        let Score { has_given_up, is_avoided, lacks_module, .. } = Score::of(standby, self);
        let is_fit = match standby.fitness() {
            Fitness::Good => true,
            // Only a program in need is better off on a busy executor than waiting for its checkpoint.
            Fitness::Overloaded => {
                self.needs.fitness > Fitness::Overloaded
                    && standby.vitals.memory.percent_with(0) < CRITICAL_PERCENT
            }
            _ => false,
        };
        is_fit && !(has_given_up || is_avoided || lacks_module)
    }
}

/// How good an executor is for running a program.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Score<'a> {
    is_draining: bool,
    has_given_up: bool,
    is_avoided: bool,
    cannot_restore: bool,
    lacks_module: bool,
    is_overloaded: bool,
    has_shed_lately: bool,
    memory_pressure: u64,
    load: usize,
    zone_load: usize,
    rack_load: usize,
    name: &'a str,
}

impl<'a> Score<'a> {
    pub(super) fn of(it: &'a Executor, case: &Case) -> Self {
        let fitness = it.fitness();
        Self {
            is_draining: fitness == Fitness::Draining,
            has_given_up: case.program.is_some_and(|program| program.was_given_up_by(it.boot)),
            is_avoided: case.needs.avoid == Some(it.boot),
            cannot_restore: fitness > Fitness::Overloaded,
            lacks_module: !it.modules.contains(case.module),
            is_overloaded: it.is_overloaded(),
            has_shed_lately: it.strain.is_recent(case.now),
            memory_pressure: it.memory_pressure(),
            load: it.load(),
            zone_load: case.fleet.zone_load(&it.site),
            rack_load: case.fleet.rack_load(&it.site),
            name: &it.name,
        }
    }
}

/// How good an executor is as a program's standby.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    /// To the owner.
    pub nearness: Nearness,
    /// Whether it would be one standby too many for the owner.
    pub is_one_too_many: bool,
    /// For how many downloads the program's would wait.
    wait: usize,
    /// How many of the owner's programs it stands by for.
    pub share: usize,
    duties: usize,
}

impl Spread {
    pub fn of(it: &Executor, program: &Program, fleet: &Fleet, now: Duration) -> Self {
        let owner = fleet.owner_of(program);
        let share = owner.and_then(|owner| owner.standbys().get(&it.boot)).copied().unwrap_or(0);
        let is_full = owner.is_some_and(|it| it.standbys().len() >= STANDBYS_PER_EXECUTOR_MAX);
        Self {
            nearness: owner.map_or(Nearness::OtherZone, |owner| owner.site.nearness(&it.site)),
            is_one_too_many: is_full && share == 0,
            wait: it.backlog().len() + usize::from(it.was_relieved(now)),
            share,
            duties: it.standing_by().len(),
        }
    }
}
