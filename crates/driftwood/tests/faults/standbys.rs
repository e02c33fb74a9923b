//! Drafts, which only a program's owner and its standby have, and what happens when they are lost.

use anyhow::Result;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Cluster, Load, Workload, wait};

use crate::{cluster, inspect};

/// Waits until the program has a standby and has streamed since, and names that and its owner.
fn pair(cluster: &Cluster, load: &Load) -> Result<[String; 2]> {
    let program = load.program(0);
    let standby = || Ok(inspect(cluster, &program)?.standby);
    let standby = wait::for_value("a standby", wait::TIMEOUT, standby)?;
    let events = load.counts().events;
    load.wait_until("some seconds of streaming", |counts| counts.events > events + 600)?;
    Ok([cluster.executor_of(&program)?, standby])
}

/// Kills `victims`, and returns how many drafts the program then came back from.
fn kill_and_recover(cluster: &Cluster, load: &Load, victims: &[String]) -> Result<u64> {
    let epoch = cluster.program(&load.program(0))?.epoch;
    cluster.kill_all(victims)?;
    let recovery = wait::for_value("a new incarnation", wait::TIMEOUT, || {
        let Inspection { program, recovery, .. } = inspect(cluster, &load.program(0))?;
        Ok(recovery.filter(|_| program.epoch.0 > epoch))
    })?;
    victims.iter().try_for_each(|victim| cluster.restart(victim))?;
    Ok(recovery.drafts)
}

#[test]
fn a_standby_goes_on_from_drafts_time_after_time() -> Result<()> {
    let cluster = cluster().executors(2).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    // A kill that comes just after a checkpoint finds no draft to use.
    let mut from_drafts = 0;
    wait::until("three failovers that start from drafts", || {
        let [owner, _] = pair(&cluster, &load)?;
        from_drafts += u32::from(kill_and_recover(&cluster, &load, &[owner])? > 0);
        Ok(from_drafts == 3)
    })?;
    load.finish().map(drop)
}

#[test]
fn a_program_whose_drafts_die_with_its_owner_and_standby_goes_on_from_the_store() -> Result<()> {
    let cluster = cluster().executors(3).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    for _ in 0..2 {
        assert_eq!(kill_and_recover(&cluster, &load, &pair(&cluster, &load)?)?, 0);
    }
    load.finish().map(drop)
}
