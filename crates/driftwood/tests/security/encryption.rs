//! What whoever has the stores' disks can read or change, and replacing the keys that prevent it.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftwood_controller::view::{Inspection, KeyState, KeysView, StatusView};
use driftwood_lab::{Cluster, ClusterBuilder, Load, Range, Role, Workload, wait};
use serde::de::DeserializeOwned;

use crate::cluster;
use crate::forwarder::{self, Forwarder, server};
use crate::search::{contains, entries_of, files_with, layers_of, marker, object};

/// Two passes of the scrub, and the minute after which an idle program lets go of old logs.
const UNNEEDED_WITHIN: Duration = Duration::from_secs(240);

/// Prints the 32 bytes of `TEXT`, and exits.
const PRINTER: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\10\00\00\00\20\00\00\00")
    (data (i32.const 16) "TEXT")
    (func (export "_start")
        (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))))"#;

fn json<T: DeserializeOwned>(cluster: &Cluster, command: &str) -> Result<T> {
    let args: Vec<_> = command.split(' ').chain(["--json"]).collect();
    Ok(serde_json::from_str(&cluster.cli(&args)?)?)
}

fn wait_until_green(cluster: &Cluster) -> Result<()> {
    wait::until("a green status", || Ok(json::<StatusView>(cluster, "status")?.problems.is_empty()))
}

/// Their users send nothing until `finish`, which wakes each harness and verifies its heap.
fn sleepers(builder: ClusterBuilder, programs: usize) -> Result<(Cluster, Load)> {
    let cluster = builder.executors(2).set("DRIFTWOOD_SLEEP_AFTER_MS", "1000").up()?;
    let idle = Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(programs) };
    let load = Load::start(&cluster, idle)?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(cluster.program(&name)?.state == "sleeping"))?;
    }
    Ok((cluster, load))
}

/// After this, only the store and the journal are left of any program.
fn wipe_every_executor(cluster: &Cluster) -> Result<()> {
    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    executors.iter().try_for_each(|it| cluster.wipe(it).and_then(|()| cluster.restart(it)))
}

/// Each marker is first shown to have been stored, so that not finding it means something.
fn nothing_private_is_on_any_disk(cluster: &Cluster) -> Result<()> {
    let [said, in_manifest, in_env, in_module, secret] = [(); 5].map(|()| marker());
    let (address, _heads) = server(format!("HTTP/1.1 204 No Content\r\nMarker: {said}\r\n\r\n"))?;
    cluster.cli(&["secret", "set", "KEY", &secret])?;
    let rules = format!("env = {{ A = '{in_manifest}' }}\n[[egress]]\nto = 'http://{address}'");
    let forwarder = Forwarder::start(cluster, forwarder::PLAIN_REQUEST, &rules)?;
    assert!(forwarder.send_to(&address)?.contains(&said));
    wait::until("the journal to have it", || {
        Ok(contains(&entries_of(cluster, forwarder::NAME)?, &said))
    })?;
    let in_journal = files_with(cluster.dir(), &said);
    cluster.migrate(forwarder::NAME, None)?;
    wait::until("a checkpoint to have it", || {
        Ok(contains(&layers_of(cluster, forwarder::NAME)?, &said))
    })?;

    let wasm = tempfile::NamedTempFile::new()?;
    fs::write(&wasm, wat::parse_str(PRINTER.replace("TEXT", &in_module))?)?;
    cluster.deploy(&format!("name = 'printer'\nmodule = {:?}", wasm.path()))?;
    cluster.start("printer", "printer", &[("B", in_env.clone())])?;
    wait::until("it to exit", || Ok(cluster.program("printer")?.state == "exited"))?;
    assert_eq!(cluster.cli(&["logs", "printer"])?, in_module);
    let module = json::<Inspection>(cluster, "inspect printer")?.module;
    assert!(contains(&object(cluster, &module.key())?, &in_module));

    let executors = cluster.nodes()?.into_iter().filter(|node| node.role == Role::Executor);
    let executors: Vec<_> = executors.map(|node| node.dir).collect();
    // Machine code holds its module's constants.
    let is_code =
        |file: &PathBuf| executors.iter().any(|dir| file.starts_with(dir.join("modules")));
    wait::until("a cache to have a layer", || {
        let mut files = executors.iter().flat_map(|it| fs::read_dir(it.join("cache"))).flatten();
        Ok(files
            .any(|it| it.is_ok_and(|it| it.file_name().to_string_lossy().starts_with("programs"))))
    })?;
    assert!(!files_with(cluster.dir(), "apps/printer").is_empty(), "metadata was not searched");
    let in_modules = files_with(cluster.dir(), &in_module).into_iter().filter(|it| !is_code(it));
    let markers = [said, in_manifest, in_env, secret];
    let found = markers.iter().flat_map(|marker| files_with(cluster.dir(), marker));
    let exposed: Vec<_> = found.chain(in_journal).chain(in_modules).collect();
    assert_eq!(exposed, Vec::<PathBuf>::new());
    Ok(())
}

#[test]
fn embedded_stores_hold_no_conversation_environment_console_module_or_secret() -> Result<()> {
    nothing_private_is_on_any_disk(&cluster().executors(2).up()?)
}

mod replicated {
    use super::*;

    #[test]
    fn replicated_stores_hold_no_conversation_environment_console_module_or_secret() -> Result<()> {
        nothing_private_is_on_any_disk(&cluster().executors(2).replicated(true).up()?)
    }

    #[test]
    fn the_controllers_key_file_is_replaced_one_controller_at_a_time() -> Result<()> {
        let (cluster, load) = sleepers(cluster().replicated(true), 1)?;
        let (file, old) = (cluster.dir().join("secrets.key"), cluster.dir().join("old.key"));
        fs::copy(&file, &old)?;
        fs::write(&file, marker())?;
        for old in [Some(old), None] {
            let leader = json::<StatusView>(&cluster, "status")?.leader.context("nobody leads")?;
            let mut controllers = cluster.names(Role::Controller)?;
            controllers.sort_by_key(|name| *name == leader);
            for name in controllers {
                cluster.kill(&name)?;
                let mut up = cluster.command();
                up.envs(old.iter().map(|old| ("DRIFTWOOD_OLD_SECRETS_KEY_FILE", old)));
                ensure!(up.args(["up", "--detach", "--only", &name]).status()?.success());
                wait_until_green(&cluster)?;
            }
        }
        wipe_every_executor(&cluster)?;
        load.finish().map(drop)
    }
}

#[test]
fn two_programs_layers_that_are_swapped_in_the_store_are_put_right() -> Result<()> {
    let (cluster, load) = sleepers(cluster().set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "1000"), 2)?;
    let base = |index| {
        wait::for_value("a checkpoint", wait::TIMEOUT, || {
            let it: Inspection = json(&cluster, &format!("inspect {}", load.program(index)))?;
            Ok(it.history.latest.checkpoint.layers.first().map(|base| base.key(it.program.id)))
        })
    };
    let keys = [base(0)?, base(1)?];
    let files = keys.each_ref().map(|key| cluster.dir().join("embedded/store").join(key));
    let [first, second] = files.each_ref().map(fs::read);
    fs::write(&files[0], second?)?;
    fs::write(&files[1], first?)?;

    // A drain has every layer on that executor audited, and each is on both.
    cluster.drain("executor-0")?;
    cluster.undrain("executor-0")?;
    for (index, swapped) in keys.iter().enumerate() {
        assert!(base(index)? != *swapped && !object(&cluster, &base(index)?)?.is_empty());
    }
    wipe_every_executor(&cluster)?;
    load.finish().map(drop)
}

mod long {
    use super::*;

    #[test]
    fn a_sleeper_outlives_a_rotation_and_then_the_retirement_of_the_key_that_it_slept_under()
    -> Result<()> {
        let (cluster, load) = sleepers(cluster(), 1)?;
        let states = |command| -> Result<Vec<_>> {
            let keys = json::<KeysView>(&cluster, command)?.keys;
            Ok(keys.iter().map(|key| (key.id.0, key.state)).collect())
        };
        assert!(cluster.cli(&["key", "rotate"])?.contains("key 2"));
        assert_eq!(states("key retire")?, [(1, KeyState::Needed), (2, KeyState::Current)]);
        wipe_every_executor(&cluster)?;

        wait::for_value("the first key to be unneeded", UNNEEDED_WITHIN, || {
            Ok((states("key list")?[0] == (1, KeyState::Unneeded)).then_some(()))
        })?;
        assert_eq!(states("key retire")?, [(2, KeyState::Current)]);
        wipe_every_executor(&cluster)?;
        load.finish().map(drop)
    }
}

#[test]
fn busy_programs_outlive_rotations_between_failovers() -> Result<()> {
    let cluster = cluster().executors(3).up()?;
    let load = Load::start(&cluster, Workload::light(2))?;
    for _ in 0..3 {
        cluster.cli(&["key", "rotate"])?;
        let owner = cluster.executor_of(&load.program(0))?;
        cluster.kill(&owner)?;
        load.wait_until_served()?;
        cluster.cli(&["key", "retire"])?;
        cluster.restart(&owner)?;
    }
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}
