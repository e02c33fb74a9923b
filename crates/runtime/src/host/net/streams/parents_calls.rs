//! Calls from the program's parent. The guest gets each once, however often its effect is sent.
//!
//! An anchor opens such a stream with the effect's key. What another attempt under that key gets
//! depends on how far the guest is with the first:
//!
//! | The guest | The attempt |
//! |---|---|
//! | has the connection open | takes it over: the request goes on where the guest is, and the answer starts again |
//! | has closed it | gets the answer from the host |
//! | has answered too much to keep, or was cut off | is told that the call is in doubt |
//!
//! So a call's connection does not break with its anchor. It is parked until the next attempt comes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use driftwood_http::{Body, Notice, Outcome, StatusCode};
use driftwood_protocol::egress::{is_earlier_key, split_key};
use driftwood_protocol::stream::{Ending, Failure, Progress, Receiver, Sender};
use driftwood_protocol::{Boot, FormatLevel, Frame, StreamId};

use super::{InvalidArrival, Key, MAX_STREAMS, Streams};
use crate::format::{self, Malformed, convert, require, stored};
use crate::host::Instant;
use crate::host::net::dialogue::{Dialogue, final_head};
use crate::host::net::keys::doubt;
use crate::host::net::stream::{Place, Stream};

pub(super) const KEY_BYTES_MAX: usize = 128;
/// A call that more have overtaken is known for new only by [`ParentsCalls::is_overtaken`].
const KEYS_MAX: usize = 512;
const ANSWER_BYTES_MAX: usize = 1 << 20;
/// Bounds the answers that are being written, and again those that are whole.
const ANSWERS_BYTES_MAX: usize = 4 << 20;
/// The parent hears of an anchor's death when its child does, but may have to fail over first.
const PARKED_NS: u64 = 60_000_000_000;
/// Answers are in every checkpoint, so they go once no repeat is likely. Their keys stay.
const ANSWER_KEPT_NS: u64 = 10 * PARKED_NS;

#[derive(Default)]
pub(super) struct ParentsCalls {
    open: BTreeMap<Key, OpenCall>,
    /// The keys of those that are over, oldest first, and the answers of some.
    ended: VecDeque<String>,
    answers: VecDeque<KeptAnswer>,
    /// The latest key that was dropped from `ended`.
    forgotten: Option<String>,
    /// Attempts that the host answers. Their requests are read and dropped.
    answered: BTreeSet<Key>,
    /// No key with a higher number has come as a later attempt. This is not stored, so it may
    /// decide only what is recorded.
    repeated_up_to: u64,
}

struct OpenCall {
    key: String,
    attempt: u8,
    /// All that the guest has written, unless that is too much.
    answer: Option<Vec<u8>>,
    /// Whether the guest was shown a hang-up, or failed, before it had ended its answer.
    was_cut: bool,
    /// How much of what is yet to arrive the guest has read already.
    skip_bytes: usize,
    /// What an earlier attempt brought of the request. This one must begin with the same.
    earlier: Progress,
    /// Set when the guest's clock next moves, since it lags while the guest is blocked.
    parked_at: Option<Instant>,
}

struct KeptAnswer {
    key: String,
    bytes: Bytes,
    /// Set as `parked_at` is.
    ended_at: Option<Instant>,
}

/// So many of the last `keys`, the latest last. They are in about the order in which their calls came.
pub(crate) fn last_of_keys(mut keys: Vec<String>, count: usize) -> Vec<String> {
    if let Some(newest) = keys.last().cloned() {
        keys.sort_by_key(|it| if is_earlier_key(&newest, it) { number_of(it) } else { 0 });
    }
    keys.split_off(keys.len().saturating_sub(count))
}

impl ParentsCalls {
    pub fn is_on(&self, stream: Key) -> bool {
        self.open.contains_key(&stream)
    }

    pub fn handle_output(&mut self, stream: Key, bytes: &[u8]) {
        if !self.open.contains_key(&stream) {
            return;
        }
        let all_bytes: usize = self.open.values().flat_map(|it| &it.answer).map(Vec::len).sum();
        let answer = &mut self.open.get_mut(&stream).expect("it was just found").answer;
        answer.take_if(|kept| {
            kept.len() + bytes.len() > ANSWER_BYTES_MAX
                || all_bytes + bytes.len() > ANSWERS_BYTES_MAX
        });
        answer.iter_mut().for_each(|kept| kept.extend_from_slice(bytes));
    }

    /// The stream is being removed.
    pub fn handle_end(&mut self, stream: Key) {
        self.answered.remove(&stream);
        let Some(call) = self.open.remove(&stream) else { return };
        if let Some(bytes) = call.whole_answer(true) {
            self.answers.push_back(KeptAnswer { key: call.key.clone(), bytes, ended_at: None });
        }
        let mut all_bytes: usize = self.answers.iter().map(|it| it.bytes.len()).sum();
        while all_bytes > ANSWERS_BYTES_MAX || self.answers.len() > KEYS_MAX {
            all_bytes -= self.answers.pop_front().map_or(0, |it| it.bytes.len());
        }
        self.remember(call.key);
    }

    fn remember(&mut self, key: String) {
        self.ended.push_back(key);
        if self.ended.len() > KEYS_MAX
            && let Some(oldest) = self.ended.pop_front()
            && !self.forgotten.as_ref().is_some_and(|latest| is_earlier_key(&oldest, latest))
        {
            self.forgotten = Some(oldest);
        }
    }

    /// Whether the call is new, though it is too old for its key to say so. A first attempt comes only
    /// once, so the guest can have had the call only by a later one.
    pub fn is_overtaken(&self, key: &str, attempt: u8) -> bool {
        attempt == 1
            && number_of(key) > self.repeated_up_to
            && self.forgotten.as_ref().is_some_and(|latest| is_earlier_key(key, latest))
            && self.keys().all(|it| it != key)
    }

    /// Whether the guest would be given this attempt as a call that it has not had.
    pub fn is_new(&self, key: &str, attempt: u8) -> bool {
        self.open.values().all(|it| it.key != key) && !self.may_have_ended(key, attempt)
    }

    fn keys(&self) -> impl Iterator<Item = &String> {
        self.ended.iter().chain(self.open.values().map(|it| &it.key)).chain(&self.forgotten)
    }

    /// The keys of up to `count` calls, of which the last is the latest.
    pub fn last_keys(&self, count: usize) -> Vec<String> {
        let all =
            self.forgotten.iter().chain(&self.ended).chain(self.open.values().map(|it| &it.key));
        last_of_keys(all.cloned().collect(), count)
    }

    /// The guest has had these calls and all before them, in a past that it has left behind.
    pub fn doubt(&mut self, last_keys: &[String]) {
        (self.ended, self.forgotten) =
            (last_keys.iter().cloned().collect(), last_keys.last().cloned());
    }

    /// Nothing says which attempts brought the calls so far.
    fn assume_repeats(&mut self) {
        self.repeated_up_to = self.keys().map(|key| number_of(key)).max().unwrap_or(0);
    }

    /// Whether the guest has been given this call, or may have been before it was forgotten.
    fn may_have_ended(&self, key: &str, attempt: u8) -> bool {
        let may_be_forgotten = self.forgotten.as_deref().is_some_and(|latest| {
            let is_old = split_key(key) == split_key(latest) || is_earlier_key(key, latest);
            // A parent that was set back counts again, under another tag. A first attempt with the
            // same tag can only be a copy that an anchor has delivered late.
            let [ours, theirs] =
                [key, latest].map(|it| it.rsplit_once('-').map(|(start, _)| start));
            is_old && (attempt > 1 || ours == theirs)
        });
        // Level 1 made keys without a tag, and delivered its attempts as a user's connections.
        let may_be_unrecorded =
            attempt > 1 && split_key(key).is_some_and(|(uid, n)| key == format!("{uid}-{n}"));
        may_be_forgotten || may_be_unrecorded || self.ended.iter().any(|it| it == key)
    }
}

fn number_of(key: &str) -> u64 {
    split_key(key).map_or(0, |(_, number)| number)
}

impl OpenCall {
    /// The answer, unless a part may be missing. One without a length ends only where the guest meant it to.
    fn whole_answer(&self, has_ended: bool) -> Option<Bytes> {
        let answer = self.answer.as_ref()?;
        let (head, length) = final_head(answer).ok()??;
        let is_framed =
            |mut body: Body| body.advance(&answer[length..]).is_ok() && body.is_complete();
        let is_whole = has_ended && !self.was_cut || head.body(false).is_ok_and(is_framed);
        is_whole.then(|| Bytes::copy_from_slice(answer))
    }
}

/// Arrivals.
impl Streams {
    pub(super) fn admit_from_parent(
        &mut self,
        id: StreamId,
        key: &str,
        attempt: u8,
        interface: FormatLevel,
    ) {
        if attempt > 1 {
            let highest = &mut self.parents_calls.repeated_up_to;
            *highest = number_of(key).max(*highest);
        }
        let calls = &self.parents_calls;
        if let Some((&stream, call)) = calls.open.iter().find(|(_, it)| it.key == key) {
            let first = self.get(stream);
            if attempt < call.attempt {
                self.final_frames.push_back((id, Frame::Reset(Failure::Aborted)));
            } else if call.answer.is_some()
                && !call.was_cut
                && !first.closed
                && !first.sender.is_stopped()
            {
                self.take_over(stream, id, attempt);
            } else {
                self.answer_repeat(id, call.whole_answer(!first.sender.is_open()), interface);
            }
        } else if calls.may_have_ended(key, attempt) {
            let answer = calls.answers.iter().find(|it| it.key == key);
            self.answer_repeat(id, answer.map(|it| it.bytes.clone()), interface);
        } else {
            self.admit_new_call(id, key, attempt);
        }
    }

    pub(super) fn admit_new_call(&mut self, id: StreamId, key: &str, attempt: u8) {
        if let Some(stream) = self.admit_connection(id, Dialogue::Plain) {
            let call = OpenCall {
                key: key.to_owned(),
                attempt,
                answer: Some(Vec::new()),
                was_cut: false,
                skip_bytes: 0,
                earlier: Progress::default(),
                parked_at: None,
            };
            self.parents_calls.open.insert(stream, call);
        }
    }

    fn take_over(&mut self, key: Key, id: StreamId, attempt: u8) {
        let stream = self.all.get_mut(&key).expect("an open call has a stream");
        let call = self.parents_calls.open.get_mut(&key).expect("the caller has found it");
        if let Place::At(old) = std::mem::replace(&mut stream.place, Place::At(id)) {
            self.placed.remove(&old);
            self.touched.remove(&old);
            self.final_frames.push_back((old, Frame::Reset(Failure::Aborted)));
        }
        self.placed.insert(id, key);
        self.touched.insert(id);
        (call.attempt, call.parked_at) = (attempt, None);

        let has_ended = !stream.sender.is_open();
        stream.notice = None;
        stream.sender = Sender::default();
        stream.sender.write(call.answer.as_deref().unwrap_or_default());
        if has_ended {
            stream.sender.end(Ending::Clean);
        }

        let old = std::mem::take(&mut stream.receiver);
        let mut received = old.progress();
        received.offset.0 = received.offset.0.saturating_sub(old.ending().is_some().into());
        call.skip_bytes +=
            received.offset.since(Default::default()).saturating_sub(old.unread().len());
        if received.offset > call.earlier.offset {
            call.earlier = received;
        }
        if old.is_stopped() {
            stream.receiver.stop();
        }
    }

    fn answer_repeat(&mut self, id: StreamId, answer: Option<Bytes>, interface: FormatLevel) {
        if self.incoming_load() >= MAX_STREAMS {
            return self.final_frames.push_back((id, Frame::Reset(Failure::Unreachable)));
        }
        let answer = answer.unwrap_or_else(|| {
            let reason =
                "the child may have had this call before, and has no whole answer to give again";
            let notice = Notice::new(StatusCode::BAD_GATEWAY, reason);
            notice.to_guest(Outcome::Unknown(doubt(interface)), true).into()
        });
        let key = self.insert(Stream::new(Place::At(id), None));
        self.placed.insert(id, key);
        self.parents_calls.answered.insert(key);
        let sender = &mut self.touch(key).sender;
        sender.write(&answer);
        sender.end(Ending::Clean);
    }

    /// Drops what the guest is not to read of `bytes`, which have just been added to `before`.
    pub(super) fn skip_repeated(&mut self, key: Key, before: Progress, bytes: &[u8]) {
        if self.parents_calls.answered.contains(&key) {
            return self.touch(key).receiver.consume(bytes.len());
        }
        let Some(call) = self.parents_calls.open.get_mut(&key) else { return };
        // The anchor adds a rule's headers anew to each attempt, and a secret may have changed.
        let common =
            bytes.get(..call.earlier.offset.since(before.offset)).filter(|it| !it.is_empty());
        if common.is_some_and(|common| before.digest.extended(common) != call.earlier.digest) {
            call.was_cut = true;
            self.touch(key).receiver = Receiver::default();
            return self.sever(key);
        }
        let count = call.skip_bytes.min(bytes.len());
        if count > 0 {
            call.skip_bytes -= count;
            self.touch(key).receiver.consume(count);
        }
        // The parent may have closed the call, and keeps it until this passes the gate.
        let stream = self.touch(key);
        stream.notice = Some(Frame::Journaled(stream.receiver.progress().offset));
    }

    /// The peer has hung up, or is about to be found gone.
    pub(super) fn note_hang_up(&mut self, key: Key) {
        if let (Some(call), Some(stream)) =
            (self.parents_calls.open.get_mut(&key), self.all.get(&key))
        {
            call.was_cut |= stream.sender.is_open();
        }
    }

    /// The guest has failed, so no answer that it had yet to end is whole.
    pub(in crate::host::net) fn cut_parents_calls(&mut self) {
        let open = Vec::from_iter(self.parents_calls.open.keys().copied());
        open.into_iter().for_each(|key| self.note_hang_up(key));
    }

    /// Closes the attempts that the host answers, once their anchors have no more to say.
    pub(super) fn close_answered(&mut self) {
        let answered = self.parents_calls.answered.iter().copied();
        let over = Vec::from_iter(
            answered.filter(|key| !self.get(*key).closed && self.get(*key).ending().is_some()),
        );
        over.into_iter().for_each(|key| self.close(key));
    }

    /// Whether the stream is to wait for another attempt, now that it has broken with `failure`.
    pub(super) fn is_to_be_parked(&self, key: Key, failure: Failure) -> bool {
        let can_go_on = |call: &OpenCall| call.answer.is_some() && !call.was_cut;
        matches!(failure, Failure::AnchorLost | Failure::Unknown)
            && self.parents_calls.open.get(&key).is_some_and(can_go_on)
            && self.get(key).sender.is_open()
    }
}

/// Time, new code and forks.
impl Streams {
    /// The program may have been restored, from a checkpoint or with its parent from a backup.
    pub fn handle_going_live(&mut self) {
        self.parents_calls.assume_repeats();
    }

    /// The guest's clock has moved.
    pub fn handle_time(&mut self, now: Instant) {
        let ParentsCalls { open, answers, .. } = &mut self.parents_calls;
        let undated = answers.iter_mut().rev().take_while(|it| it.ended_at.is_none());
        undated.for_each(|it| it.ended_at = Some(now));
        let is_old = |it: &mut KeptAnswer| {
            it.ended_at.is_some_and(|at| now.saturating_sub(at) >= ANSWER_KEPT_NS)
        };
        while answers.pop_front_if(is_old).is_some() {}

        for (key, call) in open {
            if let Some(stream) = self.all.get_mut(key)
                && matches!(stream.place, Place::Parked)
                && now.saturating_sub(*call.parked_at.get_or_insert(now)) >= PARKED_NS
            {
                stream.place =
                    Place::Dead { anchor: Boot::default(), failure: Failure::AnchorLost };
                call.was_cut |= stream.sender.is_open();
                stream.sender.handle_stop();
            }
        }
    }

    /// When the guest's clock must move next, for the sake of a parked call.
    pub fn parked_deadline(&self, now: Instant) -> Option<Instant> {
        let open = self.parents_calls.open.iter();
        let parked = open.filter(|(key, _)| matches!(self.get(**key).place, Place::Parked));
        parked.map(|(_, it)| it.parked_at.map_or(now, |at| at.saturating_add(PARKED_NS))).min()
    }

    /// The keys of the calls that new code must not be given. Their answers are too large for a record.
    pub fn carry_parents_calls(&self) -> Vec<u8> {
        let ParentsCalls { open, ended, forgotten, .. } = &self.parents_calls;
        let keys = ended.iter().chain(open.values().map(|it| &it.key)).cloned().collect();
        let names = self.resumables.store_names();
        format::encode(&stored::EndedCalls { keys, forgotten: forgotten.clone(), names })
    }

    pub fn inherit_parents_calls(&mut self, carried: &[u8]) -> Result<(), InvalidArrival> {
        let stored::EndedCalls { keys, forgotten, names } = format::decode_whole(carried)?;
        self.resumables.load_names(names)?;
        self.parents_calls.forgotten = forgotten;
        keys.into_iter().for_each(|key| self.parents_calls.remember(key));
        self.parents_calls.assume_repeats();
        Ok(())
    }

    /// Every stream has been broken, and no call that the original has had will come to its fork.
    pub(super) fn forget_parents_calls(&mut self) {
        self.close_answered();
        self.parents_calls = ParentsCalls::default();
    }

    pub(super) fn check_parents_calls(&self) -> Result<(), Malformed> {
        let ParentsCalls { open, answered, .. } = &self.parents_calls;
        let have_streams = open.keys().chain(answered).all(|key| self.all.contains_key(key));
        require(have_streams, "a parent's call has no stream")
    }
}

convert!(struct ParentsCalls as stored::ParentsCalls {
    open, ended, answers, forgotten, answered,
} without { repeated_up_to });
convert!(struct OpenCall as stored::OpenCall {
    key, attempt, answer, was_cut, skip_bytes, earlier, parked_at,
});
convert!(struct KeptAnswer as stored::KeptAnswer { key, bytes, ended_at });
