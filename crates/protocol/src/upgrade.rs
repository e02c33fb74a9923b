//! What is said about giving a program new code.
//!
//! ```text
//!   controller:  Upgrade ─────────────────────────────────────────────▶ commit ─▶ Assign
//!   new code:        start ─▶ listens ┐         ┌▶ PUT, handshakes ─▶ journaled ▲
//!   old code:        runs on          └▶ GET ───┘ frozen
//!                                        └──────────── users wait ────────────────────┘
//! ```
//!
//! The new code runs on trial, in an epoch of its own, and nothing that it says leaves. One commit
//! then replaces the program's spec and history together. Until that, the old history is whole, and
//! holds nothing of the upgrade but a request for `/.driftwood/state`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::{Layer, Position};

/// The most state that old code can hand to new.
pub const STATE_BYTES_MAX: usize = 64 << 20;

/// The most that it can hand over in all: its state, its alarms, and what its streams hold.
pub const LEGACY_BYTES_MAX: usize = 256 << 20;

/// Marks an answer as a state handler's.
pub const STATE_HEADER: &str = "driftwood-state";
/// Tells a state handler that its program is paused, so that the work which it has will never end.
pub const PAUSED_HEADER: &str = "Driftwood-Paused";

/// What the operator has asked of a hand-over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How long the old code is asked for its state, however long the steps before that have taken.
    pub wait: Duration,
    /// Whether to go ahead even if its files cannot be handed over.
    pub drop_files: bool,
    /// What to carry if the old code has no handlers.
    pub plan: Option<Plan>,
}

/// New code that has taken over. Its records are in the old incarnation's log, under the next epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    /// From its spec.
    pub uid: String,
    /// None of its records lies before this.
    pub from: Position,
    /// The old code's last checkpoint, if it has files from there. Its own layers go on top of these.
    pub files: Vec<Layer>,
}

/// Why the old code goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotUpgraded {
    /// The old code does not know what it was asked.
    #[error("it has no handler for `GET /.driftwood/state`: {0}")]
    NoHandler(String),
    /// It was never between turns, or a function of its was suspended, for as long as it was waited for.
    #[error("it was never between turns: {0}")]
    Busy(String),
    /// The old code or the new would not do its part.
    #[error("{0}")]
    Refused(String),
    /// Neither is to blame, so it is worth another try.
    #[error("{0}")]
    Interrupted(String),
}
