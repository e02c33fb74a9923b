//! The receiving half of one direction of a stream.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::{ACK_BYTES, Ending, Frame, Progress, Violation, WINDOW_BYTES, discard};
use crate::Offset;
use crate::sabotage::Safeguard;

/// Drops what it has seen before, holds the rest until it is consumed, and acknowledges that.
///
/// What it has sent on the current link is not part of its saved state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receiver {
    received: Progress,
    /// The bytes just before `received`, or before the ending.
    unread: BytesMut,
    ending: Option<Ending>,
    stopped: bool,
    sent: Sent,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sent {
    ack: Offset,
    stop: bool,
    /// Whether `ack` may have been lost.
    is_in_doubt: bool,
}

/// What must be kept of a [`Receiver`] for it to go on in another process.
#[allow(missing_docs, reason = "the fields are the receiver's")]
pub struct ReceiverState {
    pub received: Progress,
    pub unread: Bytes,
    pub ending: Option<Ending>,
    pub stopped: bool,
}

impl Receiver {
    /// A copy of its state.
    pub fn state(&self) -> ReceiverState {
        let Self { received, ref unread, ending, stopped, sent: _ } = *self;
        ReceiverState { received, unread: Bytes::copy_from_slice(unread), ending, stopped }
    }

    /// The receiver in that state.
    pub fn restore(ReceiverState { received, unread, ending, stopped }: ReceiverState) -> Self {
        Self { received, unread: unread.into(), ending, stopped, sent: Sent::default() }
    }

    /// What the sender must [rewind](super::Sender::rewind) to.
    pub fn progress(&self) -> Progress {
        self.received
    }

    /// The part of `bytes`, which start at `offset`, that has not arrived before.
    pub fn unseen<'a>(&self, offset: Offset, bytes: &'a [u8]) -> Result<&'a [u8], Violation> {
        self.unseen_within(WINDOW_BYTES, offset, bytes)
    }

    fn unseen_within<'a>(
        &self,
        window_bytes: usize,
        offset: Offset,
        bytes: &'a [u8],
    ) -> Result<&'a [u8], Violation> {
        if self.stopped {
            return Ok(&[]);
        }
        if offset > self.received.offset {
            return Err(Violation::Gap { expected: self.received.offset, offset });
        }
        let seen = if Safeguard::Deduplication.is_disabled() {
            0
        } else {
            self.received.offset.since(offset)
        };
        let unseen = bytes.get(seen..).unwrap_or_default();
        let fits = self.ending.is_none() && self.unread.len() + unseen.len() <= window_bytes;
        if !unseen.is_empty() && !fits {
            return Err(Violation::Overrun { offset: offset.after(bytes.len()) });
        }
        Ok(unseen)
    }

    /// Takes in a `Data` frame.
    pub fn handle_data(&mut self, offset: Offset, bytes: &[u8]) -> Result<(), Violation> {
        self.handle_data_within(WINDOW_BYTES, offset, bytes)
    }

    /// The same with another window.
    pub fn handle_data_within(
        &mut self,
        window_bytes: usize,
        offset: Offset,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let unseen = self.unseen_within(window_bytes, offset, bytes)?;
        self.unread.extend_from_slice(unseen);
        self.received.offset = self.received.offset.after(unseen.len());
        self.received.digest = self.received.digest.extended(unseen);
        Ok(())
    }

    /// Counts the next bytes as received and consumed, since the reader has had them by another way.
    pub fn skip(&mut self, bytes: &[u8]) {
        self.received.offset = self.received.offset.after(bytes.len());
        self.received.digest = self.received.digest.extended(bytes);
    }

    /// Takes in an `End` frame.
    pub fn handle_end(&mut self, offset: Offset, ending: Ending) -> Result<(), Violation> {
        if self.stopped || self.ending.is_some() {
            return Ok(());
        }
        if offset != self.received.offset {
            return Err(Violation::Gap { expected: self.received.offset, offset });
        }
        self.ending = Some(ending);
        self.received.offset = offset.after(1);
        Ok(())
    }

    /// The bytes that have arrived and not been consumed.
    pub fn unread(&self) -> &[u8] {
        &self.unread
    }

    /// Consumes the first `count` unread bytes, which makes room for more.
    pub fn consume(&mut self, count: usize) {
        discard(&mut self.unread, count);
    }

    /// How this direction ends after the unread bytes, once that is known.
    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    /// Reads no more, and tells the sender so.
    pub fn stop(&mut self) {
        self.stopped = true;
        self.unread = BytesMut::new();
    }

    /// Whether [`Self::stop`] was called.
    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    /// Resends the `Ack` or `Stop` that may have been lost with a link, but acknowledges nothing
    /// new. A program must journal a new `Ack`, and a sleeping one would then be loaded for a
    /// checkpoint.
    pub fn repeat(&mut self) {
        self.sent = Sent { is_in_doubt: true, stop: false, ..self.sent };
    }

    /// The next `Ack` or `Stop` that is due.
    pub fn poll_frame(&mut self) -> Option<Frame> {
        if self.stopped {
            return (!std::mem::replace(&mut self.sent.stop, true)).then_some(Frame::Stop);
        }
        let ending_unread = self.ending.is_some() && !self.unread.is_empty();
        let unconsumed = self.unread.len() + usize::from(ending_unread);
        let consumed = Offset(self.received.offset.0.saturating_sub(unconsumed as u64));

        let has_read_all = self.ending.is_some() && !ending_unread;
        let is_new = consumed.since(self.sent.ack) >= if has_read_all { 1 } else { ACK_BYTES };
        if is_new {
            self.sent.ack = consumed;
        }
        let is_repeated = std::mem::take(&mut self.sent.is_in_doubt) && self.sent.ack > Offset(0);
        (is_new || is_repeated).then_some(Frame::Ack(self.sent.ack))
    }
}
