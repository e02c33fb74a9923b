//! A program that has exited stays until its last output is safe with its anchors.

use std::time::Duration;

use driftwood_protocol::control::Outcome;

/// How long it waits for anchors to acknowledge that, counted in rounds.
const ROUNDS: u32 = 30;
const ROUND: Duration = Duration::from_secs(1);

pub struct Linger {
    code: i32,
    /// `None` while the round waits for a sync. Nothing can leave while the journal is down, so that
    /// time is not counted.
    round_ends: Option<Duration>,
    rounds_left: u32,
}

impl Linger {
    pub fn new(code: i32, now: Duration) -> Self {
        Self { code, round_ends: Some(now + ROUND), rounds_left: ROUNDS }
    }

    /// Go's panics and Python's and JavaScript's uncaught exceptions are all exits with an error.
    pub fn outcome(&self) -> Outcome {
        match self.code {
            0 => Outcome::Exited(0),
            code => Outcome::Failed(format!("the program exited with code {code}")),
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.round_ends
    }

    /// Returns whether a round has ended, and needs its sync.
    pub fn handle_timeout(&mut self, now: Duration) -> bool {
        self.round_ends.take_if(|at| *at <= now).is_some()
    }

    /// Returns whether it has waited long enough. Nor is the time counted for which a living anchor
    /// is out of reach.
    pub fn handle_synced(&mut self, now: Duration, is_attached: bool) -> bool {
        self.round_ends = Some(now + ROUND);
        self.rounds_left -= u32::from(is_attached);
        self.rounds_left == 0
    }
}
