//! `driftwood up` and `driftwood down`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use driftwood::cluster_file::{ClusterFile, Node, Role};
use driftwood::local::{State, state};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

struct Cluster(TempDir);

impl Cluster {
    fn new() -> Self {
        Self(tempfile::Builder::new().prefix("a clüster ").tempdir().unwrap())
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood"));
        command.args(words.split(' ')).env("DRIFTWOOD_DIR", self.0.path());
        command
    }

    fn run(&self, words: &str) {
        succeed(&mut self.command(words));
    }

    fn nodes(&self) -> Vec<Node> {
        ClusterFile::read(self.0.path()).unwrap().unwrap().nodes
    }

    fn node(&self, name: &str) -> Node {
        self.nodes().into_iter().find(|node| node.name == name).unwrap()
    }

    fn all_are(&self, wanted: State) -> bool {
        self.nodes().iter().all(|node| state(node) == wanted)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.command("down").output().unwrap();
    }
}

/// A file in which Java looks up all names and addresses, in place of asking the system.
struct Hosts(TempDir);

impl Hosts {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("hosts")
    }

    fn run(&self, cluster: &Cluster, words: &str) {
        let option = format!("-Djdk.net.hosts.file='{}'", self.path().display());
        succeed(cluster.command(words).env("JAVA_TOOL_OPTIONS", option));
    }
}

fn succeed(command: &mut Command) {
    let Output { status, stderr, .. } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
}

fn complaint(command: &mut Command) -> String {
    let Output { status, stderr, .. } = command.output().unwrap();
    assert!(!status.success());
    String::from_utf8(stderr).unwrap()
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
}

fn until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

fn ports(nodes: Vec<Node>) -> Vec<u16> {
    nodes.into_iter().flat_map(|node| node.ports).collect()
}

#[test]
fn down_ends_even_paused_nodes_and_up_resumes_on_the_same_ports() {
    let cluster = Cluster::new();
    cluster.run("up --detach --executors 3 --racks 2 --zones 2");
    let before = cluster.nodes();
    let executors = before.iter().filter(|node| node.role == Role::Executor);
    assert!(executors.map(|node| &node.rack).eq(["rack-0", "rack-1", "rack-0"]));
    let listed = cluster.command("nodes").output().unwrap().stdout;
    assert!(String::from_utf8(listed).unwrap().contains("zone-1/rack-1"));
    assert!(before.iter().all(|node| node.dir.starts_with(cluster.0.path()) && node.dir.is_dir()));

    signal(cluster.node("executor-1").pid, Signal::STOP);
    cluster.run("down");
    assert!(cluster.all_are(State::Gone));

    assert!(complaint(&mut cluster.command("up --detach --executors 4")).contains("another shape"));
    cluster.run("up --detach");
    assert!(cluster.all_are(State::Running));
    assert_eq!(ports(cluster.nodes()), ports(before));
}

#[test]
fn nodes_killed_together_can_be_restarted_together_without_their_disks() {
    let cluster = Cluster::new();
    cluster.run("up --detach");
    assert!(complaint(&mut cluster.command("up --detach --only anchor-0")).contains("not stopped"));
    assert!(complaint(&mut cluster.command("up --detach --only nobody")).contains("anchor-1"));

    thread::scope(|scope| {
        for node in cluster.nodes() {
            let cluster = &cluster;
            scope.spawn(move || {
                signal(node.pid, Signal::KILL);
                fs::remove_dir_all(&node.dir).unwrap();
                cluster.run(&format!("up --detach --only {}", node.name));
            });
        }
    });
    assert!(cluster.all_are(State::Running));
}

#[test]
fn concurrent_ups_start_each_node_once_and_share_no_port() {
    let clusters = [Cluster::new(), Cluster::new()];
    thread::scope(|scope| {
        for cluster in clusters.iter().chain(&clusters) {
            scope.spawn(|| cluster.run("up --detach --executors 1"));
        }
    });
    assert!(clusters.iter().all(|cluster| cluster.all_are(State::Running)));
    let ports: Vec<_> = clusters.iter().flat_map(|cluster| ports(cluster.nodes())).collect();
    assert_eq!(BTreeSet::from_iter(&ports).len(), ports.len());
}

#[test]
fn a_cluster_in_the_foreground_ends_with_ctrl_c() {
    let cluster = Cluster::new();
    let mut up = cluster.command("up --executors 1").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    assert!(cluster.all_are(State::Running));
    signal(up.id(), Signal::INT);
    assert!(up.wait().unwrap().success());
    assert!(cluster.all_are(State::Gone));
}

#[test]
fn an_up_that_is_killed_halfway_leaves_no_node_that_down_cannot_find() {
    let cluster = Cluster::new();
    let dir = cluster.0.path();
    let log = dir.join("logs/executor-0.log");
    fs::create_dir(dir.join("logs")).unwrap();
    let has_processes = || {
        let lines = fs::read_dir("/proc").unwrap().flatten();
        let mut lines = lines.filter_map(|it| fs::read_to_string(it.path().join("cmdline")).ok());
        lines.any(|line| line.contains(dir.to_str().unwrap()))
    };
    for run in ["first", "later"] {
        // Opening this blocks `up`, once it has started the other nodes and made this one's disk.
        mkfifoat(CWD, &log, Mode::RWXU).unwrap();
        let mut up = cluster.command("up --detach --executors 1").spawn().unwrap();
        until("up gets that far", || dir.join("executor-0").exists());
        up.kill().unwrap();
        up.wait().unwrap();
        fs::remove_file(&log).unwrap();

        cluster.run("down");
        until(&format!("the nodes of a {run} up have ended"), || !has_processes());
        cluster.run("up --detach --executors 1");
        assert!(cluster.all_are(State::Running));
        cluster.run("down");
        until("the workers have ended", || !has_processes());
        fs::remove_file(&log).unwrap();
        fs::remove_dir_all(dir.join("executor-0")).unwrap();
    }
}

#[test]
fn a_node_that_cannot_start_is_quoted_and_nothing_is_left_running() {
    let cluster = Cluster::new();
    cluster.run("up --detach --executors 1");
    cluster.run("down");
    let _squatter = TcpListener::bind(cluster.node("anchor-1").address(0)).unwrap();
    let complaint = complaint(&mut cluster.command("up --detach"));
    assert!(complaint.contains("anchor-1 ended") && complaint.contains("in use"), "{complaint}");
    assert!(cluster.all_are(State::Gone));
}

mod replicated {
    use super::*;

    #[test]
    fn a_dead_replicated_cluster_comes_back_one_node_at_a_time_in_the_worst_order() {
        let cluster = Cluster::new();
        cluster.run("up --detach --replicated --executors 1 --anchors 1");
        assert_eq!(cluster.nodes().len(), 3 + 3 + 3 + 2 + 1 + 1);
        cluster.run("down");
        fs::remove_dir_all(cluster.node("metadata-1").dir).unwrap();
        for node in cluster.nodes().iter().rev() {
            cluster.run(&format!("up --detach --only {}", node.name));
        }
        cluster.run("up --detach");
        cluster.run("ps");
        assert!(cluster.all_are(State::Running));
    }

    /// As under cron, or in most containers. The cluster's folder has a name that is not ASCII.
    #[test]
    fn a_replicated_cluster_starts_in_a_locale_that_has_only_ascii() {
        let cluster = Cluster::new();
        let mut up = cluster.command("up --detach --replicated --executors 1 --anchors 1");
        let Output { status, stderr, .. } = up.env("LC_ALL", "C").output().unwrap();
        assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
        assert!(cluster.all_are(State::Running));
    }

    /// Java reads its hosts file anew for each lookup, so a pipe that nobody writes to never answers one.
    #[test]
    fn replicated_nodes_start_and_rejoin_without_looking_up_any_name() {
        for flags in ["", " --insecure"] {
            let (cluster, hosts) = (Cluster::new(), Hosts::new());
            mkfifoat(CWD, hosts.path(), Mode::RWXU).unwrap();
            hosts.run(
                &cluster,
                &format!("up --detach --replicated --executors 1 --anchors 1{flags}"),
            );

            signal(cluster.node("metadata-0").pid, Signal::KILL);
            fs::remove_file(cluster.0.path().join("run/metadata-0.fingerprint")).unwrap();
            hosts.run(&cluster, "up --detach --only metadata-0");
            assert!(cluster.all_are(State::Running));

            let writer = open(hosts.path(), OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty());
            assert_eq!(writer.err(), Some(Errno::NXIO), "a thread is waiting for a lookup");
        }
    }

    /// The certificates name `localhost` and `127.0.0.1`, and the nodes dial the latter.
    #[test]
    fn a_replicated_cluster_starts_where_its_address_has_a_name_that_no_certificate_has() {
        let (cluster, hosts) = (Cluster::new(), Hosts::new());
        fs::write(hosts.path(), "127.0.0.1 localhost.localdomain localhost\n").unwrap();
        hosts.run(&cluster, "up --detach --replicated --executors 1 --anchors 1");
        assert!(cluster.all_are(State::Running));
    }
}

#[test]
fn a_missing_jdk_is_explained_before_anything_starts() {
    let cluster = Cluster::new();
    let complaint =
        complaint(cluster.command("up --detach --replicated").env("JAVA_HOME", "/none"));
    assert!(complaint.contains("help: install a JDK"), "{complaint}");
    assert!(!ClusterFile::path(cluster.0.path()).exists());
}

#[test]
fn a_cluster_of_an_earlier_version_is_refused_and_left_as_it_was_but_can_be_stopped() {
    let cluster = Cluster::new();
    cluster.run("up --detach --executors 1 --anchors 1");
    let file = ClusterFile::read(cluster.0.path()).unwrap().unwrap();
    ClusterFile { made_at_format: None, ..file }.write(cluster.0.path()).unwrap();
    cluster.run("down");
    assert!(cluster.all_are(State::Gone));

    let before = cluster.nodes();
    for words in ["up --detach", "up --detach --only executor-0"] {
        let Output { status, stderr, .. } = cluster.command(words).output().unwrap();
        assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("unknown format"));
        assert_eq!(cluster.nodes(), before, "no node was started");
    }
}

#[test]
fn the_dir_flag_wins_over_the_api_variable_even_if_a_variable_names_the_same_dir() {
    let cluster = Cluster::new();
    let other = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut rm = cluster.command("rm precious --dir");
    rm.arg(cluster.0.path())
        .env("DRIFTWOOD_API", format!("http://{}", other.local_addr().unwrap()));
    let complaint = complaint(&mut rm);
    assert!(complaint.contains("no cluster has been started in"), "{complaint}");
}

#[test]
fn a_cluster_and_a_copy_of_its_directory_never_act_on_each_other() {
    let (original, copy) = (Cluster::new(), Cluster::new());
    original.run("up --detach --executors 1 --anchors 1");
    original.run("down");
    succeed(Command::new("cp").arg("-aT").args([original.0.path(), copy.0.path()]));
    original.run("up --detach");
    assert!(complaint(&mut copy.command("up --detach")).contains("same ports"));
    assert!(complaint(&mut copy.command("cordon executor-0")).contains("copied or moved"));
    copy.run("down");
    assert!(original.all_are(State::Running));

    original.run("down");
    copy.run("up --detach");
    assert!(complaint(&mut original.command("up --detach")).contains("same ports"));
    original.run("down");
    assert!(copy.all_are(State::Running));
    let key = |it: &Cluster| ClusterFile::read(it.0.path()).unwrap().unwrap().node_key;
    assert_ne!(key(&original), key(&copy));
}

#[test]
fn a_cluster_that_is_renamed_keeps_its_token_and_a_copy_gets_another() {
    let [original, copy, renamed] = [(); 3].map(|()| Cluster::new());
    let token = |it: &Cluster| driftwood::local::read(it.0.path()).unwrap().unwrap().token;
    original.run("up --detach --tls --executors 1 --anchors 1");
    original.run("down");
    let before = token(&original);
    succeed(Command::new("cp").arg("-aT").args([original.0.path(), copy.0.path()]));
    assert_ne!(token(&copy), before);
    fs::rename(original.0.path(), renamed.0.path()).unwrap();
    assert_eq!(token(&renamed), before);
}
