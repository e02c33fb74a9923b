//! Recognises a model SDK's own repeat of a call, so that it does not become a second effect.
//!
//! OpenAI's and Anthropic's SDKs send a call again when their timeout expires or its answer breaks
//! off, and a stall or an anchor's death can cause either. Each request for a call is a *try*.
//! [`named`] finds the try before it. Modules of level 1 keep the [`guessed`] matching that their
//! journals were made with.

mod filter;
mod guessed;
mod named;
mod redirects;

use bytes::Bytes;
use driftwood_http::{CALL_HEADER, COUNT_HEADER, Headers, Request, Response};
use driftwood_protocol::{EgressRule, FormatLevel};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::streams::Key;
use crate::format::{convert, stored};
use crate::host::Instant;

/// Room for both numbers of a [`CALL_HEADER`].
const CALL_BYTES_MAX: usize = 32;

/// One request that an SDK has made for a call.
#[derive(Clone, Copy)]
pub(super) enum Try {
    Guessed(guessed::Try),
    Named(named::Try),
}

/// What became of a try.
pub(super) enum Fate {
    /// It was answered with an error that invites another, which is then a new effect.
    Declined,
    /// The guest hung up before any answer had arrived.
    Abandoned(Box<Abandoned>),
    /// It has been or may be carried out. Even a whole answer can lose the race with a timeout.
    Taken,
    /// It was carried out, and its answer broke off or was given up before the guest saw any.
    Interrupted,
}

/// What it takes to send an abandoned effect again, without holding on to its request.
pub(super) struct Abandoned {
    pub key: String,
    pub stream: Key,
    pub sends: u8,
    /// The headers that number a try, as they were sent, and the hash of all the request's bytes.
    count: Option<u32>,
    call: Option<String>,
    digest: u64,
}

/// What a program's host remembers of tries. One of the two is empty.
#[derive(Default)]
pub(super) struct Repeats {
    guessed: guessed::Tries,
    named: named::Calls,
}

impl Try {
    /// Nothing, unless `request` comes from such an SDK.
    pub fn of(request: &[u8], rule: &EgressRule, interface: FormatLevel) -> Option<Self> {
        match interface {
            FormatLevel::V1 => guessed::Try::of(request, rule).map(Self::Guessed),
            _ => named::Try::of(request, rule).map(Self::Named),
        }
    }
}

impl Repeats {
    /// The fate of the try that `new` repeats, if it does. The caller then [adds](Self::add) `new`.
    pub fn take_earlier(&mut self, new: &mut Try) -> Option<Fate> {
        match new {
            Try::Guessed(new) => self.guessed.take_earlier(*new),
            Try::Named(new) => self.named.take_earlier(new),
        }
    }

    /// Whether the request that begins with `start` repeats a try that may have been carried out.
    pub fn follows_effect(&self, start: &[u8], rule: &EgressRule) -> bool {
        named::Try::of(start, rule).is_some_and(|it| self.named.follows_effect(it))
    }

    /// Whether it may be a library's way to the answer of a change that has been made.
    pub fn follows_redirect(&self, start: &[u8]) -> bool {
        let mut paths = self.named.redirects().peekable();
        let own = || redirects::path_of_follower(&Request::parse(start).ok()??.0);
        paths.peek().and_then(|_| own()).is_some_and(|own| paths.any(|it| it == own))
    }

    /// Notes where `answer` leads, if that is a redirect.
    pub fn handle_redirect(&mut self, request: &[u8], answer: &Response) {
        if let (300..400, Ok(Some((head, _)))) = (answer.status, Request::parse(request)) {
            let path = redirects::path_after(&head, answer, self.follows_redirect(request));
            path.into_iter().for_each(|it| self.named.note_redirect(it));
        }
    }

    pub fn add(&mut self, of: Try, fate: Fate) {
        match of {
            Try::Guessed(of) => self.guessed.add(of, fate),
            Try::Named(of) => self.named.settle(of, fate),
        }
    }

    /// Replaces the fate of a try that was added as taken.
    pub fn settle(&mut self, of: Try, fate: Fate) {
        match of {
            Try::Guessed(of) => self.guessed.settle(of, fate),
            Try::Named(of) => self.named.settle(of, fate),
        }
    }

    /// Returns whether a try whose answer begins with `received` still counts as taken.
    pub fn handle_answer(&mut self, of: Try, received: &[u8]) -> bool {
        match of {
            Try::Guessed(of) => self.guessed.handle_answer(of, received),
            Try::Named(of) => self.named.handle_answer(of, received),
        }
    }

    /// An operator has refused an effect with this [content](content_of).
    pub fn refuse(&mut self, content: u64) {
        self.named.refuse(content);
    }

    fn has_refusals(&self) -> bool {
        self.named.refused().next().is_some()
    }

    pub fn is_refused(&self, request: &[u8], rule: &EgressRule) -> bool {
        self.has_refusals()
            && content_of(request, rule)
                .is_some_and(|it| self.named.refused().any(|known| known == it))
    }

    /// The guest makes a host call.
    pub fn handle_call(&mut self, now: Instant) {
        self.guessed.handle_call(now);
    }

    /// A fork must not use its parent's keys.
    pub fn fork(&mut self) {
        self.end_attempts(|_| true);
    }

    /// A repeat of these tries is in doubt, and is not sent.
    pub fn end_attempts(&mut self, is_ended: impl Fn(&Abandoned) -> bool) {
        for fate in self.guessed.fates().chain(self.named.fates()) {
            if matches!(fate, Fate::Abandoned(it) if is_ended(it)) {
                *fate = Fate::Interrupted;
            }
        }
    }
}

impl Abandoned {
    pub fn new(of: Try, request: &[u8], key: String, stream: Key, sends: u8) -> Option<Box<Self>> {
        let headers = Request::parse(request).ok()??.0.headers;
        let count = number_in(&headers, COUNT_HEADER);
        let call = match of {
            Try::Guessed(_) => None,
            Try::Named(_) => headers.values(CALL_HEADER).next(),
        };
        let call = call
            .filter(|it| it.len() <= CALL_BYTES_MAX)
            .map(|it| String::from_utf8_lossy(it).into());
        Some(Box::new(Self { key, stream, sends, count, call, digest: xxh3_64(request) }))
    }

    /// Its request, if `repeat` differs from that only in its number. An effect's content never changes.
    pub fn request_from(&self, repeat: &[u8]) -> Option<Bytes> {
        let mut request = repeat.to_vec();
        if let Some(count) = self.count {
            renumber(&mut request, COUNT_HEADER, &count.to_string())?;
        }
        if let Some(call) = &self.call {
            renumber(&mut request, CALL_HEADER, call)?;
        }
        (xxh3_64(&request) == self.digest).then(|| request.into())
    }
}

/// Replaces the number in a header, and changes no other byte.
fn renumber(request: &mut Vec<u8>, header: &str, number: &str) -> Option<()> {
    let name = format!("\n{header}:");
    let line =
        request.windows(name.len()).position(|it| it.eq_ignore_ascii_case(name.as_bytes()))?;
    let start = line + request[line..].iter().position(u8::is_ascii_digit)?;
    let end = start + request[start..].iter().position(|it| !matches!(it, b'0'..=b'9' | b'.'))?;
    request.splice(start..end, number.bytes());
    Some(())
}

/// What a repeat of `request` is known by. Nothing if it only reads, so that a repeat does no harm.
pub(super) fn content_of(request: &[u8], rule: &EgressRule) -> Option<u64> {
    let (head, length) = Request::parse(request).ok()??;
    let only_reads = matches!(&*head.method, "GET" | "HEAD");
    content_hash(&head, &request[length..], rule).filter(|_| !only_reads)
}

/// A hash of what all tries of a call have in common. `rest` is what follows the `head`.
fn content_hash(head: &Request, rest: &[u8], rule: &EgressRule) -> Option<u64> {
    let mut call = Xxh3::new();
    // Other headers may differ between tries: the time that is left, a trace, a fresh token.
    let own_key = head.headers.values("idempotency-key").next().unwrap_or_default();
    call.update(format!("{} {} {} ", rule.to, head.method, head.target).as_bytes());
    call.update(&xxh3_64(own_key).to_le_bytes());

    let mut body = head.body().ok()?;
    if let Some(delimiter) = form_delimiter(&head.headers) {
        // Each try of an upload draws a new boundary.
        let mut form = Vec::new();
        body.decode(rest, usize::MAX, |bytes| form.extend_from_slice(bytes)).ok()?;
        let lines = form.split_inclusive(|byte| *byte == b'\n');
        lines.filter(|line| !line.starts_with(&delimiter)).for_each(|line| call.update(line));
    } else {
        body.decode(rest, usize::MAX, |bytes| call.update(bytes)).ok()?;
    }
    Some(call.digest())
}

fn number_in(headers: &Headers, name: &str) -> Option<u32> {
    str::from_utf8(headers.values(name).next()?).ok()?.parse().ok()
}

/// What the lines between the parts of a multipart body begin with.
fn form_delimiter(headers: &Headers) -> Option<Vec<u8>> {
    let mut parts = headers.values("content-type").flat_map(|it| it.split(|byte| *byte == b';'));
    let boundary = parts.find_map(|part| part.trim_ascii().strip_prefix(b"boundary="))?;
    Some(b"--".iter().chain(boundary).copied().filter(|byte| *byte != b'"').collect())
}

convert!(enum Try as stored::SdkTry { Guessed(it), Named(it) });
convert!(enum Fate as stored::Fate { Declined, Abandoned(effect), Taken, Interrupted });
convert!(struct Abandoned as stored::Abandoned { key, stream, sends, count, call, digest });
convert!(struct Repeats as stored::Repeats { guessed, named });
