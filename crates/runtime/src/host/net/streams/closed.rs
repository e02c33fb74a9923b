//! Requests that the guest has closed before any answer. Each stays an effect until its peer has it.
//!
//! The stream stays open, and its anchor is told [`Frame::Closed`]. The first byte of an answer settles it,
//! and an anchor makes up a receipt as soon as a server has the request, or a child has journaled it.
//!
//! | After its last write, the guest | The request is to | [`Duty`] | If an attempt fails, it |
//! |---|---|---|---|
//! | closed, whatever it did before | a child | `UntilTaken` | is made again, since the child's host knows its key |
//! | closed, and had not looked for an answer | a server | `ByRule` | is made again if its rule's `retry` allows, and is otherwise logged |
//! | looked for an answer, found none, and closed | a server | `OneTry` | is logged |
//!
//! To look is to read or to poll, whether or not that blocks. Requests that are pipelined behind one that was looked
//! for are logged, and not sent.
//!
//! Until it is settled, no later request to the same [`Recipient`] is given to an anchor. So none can be undone by it,
//! whichever anchors the two go through.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use driftwood_http::{OUTCOME_HEADER, Request, Response};
use driftwood_protocol::stream::{CHILD_IS_BEHIND, Ending, Failure, Opening, Receiver};
use driftwood_protocol::{Boot, EgressRule, Frame, StreamId, Target};

use super::holding::request_line;
use super::{Arrival, Key, Streams};
use crate::format::{Malformed, convert, require, stored};
use crate::host::Grants;
use crate::host::net::stream::{Place, Stream};

/// Once so many wait, or so many of their bytes, a new connection is [queued](crate::host::net::queue) if its target has any of them.
const BLOCK_AT_REQUESTS: usize = 1024;
const BLOCK_AT_BYTES: usize = 32 << 20;
/// Pipelined requests, `fetch` and calls to a full child can get past that, up to here.
const REQUESTS_MAX: usize = 8 * BLOCK_AT_REQUESTS;

/// The statuses of an anchor's own answers.
const CANNOT_CONNECT: u16 = 502;
const IN_DOUBT: u16 = 424;

const NOT_SENT: &str = "was not sent";
const UNKNOWN: &str = "may or may not have been carried out";

#[derive(Default)]
pub(super) struct ClosedRequests {
    all: BTreeMap<Key, ClosedRequest>,
    by_recipient: BTreeMap<Recipient, BTreeSet<Key>>,
    bytes: usize,
    // The rest is empty between two records or calls.
    /// Those whose streams have changed.
    due: BTreeSet<Key>,
    /// The children that have just been reported to be behind.
    behind: Vec<Recipient>,
    /// Lines for the program's log.
    notes: Vec<String>,
}

struct ClosedRequest {
    request: Bytes,
    /// Whether the guest had looked for the answer, as it does before a timeout.
    is_given_up: bool,
    /// Whether anything but the count of attempts forbids another.
    is_final: bool,
    /// The newest stream when it last went to an anchor. Those up to there have waited through all of that attempt.
    newest_behind: Key,
}

/// What the host owes a closed request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    UntilTaken,
    ByRule,
    OneTry,
}

/// Requests to one recipient can undo each other.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Recipient {
    to: Target,
    child: Option<String>,
}

impl Recipient {
    /// Nothing, unless `stream` is an effect's first. One that follows an answer up can undo nothing.
    fn of(stream: &Stream, request: &[u8]) -> Option<Self> {
        let Opening::Effect { rule, follow_up: None, .. } = stream.opening.as_deref()? else {
            return None;
        };
        Some(Self::new(&rule.to, request))
    }

    fn new(to: &Target, request: &[u8]) -> Self {
        let child = to.app().map(|_| {
            let head = Request::parse(request).ok().flatten();
            let path = head.and_then(|(head, _)| head.path_and_query().ok());
            path.unwrap_or_default().split(['/', '?']).nth(1).unwrap_or_default().to_owned()
        });
        Self { to: to.clone(), child }
    }

    /// Whether a request with this first `line` removes it.
    fn is_removed_by(&self, line: Option<String>) -> bool {
        self.child.as_ref().is_some_and(|child| line == Some(format!("DELETE /{child}")))
    }
}

impl ClosedRequests {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn contains(&self, key: Key) -> bool {
        self.all.contains_key(&key)
    }

    /// Returns whether the stream is one of these, and so will be looked at.
    pub fn handle_change(&mut self, key: Key) -> bool {
        let is_ours = self.contains(key);
        self.due.extend(is_ours.then_some(key));
        is_ours
    }

    pub fn handle_placed(&mut self, key: Key, newest: Key) {
        self.all.entry(key).and_modify(|it| it.newest_behind = newest);
    }

    fn first_to(&self, recipient: &Recipient) -> Option<Key> {
        self.by_recipient.get(recipient)?.first().copied()
    }
}

/// The guest's side.
impl Streams {
    /// Whether closed requests are kept. They were not in journals from before the record `KeepClosedRequests`.
    pub fn keeps_closed_requests(&self) -> bool {
        self.outgoing.keeps_closed
    }

    /// Whether [`Record::AccountForRequests`](crate::record::Record::AccountForRequests) has come.
    pub fn accounts_for_requests(&self) -> bool {
        self.outgoing.accounts_for_requests
    }

    pub(in crate::host) fn account_for_requests(&mut self) {
        self.outgoing.accounts_for_requests = true;
    }

    /// Those that still wait for their first anchor are kept too.
    pub(in crate::host::net) fn keep_closed_requests(&mut self) {
        self.outgoing.keep_closed();
        for key in self.unrouted() {
            let stream = self.touch(key);
            if stream.closed && Recipient::of(stream, stream.sender.kept()).is_some() {
                let request = Bytes::copy_from_slice(stream.sender.kept());
                stream.receiver = Receiver::default();
                self.close_request(key, request, true, false);
            }
        }
    }

    /// In place of [`Self::close`], for an effect of whose answer nothing has arrived.
    pub(in crate::host::net) fn close_request(
        &mut self,
        key: Key,
        request: Bytes,
        is_given_up: bool,
        is_final: bool,
    ) {
        self.touch(key).closed = true;
        self.index_closed(
            key,
            ClosedRequest { request, is_given_up, is_final, newest_behind: key },
        );
        self.touch(key).notice = self.closed_notice(key);
        let is_dropped = !self.accounts_for_requests() && self.outgoing.closed.len() > REQUESTS_MAX;
        if is_dropped && self.is_unrouted(key) {
            return self.give_up(key, "was not sent: too many closed requests wait");
        }
        self.drop_if_abandoned(key);
    }

    pub(in crate::host::net) fn room_for_closed(&self) -> usize {
        match self.accounts_for_requests() {
            true => REQUESTS_MAX.saturating_sub(self.outgoing.closed.len()),
            false => usize::MAX,
        }
    }

    /// Whether a new request would wait for closed ones. The removal of a child need not, if that is stuck.
    pub(in crate::host::net) fn would_wait_for_closed(&self, to: &Target, request: &[u8]) -> bool {
        let recipient = Recipient::new(to, request);
        self.outgoing.closed.first_to(&recipient).is_some()
            && !recipient.is_removed_by(request_line(request))
    }

    /// Whether a connection to this target must wait.
    pub(in crate::host::net) fn has_too_many_closed(&self, to: &Target) -> bool {
        let closed = &self.outgoing.closed;
        let first = Recipient { to: to.clone(), child: None };
        (closed.len() >= BLOCK_AT_REQUESTS || closed.bytes >= BLOCK_AT_BYTES)
            && closed.by_recipient.range(first..).next().is_some_and(|(it, _)| it.to == *to)
    }

    /// The guest has closed a connection to `to`, and left `answer` unread.
    pub(in crate::host::net) fn note_unread_answer(&mut self, to: &Target, answer: &[u8]) {
        let note = failure_in(answer).map(|(_, it)| format!("a closed request to {to} {it}"));
        self.outgoing.closed.notes.extend(note);
    }

    /// The guest has written a whole request that will never be an effect.
    pub(in crate::host::net) fn note_unsent(&mut self, to: &Target, request: &[u8], why: &str) {
        if self.accounts_for_requests() {
            let note = format!("the request {:.200} to {to} {NOT_SENT}: {why}", printable(request));
            self.outgoing.closed.notes.push(note);
        }
    }

    pub(in crate::host) fn take_notes(&mut self) -> Vec<String> {
        std::mem::take(&mut self.outgoing.closed.notes)
    }
}

/// The order.
impl Streams {
    /// Whether a stream that has no anchor waits for a closed request.
    pub(super) fn is_behind_closed(&self, key: Key) -> bool {
        self.outgoing.closed.len() > 0
            && self
                .recipient(key)
                .and_then(|it| self.outgoing.closed.first_to(&it))
                .is_some_and(|first| first < key)
    }

    /// Whether that request's child has just been reported to be behind.
    pub(in crate::host::net) fn waits_in_vain(&self, key: Key) -> bool {
        let behind = &self.outgoing.closed.behind;
        self.is_unrouted(key)
            && self.is_behind_closed(key)
            && self.recipient(key).is_some_and(|it| behind.contains(&it))
    }

    pub(in crate::host::net) fn has_child_behind(&self) -> bool {
        !self.outgoing.closed.behind.is_empty()
    }

    pub(in crate::host::net) fn forget_children_behind(&mut self) {
        self.outgoing.closed.behind.clear();
    }

    /// Only for a closed request, or one that has no anchor, since others may have lost their heads.
    fn recipient(&self, key: Key) -> Option<Recipient> {
        let stream = self.all.get(&key)?;
        let closed = self.outgoing.closed.all.get(&key);
        Recipient::of(stream, closed.map_or(stream.sender.kept(), |it| &it.request))
    }

    fn index_closed(&mut self, key: Key, request: ClosedRequest) -> Option<()> {
        let recipient = Recipient::of(self.all.get(&key)?, &request.request)?;
        let closed = &mut self.outgoing.closed;
        closed.bytes += request.request.len();
        closed.by_recipient.entry(recipient).or_default().insert(key);
        closed.all.insert(key, request);
        Some(())
    }

    /// The stream is being removed. If it is a closed request, those that have waited for it go.
    pub(super) fn remove_closed(&mut self, key: Key) -> Option<()> {
        let recipient = self.outgoing.closed.contains(key).then(|| self.recipient(key))??;
        let closed = &mut self.outgoing.closed;
        closed.bytes -= closed.all.remove(&key)?.request.len();
        let others = closed.by_recipient.get_mut(&recipient)?;
        others.remove(&key);
        let next = others.first().copied();
        if next.is_none() {
            closed.by_recipient.remove(&recipient);
        }
        if next.is_none_or(|next| key < next) {
            let freed = self.all.range((Excluded(key), next.map_or(Unbounded, Included)));
            Vec::from_iter(freed.map(|(key, _)| *key)).into_iter().for_each(|key| self.place(key));
        }
        Some(())
    }
}

/// What becomes of them.
impl Streams {
    /// Acts on all that has happened to their streams.
    pub(super) fn advance_closed(&mut self) {
        while let Some(key) = self.outgoing.closed.due.pop_first() {
            if self.outgoing.closed.contains(key) {
                self.advance_closed_request(key);
            }
        }
    }

    fn advance_closed_request(&mut self, key: Key) {
        if self.get(key).receiver.unread().starts_with(CHILD_IS_BEHIND) {
            self.touch(key).receiver.consume(CHILD_IS_BEHIND.len());
            self.outgoing.closed.due.insert(key);
            return self.handle_child_behind(key);
        }
        let stream = self.get(key);
        match (stream.receiver.unread(), stream.ending()) {
            ([], None) => {}
            ([], Some(Ending::Broken(failure))) => self.handle_failed_attempt(key, failure),
            (answer, _) => match failure_in(answer) {
                Some((status, failure)) => {
                    // One that was given up had one try, which says little of its server.
                    let is_telling = !self.is_given_up(key);
                    self.note_closed(key, &failure);
                    match status {
                        _ if self.get(key).is_for_child() => {}
                        CANNOT_CONNECT => self.share_failure(key, is_telling),
                        IN_DOUBT if is_telling => self.spare_attempts_behind(key),
                        _ => {}
                    }
                    self.forget(key, Frame::Release);
                }
                None => self.forget(key, Frame::Release),
            },
        }
    }

    fn handle_failed_attempt(&mut self, key: Key, failure: Failure) {
        let (stream, closed) = (self.get(key), &self.outgoing.closed.all[&key]);
        let Some(Opening::Effect { rule, attempt, .. }) = stream.opening.as_deref() else { return };
        let duty = self.duty(key);
        let may_repeat = match duty {
            Duty::UntilTaken => !closed.is_final,
            Duty::ByRule => !closed.is_final && *attempt < rule.retry.attempts_max(),
            Duty::OneTry => false,
        };
        let (next, anchor) = (attempt.saturating_add(1), stream.anchor());
        match (duty, failure) {
            (Duty::OneTry, _) => {
                // Its anchor has stopped dialling.
                if failure == Failure::PeerLost {
                    self.share_failure(key, false);
                }
                self.give_up(key, &format!("{UNKNOWN}: it was given up, and is not sent again"));
            }
            // The anchor had no room, and has sent nothing.
            (_, Failure::Unreachable) => self.send_closed_again(key, *attempt, anchor),
            (_, Failure::AnchorLost) if may_repeat => self.send_closed_again(key, next, anchor),
            (_, Failure::Unknown) if may_repeat => self.send_closed_again(key, next, None),
            _ => self.give_up(key, UNKNOWN),
        }
    }

    /// The stream keeps its key, and so its place in the order.
    fn send_closed_again(&mut self, key: Key, number: u8, avoid: Option<Boot>) {
        let (request, notice) =
            (self.outgoing.closed.all[&key].request.clone(), self.closed_notice(key));
        let stream = self.touch(key);
        let mut opening = stream.opening.take();
        if let Some(Opening::Effect { attempt, .. }) = opening.as_deref_mut() {
            *attempt = number;
        }
        let new =
            Stream { closed: true, notice, ..Stream::new(Place::Unrouted { avoid }, opening) };
        let old = std::mem::replace(stream, new);
        stream.sender.write(&request);
        stream.sender.end(Ending::Clean);
        self.leave_anchor(old.place, Frame::Release);
        self.place(key);
    }

    fn give_up(&mut self, key: Key, outcome: &str) {
        self.note_closed(key, outcome);
        self.forget(key, Frame::Release);
    }

    /// A guest may give a request up only to be rid of it, with a timeout of a millisecond. So that is logged too.
    fn note_closed(&mut self, key: Key, outcome: &str) {
        if let Some(Opening::Effect { rule, key: effect, .. }) = self.get(key).opening.as_deref()
            && (self.accounts_for_requests() || !self.has_one_try(key))
        {
            let (line, to) = (printable(&self.outgoing.closed.all[&key].request), &rule.to);
            let note =
                format!("the closed request {line:.200} to {to}, effect {effect}, {outcome}");
            self.outgoing.closed.notes.push(note);
        }
    }

    /// The closed requests that wait for this one.
    fn closed_behind(&self, key: Key) -> Vec<Key> {
        let all = self.recipient(key).and_then(|it| self.outgoing.closed.by_recipient.get(&it));
        all.into_iter().flatten().copied().filter(|it| *it > key && self.is_unrouted(*it)).collect()
    }

    /// Its server cannot be reached, so what the guest has given up meanwhile must not be sent later. If it
    /// `has_had_all_dials`, so have those that waited through them: to dial for each in turn would stall the guest.
    fn share_failure(&mut self, key: Key, has_had_all_dials: bool) {
        let newest = self.outgoing.closed.all[&key].newest_behind;
        for other in self.closed_behind(key) {
            if self.has_one_try(other) || has_had_all_dials && other <= newest {
                let is_first = self.was_never_placed(other);
                let outcome = if is_first { NOT_SENT } else { UNKNOWN };
                self.give_up(other, &format!("{outcome}: its server could not be reached"));
            }
        }
    }

    /// Its server has hung up on every attempt. Those that have waited meanwhile get one each, for the same reason.
    fn spare_attempts_behind(&mut self, key: Key) {
        for other in self.closed_behind(key) {
            self.outgoing.closed.all.entry(other).and_modify(|it| it.is_final = true);
        }
    }

    /// A parent can always remove a child that is stuck, and the calls before that go with the child.
    fn handle_child_behind(&mut self, key: Key) {
        let Some(recipient) = self.recipient(key) else { return };
        let removal = self.unrouted().into_iter().find(|it| {
            *it > key
                && recipient.is_removed_by(self.get(*it).request_line())
                && self.recipient(*it).is_some_and(|it| it == recipient)
        });
        let Some(removal) = removal else { return self.outgoing.closed.behind.push(recipient) };
        let calls = self.outgoing.closed.by_recipient[&recipient].range(..removal).rev();
        for call in Vec::from_iter(calls.copied()) {
            self.give_up(call, "was dropped: its child stayed full, and is being removed");
        }
    }

    fn duty(&self, key: Key) -> Duty {
        match (self.get(key).is_for_child(), self.is_given_up(key)) {
            (true, _) => Duty::UntilTaken,
            (false, false) => Duty::ByRule,
            (false, true) => Duty::OneTry,
        }
    }

    fn has_one_try(&self, key: Key) -> bool {
        self.duty(key) == Duty::OneTry
    }

    pub(super) fn is_given_up(&self, key: Key) -> bool {
        self.outgoing.closed.all.get(&key).is_some_and(|it| it.is_given_up)
    }

    /// What its anchor must be told on each link, if the stream is a closed request.
    pub(super) fn closed_notice(&self, key: Key) -> Option<Frame> {
        let is_closed = self.outgoing.closed.contains(key);
        is_closed.then(|| Frame::Closed { is_given_up: self.has_one_try(key) })
    }

    /// One that may have been sent is not sent again with other headers, or under another `retry`.
    pub(in crate::host::net) fn end_closed_attempts(&mut self, next: &Grants) {
        let terms = |rule: &EgressRule| (rule.headers.clone(), rule.retry);
        for key in Vec::from_iter(self.outgoing.closed.all.keys().copied()) {
            let Some(Opening::Effect { rule, attempt, .. }) = self.get(key).opening.as_deref()
            else {
                continue;
            };
            let Some(new) = next.in_place_of(rule).filter(|new| terms(new) != terms(rule)) else {
                continue;
            };
            // Its anchor may have yet to hear of this attempt.
            if *attempt > 1 && new.headers != rule.headers {
                self.sever(key);
            } else if *attempt > 1 || !self.is_unrouted(key) {
                self.outgoing.closed.all.entry(key).and_modify(|it| it.is_final = true);
            }
        }
        self.advance_closed();
    }

    pub(super) fn index_closed_requests(&mut self) -> Result<(), Malformed> {
        std::mem::take(&mut self.outgoing.closed.all).into_iter().try_for_each(|(key, request)| {
            let fits = self.index_closed(key, request).is_some() && self.get(key).closed;
            require(fits, "a closed request has no stream")
        })
    }
}

/// For a live program. Nothing here is replayed.
impl Streams {
    /// How many the host must stay for. One that has been given up has its try once an anchor has it.
    pub fn closed_requests(&self) -> usize {
        let all = self.outgoing.closed.all.keys();
        all.filter(|key| self.is_unrouted(**key) || !self.has_one_try(**key)).count()
    }

    pub fn has_unrouted_closed_requests(&self) -> bool {
        self.outgoing.closed.all.keys().any(|key| self.is_unrouted(*key))
    }

    /// Whether the stream at an anchor is one.
    pub fn is_closed_request(&self, id: StreamId) -> bool {
        self.placed.get(&id).is_some_and(|key| self.outgoing.closed.contains(*key))
    }

    /// Those that need not wait for an anchor that has fallen silent, with their anchors. A child takes no call
    /// twice, and a request that has been given up is not sent again.
    pub fn movable_closed_requests(&self) -> impl Iterator<Item = (Boot, Key)> {
        let first = self.outgoing.closed.by_recipient.values().filter_map(|it| it.first());
        first.filter_map(|key| {
            let (stream, closed) = (self.get(*key), &self.outgoing.closed.all[key]);
            let Place::At(id) = stream.place else { return None };
            let is_movable = match self.duty(*key) {
                Duty::UntilTaken => !closed.is_final,
                Duty::ByRule => false,
                Duty::OneTry => true,
            };
            is_movable.then_some((id.anchor, *key))
        })
    }

    /// Takes one of those away from `anchor`.
    pub fn withdraw_closed_request(&mut self, anchor: Boot) -> Option<Arrival<'static>> {
        let (_, key) = self.movable_closed_requests().find(|(at, _)| *at == anchor)?;
        self.withdraw(key)
    }

    /// The program is ending, and can wait for them no longer.
    pub(in crate::host) fn note_unsettled_requests(&mut self) {
        for key in Vec::from_iter(self.outgoing.closed.all.keys().copied()) {
            self.note_closed(key, "may not have arrived before the program ended");
        }
    }
}

fn printable(request: &[u8]) -> String {
    request_line(request).unwrap_or_default().escape_default().to_string()
}

/// The status, and what became of the request, if `answer` is Driftwood's word that it failed.
fn failure_in(answer: &[u8]) -> Option<(u16, String)> {
    let (head, length) = Response::parse(answer).ok()??;
    let is_unsent = head.headers.values(OUTCOME_HEADER).next()? == b"not-sent";
    let outcome = if is_unsent { NOT_SENT } else { UNKNOWN };
    let body = answer[length..].escape_ascii().to_string().replace("\\\"", "\"");
    Some((head.status, format!("{outcome}: {} {body:.300}", head.status)))
}

convert!(struct ClosedRequests as stored::ClosedRequests {
    all,
} without { by_recipient, bytes, due, behind, notes });
convert!(struct ClosedRequest as stored::ClosedRequest {
    request, is_given_up, is_final, newest_behind,
});
