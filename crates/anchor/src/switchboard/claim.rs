//! Whether a resuming user's claim may still begin a connection.
//!
//! A program knows a repeated request by its name, which it keeps for the window. A request that was first
//! sent before that may have been carried out and forgotten.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Opening};
use tokio::time::Instant;

/// What a user who can resume asks for.
#[derive(Debug)]
pub struct Resumption {
    pub opening: Opening,
    pub age: Age,
}

/// How long ago a user first asked for its connection, at most. It is read at the moment of use, so that it
/// includes any time for which this process was paused.
#[derive(Clone, Copy, Debug)]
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

/// Completes a claim that is about to go to a program with this window.
pub(super) fn complete(claim: &mut Claim, age: Option<Age>, window_ms: u64) {
    claim.window_ms = window_ms;
    let is_repeat = age.map_or(claim.attempt > 1, |age| !age.stated.is_zero());
    let is_remembered = age.is_some_and(|age| age.read() < Duration::from_millis(window_ms));
    claim.is_new &= !is_repeat || is_remembered;
}
