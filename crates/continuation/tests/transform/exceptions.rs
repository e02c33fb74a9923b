//! Lowered exceptions must behave as Wasmtime's own do, wherever the guest is moved meanwhile.

use driftwood_continuation::{self as continuation, TransformError};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use wasmtime::{Module, Trap};

use crate::guest::{ENGINE, Guest, transformed};

const FUNCTIONS: u32 = 5;
const NESTING: u32 = 3;

/// The calls that `run` makes, and its result or its error.
fn observe(module: &Module, moves: fn(usize) -> bool) -> (Vec<String>, wasmtime::Result<i32>) {
    let mut guest = Guest::new(module, moves).unwrap();
    let run = guest.export("run");
    let result = guest.finish(run, &[], Guest::relocate).map(|results| results[0].unwrap_i32());
    (guest.store.into_data().log, result)
}

fn run(fields: &str) -> wasmtime::Result<i32> {
    observe(&transformed(&wat::parse_str(fields).unwrap()), |_| true).1
}

#[test]
fn random_programs_in_both_encodings_agree_with_wasmtime_though_moved_at_every_call() {
    let caught = (0..300).into_par_iter().filter(|&seed| {
        let [current, legacy] = [false, true].map(|is_legacy| {
            let random = SmallRng::seed_from_u64(seed);
            wat::parse_str(Writer { random, is_legacy }.module()).unwrap()
        });
        let (calls, result) = observe(&Module::new(&ENGINE, &current).unwrap(), |_| false);
        for wasm in [current, legacy] {
            let seen = observe(&transformed(&wasm), |_| true);
            assert_eq!((&seen.0, seen.1.ok()), (&calls, result.as_ref().ok().copied()), "{seed}");
        }
        calls.iter().any(|call| call.starts_with("caught"))
    });
    assert!(caught.count() > 100, "the generator no longer makes programs that catch");
}

#[test]
fn a_delegated_exception_passes_over_the_handlers_in_between() {
    let fields = r#"(tag $e (param i32))
        (func (export "run") (result i32)
          try $outer (result i32)
            try (result i32)
              try i32.const 7 throw $e delegate $outer
              i32.const 1
            catch_all i32.const 2 end
          catch $e end)"#;
    assert_eq!(run(fields).unwrap(), 7);
}

#[test]
fn an_exception_that_would_leave_the_module_traps() {
    for body in [
        "(throw $e)",
        "(call $throws)",
        "(return_call $throws)",
        "(return_call_indirect (result i32) (i32.const 0))",
        "(throw_ref (ref.null exn))",
    ] {
        let fields = format!(
            r#"(tag $e) (table funcref (elem $listed))
            (func $listed (result i32) (throw $e)) (func $throws (result i32) (throw $e))
            (func (export "run") (result i32) {body})"#
        );
        let trap = run(&fields).expect_err(body).downcast::<Trap>().unwrap();
        assert_eq!(trap, Trap::UnreachableCodeReached);
    }
}

#[test]
fn exceptions_that_no_compiler_emits_are_refused() {
    for fields in
        ["(tag (param f64))", "(table 1 exnref)", "(func i32.const 1 try (param i32) drop end)"]
    {
        let refusal = continuation::lower_exceptions(&wat::parse_str(fields).unwrap());
        assert!(matches!(refusal, Err(TransformError::Unsupported { .. })), "{fields}");
    }
}

/// Writes a random program. One seed gives the same program in either encoding.
struct Writer {
    random: SmallRng,
    is_legacy: bool,
}

/// Where a statement is.
#[derive(Clone, Copy)]
struct Place {
    function: u32,
    /// How many `try`s are around it. The one at depth `n` has the label `$tn` and the local `$en`.
    depth: u32,
    /// A bit for each of those that it is in a handler of.
    handlers: u32,
}

impl Writer {
    fn module(mut self) -> String {
        let locals = String::from_iter((0..NESTING).map(|n| format!("(local $e{n} exnref)")));
        let functions = String::from_iter((0..FUNCTIONS).map(|function| {
            let body = self.statements(Place { function, depth: 0, handlers: 0 });
            format!(
                "(func $f{function} (result i32) (local $sum i32) {locals} {body} local.get $sum)"
            )
        }));
        let table = String::from_iter((0..FUNCTIONS).map(|n| format!("$f{n} ")));
        format!(
            r#"(import "" "next" (func $next (param i32) (result i32)))
            (import "" "caught" (func $caught (param i32)))
            (tag $a (param i32)) (tag $b (param i32)) (tag $empty)
            (table funcref (elem {table})) (export "run" (func $f0)) {functions}"#
        )
    }

    fn statements(&mut self, place: Place) -> String {
        (0..self.random.random_range(2..5)).map(|_| self.statement(place) + "\n").collect()
    }

    fn statement(&mut self, place: Place) -> String {
        let Place { function, depth, handlers } = place;
        let callee = self.random.random_range(function + 1..=FUNCTIONS);
        let around = self.random.random_range(0..depth.max(1));
        let add = |value: String| format!("local.get $sum {value} i32.add local.set $sum");
        let sometimes = |code: &str| {
            format!("(call $next (local.get $sum)) i32.const 3 i32.rem_u i32.eqz if {code} end")
        };
        match self.random.random_range(0..14) {
            0..5 if depth < NESTING => self.guarded(place),
            5 if callee < FUNCTIONS => add(format!("call $f{callee}")),
            6 if callee < FUNCTIONS => {
                add(format!("i32.const {callee} call_indirect (result i32)"))
            }
            7 if callee < FUNCTIONS => sometimes(&format!("return_call $f{callee}")),
            8 if depth > 0 => sometimes(&format!("br $t{around}")),
            9 | 10 if handlers >> around & 1 == 1 => sometimes(&match self.is_legacy {
                true => format!("rethrow $t{around}"),
                false => format!("local.get $e{around} throw_ref"),
            }),
            9 | 11 if depth + function > 0 => {
                sometimes("i32.const -1 local.get $sum i32.sub throw $a")
            }
            12 if depth + function > 0 => sometimes("local.get $sum throw $b"),
            13 if depth + function > 0 => sometimes("throw $empty"),
            _ => add("(call $next (local.get $sum))".into()),
        }
    }

    fn guarded(&mut self, place: Place) -> String {
        let n = place.depth;
        let inside = Place { depth: n + 1, ..place };
        let handler = Place { handlers: place.handlers | 1 << n, ..inside };
        let [body, one, all] = [inside, handler, handler].map(|place| self.statements(place));
        let tag = if self.random.random() { "$a" } else { "$b" };
        let catches_all = n + place.function == 0 || self.random.random();
        if self.is_legacy {
            let all = if catches_all { format!("catch_all {all}") } else { String::new() };
            return format!("try $t{n} {body} catch {tag} call $caught {one} {all} end");
        }
        let clause = if catches_all { "(catch_all_ref $all)" } else { "" };
        format!(
            "block $t{n} block $all (result exnref) block $one (result i32 exnref)
               try_table (catch_ref {tag} $one) {clause} {body} end br $t{n}
             end local.set $e{n} call $caught {one} br $t{n}
             end local.set $e{n} {all} end"
        )
    }
}
