//! Executors and controllers killed, at the worst moments that can be found from outside.

use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Cluster, Load, Options, Role, Workload, wait};
use driftwood_protocol::{Layer, ProgramId};

use crate::{cluster, inspect, listing, write_heavy};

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
    let mut caught_replaying = 0;
    wait::until("three executors to be caught replaying", || {
        let turns = load.counts().turns;
        load.wait_until("a tail to replay", |counts| counts.turns > turns)?;
        let owner = cluster.executor_of(&program)?;
        cluster.kill(&owner)?;
        let died = Instant::now();
        let new_owner = wait::for_value("a new owner", wait::TIMEOUT, || {
            Ok(cluster.program(&program)?.executor.filter(|new_owner| *new_owner != owner))
        })?;
        cluster.kill(&new_owner)?;
        caught_replaying += usize::from(load.served_since(died) == 0);
        load.wait_until_served()?;
        cluster.restart(&owner)?;
        cluster.restart(&new_owner)?;
        Ok(caught_replaying == 3)
    })?;
    load.finish().map(drop)
}

#[test]
fn a_program_survives_a_crash_that_leaves_half_a_checkpoint_in_the_store() -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, write_heavy())?;
    for _ in 0..2 {
        load.wait_until_served()?;
        let owner = cluster.executor_of(&load.program(0))?;
        let left_by_earlier_crashes = unfinished_objects(&cluster);
        let is_uploading = || {
            unfinished_objects(&cluster).iter().any(|new| !left_by_earlier_crashes.contains(new))
        };
        wait::until("the executor to be frozen during an upload", || {
            // An upload is over sooner than the next poll.
            let began = Instant::now();
            while !is_uploading() && began.elapsed() < Duration::from_secs(1) {
                std::thread::sleep(Duration::from_micros(200));
            }
            cluster.pause(&owner)?;
            Ok(is_uploading() || cluster.resume(&owner).map(|()| false)?)
        })?;
        cluster.kill(&owner)?;
        load.wait_until_served()?;
        cluster.restart(&owner)?;
    }
    load.finish().map(drop)
}

/// The embedded store writes an object as `NAME#N`, and then renames it.
fn unfinished_objects(cluster: &Cluster) -> Vec<String> {
    let programs = cluster.dir().join("embedded/store/programs");
    let objects = listing(&programs).into_iter().flat_map(|id| listing(&programs.join(id)));
    objects.filter(|name| name.contains('#')).collect()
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
    std::fs::remove_file(cluster.dir().join("embedded/store").join(lost.key(ProgramId(1))))?;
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
