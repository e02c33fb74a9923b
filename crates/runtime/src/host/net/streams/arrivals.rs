//! Frames from anchors: discarding duplicates, and applying the rest.

use driftwood_protocol::stream::{Failure, Opening};
use driftwood_protocol::{Boot, Frame, Serial, StreamId};

use super::parents_calls::KEY_BYTES_MAX;
use super::{Arrival, InvalidArrival, Key, MAX_STREAMS, Streams};
use crate::host::net::dialogue::Dialogue;
use crate::host::net::stream::{Place, Stream};

/// How many users may wait for the guest to accept them.
const BACKLOG: usize = 128;

impl Streams {
    /// What is new in a frame, if anything.
    pub fn deduplicate<'a>(
        &self,
        id: StreamId,
        frame: &'a Frame,
    ) -> Result<Option<Arrival<'a>>, InvalidArrival> {
        let Some(&key) = self.placed.get(&id) else {
            return Ok(match (frame, id.serial) {
                (Frame::Open(opening), Serial::Ingress(serial))
                    if serial > self.serials_at(id.anchor).ingress =>
                {
                    let anchor = id.anchor;
                    Some(match **opening {
                        Opening::FromParent { ref key, attempt, interface }
                            if key.len() <= KEY_BYTES_MAX =>
                        {
                            if self.parents_calls.is_overtaken(key, attempt) {
                                Arrival::OvertakenCall { anchor, serial, key }
                            } else {
                                Arrival::FromParent { anchor, serial, key, attempt, interface }
                            }
                        }
                        Opening::Resumable { claim, ref request } => {
                            let request =
                                if self.resumables.is_first(claim) { &request[..] } else { &[] };
                            Arrival::Resumable { anchor, serial, claim, request }
                        }
                        _ => Arrival::Connection { anchor, serial },
                    })
                }
                _ => None,
            });
        };
        let Stream { sender, receiver, is_dialling, .. } = self.get(key);
        Ok(match *frame {
            Frame::Data { offset, ref bytes } => {
                let unseen = receiver.unseen(offset, bytes).map_err(|_| InvalidArrival)?;
                (!unseen.is_empty()).then_some(Arrival::Data(key, unseen))
            }
            Frame::End { .. } if receiver.is_stopped() || receiver.ending().is_some() => None,
            Frame::End { offset, .. } if offset != receiver.progress().offset => {
                return Err(InvalidArrival);
            }
            Frame::End { ending, .. } => Some(Arrival::End(key, ending)),
            Frame::Ack(offset) if !sender.is_stopped() && offset > sender.acknowledged() => {
                Some(Arrival::Ack(key, offset))
            }
            Frame::Ack(_) => is_dialling.then_some(Arrival::Dialled(key)),
            Frame::Stop if sender.is_stopped() => None,
            Frame::Stop => Some(Arrival::Stop(key)),
            Frame::Reset(failure) => Some(Arrival::Reset(key, failure)),
            Frame::Open(_) | Frame::Release | Frame::Closed { .. } | Frame::Journaled(_) => None,
        })
    }

    /// Whether the stream is that of a user who has been neither admitted nor turned away.
    pub fn is_new_user(&self, id: StreamId) -> bool {
        matches!(id.serial, Serial::Ingress(serial) if serial > self.serials_at(id.anchor).ingress)
    }

    /// Whether a user would be turned away only because the guest has yet to accept others.
    pub fn is_backlog_full(&self) -> bool {
        !self.refusing && self.backlog.len() >= BACKLOG
    }

    pub fn deduplicate_route(&self, route: Option<Boot>) -> Option<Arrival<'static>> {
        let avoids = |stream: &Stream| matches!(stream.place, Place::Unrouted { avoid: Some(_) });
        let is_new =
            route != self.outgoing.route || route.is_some() && self.all.values().any(avoids);
        is_new.then_some(Arrival::Route(route))
    }

    pub fn deduplicate_loss(&self, anchor: Boot) -> Option<Arrival<'static>> {
        (self.serials.contains_key(&anchor) || self.outgoing.route == Some(anchor))
            .then_some(Arrival::AnchorLost(anchor))
    }

    /// Tells the anchor to drop a stream, and returns the reset that the guest must see.
    pub fn abort(&mut self, id: StreamId) -> Option<Arrival<'static>> {
        let key = *self.placed.get(&id)?;
        self.final_frames.push_back((id, Frame::Reset(Failure::Aborted)));
        Some(Arrival::Reset(key, Failure::Unknown))
    }

    /// Takes one effect away from `anchor`, if it can go through another without the guest knowing.
    pub fn withdraw_effect(&mut self, anchor: Boot) -> Option<Arrival<'static>> {
        let is_movable = |key| self.get(key).is_repeatable() || self.is_given_up(key);
        let (_, key) = self.placed_at(anchor).find(|(_, key)| is_movable(*key))?;
        self.withdraw(key)
    }

    /// One of the streams that the program has opened at `anchor`. A raw one counts only if it `is_awaited`.
    pub(in crate::host) fn outgoing_at(
        &self,
        anchor: Boot,
        is_awaited: impl Fn(Key) -> bool,
    ) -> Option<(StreamId, Key)> {
        let mut outgoing = self.placed_at(anchor).filter(|it| matches!(it.0, Serial::Egress(_)));
        let (serial, key) =
            outgoing.find(|(_, key)| !self.get(*key).is_raw() || is_awaited(*key))?;
        Some((StreamId { anchor, serial }, key))
    }

    /// Takes a stream away from its anchor, if the route leads to another.
    pub(in crate::host::net) fn withdraw(&mut self, key: Key) -> Option<Arrival<'static>> {
        let Place::At(id) = self.get(key).place else { return None };
        self.has_route_around(id.anchor).then(|| self.take_from(id, key))
    }

    pub fn take_from(&mut self, id: StreamId, key: Key) -> Arrival<'static> {
        // A child that is left with half a call would refuse the next attempt.
        let is_for_child = self.get(key).is_for_child();
        let frame = if is_for_child { Frame::Release } else { Frame::Reset(Failure::Aborted) };
        self.final_frames.push_back((id, frame));
        Arrival::Reset(key, Failure::AnchorLost)
    }

    /// The stream has no anchor, but may have had one in a past that the program does not know.
    fn doubt(&mut self, key: Key) {
        let stream = self.touch(key);
        stream.place = Place::Dead { anchor: Boot::default(), failure: Failure::Unknown };
        stream.sender.handle_stop();
        self.collect(key);
    }

    pub fn has_route_around(&self, anchor: Boot) -> bool {
        self.outgoing.route.is_some_and(|route| route != anchor)
    }

    /// Journals from before the record `OutgoingApart` were shown half of an answer's head.
    pub fn awaits_rest_of_head(&self, key: Key) -> bool {
        let stream = self.get(key);
        self.are_outgoing_apart()
            && stream.opening.is_some()
            && crate::host::net::gathering::lacks_rest_of_head(stream.receiver.unread())
    }

    /// Whether an arrival neither begins nor ends anything.
    pub fn is_mid_stream(&self, arrival: Arrival<'_>) -> bool {
        match arrival {
            Arrival::Data(key, _) => {
                self.all.get(&key).is_some_and(Stream::has_received)
                    && !self.awaits_rest_of_head(key)
            }
            Arrival::Ack(..) => true,
            _ => false,
        }
    }

    pub(in crate::host::net) fn apply(
        &mut self,
        arrival: Arrival<'_>,
    ) -> Result<(), InvalidArrival> {
        match arrival {
            Arrival::Data(key, bytes) => self.handle_data(key, bytes)?,
            Arrival::End(key, ending) => {
                let receiver = &mut self.touch_existing(key)?.receiver;
                receiver
                    .handle_end(receiver.progress().offset, ending)
                    .map_err(|_| InvalidArrival)?;
                self.note_hang_up(key);
                self.outgoing.closed.handle_change(key);
            }
            Arrival::Ack(key, offset) => {
                let stream = self.touch_existing(key)?;
                stream.sender.handle_ack(offset).map_err(|_| InvalidArrival)?;
                // An anchor sends only its latest receipt, so this may stand for that of the dial too.
                stream.is_dialling = false;
                self.collect(key);
            }
            Arrival::Stop(key) => {
                self.note_hang_up(key);
                self.touch_existing(key)?.sender.handle_stop();
                self.collect(key);
            }
            Arrival::Reset(key, Failure::Aborted) if self.is_unrouted(key) => self.sever(key),
            Arrival::Reset(key, _) if self.is_unrouted(key) => self.doubt(key),
            Arrival::Reset(key, failure) => {
                self.release_lost_user(key, failure);
                self.mark_dead(key, failure)?;
            }
            Arrival::Connection { anchor, serial } => {
                let id = self.count_connection(anchor, serial);
                self.admit_connection(id, Dialogue::new());
            }
            Arrival::FromParent { anchor, serial, key, attempt, interface } => {
                let id = self.count_connection(anchor, serial);
                self.admit_from_parent(id, key, attempt, interface);
            }
            Arrival::OvertakenCall { anchor, serial, key } => {
                let id = self.count_connection(anchor, serial);
                self.admit_new_call(id, key, 1);
            }
            Arrival::Resumable { anchor, serial, claim, request } => {
                let id = self.count_connection(anchor, serial);
                self.admit_resumable(id, claim, request);
            }
            Arrival::TurnAway { anchor, serial } => self.turn_away(anchor, serial)?,
            Arrival::ParentsCalls(carried) => self.inherit_parents_calls(carried)?,
            Arrival::Route(route) => {
                self.outgoing.route = route;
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
                self.outgoing.forget_anchors(|it| *it == anchor);
                self.serials.remove(&anchor);
                for (_, key) in Vec::from_iter(self.placed_at(anchor)) {
                    self.mark_dead(key, Failure::AnchorLost)?;
                }
            }
            Arrival::Hold(is_held) => self.set_held(is_held),
            Arrival::Refuse(key) => {
                self.all.get(&key).filter(|it| self.is_holding(it)).ok_or(InvalidArrival)?;
                if self.outgoing.closed.contains(key) {
                    self.forget(key, Frame::Release);
                }
            }
            Arrival::RefuseContent(_) | Arrival::MoveAnswer(_) => {}
            Arrival::CondenseNames => self.resumables.condense().ok_or(InvalidArrival)?,
            Arrival::Dialled(key) => self.touch_existing(key)?.is_dialling = false,
            Arrival::EarlyPong(key, pong) => self.insert_pong(key, pong)?,
            Arrival::KeepName(name) => self.resumables.keep(name),
            Arrival::RetireName => self.resumables.retire_oldest_kept(),
            Arrival::ResendCancel(key) => self.resend_cancel(key)?,
            Arrival::Call => self.admit_call(),
            Arrival::Alarm(request) => self.admit_alarm(request)?,
            Arrival::HangUp(key) => self.hang_up(key)?,
            Arrival::Inherit { call, carried } => self.inherit(call, carried)?,
        }
        self.close_answered();
        self.advance_closed();
        Ok(())
    }

    fn handle_data(&mut self, key: Key, bytes: &[u8]) -> Result<(), InvalidArrival> {
        let Stream { receiver, dialogue, place, .. } =
            self.all.get_mut(&key).ok_or(InvalidArrival)?;
        let (repeated, bytes) = bytes.split_at(self.resumables.handle_input(key, bytes.len()));
        if !repeated.is_empty() {
            receiver.skip(repeated);
            // The user may need their acknowledgement to send more.
            if let Place::At(id) = place {
                self.touched.insert(*id);
            }
        }
        let before = receiver.progress();
        receiver.handle_data(before.offset, bytes).map_err(|_| InvalidArrival)?;
        dialogue.iter_mut().for_each(|dialogue| dialogue.handle_input(bytes));
        self.pings.get_mut(&key).into_iter().for_each(|it| it.handle_input(bytes));
        self.observe_data(key, before.offset, bytes);
        self.skip_repeated(key, before, bytes);
        self.outgoing.closed.handle_change(key);
        Ok(())
    }

    fn touch_existing(&mut self, key: Key) -> Result<&mut Stream, InvalidArrival> {
        if self.all.contains_key(&key) { Ok(self.touch(key)) } else { Err(InvalidArrival) }
    }

    pub(super) fn count_connection(&mut self, anchor: Boot, serial: u64) -> StreamId {
        self.serials.entry(anchor).or_default().ingress = serial;
        StreamId { anchor, serial: Serial::Ingress(serial) }
    }

    /// Nothing, if it is turned away.
    pub(super) fn admit_connection(&mut self, id: StreamId, dialogue: Dialogue) -> Option<Key> {
        self.make_way();
        if self.refusing || self.incoming_load() >= MAX_STREAMS || self.backlog.len() >= BACKLOG {
            self.final_frames.push_back((id, Frame::Reset(Failure::Unreachable)));
            return None;
        }
        let dialogue = Some(Box::new(dialogue));
        let key = self.insert(Stream { dialogue, ..Stream::new(Place::At(id), None) });
        self.placed.insert(id, key);
        self.backlog.push_back(key);
        Some(key)
    }

    fn mark_dead(&mut self, key: Key, failure: Failure) -> Result<(), InvalidArrival> {
        let Place::At(id) = self.all.get(&key).ok_or(InvalidArrival)?.place else {
            return Err(InvalidArrival);
        };
        if self.is_to_be_parked(key, failure) {
            self.touch(key).place = Place::Parked;
        } else if self.is_to_await_user(key, failure) {
            self.touch(key).place = Place::Absent;
            self.answer_ping(key);
        } else {
            self.note_hang_up(key);
            let stream = self.touch(key);
            stream.place = Place::Dead { anchor: id.anchor, failure };
            stream.sender.handle_stop();
        }
        self.placed.remove(&id);
        self.touched.remove(&id);
        self.collect(key);
        Ok(())
    }
}
