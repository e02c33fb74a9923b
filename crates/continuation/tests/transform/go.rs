//! Random functions in the form that Go's compiler gives them, against themselves unchanged.

use driftwood_continuation::straighten_go;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use wasmtime::{Instance, Module, Result, Store, Trap};

use crate::guest::ENGINE;

const SIGNATURE: &str = r#"(@custom "go:buildid" (before first) "")"#;
const PROLOGUE: &str = "(param $pc i32) (result i32) (local $sp i32) (local $r i32)
    global.get $sp local.set $sp";
const AFTER_CALL: &str = "global.get $sp local.set $sp br_if $unwind";

/// `run` enters `$f` again wherever it says, as Go's scheduler does, and returns a hash of the path.
fn module(f: &str) -> Vec<u8> {
    let text = format!(
        r#"(module {SIGNATURE}
          (global $sp (mut i32) (i32.const 0))
          (global $hash (mut i32) (i32.const 1))
          (global $fuel (mut i32) (i32.const 300))
          (global $resume (mut i32) (i32.const 0))
          (func $mix (param i32) (result i32)
            (global.set $hash (i32.rotl (i32.mul (i32.xor (global.get $hash) (local.get 0))
                                                 (i32.const 0x9e3779b1)) (i32.const 13)))
            (i32.and (global.get $hash) (i32.const 1)))
          (func $switch (param i32) (result i32) (i32.const 1))
          (func $f {PROLOGUE} {f})
          (func (export "enter") (param i32) (result i32) (call $f (local.get 0)))
          (func (export "run") (result i32)
            (loop (br_if 0 (call $f (global.get $resume))))
            (global.get $hash)))"#
    );
    wat::parse_str(text).unwrap()
}

/// Each segment has two program counters.
fn function(segments: &[String]) -> String {
    let table: Vec<_> = (0..segments.len()).map(|n| format!("{n} {n}")).collect();
    format!(
        "block $unwind loop $top {} local.get $pc br_table {} end {} end unreachable end i32.const 1",
        "block ".repeat(segments.len()),
        table.join(" "),
        segments.join(" end "),
    )
}

fn random_segment(random: &mut StdRng, index: usize, count: usize) -> String {
    let mut jump =
        || format!("i32.const {} local.set $pc br $top", 2 * random.random_range(0..count));
    let (first, second) = (jump(), jump());
    let resume = |pc| format!("i32.const {pc} global.set $resume i32.const 0");
    let ending = match random.random_range(0..6) {
        _ if index + 1 == count => first,
        0 => String::new(),
        1 => first,
        2 => format!("(call $mix (i32.const 7)) if {first} end"),
        3 => format!("(call $mix (i32.const 8)) if {first} end {second}"),
        4 => format!("(call $mix (i32.const 9)) if {} call $switch {AFTER_CALL} end", resume(1)),
        _ => format!("{} call $mix {AFTER_CALL}", resume(2 * index + 2 + index % 2)),
    };
    format!(
        "(global.set $fuel (i32.sub (global.get $fuel) (i32.const 1)))
         (i32.eqz (global.get $fuel)) if i32.const 0 return end
         (local.set $r (i32.add (local.get $r) (i32.const {index})))
         (global.set $sp (local.tee $sp (i32.add (local.get $sp) (i32.const 8))))
         (drop (call $mix (i32.add (local.get $r) (local.get $sp))))
         {ending}"
    )
}

fn instantiate(wasm: &[u8]) -> (Store<()>, Instance) {
    let mut store = Store::new(&ENGINE, ());
    let instance = Instance::new(&mut store, &Module::new(&ENGINE, wasm).unwrap(), &[]).unwrap();
    (store, instance)
}

fn run(wasm: &[u8]) -> i32 {
    let (mut store, instance) = instantiate(wasm);
    instance.get_typed_func(&mut store, "run").unwrap().call(&mut store, ()).unwrap()
}

fn enter(wasm: &[u8], pc: i32) -> Result<i32> {
    let (mut store, instance) = instantiate(wasm);
    instance.get_typed_func(&mut store, "enter")?.call(&mut store, pc)
}

#[test]
fn any_web_of_jumps_and_switches_takes_the_same_path() {
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let count = random.random_range(2..24);
        let segments: Vec<_> = (0..count).map(|n| random_segment(&mut random, n, count)).collect();
        let wasm = module(&function(&segments));
        assert_eq!(run(&straighten_go(&wasm)), run(&wasm), "seed {seed}");
    }
}

#[test]
fn entering_where_go_never_does_traps() {
    let wasm = module(&function(&["nop".into(), "local.get $r return".into()]));
    assert_eq!(enter(&wasm, 2).unwrap(), 0);
    let trap = enter(&straighten_go(&wasm), 2).unwrap_err();
    assert_eq!(trap.downcast::<Trap>().unwrap(), Trap::UnreachableCodeReached);
}

#[test]
fn a_module_that_go_did_not_build_is_left_alone() {
    let wasm = wat::parse_str("(module (func))").unwrap();
    assert_eq!(*straighten_go(&wasm), wasm);
}

#[test]
fn damaged_modules_do_not_panic() {
    let mut random = StdRng::seed_from_u64(0);
    let segments: Vec<_> = (0..8).map(|n| random_segment(&mut random, n, 8)).collect();
    for wasm in [module(&function(&segments)), indirect_caller("")].iter().cycle().take(30_000) {
        let mut damaged = wasm.clone();
        for _ in 0..2 {
            damaged[random.random_range(0..wasm.len())] = random.random_range(0..0x25);
        }
        straighten_go(&damaged);
    }
}

/// Slot 10 is empty, 11 and 13 hold Go functions, and 12 holds one of another type.
fn indirect_caller(first: &str) -> Vec<u8> {
    let text = format!(
        r#"(module {SIGNATURE}
          (type $go (func (param i32) (result i32)))
          (table 15 funcref)
          (elem (i32.const 11) $double $other $negate)
          (func $double (type $go) (i32.mul (local.get 0) (i32.const 2)))
          (func $negate (type $go) (i32.sub (i32.const 0) (local.get 0)))
          (func $other)
          (func (export "enter") (type $go)
            {first} (call_indirect (type $go) (i32.const 21) (local.get 0))))"#
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn an_indirect_call_reaches_the_same_function_or_the_same_trap() {
    let changes_table = "(table.set (i32.const 11) (ref.func $negate))";
    for (first, added_functions) in [("", 1), (changes_table, 0)] {
        let wasm = indirect_caller(first);
        let straightened = straighten_go(&wasm);
        let functions = |wasm| wasmparser::validate(wasm).unwrap().as_ref().function_count();
        assert_eq!(functions(&straightened), functions(&wasm) + added_functions);
        for slot in [-1, 0, 10, 11, 12, 13, 14, 15] {
            let outcome =
                |wasm| enter(wasm, slot).map_err(|error| error.downcast::<Trap>().unwrap());
            assert_eq!(outcome(&straightened), outcome(&wasm), "slot {slot}");
        }
    }
}
