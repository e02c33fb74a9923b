//! The resumable byte stream between a program and an anchor.
//!
//! Each direction has a [`Sender`] at one end and a [`Receiver`] at the other:
//!
//! ```text
//!           acknowledged           sent               acknowledged + WINDOW
//!   forgotten    |   kept, in flight |   kept, may be sent   |   kept, must wait
//! ```
//!
//! A sender forgets only what was acknowledged, and everything that a program says passes the
//! output gate, so an anchor forgets only input that is durable. After a crash, a move or a broken
//! link, each receiver states its [`Progress`] and each sender rewinds to it.
//!
//! The end of a direction takes up one offset, so it is acknowledged and resent like a byte.

mod receiver;
mod sender;

use std::fmt;

use bytes::Bytes;
pub use receiver::{Receiver, ReceiverState};
pub use sender::{Sender, SenderState};
use serde::{Deserialize, Serialize};

use crate::answer_pieces::FollowUp;
use crate::{Boot, EgressRule, FormatLevel, Offset};

/// How far a sender may run ahead of the last acknowledgement.
pub const WINDOW_BYTES: usize = 1 << 20;

/// The window for a resuming user's output once its program is ending. It covers all that a host keeps.
pub const LAST_WINDOW_BYTES: usize = 5 << 20;

/// The most data in one frame, so that a large prompt does not hold up other streams' tokens.
pub const FRAME_BYTES: usize = 32 << 10;

/// A receiver acknowledges only this often, because each acknowledgement to a program is journaled.
pub const ACK_BYTES: usize = 32 << 10;

/// An anchor that is short of memory runs only this far ahead. So a program's host must consume what
/// it has before it waits for more than [`ACK_BYTES`].
pub const WINDOW_BYTES_MIN: usize = 2 * ACK_BYTES;

/// What an anchor writes on a [closed](Frame::Closed) call, now and then, while the child lives and does not take it.
pub const CHILD_IS_BEHIND: &[u8] = b"HTTP/1.1 102 Processing\r\n\r\n";

/// Names a stream among those between one program and one anchor.
///
/// Each side numbers the streams that it opens from 1 upwards and opens them in that order, so
/// the highest number seen is enough to tell a repeated [`Frame::Open`] from a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Serial {
    /// Opened by the anchor, for a user.
    Ingress(u64),
    /// Opened by the program.
    Egress(u64),
}

/// Names a stream among all those of one program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// The anchor that holds its socket. A restarted anchor is another boot and knows nothing of it.
    pub anchor: Boot,
    /// Which of the program's streams there.
    pub serial: Serial,
}

/// One step in the life of a stream. Any frame may arrive twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// The stream begins.
    Open(Box<Opening>),
    /// Bytes, in order.
    Data {
        /// The offset of the first.
        offset: Offset,
        /// The bytes.
        bytes: Bytes,
    },
    /// No bytes follow `offset`.
    End {
        /// How many bytes came before.
        offset: Offset,
        /// Whether that was all of them.
        ending: Ending,
    },
    /// Everything before this offset was consumed.
    Ack(Offset),
    /// Nothing more will be read, so writes should fail. Closing a socket is `End` and `Stop`.
    Stop,
    /// Both directions are dead at once, and whoever sent this has forgotten the stream.
    Reset(Failure),
    /// The program has forgotten the stream, durably, so the anchor may too.
    Release,
    /// The guest has closed this effect. Its host waits only for a first byte, which says that the peer has the request.
    Closed {
        /// Whether it gets no second try to connect, since the guest has stopped waiting for it.
        is_given_up: bool,
    },
    /// A child has journaled its parent's call up to here, though its guest may not have read it.
    Journaled(Offset),
}

/// What a stream is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// A user connected. The bytes begin with an HTTP request.
    Ingress,
    /// Raw bytes to and from a `tcp://` or `tls://` target.
    Raw(EgressRule),
    /// One HTTP/1.1 request as the guest wrote it, then `End`; one self-delimited response, then `End`.
    Effect {
        /// Where it goes, and with which headers and retries.
        rule: EgressRule,
        /// Its `Idempotency-Key`, unless the request carries its own.
        key: String,
        /// Which of the effect's streams this is, from 1. Any earlier one may have reached the server.
        attempt: u8,
        /// Whether no other attempt will follow, whatever the rule allows.
        is_only_attempt: bool,
        /// That of the program's module, which decides how it is told of an effect in doubt.
        interface: FormatLevel,
        /// What this stream is for, if the answer began on another.
        follow_up: Option<FollowUp>,
    },
    /// The program's parent calls it, with an effect that may come again. The bytes are an HTTP request.
    FromParent {
        /// The host's key of that effect.
        key: String,
        /// Which of its attempts this is.
        attempt: u8,
        /// That of the parent's module, which decides how it is told of a call in doubt.
        interface: FormatLevel,
    },
    /// A user who can resume has connected, perhaps not for the first time. The bytes to the program are
    /// those that follow the request's head. The program's begin with the answer's head each time.
    Resumable {
        /// Which connection this is, and where it goes on.
        claim: Claim,
        /// The request's head.
        request: Bytes,
    },
}

/// A resuming user's claim to a connection. Its offsets leave the two heads out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// A hash of the user's secret.
    pub name: [u8; 16],
    /// Only a higher one takes the connection over.
    pub attempt: u32,
    /// Whether it may begin a connection.
    pub is_new: bool,
    /// The offset of the user's first byte on this stream.
    pub input_from: u64,
    /// The offset of the program's.
    pub output_from: u64,
    /// How long the connection waits for its user. The anchor takes this from the program's `Attach`.
    pub window_ms: u64,
}

/// What an operator is told of a stream. It holds no header, query or body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The anchor that holds it, unless it waits for one or has lost it.
    pub anchor: Option<Boot>,
    /// The egress rule that it follows. A user's connection has none.
    pub to: Option<String>,
    /// The key that it was given, if it is an effect.
    pub key: Option<String>,
    /// Whether it waits for the program's release.
    pub is_held: bool,
    /// The method and path of an effect that does.
    pub request: Option<String>,
    /// How much has reached the program.
    pub received_bytes: u64,
    /// How much the program has written.
    pub sent_bytes: u64,
}

/// How one direction of a stream ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The sender said all that it meant to.
    Clean,
    /// The reader gets an error after the last byte.
    Broken(Failure),
}

/// Why a stream broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// The peer could not be reached, or was not allowed.
    Unreachable,
    /// The peer reset the connection or broke off.
    PeerLost,
    /// The program gave the stream up.
    Aborted,
    /// The anchor died or is restarting.
    AnchorLost,
    /// What became of the stream is in doubt: the anchor has forgotten it, or got no answer to it.
    Unknown,
}

/// How much of one direction has arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The first offset that has not.
    pub offset: Offset,
    /// A digest of every byte that has.
    pub digest: Digest,
}

/// A running checksum that does not depend on how bytes were cut into frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u32);

impl Digest {
    /// The digest once `bytes` have followed.
    #[must_use]
    pub fn extended(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(bytes);
        Self(hasher.finalize())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// The two ends of a stream disagree about its past.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum Violation {
    #[error("offset {offset} arrived when {expected} was due")]
    Gap { expected: Offset, offset: Offset },
    #[error("offset {offset} lies beyond the window or the end of the stream")]
    Overrun { offset: Offset },
    #[error("the peer is at offset {offset}, but only {acknowledged}..{written} can be resumed")]
    OutOfRange { offset: Offset, acknowledged: Offset, written: Offset },
    #[error("the peer saw bytes with digest {theirs} up to offset {offset}; ours have {ours}")]
    Contradiction { offset: Offset, ours: Digest, theirs: Digest },
}

/// Drops the first `count` bytes, and the allocation too if it is now mostly unused.
fn discard(buffer: &mut bytes::BytesMut, count: usize) {
    const IDLE_BYTES_MAX: usize = 2 << 10;
    const WORTH_FREEING_BYTES: usize = 2 * ACK_BYTES;
    bytes::Buf::advance(buffer, count);
    // `capacity` leaves out the unused part that comes before the bytes, and this does not.
    if buffer.try_reclaim(WORTH_FREEING_BYTES.max(4 * buffer.len()) + 1) {
        *buffer = bytes::BytesMut::from(&buffer[..]);
    } else if buffer.is_empty() && buffer.try_reclaim(IDLE_BYTES_MAX + 1) {
        // The stream may now be idle for days, and must not keep one long message's buffer all that
        // time.
        *buffer = bytes::BytesMut::new();
    }
}

#[cfg(test)]
mod tests;
