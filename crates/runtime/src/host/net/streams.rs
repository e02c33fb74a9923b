//! All of a program's streams, and which anchors hold them.
//!
//! What the guest can see changes only through its own calls and through an [`Arrival`]. What has
//! been said on the current links is kept apart, is not saved, and may differ from run to run.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::link::{Holdings, Seen};
use driftwood_protocol::stream::{Ending, Failure, Opening, Progress, Summary};
use driftwood_protocol::{Boot, Frame, Offset, Serial, StreamId};
use serde::{Deserialize, Serialize};

use super::stream::{Place, Stream};

/// Each buffers at most one window of input and a send buffer of output.
const MAX_STREAMS: usize = 256;

/// How many users may wait for the guest to accept them.
const BACKLOG: usize = 128;

/// A stream's number within its program: much shorter in a record than a [`StreamId`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key(u64);

/// Something new from the network. Part of the journal's format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Arrival<'a> {
    Data(Key, #[serde(with = "serde_bytes")] &'a [u8]),
    End(Key, Ending),
    Ack(Key, Offset),
    Stop(Key),
    Reset(Key, Failure),
    Connection { anchor: Boot, serial: u64 },
    Route(Option<Boot>),
    AnchorLost(Boot),
}

/// An arrival makes no sense in the present state, which it has left alone.
#[derive(Debug)]
pub(crate) struct Misfit;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Streams {
    all: BTreeMap<Key, Stream>,
    last_key: Key,
    /// Those that an anchor holds.
    placed: BTreeMap<StreamId, Key>,
    serials: BTreeMap<Boot, Serials>,
    /// Where new streams are opened.
    route: Option<Boot>,
    backlog: VecDeque<Key>,
    refusing: bool,
    /// Those that may have something to say. Their order is the order in which they must open.
    #[serde(skip)]
    touched: BTreeSet<StreamId>,
    /// Last words of forgotten streams. If one is lost, the next attach says as much.
    #[serde(skip)]
    farewells: VecDeque<(StreamId, Frame)>,
}

/// The highest of each kind at one anchor.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Serials {
    ingress: u64,
    egress: u64,
}

/// The guest's side.
impl Streams {
    pub(super) fn is_full(&self) -> bool {
        self.all.len() >= MAX_STREAMS
    }

    pub(super) fn open(&mut self, opening: Opening, avoid: Option<Boot>) -> Key {
        let key = self.insert(Stream::new(Place::Unrouted { avoid }, Some(Box::new(opening))));
        self.place(key);
        key
    }

    /// Unacknowledged bytes of requests that no connection holds a copy of any more.
    pub(super) fn orphaned_request_bytes(&self) -> usize {
        let is_effect =
            |stream: &&Stream| matches!(stream.opening.as_deref(), Some(Opening::Effect { .. }));
        let orphans = self
            .all
            .values()
            .filter(is_effect)
            .filter(|stream| stream.closed || stream.has_heard());
        orphans.map(|stream| stream.sender.kept_bytes()).sum()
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

    pub(super) fn get(&self, key: Key) -> &Stream {
        &self.all[&key]
    }

    /// Whatever the caller does to the stream, its anchor will hear of it.
    pub(super) fn touch(&mut self, key: Key) -> &mut Stream {
        let stream = self.all.get_mut(&key).expect("a stream outlives its socket");
        if let Place::At(id) = stream.place {
            self.touched.insert(id);
        }
        stream
    }

    pub(super) fn close(&mut self, key: Key) {
        let stream = self.touch(key);
        stream.closed = true;
        stream.sender.end(Ending::Clean);
        stream.receiver.stop();
        self.collect(key);
    }

    /// Drops a stream at once, with any output that it still owes.
    pub(super) fn forget(&mut self, key: Key, farewell: Frame) {
        if let Some(Stream { place: Place::At(id), .. }) = self.all.remove(&key) {
            self.placed.remove(&id);
            self.touched.remove(&id);
            self.farewells.push_back((id, farewell));
        }
    }

    fn insert(&mut self, stream: Stream) -> Key {
        self.last_key.0 += 1;
        self.all.insert(self.last_key, stream);
        self.last_key
    }

    fn place(&mut self, key: Key) {
        let (Some(anchor), Some(stream)) = (self.route, self.all.get_mut(&key)) else { return };
        if matches!(stream.place, Place::Unrouted { avoid } if avoid != Some(anchor)) {
            let serials = self.serials.entry(anchor).or_default();
            serials.egress += 1;
            let id = StreamId { anchor, serial: Serial::Egress(serials.egress) };
            stream.place = Place::At(id);
            self.placed.insert(id, key);
            self.touched.insert(id);
        }
    }

    fn collect(&mut self, key: Key) {
        if self.all.get(&key).is_some_and(|stream| stream.closed && !stream.owes_output()) {
            self.forget(key, Frame::Release);
        }
    }
}

/// Arrivals.
impl Streams {
    /// What is new in a frame, if anything.
    pub fn screen<'a>(
        &self,
        id: StreamId,
        frame: &'a Frame,
    ) -> Result<Option<Arrival<'a>>, Misfit> {
        let Some(&key) = self.placed.get(&id) else {
            return Ok(match (frame, id.serial) {
                (Frame::Open(_), Serial::Ingress(serial))
                    if serial > self.serials_at(id.anchor).ingress =>
                {
                    Some(Arrival::Connection { anchor: id.anchor, serial })
                }
                _ => None,
            });
        };
        let Stream { sender, receiver, .. } = self.get(key);
        Ok(match *frame {
            Frame::Data { offset, ref bytes } => {
                let unseen = receiver.unseen(offset, bytes).map_err(|_| Misfit)?;
                (!unseen.is_empty()).then_some(Arrival::Data(key, unseen))
            }
            Frame::End { .. } if receiver.is_stopped() || receiver.ending().is_some() => None,
            Frame::End { offset, .. } if offset != receiver.progress().offset => {
                return Err(Misfit);
            }
            Frame::End { ending, .. } => Some(Arrival::End(key, ending)),
            Frame::Ack(_) | Frame::Stop if sender.is_stopped() => None,
            Frame::Ack(offset) => {
                (offset > sender.acknowledged()).then_some(Arrival::Ack(key, offset))
            }
            Frame::Stop => Some(Arrival::Stop(key)),
            Frame::Reset(failure) => Some(Arrival::Reset(key, failure)),
            Frame::Open(_) | Frame::Release => None,
        })
    }

    pub fn screen_route(&self, route: Option<Boot>) -> Option<Arrival<'static>> {
        let avoids = |stream: &Stream| matches!(stream.place, Place::Unrouted { avoid: Some(_) });
        let is_news = route != self.route || route.is_some() && self.all.values().any(avoids);
        is_news.then_some(Arrival::Route(route))
    }

    pub fn screen_loss(&self, anchor: Boot) -> Option<Arrival<'static>> {
        (self.serials.contains_key(&anchor) || self.route == Some(anchor))
            .then_some(Arrival::AnchorLost(anchor))
    }

    /// Gives up on a stream whose anchor broke the protocol, and says what the guest is to be told.
    pub fn disown(&mut self, id: StreamId) -> Option<Arrival<'static>> {
        let key = *self.placed.get(&id)?;
        self.farewells.push_back((id, Frame::Reset(Failure::Aborted)));
        Some(Arrival::Reset(key, Failure::Unknown))
    }

    /// Takes one effect away from `anchor`, if it can go through another without the guest knowing.
    pub fn recall_effect(&mut self, anchor: Boot) -> Option<Arrival<'static>> {
        self.route.filter(|route| *route != anchor)?;
        let (serial, key) =
            self.placed_at(anchor).find(|(_, key)| self.get(*key).is_repeatable())?;
        self.farewells.push_back((StreamId { anchor, serial }, Frame::Reset(Failure::Aborted)));
        Some(Arrival::Reset(key, Failure::AnchorLost))
    }

    /// Whether an arrival neither begins nor ends anything.
    pub(super) fn is_routine(&self, arrival: Arrival<'_>) -> bool {
        match arrival {
            Arrival::Data(key, _) => self.all.get(&key).is_some_and(Stream::has_heard),
            Arrival::Ack(..) => true,
            _ => false,
        }
    }

    pub(super) fn apply(&mut self, arrival: Arrival<'_>) -> Result<(), Misfit> {
        match arrival {
            Arrival::Data(key, bytes) => {
                let receiver = &mut self.all.get_mut(&key).ok_or(Misfit)?.receiver;
                receiver.handle_data(receiver.progress().offset, bytes).map_err(|_| Misfit)?;
            }
            Arrival::End(key, ending) => {
                let receiver = &mut self.addressee(key)?.receiver;
                receiver.handle_end(receiver.progress().offset, ending).map_err(|_| Misfit)?;
            }
            Arrival::Ack(key, offset) => {
                self.addressee(key)?.sender.handle_ack(offset).map_err(|_| Misfit)?;
                self.collect(key);
            }
            Arrival::Stop(key) => {
                self.addressee(key)?.sender.handle_stop();
                self.collect(key);
            }
            Arrival::Reset(key, failure) => self.kill(key, failure)?,
            Arrival::Connection { anchor, serial } => self.admit_connection(anchor, serial),
            Arrival::Route(route) => {
                self.route = route;
                for stream in self.all.values_mut() {
                    if let Place::Unrouted { avoid } = &mut stream.place {
                        *avoid = None;
                    }
                }
                Vec::from_iter(self.all.keys().copied())
                    .into_iter()
                    .for_each(|key| self.place(key));
            }
            Arrival::AnchorLost(anchor) => {
                self.route = self.route.filter(|route| *route != anchor);
                self.serials.remove(&anchor);
                for (_, key) in Vec::from_iter(self.placed_at(anchor)) {
                    self.kill(key, Failure::AnchorLost)?;
                }
            }
        }
        Ok(())
    }

    fn addressee(&mut self, key: Key) -> Result<&mut Stream, Misfit> {
        if self.all.contains_key(&key) { Ok(self.touch(key)) } else { Err(Misfit) }
    }

    fn admit_connection(&mut self, anchor: Boot, serial: u64) {
        self.serials.entry(anchor).or_default().ingress = serial;
        let id = StreamId { anchor, serial: Serial::Ingress(serial) };
        if self.refusing || self.is_full() || self.backlog.len() >= BACKLOG {
            return self.farewells.push_back((id, Frame::Reset(Failure::Unreachable)));
        }
        let key = self.insert(Stream::new(Place::At(id), None));
        self.placed.insert(id, key);
        self.backlog.push_back(key);
    }

    fn kill(&mut self, key: Key, failure: Failure) -> Result<(), Misfit> {
        let stream = self.all.get_mut(&key).ok_or(Misfit)?;
        let Place::At(id) = stream.place else { return Err(Misfit) };
        stream.place = Place::Dead { anchor: id.anchor, failure };
        stream.sender.handle_stop();
        self.placed.remove(&id);
        self.touched.remove(&id);
        self.collect(key);
        Ok(())
    }
}

/// The anchors' side.
impl Streams {
    pub fn has_output(&self) -> bool {
        !self.touched.is_empty() || !self.farewells.is_empty()
    }

    pub fn poll_output(&mut self) -> Option<(StreamId, Frame)> {
        while let Some(&id) = self.touched.first() {
            let stream = self.placed.get(&id).and_then(|key| self.all.get_mut(key));
            if let Some(frame) = stream.and_then(Stream::poll_frame) {
                return Some((id, frame));
            }
            self.touched.pop_first();
        }
        self.farewells.pop_front()
    }

    /// Replay speaks to nobody: attaching finds out what is still worth saying.
    pub fn discard_output(&mut self) {
        self.touched.clear();
        self.farewells.clear();
    }

    pub fn is_drained(&self) -> bool {
        !self.all.values().any(Stream::owes_output)
    }

    pub fn summaries(&self) -> Vec<Summary> {
        self.all.values().map(Stream::summary).collect()
    }

    /// The next anchor, in order, that holds a stream.
    pub fn anchor_after(&self, previous: Option<Boot>) -> Option<Boot> {
        let last = previous.map(|anchor| StreamId { anchor, serial: Serial::Egress(u64::MAX) });
        let mut rest = self.placed.range((last.map_or(Unbounded, Excluded), Unbounded));
        rest.next().map(|(id, _)| id.anchor)
    }

    pub fn holdings(&self, anchor: Boot) -> Holdings {
        let seen = |(serial, key)| Seen { serial, progress: self.get(key).receiver.progress() };
        Holdings {
            accepted: self.serials_at(anchor).ingress,
            streams: self.placed_at(anchor).map(seen).collect(),
        }
    }

    /// Fails, saying how, if the anchor saw something that this program did not say.
    pub fn resync(&mut self, anchor: Boot, seen: &[Seen]) -> Result<(), String> {
        let mut theirs: BTreeMap<_, _> =
            seen.iter().map(|seen| (seen.serial, seen.progress)).collect();
        for (serial, key) in Vec::from_iter(self.placed_at(anchor)) {
            let stream = self.touch(key);
            stream.receiver.repeat();
            if let Some(progress) = theirs.remove(&serial) {
                stream.announced = true;
                stream
                    .sender
                    .rewind(progress)
                    .map_err(|violation| format!("on stream {serial:?}, {violation}"))?;
            } else {
                // Either it never heard of the stream, or it has forgotten it and a reset follows.
                stream.announced = stream.sender.rewind(Progress::default()).is_err();
            }
        }
        let highest = self.serials_at(anchor);
        for serial in theirs.into_keys() {
            match serial {
                Serial::Egress(number) if number > highest.egress => {
                    return Err(format!(
                        "it holds stream {serial:?}, but only {} were opened",
                        highest.egress
                    ));
                }
                Serial::Ingress(number) if number > highest.ingress => {}
                _ => self.farewells.push_back((StreamId { anchor, serial }, Frame::Release)),
            }
        }
        Ok(())
    }

    fn serials_at(&self, anchor: Boot) -> Serials {
        self.serials.get(&anchor).copied().unwrap_or_default()
    }

    fn placed_at(&self, anchor: Boot) -> impl Iterator<Item = (Serial, Key)> {
        let id = |serial| StreamId { anchor, serial };
        self.placed
            .range(id(Serial::Ingress(0))..=id(Serial::Egress(u64::MAX)))
            .map(|(id, key)| (id.serial, *key))
    }
}
