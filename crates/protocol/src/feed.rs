//! What a program's owner and its standby say to each other.
//!
//! ```text
//!   owner                                   standby
//!      ◀─ ClusterId ───────────────────────────     it is not paused, and takes calls from this caller
//!      ── Call::Feed ─────────────────────────▶
//!      ── Offer: the chain's outline ─────────▶
//!      ◀─ Has: these moments ──────────────────
//!      ── Offer, with a piece of what follows ▶
//!      ◀─ Has ─────────────────────────────────
//! ```
//!
//! One connection serves all the programs that two executors share. Each has two lanes, one for its newest parts and
//! one for its base, with one offer under way in each. So drafts pass between the pieces of a base. Every offer and every answer
//! states a level, so a new connection goes on where the last one broke.
//!
//! Every cluster counts its programs from 1, so an owner hangs up on a standby of another cluster.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::Incarnation;
use crate::holding::Moment;
use crate::keep::KeepList;
use crate::{Layer, Position, ProgramId};

/// What one executor has called another for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Call {
    /// To send [`ToStandby`], and receive [`ToOwner`].
    Feed,
    /// To restore a program. The caller sends its id and lineage, and gets the [`Label`] of each part of a
    /// chain. It then sends parts' numbers with ranges, and gets their ciphertext in the same order.
    Pages,
    /// To send [`Run`](crate::forwarding::Run)s.
    Forward,
}

/// What a part of a chain holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The capture that it builds on. A base has none.
    pub after: Option<Moment>,
    /// The last capture that it holds.
    pub top: Moment,
    /// Where replay goes on from there. The copy of a stored layer leaves that to its lineage.
    pub resume: Option<Resume>,
    /// Its size.
    pub bytes: u64,
}

/// Where in a program's records a capture was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resume {
    /// How many chunks the program had journaled.
    pub chunks: u64,
    /// No later record lies before this, in the log of the incarnation that took it.
    pub from: Position,
}

/// The moments of a chain that matter to all its holders. Between them, each merges as it likes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// The newest capture.
    pub tip: Option<Moment>,
    /// All up to this belongs on disk. Later drafts stay in memory.
    pub settled: Option<Moment>,
    /// The checkpoints to keep. No merge goes across one. Until a leader has listed them, no file goes.
    pub keep: Option<KeepList>,
    /// The top of the last upload to begin, which may be reported next.
    pub storing: Option<Moment>,
    /// The stored checkpoint that the chain passes through, which stands in for parts that are missing.
    pub stored: Vec<Layer>,
    /// The size of the program's memory, which tells how much a merge could save.
    pub memory_bytes: u64,
}

/// From an owner to a standby.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToStandby {
    /// Answered by `Has`, with this number.
    Offer(u64, Box<Offer>),
    /// This incarnation will send no more.
    Withdraw(Incarnation),
    /// Answered by `Pong`.
    Ping(Bequest),
}

/// What a standby would take over, were this owner lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bequest {
    /// The owner's. Its other executors may be lost with it.
    pub rack: String,
    /// How many of those programs have run lately.
    pub programs: u64,
    /// The cores that they use.
    pub millicores: u64,
}

/// How an owner's chain stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Who sends it, having perhaps inherited the chain from an earlier incarnation.
    pub sender: Incarnation,
    /// The chain. An offer without it is in the base's lane.
    pub outline: Option<Outline>,
    /// Some of what the standby lacks: the part, an offset in it, and the bytes from there.
    pub piece: Option<(Label, u64, Bytes)>,
}

/// From a standby to an owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToOwner {
    /// Nothing, if it is not the program's standby or knows of a later incarnation.
    Has(ProgramId, u64, Option<Has>),
    /// Its last answer no longer holds.
    Changed(ProgramId),
    /// The answer to `Ping`: how far apart the drafts of those programs may be.
    Pong(Duration),
}

/// What a standby has of one program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Has {
    /// The captures below which it wants nothing more. A part may build on any of them.
    pub moments: Vec<Moment>,
    /// Those of its captures that rest on stored layers which it lacks. A part may build on these too.
    pub on_the_store: Vec<Moment>,
    /// A part that is on its way in the offer's lane, and how many of its bytes have come.
    pub partial: Option<(Label, u64)>,
    /// Whether it has the memory to begin another.
    pub has_memory: bool,
    /// How long after this piece of a base the next may follow.
    pub pause: Duration,
}
