//! What a guest and its host may count on, one property at a time.

use std::sync::atomic::{AtomicBool, Ordering};

use driftwood_continuation as continuation;
use futures::FutureExt;
use wasmtime::{Caller, Linker, Module, Store, Trap, Val, WasmBacktrace};

use crate::guest::{ENGINE, Guest, transformed};

/// Holds one of everything that is awkward to save while it waits, and then uses it all.
pub const EVERYTHING: &str = r#"(module
  (type $number (func (result i32)))
  (type $wait (func (param i64) (result i32)))
  (import "host" "wait" (func $wait (type $wait)))
  (table $t 1 funcref)
  (elem (table $t) (i32.const 0) func $wait)
  (elem declare func $hundred $thousand)
  (global $chosen (mut funcref) (ref.null func))
  (func $hundred (result i32) (i32.const 100))
  (func $thousand (result i32) (i32.const 1000))
  (func $tail (result i32) (return_call_indirect $t (type $wait) (i64.const -7) (i32.const 0)))
  (func $pair (param $x f64) (result i32 f64) (call $tail) (local.get $x))
  (func $apply (param funcref) (result i32)
    (table.set $t (i32.const 0) (local.get 0))
    (call_indirect $t (type $number) (i32.const 0)))
  (func (export "run") (result i32) (local $lanes v128) (local $held funcref)
    (local.set $lanes (v128.const i32x4 0 0 0 10000))
    (local.set $held (ref.func $hundred))
    (global.set $chosen (ref.func $thousand))
    (drop (table.grow $t (ref.func $hundred) (i32.const 2)))
    (i32.const 200000)
    (i32.const 3000000)
    (loop (param i32) (result i32)
      (call $pair (f64.const 20))
      (i32.trunc_f64_s) (i32.add) (i32.add))
    (i32.add)
    (i32.add (i32x4.extract_lane 3 (local.get $lanes)))
    (i32.add (call $apply (local.get $held)))
    (i32.add (call $apply (global.get $chosen)))
    (i32.add (call_indirect $t (type $number) (i32.const 2)))))"#;

const COUNTDOWN: &str = r#"(module
  (import "host" "wait" (func $wait (result i32)))
  (func $down (export "down") (param $n i32) (result i32)
    (if (result i32) (local.get $n)
      (then (i32.add (local.get $n) (call $down (i32.sub (local.get $n) (i32.const 1)))))
      (else (call $wait))))
  (func $endless (export "endless") (drop (call $wait)) (call $endless))
  (func $crash (drop (call $wait)) unreachable)
  (func $doomed (export "doomed") (call $crash)))"#;

fn guest(wat: &str, schedule: fn(usize) -> bool) -> Guest {
    Guest::new(&transformed(&wat::parse_str(wat).unwrap()), schedule).unwrap()
}

/// Calls an export, moving the guest whenever it suspends. Gives the result and each move's depth.
fn moving(guest: &mut Guest, export: &str, arguments: &[Val]) -> (Option<i32>, Vec<usize>) {
    let (function, mut depths) = (guest.export(export), Vec::new());
    let results = guest.finish(function, arguments, |guest| {
        depths.push(guest.capture().depth());
        guest.relocate();
    });
    (results.unwrap().first().and_then(Val::i32), depths)
}

#[test]
fn operands_vectors_references_and_tables_survive_a_move() {
    let mut guest = guest(EVERYTHING, |_| true);
    assert_eq!(moving(&mut guest, "run", &[]), (Some(3_211_221), vec![3]));
    assert_eq!(guest.store.data().log, [r#"wait["I64(-7)"]"#]);
}

#[test]
fn a_guest_moves_while_five_thousand_calls_deep() {
    let moved = moving(&mut guest(COUNTDOWN, |_| true), "down", &[Val::I32(5000)]);
    assert_eq!(moved, (Some(5000 * 5001 / 2 + 1), vec![5002]));
}

#[test]
fn a_guest_at_the_end_of_its_stack_can_still_be_resumed() {
    // The original forgets its constants; the copy must read them back and keep them.
    let (mut set, mut sum) = (String::new(), String::new());
    for local in 1..=100 {
        set += &format!("(local.set {local} (i32.const 1))");
        sum += &format!("(i32.add (local.get {local}))");
    }
    let wat = format!(
        r#"(module (import "host" "wait" (func $wait (result i32)))
          (func $down (export "down") (param i32) (result i32) (local {})
            {set}
            (if (result i32) (local.get 0)
              (then (call $down (i32.sub (local.get 0) (i32.const 1))))
              (else (call $wait)))
            {sum}))"#,
        "i32 ".repeat(100)
    );
    let moved = moving(&mut guest(&wat, |_| true), "down", &[Val::I32(5000)]);
    assert_eq!(moved, (Some(5001 * 100 + 1), vec![5002]));
}

#[test]
fn an_endless_recursion_overflows_even_though_suspending_empties_the_native_stack() {
    let mut guest = guest(COUNTDOWN, |calls| calls % 10_000 == 0);
    let (endless, mut suspensions) = (guest.export("endless"), 0);
    let error = guest.finish(endless, &[], |_| suspensions += 1).unwrap_err();
    assert_eq!(error.downcast_ref(), Some(&continuation::StackOverflow));
    assert!(suspensions > 10, "the native stack overflowed first");
}

#[test]
fn outer_frames_survive_a_second_move_while_they_wait() {
    let wat = COUNTDOWN
        .replace("(i32.add (local.get $n) (call $down", "(i32.add (call $wait) (call $down");
    let wat = wat.replace("(else (call $wait))", "(else (i32.add (call $wait) (call $wait)))");
    let moved = moving(&mut guest(&wat, |calls| calls >= 500), "down", &[Val::I32(500)]);
    assert_eq!(moved, (Some(502 * 503 / 2), vec![502, 502]));
}

#[test]
fn a_backtrace_names_the_same_functions_after_a_move() {
    let mut guest = guest(COUNTDOWN, |_| true);
    let doomed = guest.export("doomed");
    let error = guest.finish(doomed, &[], Guest::relocate).unwrap_err();
    let frames = error.downcast_ref::<WasmBacktrace>().unwrap().frames();
    let names: Vec<_> = frames.iter().map(|frame| frame.func_name().unwrap()).collect();
    assert_eq!(names, ["crash", "doomed"]);
}

#[test]
fn a_dropped_segment_stays_dropped_after_a_move() {
    let wat = r#"(module
      (memory 1) (table 1 funcref) (func $f) (data $d "x") (elem $e func $f)
      (func (export "drop") (data.drop $d) (elem.drop $e))
      (func (export "data") (memory.init $d (i32.const 0) (i32.const 0) (i32.const 1)))
      (func (export "elem") (table.init $e (i32.const 0) (i32.const 0) (i32.const 1))))"#;
    for (user, trap) in [("data", Trap::MemoryOutOfBounds), ("elem", Trap::TableOutOfBounds)] {
        let mut guest = guest(wat, |_| false);
        for export in [user, "drop"] {
            guest.relocate();
            moving(&mut guest, export, &[]);
        }
        guest.relocate();
        let user = guest.export(user);
        assert_eq!(guest.enter(user, &[]).unwrap_err().downcast_ref(), Some(&trap));
    }
}

#[test]
fn the_start_function_runs_once_and_can_be_suspended() {
    let wat = r#"(module
      (import "host" "wait" (func $wait))
      (global $starts (mut i32) (i32.const 0))
      (func $start (global.set $starts (i32.add (global.get $starts) (i32.const 1))) (call $wait))
      (start $start)
      (func (export "starts") (result i32) (global.get $starts)))"#;
    let mut guest = guest(wat, |_| true);
    let start = continuation::start_function(&mut guest.store, guest.instance).unwrap();
    guest.finish(start, &[], Guest::relocate).unwrap();
    assert_eq!((moving(&mut guest, "starts", &[]).0, guest.store.data().log.len()), (Some(1), 1));
}

#[test]
fn a_dead_local_is_not_saved() {
    let saved_with = |argument| {
        let wat = r#"(module (import "host" "wait" (func $wait))
          (func (export "run") (param i32) (result i32)
            (call $wait) (local.set 0 (i32.const 1)) (call $wait) (local.get 0)))"#;
        let mut guest = guest(wat, |_| true);
        let run = guest.export("run");
        guest.enter(run, &[Val::I32(argument)]).unwrap();
        guest.capture()
    };
    assert_eq!(saved_with(5), saved_with(6));
}

#[test]
fn only_functions_that_can_reach_a_suspending_import_get_a_copy() {
    let functions = |module: &str| {
        let wat = format!(
            r#"(module (import "{module}" "f" (func $import)) (import "host" "wait" (func))
              (table funcref (elem $direct))
              (func $direct (call $import))
              (func $same_type (call_indirect (i32.const 0)))
              (func $other_type (call_indirect (param i32) (i32.const 0) (i32.const 0))))"#
        );
        transformed(&wat::parse_str(wat).unwrap()).functions().count()
    };
    // The import's wrapper with its copy, and copies of the first two functions.
    assert_eq!(functions("host") - functions(crate::guest::NON_SUSPENDING), 4);
}

#[test]
fn a_host_call_may_call_back_into_a_resumed_guest() {
    let wat = r#"(module (import "host" "ask" (func $ask (param i32) (result i32)))
      (func (export "allocate") (param i32) (result i32)
        (loop (if (i32.eqz (local.get 0)) (then (drop (call $ask (i32.const 0))) (br 1))))
        (i32.mul (local.get 0) (i32.const 2)))
      (func (export "run") (result i32) (i32.add (i32.const 2) (call $ask (i32.const 20)))))"#;
    let module: Module = transformed(&wat::parse_str(wat).unwrap());
    let mut linker = Linker::new(&ENGINE);
    continuation::add_to_linker(&mut linker).unwrap();
    let first = AtomicBool::new(true);
    let ask = move |mut caller: Caller<continuation::Stack>, size: i32| {
        if first.swap(false, Ordering::Relaxed) {
            return continuation::unwind(&mut caller).map(|()| 0);
        }
        let allocate = caller.get_export("allocate").unwrap().into_func().unwrap();
        let allocate = allocate.typed::<i32, i32>(&caller)?;
        allocate.call_async(&mut caller, size).now_or_never().unwrap()
    };
    linker.func_wrap("host", "ask", ask).unwrap();
    let mut store = Store::new(&ENGINE, continuation::Stack::default());
    let instance = linker.instantiate(&mut store, &module).unwrap();
    instance.get_typed_func::<(), i32>(&mut store, "run").unwrap().call(&mut store, ()).unwrap();
    let results = continuation::resume(&mut store, instance).now_or_never().unwrap().unwrap();
    assert_eq!(results[0].i32(), Some(42));
}

#[test]
fn the_same_module_always_transforms_to_the_same_bytes() {
    let wasm = crate::pauses::scatter(&wat::parse_str(EVERYTHING).unwrap(), 0.5, 0);
    let transform = || continuation::transform(&wasm, |_, _| true).unwrap();
    let first = transform();
    assert!((0..20).all(|_| transform() == first));
}
