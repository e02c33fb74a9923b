//! What an anchor asks the leader about a program that is not attached to it, and the answer.
//!
//! ```text
//!   anchor ── Inquire ──▶ leader ── Sought ──▶ the program's executor ── Attach ──▶ anchor
//!          ◀── Fates ────
//! ```
//!
//! This is only the cheap way. An anchor that gets no answer [asks every executor](crate::link::FromAnchor::Seek).

use serde::{Deserialize, Serialize};

use crate::{Epoch, ProgramId};

/// An anchor wants a program to attach, or to learn why it will not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The program.
    pub program: ProgramId,
    /// The newest of its URLs that the anchor knows of. Any user who waits there came with that one.
    pub url_generation: u32,
    /// Whether anybody waits. If not, the anchor only has a record of what the program has done there.
    pub has_peers: bool,
    /// The serial of the last user who has come for it.
    pub last_user: u64,
}

/// What the metadata store holds of a program. Each stays true, so it may arrive however late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Nothing that the anchor must act on. Its executor has been told, or the next one will be.
    Live,
    /// Its URL has been rotated this often. The anchor must ask again, if anybody is left waiting.
    Rotated(u32),
    /// This incarnation left it in the store alone, with no streams.
    Stored(Epoch),
    /// This incarnation failed or diverged, and may be retried with the streams that it had. Or it exited, and may
    /// be rewound.
    Failed {
        /// The incarnation.
        epoch: Epoch,
        /// The [inquiry's](Inquiry::last_user), or 0 if there was none. Later users may have come after a retry.
        last_user: u64,
    },
    /// It will never run again.
    Gone,
}
