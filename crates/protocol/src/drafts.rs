//! What a program's owner sends to its standby.
//!
//! ```text
//!   owner                                  standby
//!      ◀─ ClusterId ──────────────────────────     it is not paused, and takes drafts from this caller
//!      ── Envelope ──────────────────────────▶
//!      ── bytes ─────────────────────────────▶     in pieces, until the whole layer has come
//! ```
//!
//! Every cluster counts its programs from 1, so an owner hangs up on a standby of another cluster.

use serde::{Deserialize, Serialize};

use crate::control::Incarnation;
use crate::{Layer, Position};

/// Announces a draft.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope {
    /// Who sends it, having perhaps inherited it from an earlier incarnation.
    pub sender: Incarnation,
    /// What it is.
    pub label: Label,
}

/// Which moment a draft holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label {
    /// A stored layer is named after the last draft that went into it.
    pub layer: Layer,
    /// How many chunks the program had journaled.
    pub chunks: u64,
    /// No later record lies before this, in the log of the incarnation that captured it.
    pub from: Position,
}
