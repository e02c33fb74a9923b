//! The streams' part in an upgrade: the host's own calls to the guest, and streams that pass from old
//! code to new.
//!
//! A stream passes with its offsets, its digests and its unacknowledged output. So its anchor sees only
//! another incarnation attach, and needs no part in the upgrade.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::Boot;
use driftwood_protocol::stream::{Ending, Opening};
use serde::{Deserialize, Serialize};

use super::resumables::Resumable;
use super::{InvalidArrival, Key, Serials, Streams};
use crate::format::{self, Convert, stored};
use crate::host::Error;
use crate::host::net::dialogue::{Dialogue, final_head};
use crate::host::net::stream::{Place, Stream};

/// A stream on its way to new code.
#[derive(Serialize, Deserialize)]
pub(crate) struct Carried {
    /// The handshake to repeat, if it is a WebSocket that goes on. Any other is closed.
    pub resumption: Option<Bytes>,
    pub stream: Bytes,
}

/// How far one of the host's calls has got.
pub(crate) struct CallState<'a> {
    pub unread_bytes: usize,
    /// Whether the guest would still read more.
    pub is_reading: bool,
    pub answer: &'a [u8],
    /// Whether the guest has closed its side.
    pub has_ended: bool,
    /// Whether the host has no room for more of the answer.
    pub is_full: bool,
}

/// The host's calls.
impl Streams {
    /// The key that the last [`Call`](super::Arrival::Call) got, if nothing has been opened since.
    pub fn last_key(&self) -> Key {
        self.last_key
    }

    /// Nothing, once the host has hung up or the guest has exited without accepting it.
    pub fn call(&self, key: Key) -> Option<CallState<'_>> {
        let stream @ Stream { sender, receiver, .. } = self.all.get(&key)?;
        let (unread_bytes, answer) = (receiver.unread().len(), sender.kept());
        let (is_reading, has_ended) = (!receiver.is_stopped(), !sender.is_open());
        let is_full = stream.room() == Err(Error::WouldBlock);
        Some(CallState { unread_bytes, is_reading, answer, has_ended, is_full })
    }

    /// The calls that the host has not hung up on.
    pub fn open_calls(&self) -> Vec<Key> {
        let open = self.all.iter().filter(|(_, it)| it.is_local() && !it.sender.is_stopped());
        open.map(|(key, _)| *key).collect()
    }

    pub fn has_spoken_since_answer(&self) -> bool {
        self.has_spoken_since_answer
    }

    pub fn has_acted_since_question(&self) -> bool {
        self.has_acted_since_question
    }

    /// The guest has written to a peer or its workspace. That is missing from a state that it has begun to give.
    pub fn outdate_answer(&mut self) {
        (self.has_spoken_since_answer, self.has_acted_since_question) = (true, true);
    }

    /// By itself that outdates no answer, since a server may log each request there once it has answered.
    pub fn note_change_to_tmp(&mut self) {
        self.has_acted_since_question = true;
    }

    pub(super) fn admit_call(&mut self) {
        self.has_acted_since_question = false;
        let key = self.insert(Stream::new(Place::Local, None));
        self.backlog.push_back(key);
    }

    pub(super) fn hang_up(&mut self, key: Key) -> Result<(), InvalidArrival> {
        let stream = self.all.get_mut(&key).filter(|it| it.is_local()).ok_or(InvalidArrival)?;
        _ = stream.receiver.handle_end(stream.receiver.progress().offset, Ending::Clean);
        stream.sender.handle_stop();
        if let Some(index) = self.backlog.iter().position(|waiting| *waiting == key) {
            self.backlog.remove(index);
            stream.closed = true;
        }
        self.collect(key);
        Ok(())
    }
}

/// The old code's side.
impl Streams {
    /// Why the streams cannot pass to new code just now.
    pub fn why_busy(&self, is_paused: bool) -> Option<&'static str> {
        self.all.values().find_map(|stream| match (&stream.opening, stream.dialogue.as_deref()) {
            _ if matches!(stream.place, Place::Dead { .. }) => None,
            _ if is_paused && self.is_holding(stream) => None,
            _ if self.is_holding(stream) => Some("an effect or a connection waits for its release"),
            (Some(opening), _) if matches!(**opening, Opening::Effect { .. }) => {
                Some("an effect is under way")
            }
            _ if stream.is_backed_up() => Some("a user or a server is behind with its output"),
            _ if matches!(stream.place, Place::Unrouted { .. }) => {
                Some("a connection is waiting for an anchor")
            }
            (_, None) => None,
            _ if stream.closed => None,
            _ if !stream.receiver.unread().is_empty() => {
                Some("it has not read all that a user sent")
            }
            (_, Some(Dialogue::WebSocket { input, output, .. })) => {
                let is_whole = input.is_between_messages() && output.is_between_messages();
                (!is_whole && stream.resumption().is_some())
                    .then_some("a WebSocket is in the middle of a message")
            }
            _ => stream.sender.is_open().then_some("it is answering an HTTP request"),
        })
    }

    /// Every stream that an anchor holds or whose user may come back, oldest first.
    pub fn carry(&self) -> Vec<Carried> {
        let held =
            self.all.iter().filter(|(_, it)| matches!(it.place, Place::At(_) | Place::Absent));
        let carry = |(key, stream): (&Key, &Stream)| {
            let mut bytes = format::encode::<stored::Stream>(&stream.store());
            if let Some(resumable) = self.resumables.open.get(key) {
                bytes.extend(format::encode::<stored::ResumableUser>(&resumable.store()));
            }
            Carried {
                resumption: stream.resumption().map(Bytes::copy_from_slice),
                stream: bytes.into(),
            }
        };
        held.map(carry).collect()
    }

    pub(in crate::host) fn stored_serials(&self) -> BTreeMap<u64, stored::Serials> {
        self.serials.store()
    }
}

/// The new code's side.
impl Streams {
    pub(in crate::host) fn set_serials(&mut self, serials: BTreeMap<Boot, Serials>) {
        self.serials = serials;
    }

    pub(super) fn inherit(
        &mut self,
        call: Option<Key>,
        carried: &[u8],
    ) -> Result<(), InvalidArrival> {
        let (stream, rest) = postcard::take_from_bytes(carried).map_err(|_| InvalidArrival)?;
        let stream = Stream::load(stream)?;
        let resumable =
            (!rest.is_empty()).then(|| format::decode_whole(rest).and_then(Resumable::load));
        let resumable = resumable.transpose()?;
        let id = match stream.place {
            Place::At(id) if !self.placed.contains_key(&id) => Some(id),
            Place::Absent if resumable.is_some() => None,
            _ => return Err(InvalidArrival),
        };
        let Some(key) = call else {
            let key = self.insert(stream);
            self.placed.extend(id.zip(Some(key)));
            self.resumables.open.extend(Some(key).zip(resumable));
            self.close(key);
            return Ok(());
        };
        let call = self.all.get_mut(&key).filter(|it| it.is_local()).ok_or(InvalidArrival)?;
        let Ok(Some((_, head_bytes))) = final_head(call.sender.kept()) else {
            return Err(InvalidArrival);
        };
        // The user has had an answer to its handshake, so only what follows this one is for it.
        let call = std::mem::replace(call, Stream { closed: false, ..stream });
        self.placed.extend(id.zip(Some(key)));
        self.resumables.open.extend(Some(key).zip(resumable));
        self.write(key, &call.sender.kept()[head_bytes..]);
        if call.closed {
            self.close(key);
        } else if !call.sender.is_open() {
            self.touch(key).sender.end(Ending::Clean);
        }
        Ok(())
    }
}

impl Stream {
    /// The handshake to repeat to new code, if this is a WebSocket that neither end has begun to close.
    fn resumption(&self) -> Option<&[u8]> {
        let Dialogue::WebSocket { resumption, input, output } = self.dialogue.as_deref()? else {
            return None;
        };
        let is_open = self.sender.is_open() && self.ending().is_none();
        (is_open && !input.is_closed && !output.is_closed).then_some(resumption)
    }
}
