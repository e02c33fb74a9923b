//! What the transform costs Python and JavaScript, and what their programs share.
//!
//! Each guest does a round of JSON, strings and recursion for each byte of its standard input. The
//! variants take turns, so that a busy machine slows them alike. Times are this thread's CPU time.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/guests.rs"]
mod guests;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/rig.rs"]
mod rig;

use std::time::{Duration, Instant};

use driftwood_protocol::Spec;
use driftwood_runtime::{Code, Files, Input, Step, prepare};
use rustix::time::{ClockId, clock_gettime};

use crate::rig::{FakeWorld, Rig, spec};

const ROUNDS: usize = 41;
const PROGRAMS: usize = 100;

fn main() {
    for (name, component) in [("python", guests::python()), ("javascript", guests::javascript())] {
        let started = Instant::now();
        let flat = driftwood_component::flatten(&component).unwrap();
        println!(
            "{name}: {} MB, flattened in {:.2?}",
            component.len() / 1_000_000,
            started.elapsed()
        );
        let module = prepare(&component, &Files::default()).unwrap();
        let [plain, code] = [(&format!("{name}-untransformed")[..], &flat), (name, &module)]
            .map(|(name, module)| guests::map(&guests::artifact(name, module)));
        sharing(&code);
        slowdown(&plain, &code);
    }
}

fn slowdown(plain: &Code, transformed: &Code) {
    let mut rigs = [plain, transformed, transformed, transformed].map(start);
    // The interpreter's loop never returns, so from here on it runs as its resume copy.
    assert!(rigs[2].checkpoint());
    let rounds = Vec::from_iter((0..ROUNDS).map(|_| {
        // This one also pays for rewinding, and a fault for each page that it writes.
        assert!(rigs[3].checkpoint());
        rigs.each_mut().map(round)
    }));
    let mut times = Vec::from_iter(rounds.iter().map(|round| round[0]));
    times.sort();
    println!("  a round, untransformed  {:.1?}", times[ROUNDS / 2]);
    for (variant, name) in [(1, "transformed"), (2, "resumed"), (3, "just checkpointed")] {
        let mut ratios =
            Vec::from_iter(rounds.iter().map(|it| it[variant].div_duration_f64(it[0])));
        ratios.sort_by(f64::total_cmp);
        let [low, median, high] = [1, 2, 3].map(|quartile| ratios[quartile * ROUNDS / 4]);
        println!("  {name:23} {median:.3}× (quartiles {low:.3} and {high:.3})");
    }
}

fn sharing(code: &Code) {
    let (before, started) = (resident_kib(), cpu_time());
    let mut rigs = Vec::from_iter((0..PROGRAMS).map(|_| start(code)));
    let each = (cpu_time() - started).div_f64(PROGRAMS as f64);
    println!(
        "  started in {each:.1?}, with {} KiB of memory",
        rigs[0].program.memory_bytes() >> 10
    );
    let report = |when: &str| {
        let [private, shared] = [0, 1].map(|kind| resident_kib()[kind] - before[kind]);
        let each = private / PROGRAMS as f64;
        println!("  {when:23} {each:.0} KiB each, and {shared:.0} KiB shared by all {PROGRAMS}");
    };
    report("waiting");
    rigs.iter_mut().for_each(|rig| _ = round(rig));
    report("after a round");
}

fn start(code: &Code) -> Rig {
    let mut rig =
        Rig::new(code, Spec { args: vec!["compute".into()], ..spec() }, FakeWorld::frozen());
    feed(&mut rig, "");
    rig
}

fn round(rig: &mut Rig) -> Duration {
    let started = cpu_time();
    feed(rig, "\n");
    cpu_time() - started
}

fn feed(rig: &mut Rig, bytes: &'static str) {
    rig.program.deliver(Input::Stdin { bytes: bytes.into(), more: true });
    assert_eq!(rig.run_until_idle(), Step::Blocked { until: None });
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Anonymous memory, and mapped files with each page counted once.
fn resident_kib() -> [f64; 2] {
    let rollup = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap();
    let field = |name: &str| -> f64 {
        let line = rollup.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.trim().trim_end_matches(" kB").parse().unwrap()
    };
    [field("Pss_Anon:"), field("Pss_File:") + field("Pss_Shmem:")]
}
