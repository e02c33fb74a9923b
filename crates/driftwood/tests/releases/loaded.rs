//! A busy cluster of the last release takes the step to this build.

use std::time::Instant;

use anyhow::Result;
use driftwood_lab::{Client, Cluster, Load, Range, Role, Workload, wait};
use driftwood_protocol::FormatLevel;

use crate::{DRIFTWOOD, RELEASES, assert_refused, await_green, binary_of, status};

const OLD: usize = RELEASES.len();
const NEW: usize = FormatLevel::CURRENT.0 as usize;

#[test]
#[ignore = "`make releases` runs it"]
fn resuming_users_lose_no_byte_in_the_step_and_the_two_releases_refuse_each_other() -> Result<()> {
    let cluster = Cluster::builder(binary_of(OLD)).replicated(true).insecure(true);
    let cluster = cluster.set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "1000").up()?;
    let (old, new) = (Client::clone(&cluster), cluster.with_binary(DRIFTWOOD.into()));
    let socket_life_ms = Some(Range(2_000, 20_000));
    let workload = Workload { socket_life_ms, model_resumes: true, ..Workload::light(16) };
    let load = Load::start(&cluster, workload)?;
    load.wait_until("a few turns", |counts| counts.turns >= 32)?;

    let anchors = cluster.names(Role::Anchor)?;
    anchors.iter().for_each(|anchor| load.expect_death_of(anchor, 10 * wait::TIMEOUT));
    try_strangers(&cluster, &load, &old, &new, OLD)?;

    load.without_quorum(|| {
        for anchor in &anchors {
            old.cli(&["drain", anchor, "--deadline", "5"])?;
        }
        for anchor in &anchors {
            cluster.terminate(anchor)?;
            old.undrain(anchor)?;
        }
        let stopped_at = Instant::now();
        old.cli(&["down"])?;
        new.cli(&["up", "--detach"])?;
        println!("it was stopped for {:?}", stopped_at.elapsed());
        Ok(())
    })?;
    load.wait_until_served()?;
    assert_eq!(new.cli(&["raise-format"])?, format!("the cluster is at format level {NEW}\n"));

    try_strangers(&cluster, &load, &new, &old, NEW)?;
    let counts = load.finish()?;
    println!("{counts:?}");
    assert_eq!(counts.reconnects, 0);
    Ok(())
}

/// Starts each kind of node from the `other` release, in a cluster that is at `level`.
fn try_strangers(
    cluster: &Cluster,
    load: &Load,
    own: &Client,
    other: &Client,
    level: usize,
) -> Result<()> {
    await_green(own)?;
    let before = status(own)?;
    let is_first = before["leader"] == "controller-0";
    let follower = if is_first { "controller-1" } else { "controller-0" };

    let anchor = cluster.node("anchor-0")?;
    assert_refused(other.cli(&["up", "--detach", "--replace", &anchor.name]), level);
    assert!(anchor.is_alive());
    for name in [follower, "executor-1", "anchor-1"] {
        cluster.terminate(name)?;
        let others = Vec::from_iter(cluster.nodes()?.into_iter().filter(|node| node.is_alive()));
        assert_refused(other.cli(&["up", "--detach", "--only", name]), level);
        own.cli(&["up", "--detach", "--only", name])?;
        await_green(own)?;
        assert!(others.iter().all(|node| node.is_alive()), "a node has exited beside {name}");
    }
    let (dir, after) = (tempfile::tempdir()?, status(own)?);
    std::fs::write(dir.path().join("key"), [7; 32])?;
    let place = format!("file://{}/backups", dir.path().display());
    let key = format!("--key-file={}/key", dir.path().display());
    assert_refused(other.cli(&["backup", "create", &place, &key]), level);
    assert_eq!(after["format"]["level"], level);
    assert_eq!((&after["leader"], &after["term"]), (&before["leader"], &before["term"]));
    load.wait_until_served()
}
