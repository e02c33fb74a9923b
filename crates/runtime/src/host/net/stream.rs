//! One stream, as the guest reads and writes it.

use driftwood_protocol::stream::{
    ACK_BYTES, Ending, Failure, LAST_WINDOW_BYTES, Opening, Receiver, Sender, Summary,
};
use driftwood_protocol::upgrade::STATE_BYTES_MAX;
use driftwood_protocol::{Boot, Frame, Retry, StreamId};

use super::dialogue::Dialogue;
use super::reply::Reply;
use crate::format::{convert, stored};
use crate::host::Error;

/// How much unacknowledged output makes a write block.
pub(super) const SEND_BUFFER_BYTES: usize = 256 << 10;
const _: () = assert!(SEND_BUFFER_BYTES >= 2 * ACK_BYTES, "a writer would wait for ever");
/// The guest never waits for a user who is absent. If it writes more than this, the connection breaks.
pub(super) const ABSENT_BUFFER_BYTES: usize = 4 << 20;
const _: () = assert!(
    ABSENT_BUFFER_BYTES + SEND_BUFFER_BYTES <= LAST_WINDOW_BYTES,
    "a stop would lose output"
);
/// The host takes an answer to its own call only once that is whole, so all of it must fit.
const ANSWER_BUFFER_BYTES: usize = STATE_BYTES_MAX + SEND_BUFFER_BYTES;

pub(super) struct Stream {
    pub place: Place,
    /// The contents of its `Open` frame, if the program opened it.
    pub opening: Option<Box<Opening>>,
    pub sender: Sender,
    pub receiver: Receiver,
    /// The guest has closed it. The stream stays until its output is acknowledged.
    pub closed: bool,
    /// Whether `Open` has been sent on the current link.
    pub announced: bool,
    /// Whether the guest waits to hear that the connection is made. It is stored with the socket.
    pub is_dialling: bool,
    /// A `Closed` or a `Journaled` that has yet to be sent on the current link.
    pub notice: Option<Frame>,
    /// Only a user's connection has one.
    pub dialogue: Option<Box<Dialogue>>,
    /// Only a user's request that came in a turn has one, or a subscription of the guest's. It is stored in the checkpoint's appendix.
    pub reply: Option<Box<Reply>>,
    /// The hash of the id of the alarm whose request it brings. It is stored in the checkpoint's addendum.
    pub alarm: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) enum Place {
    /// Waits for a route to any anchor but `avoid`, where its previous attempt was lost.
    Unrouted {
        avoid: Option<Boot>,
    },
    At(StreamId),
    /// No anchor holds it any more. What had arrived can still be read.
    Dead {
        anchor: Boot,
        failure: Failure,
    },
    /// The host itself is calling the guest, for an upgrade.
    Local,
    /// A parent's call has lost its anchor, and waits for its next attempt. The guest sees only a pause.
    Parked,
    /// A user who can resume has lost its socket or its anchor. The guest sees only a pause.
    Absent,
    /// It brings an alarm's request. Nobody reads the answer.
    Alarm,
}

impl Stream {
    pub fn new(place: Place, opening: Option<Box<Opening>>) -> Self {
        let (sender, receiver) = Default::default();
        Self {
            place,
            opening,
            sender,
            receiver,
            closed: false,
            announced: false,
            is_dialling: false,
            notice: None,
            dialogue: None,
            reply: None,
            alarm: None,
        }
    }

    /// How reading ends once the unread bytes are gone, if that is known.
    pub fn ending(&self) -> Option<Ending> {
        match self.place {
            _ if self.receiver.is_stopped() => Some(Ending::Clean),
            Place::Dead { failure, .. } => self.receiver.ending().or(Some(Ending::Broken(failure))),
            // A server may end its answer, and then wait for its client to close.
            Place::Alarm if !self.sender.is_open() => Some(Ending::Clean),
            Place::Unrouted { .. }
            | Place::At(_)
            | Place::Local
            | Place::Parked
            | Place::Absent
            | Place::Alarm => self.receiver.ending(),
        }
    }

    /// The anchor that holds it, or last did.
    pub fn anchor(&self) -> Option<Boot> {
        match self.place {
            Place::At(StreamId { anchor, .. }) | Place::Dead { anchor, .. } => Some(anchor),
            Place::Unrouted { .. }
            | Place::Local
            | Place::Parked
            | Place::Absent
            | Place::Alarm => None,
        }
    }

    pub fn is_local(&self) -> bool {
        matches!(self.place, Place::Local)
    }

    /// Whether a user who can resume has neither said goodbye nor been given up.
    pub fn may_resume(&self) -> bool {
        !self.sender.is_finished() && self.receiver.ending().is_none()
    }

    /// Whether any byte has ever arrived.
    pub fn has_received(&self) -> bool {
        self.receiver.progress().offset.0 > u64::from(self.receiver.ending().is_some())
    }

    /// Whether nothing has been consumed of what it has received.
    pub fn is_unread(&self) -> bool {
        let end = u64::from(self.receiver.ending().is_some());
        self.receiver.progress().offset.0 == self.receiver.unread().len() as u64 + end
    }

    pub fn is_for_child(&self) -> bool {
        matches!(self.opening.as_deref(), Some(Opening::Effect { rule, .. }) if rule.to.app().is_some())
    }

    /// Whether it is an effect that may be sent again, and whose answer has not begun.
    pub fn is_repeatable(&self) -> bool {
        let Some(Opening::Effect { rule, is_only_attempt: false, .. }) = self.opening.as_deref()
        else {
            return false;
        };
        (rule.retry != Retry::Never || self.is_for_child())
            && !self.has_received()
            && self.ending().is_none()
    }

    /// What a read would return. Empty at a clean end.
    pub fn readable(&self) -> Result<&[u8], Error> {
        match (self.receiver.unread(), self.ending()) {
            ([], None) => Err(Error::WouldBlock),
            ([], Some(Ending::Broken(failure))) => Err(error_of(failure)),
            (unread, _) => Ok(unread),
        }
    }

    /// How much a write would take.
    pub fn room(&self) -> Result<usize, Error> {
        self.room_within(if self.is_local() { ANSWER_BUFFER_BYTES } else { SEND_BUFFER_BYTES })
    }

    pub fn room_within(&self, buffer_bytes: usize) -> Result<usize, Error> {
        match (self.place, buffer_bytes.saturating_sub(self.sender.kept_bytes())) {
            (Place::Dead { failure, .. }, _) => Err(error_of(failure)),
            _ if !self.sender.is_open() => Err(Error::BrokenPipe),
            (Place::Absent, _) => Ok(SEND_BUFFER_BYTES),
            (_, 0) => Err(Error::WouldBlock),
            (_, room) => Ok(room),
        }
    }

    /// Whether an anchor has yet to acknowledge some of its output.
    pub fn has_unacknowledged_output(&self) -> bool {
        let sender = &self.sender;
        let pending =
            if sender.is_open() { sender.kept_bytes() > 0 } else { !sender.is_finished() };
        pending && !matches!(self.place, Place::Dead { .. } | Place::Parked | Place::Alarm)
    }

    /// Whether the guest may be holding output that there was no room for. A guest writes again only
    /// once its next piece fits, so that can be so before the buffer is full.
    pub fn is_backed_up(&self) -> bool {
        !matches!(self.place, Place::Local | Place::Absent)
            && self.sender.is_open()
            && self.sender.kept_bytes() > SEND_BUFFER_BYTES / 2
    }

    pub fn summary(&self) -> Summary {
        let (rule, key) = match self.opening.as_deref() {
            Some(Opening::Effect { rule, key, .. }) => (Some(rule), Some(key.clone())),
            Some(Opening::Raw(rule)) => (Some(rule), None),
            Some(Opening::Ingress | Opening::FromParent { .. } | Opening::Resumable { .. })
            | None => (None, None),
        };
        // An end takes up one offset.
        let received = self.receiver.progress().offset.0;
        Summary {
            anchor: if let Place::At(id) = self.place { Some(id.anchor) } else { None },
            to: rule.map(|rule| rule.to.to_string()),
            key,
            is_held: false,
            request: None,
            received_bytes: received.saturating_sub(self.receiver.ending().is_some().into()),
            sent_bytes: self.sender.acknowledged().after(self.sender.kept_bytes()).0,
        }
    }

    pub fn poll_frame(&mut self) -> Option<Frame> {
        if let Some(opening) = self.opening.as_ref().filter(|_| !self.announced) {
            self.announced = true;
            return Some(Frame::Open(opening.clone()));
        }
        let notice = self.notice.take();
        notice.or_else(|| self.sender.poll_frame()).or_else(|| self.receiver.poll_frame())
    }
}

fn error_of(failure: Failure) -> Error {
    if failure == Failure::Unreachable { Error::Refused } else { Error::Reset }
}

convert!(struct Stream as stored::Stream {
    place, opening, sender, receiver, closed, dialogue,
} without { announced, is_dialling, notice, reply, alarm });
convert!(enum Place as stored::Place {
    Unrouted { avoid }, At(id), Dead { anchor, failure }, Local, Parked, Absent, Alarm,
});
