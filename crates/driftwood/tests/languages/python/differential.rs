//! What the SDK writes by hand gives the same results as the real CPython, and nothing ends the program.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::{Command, Output};
use std::sync::LazyLock;
use std::{fs, thread};

use anyhow::Result;
use driftwood_lab::certificate::CERTIFICATE;
use driftwood_lab::once_per_run;
use rustls::{ServerConnection, StreamOwned};
use serde::{Deserialize, Serialize};

use crate::closed_port;
use crate::project::Project;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Place {
    Program,
    Native,
}

/// How a module's cases ended, and what they printed.
#[derive(Serialize, Deserialize)]
struct Outcome {
    status: Option<i32>,
    results: String,
    complaints: String,
}

type Outcomes = BTreeMap<String, BTreeMap<Place, Outcome>>;

fn outcome(command: &mut Command) -> Result<Outcome> {
    let Output { status, stdout, stderr } = command.output()?;
    let (results, complaints) = (String::from_utf8(stdout)?, String::from_utf8(stderr)?);
    Ok(Outcome { status: status.code(), results, complaints })
}

/// Echoes each request once it has ended, for as long as the tests run. One that begins with `!` is left unread, and so reset.
fn echo_server() -> Result<u16> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port();
    thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            thread::spawn(move || {
                let (mut first, mut request) = ([0], Vec::new());
                if connection.peek(&mut first).is_ok() && first == *b"!" {
                    return Ok(());
                }
                connection.read_to_end(&mut request).and_then(|_| connection.write_all(&request))
            });
        }
    });
    Ok(port)
}

/// Echoes each line, over TLS.
fn secure_echo_server() -> Result<u16> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || {
                let tls = ServerConnection::new(CERTIFICATE.server.clone())?;
                let (mut peer, mut line) = (BufReader::new(StreamOwned::new(tls, socket)), vec![]);
                while peer.read_until(b'\n', &mut line)? > 0 {
                    peer.get_mut().write_all(&std::mem::take(&mut line))?;
                }
                anyhow::Ok(())
            });
        }
    });
    Ok(port)
}

/// One build serves every test.
static OUTCOMES: LazyLock<Result<Outcomes>> =
    LazyLock::new(|| once_per_run("python-differential", outcomes));

fn outcomes() -> Result<Outcomes> {
    let project = Project::copy_of("crates/driftwood/tests/languages/python/differential")?;
    let (port, tls_port) = (echo_server()?.to_string(), secure_echo_server()?.to_string());
    let refusing = closed_port::hold()?;
    let closed_port = refusing.local_addr()?.port().to_string();
    let variables = [
        ("PORT", &*port),
        ("CLOSED_PORT", &closed_port),
        ("TLS_PORT", &tls_port),
        ("TZ", "America/New_York"),
    ];
    let authority = project.path(".authority.pem");
    fs::write(&authority, &CERTIFICATE.pem)?;
    let manifest = fs::read_to_string(project.path("driftwood.toml"))?;
    let network = format!(
        "egress = [{{ to = 'tcp://127.0.0.1:{port}' }}, {{ to = 'tcp://127.0.0.1:{closed_port}' }}, {{ to = 'tls://localhost:{tls_port}' }}]\n[env]\n{}",
        variables.map(|(name, value)| format!("{name} = '{value}'\n")).concat()
    );
    project.write("driftwood.toml", &(manifest + &network))?;
    project.build()?;
    let mut outcomes = Outcomes::new();
    for cases in [
        "connections",
        "differences",
        "files",
        "modules",
        "nesting",
        "threads",
        "times",
        "transports",
    ] {
        let mut program = project.driftwood();
        let here =
            outcome(program.args(["run", "agent", "--", cases]).env("SSL_CERT_FILE", &authority))?;
        let outcomes = outcomes.entry(cases.into()).or_default();
        outcomes.insert(Place::Program, here);
        if !["differences", "nesting"].contains(&cases) {
            // A shell's background job ignores SIGINT, and Python then raises no `KeyboardInterrupt`.
            let mut python = Command::new("env");
            python
                .args(["--default-signal=INT", "python3", "-B"])
                .arg(project.path("main.py"))
                .arg(cases)
                .envs(variables)
                .env("SSL_CERT_FILE", &authority);
            outcomes.insert(Place::Native, outcome(&mut python)?);
        }
    }
    Ok(outcomes)
}

#[track_caller]
fn finished(cases: &'static str, place: Place) -> &'static Outcome {
    let outcome = &OUTCOMES.as_ref().unwrap()[cases][&place];
    let Outcome { results, complaints, .. } = outcome;
    assert!(results.contains("every case has run"), "{place:?}: {results}{complaints}");
    outcome
}

#[track_caller]
fn assert_same(cases: &'static str) {
    let (here, native) = (finished(cases, Place::Program), finished(cases, Place::Native));
    here.results.lines().zip(native.results.lines()).for_each(|(a, b)| assert_eq!(a, b));
    assert_eq!(here.results, native.results, "{}", here.complaints);
    assert_eq!(here.status, native.status, "{}", here.complaints);
}

mod longest {
    use super::*;

    #[test]
    fn a_real_connection_blocks_or_does_not_as_in_cpython() {
        assert_same("connections");
    }
}

#[test]
fn threads_locks_queues_and_pools_do_what_they_do_in_cpython() {
    assert_same("threads");
}

#[test]
fn sockets_selectors_buffers_clocks_and_random_do_what_they_do_in_cpython() {
    assert_same("modules");
}

#[test]
fn archives_temporary_files_and_sqlites_files_and_locks_are_as_on_linux() {
    assert_same("files");
}

#[test]
fn local_time_zones_and_strftime_are_as_on_linux() {
    assert_same("times");
}

#[test]
fn files_and_buffers_arrive_whole_and_tls_works_as_in_cpython() {
    assert_same("transports");
}

#[test]
fn tls_that_no_anchor_adds_raises_a_full_tmp_has_no_space_and_words_have_32_bits() {
    assert_eq!(finished("differences", Place::Program).status, Some(0));
}

#[test]
fn deep_nesting_works_or_raises_and_long_chains_are_freed_on_every_thread() {
    assert_eq!(finished("nesting", Place::Program).status, Some(0));
}
