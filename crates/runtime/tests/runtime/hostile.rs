//! Malicious guests and modules.

use driftwood_protocol::Spec;
use driftwood_runtime::{Fault, Files, Step, prepare};
use proptest::prelude::*;

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};
use crate::scripted::{DATA, IMPORTS, ScriptedGuest};

/// Mostly values that get past the first check, so that the later ones are reached.
fn argument() -> impl Strategy<Value = u64> {
    let edges =
        vec![65 << 16, (65 << 16) - 1, 1 << 31, u32::MAX.into(), 1 << 32, (1 << 63) - 1, u64::MAX];
    prop_oneof![
        6 => 2..10u64,
        3 => 0..2u64,
        4 => (0..4u64).prop_map(|index| DATA + 16 * index),
        3 => prop::sample::select(edges),
        1 => any::<u64>(),
    ]
}

proptest! {
    #[test]
    fn no_pointer_length_or_descriptor_makes_the_host_panic_or_replay_differently(
        calls in prop::collection::vec(
            (prop::sample::select(Vec::from_iter(IMPORTS.split(' '))), [(); 9].map(|()| argument()), argument()),
            100,
        )
    ) {
        let mut guest = ScriptedGuest::new();
        guest.connect("model:80").unwrap();
        guest.connect("cache:6379").unwrap();
        guest.get("path_open", &[3, 0, DATA, 5, 1, u64::MAX, 0, 0], b"tmp/a").unwrap();
        guest.get("path_open", &[3, 0, DATA, 3, 0, 2, 0, 0], b"tmp").unwrap();
        for (import, args, word) in calls {
            // Two paths, and two arrays of iovecs.
            let iovecs = [DATA | 4 << 32, word << 32 | DATA, word, word].map(u64::to_le_bytes).concat();
            let data = [&b"tmp/a/../b/./c/da/b/../../../etc"[..], &iovecs].concat();
            let name = import.split(':').next().unwrap();
            // Leave standard input and output alone, because the test controls the guest through
            // them.
            let cuts = matches!(name, "fd_close" | "fd_renumber" | "fd_fdstat_set_flags" | "fd_read" | "fd_write");
            if cuts && args[..2].iter().any(|fd| fd & 0xffff_fffe == 0) {
                continue;
            }
            guest.queue_call(name, &args, (0, 0), &data);
            if guest.outcome().is_none() {
                break;
            }
        }
        prop_assert!(guest.checkpoint());
        guest.replay_on(&guest.code).unwrap();
    }
}

fn outcome(body: &str, spec: Spec) -> Result<Step, Fault> {
    let code = guests::wat(&format!(r#"(module (memory (export "memory") 1) {body})"#));
    let mut rig = Rig::new(&code, spec, FakeWorld::frozen());
    let step =
        std::iter::repeat_with(|| rig.step()).find(|step| *step != Ok(Step::Yielded)).unwrap();
    // What led to the end is journaled, and leads to the same end anywhere.
    rig.crash(Default::default());
    assert_eq!(
        std::iter::repeat_with(|| rig.step()).find(|step| *step != Ok(Step::Yielded)).unwrap(),
        step
    );
    step
}

#[test]
fn a_guest_that_traps_recurses_or_allocates_without_end_fails_with_a_backtrace() {
    for (body, why) in [
        ("unreachable", "unreachable"),
        ("(call $culprit)", "call stack exhausted"),
        ("(loop (drop (memory.grow (i32.const 16))) (br 0))", "raise `memory`"),
        (
            "(loop (drop (table.grow (ref.null func) (i32.const 65536))) (br 0))",
            "a table would grow",
        ),
    ] {
        let module = format!(r#"(table 0 funcref) (func $culprit (export "_start") {body})"#);
        let outcome = outcome(&module, Spec { memory_bytes: 1 << 24, ..spec() });
        let Err(Fault::Trap { reason, backtrace }) = outcome else { panic!("{body}: {outcome:?}") };
        assert!(reason.contains(why) && backtrace.contains("culprit"), "{reason}\n{backtrace}");
    }
}

#[test]
fn growth_that_the_module_itself_rules_out_is_merely_refused() {
    let check = "(if (i32.ne (i32.const -1)) (then unreachable))";
    let body = format!(
        r#"(table 0 1 funcref) (func (export "_start")
            (memory.grow (i32.const -1)) {check} (table.grow (ref.null func) (i32.const 2)) {check})"#
    );
    assert_eq!(outcome(&body, spec()), Ok(Step::Exited(0)));
}

#[test]
fn nans_have_the_same_bits_on_every_machine() {
    let body = r#"(func (export "_start")
        (f32.div (f32.load (i32.const 0)) (f32.load (i32.const 4)))
        (if (i32.ne (i32.reinterpret_f32) (i32.const 0x7fc00000)) (then unreachable)))"#;
    assert_eq!(outcome(body, spec()), Ok(Step::Exited(0)));
}

#[test]
fn a_spinning_guest_gives_up_its_thread_and_journals_nothing() {
    let code = guests::wat(
        r#"(module (memory (export "memory") 1) (func (export "_start") (loop (br 0))))"#,
    );
    let mut rig = Rig::new(&code, spec(), FakeWorld::running());
    (0..5).for_each(|_| assert_eq!(rig.step(), Ok(Step::Yielded)));
    assert!(!rig.checkpoint());
    assert_eq!(rig.chunks.len(), 1);
    rig.crash(Default::default());
    assert_eq!(rig.step(), Ok(Step::Yielded));
}

#[test]
fn a_module_that_cannot_run_here_is_told_why() {
    let (memory, start) = (r#"(memory (export "memory") 1)"#, r#"(func (export "_start"))"#);
    for (module, why) in [
        (
            format!(r#"(import "env" "system" (func)) {memory} {start}"#),
            "`env.system`, which does not exist",
        ),
        (
            format!(r#"(import "driftwood" "listen" (func)) {memory} {start}"#),
            "with the wrong type",
        ),
        (
            format!(r#"(import "wasi" "thread-spawn" (func)) {memory} {start}"#),
            "threads cannot be replayed",
        ),
        (memory.into(), "exports no function `_start`"),
        (format!("{memory} (memory 1) {start}"), "exactly one 32-bit memory"),
        (format!("{} {memory} {start}", "(table 0 funcref)".repeat(33)), "33 tables"),
        (format!("(tag (param i64)) {memory} {start}"), "exception handling"),
    ] {
        let error =
            prepare(&wat::parse_str(module).unwrap(), &Files::default()).unwrap_err().to_string();
        assert!(error.contains(why) && error.contains("help: "), "{error}");
    }
}

#[test]
fn a_bundle_with_an_impossible_path_is_refused() {
    let wasm = wat::parse_str(r#"(memory (export "memory") 1) (func (export "_start"))"#).unwrap();
    for path in ["../up", "/rooted", "tmp/hidden", "file/below"] {
        let mut files = Files::default();
        files.insert("file", "");
        files.insert(path, "");
        assert!(prepare(&wasm, &files).unwrap_err().to_string().contains(path));
    }
}
