//! Keeps the rest of a guest still while it is asked for its state.
//!
//! A handler may copy its state, and be preempted before it writes the copy. Whatever ran meanwhile would be
//! missing from that. So the guest's clock stands still from the question on, and no timer fires. All that
//! the guest then does before its answer is the handler's own doing, such as flushing a database.

use super::{Mode, Recorder, nanos};

/// A guest that reads its clock this often, or after this long, is taken to be waiting for it to move.
const READINGS_MAX: u32 = 10_000;
const STILL_NS_MAX: u64 = 5_000_000_000;

pub(super) struct Stillness {
    since_ns: u64,
    readings: u32,
}

impl Stillness {
    pub fn ends_with_reading(&mut self, uptime_ns: u64) -> bool {
        self.readings += 1;
        self.readings > READINGS_MAX || uptime_ns.saturating_sub(self.since_ns) > STILL_NS_MAX
    }
}

impl Recorder {
    /// Lasts until the guest needs a timer or its clock to go on, or gets input other than the question.
    pub fn hold_still(&mut self, is_still: bool) {
        if let Mode::Live(live) = &mut self.mode {
            live.stillness =
                is_still.then(|| Stillness { since_ns: nanos(live.world.uptime()), readings: 0 });
        }
    }

    pub(super) fn is_still(&self) -> bool {
        matches!(&self.mode, Mode::Live(live) if live.stillness.is_some())
    }

    /// Whether the state that the guest has given may not know of some output, or of a change to a file.
    pub fn is_answer_stale(&self) -> bool {
        let streams = &self.state.host.net.streams;
        streams.has_spoken_since_answer() || streams.has_acted_since_question() && !self.is_still()
    }
}
