//! Recognises a model SDK's own repeat of a call, so that it does not become a second effect.
//!
//! OpenAI's and Anthropic's SDKs send a call again when their timeout expires or its answer breaks
//! off, and a stall or an anchor's death can cause either. They number their tries in a header. So a
//! repeat can be told from a new call with the same content, and matched with the try before it.

use std::collections::VecDeque;

use bytes::Bytes;
use driftwood_http::{Headers, Request, Response};
use driftwood_protocol::EgressRule;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::streams::Key;
use crate::format::{convert, stored};

const COUNT_HEADER: &str = "x-stainless-retry-count";
/// All the requests that can fail together, and as many again while the SDK backs off.
const REMEMBERED_MAX: usize = 512;

/// One request that an SDK has made for a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Try {
    /// A hash of what all tries of the call have in common.
    call: u64,
    /// How many came before it.
    count: u32,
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
    /// The count in the request as it was sent, and the hash of all its bytes.
    count: u32,
    digest: u64,
}

struct Remembered {
    of: Try,
    fate: Fate,
}

/// A program's latest tries, in the order in which they last changed.
#[derive(Default)]
pub(super) struct Tries(VecDeque<Remembered>);

impl Try {
    /// Nothing, unless `request` comes from such an SDK.
    pub fn of(request: &[u8], rule: &EgressRule) -> Option<Self> {
        let (head, length) = Request::parse(request).ok()??;
        let count = count_in(&head.headers)?;
        let mut call = Xxh3::new();
        // Other headers may differ between tries: the time that is left, a trace, a fresh token.
        let own_key = head.headers.values("idempotency-key").next().unwrap_or_default();
        call.update(format!("{} {} {} ", rule.to, head.method, head.target).as_bytes());
        call.update(&xxh3_64(own_key).to_le_bytes());

        let (mut body, rest) = (head.body().ok()?, &request[length..]);
        if let Some(delimiter) = form_delimiter(&head.headers) {
            // Each try of an upload draws a new boundary.
            let mut form = Vec::new();
            body.decode(rest, usize::MAX, |bytes| form.extend_from_slice(bytes)).ok()?;
            let lines = form.split_inclusive(|byte| *byte == b'\n');
            lines.filter(|line| !line.starts_with(&delimiter)).for_each(|line| call.update(line));
        } else {
            body.decode(rest, usize::MAX, |bytes| call.update(bytes)).ok()?;
        }
        Some(Self { call: call.digest(), count })
    }
}

impl Tries {
    /// The fate of the try that `repeat` follows. Calls with the same content are interchangeable, so
    /// it is enough that each failure lets one of them be repeated. The latest counts, since a call
    /// that was cancelled leaves one behind for good.
    pub fn take_earlier(&mut self, repeat: Try) -> Option<Fate> {
        let rank = |Remembered { of, fate }: &Remembered| match fate {
            _ if of.call != repeat.call || of.count >= repeat.count => None,
            Fate::Declined => (of.count + 1 == repeat.count).then_some(1),
            Fate::Abandoned(_) | Fate::Interrupted => Some(1),
            Fate::Taken => Some(0),
        };
        let ranked = self.0.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
        let (_, at) = ranked.max()?;
        match self.0[at].fate {
            Fate::Taken => Some(Fate::Taken),
            _ => self.0.remove(at).map(|it| it.fate),
        }
    }

    pub fn add(&mut self, of: Try, fate: Fate) {
        if self.0.len() >= REMEMBERED_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Remembered { of, fate });
    }

    /// Replaces the fate of a try that was added as taken.
    pub fn settle(&mut self, of: Try, fate: Fate) {
        self.forget(of);
        self.add(of, fate);
    }

    /// Returns whether a try whose answer begins with `received` still counts as taken.
    pub fn handle_answer(&mut self, of: Try, received: &[u8]) -> bool {
        let Ok(Some((head, _))) = Response::parse(received) else { return true };
        let advises = |advice| head.headers.lists("x-should-retry", advice);
        match head.status {
            ..300 => return true,
            _ if advises("false") => return true,
            408 | 409 | 429 | 500.. => self.settle(of, Fate::Declined),
            _ if advises("true") => self.settle(of, Fate::Declined),
            // No repeat is to be expected, so nothing may be left that would let another call's pass.
            _ => self.forget(of),
        }
        false
    }

    /// A fork must not use its parent's keys.
    pub fn fork(&mut self) {
        for Remembered { fate, .. } in &mut self.0 {
            if let Fate::Abandoned(_) = fate {
                *fate = Fate::Interrupted;
            }
        }
    }

    fn forget(&mut self, of: Try) {
        let at = self.0.iter().rposition(|it| it.of == of && matches!(it.fate, Fate::Taken));
        at.into_iter().for_each(|at| _ = self.0.remove(at));
    }
}

impl Abandoned {
    pub fn new(request: &[u8], key: String, stream: Key, sends: u8) -> Option<Box<Self>> {
        let count = count_in(&Request::parse(request).ok()??.0.headers)?;
        Some(Box::new(Self { key, stream, sends, count, digest: xxh3_64(request) }))
    }

    /// Its request, if `repeat` differs from that only in the count. An effect's content never changes.
    pub fn request_from(&self, repeat: &[u8]) -> Option<Bytes> {
        let name = format!("\n{COUNT_HEADER}:");
        let line =
            repeat.windows(name.len()).position(|it| it.eq_ignore_ascii_case(name.as_bytes()))?;
        let start = line + repeat[line..].iter().position(u8::is_ascii_digit)?;
        let end = start + repeat[start..].iter().position(|byte| !byte.is_ascii_digit())?;
        let request =
            [&repeat[..start], self.count.to_string().as_bytes(), &repeat[end..]].concat();
        (xxh3_64(&request) == self.digest).then(|| request.into())
    }
}

fn count_in(headers: &Headers) -> Option<u32> {
    str::from_utf8(headers.values(COUNT_HEADER).next()?).ok()?.parse().ok()
}

/// What the lines between the parts of a multipart body begin with.
fn form_delimiter(headers: &Headers) -> Option<Vec<u8>> {
    let mut parts = headers.values("content-type").flat_map(|it| it.split(|byte| *byte == b';'));
    let boundary = parts.find_map(|part| part.trim_ascii().strip_prefix(b"boundary="))?;
    Some(b"--".iter().chain(boundary).copied().filter(|byte| *byte != b'"').collect())
}

convert!(struct Try as stored::Try { call, count });
convert!(enum Fate as stored::Fate { Declined, Abandoned(effect), Taken, Interrupted });
convert!(struct Abandoned as stored::Abandoned { key, stream, sends, count, digest });
convert!(struct Remembered as stored::Remembered { of, fate });
convert!(struct Tries(Vec<stored::Remembered>));
