//! When a slow executor is failed over as if it were dead, and how it is kept empty afterwards.
//!
//! A planned move needs much of the source's CPU, and a seal none. But it moves everything at once, so
//! it is used only where the programs will clearly be better off. Otherwise [shedding](super::shedding)
//! does what it can.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::control::Vitals;
use driftwood_protocol::pressure::Shortage;

use super::shedding::SHED_FOR_CPU_AT_MOST_EVERY;
use crate::cluster::fleet::{Activity, Executor, FULL_PERCENT, Fitness, Fleet, Program};
use crate::view::Ending;

/// Moves have had two rounds by then, and a failover still ends long before a stall may.
const TURNS_WAIT_MAX: Duration = Duration::from_secs(10);
const AVOIDED_FOR_MIN: Duration = Duration::from_mins(10);
const AVOIDED_FOR_MAX: Duration = Duration::from_hours(24);

/// An executor that has lost its programs needs little CPU, and so looks well again. This remembers
/// it by name: when it was evicted, and for how long it is avoided. That doubles each time.
#[derive(Default)]
pub struct SlowMachines(BTreeMap<String, (Duration, Duration)>);

impl SlowMachines {
    pub fn handle_eviction(&mut self, name: &str, now: Duration) {
        self.0.retain(|_, (at, period)| now < *at + *period + AVOIDED_FOR_MAX);
        let period = self.0.get(name).map_or(AVOIDED_FOR_MIN, |(_, last)| *last * 2);
        self.0.insert(name.into(), (now, period.min(AVOIDED_FOR_MAX)));
    }

    /// An executor that has fallen silent would otherwise join again as a newcomer, and be filled.
    pub fn handle_silence(&mut self, executor: &Executor, now: Duration) {
        if executor.history.has_been_pausing() {
            self.handle_eviction(&executor.name, now);
        }
    }

    /// Whether the program has lately lost an owner that was evicted for being slow.
    fn has_struck(&self, program: &Program, fleet: &Fleet, now: Duration) -> bool {
        program.record.past.iter().filter(|it| it.ending == Ending::Shed).any(|it| {
            let ended_at = fleet.wall.moment_of(it.ended_at_ms, now);
            // A date has only milliseconds.
            let is_since = |(at, _): &(Duration, _)| ended_at + Duration::from_millis(1) >= *at;
            now < ended_at + SHED_FOR_CPU_AT_MOST_EVERY
                && self.0.get(&it.executor).is_some_and(is_since)
        })
    }

    pub fn is_avoided(&self, name: &str, now: Duration) -> bool {
        self.0.get(name).is_some_and(|(at, period)| now < *at + *period)
    }
}

/// Whether its machine loses time, and moves have not kept its turns from waiting for long, while most others' do not
/// wait. The executor times that wait, so a new leader loses no evidence.
pub fn keeps_turns_waiting(it: &Executor, fleet: &Fleet) -> bool {
    let Vitals { queue, pressure, .. } = &it.vitals;
    let calm =
        fleet.executors().values().filter(|it| it.is_eligible() && it.vitals.queue.turns == 0);
    Duration::from_millis(queue.longest_wait_ms) >= TURNS_WAIT_MAX
        && pressure.shortage.is_none_or(|it| it == Shortage::Cores)
        && it.history.loses_a_fifth()
        && calm.count() * 2 >= fleet.executors().len()
}

pub fn is_worth_a_failover(
    slow: &Executor,
    evicted: &SlowMachines,
    fleet: &Fleet,
    now: Duration,
) -> bool {
    let others = fleet.executors().values().filter(|it| it.boot != slow.boot && it.is_eligible());
    let well = others.clone().filter(|it| it.fitness() == Fitness::Good && !it.history.was_slow);
    let room_bytes = well.clone().map(|it| it.vitals.memory).fold(0, |sum: u64, it| {
        sum.saturating_add((it.capacity_bytes / 100 * FULL_PERCENT).saturating_sub(it.used_bytes))
    });
    if well.clone().count() * 2 <= others.count() || room_bytes < slow.vitals.memory.used_bytes {
        return false;
    }
    let has_store = well.clone().all(|it| !it.vitals.store_down);
    let has_heir = |program: &Program| {
        has_store
            || fleet.standbys_of(program).any(|(host, it)| it.is_ready() && host.is_eligible())
    };
    // A program that uses up a quota wherever it goes must not bring down one executor after another.
    let may_be_the_cause = |it: &Program| evicted.has_struck(it, fleet, now);
    let running = || fleet.each(slow.owned()).filter(|it| it.activity == Activity::Running);
    running().next().is_some() && running().all(|it| has_heir(it) && !may_be_the_cause(it))
}
