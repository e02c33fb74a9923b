//! Runs one WebAssembly program deterministically, so that it can be replayed, saved and resumed.
//!
//! ```text
//!  Input, World ─▶ Recorder::admit ─▶ Host ◀─ WASI adapter ◀─ guest
//!                        │            ▲ └─▶ frames, console
//!                        ▼            │
//!                      chunks ── replay
//! ```
//!
//! [`prepare`] turns an author's Wasm into a module, an [`Engine`] compiles and loads that, and a
//! [`Program`] runs it. A program does no I/O and starts no tasks. This crate must not know where
//! chunks and checkpoints are kept, when they become durable, or how frames reach an anchor.

mod artifact;
mod backtrace;
mod checkpoint;
mod chunk;
mod edits;
mod engine;
mod fault;
mod format;
mod guest;
mod host;
mod limits;
mod module;
mod preview1;
mod preview2;
mod program;
mod record;
mod recorder;
mod sleeper;
mod ticks;
mod world;

pub use artifact::Artifact;
pub use chunk::CHUNK_BYTES_MAX;
pub use engine::{Code, CodeGenerator, Engine};
pub use fault::{Fault, LoadError};
pub use format::{decode_spec, encode_spec};
pub use host::{Channel, Demands, FILES_MEMORY, Files};
pub use module::{attach_files, attached_files, check_overlay, check_upload, module_hash, prepare};
pub use program::{Handover, Program, Step, Takeover};
pub use recorder::{firings_in, notes_in, skim};
pub use sleeper::Sleeper;
pub use world::{Input, World};
