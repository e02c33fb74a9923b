//! A `file://` store whose disk is unmounted.

use std::fs;
use std::io::{Write, stderr};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use driftwood::commands::block_on;
use driftwood_checkpoint::{Error, Store};
use driftwood_encryption::Keys;
use driftwood_lab::with_own_mounts;
use driftwood_protocol::ClusterId;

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
fn expected_failure_a_node_that_starts_without_the_stores_disk_saves_nothing_in_its_place()
-> Result<()> {
    with_own_mounts(|| {
        let (disk, at) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let store = open(at.path())?;
        let is_hidden = block_on(async {
            let put = store.put("key", "x".into()).await;
            mount(disk.path(), at.path())?;
            Ok(put.is_ok() && store.get("key").await.is_err())
        })?;
        let verdict = match is_hidden {
            true => "what it saved in the mount point is hidden by the disk",
            false => "it may have been fixed",
        };
        // Unlike `eprintln!`, this is shown for a test that passes.
        writeln!(stderr(), "EXPECTED FAILURE, a node starts without the store's disk: {verdict}")?;
        unmount(at.path())
    })
}
