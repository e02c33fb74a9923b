//! A guest's connection to an HTTP server. It is emulated here, and has no socket at any anchor.
//!
//! Each whole request becomes an effect with a stream of its own, and the answers are read back in
//! order. So an idle keep-alive connection depends on no anchor, a partial request is never sent,
//! and an effect whose anchor dies can be sent through another without the guest noticing.

mod attempts;
mod closing;
mod resumable;

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use driftwood_http::{Notice, OUTCOME_HEADER, Outcome, Response, StatusCode};
use driftwood_protocol::answer_pieces::Piece;
use driftwood_protocol::fork::SentEffect;
use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Boot, EgressRule, Frame};
use serde_json::Value;

use self::resumable::{Next, Resumable};
use super::gathering;
use super::keys::{EffectKeys, doubt};
use super::repeats::{Fate, Try, content_of};
use super::request::{Request, Splitter};
use super::stream::Place;
use super::streams::{Key, Streams};
use crate::format::{Malformed, convert, stored};
use crate::host::{Error, Grants};

/// What a waiting request costs beyond its bytes.
const REQUEST_OVERHEAD_BYTES: usize = 256;

/// How much of each part of a request an operator is shown.
const DESCRIPTION_CHARS_MAX: usize = 128;

pub(super) struct Connection {
    rule: EgressRule,
    splitter: Splitter,
    /// Pipelined requests. Each waits for the answer before it, as it would at a server.
    waiting: VecDeque<Request>,
    waiting_bytes: usize,
    answer: Answer,
    /// What is being answered, if a model SDK asked and may [repeat](super::repeats) it.
    sdk_try: Option<Try>,
    /// The start of a long answer that was [held back](gathering), taken from its stream to make room.
    gathered: BytesMut,
    /// No more requests will be taken, and the connection ends when those it has are answered.
    closing: bool,
    /// The answer to the request that closed it.
    refusal: Option<Bytes>,
}

/// What the guest reads next.
enum Answer {
    Idle,
    /// The guest has seen none of it. If none has arrived, the effect may still be sent again.
    Awaited(Effect),
    /// It has begun, and sending again would splice two answers.
    Streaming(Key),
    Local(Bytes),
    /// The last one broke off.
    Broken,
    Resumable(Resumable),
    /// The program's own host has yet to answer this request.
    Asked(Bytes),
}

struct Effect {
    request: Request,
    key: String,
    stream: Key,
    /// How many streams it has been sent on. An anchor lets each reach the server at most once.
    sends: u8,
}

impl Connection {
    pub fn new(rule: EgressRule) -> Self {
        let (splitter, waiting) = Default::default();
        Self {
            rule,
            splitter,
            waiting,
            waiting_bytes: 0,
            answer: Answer::Idle,
            sdk_try: None,
            gathered: BytesMut::new(),
            closing: false,
            refusal: None,
        }
    }

    pub fn rule(&self) -> &EgressRule {
        &self.rule
    }

    /// The request to open a WebSocket, if that is all that it holds and nothing is being answered.
    pub fn lone_upgrade(&self) -> Option<&[u8]> {
        let is_at_rest = matches!(self.answer, Answer::Idle) && !self.closing;
        let is_alone = self.waiting.len() == 1 && self.splitter.buffered_bytes() == 0;
        let bytes = &self.waiting.front().filter(|_| is_at_rest && is_alone)?.bytes;
        let (head, length) = driftwood_http::Request::parse(bytes).ok()??;
        (length == bytes.len() && head.headers.lists("upgrade", "websocket")).then_some(bytes)
    }

    /// The size of the requests that it holds.
    pub fn held_bytes(&self) -> usize {
        let in_flight = self.unanswered_effect().map_or(0, |it| it.request.bytes.len());
        let asked = self.own_request().map_or(0, Bytes::len);
        self.splitter.buffered_bytes() + self.waiting_bytes + in_flight + asked
    }

    pub fn own_request(&self) -> Option<&Bytes> {
        if let Answer::Asked(request) = &self.answer { Some(request) } else { None }
    }

    pub fn answer_own_request(&mut self, answer: &[u8]) {
        self.answer = Answer::Local(Bytes::copy_from_slice(answer));
    }

    /// Takes all of `bytes`, unless the program has `room` for fewer, which ends the connection.
    pub fn write(
        &mut self,
        bytes: &[u8],
        room: usize,
        streams: &Streams,
        keys: &EffectKeys,
    ) -> Result<(), Error> {
        match self.answer {
            Answer::Broken => return Err(Error::Reset),
            // The rest of a refused request is discarded without an error, so that the guest goes
            // on to read the response that explains the refusal.
            _ if self.refusal.is_some()
                || self.closing && matches!(self.answer, Answer::Local(_)) =>
            {
                return Ok(());
            }
            _ if self.closing => return Err(Error::BrokenPipe),
            _ => {}
        }
        // Only its head tells whether a request repeats one that may have arrived, so that much is taken in any case.
        let lacks_head = || streams.accounts_for_requests() && self.splitter.lacks_head_with(bytes);
        if bytes.len() > room && !lacks_head() {
            let reason = "this program has too many bytes of requests under way";
            let outcome = self.outcome_of_refused(&self.splitter.start_with(bytes), streams, keys);
            self.refuse(&Notice::new(StatusCode::SERVICE_UNAVAILABLE, reason), outcome);
            return Ok(());
        }
        self.splitter.push(bytes);
        while !self.closing {
            match self.splitter.poll_request() {
                Ok(None) => break,
                Ok(Some(request)) => {
                    if request.flags.last {
                        self.shut_write();
                    }
                    self.waiting_bytes += request.bytes.len() + REQUEST_OVERHEAD_BYTES;
                    self.waiting.push_back(request);
                }
                Err(notice) => self.refuse(&notice, Outcome::NotSent),
            }
        }
        Ok(())
    }

    pub fn shut_write(&mut self) {
        self.closing = true;
        self.splitter = Splitter::default();
    }

    /// Follows the rule that `grants` has for its server. If there is none, it sends nothing more.
    pub fn regrant(&mut self, grants: &Grants) {
        match grants.in_place_of(&self.rule) {
            Some(rule) => {
                if rule.resume != self.rule.resume {
                    self.disown_answer();
                }
                self.rule = rule;
            }
            None => {
                self.disown_answer();
                self.drop_unsent();
            }
        }
    }

    /// An effect that may have been sent is not sent again with other headers, or under another `retry`.
    pub fn end_attempts(&mut self, next: &Grants, streams: &mut Streams) {
        let Some(new) = next.in_place_of(&self.rule) else { return };
        let effect = match &mut self.answer {
            Answer::Awaited(effect) => effect,
            Answer::Resumable(answer) if !answer.has_begun() => &mut answer.effect,
            _ => return,
        };
        let is_unsent =
            effect.sends == 1 && matches!(streams.get(effect.stream).place, Place::Unrouted { .. });
        if is_unsent || (&new.headers, new.retry) == (&self.rule.headers, self.rule.retry) {
            return;
        }
        // Its anchor may have yet to hear of this attempt.
        if effect.sends > 1 && new.headers != self.rule.headers {
            streams.sever(effect.stream);
        }
        effect.sends = effect.sends.max(new.retry.attempts_max());
    }

    /// The parent will send the requests that have been begun, so a fork must not.
    pub fn fork(&mut self) {
        self.disown_answer();
        if self.splitter.buffered_bytes() + self.waiting_bytes > 0 {
            self.drop_unsent();
        }
    }

    /// The effect whose answer it waits for, if the guest has seen none of that.
    pub fn awaited(&self) -> Option<SentEffect> {
        self.unanswered_effect().map(|it| self.describe(&it.request, &it.key))
    }

    /// The content of that effect, if it has this key.
    pub fn awaited_content(&self, key: &str) -> Option<u64> {
        content_of(&self.unanswered_effect().filter(|it| it.key == key)?.request.bytes, &self.rule)
    }

    fn unanswered_effect(&self) -> Option<&Effect> {
        match &self.answer {
            Answer::Awaited(effect) => Some(effect),
            Answer::Resumable(answer) if !answer.has_begun() => Some(&answer.effect),
            _ => None,
        }
    }

    /// The anchor that its answer comes through, if that could go on through another.
    pub fn replaceable_anchor(&self, streams: &Streams) -> Option<Boot> {
        let Answer::Resumable(answer) = &self.answer else { return None };
        answer.replaceable_anchor(streams)
    }

    /// Returns nothing if it has no answer that could go on through another anchor.
    pub fn move_answer(&mut self, streams: &mut Streams, keys: &EffectKeys) -> Option<()> {
        let Answer::Resumable(answer) = &mut self.answer else { return None };
        answer
            .replaceable_anchor(streams)
            .map(|_| answer.leave(&self.rule, keys.interface, streams))
    }

    pub fn fallback(&self) -> Option<Key> {
        if let Answer::Resumable(answer) = &self.answer { answer.fallback() } else { None }
    }

    /// It has just been loaded.
    pub fn find_fallback(&mut self, streams: &Streams) {
        if let Answer::Resumable(answer) = &mut self.answer {
            answer.find_fallback(streams);
        }
    }

    fn disown_answer(&mut self) {
        if let Answer::Resumable(answer) = &mut self.answer {
            answer.disown();
        }
    }

    fn drop_unsent(&mut self) {
        self.shut_write();
        (self.waiting, self.waiting_bytes) = Default::default();
    }

    fn describe(&self, request: &Request, key: &str) -> SentEffect {
        let short = |text: &str| text.chars().take(DESCRIPTION_CHARS_MAX).collect::<String>();
        let mut effect = SentEffect {
            key: key.to_owned(),
            method: String::new(),
            url: self.rule.to.to_string(),
        };
        if let Ok(Some((head, _))) = driftwood_http::Request::parse(&request.bytes) {
            let target = head.path_and_query().unwrap_or_default();
            effect.url += &short(target.split('?').next().unwrap_or_default());
            effect.method = short(&head.method);
            if let Some(own) = head.headers.values("idempotency-key").next() {
                effect.key = short(&String::from_utf8_lossy(own));
            }
        }
        effect
    }

    /// What a read would return. Empty at a clean end.
    pub fn readable<'a>(&'a self, streams: &'a Streams) -> Result<&'a [u8], Error> {
        match &self.answer {
            Answer::Idle if self.closing => Ok(&[]),
            Answer::Idle | Answer::Awaited(_) | Answer::Asked(_) => Err(Error::WouldBlock),
            Answer::Streaming(_) if !self.gathered.is_empty() => Ok(&self.gathered),
            Answer::Streaming(stream) => streams.get(*stream).readable(),
            Answer::Local(bytes) => Ok(bytes),
            Answer::Broken => Err(Error::Reset),
            Answer::Resumable(answer) if answer.shown().is_empty() => Err(Error::WouldBlock),
            Answer::Resumable(answer) => Ok(answer.shown()),
        }
    }

    /// Whether nothing will be added to what a read would return.
    pub fn is_ending(&self, streams: &Streams) -> bool {
        match &self.answer {
            Answer::Streaming(stream) => {
                let stream = streams.get(*stream);
                let is_in_one_piece =
                    self.gathered.is_empty() || stream.receiver.unread().is_empty();
                stream.ending().is_some() && is_in_one_piece
            }
            Answer::Resumable(answer) => answer.is_ending(streams),
            _ => self.readable(streams) != Err(Error::WouldBlock),
        }
    }

    pub fn consume(&mut self, count: usize, streams: &mut Streams) {
        match &mut self.answer {
            Answer::Streaming(_) if count < self.gathered.len() => self.gathered.advance(count),
            Answer::Streaming(_) if !self.gathered.is_empty() => self.gathered = BytesMut::new(),
            Answer::Streaming(stream) => streams.touch(*stream).receiver.consume(count),
            Answer::Local(bytes) => bytes.advance(count),
            Answer::Resumable(answer) => answer.consume(count),
            Answer::Idle | Answer::Awaited(_) | Answer::Asked(_) | Answer::Broken => {}
        }
        self.top_up(streams);
    }

    /// Answers the effect on `refused`, if that is this connection's, without sending it.
    pub fn refuse_held(&mut self, refused: Key, streams: &mut Streams, keys: &mut EffectKeys) {
        if let Answer::Awaited(Effect { request, key, stream, sends }) = &self.answer
            && *stream == refused
        {
            let reason = format!("an operator has refused effect {key}");
            self.answer = match sends {
                1 => Answer::local(
                    &Notice::new(StatusCode::FORBIDDEN, reason),
                    outcome_of_unsent(&request.bytes, keys),
                    request,
                ),
                _ => Answer::in_doubt(&reason, request, keys),
            };
            streams.forget(refused, Frame::Release);
            // An SDK's repeat would get round the refusal.
            self.settle(Fate::Taken, keys);
        }
    }

    fn settle(&mut self, fate: Fate, keys: &mut EffectKeys) {
        if let Some(sdk_try) = self.sdk_try.take() {
            keys.repeats.settle(sdk_try, fate);
        }
    }

    pub fn gathered_bytes(&self) -> usize {
        match &self.answer {
            Answer::Resumable(answer) => answer.held_bytes(),
            _ => self.gathered.len(),
        }
    }

    /// Keeps an answer that is being held back from filling its stream's window, or shows it to the
    /// guest if the program has no `room` left to hold it.
    pub fn gather(&mut self, streams: &mut Streams, keys: &mut EffectKeys, room: usize) {
        if let Answer::Resumable(answer) = &mut self.answer {
            if room == 0 {
                answer.break_off(streams);
            }
            return self.advance(streams, keys);
        }
        if let Answer::Awaited(Effect { stream, .. }) = self.answer {
            match streams.get(stream).receiver.unread().len() {
                ..gathering::TAKE_AT_BYTES => {}
                _ if streams.awaits_rest_of_head(stream) => {}
                unread_bytes if unread_bytes <= room => self.take_unread(stream, streams),
                _ => self.answer = Answer::Streaming(stream),
            }
        }
        self.top_up(streams);
    }

    /// A reader may wait for more before it takes what there is, so the last bytes that were gathered
    /// must be in one piece with those that follow them.
    fn top_up(&mut self, streams: &mut Streams) {
        if let Answer::Streaming(stream) = self.answer
            && (1..gathering::TOP_UP_BELOW_BYTES).contains(&self.gathered.len())
        {
            self.take_unread(stream, streams);
        }
    }

    fn take_unread(&mut self, stream: Key, streams: &mut Streams) {
        let receiver = &mut streams.touch(stream).receiver;
        self.gathered.extend_from_slice(receiver.unread());
        receiver.consume(receiver.unread().len());
    }

    /// Advances the connection's state as far as it can go. Called after each write, read and
    /// arrival.
    pub fn advance(&mut self, streams: &mut Streams, keys: &mut EffectKeys) {
        loop {
            self.receive_pieces(streams, keys);
            if self.cannot_advance(streams) {
                return;
            }
            self.answer = match std::mem::replace(&mut self.answer, Answer::Idle) {
                Answer::Awaited(effect) if self.has_pieces(&effect, streams) => {
                    Answer::Resumable(Resumable::new(effect))
                }
                Answer::Resumable(answer) => self.after_stream(answer, streams, keys),
                Answer::Awaited(effect) if self.may_show(&effect, streams) => {
                    self.show(&effect, streams, keys)
                }
                Answer::Awaited(effect) => {
                    let has_begun = streams.get(effect.stream).has_received();
                    self.unanswered(effect, has_begun, streams, keys)
                }
                Answer::Streaming(stream) => {
                    let whole = streams.get(stream).ending() == Some(Ending::Clean);
                    self.finish(stream, whole, streams, keys)
                }
                Answer::Local(_) | Answer::Asked(_) | Answer::Broken => Answer::Idle,
                Answer::Idle => match self.next_answer(streams, keys) {
                    Some(answer) => answer,
                    None => return,
                },
            };
        }
    }

    fn show(&mut self, effect: &Effect, streams: &mut Streams, keys: &mut EffectKeys) -> Answer {
        let unread = streams.get(effect.stream).receiver.unread();
        let received = if self.gathered.is_empty() { unread } else { &self.gathered };
        // Most answers are successes, which need not be parsed.
        if received.get("HTTP/1.1 ".len()) != Some(&b'2')
            && streams.accounts_for_requests()
            && let Ok(Some((head, length))) = Response::parse(received)
        {
            keys.repeats.handle_redirect(&effect.request.bytes, &head);
            if head.headers.lists(OUTCOME_HEADER, "not-sent")
                && keys.repeats.follows_redirect(&effect.request.bytes)
            {
                let body = serde_json::from_slice(&received[length..]).unwrap_or(Value::Null);
                let why = body["error"]["message"].as_str().and_then(|it| it.split_once(": "));
                let reason =
                    format!("its redirect was not followed: {}", why.unwrap_or_default().1);
                self.gathered = BytesMut::new();
                streams.forget(effect.stream, Frame::Release);
                self.settle(Fate::Taken, keys);
                return Answer::in_doubt(&reason, &effect.request, keys);
            }
        }
        self.sdk_try.take_if(|it| !keys.repeats.handle_answer(*it, received));
        Answer::Streaming(effect.stream)
    }

    fn has_pieces(&self, effect: &Effect, streams: &Streams) -> bool {
        self.gathered.is_empty() && Piece::begins(streams.get(effect.stream).receiver.unread())
    }

    fn receive_pieces(&mut self, streams: &mut Streams, keys: &mut EffectKeys) {
        let Answer::Resumable(answer) = &mut self.answer else { return };
        let (had_begun, shown) = (answer.has_begun(), answer.shown().len());
        answer.receive(&self.rule, streams);
        streams.observe_pieces(&answer.effect.key, &answer.shown()[shown..], !had_begun);
        if answer.has_begun() && !had_begun {
            self.sdk_try.take_if(|it| !keys.repeats.handle_answer(*it, answer.shown()));
        }
    }

    fn after_stream(
        &mut self,
        mut answer: Resumable,
        streams: &mut Streams,
        keys: &mut EffectKeys,
    ) -> Answer {
        match answer.next(streams) {
            None => {}
            Some(Next::Resume) => answer.resume(&self.rule, keys.interface, streams),
            Some(Next::Unanswered) => return self.unanswered(answer.effect, false, streams, keys),
            Some(Next::End { is_whole }) => {
                return self.finish(answer.effect.stream, is_whole, streams, keys);
            }
        }
        Answer::Resumable(answer)
    }

    fn finish(
        &mut self,
        stream: Key,
        is_whole: bool,
        streams: &mut Streams,
        keys: &mut EffectKeys,
    ) -> Answer {
        streams.forget(stream, Frame::Release);
        self.settle(if is_whole { Fate::Taken } else { Fate::Interrupted }, keys);
        if is_whole { Answer::Idle } else { Answer::Broken }
    }

    fn cannot_advance(&self, streams: &Streams) -> bool {
        match &self.answer {
            Answer::Idle => false,
            Answer::Awaited(effect) => {
                streams.get(effect.stream).ending().is_none() && !self.may_show(effect, streams)
            }
            Answer::Streaming(stream) => {
                let stream = streams.get(*stream);
                let is_read = self.gathered.is_empty() && stream.receiver.unread().is_empty();
                !is_read || stream.ending().is_none()
            }
            Answer::Local(bytes) => !bytes.is_empty(),
            Answer::Asked(_) | Answer::Broken => true,
            Answer::Resumable(answer) => answer.next(streams).is_none(),
        }
    }

    /// Whether the answer has begun, and is whole or else not one to hold back.
    fn may_show(&self, effect: &Effect, streams: &Streams) -> bool {
        let stream = streams.get(effect.stream);
        let is_held = || {
            let Some(&Opening::Effect { interface, .. }) = stream.opening.as_deref() else {
                return false;
            };
            !self.gathered.is_empty()
                || streams.awaits_rest_of_head(effect.stream)
                || gathering::is_held_back(
                    &effect.request.bytes,
                    stream.receiver.unread(),
                    interface,
                )
        };
        stream.has_received() && (stream.ending() == Some(Ending::Clean) || !is_held())
    }

    fn refuse(&mut self, notice: &Notice, outcome: Outcome) {
        self.shut_write();
        self.refusal = Some(notice.to_guest(outcome, true).into());
    }

    /// The guest hears only of its SDK's last try, and takes that for the outcome of the call. Journals from before
    /// the record `AccountForRequests` spoke of the one request.
    fn outcome_of_refused(&self, start: &[u8], streams: &Streams, keys: &EffectKeys) -> Outcome {
        match streams.accounts_for_requests() && keys.repeats.follows_effect(start, &self.rule) {
            true => Outcome::Unknown(doubt(keys.interface)),
            false => outcome_of_unsent(start, keys),
        }
    }
}

/// Likewise, the guest hears only of the last request that its library makes to follow redirects.
fn outcome_of_unsent(start: &[u8], keys: &EffectKeys) -> Outcome {
    match keys.repeats.follows_redirect(start) {
        true => Outcome::Unknown(doubt(keys.interface)),
        false => Outcome::NotSent,
    }
}

impl Answer {
    /// Model SDKs respond to a broken connection by sending a new request, with a new key. So a
    /// failure is reported as an HTTP response, whose headers can forbid the retry.
    fn local(notice: &Notice, outcome: Outcome, request: &Request) -> Self {
        Self::Local(notice.to_guest(outcome, !request.flags.bodiless_answer).into())
    }

    fn in_doubt(reason: &str, request: &Request, keys: &EffectKeys) -> Self {
        let notice = Notice::new(StatusCode::BAD_GATEWAY, reason);
        Self::local(&notice, Outcome::Unknown(doubt(keys.interface)), request)
    }
}

convert!(struct Connection as stored::HttpConnection {
    rule, splitter, waiting, answer, sdk_try, gathered, closing, refusal,
} without { waiting_bytes } then Self::recounted);
convert!(enum Answer as stored::Answer {
    Idle, Awaited(effect), Streaming(stream), Local(bytes), Broken, Resumable(answer),
    Asked(request),
});
convert!(struct Effect as stored::Effect { request, key, stream, sends });

impl Connection {
    /// The stream that its answer comes on, if one is coming.
    pub fn stream(&self) -> Option<Key> {
        match self.answer {
            Answer::Awaited(Effect { stream, .. }) | Answer::Streaming(stream) => Some(stream),
            Answer::Resumable(ref answer) => Some(answer.effect.stream),
            Answer::Idle | Answer::Local(_) | Answer::Asked(_) | Answer::Broken => None,
        }
    }

    fn recounted(mut self) -> Result<Self, Malformed> {
        let cost = |request: &Request| request.bytes.len() + REQUEST_OVERHEAD_BYTES;
        self.waiting_bytes = self.waiting.iter().map(cost).sum();
        Ok(self)
    }
}
