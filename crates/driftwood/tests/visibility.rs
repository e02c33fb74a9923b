//! What an operator can see of a cluster of real processes: metrics, health, streams and replays.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use anyhow::{Context, Result};
use driftwood::cluster_file::{self, ClusterFile};
use driftwood::commands::block_on;
use driftwood::node::metadata::mode;
use driftwood_lab::{Cluster, Load, Role, Workload, wait};
use driftwood_net::Tcp;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");
const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

/// Prints a line, computes for many time slices, and traps.
const TRAPS: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\08\00\00\00\0a\00\00\00" "last words")
    (func $stumble unreachable)
    (func (export "_start") (local $n i32)
        (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 32)))
        (loop
            (i32.store (i32.const 64) (local.tee $n (i32.add (local.get $n) (i32.const 1))))
            (br_if 0 (i32.lt_u (local.get $n) (i32.const 200_000_000))))
        (call $stumble)))"#;

/// The whole answer of a node's metrics port, head included.
fn get(cluster: &Cluster, name: &str, path: &str) -> Result<String> {
    let nodes = ClusterFile::read(cluster.dir())?.context("no cluster.json")?.nodes;
    let url = nodes.into_iter().find(|node| node.name == name).and_then(|node| node.metrics);
    let mut socket = TcpStream::connect(url.context("no URL")?.trim_start_matches("http://"))?;
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
    let mut answer = String::new();
    socket.read_to_string(&mut answer)?;
    Ok(answer)
}

fn metric(cluster: &Cluster, node: &str, name: &str) -> Result<Option<f64>> {
    let page = get(cluster, node, "/metrics")?;
    let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.map(str::parse).transpose()?)
}

fn inspect(cluster: &Cluster, name: &str) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.cli(&["inspect", name, "--json"])?)?)
}

#[test]
fn every_node_reports_its_load_and_its_health_and_the_leader_reports_a_failover() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).anchors(1).up()?;
    let load = Load::start(&cluster, Workload::light(2))?;
    let victim = cluster.executor_of(&load.program(0))?;
    let reaches = |node: &str, name: &str, least: f64| {
        wait::until(name, || Ok(metric(&cluster, node, name)? >= Some(least)))
    };
    for node in cluster.nodes()? {
        reaches(&node.name, "driftwood_healthy", 1.0)?;
        reaches(&node.name, "process_resident_memory_bytes", 1e6)?;
    }
    load.wait_until_served()?;
    reaches(&victim, "driftwood_executor_events_total", 10.0)?;
    reaches("anchor-0", "driftwood_anchor_connections", 2.0)?;
    reaches("controller-0", r#"driftwood_programs{state="running"}"#, 2.0)?;
    assert_eq!(metric(&cluster, "anchor-0", "driftwood_anchor_awaited_programs")?, Some(0.0));

    // Without a controller nothing is failed over, so the wait can be seen.
    cluster.pause("controller-0")?;
    cluster.kill(&victim)?;
    reaches("anchor-0", "driftwood_anchor_awaited_programs", 1.0)?;
    cluster.resume("controller-0")?;
    reaches("controller-0", r#"driftwood_nodes{role="executor",state="down"}"#, 1.0)?;
    reaches("controller-0", "driftwood_last_failover_duration_seconds", 0.001)?;
    load.finish()?;

    let manual = include_str!("../../../docs/reference/metrics.md");
    for node in cluster.nodes()?.iter().filter(|node| node.name != victim) {
        let page = get(&cluster, &node.name, "/metrics")?;
        for name in page.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.split(' ').next()) {
            assert!(manual.contains(name), "{name} is not in its crate's `counted_metrics`");
        }
    }

    assert!(get(&cluster, "anchor-0", "/healthz")?.starts_with("HTTP/1.0 200"));
    cluster.cli(&["drain", "anchor-0", "--deadline", "0"])?;
    assert!(get(&cluster, "anchor-0", "/healthz")?.starts_with("HTTP/1.0 503"));
    Ok(())
}

mod replicated {
    use super::*;

    #[test]
    fn each_store_reports_when_it_hangs_and_its_endpoints_end_and_return_with_it() -> Result<()> {
        let cluster = Cluster::builder(DRIFTWOOD).replicated(true).executors(1).anchors(1).up()?;
        let health_becomes = |node: &str, status: &str| {
            wait::until(status, || Ok(get(&cluster, node, "/healthz")?.contains(status)))
        };
        let reaches = |node: &str, name: &str, least: f64| {
            wait::until(name, || Ok(metric(&cluster, node, name)? >= Some(least)))
        };
        for node in cluster.nodes()? {
            health_becomes(&node.name, "200 OK")?;
        }
        reaches("journal-0", "driftwood_journal_writable", 1.0)?;
        reaches("store-0", "driftwood_disk_free_bytes", 1.0)?;
        reaches("store-0", "driftwood_store_writable", 1.0)?;
        reaches("store-0", "driftwood_store_copies_in_doubt", 0.0)?;
        let metadata = cluster.names(Role::Metadata)?;
        for name in [r#"driftwood_metadata_mode{mode="leader"}"#, "driftwood_metadata_znodes"] {
            let has_it = |node: &String| matches!(metric(&cluster, node, name), Ok(Some(1.0..)));
            wait::until(name, || Ok(metadata.iter().any(has_it)))?;
        }

        for node in ["journal-0", "store-0", "metadata-0"] {
            // `pause` would stop the exporter too, which is to report that the server alone hangs.
            let server = Pid::from_raw(cluster.node(node)?.pid).context("not a process")?;
            kill_process(server, Signal::STOP)?;
            health_becomes(node, "does not answer")?;
            cluster.kill(node)?;
            wait::until("its exporter to end", || Ok(get(&cluster, node, "/healthz").is_err()))?;
            cluster.restart(node)?;
            health_becomes(node, "200 OK")?;
        }
        Ok(())
    }

    #[test]
    fn asking_who_leads_the_metadata_nodes_does_not_fill_the_leaders_log() -> Result<()> {
        const QUESTIONS: usize = 30;
        let cluster = Cluster::builder(DRIFTWOOD)
            .replicated(true)
            .insecure(true)
            .executors(1)
            .anchors(1)
            .up()?;
        let file = ClusterFile::read(cluster.dir())?.context("no cluster.json")?;
        for node in file.with_role(cluster_file::Role::Metadata) {
            for _ in 0..QUESTIONS {
                block_on(async { Ok(mode(&Tcp, &node.address(0)).await) })?;
            }
            // On a busy machine, a real follower may come and go too.
            let errors =
                std::fs::read_to_string(&node.log)?.matches("ERROR LearnerHandler").count();
            assert!(errors < QUESTIONS / 2, "{errors}");
        }
        Ok(())
    }
}

#[test]
fn a_node_whose_metrics_port_is_taken_says_so_and_does_not_start() -> Result<()> {
    let (taken, dir) = (TcpListener::bind("127.0.0.1:0")?, tempfile::tempdir()?);
    let address = taken.local_addr()?.to_string();
    let flags = "node anchor --name a --listen 127.0.0.1:0 --link-listen 127.0.0.1:0 \
                 --controllers 127.0.0.1:1 --dir";
    let mut anchor = std::process::Command::new(DRIFTWOOD);
    anchor.args(flags.split(' ')).arg(dir.path()).args(["--metrics-listen", &address]);
    let complaint = String::from_utf8(anchor.output()?.stderr)?;
    assert!(complaint.contains(&format!("cannot listen on {address}")), "{complaint}");
    Ok(())
}

#[test]
fn a_live_program_is_inspected_and_replayed_across_a_failover_undisturbed() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).anchors(1).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    let name = load.program(0);
    wait::until(
        "a checkpoint",
        || Ok(!inspect(&cluster, &name)?["history"]["fallback"].is_null()),
    )?;
    cluster.kill(&cluster.executor_of(&name)?)?;
    load.wait_until_served()?;

    let streams = wait::for_value("a call to the model", TIMEOUT, || {
        let streams = inspect(&cluster, &name)?["streams"].as_array().cloned();
        Ok(streams.filter(|streams| streams.iter().any(|it| it["kind"] == "effect")))
    })?;
    let user = streams.iter().find(|it| it["kind"] == "user").context("no user is listed")?;
    assert!(user["anchor"] == "anchor-0" && user["sent_bytes"].as_u64() > Some(0), "{user}");

    for flags in [&[][..], &["--fallback"]] {
        let mut replay = cluster.command();
        replay.args(["replay", &name]).args(flags).env("XDG_CACHE_HOME", cluster.dir());
        let verdict = String::from_utf8(replay.output()?.stderr)?;
        assert!(verdict.contains("replay matches"), "{verdict}");
        assert!(flags.is_empty() || !verdict.contains(" 0 chunks"), "{verdict}");
    }
    load.finish().map(drop)
}

/// Runs `guest` until it traps, and returns what a replay prints before it does the same.
fn replay_trap(cluster: &Cluster, name: &str, guest: &str) -> Result<Vec<u8>> {
    let module = cluster.dir().join("traps.wasm");
    std::fs::write(&module, wat::parse_str(guest)?)?;
    cluster.deploy(&format!("name = 'traps'\nmodule = {module:?}"))?;
    cluster.start("traps", name, &[])?;
    wait::until("the trap", || Ok(cluster.program(name)?.state == "failed"))?;

    let output =
        cluster.command().args(["replay", name]).env("XDG_CACHE_HOME", cluster.dir()).output()?;
    let complaint = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && complaint.contains("stumble"), "{complaint}");
    Ok(output.stdout)
}

#[test]
fn a_trap_in_the_cluster_happens_again_in_a_replay() -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).executors(1).anchors(1).up()?;
    let at_once = TRAPS.replace("200_000_000", "1");
    assert_eq!(replay_trap(&cluster, "d0", &at_once)?, b"last words");

    let printed = replay_trap(&cluster, "d1", TRAPS)?;
    // On a slow machine a checkpoint is stored during the loop, and the replay begins there.
    let inspection: Value = serde_json::from_str(&cluster.cli(&["inspect", "d1", "--json"])?)?;
    let layers = inspection["history"]["latest"]["checkpoint"]["layers"].as_array();
    let expected = if layers.context("no layers")?.is_empty() { "last words" } else { "" };
    assert_eq!(printed, expected.as_bytes());
    Ok(())
}

#[test]
fn completions_know_the_commands_and_their_flags() -> Result<()> {
    let script = std::process::Command::new(DRIFTWOOD).args(["completions", "bash"]).output()?;
    let script = String::from_utf8(script.stdout)?;
    assert!(script.contains("undrain") && script.contains("--metrics-listen"));
    Ok(())
}
