//! Watches the replay of a failed program, and notes the moments that a rescue could go back to.
//!
//! Chunks say little about that. One may hold many requests, and one turn may compute through thousands.
//! So a turn counts from where the guest *reads* its first byte.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftwood_protocol::fork::Cut;
use serde::{Deserialize, Serialize};

use super::State;
use crate::host::{Arrival, InvalidArrival, Key, Mark};
use crate::record::Record;

const JUNCTURES_MAX: usize = 16_384;
/// How many pieces are kept of a run of minor inputs.
const PIECES_MAX: usize = 256;
/// A guest whose clock moves this far at once has been waiting, and was not merely preempted.
const LONG_WAIT_US: u64 = 1_000_000;

/// What a replay has shown.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// The latest, in order.
    pub junctures: Vec<Juncture>,
    /// The guest's clock when it last ran.
    pub clock: Duration,
    /// How many chunks it had behind it in the end.
    pub chunks: u64,
    /// At the start and at the end. It stays the same while the guest takes up no stream, and reads nothing.
    pub intake: [(u64, u64); 2],
    /// The last chunk in which it was released.
    pub released_in: Option<u64>,
    /// How many chunks it takes to replay the last turn that was finished, if the journal marks any.
    pub finished_chunks: u64,
    /// Set if it has taken over from old code, before which there is no juncture: whether it has
    /// written to a user or been given a file since.
    pub has_served_since_upgrade: Option<bool>,
    /// How many pieces from servers on raw connections it has answered.
    pub answered_pieces: u64,
    /// What it has written.
    pub written: Written,
    /// The last piece from a server on a raw connection: how many chunks it takes, and a cut that leaves it whole.
    pub last_piece: Option<(u64, Cut)>,
}

/// A guest's writes to users and to raw connections.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    /// How many chunks it takes to replay the last.
    pub chunks: u64,
    /// And how many host calls.
    pub calls: u64,
    /// How many writes went to users, plus how many bytes to raw connections.
    pub amount: u64,
}

impl Written {
    /// Whether they all lie before that moment.
    pub fn is_before(&self, at: &Juncture) -> bool {
        at.cut.map_or(at.chunks >= self.chunks, |cut| cut.calls >= self.calls)
    }
}

/// The moment just before an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Juncture {
    /// How many chunks lead there.
    pub chunks: u64,
    /// Set if it lies within the last of those.
    pub cut: Option<Cut>,
    /// The input.
    pub cause: Cause,
    /// The guest's clock.
    pub clock: Duration,
    /// How many turns of other users had arrived, if the guest went on to read them all.
    pub turns_waiting: u64,
    /// Whether its last turn had been answered, and no effect was under way.
    pub is_between_turns: bool,
    /// Whether the guest went on to write to a user, if the input is a turn, or else to a raw connection.
    pub is_answered: bool,
    /// Whether it wrote to a user before the next juncture, whatever the input.
    pub reaches_user: bool,
    /// Whether inputs followed that have no juncture, and may have been answered.
    pub is_before_gap: bool,
}

/// A kind of input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A user's or a parent's request or message, an alarm, the question for its state, or a copied file.
    Turn,
    /// The beginning of a server's answer, or the end of any stream.
    News,
    /// A piece from a server on a raw connection. It may hold any number of messages.
    Raw,
    /// Another piece of an effect's answer, or of a turn.
    More,
    /// The clock has moved.
    Time {
        /// Whether the guest had long been waiting.
        is_long: bool,
    },
}

/// The start of a chunk.
#[derive(Clone, Copy, Default)]
struct Start {
    chunks: u64,
    clock: Duration,
    /// How many turns had been read, and how many writes had gone to users.
    served: (u64, u64),
    has_unread_turns: bool,
    is_between_turns: bool,
}

/// A turn that has arrived.
struct Unread {
    /// How many unread bytes come before it.
    offset: usize,
    /// The order of arrival, over all streams.
    serial: u64,
    arrived: Start,
}

#[derive(Default)]
struct Inbox {
    bytes: usize,
    turns: VecDeque<Unread>,
}

#[derive(Default)]
pub(crate) struct Surveyor {
    /// Each with the last serial that had arrived by then.
    junctures: VecDeque<(Juncture, u64)>,
    inboxes: BTreeMap<Key, Inbox>,
    start: Start,
    next_chunk: u64,
    /// Whether this chunk has had a record that could wake the guest.
    has_cause: bool,
    arrived_turns: u64,
    read_turns: u64,
    owes_answer: bool,
    /// To users, and to raw connections.
    writes: (u64, u64),
    clock: Duration,
    released_in: Option<u64>,
    finished_chunks: u64,
    copies: u64,
    answered_pieces: u64,
    written: Written,
    last_piece: Option<(u64, Cut)>,
    first_intake: (u64, u64),
    served_at_upgrade: Option<u64>,
}

impl Surveyor {
    /// For a program that has so many `chunks` behind it.
    pub fn new(chunks: u64, state: &State) -> Self {
        let mut this = Self { next_chunk: chunks, clock: clock(state), ..Self::default() };
        this.handle_writes(state);
        this.written = Written::default();
        this.first_intake = state.host.net.streams.intake();
        this.start = Start { has_unread_turns: true, ..this.start_here(state) };
        for (key, bytes) in state.host.net.streams.with_unread_from_users() {
            this.handle_turns(key, bytes, [bytes]);
        }
        this
    }

    pub fn begin_chunk(&mut self, state: &State) {
        (self.start, self.has_cause) = (self.start_here(state), false);
        self.next_chunk += 1;
    }

    /// Applies a record, and notes what it brings.
    pub fn apply(&mut self, record: Record<'_>, state: &mut State) -> Result<(), InvalidArrival> {
        if state.host.exit_code().is_some() {
            return state.host.apply(record);
        }
        let streams = &state.host.net.streams;
        let (last_key, mut turns) = (streams.last_key(), None);
        if let Record::Network(Arrival::Data(key, bytes)) = record {
            let starts = Some(streams.turns_in(key, bytes)).filter(|it| !it.is_empty());
            turns = Some(key).zip(streams.unread_from_user(key)).zip(starts);
        }
        match turns {
            Some(_) => self.has_cause = true,
            None => self.handle_record(record, state),
        }
        state.host.apply(record)?;

        let streams = &state.host.net.streams;
        if let Record::Network(Arrival::Data(key, _)) = record
            && streams.is_raw(key)
        {
            let (calls, stream, bytes) = (state.calls, key.0, streams.unread_bytes(key) as u64);
            let cut = Cut { calls, stream, bytes, spares_others: true, steps_max: 0 };
            self.last_piece = Some((self.next_chunk, cut));
        }
        let unread = |key| streams.unread_from_user(key).unwrap_or(0);
        if let Some(((key, before), starts)) = turns {
            // What the guest has been given before does not reach it again.
            let is_new = |from_end: &usize| before + from_end <= unread(key);
            self.handle_turns(key, unread(key), starts.into_iter().filter(is_new));
        } else if streams.last_key() != last_key && unread(streams.last_key()) > 0 {
            let key = streams.last_key();
            self.handle_turns(key, unread(key), [unread(key)]);
        }
        self.inboxes.retain(|key, inbox| {
            inbox.bytes = unread(*key);
            inbox.bytes > 0
        });
        Ok(())
    }

    /// The guest has finished a host call.
    pub fn handle_call(&mut self, state: &State) {
        self.clock = clock(state);
        self.handle_writes(state);
        let (streams, mut read) = (&state.host.net.streams, Vec::new());
        for (key, inbox) in &mut self.inboxes {
            let Some(bytes) = streams.unread_from_user(*key).filter(|it| *it < inbox.bytes) else {
                continue;
            };
            let count = std::mem::replace(&mut inbox.bytes, bytes) - bytes;
            while let Some(turn) = inbox.turns.pop_front_if(|it| it.offset < count) {
                read.push((*key, turn));
            }
            inbox.turns.iter_mut().for_each(|it| it.offset -= count);
        }
        read.into_iter().for_each(|(key, turn)| self.handle_read(key, &turn, state));
        self.inboxes.retain(|_, inbox| !inbox.turns.is_empty());
    }

    pub fn finish(mut self, state: &State) -> Survey {
        // The failure may not have been the guest's own doing.
        if state.host.exit_code().is_none() {
            self.start = self.start_here(state);
            self.note_start(Cause::News);
        }
        // The same turns may take a few more steps when they come alone.
        let steps_max = state.steps.saturating_add(1 << 24);
        let finish = |(mut it, last_serial): (Juncture, u64)| {
            if let Some(cut) = &mut it.cut {
                cut.steps_max = steps_max;
                let others = self.inboxes.iter().filter(|(key, _)| key.0 != cut.stream);
                if others.filter_map(|(_, it)| it.turns.front()).any(|it| it.serial <= last_serial)
                {
                    it.turns_waiting = 0;
                }
            }
            it
        };
        let served = state.host.net.streams.writes_to_users() + self.copies;
        Survey {
            junctures: self.junctures.iter().copied().map(finish).collect(),
            clock: self.clock,
            chunks: self.next_chunk,
            intake: [self.first_intake, state.host.net.streams.intake()],
            released_in: self.released_in,
            finished_chunks: self.finished_chunks,
            has_served_since_upgrade: self.served_at_upgrade.map(|then| then != served),
            answered_pieces: self.answered_pieces,
            written: self.written,
            last_piece: self.last_piece.map(|(chunks, cut)| (chunks, Cut { steps_max, ..cut })),
        }
    }

    fn start_here(&self, state: &State) -> Start {
        Start {
            chunks: self.next_chunk,
            clock: clock(state),
            served: self.served(state),
            has_unread_turns: !self.inboxes.is_empty(),
            is_between_turns: !self.owes_answer && !state.host.net.streams.has_open_effect(),
        }
    }

    fn served(&self, state: &State) -> (u64, u64) {
        (self.read_turns, state.host.net.streams.writes_to_users())
    }

    fn handle_writes(&mut self, state: &State) {
        let streams = &state.host.net.streams;
        let (to_users, raw) = self.writes;
        self.writes = (streams.writes_to_users(), streams.raw_bytes_written());
        if self.writes != (to_users, raw) {
            let amount = self.written.amount + (self.writes.0 - to_users) + (self.writes.1 - raw);
            self.written = Written { chunks: self.next_chunk, calls: state.calls, amount };
        }
        if let Some((last, _)) = self.junctures.back_mut() {
            last.reaches_user |= self.writes.0 > to_users;
        }
        let mut latest = self.junctures.iter_mut().rev().map(|(it, _)| it);
        let answered = if self.writes.0 > to_users && std::mem::take(&mut self.owes_answer) {
            latest.find(|it| it.cause == Cause::Turn)
        } else if self.writes.1 > raw {
            latest.take_while(|it| it.cause != Cause::Turn).find(|it| it.cause == Cause::Raw)
        } else {
            None
        };
        if let Some(input) = answered.filter(|it| !it.is_answered) {
            input.is_answered = true;
            self.answered_pieces += u64::from(input.cause == Cause::Raw);
        }
    }

    fn handle_turns(&mut self, key: Key, bytes: usize, from_end: impl IntoIterator<Item = usize>) {
        for from_end in from_end {
            self.arrived_turns += 1;
            let inbox = self.inboxes.entry(key).or_default();
            let (offset, serial) = (bytes - from_end, self.arrived_turns);
            inbox.turns.push_back(Unread { offset, serial, arrived: self.start });
            inbox.bytes = bytes;
        }
    }

    fn handle_record(&mut self, record: Record<'_>, state: &State) {
        let streams = &state.host.net.streams;
        match record {
            Record::Turn(Mark::Finish { .. }) => return self.finished_chunks = self.next_chunk,
            Record::Network(Arrival::Ack(..)) | Record::Turn(_) | Record::EmptyStack => return,
            Record::Network(Arrival::Data(key, _)) if streams.is_raw(key) => {
                self.note_start(Cause::Raw);
            }
            Record::Network(it @ Arrival::Data(..)) if streams.is_mid_stream(it) => {
                self.note_start(Cause::More);
            }
            Record::Network(
                Arrival::Data(..)
                | Arrival::End(..)
                | Arrival::Stop(_)
                | Arrival::Reset(..)
                | Arrival::Refuse(_)
                | Arrival::AnchorLost(_),
            ) => self.note_start(Cause::News),
            Record::Network(Arrival::Hold(false)) => self.released_in = Some(self.start.chunks),
            Record::Elapsed { us } if !self.has_cause => {
                self.note_start(Cause::Time { is_long: us >= LONG_WAIT_US });
            }
            Record::Copy { .. } => {
                self.copies += 1;
                self.note_unless_passed(Juncture {
                    is_answered: true,
                    ..self.start.before(Cause::Turn)
                });
            }
            Record::Predecessor(_) => {
                self.junctures.clear();
                self.served_at_upgrade = Some(streams.writes_to_users() + self.copies);
                self.start.chunks = self.next_chunk;
            }
            _ => {}
        }
        self.has_cause = true;
    }

    fn handle_read(&mut self, key: Key, Unread { offset, arrived, .. }: &Unread, state: &State) {
        let others = self.inboxes.iter().filter(|(other, _)| **other != key);
        let turns_waiting = others.map(|(_, it)| it.turns.len() as u64).sum();
        let latest = self.junctures.back().map(|(it, _)| it);
        let is_first = *offset == 0 && arrived.served == self.served(state);
        let is_alone = turns_waiting == 0
            && !arrived.has_unread_turns
            && latest.is_none_or(|it| it.chunks <= arrived.chunks);
        let mut it = Juncture { turns_waiting, ..arrived.before(Cause::Turn) };
        if !(is_first && is_alone) {
            let (calls, stream, bytes) = (state.calls - 1, key.0, *offset as u64);
            it.cut = Some(Cut { calls, stream, bytes, spares_others: false, steps_max: 0 });
            (it.chunks, it.clock) = (self.next_chunk, self.clock);
        }
        self.note(it);
        self.read_turns += 1;
        self.owes_answer = true;
    }

    fn note_start(&mut self, cause: Cause) {
        self.note_unless_passed(self.start.before(cause));
    }

    /// Does nothing if a later moment has been noted already.
    fn note_unless_passed(&mut self, new: Juncture) {
        if self.junctures.back().is_none_or(|(it, _)| it.chunks <= new.chunks && *it != new) {
            self.note(new);
        }
    }

    /// Of a run of minor inputs, only the first is kept, the latest pieces, and the last time of each kind.
    /// So is the first time after the last write, since all later ones may lie within the failure.
    fn note(&mut self, new: Juncture) {
        let is_piece = |it: &Juncture| matches!(it.cause, Cause::Raw | Cause::More);
        let is_minor = |it: &Juncture| is_piece(it) || matches!(it.cause, Cause::Time { .. });
        let is_alike = |it: &Juncture| match is_piece(&new) {
            true => is_piece(it),
            false => (it.cause, it.is_between_turns) == (new.cause, new.is_between_turns),
        };
        let end = self.junctures.len();
        let first = end - self.junctures.iter().rev().take_while(|(it, _)| is_minor(it)).count();
        let has_all_writes = |index: usize| self.written.is_before(&self.junctures[index].0);
        let follows_write =
            |index| !is_piece(&new) && has_all_writes(index) && !has_all_writes(index - 1);
        let mut alike = (first + 1..end)
            .rev()
            .filter(|index| is_alike(&self.junctures[*index].0) && !follows_write(*index));
        if let Some(surplus) = alike.nth(if is_piece(&new) { PIECES_MAX - 1 } else { 0 }) {
            self.junctures[surplus - 1].0.reaches_user |= self.junctures[surplus].0.reaches_user;
            let was_raw = self.junctures.remove(surplus).is_some_and(|it| it.0.cause == Cause::Raw);
            let earlier = self.junctures.range_mut(first..surplus);
            earlier.for_each(|(it, _)| it.is_before_gap |= was_raw);
        } else if self.junctures.len() == JUNCTURES_MAX {
            self.junctures.pop_front();
        }
        self.junctures.push_back((new, self.arrived_turns));
    }
}

impl Start {
    fn before(&self, cause: Cause) -> Juncture {
        let Self { chunks, clock, is_between_turns, .. } = *self;
        Juncture {
            chunks,
            cut: None,
            cause,
            clock,
            turns_waiting: 0,
            is_between_turns,
            is_answered: false,
            reaches_user: false,
            is_before_gap: false,
        }
    }
}

fn clock(state: &State) -> Duration {
    Duration::from_nanos(state.host.clock.now())
}
