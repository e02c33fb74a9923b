//! How long the host of a guest that has exited goes on serving its peers, before it leaves the rest to their anchors.
//!
//! Only a host can take a resuming user back, so that is worth waiting for. No output is lost when the wait ends.

use std::time::Duration;

/// How long anchors have to acknowledge the rest of its output, which they do as their peers read.
const DRAIN_MAX: Duration = Duration::from_secs(30);
/// How long a connected user may read nothing of output that only the program has. An anchor gives any other peer as long.
const READER_PAUSE_MAX: Duration = Duration::from_secs(600);

/// What the host still has for its peers.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// Whether anchors have acknowledged all its output.
    pub is_drained: bool,
    /// Whether a request that its guest has closed has yet to reach its peer.
    pub has_closed_requests: bool,
    pub has_absent_users: bool,
    /// How much output users who can resume have yet to confirm.
    pub unconfirmed_bytes: u64,
    /// Whether one who is connected is owed more than its anchor can hold.
    pub has_unsent_output: bool,
    /// How long they may stay away.
    pub window: Duration,
    /// Whether it is attached to every anchor that holds one of its streams.
    pub is_attached: bool,
}

pub struct Grace {
    /// Nobody hears of a failure until the wait is over, so a program that has failed waits for no user.
    awaits_users: bool,
    /// What they had yet to confirm when that last changed, and whether any was absent.
    users: (u64, bool),
    /// `None` while a living anchor or the journal is out of reach, since that time is not its peers' fault.
    stalled_since: Option<Duration>,
    limit: Duration,
    /// What the host has said since `users` changed reaches them only once the journal has synced it.
    needs_sync: bool,
    awaits_sync: bool,
}

impl Grace {
    pub fn new(code: i32) -> Self {
        Self {
            awaits_users: code == 0,
            users: (0, false),
            stalled_since: None,
            limit: DRAIN_MAX,
            needs_sync: false,
            awaits_sync: false,
        }
    }

    /// Whether to ask for word that all chunks so far are durable.
    pub fn poll_sync(&mut self) -> bool {
        let asks = !self.awaits_sync && std::mem::take(&mut self.needs_sync);
        self.awaits_sync |= asks;
        asks
    }

    pub fn handle_synced(&mut self) {
        self.awaits_sync = false;
    }

    pub fn deadline(&self) -> Option<Duration> {
        Some(self.stalled_since? + self.limit)
    }

    /// A connection lasts while it makes progress, and for its window after.
    pub fn is_over(&mut self, backlog: Backlog, now: Duration) -> bool {
        // Each is delivered or logged in the end, unless its child stays full. An operator can stop that wait.
        if self.awaits_users && backlog.has_closed_requests {
            self.stalled_since = None;
            return false;
        }
        let Backlog { unconfirmed_bytes, has_absent_users, window, .. } = backlog;
        let users =
            if self.awaits_users { (unconfirmed_bytes, has_absent_users) } else { (0, false) };
        self.limit = match users {
            (0, false) if backlog.is_drained => return true,
            (0, false) => DRAIN_MAX,
            _ if backlog.has_unsent_output => window.max(READER_PAUSE_MAX),
            _ => window,
        };
        self.needs_sync |= std::mem::replace(&mut self.users, users) != users;
        let counts = (backlog.is_attached || users.1) && !self.needs_sync && !self.awaits_sync;
        self.stalled_since = counts.then(|| self.stalled_since.unwrap_or(now));
        self.deadline().is_some_and(|at| at <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owing(unconfirmed_bytes: u64, is_absent: bool) -> Backlog {
        Backlog {
            is_drained: is_absent,
            has_closed_requests: false,
            has_absent_users: is_absent,
            unconfirmed_bytes,
            has_unsent_output: !is_absent && unconfirmed_bytes > 1 << 20,
            window: Duration::from_secs(120),
            is_attached: true,
        }
    }

    fn seconds_until_over(code: i32, backlog: impl Fn(u64) -> Backlog) -> Option<u64> {
        seconds_until_over_with_outage(code, backlog, 0..0)
    }

    fn seconds_until_over_with_outage(
        code: i32,
        backlog: impl Fn(u64) -> Backlog,
        outage: std::ops::Range<u64>,
    ) -> Option<u64> {
        let mut grace = Grace::new(code);
        (0..10_000).find(|second| {
            let (backlog, now) = (backlog(*second), Duration::from_secs(*second));
            grace.is_over(backlog, now) || {
                grace.poll_sync();
                (!outage.contains(second)).then(|| grace.handle_synced());
                grace.is_over(backlog, now)
            }
        })
    }

    #[test]
    fn the_time_for_which_the_journal_keeps_output_from_a_user_does_not_count() {
        assert_eq!(seconds_until_over_with_outage(0, |_| owing(9, false), 0..500), Some(500 + 120));
        let returning = |second| owing(9, second < 100);
        assert_eq!(seconds_until_over_with_outage(0, returning, 50..500), Some(500 + 120));
    }

    #[test]
    fn a_user_who_keeps_reading_is_waited_for_and_then_has_its_window() {
        let reading = |second: u64| owing(2_000 - second.min(1_000), false);
        assert_eq!(seconds_until_over(0, reading), Some(1_000 + 120));
        assert_eq!(seconds_until_over(1, reading), Some(30));
    }

    #[test]
    fn a_reader_may_pause_for_as_long_as_a_standard_one() {
        assert_eq!(seconds_until_over(0, |_| owing(3 << 20, false)), Some(600));
    }

    #[test]
    fn a_program_that_has_ended_well_waits_for_its_closed_requests() {
        let closed = |second| {
            let has_closed_requests = second < 5_000;
            Backlog { has_closed_requests, is_drained: !has_closed_requests, ..owing(0, false) }
        };
        assert_eq!(seconds_until_over(0, closed), Some(5_000));
        assert_eq!(seconds_until_over(1, closed), Some(30));
    }

    #[test]
    fn each_absence_has_the_whole_window() {
        let away = |second: u64| owing(9, ![100, 200].contains(&second));
        assert_eq!(seconds_until_over(0, away), Some(201 + 120));
    }

    #[test]
    fn the_time_for_which_an_anchor_is_out_of_reach_does_not_count() {
        let cut = |second| Backlog { is_attached: second >= 500, ..owing(9, false) };
        assert_eq!(seconds_until_over(0, cut), Some(500 + 120));
    }
}
