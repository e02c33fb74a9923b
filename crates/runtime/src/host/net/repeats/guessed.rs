//! Matches a repeat with the latest try of the same content, for modules of format level 1.
//!
//! It can take one call for another, and forgets tries in a busy program. But old journals replay only
//! if it decides exactly as it did, so it never changes. See journal/naming-calls.md.

use std::collections::VecDeque;

use driftwood_http::{Headers, Request, Response};
use driftwood_protocol::EgressRule;

use super::{COUNT_HEADER, Fate, content_hash, number_in};
use crate::format::{convert, stored};
use crate::host::Instant;

/// All the requests that can fail together, and as many again while the SDK backs off.
const REMEMBERED_MAX: usize = 512;
/// These SDKs back off for 8 s at most, unless the server asks for longer.
const BACKOFF_MAX_S: u64 = 10;
/// Stands for a `Retry-After` that is no whole number, such as a date.
const RETRY_AFTER_UNKNOWN_S: u32 = 60;

/// One request that an SDK has made for a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::host::net) struct Try {
    /// A hash of what all tries of the call have in common.
    call: u64,
    /// How many came before it.
    count: u32,
}

struct Remembered {
    of: Try,
    fate: Fate,
    /// When the guest could first know of that fate. Nothing until it has made a host call since.
    seen_at: Option<Instant>,
    retry_after_s: u32,
}

impl Remembered {
    /// By when its repeat should have come.
    fn due_at(&self) -> Option<Instant> {
        let wait_ns = (BACKOFF_MAX_S + u64::from(self.retry_after_s)) * 1_000_000_000;
        self.seen_at.map(|seen_at| seen_at.saturating_add(wait_ns))
    }

    /// Whether it may have been cancelled by `instant`.
    fn is_overdue_at(&self, instant: Instant) -> bool {
        self.due_at().is_some_and(|due_at| instant > due_at)
    }
}

/// A program's latest tries, in the order in which they last changed.
#[derive(Default)]
pub(super) struct Tries(VecDeque<Remembered>);

impl Try {
    /// Nothing, unless `request` comes from such an SDK.
    pub fn of(request: &[u8], rule: &EgressRule) -> Option<Self> {
        let (head, length) = Request::parse(request).ok()??;
        let count = number_in(&head.headers, COUNT_HEADER)?;
        Some(Self { call: content_hash(&head, &request[length..], rule)?, count })
    }
}

impl Tries {
    /// The fate of the try that `repeat` follows. Calls with the same content are interchangeable, so
    /// it is enough that each failure lets one of them be repeated. The latest counts, since a call
    /// that was cancelled leaves one behind for good. For the same reason a failure does not count
    /// if it was overdue when a like try was taken, since the guest may have dropped that one's answer.
    pub fn take_earlier(&mut self, repeat: Try) -> Option<Fate> {
        let is_like = |it: &Remembered| it.of.call == repeat.call && it.of.count < repeat.count;
        let taken = self.0.iter().filter(|it| is_like(it) && matches!(it.fate, Fate::Taken));
        let taken_at = taken.filter_map(|it| it.seen_at).max();
        let rank = |it: &Remembered| match it.fate {
            _ if !is_like(it) => None,
            Fate::Taken => Some(0),
            _ if taken_at.is_some_and(|taken_at| it.is_overdue_at(taken_at)) => None,
            Fate::Declined => (it.of.count + 1 == repeat.count).then_some(1),
            Fate::Abandoned(_) | Fate::Interrupted => Some(1),
        };
        let ranked = self.0.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
        let (_, at) = ranked.max()?;
        if let Fate::Taken = self.0[at].fate {
            return Some(Fate::Taken);
        }
        let earlier = self.0.remove(at)?;
        if let Fate::Declined = earlier.fate {
            self.pass_date_on(&earlier);
        }
        Some(earlier.fate)
    }

    /// The repeat that has used up `declined` may belong to a like call that was backing off too. So
    /// the date to be given up is the one that is due first.
    fn pass_date_on(&mut self, declined: &Remembered) {
        let Some(seen_at) = declined.seen_at else { return };
        let others = self.0.iter_mut().filter(|it| {
            it.of == declined.of && matches!(it.fate, Fate::Declined) && !it.is_overdue_at(seen_at)
        });
        let first = others.min_by_key(|it| it.due_at());
        if let Some(first) = first.filter(|it| it.due_at() < declined.due_at()) {
            (first.seen_at, first.retry_after_s) = (declined.seen_at, declined.retry_after_s);
        }
    }

    pub fn add(&mut self, of: Try, fate: Fate) {
        if self.0.len() >= REMEMBERED_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Remembered { of, fate, seen_at: None, retry_after_s: 0 });
    }

    /// The guest is running. While it is blocked its clock stands still, and so cannot date an answer.
    pub fn handle_call(&mut self, now: Instant) {
        let unseen = self.0.iter_mut().rev().take_while(|it| it.seen_at.is_none());
        unseen.for_each(|it| it.seen_at = Some(now));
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
            408 | 409 | 429 | 500.. => self.decline(of, &head.headers),
            _ if advises("true") => self.decline(of, &head.headers),
            // No repeat is to be expected, so nothing may be left that would let another call's pass.
            _ => self.forget(of),
        }
        false
    }

    pub fn fates(&mut self) -> impl Iterator<Item = &mut Fate> {
        self.0.iter_mut().map(|it| &mut it.fate)
    }

    fn decline(&mut self, of: Try, headers: &Headers) {
        let asked = [("retry-after", 1), ("retry-after-ms", 1000)].map(|(name, per_second)| {
            let number = number_in(headers, name).map(|it| it / per_second);
            headers.contains(name).then(|| number.unwrap_or(RETRY_AFTER_UNKNOWN_S))
        });
        self.settle(of, Fate::Declined);
        let declined = self.0.back_mut().expect("it has just been added");
        declined.retry_after_s = asked.into_iter().flatten().max().unwrap_or(0);
    }

    fn forget(&mut self, of: Try) {
        let at = self.0.iter().rposition(|it| it.of == of && matches!(it.fate, Fate::Taken));
        at.into_iter().for_each(|at| _ = self.0.remove(at));
    }
}

convert!(struct Try as stored::Try { call, count });
convert!(struct Remembered as stored::Remembered { of, fate, seen_at, retry_after_s });
convert!(struct Tries(Vec<stored::Remembered>));
