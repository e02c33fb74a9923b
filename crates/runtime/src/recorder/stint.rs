//! Lets a strict guest run between two syncs for as long as a sync takes.
//!
//! Each record stops it until the journal has that. If every reading of the clock and every frame made one at
//! once, it would get 100 µs of work done for each sync, however slow those are. So for its stint it reads the
//! time that it has, and frames gather.

use std::time::Duration;

use super::{Mode, Recorder};
use crate::Input;

/// The most that this adds to the age of a reading, or to a frame's wait.
const STINT_MAX: Duration = Duration::from_secs(1);

/// Times are uptimes.
#[derive(Default)]
pub(super) struct Stint {
    waits_since: Duration,
    last_wait: Duration,
    until: Option<Duration>,
}

impl Stint {
    pub fn handle_wait(&mut self, now: Duration) {
        (self.waits_since, self.until) = (now, None);
    }

    /// One slow sync earns nothing. It leaves the clock far behind, and the next is probably quick.
    pub fn handle_synced(&mut self, now: Duration) {
        let wait = now.saturating_sub(self.waits_since);
        let before = std::mem::replace(&mut self.last_wait, wait);
        self.until = Some(now + wait.min(before).min(STINT_MAX));
    }

    pub fn lasts_at(&self, now: Duration) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

impl Recorder {
    /// Whether the guest is to go on with no look at the inbox. Anything but a frame may be an order.
    pub fn is_in_stint(&self) -> bool {
        let Mode::Live(live) = &self.mode else { return false };
        self.strict
            && !self.state.host.wait.is_blocked()
            && self.state.host.exit_code().is_none()
            && live.stint.lasts_at(live.world.uptime())
            && self.inbox.iter().all(|it| matches!(it, Input::Frame(..)))
    }
}
