//! Modules and saved state that must give an error, and never a panic.

use driftwood_continuation::{self as continuation, Continuation, TransformError};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use wasmtime::{Module, Trap};

use crate::guest::{ENGINE, Guest, transformed};
use crate::resuming::EVERYTHING;

fn refusal(wat: &str) -> TransformError {
    continuation::transform(&wat::parse_str(wat).unwrap(), |_, _| true).unwrap_err()
}

#[test]
fn a_refused_feature_is_named_with_its_remedy() {
    for (wat, feature, remedy) in [
        ("(module (memory 1 1 shared))", "threads", "wasm32-wasip1"),
        ("(module (func atomic.fence))", "threads", "-matomics"),
        ("(module (tag (param i64)))", "exception handling", "one i32"),
        ("(module (type (struct)))", "GC types", "linear memory"),
        ("(module (type $f (func)) (func (param (ref $f))))", "function references", "wasm-opt"),
        ("(module (memory 1 (pagesize 1)))", "newer than", "default target features"),
        ("(component)", "component model", "flatten"),
    ] {
        let message = refusal(wat).to_string();
        assert!(message.contains(feature) && message.contains(remedy), "{wat}: {message}");
    }
}

#[test]
fn an_invalid_module_is_not_blamed_on_a_feature() {
    assert!(matches!(refusal("(module (func i32.add))"), TransformError::Invalid(_)));
}

#[test]
fn a_guest_cannot_reach_the_drivers_imports_or_pose_as_its_exports() {
    for wat in [
        r#"(module (import "driftwood:continuation" "pop" (func (param i32) (result i32))))"#,
        r#"(module (global (export "driftwood:global:0") (mut i32) (i32.const 0)))"#,
    ] {
        assert!(matches!(refusal(wat), TransformError::Reserved(_)), "{wat}");
    }
}

#[test]
fn a_function_built_to_blow_up_the_transform_is_refused() {
    let module = |body: String| {
        format!(
            r#"(module (import "" "" (func $wait)) (func (local {}) {body}))"#,
            "i32 ".repeat(5000)
        )
    };
    let waits = "call $wait ".repeat(5000);
    let operands = format!("{} {waits} unreachable", "i32.const 0 ".repeat(5000));
    let locals = (0..5000).fold(waits, |body, n| body + &format!(" (drop (local.get {n}))"));
    for body in [operands, locals] {
        assert!(matches!(refusal(&module(body)), TransformError::TooLarge(1)));
    }
}

#[test]
fn many_small_functions_that_blow_up_together_are_refused() {
    let wat = format!(
        r#"(module (type $wide (func (result {}))) (import "" "" (func $wait (type $wide))) {})"#,
        "v128 ".repeat(1000),
        "(func (type $wide) call $wait)".repeat(20_000),
    );
    assert!(matches!(refusal(&wat), TransformError::TooLarge(_)));
}

#[test]
fn a_damaged_module_is_refused_or_transformed_into_a_valid_one() {
    let wasm = wat::parse_str(EVERYTHING).unwrap();
    let mut accepted = 0;
    for damaged in damage(&wasm).take(5000) {
        if let Ok(output) = continuation::transform(&damaged, |_, _| true) {
            Module::validate(&ENGINE, &output).unwrap();
            accepted += 1;
        }
    }
    assert!((100..4900).contains(&accepted), "{accepted} were accepted");
}

/// Changes one number of a frame, or replaces, adds or removes one frame or value.
fn damaged_state(mut saved: Continuation, random: &mut SmallRng) -> Continuation {
    use continuation::Value::*;
    let n = if random.random() { random.random_range(0..8u32) } else { random.random() };
    let values = [
        I32(n.cast_signed()),
        I64(n.into()),
        F32(n),
        F64(n.into()),
        V128([1; 16]),
        Func(n.into()),
        NullFunc,
        NullExtern,
    ];
    let depth = random.random_range(0..saved.frames.len());
    match random.random_range(0..8) {
        0 => saved.frames[depth].shape = n,
        1 => saved.frames[depth].function = n,
        2 => saved.frames[depth].site = n,
        3 => _ = saved.frames.remove(depth),
        4 => saved.frames.push(saved.frames[depth].clone()),
        _ => {
            let frames = saved.frames.iter_mut().map(|frame| &mut frame.values);
            let lists = frames.chain(&mut saved.tables).chain([&mut saved.globals]);
            let list = lists.choose(random).unwrap();
            let start = random.random_range(0..=list.len());
            let end = list.len().min(start + random.random_range(0..2));
            list.splice(start..end, values.into_iter().choose(random).filter(|_| random.random()));
        }
    }
    saved
}

#[test]
fn damaged_state_never_panics_the_host() {
    let module = transformed(&wat::parse_str(EVERYTHING).unwrap());
    let (sound, mut random) = (suspended(&module).capture(), SmallRng::seed_from_u64(1));
    let (mut by_restore, mut by_resume) = (0, 0);
    for saved in (0..3000).map(|_| damaged_state(sound.clone(), &mut random)) {
        let mut guest = Guest::new(&module, |_| false).unwrap();
        if continuation::restore(&mut guest.store, guest.instance, &saved).is_err() {
            by_restore += 1;
        } else if guest.resume().is_err() {
            by_resume += 1;
        }
    }
    assert!(by_restore > 0 && by_resume > 0);
}

#[test]
fn a_frame_from_another_module_stops_before_the_guest_runs() {
    let calls = |times: usize| {
        let wat = format!(
            r#"(module (import "" "" (func $wait)) (func (export "run") {}))"#,
            "call $wait ".repeat(times)
        );
        transformed(&wat::parse_str(wat).unwrap())
    };
    let mut long = Guest::new(&calls(3), |calls| calls == 2).unwrap();
    let run = long.export("run");
    long.enter(run, &[]).unwrap();
    let saved: Continuation = long.capture();

    let mut short = Guest::new(&calls(2), |_| false).unwrap();
    continuation::restore(&mut short.store, short.instance, &saved).unwrap();
    let error = short.resume().unwrap_err();
    assert_eq!(error.downcast_ref(), Some(&Trap::UnreachableCodeReached));
    assert!(short.store.data().log.is_empty());
}

#[test]
fn a_running_guest_cannot_be_resumed() {
    let module = transformed(&wat::parse_str(EVERYTHING).unwrap());
    let error = Guest::new(&module, |_| false).unwrap().resume().unwrap_err();
    assert_eq!(error.to_string(), "the guest is not suspended");
}

fn suspended(module: &Module) -> Guest {
    let mut guest = Guest::new(module, |_| true).unwrap();
    let run = guest.export("run");
    guest.enter(run, &[]).unwrap();
    assert!(guest.is_suspended());
    guest
}

/// Endless copies of `bytes`, each with one of them changed a little or a lot.
fn damage(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let mut random = SmallRng::seed_from_u64(0);
    std::iter::repeat_with(move || {
        let mut damaged = bytes.to_vec();
        let most = if random.random() { 7 } else { 255 };
        damaged[random.random_range(0..bytes.len())] ^= random.random_range(1..=most);
        damaged
    })
}
