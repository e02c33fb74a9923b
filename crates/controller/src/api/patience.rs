//! For how long a client goes on repeating a call.

use std::time::Duration;

use tokio::time::Instant;

use crate::cluster::COMMAND_TIMEOUT;
use crate::view::Refusal;
use crate::view::RefusalKind::{Pending, Unavailable};

/// How long to retry when no controller listens, when none leads, and when a command is pending.
const ABSENT_FOR_MAX: Duration = Duration::from_secs(3);
const UNAVAILABLE_FOR_MAX: Duration = Duration::from_secs(30);
pub const PENDING_FOR_MAX: Duration = Duration::from_secs(300);
/// Longer than a controller waits for an election. So a call that lasted this long had a leader.
const HELD_FOR_MIN: Duration = Duration::from_secs(10);
/// A leader keeps a try waiting for an executor, and then for its goal. Any more time went into work, such as compiling.
const TRY_WAITS_MAX: Duration = COMMAND_TIMEOUT.saturating_mul(2);

pub struct Patience {
    pending_until: Instant,
    failing_since: Option<Instant>,
}

/// One that has failed.
#[derive(Clone, Copy)]
pub struct Try<'a> {
    pub refusal: &'a Refusal,
    pub sent_at: Instant,
    pub was_cut_off: bool,
    /// It, or an earlier one.
    pub may_have_arrived: bool,
}

impl Patience {
    pub fn new(pending_for_max: Duration, now: Instant) -> Self {
        Self { pending_until: now + pending_for_max, failing_since: None }
    }

    pub fn allows_another(&mut self, last: Try<'_>, now: Instant) -> bool {
        let took = now - last.sent_at;
        self.pending_until += took.saturating_sub(TRY_WAITS_MAX);
        let is_in_time = now < self.pending_until;
        // The time for which a leader worked on the call was no outage.
        if (last.was_cut_off || last.refusal.is_leader_lost()) && took > HELD_FOR_MIN && is_in_time
        {
            self.failing_since = None;
        }
        match last.refusal.kind {
            Pending => {
                self.failing_since = None;
                is_in_time
            }
            Unavailable => {
                let limit =
                    if last.may_have_arrived { UNAVAILABLE_FOR_MAX } else { ABSENT_FOR_MAX };
                now < *self.failing_since.get_or_insert(now) + limit
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many more tries are made, if each ends as pending after so many seconds.
    fn repeats(seconds: impl Iterator<Item = u64>) -> usize {
        let (refusal, mut now) = (&Pending.because("executors load it"), Instant::now());
        let mut patience = Patience::new(PENDING_FOR_MAX, now);
        let allowed = seconds.take_while(|seconds| {
            let last = Try { refusal, sent_at: now, was_cut_off: false, may_have_arrived: true };
            now += Duration::from_secs(*seconds);
            patience.allows_another(last, now)
        });
        allowed.count()
    }

    #[test]
    fn a_long_compilation_leaves_executors_time_to_load_the_module() {
        assert_eq!(repeats([900].into_iter().chain([20; 99])), 13);
    }

    #[test]
    fn a_command_that_stays_pending_is_given_up_however_long_its_tries_take() {
        assert_eq!([20, 900].map(|it| repeats([it; 99].into_iter())), [14, 7]);
    }
}
