//! Watches the streams for a program's history: live for its notes, and in a replay for a [transcript](super::tap).
//!
//! It only watches: nothing that the guest sees depends on it, and none of it is saved.

use std::collections::{BTreeMap, VecDeque};

use driftwood_http::Request;
use driftwood_protocol::answer_pieces::FollowUp;
use driftwood_protocol::stream::Opening;
use driftwood_protocol::trace::{NOTED_CHARS_MAX, Note, Transcript};
use driftwood_protocol::{Offset, Target};

use super::tap::Tap;
use super::turns::messages_in;
use super::{Arrival, Key, Streams};
use crate::host::net::dialogue::Dialogue;
use crate::host::net::stream::Stream;

/// A slice that makes more has made over a thousand calls.
const NOTES_MAX: usize = 4_096;

#[derive(Default)]
pub(super) struct Observer {
    /// Those that have yet to be journaled, while the program is live.
    notes: Option<VecDeque<Note>>,
    tap: Option<Box<Tap>>,
}

/// For the recorder.
impl Streams {
    pub fn set_noting(&mut self, is_live: bool) {
        self.observer.notes = is_live.then(VecDeque::new);
    }

    pub fn note(&mut self, note: Note) {
        let notes = self.observer.notes.as_mut().filter(|it| it.len() < NOTES_MAX);
        notes.into_iter().for_each(|notes| notes.push_back(note.clone()));
    }

    /// Its time is yet to be filled in.
    pub fn poll_note(&mut self) -> Option<Note> {
        self.observer.notes.as_mut()?.pop_front()
    }

    /// How many requests, messages, calls or alarms begin in `arrival`.
    pub fn inputs_in(&self, arrival: Arrival<'_>) -> u32 {
        let Arrival::Data(key, bytes) = arrival else {
            return self.cause_of(arrival).is_some().into();
        };
        let Some(Stream { dialogue, sender, .. }) = self.all.get(&key) else { return 0 };
        match dialogue.as_deref() {
            Some(Dialogue::WebSocket { input, .. }) => {
                let new = &bytes[self.resumables.repeated(key, bytes.len())..];
                messages_in(input, new).count().try_into().unwrap_or(u32::MAX)
            }
            // A body that goes on after its answer has begun may be answered piece by piece.
            Some(Dialogue::Plain) => {
                (sender.acknowledged() > Offset(0) || sender.kept_bytes() > 0).into()
            }
            _ => 0,
        }
    }

    pub fn begin_tap(&mut self) {
        self.observer.tap = Some(Box::new(Tap::new(&self.all)));
    }

    pub fn tap_logs(&mut self, bytes: &[u8]) {
        self.observer.tap.iter_mut().for_each(|tap| tap.handle_logs(bytes));
    }

    pub fn is_tapped(&self) -> bool {
        self.observer.tap.is_some()
    }

    pub fn end_tap(&mut self) -> Transcript {
        self.observer.tap.take().map(|it| it.finish()).unwrap_or_default()
    }
}

/// For the streams themselves.
impl Streams {
    pub(super) fn observe_request(&mut self, opening: &Opening, request: &[u8]) {
        let Opening::Effect { rule, key, attempt: 1, follow_up: None, .. } = opening else {
            return;
        };
        let call = number_in(key);
        self.observer.tap.iter_mut().for_each(|tap| tap.handle_request(call, request));
        if self.observer.notes.is_some()
            && let Ok(Some((head, _))) = Request::parse(request)
        {
            let short = |text: &str| text.chars().take(NOTED_CHARS_MAX).collect();
            let own_key = head.headers.values("idempotency-key").next();
            self.note(Note::Called {
                call,
                key: short(&own_key.map_or(key.into(), String::from_utf8_lossy)),
                method: short(&head.method),
                url: short(&(origin(&rule.to) + &head.path_and_query().unwrap_or_default())),
                at_ms: 0,
            });
        }
    }

    /// These `bytes` have arrived on a stream, at that `offset`.
    pub(super) fn observe_data(&mut self, key: Key, offset: Offset, bytes: &[u8]) {
        if offset == Offset(0) || self.is_tapped() {
            let Some(call) = self.all.get(&key).and_then(call_of) else { return };
            self.observe_status(call, bytes, offset == Offset(0));
            if let Some(tap) = &mut self.observer.tap {
                tap.handle_answer(call, key, offset, bytes);
            }
        }
    }

    /// The effect with this `key` has an answer that comes in pieces, and these are the contents of the next.
    pub(in crate::host::net) fn observe_pieces(&mut self, key: &str, bytes: &[u8], is_first: bool) {
        if is_first || self.is_tapped() {
            self.observe_status(number_in(key), bytes, is_first);
            self.observer.tap.iter_mut().for_each(|tap| tap.handle_pieces(number_in(key), bytes));
        }
    }

    fn observe_status(&mut self, call: u64, bytes: &[u8], is_first: bool) {
        let digits =
            bytes.strip_prefix(b"HTTP/1.").filter(|_| is_first).and_then(|it| it.get(2..5));
        if let Some(status) = digits.and_then(|it| str::from_utf8(it).ok()?.parse().ok()) {
            self.note(Note::Answered { call, status });
        }
    }

    /// The stream is about to end, or to be removed.
    pub(super) fn observe_end(&mut self, key: Key) {
        let open = self.all.get(&key).filter(|it| it.receiver.ending().is_none());
        if let Some(call) = open.and_then(call_of) {
            self.note(Note::Ended { call, at_ms: 0 });
        }
    }

    pub(super) fn observe_output(&mut self, key: Key, bytes: &[u8]) {
        if let Some(tap) = &mut self.observer.tap
            && let Some(stream) = self.all.get(&key).filter(|it| is_connection(it))
        {
            tap.handle_bytes(key, stream, false, bytes);
        }
    }

    /// It is about to be applied. While tapped, this returns how much each connection has for the guest. An arrival
    /// reaches the guest in many ways, and repeats do not, so the tap looks at what it has added.
    pub(in crate::host::net) fn observe_arrival(
        &mut self,
        arrival: Arrival<'_>,
    ) -> Option<BTreeMap<Key, usize>> {
        if let Arrival::End(key, _) = arrival {
            self.observe_end(key);
        }
        let unread = self.all.iter().map(|(key, it)| (*key, it.receiver.unread().len()));
        self.is_tapped().then(|| unread.collect())
    }

    pub(in crate::host::net) fn observe_input(&mut self, before: Option<BTreeMap<Key, usize>>) {
        let (Some(tap), Some(before)) = (&mut self.observer.tap, before) else { return };
        for (key, stream) in self.all.iter().filter(|it| is_connection(it.1)) {
            let known = before.get(key).copied().unwrap_or(0);
            if let Some(new @ [_, ..]) = stream.receiver.unread().get(known..) {
                tap.handle_bytes(*key, stream, true, new);
            }
        }
    }
}

fn is_connection(stream: &Stream) -> bool {
    !stream.is_local() && !matches!(stream.opening.as_deref(), Some(Opening::Effect { .. }))
}

fn call_of(stream: &Stream) -> Option<u64> {
    match stream.opening.as_deref()? {
        Opening::Effect { follow_up: Some(FollowUp::Cancel { .. }), .. } => None,
        Opening::Effect { key, .. } => Some(number_in(key)),
        _ => None,
    }
}

/// The count that a [key](crate::host::net::keys) ends in.
fn number_in(key: &str) -> u64 {
    key.rsplit('-').next().and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// As people write it, without a port that goes without saying.
fn origin(to: &Target) -> String {
    let whole = to.to_string();
    match whole.rsplit_once(':') {
        Some((short, _)) if to.scheme.default_port() == Some(to.port) => short.to_owned(),
        _ => whole,
    }
}
