//! The histories, ways back, left forks and unfinished releases that 0.5.0 stored open whole.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Context, Result};
use driftwood_lab::{Client, Cluster, wait};
use serde_json::Value;

use crate::killed::{build, tell};
use crate::{DRIFTWOOD, await_green, binary_of, kill_everything};

const LEVEL: usize = 4;

#[test]
#[ignore = "`make releases` runs it"]
fn the_past_that_level_4_stored_opens_whole_in_place_and_from_a_backup() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let project = dir.path().join("python");
    build(LEVEL, "python", &project)?;
    let old =
        Cluster::builder(binary_of(LEVEL)).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "1000").up()?;
    let _busy_user = populate(&old, &project)?;

    fs::write(dir.path().join("key"), [7; 32])?;
    let place = format!("file://{}/backups", dir.path().display());
    let key = format!("--key-file={}", dir.path().join("key").display());
    old.cli(&["backup", "create", &place, &key])?;
    kill_everything(&old)?;

    let new = old.with_binary(DRIFTWOOD.into());
    new.cli(&["up", "--detach"])?;
    wait::until("the rollout to reach it", || Ok(revision_of(&new, "busy")? == 2))?;
    check(&new)?;
    await_green(&new)?;
    old.down();

    let copy = Cluster::builder(DRIFTWOOD).up()?;
    copy.cli(&["backup", "restore", &place, &key])?;
    for app in ["rewound", "upgraded", "rolling", "tried"] {
        copy.cli(&["release", "--app", app])?;
    }
    check(&copy)
}

fn deploy(client: &Client, project: &Path, app: &str, code: u32, more: &[&str]) -> Result<()> {
    let manifest = format!(
        "name = '{app}'\nmodule = 'notes.wasm'\nenv.CODE = '{code}'\nhistory.keep = '1d'\n\
         upgrade = {{ keep = ['words'], drop = ['tasks'], restart = ['main'] }}"
    );
    fs::write(project.join("driftwood.toml"), manifest)?;
    client.cli(&[&["deploy", &*project.to_string_lossy()], more].concat()).map(drop)
}

fn json(client: &Client, words: &[&str]) -> Result<Value> {
    Ok(serde_json::from_str(&client.cli(&[words, &["--json"]].concat())?)?)
}

fn revision_of(client: &Client, name: &str) -> Result<Value> {
    Ok(json(client, &["inspect", name])?["revision"].take())
}

/// The number of the listed turn in which a program was told `word`.
fn turn_of(client: &Client, name: &str, word: &str) -> Result<String> {
    let listed = json(client, &["trace", name])?;
    let turns = listed.as_array().or(listed["turns"].as_array()).context("it is no list")?;
    for turn in turns.iter().filter(|it| it["turn"].is_u64()).map(|it| it["turn"].to_string()) {
        if client.cli(&["trace", name, "--turn", &turn])?.contains(&format!("GET /{word}")) {
            return Ok(turn);
        }
    }
    anyhow::bail!("no turn of {name} has `{word}`: {listed}")
}

/// Returns the connection that keeps one program from its rollout.
fn populate(old: &Cluster, project: &Path) -> Result<TcpStream> {
    let programs = [
        ("rewound", "kept"),
        ("rewound", "freed"),
        ("upgraded", "back"),
        ("rolling", "busy"),
        ("tried", "canary"),
    ];
    for (app, name) in programs {
        deploy(old, project, app, 1, &[])?;
        old.start(app, name, &[])?;
        ["a", "b"].iter().try_for_each(|word| tell(old, name, word).map(drop))?;
    }
    for name in ["kept", "freed"] {
        old.cli(&["rewind", name, "--before", &turn_of(old, name, "b")?])?;
        tell(old, name, "c")?;
    }
    old.cli(&["release", &left_by(old, "freed")?])?;

    deploy(old, project, "upgraded", 2, &[])?;
    old.cli(&["upgrade", "--app", "upgraded"])?;
    tell(old, "back", "spoilt")?;

    deploy(old, project, "tried", 2, &["--canary", "99%"])?;

    let url = old.program("busy")?.urls.into_values().next().context("it has no URL")?;
    let url: tungstenite::http::Uri = url.parse()?;
    let (host, path) = (url.authority().context("no host")?, url.path().trim_end_matches('/'));
    let mut user = TcpStream::connect(host.as_str())?;
    write!(user, "GET {path}/wait HTTP/1.1\r\nHost: {host}\r\n\r\n")?;
    wait::until("it to be busy", || Ok(old.cli(&["logs", "busy"])?.contains("waiting")))?;
    deploy(old, project, "rolling", 2, &[])?;
    old.cli(&["upgrade", "--app", "rolling", "--wait", "1"])?;
    assert_eq!(revision_of(old, "busy")?, 1);
    Ok(user)
}

fn left_by(client: &Client, name: &str) -> Result<String> {
    let listed = client.cli(&["ps"])?;
    let left = listed.split_whitespace().find(|it| it.starts_with(&format!("{name}-left-")));
    Ok(left.with_context(|| format!("{name} has left no fork: {listed}"))?.into())
}

fn check(client: &Client) -> Result<()> {
    assert_eq!(tell(client, "kept", "d")?, "acd acd");
    client.cli(&["fork", "kept", "--name", "early", "--before", &turn_of(client, "kept", "c")?])?;
    assert_eq!(tell(client, "early", "e")?, "ae ae");
    let (left, freed) = (left_by(client, "kept")?, left_by(client, "freed")?);
    turn_of(client, &left, "b")?;
    client.cli(&["rewind", "kept", "--before", &turn_of(client, "kept", "b")?])?;
    assert_eq!(tell(client, "kept", "j")?, "aj aj");

    for name in ["kept", "freed"] {
        client.cli(&["stop", name])?;
        client.cli(&["rm", name])?;
    }
    wait::until("what it left to go with it", || Ok(client.program(&left).is_err()))?;
    assert_eq!(tell(client, &freed, "f")?, "abf abf");

    client.cli(&["rollback", "upgraded", "--rewind"])?;
    assert_eq!(tell(client, "back", "g")?, "abg abg");
    assert_eq!(tell(client, "busy", "h")?, "abh abh");

    client.cli(&["promote", "tried"])?;
    assert_eq!(revision_of(client, "canary")?, 2);
    assert_eq!(tell(client, "canary", "i")?, "abi abi");
    Ok(())
}
