//! A whole cluster on one disk, which somebody else fills.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use driftwood::disk_space::{Use, measure};
use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_lab::{Cluster, Load, Role, wait, with_own_mounts};
use rustix::fs::{FallocateFlags, fallocate};

use crate::{cluster, deploy_wasm, listing, write_heavy};

/// Grows a file until `purpose` has no room left.
fn fill_for(purpose: Use, disk: &Path) -> Result<()> {
    let filler = File::options().create(true).append(true).open(disk.join("filler"))?;
    let room_bytes = measure(disk)?.room_bytes(purpose);
    if room_bytes > 0 {
        fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), room_bytes)?;
    }
    Ok(())
}

fn copies_of_layers(cluster: &Cluster) -> Result<usize> {
    let executors = cluster.names(Role::Executor)?;
    let files = executors.iter().flat_map(|it| listing(&cluster.dir().join(it).join("cache")));
    Ok(files.filter(|name| name.starts_with("programs")).count())
}

fn problems(cluster: &Cluster) -> Result<String> {
    let status: serde_json::Value = serde_json::from_str(&cluster.cli(&["status", "--json"])?)?;
    Ok(status["problems"].to_string())
}

fn small_disk(size: &str) -> Result<tempfile::TempDir> {
    let disk = tempfile::tempdir()?;
    let mount = ["-t", "tmpfs", "-o", &format!("size={size}"), "none"];
    ensure!(Command::new("mount").args(mount).arg(disk.path()).status()?.success());
    Ok(disk)
}

fn fill_the_disk(replicated: bool) -> Result<()> {
    let disk = small_disk("2g")?;
    let disk = disk.path();
    let cluster = cluster().replicated(replicated).within(disk).up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let brief = wat::parse_str(r#"(memory (export "memory") 1) (func (export "_start"))"#)?;
    deploy_wasm(&cluster, "brief", &brief, "")?;
    wait::until("copies on executors' disks", || Ok(copies_of_layers(&cluster)? >= 2))?;

    let mut starts = 0;
    wait::until("a start to be refused", || {
        fill_for(Use::NewCopies, disk)?;
        starts += 1;
        let start = cluster.start("brief", &format!("more-{starts}"), &[]);
        Ok(start.is_err_and(|refusal| format!("{refusal:#}").contains("short of disk"))
            && problems(&cluster)?.contains("short of disk"))
    })?;

    wait::until("the copies to give way, and the store to stop", || {
        fill_for(Use::Store, disk)?;
        Ok(copies_of_layers(&cluster)? == 0 && problems(&cluster)?.contains("store"))
    })?;
    for _ in 0..3 {
        load.wait_until_served()?;
        ensure!(!measure(disk)?.is_short_for(Use::Journal));
    }

    fs::remove_file(disk.join("filler"))?;
    wait::until("a green status", || Ok(problems(&cluster)? == "[]"))?;
    ensure!(copies_of_layers(&cluster)? > 0);
    load.finish().map(drop)
}

mod replicated {
    use super::*;

    #[test]
    fn starts_copies_and_store_nodes_give_way_to_the_journal_in_that_order() -> Result<()> {
        with_own_mounts(|| fill_the_disk(true))
    }
}

#[test]
fn starts_copies_and_a_store_of_files_give_way_to_the_embedded_journal() -> Result<()> {
    with_own_mounts(|| fill_the_disk(false))
}

/// The test stands in for executors, and drops a mebibyte of copies whenever they would. Its clock is virtual.
/// The bug is open: see `journal/bugs/a-large-checkpoint-was-refused-beside-droppable-copies.md`.
#[test]
fn expected_failure_copies_give_way_to_a_checkpoint_that_is_larger_than_a_step() -> Result<()> {
    with_own_mounts(|| {
        let disk = small_disk("200m")?;
        let disk = disk.path();
        let store = Store::open(&format!("file://{}", disk.display()), None, Keys::for_tests())?;
        fill_for(Use::NewCopies, disk)?;
        let copies = File::options().write(true).open(disk.join("filler"))?;
        let give_way = async {
            loop {
                if measure(disk)?.is_short_for(Use::KeptCopies) {
                    copies.set_len(copies.metadata()?.len().saturating_sub(1 << 20))?;
                }
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build()?.block_on(async {
            tokio::select! {
                stored = store.put("large", vec![0; 30 << 20].into()) => {
                    ensure!(stored.is_err(), "it fits now, so the known issue is fixed");
                    Ok(())
                }
                failed = give_way => failed,
            }
        })
    })
}
