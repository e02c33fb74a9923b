//! Go's own tests pass while being checkpointed, restored and replayed at random points.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use driftwood_protocol::Spec;
use driftwood_runtime::{Files, Step, World};

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

/// We leave out no test. Those that skip themselves, on WASI or with `-short`, are printed.
fn passes(package: &str) {
    let root = guests::run(Command::new("go").args(["env", "GOROOT"]));
    let root = Path::new(root.trim());
    // The tests read their own sources and data, and a few of their neighbours'.
    let mut files = Files::default();
    files.insert_tree(&format!("go/src/{package}"), &root.join("src").join(package)).unwrap();
    files.insert_tree("go/lib/time", &root.join("lib/time")).unwrap();
    for name in ["go.env", "LICENSE", "CONTRIBUTING.md"] {
        files.insert(format!("go/{name}"), "Tests of package os look for this file.");
    }
    files.insert("etc/hosts", "127.0.0.1 localhost\n");
    let code = guests::load(&package.replace('/', "-"), &guests::go_tests(package), &files);

    let args = vec!["-test.short".into(), "-test.v".into()];
    let env =
        [("PWD".into(), format!("/go/src/{package}")), ("GOROOT".into(), "/go".into())].into();
    let mut rig = Rig::new(
        &code,
        Spec { args, env, memory_bytes: 1 << 32, ..spec() },
        FakeWorld::ticking(Duration::from_micros(40)),
    );
    let (mut wanted, mut fresh, mut restores) = (false, false, 0);
    let exit_code = loop {
        match rig.step().unwrap() {
            Step::Exited(code) => break code,
            Step::Blocked { until } => {
                rig.world.advance(until.expect("a deadlock").saturating_sub(rig.world.uptime()))
            }
            _ => {}
        }
        // Ever rarer, so that short runs are disrupted often and long ones still end.
        let odds = 1 + restores * restores / 16;
        wanted |= rand::random_ratio(1, odds);
        if wanted && rig.checkpoint() {
            (wanted, fresh) = (false, true);
        }
        // At most one crash for each checkpoint, or a long computation might never get to its end.
        if fresh && rand::random_ratio(1, odds) {
            rig.crash(Duration::ZERO);
            (restores, fresh) = (restores + 1, false);
        }
    };

    let output = String::from_utf8_lossy(&rig.stdout) + String::from_utf8_lossy(&rig.stderr);
    let noise = |line: &&str| line.starts_with("=== ") || line.trim_start().starts_with("--- PASS");
    let passed = output.matches("--- PASS").count();
    println!("{}", Vec::from_iter(output.lines().filter(|line| !noise(line))).join("\n"));
    println!("{package}: {passed} passed, over {restores} restores");
    assert!(exit_code == 0 && passed > 0 && restores > 0);
}

#[test]
fn encoding_json_passes_its_tests() {
    passes("encoding/json");
}

#[test]
fn time_passes_its_tests() {
    passes("time");
}

#[test]
fn sync_passes_its_tests() {
    passes("sync");
}

#[test]
fn context_passes_its_tests() {
    passes("context");
}

#[test]
fn os_passes_its_tests() {
    passes("os");
}
