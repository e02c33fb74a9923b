//! Connections of users who can resume. The guest sees one, however many streams carry it in turn.
//!
//! An anchor acknowledges such a stream's output only once the user has confirmed it, so the stream's sender
//! holds all that the user may lack. When the stream is lost, the connection is [absent](Place::Absent)
//! until a higher [`Claim`] to its name comes from any anchor, or its window has passed.
//!
//! Every stream counts from zero, and a claim says where it lies in the connection:
//!
//! ```text
//!   input    │ the user's bytes from `input_from`, of which the first may be repeats
//!   output   │ the answer's head │ the program's bytes from `output_from`
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use driftwood_protocol::rewind::Carried;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::{Claim, Ending, Failure, Receiver, ReceiverState, Sender};
use driftwood_protocol::{Boot, Frame, Offset, StreamId};

use super::condensed_names::{BATCH_NAMES, CondensedNames, fingerprint_of};
use super::pings::Pings;
use super::{Arrival, Key, MAX_STREAMS, Streams};
use crate::format::{Convert, Malformed, convert, require, stored};
use crate::host::net::dialogue::{Dialogue, final_head};
use crate::host::net::stream::{ABSENT_BUFFER_BYTES, Place, SEND_BUFFER_BYTES, Stream};
use crate::host::{Error, Instant};

pub(super) type Name = [u8; 16];

/// So many names are kept even after their window, for a claim that a paused anchor delivers late.
const ENDED_MIN: usize = 256;
const ENDED_MAX: usize = 16_384;
/// So many of those may be [kept](Resumables::keep) for good, which their window says.
const KEPT_MAX: usize = 4096;
const FOR_GOOD_MS: u64 = u64::MAX;
/// An anchor lets a first request wait this long for its program, however short the window.
pub(super) const FIRST_REQUEST_WAIT_MS: u64 = 120_000;
/// Absent users make way while there is less room than this for other streams.
const SPARE_STREAMS: usize = 32;
/// So much unconfirmed output makes a write block, while the user is slow or has only just gone silent. It
/// leaves room for a slow reader to lose a socket.
const PRESENT_BUFFER_BYTES: usize = ABSENT_BUFFER_BYTES / 4 * 3;
/// Once so much is kept for all resuming users together, writes to them block as early as any others.
const ALL_PRESENT_BYTES: usize = 32 << 20;
/// Beyond this, the absent user for whom most is kept loses its connection. Slow readers alone stay below it.
pub(crate) const ALL_ABSENT_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct Resumables {
    pub open: BTreeMap<Key, Resumable>,
    /// Those that are kept for good, and then the others. Each oldest first.
    ended: VecDeque<EndedName>,
    condensed: CondensedNames,
}

pub(super) struct Resumable {
    /// The latest that was granted.
    pub claim: Claim,
    /// The answer's head, which each anchor must check.
    pub head: Vec<u8>,
    has_whole_head: bool,
    /// How many of the user's bytes have arrived, and how many of those will do so again.
    input_bytes: u64,
    repeated_bytes: u64,
    /// Set when the guest's clock next moves, since it lags while the guest is blocked.
    absent_since: Option<Instant>,
    pub pings: Pings,
}

pub(super) struct EndedName {
    name: Name,
    window_ms: u64,
    /// Set as `absent_since` is.
    ended_at: Option<Instant>,
}

fn after(since: Instant, window_ms: u64) -> Instant {
    since.saturating_add(window_ms.saturating_mul(1_000_000))
}

impl Resumables {
    fn find(&self, name: Name) -> Option<Key> {
        self.open.iter().find(|(_, it)| it.claim.name == name).map(|(key, _)| *key)
    }

    /// Whether `claim` is for a connection that the guest cannot have had.
    pub fn is_first(&self, claim: Claim) -> bool {
        let may_be_forgotten = claim.attempt > 1
            && (self.ended.len() >= ENDED_MAX || self.condensed.may_contain(claim.name));
        (claim.is_new, claim.input_from, claim.output_from) == (true, 0, 0)
            && !may_be_forgotten
            && !self.knows(claim.name)
    }

    fn knows(&self, name: Name) -> bool {
        self.find(name).is_some() || self.ended.iter().any(|it| it.name == name)
    }

    /// How many of the next `count` bytes the guest has been given before.
    pub fn repeated(&self, key: Key, count: usize) -> usize {
        let most = self.open.get(&key).map_or(0, |it| it.repeated_bytes);
        count.min(usize::try_from(most).unwrap_or(usize::MAX))
    }

    /// The same, as those bytes arrive.
    pub fn handle_input(&mut self, key: Key, count: usize) -> usize {
        let repeated = self.repeated(key, count);
        let Some(it) = self.open.get_mut(&key) else { return 0 };
        it.repeated_bytes -= repeated as u64;
        it.input_bytes += (count - repeated) as u64;
        repeated
    }

    /// The stream is being removed.
    pub fn handle_end(&mut self, key: Key) {
        if let Some(Resumable { claim: Claim { name, window_ms, .. }, .. }) = self.open.remove(&key)
        {
            self.ended.push_back(EndedName { name, window_ms, ended_at: None });
            self.limit_ended();
        }
    }

    /// Keeps a name beyond any window. No clock can tell how long an anchor holds a claim back.
    pub fn keep(&mut self, name: Name) {
        let count = self.kept_count();
        self.ended.insert(count, EndedName { name, window_ms: FOR_GOOD_MS, ended_at: Some(0) });
        self.ended.pop_front_if(|_| count >= KEPT_MAX);
        self.limit_ended();
    }

    pub fn retire_oldest_kept(&mut self) {
        if let Some(it) = self.ended.pop_front_if(|it| it.window_ms == FOR_GOOD_MS) {
            self.ended.push_back(EndedName {
                window_ms: FIRST_REQUEST_WAIT_MS,
                ended_at: None,
                ..it
            });
        }
    }

    /// The fingerprints of all names that a repeated request may still have, unless there are more than `count`.
    pub fn recent_names(&self, now: Instant, count: usize) -> Option<Vec<u32>> {
        let ended = self.ended.range(self.kept_count()..);
        let ended = ended.filter(|it| it.ended_at.is_none_or(|at| now < after(at, it.window_ms)));
        let names = ended.map(|it| it.name).chain(self.open.values().map(|it| it.claim.name));
        let all = BTreeSet::from_iter(names.map(fingerprint_of).chain(self.condensed.all()?));
        (all.len() <= count).then(|| all.into_iter().collect())
    }

    /// Up to `count` of the names that were kept last.
    pub fn last_kept(&self, count: usize) -> Vec<Name> {
        let kept = self.kept_count();
        self.ended.range(kept.saturating_sub(count)..kept).map(|it| it.name).collect()
    }

    /// The guest has had connections in a past that it has left behind. Unless their names are carried, no
    /// repeated request is new for a window.
    pub fn remember_past(&mut self, carried: &Carried, now: Instant) {
        carried.late_names.iter().for_each(|name| self.keep(*name));
        let until = after(now, carried.doubt_ms);
        match &carried.recent_names {
            Some(names) => self.condensed.add_fingerprints(names, until),
            None => self.condensed.add_unknown(until),
        }
    }

    /// Makes room among the names, so that none is forgotten within its window.
    pub fn condense(&mut self) -> Option<()> {
        let (until, kept) = (self.end_of_surplus()?, self.kept_count());
        if self.ended.len() >= ENDED_MAX {
            self.condensed.add_unknown(until);
        }
        self.condensed.add(self.ended.drain(kept..kept + BATCH_NAMES).map(|it| it.name), until);
        Some(())
    }

    /// If room for names is short, when the windows of the oldest batch will have passed.
    fn end_of_surplus(&self) -> Option<Instant> {
        const {
            assert!(
                BATCH_NAMES > 2 * MAX_STREAMS,
                "all open connections may end between two inputs"
            )
        };
        (self.ended.len() + BATCH_NAMES >= ENDED_MAX).then_some(())?;
        let mut oldest = self.ended.range(self.kept_count()..).take(BATCH_NAMES);
        (oldest.len() == BATCH_NAMES).then_some(())?;
        oldest.try_fold(0, |until, it| Some(after(it.ended_at?, it.window_ms).max(until)))
    }

    pub fn store_names(&self) -> Vec<stored::EndedName> {
        self.ended.iter().map(Convert::store).chain(self.condensed.store()).collect()
    }

    pub fn load_names(&mut self, mut rows: Vec<stored::EndedName>) -> Result<(), Malformed> {
        let divider = rows.iter().position(|it| it.window_ms == stored::EndedName::DIVIDER_MS);
        self.condensed = Convert::load(rows.split_off(divider.unwrap_or(rows.len())))?;
        self.ended = Convert::load(rows)?;
        Ok(())
    }

    fn kept_count(&self) -> usize {
        self.ended.partition_point(|it| it.window_ms == FOR_GOOD_MS)
    }

    fn limit_ended(&mut self) {
        if self.ended.len() > ENDED_MAX {
            self.ended.remove(self.kept_count());
        }
    }
}

impl Streams {
    pub(super) fn admit_resumable(&mut self, id: StreamId, claim: Claim, request: &[u8]) {
        if self.resumables.is_first(claim) {
            let mut dialogue = Dialogue::new();
            dialogue.handle_input(request);
            let Some(key) = self.admit_connection(id, dialogue) else { return };
            self.touch(key).receiver = restarted(request, false);
            let (head, has_whole_head, input_bytes, repeated_bytes, absent_since) =
                Default::default();
            let new = Resumable {
                claim,
                head,
                has_whole_head,
                input_bytes,
                repeated_bytes,
                absent_since,
                pings: Pings::default(),
            };
            self.resumables.open.insert(key, new);
        } else if self.resume(id, claim).is_none() {
            return self.final_frames.push_back((id, Frame::Reset(Failure::Aborted)));
        }
        // Any frame but a reset shows the anchor that the claim was granted, and the guest may say nothing.
        self.final_frames.push_back((id, Frame::Ack(Offset(0))));
    }

    /// What follows once `claim` has come on the stream `id`, from format level 3 on.
    ///
    /// If no connection is open, the refusal is a `Release`. That tells the anchor that credentials which
    /// have expired have nothing left to take up.
    pub fn follow_claim(&mut self, id: StreamId, claim: Claim) -> Vec<Arrival<'static>> {
        if !claim.is_new
            && self.resumables.open.is_empty()
            && let Some((_, refusal)) = self.final_frames.back_mut().filter(|(to, _)| *to == id)
        {
            *refusal = Frame::Release;
        }
        // The first attempt may come yet. It must not begin what a later one has begun, or has been refused.
        let is_refused = !self.resumables.knows(claim.name) && !self.resumables.is_first(claim);
        if !(claim.is_new && claim.attempt > 1 && (self.placed.contains_key(&id) || is_refused)) {
            return Vec::new();
        }
        let is_full = self.resumables.kept_count() >= KEPT_MAX;
        let retirement = is_full.then_some(Arrival::RetireName);
        retirement.into_iter().chain([Arrival::KeepName(claim.name)]).collect()
    }

    pub fn has_names_to_condense(&self) -> bool {
        self.resumables.end_of_surplus().is_some()
    }

    /// Acknowledges a user's goodbye, and all before it, though the guest has yet to read that. It is in the
    /// journal and no more can come, so the user need not stay.
    pub fn confirm_goodbye(&mut self, id: StreamId) {
        let key = self.placed.get(&id).filter(|key| self.resumables.open.contains_key(key));
        if let Some(Stream { receiver, .. }) = key.map(|key| self.get(*key))
            && receiver.ending() == Some(Ending::Clean)
            && !receiver.unread().is_empty()
        {
            self.final_frames.push_back((id, Frame::Ack(receiver.progress().offset)));
        }
    }

    /// Moves a connection to the stream `id`, or else changes nothing.
    fn resume(&mut self, id: StreamId, claim: Claim) -> Option<()> {
        let key = self.resumables.find(claim.name)?;
        let (stream, it) = (self.all.get_mut(&key)?, self.resumables.open.get_mut(&key)?);
        let unread =
            (stream.receiver.unread().len() as u64).saturating_sub(it.pings.unread_pong_bytes);
        let consumed = it.input_bytes.saturating_sub(unread);
        let is_stale = claim.attempt <= it.claim.attempt && !Safeguard::ClaimOrder.is_disabled();
        if is_stale || !stream.may_resume() || claim.input_from > consumed {
            return None;
        }
        let offset = claim.output_from.checked_sub(it.claim.output_from)?;
        let offset = offset.checked_add(it.head.len() as u64)?;
        let start = usize::try_from(offset.checked_sub(stream.sender.acknowledged().0)?).ok()?;
        let mut sender = Sender::default();
        sender.write(&it.head);
        sender.write(stream.sender.kept().get(start..)?);
        stream.sender.ending().into_iter().for_each(|ending| sender.end(ending));

        stream.sender = sender;
        stream.receiver = restarted(stream.receiver.unread(), stream.receiver.is_stopped());
        (it.claim, it.absent_since) = (claim, None);
        if !Safeguard::ResumedInput.is_disabled() {
            it.repeated_bytes = it.input_bytes - claim.input_from;
        }
        if let Place::At(old) = std::mem::replace(&mut stream.place, Place::At(id)) {
            self.placed.remove(&old);
            self.touched.remove(&old);
            self.final_frames.push_back((old, Frame::Reset(Failure::Aborted)));
        }
        self.placed.insert(id, key);
        self.touched.insert(id);
        Some(())
    }

    /// Whether the connection is to wait for its user, now that its stream has broken with `failure`.
    pub(super) fn is_to_await_user(&self, key: Key, failure: Failure) -> bool {
        matches!(failure, Failure::AnchorLost | Failure::Unknown)
            && self.resumables.open.contains_key(&key)
            && self.get(key).may_resume()
    }

    /// An anchor keeps the last input of a user whose socket it has lost, until it hears that the journal has that.
    pub(super) fn release_lost_user(&mut self, key: Key, failure: Failure) {
        if matches!(failure, Failure::AnchorLost | Failure::Unknown)
            && self.resumables.open.contains_key(&key)
            && let Place::At(id) = self.get(key).place
        {
            self.final_frames.push_back((id, Frame::Release));
        }
    }

    /// The guest has just written `bytes`.
    pub(super) fn note_resumable_output(&mut self, key: Key, bytes: &[u8]) {
        let Some(it) = self.resumables.open.get_mut(&key) else { return };
        if !it.has_whole_head {
            it.head.extend_from_slice(bytes);
            let head = final_head(&it.head);
            // The anchor refuses one that is malformed.
            it.has_whole_head = head != Ok(None);
            if let Ok(Some((_, length))) = head {
                it.head = it.head[..length].to_vec();
            }
        }
        if matches!(self.get(key).place, Place::Absent) {
            self.limit_absent_output(key);
        }
        self.answer_ping(key);
    }

    fn limit_absent_output(&mut self, key: Key) {
        if self.kept_bytes(key) > ABSENT_BUFFER_BYTES {
            self.give_up_on_user(key);
        } else if self.kept_bytes(key) > SEND_BUFFER_BYTES {
            while self.keeps_more_than(ALL_ABSENT_BYTES)
                && let Some(most) = self.costliest_absent_user()
            {
                self.give_up_on_user(most);
            }
        }
    }

    fn costliest_absent_user(&self) -> Option<Key> {
        self.absent().map(|(key, _)| key).max_by_key(|key| self.kept_bytes(*key))
    }

    fn kept_bytes(&self, key: Key) -> usize {
        self.get(key).sender.kept_bytes()
    }

    /// For all users who can resume.
    fn keeps_more_than(&self, bytes: usize) -> bool {
        let mut kept = self.resumables.open.keys().map(|key| self.kept_bytes(*key));
        kept.try_fold(bytes, usize::checked_sub).is_none()
    }

    /// If the user is absent, and did not leave in the middle of a frame.
    pub(super) fn answer_ping(&mut self, key: Key) {
        if let Some(it) = self.resumables.open.get_mut(&key)
            && let Some(Stream { place: Place::Absent, dialogue, receiver, .. }) =
                self.all.get_mut(&key)
            && let Some(Dialogue::WebSocket { input, .. }) = dialogue.as_deref()
            && input.header.is_empty()
            && input.payload_bytes == 0
            && !input.is_closed
            && !receiver.is_stopped()
            && let Some(pong) = it.pings.poll_pong(receiver.unread().len())
        {
            let unread = [receiver.unread(), &pong].concat().into();
            *receiver = Receiver::restore(ReceiverState { unread, ..receiver.state() });
        }
    }

    /// How much a write would take.
    pub(in crate::host::net) fn room(&self, key: Key) -> Result<usize, Error> {
        let may_have_more =
            || self.resumables.open.contains_key(&key) && !self.keeps_more_than(ALL_PRESENT_BYTES);
        match self.get(key).room() {
            Err(Error::WouldBlock) if may_have_more() => {
                self.get(key).room_within(PRESENT_BUFFER_BYTES)
            }
            room => room,
        }
    }

    /// Called before a stream is added. The user who has been absent for longest goes. Below format level 3 it is
    /// the oldest connection, since this is replayed.
    pub(super) fn make_way(&mut self) {
        if self.incoming_load() + SPARE_STREAMS >= MAX_STREAMS {
            let left_at = |it: &Resumable| {
                it.absent_since.filter(|_| self.are_outgoing_apart()).unwrap_or(Instant::MAX)
            };
            let first = self.absent().min_by_key(|(_, it)| left_at(it)).map(|(key, _)| key);
            first.into_iter().for_each(|key| self.give_up_on_user(key));
        }
    }

    /// The guest's clock has moved.
    pub fn expire_resumables(&mut self, now: Instant) {
        let kept = self.resumables.kept_count();
        let Resumables { open, ended, condensed } = &mut self.resumables;
        condensed.expire(now);
        let undated = ended.iter_mut().rev().take_while(|it| it.ended_at.is_none());
        undated.for_each(|it| it.ended_at = Some(now));
        let is_old = |it: &EndedName| it.ended_at.is_some_and(|at| after(at, it.window_ms) <= now);
        while ended.len() > kept + ENDED_MIN && is_old(&ended[kept]) {
            ended.remove(kept);
        }

        let mut expired = Vec::new();
        for (key, it) in
            open.iter_mut().filter(|(key, _)| matches!(self.all[key].place, Place::Absent))
        {
            if after(*it.absent_since.get_or_insert(now), it.claim.window_ms) <= now {
                expired.push(*key);
            }
        }
        expired.into_iter().for_each(|key| self.give_up_on_user(key));
    }

    /// When the guest's clock must move next, for the sake of an absent user.
    pub fn absence_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline =
            |it: &Resumable| it.absent_since.map_or(now, |at| after(at, it.claim.window_ms));
        self.absent().map(|(_, it)| deadline(it)).min()
    }

    pub fn has_absent_users(&self) -> bool {
        self.absent().next().is_some()
    }

    fn absent(&self) -> impl Iterator<Item = (Key, &Resumable)> {
        let open = self.resumables.open.iter().map(|(key, it)| (*key, it));
        open.filter(|(key, _)| matches!(self.get(*key).place, Place::Absent))
    }

    fn give_up_on_user(&mut self, key: Key) {
        let stream = self.touch(key);
        stream.place = Place::Dead { anchor: Boot::default(), failure: Failure::PeerLost };
        stream.sender.handle_stop();
        self.collect(key);
    }

    pub(super) fn check_resumables(&self) -> Result<(), Malformed> {
        let have_streams = self.resumables.open.keys().all(|key| self.all.contains_key(key));
        require(have_streams, "a resuming user has no stream")
    }
}

/// The receiver of a new stream, which begins with what the guest has yet to read.
fn restarted(unread: &[u8], stopped: bool) -> Receiver {
    let (received, unread) = (Default::default(), Bytes::copy_from_slice(unread));
    Receiver::restore(ReceiverState { received, unread, ending: None, stopped })
}

impl Convert<stored::Resumables> for Resumables {
    fn store(&self) -> stored::Resumables {
        stored::Resumables { open: self.open.store(), ended: self.store_names() }
    }

    fn load(stored::Resumables { open, ended }: stored::Resumables) -> Result<Self, Malformed> {
        let mut all = Self { open: Convert::load(open)?, ..Self::default() };
        all.load_names(ended).map(|()| all)
    }
}

convert!(struct Claim as stored::Claim { name, attempt, is_new, input_from, output_from, window_ms });
convert!(struct Resumable as stored::ResumableUser {
    claim, head, has_whole_head, input_bytes, repeated_bytes, absent_since, pings,
});
convert!(struct EndedName as stored::EndedName { name, window_ms, ended_at });

#[cfg(test)]
mod tests;
