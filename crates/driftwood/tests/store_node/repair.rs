//! Nodes that are of no use and do not simply go away, and what must be repaired without them.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use driftwood::cluster_file::ClusterFile;
use driftwood_checkpoint::Error;
use driftwood_controller::api::Client;
use driftwood_controller::view::Inspection;
use driftwood_lab::{Load, Range, Role, Workload, corrupt, wait};
use driftwood_protocol::{Layer, ProgramId};

use crate::rig::{NODES, OBJECTS, Rig, builder, key};

fn layers(rig: &Rig, program: &str) -> Result<Vec<Layer>> {
    let json = rig.cluster.cli(&["inspect", program, "--json"])?;
    Ok(serde_json::from_str::<Inspection>(&json)?.history.latest.checkpoint.layers)
}

#[test]
fn a_running_node_whose_disk_gives_only_errors_is_reported_and_repaired_around() -> Result<()> {
    let (rig, [dead, others @ ..]) = (Rig::new()?, NODES);
    rig.put_all(0)?;
    rig.await_green()?;
    // With a file in the directory's place, every read and write fails, and none as "no such file".
    let dir = rig.files_dir(dead)?;
    fs::rename(&dir, dir.with_extension("dead"))?;
    fs::write(&dir, "")?;
    rig.await_problem("store-0 cannot write or read its disk")?;
    wait::until("the copies to be made", || Ok(rig.copy_counts(&others)? == [2; OBJECTS]))?;
    rig.await_problem("store-0 cannot write or read its disk")?;

    // What may be on that disk is not said to be gone.
    let kept = fs::read_dir(dir.with_extension("dead"))?.flatten().map(|file| file.file_name());
    let kept: Vec<_> = kept.collect();
    let is_kept = |n: &usize| {
        rig.file_of(dead, &key(*n)).is_ok_and(|file| kept.iter().any(|name| file.ends_with(name)))
    };
    let n = (0..OBJECTS).find(is_kept).context("the node had no object")?;
    for node in others {
        fs::remove_file(rig.file_of(node, &key(n))?)?;
    }
    assert!(matches!(rig.get(n), Err(Error::Unavailable(_))));
    rig.put_all(0)?;

    fs::remove_file(&dir)?;
    fs::create_dir(&dir)?;
    rig.await_green()?;
    rig.cluster.kill(others[0])?;
    rig.assert_all(0)
}

#[test]
fn a_node_that_hangs_on_one_file_is_reported() -> Result<()> {
    let rig = Rig::up(
        builder().executors(1).anchors(1).set("DRIFTWOOD_STORE_SCRUB_PAUSE_MS", "200"),
        "",
    )?;
    rig.put_all(0)?;
    // Opening a pipe waits for its other end.
    let pipe = rig.files_dir(NODES[0])?.with_file_name("pipe");
    ensure!(Command::new("mkfifo").arg(&pipe).status()?.success());
    fs::rename(pipe, rig.file_of(NODES[0], &rig.key_on(NODES[0])?)?)?;
    rig.await_problem("store-0 cannot write or read its disk")
}

#[test]
fn a_layer_whose_last_copy_is_on_a_node_that_never_returns_is_put_back_by_an_executor() -> Result<()>
{
    let rig = Rig::up(
        builder()
            .set("DRIFTWOOD_SLEEP_AFTER_MS", "2000")
            .set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "5000"),
        "",
    )?;
    let silent = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(1) };
    let load = Load::start(&rig.cluster, silent)?;
    let name = load.program(0);
    wait::until("the program to sleep", || Ok(rig.cluster.program(&name)?.state == "sleeping"))?;
    wait::until("a checkpoint", || Ok(!layers(&rig, &name)?.is_empty()))?;
    rig.await_green()?;
    let layer = *layers(&rig, &name)?.last().context("no checkpoint")?;
    let has =
        |node, it: &Layer| rig.file_of(node, &it.key(ProgramId(1))).is_ok_and(|file| file.exists());
    let holders: Vec<_> = NODES.into_iter().filter(|node| has(node, &layer)).collect();

    rig.cluster.kill(holders[0])?;
    rig.replace_disk(holders[1])?;
    wait::until("the whole checkpoint to be on both of the other nodes", || {
        let (layers, mut others) =
            (layers(&rig, &name)?, NODES.into_iter().filter(|it| *it != holders[0]));
        Ok(!layers.is_empty() && others.all(|node| layers.iter().all(|layer| has(node, layer))))
    })?;
    rig.cluster.restart(holders[0])?;
    rig.await_green()?;
    load.finish().map(drop)
}

/// Waits for an hour.
const SLEEPER: &str = r#"(module
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (func (export "_start")
        (i32.store (i32.const 16) (i32.const 1))
        (i64.store (i32.const 24) (i64.const 3_600_000_000_000))
        (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 136)))))"#;

#[test]
fn status_is_not_green_between_the_stores_own_repair_and_that_of_a_layer_that_it_lost() -> Result<()>
{
    let builder = builder().executors(1).anchors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
    let rig = Rig::up(builder.set("DRIFTWOOD_SLEEP_AFTER_MS", "200"), "")?;
    let (cluster, module) = (&rig.cluster, rig.cluster.dir().join("sleeper.wasm"));
    fs::write(&module, wat::parse_str(SLEEPER)?)?;
    cluster.deploy(&format!("name = 'sleeper'\nmodule = {module:?}"))?;
    // The leader lists one program's objects each second, and must not find the loss in that way.
    let names = Vec::from_iter((0..30).map(|index| format!("p{index}")));
    names.iter().try_for_each(|name| cluster.start("sleeper", name, &[]).map(drop))?;
    for name in &names {
        wait::until("a checkpoint", || Ok(!layers(&rig, name)?.is_empty()))?;
    }
    rig.await_green()?;

    let base = || anyhow::Ok(layers(&rig, "p0")?[0].key(ProgramId(1)));
    let lost = base()?;
    let has_it = |node: &&str| rig.file_of(node, &lost).is_ok_and(|file| file.exists());
    let holders = Vec::from_iter(NODES.into_iter().filter(has_it));
    let spoilt = rig.file_of(holders[0], &lost)?;
    cluster.kill(holders[1])?;
    ensure!(corrupt(&spoilt)? == 1);
    cluster.wipe(holders[1])?;
    cluster.restart(holders[1])?;

    rig.await_green()?;
    let (key, file) = (base()?, ClusterFile::read(cluster.dir())?.context("no cluster.json")?);
    let read = async { Client::new(file.apis, Some(file.token)).object(&key).await };
    rig.runtime.block_on(read).map(drop).context("`status` was green")
}

#[test]
fn the_notice_of_a_lost_object_waits_for_a_leader_who_then_dismisses_it() -> Result<()> {
    let rig = Rig::new()?;
    rig.put_all(0)?;
    let controllers = rig.cluster.names(Role::Controller)?;
    rig.cluster.kill_all(&controllers)?;
    let lost = rig.key_on(NODES[0])?;
    for node in NODES {
        _ = fs::remove_file(rig.file_of(node, &lost)?);
    }
    rig.cluster.kill(NODES[0])?;
    rig.cluster.restart(NODES[0])?;
    let noticed = || {
        let losses = rig.runtime.block_on(rig.ledgers.catalog().losses()).ok()?;
        Some(Vec::from_iter(losses.into_iter().map(|loss| loss.name)))
    };
    wait::until("the notice", || Ok(noticed() == Some(vec![lost.clone()])))?;

    wait::for_all(&controllers, controllers.len(), |node| rig.cluster.restart(node))?;
    rig.await_green()?;
    assert_eq!(noticed().unwrap_or_default(), [""; 0]);
    Ok(())
}

#[test]
fn programs_whose_checkpoints_met_a_full_disk_are_restored_past_a_corrupt_one() -> Result<()> {
    let rig = Rig::up(builder().set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500"), "")?;
    let (cluster, [full, corrupted, _]) = (&rig.cluster, NODES);
    let load = Load::start(cluster, Workload::light(2))?;
    let await_checkpoints = || {
        load.programs().into_iter().try_for_each(|name| {
            let before = layers(&rig, &name)?;
            wait::until("a checkpoint", || Ok(layers(&rig, &name)? != before))
        })
    };
    await_checkpoints()?;
    cluster.fill_disk(full)?;
    rig.await_problem("store-0 cannot write or read its disk")?;
    await_checkpoints()?;
    cluster.free_disk(full)?;
    rig.await_green()?;

    // It is alone in its rack, so it has a copy of every object. The store has the only others.
    let victims = [corrupted, "executor-0", "executor-1"];
    cluster.kill_all(&victims)?;
    ensure!(corrupt(&rig.files_dir(corrupted)?)? > 0, "there was nothing to corrupt");
    victims[1..].iter().try_for_each(|node| cluster.wipe(node))?;
    victims.iter().try_for_each(|node| cluster.restart(node))?;
    load.wait_until_served()?;
    rig.await_green()?;
    load.finish().map(drop)
}
