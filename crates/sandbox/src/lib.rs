//! Child processes for code that is not trusted, which can be killed without harm to their parent.
//!
//! ```text
//!   parent ── Zygote::spawn ──▶ zygote (loads what its children share, once)
//!     │                           │ fork
//!     └────── Channel ─────────▶ child ── confine ──▶ memory, and the descriptors that it is sent
//! ```
//!
//! Work that is rare and long needs no zygote: [`call`] starts a process for one request.
//!
//! A confined process cannot open a file, make a connection, run a program or signal another
//! process. So it cannot reach the keys of the node that started it, even as the same user.
//!
//! This crate must not know what the children run, or what their messages mean.

mod call;
mod channel;
mod confine;
pub mod descriptor;
mod process;
mod zygote;

pub use call::{CallError, answer_call, call};
pub use channel::{AsyncChannel, Channel, Wait};
pub use confine::{Limits, confine};
pub use process::{Process, Sample, be_nice};
pub use zygote::{Child, Zygote, fork_on_request, parent_channel};
