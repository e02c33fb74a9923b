//! A turn: one stretch of a program's work, from its cause until the program waits with nothing open.
//!
//! The runtime decides where turns begin and end (`runtime/src/recorder/turns.rs`).

use std::fmt;

use serde::{Deserialize, Serialize};

/// Counts a program's turns from 1, through all its incarnations and upgrades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TurnNumber(pub u64);

impl fmt::Display for TurnNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One turn, as far as it has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Its number.
    pub number: TurnNumber,
    /// What began it. Later inputs only join it.
    pub cause: Cause,
    /// When that came, in milliseconds since 1970.
    pub at_ms: u64,
    /// Its position: how many host calls the guest had finished just before its cause. A chunk ends
    /// there. Each upgrade counts from zero again.
    pub calls: u64,
    /// How long it took. A turn that is under way has none, and nor has one in which its program failed.
    pub took_ms: Option<u64>,
}

impl Turn {
    /// Whether it has yet to be finished.
    pub fn is_under_way(&self) -> bool {
        self.took_ms.is_none()
    }
}

/// What began a turn. The first four always do. The others do only if the program then makes a call,
/// writes to a user or fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// A user's HTTP request, which may be a WebSocket's handshake.
    Request,
    /// A user's message on a WebSocket.
    Message,
    /// A call from the program's parent.
    Parent,
    /// An alarm.
    Alarm,
    /// One of the guest's own timers.
    Timer,
    /// Any other news of a stream, such as a server's bytes on a raw connection, or a user who leaves.
    Stream,
    /// The program's start, or that of new code.
    Start,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Request => "a user's request",
            Self::Message => "a user's message",
            Self::Parent => "its parent's call",
            Self::Alarm => "an alarm",
            Self::Timer => "a timer",
            Self::Stream => "news on a stream",
            Self::Start => "its start",
        })
    }
}
