//! Nodes that are given the wrong stores, and stores that are given to the wrong cluster.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Child, Command};

use anyhow::{Context, Result};
use driftwood::node::membership::marks;
use driftwood_lab::{Cluster, Load, Role, Workload, wait};

use crate::{DRIFTWOOD, cluster, deploy_wasm, idle, listing};

fn id_of(cluster: &Cluster) -> Result<String> {
    let marks = marks::read(&cluster.node("controller-0")?.dir)?;
    Ok(marks.first().context("the controller's disk is not marked")?.to_string())
}

fn embedded(cluster: &Cluster, store: &str) -> String {
    format!("file://{}/embedded/{store}", cluster.dir().display())
}

/// Starts `p`, which ends at once, and of which only the metadata store then knows.
fn leave_a_program(cluster: &Cluster) -> Result<()> {
    let module = r#"(module (memory (export "memory") 1) (func (export "_start")))"#;
    deploy_wasm(cluster, "app", &wat::parse_str(module)?, "")?;
    cluster.start("app", "p", &[]).map(drop)
}

/// A node that was killed, and started by hand with other values for some of its flags.
struct Mistyped {
    process: Child,
    log: tempfile::NamedTempFile,
}

impl Mistyped {
    fn start(cluster: &Cluster, node: &str, flags: &[(&str, &str)]) -> Result<Self> {
        let command = Self::command(cluster, node)?;
        cluster.kill(node)?;
        Self::spawn(&command, flags)
    }

    /// The arguments and the environment of a running node.
    fn command(cluster: &Cluster, node: &str) -> Result<[Vec<String>; 2]> {
        let pid = cluster.node(node)?.pid;
        let read = |file| -> Result<Vec<String>> {
            let bytes = fs::read(format!("/proc/{pid}/{file}"))?;
            let words = bytes.split(|byte| *byte == 0).filter(|word| !word.is_empty());
            Ok(words.map(|word| OsStr::from_bytes(word).to_string_lossy().into_owned()).collect())
        };
        Ok([read("cmdline")?, read("environ")?])
    }

    fn spawn([args, variables]: &[Vec<String>; 2], flags: &[(&str, &str)]) -> Result<Self> {
        let (mut args, log) = (args.clone(), tempfile::NamedTempFile::new()?);
        for (flag, value) in flags {
            let at = args.iter().position(|arg| arg == flag).context("there is no such flag")?;
            args[at + 1] = (*value).to_owned();
        }
        let mut command = Command::new(DRIFTWOOD);
        command.args(&args[1..]).envs(variables.iter().filter_map(|it| it.split_once('=')));
        Ok(Self { process: command.stderr(log.reopen()?).spawn()?, log })
    }

    fn refusal(mut self) -> Result<String> {
        wait::until("the node to refuse", || Ok(self.process.try_wait()?.is_some()))?;
        Ok(fs::read_to_string(self.log.path())?)
    }
}

impl Drop for Mistyped {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_node_with_a_mistyped_store_is_refused_even_with_an_empty_disk() -> Result<()> {
    let (cluster, other) = (cluster().executors(2).up()?, cluster().executors(1).anchors(1).up()?);
    let (ours, theirs) = (id_of(&cluster)?, id_of(&other)?);
    let load = Load::start(&cluster, Workload::light(2))?;
    for node in ["executor-1", "controller-0"] {
        let command = Mistyped::command(&cluster, node)?;
        cluster.kill(node)?;
        cluster.wipe(node)?;
        let refusal = |flag, url: &str| Mistyped::spawn(&command, &[(flag, url)])?.refusal();
        for (flag, store) in
            [("--metadata", "metadata"), ("--journal", "journal"), ("--store", "store")]
        {
            let refusal = refusal(flag, &embedded(&other, store))?;
            assert!(refusal.contains(&ours) && refusal.contains(&theirs), "{refusal}");
        }
        for (flag, typo) in
            [("--metadata", "metadta"), ("--journal", "jornal"), ("--store", "stor")]
        {
            let refusal = refusal(flag, &embedded(&cluster, typo))?;
            assert!(refusal.contains(&ours), "{refusal}");
        }
        assert!(!cluster.dir().join("embedded/metadta").exists());
        cluster.restart(node)?;
        load.wait_until_served()?;
    }
    load.finish().map(drop)
}

#[test]
fn nodes_keep_their_programs_while_another_clusters_controller_has_their_controllers_port()
-> Result<()> {
    let cluster = cluster().executors(2).up()?;
    let (ours, load) = (id_of(&cluster)?, Load::start(&cluster, Workload::light(2))?);
    let elsewhere = tempfile::tempdir()?;
    let [dir, metadata, journal, store] = ["dir", "metadata", "journal", "store"]
        .map(|name| format!("file://{}/{name}", elsewhere.path().display()));
    let dir = &dir["file://".len()..];
    let flags =
        [("--dir", dir), ("--metadata", &metadata), ("--journal", &journal), ("--store", &store)];
    let stranger = Mistyped::start(&cluster, "controller-0", &flags)?;
    for node in ["executor-0", "executor-1", "anchor-0", "anchor-1"] {
        wait::until("a node to name both clusters", || {
            let Some(theirs) = marks::read(Path::new(dir))?.pop() else { return Ok(false) };
            let log = fs::read_to_string(cluster.dir().join(format!("logs/{node}.log")))?;
            Ok(log.lines().any(|line| line.contains(&ours) && line.contains(&theirs.to_string())))
        })?;
    }
    load.wait_until_served()?;
    drop(stranger);
    cluster.restart("controller-0")?;
    load.wait_until_served()?;
    load.finish().map(drop)
}

#[test]
fn a_second_cluster_is_refused_the_checkpoint_store_of_the_first() -> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_SLEEP_AFTER_MS", "500").up()?;
    let load = Load::start(&cluster, idle(1))?;
    let (store, staging) = (cluster.dir().join("embedded/store"), tempfile::tempdir()?);
    wait::until("a checkpoint", || {
        Ok(crate::inspect(&cluster, &load.program(0))?.history.layers().next().is_some())
    })?;
    fs::create_dir(staging.path().join("embedded"))?;
    std::os::unix::fs::symlink(&store, staging.path().join("embedded/store"))?;
    let run = |args: &[&str]| {
        Command::new(DRIFTWOOD).args(args).env("DRIFTWOOD_DIR", staging.path()).output()
    };
    let refusal = || -> Result<String> {
        let up = run(&["up", "--detach", "--executors=1", "--anchors=1"])?;
        run(&["down"])?;
        assert!(!up.status.success());
        Ok(String::from_utf8(up.stderr)?)
    };
    let (id, complaint) = (id_of(&cluster)?, refusal()?);
    assert!(complaint.contains(&id), "{complaint}");

    // Its objects show that it is in use, should it lose the claim, and that is put back.
    cluster.kill("controller-0")?;
    fs::remove_dir_all(store.join("cluster"))?;
    let complaint = refusal()?;
    assert!(complaint.contains("holds programs' data"), "{complaint}");
    cluster.restart("controller-0")?;
    wait::until("a new claim", || {
        // The leader soon puts other objects beside it, which claim nothing.
        let mut claims = listing(&store.join("cluster"));
        claims.retain(|name| name != "generations" && name != "trial");
        Ok(claims == [id.clone()])
    })?;
    load.finish().map(drop)
}

#[test]
fn up_makes_no_new_cluster_over_one_whose_metadata_is_missing() -> Result<()> {
    let cluster = cluster().executors(1).anchors(1).up()?;
    leave_a_program(&cluster)?;
    cluster.cli(&["down"])?;
    let (metadata, aside) = (cluster.dir().join("embedded/metadata"), cluster.dir().join("aside"));
    fs::rename(&metadata, &aside)?;
    // Missing, and then empty, as a mount point is.
    for _ in 0..2 {
        let complaint = cluster.cli(&["up", "--detach"]).expect_err("it came up").to_string();
        assert!(complaint.contains(&id_of(&cluster)?), "{complaint}");
        fs::create_dir_all(&metadata)?;
    }
    fs::remove_dir_all(&metadata)?;
    fs::rename(&aside, &metadata)?;
    cluster.cli(&["up", "--detach"])?;
    cluster.program("p").map(drop)
}

mod replicated {
    use super::*;

    #[test]
    fn a_journal_node_makes_nothing_in_a_blank_ensemble_and_a_running_controller_stays_out()
    -> Result<()> {
        let cluster = cluster().replicated(true).executors(1).anchors(1).up()?;
        leave_a_program(&cluster)?;
        let ours = id_of(&cluster)?;
        let nodes = cluster.names(Role::Metadata)?;
        let path = |name: String| cluster.dir().join(name);
        cluster.kill_all(&[&nodes[..], &["journal-0".to_owned()]].concat())?;
        for node in &nodes {
            fs::rename(path(node.clone()), path(format!("{node}.real")))?;
            fs::remove_file(path(format!("run/{node}.fingerprint")))?;
        }
        nodes.iter().try_for_each(|node| cluster.restart(node))?;

        let complaint = cluster.restart("journal-0").expect_err("it started").to_string();
        assert!(complaint.contains(&ours), "{complaint}");
        // One that follows a leader has no reason to look.
        cluster.kill("controller-1")?;
        wait::until("the controller to meet the blank ensemble", || {
            Ok(fs::read_to_string(path("logs/controller-0.log".into()))?
                .contains("holds no cluster"))
        })?;

        cluster.cli(&["down"])?;
        for node in &nodes {
            let dir = path(format!("{node}/version-2"));
            for file in listing(&dir) {
                let text = String::from_utf8_lossy(&fs::read(dir.join(file))?).into_owned();
                assert!(!text.contains("/ledgers/LAYOUT") && !text.contains("/driftwood/"));
            }
            cluster.wipe(node)?;
            fs::rename(path(format!("{node}.real")), path(node.clone()))?;
        }
        cluster.cli(&["up", "--detach"])?;
        cluster.program("p").map(drop)
    }

    #[test]
    fn journal_and_store_nodes_refuse_each_others_disks() -> Result<()> {
        let cluster = cluster().replicated(true).executors(1).anchors(1).up()?;
        cluster.kill_all(&["journal-0", "store-0"])?;
        let [journal, store, aside] =
            ["journal-0", "store-0", "aside"].map(|it| cluster.dir().join(it));
        let swap = || {
            [(&journal, &aside), (&store, &journal), (&aside, &store)]
                .into_iter()
                .try_for_each(|(from, to)| fs::rename(from, to))
        };
        let logs = listing(&journal.join("journal/current"));
        swap()?;
        for (node, owner) in [("store-0", "journal"), ("journal-0", "store")] {
            let complaint = cluster.restart(node).expect_err("it started").to_string();
            assert!(complaint.contains(&format!("is the disk of a {owner} node")), "{complaint}");
        }
        swap()?;
        assert_eq!(listing(&journal.join("journal/current")), logs);
        cluster.restart("journal-0").and_then(|()| cluster.restart("store-0"))
    }
}
