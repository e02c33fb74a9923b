//! A local cluster of real processes, and the harm that can be done to them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use driftwood_tls::Credentials;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::certificate::CERTIFICATE;
use crate::client::{Client, Settings};
use crate::cpus::Cpus;
use crate::quiet_cores::QuietCores;
use crate::revocations::{Damage, Revocation, Revocations};
use crate::workload::Shape;
use crate::{disk, folders, stop_points, tree, wait};

const LOG_LINES_SHOWN: usize = 40;
/// Long enough that a busy machine gets no executor evicted. One that is killed is still replaced
/// at once, since its connection closes.
const PATIENT_EVICT_AFTER_MS: &str = "5000";

/// A running cluster in a directory of its own. It has all the methods of a [`Client`] too.
///
/// Dropping it kills every node and prints the end of their logs, which the test harness shows
/// only if the test failed. Set `DRIFTWOOD_LAB_KEEP` to keep the directory as well.
///
/// # Panics
///
/// When it is dropped, if a replay was revoked that no [damage](Self::expect_damage) explains. So
/// every test fails on that, whatever it set out to check.
pub struct Cluster {
    client: Client,
    dir: TempDir,
    replicated: bool,
    show_logs: bool,
    revocations: Mutex<Revocations>,
    /// Held while some copies of objects are being damaged, or are yet to be put back.
    pub(crate) damaging: Mutex<()>,
    _cores: Option<QuietCores>,
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    /// Stays the same across restarts.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Where it stands.
    pub rack: Option<String>,
    /// Its latest process, which may be dead.
    pub pid: i32,
    /// When that process started, in clock ticks. A dead node's pid is soon somebody else's.
    pid_started: u64,
    /// Its disk.
    pub dir: PathBuf,
    /// What all its processes have logged. It is not on that disk.
    log: PathBuf,
    /// On loopback, its main one first.
    pub ports: Vec<u16>,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Runs programs.
    Executor,
    /// Owns sockets.
    Anchor,
    /// Places programs.
    Controller,
    /// Holds logs.
    Journal,
    /// Holds the controller's records.
    Metadata,
    /// Holds checkpoints.
    Store,
}

/// Says what cluster to start. The default has two executors in two racks, and two anchors.
///
/// So that a busy machine moves no program, it is slow to evict an executor and does not rebalance,
/// unless it is [as shipped](Self::as_shipped).
#[derive(Clone, Debug)]
pub struct ClusterBuilder {
    binary: PathBuf,
    shape: Shape,
    replicated: bool,
    tls: bool,
    insecure: bool,
    outside_tls: bool,
    as_shipped: bool,
    cpus: Option<Cpus>,
    parent: Option<PathBuf>,
    settings: Settings,
}

impl ClusterBuilder {
    /// That many executors, each in a rack of its own.
    pub fn executors(self, executors: usize) -> Self {
        Self { shape: Shape { executors, racks: executors, ..self.shape }, ..self }
    }

    /// That many anchors.
    pub fn anchors(self, anchors: usize) -> Self {
        Self { shape: Shape { anchors, ..self.shape }, ..self }
    }

    /// Replicated stores instead of the embedded ones.
    pub fn replicated(self, replicated: bool) -> Self {
        Self { replicated, ..self }
    }

    /// Its folder is made in this one.
    pub fn within(self, parent: &Path) -> Self {
        Self { parent: Some(parent.into()), ..self }
    }

    /// Mutual TLS between the nodes.
    pub fn tls(self, tls: bool) -> Self {
        Self { tls, ..self }
    }

    /// Replicated stores without TLS, unless every node is to have it.
    pub fn insecure(self, insecure: bool) -> Self {
        Self { insecure, ..self }
    }

    /// Has anchors show users the lab's [certificate](CERTIFICATE), and trust servers that show it.
    /// It is in the cluster's directory, as `outside.pem`.
    pub fn outside_tls(self, outside_tls: bool) -> Self {
        Self { outside_tls, ..self }
    }

    /// Keeps the timeouts and the rebalancing that users get, for a test of those. Such a cluster
    /// waits for cores of its own, if some have been set aside.
    pub fn as_shipped(self) -> Self {
        Self { as_shipped: true, ..self }
    }

    /// Confines every node to these cores.
    pub fn cpus(self, cpus: Option<Cpus>) -> Self {
        Self { cpus, ..self }
    }

    /// Has anchors trust the servers that are signed by a certificate in this PEM file.
    pub fn trust(self, certificate: &Path) -> Self {
        self.set("DRIFTWOOD_UPSTREAM_CA", certificate)
    }

    /// Gives every node an environment variable, also when it is restarted.
    pub fn set(mut self, variable: &'static str, value: impl Into<OsString>) -> Self {
        self.settings.push((variable, value.into()));
        self
    }

    pub(crate) fn shape(self, shape: Shape) -> Self {
        Self { shape, ..self }
    }

    /// Returns once the cluster serves.
    pub fn up(self) -> Result<Cluster> {
        let Self { binary, shape, replicated, tls, insecure, outside_tls, .. } = self;
        let Shape { executors, racks, anchors, zones } = shape;
        let mut dir = match &self.parent {
            Some(parent) => TempDir::new_in(parent)?,
            None => folders::temporary("cluster-")?,
        };
        dir.disable_cleanup(std::env::var_os("DRIFTWOOD_LAB_KEEP").is_some());
        let mut settings: Settings = vec![
            ("DRIFTWOOD_TEST_COMPILER_MEMO", folders::compiler_memo(&binary)?.into()),
            ("DRIFTWOOD_TEST_STOP_POINTS", stop_points::folder(dir.path()).into()),
        ];
        let mut cores = None;
        if self.as_shipped {
            cores = QuietCores::claim()?;
        } else {
            settings.push(("DRIFTWOOD_EVICT_AFTER_MS", PATIENT_EVICT_AFTER_MS.into()));
            settings.push(("DRIFTWOOD_NO_REBALANCE", "true".into()));
        }
        settings.extend(self.settings);
        let cpus = self.cpus.or(cores.as_ref().map(|it| it.cpus));
        if outside_tls {
            let file = dir.path().join("outside.pem");
            std::fs::write(&file, &CERTIFICATE.pem)?;
            let variables = ["DRIFTWOOD_USER_CERT", "DRIFTWOOD_USER_KEY", "DRIFTWOOD_UPSTREAM_CA"];
            settings.extend(variables.map(|variable| (variable, file.clone().into())));
        }
        let client = Client::local(binary, dir.path(), cpus, settings);
        let (revocations, damaging) = Default::default();
        let cluster = Cluster {
            client,
            dir,
            replicated,
            show_logs: true,
            revocations,
            damaging,
            _cores: cores,
        };
        let up = format!("up --detach --executors {executors} --racks {racks} --anchors {anchors}");
        let up = zones.map_or(up.clone(), |zones| format!("{up} --zones {zones}"));
        let flags =
            [(replicated, "--replicated"), (tls, "--tls"), (insecure && !tls, "--insecure")];
        let flags = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag));
        let args: Vec<_> = up.split(' ').chain(flags).collect();
        cluster.cli(&args)?;
        Ok(cluster)
    }
}

impl Cluster {
    /// In a test of the `driftwood` crate, `binary` is `env!("CARGO_BIN_EXE_driftwood")`.
    pub fn builder(binary: impl Into<PathBuf>) -> ClusterBuilder {
        let shape = Shape { executors: 2, racks: 2, anchors: 2, zones: None };
        ClusterBuilder {
            binary: binary.into(),
            shape,
            replicated: false,
            tls: false,
            insecure: false,
            outside_tls: false,
            as_shipped: false,
            cpus: None,
            parent: None,
            settings: Vec::new(),
        }
    }

    /// The directory that holds `cluster.json`.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// What opens its replicated stores, unless they are [insecure](ClusterBuilder::insecure).
    pub fn store_credentials(&self) -> Result<Option<Credentials>> {
        let certs = self.dir().join("certs/store-0");
        Ok(certs.exists().then(|| Credentials::load(&certs)).transpose()?)
    }

    pub(crate) fn is_replicated(&self) -> bool {
        self.replicated
    }

    /// Every node, dead or alive.
    pub fn nodes(&self) -> Result<Vec<Node>> {
        #[derive(Deserialize)]
        struct Listing {
            nodes: Vec<Node>,
        }
        let listing = fs::read(self.dir().join("cluster.json")).context("no cluster.json")?;
        Ok(serde_json::from_slice::<Listing>(&listing).context("bad cluster.json")?.nodes)
    }

    /// The names of the nodes with one role.
    pub fn names(&self, role: Role) -> Result<Vec<String>> {
        let nodes = self.nodes()?.into_iter().filter(|node| node.role == role);
        Ok(nodes.map(|node| node.name).collect())
    }

    /// Looks one node up.
    pub fn node(&self, name: &str) -> Result<Node> {
        let node = self.nodes()?.into_iter().find(|node| node.name == name);
        node.with_context(|| format!("there is no node {name}"))
    }

    /// `kill -9`. Returns once the process is gone.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.kill_all(&[name])
    }

    /// Kills the nodes at the same moment. Returns once they are gone.
    pub fn kill_all(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let nodes = names.iter().map(|name| self.node(name.as_ref()));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.iter().try_for_each(|node| node.signal(Signal::KILL))?;
        wait::until("killed nodes to end", || Ok(!nodes.iter().any(Node::is_alive)))
    }

    /// `SIGTERM`. Returns once the process has ended.
    pub fn terminate(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        node.signal(Signal::TERM)?;
        wait::until(&format!("{name} to exit"), || Ok(!node.is_alive()))
    }

    /// `SIGSTOP`. Returns once every thread has stopped.
    pub fn pause(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        node.signal(Signal::STOP)?;
        wait::until(&format!("{name} to stop"), || Ok(node.is_paused()))
    }

    /// `SIGCONT`.
    pub fn resume(&self, name: &str) -> Result<()> {
        self.node(name)?.signal(Signal::CONT)
    }

    /// Starts a dead node again.
    pub fn restart(&self, name: &str) -> Result<()> {
        self.cli(&["up", "--detach", "--only", name]).map(drop)
    }

    /// Like [`restart`](Self::restart), but a store may refuse a damaged disk, and gets a new one.
    pub fn restart_or_replace(&self, name: &str) -> Result<()> {
        self.restart(name).or_else(|refusal| {
            let node = self.node(name)?;
            if !matches!(node.role, Role::Journal | Role::Metadata) || node.is_alive() {
                return Err(refusal);
            }
            self.wipe(name)?;
            self.restart(name)
        })
    }

    /// Deletes a dead node's disk.
    pub fn wipe(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        ensure!(!node.is_alive(), "kill {name} before taking its disk away");
        if node.dir.exists() {
            fs::remove_dir_all(&node.dir).with_context(|| format!("cannot wipe {name}"))?;
        }
        Ok(())
    }

    /// Makes every write of a living node's to a file fail, its log included.
    pub fn fill_disk(&self, name: &str) -> Result<()> {
        disk::limit(self.node(name)?.pid, Some(0))
    }

    /// Undoes [`fill_disk`](Self::fill_disk). Journal and metadata nodes shut down when they cannot
    /// write, and may still be doing so, so those are restarted.
    pub fn free_disk(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        if matches!(node.role, Role::Journal | Role::Metadata) {
            _ = node.signal(Signal::KILL);
            wait::until(&format!("{name} to end"), || Ok(!node.is_alive()))?;
            return self.restart(name);
        }
        ensure!(node.is_alive(), "{name} did not survive a full disk");
        disk::limit(node.pid, None)
    }

    /// Copies the disk of a node that is paused or dead.
    pub fn snapshot(&self, name: &str) -> Result<TempDir> {
        let snapshot = folders::temporary("snapshot-")?;
        copy_tree(&self.node(name)?.dir, snapshot.path())?;
        Ok(snapshot)
    }

    /// Gives a dead node the disk that it had at a [`snapshot`](Self::snapshot).
    pub fn restore(&self, name: &str, snapshot: &TempDir) -> Result<()> {
        self.wipe(name)?;
        copy_tree(snapshot.path(), &self.node(name)?.dir)
    }

    /// Changes a few bytes of each file on a dead node's disk. Returns how many files.
    pub fn corrupt(&self, name: &str) -> Result<usize> {
        self.expect_damage(Damage::DiskOf(name.to_owned()));
        disk::corrupt(&self.node(name)?.dir)
    }

    /// Accepts the replays that are revoked from now on because they meet this damage.
    pub fn expect_damage(&self, damage: Damage) {
        self.read_revocations().handle_damage(damage);
    }

    /// The revoked replays that nothing explains, each of which the caller must now report.
    pub(crate) fn take_revocations(&self) -> BTreeSet<Revocation> {
        self.read_revocations().take_unexplained()
    }

    fn read_revocations(&self) -> MutexGuard<'_, Revocations> {
        let mut revocations = self.revocations.lock();
        for node in self.nodes().unwrap_or_default() {
            if matches!(node.role, Role::Executor | Role::Controller) {
                // A node that never started has no log.
                _ = revocations.read_log(&node.name, &node.log);
            }
        }
        revocations
    }

    /// Tears the cluster down without printing its logs.
    pub fn down(mut self) {
        self.show_logs = false;
    }

    fn print_logs(&self) {
        let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
        let near = entries(self.dir()).flat_map(|entry| {
            entries(&entry.path()).chain([entry]).map(|entry| entry.path()).collect::<Vec<_>>()
        });
        let mut logs: Vec<_> =
            near.filter(|path| path.extension() == Some("log".as_ref())).collect();
        logs.sort();
        for path in logs {
            let log = fs::read(&path).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            eprintln!("──── {}", path.display());
            let skipped = log.lines().count().saturating_sub(LOG_LINES_SHOWN);
            log.lines().skip(skipped).for_each(|line| eprintln!("{line}"));
        }
    }
}

impl Deref for Cluster {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let revoked = self.take_revocations();
        if self.show_logs || !revoked.is_empty() {
            self.print_logs();
        }
        // Not `driftwood down`: this has to work on paused nodes, and when that is what broke.
        let nodes = self.nodes().unwrap_or_default();
        nodes.iter().for_each(|node| _ = node.signal(Signal::KILL));
        while nodes.iter().any(Node::is_alive) {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        if let Some(first) = revoked.first().filter(|_| !std::thread::panicking()) {
            panic!("no fault explains why {first}");
        }
    }
}

impl Node {
    /// Whether its process still holds its files and ports. A paused node is alive.
    pub fn is_alive(&self) -> bool {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
        let after_name = stat.rsplit_once(") ").map_or("", |(_, rest)| rest);
        // Numbered as in proc_pid_stat(5).
        let field = |number: usize| after_name.split(' ').nth(number - 3).unwrap_or_default();
        let (state, threads, started) = (field(3), field(20), field(22));
        // The kernel's count, since a listing of the threads skips some while others are ending.
        let has_ended = matches!((state, threads), ("Z" | "X", "0" | "1"));
        started == self.pid_started.to_string() && !has_ended
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.threads().all(|state| state == 'T')
    }

    /// The scheduler's state letter for each thread that has not ended.
    fn threads(&self) -> impl Iterator<Item = char> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        let states = threads.flatten().filter_map(|thread| {
            let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
            stat.rsplit_once(") ")?.1.chars().next()
        });
        states.filter(|state| !matches!(state, 'Z' | 'X'))
    }

    /// Signals the node's process and its descendants.
    fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid).filter(|_| self.is_alive());
        let pid = pid.with_context(|| format!("{} is not running", self.name))?;
        let descendants = tree::family(self.pid).split_off(1);
        kill_process(pid, signal).with_context(|| format!("cannot signal {}", self.name))?;
        // Only the first process is asked to leave. Any other may have ended meanwhile.
        let descendants = descendants.into_iter().filter(|_| signal != Signal::TERM);
        descendants.filter_map(Pid::from_raw).for_each(|pid| _ = kill_process(pid, signal));
        Ok(())
    }
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-aT").args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {} to {}", from.display(), to.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_that_has_a_dead_nodes_pid_is_not_signalled() -> Result<()> {
        let node: Node = serde_json::from_value(serde_json::json!({
            "name": "executor-0", "role": "executor", "dir": "", "log": "", "ports": [],
            "pid": std::process::id(), "pid_started": 0,
        }))?;
        assert!(!node.is_alive() && node.signal(Signal::CONT).is_err());
        Ok(())
    }
}
