//! No command lets a program drive the operator's terminal.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::FromRawFd;
use std::process::Command;
use std::ptr::{null, null_mut};

use anyhow::{Result, ensure};
use driftwood_lab::wait;

use crate::cluster;

/// Clears the screen, in both ways to write that.
const ESCAPES: &str = r"\1b[2J\c2\9b2J";

/// Prints `hello` and the escapes to both streams, and traps in a function that has them in its name.
fn guest() -> String {
    format!(
        r#"(module
            (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "\08\00\00\00\0d\00\00\00" "hello{ESCAPES}")
            (func (@name "{ESCAPES}") (export "_start")
                (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 32)))
                (drop (call $write (i32.const 2) (i32.const 0) (i32.const 1) (i32.const 32)))
                unreachable))"#
    )
}

/// What `command` writes to a terminal. It must not be much, as nothing is read until it ends.
fn shown_by(mut command: Command) -> Result<String> {
    let (mut screen, mut terminal) = (0, 0);
    // SAFETY: it writes two new descriptors, which the files then own.
    let (mut screen, terminal) = unsafe {
        ensure!(libc::openpty(&mut screen, &mut terminal, null_mut(), null(), null()) == 0);
        (File::from_raw_fd(screen), File::from_raw_fd(terminal))
    };
    command.stdout(terminal.try_clone()?).stderr(terminal.try_clone()?).status()?;
    // Another test's process may have inherited the terminal, so its end is not waited for.
    std::io::Write::write_all(&mut &terminal, b"\0")?;
    let mut shown = Vec::new();
    while shown.last() != Some(&0) {
        let mut bytes = [0; 4096];
        let count = screen.read(&mut bytes)?;
        shown.extend(&bytes[..count]);
    }
    Ok(String::from_utf8(shown)?)
}

#[test]
fn no_command_prints_a_programs_terminal_escapes() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let write = |name: &str, text: &str| {
        let path = cluster.dir().join(name).display().to_string();
        fs::write(&path, wat::parse_str(text)?)?;
        anyhow::Ok(path)
    };
    let module = write("guest.wasm", &guest())?;
    let refused =
        write("refused.wasm", &format!(r#"(module (import "hello{ESCAPES}" "f" (func)))"#))?;
    cluster.deploy(&format!("name = 'guest'\nmodule = {module:?}"))?;
    // It may fail before this returns.
    _ = cluster.start("guest", "p", &[]);
    wait::until("it to fail", || Ok(cluster.program("p")?.state == "failed"))?;

    let command = |args: &[&str]| {
        let mut command = cluster.command();
        // Which keeps our own spinners from drawing.
        command.args(args).env("TERM", "dumb").env("XDG_CACHE_HOME", cluster.dir());
        command
    };
    let mut all = Vec::new();
    for args in
        [["logs", "p"], ["inspect", "p"], ["replay", "p"], ["run", &module], ["run", &refused]]
    {
        let shown = shown_by(command(&args))?;
        assert!(shown.contains("hello"), "{args:?}: {shown:?}");
        all.push(shown);
    }
    for args in ["ps", "ps --json", "status", "events", "inspect p --json", "logs p"] {
        let output = command(&Vec::from_iter(args.split(' '))).output()?;
        all.push(String::from_utf8([output.stdout, output.stderr].concat())?);
    }
    all.retain(|shown| shown.contains(['\x1b', '\u{9b}']));
    assert_eq!(all, Vec::<String>::new());
    Ok(())
}
