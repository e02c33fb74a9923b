//! What an embedder can ask about turns. `recorder/turns.rs` defines them.

use driftwood_protocol::StreamId;
use driftwood_protocol::trace::Transcript;
use driftwood_protocol::turn::{Cause, Turn};

use super::Program;
use crate::Input;
use crate::recorder::Ringing;

impl Program {
    /// Its last turn, as far as it has run or been replayed.
    pub fn last_turn(&self) -> Option<Turn> {
        self.recorder.lock().state.host.turns.last
    }

    /// Whether no turn is under way. The guest may still be running, as it does for a ping.
    pub fn is_idle(&self) -> bool {
        self.recorder.lock().state.host.turns.under_way().is_none()
    }

    /// How many of its chunks have followed the last time that it waited outside a turn.
    pub fn chunks_since_rest(&self) -> u64 {
        self.recorder.lock().state.host.turns.chunks_since_rest
    }

    /// What kind of turn `input` would begin, were it the next to be admitted. Nothing, if it would join
    /// one, is a repeat, or is no request or message. It changes nothing.
    ///
    /// Inputs that have been delivered count only after the next [`Self::run`].
    pub fn turn_begun_by(&self, input: &Input) -> Option<Cause> {
        self.recorder.lock().turn_begun_by(input)
    }

    /// Answers the guest's ping on a stream whose input waits, so that its keep-alive does not close that with
    /// the input unread. Returns whether the next [`Self::run`] has a new pong to admit.
    pub fn answer_ping(&mut self, stream: StreamId) -> bool {
        let (recorder, input) = (&mut *self.recorder.lock(), Input::Unheard(stream));
        let is_due = recorder.state.host.net.streams.due_pong(stream).is_some()
            && !recorder.inbox.contains(&input);
        recorder.inbox.extend(is_due.then_some(input));
        is_due
    }

    /// From now on an alarm that would begin a turn waits for [`Self::allow_alarm`].
    pub fn bar_alarms(&mut self) {
        self.recorder.lock().ringing = Ringing::Barred;
    }

    /// Whether one did in the last slice.
    pub fn has_waiting_alarm(&self) -> bool {
        self.recorder.lock().ringing == Ringing::Waiting
    }

    /// Lets it fire in the next.
    pub fn allow_alarm(&mut self) {
        let ringing = &mut self.recorder.lock().ringing;
        if *ringing == Ringing::Waiting {
            *ringing = Ringing::Allowed;
        }
    }

    /// A count that changes whenever bytes pass on one of its raw connections.
    pub fn raw_traffic(&self) -> u64 {
        self.recorder.lock().state.host.net.streams.raw_traffic()
    }

    /// The last turn of a live program, if that has begun or been finished since the last call. The
    /// first call gives the one that it was restored with. Like output, it must wait for the journal.
    ///
    /// No slice has more than one turn, so asking after each misses none. A turn that begins and ends
    /// within a slice is given once, finished.
    pub fn take_turn(&mut self) -> Option<Turn> {
        self.recorder.lock().take_turn()
    }

    /// Writes down all that the replay receives, sends and prints from here on.
    pub fn begin_transcript(&mut self) {
        let host = &mut self.recorder.lock().state.host;
        host.console.tap();
        host.net.streams.begin_tap();
    }

    /// What that has been.
    pub fn end_transcript(&mut self) -> Transcript {
        self.recorder.lock().state.host.net.streams.end_tap()
    }
}
