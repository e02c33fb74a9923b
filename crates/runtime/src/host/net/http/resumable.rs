//! An answer that comes in [pieces](driftwood_protocol::answer_pieces), and so can outlive its stream.
//!
//! The guest is shown only whole pieces. When the stream breaks, the unfinished one is dropped, and a
//! new stream asks for what follows the last cursor.
//!
//! A stream whose anchor is only in doubt has not broken. It stays unread as a **fallback**, until the new
//! one brings an event or the provider refuses it.

use bytes::{Buf, BytesMut};
use driftwood_protocol::answer_pieces::{FollowUp, NotAPiece, Piece};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{Boot, EgressRule, FormatLevel, Frame, Resume, Retry};

use super::Effect;
use crate::format::{convert, stored};
use crate::host::net::gathering::TOP_UP_BELOW_BYTES;
use crate::host::net::stream::Place;
use crate::host::net::streams::{Key, Streams};

pub(super) struct Resumable {
    /// Once the answer has begun, its request is only a head, and it counts the streams that have
    /// been opened since the last new cursor.
    pub effect: Effect,
    /// What the guest reads next.
    shown: BytesMut,
    unfinished: BytesMut,
    id: Option<String>,
    reached: Reached,
    /// A fork has its parent's answer, and must neither take that up nor cancel it.
    is_disowned: bool,
    /// While there is one, `unfinished` is its piece.
    fallback: Option<Key>,
}

/// What the last whole piece said.
#[derive(PartialEq, Eq)]
enum Reached {
    Nothing,
    Cursor(String),
    NoCursor,
    End,
}

/// What is to be done about an answer whose stream will bring no more.
pub(super) enum Next {
    /// The guest has seen none of it, so it is an effect without an answer.
    Unanswered,
    Resume,
    /// The guest has read all that there is.
    End {
        is_whole: bool,
    },
}

impl Resumable {
    pub fn new(effect: Effect) -> Self {
        let (shown, unfinished) = Default::default();
        Self {
            effect,
            shown,
            unfinished,
            id: None,
            reached: Reached::Nothing,
            is_disowned: false,
            fallback: None,
        }
    }

    pub fn has_begun(&self) -> bool {
        self.reached != Reached::Nothing
    }

    pub fn shown(&self) -> &[u8] {
        &self.shown
    }

    pub fn consume(&mut self, count: usize) {
        self.shown.advance(count);
    }

    pub fn held_bytes(&self) -> usize {
        self.shown.len() + self.unfinished.len()
    }

    pub fn disown(&mut self) {
        self.is_disowned = true;
    }

    pub fn fallback(&self) -> Option<Key> {
        self.fallback
    }

    pub fn find_fallback(&mut self, streams: &Streams) {
        self.fallback = streams.of_effect(&self.effect.key).find(|it| *it != self.effect.stream);
    }

    /// Gives up the fallback or the new stream, once that has shown which is needed.
    fn choose_stream(&mut self, rule: &EgressRule, streams: &mut Streams) {
        let Some(fallback) = self.fallback else { return };
        let receiver = &mut streams.touch(self.effect.stream).receiver;
        // Keepalives leave the cursor where it was, and promise nothing.
        while let Ok(Some((Piece::Events { cursor, content }, length))) =
            Piece::decode(receiver.unread())
            && matches!(&self.reached, Reached::Cursor(it) if cursor == Some(it))
            && self.shown.len() < TOP_UP_BELOW_BYTES
        {
            self.shown.extend_from_slice(content);
            receiver.consume(length);
        }
        if self.is_disowned || !receiver.unread().is_empty() {
            return self.drop_fallback(streams);
        }
        let Some(ending) = streams.get(self.effect.stream).ending() else { return };
        if has_one_reader(rule) && ending != Ending::Broken(Failure::Unreachable) {
            self.drop_fallback(streams);
        } else if !matches!(self.next(streams), Some(Next::Resume)) {
            discard(std::mem::replace(&mut self.effect.stream, fallback), streams);
            // It does not leave again before it has got further.
            (self.fallback, self.effect.sends) = (None, Retry::Idempotent.attempts_max());
        }
    }

    fn drop_fallback(&mut self, streams: &mut Streams) {
        if let Some(fallback) = self.fallback.take() {
            discard(fallback, streams);
            self.unfinished = BytesMut::new();
        }
    }

    /// Takes in what has arrived, unless the guest is far behind.
    pub fn receive(&mut self, rule: &EgressRule, streams: &mut Streams) {
        self.choose_stream(rule, streams);
        let stream = self.effect.stream;
        if self.shown.len() >= TOP_UP_BELOW_BYTES
            || streams.get(stream).receiver.unread().is_empty()
        {
            return;
        }
        let receiver = &mut streams.touch(stream).receiver;
        self.unfinished.extend_from_slice(receiver.unread());
        receiver.consume(receiver.unread().len());
        if self.show_whole_pieces().is_err() {
            self.break_off(streams);
        }
    }

    fn show_whole_pieces(&mut self) -> Result<(), NotAPiece> {
        while let Some((piece, length)) = Piece::decode(&self.unfinished)? {
            let (reached, content) = match piece {
                _ if self.reached == Reached::End => return Err(NotAPiece),
                Piece::Id(id) => {
                    self.id.get_or_insert_with(|| id.into());
                    self.unfinished.advance(length);
                    continue;
                }
                Piece::Events { cursor: Some(it), content } => {
                    (Reached::Cursor(it.into()), content)
                }
                Piece::Events { cursor: None, content } => (Reached::NoCursor, content),
                Piece::Last(content) => (Reached::End, content),
            };
            if self.reached == Reached::Nothing {
                self.effect.request.drop_body();
            }
            if self.reached != reached {
                (self.reached, self.effect.sends) = (reached, 0);
            }
            self.shown.extend_from_slice(content);
            self.unfinished.advance(length);
        }
        Ok(())
    }

    /// The guest gets an error after what it has been shown.
    pub fn break_off(&mut self, streams: &mut Streams) {
        (self.unfinished, self.is_disowned) = (BytesMut::new(), true);
        streams.touch(self.effect.stream).receiver.stop();
        streams.sever(self.effect.stream);
    }

    /// Whether it would go on, if its stream broke now.
    pub fn can_resume(&self, streams: &Streams) -> bool {
        matches!((&self.id, &self.reached), (Some(_), Reached::Cursor(_)))
            && !self.is_disowned
            && !Safeguard::AnswerResumption.is_disabled()
            && self.effect.sends < Retry::Idempotent.attempts_max()
            && streams.get(self.effect.stream).receiver.unread().is_empty()
    }

    /// Whether nothing will be added to what is shown.
    pub fn is_ending(&self, streams: &Streams) -> bool {
        let stream = streams.get(self.effect.stream);
        let is_spent = stream.ending().is_some() && stream.receiver.unread().is_empty();
        self.reached == Reached::End || is_spent
    }

    pub fn next(&self, streams: &Streams) -> Option<Next> {
        if self.reached == Reached::End {
            return self.shown.is_empty().then_some(Next::End { is_whole: true });
        }
        let stream = streams.get(self.effect.stream);
        match stream.ending().filter(|_| stream.receiver.unread().is_empty())? {
            _ if !self.has_begun() => Some(Next::Unanswered),
            Ending::Broken(Failure::AnchorLost | Failure::PeerLost | Failure::Unknown)
                if self.can_resume(streams) =>
            {
                Some(Next::Resume)
            }
            _ => self.shown.is_empty().then_some(Next::End { is_whole: false }),
        }
    }

    pub fn resume(&mut self, rule: &EgressRule, interface: FormatLevel, streams: &mut Streams) {
        let stream = streams.get(self.effect.stream);
        let is_lost = stream.ending() == Some(Ending::Broken(Failure::AnchorLost));
        let avoid = stream.anchor().filter(|_| is_lost);
        streams.forget(self.effect.stream, Frame::Release);
        if self.fallback.is_none() {
            self.unfinished = BytesMut::new();
        }
        self.ask_for_rest(rule, interface, avoid, streams);
    }

    /// Leaves a stream that may yet go on.
    pub fn leave(&mut self, rule: &EgressRule, interface: FormatLevel, streams: &mut Streams) {
        if *self.fallback.get_or_insert(self.effect.stream) != self.effect.stream {
            discard(self.effect.stream, streams);
            if has_one_reader(rule) {
                self.drop_fallback(streams);
            }
        }
        self.ask_for_rest(rule, interface, None, streams);
    }

    fn ask_for_rest(
        &mut self,
        rule: &EgressRule,
        interface: FormatLevel,
        avoid: Option<Boot>,
        streams: &mut Streams,
    ) {
        let (Some(id), Reached::Cursor(cursor)) = (&self.id, &self.reached) else {
            unreachable!("it can resume")
        };
        let follow_up = FollowUp::Resume { id: id.clone(), cursor: cursor.clone() };
        self.effect.sends += 1;
        self.effect.stream = self.follow_up(follow_up, rule, interface, avoid, streams);
    }

    /// The guest wants no more. A provider that lets an answer outlive its connection must be told so.
    pub fn abandon(&self, rule: &EgressRule, interface: FormatLevel, streams: &mut Streams) {
        self.fallback.into_iter().for_each(|it| discard(it, streams));
        let cursor = match &self.reached {
            Reached::End => return streams.forget(self.effect.stream, Frame::Release),
            Reached::Cursor(cursor) => Some(cursor.clone()),
            Reached::Nothing | Reached::NoCursor => None,
        };
        discard(self.effect.stream, streams);
        if let Some(id) = self.id.clone().filter(|_| !self.is_disowned) {
            let stream =
                self.follow_up(FollowUp::Cancel { id, cursor }, rule, interface, None, streams);
            streams.close(stream);
        }
    }

    /// The anchor that it comes through, if another would do as well.
    pub fn replaceable_anchor(&self, streams: &Streams) -> Option<Boot> {
        match streams.get(self.effect.stream).place {
            Place::At(id) if self.can_resume(streams) => Some(id.anchor),
            _ => None,
        }
    }

    fn follow_up(
        &self,
        follow_up: FollowUp,
        rule: &EgressRule,
        interface: FormatLevel,
        avoid: Option<Boot>,
        streams: &mut Streams,
    ) -> Key {
        let opening = Opening::Effect {
            rule: rule.clone(),
            key: self.effect.key.clone(),
            attempt: self.effect.sends.max(1),
            is_only_attempt: false,
            interface,
            follow_up: Some(follow_up),
        };
        streams.send_request(opening, &self.effect.request.bytes, avoid)
    }
}

/// Whether the server may move the answer to a new request's stream, and leave a gap or a false end on the
/// old one, where nothing would show that. Then the fallback is sound only if it has accepted no request,
/// which the anchor says with [`Failure::Unreachable`].
fn has_one_reader(rule: &EgressRule) -> bool {
    rule.resume == Some(Resume::LastEventId)
}

fn discard(stream: Key, streams: &mut Streams) {
    let is_over = streams.get(stream).ending().is_some();
    streams.forget(stream, if is_over { Frame::Release } else { Frame::Reset(Failure::Aborted) });
}

convert!(struct Resumable as stored::ResumableAnswer {
    effect, shown, unfinished, id, reached, is_disowned,
} without { fallback });
convert!(enum Reached as stored::Reached { Nothing, Cursor(cursor), NoCursor, End });
