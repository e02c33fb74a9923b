//! A program's state at format level 5.
//!
//! A checkpoint is that of [level 4](super::v4), followed by an [`Addendum`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use super::v4::*;

/// A checkpoint of an earlier level has the default.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Addendum {
    pub watched: Watched,
    pub earlier_effects: u64,
    /// The hash of an alarm's id, by the stream that has its request.
    pub alarm_calls: BTreeMap<u64, u64>,
    pub partial_files: Vec<PartialFile>,
    pub has_copy_since_rest: bool,
    pub placed: Placed,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Placed {
    pub count: u64,
    pub last: Vec<(u64, String)>,
    pub before_turn: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PartialFile {
    pub version: u64,
    pub target: u64,
    pub inode: u64,
    pub filled: u64,
    pub heard_at: u64,
}

/// By the hash of an alarm's id.
pub(crate) type Watched = BTreeMap<u64, Watch>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    pub fired_ms: u64,
    pub forgotten_ms: u64,
    pub until_ms: u64,
}
