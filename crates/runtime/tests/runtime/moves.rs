//! Ordinary programs, moved to a new process at every call that blocks.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use bytes::Bytes;
use driftwood_image::Image;
use driftwood_runtime::{Files, Program, Step, World, prepare};
use serde::{Deserialize, Serialize};

use crate::guests;
use crate::rig::{FakeWorld, spec};

/// Set for a child, which is this same test, to the directory of the move that it is to make.
const HOP: &str = "DRIFTWOOD_TEST_HOP";

/// All that passes from one process to the next.
#[derive(Default, Serialize, Deserialize)]
struct Handoff {
    layers: Vec<Bytes>,
    chunks: Vec<Vec<u8>>,
    stopped_at: Option<Duration>,
    output: Vec<u8>,
    /// The exit code and the hash of the memory.
    end: Option<(i32, u128)>,
}

fn read(dir: &Path) -> Handoff {
    postcard::from_bytes(&fs::read(dir.join("handoff")).unwrap()).unwrap()
}

fn write(dir: &Path, handoff: &Handoff) {
    fs::write(dir.join("handoff"), postcard::to_stdvec(handoff).unwrap()).unwrap();
}

/// Runs the program from one blocking call to the next.
fn hop(dir: &Path) {
    let (mut handoff, code) = (read(dir), guests::map(&dir.join("artifact")));
    let mut program = match handoff.layers.is_empty() {
        true => Program::new(&code, &spec()).unwrap(),
        false => {
            Program::restore(&code, &spec(), Image::open(handoff.layers.clone()).unwrap()).unwrap()
        }
    };
    let (world, calls) = (FakeWorld::running(), program.calls());
    program.tap_console();
    program.go_live(world.clone(), handoff.stopped_at);
    loop {
        let step = program.run().unwrap();
        handoff.chunks.extend(program.take_chunk());
        handoff.output.extend(program.take_console().into_iter().flat_map(|(_, bytes)| bytes));
        match step {
            Step::Blocked { until } if program.calls() == calls => {
                world.advance(until.unwrap().saturating_sub(world.uptime()))
            }
            Step::Blocked { .. } => {
                break handoff.layers.push(program.checkpoint().unwrap().unwrap().encode());
            }
            Step::Exited(code) => break handoff.end = Some((code, program.memory_hash().unwrap())),
            _ => {}
        }
    }
    handoff.stopped_at = Some(world.uptime());
    write(dir, &handoff);
}

fn check(name: &str, build: impl FnOnce() -> Vec<u8>) {
    if let Some(dir) = env::var_os(HOP) {
        return hop(dir.as_ref());
    }
    let (wasm, dir) = (build(), tempfile::tempdir().unwrap());
    let artifact = guests::artifact(name, &prepare(&wasm, &Files::default()).unwrap());
    std::os::unix::fs::symlink(artifact, dir.path().join("artifact")).unwrap();
    write(dir.path(), &Handoff::default());
    let test = std::thread::current().name().unwrap().to_owned();
    let (handoff, ending) = loop {
        guests::run(
            Command::new(env::current_exe().unwrap()).args(["--exact", &test]).env(HOP, dir.path()),
        );
        if let handoff @ Handoff { end: Some(ending), .. } = read(dir.path()) {
            break (handoff, ending);
        }
    };
    assert!(handoff.layers.len() >= 20, "it moved only {} times", handoff.layers.len());

    let wasm = match wasmparser::Parser::is_component(&wasm) {
        true => driftwood_component::flatten(&wasm).unwrap(),
        false => wasm,
    };
    let untransformed = guests::map(&guests::artifact(&format!("{name}-untransformed"), &wasm));
    let mut replica = Program::new(&untransformed, &spec()).unwrap();
    handoff.chunks.iter().for_each(|chunk| replica.replay(chunk).unwrap());
    let output = String::from_utf8(handoff.output).unwrap();
    assert_eq!(ending, (42, replica.memory_hash().unwrap()), "{output}");
    assert_eq!(replica.exit_code(), Some(42));
    assert_eq!(output.as_bytes(), replica.console(Default::default()).bytes);
}

#[test]
fn go_blocked_a_thousand_calls_deep_ends_as_if_it_had_never_moved() {
    check("deep-go", || guests::go("deep"));
}

#[test]
fn c_blocked_a_thousand_calls_deep_ends_as_if_it_had_never_moved() {
    check("deep-c", || guests::c("deep.c"));
}

#[test]
fn python_blocked_twenty_frames_deep_ends_as_if_it_had_never_moved() {
    check("python", guests::python);
}

#[test]
fn javascript_with_promises_and_timers_pending_ends_as_if_it_had_never_moved() {
    check("javascript", guests::javascript);
}
