//! Keeps the rest of a guest still while it is asked for its state.
//!
//! A handler may copy its state, and be preempted before it writes the copy. Whatever ran meanwhile would be
//! missing from that. So the guest's clock stands still from the question on, and no timer fires. All that
//! the guest then does before its answer is the handler's own doing, such as flushing a database.

use super::{Mode, Recorder};

impl Recorder {
    /// Lasts until the guest needs a timer to go on, or gets input other than the question.
    pub fn hold_still(&mut self, is_still: bool) {
        if let Mode::Live(live) = &mut self.mode {
            live.is_still = is_still;
        }
    }

    pub(super) fn is_still(&self) -> bool {
        matches!(&self.mode, Mode::Live(live) if live.is_still)
    }

    /// Whether the state that the guest has given may not know of some output, or of a change to a file.
    pub fn is_answer_stale(&self) -> bool {
        let streams = &self.state.host.net.streams;
        streams.has_spoken_since_answer() || streams.has_acted_since_question() && !self.is_still()
    }
}
