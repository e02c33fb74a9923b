//! Clusters of earlier releases' own binaries, which this build takes over. `make releases` builds those.

mod killed;
mod loaded;
mod past;

use std::path::PathBuf;

use anyhow::Result;
use driftwood_lab::{Client, Cluster, guest, wait};
use serde_json::Value;

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");

/// The commit that wrote each format level, from level 1 on.
const RELEASES: [&str; 4] = ["a806958", "74d2ac04", "b7b7bdf6", "0144717e"];

fn binary_of(level: usize) -> PathBuf {
    guest::repository().join(".deps/released").join(RELEASES[level - 1]).join("driftwood")
}

fn status(client: &Client) -> Result<Value> {
    Ok(serde_json::from_str(&client.cli(&["status", "--json"])?)?)
}

fn await_green(client: &Client) -> Result<()> {
    let mut last = Value::Null;
    let waited = wait::until("a healthy cluster", || {
        last = status(client)?["problems"].take();
        Ok(last.as_array().is_some_and(Vec::is_empty))
    });
    waited.map_err(|error| error.context(last.to_string()))
}

fn kill_everything(cluster: &Cluster) -> Result<()> {
    let alive = cluster.nodes()?.into_iter().filter(|node| node.is_alive());
    cluster.kill_all(&Vec::from_iter(alive.map(|node| node.name)))
}

fn assert_refused(outcome: Result<String>, level: usize) {
    let refusal = outcome.expect_err("it was not refused").to_string();
    assert!(refusal.contains(&format!("format level {level}")), "{refusal}");
}
