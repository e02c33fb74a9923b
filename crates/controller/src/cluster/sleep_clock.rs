//! Makes up for the time that long sleepers' clock has lost while no controller led.
//!
//! A timer must never be early, so no wall clock can say how long that was. Executors can: the leader keeps
//! telling them the time, they count on by their steady clocks, and they tell the next leader.
//!
//! Once a program has been put away by a clock that lacks the outage, adding that would make its timer early.
//! So a leader first *claims* the clock, with a new tag, after which no earlier reading counts.

use std::time::Duration;

use driftwood_protocol::control::{Order, millis};
use driftwood_protocol::long_sleep::SleepTime;
use rand::Rng;

use super::Cluster;
use crate::records::{Key, SleepClock};

const TELL_EVERY: Duration = Duration::from_secs(1);
/// Executors that have outlived an outage find a new leader well within this.
const CLAIM_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Timekeeping {
    /// That of this leader's claim. A restore replaces the clock, which then needs another.
    tag: Option<u64>,
    tell_at: Duration,
}

impl Cluster {
    pub(super) fn sleep_clock(&self) -> Duration {
        let lead_ms = self.settings.record().sleep_clock.unwrap_or_default().lead_ms;
        self.settings.clock(self.now) + Duration::from_millis(lead_ms)
    }

    pub(super) fn handle_time_kept(&mut self, SleepTime { tag, ms }: SleepTime) {
        let is_open = |it: &SleepClock| it.tag == tag && self.timekeeping.tag.is_none();
        if let Some(clock) = self.settings.record().sleep_clock.filter(is_open)
            && let Some(lost) = Duration::from_millis(ms).checked_sub(self.sleep_clock())
        {
            let lead_ms = clock.lead_ms + millis(lost);
            self.settings.set_sleep_clock(SleepClock { tag, lead_ms }, &mut self.unsaved);
        }
    }

    /// Call it before a time by this clock goes into a record.
    pub(super) fn claim_sleep_clock(&mut self) {
        let clock = self.settings.record().sleep_clock.unwrap_or_default();
        if self.timekeeping.tag != Some(clock.tag) {
            let tag = *self.timekeeping.tag.insert(self.leader.rng.random());
            self.settings.set_sleep_clock(SleepClock { tag, ..clock }, &mut self.unsaved);
        }
    }

    pub(super) fn tick_sleep_clock(&mut self) {
        let may_be_kept = self.settings.record().sleep_clock.is_some();
        if may_be_kept
            && self.timekeeping.tag.is_none()
            && self.since(self.elected_at) < CLAIM_AFTER
        {
            return;
        }
        self.claim_sleep_clock();
        // Until the claim is saved, the next leader needs the readings with the old tag.
        if let Some(tag) = self.timekeeping.tag
            && self.now >= self.timekeeping.tell_at
            && !self.unsaved.contains(&Key::Settings)
        {
            self.timekeeping.tell_at = self.now + TELL_EVERY;
            self.order_all(&[Order::KeepTime(SleepTime { tag, ms: millis(self.sleep_clock()) })]);
        }
    }
}
