//! Makes an executor's [`Pressure`] out of counts, with no clock of its own.
//!
//! How busy the cores are says how near the limit is, but reads 100% however far past it the executor is. How long
//! guests wait for a core says that, but hardly moves before the limit. So the demand is the cores in use, times a
//! factor that grows with the wait:
//!
//! | Wait for each turn on a core | none | 135 ms | 270 ms | 500 ms |
//! |---|---|---|---|---|
//! | Load, if no core is idle | 0.8 | 1 | 1.2 | 1.36 |
//!
//! Each wait counts by its length, as it does for the events that arrive during it. A plain mean hides starved guests.
//! `journal/one-measure-of-pressure.md` and `journal/a-queue-for-guests.md` have the sweeps that this is fitted to.

use std::time::Duration;

use driftwood_protocol::control::micros;
use driftwood_protocol::pressure::{Load, Pressure, SHORTAGE_LOAD, Shortage};

use crate::incarnation::Waits;
use crate::platform::CpuTimes;

/// Cores that are all busy, with nobody waiting for them, are not yet too few.
/// A busier executor works in larger batches, so its cores are full at under half of its capacity.
const FACTOR_WITHOUT_WAIT: f64 = 0.8;
/// The wait at which the factor is 1. Events' delay at p99 is then about twice as long.
const FULL_WAIT: Duration = Duration::from_millis(135);
/// Far past that, guests pile up. So the factor is no more than this, and the square root of the wait in
/// the next unit.
const FACTOR_BELOW_ROOT: f64 = 0.9;
const WAIT_PER_FACTOR: Duration = Duration::from_millis(2_400);
/// Guests that one tick wakes together wait up to this long for each other, with cores to spare.
const USUAL_WAIT: Duration = Duration::from_millis(20);
/// A wait is averaged over so many waiting guests at least, so that the last one fades on an idle executor.
const WAITING_MIN: f64 = 1.0;
/// So much of a machine's work counts as its executor's, so that one with no programs still has the machine.
const SYSTEM_CORES: f64 = 0.25;
/// The journal is short once every commit has taken this long,
pub const SLOW_COMMIT: Duration = Duration::from_millis(500);
/// and that has lasted for longer than one hiccup of a disk.
const SLOW_COMMITS_FOR: Duration = Duration::from_secs(3);

/// What is known of an executor at one moment. Times and counts are totals since any start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub cpu: CpuTimes,
    pub guests_cpu: Duration,
    pub waits: Waits,
    /// Its log's durable entries, and how long in all they took to become so.
    pub commits: u64,
    pub commit_time: Duration,
    pub is_short_of_memory: bool,
}

/// Takes samples at any pace.
pub struct PressureGauge {
    /// The time constant of its averages.
    window: Duration,
    last: Option<(Duration, Sample)>,
    rates: Rates,
    /// When the present row of slow commits began, and when the last of them was seen.
    slow_commits: Option<(Duration, Duration)>,
    /// The cores that waiting turns would take.
    unmet: f64,
}

/// Averages, for each second. Of a time, that is a number of cores or of guests.
#[derive(Default)]
struct Rates {
    used: f64,
    idle: f64,
    of_quota: f64,
    waiting: f64,
    runs: f64,
    weighted: f64,
}

impl PressureGauge {
    /// It follows most of a change within `window`, if it gets samples more often than that.
    pub fn new(window: Duration) -> Self {
        Self { window, last: None, rates: Rates::default(), slow_commits: None, unmet: 0.0 }
    }

    pub fn handle_sample(&mut self, now: Duration, sample: Sample) {
        let (then, before) = *self.last.get_or_insert((now, sample));
        let Some(passed) = now.checked_sub(then).filter(|it| !it.is_zero()) else { return };
        self.last = Some((now, sample));

        // With another affinity or quota, the kernel's counts are of other cores.
        if sample.cpu.allowed_millicores == before.cpu.allowed_millicores {
            self.average(passed, &before, &sample);
        }
        let commits = u32::try_from(sample.commits - before.commits).unwrap_or(u32::MAX);
        if let Some(each) = (sample.commit_time - before.commit_time).checked_div(commits) {
            let since = self.slow_commits.map_or(now, |(since, _)| since);
            self.slow_commits = (each >= SLOW_COMMIT).then_some((since, now));
        }
    }

    /// Since turns wait once the load is 1, it would otherwise never say by how much the demand is higher.
    pub fn set_unmet_cores(&mut self, cores: f64) {
        self.unmet = cores;
    }

    /// The cores that the executor and its guests use.
    pub fn used_cores(&self) -> f64 {
        self.rates.used
    }

    /// Its [share](Self::share) of the cores that no process uses, less what the turns that wait would need.
    pub fn idle_cores(&self) -> f64 {
        let Load { demand_millicores, supply_millicores } = self.pressure().load;
        let unneeded = supply_millicores.saturating_sub(demand_millicores) as f64 / 1e3;
        (self.free_cores() * self.share()).min(unneeded)
    }

    /// How much of its cores it can count on in a failover, from 0 to 1. Executors that share cores all inherit at
    /// the same moment, so each counts on as much of the idle ones as it has of the busy ones.
    pub fn share(&self) -> f64 {
        let allowed = self.last.map_or(0.0, |(_, it)| it.cpu.allowed_millicores as f64 / 1e3);
        let own = self.rates.used + SYSTEM_CORES;
        own / own.max(allowed - self.free_cores())
    }

    /// The load, if every process on these cores were counted, and nobody waited.
    pub fn shared_load(&self) -> f64 {
        let allowed = self.last.map_or(0.0, |(_, it)| it.cpu.allowed_millicores as f64 / 1e3);
        if allowed > 0.0 { FACTOR_WITHOUT_WAIT * (1.0 - self.free_cores() / allowed) } else { 0.0 }
    }

    fn free_cores(&self) -> f64 {
        let allowed = self.last.map_or(0.0, |(_, it)| it.cpu.allowed_millicores as f64 / 1e3);
        let Rates { used, idle, of_quota, .. } = self.rates;
        idle.min(allowed - used.max(of_quota)).max(0.0)
    }

    /// Whether the last commits were slow, for however short a time.
    pub fn has_slow_commits(&self) -> bool {
        self.slow_commits.is_some()
    }

    fn average(&mut self, passed: Duration, before: &Sample, sample: &Sample) {
        let weight = 1.0 - (-passed.div_duration_f64(self.window)).exp();
        let blend = |mean: &mut f64, rate: f64| *mean += weight * (rate - *mean);
        let rate = |of: fn(&Sample) -> Duration| {
            of(sample).saturating_sub(of(before)).div_duration_f64(passed)
        };
        let Rates { used, idle, of_quota, waiting, runs, weighted } = &mut self.rates;
        blend(used, rate(|it| it.cpu.own) + rate(|it| it.guests_cpu));
        blend(idle, rate(|it| it.cpu.idle));
        blend(of_quota, rate(|it| it.cpu.of_quota));
        blend(waiting, rate(|it| it.waits.waited));
        blend(weighted, rate(|it| it.waits.weighted));
        blend(runs, (sample.waits.runs - before.waits.runs) as f64 / passed.as_secs_f64());
    }

    pub fn pressure(&self) -> Pressure {
        let Some((_, sample)) = &self.last else { return Pressure::default() };
        let Rates { used, waiting, runs, weighted, .. } = self.rates;
        let allowed = sample.cpu.allowed_millicores as f64 / 1e3;
        let (used, wait) = (used.min(allowed), weighted / waiting.max(WAITING_MIN));
        let free = self.free_cores();
        // A core that another process has is lost only if a guest could have used it. So a few guests on
        // a large, busy machine have a low load.
        let taken = (allowed - used - free).min(waiting);
        // An idle core is lost too if guests wait long beside it, as they do behind a saturated I/O thread.
        let out_of_reach = (allowed - used).min(waiting - runs * USUAL_WAIT.as_secs_f64());
        let lost = taken.max(out_of_reach);
        let near =
            FACTOR_WITHOUT_WAIT + (1.0 - FACTOR_WITHOUT_WAIT) * wait / FULL_WAIT.as_secs_f64();
        let far = FACTOR_BELOW_ROOT + (wait / WAIT_PER_FACTOR.as_secs_f64()).sqrt();
        let factor = near.min(far);
        // Retries swell what waits, and an autoscaler should not follow them.
        let unmet = if allowed > 0.0 { allowed * (self.unmet / allowed).ln_1p() } else { 0.0 };
        let load = Load {
            demand_millicores: millicores(used * factor + unmet),
            supply_millicores: millicores(allowed - lost),
        };
        Pressure {
            load,
            allowed_millicores: sample.cpu.allowed_millicores,
            wait_us: micros(Duration::try_from_secs_f64(wait).unwrap_or_default()),
            shortage: self.shortage(sample, load),
        }
    }

    /// A slow journal comes first, since neither more cores nor more memory would help users then.
    fn shortage(&self, sample: &Sample, load: Load) -> Option<Shortage> {
        if self.slow_commits.is_some_and(|(since, last)| last >= since + SLOW_COMMITS_FOR) {
            Some(Shortage::Journal)
        } else if sample.is_short_of_memory {
            Some(Shortage::Memory)
        } else {
            (load.ratio() >= SHORTAGE_LOAD).then_some(Shortage::Cores)
        }
    }
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the cast saturates")]
fn millicores(cores: f64) -> u64 {
    (cores * 1e3).round() as u64
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::pressure::{FULL_LOAD, SPARE_LOAD};

    use super::*;

    const STEP: Duration = Duration::from_millis(20);
    const SECOND: Duration = Duration::from_secs(1);

    /// What goes on, in cores and in guests.
    #[derive(Clone, Copy, Default)]
    struct Scene {
        allowed: f64,
        used: f64,
        idle: f64,
        of_quota: f64,
        waiting: f64,
        /// How long each step's commit has taken, if it has one.
        commit: Option<Duration>,
    }

    struct Machine {
        gauge: PressureGauge,
        now: Duration,
        sample: Sample,
    }

    impl Machine {
        fn new(window: Duration) -> Self {
            let gauge = PressureGauge::new(window);
            Self { gauge, now: Duration::ZERO, sample: Sample::default() }
        }

        /// Guests run for 4 ms at a time.
        fn play(&mut self, scene: Scene, time: Duration) -> Pressure {
            let end = self.now + time;
            while self.now < end {
                self.now += STEP;
                let Sample { cpu, guests_cpu, waits, commits, commit_time, .. } = &mut self.sample;
                cpu.allowed_millicores = millicores(scene.allowed);
                cpu.idle += STEP.mul_f64(scene.idle);
                cpu.of_quota += STEP.mul_f64(scene.of_quota);
                *guests_cpu += STEP.mul_f64(scene.used);
                let runs = millicores(scene.used) / 200;
                let waited = STEP.mul_f64(scene.waiting);
                let weighted = waited.mul_f64(waited.as_secs_f64() / runs.max(1) as f64);
                *waits += Waits { runs, waited, weighted };
                *commits += u64::from(scene.commit.is_some());
                *commit_time += scene.commit.unwrap_or_default();
                self.gauge.handle_sample(self.now, self.sample);
            }
            self.gauge.pressure()
        }
    }

    fn settled(scene: Scene) -> Pressure {
        Machine::new(SECOND).play(scene, 10 * SECOND)
    }

    fn alone(used: f64, waiting: f64) -> Scene {
        Scene { allowed: 4.0, used, idle: 4.0 - used, waiting, ..Scene::default() }
    }

    #[test]
    fn the_load_rises_with_use_and_then_with_waits_and_passes_one_between_the_two() {
        let steps = [(1.0, 0.2), (2.0, 1.0), (3.6, 4.0), (4.0, 150.0), (4.0, 300.0), (4.0, 500.0)];
        let pressures = steps.map(|(used, waiting)| settled(alone(used, waiting)));
        let loads = pressures.map(|it| it.load.ratio());
        assert!(loads.is_sorted_by(|one, next| one + 0.1 < *next), "{loads:?}");
        assert!(loads[2] < FULL_LOAD && loads[3] > FULL_LOAD, "{loads:?}");
        let are_short = pressures.map(|it| it.shortage == Some(Shortage::Cores));
        assert_eq!(are_short, [false, false, false, false, true, true]);
    }

    #[test]
    fn many_guests_that_hardly_wait_do_not_hide_a_few_that_starve() {
        let (mut gauge, mut sample) = (PressureGauge::new(STEP), Sample::default());
        sample.cpu.allowed_millicores = 4_000;
        for second in 0..3 {
            sample.guests_cpu += 4 * SECOND;
            for (runs, wait) in [(8_000, STEP / 10), (200, 20 * STEP)] {
                let waited = wait * runs;
                sample.waits += Waits {
                    runs: runs.into(),
                    waited,
                    weighted: waited.mul_f64(wait.as_secs_f64()),
                };
            }
            gauge.handle_sample(SECOND * second, sample);
        }
        assert_eq!(gauge.pressure().shortage, Some(Shortage::Cores));
    }

    #[test]
    fn a_core_that_another_process_uses_is_not_idle() {
        let idle_cores = |idle| {
            let mut machine = Machine::new(SECOND);
            machine.play(Scene { idle, ..alone(1.0, 0.0) }, 10 * SECOND);
            machine.gauge.idle_cores().round()
        };
        assert_eq!([3.0, 2.0, 0.0].map(idle_cores), [3.0, 1.0, 0.0]);
    }

    #[test]
    fn executors_that_share_a_machine_do_not_each_count_all_of_its_idle_cores() {
        let idle_cores = |executors: f64, used: f64| {
            let mut machine = Machine::new(SECOND);
            let idle = 8.0 - executors * used;
            machine.play(Scene { allowed: 8.0, used, idle, ..Scene::default() }, 10 * SECOND);
            machine.gauge.idle_cores().round()
        };
        assert_eq!([1.0, 2.0, 4.0].map(|it| idle_cores(it, 1.0)), [7.0, 4.0, 1.0]);
        assert_eq!(idle_cores(1.0, 0.0), 8.0);
    }

    #[test]
    fn the_shared_load_is_the_same_whoever_uses_the_cores() {
        let shared_load = |used, idle| {
            let mut machine = Machine::new(SECOND);
            machine.play(Scene { idle, ..alone(used, 0.0) }, 10 * SECOND);
            (machine.gauge.shared_load() * 10.0).round()
        };
        assert_eq!(
            [shared_load(3.0, 1.0), shared_load(1.0, 1.0), shared_load(1.0, 3.0)],
            [6.0, 6.0, 2.0]
        );
    }

    #[test]
    fn guests_that_compute_on_cores_of_their_own_do_not_fill_an_executor() {
        assert!(settled(alone(4.0, 0.0)).load.ratio() < FULL_LOAD);
    }

    #[test]
    fn other_processes_lessen_the_supply_only_by_the_cores_that_guests_wait_for() {
        let shared = |waiting| Scene { allowed: 32.0, used: 0.4, waiting, ..Scene::default() };
        let (few, many) = (settled(shared(5.0)), settled(shared(100.0)));
        assert!(few.wait() > 2 * STEP && few.load.ratio() < 0.1 && few.shortage.is_none());
        assert_eq!((many.load.supply_millicores, many.shortage), (400, Some(Shortage::Cores)));
    }

    #[test]
    fn idle_cores_are_no_supply_while_many_guests_wait_long_beside_them() {
        let beside_idle = |waiting| {
            settled(Scene { allowed: 16.0, used: 4.0, idle: 12.0, waiting, ..Scene::default() })
        };
        assert!(beside_idle(15.0).load.ratio() < 0.3);
        assert_eq!(beside_idle(300.0).shortage, Some(Shortage::Cores));
    }

    #[test]
    fn a_quota_is_the_supply_however_idle_the_machine_is_and_whoever_uses_it_up() {
        let limited = |used, of_quota: f64| {
            let waiting = if of_quota < 2.0 { 4.0 } else { 75.0 };
            let scene = Scene { allowed: 2.0, idle: 20.0, waiting, ..Scene::default() };
            settled(Scene { used, of_quota, ..scene }).load.ratio()
        };
        assert!(limited(1.0, 1.0) < SPARE_LOAD);
        assert!(limited(2.0, 2.0) > FULL_LOAD && limited(1.0, 2.0) > FULL_LOAD);
    }

    #[test]
    fn a_short_window_shows_a_surge_and_its_end_within_tens_of_milliseconds() {
        let (mut machine, calm) = (Machine::new(STEP), alone(2.0, 1.0));
        assert!(machine.play(calm, SECOND).load.ratio() < SPARE_LOAD);
        assert_eq!(machine.play(alone(4.0, 300.0), 2 * STEP).shortage, Some(Shortage::Cores));
        assert!(machine.play(calm, 4 * STEP).load.ratio() < SPARE_LOAD);
    }

    #[test]
    fn the_last_wait_fades_on_an_executor_that_has_nothing_more_to_do() {
        let mut machine = Machine::new(SECOND);
        machine.play(alone(4.0, 600.0), 10 * SECOND);
        assert!(machine.play(alone(0.0, 0.0), 15 * SECOND).wait() < Duration::from_millis(1));
    }

    #[test]
    fn a_journal_that_stays_slow_is_named_before_all_else_and_adds_nothing_to_the_load() {
        let taking = |commit| Scene { commit, ..alone(1.0, 0.2) };
        let mut machine = Machine::new(SECOND);
        assert_eq!(machine.play(taking(Some(SECOND)), SECOND).shortage, None);
        assert_eq!(machine.play(taking(None), 9 * SECOND).shortage, None);
        assert_eq!(machine.play(taking(Some(STEP)), SECOND).shortage, None);

        machine.sample.is_short_of_memory = true;
        let slow = machine.play(taking(Some(SECOND)), 4 * SECOND);
        assert!(slow.shortage == Some(Shortage::Journal) && slow.load.ratio() < SPARE_LOAD);
        assert_eq!(machine.play(taking(Some(STEP)), STEP).shortage, Some(Shortage::Memory));
    }
}
