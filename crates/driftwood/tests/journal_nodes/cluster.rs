//! Three metadata nodes and some journal nodes, each a real process.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::{
    BookieState, Catalog, Client, LedgerId, Stream, Tcp, Transport, ZooKeeper, serves,
};
use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_journal::contract::eventually;
use driftwood_lab::Loopback;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use zookeeper_client::{Acls, CreateMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    Metadata(u8),
    Bookie(u8),
}

pub const METADATA: [Node; 3] = [Node::Metadata(1), Node::Metadata(2), Node::Metadata(3)];
pub const A: Node = Node::Bookie(1);
pub const B: Node = Node::Bookie(2);
pub const C: Node = Node::Bookie(3);
pub const D: Node = Node::Bookie(4);
pub const E: Node = Node::Bookie(5);

pub struct Cluster {
    dir: TempDir,
    network: Loopback,
    running: Vec<(Node, Child)>,
    pub bookie_flags: &'static [&'static str],
}

impl Cluster {
    /// A cluster with bookies `A`, `B` and `C`, all started at the same moment.
    pub async fn new() -> Self {
        Self::with_bookie_flags(&[]).await
    }

    pub async fn with_bookie_flags(bookie_flags: &'static [&'static str]) -> Self {
        let (dir, network) = (tempfile::tempdir().unwrap(), Loopback::claim().unwrap());
        let mut cluster = Self { dir, network, running: Vec::new(), bookie_flags };
        cluster.start(&[&METADATA[..], &[A, B, C]].concat()).await;
        cluster
    }

    pub fn journal(&self) -> Journal {
        self.journal_with("")
    }

    pub fn journal_with(&self, query: &str) -> Journal {
        let metadata = driftwood_metadata::open(&format!("zk://{}", self.servers()), None).unwrap();
        Journal::open(&format!("bk://{}{query}", self.servers()), metadata, None, Keys::for_tests())
            .unwrap()
    }

    pub fn catalog(&self) -> ZooKeeper {
        ZooKeeper::new(&self.servers()).unwrap()
    }

    /// A client that can reach every bookie but those in `cut_off`.
    pub fn client(&self, cut_off: &[Node]) -> Client {
        let cut_off = CutOff(cut_off.iter().map(|&node| self.address(node)).collect());
        Client::new(Arc::new(self.catalog()), Arc::new(cut_off))
    }

    /// Starts `nodes`, and waits until the bookies among them are registered and serve.
    pub async fn start(&mut self, nodes: &[Node]) {
        nodes.iter().for_each(|&node| self.spawn(node));
        for &node in nodes.iter().filter(|node| matches!(node, Node::Bookie(_))) {
            self.wait_until(node, BookieState::Writable).await;
            let address = self.address(node);
            eventually("a bookie to serve", || serves(Arc::new(Tcp), &address)).await;
        }
    }

    /// Starts a bookie while something else holds its registration, and returns how it exits.
    pub async fn start_obstructed(&mut self, node: Node) -> ExitStatus {
        let zookeeper = zookeeper_client::Client::connect(&self.servers()).await.unwrap();
        let registration = format!("/ledgers/available/{}", self.address(node));
        let options = CreateMode::Persistent.with_acls(Acls::anyone_all());
        self.spawn(node);
        loop {
            // The node clears what its last life left, before it becomes a bookie.
            _ = zookeeper.create(&registration, &[], &options).await;
            let (_, child) = self.running.last_mut().unwrap();
            if let Some(status) = child.try_wait().unwrap() {
                self.running.pop();
                return status;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Takes a ledger out of the metadata without deleting it, as a damaged server would show it.
    /// Returns what it took.
    pub async fn lose_metadata(&self, ledger: LedgerId) -> Bytes {
        let (metadata, _) = self.catalog().get(ledger).await.unwrap().unwrap();
        eventually("the ledger to be unlisted", || async {
            let path = format!("/ledgers/L{ledger:010}");
            if let Ok(zookeeper) = zookeeper_client::Client::connect(&self.servers()).await {
                _ = zookeeper.delete(&path, None).await;
            }
            self.catalog().get(ledger).await == Ok(None)
        })
        .await;
        metadata
    }

    pub async fn wait_until(&self, node: Node, state: BookieState) {
        let (catalog, address) = (self.catalog(), self.address(node));
        eventually(&format!("{node:?} to be {state:?}"), || async {
            let bookies = catalog.bookies().await.unwrap_or_default();
            bookies.iter().any(|bookie| bookie.address == address && bookie.state == state)
        })
        .await;
    }

    pub fn kill(&mut self, nodes: &[Node]) {
        let killed = self.running.extract_if(.., |(node, _)| nodes.contains(node));
        let mut killed: Vec<_> = killed.map(|(_, child)| child).collect();
        killed.iter_mut().for_each(|child| child.kill().unwrap());
        killed.iter_mut().for_each(|child| drop(child.wait()));
    }

    /// Returns once every thread of the node has stopped.
    pub fn pause(&self, node: Node) {
        kill_process(self.pid(node), Signal::STOP).unwrap();
        rustix::process::waitpid(Some(self.pid(node)), rustix::process::WaitOptions::UNTRACED)
            .unwrap();
    }

    pub fn resume(&self, node: Node) {
        kill_process(self.pid(node), Signal::CONT).unwrap();
    }

    /// Copies a running node's disk, as a snapshot of its volume would.
    pub fn back_up(&self, node: Node) {
        self.pause(node);
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(self.path(node, "disk")).arg(self.path(node, "backup"));
        assert!(copy.status().unwrap().success());
        self.resume(node);
    }

    /// Exchanges a dead node's disk for its other one, which is empty at first.
    pub fn swap_disk(&self, node: Node) {
        let [disk, other, spare] = ["disk", "other", "spare"].map(|kind| self.path(node, kind));
        fs::create_dir_all(&other).unwrap();
        for (from, to) in [(&disk, &spare), (&other, &disk), (&spare, &other)] {
            fs::rename(from, to).unwrap();
        }
    }

    pub fn wipe(&self, node: Node) {
        fs::remove_dir_all(self.path(node, "disk")).unwrap();
    }

    pub fn restore(&self, node: Node) {
        self.wipe(node);
        fs::rename(self.path(node, "backup"), self.path(node, "disk")).unwrap();
    }

    /// The files that hold a bookie's entries.
    pub fn entry_logs(&self, node: Node) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path(node, "disk").join("ledgers/current")).unwrap();
        let files = files.flatten().map(|file| file.path());
        files.filter(|file| file.extension().is_some_and(|it| it == "log")).collect()
    }

    /// Deletes a dead bookie's write-ahead log, as it does itself once all of that is flushed.
    pub fn drop_write_ahead_log(&self, node: Node) {
        let disk = self.path(node, "disk");
        let files = fs::read_dir(disk.join("journal/current")).unwrap().flatten();
        let logs = files.filter(|file| file.path().extension().is_some_and(|it| it == "txn"));
        logs.for_each(|log| fs::remove_file(log.path()).unwrap());
        fs::write(disk.join("ledgers/current/lastMark"), [0; 16]).unwrap();
    }

    /// Keeps a running bookie from making entry logs, and leaves its write-ahead log alone.
    pub fn obstruct_entry_logs(&self, node: Node) {
        let dir = self.path(node, "disk").join("ledgers/current");
        for number in 0..1000 {
            symlink("no/such/directory", dir.join(format!("{number:x}.log"))).unwrap();
        }
    }

    pub fn has_exited(&mut self, node: Node) -> bool {
        let (_, child) = self.running.iter_mut().find(|(other, _)| *other == node).unwrap();
        child.try_wait().unwrap().is_some()
    }

    /// Starts a bookie while a session that never ends holds its registration, as its own
    /// last one does after an election. Returns once the bookie has it.
    pub async fn start_behind_a_stale_session(&mut self, node: Node) {
        let registration = format!("/ledgers/available/{}", self.address(node));
        let (log, options) =
            (self.path(node, "log"), CreateMode::Ephemeral.with_acls(Acls::anyone_all()));
        let zookeeper = zookeeper_client::Client::connect(&self.servers()).await.unwrap();
        self.spawn(node);
        // By then it has cleared what its last life left.
        let is_java =
            || async { fs::read_to_string(&log).unwrap().contains("starting BookKeeper") };
        eventually("the JVM", is_java).await;
        _ = zookeeper.create(&registration, &[], &options).await;
        let address = self.address(node);
        eventually("the bookie to serve", || serves(Arc::new(Tcp), &address)).await;
    }

    /// The size of the files that hold a bookie's entries.
    pub fn stored_bytes(&self, node: Node) -> u64 {
        let files = fs::read_dir(self.path(node, "disk").join("ledgers/current")).unwrap();
        files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
    }

    /// How much of the disk each of a bookie's write-ahead logs takes.
    pub fn log_blocks_bytes(&self, node: Node) -> Vec<u64> {
        let files =
            fs::read_dir(self.path(node, "disk").join("journal/current")).unwrap().flatten();
        let logs = files.filter(|file| file.path().extension().is_some_and(|it| it == "txn"));
        logs.map(|log| log.metadata().unwrap().blocks() * 512).collect()
    }

    fn spawn(&mut self, node: Node) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood"));
        match node {
            Node::Metadata(_) => command.args(["node", "metadata", "--peers", &self.servers()]),
            Node::Bookie(number) => command
                .args(["node", "journal", "--rack", &format!("rack-{number}")])
                .args(self.bookie_flags)
                .args(["--metadata", &format!("zk://{}", self.servers())]),
        };
        command.args(["--name", "test", "--listen", &self.address(node)]);
        command.arg("--dir").arg(self.path(node, "disk"));
        let log = File::options().create(true).append(true).open(self.path(node, "log")).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        self.running.push((node, child));
    }

    fn pid(&self, node: Node) -> Pid {
        Pid::from_child(&self.running.iter().find(|(other, _)| *other == node).unwrap().1)
    }

    pub fn address(&self, node: Node) -> String {
        match node {
            Node::Metadata(number) => format!("{}.{number}:2281", self.network),
            Node::Bookie(number) => format!("{}.{number}:3281", self.network),
        }
    }

    fn servers(&self) -> String {
        METADATA.map(|node| self.address(node)).join(",")
    }

    pub fn path(&self, node: Node, kind: &str) -> PathBuf {
        self.dir.path().join(format!("{node:?}.{kind}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&[&METADATA[..], &[A, B, C, D, E]].concat());
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs and disks are in {}", self.dir.path().display());
        }
    }
}

struct CutOff(Vec<String>);

#[async_trait]
impl Transport for CutOff {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        if self.0.iter().any(|cut_off| cut_off == address) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        Tcp.connect(address).await
    }
}
