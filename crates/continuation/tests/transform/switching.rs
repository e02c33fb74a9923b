//! A guest with several stacks.

use driftwood_continuation::StackOverflow;

use crate::guest::{Guest, transformed};

fn run(fields: &str) -> (Vec<String>, wasmtime::Result<i32>) {
    let wat = format!(
        r#"(import "" "switch" (func $switch (param i32 i32)))
        (import "" "say" (func $say (param i32))) {fields}"#
    );
    let mut guest = Guest::new(&transformed(&wat::parse_str(wat).unwrap()), |_| true).unwrap();
    let run = guest.export("run");
    let result = guest.finish(run, &[], Guest::relocate).map(|results| results[0].unwrap_i32());
    (guest.store.into_data().log, result)
}

#[test]
fn stacks_take_turns_with_their_own_locals_though_the_guest_is_moved() {
    let (said, result) = run(r#"
        (func $count (param $me i32) (param $other i32) (param $n i32)
          (call $say (local.get $n))
          (if (i32.rem_u (local.get $n) (i32.const 10)) (then
            (call $switch (local.get $me) (local.get $other))
            (call $count (local.get $me) (local.get $other) (i32.sub (local.get $n) (i32.const 1)))
            (call $say (local.get $n)))))
        (global $has_begun (mut i32) (i32.const 0))
        (func $spawn
          (call $switch (i32.const 1) (i32.const 2))
          (br_if 0 (global.get $has_begun))
          (global.set $has_begun (i32.const 1))
          (call $count (i32.const 2) (i32.const 1) (i32.const 22))
          (call $switch (i32.const 0) (i32.const 1))
          unreachable)
        (func (export "run") (result i32)
          (call $spawn) (call $count (i32.const 1) (i32.const 2) (i32.const 12)) (i32.const 7))"#);
    let expected = [22, 12, 21, 11, 20, 21, 22, 10, 11, 12].map(|n| format!(r#"say["I32({n})"]"#));
    assert_eq!((said, result.unwrap()), (expected.into(), 7));
}

#[test]
fn stacks_without_end_are_an_overflow() {
    let (_, result) = run(r#"(func (export "run") (result i32) (local $n i32)
        (loop
          (local.tee $n (i32.add (local.get $n) (i32.const 1)))
          (call $switch (i32.add (local.get $n) (i32.const 1)))
          (br 0))
        unreachable)"#);
    assert!(result.unwrap_err().is::<StackOverflow>());
}
