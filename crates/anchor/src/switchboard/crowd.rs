//! The streams that wait for a link's next tick.
//!
//! All that a tick lets go of passes the link, the executor and the log as one burst, and each event waits for
//! the others. So a crowded link ticks twice as often, for half of its programs each time. A program still gets its
//! events once in a period. `journal/ticks-in-halves.md` has the measurements.

use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::timeouts::EXECUTOR_GATHERS;

use super::Slot;

/// Fewer streams than this would not make up for the journal entry that a second tick costs.
const CROWDED_STREAMS: usize = 32;
/// With a shorter period, the answers to one half would run into the other's.
const HALVED_PERIOD_MIN: Duration = EXECUTOR_GATHERS.saturating_mul(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Half(bool);

impl Half {
    /// The id is hashed, since programs are dealt to executors in turn.
    pub fn of(program: ProgramId) -> Self {
        Self(program.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) > u64::MAX / 2)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Crowd {
    streams: Vec<Slot>,
    /// The shortest that any of them allows.
    period: Option<Duration>,
    /// Whether the last tick found a crowd.
    was_crowded: bool,
    /// The half that the last tick was not for.
    staying: Half,
}

impl Crowd {
    /// Returns whether the next tick may now be sooner.
    pub fn join(&mut self, stream: Slot, period: Duration) -> bool {
        self.streams.push(stream);
        let is_sooner = self.period.is_none_or(|shortest| period < shortest);
        if is_sooner {
            self.period = Some(period);
        }
        is_sooner
    }

    /// How often the link must tick, if anything waits for that.
    pub fn period(&self) -> Option<Duration> {
        self.period.map(|it| if self.is_halved() { it / 2 } else { it })
    }

    /// Returns all the streams, and the half of them that is to join again.
    pub fn handle_tick(&mut self) -> (Vec<Slot>, Option<Half>) {
        let is_crowded = self.streams.len() >= CROWDED_STREAMS;
        let is_for_half = self.is_halved() && is_crowded;
        (self.period, self.was_crowded, self.staying) = (None, is_crowded, Half(!self.staying.0));
        (std::mem::take(&mut self.streams), is_for_half.then_some(self.staying))
    }

    fn is_halved(&self) -> bool {
        self.was_crowded && self.period >= Some(HALVED_PERIOD_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period before a tick in ms, and whether half are to stay.
    fn tick(crowd: &mut Crowd, streams: usize, period_ms: u64) -> (u128, bool) {
        (0..streams).for_each(|it| _ = crowd.join(Slot(it), Duration::from_millis(period_ms)));
        (crowd.period().unwrap().as_millis(), crowd.handle_tick().1.is_some())
    }

    #[test]
    fn only_a_crowd_with_a_long_period_is_halved_and_none_stays_that_has_waited_a_whole_period() {
        let mut crowd = Crowd::default();
        let ticks = [(31, 12), (31, 12), (32, 12), (32, 12), (32, 8), (32, 12), (31, 12), (32, 12)];
        assert_eq!(
            ticks.map(|(streams, period_ms)| tick(&mut crowd, streams, period_ms)),
            [
                (12, false),
                (12, false),
                (12, false),
                (6, true),
                (8, false),
                (6, true),
                (6, false),
                (12, false)
            ]
        );
    }
}
