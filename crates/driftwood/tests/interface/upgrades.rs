//! `driftwood upgrade`. A change to the probe's environment makes it new code, and costs no compiling.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::{fs, thread};

use anyhow::{Context, Result};
use driftwood_lab::{guest, tree, wait};
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::egress::{answer, key_of, request, server};
use crate::rig::{User, await_state, cluster, deploy, move_then_crash, refusal};

#[test]
fn new_code_takes_over_between_turns_with_the_state_and_the_users_and_new_keys() -> Result<()> {
    let (listener, address) = server()?;
    let manifest =
        |version| format!("env.VERSION = '{version}'\n[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&manifest(1))?;
    let program = cluster.start("probe", "a", &[("OWN", "mine".into())])?;
    let mut user = User::connect(&program, "anchor-0")?;
    let mut other = User::connect(&program, "anchor-1")?;
    assert_eq!(
        [user.ask("count")?, user.ask("hoard 5")?, user.ask("print old words")?],
        ["1", "5", ""]
    );
    let handshake_key = user.ask("header Sec-WebSocket-Key")?;

    // Neither an effect, nor half a message, nor a 503 is a moment to hand over.
    deploy(&cluster, &manifest(2))?;
    let post = format!("post http://{address}/");
    user.send(&post)?;
    let (socket, first) = request(&listener)?;
    assert!(refusal(&cluster, &["upgrade", "a", "--wait", "3"]).contains("an effect is under way"));
    answer(socket)?;
    assert_eq!([user.receive()?, user.ask("busy yes")?], ["200 ok", ""]);
    assert!(refusal(&cluster, &["upgrade", "a", "--wait", "3"]).contains("it answers 503"));
    other.0.send(Message::Frame(Frame::message("env ", OpCode::Data(Data::Text), false)))?;
    wait::until("half a message to be in the way", || {
        Ok(refusal(&cluster, &["upgrade", "a", "--wait", "1"]).contains("middle of a message"))
    })?;
    other.0.send(Message::Frame(Frame::message("VERSION", OpCode::Data(Data::Continue), true)))?;
    assert_eq!([other.receive()?, user.ask("busy no")?], ["1", ""]);

    // Every message is handled once, whichever code gets it.
    let mut count = 1;
    thread::scope(|scope| {
        let upgrade = scope.spawn(|| cluster.cli(&["upgrade", "a"]));
        while !upgrade.is_finished() {
            count += 1;
            assert_eq!(other.ask("count")?, count.to_string());
        }
        upgrade.join().expect("it does not panic")
    })?;
    assert_eq!(cluster.program("a")?.urls, program.urls);
    move_then_crash(&cluster, "a")?;
    assert_eq!(
        [user.ask("env VERSION")?, user.ask("env OWN")?, user.ask("hoard 0")?],
        ["2", "mine", "5"]
    );
    assert_eq!(user.ask("count")?, (count + 1).to_string());
    assert_eq!(user.ask("header Sec-WebSocket-Key")?, handshake_key);
    assert_eq!(other.ask("header Driftwood-Resumed")?, "1");
    assert_eq!(User::connect(&program, "anchor-0")?.ask("header Driftwood-Resumed")?, "");
    assert!(cluster.cli(&["logs", "a"])?.contains("old words"));

    user.send(&post)?;
    let (socket, second) = request(&listener)?;
    assert_ne!(key_of(&first), key_of(&second));
    answer(socket)?;
    assert_eq!(user.receive()?, "200 ok");

    let epoch = cluster.program("a")?.epoch;
    cluster.cli(&["upgrade", "a"])?;
    assert_eq!(cluster.program("a")?.epoch, epoch, "it was up to date");
    Ok(())
}

#[test]
fn the_old_code_goes_on_whichever_way_the_new_code_fails() -> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let failures = [
        ("refuses", "400 \"not today\""),
        ("traps", "out of bounds"),
        ("unaware", "without `Driftwood-State: 1`"),
        ("drops users", "403"),
    ];
    for (count, (mode, complaint)) in (1..).zip(failures) {
        deploy(&cluster, &format!("env.STATE = '{mode}'"))?;
        let refusal = refusal(&cluster, &["upgrade", "a"]);
        assert!(refusal.contains(complaint), "{refusal}");
        assert_eq!(
            [user.ask("count")?, user.ask("env STATE")?],
            [count.to_string(), String::new()]
        );
    }
    move_then_crash(&cluster, "a")?;
    assert_eq!(user.ask("count")?, "5");
    Ok(())
}

#[test]
fn a_client_that_compresses_goes_on_with_code_that_never_saw_its_earlier_messages() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let mut client = Command::new(guest::build_native("crates/lab/probe/client")?);
    let mut client = client
        .arg(&program.urls["anchor-0"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut input = client.stdin.take().context("no input")?;
    let mut lines = BufReader::new(client.stdout.take().context("no output")?).lines();
    let mut next_line =
        || lines.next().context("the client has failed")?.map_err(anyhow::Error::from);
    assert!(next_line()?.starts_with("permessage-deflate"));

    let message: String = (0..300).map(|_| format!("{:x} ", rand::random::<u32>())).collect();
    for version in 0..3 {
        for _ in 0..2 {
            writeln!(input, "{message}")?;
            assert_eq!(next_line()?, message);
        }
        deploy(&cluster, &format!("env.VERSION = '{version}'"))?;
        cluster.cli(&["upgrade", "a"])?;
    }
    drop(input);
    assert!(client.wait()?.success());
    Ok(())
}

#[test]
fn limits_and_rules_change_in_place_and_the_past_replays_under_the_old_ones() -> Result<()> {
    let [(old, old_address), (new, new_address)] = [server()?, server()?];
    let manifest =
        |memory, address| format!("memory = '{memory}MiB'\n[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&manifest(64, &old_address))?;
    let mut user =
        User::connect(&cluster.start("probe", "a", &[("STATE", "unaware".into())])?, "anchor-0")?;
    let [to_old, to_new] = [&old_address, &new_address].map(|it| format!("post http://{it}/"));
    assert!(user.ask(&to_new)?.starts_with("error"));
    user.send(&to_old)?;
    let _unanswered = request(&old)?;

    deploy(&cluster, &manifest(256, &new_address))?;
    cluster.cli(&["upgrade", "a"])?;
    assert!(user.receive()?.starts_with("424"), "an effect outlived its rule");
    assert!(user.ask(&to_old)?.starts_with("error"));
    assert_eq!(user.ask("hoard 100")?, "100");
    move_then_crash(&cluster, "a")?;
    user.send(&to_new)?;
    answer(request(&new)?.0)?;
    assert_eq!([user.receive()?, user.ask("header Driftwood-Resumed")?], ["200 ok", ""]);
    Ok(())
}

/// To run into that limit takes gigabytes, so this reads it.
#[test]
fn a_lower_limit_leaves_a_worker_room_to_replay_growth_under_the_old_one() -> Result<()> {
    let cluster = cluster("memory = '4GiB'")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    let mut data_limit = || {
        let mut found = None;
        wait::until("its worker to be found awake", || {
            user.ask("count")?;
            let executor = cluster.node(&cluster.executor_of("a")?)?;
            let workers = tree::children(executor.pid).into_iter().flat_map(tree::children);
            let limits = workers.flat_map(|pid| fs::read_to_string(format!("/proc/{pid}/limits")));
            let bytes = limits.filter_map(|text| {
                text.split_once("Max data size")?.1.split_whitespace().next()?.parse::<u64>().ok()
            });
            found = bytes.min();
            Ok(found.is_some())
        })?;
        anyhow::Ok(found)
    };
    let before = data_limit()?;
    deploy(&cluster, "memory = '64MiB'")?;
    cluster.cli(&["upgrade", "a"])?;
    assert_eq!(data_limit()?, before);
    Ok(())
}

#[test]
fn a_roll_stops_at_bad_code_goes_on_when_run_again_and_lists_programs_with_no_handler() -> Result<()>
{
    let cluster = cluster("")?;
    let mut users = Vec::new();
    for name in ["a", "b", "c", "d", "e"] {
        users.push(User::connect(&cluster.start("probe", name, &[])?, "anchor-0")?);
    }
    let mut unaware =
        User::connect(&cluster.start("probe", "f", &[("STATE", "unaware".into())])?, "anchor-0")?;
    users.iter_mut().try_for_each(|user| user.ask("count").map(drop))?;

    // That changes nothing for `f`, which has a variable of its own.
    deploy(&cluster, "env.STATE = 'refuses'")?;
    assert!(
        refusal(&cluster, &["upgrade", "--app", "probe", "--at-once", "1"])
            .contains("2 programs not tried")
    );

    // Another module this time, as its files are part of it.
    let files = tempfile::tempdir()?;
    std::fs::write(files.path().join("motto"), "onwards")?;
    deploy(&cluster, &format!("files = {:?}", files.path()))?;
    await_state(&cluster, "e", "sleeping")?;
    let roll = cluster.command().args(["upgrade", "--app", "probe"]).output()?;
    assert!(!roll.status.success());
    assert_eq!(
        String::from_utf8(roll.stdout)?,
        "5 up to date\nf was left alone: it has no state handler\n"
    );
    for user in &mut users {
        assert_eq!([user.ask("count")?, user.ask("header Driftwood-Resumed")?], ["2", "1"]);
    }
    assert_eq!(unaware.ask("header Driftwood-Resumed")?, "");
    Ok(())
}

#[test]
fn a_roll_reports_a_program_that_fails_after_its_new_code_has_taken_over() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    cluster.start("probe", "a", &[])?;
    let mut last =
        User::connect(&cluster.start("probe", "b", &[("FAIL_AFTER", String::new())])?, "anchor-0")?;
    last.ask("busy yes")?;
    // `b` has a `FAIL_AFTER` of its own, and holds the roll open only if something else has changed.
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\nenv.CODE = 'new'\n{rule}"))?;
    let mut roll = cluster.command();
    let roll =
        roll.args(["upgrade", "--app", "probe", "--wait", "240"]).stdout(Stdio::piped()).spawn()?;
    answer(request(&listener)?.0)?;
    await_state(&cluster, "a", "failed")?;
    last.ask("busy no")?;
    let roll = roll.wait_with_output()?;
    let report = String::from_utf8(roll.stdout)?;
    assert!(
        !roll.status.success() && report.starts_with("1 up to date\n`a` has failed"),
        "{report}"
    );
    Ok(())
}

#[test]
fn a_roll_loses_only_three_programs_to_code_that_fails_at_its_first_answer() -> Result<()> {
    let (listener, address) = server()?;
    let rule = format!("[[egress]]\nto = 'http://{address}'");
    let cluster = cluster(&rule)?;
    for name in ["a", "b", "c", "d", "e"] {
        cluster.start("probe", name, &[])?;
    }
    deploy(&cluster, &format!("env.FAIL_AFTER = 'http://{address}/'\n{rule}"))?;
    let mut roll = cluster.command();
    let roll = roll.args(["upgrade", "--app", "probe"]).stderr(Stdio::piped()).spawn()?;
    let calls = [request(&listener)?, request(&listener)?, request(&listener)?];
    calls.into_iter().try_for_each(|(socket, _)| answer(socket))?;
    let complaint = String::from_utf8(roll.wait_with_output()?.stderr)?;
    assert!(complaint.contains("with 2 programs not tried"), "{complaint}");
    Ok(())
}

#[test]
fn a_program_that_rewrites_paths_lets_no_user_replace_its_state() -> Result<()> {
    let cluster = cluster("")?;
    let program = cluster.start("probe", "a", &[])?;
    let url = program.urls["anchor-0"].trim_start_matches("ws://").trim_end_matches('/');
    let (host, path) = url.split_once('/').context("no path")?;
    let (mut socket, mut response) = (TcpStream::connect(host)?, String::new());
    let head = format!("PUT /{path}/rewrite?/.driftwood/state HTTP/1.1\r\nHost: {host}");
    write!(
        socket,
        "{head}\r\nConnection: close\r\nDriftwood-State: 1\r\nContent-Length: 3\r\n\r\n41\n"
    )?;
    socket.read_to_string(&mut response)?;
    assert_eq!(User::connect(&program, "anchor-0")?.ask("count")?, "1", "{response}");
    Ok(())
}

#[test]
fn no_user_can_ask_for_a_programs_state() -> Result<()> {
    let cluster = cluster("")?;
    let url = &cluster.start("probe", "a", &[])?.urls["anchor-0"];
    let (host, path) = url.trim_start_matches("ws://").split_once('/').context("no path")?;
    for target in [".driftwood/state", "%2Edriftwood/state"] {
        let (mut socket, mut response) = (TcpStream::connect(host)?, String::new());
        let path = path.trim_end_matches('/');
        write!(
            socket,
            "GET /{path}/{target} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n"
        )?;
        socket.read_to_string(&mut response)?;
        assert!(response.starts_with("HTTP/1.1 404"), "{response}");
    }
    // Were a server to take some other path for that one, its answer would still not pass.
    let (mut socket, mut response) = (TcpStream::connect(host)?, String::new());
    let path = path.trim_end_matches('/');
    write!(socket, "GET /{path}/alias HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")?;
    socket.read_to_string(&mut response)?;
    assert!(response.starts_with("HTTP/1.1 502"), "{response}");
    Ok(())
}

#[test]
fn new_code_starts_with_the_files_as_the_old_code_left_them_and_a_refusal_changes_none()
-> Result<()> {
    let cluster = cluster("")?;
    let mut user = User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?;
    for command in ["note one", "hoard 30", "fill", "save"] {
        assert!(!user.ask(command)?.starts_with("error"), "{command}");
    }
    deploy(&cluster, "env = { NOTE_AT_START = ',spoilt', STATE = 'refuses' }")?;
    assert!(refusal(&cluster, &["upgrade", "a"]).contains("not today"));
    assert_eq!(user.ask("note ")?, "one");

    deploy(&cluster, "env = { NOTE_AT_START = ',two', NOTE_AT_END = ',last' }")?;
    cluster.cli(&["upgrade", "a"])?;
    assert_eq!([user.ask("found")?, user.ask("note ")?], ["one", "one,two"]);

    // This code changes a file after its successor has first been started.
    deploy(&cluster, "env.NOTE_AT_START = ',three'")?;
    cluster.cli(&["upgrade", "a"])?;
    cluster.cli(&["replay", "a"])?;
    move_then_crash(&cluster, "a")?;
    assert_eq!([user.ask("found")?, user.ask("note ")?], ["one,two,last", "one,two,last,three"]);
    assert_eq!(user.ask("compare")?, "true");
    Ok(())
}

#[test]
fn new_code_is_judged_by_the_files_as_they_are_handed_over_and_not_by_half_written_ones()
-> Result<()> {
    let cluster = cluster("")?;
    let mut idle = User::connect(&cluster.start("probe", "idle", &[])?, "anchor-0")?;
    deploy(&cluster, "env.NOTE_AT_END = ')'")?;
    let mut writer = User::connect(&cluster.start("probe", "writer", &[])?, "anchor-0")?;
    assert_eq!([idle.ask("note (half")?, writer.ask("note (half")?], ["(half"; 2]);

    deploy(&cluster, "env.NOTES_MUST_END = ')'")?;
    cluster.cli(&["upgrade", "writer"])?;
    assert_eq!(writer.ask("found")?, "(half)");
    assert!(refusal(&cluster, &["upgrade", "idle"]).contains("new code"));
    assert_eq!(idle.ask("note !")?, "(half!");
    Ok(())
}
