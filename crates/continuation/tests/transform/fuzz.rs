//! Random modules must behave the same untransformed, transformed, resumed in place, and moved to a
//! fresh instance. For a longer run, set `DRIFTWOOD_FUZZ_SEEDS` to a range such as `0..100000`.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use arbitrary::Unstructured;
use driftwood_continuation::{self as continuation, StepCounter};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rayon::prelude::*;
use wasm_smith::{InstructionKind, InstructionKinds};
use wasmtime::{Extern, Module, Trap, Val};

use crate::guest::{ENGINE, Guest, describe, transformed, value_of};
use crate::{pauses, probes};

/// Calls and loop iterations for each exported function.
const FUEL: u16 = 150;

#[test]
fn random_modules_behave_the_same_however_they_are_suspended() {
    let seeds = seeds();
    let modules = seeds.end - seeds.start;
    let depths: Vec<usize> = seeds
        .into_par_iter()
        .flat_map_iter(|seed| {
            std::panic::catch_unwind(|| check(seed)).unwrap_or_else(|_| panic!("seed {seed}"))
        })
        .collect();
    let nested = depths.iter().filter(|&&depth| depth > 2).count();
    let deepest = depths.iter().max();
    println!(
        "{modules} modules, {} moves, {nested} in nested calls, deepest {deepest:?}",
        depths.len()
    );
    assert!(nested as u64 > modules, "the generator no longer makes modules that run far");
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("DRIFTWOOD_FUZZ_SEEDS").unwrap_or_else(|_| "0..400".into());
    let (start, end) = seeds.split_once("..").expect("a range such as 0..1000");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Gives the depth of the stack at each move.
fn check(seed: u64) -> Vec<usize> {
    let wasm = generate(seed);
    let original = Module::new(&ENGINE, &wasm).unwrap();
    let module = transformed(&wasm);
    // Often at first, and then ever more rarely, because a loop soon has nothing new to show.
    let thinning =
        |calls: usize| calls < 40 || calls.is_multiple_of(calls.next_power_of_two() / 32 + 1);
    let mut depths = Vec::new();
    let relocate = |guest: &mut Guest| {
        depths.push(guest.capture().depth());
        guest.relocate();
    };
    let (expected, _) = observe(&original, &original, |_| false, |_| {});
    let mut unsuspended_steps = None;
    for (how, (seen, steps)) in [
        ("transformed", observe(&original, &module, |_| false, |_| {})),
        (
            "resumed in place",
            observe(&original, &module, |calls| calls % 3 != 1 && calls < 2000, |_| {}),
        ),
        ("moved", observe(&original, &module, thinning, relocate)),
    ] {
        let difference = expected.iter().zip(&seen).find(|(expected, seen)| expected != seen);
        assert_eq!((difference, seen.len()), (None, expected.len()), "{how}");
        // A replay that took another number would count as diverged.
        assert_eq!(*unsuspended_steps.get_or_insert(steps.clone()), steps, "steps when {how}");
    }
    depths
}

fn generate(seed: u64) -> Vec<u8> {
    use InstructionKind::{Control, Memory, Numeric, Parametric, Reference, Table, Variable};
    let mut random = SmallRng::seed_from_u64(seed);
    let mut config = wasm_smith::Config {
        exceptions_enabled: false,
        gc_enabled: false,
        threads_enabled: false,
        export_everything: true,
        // Segments and tables get their turn when traps are allowed; without traps, runs go further.
        disallow_traps: random.random_bool(0.6),
        simd_enabled: random.random_bool(0.3),
        min_types: 2,
        max_types: 6,
        max_imports: 6,
        min_funcs: 5,
        max_funcs: 12,
        max_instructions: 300,
        max_memories: 2,
        max_memory32_bytes: 1 << 17,
        max_memory64_bytes: 1 << 17,
        max_tables: 3,
        max_table_elements: 30,
        max_data_segments: 3,
        max_element_segments: 4,
        ..Default::default()
    };
    if random.random_bool(0.5) {
        let mut kinds = vec![Control, Variable, Parametric];
        kinds.extend([Memory, Numeric, Reference, Table].iter().filter(|_| random.random()));
        config.allowed_instructions = InstructionKinds::new(&kinds);
    }
    let mut entropy = vec![0; 1 << 15];
    random.fill_bytes(&mut entropy);
    let mut module = wasm_smith::Module::new(config, &mut Unstructured::new(&entropy)).unwrap();
    let fuel = module.ensure_termination(FUEL.into()).unwrap();
    let wasm = probes::add(&module.to_bytes(), fuel, &mut random).unwrap();
    pauses::scatter(&wasm, [0.02, 0.1, 0.5][random.random_range(0..3)], seed)
}

/// Calls each of the original's exported functions in turn, and notes all that can be seen, and the
/// count of steps after each.
fn observe(
    original: &Module,
    module: &Module,
    schedule: fn(usize) -> bool,
    mut meanwhile: impl FnMut(&mut Guest),
) -> (Vec<String>, Vec<u64>) {
    let started = Guest::new(module, schedule).and_then(|mut guest| {
        if let Some(start) = continuation::start_function(&mut guest.store, guest.instance) {
            guest.finish(start, &[], &mut meanwhile)?;
        }
        Ok(guest)
    });
    let mut guest = match started {
        Ok(guest) => guest,
        Err(error) => {
            return (vec![format!("no start: {:?}", error.downcast_ref::<Trap>())], vec![]);
        }
    };
    let (mut seen, mut steps) = (Vec::new(), Vec::new());
    for (n, export) in (1..).zip(original.exports()) {
        let Some(ty) = export.ty().func().cloned() else { continue };
        let arguments: Vec<_> = ty.params().map(|ty| value_of(&ty, n)).collect();
        guest.store.data_mut().ticks.0 = if schedule(0) { 8 } else { 0 };
        let fuel = guest.instance.get_global(&mut guest.store, probes::FUEL).unwrap();
        fuel.set(&mut guest.store, Val::I32(FUEL.into())).unwrap();
        let function = guest.export(export.name());
        seen.push(match guest.finish(function, &arguments, &mut meanwhile) {
            Ok(results) => format!("{:?}", results.iter().map(describe).collect::<Vec<_>>()),
            Err(error) => format!("{}", error.downcast::<Trap>().unwrap()),
        });
        seen.extend(state(original, &mut guest));
        let counter = StepCounter::of(&mut guest.store, guest.instance);
        steps.extend(counter.map(|counter| counter.get(&mut guest.store)));
    }
    seen.append(&mut guest.store.data_mut().log);
    (seen, steps)
}

/// The exported globals, tables and memories, with functions called by their exported names.
fn state(original: &Module, guest: &mut Guest) -> Vec<String> {
    let Guest { store, instance, .. } = guest;
    let exports: Vec<_> = (original.exports())
        .map(|export| (export.name(), instance.get_export(&mut *store, export.name()).unwrap()))
        .collect();
    let names: HashMap<_, _> = (exports.iter())
        .filter_map(|(name, export)| Some((export.clone().into_func()?.to_raw(&mut *store), name)))
        .collect();
    let mut seen = Vec::new();
    for (name, export) in &exports {
        let values: Vec<Val> = match export {
            Extern::Global(global) => vec![global.get(&mut *store)],
            Extern::Table(table) => {
                (0..).map_while(|at| table.get(&mut *store, at)).map(Val::from).collect()
            }
            Extern::Memory(memory) => {
                let mut hasher = DefaultHasher::new();
                memory.data(&*store).hash(&mut hasher);
                vec![Val::I64(hasher.finish().cast_signed())]
            }
            _ => continue,
        };
        let values = values.iter().map(|value| match value {
            Val::FuncRef(Some(function)) => {
                format!("{:?}", names.get(&function.to_raw(&mut *store)))
            }
            _ => describe(value),
        });
        seen.push(format!("{name}: {:?}", values.collect::<Vec<_>>()));
    }
    seen
}
