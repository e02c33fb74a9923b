//! `[history]` and `driftwood trace`.

use std::fs;
use std::io::Write;
use std::net::TcpListener;

use anyhow::Result;
use driftwood_lab::{Cluster, wait};
use serde_json::{Value, json};

use crate::egress::{key_of, request, server};
use crate::endings::files_under;
use crate::rig::{User, deploy, move_then_crash, refusal};

const SECRET: &str = "sk-canary-1234";

fn trace(cluster: &Cluster, more: &[&str]) -> Result<Vec<Value>> {
    Ok(serde_json::from_str(&cluster.cli(&[&["trace", "a", "--json"], more].concat())?)?)
}

fn segments(cluster: &Cluster) -> Vec<std::path::PathBuf> {
    let all = files_under(&cluster.dir().join("embedded/store")).into_iter();
    all.filter(|it| it.to_string_lossy().contains("/records-")).collect()
}

/// A turn with a call, in the middle of whose answer something may happen. Returns what the user and the server saw.
fn turn_with_call(
    user: &mut User,
    listener: &TcpListener,
    word: &str,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<Value> {
    let url = format!("http://{}/tool?q={word}", listener.local_addr()?);
    let input = format!("post {url}");
    user.send(&input)?;
    let (mut socket, head) = request(listener)?;
    assert!(head.contains(SECRET));
    let chunk = |text: &str| format!("{:x}\r\n{text}\r\n", text.len());
    let start = "HTTP/1.1 201 Made\r\nconnection: close\r\ntransfer-encoding: chunked\r\n\r\n";
    socket.write_all((start.to_owned() + &chunk(word)).as_bytes())?;
    meanwhile()?;
    socket.write_all((chunk(" é\x1b[2J") + &chunk("")).as_bytes())?;
    let (output, response) = (user.receive()?, format!("{word} é\x1b[2J"));
    Ok(json!([input, output, [["POST", url, key_of(&head), 201, "body", response]]]))
}

/// The same of a turn's trace.
fn traced(cluster: &Cluster, number: &Value) -> Result<Value> {
    let turn = trace(cluster, &["--turn", &number.to_string()])?.remove(0);
    let fields = ["method", "url", "key", "status", "request", "response"];
    let calls = turn["calls"].as_array().into_iter().flatten();
    let calls = Vec::from_iter(calls.map(|call| fields.map(|it| call[it].clone())));
    Ok(json!([turn["input"], turn["output"], calls]))
}

fn assert_agrees(cluster: &Cluster, seen: &[Value]) -> Result<Vec<Value>> {
    let turns = trace(cluster, &[])?;
    assert!(turns.iter().zip(1..).all(|(it, number)| it["turn"] == number), "{turns:?}");
    let with_calls = Vec::from_iter(turns.into_iter().filter(|it| it["calls"] != json!([])));
    let traced = with_calls.iter().map(|it| traced(cluster, &it["turn"]));
    assert_eq!(traced.collect::<Result<Vec<_>>>()?, seen);
    Ok(with_calls)
}

#[test]
fn a_trace_agrees_with_users_and_servers_through_sleeps_an_upgrade_moves_kills_and_a_backup()
-> Result<()> {
    let (listener, address) = server()?;
    let manifest = |version| {
        format!(
            "env.VERSION = '{version}'\nhistory.keep = '1d'\n[[egress]]\nto = 'http://{address}'\n\
             headers.Authorization = 'Bearer ${{secret.KEY}}'"
        )
    };
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood"));
    let cluster = cluster
        .set("DRIFTWOOD_SLEEP_AFTER_MS", "300")
        .set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300")
        .up()?;
    cluster.cli(&["secret", "set", "KEY", SECRET])?;
    deploy(&cluster, &manifest(1))?;
    let program = cluster.start("probe", "a", &[])?;
    let put_away = |user: User| {
        drop(user);
        wait::until("a long sleep", || Ok(cluster.program("a")?.executor.is_none()))?;
        User::connect(&program, "anchor-0")
    };

    let mut user = User::connect(&program, "anchor-0")?;
    let mut seen = vec![turn_with_call(&mut user, &listener, "first", || Ok(()))?];
    user = put_away(user)?;
    seen.push(turn_with_call(&mut user, &listener, "killed", || move_then_crash(&cluster, "a"))?);
    deploy(&cluster, &manifest(2))?;
    cluster.cli(&["upgrade", "a"])?;
    seen.push(turn_with_call(&mut user, &listener, "upgraded", || move_then_crash(&cluster, "a"))?);
    user = put_away(user)?;
    seen.push(turn_with_call(&mut user, &listener, "last", || Ok(()))?);
    let turns = assert_agrees(&cluster, &seen)?;
    assert_eq!(Vec::from_iter(turns.iter().map(|it| &it["revision"])), [1, 1, 2, 2]);

    // What reaches a terminal is text, and has no secret even if a user repeats one.
    user.ask(&format!("print {SECRET} \x1b[2J"))?;
    let last = trace(&cluster, &["--since", "1h"])?.pop().unwrap_or_default()["turn"].to_string();
    let text = cluster.cli(&["trace", "a", "--turn", &last])?;
    assert!(text.contains("logs\n    [masked] \\u{1b}[2J") && !text.contains(SECRET), "{text}");
    assert!(refusal(&cluster, &["trace", "a", "--turn", "999"]).contains("has had no turn 999"));
    assert!(cluster.cli(&["audit"])?.contains(&format!("GET /v1/programs/a/turns/{last}")));

    // It outlasts its program, and comes through a backup.
    cluster.cli(&["stop", "a"])?;
    let dir = tempfile::tempdir()?;
    fs::write(dir.path().join("key"), [7; 32])?;
    let url = format!("file://{}/backups", dir.path().display());
    let key_file = format!("--key-file={}/key", dir.path().display());
    cluster.cli(&["backup", "create", &url, &key_file])?;
    let copy = Cluster::builder(env!("CARGO_BIN_EXE_driftwood")).executors(1).anchors(1).up()?;
    copy.cli(&["backup", "restore", &url, &key_file])?;
    assert_agrees(&copy, &seen)?;

    for file in segments(&cluster) {
        assert!(!fs::read(&file).unwrap_or_default().windows(5).any(|it| it == b"/tool"));
        _ = fs::remove_file(file);
    }
    let complaint = refusal(&cluster, &["trace", "a", "--turn", &turns[0]["turn"].to_string()]);
    assert!(complaint.contains("has no object"), "{complaint}");
    assert!(!segments(&copy).is_empty());
    copy.cli(&["rm", "a"])?;
    wait::until("its history to be deleted", || Ok(segments(&copy).is_empty()))
}

#[test]
fn turns_after_a_lost_segment_can_be_read() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_driftwood"));
    let cluster = cluster
        .set("DRIFTWOOD_SLEEP_AFTER_MS", "300")
        .set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "300")
        .up()?;
    deploy(&cluster, "history.keep = '1d'")?;
    let program = cluster.start("probe", "a", &[])?;
    let take_turn = |input: &str| {
        User::connect(&program, "anchor-0")?.ask(input)?;
        wait::until("a long sleep, and its records' copy", || {
            let is_away = cluster.program("a")?.executor.is_none();
            Ok(is_away && !segments(&cluster).is_empty())
        })
    };
    take_turn("count")?;
    segments(&cluster).iter().for_each(|it| _ = fs::remove_file(it));

    let inputs = ["env FIRST", "env SECOND", "env THIRD"];
    inputs.iter().try_for_each(|it| take_turn(it))?;
    let messages = trace(&cluster, &[])?.into_iter().filter(|it| it["cause"] == "message");
    let messages = Vec::from_iter(messages);
    for (turn, input) in messages.iter().rev().zip(inputs.iter().rev()) {
        assert_eq!(traced(&cluster, &turn["turn"])?[0], *input);
    }
    assert!(messages.len() >= inputs.len());
    Ok(())
}
