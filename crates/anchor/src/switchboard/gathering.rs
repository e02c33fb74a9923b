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
pub const GATHERED_BYTES_MAX: usize = 8 << 10;

/// When a stream's socket is read. An answer that is faster than the ticks needs only one read for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reading {
    #[default]
    AsItComes,
    /// Or sooner, if [`GATHERED_BYTES_MAX`] have come or the connection has ended.
    AtTick,
    /// That tick has come.
    Now,
}

/// Follows one stream's input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gathering {
    period: Duration,
    /// How many there have been since the program last said anything on the stream.
    writes: u32,
    gathered_bytes: usize,
    is_urgent: bool,
    #[serde(skip)]
    reading: Reading,
    #[serde(skip)]
    writes_since_tick: u32,
    /// Whether what there is was read at a tick, and so has waited already.
    #[serde(skip)]
    is_released: bool,
}

impl Gathering {
    /// With a `period` of zero, nothing waits.
    pub fn new(period: Duration) -> Self {
        Self { period, ..Self::default() }
    }

    pub fn handle_write(&mut self, bytes: usize) {
        self.writes = self.writes.saturating_add(1);
        self.writes_since_tick = self.writes_since_tick.saturating_add(1);
        self.is_released |= self.reading == Reading::Now;
        self.gathered_bytes += bytes;
        self.is_urgent |= self.writes <= PROMPT_WRITES || self.gathered_bytes >= GATHERED_BYTES_MAX;
    }

    /// The program has sent something, so what comes next begins an answer.
    pub fn handle_question(&mut self) {
        (self.writes, self.reading) = (0, Reading::AsItComes);
    }

    /// What there is must go at once.
    pub fn hurry(&mut self) {
        self.is_urgent = true;
    }

    /// All has been sent that the window allows.
    pub fn handle_sent(&mut self) {
        (self.gathered_bytes, self.is_urgent, self.is_released) = (0, false, false);
    }

    /// Returns whether the socket must now be read.
    pub fn handle_tick(&mut self) -> bool {
        self.writes_since_tick = 0;
        let is_due = self.reading == Reading::AtTick;
        if is_due {
            self.reading = Reading::Now;
        }
        is_due
    }

    /// The socket has no more for now.
    pub fn handle_drained(&mut self, awaits_tick: bool) {
        self.reading = match (self.reading, self.writes_since_tick) {
            (Reading::Now, 0) => Reading::AsItComes,
            (Reading::Now, _) => Reading::AtTick,
            (Reading::AsItComes, 2..) if awaits_tick && self.writes > PROMPT_WRITES => {
                Reading::AtTick
            }
            (same, _) => same,
        };
    }

    /// Returns whether that is a change.
    pub fn read_as_it_comes(&mut self) -> bool {
        std::mem::take(&mut self.reading) != Reading::AsItComes
    }

    pub fn reading(&self) -> Reading {
        self.reading
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    /// How long what there is may wait, if at all.
    pub fn may_wait(&self) -> Option<Duration> {
        Some(self.period).filter(|period| !self.is_urgent && !period.is_zero())
    }
}
