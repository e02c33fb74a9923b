//! Three real ZooKeeper servers, started by `driftwood node metadata`, under faults.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use driftwood::node::membership::marks;
use driftwood::node::metadata::mode;
use driftwood_lab::Loopback;
use driftwood_metadata::contract::{self, put, read_number};
use driftwood_metadata::{Error, Expect, Metadata, Version, ZooKeeper};
use driftwood_net::Tcp;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(90);
const KEYS: usize = 20;
const ALL: [usize; 3] = [0, 1, 2];

struct Ensemble {
    dir: TempDir,
    _network: Loopback,
    addresses: [String; 3],
    nodes: [Option<Child>; 3],
    client: ZooKeeper,
    /// The counter's last acknowledged value.
    acknowledged: u64,
}

impl Ensemble {
    async fn new() -> Self {
        let network = Loopback::claim().unwrap();
        let addresses = ALL.map(|node| format!("{network}.{}:2281", node + 1));
        let client = ZooKeeper::new(&addresses).unwrap();
        let dir = tempfile::tempdir().unwrap();
        let nodes = [None, None, None];
        let mut ensemble =
            Self { dir, _network: network, addresses, nodes, client, acknowledged: 0 };
        ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
        ensemble.roles().await;
        ensemble
    }

    fn path(&self, node: usize, kind: &str) -> PathBuf {
        self.dir.path().join(format!("{node}.{kind}"))
    }

    fn start(&mut self, node: usize, flags: &[&str]) {
        let log = File::options().create(true).append(true).open(self.path(node, "log")).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood"));
        command.args(["node", "metadata", "--name", "test", "--listen", &self.addresses[node]]);
        command.args(["--peers", &self.addresses.join(",")]).args(flags);
        command.arg("--dir").arg(self.path(node, "disk"));
        command.arg("--disk-fingerprint").arg(self.path(node, "fingerprint"));
        self.nodes[node] =
            Some(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    }

    fn kill(&mut self, node: usize) {
        if let Some(mut child) = self.nodes[node].take() {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    /// Kills a node so that it cannot tell what happened to its disk.
    fn reboot(&mut self, node: usize) {
        self.kill(node);
        fs::remove_file(self.path(node, "fingerprint")).unwrap();
    }

    fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_child(self.nodes[node].as_ref().unwrap()), signal).unwrap();
    }

    /// Copies a running node's disk, as a snapshot of its volume would.
    fn back_up(&self, node: usize) {
        self.signal(node, Signal::STOP);
        let pid = Pid::from_child(self.nodes[node].as_ref().unwrap());
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-a").arg(self.path(node, "disk")).arg(self.path(node, "backup"));
        assert!(copy.status().unwrap().success());
        self.signal(node, Signal::CONT);
    }

    fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.path(node, "disk")).unwrap();
    }

    fn restore(&self, node: usize) {
        self.wipe(node);
        fs::rename(self.path(node, "backup"), self.path(node, "disk")).unwrap();
    }

    /// The node's files whose names start with `prefix`, oldest first.
    fn files(&self, node: usize, prefix: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path(node, "disk").join("version-2")).unwrap().flatten();
        let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(prefix));
        let mut files: Vec<_> = files.map(|file| file.path()).collect();
        files.sort();
        files
    }

    /// Changes a file in place, as a disk would. `change` does not see the zeros at its end.
    fn damage(file: &Path, change: impl FnOnce(&mut [u8])) {
        let mut bytes = fs::read(file).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        change(&mut bytes);
        File::options().write(true).open(file).unwrap().write_all(&bytes).unwrap();
    }

    /// Writes keys that nothing overwrites, and restarts the leader, which it returns. They are then
    /// the end of an epoch, in a log that is not that node's newest.
    async fn leave_keys_in_an_older_log(&mut self) -> usize {
        for key in 0..KEYS {
            let key = format!("keys/{key}");
            eventually("a key is written", async || {
                let ops = vec![put(&key, "x".repeat(1000), Expect::Absent)];
                matches!(self.client.commit(ops).await, Ok(_) | Err(Error::Conflict)).then_some(())
            })
            .await;
        }
        let [leader, ..] = self.roles().await;
        self.kill(leader);
        let older = self.files(leader, "log.");
        self.write(1).await;
        self.start(leader, &[]);
        self.roles().await;
        eventually("it has begun another log", async || {
            self.write(1).await;
            let newest = self.files(leader, "log.").pop().filter(|log| !older.contains(log))?;
            fs::read(newest).ok()?.windows(5).any(|it| it == b"count").then_some(())
        })
        .await;
        leader
    }

    async fn assert_is_refilled(&self, node: usize) {
        self.roles().await;
        let keys = eventually("it lists the keys as a follower", async || {
            if mode(&Tcp, &self.addresses[node]).await? == "leader" {
                // It is heard only through a follower, so make it one.
                self.signal(node, Signal::STOP);
                _ = self.client.get("count").await;
                self.signal(node, Signal::CONT);
            }
            ZooKeeper::new([&self.addresses[node]]).unwrap().list("keys").await.ok()
        });
        assert_eq!(keys.await.len(), KEYS);
        assert!(fs::read_to_string(self.path(node, "log")).unwrap().contains("disk is damaged"));
        let kept = fs::read_dir(self.path(node, "disk").join("set-aside")).unwrap();
        assert!(kept.flatten().any(|dir| dir.path().join("currentEpoch").exists()));
    }

    fn cluster(&self, node: usize) -> String {
        marks::read(&self.path(node, "disk").join("version-2")).unwrap()[0].to_string()
    }

    /// Leaves an empty mount point where the disk of a node was.
    fn unmount(&mut self, node: usize) {
        self.kill(node);
        fs::rename(self.path(node, "disk"), self.path(node, "backup")).unwrap();
    }

    /// Waits for a node to end by itself, and returns its log.
    async fn refusal(&mut self, node: usize) -> String {
        let mut child = self.nodes[node].as_mut();
        eventually("a node refuses", async || child.as_mut()?.try_wait().unwrap()).await;
        fs::read_to_string(self.path(node, "log")).unwrap()
    }

    /// Waits until all three serve, and returns them, leader first.
    async fn roles(&self) -> [usize; 3] {
        eventually("all three nodes serve", async || {
            let mut roles = Vec::new();
            for node in ALL {
                match mode(&Tcp, &self.addresses[node]).await?.as_str() {
                    "leader" => roles.insert(0, node),
                    "follower" => roles.push(node),
                    _ => return None,
                }
            }
            roles.try_into().ok()
        })
        .await
    }

    /// Adds to the counter, checking that no acknowledged value has been lost.
    async fn write(&mut self, times: usize) {
        for _ in 0..times {
            self.acknowledged = eventually("a write is acknowledged", async || {
                let (count, expect) = read_number(&self.client, "count").await.ok()?;
                assert!(count >= self.acknowledged, "{} fell to {count}", self.acknowledged);
                let ops = vec![put("count", (count + 1).to_string(), expect)];
                self.client.commit(ops).await.ok().map(|_| count + 1)
            })
            .await;
        }
    }

    /// What a new client, which remembers no zxid, reads through `node`, or through its followers.
    async fn read_through(&self, node: usize) -> Result<u64, Error> {
        let leads = mode(&Tcp, &self.addresses[node]).await.as_deref() == Some("leader");
        let servers = if leads { &self.addresses[..] } else { &self.addresses[node..=node] };
        let client = ZooKeeper::new(servers).unwrap();
        Ok(read_number(&client, "count").await?.0)
    }

    async fn assert_none_serves(&self) {
        let read = ZooKeeper::new(&self.addresses).unwrap().get("count").await;
        assert!(matches!(read, Err(Error::Unavailable(_))));
    }

    async fn assert_all_have_everything(&self) {
        for node in ALL {
            let count = eventually("a read", async || self.read_through(node).await.ok()).await;
            assert_eq!(count, self.acknowledged, "node {node}");
        }
    }

    /// Leaves writes that only `good` still has: `lagging` was down for them, and `bad` has since
    /// had its disk damaged. All three are then dead.
    async fn leave_one_copy(&mut self, damage: fn(&Self, usize)) -> Copies {
        self.write(5).await;
        let [good, bad, lagging] = self.roles().await;
        self.back_up(bad);
        self.kill(lagging);
        self.write(20).await;
        self.kill(good);
        self.kill(bad);
        damage(self, bad);
        Copies { good, bad, lagging }
    }
}

struct Copies {
    good: usize,
    bad: usize,
    lagging: usize,
}

impl Drop for Ensemble {
    fn drop(&mut self) {
        ALL.into_iter().for_each(|node| self.kill(node));
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs are in {}", self.dir.path().display());
        }
    }
}

async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn zookeeper_keeps_the_contract() {
    let ensemble = Ensemble::new().await;
    // Clients take turns at the two followers, so a stale read would show.
    let [_, followers @ ..] = ensemble.roles().await;
    let next = std::cell::Cell::new(0);
    contract::check(|| {
        let address = &ensemble.addresses[followers[next.replace(next.get() + 1) % 2]];
        Arc::new(ZooKeeper::new([address]).unwrap())
    })
    .await;
}

#[tokio::test]
async fn writes_go_on_while_the_leader_is_dead_or_frozen() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    let [leader, ..] = ensemble.roles().await;
    ensemble.kill(leader);
    ensemble.write(5).await;
    ensemble.start(leader, &[]);

    let [leader, ..] = ensemble.roles().await;
    let deposed = ZooKeeper::new([&ensemble.addresses[leader]]).unwrap();
    ensemble.signal(leader, Signal::STOP);
    ensemble.write(5).await;
    ensemble.signal(leader, Signal::CONT);
    let read = eventually("a read", async || read_number(&deposed, "count").await.ok()).await;
    assert_eq!(read.0, ensemble.acknowledged);
    ensemble.assert_all_have_everything().await;
}

/// Bookies believe what they are told, and a leader cannot know that it has not been deposed.
#[tokio::test]
async fn a_leader_answers_no_client() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(1).await;
    eventually("a node that leads throughout has refused a read", async || {
        let [leader, ..] = ensemble.roles().await;
        let read = ZooKeeper::new([&ensemble.addresses[leader]]).unwrap().get("count").await;
        (read.is_err() && ensemble.roles().await[0] == leader).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_in_an_election_is_not_taken_for_a_leader_on_another_address_of_its_machine() {
    let mut ensemble = Ensemble::new().await;
    ALL.into_iter().for_each(|node| ensemble.kill(node));
    ensemble.start(0, &["--trust-disk"]);
    let alone = &ensemble.addresses[0];
    eventually("ZooKeeper runs", async || {
        driftwood::probe::ask(&Tcp, alone, "envi").await?.contains("java.version").then_some(())
    })
    .await;
    let followers_port = ensemble.addresses[1].replace(":2281", ":2282");
    let _leader = TcpListener::bind(followers_port).await.unwrap();
    assert_eq!(mode(&Tcp, alone).await, None);
}

#[tokio::test]
async fn two_nodes_that_were_only_killed_serve_without_the_third() {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, lagging, .. } = ensemble.leave_one_copy(|_, _| ()).await;
    ensemble.start(lagging, &[]);
    ensemble.start(good, &[]);
    ensemble.write(1).await;
}

/// The test stands in for a peer whose link first goes silent, and then loses large packets.
#[tokio::test]
async fn a_node_without_a_quorum_dials_again_and_votes_only_where_large_packets_pass() {
    let mut ensemble = Ensemble::new().await;
    [0, 1].into_iter().for_each(|node| ensemble.kill(node));
    let port = TcpListener::bind(ensemble.addresses[0].replace(":2281", ":2283")).await.unwrap();
    let next_call = async || {
        let (mut call, _) = port.accept().await.unwrap();
        // ZooKeeper's version and id, and then the caller's address after its length.
        call.read_u128().await?;
        let mut address = vec![0; call.read_u32().await? as usize];
        call.read_exact(&mut address).await?;
        let mut greeting = vec![0; 9216];
        call.read_exact(&mut greeting).await.map(|_| (call, greeting))
    };
    let calls = async {
        let _silent = loop {
            if let Ok((mut call, greeting)) = next_call().await
                && call.write_all(&greeting).await.is_ok()
                && call.read_u8().await.is_ok()
            {
                break call;
            }
        };
        let (mut call, greeting) = loop {
            if let Ok(call) = next_call().await {
                break call;
            }
        };
        _ = call.write_all(&greeting[..1400]).await;
        assert!(call.read_u8().await.is_err(), "it voted");
    };
    timeout(TIMEOUT, calls).await.expect("it did not call again");
}

async fn a_bad_disk_and_a_lagging_node_wait_for_the_third(damage: fn(&Ensemble, usize)) {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, bad, lagging } = ensemble.leave_one_copy(damage).await;
    ensemble.start(lagging, &[]);
    ensemble.start(bad, &[]);
    let bad_mode =
        eventually("it answers", async || mode(&Tcp, &ensemble.addresses[bad]).await).await;
    assert_eq!(bad_mode, "waiting");
    ensemble.assert_none_serves().await;

    ensemble.start(good, &[]);
    ensemble.assert_all_have_everything().await;
    // The node has truly caught up only if it can now stand in for the good one.
    ensemble.kill(good);
    ensemble.write(1).await;
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_node_wait_for_the_third() {
    a_bad_disk_and_a_lagging_node_wait_for_the_third(Ensemble::restore).await;
}

#[tokio::test]
async fn an_empty_disk_and_a_lagging_node_wait_for_the_third() {
    a_bad_disk_and_a_lagging_node_wait_for_the_third(Ensemble::wipe).await;
}

/// Shows that the two tests above would lose writes if ZooKeeper were left to itself.
#[tokio::test]
async fn an_old_disk_that_is_trusted_loses_writes() {
    let mut ensemble = Ensemble::new().await;
    let Copies { bad, lagging, .. } = ensemble.leave_one_copy(Ensemble::restore).await;
    ensemble.start(lagging, &[]);
    ensemble.start(bad, &["--trust-disk"]);
    let count = eventually("a read", async || ensemble.read_through(lagging).await.ok()).await;
    assert!(count < ensemble.acknowledged);
}

#[tokio::test]
async fn after_a_power_cut_all_three_return_unaided_even_if_one_disk_is_old() {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, bad, lagging } = ensemble.leave_one_copy(Ensemble::restore).await;
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    ensemble.start(lagging, &[]);
    ensemble.start(bad, &[]);
    ensemble.assert_none_serves().await;
    ensemble.start(good, &[]);
    ensemble.assert_all_have_everything().await;
}

/// The machine that never returns shared its last writes with only one of the others.
#[tokio::test]
async fn after_a_power_cut_an_empty_node_stands_in_for_a_machine_that_never_returns() {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, bad: gone, lagging } = ensemble.leave_one_copy(Ensemble::wipe).await;
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    ensemble.start(lagging, &[]);
    ensemble.start(good, &[]);
    ensemble.assert_none_serves().await;
    ensemble.start(gone, &[]);
    ensemble.assert_all_have_everything().await;
    ensemble.kill(good);
    ensemble.write(1).await;
}

#[tokio::test]
async fn after_a_power_cut_two_nodes_with_current_disks_go_on_alone_if_an_operator_trusts_them() {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, lagging, .. } = ensemble.leave_one_copy(Ensemble::wipe).await;
    for node in [lagging, good] {
        ensemble.reboot(node);
        ensemble.start(node, &["--trust-disk"]);
    }
    ensemble.write(1).await;
}

#[tokio::test]
async fn two_rebooted_nodes_rejoin_a_lagging_survivor() {
    let mut ensemble = Ensemble::new().await;
    let Copies { good, bad, lagging } = ensemble.leave_one_copy(Ensemble::restore).await;
    ensemble.start(lagging, &[]);
    for node in [bad, good] {
        ensemble.reboot(node);
        ensemble.start(node, &[]);
    }
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn snapshots_that_never_reached_the_disk_are_not_missed() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    for node in ALL {
        ensemble.reboot(node);
        // The only one that is written so early without a sync.
        File::create(ensemble.path(node, "disk").join("version-2/snapshot.0")).unwrap();
    }
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.assert_all_have_everything().await;
}

/// A follower writes its leader's snapshot under another name, renames it, and then notes the epoch.
#[tokio::test]
async fn a_node_that_was_killed_before_it_renamed_its_leaders_snapshot_votes_again() {
    let mut ensemble = Ensemble::new().await;
    ensemble.kill(0);
    // Each new leader begins with a snapshot, so the second is of an epoch that node 0 never saw.
    for _ in 0..2 {
        ensemble.write(1).await;
        [1, 2].into_iter().for_each(|node| ensemble.kill(node));
        [1, 2].into_iter().for_each(|node| ensemble.start(node, &[]));
    }
    ensemble.write(1).await;
    let snapshots = [1, 2].into_iter().flat_map(|node| ensemble.files(node, "snapshot."));
    let newest = snapshots.max_by_key(|file| file.file_name().map(ToOwned::to_owned)).unwrap();
    let copy = ensemble.path(0, "disk/version-2").join(newest.file_name().unwrap());
    fs::copy(newest, copy.with_added_extension("tmp")).unwrap();

    ensemble.start(0, &[]);
    ensemble.assert_all_have_everything().await;
    ensemble.kill(1);
    ensemble.write(1).await;
}

#[tokio::test]
async fn a_node_that_was_killed_before_it_stored_its_leaders_epoch_serves_without_the_third() {
    let mut ensemble = Ensemble::new().await;
    ALL.into_iter().for_each(|node| ensemble.kill(node));
    [1, 2].into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.write(1).await;
    // It gets as far as this file each time that it catches up, and no further.
    let obstacle = ensemble.path(0, "disk/version-2/currentEpoch.tmp");
    _ = fs::remove_file(&obstacle);
    fs::create_dir(&obstacle).unwrap();
    ensemble.start(0, &[]);
    eventually("it has stored the writes", async || {
        let log = fs::read_to_string(ensemble.path(0, "log")).unwrap();
        log.contains("currentEpoch.tmp (Is a directory)").then_some(())
    })
    .await;
    [0, 1].into_iter().for_each(|node| ensemble.kill(node));
    fs::remove_dir(obstacle).unwrap();

    ensemble.start(0, &[]);
    ensemble.write(1).await;
}

#[tokio::test]
async fn a_node_with_a_bad_block_in_an_older_log_sets_its_disk_aside_and_is_refilled() {
    let mut ensemble = Ensemble::new().await;
    let node = ensemble.leave_keys_in_an_older_log().await;
    ensemble.kill(node);
    Ensemble::damage(&ensemble.files(node, "log.")[0], |log| {
        let middle = log.len() / 2;
        log.iter_mut().skip(middle).take(4096).for_each(|byte| *byte = 0);
    });
    ensemble.start(node, &[]);
    ensemble.assert_is_refilled(node).await;
}

/// No checksum fails here, and no zxid shows that anything is missing.
#[tokio::test]
async fn after_a_power_cut_a_node_that_has_lost_an_older_log_is_refilled_by_the_other_two() {
    let mut ensemble = Ensemble::new().await;
    let node = ensemble.leave_keys_in_an_older_log().await;
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    let older_logs = ensemble.files(node, "log.").into_iter().rev().skip(1);
    let lost = older_logs.chain(ensemble.files(node, "snapshot."));
    lost.for_each(|file| fs::remove_file(file).unwrap());
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.assert_is_refilled(node).await;
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn a_node_that_has_lost_the_end_of_its_log_and_a_lagging_node_wait_for_the_third() {
    a_bad_disk_and_a_lagging_node_wait_for_the_third(|ensemble, node| {
        let log = ensemble.files(node, "log.").pop().unwrap();
        Ensemble::damage(&log, |log| log.iter_mut().rev().take(1000).for_each(|byte| *byte = 0));
    })
    .await;
}

#[tokio::test]
async fn a_write_that_a_power_cut_tore_on_all_three_nodes_is_no_damage() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    // The start and the end of a record, without its middle.
    let torn = [&77_u64.to_be_bytes()[..], &40_u32.to_be_bytes(), &[0; 40], b"B"].concat();
    for log in ALL.into_iter().filter_map(|node| ensemble.files(node, "log.").pop()) {
        let mut bytes = fs::read(&log).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        fs::write(log, [bytes, torn.clone()].concat()).unwrap();
    }
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn a_real_disk_is_left_alone_beside_nodes_that_came_up_without_theirs() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    let real = ensemble.cluster(0);
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    ALL.into_iter().for_each(|node| ensemble.unmount(node));
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.roles().await;
    let blank = ensemble.cluster(0);

    for node in ALL {
        ensemble.kill(node);
        ensemble.restore(node);
        ensemble.start(node, &[]);
        if node != 2 {
            let log = ensemble.refusal(node).await;
            assert!(log.lines().any(|line| line.contains(&real) && line.contains(&blank)), "{log}");
        }
    }
    [0, 1].into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn a_node_is_left_alone_by_another_clusters_that_it_could_not_reach_as_it_started() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    let (real, synced) = (ensemble.cluster(0), ensemble.path(0, "disk/version-2/currentEpoch"));
    eventually("it has joined", async || fs::read(&synced).ok().filter(|it| it != b"0")).await;
    ALL.into_iter().for_each(|node| ensemble.reboot(node));
    ALL.into_iter().for_each(|node| ensemble.unmount(node));
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.roles().await;
    let (blank, strangers) = (ensemble.cluster(0), [1, 2]);

    ensemble.kill(0);
    ensemble.restore(0);
    let accepted = ensemble.path(0, "disk").join("version-2/acceptedEpoch");
    let epoch = fs::read(&accepted).unwrap();
    strangers.into_iter().for_each(|node| ensemble.kill(node));
    ensemble.start(0, &["--trust-disk"]);
    let runs = async |ensemble: &Ensemble, node: usize| {
        let address = &ensemble.addresses[node];
        let is_past_waiting = async || {
            let report = driftwood::probe::ask(&Tcp, address, "envi").await?;
            report.contains("java.version").then_some(())
        };
        eventually("ZooKeeper runs", is_past_waiting).await;
    };
    runs(&ensemble, 0).await;
    ensemble.signal(0, Signal::STOP);
    strangers.into_iter().for_each(|node| ensemble.start(node, &["--trust-disk"]));
    for node in strangers {
        runs(&ensemble, node).await;
    }
    ensemble.signal(0, Signal::CONT);

    eventually("it turns them away", async || {
        assert_eq!(fs::read(&accepted).unwrap(), epoch, "it has joined the other cluster");
        let log = fs::read_to_string(ensemble.path(0, "log")).unwrap();
        log.lines().any(|line| line.contains(&real) && line.contains(&blank)).then_some(())
    })
    .await;
    strangers.into_iter().for_each(|node| ensemble.reboot(node));
    for node in strangers {
        ensemble.restore(node);
        ensemble.start(node, &[]);
    }
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn empty_disks_neither_make_a_cluster_where_one_has_run_nor_outvote_the_real_ones() {
    let mut ensemble = Ensemble::new().await;
    ensemble.write(5).await;
    // Only the other two have the last writes.
    ensemble.kill(0);
    ensemble.write(5).await;
    ALL.into_iter().for_each(|node| ensemble.unmount(node));
    ALL.into_iter().for_each(|node| ensemble.start(node, &[]));
    assert!(ensemble.refusal(2).await.contains("has run before"));

    ensemble.kill(0);
    ensemble.restore(0);
    [0, 2].into_iter().for_each(|node| ensemble.start(node, &[]));
    ensemble.assert_none_serves().await;
    for node in [1, 2] {
        ensemble.kill(node);
        ensemble.restore(node);
        ensemble.start(node, &[]);
    }
    ensemble.assert_all_have_everything().await;
}

#[tokio::test]
async fn a_write_that_was_numbered_in_one_epoch_is_not_proposed_in_the_next() {
    hold_leader("late-proposal").await;
}

#[tokio::test]
async fn a_leader_whose_disk_hangs_says_so_and_is_replaced_and_comes_back_with_its_disk() {
    hold_leader("hung-disk").await;
}

#[tokio::test]
async fn a_leader_whose_syncs_are_too_slow_for_a_follower_says_so_until_they_are_quick() {
    hold_leader("slow-disk").await;
}

#[tokio::test]
async fn a_commit_passes_the_requests_that_bulk_sessions_have_queued() {
    hold_leader("bulk").await;
}

#[tokio::test]
async fn a_node_that_writes_many_snapshots_keeps_only_the_last_few_and_starts_from_them() {
    let mut ensemble = Ensemble::new().await;
    let first = ALL.map(|node| ensemble.files(node, "snapshot.").remove(0));
    ensemble.write(1).await;
    // A read is a write too, and one in 5,000 to 10,000 is followed by a snapshot.
    eventually("the first snapshots are deleted", async || {
        futures::future::join_all((0..2_000).map(|_| ensemble.client.get("count"))).await;
        first.iter().all(|file| !file.exists()).then_some(())
    })
    .await;
    ALL.into_iter().for_each(|node| ensemble.kill(node));
    for node in ALL {
        assert!(ensemble.files(node, "snapshot.").len() <= 5);
        ensemble.start(node, &[]);
    }
    ensemble.assert_all_have_everything().await;
}

async fn hold_leader(case: &str) {
    let (dir, network) = (tempfile::tempdir().unwrap(), Loopback::claim().unwrap());
    let mut java = tokio::process::Command::from(driftwood::servers::java().unwrap());
    java.args(["-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]);
    java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/HeldLeader.java"));
    java.arg(dir.path()).arg(network.to_string()).arg(case).kill_on_drop(true);
    let output = tokio::time::timeout(TIMEOUT * 4, java.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn check_files(case: &str) {
    let dir = tempfile::tempdir().unwrap();
    let mut java = driftwood::servers::java().unwrap();
    java.args(["-Xmx256m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]);
    java.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/MetadataFiles.java"));
    let output = java.arg(case).arg(dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn a_write_that_the_leader_has_a_node_drop_is_left_in_no_snapshot_or_log() {
    check_files("truncate");
}

#[test]
fn a_snapshot_can_be_loaded_while_it_is_being_taken_again() {
    check_files("snapshot");
}

#[tokio::test]
async fn a_node_that_is_refilled_notes_its_disk_as_the_clusters_own_with_no_controller() {
    const KEY: &str = "store/generation";
    let mut ensemble = Ensemble::new().await;
    let [_, first, second] = ensemble.roles().await;
    let disk = |ensemble: &Ensemble, node| {
        let pid = ensemble.nodes.get::<usize>(node).unwrap().as_ref().unwrap().id();
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
        command.split('\0').find_map(|it| it.strip_prefix("-Ddriftwood.disk=")).unwrap().to_owned()
    };
    let record = serde_json::json!({
        "floor": 1, "disks": [disk(&ensemble, first)], "addresses": [], "noted": [], "is_behind": false,
    });
    let record = format!("v1 {record}");
    eventually("the record is written", async || {
        let ops = vec![put(KEY, record.clone(), Expect::Absent)];
        matches!(ensemble.client.commit(ops).await, Ok(_) | Err(Error::Conflict)).then_some(())
    })
    .await;
    ensemble.kill(second);
    ensemble.wipe(second);
    ensemble.start(second, &[]);
    ensemble.roles().await;
    let record = eventually("a read", async || ensemble.client.get(KEY).await.ok()?).await;
    assert!(String::from_utf8_lossy(&record.value).contains(&disk(&ensemble, second)));
}

/// ZooKeeper compares no count of -1, so the test need not make 2³² writes to get there.
#[tokio::test]
async fn of_two_writers_who_have_read_a_count_of_minus_one_only_the_first_succeeds() {
    let ensemble = Ensemble::new().await;
    let write = |expect| ensemble.client.commit(vec![put("lease", "x", expect)]);
    let wrapped = eventually("the first has written", async || {
        _ = write(Expect::Absent).await;
        let version = ensemble.client.get("lease").await.ok()??.version;
        let wrapped = Expect::Version(Version(version.0 | u64::from(u32::MAX)));
        write(wrapped).await.ok().map(|_| wrapped)
    })
    .await;
    let second =
        async || Some(write(wrapped).await).filter(|it| !matches!(it, Err(Error::Unavailable(_))));
    assert!(matches!(eventually("an answer", second).await, Err(Error::Conflict)));
}

/// The address of a proxy that passes the answers of `server` on at 100 KB a second at most.
async fn throttle(server: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let carry = async |near: TcpStream, server: String| {
        let (mut requests, mut to_client) = near.into_split();
        let (mut answers, mut to_server) = TcpStream::connect(server).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_server).await });
        let mut piece = [0; 1000];
        while let bytes @ 1.. = answers.read(&mut piece).await? {
            to_client.write_all(&piece[..bytes]).await?;
            sleep(Duration::from_millis(10)).await;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, server.clone()));
        }
    });
    address
}

#[tokio::test]
async fn a_listing_that_arrives_slowly_is_not_taken_for_a_dead_server() {
    let ensemble = Ensemble::new().await;
    let keys = Vec::from_iter((0..1000).map(|it| format!("many/{it:0100}")));
    for keys in keys.chunks(50) {
        eventually("keys are written", async || {
            let ops = keys.iter().map(|key| put(key, "", Expect::Absent)).collect();
            matches!(ensemble.client.commit(ops).await, Ok(_) | Err(Error::Conflict)).then_some(())
        })
        .await;
    }
    let [_, follower, _] = ensemble.roles().await;
    let slow = ZooKeeper::new([throttle(ensemble.addresses[follower].clone()).await]).unwrap();
    assert_eq!(eventually("a listing", async || slow.list_keys("many").await.ok()).await, keys);
}
