//! An executor that is frozen mid-stream, and woken once its programs live elsewhere.

use std::collections::BTreeSet;

use anyhow::Result;
use driftwood_lab::{Cluster, Load, Workload, wait};

use crate::{cluster, listing, write_heavy};

#[test]
fn no_output_escapes_a_zombie_woken_after_its_programs_moved() -> Result<()> {
    let cluster = cluster().as_shipped().up()?;
    let load = Load::start(&cluster, Workload::light(4))?;
    for _ in 0..2 {
        let zombie = freeze_owner(&cluster, &load)?;
        wake(&cluster, &load, &zombie)?;
    }
    load.finish().map(drop)
}

#[test]
fn no_output_escapes_a_zombie_woken_after_its_log_was_deleted() -> Result<()> {
    let cluster = cluster().as_shipped().up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let logs = logs_with_ledgers(&cluster);
    assert_eq!(logs.len(), 2, "each executor has one log");
    let zombie = freeze_owner(&cluster, &load)?;
    load.wait_until("the zombie's log to be deleted", |_| {
        !logs.is_subset(&logs_with_ledgers(&cluster))
    })?;
    wake(&cluster, &load, &zombie)?;
    load.finish().map(drop)
}

/// Returns the first program's executor, once that program is being served from another.
fn freeze_owner(cluster: &Cluster, load: &Load) -> Result<String> {
    load.wait_until_served()?;
    let zombie = cluster.executor_of(&load.program(0))?;
    cluster.pause(&zombie)?;
    load.wait_until_served()?;
    assert_ne!(cluster.executor_of(&load.program(0))?, zombie);
    Ok(zombie)
}

/// Taking a program again shows that the zombie has run for long enough to do its worst.
fn wake(cluster: &Cluster, load: &Load, zombie: &str) -> Result<()> {
    cluster.resume(zombie)?;
    wait::until("the zombie to join again", || {
        load.check()?;
        Ok(cluster.migrate(&load.program(0), Some(zombie)).is_ok())
    })?;
    load.wait_until_served()
}

/// The embedded journal keeps each ledger in a directory named `LOG-INDEX`.
fn logs_with_ledgers(cluster: &Cluster) -> BTreeSet<String> {
    let ledgers = listing(&cluster.dir().join("embedded/journal"));
    ledgers.iter().filter_map(|name| Some(name.split_once('-')?.0.to_owned())).collect()
}
