//! A program that has exited stays until its last output is safe with its anchors.

use std::time::Duration;

use driftwood_protocol::control::Outcome;
use driftwood_worker::Activity;

/// How long it waits for anchors to acknowledge that, counted in rounds.
const ROUNDS: u32 = 30;
const ROUND: Duration = Duration::from_secs(1);

pub struct Linger {
    code: i32,
    /// `None` while the round waits for a sync. Nothing can leave while the journal is down, so that
    /// time is not counted.
    round_ends: Option<Duration>,
    rounds_left: u32,
    /// How much longer it waits for users who may resume.
    window_left: Duration,
}

impl Linger {
    pub fn new(code: i32, window: Duration, now: Duration) -> Self {
        // Nobody hears of a failure until the wait is over.
        let window_left = if code == 0 { window } else { Duration::ZERO };
        Self { code, round_ends: Some(now + ROUND), rounds_left: ROUNDS, window_left }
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

    /// Nor is the time counted for which a living anchor is out of reach.
    pub fn handle_synced(&mut self, now: Duration, activity: Activity) {
        self.round_ends = Some(now + ROUND);
        if let Activity::Exited { is_attached, has_absent_users, .. } = activity {
            if self.awaits(has_absent_users) {
                self.window_left = self.window_left.saturating_sub(ROUND);
            } else {
                self.rounds_left = self.rounds_left.saturating_sub(is_attached.into());
            }
        }
    }

    /// Whether it has waited long enough.
    pub fn is_over(&self, activity: Activity) -> bool {
        let Activity::Exited { is_drained, has_absent_users, .. } = activity else { return false };
        !self.awaits(has_absent_users) && (is_drained || self.rounds_left == 0)
    }

    fn awaits(&self, has_absent_users: bool) -> bool {
        has_absent_users && !self.window_left.is_zero()
    }
}
