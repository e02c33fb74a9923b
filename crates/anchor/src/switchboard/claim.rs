//! Whether a resuming user's claim may still begin a connection.
//!
//! A program knows a repeated request by its name, which it keeps for the window. A request that was first
//! sent before that may have been carried out and forgotten.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Opening};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::relay::ATTACH_TIMEOUT;

/// What a user who can resume asks for.
#[derive(Debug)]
pub struct Resumption {
    pub opening: Opening,
    pub age: Age,
}

/// How long ago a user first asked for its connection, at most. It is read at the moment of use, so that it
/// includes any time for which this process was paused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "(Duration, Duration)", into = "(Duration, Duration)")]
pub struct Age {
    /// What the user said.
    pub stated: Duration,
    /// A moment before it said so.
    pub at: Instant,
}

impl Age {
    fn read(self) -> Duration {
        self.stated.saturating_add(self.at.elapsed())
    }
}

/// A handover passes on what was stated, and how long ago.
impl From<Age> for (Duration, Duration) {
    fn from(age: Age) -> Self {
        (age.stated, age.at.elapsed())
    }
}

impl From<(Duration, Duration)> for Age {
    fn from((stated, since): (Duration, Duration)) -> Self {
        match Instant::now().checked_sub(since) {
            Some(at) => Self { stated, at },
            None => Self { stated: stated.saturating_add(since), at: Instant::now() },
        }
    }
}

/// Completes a claim that is about to go to a program with this window. A first request may wait for its
/// program as long as any other, however short the window.
pub(super) fn complete(claim: &mut Claim, age: Age, window_ms: u64) {
    claim.window_ms = window_ms;
    let window = Duration::from_millis(window_ms);
    let limit = if age.stated.is_zero() { window.max(ATTACH_TIMEOUT) } else { window };
    claim.is_new &= age.read() < limit;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_first_request_that_a_paused_anchor_has_held_for_the_window_begins_nothing() {
        let age = Age { stated: Duration::ZERO, at: Instant::now() };
        tokio::time::advance(Duration::from_secs(100)).await;
        // A successor takes over.
        let age = Age::from(<(Duration, Duration)>::from(age));
        tokio::time::advance(Duration::from_secs(100)).await;
        for (window_ms, may_begin) in [(200_000, false), (200_001, true)] {
            let mut claim = Claim { attempt: 1, is_new: true, ..Claim::default() };
            complete(&mut claim, age, window_ms);
            assert_eq!(claim.is_new, may_begin);
        }
    }
}
