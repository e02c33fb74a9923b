//! Makes a [`Listing`] of the notes of a program's past, given in order, and of what is missing between them.

use std::collections::{BTreeMap, VecDeque};

use driftwood_protocol::past::Point;
use driftwood_protocol::trace::{
    CALLS_MAX, Call, Entry, Gap, LISTING_BYTES_MAX, Listing, NOT_KEPT, Note, Selection, TURNS_MAX,
    Unread,
};
use driftwood_protocol::turn::{Cause, TurnNumber};

pub struct Lister {
    selection: Selection,
    turns: VecDeque<Entry>,
    /// What their calls take.
    bytes: usize,
    gaps: Vec<Gap>,
    has_more: bool,
    is_done: bool,
    /// The number that the next turn should have.
    expected: u64,
    /// Why records are missing since the last turn began, and a number that no turn among them reaches.
    loss: Option<(Unread, Option<u64>)>,
    /// Whether the last of `turns` is the one that notes are about.
    is_following: bool,
    /// The turn of each call that the present `uid` has made.
    calls: BTreeMap<u64, TurnNumber>,
    /// The `uid`, and how many of its chunks have passed.
    cursor: Option<(String, u64)>,
}

impl Lister {
    /// The turns before the `first` have been passed over, and are kept.
    pub fn new(selection: &Selection, first: u64) -> Self {
        Self {
            selection: Selection { limit: selection.limit.min(TURNS_MAX), ..selection.clone() },
            turns: VecDeque::new(),
            bytes: 0,
            gaps: Vec::new(),
            has_more: false,
            is_done: false,
            expected: first,
            loss: None,
            is_following: false,
            calls: BTreeMap::new(),
            cursor: None,
        }
    }

    /// Whether later notes could add nothing.
    pub fn is_done(&self) -> bool {
        self.is_done || self.expected >= self.selection.numbers.end && self.open_turn().is_none()
    }

    /// These are all the notes of some `chunks` of `point`. It may have been given some of them before.
    pub fn handle_notes(
        &mut self,
        point: &Point,
        chunks: std::ops::Range<u64>,
        notes: impl IntoIterator<Item = (u64, Note)>,
    ) {
        let known = self.move_to(point, chunks.start);
        for (chunk, note) in notes.into_iter().filter(|it| it.0 >= known) {
            self.handle_note(point, chunk, note);
        }
        self.cursor = Some((point.uid.clone(), known.max(chunks.end)));
        self.followed().filter(|it| it.took_ms.is_none()).into_iter().for_each(|it| {
            it.chunks.end = it.chunks.end.max(chunks.end);
        });
    }

    /// Some records cannot be had. No turn in them reaches the number `until`, if that is known.
    pub fn handle_loss(&mut self, why: Unread, until: Option<u64>) {
        self.followed().into_iter().for_each(|it| it.is_cut_short = it.took_ms.is_none());
        self.is_following = false;
        self.loss = Some(match self.loss.take() {
            Some((first_why, earlier)) => {
                let why = if matches!(why, Unread::Unavailable(_)) { why } else { first_why };
                (why, until.filter(|_| earlier.is_some()).max(earlier))
            }
            None => (why, until),
        });
    }

    pub fn finish(mut self) -> Listing {
        if self.cursor.is_none() && self.loss.is_none() && self.expected == 1 {
            self.handle_loss(not_kept(), None);
        }
        if let Some((why, until)) = self.loss.take().filter(|_| !self.is_done) {
            self.add_gap(until, why);
        }
        let first = self.turns.front().map(|it| it.number);
        if self.has_more && self.selection.prefers_newest {
            self.gaps.retain(|it| Some(it.first) > first);
        }
        Listing { turns: self.turns.into(), gaps: self.gaps, has_more: self.has_more }
    }

    /// Returns how many chunks of the point's `uid` have passed.
    fn move_to(&mut self, point: &Point, start: u64) -> u64 {
        match &self.cursor {
            Some((uid, known)) if *uid == point.uid && *known >= start => return *known,
            Some((uid, _)) if *uid == point.uid && self.loss.is_some() => {}
            Some((uid, _)) if *uid == point.uid => self.handle_loss(not_kept(), None),
            None if (start > 0 || point.lineage.parent.is_some()) && self.expected == 1 => {
                self.handle_loss(not_kept(), None)
            }
            _ => (self.is_following, self.calls) = (false, BTreeMap::new()),
        }
        start
    }

    fn handle_note(&mut self, point: &Point, chunk: u64, note: Note) {
        let current = |it: &&mut Entry| it.took_ms.is_none() || it.chunks.end > chunk;
        let is_full = self.selection.wants_every_turn && self.bytes >= LISTING_BYTES_MAX;
        let turn = self.turns.back_mut().filter(|_| self.is_following).filter(current);
        match (note, turn) {
            (Note::Began { number, cause, at_ms }, _) => {
                let entry = Entry {
                    number,
                    cause,
                    at_ms,
                    took_ms: None,
                    inputs: (!matches!(cause, Cause::Timer | Cause::Stream | Cause::Start)).into(),
                    calls: Vec::new(),
                    unlisted_calls: 0,
                    revision: point.revision,
                    uid: point.uid.clone(),
                    chunks: chunk..chunk + 1,
                    has_exact_start: true,
                    is_cut_short: false,
                    // The past's rewinds tell the rest, but lack the turns that level 4 left in the journal.
                    is_left_behind: point.left_behind_from.is_some_and(|it| it <= number)
                        && !point.lineage.spans.is_empty(),
                };
                self.handle_turn(entry);
            }
            (Note::Finished { took_ms }, Some(turn)) => {
                (turn.took_ms, turn.chunks.end) = (Some(took_ms), chunk + 1);
            }
            (Note::Woke(ago), Some(turn)) => {
                turn.chunks.start = chunk.saturating_sub(ago.unwrap_or(0).into());
                turn.has_exact_start = ago.is_some();
            }
            (Note::Joined(count), Some(turn)) => turn.inputs = turn.inputs.saturating_add(count),
            (Note::Called { .. }, Some(turn)) if is_full || turn.calls.len() >= CALLS_MAX => {
                turn.unlisted_calls += 1;
            }
            (Note::Called { call, key, method, url, at_ms }, Some(turn)) => {
                self.calls.insert(call, turn.number);
                let call = Call { call, key, method, url, at_ms, ..Call::default() };
                self.bytes += bytes_of(&call);
                turn.calls.push(call);
            }
            (Note::Answered { call, status }, _) => {
                self.call(call).into_iter().for_each(|it| it.status = Some(status));
            }
            (Note::Ended { call, at_ms }, _) => {
                let calls = self.call(call).into_iter();
                calls.for_each(|it| it.took_ms = Some(at_ms.saturating_sub(it.at_ms)));
            }
            (_, None) => {}
        }
    }

    fn handle_turn(&mut self, turn: Entry) {
        let (Selection { numbers, since_ms, limit, prefers_newest, wants_every_turn }, number) =
            (self.selection.clone(), turn.number.0);
        let why = self.loss.take().map_or_else(not_kept, |it| it.0);
        self.is_following = false;
        if self.is_done {
            return;
        }
        if turn.at_ms >= since_ms {
            self.add_gap(Some(number), why);
        }
        self.expected = number.saturating_add(1);
        if !numbers.contains(&number) || turn.at_ms < since_ms {
            return;
        }
        let is_full = |it: &Self| {
            it.turns.len() >= limit || !wants_every_turn && it.bytes >= LISTING_BYTES_MAX
        };
        self.has_more |= is_full(self);
        self.is_done = self.has_more && (!prefers_newest || limit == 0);
        if !self.is_done {
            while is_full(self)
                && let Some(dropped) = self.turns.pop_front()
            {
                for call in &dropped.calls {
                    self.calls.remove(&call.call);
                    self.bytes -= bytes_of(call);
                }
            }
            self.turns.push_back(turn);
            self.is_following = true;
        }
    }

    /// From the turn that is expected, up to the one numbered `until`.
    fn add_gap(&mut self, until: Option<u64>, why: Unread) {
        let numbers = &self.selection.numbers;
        let (first, end) = (self.expected.max(numbers.start), until.map(|it| it.min(numbers.end)));
        if first < end.unwrap_or(numbers.end) {
            let last = end.map(|it| TurnNumber(it - 1));
            self.gaps.push(Gap { first: TurnNumber(first), last, why });
        }
    }

    fn followed(&mut self) -> Option<&mut Entry> {
        self.turns.back_mut().filter(|_| self.is_following)
    }

    fn open_turn(&self) -> Option<&Entry> {
        self.turns.back().filter(|it| self.is_following && it.took_ms.is_none())
    }

    fn call(&mut self, call: u64) -> Option<&mut Call> {
        let index = self.turns.binary_search_by_key(self.calls.get(&call)?, |it| it.number).ok()?;
        self.turns[index].calls.iter_mut().rfind(|it| it.call == call)
    }
}

fn not_kept() -> Unread {
    Unread::Lost(NOT_KEPT.into())
}

fn bytes_of(call: &Call) -> usize {
    size_of::<Call>() + call.key.len() + call.method.len() + call.url.len()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Turn `n` begins with a call in chunk `10 n`, and is finished five chunks later.
    fn feed(lister: &mut Lister, chunks: Range<u64>) {
        let notes = chunks.clone().filter(|it| *it >= 10).flat_map(|chunk| {
            let (call, at_ms, text) = (chunk / 10, chunk, String::new);
            let notes = match chunk % 10 {
                0 => vec![
                    Note::Began { number: TurnNumber(call), cause: Cause::Message, at_ms },
                    Note::Called { call, key: text(), method: text(), url: text(), at_ms },
                ],
                2 => vec![Note::Answered { call, status: 200 }, Note::Joined(2)],
                5 => vec![Note::Finished { took_ms: 5 }, Note::Ended { call, at_ms }],
                _ => vec![],
            };
            notes.into_iter().map(move |note| (chunk, note))
        });
        lister.handle_notes(&Point::default(), chunks, notes);
    }

    fn outline(listing: &Listing) -> (Vec<u64>, Vec<(u64, Option<u64>)>) {
        let gaps = listing.gaps.iter().map(|it| (it.first.0, it.last.map(|it| it.0)));
        (listing.turns.iter().map(|it| it.number.0).collect(), gaps.collect())
    }

    #[test]
    fn a_turn_is_put_together_across_sources_that_overlap() {
        let mut lister = Lister::new(&Selection::from_turn(TurnNumber(1)), 1);
        [0..13, 11..22, 5..8, 22..30].into_iter().for_each(|it| feed(&mut lister, it));
        let listing = lister.finish();
        assert_eq!(outline(&listing), (vec![1, 2], vec![]));
        let Entry { chunks, inputs, calls, .. } = &listing.turns[0];
        assert_eq!((chunks, *inputs, calls.len()), (&(10..16), 3, 1));
        assert_eq!((calls[0].status, calls[0].took_ms), (Some(200), Some(5)));
    }

    #[test]
    fn every_gap_is_told_and_a_turn_that_runs_into_one_is_not_whole() {
        let mut lister = Lister::new(&Selection::from_turn(TurnNumber(1)), 1);
        [25..43, 62..80].into_iter().for_each(|it| feed(&mut lister, it));
        lister.handle_loss(Unread::Lost("lost".into()), Some(10));
        let listing = lister.finish();
        assert_eq!(
            outline(&listing),
            (vec![3, 4, 7], vec![(1, Some(2)), (5, Some(6)), (8, Some(9))])
        );
        let cut = Vec::from_iter(listing.turns.iter().map(|it| (it.is_cut_short, it.took_ms)));
        assert_eq!(cut, [(false, Some(5)), (true, None), (false, Some(5))]);

        let mut lister = Lister::new(&Selection::newest(9), 1);
        feed(&mut lister, 37..37);
        assert_eq!(outline(&lister.finish()), (vec![], vec![(1, None)]));
    }

    #[test]
    fn a_listing_is_bounded_in_bytes_and_says_what_it_leaves_out() {
        let list = |selection| {
            let (mut lister, text) = (Lister::new(&selection, 1), || "x".repeat(512));
            for turn in 1..=30 {
                let began =
                    Note::Began { number: TurnNumber(turn), cause: Cause::Message, at_ms: 0 };
                let call = |call| Note::Called {
                    call,
                    key: text(),
                    method: text(),
                    url: text(),
                    at_ms: 0,
                };
                let notes = [began].into_iter().chain((turn * 1_000..).take(1_000).map(call));
                lister.handle_notes(
                    &Point::default(),
                    turn - 1..turn,
                    notes.map(|it| (turn - 1, it)),
                );
            }
            let listing = lister.finish();
            let bytes: usize = listing.turns.iter().flat_map(|it| &it.calls).map(bytes_of).sum();
            assert!(bytes < LISTING_BYTES_MAX + (2 << 20), "{bytes}");
            listing
        };
        for (prefers_newest, expected) in [(false, 1..7), (true, 25..31)] {
            let listing = list(Selection { prefers_newest, ..Selection::newest(100) });
            assert_eq!((outline(&listing), listing.has_more), ((expected.collect(), vec![]), true));
        }
        let all = list(Selection::from_turn(TurnNumber(1))).turns;
        assert_eq!(
            all.iter().map(|it| it.calls.len() as u64 + it.unlisted_calls).sum::<u64>(),
            30_000
        );
    }

    #[test]
    fn a_past_of_which_nothing_is_kept_is_a_gap() {
        let lister = Lister::new(&Selection::newest(9), 1);
        assert_eq!(outline(&lister.finish()), (vec![], vec![(1, None)]));
    }

    #[test]
    fn a_limit_takes_the_oldest_or_the_newest_and_says_that_there_are_more() {
        for (prefers_newest, expected) in [(false, [2, 3]), (true, [5, 6])] {
            let selection = Selection { numbers: 2..7, prefers_newest, ..Selection::newest(2) };
            let mut lister = Lister::new(&selection, 1);
            feed(&mut lister, 0..100);
            let listing = lister.finish();
            assert_eq!((outline(&listing), listing.has_more), ((expected.into(), vec![]), true));
        }
    }
}
