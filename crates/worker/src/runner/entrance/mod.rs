//! Keeps back the inputs that would begin a turn, until the executor has room for one.
//!
//! Nothing that waits here is journaled or acknowledged. So after a crash or a move it comes again from
//! its anchor, like any frame that was on its way.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::stream::Opening;
use driftwood_protocol::turn::{Cause, Turn};
use driftwood_protocol::{Frame, StreamId};
use driftwood_runtime::{Input, Program};

use crate::Asking;
use crate::speech::{PIECE_GAP_MAX, Speech};

/// A message goes on with what the program is doing if it is a piece of speech, or while a raw connection has carried something within this time.
const RAW_GAP_MAX: Duration = Duration::from_secs(1);

/// Times are the machine's uptime.
#[derive(Default)]
pub struct Entrance {
    /// Until the executor has said, nothing waits.
    asking: Option<Asking>,
    /// In the order of their arrival. The streams' windows bound it.
    waiting: Vec<(StreamId, Frame)>,
    has_asked: bool,
    /// Whether a message is among them.
    has_message: bool,
    /// Until when a message goes on with what the program is doing already.
    continues_until: Duration,
    may_be_speaking: bool,
    speech: Speech,
    raw_traffic: Option<u64>,
    /// Resuming users' requests that must come again, under later serials.
    sent_back: Vec<StreamId>,
}

impl Entrance {
    pub fn set_asking(&mut self, asking: Asking, program: &mut Program) {
        // A user may have been speaking when the program moved here. Its pieces make very short turns.
        let is_piece = |turn: Turn| {
            let took = turn.took_ms.map(Duration::from_millis);
            turn.cause == Cause::Message && took.is_some_and(|it| it < PIECE_GAP_MAX)
        };
        if self.asking.replace(asking).is_none() {
            self.may_be_speaking = program.last_turn().is_some_and(is_piece);
        }
        program.bar_alarms();
    }

    /// Takes a frame of a user's or a parent's stream. Returns those that may be delivered now, in order.
    pub fn handle_frame(
        &mut self,
        now: Duration,
        (stream, frame): (StreamId, Frame),
        program: &Program,
    ) -> impl Iterator<Item = (StreamId, Frame)> + use<> {
        let must_wait = match frame {
            Frame::Ack(_) => false,
            _ if self.holds(stream) => true,
            _ => self.begins_new_work(now, stream, &frame, program),
        };
        if must_wait {
            if self.has_message
                && matches!(frame, Frame::Data { .. })
                && self.speech.handle_piece(now)
            {
                self.continues_until = self.continues_until.max(now + PIECE_GAP_MAX);
            }
            self.waiting.push((stream, frame));
            return Vec::new().into_iter().chain(None);
        }
        // A program takes a lower serial for a repeat, so a connection that may not wait brings those before it.
        let is_open = |frame: &Frame| matches!(frame, Frame::Open(_));
        if is_open(&frame) && self.asking == Some(Asking::Always) {
            self.send_back(stream);
        }
        let overtakes = is_open(&frame)
            && self.waiting.iter().any(|(other, it)| other.anchor == stream.anchor && is_open(it));
        let before = if overtakes { std::mem::take(&mut self.waiting) } else { Vec::new() };
        before.into_iter().chain(Some((stream, frame)))
    }

    /// A resuming user's second attempt cannot wait at its anchor. Under a quota it must not be brought in either.
    fn send_back(&mut self, passing: StreamId) {
        let can_come_again = |(stream, frame): &&(StreamId, Frame)| {
            stream.anchor == passing.anchor
                && matches!(frame, Frame::Open(it) if matches!(**it, Opening::Resumable { .. }))
        };
        self.sent_back.extend(self.waiting.iter().filter(can_come_again).map(|(stream, _)| stream));
        self.waiting.retain(|(stream, _)| !self.sent_back.contains(stream));
    }

    /// A stream that the program will never hear of. Its user must be told to connect again.
    pub fn poll_sent_back(&mut self) -> Option<StreamId> {
        self.sent_back.pop()
    }

    /// Whether the stream's next frame would wait behind another.
    fn holds(&self, stream: StreamId) -> bool {
        self.waiting.iter().any(|(other, _)| *other == stream)
    }

    /// A user's pong would wait too, and one who has left sends none. Returns whether the program must run.
    pub fn answer_pings(&self, program: &mut Program) -> bool {
        let streams = BTreeSet::from_iter(self.waiting.iter().map(|(stream, _)| *stream));
        streams.into_iter().filter(|stream| program.answer_ping(*stream)).count() > 0
    }

    fn begins_new_work(
        &mut self,
        now: Duration,
        stream: StreamId,
        frame: &Frame,
        program: &Program,
    ) -> bool {
        let Some(asking) = self.asking else { return false };
        let cause = program.turn_begun_by(&Input::Frame(stream, frame.clone()));
        let was_speaking = cause.is_some() && std::mem::take(&mut self.may_be_speaking);
        let continues =
            asking == Asking::ForNewWork && (was_speaking || now < self.continues_until);
        match cause {
            Some(Cause::Request) => true,
            Some(Cause::Message) if !continues => {
                self.has_message = true;
                true
            }
            _ => {
                // What joins a turn counts too, or a user who speaks throughout one would wait at its end.
                // The first bytes of a stream are its request, and an idle program's others may be a pong.
                let is_input = matches!(frame, Frame::Data { offset, .. } if offset.0 > 0);
                if cause == Some(Cause::Message) || is_input && !program.is_idle() {
                    self.continues_until = self.continues_until.max(now + PIECE_GAP_MAX);
                }
                false
            }
        }
    }

    /// Returns whether the executor must now be asked for leave.
    pub fn poll_asking(&mut self, now: Duration, program: &Program) -> bool {
        if self.asking.is_none() || !program.is_idle() {
            return false;
        }
        let traffic = program.raw_traffic();
        if self.raw_traffic.replace(traffic).is_some_and(|before| before != traffic) {
            self.continues_until = now + RAW_GAP_MAX;
        }
        let waits = !self.waiting.is_empty() || program.has_waiting_alarm();
        waits && !std::mem::replace(&mut self.has_asked, true)
    }

    /// Whether a message waits that has turned out to be speech, or beside a raw connection that has since become busy.
    pub fn holds_up_exchange(&self, now: Duration) -> bool {
        self.has_message && self.asking == Some(Asking::ForNewWork) && now < self.continues_until
    }

    pub fn has_request(&self) -> bool {
        self.waiting.iter().any(|(_, frame)| matches!(frame, Frame::Open(_)))
    }

    pub fn is_empty(&self) -> bool {
        !self.has_asked && self.waiting.is_empty()
    }

    /// A turn may begin, or has. Returns the frames to deliver.
    pub fn open(&mut self, now: Duration, program: &mut Program) -> Vec<(StreamId, Frame)> {
        self.has_asked = false;
        if std::mem::take(&mut self.has_message) {
            self.continues_until = self.continues_until.max(now + PIECE_GAP_MAX);
        }
        program.allow_alarm();
        std::mem::take(&mut self.waiting)
    }

    /// What came over a link that has gone will come again over the next.
    pub fn retain(&mut self, is_linked: impl Fn(StreamId) -> bool) {
        self.waiting.retain(|(stream, _)| is_linked(*stream));
    }
}

#[cfg(test)]
mod tests;
