//! Calls all of WASI 0.2 with arbitrary arguments, by the types that its WIT really has.
//!
//! The Python guest imports every function. A small module borrows those imports, and makes whichever
//! calls its standard input lists.

use std::collections::BTreeSet;
use std::fmt::Write;

use driftwood_component::{IMPORTS, Import, PLACE};
use driftwood_runtime::{Code, Fault, Input, Step};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use wasmparser::types::EntityType;

use crate::guests;
use crate::rig::{FakeWorld, Rig, spec};

const ARGUMENTS: usize = 16;
const SCRIPT: usize = 0x4000;
const TRIES_EACH: usize = 150;

/// Serving HTTP, and UDP, for which no socket can be made.
const LACKING: [&str; 6] = [
    "incoming-request",
    "outgoing-response",
    "response-outparam",
    "udp-socket.",
    "incoming-datagram-stream",
    "outgoing-datagram-stream",
];

/// Leaves handles 1 to 13 open, of nearly as many types. Results go to address 64.
const PRELUDE: [(&str, &[u32]); 13] = [
    ("get-stdout", &[]),
    ("instance-network", &[]),
    ("create-tcp-socket", &[0, 64]),
    ("get-directories", &[64]),
    ("[method]descriptor.open-at", &[5, 0, 256, 5, 1, 3, 64]),
    ("[method]descriptor.read-directory", &[5, 64]),
    ("subscribe-duration", &[0]),
    ("[constructor]fields", &[]),
    ("[constructor]outgoing-request", &[9]),
    ("[method]outgoing-request.body", &[9, 64]),
    ("[constructor]fields", &[]),
    ("resolve-addresses", &[3, 264, 5, 64]),
    ("[constructor]request-options", &[]),
];

/// The module, and the names of the functions by the number that calls them.
fn caller() -> (Code, Vec<String>) {
    let python = driftwood_component::flatten(&guests::python()).unwrap();
    let types = wasmparser::validate(&python).unwrap();
    let (mut imports, mut calls, mut names) = (String::new(), String::new(), Vec::new());
    let (mut seen, types) = (BTreeSet::new(), types.as_ref());
    for (_, name, entity) in types.core_imports().unwrap() {
        let (Some(import), EntityType::Func(id)) = (Import::parse(name), entity) else { continue };
        if !seen.insert(name) {
            continue;
        }
        let (ty, number) = (types[id].unwrap_func(), names.len());
        write!(imports, "(import {IMPORTS:?} {name:?} {ty})").unwrap();
        let arguments = ty.params().iter().zip(1..);
        let arguments =
            arguments.map(|(ty, n)| format!("({ty}.load offset={} (local.get 0))", 8 * n));
        write!(
            calls,
            "(if (i32.eq (i32.load (local.get 0)) (i32.const {})) (then (call {number} {}) {}))",
            number + 1,
            String::from_iter(arguments),
            "drop".repeat(ty.results().len()),
        )
        .unwrap();
        names.push(import.function);
    }
    let index = |name: &str| names.iter().position(|known| known == name).unwrap();
    let (stdin, read) = (index("get-stdin"), index("[method]input-stream.blocking-read"));
    let text = format!(
        r#"(module {imports} (import {IMPORTS:?} {PLACE:?} (func $place (param i32) (result i32 i32)))
          (memory (export "memory") 3) (data (i32.const 256) "tmp/a\00\00\00cache")
          (func $allocate (param i32) (loop (call $place (local.get 0)) drop (br_if 0)))
          (func (export "_start") (local i32)
            (call {read} (call {stdin}) (i64.const 0x4000) (i32.const 64))
            (call $allocate (local.tee 0 (i32.const {SCRIPT})))
            (loop {calls} (call $allocate (i32.const 0x10000))
              (br_if 0 (i32.load (local.tee 0 (i32.add (local.get 0) (i32.const {}))))))))"#,
        8 * (1 + ARGUMENTS)
    );
    let module = wat::parse_str(text).unwrap();
    (guests::ENGINE.load(&guests::ENGINE.compile(&module).unwrap()).unwrap(), names)
}

fn argument(random: &mut StdRng) -> u64 {
    match random.random_range(0..16) {
        0..7 => 0,
        7..10 => 1,
        10..13 => random.random_range(0..14),
        _ => *[64, 256, 264, 0x2_fffc, u32::MAX.into(), u64::MAX].choose(random).unwrap(),
    }
}

#[test]
fn every_function_fits_its_wit_and_no_arguments_harm_the_host() {
    let ((code, names), mut random) = (caller(), StdRng::seed_from_u64(1));
    let encode = |function: usize, mut arguments: Vec<u64>| {
        arguments.resize(ARGUMENTS, 0);
        Vec::from_iter(
            [function as u64 + 1].into_iter().chain(arguments).flat_map(u64::to_le_bytes),
        )
    };
    let prelude = PRELUDE.map(|(name, arguments)| {
        let function = names.iter().position(|known| known == name).unwrap();
        encode(function, arguments.iter().map(|word| u64::from(*word)).collect())
    });
    let mut returned = BTreeSet::new();
    for (function, name) in names.iter().enumerate() {
        for attempt in 0..TRIES_EACH {
            let mut arguments = Vec::from_iter((0..ARGUMENTS).map(|_| argument(&mut random)));
            if attempt % 10 > 0 {
                arguments[0] = attempt as u64 % 14;
            }
            let script = [prelude.concat(), encode(function, arguments.clone())].concat();
            let mut rig = Rig::new(&code, spec(), FakeWorld::frozen());
            rig.program.deliver(Input::Stdin { bytes: script.into(), more: false });
            match std::iter::repeat_with(|| rig.step()).find(|step| *step != Ok(Step::Yielded)) {
                Some(Ok(_)) => _ = returned.insert(function),
                Some(Err(Fault::Trap { reason, .. })) => {
                    let lacking = LACKING.iter().any(|part| name.contains(part));
                    assert!(reason.contains(name), "{name}{arguments:?}: {reason}");
                    assert!(lacking || !reason.contains("does not provide"), "{reason}");
                    assert!(!reason.contains("wrong type"), "{reason}");
                }
                fault => panic!("{name}{arguments:?}: {fault:?}"),
            }
        }
    }
    assert!(returned.len() > names.len() / 2, "only {} calls got through", returned.len());
}
