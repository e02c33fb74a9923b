//! Makes an effect of a connection's next request, and decides whether that gets another attempt.

use bytes::Bytes;
use driftwood_http::{Notice, StatusCode, is_mcp_post};
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{Boot, Frame, Retry};

use super::{Answer, Connection, Effect, REQUEST_OVERHEAD_BYTES, outcome_of_unsent};
use crate::host::net::keys::EffectKeys;
use crate::host::net::repeats::{Fate, Try};
use crate::host::net::request::Request;
use crate::host::net::stream::Place;
use crate::host::net::streams::{Key, Streams};

impl Connection {
    pub(super) fn next_answer(
        &mut self,
        streams: &mut Streams,
        keys: &mut EffectKeys,
    ) -> Option<Answer> {
        let Some(request) = self.waiting.pop_front() else {
            let proceed = self
                .splitter
                .take_expectation()
                .then(|| Bytes::from("HTTP/1.1 100 Continue\r\n\r\n"));
            return self.refusal.take().or(proceed).map(Answer::Local);
        };
        self.waiting_bytes -= request.bytes.len() + REQUEST_OVERHEAD_BYTES;
        // A ticket is asked for as an effect, since no worker may have the key that signs it.
        if self.rule.to.is_own_host() && !request.bytes.starts_with(b"POST /tickets ") {
            return Some(Answer::Asked(request.bytes));
        }
        if keys.repeats.is_refused(&request.bytes, &self.rule) {
            let notice = Notice::new(StatusCode::FORBIDDEN, "an operator has refused this request");
            let outcome = self.outcome_of_refused(&request.bytes, streams, keys);
            return Some(Answer::local(&notice, outcome, &request));
        }
        self.sdk_try = Try::of(&request.bytes, &self.rule, keys.interface);
        match self.sdk_try.as_mut().and_then(|it| keys.repeats.take_earlier(it)) {
            None | Some(Fate::Declined) => {}
            Some(Fate::Abandoned(it)) if it.sends == 1 && streams.was_never_placed(it.stream) => {
                streams.call_off(it.stream);
            }
            Some(earlier) => return Some(self.repeat(earlier, request, streams, keys)),
        }
        if streams.is_full() {
            self.sdk_try.take().into_iter().for_each(|it| keys.repeats.add(it, Fate::Declined));
            let reason = "this program has too many connections and requests under way";
            let notice = Notice::new(StatusCode::SERVICE_UNAVAILABLE, reason);
            return Some(Answer::local(&notice, outcome_of_unsent(&request.bytes, keys), &request));
        }
        self.sdk_try.into_iter().for_each(|it| keys.repeats.add(it, Fate::Taken));
        Some(Answer::Awaited(self.begin_effect(request, streams, keys)))
    }

    pub(super) fn begin_effect(
        &self,
        request: Request,
        streams: &mut Streams,
        keys: &mut EffectKeys,
    ) -> Effect {
        let key = keys.issue();
        keys.watched.iter_mut().for_each(|watched| watched.push(self.describe(&request, &key)));
        let stream = self.send(&request, &key, 1, None, streams, keys);
        Effect { request, key, stream, sends: 1 }
    }

    /// An SDK repeats a call that may have been carried out. That is one more attempt at the same
    /// effect, if there may be one.
    fn repeat(
        &mut self,
        earlier: Fate,
        mut request: Request,
        streams: &mut Streams,
        keys: &mut EffectKeys,
    ) -> Answer {
        self.sdk_try.into_iter().for_each(|it| keys.repeats.add(it, Fate::Taken));
        if let Fate::Abandoned(earlier) = earlier
            && earlier.sends < self.attempts_max(&request, streams, keys)
            && !streams.is_full()
            && let Some(bytes) = earlier.request_from(&request.bytes)
        {
            streams.call_off(earlier.stream);
            request.bytes = bytes;
            let (key, sends) = (earlier.key, earlier.sends + 1);
            let stream = self.send(&request, &key, sends, None, streams, keys);
            return Answer::Awaited(Effect { request, key, stream, sends });
        }
        let reason = "an earlier try timed out or broke off, and the call must not be made twice";
        Answer::in_doubt(reason, &request, keys)
    }

    pub(super) fn attempts_max(
        &self,
        request: &Request,
        streams: &Streams,
        keys: &EffectKeys,
    ) -> u8 {
        let retry = match () {
            () if self.is_repeated_safely(streams) => Retry::Default,
            () if self.is_sent_once(request, keys) => Retry::Never,
            () => self.rule.retry,
        };
        retry.attempts_max()
    }

    /// A child's host takes each call once, whatever the rule. Anchors of level 3 did not always give it the key.
    fn is_repeated_safely(&self, streams: &Streams) -> bool {
        self.rule.to.app().is_some() && streams.keeps_closed_requests()
    }

    /// Whether the request gets one attempt, although its rule allows more. Journals of level 1 were
    /// made without this, and only they have no tag.
    fn is_sent_once(&self, request: &Request, keys: &EffectKeys) -> bool {
        self.rule.retry == Retry::Default && keys.tag.is_some() && is_mcp_post(&request.bytes)
    }

    /// Level 1 may have left such a request waiting for an anchor, to be sent again.
    pub fn call_off_second_attempt(&mut self, streams: &mut Streams, keys: &mut EffectKeys) {
        if let Answer::Awaited(Effect { request, stream, sends: 2.., .. }) = &self.answer
            && matches!(streams.get(*stream).place, Place::Unrouted { .. })
            && self.is_sent_once(request, keys)
            && !self.is_repeated_safely(streams)
        {
            streams.sever(*stream);
            self.advance(streams, keys);
        }
    }

    pub(super) fn send(
        &self,
        request: &Request,
        key: &str,
        attempt: u8,
        avoid: Option<Boot>,
        streams: &mut Streams,
        keys: &EffectKeys,
    ) -> Key {
        let opening = Opening::Effect {
            rule: self.rule.clone(),
            key: key.to_owned(),
            attempt,
            is_only_attempt: self.is_sent_once(request, keys) && !self.is_repeated_safely(streams),
            interface: keys.interface,
            follow_up: None,
        };
        streams.send_request(opening, &request.bytes, avoid)
    }

    /// The stream ended before the guest saw any answer.
    pub(super) fn unanswered(
        &mut self,
        effect: Effect,
        has_begun: bool,
        streams: &mut Streams,
        keys: &EffectKeys,
    ) -> Answer {
        let stream = streams.get(effect.stream);
        let anchor = stream.anchor();
        self.gathered = Default::default();
        let (in_doubt, avoid) = match stream.ending() {
            // The server has carried it out, so another attempt could only repeat it.
            _ if has_begun => (false, None),
            // Avoid that anchor. One that is shutting down would refuse every attempt at once.
            Some(Ending::Broken(Failure::AnchorLost)) => (true, anchor),
            Some(Ending::Broken(Failure::Unknown)) => (true, None),
            _ => (false, None),
        };
        streams.forget(effect.stream, Frame::Release);
        if in_doubt && effect.sends < self.attempts_max(&effect.request, streams, keys) {
            let sends = effect.sends + 1;
            let stream = self.send(&effect.request, &effect.key, sends, avoid, streams, keys);
            return Answer::Awaited(Effect { stream, sends, ..effect });
        }
        let got = if has_begun { "only part of its answer" } else { "no answer" };
        let reason = format!("effect {} got {got}", effect.key);
        Answer::in_doubt(&reason, &effect.request, keys)
    }
}
