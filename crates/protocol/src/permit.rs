//! What an operator can change about a program without ending its incarnation.
//!
//! ```text
//!   controller ── Access, with the secrets ───────────────────────────────▶ anchor
//!   controller ── Permit ──▶ executor ── AccessVersion, before any frame ─▶ anchor
//! ```
//!
//! An anchor may miss what the controller says, and go on serving. It cannot miss what comes on the
//! program's own link, so it always knows whether its copy of the program's access is the latest.

use serde::{Deserialize, Serialize};

/// The most effects that one release can refuse: as many as a program can have under way.
pub const REFUSALS_MAX: usize = 256;

/// What a program's executor is told of it beside its spec.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// Passed on to every anchor.
    pub access: AccessVersion,
    /// Passed on to the program's host.
    pub hold: Hold,
}

/// Names one state of a program's [access](crate::control::Access), and holds no secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessVersion {
    /// How often its URL has been rotated.
    pub url_generation: u32,
    /// How often its own secrets have changed.
    pub secrets: u64,
}

/// Whether a program may act on the world. The metadata store holds this too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// It runs and answers users, but its effects and outgoing connections wait.
    Held,
    /// They leave.
    Released {
        /// The keys of the effects that were waiting, and are answered as not sent instead.
        refused: Vec<String>,
    },
}

impl Hold {
    /// Whether effects must wait.
    pub fn is_held(&self) -> bool {
        *self == Self::Held
    }

    /// Whether there is nothing to say of it.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Hold {
    fn default() -> Self {
        Self::Released { refused: Vec::new() }
    }
}
