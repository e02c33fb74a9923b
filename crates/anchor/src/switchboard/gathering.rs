//! Which input may wait for its link's next tick.
//!
//! A token costs a wake-up, a journal entry and three syncs, and so do a hundred that arrive together.
//! So the middle of a long answer gathers. Whatever somebody is waiting for does not: a user's
//! message, the beginning of an answer, and its end, which for a tool's result is all of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An answer begins with its head, and then with a few events that hold no text.
const PROMPT_WRITES: u32 = 4;
/// This much is worth a wake-up by itself, and a download must not be paced by the ticks.
const GATHERED_BYTES_MAX: usize = 8 << 10;

/// Follows one stream's input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gathering {
    period: Duration,
    /// How many there have been since the program last said anything on the stream.
    writes: u32,
    gathered_bytes: usize,
    is_urgent: bool,
}

impl Gathering {
    /// With a `period` of zero, nothing waits.
    pub fn new(period: Duration) -> Self {
        Self { period, writes: 0, gathered_bytes: 0, is_urgent: false }
    }

    pub fn handle_write(&mut self, bytes: usize) {
        self.writes = self.writes.saturating_add(1);
        self.gathered_bytes += bytes;
        self.is_urgent |= self.writes <= PROMPT_WRITES || self.gathered_bytes >= GATHERED_BYTES_MAX;
    }

    /// The program has sent something, so what comes next begins an answer.
    pub fn handle_question(&mut self) {
        self.writes = 0;
    }

    /// What there is must go at once.
    pub fn hurry(&mut self) {
        self.is_urgent = true;
    }

    /// All has been sent that the window allows.
    pub fn handle_sent(&mut self) {
        (self.gathered_bytes, self.is_urgent) = (0, false);
    }

    /// How long what there is may wait, if at all.
    pub fn may_wait(&self) -> Option<Duration> {
        Some(self.period).filter(|period| !self.is_urgent && !period.is_zero())
    }
}
