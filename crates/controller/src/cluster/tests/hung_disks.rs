//! A disk that hangs holds up no repair, and nothing is deleted or given up for want of its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Condition, Object};
use driftwood_protocol::control::{Order, Report};
use driftwood_protocol::{Lineage, ProgramId};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::audit::{cannot_restore_program, checkpoint, standby};
use super::slow_audits::{Auditors, NEVER, Word, taking};
use super::world::*;
use crate::cluster::{Command, TICK};
use crate::view::{Drain, ProgramState};

#[test]
fn executors_that_have_all_the_audits_they_may_have_and_answer_none_hold_up_no_repair() {
    let mut world = World::with_programs(3, 3, 8);
    let names = Vec::from_iter((0..8).map(|index| format!("p{index}")));
    let mut layers = BTreeSet::new();
    for name in &names {
        layers.extend([1, 2].map(|serial| checkpoint(&mut world, name, &[serial])));
    }
    let mut auditors = Auditors::new(&mut world);
    world.node("e2").copies = layers.clone();
    world.damaged = layers;
    names.iter().for_each(|name| cannot_restore_program(&mut world, name));
    auditors.pass(&mut world, secs(200), |it| taking(if it == "e2" { secs(11) } else { NEVER }));
    assert!(world.damaged.is_empty());
    assert!(names.iter().all(|name| world.state(name) == ProgramState::Running));
}

#[test]
fn a_layer_that_only_a_hung_disk_may_have_is_replaced_from_memory() {
    let mut world = World::with_programs(2, 2, 1);
    world.damaged = [checkpoint(&mut world, "p0", &[1])].into();
    world.node(&standby(&world)).ignores_audits = true;
    world.pass(secs(60));
    let received = &world.nodes[&world.owner("p0")].received;
    assert!(received.iter().any(|it| matches!(it, Order::Rebase(..))));
}

/// That would wake every sleeper at once, and have it write all its memory to a store that is slow already.
#[test]
fn no_program_replaces_a_layer_from_memory_before_its_owner_has_looked_for_the_file() {
    let mut world = World::with_programs(2, 2, 40);
    for name in (0..40).map(|index| format!("p{index}")) {
        let layer = checkpoint(&mut world, &name, &[1]);
        world.node(&world.owner(&name)).copies.insert(layer);
    }
    world.damaged = world.nodes.values().flat_map(|node| node.copies.clone()).collect();
    let (mut auditors, until) = (Auditors::new(&mut world), world.now + secs(3_600));
    while !world.damaged.is_empty() {
        assert!(world.now < until);
        auditors.pass(&mut world, TICK, |_| (secs(20), Duration::ZERO));
        let orders = world.nodes.values().flat_map(|node| &node.received);
        assert_eq!(orders.filter(|it| matches!(it, Order::Rebase(..))).count(), 0);
    }
}

/// Only the standby has the fallback, and nobody the latest checkpoint.
#[test]
fn a_fallback_that_is_being_repaired_does_not_give_way_to_a_lost_checkpoint() {
    let mut displaced = Vec::new();
    let times = [11, 15, 25, 40].into_iter().flat_map(|it| [1, 4, 8, 15].map(|other| (it, other)));
    for (is_silent, (time, owners_time)) in times.flat_map(|it| [(true, it), (false, it)]) {
        let mut world = World::with_programs(2, 2, 1);
        let layers = [1, 2].map(|serial| checkpoint(&mut world, "p0", &[serial]));
        world.pass(secs(15));
        let (owner, holder) = (world.owner("p0"), standby(&world));
        world.node(&holder).copies.insert(layers[0].clone());
        let (mut auditors, until) = (Auditors::new(&mut world), world.now + secs(600));
        (world.damaged, world.is_damage_silent) = (layers.clone().into(), is_silent);
        layers.into_iter().for_each(|layer| world.report(&owner, Report::Damaged(layer)));
        let delays = |name: &str| match name == holder {
            true => (secs(time), Duration::ZERO),
            false => taking(secs(owners_time)),
        };
        while !world.nodes[&owner].received.iter().any(|it| matches!(it, Order::Rebase(..))) {
            assert!(world.now < until);
            auditors.pass(&mut world, TICK, delays);
        }
        auditors.pass(&mut world, secs(2), delays);
        checkpoint(&mut world, "p0", &[3]);
        let fallback = world.inspect("p0").history.fallback.unwrap();
        if fallback.checkpoint.layers[0].serial != 1 {
            displaced.push((is_silent, time, owners_time));
        }
    }
    assert_eq!(displaced, []);
}

/// The standby lacked the layer, and then fetched it while the store had it back for a moment.
#[test]
fn no_file_is_discarded_on_an_answer_from_before_its_executor_got_it() {
    let mut world = World::with_programs(3, 3, 1);
    let (layer, holder) = (checkpoint(&mut world, "p0", &[1]), standby(&world));
    world.damaged.insert(layer.clone());
    world.pass(secs(10));
    world.node(&holder).copies.insert(layer);
    let mut auditors = Auditors::new(&mut world);
    world.ask(Command::Drain(holder.clone(), Drain::default()));
    auditors.pass(&mut world, secs(60), |_| (secs(5), Duration::ZERO));
    assert_ne!(standby(&world), holder);
    assert!(world.damaged.is_empty());
}

#[test]
fn a_program_tries_its_sound_checkpoint_while_only_a_hung_disk_may_have_the_other() {
    for lost in [0, 1] {
        let mut world = World::with_programs(3, 3, 1);
        let layers = [1, 2].map(|serial| checkpoint(&mut world, "p0", &[serial]));
        world.node(&standby(&world)).ignores_audits = true;
        world.damaged.insert(layers[lost].clone());
        for _ in 0..3 {
            cannot_restore_program(&mut world, "p0");
            world.pass(secs(200));
            assert_eq!(world.state("p0"), ProgramState::Running);
            assert!(world.inspect("p0").history.fallback.is_some());
        }
    }
}

#[test]
fn a_program_whose_sound_fallback_is_of_no_use_waits_though_every_audit_is_slow() {
    for time in [11, 35, 100].map(secs) {
        let mut world = World::with_programs(3, 3, 1);
        checkpoint(&mut world, "p0", &[1]);
        world.damaged = [checkpoint(&mut world, "p0", &[2])].into();
        let (mut auditors, until) = (Auditors::new(&mut world), world.now + time * 100);
        let mut tries = 0;
        while world.now < until {
            if world.state("p0") == ProgramState::Running {
                cannot_restore_program(&mut world, "p0");
                tries += 1;
            }
            auditors.pass(&mut world, secs(1), |_| taking(time));
        }
        assert_eq!(world.state("p0"), ProgramState::Recovering);
        assert!(tries < 12, "{tries} tries at {time:?} a read");
    }
}

#[test]
fn a_program_can_be_removed_while_its_audit_hangs() {
    let mut world = World::with_programs(2, 2, 1);
    world.damaged = [checkpoint(&mut world, "p0", &[1])].into();
    world.node(&standby(&world)).ignores_audits = true;
    cannot_restore_program(&mut world, "p0");
    world.pass(secs(5));
    world.command(Command::Stop("p0".into())).unwrap();
    world.command(Command::Remove("p0".into())).unwrap();
    world.pass(secs(60));
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn the_scrub_goes_on_while_a_disk_hangs() {
    let mut world = World::with_programs(2, 2, 1);
    let layer = checkpoint(&mut world, "p0", &[1]);
    world.node(&world.owner("p0")).ignores_audits = true;
    world.pass(secs(200));
    world.node(&standby(&world)).copies.insert(layer.clone());
    (world.damaged, world.is_damage_silent) = ([layer].into(), true);
    world.pass(secs(300));
    assert_eq!(world.damaged.len(), 0);
}

/// Its memory is then its only sound state.
#[test]
fn a_program_with_two_damaged_checkpoints_writes_a_new_one_while_a_disk_hangs() {
    let mut world = World::with_programs(2, 2, 1);
    world.damaged = [1, 2].map(|serial| checkpoint(&mut world, "p0", &[serial])).into();
    let (owner, hung) = (world.owner("p0"), standby(&world));
    world.node(&hung).ignores_audits = true;
    world.pass(secs(30));
    assert!(world.nodes[&owner].received.iter().any(|it| matches!(it, Order::Rebase(..))));
}

const EXECUTORS: [&str; 4] = ["e0", "e1", "e2", "e3"];
const PROGRAMS: [&str; 3] = ["p0", "p1", "p2"];

/// What the leader's decisions about one program change.
struct Snapshot {
    latest: Vec<Object>,
    fallback: Option<Vec<Object>>,
    keepers: Vec<String>,
    is_given_up: bool,
}

fn serial(layers: &[Object]) -> u64 {
    let Some(Object::Layer(_, top)) = layers.last() else { unreachable!() };
    top.serial
}

/// Judges each decision by what the leader had been told.
struct Trial {
    seed: u64,
    rng: StdRng,
    world: World,
    auditors: Auditors,
    ids: [ProgramId; 3],
    hung: BTreeSet<&'static str>,
    /// What an audit may take to look, and again to answer.
    delays_s: &'static [u64],
    /// The serials of the latest checkpoints whose owners have asked to drop the fallback.
    asked_to_drop: BTreeSet<u64>,
    serial: u64,
    tally: BTreeMap<&'static str, usize>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::with_programs(EXECUTORS.len(), 3, PROGRAMS.len());
        world.is_damage_silent = rng.random();
        let delays: [&[u64]; 3] = [&[0, 0, 0, 1, 11], &[0, 1, 5, 9, 11, 30], &[0, 6, 14]];
        let mut trial = Self {
            seed,
            delays_s: delays.choose(&mut rng).unwrap(),
            rng,
            auditors: Auditors::new(&mut world),
            ids: PROGRAMS.map(|name| world.incarnation(name).program),
            world,
            hung: BTreeSet::new(),
            asked_to_drop: BTreeSet::new(),
            serial: 0,
            tally: BTreeMap::new(),
        };
        [0, 0, 1, 1, 2, 2].into_iter().for_each(|program| trial.checkpoint(program));
        trial
    }

    fn snapshot(&self, program: usize) -> Snapshot {
        let id = self.ids[program];
        let record = &self.world.cluster.fleet.programs()[&id].record;
        let layers = |it: &Lineage| {
            Vec::from_iter(it.checkpoint.layers.iter().map(|layer| Object::Layer(id, *layer)))
        };
        let keepers = Vec::from_iter(record.holders().map(Some));
        let keepers = self.world.nodes.iter().filter(|it| keepers.contains(&Some(it.1.hello.boot)));
        Snapshot {
            latest: layers(&record.history.latest),
            fallback: record.history.fallback.as_ref().map(layers),
            keepers: keepers.map(|(name, _)| name.clone()).collect(),
            is_given_up: record.outcome.is_some(),
        }
    }

    fn checkpoint(&mut self, program: usize) {
        self.serial += 1;
        let layer = self.world.checkpoint(PROGRAMS[program], &[self.serial])[0];
        if self.rng.random() {
            let keepers = self.snapshot(program).keepers;
            let holder = self.world.node(keepers.choose(&mut self.rng).unwrap());
            holder.copies.insert(Object::Layer(self.ids[program], layer));
        }
    }

    /// Where in the words about `object` the last one is that called it damaged, or good.
    fn last_word(&self, object: &Object, is_damaged: bool) -> Option<usize> {
        let is_it =
            |it: &Word| it.object == *object && (it.condition == Condition::Damaged) == is_damaged;
        self.auditors.heard.iter().rposition(is_it)
    }

    /// Who has called `object` damaged, or good, when asked after the last word to the contrary.
    fn witnesses(&self, object: &Object, is_damaged: bool) -> BTreeSet<&str> {
        let contrary = self.last_word(object, !is_damaged);
        let words = self.auditors.heard.iter().filter(|it| it.object == *object);
        let answers = words.filter_map(|it| it.answer.as_ref());
        answers.filter(|(_, after)| Some(*after) > contrary).map(|it| it.0.as_str()).collect()
    }

    /// Whether all of `holders` have looked in vain for one of `layers`, the last of them just now.
    fn is_lost(&self, layers: &[Object], holders: &[String], heard_before: usize) -> bool {
        layers.iter().any(|layer| {
            let witnesses = self.witnesses(layer, true);
            holders.iter().all(|it| witnesses.contains(it.as_str()))
                && self.last_word(layer, true) >= Some(heard_before)
        })
    }

    fn is_sound(&self, layer: &Object) -> bool {
        self.last_word(layer, false).is_some() && !self.witnesses(layer, false).is_empty()
    }

    fn pass(&mut self, duration: Duration) {
        let (seed, until) = (self.seed, self.world.now + duration);
        while self.world.now < until {
            let before = [0, 1, 2].map(|program| self.snapshot(program));
            let copies = EXECUTORS.map(|it| self.world.nodes[it].copies.clone());
            let heard_before = self.auditors.heard.len();
            self.auditors.pass(&mut self.world, TICK, |executor| {
                let mut delay = || secs(*self.delays_s.choose(&mut self.rng).unwrap());
                if self.hung.contains(executor) { (NEVER, NEVER) } else { (delay(), delay()) }
            });
            for (program, before) in before.iter().enumerate() {
                self.judge(program, before, heard_before);
            }
            for (executor, copies) in EXECUTORS.into_iter().zip(copies) {
                for layer in &copies - &self.world.nodes[executor].copies {
                    let mut named = (0..3).map(|program| self.snapshot(program));
                    if named.any(|it| it.latest.contains(&layer)) {
                        assert!(self.is_sound(&layer), "seed {seed}: {executor} lost {layer:?}");
                        *self.tally.entry("copies discarded").or_default() += 1;
                    }
                }
                let audits = self.auditors.under_way.iter().filter(|it| it.executor == executor);
                let subjects = Vec::from_iter(audits.map(|it| &it.subject));
                let is_within_limit =
                    subjects.len() <= 4 && BTreeSet::from_iter(&subjects).len() == subjects.len();
                assert!(is_within_limit, "seed {seed}: {executor} audits {subjects:?}");
            }
        }
    }

    fn judge(&mut self, program: usize, before: &Snapshot, heard_before: usize) {
        let (seed, name, after) = (self.seed, PROGRAMS[program], self.snapshot(program));
        assert!(!after.is_given_up, "seed {seed}: {name} was given up");
        if let (Some(fallback), None) = (&before.fallback, after.fallback) {
            let is_needless = self.asked_to_drop.contains(&serial(&before.latest))
                && after.latest.iter().all(|it| self.is_sound(it));
            let is_lost = self.is_lost(fallback, &before.keepers, heard_before);
            assert!(is_needless || is_lost, "seed {seed}: the fallback of {name} was dropped");
            let what = if is_lost { "fallbacks lost" } else { "fallbacks no longer needed" };
            *self.tally.entry(what).or_default() += 1;
        }
    }

    fn end_hang(&mut self, executor: &str) {
        self.hung.remove(executor);
        let now = self.world.now;
        for audit in self.auditors.under_way.iter_mut().filter(|it| it.executor == executor) {
            (audit.look_at, audit.answer_at) = (audit.look_at.min(now), now);
        }
    }

    fn report_damage(&mut self, executor: &str, object: Object) {
        self.world.report(executor, Report::Damaged(object.clone()));
        self.auditors.heard.push(Word { object, condition: Condition::Damaged, answer: None });
    }

    fn strike(&mut self) {
        let executor = *EXECUTORS.choose(&mut self.rng).unwrap();
        let program = self.rng.random_range(0..PROGRAMS.len());
        let (name, Snapshot { latest, fallback, .. }) = (PROGRAMS[program], self.snapshot(program));
        let layers = Vec::from_iter(latest.iter().chain(fallback.iter().flatten()).cloned());
        let layer = layers.choose(&mut self.rng).unwrap().clone();
        let is_running = self.world.state(name) == ProgramState::Running;
        match self.rng.random_range(0..20) {
            0 => {
                for node in self.world.nodes.values_mut() {
                    node.copies.retain(|it| !layers.contains(it));
                }
                self.world.damaged.extend(layers);
            }
            1 => _ = self.world.damaged.insert(layer),
            2..=4 => {
                self.world.damaged.insert(layer.clone());
                self.report_damage(executor, layer);
            }
            5..=7 => {
                let back = self.world.damaged.iter().choose(&mut self.rng).cloned();
                back.iter().for_each(|it| _ = self.world.damaged.remove(it));
            }
            8 => self.world.damaged.clear(),
            9 | 10 if is_running => cannot_restore_program(&mut self.world, name),
            11 | 12 if is_running && fallback.is_none() => self.checkpoint(program),
            13 if is_running => {
                self.asked_to_drop.insert(serial(&latest));
                let (owner, incarnation) = (self.world.owner(name), self.world.incarnation(name));
                self.world.report(&owner, Report::DropFallback(incarnation));
            }
            14 => self.world.report(executor, leftovers(self.ids.into())),
            15 => {
                self.auditors.under_way.retain(|it| it.executor != executor);
                self.world.node(executor).received.clear();
                self.world.connect(executor);
            }
            16 if self.hung.len() < 2 => _ = self.hung.insert(executor),
            17..=19 => self.end_hang(executor),
            _ => {}
        }
    }

    /// Whether the store, or a disk that works, has all of the latest checkpoint.
    fn can_run(&self, program: usize) -> bool {
        let disks = Vec::from_iter(EXECUTORS.into_iter().filter(|it| !self.hung.contains(it)));
        self.snapshot(program).latest.iter().all(|layer| {
            !self.world.damaged.contains(layer)
                || disks.iter().any(|&it| self.world.nodes[it].has_copy(layer))
        })
    }

    /// Has each running program fail to be restored that `is_chosen`.
    fn fail_restores(&mut self, is_chosen: impl Fn(&Self, usize) -> bool) {
        for (program, name) in PROGRAMS.into_iter().enumerate() {
            if self.world.state(name) == ProgramState::Running && is_chosen(self, program) {
                cannot_restore_program(&mut self.world, name);
            }
        }
    }

    fn play(&mut self) {
        for _ in 0..80 {
            self.strike();
            let pause = ms(self.rng.random_range(0..8_000));
            self.pass(pause);
        }

        // What hangs now goes on hanging.
        let is_damaged = |trial: &Self, program| {
            trial.snapshot(program).latest.iter().any(|it| trial.world.damaged.contains(it))
        };
        self.fail_restores(is_damaged);
        let runs =
            |trial: &Self, program| trial.world.state(PROGRAMS[program]) == ProgramState::Running;
        self.wait_for("a program that could run does not", |trial, program| {
            runs(trial, program) || !trial.can_run(program)
        });

        EXECUTORS.into_iter().for_each(|executor| self.end_hang(executor));
        self.world.damaged.clear();
        self.wait_for("a program whose layers are back does not run", runs);
    }

    fn wait_for(&mut self, failure: &str, holds: impl Fn(&Self, usize) -> bool) {
        let until = self.world.now + secs(3_600);
        while !(0..PROGRAMS.len()).all(|program| holds(self, program)) {
            assert!(self.world.now < until, "seed {}: {failure}", self.seed);
            self.pass(secs(1));
        }
    }
}

#[test]
fn whatever_audits_take_nothing_goes_on_contradicted_answers_and_no_program_is_given_up() {
    let mut tally = BTreeMap::new();
    for seed in 0..150 {
        let mut trial = Trial::new(seed);
        trial.play();
        trial.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_insert(0) += count);
    }
    assert_eq!(tally.len(), 3, "some kind of decision was never taken: {tally:?}");
}
