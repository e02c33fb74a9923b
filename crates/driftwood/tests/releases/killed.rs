//! A cluster that was killed opens whole, with programs that its own release built and ran.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Client, Cluster, Role, guest, wait};
use driftwood_protocol::FormatLevel;

use crate::{DRIFTWOOD, assert_refused, await_green, binary_of, kill_everything, status};

const LANGUAGES: [&str; 3] = ["go", "python", "typescript"];

/// Each program that lives, and the words that it has by the kill.
const PROGRAMS: [(&str, &str); 6] = [
    ("stored", "s"),
    ("sleeping", "z"),
    ("awake", "abc"),
    ("fork", "af"),
    ("fresh-fork", "ab"),
    ("rescued", "x"),
];

#[test]
#[ignore = "`make releases` runs it"]
fn what_level_1_stored_opens_whole() -> Result<()> {
    open_clusters_of(1)
}

#[test]
#[ignore = "`make releases` runs it"]
fn what_level_2_stored_opens_whole() -> Result<()> {
    open_clusters_of(2)
}

#[test]
#[ignore = "`make releases` runs it"]
fn what_level_3_stored_opens_whole() -> Result<()> {
    open_clusters_of(3)
}

#[test]
#[ignore = "`make releases` runs it"]
fn what_level_4_stored_opens_whole() -> Result<()> {
    open_clusters_of(4)
}

fn open_clusters_of(level: usize) -> Result<()> {
    let dir = tempfile::tempdir()?;
    for language in LANGUAGES {
        build(level, language, &dir.path().join(language))?;
    }
    fs::write(dir.path().join("key"), [7; 32])?;
    for replicated in [false, true] {
        let old = Cluster::builder(binary_of(level)).replicated(replicated);
        let old = old.set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "2000");
        let old = old.set("DRIFTWOOD_SLEEP_AFTER_MS", "1000");
        let old = old.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "15000").up()?;
        populate(&old, level, dir.path())?;
        let place = format!("file://{}/backups-{replicated}", dir.path().display());
        let key = format!("--key-file={}", dir.path().join("key").display());
        // Level 1 had no backups.
        if level > 1 {
            old.cli(&["backup", "create", &place, &key])?;
        }
        kill_everything(&old)?;

        let new = old.with_binary(DRIFTWOOD.into());
        new.cli(&["up", "--detach"])?;
        assert_eq!(status(&new)?["format"]["level"], FormatLevel::CURRENT.0);
        check_programs(&new, "")?;
        check_failed_programs(&new)?;

        // Their histories now have parts of both levels.
        kill_everything(&old)?;
        assert_refused(old.cli(&["up", "--detach"]), FormatLevel::CURRENT.0.into());
        new.cli(&["up", "--detach"])?;
        check_programs(&new, "+")?;
        for executor in old.names(Role::Executor)? {
            new.cli(&["drain", &executor, "--force"])?;
            new.undrain(&executor)?;
        }
        check_programs(&new, "++")?;
        for language in LANGUAGES {
            new.cli(&["rm", &format!("{language}-failed")])?;
        }
        await_green(&new)?;
        old.down();

        if level > 1 {
            let copy = Cluster::builder(DRIFTWOOD).up()?;
            copy.cli(&["backup", "restore", &place, &key])?;
            check_programs(&copy, "")?;
        }
    }
    Ok(())
}

pub fn build(level: usize, language: &str, dir: &Path) -> Result<()> {
    fs::create_dir(dir)?;
    let source = guest::repository().join("crates/driftwood/tests/releases/notes").join(language);
    for file in fs::read_dir(source)? {
        let file = file?;
        fs::copy(file.path(), dir.join(file.file_name()))?;
    }
    fs::write(dir.join("driftwood.toml"), format!("name = '{language}'\nmodule = 'notes.wasm'"))?;
    let mut build = Client::remote(binary_of(level), "").command();
    // An earlier SDK needs versions of its tools that `make packages` has not fetched.
    for offline in ["PIP_NO_INDEX", "PIP_FIND_LINKS", "npm_config_offline", "npm_config_cache"] {
        build.env_remove(offline);
    }
    let built = build.arg("build").arg(dir).output()?;
    ensure!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    Ok(())
}

/// Gives the full name of one language's program.
type Namer<'a> = &'a dyn Fn(&str) -> String;

/// The youngest programs come last, so that the kill finds their latest words only in the journal.
fn populate(cluster: &Cluster, level: usize, projects: &Path) -> Result<()> {
    let each = |step: &dyn Fn(Namer, &str) -> Result<()>| {
        LANGUAGES.iter().try_for_each(|app| step(&|name| format!("{app}-{name}"), app))
    };
    let begin = |app: &str, name: &str, word: &str| {
        cluster.start(app, name, &[])?;
        tell(cluster, name, word).map(drop)
    };
    let fork = |from: &str, name: &str| cluster.cli(&["fork", from, "--name", name]).map(drop);
    each(&|name, app| {
        cluster.cli(&["deploy", &projects.join(app).to_string_lossy()])?;
        begin(app, &name("stored"), "s")?;
        begin(app, &name("failed"), "x")?;
        _ = tell(cluster, &name("failed"), "fail");
        await_state(cluster, &name("failed"), "failed")?;
        fork(&name("failed"), &name("rescued"))?;
        begin(app, &name("awake"), "a")?;
        tell(cluster, &name("awake"), "tick")?;
        fork(&name("awake"), &name("fork"))?;
        tell(cluster, &name("fork"), "f").map(drop)
    })?;
    each(&|name, _| {
        await_state(cluster, &name("stored"), "sleeping")?;
        // Level 1 had no long sleepers.
        wait::until("a long sleeper", || {
            Ok(level == 1 || cluster.program(&name("stored"))?.executor.is_none())
        })
    })?;
    each(&|name, app| begin(app, &name("sleeping"), "z"))?;
    each(&|name, _| await_state(cluster, &name("sleeping"), "sleeping"))?;
    each(&|name, _| {
        tell(cluster, &name("awake"), "b")?;
        fork(&name("awake"), &name("fresh-fork"))
    })?;
    each(&|name, _| {
        tell(cluster, &name("awake"), "c")?;
        await_state(cluster, &name("awake"), "running")
    })
}

/// Each must have its words and then the `later` ones, in memory and in its file. It is given one more.
fn check_programs(client: &Client, later: &str) -> Result<()> {
    for language in LANGUAGES {
        for (name, words) in PROGRAMS {
            let (name, words) = (format!("{language}-{name}"), format!("{words}{later}+"));
            let answer = tell(client, &name, "+").with_context(|| name.clone())?;
            assert_eq!(answer, format!("{words} {words}"), "{name}");
        }
    }
    Ok(())
}

fn check_failed_programs(client: &Client) -> Result<()> {
    for language in LANGUAGES {
        let (failed, rescued) = (format!("{language}-failed"), format!("{language}-rescued-now"));
        assert_eq!(client.program(&failed)?.state, "failed");
        assert!(client.cli(&["logs", &failed])?.contains("failing after x"));
        client.cli(&["fork", &failed, "--name", &rescued])?;
        assert_eq!(tell(client, &rescued, "y")?, "xy xy", "{rescued}");
    }
    Ok(())
}

fn await_state(client: &Client, name: &str, state: &str) -> Result<()> {
    wait::until(&format!("{name} to be {state}"), || Ok(client.program(name)?.state == state))
}

/// What the program's answer to `GET /WORD` has between angle brackets.
pub fn tell(client: &Client, name: &str, word: &str) -> Result<String> {
    let url = client.program(name)?.urls.into_values().next().context("it has no URL")?;
    let url: tungstenite::http::Uri = url.parse()?;
    let (host, path) = (url.authority().context("no host")?, url.path().trim_end_matches('/'));
    let mut socket = BufReader::new(TcpStream::connect(host.as_str())?);
    socket.get_ref().set_read_timeout(Some(wait::TIMEOUT))?;
    let request = format!("GET {path}/{word} HTTP/1.1\r\nHost: {host}\r\n\r\n");
    socket.get_mut().write_all(request.as_bytes())?;
    let mut answer = Vec::new();
    socket.read_until(b'>', &mut answer)?;
    let answer = String::from_utf8(answer)?;
    let said = answer.strip_suffix('>').and_then(|it| it.split_once('<'));
    Ok(said.with_context(|| format!("{name} answered {answer:?}"))?.1.to_owned())
}
