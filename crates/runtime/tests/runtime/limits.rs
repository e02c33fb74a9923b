//! Changes to a program's memory limit, which replay must meet where the program did.

use std::time::Duration;

use driftwood_protocol::Spec;
use driftwood_runtime::{Fault, Input, Program, Step};

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

const PAGE_BYTES: u64 = 1 << 16;

/// Grows by a page for each byte of its input.
const GROWER: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\10\00\00\00\01\00\00\00")
    (func (export "_start")
        (loop
            (drop (call $read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
            (drop (memory.grow (i32.const 1)))
            (br 0))))"#;

fn limited(pages: u64) -> Spec {
    Spec { memory_bytes: pages * PAGE_BYTES, ..spec() }
}

/// Its size in pages once it has grown by so many, unless it fails.
fn grow(rig: &mut Rig, pages: usize) -> Result<u64, Fault> {
    rig.program.deliver(Input::Stdin { bytes: vec![0; pages].into(), more: true });
    while rig.step()? == Step::Yielded {}
    Ok(rig.program.memory_bytes() as u64 / PAGE_BYTES)
}

fn is_out_of_memory(outcome: Result<u64, Fault>) -> bool {
    matches!(outcome, Err(Fault::Trap { reason, .. }) if reason.contains("raise `memory`"))
}

#[test]
fn a_program_that_ran_out_of_memory_goes_on_under_a_higher_limit_and_replays_under_any() {
    let mut rig = Rig::new(&guests::wat(GROWER), limited(4), FakeWorld::frozen());
    assert!(is_out_of_memory(grow(&mut rig, 4)));
    rig.crash(Duration::ZERO);
    assert!(rig.program.has_failed() && is_out_of_memory(grow(&mut rig, 0)));

    rig.spec = limited(8);
    rig.crash(Duration::ZERO);
    assert!(!rig.program.has_failed());
    assert_eq!(grow(&mut rig, 2), Ok(7));

    for pages in [1, 4, 100] {
        let mut program = Program::new(&rig.code, &limited(pages)).unwrap();
        rig.chunks.iter().for_each(|chunk| program.replay(chunk).unwrap());
        assert_eq!(program.memory_bytes() as u64, 7 * PAGE_BYTES);
    }
}

#[test]
fn a_limit_that_is_lowered_in_place_takes_nothing_away_and_stops_only_later_growth() {
    let mut rig = Rig::new(&guests::wat(GROWER), limited(8), FakeWorld::frozen());
    assert_eq!(grow(&mut rig, 3), Ok(4));
    rig.program.deliver(Input::MemoryLimit(2 * PAGE_BYTES));
    assert_eq!(grow(&mut rig, 0), Ok(4));

    rig.spec = limited(2);
    rig.crash(Duration::ZERO);
    assert_eq!(grow(&mut rig, 0), Ok(4));
    assert!(rig.checkpoint());
    rig.crash(Duration::ZERO);
    assert_eq!(grow(&mut rig, 0), Ok(4));
    assert!(is_out_of_memory(grow(&mut rig, 1)));
}

#[test]
fn a_limit_below_the_modules_own_size_stops_a_new_program_and_not_one_that_has_run() {
    let mut rig = Rig::new(&guests::wat(GROWER), limited(8), FakeWorld::frozen());
    assert_eq!(grow(&mut rig, 1), Ok(2));
    rig.spec = Spec { memory_bytes: PAGE_BYTES / 2, ..rig.spec };
    rig.crash(Duration::ZERO);
    assert_eq!(grow(&mut rig, 0), Ok(2));

    let mut new = Rig::new(&rig.code, rig.spec.clone(), FakeWorld::frozen());
    assert!(new.program.has_failed() && is_out_of_memory(grow(&mut new, 0)));
    new.crash(Duration::ZERO);
    assert!(is_out_of_memory(grow(&mut new, 0)));
    new.spec = limited(8);
    new.crash(Duration::ZERO);
    assert_eq!(grow(&mut new, 1), Ok(2));
}
