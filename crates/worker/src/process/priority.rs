//! How much of the cores a worker gets when they are short.
//!
//! The kernel shares them evenly. Among a hundred guests that each relay a token, one that must collect
//! its garbage first would take half a second over 25 ms of work, while its user waited. Letting it go
//! first costs the others little: they find more tokens when their turn comes, and relay them together.
//!
//! So a guest is favoured while it is being restored, and while it computes for longer than a time
//! slice. The latter is rationed, and needs the right to raise a priority again (`RLIMIT_NICE`).
//!
//! Where other services share the cores, the kernel splits the executor's share among its threads by weight,
//! whichever cores they are on. A guest then gets an 87th of what the I/O thread does, and waits seconds for
//! a turn. So one that has waited that long is *starved* for a while, and all its threads weigh more.
//!
//! Even shares would also give an app as much of the cores as it has busy guests. So while one has more than its
//! share, the guests of the others weigh as much as starved ones, and its own never do.

use std::time::Duration;

use crate::Precedence;

/// No higher than the executor, which carries every guest's events.
pub const FAVOURED_NICENESS: i32 = 0;
/// A ninth of that weight.
pub const USUAL_NICENESS: i32 = 10;
/// No lower: a job holds locks that its own guest may wait for, such as that of the memory map.
pub const JOB_NICENESS: i32 = USUAL_NICENESS;
/// For a starved guest that never blocks, or whose captures are slow. Dozens of those must not crowd out the executor, or their own captures.
const STARVED_GREEDY_NICENESS: i32 = 5;
/// For a favoured guest of an app that yields to others.
const YIELDING_FAVOURED_NICENESS: i32 = 5;
/// Three times a guest's weight, for work on drafts that has fallen behind.
pub const CATCHING_UP_NICENESS: i32 = 5;

/// A guest may be favoured for this long at a stretch, and for one part in this many of its time.
const FAVOUR_MAX: Duration = Duration::from_millis(300);
const TIME_PER_FAVOUR: u32 = 10;

/// After a capture that took this long, the next gets more of the cores than its guest, and during one that
/// takes four times as long the guest is not favoured. Otherwise it
/// would outrun its drafts on a starved machine, and a failover would have all that to replay.
const SLOW_CAPTURE: Duration = Duration::from_secs(1);

/// A guest that computes, and has had input within this time, is catching up with it.
const FED_FOR: Duration = Duration::from_millis(250);

const STARVED_FOR: Duration = Duration::from_secs(60);

/// Times are the machine's uptime.
#[derive(Default)]
pub struct Priority {
    /// When the capture that is under way began, and how long the last one took.
    capture: (Option<Duration>, Duration),
    state: State,
    /// When all the favour that it has had will have been earned.
    paid_off_at: Duration,
    starved_until: Duration,
    fed_until: Duration,
    precedence: Precedence,
    /// What the guest's thread was last given, if it has been given any.
    niceness: Option<i32>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Restoring,
    Usual,
    /// It has been charged up to this time.
    Favoured(Duration),
    /// It gets no more favour before it has blocked.
    Spent,
}

impl Priority {
    /// For a worker that begins to restore its guest.
    pub fn new(now: Duration) -> Self {
        Self { paid_off_at: now, ..Self::default() }
    }

    /// The guest has gone live, or is taking too long to get there. It has input to catch up on.
    pub fn handle_restored(&mut self, now: Duration) {
        if let State::Restoring = self.state {
            // Nothing else says how long its first capture will take.
            self.capture.1 = now.saturating_sub(self.paid_off_at);
            (self.state, self.paid_off_at) = (State::Favoured(now), now);
        }
    }

    /// One of a capture's jobs begins. Returns its niceness.
    pub fn handle_capturing(&mut self, now: Duration) -> i32 {
        self.capture.0.get_or_insert(now);
        let is_behind = self.capture.1 >= SLOW_CAPTURE;
        self.job_niceness(now).min(if is_behind { CATCHING_UP_NICENESS } else { JOB_NICENESS })
    }

    /// That of any other job.
    pub fn job_niceness(&self, now: Duration) -> i32 {
        if self.weighs_more(now) { FAVOURED_NICENESS } else { JOB_NICENESS }
    }

    fn weighs_more(&self, now: Duration) -> bool {
        match self.precedence {
            Precedence::Even => now < self.starved_until,
            Precedence::Preferred => true,
            Precedence::Yielding => false,
        }
    }

    pub fn set_precedence(&mut self, precedence: Precedence) {
        self.precedence = precedence;
    }

    pub fn handle_input(&mut self, now: Duration) {
        self.fed_until = now + FED_FOR;
    }

    /// The guest's thread has had to wait long for a core.
    pub fn handle_long_wait(&mut self, now: Duration) {
        // A slice that could not be ended may have lowered the thread meanwhile.
        (self.starved_until, self.niceness) = (now + STARVED_FOR, None);
    }

    pub fn handle_captured(&mut self, now: Duration) {
        self.capture.1 = self.capture.0.take().map_or(Duration::ZERO, |since| now - since);
    }

    /// The niceness to change to after a time slice, if any.
    pub fn poll_niceness(&mut self, now: Duration, is_computing: bool) -> Option<i32> {
        if let State::Favoured(since) = self.state {
            self.paid_off_at = self.paid_off_at.max(since) + (now - since) * TIME_PER_FAVOUR;
        }
        let is_ahead = self.capture.0.is_some_and(|since| now >= since + 4 * SLOW_CAPTURE);
        let has_credit = self.paid_off_at < now + FAVOUR_MAX * TIME_PER_FAVOUR && !is_ahead;
        self.state = match self.state {
            State::Restoring => State::Restoring,
            _ if !is_computing => State::Usual,
            State::Usual | State::Favoured(_) if has_credit => State::Favoured(now),
            _ => State::Spent,
        };
        let is_catching_up = self.precedence == Precedence::Preferred && now < self.fed_until;
        let niceness = match (self.state, self.weighs_more(now)) {
            (State::Restoring, _) => return None,
            // With less weight than it had when it fell behind, it would only fall further.
            _ if is_catching_up && !is_ahead => FAVOURED_NICENESS,
            (State::Favoured(_), _) if self.precedence == Precedence::Yielding => {
                YIELDING_FAVOURED_NICENESS
            }
            (State::Favoured(_), _) => FAVOURED_NICENESS,
            (State::Usual, true) if !is_ahead && self.capture.1 < SLOW_CAPTURE => FAVOURED_NICENESS,
            (_, true) => STARVED_GREEDY_NICENESS,
            (_, false) => USUAL_NICENESS,
        };
        (self.niceness.replace(niceness) != Some(niceness)).then_some(niceness)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of 100,000 milliseconds a guest is favoured, if it computes for `busy` in every `period`.
    fn favoured_ms(busy: u64, period: u64) -> usize {
        let (mut priority, mut niceness) = (Priority::default(), FAVOURED_NICENESS);
        priority.handle_restored(Duration::ZERO);
        let is_favoured = |ms: &u64| {
            let change = priority.poll_niceness(Duration::from_millis(*ms), ms % period < busy);
            niceness = change.unwrap_or(niceness);
            niceness == FAVOURED_NICENESS
        };
        (0..100_000).filter(is_favoured).count()
    }

    #[test]
    fn a_guest_gets_no_more_of_the_cores_than_its_capture_once_that_is_slow() {
        let (mut priority, at) = (Priority::default(), Duration::from_secs);
        priority.handle_restored(at(0));
        priority.poll_niceness(at(0), false);
        assert_eq!(priority.handle_capturing(at(1)), JOB_NICENESS);
        assert_eq!(priority.poll_niceness(at(9), true), None);
        priority.handle_captured(at(9));
        assert_eq!(priority.handle_capturing(at(10)), CATCHING_UP_NICENESS);
        priority.handle_captured(at(10));
        assert_eq!(priority.handle_capturing(at(11)), JOB_NICENESS);
    }

    #[test]
    fn after_a_slow_restore_that_holds_for_the_first_capture_too() {
        let at = Duration::from_millis;
        for (took_ms, niceness) in [(100, JOB_NICENESS), (5_000, CATCHING_UP_NICENESS)] {
            let mut priority = Priority::new(at(60_000));
            priority.handle_restored(at(60_000 + took_ms));
            assert_eq!(priority.handle_capturing(at(70_000)), niceness);
        }
    }

    #[test]
    fn a_guest_that_has_waited_long_for_a_core_weighs_more_for_a_while_and_its_jobs_no_less() {
        let (mut priority, at) = (Priority::default(), Duration::from_secs);
        priority.handle_restored(at(0));
        assert!(priority.poll_niceness(at(0), false) >= Some(priority.job_niceness(at(0))));
        priority.handle_long_wait(at(1));
        assert_eq!(priority.poll_niceness(at(1), false), Some(FAVOURED_NICENESS));
        assert_eq!(priority.handle_capturing(at(2)), FAVOURED_NICENESS);
        priority.handle_captured(at(2));
        assert_eq!(priority.poll_niceness(at(3), true), None);
        assert_eq!(priority.poll_niceness(at(4), true), Some(STARVED_GREEDY_NICENESS));
        assert_eq!(priority.poll_niceness(at(61), false), Some(USUAL_NICENESS));
    }

    #[test]
    fn a_preferred_guest_outweighs_one_that_yields_even_if_that_is_starved_or_computes() {
        let niceness = |precedence, is_computing| {
            let mut priority = Priority::default();
            priority.handle_restored(Duration::ZERO);
            priority.set_precedence(precedence);
            if precedence == Precedence::Yielding {
                priority.handle_long_wait(Duration::ZERO);
            }
            priority.poll_niceness(Duration::ZERO, is_computing)
        };
        for is_computing in [false, true] {
            assert!(
                niceness(Precedence::Preferred, false)
                    < niceness(Precedence::Yielding, is_computing)
            );
        }
    }

    #[test]
    fn a_preferred_guest_keeps_its_weight_while_it_is_behind_with_its_input() {
        let (mut priority, mut niceness) = (Priority::default(), None);
        priority.handle_restored(Duration::ZERO);
        priority.set_precedence(Precedence::Preferred);
        for (ms, is_fed) in (0..6_000).map(|ms| (ms, ms < 5_000)) {
            let now = Duration::from_millis(ms);
            is_fed.then(|| priority.handle_input(now));
            niceness = priority.poll_niceness(now, true).or(niceness);
            assert!(!is_fed || niceness == Some(FAVOURED_NICENESS), "at {ms} ms");
        }
        assert_eq!(niceness, Some(STARVED_GREEDY_NICENESS));
    }

    #[test]
    fn an_occasional_computation_is_favoured_throughout_and_a_greedy_guest_seldom() {
        assert_eq!(favoured_ms(100, 2_000), 5_000);
        assert_eq!(favoured_ms(1, 1), 334);
        assert!((10_000..10_400).contains(&favoured_ms(99, 100)));
    }
}
