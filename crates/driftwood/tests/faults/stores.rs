//! The replicated stores and the controllers, harmed under load.

use std::time::Instant;

use anyhow::{Context, Result};
use driftwood_controller::view::StatusView;
use driftwood_lab::{Cluster, ClusterBuilder, Load, Role, Workload, wait};

use crate::cluster;

fn loaded() -> Result<(Cluster, Load)> {
    load_on(cluster())
}

fn load_on(cluster: ClusterBuilder) -> Result<(Cluster, Load)> {
    let cluster = cluster.replicated(true).up()?;
    let load = Load::start(&cluster, Workload::light(3))?;
    load.wait_until_served()?;
    Ok((cluster, load))
}

fn leader(cluster: &Cluster) -> Result<String> {
    wait::for_value("a leader", wait::TIMEOUT, || {
        Ok(serde_json::from_str::<StatusView>(&cluster.cli(&["status", "--json"])?)?.leader)
    })
}

/// A failover needs the journal, the metadata and a controller, so it shows that all three work.
fn fail_over(cluster: &Cluster, load: &Load) -> Result<()> {
    let owner = cluster.executor_of(&load.program(0))?;
    cluster.kill(&owner)?;
    load.wait_until_served()?;
    cluster.restart(&owner)
}

mod as_shipped {
    use super::*;

    /// Only one node is harmed at a time, so whichever leads ZooKeeper has its turn.
    #[test]
    fn an_executor_fails_over_while_any_one_store_node_or_the_leader_is_paused_or_dead()
    -> Result<()> {
        let (cluster, load) = load_on(cluster().as_shipped())?;
        let mut nodes = vec![cluster.names(Role::Journal)?.remove(0), leader(&cluster)?];
        nodes.extend(cluster.names(Role::Metadata)?);
        for node in &nodes {
            cluster.pause(node)?;
            fail_over(&cluster, &load).with_context(|| format!("with {node} paused"))?;
            cluster.resume(node)?;
        }
        nodes[1] = leader(&cluster)?;
        for node in &nodes {
            cluster.kill(node)?;
            fail_over(&cluster, &load).with_context(|| format!("with {node} dead"))?;
            cluster.restart(node)?;
        }
        load.finish().map(drop)
    }

    #[test]
    fn with_two_bookies_dead_output_stops_and_nothing_resets_until_one_returns() -> Result<()> {
        let (cluster, load) = load_on(cluster().as_shipped())?;
        let dead = &cluster.names(Role::Journal)?[1..];
        cluster.kill_all(dead)?;
        let blocked = Instant::now();
        wait::until("the outage to be reported", || {
            Ok(cluster.cli(&["status"])?.contains("waiting for the journal"))
        })?;
        assert_eq!(load.served_since(blocked), 0, "output got out ahead of the journal");
        cluster.restart(&dead[0])?;
        load.wait_until_served()?;
        fail_over(&cluster, &load)?;
        assert_eq!(load.finish()?.reconnects, 0);
        Ok(())
    }
}

#[test]
fn programs_run_on_the_journal_alone_while_the_checkpoint_store_is_away() -> Result<()> {
    let (cluster, load) = loaded()?;
    let store = cluster.names(Role::Store)?;
    store.iter().try_for_each(|node| cluster.pause(node))?;
    load.wait_until_served()?;
    cluster.kill_all(&store)?;
    wait::until("the outage to be reported", || {
        Ok(cluster.cli(&["status"])?.contains("unable to reach the checkpoint store"))
    })?;
    load.wait_until_served()?;
    wait::for_all(&store, usize::MAX, |node| cluster.restart(node))?;
    fail_over(&cluster, &load)?;
    load.finish().map(drop)
}

#[test]
fn an_executor_that_dies_while_no_controller_leads_is_replaced_once_one_does() -> Result<()> {
    let (cluster, load) = loaded()?;
    let owner = cluster.executor_of(&load.program(0))?;
    let controllers = cluster.names(Role::Controller)?;
    cluster.kill_all(&controllers)?;
    load.wait_until_served()?;
    cluster.kill(&owner)?;
    cluster.restart(&controllers[1])?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn every_program_goes_on_after_all_nodes_but_the_anchors_are_killed_together() -> Result<()> {
    let (cluster, load) = loaded()?;
    let nodes = cluster.nodes()?.into_iter().filter(|node| node.role != Role::Anchor);
    let nodes: Vec<_> = nodes.map(|node| node.name).collect();
    cluster.kill_all(&nodes)?;
    wait::for_all(&nodes, usize::MAX, |node| cluster.restart(node))?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

/// For a while only nodes 0 and 1 take writes. Then node 0 forgets them, and node 2, which never
/// had them, is back: together they are a majority that knows nothing of what users have seen.
fn forget_beside_a_laggard(role: Role, is_emptied: bool) -> Result<()> {
    let (cluster, load) = loaded()?;
    let [forgetful, up_to_date, laggard] = &cluster.names(role)?[..] else { panic!("three nodes") };
    cluster.pause(forgetful)?;
    let old_disk = cluster.snapshot(forgetful)?;
    cluster.resume(forgetful)?;
    cluster.kill(laggard)?;
    fail_over(&cluster, &load)?;
    let before = cluster.program(&load.program(0))?;

    load.without_quorum(|| {
        cluster.pause(up_to_date)?;
        cluster.kill_all(&[forgetful, before.executor.as_ref().context("no owner")?])?;
        if is_emptied { cluster.wipe(forgetful) } else { cluster.restore(forgetful, &old_disk) }?;
        let returning = [forgetful, laggard];
        std::thread::scope(|scope| {
            // `up` may wait for them to serve, which they may refuse to do without the third.
            let up = scope.spawn(|| wait::for_all(&returning, 2, |node| cluster.restart(node)));
            let pongs = load.counts().pongs;
            load.wait_until("time to go wrong", |counts| counts.pongs > pongs + 3)?;
            cluster.resume(up_to_date)?;
            up.join().expect("no panic").map(drop)
        })
    })?;
    load.wait_until_served()?;
    assert!(cluster.program(&load.program(0))?.epoch > before.epoch);
    load.finish().map(drop)
}

#[test]
fn a_bookie_with_an_old_disk_and_one_that_lags_lose_nothing() -> Result<()> {
    forget_beside_a_laggard(Role::Journal, false)
}

#[test]
fn a_bookie_with_an_empty_disk_and_one_that_lags_lose_nothing() -> Result<()> {
    forget_beside_a_laggard(Role::Journal, true)
}

#[test]
fn a_metadata_node_with_an_old_disk_and_one_that_lags_lose_nothing() -> Result<()> {
    forget_beside_a_laggard(Role::Metadata, false)
}

#[test]
fn a_metadata_node_with_an_empty_disk_and_one_that_lags_lose_nothing() -> Result<()> {
    forget_beside_a_laggard(Role::Metadata, true)
}
