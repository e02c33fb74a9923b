//! Replay refuses whatever is not what was recorded.

use std::time::Duration;

use driftwood_image::Image;
use driftwood_protocol::Spec;
use driftwood_runtime::{Code, Engine, Fault, Files, Program, Step, prepare};

use crate::guests::{self, ENGINE};
use crate::rig::{FakeWorld, Rig, spec};

/// Prints one byte, does `middle`, and prints it again.
fn source(byte: char, middle: &str) -> String {
    format!(
        r#"(module
            (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "\08\00\00\00\01\00\00\00{byte}")
            (func $print (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 16))))
            (func $sleep
                (i64.store (i32.const 88) (i64.const 1000000))
                (drop (call $poll (i32.const 64) (i32.const 128) (i32.const 1) (i32.const 16))))
            (func (export "_start") (call $print) {middle} (call $print)))"#
    )
}

fn record(code: &Code) -> Rig {
    let mut rig = Rig::new(code, spec(), FakeWorld::frozen());
    while let Step::Blocked { .. } = rig.run_until_idle() {
        assert!(rig.checkpoint());
        rig.world.advance(Duration::from_secs(1));
    }
    rig
}

fn flipped(bytes: &[u8], at: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[at] ^= 1 << (at % 8);
    bytes
}

#[test]
fn a_divergence_says_where_what_was_expected_and_what_happened() {
    let rig = record(&guests::wat(&source('a', "")));
    for (byte, middle, what) in [
        ('b', "", "calls and output up to"),
        ('a', "(call $sleep)", "blocked in `poll_oneoff`"),
        ('a', "unreachable", "trapped"),
        ('a', "return", "exited with code 0"),
        ('a', "(loop)", "has taken 1"),
    ] {
        let fault = rig.replay_on(&guests::wat(&source(byte, middle))).err();
        let Some(Fault::Diverged { call, expected, actual }) = fault else {
            panic!("{middle}: {fault:?}")
        };
        assert!(
            (1..=3).contains(&call) && !expected.is_empty() && actual.contains(what),
            "{actual}"
        );
    }
}

#[test]
fn a_replay_that_diverges_into_an_endless_loop_or_endless_calls_is_stopped() {
    let rig = record(&guests::wat(&source('a', "")));
    for spin in [
        "(loop (br 0))",
        "(return_call $spin)",
        "(return_call_indirect (i32.const 0))",
        "(if (i32.load (i32.const 32)) (then (return_call_indirect (i32.const 0)))) (return_call $spin)",
        "(call $tree (i32.const 100))",
    ] {
        let functions = format!(
            "(call $spin) (call $print))
            (table funcref (elem $spin))
            (func $spin {spin})
            (func $tree (param i32)
                (br_if 0 (i32.eqz (local.get 0)))
                (call $tree (local.tee 0 (i32.sub (local.get 0) (i32.const 1))))
                (call $tree (local.get 0)))
            (func"
        );
        let fault = rig.replay_on(&guests::wat(&source('a', &functions))).err();
        let is_stopped =
            matches!(&fault, Some(Fault::Diverged { expected, .. }) if expected.contains("steps"));
        assert!(is_stopped, "{spin}: {fault:?}");
    }
}

#[test]
fn another_build_may_take_more_steps_to_do_the_same() {
    let rig = record(&guests::wat(&source('a', "")));
    let mut program = Program::new(&guests::wat(&source('a', "(loop)")), &rig.spec).unwrap();
    program.ignore_steps();
    rig.chunks.iter().for_each(|chunk| program.replay(chunk).unwrap());
}

/// An incarnation may start from an older checkpoint than the newest, which must still fit its records.
#[test]
fn a_checkpoint_is_never_ahead_of_the_journal_even_by_calls_that_observe_nothing() {
    let code = guests::wat(
        r#"(module
            (import "wasi_snapshot_preview1" "args_sizes_get" (func $args (param i32 i32) (result i32)))
            (memory (export "memory") 1)
            (func (export "_start") (loop (drop (call $args (i32.const 0) (i32.const 4))) (br 0))))"#,
    );
    let mut rig = Rig::new(&code, spec(), FakeWorld::frozen());
    assert_eq!(rig.step(), Ok(Step::Yielded));
    let recorded_calls = rig.program.calls();
    while rig.program.calls() == recorded_calls || !rig.checkpoint() {
        assert_eq!(rig.step(), Ok(Step::Yielded));
    }

    let mut successor = rig.replay_on(&code).unwrap();
    successor.go_live(FakeWorld::frozen(), None);
    let mut restored = Program::restore(&code, &rig.spec, rig.image()).unwrap();
    assert_eq!(restored.replay(&successor.take_chunk().unwrap()), Ok(()));
}

#[test]
fn a_faithful_replay_succeeds_however_many_more_time_slices_it_takes_than_its_recording() {
    let compute = "(loop
        (i32.store (i32.const 32) (i32.add (i32.load (i32.const 32)) (i32.const 1)))
        (br_if 0 (i32.lt_u (i32.load (i32.const 32)) (i32.const 1_000_000_000))))";
    let (engine, wasm) = (Engine::new(), wat::parse_str(source('a', compute)).unwrap());
    let artifact = engine.compile(&prepare(&wasm, &Files::default()).unwrap()).unwrap();
    // Nothing ticks this engine yet, so the recording takes one slice.
    let rig = record(&engine.load(&artifact).unwrap());
    let replay = std::thread::spawn(move || rig.replay_on(&rig.code).map(|it| it.exit_code()));
    while !replay.is_finished() {
        engine.tick();
        std::thread::sleep(Duration::from_micros(1));
    }
    assert_eq!(replay.join().unwrap(), Ok(Some(0)));
}

#[test]
fn a_chunk_that_is_changed_missing_repeated_or_anothers_is_never_run_on() {
    let rig = record(&guests::wat(&source('a', "(call $sleep)")));
    let [first, second, ..] = &rig.chunks[..] else { panic!("too few chunks") };
    let refuses = |spec: &Spec, sound: &[&[u8]], chunk: &[u8]| {
        let mut program = Program::new(&rig.code, spec).unwrap();
        sound.iter().for_each(|chunk| program.replay(chunk).unwrap());
        let calls = program.calls();
        assert!(matches!(program.replay(chunk), Err(Fault::Corrupt(_))));
        assert_eq!(program.calls(), calls);
        assert!(program.replay(first).is_err(), "it must never go on");
    };
    for at in 0..first.len() {
        refuses(&rig.spec, &[], &flipped(first, at));
        refuses(&rig.spec, &[], &first[..at]);
    }
    refuses(&rig.spec, &[], second);
    refuses(&rig.spec, &[first], first);
    refuses(&Spec { uid: "another".into(), ..spec() }, &[], first);
}

#[test]
fn a_checkpoint_that_is_changed_or_anothers_is_never_run_on() {
    let rig = record(&guests::wat(&source('a', "(call $sleep)")));
    let layer = &rig.layers[0];
    for at in 0..layer.len() {
        let image = Image::open(vec![flipped(layer, at).into()]).map_err(Fault::from);
        let restored = image.and_then(|image| Program::restore(&rig.code, &rig.spec, image));
        assert!(matches!(restored, Err(Fault::Corrupt(_))), "byte {at}");
    }
    let other_code = guests::wat(&source('b', "(call $sleep)"));
    let other_spec = Spec { uid: "another".into(), ..spec() };
    for (code, spec) in [(&other_code, &rig.spec), (&rig.code, &other_spec)] {
        assert!(matches!(Program::restore(code, spec, rig.image()), Err(Fault::Corrupt(_))));
    }
}

#[test]
fn changed_machine_code_is_never_loaded_and_a_changed_module_is_refused_or_sound() {
    let wasm = wat::parse_str(source('a', "")).unwrap();
    let artifact = ENGINE.compile(&prepare(&wasm, &Files::default()).unwrap()).unwrap();
    for at in (0..artifact.len()).rev().step_by(7) {
        assert!(ENGINE.load(&flipped(&artifact, at)).is_err());
        assert!(ENGINE.load(&artifact[..at]).is_err());
    }
    for at in 0..wasm.len() {
        if let Ok(module) = prepare(&flipped(&wasm, at), &Files::default()) {
            ENGINE.load(&ENGINE.compile(&module).unwrap()).unwrap();
        }
    }
}

#[test]
fn a_guest_that_never_blocks_is_saved_at_its_next_call() {
    let busy = "(loop
        (i32.store (i32.const 32) (i32.const 100000))
        (loop (i32.store (i32.const 32) (i32.sub (i32.load (i32.const 32)) (i32.const 1)))
            (br_if 0 (i32.load (i32.const 32))))
        (call $print) (br 0))";
    let mut rig = Rig::new(&guests::wat(&source('a', busy)), spec(), FakeWorld::frozen());
    for _ in 0..20 {
        assert_eq!(rig.step(), Ok(Step::Yielded));
        while !rig.checkpoint() {
            assert_eq!(rig.step(), Ok(Step::Yielded));
        }
        rig.crash(Default::default());
    }
    assert_eq!(rig.replay_on(&rig.code).unwrap().console(Default::default()).bytes, rig.stdout);
}

#[test]
fn a_guest_that_makes_no_call_is_saved_while_it_computes() {
    let functions = "(call $compute) (i32.store8 (i32.const 8) (i32.load (i32.const 32))) (call $print))
        (func $add (i32.store (i32.const 32) (i32.add (i32.load (i32.const 32)) (i32.const 3))))
        (func $count (local i32) (loop
            (call $add)
            (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 256_000_001)))))
        (func $tree (param i32)
            (if (i32.eqz (local.get 0)) (then (return (call $add))))
            (call $tree (local.tee 0 (i32.sub (local.get 0) (i32.const 1))))
            (call $tree (local.get 0)))
        (func $compute";
    for computation in ["(call $count)", "(call $add) (call $tree (i32.const 27))"] {
        let code = guests::wat(&source('a', &format!("{functions} {computation}) (func")));
        let (mut rig, mut moves) = (Rig::new(&code, spec(), FakeWorld::frozen()), 0);
        while rig.step() == Ok(Step::Yielded) {
            // One move after each call that follows the first byte, so that it gets further.
            if rig.stdout.len() == 1 && rig.program.calls() > moves && rig.checkpoint() {
                rig.crash(Duration::ZERO);
                moves += 1;
            }
        }
        assert_eq!(rig.stdout, [b'a', 3], "{computation}");
        assert!(moves >= 3, "{computation} was moved {moves} times");
        assert_eq!(rig.replay_on(&code).unwrap().exit_code(), Some(0));
    }
}
