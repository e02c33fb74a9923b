//! A program's state at format level 1, which Driftwood 0.3.0 writes. **It is frozen.**
//!
//! The encoding is [postcard](https://postcard.jamesmunns.com/wire-format): fields in the order that
//! they are declared, variants by their index, and integers wider than a byte as varints.
//!
//! ```text
//! checkpoint   version u8 │ Checkpoint                               (the state of an image layer)
//! chunk        version u8 │ Summary │ (calls, Record)* │ CRC-32      (in a journal entry)
//! module       version u8 │ Files   │ CRC-32                         (a custom section)
//! spec         version u8 │ Spec    │ CRC-32                         (in a recording)
//!
//! Checkpoint ─┬─ Idle
//!             ├─ Guest ── Continuation ── Frame ── Value
//!             └─ State ─┬─ Host ─┬─ Clock, Entropy, Console, Wait
//!                       │        ├─ FileSystem ── Node
//!                       │        └─ Net ─┬─ Streams ── Stream
//!                       │                └─ Socket ── HttpConnection
//!                       ├─ Descriptor                                (WASI 0.1)
//!                       └─ Resources ── Resource, Exchange           (WASI 0.2)
//! ```
//!
//! Nothing here names a type from outside this module, other than strings, bytes and collections.
//! What can be recomputed, such as an index or a sum of sizes, is left out. Each field means what the
//! working field of the same name does, and is explained there.

mod chunk;
mod guest;
mod host;
mod net;
mod preview1;
mod preview2;
mod spec;

use serde::{Deserialize, Serialize};

pub(crate) use self::chunk::*;
pub(crate) use self::guest::*;
pub(crate) use self::host::*;
pub(crate) use self::net::*;
pub(crate) use self::preview1::*;
pub(crate) use self::preview2::*;
pub(crate) use self::spec::*;

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub owner: Owner,
    pub guest: Guest,
    pub state: State,
    pub idle: Option<Idle>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Idle {
    pub timer_ns: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Owner {
    pub module: String,
    pub uid: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    pub host: Host,
    pub preview1: Vec<Option<Descriptor>>,
    pub preview2: Option<Resources>,
    pub calls: u64,
    pub steps: u64,
    pub boundary: Boundary,
}
