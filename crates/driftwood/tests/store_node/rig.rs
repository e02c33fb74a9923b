//! A replicated cluster, and a client of its store nodes.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use driftwood::cluster_file::{self, ClusterFile};
use driftwood_bookkeeper::{Backlog, NamedLedgers};
use driftwood_checkpoint::{Error, Store, store_nodes};
use driftwood_controller::view::StatusView;
use driftwood_encryption::Keys;
use driftwood_lab::{Cluster, ClusterBuilder, wait};
use tokio::runtime::Runtime;

pub const NODES: [&str; 3] = ["store-0", "store-1", "store-2"];
/// Enough that every pair of nodes is all but sure to share one.
pub const OBJECTS: usize = 40;

/// TLS doubles the CPU that nine JVMs take to start, so only the tests that it may affect have it.
pub fn builder() -> ClusterBuilder {
    Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).replicated(true).insecure(true)
}

pub struct Rig {
    pub cluster: Cluster,
    pub store: Store,
    pub runtime: Runtime,
    pub ledgers: NamedLedgers,
}

impl Rig {
    pub fn up(builder: ClusterBuilder, query: &str) -> Result<Self> {
        let cluster = builder.up()?;
        let file = ClusterFile::read(cluster.dir())?.context("no cluster.json")?;
        let servers = file.with_role(cluster_file::Role::Metadata).map(|node| node.address(0));
        let url = format!("bk://{}{query}", Vec::from_iter(servers).join(","));
        let tls = cluster.store_credentials()?;
        Ok(Self {
            cluster,
            ledgers: store_nodes(&url, tls.as_ref()).context("bad URL")?,
            store: Store::open(&url, tls.as_ref(), Keys::for_tests())?,
            runtime: Runtime::new()?,
        })
    }

    pub fn new() -> Result<Self> {
        Self::up(builder().executors(1).anchors(1), "")
    }

    pub fn address(&self, node: &str) -> Result<String> {
        let file = ClusterFile::read(self.cluster.dir())?.context("no cluster.json")?;
        let mut nodes = file.with_role(cluster_file::Role::Store);
        Ok(nodes.find(|it| it.name == node).context("no such store node")?.address(0))
    }

    /// Waits out an outage.
    pub fn put(&self, n: usize, version: u8) -> Result<()> {
        let put = || self.runtime.block_on(self.store.put(&key(n), contents(n, version)));
        wait::until("a write", || Ok(put().is_ok()))
    }

    pub fn put_all(&self, version: u8) -> Result<()> {
        (0..OBJECTS).try_for_each(|n| self.put(n, version))
    }

    pub fn get(&self, n: usize) -> Result<Bytes, Error> {
        self.runtime.block_on(self.store.get(&key(n)))
    }

    pub fn list(&self) -> Result<Vec<String>> {
        Ok(self.runtime.block_on(self.store.list("test/"))?)
    }

    /// Waits out an outage, but not a wrong answer.
    pub fn assert_all(&self, version: u8) -> Result<()> {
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

    pub fn problems(&self) -> Result<Vec<String>> {
        Ok(serde_json::from_str::<StatusView>(&self.cluster.cli(&["status", "--json"])?)?.problems)
    }

    pub fn await_green(&self) -> Result<()> {
        let green = wait::until("a green status", || Ok(self.problems()?.is_empty()));
        green.with_context(|| format!("{:?}", self.problems()))
    }

    pub fn await_problem(&self, text: &str) -> Result<()> {
        let named = wait::until(text, || Ok(self.problems()?.iter().any(|it| it.contains(text))));
        named.with_context(|| format!("{:?}", self.problems()))
    }

    pub fn await_no_backlog(&self) -> Result<()> {
        wait::until("every copy to be checked", || {
            let backlogs = self.runtime.block_on(self.ledgers.catalog().backlogs())?;
            Ok(backlogs.iter().all(|(_, backlog)| *backlog == Backlog::Copies(0)))
        })
    }

    pub fn replace_disk(&self, node: &str) -> Result<()> {
        self.cluster.kill(node)?;
        self.cluster.wipe(node)?;
        self.cluster.restart(node)
    }

    pub fn files_dir(&self, node: &str) -> Result<PathBuf> {
        Ok(self.cluster.node(node)?.dir.join("ledgers/current/files"))
    }

    /// Where `node` would have its copy of an object.
    pub fn file_of(&self, node: &str, key: &str) -> Result<PathBuf> {
        let ledger = wait::for_value("the index", wait::TIMEOUT, || {
            Ok(self.runtime.block_on(self.ledgers.open(key)).ok())
        })?;
        Ok(self.files_dir(node)?.join(ledger.context("no such object")?.id().to_string()))
    }

    /// One of the objects of [`put_all`](Self::put_all) that `node` has a copy of.
    pub fn key_on(&self, node: &str) -> Result<String> {
        let is_there = |key: &String| self.file_of(node, key).is_ok_and(|file| file.exists());
        (0..OBJECTS).map(key).find(is_there).context("the node has no object")
    }

    pub fn files(&self, node: &str) -> Result<Vec<PathBuf>> {
        let dir = self.files_dir(node)?;
        let files = fs::read_dir(dir)?.flatten().map(|file| file.path());
        Ok(files.filter(|file| !file.ends_with("disk-test")).collect())
    }

    /// For each ledger that any of `nodes` has a file of, how many of them do.
    pub fn copy_counts(&self, nodes: &[&str]) -> Result<Vec<usize>> {
        let mut counts = BTreeMap::new();
        for node in nodes {
            for file in self.files(node)? {
                *counts.entry(file.file_name().map(ToOwned::to_owned)).or_default() += 1;
            }
        }
        Ok(counts.into_values().collect())
    }
}

pub fn key(n: usize) -> String {
    format!("test/{n:02}/layer")
}

/// Every eighth object takes several entries.
pub fn contents(n: usize, version: u8) -> Bytes {
    let size = if n.is_multiple_of(8) { 5 << 20 } else { 1000 + n };
    (version..251).cycle().skip(n).take(size).collect()
}
