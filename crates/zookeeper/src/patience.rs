//! How long a server may be silent before others are tried, by how slowly it has been answering.

use std::time::Duration;

use tokio::time::Instant;

/// A silence counts for this long, unless a longer one follows.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Slowness makes the head start this many times longer at most. A server may freeze just after it.
const STRETCH_MAX: u32 = 4;

#[derive(Debug)]
pub(crate) struct Patience {
    shortest: Duration,
    answered_at: Option<Instant>,
    /// The longest recent silence, and when it ended.
    slowest: Option<(Duration, Instant)>,
}

impl Patience {
    pub fn new(shortest: Duration) -> Self {
        Self { shortest, answered_at: None, slowest: None }
    }

    pub fn handle_answer(&mut self, asked_at: Instant, now: Instant) {
        self.handle_silence(now - self.answered_at.map_or(asked_at, |at| at.max(asked_at)), now);
        self.answered_at = Some(now);
    }

    /// One that no answer has ended counts too, so that each try of other servers puts off the next.
    pub fn handle_silence(&mut self, silence: Duration, now: Instant) {
        if silence >= self.slowest(now) {
            self.slowest = Some((silence, now));
        }
    }

    pub fn has_answered_since(&self, then: Instant) -> bool {
        self.answered_at > Some(then)
    }

    /// For a request that has had so many `failures`.
    pub fn head_start(&self, now: Instant, failures: u32) -> Duration {
        let learnt = (2 * self.slowest(now)).min(STRETCH_MAX * self.shortest);
        learnt.max(self.shortest * 8_u32.pow(failures.min(2)))
    }

    fn slowest(&self, now: Instant) -> Duration {
        let recent = self.slowest.filter(|(_, at)| now - *at < REMEMBERED_FOR);
        recent.map_or(Duration::ZERO, |(silence, _)| silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_answers_slowly_gets_longer_within_a_bound_and_only_for_a_while() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut patience = Patience::new(ms(200));
        let mut answer = |asked_ms, answered_ms| {
            patience.handle_answer(start + ms(asked_ms), start + ms(answered_ms));
            patience.head_start(start + ms(answered_ms), 0).as_millis()
        };
        assert_eq!([answer(0, 10), answer(100, 350), answer(400, 410)], [200, 500, 500]);
        assert_eq!(answer(0, 500), 500, "it was not silent while it answered others");
        assert_eq!([answer(1_000, 4_000), answer(14_000, 14_010)], [800, 200]);
    }
}
