//! What SECURITY.md claims, tried on real processes.

mod anchors_key;
mod bindings;
mod builds;
mod code;
mod connection_floods;
mod egress;
mod encryption;
mod forwarder;
mod joining;
mod keys;
mod listening;
mod neighbours;
mod records;
mod renewals;
mod search;
mod secrets;
mod terminal;
mod tls;
mod users;

use anyhow::{Context, Result};
use driftwood::cluster_file::ClusterFile;
use driftwood_lab::{Cluster, ClusterBuilder};

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");

fn cluster() -> ClusterBuilder {
    Cluster::builder(DRIFTWOOD).anchors(1)
}

fn file_of(cluster: &Cluster) -> Result<ClusterFile> {
    ClusterFile::read(cluster.dir())?.context("there is no cluster.json")
}

/// Starts every node again, with more in its environment.
fn restart_with(cluster: &Cluster, env: &[(&str, &str)]) -> Result<()> {
    cluster.cli(&["down"])?;
    let status = cluster.command().args(["up", "--detach"]).envs(env.iter().copied()).status()?;
    anyhow::ensure!(status.success(), "`up` failed");
    Ok(())
}
