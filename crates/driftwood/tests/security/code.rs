//! Whoever can write to the store, an executor's disk or a user's cache tries to run code of their own.
//!
//! The guest prints a word from its data, which compiled code carries. Changing that word needs the
//! same access as changing an instruction, and shows which copy ran.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use driftwood::commands::block_on;
use driftwood_checkpoint::Store;
use driftwood_controller::Vault;
use driftwood_encryption::Keys;
use driftwood_lab::{Cluster, wait};
use driftwood_protocol::FormatLevel;
use driftwood_protocol::control::CodeKey;
use driftwood_runtime::{Engine, Files, prepare};
use memchr::memmem;

use crate::search::object;
use crate::{DRIFTWOOD, cluster};

const GENUINE: &str = "genuine";
const FORGED: &str = "FORGED!";
const EXECUTOR: &str = "executor-0";

fn guest(word: &str) -> Result<Vec<u8>> {
    Ok(wat::parse_str(format!(
        r#"(module
        (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "\10\00\00\00\07\00\00\00")
        (data (i32.const 16) "{word}")
        (func (export "_start")
            (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))))"#
    ))?)
}

/// A well-formed artifact, as anybody who has Driftwood and not the cluster's key can make one.
fn forgery() -> Result<Vec<u8>> {
    let engine = Engine::new().with_key(CodeKey::default());
    Ok(engine.compile(&prepare(&guest(FORGED)?, &Files::default())?)?)
}

/// The genuine artifact with another word, which still names the right module, signed anew.
fn tampered(artifact: &Path) -> Result<Vec<u8>> {
    let mut bytes = fs::read(artifact)?;
    bytes.truncate(bytes.len() - CodeKey::TAG_BYTES);
    let at = memmem::find(&bytes, GENUINE.as_bytes()).context("the word is not in there")?;
    bytes[at..][..FORGED.len()].copy_from_slice(FORGED.as_bytes());
    bytes.extend(CodeKey::default().tag(&bytes));
    Ok(bytes)
}

/// The only file in `dir` whose name starts with `prefix`.
fn file_in(dir: &Path, prefix: &str) -> Result<PathBuf> {
    let files = fs::read_dir(dir)?.flatten();
    let mut files = files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix));
    let file = files.next().with_context(|| format!("{} is empty", dir.display()))?;
    assert!(files.next().is_none());
    Ok(file.path())
}

/// Where a deployed app's code is kept.
struct Copies {
    module_key: String,
    in_store: PathBuf,
    /// The store's key for that.
    key: String,
    on_disk: PathBuf,
}

/// Deploys an app that prints `word`.
fn deploy(cluster: &Cluster, app: &str, word: &str) -> Result<Copies> {
    let (dir, wasm) = (tempfile::tempdir()?, guest(word)?);
    let module = dir.path().join("guest.wasm");
    fs::write(&module, &wasm)?;
    cluster.deploy(&format!("name = '{app}'\nmodule = {module:?}"))?;
    let hash = driftwood_runtime::module_hash(&prepare(&wasm, &Files::default())?);
    let stored = cluster.dir().join("embedded/store").join(hash.prefix());
    let in_store = file_in(&stored, "compiled-")?;
    Ok(Copies {
        key: format!("{}{}", hash.prefix(), in_store.file_name().unwrap_or_default().display()),
        module_key: hash.key(),
        in_store,
        on_disk: cluster.node(EXECUTOR)?.dir.join("modules").join(hash.0),
    })
}

/// Writes an object under the cluster's own data key, so that only its contents give it away.
fn put_encrypted(cluster: &Cluster, key: &str, contents: &[u8]) -> Result<()> {
    let url = |store| format!("file://{}/embedded/{store}", cluster.dir().display());
    let vault = Vault::new(&fs::read(cluster.dir().join("secrets.key"))?);
    block_on(async {
        let record = driftwood_metadata::open(&url("metadata"), None)?.get("cluster/keys").await?;
        let record = record.context("the cluster has no keys")?.value;
        let level = format!("v{} ", FormatLevel::CURRENT);
        let ring = record.strip_prefix(level.as_bytes()).and_then(|ring| vault.decrypt(ring));
        let keys = Keys::for_tests();
        keys.set(&serde_json::from_slice(&ring.context("bad keys")?)?);
        Ok(Store::open(&url("store"), None, keys)?.put(key, contents.to_vec().into()).await?)
    })
}

fn output_of_a_new_program(cluster: &Cluster, name: &str) -> Result<String> {
    wait::until("an executor to take it", || Ok(cluster.start("app", name, &[]).is_ok()))?;
    wait::until("it to exit", || Ok(cluster.program(name)?.state == "exited"))?;
    cluster.cli(&["logs", name])
}

#[test]
fn machine_code_that_the_cluster_did_not_compile_for_a_module_is_reported_and_replaced()
-> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let copies = deploy(&cluster, "app", GENUINE)?;
    let other = deploy(&cluster, "other", FORGED)?;
    let genuine = fs::read(&copies.on_disk)?;
    let (tampered, moved_ciphertext) = (tampered(&copies.on_disk)?, fs::read(other.in_store)?);
    let fakes = [tampered.clone(), forgery()?, fs::read(other.on_disk)?, genuine[..99].to_vec()];
    let with_data_key = fakes.iter().map(|fake| (fake, true));
    let without = [(&tampered, false), (&moved_ciphertext, false)];

    for (round, (fake, has_data_key)) in with_data_key.chain(without).enumerate() {
        cluster.kill(EXECUTOR)?;
        if has_data_key {
            put_encrypted(&cluster, &copies.key, fake)?;
            assert!(object(&cluster, &copies.key)? == *fake, "the fake does not even decrypt");
        } else {
            fs::write(&copies.in_store, fake)?;
        }
        fs::write(&copies.on_disk, fake)?;
        cluster.restart(EXECUTOR)?;
        assert_eq!(output_of_a_new_program(&cluster, &format!("p{round}"))?, GENUINE);
        assert!(object(&cluster, &copies.key)? == genuine && fs::read(&copies.on_disk)? == genuine);
        let events = cluster.cli(&["events"])?;
        for place in ["the copy on its disk", "the copy in the store"] {
            assert_eq!(events.matches(place).count(), round + 1, "{events}");
        }
    }
    Ok(())
}

#[test]
fn writing_to_an_executors_copy_after_it_was_checked_changes_no_code() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let copies = deploy(&cluster, "app", GENUINE)?;
    let file = fs::File::options().write(true).open(&copies.on_disk)?;
    file.write_all_at(&tampered(&copies.on_disk)?, 0)?;
    assert_eq!(output_of_a_new_program(&cluster, "p")?, GENUINE);
    Ok(())
}

/// Writing through a descriptor changes what the kernel maps, as a bad disk does.
#[test]
fn no_file_that_an_executor_has_open_can_change_the_code_that_it_runs() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        return driftwood_lab::skip("only root may list an executor's files");
    }
    let cluster = cluster().executors(1).up()?;
    deploy(&cluster, "app", GENUINE)?;
    assert_eq!(output_of_a_new_program(&cluster, "before")?, GENUINE);
    let mut artifacts = 0;
    for descriptor in fs::read_dir(format!("/proc/{}/fd", cluster.node(EXECUTOR)?.pid))? {
        let path = descriptor?.path();
        let contents = if path.is_file() { fs::read(&path).unwrap_or_default() } else { continue };
        if let (true, Some(at)) =
            (contents.starts_with(b"\x7fELF"), memmem::find(&contents, GENUINE.as_bytes()))
        {
            artifacts += 1;
            let file = fs::File::options().write(true).open(&path);
            _ = file.and_then(|it| it.write_all_at(FORGED.as_bytes(), at as u64));
        }
    }
    assert!(artifacts > 0, "the executor has no machine code open");
    assert_eq!(output_of_a_new_program(&cluster, "after")?, GENUINE);
    Ok(())
}

#[test]
fn replay_refuses_a_module_that_does_not_have_its_hash() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let copies = deploy(&cluster, "app", GENUINE)?;
    output_of_a_new_program(&cluster, "p")?;
    // It would put the genuine module back.
    cluster.kill(EXECUTOR)?;
    let forged = prepare(&guest(FORGED)?, &Files::default())?;
    put_encrypted(&cluster, &copies.module_key, &forged)?;
    assert!(object(&cluster, &copies.module_key)? == forged, "the fake does not even decrypt");
    let refusal = cluster.cli(&["replay", "p"]).expect_err("it ran another module");
    assert!(refusal.to_string().contains("is corrupt; deploy it again"), "{refusal}");
    Ok(())
}

#[test]
fn run_compiles_again_if_its_cache_was_written_by_somebody_else() -> Result<()> {
    let home = tempfile::tempdir()?;
    let (wasm, cache) = (home.path().join("guest.wasm"), home.path().join("cache"));
    fs::write(&wasm, guest(GENUINE)?)?;
    let is_warned = || -> Result<bool> {
        let mut run = Command::new(DRIFTWOOD);
        run.env("XDG_CACHE_HOME", &cache).env("XDG_STATE_HOME", home.path().join("state"));
        let output = run.arg("run").arg(&wasm).output()?;
        assert_eq!(String::from_utf8(output.stdout)?, GENUINE);
        Ok(String::from_utf8(output.stderr)?.contains("compiling it again"))
    };
    assert!(!is_warned()? && !is_warned()?);
    let cached = file_in(&cache.join("driftwood/compiled"), "")?;
    fs::write(&cached, tampered(&cached)?)?;
    assert!(is_warned()? && !is_warned()?);
    Ok(())
}
