//! How an owner keeps its programs' standbys up to date with its log.
//!
//! ```text
//!   owner ── Call::Forward ── Run ── Run ── Run ──▶ standby
//! ```
//!
//! Only what is durable is sent, and nothing waits for it. Between its [`Item::Begin`] and its
//! [`Item::End`], a connection carries *every* chunk of an incarnation. So the standby also knows
//! where there are none, which for a sleeper is all that it would read the log for.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::Incarnation;
use crate::{Boot, Position};

/// What the entries of a log since the last run hold for one standby.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Whose they are.
    pub log: Boot,
    /// Whether all that was said before is void, because something has been left out since.
    pub is_fresh: bool,
    /// In the order in which they happened.
    pub items: Vec<Item>,
    /// The position after those entries.
    pub end: Position,
    /// The writer's uptime at the last of them.
    pub written_at: Duration,
}

impl Run {
    /// The size of its chunks' records.
    pub fn records_bytes(&self) -> usize {
        let bytes =
            |item: &Item| if let Item::Chunk(.., records) = item { records.len() } else { 0 };
        self.items.iter().map(bytes).sum()
    }
}

/// One piece of news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// Every chunk that it has from this position on follows.
    Begin(Incarnation, Position),
    /// With its entry's position, its sequence number and its records.
    Chunk(Incarnation, Position, u64, Bytes),
    /// It has ended, or has other standbys now.
    End(Incarnation),
}
