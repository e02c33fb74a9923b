//! A program's state at format level 4, which Driftwood 0.5.0 writes.
//!
//! A checkpoint is that of [level 2](super::v2), followed by an [`Appendix`].

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use super::v2::*;

/// A checkpoint of an earlier level has the default.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Appendix {
    pub turns: Turns,
    /// By stream.
    pub replies: BTreeMap<u64, Reply>,
    pub pings: BTreeMap<u64, Pings>,
    pub firings: Firings,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Firings {
    pub last: Vec<(u64, u64)>,
    pub forgotten_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    pub last: Option<Turn>,
    pub rested_at: Option<u64>,
    pub used: u64,
    pub last_of_timer: u64,
    pub is_joined: bool,
    pub is_waking: bool,
    pub chunks_since_rest: u64,
    pub chunks_since_turn: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Turn {
    pub number: u64,
    pub cause: Cause,
    pub at_ms: u64,
    pub calls: u64,
    pub took_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Cause {
    Request,
    Message,
    Parent,
    Alarm,
    Timer,
    Stream,
    Start,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Head(Bytes),
    Document,
    Stream,
    Events { framing: Framing, line: Line },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Line {
    Start,
    Comment,
    Field,
}
