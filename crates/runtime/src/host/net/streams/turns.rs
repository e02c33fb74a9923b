//! What the streams say of turns: which arrivals begin one, and what keeps one from being finished.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_http::websocket::Messages;
use driftwood_protocol::StreamId;
use driftwood_protocol::stream::{Opening, Receiver, ReceiverState};
use driftwood_protocol::turn::Cause;

use super::{Arrival, InvalidArrival, Key, Streams};
use crate::format::{Convert, Malformed, require, stored};
use crate::host::net::dialogue::Dialogue;
use crate::host::net::reply::Reply;
use crate::host::net::stream::{Place, Stream};

impl Streams {
    /// What kind of input `arrival` brings, if it is one that begins a turn. A user who only takes a
    /// connection up again brings none, and nor does another attempt at a parent's call.
    pub fn cause_of(&self, arrival: Arrival<'_>) -> Option<Cause> {
        match arrival {
            Arrival::Connection { .. } => Some(Cause::Request),
            Arrival::Resumable { claim, .. } if self.resumables.is_first(claim) => {
                Some(Cause::Request)
            }
            Arrival::FromParent { key, attempt, .. } if self.parents_calls.is_new(key, attempt) => {
                Some(Cause::Parent)
            }
            Arrival::OvertakenCall { .. } => Some(Cause::Parent),
            Arrival::Alarm(_) => Some(Cause::Alarm),
            Arrival::Data(key, bytes) => {
                let new = &bytes[self.resumables.repeated(key, bytes.len())..];
                messages_in(self.all.get(&key)?.messages()?, new).next().map(|_| Cause::Message)
            }
            _ => None,
        }
    }

    pub fn writes_to_users(&self) -> u64 {
        self.writes_to_users
    }

    pub fn has_open_effect(&self) -> bool {
        self.all.values().any(Stream::is_open_effect)
    }

    /// Whether an effect is open, or a request unanswered.
    pub fn has_open_work(&self) -> bool {
        // Effects are nearly always the newest streams.
        self.all.values().rev().any(|it| it.is_open_effect() || it.is_unanswered())
    }

    pub fn raw_traffic(&self) -> u64 {
        let raw = self.all.values().filter(|it| it.is_raw());
        raw.map(|it| it.receiver.progress().offset.0)
            .fold(self.raw_bytes_written, u64::wrapping_add)
    }

    /// The answer to the guest's last ping on this stream, if it waits for that and could read it at once.
    pub fn due_pong(&self, id: StreamId) -> Option<(Key, Vec<u8>)> {
        let key = self.key_of(id).filter(|key| self.get(*key).awaits_frame())?;
        Some((key, self.pings.get(&key)?.pong()?))
    }

    /// It is no part of the stream, and has no offset.
    pub(super) fn insert_pong(&mut self, key: Key, pong: &[u8]) -> Result<(), InvalidArrival> {
        let stream = self.all.get_mut(&key).filter(|it| it.awaits_frame()).ok_or(InvalidArrival)?;
        let unread = Bytes::copy_from_slice(pong);
        stream.receiver = Receiver::restore(ReceiverState { unread, ..stream.receiver.state() });
        self.pings.remove(&key);
        if let Some(user) = self.resumables.open.get_mut(&key) {
            user.pings.unread_pong_bytes = pong.len() as u64;
        }
        Ok(())
    }

    /// Follows the answer on this new stream, if it brings a request.
    pub(in crate::host) fn expect_reply(&mut self, key: Key) {
        if let Some(stream) = self.all.get_mut(&key).filter(|it| it.dialogue.is_some()) {
            stream.reply = Some(Box::new(Reply::Head(Vec::new())));
        }
    }

    pub(in crate::host) fn store_replies(&self) -> BTreeMap<u64, stored::Reply> {
        let replies = self.all.iter().filter_map(|(key, it)| Some((key.0, it.reply.as_ref()?)));
        replies.map(|(key, reply)| (key, reply.store())).collect()
    }

    pub(in crate::host) fn load_replies(
        &mut self,
        replies: BTreeMap<u64, stored::Reply>,
    ) -> Result<(), Malformed> {
        for (key, reply) in replies {
            let stream = self.all.get_mut(&Key(key)).ok_or(Malformed("a reply has no stream"))?;
            stream.reply = Some(Convert::load(reply)?);
        }
        Ok(())
    }

    pub(in crate::host) fn store_pings(&self) -> BTreeMap<u64, stored::Pings> {
        self.pings.iter().map(|(key, pings)| (key.0, pings.store())).collect()
    }

    pub(in crate::host) fn load_pings(
        &mut self,
        pings: BTreeMap<u64, stored::Pings>,
    ) -> Result<(), Malformed> {
        for (key, pings) in pings {
            require(self.all.contains_key(&Key(key)), "a ping has no stream")?;
            self.pings.insert(Key(key), Convert::load(pings)?);
        }
        Ok(())
    }
}

impl Stream {
    pub(super) fn is_raw(&self) -> bool {
        matches!(self.opening.as_deref(), Some(Opening::Raw(_)))
    }

    /// An effect is over once its answer has ended, since a guest may never read that or close it. One
    /// that the guest has closed is open for as long as its stream is kept. A subscription awaits nothing.
    fn is_open_effect(&self) -> bool {
        matches!(self.opening.as_deref(), Some(Opening::Effect { .. }))
            && !matches!(self.place, Place::Dead { .. })
            && (self.closed || self.ending().is_none() && self.reply.is_none())
    }

    /// A message counts while the guest has read all that there is of it, and the rest is to come.
    pub(super) fn is_unanswered(&self) -> bool {
        let awaits_rest = |it: &Messages| {
            !it.is_between_messages()
                && self.receiver.unread().is_empty()
                && self.ending().is_none()
        };
        self.sender.is_open() && self.reply.as_ref().is_some_and(|it| it.is_owed())
            || self.messages().is_some_and(awaits_rest)
    }

    fn awaits_frame(&self) -> bool {
        self.messages().is_some_and(|it| it.is_between_messages() && !it.is_closed)
            && self.receiver.unread().is_empty()
            && self.ending().is_none()
    }

    /// The user's side of a WebSocket that the guest still reads.
    pub(super) fn messages(&self) -> Option<&Messages> {
        let Dialogue::WebSocket { input, .. } = self.dialogue.as_deref()? else { return None };
        (!self.receiver.is_stopped()).then_some(input)
    }
}

/// For each message that begins in the next `bytes` of `input`, how far from their end it does.
pub(super) fn messages_in(input: &Messages, mut bytes: &[u8]) -> impl Iterator<Item = usize> {
    const IS_CONTROL_FRAME: u8 = 0x08;
    let (mut input, mut passed): (_, &[u8]) = (input.clone(), &[]);
    std::iter::from_fn(move || {
        loop {
            if !passed.is_empty() {
                input.push(passed);
            }
            let is_data = bytes.first()? & IS_CONTROL_FRAME == 0;
            let from_end = bytes.len();
            (passed, bytes) = bytes.split_at(input.payload_bytes.clamp(1, from_end));
            if is_data && input.is_between_messages() {
                return Some(from_end);
            }
        }
    })
}
