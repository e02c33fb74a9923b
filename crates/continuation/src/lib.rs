//! Saveable call stacks for WebAssembly.
//!
//! [`transform`] rewrites a module so that it can be stopped inside a host call, at any depth, and
//! continued later in the same instance or in a fresh one. The rest of the crate drives such a
//! module in Wasmtime, so that nothing else needs to know how a frame is saved. It knows nothing
//! of WASI, journals or clusters, and it never reads or writes linear memory.
//!
//! A guest may also have several stacks, and [`switch`] among them.
//!
//! [`straighten_go`] is a second rewrite, apart from the first, which makes Go's code faster and preemptible.
//! [`lower_exceptions`] is a third, which turns exceptions into code that the first can handle.
//!
//! ```text
//!             a host function calls `unwind`
//!            ───────────────────────────────▶              `capture`
//!   running      (the entry call returns)      suspended  ───────────▶  Continuation
//!            ◀───────────────────────────────             ◀───────────
//!             `resume` calls that import again             `restore`, into a fresh instance
//! ```
//!
//! ```
//! use driftwood_continuation::{self as continuation, Stack};
//! use wasmtime::{Caller, Config, Engine, Linker, Module, Store};
//! # futures::executor::block_on(async {
//! let wasm = wat::parse_str(
//!     r#"(module
//!          (import "host" "wait" (func $wait (result i32)))
//!          (func (export "run") (result i32) (i32.add (i32.const 40) (call $wait))))"#,
//! )?;
//! let engine = Engine::new(continuation::configure(&mut Config::new()))?;
//! let module = Module::new(&engine, continuation::transform(&wasm, |_, name| name == "wait")?)?;
//! let mut linker = Linker::new(&engine);
//! linker.allow_shadowing(true);
//! continuation::add_to_linker(&mut linker)?;
//!
//! linker.func_wrap("host", "wait", |mut caller: Caller<Stack>| {
//!     continuation::unwind(&mut caller).map(|()| 0)
//! })?;
//! let mut here = Store::new(&engine, Stack::default());
//! let instance = linker.instantiate(&mut here, &module)?;
//! instance.get_typed_func::<(), i32>(&mut here, "run")?.call(&mut here, ())?;
//! assert!(here.data().is_suspended());
//! let saved = continuation::capture(&mut here, instance)?;
//!
//! linker.func_wrap("host", "wait", || 2)?;
//! let mut there = Store::new(&engine, Stack::default());
//! let instance = linker.instantiate(&mut there, &module)?;
//! continuation::restore(&mut there, instance, &saved)?;
//! assert_eq!(continuation::resume(&mut there, instance).await?[0].i32(), Some(42));
//! # wasmtime::Result::<()>::Ok(()) }).unwrap();
//! ```

mod abi;
mod driver;
mod error;
mod exceptions;
mod features;
mod go;
mod transform;

pub use driver::{
    Continuation, Dormant, Frame, NATIVE_STACK_BYTES, Stack, StackOverflow, StepCounter, Value,
    add_to_linker, capture, forget_frames, memories, restore, resume, start_function, switch,
    unwind,
};
pub use error::TransformError;
pub use exceptions::lower_exceptions;
pub use features::configure;
pub use go::straighten_go;
pub use transform::transform;

/// The module and the name of an import that is added if [`transform`] is told that it suspends. A guest
/// calls it while it computes, so that it can be saved there: `tick() -> i64` gives the number of
/// [steps](StepCounter) until the next call. That count is not saved, and a new instance starts at zero.
pub const TICK: (&str, &str) = (abi::IMPORTS, abi::TICK);
