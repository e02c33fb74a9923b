//! A busy fleet whose hosts keep taking a part of their machines, as in `journal/the-full-load-with-default-settings.md`.
//!
//! `DRIFTWOOD_CHURN=300,133,1,60,150` plays so many executors, of so many programs each, with that seed. So many
//! percent of the stolen time show as pauses, and so many seconds pass between a machine's troubles. See `journal/calming-the-moves.md`.

use std::collections::BTreeMap;

use driftwood_protocol::control::{Order, Report};
use driftwood_protocol::pressure::{Load, Pressure, SHORTAGE_LOAD};
use driftwood_protocol::usage::Share;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::world::*;
use crate::cluster::policies::recovery;

const STEPS_PER_SECOND: u32 = 10;
const STEP_S: f64 = 1.0 / STEPS_PER_SECOND as f64;
/// Until then the hosts take little, so that nothing has moved when the count begins.
const WARM_UP_S: u32 = 20;
const COUNTED_S: u32 = 190;

/// Two executors share one. Most lose up to a seventh, and a third for some seconds now and then. One in twelve
/// loses about half all the time.
struct Machine {
    usual: f64,
    stolen: f64,
}

impl Machine {
    fn step(&mut self, rng: &mut StdRng, calm_s: f64) {
        let lasts_s = if self.stolen > self.usual { 10.0 } else { calm_s };
        if rng.random_bool(STEP_S / lasts_s) {
            let more = if self.stolen > self.usual { 0.0 } else { rng.random_range(0.15..0.35) };
            self.stolen = (self.usual + more).min(0.85);
        }
    }

    /// Guests wait for their cores, so the load doubles where a third is taken.
    fn share_left(&self) -> f64 {
        (1.0 - self.stolen).powf(1.8)
    }
}

#[derive(Debug, Default)]
struct Figures {
    moves_per_s: f64,
    /// To an executor that was no standby, and so read the store and the log.
    far_moves_per_s: f64,
    evictions: usize,
    longest_wait_s: f64,
    /// For all but the machines that are always slow.
    longest_wait_on_sound_s: f64,
    longest_overload_s: f64,
    /// Of all programs' seconds, in how many of a thousand their executor's turns waited for over 1 s.
    late_permille: f64,
    /// What the host takes from the mean program.
    stolen_percent: f64,
    /// Of a thousand programs, how many would go to an heir that loses over 20%, and over 40%, if their owners died.
    slow_heirs: [f64; 2],
}

#[derive(Default)]
struct Strain {
    wait_s: f64,
    overload_s: f64,
    silent_steps: u32,
}

struct Rig {
    world: World,
    rng: StdRng,
    machines: Vec<Machine>,
    executors: Vec<Strain>,
    each: usize,
    pause_share: f64,
    calm_s: f64,
    figures: Figures,
}

impl Rig {
    fn new(executors: usize, each: usize, seed: u64, pause_percent: u32, calm_s: u32) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::with_programs(executors, 15, executors * each);
        world.nodes.values_mut().for_each(|it| it.defers_orders = it.is_executor());
        let machines = Vec::from_iter((0..executors / 2).map(|index| {
            let usual = rng.random_range(if index % 12 == 5 { 0.35..0.55 } else { 0.02..0.15 });
            Machine { usual, stolen: 0.04 }
        }));
        let executors = Vec::from_iter((0..executors).map(|_| Strain::default()));
        let pause_share = f64::from(pause_percent) / 100.0;
        Self {
            world,
            rng,
            machines,
            executors,
            each,
            pause_share,
            calm_s: calm_s.into(),
            figures: Figures::default(),
        }
    }

    fn play(mut self) -> Figures {
        for step in 0..(WARM_UP_S + COUNTED_S) * STEPS_PER_SECOND {
            if step == WARM_UP_S * STEPS_PER_SECOND {
                self.machines.iter_mut().for_each(|it| it.stolen = it.usual);
                self.figures = Figures::default();
            }
            if step >= WARM_UP_S * STEPS_PER_SECOND {
                self.machines.iter_mut().for_each(|it| it.step(&mut self.rng, self.calm_s));
            }
            for index in 0..self.executors.len() {
                self.follow_orders(index, step);
                self.measure(index, step);
            }
            if step > WARM_UP_S * STEPS_PER_SECOND
                && (step + 1).is_multiple_of(10 * STEPS_PER_SECOND)
            {
                self.look_at_heirs();
            }
            self.world.pass(ms(100));
            self.world.commits.clear();
        }
        Figures { evictions: self.world.sealed.len(), ..self.figures }
    }

    fn look_at_heirs(&mut self) {
        let cluster = &self.world.cluster;
        let programs = cluster.fleet.programs();
        let heirs =
            programs.values().filter_map(|it| cluster.place(&recovery::head_start(it)).ok());
        for heir in heirs.filter_map(|it| cluster.fleet.executor(it)) {
            let stolen = self.machines[heir.name[1..].parse::<usize>().unwrap() / 2].stolen;
            for (count, over) in self.figures.slow_heirs.iter_mut().zip([0.2, 0.4]) {
                *count +=
                    f64::from(stolen > over) * 1e4 / programs.len() as f64 / f64::from(COUNTED_S);
            }
        }
    }

    /// A move takes six rounds of a step each, and three times as long on the slowest machines.
    fn follow_orders(&mut self, index: usize, step: u32) {
        let (name, stolen) = (format!("e{index}"), self.machines[index / 2].stolen);
        let (node, strain) = (self.world.node(&name), &mut self.executors[index]);
        if strain.silent_steps == 0 && stolen > 0.65 && self.rng.random_bool(STEP_S / 30.0) {
            (strain.silent_steps, node.is_paused) = (16, true);
        }
        strain.silent_steps = strain.silent_steps.saturating_sub(1);
        if strain.silent_steps == 0 && (node.is_paused || node.is_evicted) {
            self.world.boot(&name, &format!("r{}", index % 15));
            self.world.node(&name).defers_orders = true;
        } else if !node.unread.is_empty() && (stolen < 0.5 || step.is_multiple_of(3)) {
            for order in &node.unread {
                let is_new = |id| !node.replicas.contains(id) && !node.warm.contains_key(id);
                let per_s = 1.0 / f64::from(COUNTED_S);
                match order {
                    Order::Release(..) => self.figures.moves_per_s += per_s,
                    Order::Prepare(it, _) if is_new(&it.spec.id) => {
                        self.figures.far_moves_per_s += per_s
                    }
                    _ => {}
                }
            }
            node.received.clear();
            self.world.handle_deferred_orders(&name);
        }
    }

    fn measure(&mut self, index: usize, step: u32) {
        let (name, machine) = (format!("e{index}"), &self.machines[index / 2]);
        let (all, strain) = (self.executors.len() * self.each, &mut self.executors[index]);
        let (node, figures) = (self.world.node(&name), &mut self.figures);
        let programs = node.running().count();
        let demand = 0.42 * programs as f64 / self.each as f64;
        let load = demand / machine.share_left();
        // Turns are admitted while the load is under 1, and the rest queue.
        strain.wait_s = (strain.wait_s + STEP_S * (1.0 - 1.0 / load.max(0.1))).max(0.0);
        strain.overload_s = if load > 1.0 { strain.overload_s + STEP_S } else { 0.0 };
        figures.longest_wait_s = figures.longest_wait_s.max(strain.wait_s);
        figures.longest_overload_s = figures.longest_overload_s.max(strain.overload_s);
        if machine.usual < 0.2 {
            figures.longest_wait_on_sound_s = figures.longest_wait_on_sound_s.max(strain.wait_s);
        }
        let weight = programs as f64 / all as f64 * STEP_S / f64::from(COUNTED_S);
        figures.late_permille += if strain.wait_s > 1.0 { 1e3 * weight } else { 0.0 };
        figures.stolen_percent += 100.0 * machine.stolen * weight;

        let shown = if strain.wait_s > 0.0 { 1.0 + load.max(1.0).ln() } else { load };
        let (shown, supply) = (shown * self.rng.random_range(0.9..1.1), 4e3 * machine.share_left());
        node.vitals.pressure = Pressure {
            load: Load {
                demand_millicores: whole(shown * supply),
                supply_millicores: whole(supply),
            },
            allowed_millicores: 4_000,
            wait_us: whole(40e3 * load.min(2.0).powi(2)),
            shortage: (shown >= SHORTAGE_LOAD).then_some(Shortage::Cores),
        };
        node.vitals.queue.longest_wait_ms = whole(strain.wait_s * 1e3);
        node.paused_percent = whole(100.0 * machine.stolen * self.pause_share);
        if step.is_multiple_of(STEPS_PER_SECOND) && !node.is_paused {
            node.vitals.programs = programs;
            let awake =
                BTreeMap::from_iter(node.running().map(|it| (it.program, Share::default())));
            self.world.report(&name, Report::Usage([("chat".to_owned(), awake)].into()));
        }
    }
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the cast saturates")]
fn whole(number: f64) -> u64 {
    number.round() as u64
}

#[test]
fn a_fleet_whose_hosts_keep_taking_time_moves_little_and_keeps_no_turn_waiting_long() {
    let asked = std::env::var("DRIFTWOOD_CHURN").unwrap_or("48,40,1,60,150".into());
    let numbers = Vec::from_iter(asked.split(',').map(|it| it.parse::<u32>().unwrap()));
    let [executors, each, seed, pauses, calm_s] = numbers[..] else {
        panic!("five numbers are needed")
    };
    let figures = Rig::new(executors as usize, each as usize, seed.into(), pauses, calm_s).play();
    println!("{asked}: {figures:.1?}");
    let to_full_size = 40_000.0 / f64::from(executors * each);
    assert!(
        figures.moves_per_s * to_full_size < 45.0 && figures.far_moves_per_s * to_full_size < 15.0
    );
    assert!(figures.longest_wait_s < 4.0 && figures.evictions < executors as usize / 4);
}
