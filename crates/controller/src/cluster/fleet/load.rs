//! For how long an executor's [`Pressure`](driftwood_protocol::pressure::Pressure) has been high or low, since programs are not moved for one reading.

use std::time::Duration;

use driftwood_protocol::control::Vitals;
use driftwood_protocol::pressure::{FULL_LOAD, Load, SPARE_LOAD};
use driftwood_protocol::timeouts::TICK;

use crate::cluster::consecutive_ticks;

/// An executor whose guests wait less for a core keeps up.
const NOTICEABLE_WAIT: Duration = Duration::from_millis(10);
/// Users of a busy executor were seen to stall if it lost over 15% of its time, and hardly ever under 5%.
const PAUSED_HIGH_PERCENT: u64 = 10;
const PAUSED_LOW_PERCENT: u64 = 5;
/// Where hosts steal time, the usual machine loses over a tenth. Programs leave only one that loses this much.
const PAUSED_UNBEARABLY_PERCENT: u64 = 30;
/// The time constant of the mean that says whether it is slow just now.
const LOST_LATELY_OVER: Duration = Duration::from_millis(1_500);
/// One silence raises that mean by a few.
const PAUSING_PERCENT: f64 = 15.0;
/// Heirs within one of these bands of lost time are alike, so that the first standby usually inherits.
const LOST_PERCENT_BANDS: [f64; 3] = [10.0, 20.0, 30.0];
/// The time constant of the mean by which standbys are chosen. Replacing one copies a program.
const LOST_USUALLY_OVER: Duration = Duration::from_secs(30);
/// An executor stays slow from when that mean passes the first of these until it is under the second.
const STAYS_SLOW_PERCENT: [f64; 2] = [25.0, 15.0];
/// Users notice if their turns wait for this long, so no more evidence is needed.
const TURNS_WAIT_MS: u64 = 1_000;
/// Outlasts the rush after a failover, which moves would only lengthen.
const EVIDENCE: Duration = Duration::from_secs(5);
/// Near its limit it still keeps up, so this outlasts most times for which a host takes a part of a machine.
const NEARNESS_S: u64 = 15;
/// For this long after an executor has shed a program, it is not filled up again for evenness.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// The time constant of the mean demand. Turns come at random, so a second's demand says little of the next's.
const MEAN_OVER: Duration = Duration::from_secs(5);
/// The time constant with which a move that has been granted shows in the measurements.
const MOVE_SHOWS_IN: Duration = Duration::from_millis(1_500);

/// One executor's.
#[derive(Default)]
pub struct LoadHistory {
    /// Its recent demand and supply in millicores, with the moves that they do not show yet.
    mean_demand: f64,
    mean_supply: f64,
    /// What those moves add to its latest demand.
    unmeasured: f64,
    latest: Load,
    has_waiting_turns: bool,
    /// The percentage of its time that it has lost in the last seconds.
    lost_lately: f64,
    lost_usually: f64,
    keeps_losing_much: bool,
    /// The demand as it was measured, and among how many programs that were awake.
    measured: (f64, f64),
    nearness: Evidence<NEARNESS_S>,
    overload: Evidence,
    pauses: Evidence,
    /// The same, even while it keeps up.
    all_pauses: Evidence,
    unbearable_pauses: Evidence,
    /// For how many ticks it has had CPU to spare.
    calm_ticks: u32,
    /// An earlier boot was evicted for being slow, not long ago.
    pub was_slow: bool,
    pub shed_at: Option<Duration>,
}

/// Ticks with a high reading less those without, so that one good second does not undo nine bad ones.
#[derive(Default)]
struct Evidence<const SECONDS: u64 = { EVIDENCE.as_secs() }>(Duration);

impl<const SECONDS: u64> Evidence<SECONDS> {
    const ENOUGH: Duration = Duration::from_secs(SECONDS);

    fn handle_tick(&mut self, is_high: bool) {
        self.0 =
            if is_high { (self.0 + TICK).min(Self::ENOUGH) } else { self.0.saturating_sub(TICK) };
    }

    fn is_enough(&self) -> bool {
        self.0 == Self::ENOUGH
    }
}

impl LoadHistory {
    pub fn handle_tick(&mut self, vitals: &Vitals, awake: usize, paused_percent: u64) {
        let pressure = &vitals.pressure;
        let (load, weight) = (pressure.load.ratio(), TICK.div_duration_f64(MEAN_OVER));
        let Load { demand_millicores, supply_millicores } = pressure.load;
        let weight = if self.mean_supply > 0.0 { weight } else { 1.0 };
        let blend = |mean: &mut f64, latest: f64| *mean += weight * (latest - *mean);
        blend(&mut self.mean_demand, (demand_millicores as f64 + self.unmeasured).max(0.0));
        self.unmeasured *= 1.0 - TICK.div_duration_f64(MOVE_SHOWS_IN);
        blend(&mut self.mean_supply, supply_millicores as f64);
        blend(&mut self.measured.0, demand_millicores as f64);
        blend(&mut self.measured.1, awake as f64);
        self.nearness.handle_tick(load >= SPARE_LOAD);
        self.latest = pressure.load;
        self.has_waiting_turns =
            load >= SPARE_LOAD && vitals.queue.longest_wait_ms >= TURNS_WAIT_MS;
        self.lost_lately +=
            TICK.div_duration_f64(LOST_LATELY_OVER) * (paused_percent as f64 - self.lost_lately);
        self.overload.handle_tick(load > FULL_LOAD);
        self.lost_usually +=
            TICK.div_duration_f64(LOST_USUALLY_OVER) * (paused_percent as f64 - self.lost_usually);
        self.keeps_losing_much =
            self.lost_usually >= STAYS_SLOW_PERCENT[usize::from(self.keeps_losing_much)];
        // An executor that keeps up has no need of the time that it loses.
        let keeps_up = pressure.wait() < NOTICEABLE_WAIT;
        self.pauses.handle_tick(paused_percent >= PAUSED_HIGH_PERCENT && !keeps_up);
        self.unbearable_pauses
            .handle_tick(paused_percent >= PAUSED_UNBEARABLY_PERCENT && !keeps_up);
        self.all_pauses.handle_tick(paused_percent >= PAUSED_HIGH_PERCENT);
        let is_calm = keeps_up && load < SPARE_LOAD && paused_percent < PAUSED_LOW_PERCENT;
        self.calm_ticks = consecutive_ticks(self.calm_ticks, is_calm);
    }

    /// Programs that need so many millicores are about to come, or if it is negative to leave.
    pub fn expect(&mut self, millicores: f64) {
        self.mean_demand = (self.mean_demand + millicores).max(0.0);
        self.unmeasured += millicores;
    }

    /// What each of its programs that are awake needs, on average.
    pub fn millicores_per_program(&self) -> f64 {
        let (demand, awake) = self.measured;
        demand / awake.max(1.0)
    }

    /// What its load would be with so many more. It is zero until it has measured its supply.
    pub fn load_with(&self, millicores: f64) -> f64 {
        if self.mean_supply > 0.0 {
            (self.mean_demand + millicores) / self.mean_supply
        } else {
            0.0
        }
    }

    /// The load by which it gives programs away. The mean is late both for turns that wait, and for a trouble that is over.
    pub fn load_to_relieve(&self) -> f64 {
        let Load { demand_millicores, supply_millicores } = self.latest;
        let latest = (demand_millicores as f64 + self.unmeasured) / supply_millicores.max(1) as f64;
        let mean = self.load_with(0.0);
        if self.has_waiting_turns { mean.max(latest) } else { mean.min(latest) }
    }

    pub fn has_waiting_turns(&self) -> bool {
        self.has_waiting_turns
    }

    /// Whether it has lost more of its time in the last seconds than one silence explains.
    pub fn has_been_pausing(&self) -> bool {
        self.lost_lately >= PAUSING_PERCENT
    }

    pub fn is_near_capacity(&self) -> bool {
        self.nearness.is_enough()
    }

    pub fn is_past_capacity(&self) -> bool {
        self.overload.is_enough()
    }

    /// Whether its machine keeps pausing it, and its guests wait for that.
    pub fn suffers_pauses(&self) -> bool {
        self.unbearable_pauses.is_enough()
    }

    /// Whether it has been short of CPU lately, if only for a moment.
    pub fn is_lagging(&self) -> bool {
        self.was_slow || !(self.overload.0.is_zero() && self.pauses.0.is_zero())
    }

    /// One that keeps losing time may get by, and still has nothing left for the rush of a failover.
    pub fn loses_time(&self) -> bool {
        self.was_slow || !self.pauses.0.is_zero() || self.all_pauses.0 >= EVIDENCE / 2
    }

    /// Which band of lost time it is in. Zero is the best.
    pub fn slowness(&self) -> usize {
        let is_reached = |from: &&f64| self.was_slow || self.lost_lately >= **from;
        LOST_PERCENT_BANDS.iter().filter(is_reached).count().max(self.loses_time().into())
    }

    /// Of its time, in the last seconds.
    pub fn loses_a_fifth(&self) -> bool {
        self.lost_lately >= 20.0
    }

    /// Whether it is in the worst of those.
    pub fn is_very_slow(&self) -> bool {
        self.slowness() == LOST_PERCENT_BANDS.len()
    }

    /// Whether it has lost much of its time for long, and so is likely to do so in a failover.
    pub fn stays_slow(&self) -> bool {
        self.was_slow || self.keeps_losing_much
    }

    pub fn has_cpu_to_spare(&self) -> bool {
        TICK * self.calm_ticks >= EVIDENCE
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        self.was_slow || self.shed_at.is_some_and(|at| now < at + REMEMBERED_FOR)
    }
}
