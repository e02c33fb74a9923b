//! A sleeper's streams: where each stands, without the bytes that it holds.

use std::collections::BTreeMap;

use driftwood_http::websocket::Messages;
use driftwood_protocol::link::{Holdings, Seen};
use driftwood_protocol::stream::{Opening, Progress, Summary};
use driftwood_protocol::turn::Cause;
use driftwood_protocol::{Boot, Frame, Offset, Serial, StreamId};

use super::turns::messages_in;
use super::{Serials, Streams};

pub(crate) struct RestingStreams {
    placed: BTreeMap<StreamId, Resting>,
    serials: BTreeMap<Boot, Serials>,
    pub awaits_route: bool,
    pub is_held: bool,
    pub summaries: Vec<Summary>,
}

struct Resting {
    received: Progress,
    /// All that it has written, unless the anchor has said that it reads no more.
    sent: Option<Progress>,
    acknowledged: Offset,
    is_dialling: bool,
    /// The `Ack`, `Stop` or `Closed` that it would say on a new link.
    reminder: Option<Frame>,
    /// Where a user's WebSocket stands, unless its next bytes are some that the guest has had.
    messages: Option<Messages>,
}

impl Streams {
    pub fn into_resting(mut self) -> RestingStreams {
        let summaries = self.summaries();
        let is_held = self.is_held;
        let awaits_route =
            !is_held && self.unrouted().into_iter().any(|key| !self.is_behind_closed(key));
        let notices =
            self.placed.values().filter_map(|key| Some((*key, self.closed_notice(*key)?)));
        let mut notices = BTreeMap::from_iter(notices);
        let placed = self.placed.iter().filter_map(|(id, key)| {
            let stream = self.all.get_mut(key)?;
            let resting = Resting {
                received: stream.receiver.progress(),
                sent: stream.sender.progress(),
                acknowledged: stream.sender.acknowledged(),
                is_dialling: stream.is_dialling,
                reminder: notices.remove(key).or_else(|| stream.receiver.poll_frame()),
                messages: stream
                    .messages()
                    .filter(|_| self.resumables.repeated(*key, 1) == 0)
                    .cloned(),
            };
            Some((*id, resting))
        });
        RestingStreams {
            placed: placed.collect(),
            serials: self.serials,
            awaits_route,
            is_held,
            summaries,
        }
    }
}

impl RestingStreams {
    pub fn anchors(&self) -> impl Iterator<Item = Boot> {
        self.placed.keys().map(|id| id.anchor)
    }

    pub fn holdings(&self, anchor: Boot) -> Holdings {
        let seen =
            |(id, it): (&StreamId, &Resting)| Seen { serial: id.serial, progress: it.received };
        Holdings { accepted: self.accepted(anchor), streams: self.at(anchor).map(seen).collect() }
    }

    pub fn resync(&self, anchor: Boot, seen: &[Seen]) -> Option<Vec<(StreamId, Frame)>> {
        let mut theirs: BTreeMap<_, _> = seen.iter().map(|it| (it.serial, it.progress)).collect();
        let is_in_step = self.at(anchor).all(|(id, ours)| {
            theirs.remove(&id.serial).is_some_and(|seen| ours.sent.is_none_or(|sent| sent == seen))
        });
        let reminders = self.at(anchor).filter_map(|(id, it)| Some((*id, it.reminder.clone()?)));
        (is_in_step && theirs.is_empty()).then(|| reminders.collect())
    }

    /// When in doubt it says yes, which costs only a wake.
    pub fn is_news(&self, id: StreamId, frame: &Frame) -> bool {
        match (self.placed.get(&id), frame, id.serial) {
            (None, Frame::Open(_), Serial::Ingress(serial)) => serial > self.accepted(id.anchor),
            (None, ..) | (Some(Resting { sent: None, .. }), Frame::Ack(_) | Frame::Stop, _) => {
                false
            }
            (Some(stream), Frame::Ack(offset), _) => {
                stream.is_dialling || *offset > stream.acknowledged
            }
            (Some(_), ..) => true,
        }
    }

    /// What kind of input `frame` brings, if it surely is one that begins a turn. Only the program knows
    /// whether a later attempt at a connection or a call is new.
    pub fn cause_of(&self, id: StreamId, frame: &Frame) -> Option<Cause> {
        match frame {
            Frame::Open(opening) if self.is_news(id, frame) => match **opening {
                Opening::Ingress => Some(Cause::Request),
                Opening::Resumable { claim, .. } if claim.is_new && claim.attempt == 1 => {
                    Some(Cause::Request)
                }
                Opening::FromParent { attempt: 1, .. } => Some(Cause::Parent),
                _ => None,
            },
            Frame::Data { offset, bytes } => {
                let stream = self.placed.get(&id).filter(|it| it.received.offset == *offset)?;
                messages_in(stream.messages.as_ref()?, bytes).next().map(|_| Cause::Message)
            }
            _ => None,
        }
    }

    pub fn witnesses(&self) -> impl Iterator<Item = Boot> {
        self.serials.keys().copied()
    }

    pub fn serials_at(&self, anchor: Boot) -> Serials {
        self.serials.get(&anchor).copied().unwrap_or_default()
    }

    fn accepted(&self, anchor: Boot) -> u64 {
        self.serials_at(anchor).ingress
    }

    fn at(&self, anchor: Boot) -> impl Iterator<Item = (&StreamId, &Resting)> {
        self.placed.iter().filter(move |(id, _)| id.anchor == anchor)
    }
}
