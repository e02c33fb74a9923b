//! The guest's sockets.

mod dialogue;
mod gathering;
mod http;
mod keys;
mod own_requests;
mod queue;
mod repeats;
mod reply;
mod request;
mod stream;
mod streams;

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::fork::SentEffect;
use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Boot, EgressRule, FormatLevel, Offset, StreamId};

pub(crate) use self::dialogue::final_head;
use self::http::Connection;
use self::keys::EffectKeys;
use self::queue::Queued;
pub(crate) use self::streams::{
    ALL_ABSENT_BYTES, Arrival, Carried, InvalidArrival, Key, RestingStreams, Streams,
    fingerprint_of, last_of_keys,
};
use super::{Error, Grants, MAX_WRITE_BYTES};
use crate::format::{Convert, Malformed, convert, require, stored};

/// Where a guest gives out its state, and takes in that of its predecessor.
pub(crate) const STATE_PATH: &str = "/.driftwood/state";

const MAX_SOCKETS: usize = 1024;

/// Bounds the requests being written, waiting, unanswered or abandoned, over all connections.
const REQUEST_BUDGET_BYTES: usize = 2 * driftwood_http::REQUEST_BYTES_MAX;

/// Never reused. Once closed, it is merely invalid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SocketId(u64);

pub(crate) struct Net {
    pub streams: Streams,
    sockets: BTreeMap<SocketId, Socket>,
    to_own_host: BTreeSet<SocketId>,
    /// The connections whose guest has not looked for an answer since it wrote its last request.
    unawaited: BTreeSet<SocketId>,
    queued: BTreeMap<SocketId, Queued>,
    last_socket: SocketId,
    keys: EffectKeys,
}

enum Socket {
    Stream(Key),
    Http(Box<Connection>),
}

impl Net {
    pub(super) fn new(uid: &str, interface: FormatLevel) -> Self {
        let (streams, sockets, to_own_host, unawaited, queued, last_socket) = Default::default();
        let keys = EffectKeys::new(uid, interface);
        Self { streams, sockets, to_own_host, unawaited, queued, last_socket, keys }
    }

    pub(super) fn set_interface(&mut self, interface: FormatLevel) {
        self.keys.interface = interface;
    }

    /// Whether all records so far are of that level, which had no tags.
    pub(super) fn is_at_level_1(&self) -> bool {
        self.keys.tag.is_none()
    }

    pub(super) fn set_key_tag(&mut self, tag: u64) {
        self.keys.tag = Some(tag);
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                connection.call_off_second_attempt(&mut self.streams, &mut self.keys);
            }
        }
    }

    pub(super) fn keep_closed_requests(&mut self) {
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                connection.end_unkeyed_call(&self.streams, &self.keys);
            }
        }
        self.streams.keep_closed_requests();
    }

    pub(super) fn is_unawaited(&self, socket: SocketId) -> bool {
        self.unawaited.contains(&socket)
    }

    /// Whether it has any of a request that is being written, or has not been answered.
    pub(super) fn holds_request(&self, socket: SocketId) -> bool {
        matches!(self.sockets.get(&socket), Some(Socket::Http(it)) if it.held_bytes() > 0)
    }

    /// The guest has looked for its answer.
    pub(super) fn handle_wait(&mut self, socket: SocketId) {
        self.unawaited.remove(&socket);
    }

    pub(super) fn connect(
        &mut self,
        rule: &EgressRule,
        now: super::Instant,
    ) -> Result<SocketId, Error> {
        let socket = self.insert(|streams| match rule.to.scheme.carries_effects() {
            true => Ok(Socket::Http(Box::new(Connection::new(rule.clone())))),
            false if streams.is_full() => Err(Error::TooManyOpen),
            false => Ok(Socket::Stream(streams.open(Opening::Raw(rule.clone()), None))),
        })?;
        self.to_own_host.extend(rule.to.is_own_host().then_some(socket));
        self.queue_if_crowded(socket, now);
        Ok(socket)
    }

    /// Has [`Self::dial_outcome`] wait for the anchor's word on a new socket.
    pub fn await_dial(&mut self, socket: SocketId) {
        if let Some(Socket::Stream(key)) = self.sockets.get(&socket) {
            self.streams.await_dial(*key);
        }
        self.queued.entry(socket).and_modify(|it| it.awaits_dial = true);
    }

    pub fn dial_outcome(&self, socket: SocketId) -> Result<(), Error> {
        match self.sockets.get(&socket) {
            Some(Socket::Stream(key)) => self.streams.dial_outcome(*key),
            _ if self.queued.get(&socket).is_some_and(|it| it.awaits_dial) => {
                Err(Error::WouldBlock)
            }
            Some(Socket::Http(_)) | None => Ok(()),
        }
    }

    pub(super) fn accept(&mut self) -> Result<SocketId, Error> {
        self.insert(|streams| streams.accept().map(Socket::Stream).ok_or(Error::WouldBlock))
    }

    /// What a read would return. Empty at a clean end.
    pub fn readable(&self, socket: SocketId) -> Result<&[u8], Error> {
        match self.sockets.get(&socket).ok_or(Error::Invalid)? {
            Socket::Stream(key) => self.streams.get(*key).readable(),
            Socket::Http(connection) => connection.readable(&self.streams),
        }
    }

    /// How many bytes a read would find.
    pub fn unread(&self, socket: SocketId) -> usize {
        self.readable(socket).map_or(0, <[u8]>::len)
    }

    /// How far the guest has read a stream. What its connection has taken out ahead of it is still unread.
    pub fn read_offset(&self, id: StreamId) -> Option<Offset> {
        let key = self.streams.key_of(id)?;
        let taken = self.sockets.values().find_map(|socket| match socket {
            Socket::Http(it) if it.stream() == Some(key) => Some(it.gathered_bytes()),
            _ => None,
        });
        let receiver = &self.streams.get(key).receiver;
        let unread = receiver.unread().len() + taken.unwrap_or(0);
        Some(Offset(receiver.progress().offset.0.saturating_sub(unread as u64)))
    }

    /// Whether nothing will be added to what a read would return.
    pub fn is_ending(&self, socket: SocketId) -> bool {
        match self.sockets.get(&socket) {
            Some(Socket::Stream(key)) => self.streams.get(*key).ending().is_some(),
            Some(Socket::Http(connection)) => connection.is_ending(&self.streams),
            None => true,
        }
    }

    pub fn consume(&mut self, socket: SocketId, count: usize) {
        self.with(
            socket,
            |stream| stream.receiver.consume(count),
            |http, streams, _| http.consume(count, streams),
        );
    }

    /// How much a write would take.
    pub fn room(&self, socket: SocketId) -> Result<usize, Error> {
        match self.sockets.get(&socket).ok_or(Error::Invalid)? {
            Socket::Stream(key) => self.streams.room(*key),
            Socket::Http(it) if self.blocks_writes(socket, it) => Err(Error::WouldBlock),
            // A partial request is never sent, so its buffer never drains, and blocking the writer
            // would deadlock.
            Socket::Http(_) => Ok(MAX_WRITE_BYTES),
        }
    }

    /// Takes all of `bytes`. The caller has asked for [`Self::room`].
    pub(super) fn write(
        &mut self,
        socket: SocketId,
        bytes: &[u8],
        grants: &Grants,
    ) -> Result<(), Error> {
        if let Some(Socket::Stream(key)) = self.sockets.get(&socket) {
            self.streams.write(*key, bytes);
            return Ok(());
        }
        let room = REQUEST_BUDGET_BYTES.saturating_sub(self.request_bytes());
        let room_for_requests = self.room_for_requests();
        let Some(Socket::Http(connection)) = self.sockets.get_mut(&socket) else {
            return Err(Error::Invalid);
        };
        self.queued.remove(&socket);
        let before = connection.pipelined_requests();
        connection.write(bytes, room, &self.streams, &self.keys)?;
        let taken =
            connection.refuse_beyond(before.saturating_add(room_for_requests), &mut self.streams);
        if self.streams.keeps_closed_requests() && !connection.rule().to.is_own_host() {
            self.unawaited.insert(socket);
        }
        if let Some(raw) = grants.raw_twin(connection.rule())
            && !self.streams.is_full()
            && let Some(handshake) = connection.lone_upgrade()
        {
            // A WebSocket is no effect, so the connection goes on under the rule for raw bytes.
            let key = self.streams.open(Opening::Raw(raw), None);
            self.streams.touch(key).sender.write(handshake);
            self.sockets.insert(socket, Socket::Stream(key));
            self.unawaited.remove(&socket);
        } else {
            connection.advance(&mut self.streams, &mut self.keys);
        }
        taken
    }

    pub fn shut_read(&mut self, socket: SocketId) {
        self.abandon(socket, |stream| stream.receiver.stop());
    }

    fn abandon(&mut self, socket: SocketId, on_stream: impl FnOnce(&mut stream::Stream)) {
        let is_given_up = !self.unawaited.remove(&socket);
        self.with(socket, on_stream, |http, streams, keys| {
            http.abandon(is_given_up, streams, keys)
        });
    }

    pub fn shut_write(&mut self, socket: SocketId) {
        self.with(
            socket,
            |stream| stream.sender.end(Ending::Clean),
            |http, _, _| http.shut_write(),
        );
    }

    pub fn close(&mut self, socket: SocketId) {
        self.to_own_host.remove(&socket);
        self.queued.remove(&socket);
        let is_given_up = !self.unawaited.remove(&socket);
        match self.sockets.remove(&socket) {
            Some(Socket::Stream(key)) => self.streams.close(key),
            Some(Socket::Http(mut connection)) => {
                connection.abandon(is_given_up, &mut self.streams, &mut self.keys)
            }
            None => {}
        }
    }

    pub(super) fn close_all(&mut self, ending: Ending) {
        self.streams.refuse_connections();
        if ending != Ending::Clean {
            self.streams.cut_parents_calls();
        }
        while let Some((&socket, _)) = self.sockets.first_key_value() {
            self.abandon(socket, |stream| stream.sender.end(ending));
            self.close(socket);
        }
    }

    /// The guest makes a host call.
    pub(super) fn handle_call(&mut self, now: super::Instant) {
        self.keys.repeats.handle_call(now);
    }

    pub(super) fn has_connection(&self) -> bool {
        self.streams.has_connection()
    }

    pub(super) fn apply(&mut self, arrival: Arrival<'_>) -> Result<(), InvalidArrival> {
        let is_mid_stream = self.streams.is_mid_stream(arrival);
        let unread = self.streams.observe_arrival(arrival);
        self.streams.apply(arrival)?;
        self.streams.observe_input(unread);
        if let Arrival::Refuse(key) = arrival {
            for socket in self.sockets.values_mut() {
                if let Socket::Http(connection) = socket {
                    connection.refuse_held(key, &mut self.streams, &mut self.keys);
                }
            }
        }
        if self.streams.has_child_behind() {
            self.refuse_calls_to_children_behind();
        }
        if let Arrival::RefuseContent(content) = arrival {
            self.keys.repeats.refuse(content);
        }
        if let Arrival::MoveAnswer(key) = arrival {
            self.move_answer(key).ok_or(InvalidArrival)?;
        }
        if !is_mid_stream {
            self.advance_all(|_| {});
        }
        if let Arrival::Data(key, _) = arrival {
            self.gather(key);
        }
        Ok(())
    }

    /// A call that may yet be closed at once is left alone, since its guest would not see the refusal.
    fn refuse_calls_to_children_behind(&mut self) {
        for (id, socket) in &mut self.sockets {
            if let Socket::Http(connection) = socket
                && !self.unawaited.contains(id)
            {
                connection.refuse_if_waiting_in_vain(&mut self.streams, &mut self.keys);
            }
        }
        self.streams.forget_children_behind();
    }

    pub(super) fn is_socket_of(&self, socket: SocketId, key: Key) -> bool {
        matches!(self.sockets.get(&socket), Some(Socket::Stream(its)) if *its == key)
    }

    /// Whether the host has opened `socket` to ask for the guest's state, or to give it one.
    pub fn is_state_call(&self, socket: SocketId) -> bool {
        let Some(Socket::Stream(key)) = self.sockets.get(&socket) else { return false };
        let stream = self.streams.get(*key);
        let target = stream.receiver.unread().split(|byte| *byte == b' ').nth(1);
        stream.is_local() && target == Some(STATE_PATH.as_bytes())
    }

    /// Why the guest cannot be handed over to new code just now.
    pub fn why_busy(&self, is_paused: bool) -> Option<&'static str> {
        let is_writing = || self.request_bytes() > 0 && !is_paused;
        self.streams
            .why_busy(is_paused)
            .or_else(|| is_writing().then_some("it is writing a request"))
    }

    /// The effects that have begun since the last call. At the first, those that have no answer yet.
    pub fn watch_effects(&mut self) -> Vec<SentEffect> {
        self.keys.watched.replace(Vec::new()).unwrap_or_else(|| {
            let awaited = self.sockets.values().filter_map(|socket| match socket {
                Socket::Http(connection) => connection.awaited(),
                Socket::Stream(_) => None,
            });
            awaited.collect()
        })
    }

    pub fn issued_effects(&self) -> u64 {
        self.keys.issued
    }

    /// What a repeat of the effect with this key is known by, if that waits or has lately been given up.
    pub fn content_of_held(&self, key: &str) -> Option<u64> {
        let awaited = self.sockets.values().find_map(|socket| match socket {
            Socket::Http(connection) => connection.awaited_content(key),
            Socket::Stream(_) => None,
        });
        awaited.or_else(|| self.keys.given_up.iter().find(|it| it.0 == key).map(|it| it.1))
    }

    /// The answers that could go on through another anchor than they come through.
    pub fn movable_answers(&self) -> impl Iterator<Item = (Boot, Key)> {
        self.sockets.values().filter_map(|socket| match socket {
            Socket::Http(it) => it.replaceable_anchor(&self.streams).zip(it.stream()),
            Socket::Stream(_) => None,
        })
    }

    /// Takes one of those away from `anchor`. It keeps its stream there as a fallback, unless that could
    /// crowd users out.
    pub fn withdraw_answer(&mut self, anchor: Boot) -> Option<Arrival<'static>> {
        let (_, key) = self.movable_answers().find(|(at, _)| *at == anchor)?;
        if self.streams.is_half_full() {
            return self.streams.withdraw(key);
        }
        self.streams.has_route_around(anchor).then_some(Arrival::MoveAnswer(key))
    }

    fn move_answer(&mut self, key: Key) -> Option<()> {
        self.sockets.values_mut().find_map(|socket| match socket {
            Socket::Http(it) if it.stream() == Some(key) => {
                it.move_answer(&mut self.streams, &self.keys)
            }
            _ => None,
        })
    }

    pub(super) fn end_attempts(&mut self, next: &Grants) {
        // A try that an SDK has given up does not say which rule it had.
        self.keys
            .repeats
            .end_attempts(|it| it.sends > 1 || !self.streams.was_never_placed(it.stream));
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                connection.end_attempts(next, &mut self.streams);
            }
        }
        self.streams.end_closed_attempts(next);
    }

    pub(super) fn regrant(&mut self, grants: &Grants) {
        self.streams.regrant(grants);
        self.advance_all(|connection| connection.regrant(grants));
    }

    pub(super) fn fork(&mut self, uid: &str, is_paused: bool) {
        self.keys.fork(uid);
        self.streams.fork(is_paused);
        self.advance_all(Connection::fork);
    }

    pub fn break_effects(&mut self) {
        self.streams.sever_effects();
        self.advance_all(|_| {});
    }

    /// Lets the connection whose answer comes on `key`, if any does, gather what has arrived.
    fn gather(&mut self, key: Key) {
        let (mut room, mut receiver) = (gathering::BUDGET_BYTES, None);
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                room = room.saturating_sub(connection.gathered_bytes());
                if connection.stream() == Some(key) {
                    receiver = Some(connection);
                }
            }
        }
        if let Some(connection) = receiver {
            connection.gather(&mut self.streams, &mut self.keys, room);
        }
    }

    /// Advances every HTTP connection, after this `change` to it.
    fn advance_all(&mut self, mut change: impl FnMut(&mut Connection)) {
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                change(connection);
                connection.advance(&mut self.streams, &mut self.keys);
            }
        }
    }

    fn insert(
        &mut self,
        open: impl FnOnce(&mut Streams) -> Result<Socket, Error>,
    ) -> Result<SocketId, Error> {
        if self.sockets.len() >= MAX_SOCKETS {
            return Err(Error::TooManyOpen);
        }
        let socket = open(&mut self.streams)?;
        self.last_socket.0 += 1;
        self.sockets.insert(self.last_socket, socket);
        Ok(self.last_socket)
    }

    fn with(
        &mut self,
        socket: SocketId,
        on_stream: impl FnOnce(&mut stream::Stream),
        on_http: impl FnOnce(&mut Connection, &mut Streams, &mut EffectKeys),
    ) {
        match self.sockets.get_mut(&socket) {
            Some(Socket::Stream(key)) => on_stream(self.streams.touch(*key)),
            Some(Socket::Http(connection)) => {
                on_http(connection, &mut self.streams, &mut self.keys);
                connection.advance(&mut self.streams, &mut self.keys);
            }
            None => {}
        }
    }

    fn request_bytes(&self) -> usize {
        let held = |socket: &Socket| {
            if let Socket::Http(connection) = socket { connection.held_bytes() } else { 0 }
        };
        self.sockets.values().map(held).sum::<usize>() + self.streams.orphaned_request_bytes()
    }
}

convert!(struct SocketId(u64));

impl Convert<stored::Net> for Net {
    fn store(&self) -> stored::Net {
        let Self { streams, sockets, last_socket, keys, unawaited, queued, to_own_host: _ } = self;
        let store = |id, socket: &Socket| match socket {
            Socket::Http(it) if let Some(&Queued { awaits_dial, until }) = queued.get(id) => {
                stored::Socket::Queued { connection: it.store(), awaits_dial, until }
            }
            Socket::Http(it) if unawaited.contains(id) => stored::Socket::Unawaited(it.store()),
            Socket::Stream(key) if streams.get(*key).is_dialling => {
                stored::Socket::Dialling(key.store())
            }
            Socket::Stream(key) => stored::Socket::Stream(key.store()),
            Socket::Http(connection) => stored::Socket::Http(connection.store()),
        };
        let sockets = sockets.iter().map(|(id, socket)| (id.store(), store(id, socket))).collect();
        stored::Net {
            streams: streams.store(),
            sockets,
            last_socket: last_socket.store(),
            keys: keys.store(),
        }
    }

    fn load(
        stored::Net { streams, sockets, last_socket, keys }: stored::Net,
    ) -> Result<Self, Malformed> {
        let mut streams = Streams::load(streams)?;
        let unawaited = sockets.iter().filter(|(_, it)| matches!(it, stored::Socket::Unawaited(_)));
        let unawaited = unawaited.map(|(id, _)| SocketId(*id)).collect();
        let mut queued = BTreeMap::new();
        let mut load = |id, socket| match socket {
            stored::Socket::Queued { connection, awaits_dial, until } => {
                queued.insert(SocketId(id), Queued { awaits_dial, until });
                Convert::load(connection).map(Socket::Http)
            }
            stored::Socket::Stream(key) => Ok(Socket::Stream(Key(key))),
            stored::Socket::Http(connection) | stored::Socket::Unawaited(connection) => {
                Convert::load(connection).map(Socket::Http)
            }
            stored::Socket::Dialling(key) => {
                streams.await_dial(Key(key));
                Ok(Socket::Stream(Key(key)))
            }
        };
        let sockets = sockets.into_iter().map(|(id, socket)| Ok((SocketId(id), load(id, socket)?)));
        let sockets = sockets.collect::<Result<_, Malformed>>()?;
        let (last_socket, keys) = (SocketId(last_socket), Convert::load(keys)?);
        Self {
            streams,
            sockets,
            to_own_host: BTreeSet::new(),
            unawaited,
            queued,
            last_socket,
            keys,
        }
        .checked()
    }
}

impl Net {
    fn checked(mut self) -> Result<Self, Malformed> {
        self.find_own_connections();
        for socket in self.sockets.values_mut() {
            if let Socket::Http(connection) = socket {
                connection.find_fallback(&self.streams);
            }
        }
        let held = self.sockets.values().flat_map(|socket| match socket {
            Socket::Stream(key) => [Some(*key), None],
            Socket::Http(connection) => [connection.stream(), connection.fallback()],
        });
        self.streams.check_holders(held.flatten())?;
        let were_issued = self.sockets.keys().all(|socket| *socket <= self.last_socket);
        require(were_issued, "a socket has a number that was never issued").map(|()| self)
    }
}
