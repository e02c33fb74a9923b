//! Frames for anchors, and the attach handshake that finds out which bytes they lack.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use driftwood_protocol::link::{Holdings, Seen};
use driftwood_protocol::stream::{Ending, LAST_WINDOW_BYTES, Progress, Summary, WINDOW_BYTES};
use driftwood_protocol::{Boot, Frame, Offset, Serial, StreamId};

use super::Streams;
use crate::host::net::stream::{Place, Stream};

impl Streams {
    pub fn poll_output(&mut self) -> Option<(StreamId, Frame)> {
        while let Some(&id) = self.touched.first() {
            let stream = self.placed.get(&id).and_then(|key| self.all.get_mut(key));
            if let Some(frame) = stream.and_then(Stream::poll_frame) {
                return Some((id, frame));
            }
            self.touched.pop_first();
        }
        self.final_frames.pop_front()
    }

    /// What follows [`Self::poll_output`] for users who can resume, if the program will not wait for them.
    pub fn poll_last_output(&mut self) -> Option<(StreamId, Frame)> {
        self.resumables.open.keys().find_map(|key| {
            let Stream { place: Place::At(id), sender, .. } = self.all.get_mut(key)? else {
                return None;
            };
            Some((*id, sender.poll_frame_within(LAST_WINDOW_BYTES)?))
        })
    }

    /// More of a request, whose anchor has acknowledged it `upto` there too late for the journal.
    pub fn poll_rest_of_request(&mut self, id: StreamId, upto: Offset) -> Option<Frame> {
        let key = self.placed.get(&id).filter(|_| matches!(id.serial, Serial::Egress(_)))?;
        let sender = &mut self.all.get_mut(key)?.sender;
        sender.poll_frame_within(WINDOW_BYTES.saturating_add(upto.since(sender.acknowledged())))
    }

    /// Whether a request has yet to leave for `anchor` in full, other than those that it `has_refused`.
    pub fn is_uploading_to(&self, anchor: Boot, has_refused: impl Fn(StreamId) -> bool) -> bool {
        self.placed_at(anchor).any(|(serial, key)| {
            matches!(serial, Serial::Egress(_))
                && self.get(key).sender.has_unsent_bytes()
                && !has_refused(StreamId { anchor, serial })
        })
    }

    /// Nothing is sent during replay. The attach handshake later finds out what anchors still lack.
    pub fn discard_output(&mut self) {
        self.touched.clear();
        self.final_frames.clear();
    }

    pub fn is_drained(&self) -> bool {
        let mut held =
            self.all.values().filter(|it| !matches!(it.place, Place::Local | Place::Absent));
        held.all(|stream| !stream.has_unacknowledged_output()) && self.closed_requests() == 0
    }

    /// How many raw connections have output, and no anchor yet.
    pub fn unrouted_writers(&self) -> usize {
        let unrouted = self.all.values().filter(|it| matches!(it.place, Place::Unrouted { .. }));
        unrouted.filter(|it| it.is_raw() && it.sender.kept_bytes() > 0).count()
    }

    pub fn may_owe_output_to(&self, anchor: Boot) -> bool {
        self.placed_at(anchor).any(|(_, key)| self.get(key).has_unacknowledged_output())
    }

    pub fn summaries(&self) -> Vec<Summary> {
        let summary = |stream: &Stream| match self.is_holding(stream) {
            true => Summary { is_held: true, request: stream.request_line(), ..stream.summary() },
            false => stream.summary(),
        };
        let with_peers =
            self.all.values().filter(|it| !matches!(it.place, Place::Local | Place::Alarm));
        with_peers.map(summary).collect()
    }

    /// The next anchor, in order, that holds a stream.
    pub fn anchor_after(&self, previous: Option<Boot>) -> Option<Boot> {
        let last = previous.map(|anchor| StreamId { anchor, serial: Serial::Egress(u64::MAX) });
        let mut rest = self.placed.range((last.map_or(Unbounded, Excluded), Unbounded));
        rest.next().map(|(id, _)| id.anchor)
    }

    /// A user who has only finished writing still waits for an answer, and counts.
    pub fn newest_users_anchor(&self) -> Option<Boot> {
        self.users_anchors().next()
    }

    /// The anchor of each user or parent who is still connected, newest first.
    pub fn users_anchors(&self) -> impl Iterator<Item = Boot> {
        self.all.values().rev().filter_map(|stream| match (stream.place, stream.ending()) {
            _ if stream.closed => None,
            (_, Some(Ending::Broken(_))) => None,
            (Place::At(StreamId { anchor, serial: Serial::Ingress(_) }), _) => Some(anchor),
            _ => None,
        })
    }

    pub fn holdings(&self, anchor: Boot) -> Holdings {
        let seen = |(serial, key)| Seen { serial, progress: self.get(key).receiver.progress() };
        Holdings {
            accepted: self.serials_at(anchor).ingress,
            streams: self.placed_at(anchor).map(seen).collect(),
        }
    }

    /// Fails, with a description, if the anchor has received output that this program did not
    /// produce.
    pub fn resync(&mut self, anchor: Boot, seen: &[Seen]) -> Result<(), String> {
        let mut theirs: BTreeMap<_, _> =
            seen.iter().map(|seen| (seen.serial, seen.progress)).collect();
        for (serial, key) in Vec::from_iter(self.placed_at(anchor)) {
            let notice = self.closed_notice(key);
            let stream = self.touch(key);
            stream.notice = notice;
            stream.receiver.repeat();
            if let Some(progress) = theirs.remove(&serial) {
                stream.announced = true;
                stream
                    .sender
                    .rewind(progress)
                    .map_err(|violation| format!("on stream {serial:?}, {violation}"))?;
            } else {
                // Either the anchor never received its `Open`, or it has dropped the stream and
                // will send a reset.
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
                _ => self.final_frames.push_back((StreamId { anchor, serial }, Frame::Release)),
            }
        }
        Ok(())
    }
}
