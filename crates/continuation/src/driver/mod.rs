//! Runs a transformed module in Wasmtime: the host's half of [`crate::abi`].

mod continuation;
mod stack;
mod steps;
mod switch;
mod value;

use wasmtime::{AsContextMut, Extern, Func, Instance, Memory};

pub use self::continuation::{Continuation, capture, forget_frames, restore};
pub use self::stack::{
    Frame, NATIVE_STACK_BYTES, Stack, StackOverflow, add_to_linker, resume, unwind,
};
pub use self::steps::StepCounter;
pub use self::switch::{Dormant, switch};
pub use self::value::Value;
use crate::abi::Export;

/// The guest's start function. Instantiating a transformed module runs no guest code, so call this
/// first in a new program, like any other entry function, and never in a restored one.
pub fn start_function(store: impl AsContextMut, instance: Instance) -> Option<Func> {
    instance.get_func(store, &Export::Start.to_string())
}

/// The guest's linear memories, exported or not: the only state that [`capture`] leaves out.
pub fn memories(mut store: impl AsContextMut, instance: Instance) -> Vec<Memory> {
    numbered(Export::Memory, |name| instance.get_export(&mut store, name)?.into_memory())
}

/// Collects a numbered run of exports.
fn numbered<E: Into<Extern>>(
    export: impl Fn(u32) -> Export,
    mut find: impl FnMut(&str) -> Option<E>,
) -> Vec<E> {
    (0..).map_while(|n| find(&export(n).to_string())).collect()
}
