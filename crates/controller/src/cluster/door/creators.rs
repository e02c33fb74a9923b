//! Limits how many programs each of a product's users creates in any one minute.
//!
//! Nothing is saved, so a new leader counts afresh.

use std::collections::VecDeque;
use std::time::Duration;

use driftwood_protocol::share::Places;

const MINUTE: Duration = Duration::from_secs(60);

/// The creations of the last minute.
#[derive(Default)]
pub struct Creators {
    /// When each was, and for whom, oldest first.
    creations: VecDeque<(Duration, u64)>,
    counts: Places<u64>,
}

impl Creators {
    pub fn may_create(&self, subject: u64, per_minute: u32) -> bool {
        self.counts.held_by(&subject) < per_minute.max(1) as usize
    }

    pub fn handle_creation(&mut self, subject: u64, now: Duration) {
        self.creations.push_back((now, subject));
        self.counts.take(subject);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        while let Some((_, subject)) = self.creations.pop_front_if(|(at, _)| *at + MINUTE <= now) {
            self.counts.give_back(&subject);
        }
    }
}
