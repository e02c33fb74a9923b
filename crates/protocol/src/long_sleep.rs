//! How a sleeper becomes a *long sleeper*, which is only a record and a checkpoint in the store.
//!
//! ```text
//!   owner:   Storable ─┐  ┌─▶ reads the checkpoint back ─▶ Storable ─┐  ┌─▶ Status::PutAway ─┐
//!   leader:           PutAway                                       PutAway               commit
//! ```
//!
//! The owner waits for the leader's word, since it could not take the program back by itself. It asks
//! again after the reading, which may have taken long. A peer or a timer calls the whole thing off.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Offset;

/// How long after one step the next may rely on it.
pub const STEP_HOLDS_FOR: Duration = Duration::from_secs(5);

/// What the leader must know of a program that is put away. It is part of a stored format.
///
/// Its times are uptimes of the incarnation that took the checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resting {
    /// How many chunks of records it has journaled.
    pub chunks: u64,
    /// When it was put away.
    pub uptime_ns: u64,
    /// When its next timer or alarm is due.
    pub timer_ns: Option<u64>,
    /// When its next alarm is due, in milliseconds since 1970. Unlike a timer, no outage puts that off.
    pub alarm_ms: Option<u64>,
    /// How much it has written to stdout and stderr.
    pub console_end: Offset,
}

/// How long a program has done without peers, as one of its incarnations ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disuse {
    /// How long it has been asleep with no stream and no timer since its last use.
    pub idle_ms: u64,
    /// Whether that incarnation had no peer, timer or copy, as when it was woken only to be upgraded.
    pub is_throughout: bool,
}

/// What executors are to do about a module.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModuleUse {
    /// Keep a copy, and load it before a failover needs it.
    Loaded,
    /// Only long sleepers use it. Unload it. If room is short, drop any copy once the store's has been read.
    StoreOnly,
}

/// The time by the clock that long sleepers' timers go by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SleepTime {
    /// Names a stretch in which that clock has lost no time that any sleeper's record depends on.
    pub tag: u64,
    /// It is at least this late.
    pub ms: u64,
}
