//! Drafts, which only a program's holders have, and what happens when they are lost.

use anyhow::Result;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Cluster, Load, Workload, wait};

use crate::{cluster, inspect};

/// Waits until the program has so many ready standbys and has streamed since, and names its owner and those.
fn holders(cluster: &Cluster, load: &Load, standbys: usize) -> Result<Vec<String>> {
    let program = load.program(0);
    let ready = || -> Result<_> {
        let Inspection { standbys: all, ready_standbys, .. } = inspect(cluster, &program)?;
        Ok(Some(all).filter(|all| all.len() == standbys && *all == ready_standbys))
    };
    // An executor that has just come back may take a standby's place meanwhile.
    let ready = wait::for_value("standbys that stay", wait::TIMEOUT, || {
        let Some(before) = ready()? else { return Ok(None) };
        let events = load.counts().events;
        load.wait_until("some seconds of streaming", |counts| counts.events > events + 600)?;
        Ok(ready()?.filter(|after| *after == before))
    })?;
    Ok([vec![cluster.executor_of(&program)?], ready].concat())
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
        let owner = holders(&cluster, &load, 1)?.remove(0);
        from_drafts += u32::from(kill_and_recover(&cluster, &load, &[owner])? > 0);
        Ok(from_drafts == 3)
    })?;
    load.finish().map(drop)
}

#[test]
fn a_program_whose_drafts_die_with_all_its_holders_goes_on_from_the_store() -> Result<()> {
    let cluster = cluster().executors(4).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    for _ in 0..2 {
        assert_eq!(kill_and_recover(&cluster, &load, &holders(&cluster, &load, 2)?)?, 0);
    }
    load.finish().map(drop)
}

#[test]
fn the_second_standby_goes_on_from_its_drafts_when_the_owner_and_the_first_die_together()
-> Result<()> {
    let cluster = cluster().executors(4).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    // A checkpoint leaves no draft to start from. The first comes early, and the next only after minutes.
    holders(&cluster, &load, 2)?;
    let checkpoint = || inspect(&cluster, &load.program(0)).map(|it| it.history.latest.checkpoint);
    let holders = wait::for_value("streaming since the last checkpoint", wait::TIMEOUT, || {
        let before = checkpoint()?;
        // The second standby is sent its drafts only every few seconds.
        holders(&cluster, &load, 2)?;
        let holders = holders(&cluster, &load, 2)?;
        Ok((!before.layers.is_empty() && checkpoint()? == before).then_some(holders))
    })?;
    assert!(kill_and_recover(&cluster, &load, &holders[..2])? > 0);
    assert_eq!(cluster.executor_of(&load.program(0))?, holders[2]);
    load.finish().map(drop)
}
