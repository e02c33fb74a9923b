//! The history checker: what one harness's user, model and tools saw, judged as it happens.
//!
//! A [`History`] does no I/O and reads no clock. It remembers the present turn, a few recent
//! effects, a hash of each message in the conversation and the two ends of each unbroken run of stamps, so its size does not depend on how
//! long the run is.

mod chain;
mod conversation;
mod effects;
mod history;
#[cfg(test)]
mod tests;
mod turn;

use std::time::{Duration, Instant};

use serde::Serialize;

pub use conversation::Message;
pub use effects::Attempt;
pub use history::{History, Quorum, Rules};

/// The longest that a user may be kept waiting.
pub const STALL_LIMIT: Duration = Duration::from_secs(30);

/// A kind of broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    /// Two outputs cannot both come from one run of the program.
    Fork,
    /// Something that was sent never arrived.
    Gap,
    /// Something arrived twice.
    Duplicate,
    /// Bytes arrived changed.
    Corruption,
    /// A connection or an effect failed although its anchor was alive.
    Reset,
    /// A failure looked like an orderly end.
    CleanClose,
    /// An effect had no key or another effect's, or a retry differed from the first attempt.
    ChangedEffect,
    /// A guest was told that an effect was not sent, though a server got it.
    FalseDenial,
    /// The model was asked twice for one answer.
    SecondModelRequest,
    /// A user waited for more than 30 seconds.
    Stall,
    /// Two programs drew the same entropy.
    SharedEntropy,
    /// The harness found its heap, clocks, timers or input to be wrong.
    Alarm,
}

/// A broken promise, with the evidence.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("{breach:?}: {evidence}")]
pub struct Violation {
    /// Which kind.
    pub breach: Breach,
    /// What was seen.
    pub evidence: String,
}

impl Breach {
    pub(crate) fn because(self, evidence: impl Into<String>) -> Violation {
        Violation { breach: self, evidence: evidence.into() }
    }
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $breach:ident, $($evidence:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::check::Breach::$breach.because(format!($($evidence)+)));
        }
    };
}
use require;

/// Something that left the harness, and when its cause was due to reach it.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub kind: WaitKind,
    pub due: Instant,
    pub arrived: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitKind {
    Event,
    FirstToken,
    /// The first token from a program that was asleep when asked.
    Wake,
    /// An event that fell due while its user was not reading, timed from when they read again.
    Unread,
    /// An ack, a request to a server, the end of a turn or a reconnection.
    Other,
}

impl Wait {
    pub fn length(&self) -> Duration {
        self.arrived.saturating_duration_since(self.due)
    }
}

pub type Verdict = Result<Option<Wait>, Violation>;

/// How much has been checked.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    /// Events of the model's that reached a user.
    pub events: u64,
    /// Turns that a user saw end.
    pub turns: u64,
    /// Of those, the ones that ended with an error which the promises allow.
    pub failed_turns: u64,
    /// And the ones that ended well, on the connection that began them.
    pub unbroken_turns: u64,
    /// Turns that ended while their user had no connection.
    pub missed_turns: u64,
    /// Times that the model went on with an answer.
    pub resumed_answers: u64,
    /// Prompts that were compared with the whole of their conversations.
    pub prompts: u64,
    /// Notes that a harness acknowledged.
    pub acks: u64,
    /// Pings that were answered.
    pub pongs: u64,
    /// Answers that the model broke off.
    pub model_cuts: u64,
    /// Requests that the tool server read.
    pub tool_attempts: u64,
    /// Of those, the ones that it hung up on.
    pub tool_drops: u64,
    /// Times that a user came back after losing a connection.
    pub reconnects: u64,
    /// Lost connections that the harness saw end with an error.
    pub guest_errors: u64,
    /// Times that a harness's first connection was refused for lack of room, and was tried again.
    pub refusals: u64,
}

impl Counts {
    /// The share of all finished turns that were unbroken, if any has finished.
    pub fn unbroken_share(&self) -> Option<f64> {
        let finished = self.turns + self.missed_turns;
        (finished > 0).then(|| self.unbroken_turns as f64 / finished as f64)
    }
}

impl std::iter::Sum for Counts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |a, b| Self {
            events: a.events + b.events,
            turns: a.turns + b.turns,
            failed_turns: a.failed_turns + b.failed_turns,
            unbroken_turns: a.unbroken_turns + b.unbroken_turns,
            missed_turns: a.missed_turns + b.missed_turns,
            resumed_answers: a.resumed_answers + b.resumed_answers,
            prompts: a.prompts + b.prompts,
            acks: a.acks + b.acks,
            pongs: a.pongs + b.pongs,
            model_cuts: a.model_cuts + b.model_cuts,
            tool_attempts: a.tool_attempts + b.tool_attempts,
            tool_drops: a.tool_drops + b.tool_drops,
            reconnects: a.reconnects + b.reconnects,
            guest_errors: a.guest_errors + b.guest_errors,
            refusals: a.refusals + b.refusals,
        })
    }
}
