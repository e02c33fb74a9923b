//! A stack overflows at the same call, whatever has been done to the program on the way.

use std::time::Duration;

use driftwood_runtime::{Code, Fault, Input, Step};

use crate::guests::{self, ENGINE};
use crate::rig::{FakeWorld, Rig, spec};

/// `functions` must define `$down`, which recurses without end and calls `$level` as it goes. That
/// prints a byte at every 16th level, and sleeps at six levels that are 4,099 apart.
fn source(functions: &str) -> String {
    format!(
        r#"(module
            (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "\08\00\00\00\01\00\00\00.")
            (table funcref (elem $down))
            (global $levels (mut i32) (i32.const 0))
            (func $level
                (global.set $levels (i32.add (global.get $levels) (i32.const 1)))
                (if (i32.eqz (i32.and (global.get $levels) (i32.const 15))) (then
                    (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 16)))))
                (br_if 0 (i32.rem_u (global.get $levels) (i32.const 4099)))
                (br_if 0 (i32.gt_u (global.get $levels) (i32.const 25000)))
                (i64.store (i32.const 88) (i64.const 1000000))
                (drop (call $poll (i32.const 64) (i32.const 128) (i32.const 1) (i32.const 16))))
            (func (export "_start") (call $down))
            {functions})"#
    )
}

/// Runs a guest to its end, calling `meanwhile` whenever it sleeps. Also gives its count of calls.
fn end_of(code: &Code, meanwhile: fn(&mut Rig)) -> (Result<Step, Fault>, u64) {
    let mut rig = Rig::new(code, spec(), FakeWorld::frozen());
    loop {
        match rig.step() {
            Ok(Step::Yielded) => {}
            Ok(Step::Blocked { .. }) => {
                meanwhile(&mut rig);
                rig.world.advance(Duration::from_secs(1));
            }
            end => {
                rig.replay_on(code).unwrap();
                return (end, rig.program.calls());
            }
        }
    }
}

fn save(rig: &mut Rig) {
    assert!(rig.checkpoint());
}

fn save_and_move(rig: &mut Rig) {
    save(rig);
    rig.crash(Duration::ZERO);
}

/// Keeps `count` vectors on the native stack across `call`.
fn holding_vectors(count: u32, call: &str) -> String {
    let load = |n| format!("(v128.load (i32.const {}))", 1024 + 16 * n);
    let (loads, sums) =
        (String::from_iter((0..=count).map(load)), "v128.xor ".repeat(count as usize));
    format!("(i32.const 1024) {loads} {call} {sums} v128.store")
}

#[test]
fn a_stack_overflows_at_the_same_call_however_often_it_is_saved_or_moved() {
    let wide = holding_vectors(20, "(call $level) (call $down)");
    let wider = holding_vectors(200, "(call $level) (call $down)");
    for functions in [
        "(func $down (call $level) (call $down))",
        "(func $down (call $level) (call_indirect (i32.const 0)))",
        "(func $down (call $a)) (func $a (call $b)) (func $b (call $level) (call $down))",
        "(func $down (call $level) (call $hop)) (func $hop (return_call $down))",
        "(func $down (call $level) (call $hop)) (func $hop (return_call_indirect (i32.const 0)))",
        "(func $down (call $level) (call $hop)) (func $hop (return_call $skip))
         (func $skip (return_call_indirect (i32.const 0)))",
        &format!("(func $down (call $wide)) (func $wide {wide})"),
        &format!("(func $down {wider})"),
    ] {
        let code = guests::wat(&source(functions));
        let [calls, when_saved, when_moved] =
            [|_: &mut Rig| (), save, save_and_move].map(|meanwhile| {
                let (end, calls) = end_of(&code, meanwhile);
                let is_overflow =
                    matches!(&end, Err(Fault::Trap { reason, .. }) if reason.contains("exhausted"));
                assert!(is_overflow, "{functions}: {end:?}");
                calls
            });
        assert!(calls > 4099 / 16 + 1, "{functions}: it never slept");
        assert_eq!((when_saved, when_moved), (calls, calls), "{functions}");
    }
}

#[test]
fn every_way_out_of_a_function_gives_its_frame_back() {
    // So wide that a frame left behind on any one path would overflow the stack.
    let wide = format!("(local {})", "i64 ".repeat(2000));
    let ways = ["", "return", "(br 0)", "(br_table 0 0 (i32.const 1))", "(return_call $nothing)"];
    let (mut functions, mut calls) = (String::new(), String::new());
    for (n, way) in ways.iter().chain(&["(return_call_indirect $other (i32.const 0))"]).enumerate()
    {
        functions +=
            &format!("(func $quiet{n} {wide} {way}) (func $saved{n} {wide} (call $level) {way})");
        calls += &format!("(call $quiet{n}) (call $saved{n})");
    }
    let code = guests::wat(&source(&format!(
        "{functions} (func $nothing) (table $other funcref (elem $nothing))
         (func $down (loop {calls} (br_if 0 (i32.lt_u (global.get $levels) (i32.const 30000)))))"
    )));
    assert_eq!(end_of(&code, save_and_move).0, Ok(Step::Exited(0)));
}

#[test]
fn running_out_of_native_stack_is_a_trap_too() {
    // A module that was not prepared counts no frames.
    let wasm = wat::parse_str(source("(func $down (call $down))")).unwrap();
    let code = ENGINE.load(&ENGINE.compile(&wasm).unwrap()).unwrap();
    let (end, _) = end_of(&code, |_| ());
    let is_overflow =
        matches!(&end, Err(Fault::Trap { reason, .. }) if reason.contains("exhausted"));
    assert!(is_overflow, "{end:?}");
}

#[test]
fn a_replay_has_native_stack_for_all_that_a_run_had_which_was_saved_on_its_way_down() {
    replay_of_a_deep_run("(call $level)").expect("the replay");
}

#[test]
fn a_replay_has_native_stack_for_a_run_whose_first_host_call_was_deep() {
    // This is the fifth level at which it sleeps.
    let level = "(if (i32.eq (global.get $levels) (i32.const 20494)) (then (call $level))
        (else (global.set $levels (i32.add (global.get $levels) (i32.const 1)))))";
    replay_of_a_deep_run(level).expect("the replay");
}

#[test]
fn a_replay_has_native_stack_for_a_run_that_came_to_its_very_edge() {
    // It is saved a few frames down, and then recurses to the depth that its input says.
    let code = guests::wat(&format!(
        r#"(module
            (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "sched_yield" (func $yield (result i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "\08\00\00\00\04\00\00\00\00\00\01\00")
            (global $levels (mut i32) (i32.const 0))
            (func (export "_start") (call $down) (drop (call $yield)))
            {})"#,
        wide_recursion(
            "(global.set $levels (i32.add (global.get $levels) (i32.const 1)))
             (if (i32.eq (global.get $levels) (i32.const 20)) (then
                (drop (call $read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 16)))))",
            "(i32.load (i32.const 8))"
        )
    ));
    let run = |depth: u32| {
        let mut rig = Rig::new(&code, spec(), FakeWorld::frozen());
        rig.program.deliver(Input::Stdin { bytes: [][..].into(), more: true });
        rig.run_until_idle();
        save(&mut rig);
        rig.program
            .deliver(Input::Stdin { bytes: depth.to_le_bytes().to_vec().into(), more: false });
        while rig.step() == Ok(Step::Yielded) {}
        rig
    };
    let depths = Vec::from_iter((20_000..30_000).step_by(8));
    let fitting = depths.partition_point(|depth| run(*depth).program.exit_code() == Some(0));
    assert!((1..depths.len()).contains(&fitting), "the edge is elsewhere");
    run(depths[fitting - 1]).replay_on(&code).expect("the replay");
}

/// The compiler keeps each product for its second use, so the frame is far larger than its count.
fn wide_recursion(level: &str, depth: &str) -> String {
    let store = |n: u32| {
        format!(
            "(v128.store (i32.const {}) (i32x4.mul (local.get $x) (v128.const i32x4 {n} 3 5 7)))",
            1024 + 16 * n
        )
    };
    let products = String::from_iter((0..700).map(store));
    format!(
        "(func $down (local $x v128) (local.set $x (v128.load (i32.const 512))) {products} {level}
            (if (i32.lt_u (global.get $levels) {depth}) (then (call $down))) {products})"
    )
}

fn replay_of_a_deep_run(level: &str) -> Result<(), Fault> {
    let code = guests::wat(&source(&wide_recursion(level, "(i32.const 27000)")));
    let mut rig = Rig::new(&code, spec(), FakeWorld::frozen());
    loop {
        match rig.step().expect("the first run") {
            Step::Exited(_) => break,
            Step::Blocked { .. } => {
                save(&mut rig);
                rig.world.advance(Duration::from_secs(1));
            }
            _ => {}
        }
    }
    rig.replay_on(&code).map(drop)
}
