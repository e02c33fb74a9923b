//! Users' requests that the guest has not seen, and that can therefore still be refused.

use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Boot, Frame, Serial, StreamId};

use super::{InvalidArrival, Key, Streams};
use crate::host::net::stream::Place;

impl Streams {
    /// Those in the backlog, oldest first. A parent, or a user who can resume, has been told that its own has arrived.
    pub fn unaccepted(&self) -> impl Iterator<Item = StreamId> {
        self.backlog.iter().filter_map(|key| match self.get(*key).place {
            Place::At(id) if !self.is_confirmed(*key) => Some(id),
            _ => None,
        })
    }

    fn is_confirmed(&self, key: Key) -> bool {
        self.resumables.open.contains_key(&key) || self.parents_calls.is_on(key)
    }

    /// How many requests the guest owes an answer, whether or not it has accepted them.
    pub fn unanswered_count(&self) -> usize {
        self.all.values().filter(|it| it.opening.is_none() && it.is_unanswered()).count()
    }

    pub fn owes_answer(&self, id: StreamId) -> bool {
        self.key_of(id).is_some_and(|key| self.get(key).is_unanswered())
    }

    pub(super) fn turn_away(&mut self, anchor: Boot, serial: u64) -> Result<(), InvalidArrival> {
        let id = StreamId { anchor, serial: Serial::Ingress(serial) };
        let refusal = Frame::Reset(Failure::Unreachable);
        if self.is_new_user(id) {
            self.count_connection(anchor, serial);
            self.final_frames.push_back((id, refusal));
            return Ok(());
        }
        let key = self.key_of(id).ok_or(InvalidArrival)?;
        self.backlog.remove(self.backlog.iter().position(|it| *it == key).ok_or(InvalidArrival)?);
        self.forget(key, refusal);
        Ok(())
    }
}
