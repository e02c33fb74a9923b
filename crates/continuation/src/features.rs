//! Which WebAssembly features a guest may use, and what to tell the author of one that uses others.

use wasmparser::{Parser, Validator, WasmFeatures};

use crate::TransformError;

pub(crate) const ACCEPTED: WasmFeatures = WasmFeatures::WASM2
    .union(WasmFeatures::EXTENDED_CONST)
    .union(WasmFeatures::MEMORY64)
    .union(WasmFeatures::MULTI_MEMORY)
    .union(WasmFeatures::RELAXED_SIMD)
    .union(WasmFeatures::TAIL_CALL);

/// Accepted too, but [lowered](crate::lower_exceptions) before anything else sees them.
pub(crate) const EXCEPTIONS: WasmFeatures =
    WasmFeatures::EXCEPTIONS.union(WasmFeatures::LEGACY_EXCEPTIONS);

/// Flags, name and remedy. A feature comes after those that it builds on.
const REFUSED: [(WasmFeatures, &str, &str); 4] = [
    (
        WasmFeatures::THREADS,
        "threads (shared memory or atomics)",
        "build for wasm32-wasip1 instead of wasm32-wasip1-threads, without -pthread or -matomics",
    ),
    (
        WasmFeatures::FUNCTION_REFERENCES,
        "typed function references",
        "turn off the function-references and gc features in the compiler and in wasm-opt",
    ),
    (
        WasmFeatures::GC,
        "GC types",
        "use a toolchain that keeps its heap in linear memory, as Go, Rust, C and CPython do",
    ),
    (
        WasmFeatures::all(),
        "a feature newer than WebAssembly 3.0",
        "build with the compiler's default target features",
    ),
];

/// Turns on what transformed modules need of an engine. It still compiles them without branch
/// hints, but then mixes the code that saves frames into the hot paths.
pub fn configure(config: &mut wasmtime::Config) -> &mut wasmtime::Config {
    config.wasm_features(ACCEPTED, true).wasm_branch_hinting(true)
}

/// Names the feature, if any, that would make a module valid that is refused without it.
pub(crate) fn diagnose(wasm: &[u8]) -> Option<TransformError> {
    if Parser::is_component(wasm) {
        let (feature, remedy) = ("the component model", "flatten it into a core module first");
        return Some(TransformError::Unsupported { feature, remedy });
    }
    let mut features = ACCEPTED | EXCEPTIONS;
    REFUSED.into_iter().find_map(|(flags, feature, remedy)| {
        features |= flags;
        let valid = Validator::new_with_features(features).validate_all(wasm).is_ok();
        valid.then_some(TransformError::Unsupported { feature, remedy })
    })
}
