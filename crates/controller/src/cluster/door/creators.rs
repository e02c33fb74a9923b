//! Limits how fast each of a product's users creates programs.
//!
//! One may use up a minute's allowance at once. Nothing is saved, so a new leader grants it afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

/// It has only those who have created a program in the last minute.
#[derive(Default)]
pub struct Creators {
    /// When each has its whole allowance again.
    rested_at: BTreeMap<u64, Duration>,
    by_time: BTreeSet<(Duration, u64)>,
}

impl Creators {
    pub fn may_create(&self, subject: u64, per_minute: u32, now: Duration) -> bool {
        self.after_one_more(subject, per_minute, now) <= now + MINUTE
    }

    pub fn handle_creation(&mut self, subject: u64, per_minute: u32, now: Duration) {
        let rested_at = self.after_one_more(subject, per_minute, now);
        if let Some(earlier) = self.rested_at.insert(subject, rested_at) {
            self.by_time.remove(&(earlier, subject));
        }
        self.by_time.insert((rested_at, subject));
    }

    pub fn handle_tick(&mut self, now: Duration) {
        while let Some(&(_, subject)) = self.by_time.first().filter(|(at, _)| *at <= now) {
            self.by_time.pop_first();
            self.rested_at.remove(&subject);
        }
    }

    fn after_one_more(&self, subject: u64, per_minute: u32, now: Duration) -> Duration {
        self.rested_at.get(&subject).map_or(now, |at| now.max(*at)) + MINUTE / per_minute.max(1)
    }
}
