//! Just enough HTTP/1.1 to know where a message ends and to edit its head.
//!
//! The runtime and the anchor both read every request and every answer, and a message that they
//! framed differently could hide another inside it. So this is the only parser, and it refuses
//! whatever servers are known to disagree about. A body can pass through as it is, chunk framing
//! included, so an event costs the anchor no decoding.
//!
//! This crate must not know about sockets, streams or programs. Its state is plain data, which
//! checkpoints hold. The runtime also calls it during replay, so a change to what it accepts, or to
//! the bytes of a [`Notice`], changes what old journals mean.

mod body;
mod head;
mod headers;
mod mcp;
mod notice;
mod reader;
pub mod websocket;

pub use body::{Body, Chunking};
pub use head::{HEAD_BYTES_MAX, Request, Response, may_have_ended};
pub use headers::Headers;
pub use http::StatusCode;
pub use mcp::is_mcp_post;
pub use notice::{Doubt, Notice, OUTCOME_HEADER, Outcome};
pub use reader::{INTERIM_BYTES_MAX, ResponseReader};

/// The most that a program's request may have, head and body together. It is held whole in memory.
pub const REQUEST_BYTES_MAX: usize = 64 << 20;

/// In which a guest's SDK names a call and numbers its tries, as `CALL.TRY`.
pub const CALL_HEADER: &str = "Driftwood-Call";
/// In which model SDKs number their tries by themselves.
pub const COUNT_HEADER: &str = "x-stainless-retry-count";

/// Bytes that are not the HTTP that they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

impl Malformed {
    /// The head has not ended within [`HEAD_BYTES_MAX`].
    pub const LONG_HEAD: Self = Self("the head is longer than 64 KiB");
}

#[cfg(test)]
mod tests;
