//! Notices a guest that has computed for long while a user waits. It may yet finish, so only an operator is told.

use std::time::Duration;

use driftwood_protocol::turn::{Cause, Turn, TurnNumber};
use driftwood_protocol::{Frame, Serial, StreamId};
use driftwood_worker::Activity;

const HUNG_AFTER: Duration = Duration::from_secs(60);

/// The guest's work since it last waited or finished a turn.
#[derive(Default)]
pub struct Computation {
    began_at: Option<Duration>,
    /// The last turn that it has finished.
    finished: Option<TurnNumber>,
    /// Whether a user has sent anything meanwhile. One who has given up still counts, as the next would fare no better.
    has_input: bool,
    is_hung: bool,
}

impl Computation {
    pub fn handle_frame(&mut self, stream: StreamId, frame: &Frame) {
        self.has_input |= matches!(stream.serial, Serial::Ingress(_))
            && matches!(frame, Frame::Open(_) | Frame::Data { .. });
    }

    pub fn handle_status(&mut self, now: Duration, activity: Activity, last_turn: Option<Turn>) {
        let finished =
            last_turn.map(|it| TurnNumber(it.number.0.saturating_sub(it.is_under_way().into())));
        let computes = matches!(activity, Activity::Busy | Activity::AwaitingSync);
        if !computes || finished != self.finished {
            *self = Self { finished, ..Self::default() };
        }
        let is_users = |it: Turn| {
            it.is_under_way() && matches!(it.cause, Cause::Request | Cause::Message | Cause::Parent)
        };
        if computes {
            let began_at = *self.began_at.get_or_insert(now);
            let is_awaited = self.has_input || last_turn.is_some_and(is_users);
            self.is_hung = is_awaited && now >= began_at + HUNG_AFTER;
        }
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Boot;
    use driftwood_protocol::stream::Opening;

    use super::*;

    fn is_hung_at(it: &mut Computation, secs: u64, number: u64, cause: Cause) -> bool {
        let turn = Turn { number: TurnNumber(number), cause, at_ms: 0, calls: 0, took_ms: None };
        it.handle_status(Duration::from_secs(secs), Activity::Busy, Some(turn));
        it.is_hung()
    }

    #[test]
    fn a_guest_is_hung_after_a_minute_without_a_wait_or_a_finished_turn_and_only_if_a_user_waits() {
        let it = &mut Computation::default();
        assert!(!is_hung_at(it, 0, 1, Cause::Message) && !is_hung_at(it, 59, 1, Cause::Message));
        assert!(is_hung_at(it, 60, 1, Cause::Message));
        assert!(!is_hung_at(it, 61, 2, Cause::Message));
        it.handle_status(Duration::from_secs(100), Activity::default(), None);
        assert!(!is_hung_at(it, 130, 2, Cause::Message));

        assert!(!is_hung_at(it, 200, 3, Cause::Timer) && !is_hung_at(it, 900, 3, Cause::Timer));
        let user = StreamId { anchor: Boot(1), serial: Serial::Ingress(1) };
        it.handle_frame(user, &Frame::Open(Opening::Ingress.into()));
        assert!(is_hung_at(it, 901, 3, Cause::Timer));
    }
}
