//! What a program costs in private memory before it has run, while it waits, and asleep.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/guests.rs"]
mod guests;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/rig.rs"]
mod rig;

use std::process::Command;

use driftwood_runtime::{Files, prepare};

use crate::rig::{FakeWorld, Rig, spec};

const PROGRAMS: usize = 500;

fn main() {
    let Some(artifact) = std::env::var_os("ARTIFACT") else {
        // Measured in a process whose allocator has no spare memory from compiling.
        let module = prepare(&guests::go("relay"), &Files::default()).unwrap();
        let mut child = Command::new(std::env::current_exe().unwrap());
        return print!(
            "{}",
            guests::run(child.env("ARTIFACT", guests::artifact("relay", &module)))
        );
    };
    let code = guests::map(artifact.as_ref());
    let before = private_kib();
    let report = |state| println!("  {state:12} {} KiB", (private_kib() - before) / PROGRAMS);

    let mut rigs =
        Vec::from_iter((0..PROGRAMS).map(|_| Rig::new(&code, spec(), FakeWorld::running())));
    println!(
        "per program, over {PROGRAMS} Go servers with {} KiB of initial memory:",
        rigs[0].program.memory_bytes() >> 10
    );
    report("instantiated");
    for rig in &mut rigs {
        rig.connect_user();
        rig.run_until_idle();
        rig.chunks = Vec::new();
    }
    report("waiting");
    let _sleepers = Vec::from_iter(rigs.into_iter().map(|mut rig| rig.sleeper().unwrap()));
    report("asleep");
}

fn private_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}
