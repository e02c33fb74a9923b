use driftwood_protocol::pressure::Load;

use super::*;

const STEP: Duration = Duration::from_millis(50);
const WAITING: Stage = Stage::Waiting { is_asleep: false, is_announced: false };

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A turn is silent for a while, and then uses so many cores for a while.
#[derive(Clone, Copy)]
struct Work {
    silent: Duration,
    cores: f64,
    lasts: Duration,
}

const ANSWER: Work = Work { silent: Duration::ZERO, cores: 0.1, lasts: seconds(2) };

/// An executor of four cores, whose load is what its turns ask of them.
struct Rig {
    admission: Admission,
    now: Duration,
    asked: BTreeMap<ProgramId, (&'static str, Work)>,
    running: BTreeMap<ProgramId, Duration>,
    admitted: Vec<Admitted>,
    conditions: Conditions,
    demand: f64,
    programs: u64,
}

impl Rig {
    fn new() -> Self {
        let (now, asked, running, admitted, conditions, demand, programs) = Default::default();
        Self {
            admission: Admission::new(4),
            now,
            asked,
            running,
            admitted,
            conditions,
            demand,
            programs,
        }
    }

    fn state(&mut self, app: &'static str, work: Work, stage: Stage) -> ProgramId {
        self.programs += 1;
        let program = ProgramId(self.programs);
        self.asked.insert(program, (app, work));
        self.admission.handle_stage(self.now, program, app, stage);
        self.collect();
        program
    }

    fn ask(&mut self, app: &'static str, work: Work, count: usize) {
        (0..count).for_each(|_| _ = self.state(app, work, WAITING));
    }

    fn collect(&mut self) {
        while let Some(admitted) = self.admission.poll_admitted() {
            self.running.insert(admitted.program, self.now);
            self.admitted.push(admitted);
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        self.demand = 0.0;
        for (program, began) in self.running.clone() {
            let (app, work) = self.asked[&program];
            if self.now > began + work.silent + work.lasts {
                self.running.remove(&program);
                self.admission.handle_stage(self.now, program, app, Stage::Idle);
            } else if self.now > began + work.silent {
                self.admission.handle_use(self.now, program, app, STEP.mul_f64(work.cores));
                self.demand += work.cores;
            }
        }
        let used = &mut self.conditions.used_cores;
        *used += (self.demand - *used) * 0.4;
        let demand_millicores = millis(seconds(1).mul_f64(*used));
        self.conditions.load = Load { demand_millicores, supply_millicores: 4_000 };
        self.admission.handle_sample(self.now, self.conditions);
        self.collect();
    }

    /// Returns the highest demand for cores, and the mean.
    fn play(&mut self, steps: u32, mut each: impl FnMut(&mut Self, u32)) -> (f64, f64) {
        let (mut highest, mut sum) = (0.0, 0.0);
        for step in 0..steps {
            each(self, step);
            self.step();
            (highest, sum) = (self.demand.max(highest), sum + self.demand);
        }
        (highest, sum / f64::from(steps))
    }

    fn waits(&self, app: &str) -> Vec<Duration> {
        self.admitted.iter().filter(|it| *it.app == *app).map(|it| it.waited).collect()
    }
}

#[test]
fn below_the_capacity_no_turn_waits() {
    let mut rig = Rig::new();
    rig.play(400, |rig, step| rig.ask("app", ANSWER, usize::from(step % 4 != 0)));
    assert_eq!(rig.waits("app"), [Duration::ZERO; 300]);
}

#[test]
fn at_twice_the_capacity_the_cores_are_just_full_and_nine_turns_in_ten_begin_on_time() {
    // Where models are slow to begin, chance decides how many of the turns stream at once.
    for (silent, most) in [(Duration::ZERO, 4.8), (Duration::from_millis(700), 5.2)] {
        // Answers last for one to three seconds.
        let ask = |rig: &mut Rig, step: u32| {
            rig.ask("app", Work { silent, lasts: STEP * (20 + step * 17 % 41), ..ANSWER }, 2);
        };
        let mut rig = Rig::new();
        rig.play(400, ask);
        rig.admitted.clear();
        let (highest, mean) = rig.play(400, ask);
        assert!(highest < most && mean > 3.6, "{highest} and {mean} after {silent:?}");
        let waits = rig.waits("app");
        let late = waits.iter().filter(|it| **it > seconds(2)).count();
        assert!(late.abs_diff(waits.len() / 10) <= 1, "{late} of {}", waits.len());
        let unmet = rig.admission.unmet_cores(rig.now);
        assert!((3.0..9.0).contains(&unmet), "{unmet}");
    }
}

#[test]
fn requests_are_refused_sooner_only_while_the_line_outlasts_a_burst() {
    let mut rig = Rig::new();
    rig.ask("app", ANSWER, 200);
    let patiences = [70, 20, 150].map(|steps| {
        rig.play(steps, |_, _| {});
        rig.admission.patience(rig.now)
    });
    assert_eq!(patiences, [ADMISSION_WAIT_MAX, CROWDED_WAIT, ADMISSION_WAIT_MAX].map(Some));
}

#[test]
fn a_burst_of_turns_far_dearer_than_the_apps_last_does_not_swamp_the_cores() {
    let mut rig = Rig::new();
    let cheap = Work { cores: 0.001, lasts: seconds(1), ..ANSWER };
    rig.play(200, |rig, step| rig.ask("app", cheap, usize::from(step < 100)));
    rig.ask("app", ANSWER, 300);
    let (highest, _) = rig.play(400, |_, _| {});
    assert!(highest < 5.2, "{highest}");
    assert_eq!(rig.admitted.len(), 400);
}

#[test]
fn one_long_computation_does_not_make_an_idle_executor_keep_cheap_turns_waiting() {
    let mut rig = Rig::new();
    let brief = Work { cores: 0.01, lasts: STEP * 2, ..ANSWER };
    rig.play(100, |rig, _| rig.ask("app", brief, 1));
    rig.ask("app", Work { cores: 1.0, lasts: seconds(5), ..ANSWER }, 1);
    rig.play(140, |_, _| {});
    rig.ask("app", Work { silent: seconds(3), ..brief }, 150);
    rig.play(75, |_, _| {});
    assert_eq!(rig.admission.counts("app").1, 0);
}

#[test]
fn a_quiet_app_does_not_wait_behind_one_that_floods() {
    let mut rig = Rig::new();
    rig.ask("noisy", Work { lasts: seconds(30), ..ANSWER }, 500);
    rig.play(40, |_, _| {});
    rig.play(200, |rig, step| rig.ask("quiet", ANSWER, usize::from(step % 5 == 0)));
    assert_eq!(rig.waits("quiet"), [Duration::ZERO; 40]);
}

#[test]
fn apps_that_both_flood_get_equal_cores_whatever_their_turns_cost() {
    let mut rig = Rig::new();
    rig.play(1_000, |rig, _| {
        rig.ask("dear", Work { cores: 0.4, ..ANSWER }, 3);
        rig.ask("cheap", ANSWER, 1);
    });
    let ratio = rig.waits("cheap").len() as f64 / rig.waits("dear").len() as f64;
    assert!((3.0..5.0).contains(&ratio), "{ratio}");
}

#[test]
fn a_turn_that_waits_for_a_slow_tool_holds_no_place_and_nor_do_endless_ones_keep_all_out() {
    let mut rig = Rig::new();
    rig.ask("app", Work { silent: seconds(3_600), ..ANSWER }, 500);
    rig.play(400, |_, _| {});
    assert_eq!((rig.admission.counts("app"), rig.admission.is_busy()), ((500, 0), false));

    rig.ask("app", Work { cores: 1.0, lasts: seconds(3_600), ..ANSWER }, 5);
    rig.play(100, |_, _| {});
    rig.ask("app", ANSWER, 1);
    assert_eq!(rig.admission.counts("app").1, 1);
    rig.play(120, |_, _| {});
    assert_eq!(rig.admission.counts("app").1, 0);
}

#[test]
fn a_limit_counts_turns_that_were_never_asked_for_and_its_waits_are_no_load() {
    let mut rig = Rig::new();
    rig.admission.set_limit(rig.now, "app", Some(2));
    let called_by_parent = rig.state("app", ANSWER, Stage::UnderWay);
    rig.ask("app", ANSWER, 3);
    assert_eq!(rig.admission.counts("app"), (2, 2));
    assert_eq!(
        (rig.admission.queue(rig.now), rig.admission.unmet_cores(rig.now)),
        (Queue::default(), 0.0)
    );

    rig.admission.set_limit(rig.now, "app", Some(0));
    rig.admission.handle_stage(rig.now, called_by_parent, "app", Stage::Idle);
    rig.play(400, |_, _| {});
    assert_eq!(
        (rig.admission.counts("app"), rig.admission.patience(rig.now)),
        ((0, 2), Some(ADMISSION_WAIT_MAX))
    );
    rig.admission.set_limit(rig.now, "app", None);
    assert_eq!(rig.admission.counts("app"), (2, 0));
}

#[test]
fn a_slow_journal_lets_few_turns_begin_and_a_lack_of_memory_wakes_few_sleepers() {
    let asleep = Stage::Waiting { is_asleep: true, is_announced: false };
    for (shortage, counts) in [(Shortage::Journal, (4, 8)), (Shortage::Memory, (10, 2))] {
        let mut rig = Rig::new();
        rig.conditions.commits =
            if shortage == Shortage::Journal { Commits::Slow } else { Commits::Quick };
        rig.conditions.is_short_of_memory = shortage == Shortage::Memory;
        rig.step();
        [asleep, WAITING]
            .iter()
            .flat_map(|it| [*it; 6])
            .for_each(|it| _ = rig.state("app", ANSWER, it));
        assert_eq!(
            (rig.admission.counts("app"), rig.admission.shortage(rig.now)),
            (counts, Some(shortage))
        );
        assert!(rig.admission.unmet_cores(rig.now) == 0.0);
    }
}

#[test]
fn a_journal_that_carries_two_thirds_of_the_turns_is_kept_nearly_full_and_seldom_far_behind() {
    let (mut rig, mut backlog, mut slow_steps) = (Rig::new(), 0.0_f64, 0);
    let (mut carried, mut worst) = (0.0, 0.0_f64);
    rig.play(2_400, |rig, step| {
        rig.ask("app", Work { cores: 0.01, lasts: STEP * (20 + step * 17 % 41), ..ANSWER }, 3);
        // In seconds of the journal's time. It carries 80 answers at once.
        let waiting = backlog + rig.running.len() as f64 / 80.0 * STEP.as_secs_f64();
        backlog = (waiting - STEP.as_secs_f64()).max(0.0);
        slow_steps = if backlog >= 0.5 { slow_steps + 1 } else { 0 };
        rig.conditions.commits = match slow_steps {
            0 => Commits::Quick,
            1..60 => Commits::Slow,
            _ => Commits::LastinglySlow,
        };
        if step >= 1_200 {
            (carried, worst) = (carried + waiting - backlog, worst.max(backlog));
        }
    });
    assert!(carried > 45.0 && worst < 1.0, "{carried} s of 60, at most {worst} s behind");
}

#[test]
fn one_hiccup_of_the_journal_leaves_no_limit_behind() {
    let mut rig = Rig::new();
    rig.conditions.commits = Commits::Slow;
    rig.play(40, |_, _| {});
    rig.conditions.commits = Commits::Quick;
    rig.play(40, |rig, _| {
        rig.ask("app", Work { cores: 0.01, ..ANSWER }, usize::from(rig.now > seconds(2)))
    });
    assert_eq!(rig.waits("app"), [Duration::ZERO; 39]);
}

#[test]
fn while_cores_are_short_an_app_with_many_busy_guests_yields_however_little_each_of_them_gets() {
    use Precedence::{Even, Preferred, Yielding};
    let mut rig = Rig::new();
    let mut play = |cores, noisy_guests: u32| {
        rig.ask("quiet", Work { cores, lasts: seconds(5), ..ANSWER }, 4);
        rig.play(100, |rig, _| {
            rig.admission.handle_work(rig.now, "quiet", 4 * STEP);
            rig.admission.handle_work(rig.now, "noisy", noisy_guests * STEP);
        });
        ["quiet", "noisy"].map(|app| rig.admission.precedence(rig.now, app))
    };
    assert_eq!(play(0.9, 0), [Even, Even]);
    assert_eq!(play(0.9, 5), [Even, Even]);
    assert_eq!(play(0.9, 30), [Preferred, Yielding]);
    assert_eq!(play(0.1, 30), [Even, Even]);
}

#[test]
fn a_quiet_app_that_a_burst_has_left_behind_is_preferred_though_all_its_guests_are_busy() {
    let mut rig = Rig::new();
    rig.ask("quiet", Work { cores: 0.9, lasts: seconds(60), ..ANSWER }, 4);
    for (steps, quiet_guests, noisy_guests) in [(1_000, 1, 0), (30, 7, 10)] {
        rig.play(steps, |rig, _| {
            rig.admission.handle_work(rig.now, "quiet", quiet_guests * STEP);
            rig.admission.handle_work(rig.now, "noisy", noisy_guests * STEP);
        });
    }
    let precedences = ["quiet", "noisy"].map(|app| rig.admission.precedence(rig.now, app));
    assert_eq!(precedences, [Precedence::Preferred, Precedence::Yielding]);
}

#[test]
fn a_preferred_app_gets_its_turns_on_full_cores_however_much_of_them_it_uses() {
    for (quiet_guests, waiting) in [(4, 0), (30, 4)] {
        let (mut rig, heavy) = (Rig::new(), Work { cores: 1.5, lasts: seconds(60), ..ANSWER });
        rig.ask("quiet", heavy, 4);
        rig.play(40, |rig, _| {
            rig.admission.handle_work(rig.now, "quiet", quiet_guests * STEP);
            rig.admission.handle_work(rig.now, "noisy", 30 * STEP);
        });
        rig.ask("quiet", heavy, 4);
        assert_eq!(rig.admission.counts("quiet").1, waiting);
    }
}

#[test]
fn an_app_that_yields_wakes_only_a_few_programs_at_once() {
    let (mut rig, asleep) = (Rig::new(), Stage::Waiting { is_asleep: true, is_announced: false });
    rig.ask("quiet", Work { cores: 0.85, lasts: seconds(60), ..ANSWER }, 4);
    rig.play(100, |rig, _| {
        rig.admission.handle_work(rig.now, "quiet", 4 * STEP);
        rig.admission.handle_work(rig.now, "noisy", 30 * STEP);
    });
    (0..20).for_each(|_| _ = rig.state("noisy", Work { cores: 0.001, ..ANSWER }, asleep));
    assert_eq!(rig.admission.counts("noisy"), (4, 16));
    rig.play(10, |_, _| {});
    assert_eq!(rig.admission.counts("noisy"), (20, 0));
}

#[test]
fn in_a_standing_line_a_retry_keeps_its_age_and_an_announced_request_goes_first() {
    let mut rig = Rig::new();
    rig.admission.set_limit(rig.now, "app", Some(0));
    let retrying = rig.state("app", ANSWER, WAITING);
    let announced =
        rig.state("app", ANSWER, Stage::Waiting { is_asleep: false, is_announced: true });
    rig.play(80, |_, _| {});
    rig.admission.handle_stage(rig.now, retrying, "app", Stage::Idle);
    let fresh = rig.state("app", ANSWER, WAITING);
    rig.play(20, |_, _| {});
    rig.admission.handle_stage(rig.now, retrying, "app", WAITING);
    rig.admission.set_limit(rig.now, "app", None);
    rig.collect();
    assert_eq!(
        Vec::from_iter(rig.admitted.iter().map(|it| it.program)),
        [announced, fresh, retrying]
    );
}
