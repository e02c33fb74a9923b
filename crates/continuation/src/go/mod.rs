//! Restores structured control flow to functions that Go's compiler generated.
//!
//! Go must be able to re-enter a function after any call, to switch goroutines. Its compiler does
//! so by putting the whole function in a loop around a branch table, and then sends *every* jump
//! that way: an `if` costs an indirect branch and an epoch check, and since all paths meet at the
//! top, all registers seem to be live everywhere. Here jumps go straight to their targets, and the
//! table serves only re-entry.
//!
//! This relies on Go's calling convention: a function is entered at its start, after a call, or at
//! a call that takes nothing from registers (which is how a recovered panic comes back). Entering
//! it anywhere else traps. A function that does not have the compiler's exact form is left alone.
//!
//! Indirect calls are given a [`switch`] as well, and goroutines time [`slices`].

mod headers;
mod loops;
mod routine;
mod sections;
mod slices;
mod switch;
mod writer;

use std::borrow::Cow;

use rayon::prelude::*;
use wasm_encoder::{BranchHints, CodeSection, Module, RawSection};
use wasmparser::{FunctionBody, Parser, Payload, TypeRef};

use self::routine::Routine;
use self::slices::Slices;

/// Go's linker begins every module with this custom section.
const SIGNATURE: &str = "go:buildid";

/// Returns a module that behaves like `wasm` and runs faster, if Go built it, and otherwise `wasm`.
/// It validates nothing, so it belongs ahead of [`transform`](crate::transform).
pub fn straighten_go(wasm: &[u8]) -> Cow<'_, [u8]> {
    let faster = || {
        let Some(switched) = switch::add(wasm) else { return straighten(wasm, None) };
        match slices::add(&switched) {
            Some((sliced, slices)) => straighten(&sliced, Some(&slices)),
            None => straighten(&switched, None),
        }
    };
    is_go_module(wasm).then(faster).flatten().map_or(Cow::Borrowed(wasm), Cow::Owned)
}

pub(crate) fn is_go_module(wasm: &[u8]) -> bool {
    let first = Parser::new(0).parse_all(wasm).nth(1);
    matches!(first, Some(Ok(Payload::CustomSection(first))) if first.name() == SIGNATURE)
}

fn straighten(wasm: &[u8], slices: Option<&Slices>) -> Option<Vec<u8>> {
    let payloads = || Parser::new(0).parse_all(wasm);
    let (mut imported, mut bodies) = (0, Vec::new());
    for payload in payloads() {
        match payload.ok()? {
            Payload::ImportSection(imports) => {
                for import in imports.into_imports() {
                    imported += u32::from(matches!(import.ok()?.ty, TypeRef::Func(_)));
                }
            }
            Payload::CodeSectionEntry(body) => bodies.push(body),
            _ => {}
        }
    }

    let (hints, code) = rewrite(wasm, imported, &bodies, slices);
    let mut module = Module::new();
    for payload in payloads() {
        let payload = payload.ok()?;
        if let Payload::CodeSectionStart { .. } = payload {
            module.section(&hints).section(&code);
        } else if let Some((id, range)) = payload.as_section() {
            module.section(&RawSection { id, data: wasm.get(range)? });
        }
    }
    Some(module.finish())
}

fn rewrite(
    wasm: &[u8],
    imported: u32,
    bodies: &[FunctionBody],
    slices: Option<&Slices>,
) -> (BranchHints, CodeSection) {
    let routines: Vec<_> = bodies.par_iter().map(|body| Routine::parse(wasm, body)).collect();
    let panics = |function: u32| {
        let routine = function.checked_sub(imported).and_then(|at| routines.get(at as usize));
        matches!(routine, Some(Some(routine)) if !routine.returns)
    };
    let write = |(at, routine): (usize, &Option<Routine>)| {
        let (function, routine) = (imported.checked_add(at.try_into().ok()?)?, routine.as_ref()?);
        writer::write(routine, &panics, slices.and_then(|it| it.checks(function, routine)))
    };
    let written: Vec<_> = routines.par_iter().enumerate().map(write).collect();

    let (mut hints, mut code) = (BranchHints::new(), CodeSection::new());
    for ((index, body), written) in (imported..).zip(bodies).zip(written) {
        if let Some(written) = written {
            hints.function_hints(index, written.hints);
            code.raw(&written.bytes);
        } else {
            code.raw(body.as_bytes());
        }
    }
    (hints, code)
}
