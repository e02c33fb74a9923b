//! A second cluster that is started from a copy of the metadata, on the original's checkpoint store.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Result, ensure};
use driftwood_controller::view::StatusView;
use driftwood_lab::{Client, Cluster, Load, Loopback, wait};
use tempfile::TempDir;

use crate::{DRIFTWOOD, cluster, idle, inspect, listing};

/// The highest number that a generation in this store has.
pub fn newest_generation(store: &Path) -> u64 {
    let number = |name: &String| name.split_once('-')?.0.parse().ok();
    listing(&store.join("cluster/generations")).iter().filter_map(number).max().unwrap_or(0)
}

fn store(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("embedded/store")
}

fn nodes(cluster: &Cluster) -> Result<Vec<String>> {
    Ok(cluster.nodes()?.into_iter().map(|node| node.name).collect())
}

fn start_sleepers() -> Result<(Cluster, Load)> {
    let cluster = cluster().executors(1).anchors(1).set("DRIFTWOOD_SLEEP_AFTER_MS", "500").up()?;
    let load = Load::start(&cluster, idle(2))?;
    for name in load.programs() {
        wait::until("a program to sleep", || Ok(cluster.program(&name)?.state == "sleeping"))?;
    }
    wait::until("a confirmed generation", || Ok(newest_generation(&store(&cluster)) > 1))?;
    Ok((cluster, load))
}

/// The files of every program's latest checkpoint, with their bytes.
fn checkpoints(cluster: &Cluster, load: &Load) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for name in load.programs() {
        let it = inspect(cluster, &name)?;
        for layer in &it.history.latest.checkpoint.layers {
            let path = store(cluster).join(layer.key(it.program.id));
            files.insert(path.clone(), fs::read(path)?);
        }
    }
    Ok(files)
}

fn assert_untouched(files: &BTreeMap<PathBuf, Vec<u8>>) {
    for (path, bytes) in files {
        assert!(fs::read(path).is_ok_and(|it| it == *bytes), "{path:?} was deleted or overwritten");
    }
}

/// A local cluster with a copy of another's metadata, journal and key, and the very same store.
struct Drill {
    dir: TempDir,
    up: Option<Child>,
}

impl Drill {
    /// The original's nodes must be paused or dead.
    fn copy(original: &Cluster) -> Result<Self> {
        let drill = Self { dir: tempfile::tempdir()?, up: None };
        fs::create_dir(drill.dir.path().join("embedded"))?;
        for path in ["secrets.key", "embedded/metadata", "embedded/journal"] {
            let paths = [original.dir(), drill.dir.path()].map(|dir| dir.join(path));
            ensure!(Command::new("cp").arg("-a").args(paths).status()?.success());
        }
        std::os::unix::fs::symlink(store(original), drill.dir.path().join("embedded/store"))?;
        Ok(drill)
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(DRIFTWOOD);
        command.args(args.split(' ')).env("DRIFTWOOD_DIR", self.dir.path());
        command.env("DRIFTWOOD_SLEEP_AFTER_MS", "500");
        command
    }

    fn cli(&self, args: &str) -> Result<String> {
        let output = self.command(args).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Returns once every program is back. `up` would go on waiting for a green status.
    fn start(&mut self) -> Result<()> {
        let mut up = self.command("up --detach --executors=1 --anchors=1");
        self.up = Some(up.stdout(Stdio::null()).spawn()?);
        wait::until("the copy to doubt, and to have its programs back", || {
            Ok(self
                .problems()
                .is_ok_and(|it| matches!(&it[..], [one] if one.contains("claim-store"))))
        })
    }

    fn problems(&self) -> Result<Vec<String>> {
        Ok(serde_json::from_str::<StatusView>(&self.cli("status --json")?)?.problems)
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.cli(&format!("stop {name}"))?;
        self.cli(&format!("rm {name}")).map(drop)
    }

    fn has_evicted_its_executor(&self) -> Result<bool> {
        Ok(fs::read_to_string(self.dir.path().join("logs/executor-0.log"))?.contains("evicted"))
    }

    fn has_given_way(&self) -> Result<bool> {
        let log = fs::read_to_string(self.dir.path().join("logs/controller-0.log"))?;
        Ok(log.contains("this one's metadata is a copy"))
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        self.up.iter_mut().for_each(|up| _ = up.kill().and_then(|()| up.wait()));
        _ = self.cli("down");
    }
}

#[test]
fn a_copy_of_a_living_cluster_stops_before_it_leads_and_says_why() -> Result<()> {
    let (cluster, load) = start_sleepers()?;
    let files = checkpoints(&cluster, &load)?;
    nodes(&cluster)?.iter().try_for_each(|node| cluster.pause(node))?;
    let drill = Drill::copy(&cluster)?;
    nodes(&cluster)?.iter().try_for_each(|node| cluster.resume(node))?;

    let refusal = drill.cli("up --detach --executors=1 --anchors=1").unwrap_err().to_string();
    assert!(refusal.contains("this one's metadata is a copy"), "{refusal}");
    assert_untouched(&files);
    load.finish().map(drop)
}

#[test]
fn a_drill_harms_nothing_of_an_original_that_is_paused_and_stops_when_that_goes_on() -> Result<()> {
    let (cluster, load) = start_sleepers()?;
    let files = checkpoints(&cluster, &load)?;
    nodes(&cluster)?.iter().try_for_each(|node| cluster.pause(node))?;
    let mut drill = Drill::copy(&cluster)?;
    drill.start()?;
    // The other runs on, in a higher epoch than the original's anchor has seen.
    drill.remove(&load.program(0))?;
    assert_untouched(&files);

    nodes(&cluster)?.iter().try_for_each(|node| cluster.resume(node))?;
    wait::until("the copy's controller to stop", || drill.has_given_way())?;
    wait::until("the copy's executor to drop its programs", || drill.has_evicted_its_executor())?;
    assert_untouched(&files);
    cluster.kill("executor-0")?;
    cluster.wipe("executor-0")?;
    cluster.restart("executor-0")?;
    load.finish().map(drop)
}

#[test]
fn a_cold_restore_runs_at_once_and_deletes_once_it_has_claimed_the_store() -> Result<()> {
    let (cluster, load) = start_sleepers()?;
    let (files, name) = (checkpoints(&cluster, &load)?, load.program(0));
    let layers = store(&cluster).join(inspect(&cluster, &name)?.program.id.prefix());
    cluster.kill_all(&nodes(&cluster)?)?;
    let mut restored = Drill::copy(&cluster)?;
    restored.start()?;
    restored.remove(&name)?;
    assert_untouched(&files);

    restored.cli("claim-store")?;
    wait::until("the removed program's layers to go", || Ok(listing(&layers).is_empty()))?;
    wait::until("a green status", || Ok(restored.problems()?.is_empty()))?;
    drop((restored, load));
    cluster.down();
    Ok(())
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

mod replicated {
    use super::*;

    /// A local cluster's store nodes are indexed in its metadata nodes, so these are started by hand.
    #[test]
    fn a_copy_of_the_metadata_nodes_disks_is_in_doubt_and_the_disks_themselves_are_not()
    -> Result<()> {
        const TOKEN: &str = "a-token-that-is-long-enough-for-a-test";
        let (network, dir) = (Loopback::claim()?, tempfile::tempdir()?);
        let store = dir.path().join("store");
        fs::write(dir.path().join("key"), rand::random::<[u8; 32]>())?;
        let start_at = |first: u8, disks: &str, store: &str| -> Result<Vec<Process>> {
            let peers = [0, 1, 2].map(|host| format!("{network}.{}:2181", first + host));
            let servers = peers.join(",");
            let metadata = peers.iter().enumerate().map(|(index, address)| {
            format!("metadata --name m{index} --dir {disks}/{index} --listen {address} --peers {servers}")
        });
            let controller = format!(
                "controller --name c --dir c{first} --listen {network}.{first}:7000 \
             --control-listen {network}.{first}:7001 --secrets-key-file key --metadata zk://{servers} --journal file://{0}/journal \
             --store file://{0}/{store}",
                dir.path().display()
            );
            let spawn = |args: String| {
                let mut node = Command::new(DRIFTWOOD);
                node.current_dir(dir.path())
                    .arg("node")
                    .args(args.split(' '))
                    .env("DRIFTWOOD_TOKEN", TOKEN);
                let log = dir.path().join(format!("log-{first}"));
                let log = fs::File::options().create(true).append(true).open(log)?;
                Ok(Process(node.stdout(Stdio::null()).stderr(log).spawn()?))
            };
            metadata.chain([controller]).map(spawn).collect()
        };
        let start = |disks| start_at(1, disks, "store");
        let run = || -> Result<_> {
            let (nodes, before) = (start("original")?, newest_generation(&store));
            wait::until("a confirmed generation", || Ok(newest_generation(&store) > before + 1))?;
            Ok(nodes)
        };
        drop(run()?);
        for paths in [["original", "copy"], ["original", "drill"], ["store", "drills-store"]] {
            ensure!(
                Command::new("cp")
                    .current_dir(dir.path())
                    .arg("-a")
                    .args(paths)
                    .status()?
                    .success()
            );
        }

        let (nodes, client) =
            (start("copy")?, Client::remote(DRIFTWOOD, &format!("http://{network}.1:7000")));
        wait::until("the copy to be noticed", || {
            let status = client.command().env("DRIFTWOOD_TOKEN", TOKEN).arg("status").output()?;
            Ok(String::from_utf8(status.stdout)?.contains("has been copied to other disks"))
        })?;
        drop(nodes);

        // As with store nodes, no generation of the original's shows in this one's store.
        let _original = run()?;
        let mut drill = start_at(4, "drill", "drills-store")?;
        wait::until("the drill's controller to stop", || Ok(drill[3].0.try_wait()?.is_some()))?;
        let log = fs::read_to_string(dir.path().join("log-4"))?;
        assert!(log.contains("this one's metadata is a copy"), "{log}");
        Ok(())
    }
}
