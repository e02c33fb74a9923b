//! A program that has exited stays until its last output is safe with its anchors.

use std::time::Duration;

use driftwood_protocol::control::Outcome;

use super::Live;
use crate::incarnation::End;

/// How long a program that has exited waits for anchors to confirm its last output.
const LINGER_ROUNDS: u32 = 30;
const LINGER_ROUND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Exit {
    code: i32,
    pub round_ends: Duration,
    rounds_left: u32,
}

impl Exit {
    pub fn new(code: i32, now: Duration) -> Self {
        Self { code, round_ends: now + LINGER_ROUND, rounds_left: LINGER_ROUNDS }
    }

    /// Go's panics and Python's and JavaScript's uncaught exceptions are all exits with an error.
    pub fn outcome(self) -> Outcome {
        match self.code {
            0 => Outcome::Exited(0),
            code => Outcome::Failed(format!("the program exited with code {code}")),
        }
    }
}

impl Live<'_> {
    /// Ends a program that has exited, once its anchors have its last output or have had their chance.
    pub(super) async fn linger(&mut self, now: Duration) -> Result<(), End> {
        let Some(exit) = &mut self.exit else { return Ok(()) };
        if self.guest.is_drained() || exit.rounds_left == 0 {
            return Err(End::Ended(exit.outcome()));
        }
        if now >= exit.round_ends {
            // Nothing can leave while the journal is down, so that time is not counted.
            self.life.services.log.sync().await;
            exit.round_ends = self.life.services.clock.uptime() + LINGER_ROUND;
            // Nor is the time for which a living anchor is out of reach.
            let is_in_touch = self.guest.anchors().all(|it| self.attachments.link(it).is_some());
            exit.rounds_left -= u32::from(is_in_touch);
        }
        Ok(())
    }
}
