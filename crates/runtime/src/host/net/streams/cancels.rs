//! Keeps the cancellation of a model's answer until some anchor has taken it.
//!
//! No connection waits for its answer, so nothing else would notice that its anchor has gone.

use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::stream::{Failure, Opening};
use driftwood_protocol::{Frame, Offset};

use super::{InvalidArrival, Key, Streams};
use crate::Input;

impl Streams {
    /// The cancellations that `input` would end before their anchor has taken them.
    pub fn cancels_lost_by(&self, input: &Input) -> Vec<Key> {
        let mut lost = match input {
            Input::Frame(id, Frame::Reset(Failure::AnchorLost)) => {
                Vec::from_iter(self.placed.get(id).copied())
            }
            Input::AnchorLost(anchor) | Input::AnchorOverdue(anchor) => {
                self.placed_at(*anchor).map(|(_, key)| key).collect()
            }
            _ => Vec::new(),
        };
        lost.retain(|key| self.next_cancel(*key).is_some());
        lost
    }

    pub(super) fn resend_cancel(&mut self, key: Key) -> Result<(), InvalidArrival> {
        let opening = self.next_cancel(key).ok_or(InvalidArrival)?;
        let (request, avoid) = (self.get(key).sender.kept().to_vec(), self.get(key).anchor());
        self.forget(key, Frame::Reset(Failure::Aborted));
        let stream = self.send_request(opening, &request, avoid);
        self.close(stream);
        Ok(())
    }

    /// How to open the stream again, if it is a cancellation of which nothing has been acknowledged.
    fn next_cancel(&self, key: Key) -> Option<Opening> {
        let stream = self.all.get(&key).filter(|it| it.sender.acknowledged() == Offset(0))?;
        let mut opening = stream.opening.as_deref()?.clone();
        let Opening::Effect { attempt, follow_up: Some(FollowUp::Cancel { .. }), .. } =
            &mut opening
        else {
            return None;
        };
        *attempt = attempt.checked_add(1)?;
        Some(opening)
    }
}
