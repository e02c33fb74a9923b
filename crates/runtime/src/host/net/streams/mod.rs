//! All of a program's streams, and which anchors hold them.
//!
//! What the guest can see changes only through its own calls and through an [`Arrival`]. What has
//! been sent on the current links is tracked separately, is not saved, and may differ from run to
//! run.

mod alarm_calls;
mod arrivals;
mod cancels;
mod closed;
mod codings;
mod condensed_names;
mod departures;
mod dials;
mod handover;
mod holding;
mod observer;
mod outgoing;
mod output;
mod parents_calls;
mod pings;
mod resting;
mod resumables;
mod rewinding;
mod severing;
mod tap;
mod turns;
mod unaccepted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use driftwood_http::websocket::FramePart;
use driftwood_http::websocket::frame::{CLOSE, PING};
use driftwood_protocol::link::Serials;
use driftwood_protocol::stream::{Claim, Ending, Failure, Opening};
use driftwood_protocol::{Boot, FormatLevel, Frame, Offset, Serial, StreamId};

pub(crate) use self::condensed_names::fingerprint_of;
pub(crate) use self::handover::Carried;
use self::outgoing::Outgoing;
use self::parents_calls::ParentsCalls;
pub(crate) use self::parents_calls::last_of_keys;
pub(crate) use self::resting::RestingStreams;
pub(crate) use self::resumables::ALL_ABSENT_BYTES;
use self::resumables::Resumables;
use super::dialogue::Dialogue;
use super::reply::Reply;
use super::stream::{Place, Stream};
use crate::format::{Malformed, convert, require, stored};

/// Each buffers at most one window of input and a send buffer of output. Those that are [`outgoing`] may count apart.
const MAX_STREAMS: usize = 256;

/// A stream's number within its program: much shorter in a record than a [`StreamId`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub u64);

/// Something new from the network.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Arrival<'a> {
    Data(Key, &'a [u8]),
    End(Key, Ending),
    Ack(Key, Offset),
    Stop(Key),
    Reset(Key, Failure),
    Connection {
        anchor: Boot,
        serial: u64,
    },
    /// A connection that is an attempt at one of the parent's effects.
    FromParent {
        anchor: Boot,
        serial: u64,
        key: &'a str,
        attempt: u8,
        interface: FormatLevel,
    },
    /// The same, for a first attempt that is older than the keys that are kept, and is known to be new.
    OvertakenCall {
        anchor: Boot,
        serial: u64,
        key: &'a str,
    },
    /// A user who can resume. The request's head is left out unless the connection is new.
    Resumable {
        anchor: Boot,
        serial: u64,
        claim: Claim,
        request: &'a [u8],
    },
    /// A user's request is refused: one that is new, or that the guest has yet to accept.
    TurnAway {
        anchor: Boot,
        serial: u64,
    },
    /// The parent's calls and the resumable connections that the old code has had, encoded.
    ParentsCalls(&'a [u8]),
    Route(Option<Boot>),
    AnchorLost(Boot),
    /// The program is held, or else released.
    Hold(bool),
    /// An operator will not let this held effect go.
    Refuse(Key),
    /// Nor any later request whose content has this hash.
    RefuseContent(u64),
    /// A resuming user has asked to begin this connection on several sockets, and any of those may be heard of late.
    KeepName([u8; 16]),
    /// The oldest of those names makes room, and goes once no anchor would still take its first request for new.
    RetireName,
    /// The oldest names of resuming users' finished connections are cut down to fingerprints.
    CondenseNames,
    /// The answer on this stream is asked for on another, and this one stays as its fallback.
    MoveAnswer(Key),
    /// The connection that the guest waits for has been made.
    Dialled(Key),
    /// A pong for a user whose own waits behind a message, or will never come.
    EarlyPong(Key, &'a [u8]),
    /// This cancellation of an answer is about to lose its anchor, and goes to another.
    ResendCancel(Key),
    /// The host connects to the guest's listener. Its request follows as `Data`.
    Call,
    /// An alarm's whole request, on a connection of its own.
    Alarm(&'a [u8]),
    /// The host is done with its call.
    HangUp(Key),
    /// One of the old code's streams, encoded. It takes the place of the call that repeated its
    /// handshake, or else is closed.
    Inherit {
        call: Option<Key>,
        carried: &'a [u8],
    },
}

/// An arrival that is impossible in the present state. The state has not been changed.
#[derive(Debug)]
pub(crate) struct InvalidArrival;

#[derive(Default)]
pub(crate) struct Streams {
    all: BTreeMap<Key, Stream>,
    last_key: Key,
    /// Those that an anchor holds.
    placed: BTreeMap<StreamId, Key>,
    serials: BTreeMap<Boot, Serials>,
    outgoing: Outgoing,
    backlog: VecDeque<Key>,
    refusing: bool,
    is_held: bool,
    parents_calls: ParentsCalls,
    resumables: Resumables,
    /// The guest's last pings, for users whose messages wait. No replay depends on them.
    pings: BTreeMap<Key, pings::Pings>,
    observer: observer::Observer,
    /// Streams that may have a frame to send. They sort in the order in which they must be opened.
    touched: BTreeSet<StreamId>,
    /// The `Release` or `Reset` frames of streams that have been removed. If one is lost, the next
    /// attach shows the anchor that the stream is gone.
    final_frames: VecDeque<(StreamId, Frame)>,
    /// Whether the guest has written to any peer since it began to answer the host's call.
    has_spoken_since_answer: bool,
    /// Whether it has done that, or has changed any file, since the host made its call.
    has_acted_since_question: bool,
    /// How often it has written to a user since it was loaded. A WebSocket's control frames do not count,
    /// and nor do comments in a stream of events.
    writes_to_users: u64,
    /// The same for raw connections to servers.
    raw_bytes_written: u64,
}

/// Operations for the guest's calls, and helpers that `arrivals` and `output` share.
impl Streams {
    pub fn is_half_full(&self) -> bool {
        self.all.len() >= MAX_STREAMS / 2
    }

    pub fn is_half_full_for_users(&self) -> bool {
        self.incoming_load() >= MAX_STREAMS / 2
    }

    pub(super) fn open(&mut self, opening: Opening, avoid: Option<Boot>) -> Key {
        let key = self.insert_outgoing(opening, avoid);
        self.place(key);
        key
    }

    fn insert_outgoing(&mut self, opening: Opening, avoid: Option<Boot>) -> Key {
        self.outdate_answer();
        if !self.are_outgoing_apart() {
            self.make_way();
        }
        self.insert(Stream::new(Place::Unrouted { avoid }, Some(Box::new(opening))))
    }

    pub(super) fn send_request(
        &mut self,
        opening: Opening,
        request: &[u8],
        avoid: Option<Boot>,
    ) -> Key {
        self.observe_request(&opening, request);
        let stream = self.insert_outgoing(opening, avoid);
        let Stream { sender, reply, .. } = self.touch(stream);
        *reply = Reply::to_subscription(request).map(Box::new);
        sender.write(request);
        sender.end(Ending::Clean);
        self.place(stream);
        stream
    }

    /// The streams of the effect with this key that the guest has not closed.
    pub(super) fn of_effect(&self, wanted: &str) -> impl Iterator<Item = Key> {
        let open = self.all.iter().filter(|(_, it)| !it.closed);
        open.filter_map(move |(stream, it)| match it.opening.as_deref()? {
            Opening::Effect { key, .. } if key == wanted => Some(*stream),
            _ => None,
        })
    }

    /// Unacknowledged bytes of requests that no connection holds a copy of any more.
    pub(super) fn orphaned_request_bytes(&self) -> usize {
        let is_effect =
            |stream: &&Stream| matches!(stream.opening.as_deref(), Some(Opening::Effect { .. }));
        let closed = &self.outgoing.closed;
        let orphans = (self.all.iter())
            .filter(|(_, stream)| is_effect(stream) && (stream.closed || stream.has_received()))
            .filter(|(key, _)| !closed.contains(**key));
        orphans.map(|(_, stream)| stream.sender.kept_bytes()).sum::<usize>() + closed.bytes()
    }

    pub(super) fn has_connection(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub(super) fn accept(&mut self) -> Option<Key> {
        self.backlog.pop_front()
    }

    /// Turns away the users who are waiting, and all later ones.
    pub(super) fn refuse_connections(&mut self) {
        self.refusing = true;
        while let Some(key) = self.accept() {
            self.forget(key, Frame::Reset(Failure::Unreachable));
        }
    }

    pub(super) fn key_of(&self, id: StreamId) -> Option<Key> {
        self.placed.get(&id).copied()
    }

    pub(super) fn get(&self, key: Key) -> &Stream {
        &self.all[&key]
    }

    /// Gives mutable access to a stream, and marks it to be polled for frames to send.
    pub(super) fn touch(&mut self, key: Key) -> &mut Stream {
        let stream = self.all.get_mut(&key).expect("a stream outlives its socket");
        if let Place::At(id) = stream.place {
            self.touched.insert(id);
        }
        stream
    }

    pub(super) fn write(&mut self, key: Key, bytes: &[u8]) {
        self.observe_output(key, bytes);
        let stream = self.touch(key);
        if matches!(stream.place, Place::Alarm) {
            return;
        }
        let (is_local, is_first) = (stream.is_local(), stream.sender.kept_bytes() == 0);
        stream.sender.write(bytes);
        let mut has_content =
            !matches!(stream.dialogue.as_deref(), Some(Dialogue::WebSocket { .. }));
        if let Some(dialogue) = self.all.get_mut(&key).and_then(|it| it.dialogue.as_mut()) {
            let mut user = self.resumables.open.get_mut(&key);
            dialogue.handle_output(bytes, |part| {
                user.iter_mut().for_each(|user| user.pings.handle_output(&part));
                if matches!(part, FramePart::Header(it) if it.opcode == PING) {
                    self.pings.entry(key).or_default();
                }
                self.pings.get_mut(&key).into_iter().for_each(|it| it.handle_output(&part));
                has_content |= matches!(part, FramePart::Header(it) if it.opcode < CLOSE);
            });
        }
        if let Some(reply) = self.all.get_mut(&key).and_then(|it| it.reply.as_mut()) {
            has_content &= reply.handle_output(bytes);
        }
        self.writes_to_users +=
            u64::from(has_content && !is_local && self.get(key).opening.is_none());
        self.raw_bytes_written += if self.get(key).is_raw() { bytes.len() as u64 } else { 0 };
        if !is_local {
            self.outdate_answer();
        } else if is_first {
            self.has_spoken_since_answer = false;
        }
        self.parents_calls.handle_output(key, bytes);
        self.note_resumable_output(key, bytes);
    }

    pub(super) fn close(&mut self, key: Key) {
        let stream = self.touch(key);
        stream.closed = true;
        stream.sender.end(Ending::Clean);
        stream.receiver.stop();
        self.note_closed_call(key);
        self.drop_if_abandoned(key);
        self.collect(key);
    }

    /// Removes a stream at once, discarding any unacknowledged output, and queues its final frame.
    pub(super) fn forget(&mut self, key: Key, final_frame: Frame) {
        self.observe_end(key);
        self.parents_calls.handle_end(key);
        self.resumables.handle_end(key);
        self.pings.remove(&key);
        self.remove_closed(key);
        if let Some(stream) = self.all.remove(&key) {
            self.leave_anchor(stream.place, final_frame);
        }
    }

    fn leave_anchor(&mut self, place: Place, final_frame: Frame) {
        if let Place::At(id) = place {
            self.placed.remove(&id);
            self.touched.remove(&id);
            self.final_frames.push_back((id, final_frame));
        }
    }

    /// Whether no anchor has ever been chosen for this stream, which the guest has closed.
    pub(super) fn was_never_placed(&self, key: Key) -> bool {
        self.all.get(&key).is_some_and(|it| {
            let is_first =
                matches!(it.opening.as_deref(), Some(Opening::Effect { attempt: 1, .. }));
            it.closed && is_first && matches!(it.place, Place::Unrouted { .. })
        })
    }

    /// Calls off a stream that the guest has closed, if its output is still on its way.
    pub(super) fn call_off(&mut self, key: Key) {
        if self.all.get(&key).is_some_and(|stream| stream.closed) {
            self.forget(key, Frame::Reset(Failure::Aborted));
        }
    }

    fn insert(&mut self, stream: Stream) -> Key {
        self.last_key.0 += 1;
        self.all.insert(self.last_key, stream);
        self.last_key
    }

    fn collect(&mut self, key: Key) {
        let is_over = |stream: &Stream| stream.closed && !stream.has_unacknowledged_output();
        if !self.outgoing.closed.handle_change(key) && self.all.get(&key).is_some_and(is_over) {
            self.forget(key, Frame::Release);
        }
    }

    pub fn serials(&self) -> &BTreeMap<Boot, Serials> {
        &self.serials
    }

    pub fn serials_at(&self, anchor: Boot) -> Serials {
        self.serials.get(&anchor).copied().unwrap_or_default()
    }

    fn placed_at(&self, anchor: Boot) -> impl Iterator<Item = (Serial, Key)> {
        let id = |serial| StreamId { anchor, serial };
        self.placed
            .range(id(Serial::Ingress(0))..=id(Serial::Egress(u64::MAX)))
            .map(|(id, key)| (id.serial, *key))
    }
}

convert!(struct Key(u64));
convert!(struct Serials as stored::Serials { ingress, egress });
convert!(struct Streams as stored::Streams {
    all, last_key, serials, route = outgoing, backlog, refusing, is_held, parents_calls, resumables,
} without {
    observer, placed, touched, final_frames, has_spoken_since_answer, has_acted_since_question,
    writes_to_users, raw_bytes_written, pings
} then Self::indexed);

/// Loading.
impl Streams {
    /// Checks that each stream that a socket or the backlog names is open, and is named only once.
    pub(super) fn check_holders(&self, held: impl Iterator<Item = Key>) -> Result<(), Malformed> {
        let mut seen = BTreeSet::new();
        held.chain(self.backlog.iter().copied()).try_for_each(|key| {
            let is_open = self.all.get(&key).is_some_and(|stream| !stream.closed);
            require(is_open && seen.insert(key), "a socket has no stream of its own")
        })
    }

    fn indexed(mut self) -> Result<Self, Malformed> {
        for (key, stream) in &self.all {
            require(*key <= self.last_key, "a stream has a number that was never issued")?;
            if let Place::At(id) = stream.place {
                self.placed.insert(id, *key);
            }
        }
        self.index_closed_requests()?;
        self.check_resumables()?;
        self.check_parents_calls().map(|()| self)
    }
}
