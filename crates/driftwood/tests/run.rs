//! `driftwood run` and `driftwood replay`, as a person or a script uses them.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Output, Stdio};

use tempfile::TempDir;

/// Copies its input to its output, complains on stderr, and exits with its number of arguments.
const CAT: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "args_sizes_get" (func $args (param i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\00\01\00\00\00\10\00\00" "\00\01\00\00\00\00\00\00" "\18\00\00\00\04\00\00\00" "oops")
    (func (export "_start")
        (loop
            (drop (call $read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 12)))
            (drop (call $write (i32.const 1) (i32.const 8) (i32.const 1) (i32.const 32)))
            (br_if 0 (i32.load (i32.const 12))))
        (drop (call $write (i32.const 2) (i32.const 16) (i32.const 1) (i32.const 32)))
        (drop (call $args (i32.const 32) (i32.const 36)))
        (call $exit (i32.load (i32.const 32)))))"#;

fn driftwood(dir: &TempDir, args: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftwood"));
    command.args(args).current_dir(dir).env("XDG_CACHE_HOME", dir.path()).stdin(Stdio::null());
    command
}

fn write_wasm(dir: &TempDir, name: &str, text: &str) {
    fs::write(dir.path().join(name), wat::parse_str(text).unwrap()).unwrap();
}

fn stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

/// Records a run of `CAT` on more input than any buffer holds.
fn record_cat() -> (TempDir, Vec<u8>) {
    let dir = tempfile::tempdir().unwrap();
    let input = Vec::from_iter((0..3 << 20).map(|_| rand::random::<u8>()));
    write_wasm(&dir, "cat.wasm", CAT);
    fs::write(dir.path().join("input"), &input).unwrap();
    let mut run = driftwood(&dir, &["run", "cat.wasm", "--record", "tape", "--", "a", "--b"]);
    let output = run.stdin(fs::File::open(dir.path().join("input")).unwrap()).output().unwrap();
    assert_eq!((output.status.code(), stderr(&output).as_str()), (Some(3), "oops"));
    assert!(output.stdout == input);
    (dir, input)
}

#[test]
fn a_recorded_run_replays_with_the_same_output_and_nothing_but_its_recording() {
    let (dir, input) = record_cat();
    fs::remove_file(dir.path().join("cat.wasm")).unwrap();
    let output = driftwood(&dir, &["replay", "tape"]).output().unwrap();
    assert!(output.status.success() && output.stdout == input);
    assert!(stderr(&output).contains("replay matches") && stderr(&output).contains("code 3"));
}

#[test]
fn replay_reports_a_changed_program_and_a_changed_recording() {
    let (dir, _) = record_cat();
    write_wasm(&dir, "other.wasm", &CAT.replace("oops", "okay"));
    let output = driftwood(&dir, &["replay", "tape", "--module", "other.wasm"]).output().unwrap();
    assert!(!output.status.success() && stderr(&output).contains("diverged at host call"));

    let tape = fs::read(dir.path().join("tape")).unwrap();
    for at in [0, 24, 40, 400, tape.len() / 2, tape.len() - 1] {
        let mut changed = tape.clone();
        changed[at] ^= 1;
        fs::write(dir.path().join("changed"), changed).unwrap();
        let output = driftwood(&dir, &["replay", "changed"]).output().unwrap();
        assert!(
            output.status.code() == Some(1) && stderr(&output).starts_with("error: "),
            "byte {at}"
        );
    }
}

#[test]
fn a_recording_made_at_level_1_still_replays() {
    replays_hello(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/level-1.recording"));
}

#[test]
fn a_recording_made_at_level_2_still_replays() {
    replays_hello(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/level-2.recording"));
}

fn replays_hello(recording: &str) {
    let dir = tempfile::tempdir().unwrap();
    let output = driftwood(&dir, &["replay", recording]).output().unwrap();
    assert!(output.status.success() && output.stdout == b"hello", "{}", stderr(&output));
    assert!(stderr(&output).contains("replay matches") && stderr(&output).contains("code 3"));
}

#[test]
fn a_trap_or_a_bad_module_is_a_failure_with_its_reason() {
    let dir = tempfile::tempdir().unwrap();
    write_wasm(
        &dir,
        "trap.wasm",
        r#"(memory (export "memory") 1) (func $fall (export "_start") unreachable)"#,
    );
    fs::write(dir.path().join("text.wasm"), "hello").unwrap();
    for (file, reason) in
        [("trap.wasm", "fall"), ("text.wasm", "not a valid"), ("none.wasm", "cannot read")]
    {
        let output = driftwood(&dir, &["run", file]).output().unwrap();
        assert!(
            !output.status.success() && stderr(&output).contains(reason),
            "{}",
            stderr(&output)
        );
    }
}

#[test]
fn a_project_is_run_by_its_directory_and_told_to_be_built_first() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("driftwood.toml"), "name = 'cat'\nmodule = 'cat.wasm'").unwrap();
    let output = driftwood(&dir, &["run", "."]).output().unwrap();
    assert!(stderr(&output).contains("help: `driftwood build`"), "{}", stderr(&output));

    write_wasm(&dir, "cat.wasm", CAT);
    assert_eq!(stderr(&driftwood(&dir, &["run", "."]).output().unwrap()), "oops");
}

/// Kills its process when a test fails.
struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_go_program_serves_a_user_from_a_model_and_replays_with_neither() {
    let dir = tempfile::tempdir().unwrap();
    let relay = driftwood_lab::guest::build_wasm("crates/runtime/tests/guests/relay").unwrap();
    fs::copy(relay, dir.path().join("relay.wasm")).unwrap();

    let model = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", model.local_addr().unwrap());
    let manifest = format!(
        "name = 'relay'\nmodule = 'relay.wasm'\n[[egress]]\nto = '{url}'\nheaders = {{ Key = '${{secret.KEY}}' }}"
    );
    fs::write(dir.path().join("driftwood.toml"), manifest).unwrap();
    let env = format!("MODEL_URL={url}");
    let mut run = driftwood(&dir, &["run", "driftwood.toml", "--env", &env, "--record", "tape"]);
    run.args(["--secret", "KEY"]).env("KEY", "sesame-7f3a");
    let mut running = Running(run.stderr(Stdio::piped()).spawn().unwrap());
    let mut log = BufReader::new(running.0.stderr.take().unwrap()).lines();
    let line = log.next().unwrap().unwrap();
    let (address, credential) =
        line.strip_prefix("listening on ws://").unwrap().split_once('/').unwrap();

    let mut user = TcpStream::connect(address).unwrap();
    write!(user, "GET /{credential} HTTP/1.1\r\nHost: relay\r\nConnection: close\r\n\r\n").unwrap();
    let (mut upstream, _) = model.accept().unwrap();
    let head =
        BufReader::new(&upstream).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let head = Vec::from_iter(head).join("\n").to_lowercase();
    assert!(head.contains("idempotency-key: ") && head.contains("key: sesame-7f3a"), "{head}");
    let event = "data: {\"choices\":[{\"delta\":{\"content\":\"forty-two\"}}]}\n\n";
    write!(upstream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{event}", event.len()).unwrap();
    let mut answer = String::new();
    user.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("forty-two"), "{answer}");

    drop(running);
    let tape = fs::read(dir.path().join("tape")).unwrap();
    assert!(!String::from_utf8_lossy(&tape).contains("sesame-7f3a"), "a secret was recorded");
    let output = driftwood(&dir, &["replay", "tape"]).output().unwrap();
    assert!(
        output.status.success() && stderr(&output).contains("had not exited"),
        "{}",
        stderr(&output)
    );
}

#[test]
fn a_link_that_leaves_the_project_is_refused_as_it_is_by_deploy() {
    let (dir, outside) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    write_wasm(&dir, "cat.wasm", CAT);
    let manifest = "name = 'cat'\nmodule = 'cat.wasm'\nfiles = 'data'";
    fs::write(dir.path().join("driftwood.toml"), manifest).unwrap();
    fs::create_dir(dir.path().join("data")).unwrap();
    std::os::unix::fs::symlink(&outside, dir.path().join("data/prompt.txt")).unwrap();
    for args in
        [&["run", "."][..], &["run", "driftwood.toml"], &["run", "cat.wasm", "--files", "data"]]
    {
        let complaint = stderr(&driftwood(&dir, args).output().unwrap());
        assert!(complaint.contains("prompt.txt to programs: it leads out"), "{complaint}");
    }
}

#[test]
fn a_secret_in_a_variable_and_an_empty_allow_are_refused_as_they_are_by_deploy() {
    let dir = TempDir::new().unwrap();
    write_wasm(&dir, "a.wasm", r#"(module (memory (export "memory") 1) (func (export "_start")))"#);
    let manifest = "name = 'a'\nmodule = 'a.wasm'\n[[egress]]\nto = 'http://a'\nallow = []";
    std::fs::write(dir.path().join("driftwood.TOML"), manifest).unwrap();
    for (args, complaint) in [
        (&["run", "a.wasm", "--env", "KEY=${secret.KEY}"][..], "the variable KEY names a secret"),
        (&["run", "driftwood.TOML"], "`allow` of http://a is empty"),
    ] {
        let output = driftwood(&dir, args).output().unwrap();
        assert!(!output.status.success() && stderr(&output).contains(complaint), "{output:?}");
    }
}
