//! A program's workspace, as `driftwood cp` and the program itself see it.

use std::collections::BTreeMap;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, thread};

use anyhow::Result;
use driftwood_lab::{Cluster, Role, wait};
use tempfile::TempDir;

use crate::rig::{User, cluster, deploy, move_then_crash, refusal};

const WORKSPACE: &str = "workspace.size = '64MiB'";

/// A large file, a script, a link, an empty file, an empty directory, and more names than one reply takes.
fn sample() -> Result<TempDir> {
    let (dir, mut noise) = (tempfile::tempdir()?, vec![0; 3_000_000]);
    let at = |name: &str| dir.path().join(name);
    rand::fill(&mut noise[..]);
    fs::create_dir_all(at("deep/empty")).and(fs::create_dir(at("many")))?;
    fs::write(at("deep/large"), noise).and(fs::write(at("nothing"), ""))?;
    fs::write(at("script"), "run").and(symlink("../script", at("deep/link")))?;
    fs::set_permissions(at("script"), fs::Permissions::from_mode(0o755))?;
    (0..2200).try_for_each(|index| fs::write(at(&format!("many/{index:0>250}")), "é"))?;
    Ok(dir)
}

/// Each path's type and owner's permissions, and its contents.
fn survey(top: &Path) -> Result<BTreeMap<PathBuf, (u32, Vec<u8>)>> {
    let (mut found, mut dirs) = (BTreeMap::new(), vec![top.to_owned()]);
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let metadata = fs::symlink_metadata(&path)?;
            let facts =
                (metadata.permissions().mode() & 0o170_700, fs::read(&path).unwrap_or_default());
            found.insert(path.strip_prefix(top)?.to_owned(), facts);
            dirs.extend(metadata.is_dir().then_some(path));
        }
    }
    Ok(found)
}

fn copy_in(cluster: &Cluster, local: &Path, remote: &str) -> Result<()> {
    cluster.cli(&["cp", &local.to_string_lossy(), remote]).map(drop)
}

fn assert_holds(cluster: &Cluster, remote: &str, sample: &TempDir) -> Result<()> {
    let out = tempfile::tempdir()?;
    cluster.cli(&["cp", &format!("{remote}/."), &out.path().to_string_lossy()])?;
    assert!(survey(out.path())? == survey(sample.path())?, "{remote} is not what was copied in");
    Ok(())
}

#[test]
fn copies_go_on_through_a_move_a_crash_and_an_upgrade_and_are_replayed() -> Result<()> {
    let (cluster, sample, is_over) = (cluster(WORKSPACE)?, sample()?, AtomicBool::new(false));
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    thread::scope(|scope| {
        let copier = scope.spawn(|| {
            loop {
                copy_in(&cluster, &sample.path().join("."), "a:/workspace/tree")?;
                assert_holds(&cluster, "a:/workspace/tree", &sample)?;
                if is_over.load(Ordering::Relaxed) {
                    return anyhow::Ok(());
                }
            }
        });
        let faults = move_then_crash(&cluster, "a")
            .and_then(|()| deploy(&cluster, &format!("{WORKSPACE}\nenv.VERSION = '2'")))
            .and_then(|()| cluster.cli(&["upgrade", "a"]));
        is_over.store(true, Ordering::Relaxed);
        copier.join().unwrap().and(faults)
    })?;
    assert_eq!(user.ask("read-file /workspace/tree/deep/link")?, "run");

    copy_in(&cluster, &sample.path().join("script"), "a:/tmp")?;
    assert_eq!(user.ask("read-file /tmp/script")?, "run");
    cluster.cli(&["replay", "a"]).map(drop)
}

#[test]
fn a_copy_that_cannot_be_made_says_why_and_leaves_nothing() -> Result<()> {
    let (cluster, sample) = (cluster("")?, sample()?);
    cluster.start("probe", "a", &[])?;
    let large = sample.path().join("deep/large").to_string_lossy().into_owned();
    assert!(refusal(&cluster, &["cp", &large, "a:/workspace/large"]).contains("[workspace]"));

    deploy(&cluster, "workspace.size = '1MiB'")?;
    cluster.cli(&["upgrade", "a"])?;
    for (source, destination, why) in [
        (&*large, "a:/workspace", "no room"),
        (&*large, "a:/large", "only /tmp and /workspace"),
        (&*large, "nobody:/workspace", "nobody"),
        (&*large, "a:workspace", "one path must be local"),
        ("./absent", "a:/workspace", "cannot read"),
        ("a:/workspace/absent", &*large, "no such file"),
    ] {
        let complaint = refusal(&cluster, &["cp", source, destination]);
        assert!(complaint.contains(why), "{complaint}");
    }
    assert_holds(&cluster, "a:/workspace", &tempfile::tempdir()?)
}

#[test]
fn a_fork_has_its_own_and_new_code_needs_only_the_stores_to_find_it() -> Result<()> {
    let (cluster, sample) = (cluster(WORKSPACE)?, sample()?);
    let mut parent = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    copy_in(&cluster, sample.path(), "a:/workspace/tree")?;
    assert_eq!(parent.ask("write-file /workspace/who both")?, "");
    deploy(&cluster, &format!("{WORKSPACE}\nenv.VERSION = '2'"))?;
    cluster.cli(&["upgrade", "a"])?;
    cluster.cli(&["fork", "a", "--name", "b"])?;
    let mut child = User::connect(&cluster.program("b")?, "anchor-0")?;
    assert_eq!(parent.ask("write-file /workspace/who parent")?, "");
    assert_eq!(
        [child.ask("read-file /workspace/who")?, child.ask("write-file /workspace/who child")?],
        ["both", ""]
    );

    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    executors
        .iter()
        .try_for_each(|name| cluster.wipe(name).and_then(|()| cluster.restart(name)))?;
    for (name, mut user, who) in [("a", parent, "parent"), ("b", child, "child")] {
        assert_eq!(user.ask("read-file /workspace/who")?, who);
        assert_holds(&cluster, &format!("{name}:/workspace/tree"), &sample)?;
    }
    Ok(())
}

#[test]
fn a_long_sleeper_keeps_its_files_and_a_copy_wakes_it() -> Result<()> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).set("DRIFTWOOD_SLEEP_AFTER_MS", "300");
    let (cluster, sample) = (cluster.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300").up()?, sample()?);
    deploy(&cluster, WORKSPACE)?;
    cluster.start("probe", "a", &[])?;
    let put_away =
        || wait::until("it to be put away", || Ok(cluster.program("a")?.executor.is_none()));
    put_away()?;
    copy_in(&cluster, sample.path(), "a:/workspace/tree")?;
    put_away()?;
    assert_holds(&cluster, "a:/workspace/tree", &sample)
}
