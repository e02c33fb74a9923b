//! An answer that has begun, on its way to the program.

use driftwood_protocol::stream::Ending;
use serde::{Deserialize, Serialize};

use super::answer::Answer;
use super::resuming::{Break, End, Events, Inflater, Wait};
use super::upload::Upload;
use crate::switchboard::Stream;

#[derive(Clone, Serialize, Deserialize)]
pub struct Reply {
    pub upload: Upload,
    pub answer: Answer,
    /// `Some` if the server accepted the request before it had all of it. The bytes that complete the
    /// answer then wait here until it has, so that a guest never takes a cut upload for a whole one.
    pub held: Option<Vec<u8>>,
    /// `Some` if the answer can be taken up again.
    pub events: Option<Box<Events>>,
    pub inflater: Option<Inflater>,
}

impl Reply {
    /// Whether [`Self::pass_on`] has more to give before anything more is read.
    pub fn is_behind(&self) -> bool {
        self.inflater.as_ref().is_some_and(Inflater::is_behind)
    }

    pub fn is_complete(&self) -> bool {
        self.answer.is_complete() && !self.is_behind()
            || self.events.as_ref().is_some_and(|it| it.is_over())
    }

    pub fn wait(&self) -> Option<Wait> {
        self.events.as_ref()?.wait()
    }

    /// Hands the program all pieces that are withheld, of an answer that is not complete.
    pub fn release(&mut self, stream: &mut Stream) {
        self.write_with(Events::release, stream);
    }

    /// Hands the program what is left of a stream that was cut. Returns whether the answer is whole.
    pub fn handle_cut(&mut self, stream: &mut Stream) -> bool {
        let may_end = self.held.is_none();
        self.write_with(if may_end { Events::handle_cut } else { Events::release }, stream);
        let is_whole = may_end && self.events.as_ref().is_some_and(|it| it.is_over());
        if is_whole {
            stream.end(Ending::Clean);
        }
        is_whole
    }

    fn write_with(&mut self, take: fn(&mut Events, &mut Vec<u8>), stream: &mut Stream) {
        let Some(events) = &mut self.events else { return };
        let mut pieces = self.held.as_mut().map(std::mem::take).unwrap_or_default();
        take(events, &mut pieces);
        if !pieces.is_empty() {
            stream.write(&pieces);
        }
        stream.set_unwritten_bytes(events.held_bytes());
    }

    /// Hands the program `head` and the next bytes of the body, or `None` once the server has closed.
    pub fn pass_on(
        &mut self,
        head: &[u8],
        bytes: Option<&[u8]>,
        stream: &mut Stream,
    ) -> Result<(), Break> {
        let has_room = self.events.as_ref().is_none_or(|it| stream.may_hold(it.held_bytes()));
        let mut send = |bytes: &[u8]| match &mut self.held {
            _ if bytes.is_empty() => {}
            Some(held) => held.extend_from_slice(bytes),
            None => stream.write(bytes),
        };
        let mut compressed = Vec::new();
        let mut emit = |bytes: &[u8]| match &mut self.events {
            Some(_) if self.inflater.is_some() => compressed.extend_from_slice(bytes),
            Some(events) => events.push(bytes),
            None => send(bytes),
        };
        emit(head);
        match bytes {
            Some(bytes) => self.answer.push(bytes, emit).map_err(|_| Break::Cut)?,
            None if self.upload.has_failed() => return Err(Break::Cut),
            None => self.answer.handle_close(emit).map_err(|_| Break::Cut)?,
        }
        let mut has_ended = self.answer.is_complete();
        if let Some((events, inflater)) = self.events.as_mut().zip(self.inflater.as_mut()) {
            events.push(&inflater.push(&compressed).map_err(|_| Break::Cut)?);
            has_ended &= !inflater.is_behind();
        }
        if let Some(events) = &mut self.events {
            let is_cut = has_ended && self.inflater.as_ref().is_some_and(|it| !it.is_whole());
            let end = if bytes.is_some() { End::Framed } else { End::Closed };
            let mut pieces = Vec::new();
            let polled = events.poll((has_ended && !is_cut).then_some(end), has_room, &mut pieces);
            send(&pieces);
            stream.set_unwritten_bytes(events.held_bytes());
            polled?;
            if events.is_over() {
                has_ended = true;
            } else if is_cut {
                return Err(Break::Cut);
            }
        }
        match (&mut self.held, has_ended) {
            (Some(held), false) => stream.write(&std::mem::take(held)),
            (None, true) => stream.end(Ending::Clean),
            (Some(_), true) | (None, false) => {}
        }
        Ok(())
    }
}
