//! A program that has exited stays until its last output is safe with its anchors, and users who can resume have confirmed it.

use std::time::Duration;

use driftwood_protocol::control::Outcome;
use driftwood_worker::Activity;

/// How long it waits for anchors to acknowledge that, counted in rounds.
const ROUNDS: u32 = 30;
const ROUND: Duration = Duration::from_secs(1);
/// How long a connected user may read nothing of output that only the program has. An anchor gives any other peer as long.
const READER_PAUSE_MAX: Duration = Duration::from_secs(600);

pub struct Linger {
    code: i32,
    /// `None` while the round waits for a sync. Nothing can leave while the journal is down, so that
    /// time is not counted.
    round_ends: Option<Duration>,
    rounds_left: u32,
    window: Duration,
    /// What users who can resume had yet to confirm in the last round, and whether any was absent.
    users: (u64, bool),
    /// For how long that has not changed.
    stalled_for: Duration,
}

impl Linger {
    pub fn new(code: i32, window: Duration, now: Duration) -> Self {
        let (users, stalled_for) = Default::default();
        Self {
            code,
            round_ends: Some(now + ROUND),
            rounds_left: ROUNDS,
            window,
            users,
            stalled_for,
        }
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
        let Activity::Exited { is_attached, has_absent_users, unconfirmed_bytes, .. } = activity
        else {
            return;
        };
        let users = (unconfirmed_bytes, has_absent_users);
        if std::mem::replace(&mut self.users, users) != users {
            self.stalled_for = Duration::ZERO;
        }
        if !self.awaits_users(activity) {
            self.rounds_left = self.rounds_left.saturating_sub(is_attached.into());
        } else if is_attached || has_absent_users {
            self.stalled_for += ROUND;
        }
    }

    /// Whether it has waited long enough.
    pub fn is_over(&self, activity: Activity) -> bool {
        let Activity::Exited { is_drained, .. } = activity else { return false };
        !self.awaits_users(activity) && (is_drained || self.rounds_left == 0)
    }

    /// A connection lasts while it makes progress, and for its window after. Nobody hears of a failure until the
    /// wait is over, so a program that has failed waits for no user.
    fn awaits_users(&self, activity: Activity) -> bool {
        let Activity::Exited { has_absent_users, unconfirmed_bytes, has_unsent_output, .. } =
            activity
        else {
            return false;
        };
        let limit = if has_unsent_output { self.window.max(READER_PAUSE_MAX) } else { self.window };
        let has_changed = self.users != (unconfirmed_bytes, has_absent_users);
        let stalled_for = if has_changed { Duration::ZERO } else { self.stalled_for };
        self.code == 0 && (has_absent_users || unconfirmed_bytes > 0) && stalled_for < limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(120);

    fn owing(unconfirmed_bytes: u64, is_absent: bool) -> Activity {
        Activity::Exited {
            code: 0,
            is_drained: is_absent,
            has_absent_users: is_absent,
            unconfirmed_bytes,
            has_unsent_output: !is_absent && unconfirmed_bytes > 1 << 20,
            is_attached: true,
        }
    }

    fn rounds_until_over(code: i32, activity: impl Fn(u64) -> Activity) -> Option<u64> {
        let mut linger = Linger::new(code, WINDOW, Duration::ZERO);
        (1..10_000).find(|round| {
            linger.handle_synced(Duration::ZERO, activity(*round));
            linger.is_over(activity(*round))
        })
    }

    #[test]
    fn a_user_who_keeps_reading_is_waited_for_and_then_has_its_window() {
        let reading = |round: u64| owing(2_000 - round.min(1_000), false);
        assert_eq!(rounds_until_over(0, reading), Some(999 + 120 + 30));
        assert_eq!(rounds_until_over(1, reading), Some(30));
    }

    #[test]
    fn a_reader_may_pause_for_as_long_as_a_standard_one() {
        assert_eq!(rounds_until_over(0, |_| owing(3 << 20, false)), Some(600 + 30));
    }

    #[test]
    fn each_absence_has_the_whole_window() {
        let away = |round: u64| owing(9, ![100, 200].contains(&round));
        assert_eq!(rounds_until_over(0, away), Some(200 + 120));
    }
}
