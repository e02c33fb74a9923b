//! What is kept of each boot.

use driftwood_protocol::control::Hello;
use driftwood_protocol::{Position, Watermarks};
use serde::{Deserialize, Serialize};

/// One life of a node. It is kept after its end, so that a zombie is never taken for a newcomer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootRecord {
    /// Missing for a log whose executor never joined, or a node that an operator has had forgotten.
    pub hello: Option<Hello>,
    /// This outlasts `hello`, which goes when an operator forgets the node.
    pub is_anchor: bool,
    /// The highest watermarks that any leader may have trimmed its log to.
    pub watermarks: Watermarks,
    pub ended_at_ms: Option<u64>,
    /// From level 5 on: its log's mark, before which every entry is known to have been confirmed.
    #[serde(default)]
    pub durable: Position,
    /// From level 5 on, if it had programs at its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Box<Seal>>,
}

/// Where a log ends, and how its programs' pasts name that end. A mark may come long afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub end: Position,
    pub executor: String,
    /// One date for each leader that has ended incarnations there.
    pub at_ms: Vec<u64>,
}

impl BootRecord {
    /// Whether the journal has lost entries that it had confirmed.
    pub fn is_short(&self) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.end < self.durable)
    }
}
