//! Programs that are awake, but whose memory is mostly on their executor's disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use driftwood_lab::{Cluster, ClusterBuilder, Load, Range, Workload, tree, wait};

use crate::{cluster, write_heavy};

const HEAP_MB: u32 = 64;

fn worker(cluster: &Cluster, load: &Load) -> Result<Option<i32>> {
    let executor = cluster.node(&cluster.executor_of(&load.program(0))?)?;
    Ok(tree::children(executor.pid).into_iter().flat_map(tree::children).next())
}

/// A cluster, and one harness whose heap has mostly left memory.
fn evicted(cluster: ClusterBuilder) -> Result<(Cluster, Load)> {
    let cluster = cluster.set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500").executors(2).up()?;
    let heap_mb = Range(HEAP_MB, HEAP_MB);
    let load = Load::start(&cluster, Workload { heap_mb, ..Workload::light(1) })?;
    wait::until("its heap to leave memory", || {
        let Some(worker) = worker(&cluster, &load)? else { return Ok(false) };
        let status = fs::read_to_string(format!("/proc/{worker}/status"))?;
        let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        Ok(kib.context("Linux reports it")?.trim().parse::<u32>()? >> 10 < HEAP_MB / 2)
    })?;
    Ok((cluster, load))
}

mod as_shipped {
    use super::*;

    #[test]
    fn a_heap_that_has_left_memory_is_whole_when_it_is_read() -> Result<()> {
        let (cluster, load) = evicted(cluster().as_shipped())?;
        let events = load.counts().events;
        load.wait_until("more turns", |counts| counts.events > events + 600)?;
        assert_eq!(cluster.program(&load.program(0))?.epoch, 1);
        load.finish().map(drop)
    }
}

#[test]
fn a_program_whose_cold_pages_are_corrupted_on_disk_goes_on_from_another_copy() -> Result<()> {
    let (cluster, load) = evicted(cluster())?;
    let program = load.program(0);
    let cache = cluster.node(&cluster.executor_of(&program)?)?.dir.join("cache");
    for layer in fs::read_dir(cache)?.flatten() {
        if layer.file_name().to_string_lossy().starts_with("programs") {
            // It may have been replaced meanwhile.
            _ = fs::File::options().write(true).open(layer.path()).and_then(|it| it.set_len(0));
        }
    }
    load.finish()?;
    assert!(cluster.program(&program)?.epoch > 1, "it never needed those files");
    Ok(())
}

/// Otherwise the disk would hold them for as long as the program stayed awake.
#[test]
fn a_restored_worker_lets_go_of_layers_that_have_been_merged_away() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        return driftwood_lab::skip("only root may list a worker's files");
    }
    let cluster = cluster().executors(2).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500").up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let open_layers = || -> Result<BTreeSet<PathBuf>> {
        let Some(worker) = worker(&cluster, &load)? else { return Ok(BTreeSet::new()) };
        let files = fs::read_dir(format!("/proc/{worker}/fd"))?.flatten();
        let paths = files.filter_map(|file| fs::read_link(file.path()).ok());
        let names = paths.map(|path| path.to_string_lossy().replace(" (deleted)", ""));
        Ok(names.filter(|name| name.contains("/cache/programs")).map(PathBuf::from).collect())
    };
    let program = load.program(0);
    wait::until("a checkpoint", || {
        Ok(!crate::inspect(&cluster, &program)?.history.latest.checkpoint.layers.is_empty())
    })?;
    let owner = cluster.executor_of(&program)?;
    cluster.kill_all(std::slice::from_ref(&owner))?;
    wait::until("a failover", || {
        Ok(cluster.program(&program)?.executor.is_some_and(|it| it != owner))
    })?;
    let first = wait::for_value("it to load from files", wait::TIMEOUT, || {
        Ok(Some(open_layers()?).filter(|layers| !layers.is_empty()))
    })?;
    wait::until("it to close them", || Ok(open_layers()?.is_disjoint(&first)))?;
    load.finish().map(drop)
}
