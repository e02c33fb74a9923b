//! The sending half of one direction of a stream.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use super::{Ending, FRAME_BYTES, Frame, Progress, Violation, WINDOW_BYTES, discard};
use crate::Offset;
use crate::sabotage::Safeguard;

/// Keeps bytes until they are acknowledged, so that they can be sent again.
///
/// What was sent on the current link is not part of its saved state: a restored sender starts from
/// the last acknowledgement until it is [rewound](Self::rewind).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    acknowledged: Progress,
    /// The bytes from `acknowledged` on.
    kept: BytesMut,
    /// The ending, and its offset.
    end: Option<(Offset, Ending)>,
    stopped: bool,
    sent: Offset,
}

/// What must be kept of a [`Sender`] for it to go on in another process.
#[allow(missing_docs, reason = "the fields are the sender's")]
pub struct SenderState {
    pub acknowledged: Progress,
    pub kept: Bytes,
    pub end: Option<(Offset, Ending)>,
    pub stopped: bool,
}

impl Sender {
    /// A copy of its state.
    pub fn state(&self) -> SenderState {
        let Self { acknowledged, ref kept, end, stopped, sent: _ } = *self;
        SenderState { acknowledged, kept: Bytes::copy_from_slice(kept), end, stopped }
    }

    /// The sender in that state, unless its ending is not where its bytes end.
    pub fn restore(SenderState { acknowledged, kept, end, stopped }: SenderState) -> Option<Self> {
        let after_kept = acknowledged.offset.after(kept.len());
        let fits = end.is_none_or(|(end, _)| {
            stopped || end == after_kept || kept.is_empty() && end.after(1) == after_kept
        });
        fits.then(|| Self { acknowledged, kept: kept.into(), end, stopped, sent: Offset(0) })
    }

    /// Adds bytes. The caller bounds them by watching [`Self::kept_bytes`].
    pub fn write(&mut self, bytes: &[u8]) {
        if self.is_open() {
            self.kept.extend_from_slice(bytes);
        }
    }

    /// Ends this direction, unless it has ended.
    pub fn end(&mut self, ending: Ending) {
        self.end.get_or_insert((self.written(), ending));
    }

    /// How it has been ended, if it has.
    pub fn ending(&self) -> Option<Ending> {
        self.end.map(|(_, ending)| ending)
    }

    /// Whether anything written now would reach the other end.
    pub fn is_open(&self) -> bool {
        self.end.is_none() && !self.stopped
    }

    /// Whether the other end has said that it reads no more.
    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    /// Whether this direction is over and nothing of it will ever be asked for again.
    pub fn is_finished(&self) -> bool {
        self.stopped || self.end.is_some_and(|(offset, _)| self.acknowledged.offset > offset)
    }

    /// The bytes that await acknowledgement.
    pub fn kept(&self) -> &[u8] {
        &self.kept
    }

    /// How many bytes await acknowledgement.
    pub fn kept_bytes(&self) -> usize {
        self.kept.len()
    }

    /// Whether any of those have yet to be sent on the current link.
    pub fn has_unsent_bytes(&self) -> bool {
        self.sent.since(self.acknowledged.offset) < self.kept.len()
    }

    /// Everything before this offset has been forgotten.
    pub fn acknowledged(&self) -> Offset {
        self.acknowledged.offset
    }

    /// The receiver's progress once it has all that was written, unless it reads no more.
    pub fn progress(&self) -> Option<Progress> {
        self.progress_at(self.written()).ok().filter(|_| !self.stopped)
    }

    /// Forgets everything before `offset`.
    pub fn handle_ack(&mut self, offset: Offset) -> Result<(), Violation> {
        if self.stopped || offset <= self.acknowledged.offset {
            return Ok(());
        }
        let progress = self.progress_at(offset)?;
        let count = self.kept_before(offset).len();
        discard(&mut self.kept, count);
        self.acknowledged = progress;
        Ok(())
    }

    /// Forgets everything: nobody will read it.
    pub fn handle_stop(&mut self) {
        self.stopped = true;
        self.kept = BytesMut::new();
    }

    /// Sends again from where the receiver is, having checked that it saw what we would have sent.
    pub fn rewind(&mut self, theirs: Progress) -> Result<(), Violation> {
        if self.stopped {
            return Ok(());
        }
        let Progress { offset, digest: ours } = self.progress_at(theirs.offset)?;
        if ours != theirs.digest && !Safeguard::DivergenceCheck.is_disabled() {
            return Err(Violation::Contradiction { offset, ours, theirs: theirs.digest });
        }
        self.sent = if Safeguard::Deduplication.is_disabled() { Offset(0) } else { offset };
        Ok(())
    }

    /// The next `Data` or `End` that the window allows.
    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.poll_frame_within(WINDOW_BYTES)
    }

    /// The same with another window.
    pub fn poll_frame_within(&mut self, window_bytes: usize) -> Option<Frame> {
        if self.stopped {
            return None;
        }
        let offset = self.sent.max(self.acknowledged.offset);
        let start = offset.since(self.acknowledged.offset);
        let stop = self.kept.len().min(window_bytes).min(start + FRAME_BYTES);
        if start < stop {
            self.sent = offset.after(stop - start);
            return Some(Frame::Data {
                offset,
                bytes: Bytes::copy_from_slice(&self.kept[start..stop]),
            });
        }
        let (_, ending) = self.end.filter(|(end, _)| *end == offset)?;
        self.sent = offset.after(1);
        Some(Frame::End { offset, ending })
    }

    /// The offset after everything written, the ending included.
    fn written(&self) -> Offset {
        match self.end {
            Some((offset, _)) => offset.after(1),
            None => self.acknowledged.offset.after(self.kept.len()),
        }
    }

    fn kept_before(&self, offset: Offset) -> &[u8] {
        &self.kept[..offset.since(self.acknowledged.offset).min(self.kept.len())]
    }

    fn progress_at(&self, offset: Offset) -> Result<Progress, Violation> {
        let (acknowledged, written) = (self.acknowledged.offset, self.written());
        if offset < acknowledged || offset > written {
            return Err(Violation::OutOfRange { offset, acknowledged, written });
        }
        Ok(Progress { offset, digest: self.acknowledged.digest.extended(self.kept_before(offset)) })
    }
}
