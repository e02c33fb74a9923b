//! What has happened during a leader's term.

use driftwood_protocol::control::Recovery;
use serde::{Deserialize, Serialize};

/// Something that happened during the present leader's term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Counts from 1 in each term.
    pub serial: u64,
    /// When.
    pub at_ms: u64,
    /// The node, app or program that it happened to.
    pub subject: String,
    /// What happened.
    pub text: String,
    /// The timeline, if it was an eviction. It fills in as the failover goes on.
    pub failover: Option<Failover>,
}

/// Where a failover's time went. All is counted from the last message of the lost executor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failover {
    /// When that message arrived. If it waited through a pause of the leader, when that began.
    pub last_heard_at_ms: u64,
    /// Whether this leader had no message from it. All is then counted from when it began to listen.
    #[serde(default)]
    pub began_earlier: bool,
    /// Until it was evicted.
    pub detected_ms: u64,
    /// Until its log was sealed.
    pub sealed_ms: Option<u64>,
    /// Until the metadata store held the last of the new owners.
    pub committed_ms: Option<u64>,
    /// How many programs it owned.
    pub programs: usize,
    /// Those that are live again, in the order in which they were.
    pub recovered: Vec<Recovered>,
}

/// One program's part in a [`Failover`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// The program.
    pub name: String,
    /// Its new owner.
    pub executor: String,
    /// Until it was live.
    pub running_ms: u64,
    /// The new owner's timings.
    pub recovery: Recovery,
}
