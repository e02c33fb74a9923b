//! How long anchors let the events of answers gather for this executor.
//!
//! Events that travel together share a journal entry, and those of one answer share a wake-up too. So a long tick
//! saves CPU, and a short one saves time. With room to spare there is none, and answers gather only in the log.
//!
//! The tick grows as soon as cores become scarce. It shrinks slowly, because that raises the load which it follows.

use std::time::Duration;

use driftwood_protocol::link::Pace;
use driftwood_protocol::pressure::{FULL_LOAD, Pressure, SPARE_LOAD, Shortage};
use driftwood_protocol::{ProgramId, StreamId};

const PACES: [Pace; 4] = [Pace::AT_ONCE, Pace::every_ms(4), Pace::every_ms(8), Pace::SLOWEST];
const SLOWEST: usize = PACES.len() - 1;

/// Above this load, at which 70% of the cores are in use, the tick grows. A short one would save no time there,
/// and must not make an executor look too busy to take programs.
const BUSY_LOAD: f64 = SPARE_LOAD - 0.25;
/// Below this it shrinks. One step seldom costs the difference.
const CALM_LOAD: f64 = 0.38;
/// About how long the load takes to show what a step has saved.
const SETTLING: Duration = Duration::from_millis(700);
/// How long the load must be calm before the tick shrinks. That doubles each time that shrinking was a mistake.
const PATIENCE_MIN: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(64);
/// It was one, if the tick has to grow again this soon.
const REGRET_WITHIN: Duration = Duration::from_secs(5);

const COUNTED_FOR: Duration = Duration::from_millis(200);
/// Gathering begins once so many events of different answers would share a tick, and ends below the second figure.
const COMPANY: (f64, f64) = (1.2, 0.8);
/// The slowest tick at the default `max_delay`.
const USUAL_PERIOD_MAX: Duration = Duration::from_millis(12);

/// Times are the machine's uptime.
#[derive(Default)]
pub struct Pacer {
    /// Which of the [`PACES`] the load calls for, and since when.
    step: usize,
    stepped_at: Duration,
    /// Whether the last step was to a shorter tick, and has yet to prove right.
    is_on_trial: bool,
    calm_since: Option<Duration>,
    patience: Duration,
    company: Company,
    always_gathers: bool,
}

/// Counts how often answers take turns. A lone one never does, however fast it is, and would wait for nothing.
#[derive(Default)]
struct Company {
    last: Option<(ProgramId, StreamId)>,
    turns: u32,
    since: Duration,
    is_enough: bool,
}

impl Pacer {
    pub fn new(always_gathers: bool) -> Self {
        Self { always_gathers, patience: PATIENCE_MIN, ..Self::default() }
    }

    /// An event from the middle of an answer has come.
    pub fn handle_event(&mut self, program: ProgramId, stream: StreamId) {
        let Company { last, turns, .. } = &mut self.company;
        let is_turn = last.replace((program, stream)) != Some((program, stream));
        *turns = turns.saturating_add(is_turn.into());
    }

    /// Call it a few times a second at least. Executors that share cores each have a low load of their own, so
    /// the tick also follows the [`shared_load`](crate::pressure::PressureGauge::shared_load).
    pub fn handle_pressure(&mut self, now: Duration, pressure: Pressure, shared_load: f64) {
        let (load, held_for) = (pressure.load.ratio().max(shared_load), now - self.stepped_at);
        if self.is_on_trial && held_for > REGRET_WITHIN {
            (self.is_on_trial, self.patience) = (false, PATIENCE_MIN.max(self.patience / 2));
        }
        if load >= FULL_LOAD || pressure.shortage == Some(Shortage::Journal) {
            self.step_to(now, SLOWEST);
        } else if load > BUSY_LOAD && (held_for >= SETTLING || self.is_on_trial) {
            self.step_to(now, SLOWEST.min(self.step + 1));
        } else if load >= CALM_LOAD || self.step == 0 {
            self.calm_since = None;
        } else if now >= *self.calm_since.get_or_insert(now) + self.patience {
            self.step_to(now, self.step - 1);
        }

        self.company.count(now, PACES[self.step].period.min(USUAL_PERIOD_MAX));
    }

    pub fn pace(&self) -> Pace {
        if self.company.is_enough || self.always_gathers { PACES[self.step] } else { Pace::AT_ONCE }
    }

    fn step_to(&mut self, now: Duration, step: usize) {
        if self.is_on_trial && step > self.step {
            self.patience = PATIENCE_MAX.min(self.patience * 2);
        }
        self.is_on_trial = step < self.step;
        (self.step, self.stepped_at, self.calm_since) = (step, now, None);
    }
}

impl Company {
    fn count(&mut self, now: Duration, period: Duration) {
        let counted_for = now - self.since;
        if counted_for >= COUNTED_FOR {
            let in_a_tick = f64::from(self.turns) * period.div_duration_f64(counted_for);
            self.is_enough = in_a_tick >= if self.is_enough { COMPANY.1 } else { COMPANY.0 };
            (self.turns, self.since) = (0, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::pressure::Load;
    use driftwood_protocol::{Boot, Serial};

    use super::*;

    const SAMPLE: Duration = Duration::from_millis(250);

    /// An executor whose load depends on its pace, and follows that with a lag.
    struct Plant {
        pacer: Pacer,
        now: Duration,
        load: f64,
        /// How many executors make that load between them.
        sharers: u64,
    }

    impl Plant {
        fn new(always_gathers: bool) -> Self {
            Self { pacer: Pacer::new(always_gathers), now: Duration::ZERO, load: 0.0, sharers: 1 }
        }

        /// Takes the load that each step would settle at, and returns the step.
        fn sample(&mut self, loads: [f64; 4]) -> usize {
            self.now += SAMPLE;
            self.load += (loads[self.pacer.step] - self.load) * 0.22;
            #[expect(
                clippy::cast_possible_truncation,
                clippy::cast_sign_loss,
                reason = "it is small"
            )]
            let demand_millicores = (self.load * 1e3) as u64;
            let load = Load { demand_millicores, supply_millicores: 1_000 * self.sharers };
            let pressure = Pressure { load, ..Pressure::default() };
            self.pacer.handle_pressure(self.now, pressure, self.load.min(SPARE_LOAD));
            self.pacer.step
        }

        fn play(&mut self, seconds: u32, loads: [f64; 4]) -> Vec<usize> {
            (0..seconds * 4).map(|_| self.sample(loads)).collect()
        }
    }

    fn changes(steps: &[usize]) -> usize {
        steps.windows(2).filter(|pair| pair[0] != pair[1]).count()
    }

    /// As measured for Go: the shortest tick costs half as much again as the longest.
    fn costing(load: f64) -> [f64; 4] {
        [1.5, 1.35, 1.15, 1.0].map(|it| it * load)
    }

    #[test]
    fn the_tick_is_short_with_room_to_spare_and_long_near_the_limit_and_comes_back() {
        let mut plant = Plant::new(true);
        assert!(plant.play(10, costing(0.35)).iter().all(|step| *step == 0));
        assert_eq!(plant.pacer.pace(), Pace::AT_ONCE);
        plant.play(1, costing(1.2));
        assert_eq!(plant.pacer.pace(), Pace::SLOWEST);
        assert_eq!(changes(&plant.play(100, costing(0.75))), 0);
        plant.play(7, costing(0.25));
        assert_eq!(plant.pacer.pace(), Pace::AT_ONCE);
    }

    #[test]
    fn under_any_steady_load_it_settles_with_room_to_spare_if_there_can_be_any() {
        for percent in 1..150 {
            let (mut plant, loads) = (Plant::new(true), costing(f64::from(percent) / 100.0));
            plant.play(15, loads);
            assert_eq!(changes(&plant.play(600, loads)), 0, "at {percent}%");
            assert!(plant.load <= BUSY_LOAD || plant.pacer.step == SLOWEST, "at {percent}%");
        }
    }

    #[test]
    fn a_step_that_costs_more_than_there_is_room_for_is_tried_ever_more_seldom() {
        let (mut plant, loads) = (Plant::new(true), [0.95, 0.37, 0.33, 0.3]);
        plant.play(200, loads);
        let steps = plant.play(600, loads);
        assert!(changes(&steps) <= 20, "{steps:?}");
        assert!(steps.iter().filter(|step| **step == 0).count() * 50 < steps.len());
    }

    /// The loads are those of three executors with 133 Go agents each, on 32 cores.
    #[test]
    fn executors_that_fill_a_machine_between_them_get_the_longest_tick_and_keep_it() {
        let (mut plant, loads) =
            (Plant { sharers: 3, ..Plant::new(true) }, [0.66, 0.64, 0.6, 0.47]);
        plant.play(5, loads);
        assert!(plant.play(100, loads).iter().all(|step| *step == SLOWEST));
    }

    #[test]
    fn a_slow_journal_gets_as_few_entries_as_can_be() {
        let mut pacer = Pacer::new(true);
        let shortage = Some(Shortage::Journal);
        pacer.handle_pressure(SAMPLE, Pressure { shortage, ..Pressure::default() }, 0.0);
        assert_eq!(pacer.pace(), Pace::SLOWEST);
    }

    #[test]
    fn however_high_the_load_events_gather_only_while_different_answers_would_share_a_tick() {
        let mut plant = Plant::new(false);
        for (answers, events_each, pace) in [
            (1, 5_000, Pace::AT_ONCE),
            (2, 40, Pace::AT_ONCE),
            (3, 40, Pace::SLOWEST),
            (2, 40, Pace::SLOWEST),
            (0, 0, Pace::AT_ONCE),
            (2, 200, Pace::SLOWEST),
        ] {
            for _ in 0..4 {
                for answer in (0..events_each / 4).flat_map(|_| 0..answers) {
                    let stream = StreamId { anchor: Boot(1), serial: Serial::Egress(answer) };
                    plant.pacer.handle_event(ProgramId(1), stream);
                }
                plant.sample([9.0; 4]);
            }
            assert_eq!(plant.pacer.pace(), pace, "{answers} at {events_each} a second");
        }
    }
}
