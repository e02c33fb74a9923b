//! Random operations on files give a program what they give the same source on Linux, through failovers.
//!
//! Each language has a small interpreter here, which prints one line for each line of a script.

use std::fmt::Write;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use driftwood_protocol::Spec;
use driftwood_runtime::{Code, Step};
use rand::prelude::*;

use crate::in_process::compile;
use crate::project::{Project, output};
use crate::rig::{FakeWorld, Rig, spec};

const ROUNDS: usize = 30;
const STEPS: usize = 60;

/// A round begins this far below the test's folder. It climbs a level about once in 300 steps, so it stays inside.
const DEPTH: usize = 16;

/// Each with its arguments: a path, a plain path, a link's target, a mode, a number, or flags.
const OPERATIONS: &str = "mkdir P M,mkdir Q M,mkdirs Q,write P N,write Q N,append P N,read P,copy P P,\
    symlink T P,symlink T Q,link P P,rename P P,rename Q Q,unlink P,rmdir P,rmtree Q,chdir P,chdir Q,\
    chmod P M,umask N,utime P N,truncate P N,stat P,stat Q,lstat P,list P,readlink P,realpath P,same P P,\
    open P F M,open Q F M,fwrite N,fread N,pwrite N,pread N,seek N,ftruncate N,fstat";
/// Only root can do these natively. `I` is an id, and `S` a mode with special bits.
const AS_ROOT: &str = "mkdir Q 777,write Q N,symlink T Q,link Q Q,rename Q Q,unlink Q,chmod Q S,open Q F M,\
    chown Q I I,lchown Q I I,fchown I I,stat Q,lstat Q,fstat";

fn argument(kind: &str, random: &mut StdRng) -> String {
    let mut one_of = |choices: &str| choices.split(' ').choose(random).unwrap().to_owned();
    let shape = match kind {
        "P" => one_of("x x x x x/x x/x x/x/x x/ x/. x/.. x/../x ./x ../x x//x . .. "),
        "Q" => one_of("x x x x/x"),
        "T" => one_of("x x x/x x/ ../x . .. "),
        "M" => one_of("700 750 755 777 744"),
        "S" => one_of("755 2755 2744 6755"),
        "I" => one_of("-1 0 7 1000"),
        "F" => one_of("r r+ w w+ a a+ wx"),
        "N" => one_of("0 1 2 7 18 63"),
        name => return name.into(),
    };
    shape
        .chars()
        .map(|it| if it == 'x' && kind != "F" { one_of("a b c") } else { it.into() })
        .collect()
}

fn script(seed: u64, operations: &str) -> String {
    let (mut random, mut script) = (StdRng::seed_from_u64(seed), String::new());
    for round in 0..ROUNDS {
        _ = writeln!(script, "begin {round}{}", "/p".repeat(DEPTH));
        for step in 0..STEPS {
            let words = operations.split(',').choose(&mut random).unwrap().split(' ');
            script += &Vec::from_iter(words.map(|kind| argument(kind, &mut random))).join(" ");
            script += if (round % 8, step) == (0, STEPS / 2) { "\npause\n" } else { "\n" };
        }
    }
    script
}

/// It fails over at each pause, from a new checkpoint or by replay in turn.
fn run_as_program(code: &Code, script: &str) -> Result<String> {
    let env = [("SCRIPT".into(), script.into()), ("TOP".into(), "/workspace".into())].into();
    let mut spec = Spec { env, ..spec() };
    spec.file_limits.workspace_bytes = 64 << 20;
    let world = FakeWorld::running();
    let (mut rig, mut failovers) = (Rig::new(code, spec, world), 0);
    while !matches!(rig.run_until_idle(), Step::Exited(_)) {
        assert!(failovers % 2 == 1 || rig.checkpoint());
        rig.crash(Duration::from_secs(1));
        failovers += 1;
    }
    assert!(failovers >= 2 && rig.stderr.is_empty(), "{}", String::from_utf8(rig.stderr)?);
    Ok(String::from_utf8(rig.stdout)?)
}

/// `DRIFTWOOD_FILE_SEEDS` sets how many scripts there are.
fn compare(language: &str, main: &str, source: &str, native: &[&str]) -> Result<()> {
    let project = Project::bare(language, main, source)?;
    let code = compile(&project)?;
    let mut differences = Vec::new();
    let seeds = 0..std::env::var("DRIFTWOOD_FILE_SEEDS").map_or(Ok(4), |it| it.parse())?;
    let is_root = std::os::unix::fs::chown(tempfile::tempdir()?, Some(1000), Some(1000)).is_ok();
    for (seed, operations) in
        seeds.map(|it| (it, OPERATIONS)).chain(is_root.then_some((0, AS_ROOT)))
    {
        let (script, top) = (script(seed, operations), tempfile::tempdir()?);
        let mut command = Command::new(native[0]);
        command.args(&native[1..]).current_dir(project.path(""));
        let expected =
            output(command.env("SCRIPT", &script).env("TOP", top.path().canonicalize()?))?;
        let printed = run_as_program(&code, &script)?;
        assert_eq!([&printed, &expected].map(|it| it.lines().count()), [script.lines().count(); 2]);
        let (mut story, mut has_differed) = (String::new(), false);
        for ((step, ours), theirs) in script.lines().zip(printed.lines()).zip(expected.lines()) {
            if step.starts_with("begin") {
                (story, has_differed) = (format!("seed {seed}"), false);
            } else if ours != theirs && !std::mem::replace(&mut has_differed, true) {
                differences
                    .push(format!("`{step}` gives {ours:?} and not {theirs:?} after {story}"));
            } else if !theirs.starts_with('!') {
                _ = write!(story, ", {step}");
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    Ok(())
}

#[test]
fn gos_files_are_as_on_linux() -> Result<()> {
    compare("go", "main.go", include_str!("operations/main.go"), &["go", "run", "."])
}

#[test]
fn pythons_files_are_as_on_linux() -> Result<()> {
    compare("python", "main.py", include_str!("operations.py"), &["python3", "main.py"])
}

#[test]
fn typescripts_files_are_as_on_linux() -> Result<()> {
    let source = include_str!("operations.js");
    compare("typescript", "main.ts", source, &["node", "--input-type=module", "--eval", source])
}
