//! Store nodes on small file systems of their own, which really fill up.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use bytes::Bytes;
use driftwood_checkpoint::Generation;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Load, Role, Workload, wait, with_own_mounts};

use crate::rig::{NODES, OBJECTS, Rig, builder};

const DISK_MIB: u64 = 384;

/// Unmounts when dropped, so that the cluster's directory can be deleted.
struct SmallDisks<'a>(&'a Rig, &'a [&'a str]);

impl<'a> SmallDisks<'a> {
    fn mount(rig: &'a Rig, nodes: &'a [&'a str]) -> Result<Self> {
        rig.cluster.kill_all(nodes)?;
        for node in nodes {
            let mut mount = Command::new("mount");
            mount.args(["-t", "tmpfs", "none", "-o", &format!("size={DISK_MIB}m")]);
            ensure!(mount.arg(rig.cluster.node(node)?.dir).status()?.success());
        }
        wait::for_all(nodes, nodes.len(), |node| rig.cluster.restart(node))?;
        rig.await_green().map(|()| Self(rig, nodes))
    }
}

impl Drop for SmallDisks<'_> {
    fn drop(&mut self) {
        for node in self.1.iter().flat_map(|node| self.0.cluster.node(node)) {
            _ = Command::new("umount").arg("--lazy").arg(node.dir).status();
        }
    }
}

/// Leaves not a byte free on the node's disk, as another program might.
fn fill_with_a_foreign_file(rig: &Rig, node: &str) -> Result<PathBuf> {
    let path = rig.cluster.node(node)?.dir.join("foreign");
    let mut file = File::create(&path)?;
    let filled = io::copy(&mut io::repeat(1).take(DISK_MIB << 20), &mut file);
    ensure!(filled.is_err_and(|error| error.kind() == io::ErrorKind::StorageFull));
    Ok(path)
}

fn generations(rig: &Rig) -> Result<Vec<Generation>> {
    let sightings = rig.runtime.block_on(rig.store.generations())?;
    Ok(sightings.into_iter().map(|it| it.generation).collect())
}

#[test]
fn a_full_store_holds_checkpoints_up_says_so_loses_nothing_and_recovers_by_itself() -> Result<()> {
    with_own_mounts(|| {
        let rig = Rig::up(builder().set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500"), "")?;
        let (_disks, cluster) = (SmallDisks::mount(&rig, &NODES)?, &rig.cluster);
        let load = Load::start(cluster, Workload::light(2))?;
        let layers = || -> Result<_> {
            let json = cluster.cli(&["inspect", &load.program(0), "--json"])?;
            Ok(serde_json::from_str::<Inspection>(&json)?.history.latest.checkpoint.layers)
        };
        wait::until("a checkpoint", || Ok(!layers()?.is_empty()))?;

        let (filler, mut keys) = (Bytes::from(vec![1; 8 << 20]), Vec::new());
        wait::until("too few nodes to have room", || {
            keys.push(format!("test/filler/{}", keys.len()));
            let put = rig.store.put(&keys[keys.len() - 1], filler.clone());
            let read_only = || Ok(rig.problems()?.join(" ").matches("is read-only").count());
            rig.runtime.block_on(put).map(|()| false).or_else(|_| read_only().map(|it| it >= 2))
        })?;
        rig.await_problem("unable to reach the checkpoint store")?;
        let held_up = layers()?;
        load.wait_until_served()?;

        // They have left themselves room to start, and serve what they have.
        cluster.kill_all(&NODES)?;
        wait::for_all(&NODES, NODES.len(), |node| cluster.restart(node))?;
        let executors = cluster.names(Role::Executor)?;
        cluster.kill_all(&executors)?;
        executors.iter().try_for_each(|it| cluster.wipe(it).and_then(|()| cluster.restart(it)))?;
        load.wait_until_served()?;
        assert_eq!(layers()?, held_up);

        // Deleting is how room is made, so a new leader must not need any before it may delete.
        let controllers = cluster.names(Role::Controller)?;
        cluster.kill_all(&controllers)?;
        let by_the_old_leader = generations(&rig)?;
        assert!(!by_the_old_leader.is_empty());
        controllers.iter().try_for_each(|it| cluster.restart(it))?;
        wait::until("the new leader to delete what the old one wrote", || {
            Ok(generations(&rig)?.iter().all(|it| !by_the_old_leader.contains(it)))
        })?;

        // This one has no room to start until it has deleted what is no longer wanted.
        cluster.kill(NODES[0])?;
        let foreign = fill_with_a_foreign_file(&rig, NODES[0])?;
        rig.runtime.block_on(rig.store.delete_all(&keys))?;
        cluster.restart(NODES[0])?;
        wait::until("another checkpoint", || Ok(layers()? != held_up))?;
        fs::remove_file(foreign)?;
        rig.await_green()?;
        load.finish().map(drop)
    })
}

#[test]
fn a_read_only_node_that_restarts_has_its_copies_checked_and_not_made_again() -> Result<()> {
    with_own_mounts(|| {
        // Under TLS it must also have room to unpack a library.
        let rig = Rig::up(builder().insecure(false).executors(1).anchors(1), "")?;
        let (_disk, full) = (SmallDisks::mount(&rig, &NODES[..1])?, NODES[0]);
        rig.put_all(0)?;
        let foreign = fill_with_a_foreign_file(&rig, full)?;
        rig.await_problem("store-0 is read-only")?;
        let file = File::options().write(true).open(&foreign)?;
        file.set_len(file.metadata()?.len() - (100 << 20))?;

        rig.cluster.kill(full)?;
        rig.cluster.restart(full)?;
        rig.await_problem("store-0 is read-only")?;
        rig.await_no_backlog()?;
        assert_eq!(rig.copy_counts(&NODES)?, [2; OBJECTS]);
        drop(file);
        fs::remove_file(foreign)?;
        rig.await_green()
    })
}
