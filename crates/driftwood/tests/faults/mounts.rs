//! A `file://` store or journal whose disk is unmounted.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use driftwood::commands::block_on;
use driftwood_checkpoint::{Error, Store};
use driftwood_encryption::Keys;
use driftwood_lab::{Cluster, wait, with_own_mounts};
use driftwood_protocol::ClusterId;
use tempfile::TempDir;

use crate::restores::newest_generation;
use crate::{cluster, deploy_wasm, listing};

fn open(dir: &Path) -> Result<Store> {
    Ok(Store::open(&format!("file://{}", dir.display()), None, Keys::for_tests())?)
}

fn mount(disk: &Path, at: &Path) -> Result<()> {
    ensure!(Command::new("mount").arg("--bind").args([disk, at]).status()?.success());
    Ok(())
}

/// This fails while anything on the disk is open.
fn unmount(at: &Path) -> Result<()> {
    ensure!(Command::new("umount").arg(at).status()?.success());
    Ok(())
}

fn is_empty(dir: &Path) -> Result<bool> {
    Ok(fs::read_dir(dir)?.next().is_none())
}

#[test]
fn nothing_is_saved_in_the_mount_point_of_a_stores_disk() -> Result<()> {
    with_own_mounts(|| {
        block_on(async {
            for within_disk in ["", "some/store"] {
                let (disk, at) = (tempfile::tempdir()?, tempfile::tempdir()?);
                mount(disk.path(), at.path())?;
                let store = open(&at.path().join(within_disk))?;
                store.put("programs/1/before", "x".into()).await?;

                unmount(at.path())?;
                let put = store.put("programs/1/meanwhile", "x".into()).await;
                assert!(matches!(put, Err(Error::Unavailable(_))), "{put:?}");
                // A claim would let in the nodes that start now.
                assert!(store.claim(ClusterId(1)).await.is_err());
                assert!(is_empty(at.path())?);

                mount(disk.path(), at.path())?;
                store.put("programs/1/later", "x".into()).await?;
                assert_eq!(store.list("").await?, ["programs/1/before", "programs/1/later"]);
                unmount(at.path())?;
            }
            Ok(())
        })
    })
}

#[test]
fn a_store_can_be_refilled_on_a_new_disk_even_if_its_directory_is_gone() -> Result<()> {
    with_own_mounts(|| {
        let (old, new, at) = (tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?);
        mount(old.path(), at.path())?;
        let store = open(&at.path().join("store"))?;
        unmount(at.path())?;
        mount(new.path(), at.path())?;
        block_on(async { Ok(store.put("key", "x".into()).await?) })?;
        assert!(fs::exists(new.path().join("store/key"))?);
        unmount(at.path())
    })
}

#[test]
fn a_write_that_began_in_the_mount_point_fails_though_the_disk_comes_back_meanwhile() -> Result<()>
{
    with_own_mounts(|| {
        let (disk, at) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let dir = at.path().join("store");
        fs::create_dir(&dir)?;
        mount(disk.path(), at.path())?;
        let store = open(&dir)?;
        unmount(at.path())?;
        block_on(async {
            let pinned = store.pin().await?;
            mount(disk.path(), at.path())?;
            let put = pinned.put("programs/1/layer", "x".into()).await;
            assert!(matches!(put, Err(Error::Unavailable(_))), "{put:?}");
            Ok(store.put("programs/1/layer", "x".into()).await?)
        })?;
        detach(at.path())?;
        assert!(is_empty(&dir)?);
        Ok(())
    })
}

const NODES: [&str; 2] = ["controller-0", "executor-0"];

fn restart(cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    cluster.kill_all(&NODES)?;
    meanwhile()?;
    NODES.iter().try_for_each(|node| cluster.restart(node))
}

fn deploy(cluster: &Cluster, app: &str) -> Result<()> {
    let module = format!(
        r#"(module (memory (export "memory") 1) (func (export "_start") (export "{app}")))"#
    );
    deploy_wasm(cluster, app, &wat::parse_str(module)?, "").map(drop)
}

/// A cluster whose store has been put on a disk with `tool`, and which has then started without it.
/// The disk and its mount point come with it.
fn start_without_disk(tool: [&str; 2]) -> Result<(Cluster, TempDir, PathBuf)> {
    let (cluster, disk) = (cluster().executors(1).anchors(1).up()?, tempfile::tempdir()?);
    let (at, files) = (cluster.dir().join("embedded/store"), disk.path().join("files"));
    let mut copied = 0;
    restart(&cluster, || {
        // The next may have been noted, and the last that is in the store may not have been confirmed.
        copied = newest_generation(&at) + 1;
        ensure!(Command::new(tool[0]).arg(tool[1]).args([&at, &files]).status()?.success());
        fs::create_dir_all(&at)?;
        mount(&files, &at)
    })?;
    deploy(&cluster, "first")?;
    wait::until("the disk to get ahead of any copy", || Ok(newest_generation(&at) > copied))?;
    restart(&cluster, || detach(&at))?;
    Ok((cluster, disk, at))
}

/// Unmounts, whatever is open.
fn detach(at: &Path) -> Result<()> {
    ensure!(Command::new("umount").arg("--lazy").arg(at).status()?.success());
    Ok(())
}

/// Waits for the controller to say that it waits for the disk, and returns the file that it offers instead.
fn wait_for_refusal(cluster: &Cluster) -> Result<String> {
    let mut file = None;
    wait::until("the controller to miss the disk", || {
        let log = fs::read_to_string(cluster.dir().join("logs/controller-0.log"))?;
        let advice = log.split_once("to do without, create the empty file `");
        file = advice.and_then(|it| it.1.split_once('`')).map(|it| it.0.to_owned());
        Ok(file.is_some())
    })?;
    Ok(file.unwrap_or_default())
}

#[test]
fn nodes_that_start_without_the_stores_disk_wait_for_it() -> Result<()> {
    with_own_mounts(|| {
        let (cluster, disk, at) = start_without_disk(["mv", "-T"])?;
        wait_for_refusal(&cluster)?;
        assert!(is_empty(&at)?);

        mount(&disk.path().join("files"), &at)?;
        wait::until("the store to be used", || Ok(deploy(&cluster, "second").is_ok()))?;
        // From then on, they miss it like any other node.
        detach(&at)?;
        assert!(deploy(&cluster, "third").is_err());
        assert!(is_empty(&at)?);
        Ok(())
    })
}

#[test]
fn nodes_that_start_without_the_stores_disk_can_be_told_to_do_without() -> Result<()> {
    with_own_mounts(|| {
        let (cluster, _disk, at) = start_without_disk(["mv", "-T"])?;
        let claim = at.join(wait_for_refusal(&cluster)?);
        fs::create_dir_all(at.join("cluster/generations"))?;
        fs::write(claim, "")?;
        wait::until("the store to be used", || Ok(deploy(&cluster, "second").is_ok()))
    })
}

#[test]
fn nodes_save_nothing_in_an_old_copy_of_the_store_under_its_mount_point() -> Result<()> {
    with_own_mounts(|| {
        let (cluster, disk, at) = start_without_disk(["cp", "-aT"])?;
        let markers = || ["cluster", "cluster/generations"].map(|it| listing(&at.join(it)));
        let before = markers();
        wait_for_refusal(&cluster)?;
        assert!(deploy(&cluster, "second").is_err() && !at.join("modules").exists());
        assert_eq!(markers(), before);

        mount(&disk.path().join("files"), &at)?;
        wait::until("the store to be used", || Ok(deploy(&cluster, "second").is_ok()))
    })
}

#[test]
fn nothing_is_written_to_or_deleted_from_a_directory_that_lacks_the_clusters_claim() -> Result<()> {
    block_on(async {
        let dir = tempfile::tempdir()?;
        let store = open(dir.path())?;
        store.claim(ClusterId(1)).await?;
        store.put("programs/1/layer", "theirs".into()).await?;
        store.require_claim(ClusterId(2));
        assert!(store.put("programs/1/layer", "ours".into()).await.is_err());
        assert!(store.delete("programs/1/layer").await.is_err());
        assert_eq!(store.get("programs/1/layer").await?, "theirs");
        Ok(())
    })
}

#[test]
fn nothing_is_written_to_a_store_that_is_barred() -> Result<()> {
    block_on(async {
        let store = Store::memory();
        store.bar(Some("it is another cluster's".into()));
        assert!(store.put("programs/1/layer", "ours".into()).await.is_err());
        store.bar(None);
        assert!(store.list("").await?.is_empty());
        Ok(())
    })
}

#[test]
fn nodes_do_not_start_on_an_old_copy_of_the_journal_under_its_mount_point() -> Result<()> {
    with_own_mounts(|| {
        let (cluster, disk) = (cluster().executors(1).anchors(1).up()?, tempfile::tempdir()?);
        let at = cluster.dir().join("embedded/journal");
        restart(&cluster, || {
            ensure!(Command::new("cp").arg("-aT").args([&at, disk.path()]).status()?.success());
            mount(disk.path(), &at)
        })?;
        cluster.kill_all(&NODES)?;
        detach(&at)?;
        let ledgers = listing(&at);
        for node in NODES {
            _ = cluster.restart(node);
            wait::until("the node to refuse", || {
                let log = fs::read_to_string(cluster.dir().join(format!("logs/{node}.log")))?;
                Ok(log.contains("may be an old copy") && !cluster.node(node)?.is_alive())
            })?;
        }
        assert_eq!(listing(&at), ledgers);

        mount(disk.path(), &at)?;
        NODES.iter().try_for_each(|node| cluster.restart(node))?;
        deploy(&cluster, "first")?;
        detach(&at)
    })
}
