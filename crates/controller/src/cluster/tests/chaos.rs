//! Random commands and faults at every step, and then a calm in which all must come right.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::control::{Outcome, Report};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::world::*;
use crate::cluster::{Command, DisconnectReason, TICK};
use crate::view::{Drain, ProgramState, Retry};

pub const NODES: [&str; 7] = ["e0", "e1", "e2", "e3", "e4", "a0", "a1"];

pub fn disturb_node(world: &mut World, name: &str, rng: &mut StdRng) {
    let Some(node) = world.nodes.get_mut(name).filter(|node| !node.is_evicted) else {
        return world.boot(name, &format!("r{}", rng.random_range(0..3)));
    };
    match rng.random_range(0..14) {
        0 => world.kill(&[name]),
        1 => world.boot(name, "r0"),
        2 => node.is_paused = true,
        3 | 4 => node.defers_orders = true,
        5 => node.fails_replicas = true,
        6 => node.gives_programs_up = true,
        7 => world.disconnect(name, DisconnectReason::Deliberate),
        8 => world.connect(name),
        9 if node.is_executor() && node.session.is_some() => world.report(name, Report::Leaving),
        10 => _ = world.ask(Command::Drain(name.into(), Drain::default())),
        _ => {
            (node.is_paused, node.defers_orders) = (false, false);
            (node.fails_replicas, node.gives_programs_up) = (false, false);
            world.ask(Command::Undrain(name.into()));
        }
    }
}

pub fn disturb_program(world: &mut World, name: String, rng: &mut StdRng) {
    let owner = world.cluster.inspect(&name).ok().and_then(|it| it.program.executor);
    let can_report =
        owner.and_then(|it| world.nodes.get(&it)).is_some_and(|it| it.session.is_some());
    let command = match rng.random_range(0..10) {
        0 => Command::Stop(name),
        1 => Command::Remove(name),
        2 => Command::Retry(name, Retry::default()),
        3 if can_report => return world.end(&name, Outcome::Failed("trap".into())),
        4 if can_report => return drop(world.checkpoint(&name, &[world.now.as_secs()])),
        5 | 6 => start(&name),
        _ => migrate(&name, NODES[rng.random_range(0..5)]),
    };
    world.ask(command);
}

pub fn calm(world: &mut World) {
    (world.is_metadata_down, world.is_journal_down) = (false, false);
    for _ in 0..3 {
        world.pass(secs(3));
        for name in NODES {
            let is_leaving = |it: &super::node::Node| {
                world.cluster.fleet.executor(it.hello.boot).is_some_and(|it| it.is_retiring())
            };
            if world.nodes.get(name).is_none_or(|it| it.is_evicted || is_leaving(it)) {
                world.kill(&Vec::from_iter(world.nodes.contains_key(name).then_some(name)));
                world.boot(name, "r1");
            }
            let node = world.node(name);
            (node.is_paused, node.defers_orders) = (false, false);
            (node.fails_replicas, node.gives_programs_up) = (false, false);
            if node.session.is_none() {
                world.connect(name);
            }
            world.ask(Command::Undrain(name.into()));
        }
    }
    world.pass(secs(10));
}

#[test]
fn every_program_runs_exactly_once_after_any_storm() {
    for seed in 0..400 {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::with_programs(5, 3, 12);
        for _ in 0..300 {
            match rng.random_range(0..40) {
                0 => world.elect(),
                1 | 2 => world.is_metadata_down ^= true,
                3 | 4 => world.is_journal_down ^= true,
                5 => world.now += secs(2),
                6..14 => world.pass(TICK * rng.random_range(1..20)),
                14..26 => disturb_node(&mut world, NODES[rng.random_range(0..NODES.len())], rng),
                _ => disturb_program(&mut world, format!("p{}", rng.random_range(0..16)), rng),
            }
        }
        world.cluster.fleet.check_indexes();
        calm(&mut world);

        let mut expected = BTreeSet::new();
        for program in world.cluster.programs().into_iter().filter(|it| it.outcome.is_none()) {
            assert_eq!(program.state, ProgramState::Running, "{program:?}");
            assert_eq!(world.inspect(&program.name).standbys.len(), 2);
            expected.insert((program.executor.unwrap(), world.incarnation(&program.name)));
        }
        let held = world
            .nodes
            .iter()
            .flat_map(|(name, it)| it.programs.keys().map(|&id| (name.clone(), id)));
        assert_eq!(held.collect::<BTreeSet<_>>(), expected);
        assert!(world.nodes.values().all(|node| node.replicas.is_empty()));
        world.cluster.fleet.check_indexes();
        let counted = world.cluster.fleet.executors().values().map(|it| it.standing_by().len());
        let needed = world.cluster.fleet.programs().values().map(|it| it.standbys_needed());
        assert_eq!(counted.sum::<usize>(), needed.sum::<usize>());
        let racks = world
            .cluster
            .fleet
            .executors()
            .values()
            .map(|it| (&it.site, world.cluster.fleet.rack_load(&it.site)));
        assert_eq!(BTreeMap::from_iter(racks).values().sum::<usize>(), expected.len());
    }
}
