//! A checkpoint store that loses or corrupts what it holds, while executors still have good copies.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use driftwood::cluster_file::ClusterFile;
use driftwood::commands::block_on;
use driftwood_controller::api::Client;
use driftwood_controller::view::{RefusalKind, StatusView};
use driftwood_lab::{Cluster, Damage, Load, Role, Workload, corrupt, wait};
use driftwood_protocol::Layer;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::{cluster, deploy_wasm, idle, inspect, listing};

fn problems(cluster: &Cluster) -> Result<Vec<String>> {
    Ok(serde_json::from_str::<StatusView>(&cluster.cli(&["status", "--json"])?)?.problems)
}

fn store(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("embedded/store")
}

/// The store's files of the program's module, and of its latest checkpoint.
fn files(cluster: &Cluster, name: &str) -> Result<(PathBuf, Vec<PathBuf>)> {
    let it = inspect(cluster, name)?;
    let path = |layer: &Layer| store(cluster).join(layer.key(it.program.id));
    let layers = it.history.latest.checkpoint.layers.iter().map(path).collect();
    Ok((store(cluster).join(it.module.key()), layers))
}

/// The store's copy, if it has one. It is decrypted, since no two ciphertexts of it are alike.
fn stored(cluster: &Cluster, key: &str) -> Result<Option<Vec<u8>>> {
    let file = ClusterFile::read(cluster.dir())?.context("there is no cluster.json")?;
    block_on(async {
        match Client::new(file.apis, Some(file.token)).object(key).await {
            Err(refusal) if refusal.kind == RefusalKind::NotFound => Ok(None),
            answer => Ok(Some(answer?.into())),
        }
    })
}

fn stored_module(cluster: &Cluster, name: &str) -> Result<Vec<u8>> {
    stored(cluster, &inspect(cluster, name)?.module.key())?.context("the module is gone")
}

fn start_sleepers(executors: usize, programs: usize) -> Result<(Cluster, Load)> {
    let cluster = cluster().executors(executors).set("DRIFTWOOD_SLEEP_AFTER_MS", "2000");
    let cluster = cluster.set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "1000").up()?;
    let load = Load::start(&cluster, idle(programs))?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(cluster.program(&name)?.state == "sleeping"))?;
        wait::until("its checkpoint", || Ok(!files(&cluster, &name)?.1.is_empty()))?;
    }
    Ok((cluster, load))
}

/// After this, only the store and the journal are left of any program.
fn replace_every_executor(cluster: &Cluster) -> Result<()> {
    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    executors.iter().try_for_each(|it| cluster.wipe(it).and_then(|()| cluster.restart(it)))
}

#[test]
fn a_flipped_bit_in_a_layer_that_only_the_store_has_is_replaced_before_the_program_sleeps()
-> Result<()> {
    // With no standby and no cache, nobody reads the layer again until its program is about to sleep.
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
    let cluster = cluster.set("DRIFTWOOD_CACHE_GIB", "0");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "5000").up()?;
    let load = Load::start(&cluster, idle(1))?;
    let name = load.program(0);
    let base = || Ok(files(&cluster, &name)?.1.into_iter().next());
    let bad = wait::for_value("a checkpoint", wait::TIMEOUT, base)?;
    assert_eq!(corrupt(&bad)?, 1);

    wait::until("it to sleep", || Ok(cluster.program(&name)?.state == "sleeping"))?;
    wait::until("a new chain", || Ok(base()?.is_some_and(|base| base != bad)))?;
    wait::until("the lack of a cache to be the only problem", || {
        Ok(matches!(&problems(&cluster)?[..], [it] if it.contains("the only copy of 1 sleeper")))
    })?;
    replace_every_executor(&cluster)?;
    load.finish().map(drop)
}

#[test]
fn a_program_moves_to_an_executor_that_holds_nothing_although_the_store_has_lost_its_layers()
-> Result<()> {
    let (cluster, load) = start_sleepers(4, 1)?;
    let name = load.program(0);
    wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))?;
    let it = inspect(&cluster, &name)?;
    let holds =
        |other: &String| it.program.executor.iter().chain(&it.standbys).any(|it| it == other);
    let stranger = cluster.names(Role::Executor)?.into_iter().find(|it| !holds(it));
    fs::rename(store(&cluster).join("programs"), cluster.dir().join("lost"))?;
    cluster.migrate(&name, stranger.as_deref())?;
    assert_eq!(cluster.program(&name)?.executor, stranger);
    load.finish().map(drop)
}

#[test]
fn an_emptied_store_gets_back_its_sleepers_modules_and_machine_code() -> Result<()> {
    let (cluster, load) = start_sleepers(3, 3)?;
    let module = store(&cluster).join(inspect(&cluster, &load.program(0))?.module.prefix());
    let module_and_code = BTreeSet::from_iter(listing(&module));
    assert_eq!(module_and_code.len(), 2);
    for dir in ["programs", "modules"] {
        fs::rename(store(&cluster).join(dir), cluster.dir().join(format!("lost-{dir}")))?;
    }
    for name in load.programs() {
        wait::until("its objects to be back", || {
            let (module, layers) = files(&cluster, &name)?;
            Ok(layers.iter().chain([&module]).all(|file| file.exists()))
        })?;
    }
    wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))?;
    assert_eq!(BTreeSet::from_iter(listing(&module)), module_and_code);
    assert!(cluster.cli(&["events"])?.contains("the checkpoint store"));
    replace_every_executor(&cluster)?;
    load.finish().map(drop)
}

#[test]
fn an_executor_that_is_out_of_descriptors_keeps_its_last_copy_and_later_repairs_the_store()
-> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "200").up()?;
    deploy_wasm(&cluster, "ticker", &wat::parse_str(TICKER)?, "")?;
    cluster.start("ticker", "p", &[])?;
    wait::until("the journal alone to be too little", || {
        Ok(inspect(&cluster, "p")?.history.lineages().all(|it| !it.checkpoint.layers.is_empty()))
    })?;
    wait::until("it to sleep", || Ok(cluster.program("p")?.state == "sleeping"))?;

    let executor = Pid::from_raw(cluster.node("executor-0")?.pid);
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(executor, Resource::Nofile, none)?;
    cluster.expect_damage(Damage::Store);
    fs::rename(store(&cluster).join("programs"), cluster.dir().join("lost"))?;
    wait::until("it to fail to open a file", || {
        let log = fs::read_to_string(cluster.dir().join("logs/executor-0.log"))?;
        Ok(log.lines().any(|it| it.contains("a cached copy") && it.contains("part-")))
    })?;
    prlimit(executor, Resource::Nofile, usual)?;

    let chunks = || anyhow::Ok(inspect(&cluster, "p")?.history.latest.checkpoint.chunks);
    let before = chunks()?;
    wait::until("it to go on, with a whole checkpoint", || {
        Ok(chunks()? > before && files(&cluster, "p")?.1.iter().all(|file| file.exists()))
    })?;
    wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))
}

/// Wakes every second, for ever.
const TICKER: &str = r#"(module
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (func (export "_start")
        (i32.store (i32.const 16) (i32.const 1))
        (i64.store (i32.const 24) (i64.const 1_000_000_000))
        (loop $again
            (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 136)))
            (br $again))))"#;

#[test]
fn a_program_waits_for_a_store_that_is_not_mounted_and_goes_on_once_it_is() -> Result<()> {
    let cluster = cluster().executors(1).anchors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "200").up()?;
    deploy_wasm(&cluster, "ticker", &wat::parse_str(TICKER)?, "")?;
    cluster.start("ticker", "p", &[])?;
    wait::until("the journal alone to be too little", || {
        Ok(inspect(&cluster, "p")?.history.lineages().all(|it| !it.checkpoint.layers.is_empty()))
    })?;
    cluster.kill("executor-0")?;
    cluster.wipe("executor-0")?;
    let other = cluster.dir().join("other");
    fs::create_dir(&other)?;
    // With its module at hand, the program gets as far as its checkpoint.
    let mut copy = Command::new("cp");
    ensure!(copy.arg("-a").arg(store(&cluster).join("modules")).arg(&other).status()?.success());
    let swap = || renameat_with(CWD, store(&cluster), CWD, &other, RenameFlags::EXCHANGE);
    cluster.expect_damage(Damage::Store);
    swap()?;
    cluster.restart("executor-0")?;
    wait::until("the program to wait", || {
        assert_ne!(cluster.program("p")?.state, "diverged");
        Ok(problems(&cluster)?.iter().any(|it| it.contains("no good copy can be found")))
    })?;
    swap()?;
    wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))
}

#[test]
fn drain_puts_back_what_only_that_executor_had_a_good_copy_of() -> Result<()> {
    let (cluster, load) = start_sleepers(2, 1)?;
    let (name, owner) = (load.program(0), cluster.executor_of(&load.program(0))?);
    let other = cluster.names(Role::Executor)?.into_iter().find(|it| *it != owner).expect("two");
    cluster.kill(&other)?;
    cluster.wipe(&other)?;
    let (module, layers) = files(&cluster, &name)?;
    let sound = stored_module(&cluster, &name)?;
    for file in layers.iter().chain([&module]) {
        corrupt(file)?;
    }
    cluster.restart(&other)?;

    cluster.drain(&owner)?;
    assert!(stored_module(&cluster, &name)? == sound, "the module is still corrupt");
    replace_every_executor(&cluster)?;
    load.finish().map(drop)
}

mod replicated {
    use super::*;

    #[test]
    fn chaos_can_empty_the_store_and_corrupt_caches_under_load_and_nothing_is_lost() -> Result<()> {
        let cluster =
            cluster().replicated(true).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "5000").up()?;
        let load = Load::start(&cluster, Workload::light(2))?;
        let module = inspect(&cluster, &load.program(0))?.module.key();
        let sound = stored(&cluster, &module)?.context("the module is gone")?;
        wait::until("objects to be lost and restored", || {
            let (mut restored, mut replaced) = (0, 0);
            for key in cluster.damage_store(true, Instant::now() + wait::TIMEOUT)? {
                replaced += usize::from(key.starts_with("programs/"));
                if key == module {
                    let is_same = stored(&cluster, &module)?.is_some_and(|it| it == sound);
                    assert!(is_same, "the module came back as something else");
                    restored += 1;
                }
            }
            Ok(restored > 0 && replaced > 0)
        })?;
        // Layers come back under new names, so only a restore shows that they are right.
        wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))?;
        replace_every_executor(&cluster)?;
        load.wait_until_served()?;

        let standby = || Ok(inspect(&cluster, &load.program(0))?.standby);
        let standby = wait::for_value("a standby", wait::TIMEOUT, standby)?;
        // The module is corrupted once, and then no longer matches the store's.
        let mut corrupted = 0;
        wait::until("a layer to be corrupted", || {
            corrupted += cluster.damage_cache(&standby)?;
            Ok(corrupted > 1)
        })?;
        cluster.kill(&cluster.executor_of(&load.program(0))?)?;
        load.wait_until_served()?;
        load.finish().map(drop)
    }
}

#[test]
fn a_module_that_nobody_has_is_a_problem_until_it_is_deployed_again() -> Result<()> {
    let cluster = cluster().set("DRIFTWOOD_CACHE_GIB", "0").up()?;
    let wasm = cluster.dir().join("empty.wasm");
    let empty = r#"(module (memory (export "memory") 1) (func (export "_start")))"#;
    fs::write(&wasm, wat::parse_str(empty)?)?;
    let manifest = format!("name = \"empty\"\nmodule = {wasm:?}");
    cluster.deploy(&manifest)?;
    fs::remove_dir_all(store(&cluster).join("modules"))?;
    wait::until("the loss to be reported", || {
        Ok(problems(&cluster)?.iter().any(|it| it.contains("of empty: deploy that build again")))
    })?;

    cluster.deploy(&manifest)?;
    wait::until("a green status", || Ok(problems(&cluster)?.is_empty()))
}
