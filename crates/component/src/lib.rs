//! Makes a WebAssembly component look like a core module.
//!
//! A component is many core modules wired together, and an engine that runs it as such keeps state
//! of its own between them, which no checkpoint could reach. [`flatten`] does the wiring ahead of
//! time. What is left is one module, whose imports are the component's, each an [`Import`] that
//! carries its own WIT types. Those types are all that a host needs to read the arguments of a call
//! and to write its result, so there are no bindings to generate.
//!
//! ```text
//!  guest ─▶ import ─▶ Import::lift ─▶ host ─▶ Import::lower ─▶ LoweredResult
//!    ▲                                                           │
//!    └── the guest's allocator ◀─▶ PLACE ◀─▶ LoweredResult::place ◀─────┘   once for each list or string
//! ```
//!
//! This crate knows how a command starts and ends, but not what any other import means, and nothing
//! of engines, journals or checkpoints.

mod abi;
mod error;
mod flatten;

pub use abi::{Decode, Import, LoweredResult, Value, Violation};
pub use error::FlattenError;
pub use flatten::flatten;

/// The module that a flattened component imports everything from. Programs are pinned to their
/// module, so none of these names ever changes.
pub const IMPORTS: &str = "component";

/// `place(address) -> (alignment, size)`, the one import that is not an [`Import`]. It stands for
/// [`LoweredResult::place`], and answers with an alignment of zero once there is nothing left to place.
pub const PLACE: &str = "place";

/// The interface and function of the [`Import`] that drops a handle of any type.
pub const DROP: (&str, &str) = ("canon", "resource.drop");
