//! Nodes, and why their boots end.

use std::fmt;

use driftwood_protocol::control::Vitals;
use driftwood_protocol::{Boot, FormatRange};
use serde::{Deserialize, Serialize};

/// Why a node's boot was ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its connection dropped without a goodbye.
    Dropped,
    /// Nothing was heard from it.
    Silent,
    /// A new boot joined under its name.
    Rebooted,
    /// It could not connect to the journal while others could.
    CutOff,
    /// Its log stood still while others' moved.
    Stalled,
    /// It had stopped following orders.
    Stuck,
    /// An earlier leader had decided it.
    Inherited,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Dropped => "its connection dropped",
            Self::Silent => "it fell silent",
            Self::Rebooted => "it restarted",
            Self::CutOff => "it could not reach the journal",
            Self::Stalled => "it could not write to the journal",
            Self::Stuck => "it had stopped following orders",
            Self::Inherited => "an earlier leader evicted it",
        })
    }
}

/// One line of `nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeView {
    /// Its name.
    pub name: String,
    /// What it does.
    pub role: NodeRole,
    /// How it is.
    pub state: NodeState,
    /// The format levels that it reads, or did when it was last seen.
    pub formats: FormatRange,
    /// Its rack. Controllers have none.
    pub rack: Option<String>,
    /// An executor's zone, if it names one.
    pub zone: Option<String>,
    /// What an executor has been told of its machine.
    pub machine: driftwood_protocol::machine::Machine,
    /// Whether new work is kept away from an executor.
    pub is_cordoned: bool,
    /// Its latest life. Controllers have none.
    pub boot: Option<Boot>,
    /// Where a controller serves the API and the dashboard, if this leader has met it.
    #[serde(default)]
    pub api_url: Option<String>,
    /// How many programs an executor owns.
    pub programs: usize,
    /// How many programs an executor is the standby of.
    pub standby_for: usize,
    /// How many connections and effects an anchor holds.
    pub connections: u64,
    /// What an executor last reported.
    pub vitals: Option<Vitals>,
}

/// A journal, metadata or store node. These join no leader, and are asked by the controller that is called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreNodeView {
    /// Its name, or else its address.
    pub name: String,
    /// `journal`, `metadata` or `store`.
    pub role: String,
    /// How it is.
    pub state: StoreNodeState,
}

/// How such a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreNodeState {
    /// It serves.
    Up,
    /// It answers, and `status` has a problem about it.
    Impaired,
    /// It does not answer.
    Down,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// Decides, or is ready to.
    Controller,
    /// Holds sockets.
    Anchor,
    /// Runs programs.
    Executor,
}

/// How a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It is connected, and not yet in the metadata store.
    Joining,
    /// It serves.
    Up,
    /// It has not been heard from for a moment.
    Suspect,
    /// It is being emptied.
    Draining,
    /// It is empty and safe to kill.
    Drained,
    /// Its boot is over.
    Down,
}
