//! Components written by hand: how they are linked, and what the malformed and the hostile get.

use std::time::Duration;

use driftwood_runtime::{Fault, Files, Step, prepare};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

const GOOD_ALLOCATOR: &str = "(i32.const 64)";

/// A command with a few imports of an early 0.2, whose `run` is `body`.
fn command(allocator: &str, body: &str) -> String {
    format!(
        r#"(component
  (import "wasi:io/poll@0.2.0" (instance $poll
    (export "pollable" (type $p (sub resource)))
    (export "poll" (func (param "in" (list (borrow $p))) (result (list u32))))))
  (alias export $poll "pollable" (type $pollable))
  (import "wasi:clocks/monotonic-clock@0.2.1" (instance $clock
    (export "pollable" (type $p (eq $pollable)))
    (export "subscribe-duration" (func (param "when" u64) (result (own $p))))
    (export "resolution" (func (result string)))
    (export "rewind" (func))))
  (import "wasi:sockets/instance-network@0.2.0" (instance $network
    (export "network" (type $n (sub resource)))
    (export "instance-network" (func (result (own $n))))))
  (core func $network (canon lower (func $network "instance-network")))
  (core module $libc
    (import "" "network" (func $network (result i32)))
    (memory (export "memory") 16)
    (func (export "realloc") (param i32 i32 i32 i32) (result i32) {allocator}))
  (core instance $libc (instantiate $libc (with "" (instance (export "network" (func $network))))))
  (alias core export $libc "memory" (core memory $memory))
  (alias core export $libc "realloc" (core func $realloc))
  (core func $poll (canon lower (func $poll "poll") (memory $memory) (realloc $realloc)))
  (core func $timer (canon lower (func $clock "subscribe-duration")))
  (core func $mistyped (canon lower (func $clock "resolution") (memory $memory) (realloc $realloc)))
  (core func $rewind (canon lower (func $clock "rewind")))
  (core func $drop (canon resource.drop $pollable))
  (core module $main
    (import "libc" "memory" (memory 1))
    (import "" "poll" (func $poll (param i32 i32 i32)))
    (import "" "timer" (func $timer (param i64) (result i32)))
    (import "" "network" (func $network (result i32)))
    (import "" "mistyped" (func $mistyped (param i32)))
    (import "" "rewind" (func $rewind))
    (import "" "drop" (func $drop (param i32)))
    (func (export "run") (result i32)
      (i32.store (i32.const 0) (call $timer (i64.const 0)))
      {body}))
  (core instance $main (instantiate $main (with "libc" (instance $libc)) (with "" (instance
    (export "poll" (func $poll)) (export "timer" (func $timer)) (export "network" (func $network))
    (export "mistyped" (func $mistyped)) (export "rewind" (func $rewind)) (export "drop" (func $drop))))))
  {EXPORT_RUN})"#
    )
}

const EXPORT_RUN: &str = r#"
  (func $run (result (result)) (canon lift (core func $main "run")))
  (instance $cli (export "run" (func $run)))
  (export "wasi:cli/run@0.2.3" (instance $cli))"#;

/// One library instantiated twice, at addresses that another module chooses, as a dynamic linker
/// does it. It succeeds if each copy has its own data, table slot and global, and has been started.
fn linked() -> String {
    format!(
        r#"(component
  (core module $base
    (memory (export "memory") 1) (table (export "table") 16 funcref)
    (global (export "first") i32 (i32.const 2)) (global (export "second") i32 (i32.const 5)))
  (core module $library
    (import "base" "memory" (memory 1)) (import "base" "table" (table 1 funcref))
    (import "at" "base" (global $base i32))
    (global $count (mut i32) (i32.sub (global.get $base) (i32.const 1)))
    (data (i32.mul (global.get $base) (i32.const 100)) "\07")
    (data $late "\03")
    (elem (global.get $base) $next)
    (func $next (result i32)
      (global.set $count (i32.add (global.get $count) (i32.const 1)))
      (memory.init $late (global.get $base) (i32.const 0) (i32.const 1))
      (data.drop $late)
      (global.get $count)))
  (core module $main
    (import "base" "memory" (memory 1)) (import "base" "table" (table 1 funcref))
    (global $sum (mut i32) (i32.const 0))
    (start $start)
    (func $start (global.set $sum (i32.mul
      (call_indirect (result i32) (i32.const 2)) (call_indirect (result i32) (i32.const 5)))))
    (func $run (export "run") (result i32)
      (drop (ref.func $run))
      (i32.ne (i32.const 30) (i32.add (global.get $sum) (i32.add
        (i32.add (i32.load8_u (i32.const 200)) (i32.load8_u (i32.const 500)))
        (i32.add (i32.load8_u (i32.const 2)) (i32.load8_u (i32.const 5))))))))
  (core instance $base (instantiate $base))
  (core instance (instantiate $library (with "base" (instance $base))
    (with "at" (instance (export "base" (global $base "first"))))))
  (core instance (instantiate $library (with "base" (instance $base))
    (with "at" (instance (export "base" (global $base "second"))))))
  (core instance $main (instantiate $main (with "base" (instance $base))))
  {EXPORT_RUN})"#
    )
}

fn outcome(component: &str) -> Result<Step, Fault> {
    let mut rig = Rig::new(&guests::wat(component), spec(), FakeWorld::frozen());
    std::iter::repeat_with(|| rig.step()).find(|step| *step != Ok(Step::Yielded)).unwrap()
}

#[test]
fn an_exception_passes_from_one_module_of_a_component_to_another() {
    let component = format!(
        r#"(component
  (core module $library
    (memory 1) (tag $other) (tag $tag (export "tag") (param i32))
    (func (export "throw") (throw $tag (i32.const 7))))
  (core instance $library (instantiate $library))
  (core module $main
    (import "" "tag" (tag $tag (param i32))) (import "" "throw" (func $throw))
    (func (export "run") (result i32)
      (block $caught (result i32) (try_table (catch $tag $caught) (call $throw)) (i32.const 0))
      (i32.ne (i32.const 7))))
  (core instance $main (instantiate $main (with "" (instance $library))))
  {EXPORT_RUN})"#
    );
    assert_eq!(outcome(&component), Ok(Step::Exited(0)));
}

#[test]
fn what_run_returns_is_the_exit_code() {
    // The one pollable is ready: a list of length 1, wherever the allocator put it.
    let body = "(call $poll (i32.const 0) (i32.const 1) (i32.const 8))
                (i64.ne (i64.load (i32.const 8)) (i64.const 0x1_0000_0040))";
    assert_eq!(outcome(&command(GOOD_ALLOCATOR, body)), Ok(Step::Exited(0)));
    assert_eq!(outcome(&command("(i32.const 32)", body)), Ok(Step::Exited(1)));
}

#[test]
fn a_checkpoint_asked_for_inside_the_allocator_waits_until_the_result_is_whole() {
    let slow = "(loop (br_if 0 (i32.lt_u
                  (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 200_000_000))))
                (i32.const 64)";
    let body = "(call $poll (i32.const 0) (i32.const 1) (i32.const 8))
                (drop (call $network))
                (call $drop (i32.const 1))
                (i64.ne (i64.load (i32.const 8)) (i64.const 0x1_0000_0040))";
    let mut rig = Rig::new(&guests::wat(&command(slow, body)), spec(), FakeWorld::frozen());
    while rig.program.calls() < 2 {
        assert_eq!(rig.step(), Ok(Step::Yielded));
    }
    assert!(!rig.checkpoint());
    while !rig.checkpoint() {
        assert_eq!(rig.step(), Ok(Step::Yielded));
    }
    assert_eq!(rig.program.calls(), 2);
    rig.crash(Duration::ZERO);
    assert_eq!(rig.run_until_idle(), Step::Exited(0));
    assert_eq!(rig.replay_on(&rig.code).unwrap().exit_code(), Some(0));
}

#[test]
fn instances_of_one_module_keep_their_own_state_where_the_linker_put_it() {
    assert_eq!(outcome(&linked()), Ok(Step::Exited(0)));
}

#[test]
fn a_bad_handle_pointer_or_allocator_traps_and_says_why() {
    let poll = |list: i32, len: i32, out: i32| {
        format!("(call $poll (i32.const {list}) (i32.const {len}) (i32.const {out}))")
    };
    let drop = |handle: i32| format!("(call $drop (i32.const {handle}))");
    let (good, network) = (GOOD_ALLOCATOR, "(i32.store (i32.const 0) (call $network))");
    for (allocator, body, reason) in [
        (good, drop(0), "not open"),
        (good, drop(-1), "not open"),
        (good, drop(1) + &drop(1), "not open"),
        (good, drop(1) + &poll(0, 1, 8), "not open"),
        (good, network.to_owned() + &poll(0, 1, 8), "another type"),
        (good, poll(0, 0, 8), "nothing to wait for"),
        (good, poll(1, 1, 8), "misaligned"),
        (good, poll(-4, 2, 8), "out of bounds"),
        (good, poll(0, -1, 8), "out of bounds"),
        (good, poll(0, 200_000, 8), "too long"),
        (good, poll(0, 1, 10), "misaligned"),
        (good, poll(0, 1, (16 << 16) - 4), "out of bounds"),
        ("(i32.const -4)", poll(0, 1, 8), "out of bounds"),
        ("(i32.const 2)", poll(0, 1, 8), "misaligned"),
        ("(call $network)", poll(0, 1, 8), "allocator may not call the host"),
        (good, "(call $mistyped (i32.const 8))".into(), "wrong type"),
        (good, "(call $rewind)".into(), "monotonic-clock@0.2.1#rewind` failed: Driftwood does not"),
        (good, "(loop (drop (call $network)) (br 0))".into(), "64 MiB of resources"),
    ] {
        let fault = outcome(&command(allocator, &format!("{body} (i32.const 0)")));
        let has_reason =
            matches!(&fault, Err(Fault::Trap { reason: why, .. }) if why.contains(reason));
        assert!(has_reason, "{body} with {allocator}: {fault:?}");
    }
}

#[test]
fn a_component_that_is_no_plain_command_is_refused_with_the_reason() {
    let plain = command(GOOD_ALLOCATOR, "(i32.const 0)");
    let with = |extra: &str| plain.replace(EXPORT_RUN, &format!("{EXPORT_RUN} {extra}"));
    let doubling = (0..12).fold("(component)".to_owned(), |inner, _| {
        format!("(component {inner} (instance (instantiate 0)) (instance (instantiate 0)))")
    });
    let vast_type = (1..12).fold("(type $t0 (tuple u8 u8))".to_owned(), |types, n| {
        format!("{types} (type $t{n} (tuple $t{0} $t{0}))", n - 1)
    });
    let vast_import = format!(
        r#"(import "wasi:a/b@0.2.0" (instance $vast {vast_type} (export "f" (func (param "p" $t11)))))
           (core func (canon lower (func $vast "f") (memory $memory)))"#
    );
    let late_data = r#"(core module $late (import "" "memory" (memory 1)) (data (i32.const 0) "a"))
                       (core instance (instantiate $late (with "" (instance $base))))"#;
    for (text, reason) in [
        ("(component)".into(), "does not export `wasi:cli/run"),
        (plain.replace("(result (result))", "(result u32)"), "does not export `wasi:cli/run"),
        (plain.replace("wasi:sockets", "acme:sockets"), "imports `acme:sockets"),
        (plain.replace("@0.2.1", "@0.3.0"), "imports `wasi:clocks/monotonic-clock@0.3.0`"),
        (plain.replace("(realloc $realloc)", "(realloc $realloc) string-encoding=utf16"), "UTF16"),
        (with("(type (resource (rep i32)))"), "a resource of its own"),
        (with("(core func (canon lower (func $run)))"), "from one component into another"),
        (with("(core module $m (memory 1)) (core instance (instantiate $m))"), "one memory"),
        (with("(core module (memory 1 1 shared))"), "threads"),
        (with(&format!("{doubling} (instance (instantiate 0))")), "instantiates too much"),
        (with(&vast_import), "a type unlike WASI's"),
        (linked().replace(EXPORT_RUN, &format!("{late_data} {EXPORT_RUN}")), "start function"),
    ] {
        let error = prepare(&wat::parse_str(&text).unwrap(), &Files::default()).unwrap_err();
        assert!(error.to_string().contains(reason), "{reason}: {error}");
    }
}

#[test]
fn a_damaged_component_is_refused_or_becomes_a_valid_module() {
    let (mut random, mut accepted) = (StdRng::seed_from_u64(1), 0);
    for text in [command(GOOD_ALLOCATOR, "(i32.const 0)"), linked()] {
        let whole = wat::parse_str(text).unwrap();
        for _ in 0..10_000 {
            let mut wasm = whole.clone();
            let at = random.random_range(0..wasm.len());
            match random.random_range(0..4) {
                0 => wasm.truncate(at),
                1 => wasm[at] = random.random(),
                _ => wasm[at] = random.random_range(0..8),
            }
            if let Ok(module) = driftwood_component::flatten(&wasm) {
                wasmparser::validate(&module).unwrap();
                accepted += 1;
            }
        }
    }
    assert!((100..19_000).contains(&accepted), "{accepted} were accepted");
}
