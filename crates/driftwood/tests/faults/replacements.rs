//! Replacing an anchor's process closes no connection, whether or not it succeeds.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use driftwood_lab::certificate::CERTIFICATE;
use driftwood_lab::replacement::{FORMATS, Progress};
use driftwood_lab::{Cluster, Load, Options, Range, Workload, guest, wait};
use rustix::process::Signal;
use rustls::{ClientConnection, StreamOwned};
use tungstenite::{ClientRequestBuilder, Message};

use crate::{DRIFTWOOD, cluster, signal};

/// Users over `wss://`, whose harnesses stream long answers over `https://`. Some read slowly.
fn streaming_load(cluster: &Cluster) -> Result<Load> {
    let workload = Workload {
        prompt_bytes: Range(1_000, 2_000_000),
        slow_reader_share: 0.25,
        slow_reader_pause_ms: 500,
        ..Workload::light(8)
    };
    let options = Options { outside_tls: true, never_retry_tools: true, ..Options::default() };
    let load = Load::start_with(cluster, Workload { tool_fail_share: 0.0, ..workload }, &options)?;
    load.wait_until_served().map(|()| load)
}

fn assert_unharmed(load: Load) -> Result<()> {
    let counts = load.finish()?;
    assert_eq!((counts.reconnects, counts.guest_errors, counts.failed_turns), (0, 0, 0));
    Ok(())
}

#[test]
fn every_anchor_is_replaced_ten_times_under_streaming_users_and_no_connection_closes() -> Result<()>
{
    let cluster = cluster().tls(true).outside_tls(true).up()?;
    let load = streaming_load(&cluster)?;
    for round in 0..10 {
        for anchor in ["anchor-0", "anchor-1"] {
            let old = cluster.node(anchor)?;
            cluster.replace(anchor)?;
            assert!(!old.is_alive() && cluster.node(anchor)?.is_alive());
        }
        // What was handed over must also be enough for a program that comes back elsewhere.
        if round == 5 {
            let executor = cluster.executor_of(&load.program(0))?;
            cluster.kill(&executor)?;
            cluster.restart(&executor)?;
        }
        load.wait_until_served()?;
    }
    assert_unharmed(load)
}

/// Asks for the state, and then neither reads nor exits.
const HANGS: &str = r#"
import os, socket, struct, sys, time
os.chdir(sys.argv[1])
old = socket.socket(socket.AF_UNIX)
old.connect("handover.sock")
levels = sys.argv[2].encode()
old.sendall(struct.pack("<BIQ", 1, 0, len(levels)) + levels + struct.pack("<BIQ", 3, 0, 0))
time.sleep(60)
"#;

#[test]
fn the_old_process_goes_on_when_the_new_one_fails_at_any_step() -> Result<()> {
    let cluster = cluster().anchors(1).outside_tls(true).up()?;
    let (load, old) = (streaming_load(&cluster)?, cluster.node("anchor-0")?);
    for last in Progress::ALL {
        cluster.abandon_replacement("anchor-0", last)?;
        load.wait_until_served()?;
    }
    let hung = Command::new("python3").args(["-c", HANGS]).arg(&old.dir).arg(FORMATS).status()?;
    assert_eq!(hung.signal(), Some(libc::SIGKILL));

    for (variable, value, complaint) in [
        ("DRIFTWOOD_USER_KEY", "/dev/null", "cannot use /dev/null"),
        ("DRIFTWOOD_DOMAIN", "example.net", "URL would change"),
    ] {
        let mut replace = cluster.command();
        let failed = replace.args(["up", "--detach", "--replace", "anchor-0"]).env(variable, value);
        let failed = failed.output()?;
        let said = String::from_utf8(failed.stderr)?;
        assert!(!failed.status.success() && said.contains(complaint), "{said}");
    }
    // The controller would turn this one away, and only after it had everybody's connections.
    let refused = reload(&old, |reload| reload.env("DRIFTWOOD_NODE_KEY", "wrong"))?;
    assert!(!refused);

    load.wait_until_served()?;
    assert!(old.is_alive() && cluster.node("anchor-0")?.pid == old.pid);
    cluster.replace("anchor-0")?;
    load.wait_until_served()?;
    assert_unharmed(load)
}

/// Runs `up --replace` while no controller answers, and does `meanwhile` before one does again.
fn replace_without_a_leader(
    cluster: &Cluster,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<Result<()>> {
    let log = cluster.dir().join("logs/anchor-0.log");
    let waits = || anyhow::Ok(std::fs::read_to_string(&log)?.matches("to lead").count());
    let before = waits()?;
    cluster.pause("controller-0")?;
    std::thread::scope(|scope| {
        let replacing = scope.spawn(|| cluster.replace("anchor-0"));
        wait::until("the successor to wait", || Ok(waits()? > before || replacing.is_finished()))?;
        meanwhile()?;
        cluster.resume("controller-0")?;
        Ok(replacing.join().expect("it does not panic"))
    })
}

#[test]
fn a_replacement_waits_for_a_leader_and_says_what_has_become_of_the_old_process() -> Result<()> {
    let cluster = cluster().anchors(1).up()?;
    replace_without_a_leader(&cluster, || Ok(()))??;

    let mut replace = cluster.command();
    replace.args(["up", "--detach", "--replace", "anchor-0"]).env("DRIFTWOOD_DOMAIN", "a.example");
    let said = String::from_utf8(replace.output()?.stderr)?;
    assert!(said.contains("its old process goes on") && !said.contains("handed over"), "{said}");

    let failure = replace_without_a_leader(&cluster, || cluster.kill("anchor-0"))?;
    let said = failure.expect_err("there was nothing to replace").to_string();
    assert!(said.contains("its old process does not answer"), "{said}");
    Ok(())
}

fn child_of(parent: u32) -> Result<i32> {
    let child = std::fs::read_dir("/proc")?.flatten().find_map(|process| {
        let status = std::fs::read_to_string(process.path().join("status")).ok()?;
        let pid = process.file_name().to_str()?.parse().ok();
        pid.filter(|_| status.contains(&format!("\nPPid:\t{parent}\n")))
    });
    child.context("it has no child")
}

#[test]
fn a_replacement_that_waits_holds_up_no_command_and_can_be_called_off() -> Result<()> {
    let cluster = cluster().anchors(1).up()?;
    let (old, log) = (cluster.node("anchor-0")?, cluster.dir().join("logs/anchor-0.log"));
    let count = |text| anyhow::Ok(std::fs::read_to_string(&log)?.matches(text).count());
    let begin = || {
        let (before, mut up) = (count("to lead")?, cluster.command());
        let up =
            up.args(["up", "--detach", "--replace", "anchor-0"]).stderr(Stdio::null()).spawn()?;
        wait::until("the successor to wait", || Ok(count("to lead")? > before))?;
        let successor = child_of(up.id())?;
        anyhow::Ok((up, successor))
    };
    cluster.kill("controller-0")?;

    let (mut up, successor) = begin()?;
    signal(successor, Signal::TERM)?;
    assert!(!up.wait()?.success() && count("this process was told to end")? == 1);
    for (ended, how) in (1..).zip([Signal::INT, Signal::KILL]) {
        let (mut up, _) = begin()?;
        signal(up.id().cast_signed(), how)?;
        assert!(!up.wait()?.success());
        wait::until("it to give up", || Ok(count("that started it has ended")? == ended))?;
    }
    assert!(old.is_alive() && cluster.node("anchor-0")?.pid == old.pid);

    let (mut up, successor) = begin()?;
    signal(successor, Signal::STOP)?;
    cluster.restart("controller-0")?;
    cluster.cli(&["down"])?;
    assert!(!up.wait()?.success());
    Ok(())
}

#[test]
fn cluster_json_names_the_last_to_take_over_even_if_it_was_the_first_to_start() -> Result<()> {
    let cluster = cluster().anchors(1).up()?;
    let log = cluster.dir().join("logs/anchor-0.log");
    cluster.kill("controller-0")?;
    let mut first = cluster.command().args(["up", "--detach", "--replace", "anchor-0"]).spawn()?;
    wait::until(
        "its successor to wait",
        || Ok(std::fs::read_to_string(&log)?.contains("to lead")),
    )?;
    let successor = child_of(first.id())?;
    signal(successor, Signal::STOP)?;
    cluster.restart("controller-0")?;
    cluster.replace("anchor-0")?;
    let second = cluster.node("anchor-0")?.pid;

    signal(successor, Signal::CONT)?;
    // On a slow machine, its wait for a controller may have run out meanwhile.
    let last = if first.wait()?.success() { successor } else { second };
    assert_eq!(cluster.node("anchor-0")?.pid, last);
    Ok(())
}

#[test]
fn commands_find_an_anchor_that_was_replaced_without_them() -> Result<()> {
    let cluster = cluster().anchors(1).up()?;
    let replace_by_hand = || {
        let old = cluster.node("anchor-0")?;
        assert!(reload(&old, |reload| reload)?);
        wait::until("the old process to end", || Ok(!old.is_alive()))
    };
    replace_by_hand()?;
    assert!(cluster.restart("anchor-0").is_err() && cluster.node("anchor-0")?.is_alive());
    replace_by_hand()?;
    cluster.replace("anchor-0")?;
    replace_by_hand()?;
    cluster.cli(&["down"])?;
    let anchor = cluster.node("anchor-0")?;
    assert!(UnixStream::connect(anchor.dir.join("handover.sock")).is_err());
    Ok(())
}

/// What systemd runs for `reload`. Returns whether it succeeded.
fn reload(
    node: &driftwood_lab::Node,
    adjust: impl FnOnce(&mut Command) -> &mut Command,
) -> Result<bool> {
    let list = |file| anyhow::Ok(std::fs::read_to_string(format!("/proc/{}/{file}", node.pid))?);
    let (args, variables) = (list("cmdline")?, list("environ")?);
    let mut reload = Command::new(DRIFTWOOD);
    reload.args(["node", "reload", &node.pid.to_string()]);
    reload.args(args.split_terminator('\0').skip(2).filter(|arg| *arg != "--replace"));
    reload.stdout(Stdio::null()).stderr(Stdio::null());
    reload.envs(variables.split('\0').filter_map(|variable| variable.split_once('=')));
    Ok(adjust(&mut reload).status()?.success())
}

#[test]
fn a_reload_tells_the_service_manager_which_process_is_the_anchor_now() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let manager = UnixDatagram::bind(dir.path().join("notify"))?;
    manager.set_read_timeout(Some(wait::TIMEOUT))?;
    let cluster = cluster().anchors(1).set("NOTIFY_SOCKET", dir.path().join("notify")).up()?;
    let (load, old) = (Load::start(&cluster, Workload::light(1))?, cluster.node("anchor-0")?);
    assert!(reload(&old, |reload| reload)?);

    let mut message = [0; 64];
    let length = manager.recv(&mut message)?;
    let pid = str::from_utf8(&message[..length])?.strip_prefix("MAINPID=");
    let pid = pid.context("it names no process")?.parse()?;
    let outcome = wait::until("the old process to end", || Ok(!old.is_alive()))
        .and_then(|()| load.wait_until_served())
        .and_then(|()| assert_unharmed(load));
    // cluster.json does not know of it.
    signal(pid, Signal::KILL).and(outcome)
}

#[test]
fn users_in_the_middle_of_a_handshake_or_a_request_are_served_by_the_last_successor() -> Result<()>
{
    let cluster = cluster().anchors(1).outside_tls(true).up()?;
    let module = guest::build_wasm("crates/lab/probe")?;
    cluster.deploy(&format!("name = 'probe'\nmodule = {module:?}"))?;
    let url = &cluster.start("probe", "a", &[])?.urls["anchor-0"];
    let dial = || {
        let stream = TcpStream::connect(("127.0.0.1", cluster.node("anchor-0")?.ports[0]))?;
        stream.set_read_timeout(Some(wait::TIMEOUT))?;
        let tls = ClientConnection::new(CERTIFICATE.client.clone(), "127.0.0.1".try_into()?)?;
        anyhow::Ok(StreamOwned::new(tls, stream))
    };
    let (silent, mut greeting, mut asking) = (dial()?, dial()?, dial()?);
    greeting.conn.write_tls(&mut greeting.sock)?;
    greeting.sock.peek(&mut [0])?;
    asking.write_all(b"GET /nowhere HT")?;
    asking.flush()?;

    // Each command waits for its old process, and the first of those for these handshakes.
    let first = cluster.node("anchor-0")?;
    std::thread::scope(|scope| {
        let replacing = scope.spawn(|| cluster.replace("anchor-0"));
        wait::until("a successor", || Ok(cluster.node("anchor-0")?.pid != first.pid))?;
        let second = cluster.node("anchor-0")?;
        let replacing_again = scope.spawn(|| cluster.replace("anchor-0"));
        wait::until("another", || Ok(cluster.node("anchor-0")?.pid != second.pid))?;
        assert!(first.is_alive() && second.is_alive());

        let upgrade = ClientRequestBuilder::new(url.parse()?).with_sub_protocol("obey");
        let mut sockets = Vec::new();
        for stream in [silent, greeting] {
            sockets.push(tungstenite::client(upgrade.clone(), stream)?.0);
        }
        for replacing in [replacing, replacing_again] {
            replacing.join().expect("it does not panic")?;
        }
        assert!(!first.is_alive() && !second.is_alive());
        for (socket, count) in sockets.iter_mut().zip(["1", "2"]) {
            socket.get_mut().conn.refresh_traffic_keys()?;
            socket.send(Message::text("count"))?;
            assert_eq!(socket.read()?.into_text()?, count);
        }
        anyhow::Ok(())
    })?;
    let mut answer = String::new();
    asking.write_all(b"TP/1.1\r\n\r\n")?;
    asking.read_to_string(&mut answer)?;
    assert!(answer.starts_with("HTTP/1.1 404"), "{answer}");
    Ok(())
}
