//! Files that the index does not mention, and has no tombstone for.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use driftwood_bookkeeper::{Garbage, LedgerId};
use driftwood_lab::wait;

use crate::rig::{NODES, OBJECTS, Rig, builder, key};

/// Gives each node the file of a ledger that the index has lost.
fn make_orphans(rig: &Rig) -> Result<Vec<PathBuf>> {
    let make = |node: &&str| {
        let file = rig.cluster.node(node)?.dir.join("ledgers/current/files/1234567890123");
        Ok(fs::write(&file, "a program's only checkpoint").map(|()| file)?)
    };
    NODES.iter().map(make).collect()
}

#[test]
fn a_collection_takes_what_was_deleted_and_leaves_what_is_merely_not_mentioned() -> Result<()> {
    let rig = Rig::new()?;
    let orphans = make_orphans(&rig)?;
    rig.put_all(0)?;
    let stored = NODES.iter().map(|node| Ok(rig.files(node)?.len())).collect::<Result<Vec<_>>>()?;
    let keys = Vec::from_iter((0..OBJECTS).map(key));
    wait::until("the deletion", || Ok(rig.runtime.block_on(rig.store.delete_all(&keys)).is_ok()))?;
    for (node, stored) in NODES.iter().zip(stored).filter(|(_, stored)| *stored > 2) {
        wait::until("a collection", || Ok(rig.files(node)?.len() < stored - 1))?;
    }
    assert!(orphans.iter().all(|file| file.exists()));
    Ok(())
}

#[test]
fn orphans_go_after_their_grace() -> Result<()> {
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_ORPHAN_GRACE_MS", "0");
    let rig = Rig::up(builder, "")?;
    rig.put_all(0)?;
    let orphans = make_orphans(&rig)?;
    wait::until("a collection", || Ok(!orphans.iter().any(|file| file.exists())))?;
    rig.assert_all(0)
}

#[test]
fn metadata_nodes_of_another_cluster_have_no_file_deleted() -> Result<()> {
    let rig = Rig::new()?;
    let (catalog, on_disk) = (rig.ledgers.catalog(), [LedgerId::new(1_234_567_890_123)]);
    let find = |cluster: &str| {
        rig.runtime.block_on(Garbage::new(Duration::ZERO).find(catalog, cluster, &on_disk))
    };
    rig.put(0, 0)?;
    let name = || Ok(rig.runtime.block_on(catalog.initialise("unused")).ok());
    let own = wait::for_value("the cluster's name", wait::TIMEOUT, name)?;
    assert_eq!(wait::for_value("a listing", wait::TIMEOUT, || Ok(find(&own).ok()))?, on_disk);
    wait::until("a refusal", || {
        let error = find("another").expect_err("another cluster's index was believed");
        Ok(error.to_string().contains("another cluster's"))
    })
}
