//! Long sleepers, forks and families in a storm, seen by a follower that lags, and so reads records that are
//! newer than others that they refer to.

use std::ops::Range;

use driftwood_protocol::control::{
    AnchorReport, Binding, ChildAction, ChildRequest, Secret, Status,
};
use driftwood_protocol::long_sleep::Resting;
use driftwood_protocol::{ModuleHash, Offset, Term};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::chaos::{NODES, calm, disturb_node, disturb_program};
use super::following::{Following, derived};
use super::world::*;
use crate::cluster::{Command, Input, Job, TICK};
use crate::records::App;
use crate::view::{Fork, Upgrade};

const TERM: Term = Term(1_000);

fn deployment(rng: &mut StdRng) -> Command {
    let manifest = format!(
        "name = 'chat'\nmodule = 'm'\nmemory = '{}GiB'\negress = [{{ to = 'http://chat.app.driftwood' }}, \
         {{ to = 'https://tool', headers.Key = '${{secret.KEY}}' }}]",
        rng.random_range(1..3)
    );
    let module = ModuleHash(rng.random_range(0..2).to_string());
    Command::Deploy(App { manifest: manifest.parse().unwrap(), module })
}

fn put_away(world: &mut World, name: &str, rng: &mut StdRng) -> Option<()> {
    let owner = world.cluster.inspect(name).ok()?.program.executor?;
    let at = world.nodes.get(&owner).filter(|it| it.session.is_some())?.vitals.durable;
    let incarnation = world.incarnation(name);
    world.checkpoint(name, &[world.now.as_secs()]);
    let timer_ns = rng.random_bool(0.3).then(|| rng.random_range(0..5_000_000_000));
    let resting =
        Resting { chunks: 1, uptime_ns: 0, timer_ns, alarm_ms: None, console_end: Offset(1) };
    let report = world.node(&owner).conclude(incarnation, Status::PutAway(at, resting)).pop()?;
    world.report(&owner, report);
    Some(())
}

fn use_program(world: &mut World, step: u64, rng: &mut StdRng) -> Option<()> {
    let name = world.cluster.fleet.names().keys().choose(rng)?.clone();
    let (spec, other) =
        (world.cluster.fleet.named(&name)?.spec.clone(), format!("p{}", rng.random_range(0..8)));
    let child = |action| {
        let (app, name, key) = ("chat".into(), "k".into(), format!("{}-{step}", spec.uid));
        AnchorReport::Child(ChildRequest { id: step, parent: spec.id, app, name, key, action })
    };
    let session = world.nodes.get("a0").and_then(|it| it.session);
    match rng.random_range(0..20) {
        0 => world.input(Input::AnchorReport(session?, child(ChildAction::Remove))),
        1 | 2 => world
            .input(Input::AnchorReport(session?, child(ChildAction::Start(Default::default())))),
        3 => _ = world.ask(Command::Fork(name, Fork { name: other, ..Fork::default() })),
        4 => _ = world.ask(Command::Upgrade(name, Upgrade::default())),
        5 => _ = world.ask(deployment(rng)),
        6 => {
            _ = world.ask(Command::SetProgramSecret(
                name,
                "KEY".into(),
                Secret(step.to_string()),
                Binding::default(),
            ))
        }
        7 | 8 => {
            for command in [Command::Stop(name.clone()), Command::Remove(name), start(&other)] {
                world.ask(command);
            }
        }
        9..13 => disturb_program(world, name, rng),
        _ => put_away(world, &name, rng)?,
    }
    Some(())
}

/// Reads, as they are now, the records that those commits changed.
fn read(following: &mut Following, commits: Range<usize>, world: &World) {
    let paths = world.commits[commits].iter().flatten().map(|it| &it.path);
    following.read(paths, &world.metadata, world.now);
}

fn lead(following: Following, world: &World) -> Vec<String> {
    derived(&mut following.follower.take_over(TERM, Vec::new(), world.now))
}

#[test]
fn a_follower_that_lags_ends_as_one_that_reads_afresh_and_no_long_sleeper_is_stranded() {
    let mut long_sleepers = 0;
    for seed in 0..150 {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(5, 3);
        world.command(deployment(rng)).unwrap();
        (0..8).for_each(|index| _ = world.start(&format!("p{index}")).unwrap());
        let (mut laggard, mut position) = (world.follow(TERM), world.commits.len());
        for step in 1..=300 {
            match rng.random_range(0..40) {
                0 => world.elect(),
                1..4 => world.is_metadata_down = rng.random_bool(0.2),
                4..12 => world.pass(TICK * rng.random_range(1..20)),
                12..18 => disturb_node(&mut world, NODES[rng.random_range(0..NODES.len())], rng),
                _ => _ = use_program(&mut world, step, rng),
            }
            let (is_last, end) = (step % 60 == 0, world.commits.len());
            if is_last || rng.random_bool(0.1) {
                let next = if is_last { end } else { rng.random_range(position..=end) };
                read(&mut laggard, std::mem::replace(&mut position, next)..next, &world);
            }
            if is_last {
                let late = std::mem::replace(&mut laggard, world.follow(TERM));
                let (late, fresh) = (lead(late, &world), lead(world.follow(TERM), &world));
                late.iter().zip(&fresh).for_each(|(late, fresh)| assert_eq!(late, fresh));
            }
        }
        calm(&mut world);
        world.cluster.fleet.check_indexes();
        let fleet = &world.cluster.fleet;
        for program in fleet.each(fleet.names().values()) {
            assert!(program.is_settled() || program.has_ended(), "{:?}", program.record);
            assert!(!world.jobs.contains(&Job::Purge(program.id())));
            assert!(
                !program.needs_module()
                    || world.cluster.apps.modules().contains_key(&program.spec.module)
            );
        }
        assert_eq!((fleet.timers().next(), world.cluster.families.doomed()), (None, Vec::new()));
        long_sleepers += fleet.packed_count();
    }
    assert!(long_sleepers > 0);
}
