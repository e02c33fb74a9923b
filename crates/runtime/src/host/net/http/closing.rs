//! What becomes of a connection's requests when the guest closes it.

use driftwood_http::{Notice, StatusCode};
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Frame, Retry};

use super::{Answer, Connection, Effect, REQUEST_OVERHEAD_BYTES, outcome_of_unsent};
use crate::host::Error;
use crate::host::net::keys::EffectKeys;
use crate::host::net::repeats::{Abandoned, Fate, content_of};
use crate::host::net::streams::Streams;

/// Enough for any error of Driftwood's own.
const REFUSAL_BYTES_MAX: usize = 1024;

impl Connection {
    /// Cancels the answer, and does with the requests what the table of [closed requests](Streams::close_request) says.
    pub fn abandon(&mut self, is_given_up: bool, streams: &mut Streams, keys: &mut EffectKeys) {
        let is_unread = |stream| streams.get(stream).is_unread();
        let mut fate =
            if self.stream().is_some_and(is_unread) { Fate::Interrupted } else { Fate::Taken };
        let is_taken_for_sent = !is_given_up && !matches!(self.answer, Answer::Broken);
        if is_taken_for_sent || streams.accounts_for_requests() {
            let unread = self.refusal.as_deref().or(self.readable(streams).ok());
            let unread = unread.map(|it| it[..it.len().min(REFUSAL_BYTES_MAX)].to_vec());
            streams.note_unread_answer(&self.rule.to, &unread.unwrap_or_default());
        }
        match std::mem::replace(&mut self.answer, Answer::Idle) {
            Answer::Awaited(Effect { request, key, stream, sends: 1 })
                if is_given_up && streams.is_holding(streams.get(stream)) =>
            {
                fate = Fate::Declined;
                if let Some(content) = content_of(&request.bytes, &self.rule) {
                    keys.note_given_up(key, content);
                }
                streams.note_unsent(&self.rule.to, &request.bytes, "it was given up while held");
                streams.close(stream);
            }
            Answer::Awaited(effect) => {
                let Effect { ref request, ref key, stream, sends } = effect;
                let unanswered = self.sdk_try.filter(|_| !streams.get(stream).has_received());
                let abandoned = unanswered
                    .and_then(|it| Abandoned::new(it, &request.bytes, key.clone(), stream, sends));
                fate = abandoned.map_or(Fate::Interrupted, Fate::Abandoned);
                self.close_effect(effect, is_given_up, streams, keys);
            }
            Answer::Streaming(stream) if streams.get(stream).ending().is_some() => {
                streams.forget(stream, Frame::Release)
            }
            Answer::Streaming(stream) => streams.forget(stream, Frame::Reset(Failure::Aborted)),
            Answer::Resumable(answer) => {
                if !answer.has_begun() {
                    fate = Fate::Interrupted;
                }
                answer.abandon(&self.rule, keys.interface, streams);
            }
            Answer::Idle | Answer::Local(_) | Answer::Asked(_) | Answer::Broken => {}
        }
        self.settle(fate, keys);
        for request in std::mem::take(&mut self.waiting) {
            let why = if !is_taken_for_sent {
                "an answer before it was given up or broke off"
            } else if keys.repeats.is_refused(&request.bytes, &self.rule) {
                "an operator has refused it"
            } else {
                let effect = self.begin_effect(request, streams, keys);
                self.close_effect(effect, false, streams, keys);
                continue;
            };
            streams.note_unsent(&self.rule.to, &request.bytes, why);
        }
        self.drop_unsent();
        (self.gathered, self.refusal) = Default::default();
    }

    pub fn pipelined_requests(&self) -> usize {
        self.waiting.len()
    }

    /// Fails the write that has just been made, and all later ones, if more than `count` requests would then wait here.
    pub fn refuse_beyond(&mut self, count: usize, streams: &mut Streams) -> Result<(), Error> {
        let goes_at_once = self.waiting.len() > count
            && matches!(self.answer, Answer::Idle)
            && !streams.would_wait_for_closed(&self.rule.to, &self.waiting[0].bytes);
        let count = count.max(usize::from(goes_at_once));
        let Some(first) = self.waiting.get(count) else { return Ok(()) };
        streams.note_unsent(&self.rule.to, &first.bytes, "too many requests wait");
        let refused = self.waiting.drain(count..).map(|it| it.bytes.len() + REQUEST_OVERHEAD_BYTES);
        self.waiting_bytes -= refused.sum::<usize>();
        self.shut_write();
        Err(Error::BrokenPipe)
    }

    fn close_effect(
        &self,
        Effect { request, stream, sends, .. }: Effect,
        is_given_up: bool,
        streams: &mut Streams,
        keys: &EffectKeys,
    ) {
        let is_over = streams.get(stream).has_received() || streams.get(stream).ending().is_some();
        if is_over || self.rule.to.is_own_host() || !streams.keeps_closed_requests() {
            return streams.close(stream);
        }
        let is_final = sends >= self.attempts_max(&request, streams, keys);
        streams.close_request(stream, request.bytes, is_given_up, is_final);
    }

    /// Answers a call that waits behind closed ones, which their child does not take.
    pub fn refuse_if_waiting_in_vain(&mut self, streams: &mut Streams, keys: &mut EffectKeys) {
        if let Answer::Awaited(Effect { ref request, stream, sends: 1, .. }) = self.answer
            && streams.waits_in_vain(stream)
        {
            let reason = "the child has no room for another connection";
            let notice = Notice::new(StatusCode::SERVICE_UNAVAILABLE, reason);
            self.answer = Answer::local(&notice, outcome_of_unsent(&request.bytes, keys), request);
            streams.forget(stream, Frame::Release);
            self.settle(Fate::Declined, keys);
        }
    }

    /// Level 3 gave a child no key with a call that had only one attempt, so the child would not know a second.
    pub fn end_unkeyed_call(&mut self, streams: &Streams, keys: &EffectKeys) {
        let Answer::Awaited(Effect { request, stream, .. }) = &self.answer else { return };
        let stream = streams.get(*stream);
        let is_unkeyed = stream.is_for_child() && self.attempts_max(request, streams, keys) == 1;
        if is_unkeyed
            && stream.anchor().is_some()
            && let Answer::Awaited(effect) = &mut self.answer
        {
            effect.sends = Retry::Default.attempts_max();
        }
    }
}
