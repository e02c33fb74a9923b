//! Real store nodes, with their disks lost, rolled back and corrupted.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use driftwood::cluster_file::{self, ClusterFile};
use driftwood_checkpoint::{Error, Store, contract};
use driftwood_controller::view::StatusView;
use driftwood_encryption::Keys;
use driftwood_lab::{Cluster, ClusterBuilder, Load, Range, Workload, corrupt, wait};
use tokio::runtime::Runtime;

const NODES: [&str; 3] = ["store-0", "store-1", "store-2"];
/// Enough that every pair of nodes is all but sure to share one.
const OBJECTS: usize = 40;

fn builder() -> ClusterBuilder {
    Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).replicated(true)
}

struct Rig {
    cluster: Cluster,
    store: Store,
    runtime: Runtime,
}

impl Rig {
    fn up(builder: ClusterBuilder, query: &str) -> Result<Self> {
        let cluster = builder.up()?;
        let file = ClusterFile::read(cluster.dir())?.context("no cluster.json")?;
        let servers = file.with_role(cluster_file::Role::Metadata).map(|node| node.address(0));
        let url = format!("bk://{}{query}", Vec::from_iter(servers).join(","));
        Ok(Self {
            cluster,
            store: Store::open(&url, None, Keys::for_tests())?,
            runtime: Runtime::new()?,
        })
    }

    fn new() -> Result<Self> {
        Self::up(builder().executors(1).anchors(1), "")
    }

    fn put_all(&self, version: u8) -> Result<()> {
        (0..OBJECTS).try_for_each(|n| {
            let put = || self.runtime.block_on(self.store.put(&key(n), contents(n, version)));
            wait::until("a write", || Ok(put().is_ok()))
        })
    }

    fn get(&self, n: usize) -> Result<Bytes, Error> {
        self.runtime.block_on(self.store.get(&key(n)))
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(self.runtime.block_on(self.store.list("test/"))?)
    }

    /// Waits out an outage, but not a wrong answer.
    fn assert_all(&self, version: u8) -> Result<()> {
        for n in 0..OBJECTS {
            wait::until("a read", || match self.get(n) {
                Err(Error::Unavailable(_)) => Ok(false),
                answer => {
                    assert!(answer.is_ok_and(|it| it == contents(n, version)), "object {n}");
                    Ok(true)
                }
            })?;
        }
        Ok(())
    }

    fn problems(&self) -> Result<Vec<String>> {
        Ok(serde_json::from_str::<StatusView>(&self.cluster.cli(&["status", "--json"])?)?.problems)
    }

    fn await_green(&self) -> Result<()> {
        let green = wait::until("a green status", || Ok(self.problems()?.is_empty()));
        green.with_context(|| format!("{:?}", self.problems()))
    }

    fn replace_disk(&self, node: &str) -> Result<()> {
        self.cluster.kill(node)?;
        self.cluster.wipe(node)?;
        self.cluster.restart(node)
    }

    fn files(&self, node: &str) -> Result<Vec<PathBuf>> {
        let dir = self.cluster.node(node)?.dir.join("ledgers/current/files");
        Ok(fs::read_dir(dir)?.flatten().map(|file| file.path()).collect())
    }

    /// For each ledger that any of `nodes` has a file of, how many of them do.
    fn copy_counts(&self, nodes: &[&str]) -> Result<Vec<usize>> {
        let mut counts = BTreeMap::new();
        for node in nodes {
            for file in self.files(node)? {
                *counts.entry(file.file_name().map(ToOwned::to_owned)).or_default() += 1;
            }
        }
        Ok(counts.into_values().collect())
    }
}

fn key(n: usize) -> String {
    format!("test/{n:02}/layer")
}

/// Every eighth object takes several entries.
fn contents(n: usize, version: u8) -> Bytes {
    let size = if n.is_multiple_of(8) { 5 << 20 } else { 1000 + n };
    (version..251).cycle().skip(n).take(size).collect()
}

#[test]
fn store_nodes_keep_the_contract_and_free_the_space_of_what_is_replaced_or_deleted() -> Result<()> {
    let rig = Rig::new()?;
    rig.runtime.block_on(contract::check(&rig.store));
    rig.put_all(0)?;
    wait::until("only those to be left", || Ok(rig.copy_counts(&NODES)? == [2; OBJECTS]))?;
    rig.assert_all(0)
}

#[test]
fn the_number_of_copies_is_a_setting_and_no_write_counts_with_fewer() -> Result<()> {
    let rig = Rig::up(builder().executors(1).anchors(1), "?copies=3")?;
    rig.put_all(0)?;
    assert_eq!(rig.copy_counts(&NODES)?, [3; OBJECTS]);
    rig.cluster.kill(NODES[0])?;
    let refused = rig.runtime.block_on(rig.store.put(&key(0), contents(0, 1)));
    assert!(matches!(refused, Err(Error::Unavailable(_))), "{refused:?}");
    rig.cluster.kill(NODES[1])?;
    rig.assert_all(0)?;

    // The node that is left took its copy of the write that failed.
    wait::until("that to be collected", || Ok(rig.files(NODES[2])?.len() == OBJECTS))
}

#[test]
fn a_node_with_an_old_disk_gives_neither_old_bytes_nor_not_found_and_then_catches_up() -> Result<()>
{
    let rig = Rig::new()?;
    let ([forgetful, others @ ..], cluster) = (NODES, &rig.cluster);
    rig.put_all(0)?;
    cluster.pause(forgetful)?;
    let old_disk = cluster.snapshot(forgetful)?;
    cluster.resume(forgetful)?;
    rig.put_all(1)?;
    cluster.kill_all(&NODES)?;
    cluster.restore(forgetful, &old_disk)?;
    cluster.restart(forgetful)?;

    for n in 0..OBJECTS {
        assert!(matches!(rig.get(n), Err(Error::Unavailable(_))), "object {n}");
    }
    assert_eq!(rig.list()?.len(), OBJECTS);
    wait::until("its progress to be shown", || {
        Ok(rig.problems()?.iter().any(|it| it.starts_with("store-0 is catching up")))
    })?;

    others.iter().try_for_each(|node| cluster.restart(node))?;
    rig.await_green()?;
    cluster.kill(others[0])?;
    rig.assert_all(1)
}

#[test]
fn writes_go_on_without_a_paused_node_and_its_copies_are_made_again_on_the_others() -> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    rig.cluster.pause(NODES[0])?;
    rig.assert_all(0)?;
    wait::until("the copies to be made", || Ok(rig.copy_counts(&NODES[1..])? == [2; OBJECTS]))?;
    rig.cluster.resume(NODES[0])?;
    rig.await_green()?;

    rig.cluster.pause(NODES[1])?;
    rig.put_all(1)?;
    rig.cluster.kill_all(&NODES[1..])?;
    rig.assert_all(1)
}

#[test]
fn a_running_node_replaces_copies_that_are_corrupt_or_gone() -> Result<()> {
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_STORE_SCRUB_PAUSE_MS", "200");
    let rig = Rig::up(builder, "")?;
    rig.put_all(0)?;
    let mut sound = Vec::new();
    for (index, file) in rig.files(NODES[0])?.into_iter().enumerate() {
        // All but the last bytes of a full slot are an entry's.
        sound.push((fs::read(&file)?.into_iter().take(2 << 20).collect::<Vec<_>>(), file.clone()));
        if index % 2 == 0 { fs::remove_file(file)? } else { corrupt(&file).map(drop)? }
    }
    rig.assert_all(0)?;
    wait::until("every file to be as it was", || {
        Ok(sound.iter().all(|(bytes, file)| fs::read(file).is_ok_and(|it| it.starts_with(bytes))))
    })
}

#[test]
fn an_object_with_no_copy_left_is_not_found_or_listed_until_a_disk_that_has_it_returns()
-> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    rig.cluster.kill_all(&NODES[..2])?;
    let disk = rig.cluster.snapshot(NODES[0])?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.wipe(node))?;
    NODES[..2].iter().try_for_each(|node| rig.cluster.restart(node))?;
    rig.await_green()?;
    let listed = rig.list()?;
    let lost: Vec<_> = (0..OBJECTS).filter(|&n| !listed.contains(&key(n))).collect();
    assert!(!lost.is_empty() && !listed.is_empty());
    for n in 0..OBJECTS {
        assert_eq!(rig.get(n).err(), lost.contains(&n).then(|| Error::NotFound(key(n))));
    }
    // This is what the audit does, if an executor has the object.
    rig.runtime.block_on(rig.store.put(&key(lost[0]), contents(lost[0], 0)))?;
    assert_eq!(rig.list()?.len(), listed.len() + 1);

    rig.cluster.kill(NODES[0])?;
    rig.cluster.restore(NODES[0], &disk)?;
    rig.cluster.restart(NODES[0])?;
    rig.await_green()?;
    assert_eq!(rig.list()?.len(), OBJECTS);
    rig.assert_all(0)
}

#[test]
fn whoever_waits_for_a_green_status_can_empty_every_store_nodes_disk_in_turn_under_sleepers()
-> Result<()> {
    let rig = Rig::up(builder().set("DRIFTWOOD_SLEEP_AFTER_MS", "2000"), "")?;
    let silent = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(3) };
    let load = Load::start(&rig.cluster, silent)?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(rig.cluster.program(&name)?.state == "sleeping"))?;
    }
    rig.put_all(0)?;
    for node in NODES {
        rig.replace_disk(node)?;
        rig.await_green()?;
    }
    rig.assert_all(0)?;

    let executors = ["executor-0", "executor-1"];
    rig.cluster.kill_all(&executors)?;
    executors.iter().try_for_each(|node| rig.cluster.wipe(node))?;
    executors.iter().try_for_each(|node| rig.cluster.restart(node))?;
    load.finish().map(drop)
}
