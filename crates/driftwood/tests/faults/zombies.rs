//! An executor that is frozen mid-stream, and woken once its programs live elsewhere.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::Result;
use driftwood_lab::{Cluster, Load, Workload, wait};
use rustix::process::Signal;

use crate::{cluster, listing, signal, write_heavy};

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

#[test]
fn an_executor_that_runs_for_a_fifth_of_the_time_is_sealed_while_it_still_serves() -> Result<()> {
    // No silence is this long, on however busy a machine.
    let cluster = cluster().executors(3).set("DRIFTWOOD_EVICT_AFTER_MS", "3000").up()?;
    let load = Load::start(&cluster, Workload::light(3))?;
    load.wait_until_served()?;
    let slow = cluster.executor_of(&load.program(0))?;
    let (pid, is_over) = (cluster.node(&slow)?.pid, AtomicBool::new(false));
    scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                for (kind, ms) in [(Signal::STOP, 80), (Signal::CONT, 20)] {
                    signal(pid, kind).expect("it stays alive");
                    sleep(Duration::from_millis(ms));
                }
            }
        });
        let moved = wait::until("a failover", || {
            Ok(cluster.program(&load.program(0))?.executor.is_some_and(|it| it != slow))
        });
        is_over.store(true, Relaxed);
        moved
    })?;
    assert!(cluster.cli(&["events"])?.contains("too little CPU time"));
    wake(&cluster, &load, &slow)?;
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
