//! Audits that are answered late, or never.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::audit::{Check, Condition, Findings, Object, Subject};
use driftwood_protocol::control::{Order, Report};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::audit::{cannot_restore_program, checkpoint, standby};
use super::world::*;
use crate::cluster::{Command, TICK};
use crate::view::{Fork, ProgramState};

pub const NEVER: Duration = Duration::from_secs(1 << 30);

pub struct SlowAudit {
    pub executor: String,
    pub subject: Subject,
    check: Option<Check>,
    findings: Option<Findings>,
    pub look_at: Duration,
    pub answer_at: Duration,
    asked_after: usize,
}

/// What the leader has been told of one object.
pub struct Word {
    pub object: Object,
    pub condition: Condition,
    /// Who said so in an answer, and how many words the leader had heard when it asked.
    pub answer: Option<(String, usize)>,
}

/// Does the executors' audits for them, and takes its time.
#[derive(Default)]
pub struct Auditors {
    pub under_way: Vec<SlowAudit>,
    pub heard: Vec<Word>,
    begun: usize,
}

impl Auditors {
    pub fn new(world: &mut World) -> Self {
        for node in world.nodes.values_mut() {
            node.ignores_audits = true;
            node.received.clear();
        }
        Self::default()
    }

    /// `delays` says how long an executor takes to look, and how long from then on to answer.
    pub fn pass(
        &mut self,
        world: &mut World,
        duration: Duration,
        mut delays: impl FnMut(&str) -> (Duration, Duration),
    ) {
        let until = world.now + duration;
        while world.now < until {
            for (name, node) in &mut world.nodes {
                for order in node.received.drain(..) {
                    let Order::Check(check) = order else { continue };
                    let (to_look, to_answer) = delays(name);
                    let (executor, look_at) = (name.clone(), world.now + to_look);
                    let (findings, answer_at) = (None, look_at + to_answer);
                    let asked_after = self.heard.len();
                    let audit = SlowAudit {
                        executor,
                        subject: check.subject.clone(),
                        check: Some(check),
                        findings,
                        look_at,
                        answer_at,
                        asked_after,
                    };
                    self.under_way.push(audit);
                    self.begun += 1;
                }
            }
            let now = world.now;
            for audit in self.under_way.iter_mut().filter(|it| it.look_at <= now) {
                if let Some(check) = audit.check.take() {
                    let node = world.nodes.get_mut(&audit.executor).unwrap();
                    audit.findings = Some(node.check(check, Some(&mut world.damaged)));
                }
            }
            for audit in Vec::from_iter(self.under_way.extract_if(.., |it| it.answer_at <= now)) {
                let findings = audit.findings.unwrap();
                let read_back = findings.rewritten.iter().filter_map(|(_, base)| {
                    let Subject::Program(id) = audit.subject else { return None };
                    Some((Object::Layer(id, *base), Condition::Sound))
                });
                for (object, condition) in findings.conditions.iter().cloned().chain(read_back) {
                    let answer = Some((audit.executor.clone(), audit.asked_after));
                    self.heard.push(Word { object, condition, answer });
                }
                world.report(&audit.executor, Report::Checked(findings));
            }
            world.pass(TICK);
        }
    }
}

pub fn taking(time: Duration) -> (Duration, Duration) {
    (Duration::ZERO, time)
}

/// The layers are large, so to read them takes far longer than to find them missing.
#[test]
fn no_program_is_given_up_while_a_store_that_is_mounted_again_is_still_being_read() {
    for (programs, read_time) in [(20, secs(12)), (6, secs(12)), (1, secs(25))] {
        let mut world = World::with_programs(2, 2, programs);
        let names = Vec::from_iter((0..programs).map(|index| format!("p{index}")));
        let mut layers = BTreeSet::new();
        for name in &names {
            layers.extend([1, 2].map(|serial| checkpoint(&mut world, name, &[serial])));
        }
        world.damaged = layers;
        names.iter().for_each(|name| cannot_restore_program(&mut world, name));
        world.pass(secs(60));
        assert!(names.iter().all(|name| world.state(name) == ProgramState::Recovering));

        world.damaged.clear();
        Auditors::new(&mut world).pass(&mut world, secs(400), |_| taking(read_time));
        let outcomes = names.iter().filter_map(|name| world.inspect(name).program.outcome);
        assert_eq!(Vec::from_iter(outcomes), [], "of {programs}, at {read_time:?} a read");
        assert!(names.iter().all(|name| world.state(name) == ProgramState::Running));
    }
}

/// The store is mounted again at each moment of a round, and another program's audit has that noticed.
#[test]
fn no_program_is_given_up_on_answers_from_before_the_store_was_mounted_again() {
    let mut given_up = Vec::new();
    for moment in (0..40).map(|step| secs(30) + ms(250 * step)) {
        let (mut world, names) = (World::with_programs(2, 2, 2), ["p0", "p1"]);
        let layers = names.map(|name| [1, 2].map(|serial| checkpoint(&mut world, name, &[serial])));
        world.damaged = layers.into_iter().flatten().collect();
        let mut auditors = Auditors::new(&mut world);
        for name in names {
            cannot_restore_program(&mut world, name);
            auditors.pass(&mut world, ms(700), |_| taking(ms(1500)));
        }
        auditors.pass(&mut world, moment, |_| taking(ms(1500)));

        world.damaged.clear();
        auditors.pass(&mut world, secs(30), |_| taking(ms(1500)));
        let has_stopped = names.iter().any(|name| world.state(name) != ProgramState::Running);
        given_up.extend(has_stopped.then_some(moment));
    }
    assert!(given_up.is_empty(), "if it is mounted after {given_up:?}");
}

/// The disk is mounted but for the moments at which an executor looks.
#[test]
fn no_program_is_given_up_whose_store_keeps_coming_and_going() {
    let mut world = World::with_programs(2, 2, 1);
    let layers = BTreeSet::from([1, 2].map(|serial| checkpoint(&mut world, "p0", &[serial])));
    let mut auditors = Auditors::new(&mut world);
    world.damaged = layers.clone();
    cannot_restore_program(&mut world, "p0");
    let until = world.now + secs(120);
    while world.now < until {
        let is_looked_at = |it: &SlowAudit| it.look_at <= world.now && it.check.is_some();
        let is_swapped = auditors.under_way.iter().any(is_looked_at);
        world.damaged = if is_swapped { layers.clone() } else { BTreeSet::new() };
        auditors.pass(&mut world, TICK, |_| (secs(2), secs(1)));
    }
    assert_eq!(world.state("p0"), ProgramState::Recovering);

    world.damaged.clear();
    auditors.pass(&mut world, secs(30), |_| (secs(2), secs(1)));
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn the_last_copy_repairs_the_store_however_slow_the_executors_are() {
    for (time, others_time) in [(11, 0), (45, 0), (11, 11), (45, 45), (300, 12)] {
        let mut world = World::with_programs(3, 3, 1);
        let (layer, holder) = (checkpoint(&mut world, "p0", &[1]), standby(&world));
        world.node(&holder).copies.insert(layer.clone());
        let mut auditors = Auditors::new(&mut world);
        world.damaged.insert(layer);
        auditors.pass(&mut world, secs(2 * time + 2 * others_time + 30), |name| {
            (secs(if name == holder { time } else { others_time }), Duration::ZERO)
        });
        assert!(world.damaged.is_empty() && !world.has_problem("lacks a good copy"));
    }
}

#[test]
fn a_late_repair_leaves_nothing_waiting_for_the_executor_that_was_asked_next() {
    let mut world = World::with_programs(2, 2, 1);
    checkpoint(&mut world, "p0", &[1]);
    let (layer, owner) = (checkpoint(&mut world, "p0", &[1, 2]), world.owner("p0"));
    world.node(&owner).copies.insert(layer.clone());
    let mut auditors = Auditors::new(&mut world);
    world.damaged.insert(layer.clone());
    world.report(&owner, Report::Damaged(layer));
    world.report(&owner, Report::DropFallback(world.incarnation("p0")));
    let delays = |name: &str| taking(if name == owner { secs(12) } else { NEVER });
    auditors.pass(&mut world, secs(60), delays);
    assert!(world.damaged.is_empty());
    assert_eq!(world.inspect("p0").history.fallback, None);
}

#[test]
fn a_fork_does_not_wait_for_a_hung_disk_to_verify_its_parents_layers() {
    let mut world = World::with_programs(3, 3, 1);
    checkpoint(&mut world, "p0", &[1]);
    let fork = Fork { name: "child".into(), ..Fork::default() };
    world.command(Command::Fork("p0".into(), fork)).unwrap();
    world.pass(secs(1));
    let hung = world.owner("p0");
    world.node(&hung).ignores_audits = true;
    cannot_restore_program(&mut world, "child");
    world.pass(secs(60));
    assert_eq!(world.state("child"), ProgramState::Running);
}

/// The first and the last.
fn latest_layers(world: &World, name: &str) -> [Object; 2] {
    let id = world.incarnation(name).program;
    let latest = &world.cluster.fleet.program(id).unwrap().record.history.latest.checkpoint.layers;
    [0, latest.len() - 1].map(|index| Object::Layer(id, latest[index]))
}

/// Where the only files of a checkpoint's layers are at first.
#[derive(Clone, Copy, PartialEq)]
enum Files {
    OnOneDisk,
    /// Two disks cannot repair a checkpoint together, but both must keep what they have.
    Scattered,
}

/// Audits take up to a minute, and in every other run one executor answers none.
fn run_with_slow_audits(seed: u64, files: Files) {
    const EXECUTORS: [&str; 4] = ["e0", "e1", "e2", "e3"];
    const PROGRAMS: [&str; 4] = ["p0", "p1", "p2", "p3"];
    let mut rng = StdRng::seed_from_u64(seed);
    let mut world = World::with_programs(EXECUTORS.len(), 2, PROGRAMS.len());
    let mut layers = BTreeMap::new();
    for name in PROGRAMS {
        layers.insert(name, [&[1][..], &[1, 2]].map(|it| checkpoint(&mut world, name, it)));
        for together in layers[name].chunks(if files == Files::Scattered { 1 } else { 2 }) {
            world.node(EXECUTORS.choose(&mut rng).unwrap()).copies.extend(together.to_vec());
        }
    }
    world.is_damage_silent = rng.random();
    let hung = rng.random_bool(0.5).then(|| *EXECUTORS.choose(&mut rng).unwrap());
    let mut auditors = Auditors::new(&mut world);
    let is_on_a_disk = |world: &World, layer: &Object, except: Option<&str>| {
        EXECUTORS.iter().any(|&it| Some(it) != except && world.nodes[it].has_copy(layer))
    };

    for _ in 0..60 {
        let executor = *EXECUTORS.choose(&mut rng).unwrap();
        let name = *PROGRAMS.choose(&mut rng).unwrap();
        let layer = layers[name].choose(&mut rng).unwrap().clone();
        match rng.random_range(0..12) {
            0 | 1 => _ = world.damaged.insert(layer),
            2..=4 => {
                world.damaged.insert(layer.clone());
                world.report(executor, Report::Damaged(layer));
            }
            5..=7 => world.report(executor, leftovers(vec![world.incarnation(name).program])),
            8 | 9 if world.state(name) == ProgramState::Running => {
                cannot_restore_program(&mut world, name)
            }
            10 => {
                auditors.under_way.retain(|it| it.executor != executor);
                world.node(executor).received.clear();
                world.connect(executor);
            }
            _ => {}
        }
        let pause = ms(rng.random_range(0..8_000));
        auditors.pass(&mut world, pause, |executor| {
            let mut delay = || secs(*[0, 0, 0, 1, 9, 11, 30].choose(&mut rng).unwrap());
            if Some(executor) == hung { (NEVER, NEVER) } else { (delay(), delay()) }
        });
        for (name, layers) in &mut layers {
            // After a repair, it is the new base that must be kept, and that goes bad.
            *layers = latest_layers(&world, name);
            let is_kept = layers.iter().all(|it| is_on_a_disk(&world, it, None));
            assert!(is_kept, "seed {seed}: the last file of a layer of {name} was discarded");
            assert_eq!(world.inspect(name).program.outcome, None, "seed {seed}");
        }
    }

    let calm = |executor: &str| match Some(executor) == hung {
        true => (NEVER, NEVER),
        false => taking(Duration::ZERO),
    };
    // The leader asks no bystander for a program that is running, unless it knows of its files.
    for executor in EXECUTORS {
        let programs = PROGRAMS.map(|name| world.incarnation(name).program);
        world.report(executor, leftovers(programs.into()));
    }
    // With one layer back from a backup, the disk that has the other is enough.
    for layers in layers.values().filter(|_| files == Files::Scattered) {
        if !EXECUTORS.iter().any(|&it| layers.iter().all(|layer| world.nodes[it].has_copy(layer))) {
            let [base, top] = layers;
            if world.damaged.contains(top) {
                world.damaged.remove(base);
            }
        }
    }
    for layer in world.damaged.clone() {
        world.report("e0", Report::Damaged(layer));
    }
    auditors.pass(&mut world, secs(200), calm);
    layers.iter_mut().for_each(|(name, layers)| *layers = latest_layers(&world, name));
    for (name, layers) in layers.iter().filter(|_| hung.is_none()) {
        assert!(layers.iter().all(|it| !world.damaged.contains(it)), "seed {seed}: {name}");
        assert_eq!(world.state(name), ProgramState::Running, "seed {seed}");
    }
    for (name, layers) in &layers {
        let keepers = [world.inspect(name).program.executor, world.inspect(name).standby];
        for keeper in keepers.iter().flatten().filter(|it| Some(it.as_str()) != hung) {
            let damaged = Vec::from_iter(layers.iter().filter(|it| world.damaged.contains(it)));
            let has_all = damaged.iter().all(|it| world.nodes[keeper].has_copy(it));
            assert!(damaged.is_empty() || !has_all, "seed {seed}: {keeper} could repair {name}");
        }
    }
    assert!(auditors.begun < 5_000, "seed {seed}: {} audits", auditors.begun);
}

#[test]
fn slow_audits_lose_no_copy_and_give_no_program_up() {
    (0..50).for_each(|seed| run_with_slow_audits(seed, Files::OnOneDisk));
}

#[test]
fn slow_audits_lose_no_file_of_a_chain_that_is_scattered_over_disks() {
    (0..50).for_each(|seed| run_with_slow_audits(seed, Files::Scattered));
}

#[test]
fn no_fallback_is_dropped_by_a_round_in_which_nobody_has_answered() {
    let mut world = World::with_programs(2, 2, 1);
    let layer = checkpoint(&mut world, "p0", &[1]);
    world.report(&world.owner("p0"), Report::DropFallback(world.incarnation("p0")));
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").history.fallback, None);
    world.nodes.values_mut().for_each(|node| node.copies.clear());
    world.damaged.insert(layer);
    world.pass(secs(10));

    // The layer is back, and slow to read. Nobody has read the one that is to replace it.
    world.damaged.clear();
    let mut auditors = Auditors::new(&mut world);
    auditors.pass(&mut world, secs(3), |_| taking(secs(40)));
    checkpoint(&mut world, "p0", &[2]);
    assert!(world.inspect("p0").history.fallback.is_some());
    auditors.pass(&mut world, secs(100), |_| taking(secs(40)));
    assert!(world.inspect("p0").history.fallback.is_some());
}

#[test]
fn reports_that_go_on_until_the_store_is_repaired_do_not_starve_the_repair() {
    for time in [1, 9, 12, 45].map(secs) {
        let mut world = World::with_programs(3, 3, 1);
        let (layer, holder) = (checkpoint(&mut world, "p0", &[1]), standby(&world));
        world.node(&holder).copies.insert(layer.clone());
        let mut auditors = Auditors::new(&mut world);
        world.damaged.insert(layer.clone());
        cannot_restore_program(&mut world, "p0");
        for _ in 0..400 {
            if world.damaged.contains(&layer) {
                world.report("e0", Report::Damaged(layer.clone()));
            }
            auditors.pass(&mut world, ms(500), |_| (time, Duration::ZERO));
        }
        assert_eq!(world.state("p0"), ProgramState::Running, "at {time:?} a read");
    }
}

#[test]
fn a_lost_program_and_its_fork_wait_and_then_go_on_whatever_the_audits_take() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::with_programs(3, 3, 4);
        let mut names = vec!["p0", "p1", "p2", "p3"];
        let mut layers = BTreeSet::new();
        for name in &names {
            layers.extend([1, 2].map(|serial| checkpoint(&mut world, name, &[serial])));
        }
        let fork = Fork { name: "child".into(), ..Fork::default() };
        world.command(Command::Fork("p0".into(), fork)).unwrap();
        world.pass(secs(1));
        names.push("child");
        let mut auditors = Auditors::new(&mut world);
        world.damaged = layers;
        names.iter().for_each(|name| cannot_restore_program(&mut world, name));
        let mut delay = || secs(*[0, 0, 1, 9, 11, 30].choose(&mut rng).unwrap());
        auditors.pass(&mut world, secs(900), |_| (delay(), delay()));
        for name in &names {
            assert_eq!(world.state(name), ProgramState::Recovering, "seed {seed}: {name}");
        }
        world.damaged.clear();
        auditors.pass(&mut world, secs(900), |_| (delay(), delay()));
        for name in names {
            assert_eq!(world.state(name), ProgramState::Running, "seed {seed}: {name}");
        }
    }
}

/// The owner's answer, from before the layer was put back, comes while the standby is reading it.
#[test]
fn no_fallback_is_dropped_that_the_last_to_answer_has_found_sound() {
    let mut world = World::with_programs(2, 2, 1);
    let (layer, owner) = (checkpoint(&mut world, "p0", &[1]), world.owner("p0"));
    world.report(&owner, Report::DropFallback(world.incarnation("p0")));
    world.pass(secs(1));
    checkpoint(&mut world, "p0", &[2]);
    // A scrub would have the leader wait for more answers.
    world.pass(secs(15));
    world.nodes.values_mut().for_each(|node| node.copies.clear());
    let mut auditors = Auditors::new(&mut world);
    world.damaged.insert(layer.clone());
    world.report(&owner, Report::Damaged(layer));
    auditors.pass(&mut world, secs(11), |name| taking(secs(if name == owner { 14 } else { 0 })));

    world.damaged.clear();
    auditors.pass(&mut world, secs(150), |name| taking(secs(if name == owner { 14 } else { 5 })));
    assert!(world.inspect("p0").history.fallback.is_some());
}

/// As when store nodes are back with their disks, but every read of them still times out.
#[test]
fn no_program_is_given_up_on_old_answers_while_nobody_can_read_its_layers() {
    let mut world = World::with_programs(3, 3, 1);
    world.damaged = [1, 2].map(|serial| checkpoint(&mut world, "p0", &[serial])).into();
    let owner = world.owner("p0");
    let down = ["e0", "e1", "e2"].into_iter().find(|it| *it != owner && *it != standby(&world));
    world.kill(&[down.unwrap()]);
    cannot_restore_program(&mut world, "p0");
    world.pass(secs(60));
    assert_eq!(world.state("p0"), ProgramState::Recovering);

    let layers = std::mem::take(&mut world.damaged);
    world.nodes.values_mut().for_each(|node| node.unreadable.clone_from(&layers));
    world.pass(secs(60));
    world.command(Command::Forget(down.unwrap().into())).unwrap();
    world.pass(secs(60));
    world.nodes.values_mut().for_each(|node| node.unreadable.clear());
    world.pass(secs(60));
    assert_eq!(world.state("p0"), ProgramState::Running);
}
