//! Executors and controllers killed, at the worst moments.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Load, Options, Role, Workload, wait};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Layer, ProgramId};

use crate::{cluster, inspect, write_heavy};

#[test]
fn streams_go_on_after_every_executor_is_killed_at_once_and_loses_its_disk() -> Result<()> {
    let cluster = cluster().executors(3).up()?;
    let load = Load::start(&cluster, Workload::light(6))?;
    let executors = cluster.names(Role::Executor)?;
    for _ in 0..3 {
        load.wait_until_served()?;
        cluster.kill_all(&executors)?;
        for executor in &executors {
            cluster.wipe(executor)?;
            cluster.restart(executor)?;
        }
    }
    load.wait_until_served()?;
    assert!(cluster.ps()?.iter().all(|program| program.epoch >= 4));
    load.finish().map(drop)
}

#[test]
fn a_strict_program_survives_its_executor() -> Result<()> {
    let cluster = cluster().up()?;
    let strict = Options { strict: true, ..Options::default() };
    let load = Load::start_with(&cluster, Workload::light(2), &strict)?;
    load.wait_until("a few turns", |counts| counts.turns >= 4)?;
    cluster.kill(&cluster.executor_of(&load.program(0))?)?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn a_program_survives_the_death_of_the_executor_that_is_replaying_it() -> Result<()> {
    let cluster = cluster().executors(3).up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let program = load.program(0);
    for point in [StopPoint::Assigned, StopPoint::Replayed].repeat(2) {
        let owner = cluster.executor_of(&program)?;
        let mut others = cluster.names(Role::Executor)?;
        others.retain(|name| *name != owner);
        let (successor, spare) = (&others[0], &others[1]);
        cluster.drain(spare)?;
        let turns = load.counts().turns;
        load.wait_until("a tail to replay", |counts| counts.turns > turns)?;
        let stop = cluster.stop_at(successor, point)?;
        cluster.kill(&owner)?;
        stop.wait()?;
        cluster.undrain(spare)?;
        cluster.kill(successor)?;
        load.wait_until_served()?;
        assert_eq!(cluster.executor_of(&program)?, *spare);
        cluster.restart(&owner)?;
        cluster.restart(successor)?;
    }
    load.finish().map(drop)
}

/// Twice kills the program's owner as it stores a layer. `spoil` is given the layer's file.
fn crash_while_storing(spoil: fn(&Path) -> Result<()>) -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, write_heavy())?;
    for _ in 0..2 {
        load.wait_until_served()?;
        let owner = cluster.executor_of(&load.program(0))?;
        let key = cluster.stop_at(&owner, StopPoint::LayerStored)?.wait()?;
        spoil(&cluster.dir().join("embedded/store").join(key))?;
        cluster.kill(&owner)?;
        load.wait_until_served()?;
        cluster.restart(&owner)?;
    }
    load.finish().map(drop)
}

#[test]
fn a_program_survives_a_crash_that_leaves_half_a_checkpoint_in_the_store() -> Result<()> {
    // The embedded store writes an object as `NAME#N`, and then renames it.
    crash_while_storing(|layer| {
        let file = File::options().write(true).open(layer)?;
        fs::rename(layer, format!("{}#1", layer.display()))?;
        Ok(file.set_len(file.metadata()?.len() / 2)?)
    })
}

#[test]
fn a_program_survives_a_crash_that_leaves_a_checkpoint_stored_and_unreported() -> Result<()> {
    crash_while_storing(|_| Ok(()))
}

#[test]
fn streams_go_on_without_a_controller_and_fail_over_once_it_is_back() -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, Workload::light(4))?;
    load.wait_until_served()?;
    let owner = cluster.executor_of(&load.program(0))?;
    cluster.kill("controller-0")?;
    let turns = load.counts().turns;
    load.wait_until("more turns", |counts| counts.turns >= turns + 24)?;
    cluster.kill(&owner)?;
    cluster.restart("controller-0")?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn a_program_whose_checkpoint_the_store_loses_writes_a_whole_new_one() -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let base = || -> Result<Option<Layer>> {
        let Inspection { history, .. } = inspect(&cluster, &load.program(0))?;
        Ok(history.latest.checkpoint.layers.first().copied())
    };
    let lost = wait::for_value("a checkpoint", wait::TIMEOUT, base)?;
    fs::remove_file(cluster.dir().join("embedded/store").join(lost.key(ProgramId(1))))?;
    wait::until("a checkpoint with another base", || Ok(base()? != Some(lost)))?;

    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    for executor in &executors {
        cluster.wipe(executor)?;
        cluster.restart(executor)?;
    }
    load.wait_until_served()?;
    load.finish().map(drop)
}
