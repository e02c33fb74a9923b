//! Whether enough answers stream through this executor at once for gathering their events to save anything.
//!
//! Events gather so that several answers share a journal entry. One that is alone would wait for nothing.

use std::time::Duration;

use driftwood_protocol::link::Pace;
use driftwood_protocol::timeouts::KEEPALIVE;
use driftwood_protocol::{ProgramId, StreamId};
use tokio::time::Instant;

/// Anchors are told with each ping. This is a little less, so that each round of pings takes a new count.
const COUNTED_FOR: Duration = KEEPALIVE.saturating_sub(Duration::from_millis(100));
/// About one for each tick at the default `max_delay`.
const TURNS_PER_SECOND_MIN: u32 = 100;

/// Counts how often answers take turns, which a lone one never does, however fast it is.
#[derive(Default)]
pub struct Concurrency {
    last: Option<(ProgramId, StreamId)>,
    turns: u32,
    since: Option<Instant>,
    is_high: bool,
    always_gathers: bool,
}

impl Concurrency {
    pub fn new(always_gathers: bool) -> Self {
        Self { always_gathers, ..Self::default() }
    }

    /// An event from the middle of an answer has come.
    pub fn handle_event(&mut self, program: ProgramId, stream: StreamId) {
        let is_turn = self.last.replace((program, stream)) != Some((program, stream));
        self.turns = self.turns.saturating_add(is_turn.into());
    }

    pub fn handle_ping(&mut self, now: Instant) {
        let counted_for = now - *self.since.get_or_insert(now);
        if counted_for >= COUNTED_FOR {
            self.is_high =
                Duration::from_secs(self.turns.into()) >= counted_for * TURNS_PER_SECOND_MIN;
            (self.turns, self.since) = (0, Some(now));
        }
    }

    pub fn pace(&self) -> Pace {
        if self.is_high || self.always_gathers { Pace::Gathered } else { Pace::AtOnce }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Boot, Serial};

    use super::*;

    #[test]
    fn events_gather_only_while_several_answers_stream_at_once() {
        let (mut concurrency, mut now) = (Concurrency::default(), Instant::now());
        concurrency.handle_ping(now);
        for (answers, events_each, pace) in [
            (1, 5_000, Pace::AtOnce),
            (3, 40, Pace::Gathered),
            (20, 2, Pace::AtOnce),
            (2, 200, Pace::Gathered),
            (0, 0, Pace::AtOnce),
        ] {
            for answer in (0..events_each).flat_map(|_| 0..answers) {
                let stream = StreamId { anchor: Boot(1), serial: Serial::Egress(answer) };
                concurrency.handle_event(ProgramId(1), stream);
            }
            now += KEEPALIVE;
            for _link in 0..2 {
                concurrency.handle_ping(now);
                assert_eq!(concurrency.pace(), pace, "{answers} at {events_each} a second");
            }
        }
    }
}
