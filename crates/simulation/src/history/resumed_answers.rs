//! An answer that can be taken up again has every event once, and no anchor's death excuses its failure.

use driftwood_http::Response;

use super::{Cause, History};
use crate::world::violate;

pub struct ResumableAnswer {
    pub body: String,
    /// Whether the model has failed to go on with it.
    pub is_forgotten: bool,
}

impl History {
    pub fn handle_resumable_answer(&mut self, body: String) {
        self.resumable_answers.push(ResumableAnswer { body, is_forgotten: false });
    }

    /// Why the model itself may have ended an answer after `got`.
    pub(super) fn explain_unresumed(&self, got: &[u8]) -> Option<Cause> {
        if !got.ends_with(b"\n\n") {
            violate("wrong answer: a guest was shown part of an event".to_owned());
        }
        let answer =
            self.resumable_answers.iter().find(|it| it.body.as_bytes().starts_with(got))?;
        // No event of this dialect says that it is the last, so an empty rest is no proof of the end.
        (answer.is_forgotten || answer.body.len() == got.len()).then_some(Cause::ServerHungUp)
    }
}

/// The events that a guest has read, if its answer came in chunks, as only resumable ones do here.
pub fn events_of(answer: &[u8]) -> Option<Vec<u8>> {
    let (head, length) = Response::parse(answer).ok()??;
    let mut body = head.body(false).ok().filter(|_| head.headers.contains("transfer-encoding"))?;
    let mut events = Vec::new();
    body.decode(&answer[length..], usize::MAX, |it| events.extend_from_slice(it)).ok()?;
    Some(events)
}
