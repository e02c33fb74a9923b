//! What an embedder can ask about turns. `recorder/turns.rs` defines them.

use driftwood_protocol::turn::{Cause, Turn};

use super::Program;
use crate::Input;

impl Program {
    /// Its last turn, as far as it has run or been replayed.
    pub fn last_turn(&self) -> Option<Turn> {
        self.recorder.lock().state.host.turns.last
    }

    /// Whether no turn is under way. The guest may still be running, as it does for a ping.
    pub fn is_idle(&self) -> bool {
        self.recorder.lock().state.host.turns.under_way().is_none()
    }

    /// What kind of turn `input` would begin, were it the next to be admitted. Nothing, if it would join
    /// one, is a repeat, or is no request or message. It changes nothing.
    ///
    /// Inputs that have been delivered count only after the next [`Self::run`].
    pub fn turn_begun_by(&self, input: &Input) -> Option<Cause> {
        self.recorder.lock().turn_begun_by(input)
    }

    /// The last turn of a live program, if that has begun or been finished since the last call. The
    /// first call gives the one that it was restored with. Like output, it must wait for the journal.
    ///
    /// No slice has more than one turn, so asking after each misses none. A turn that begins and ends
    /// within a slice is given once, finished.
    pub fn take_turn(&mut self) -> Option<Turn> {
        self.recorder.lock().take_turn()
    }
}
