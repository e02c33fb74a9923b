//! Whether a resuming user's claim may still begin a connection.
//!
//! A program knows a repeated request by its name, which it keeps for the window. A request that was first
//! sent before that may have been carried out and forgotten.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Opening};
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

/// Completes a claim that is about to go to a program with this window. A first request may wait for its
/// program as long as any other, however short the window.
///
/// Returns false if the user must ask again, since only it can say whether its request may still begin.
pub(super) fn complete(claim: &mut Claim, age: Option<Age>, window_ms: u64) -> bool {
    let was_new = claim.is_new;
    claim.window_ms = window_ms;
    let window = Duration::from_millis(window_ms);
    claim.is_new &= match age {
        Some(age) if age.stated.is_zero() => age.read() < window.max(ATTACH_TIMEOUT),
        Some(age) => age.read() < window,
        // A handover has lost it.
        None => claim.attempt <= 1,
    };
    age.is_some() || claim.is_new == was_new
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_first_request_that_a_paused_anchor_has_held_for_the_window_begins_nothing() {
        let age = Age { stated: Duration::ZERO, at: Instant::now() };
        tokio::time::advance(Duration::from_secs(200)).await;
        for (window_ms, may_begin) in [(200_000, false), (200_001, true)] {
            let mut claim = Claim { attempt: 1, is_new: true, ..Claim::default() };
            complete(&mut claim, Some(age), window_ms);
            assert_eq!(claim.is_new, may_begin);
        }
    }
}
