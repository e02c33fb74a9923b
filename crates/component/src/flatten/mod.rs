//! Instantiates a component statically, without running it, and writes the result as one module.
//!
//! ```text
//! source      parse the tree of components and modules
//! wiring      follow instantiations and aliases, to find what each core import stands for
//! spaces      give each function, table, memory, global and tag its number in the merged module
//! signature   copy the WIT types of the functions that are left for the host
//! merge       renumber each instance into one set of index spaces
//! glue        the entry point, and the loops that allocate for results
//! ```

mod glue;
mod merge;
mod signature;
mod source;
mod spaces;
mod wiring;

use wasmparser::{Parser, Validator, WasmFeatures};

use crate::FlattenError;

type Result<T> = std::result::Result<T, FlattenError>;

/// WASI 0.2's component model, over the core features whose state can be saved.
const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .union(WasmFeatures::COMPONENT_MODEL)
    .union(WasmFeatures::EXCEPTIONS)
    .union(WasmFeatures::EXTENDED_CONST)
    .union(WasmFeatures::LEGACY_EXCEPTIONS)
    .union(WasmFeatures::RELAXED_SIMD)
    .union(WasmFeatures::TAIL_CALL);

/// Turns a component that exports `wasi:cli/run` into a module that exports `_start` and `memory`.
/// `_start` ends by calling `wasi:cli/exit`. Equal input gives equal output.
pub fn flatten(component: &[u8]) -> Result<Vec<u8>> {
    if !Parser::is_component(component) {
        return Err(FlattenError::Invalid("it does not start like a component".into()));
    }
    // Everything after this takes indices and kinds on trust.
    let types = Validator::new_with_features(FEATURES).validate_all(component)?;
    let root = source::Component::parse(component)?;
    merge::module(&wiring::Wiring::of(&root, types.as_ref())?)
}

/// Converts a count of things that validation, or a budget, has already bounded.
fn count(n: usize) -> u32 {
    u32::try_from(n).expect("a flattened module has fewer than 2^32 of anything")
}
