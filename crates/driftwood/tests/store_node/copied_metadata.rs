//! Copies of the metadata nodes' disks, which hold the store's index too.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use driftwood_bookkeeper::{Garbage, LedgerId};
use driftwood_lab::{Loopback, wait};
use tempfile::TempDir;

use crate::rig::{NODES, Rig, builder};

const METADATA: [&str; 3] = ["metadata-0", "metadata-1", "metadata-2"];
const NEWER: LedgerId = LedgerId::new(1_234_567_890_123);

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn await_count(rig: &Rig, node: &str) -> Result<()> {
    let file = rig.cluster.node(node)?.dir.join("ledgers/count");
    let before = fs::read(&file).ok();
    wait::until("another count", || Ok(fs::read(&file).ok() != before))
}

fn copy_disks(rig: &Rig) -> Result<Vec<TempDir>> {
    METADATA.iter().map(|node| rig.cluster.snapshot(node)).collect()
}

/// A generation is put only after the one before has been confirmed.
fn await_confirmed_generation(rig: &Rig) -> Result<()> {
    wait::until("a confirmed generation", || {
        let listed = rig.runtime.block_on(rig.store.generations());
        Ok(listed.is_ok_and(|all| all.iter().any(|it| it.generation.number > 1)))
    })
}

#[test]
fn a_copy_that_reaches_only_the_originals_journal_and_store_nodes_does_not_lead() -> Result<()> {
    let rig = Rig::new()?;
    await_confirmed_generation(&rig)?;
    rig.cluster.kill_all(&METADATA)?;
    let (disks, network, dir) = (copy_disks(&rig)?, Loopback::claim()?, tempfile::tempdir()?);
    let peers = [1, 2, 3].map(|host| format!("{network}.{host}:2181"));
    let (servers, log) = (peers.join(","), dir.path().join("log"));
    let metadata = METADATA.iter().zip(&peers).zip(&disks).map(|((name, address), disk)| {
        let disk = disk.path().display();
        format!("metadata --name {name} --dir {disk} --listen {address} --peers {servers}")
    });
    let controller = format!(
        "controller --name c --dir c --listen {network}.1:7000 --control-listen {network}.1:7001 \
         --secrets-key-file {} --metadata zk://{servers} --journal bk://{servers} --store bk://{servers}",
        rig.cluster.dir().join("secrets.key").display()
    );
    let spawn = |args: String| {
        let mut node = Command::new(env!("CARGO_BIN_EXE_driftwood"));
        node.current_dir(dir.path()).arg("node").args(args.split(' '));
        node.env("DRIFTWOOD_TOKEN", "a-token-that-is-long-enough-for-a-test");
        let log = File::options().create(true).append(true).open(&log)?;
        Ok(Process(node.stdout(Stdio::null()).stderr(log).spawn()?))
    };
    let _copy = metadata.chain([controller]).map(spawn).collect::<Result<Vec<_>>>()?;

    let refusal = wait::for_value("the copy's refusal to lead", wait::TIMEOUT, || {
        let log = fs::read_to_string(&log)?;
        Ok(log.lines().find(|line| line.contains("have not joined it")).map(str::to_owned))
    })?;
    for node in NODES {
        assert!(refusal.contains(&rig.address(node)?), "{refusal}");
    }
    Ok(())
}

#[test]
fn metadata_that_is_put_back_has_no_newer_file_deleted_until_the_store_is_claimed() -> Result<()> {
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_ORPHAN_GRACE_MS", "0");
    let rig = Rig::up(builder, "")?;
    let cluster = &rig.cluster;
    let all = Vec::from_iter(cluster.nodes()?.into_iter().map(|node| node.name));
    await_confirmed_generation(&rig)?;
    cluster.kill_all(&all)?;
    let backup = copy_disks(&rig)?;
    let put_back =
        || METADATA.iter().zip(&backup).try_for_each(|(it, disk)| cluster.restore(it, disk));

    // A copy that is level with its nodes needs no claim.
    put_back()?;
    cluster.cli(&["up", "--detach"])?;
    rig.await_green()?;
    (0..2).try_for_each(|_| await_count(&rig, NODES[0]))?;

    cluster.kill_all(&all)?;
    put_back()?;
    let newer = rig.files_dir(NODES[0])?.join(NEWER.to_string());
    let _up = Process(cluster.command().args(["up", "--detach"]).stdout(Stdio::null()).spawn()?);
    wait::until("a doubt", || {
        Ok(rig.problems().is_ok_and(|all| all.iter().any(|it| it.contains("claim-store"))))
    })?;
    fs::write(&newer, "a checkpoint from after the backup")?;
    let catalog = rig.ledgers.catalog();
    let collect = async || {
        let name = catalog.initialise("unused").await?;
        Garbage::new(Duration::ZERO).find(catalog, &name, &[NEWER]).await
    };
    let garbage = || Ok(rig.runtime.block_on(collect()).ok());
    assert_eq!(wait::for_value("a collection", wait::TIMEOUT, garbage)?, []);
    assert!(newer.exists());

    for node in NODES {
        let log = cluster.dir().join(format!("logs/{node}.log"));
        wait::until("its report", || {
            Ok(fs::read_to_string(&log)?.contains("older than this disk"))
        })?;
    }
    cluster.cli(&["claim-store"])?;
    wait::until("a collection", || Ok(!newer.exists()))?;
    wait::until("custody", || Ok(!rig.problems()?.iter().any(|it| it.contains("claim-store"))))
}
