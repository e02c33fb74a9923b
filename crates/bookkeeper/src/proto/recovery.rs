//! Finding the end of a ledger whose writer may be alive, on bookies that may have lost data.
//!
//! Each bookie is fenced, and then asked for entries from the last that is known to be confirmed.
//! The ledger ends at the first entry that cannot have been confirmed and never will be. With three
//! bookies of which two must acknowledge, that takes "I lack it" from
//!
//! - **two that are reliable**, as they cannot have had it, and are fenced; or
//! - **all three**, as at most one is assumed to have forgotten it.
//!
//! A bookie is reliable if it has not restarted since the ledger was created. The stock protocol
//! takes any two, so one old disk and one lagging bookie cut off confirmed entries.
//!
//! A bookie that the writer was never connected to lacks every entry reliably, without being asked.
//! One whose disk gives errors, or is not the disk that the ledger was written to, may be the one that
//! has forgotten, but no second may.
//!
//! With five of which three must acknowledge, it takes three that are reliable, or all five, of which
//! two may have forgotten.

use std::collections::{BTreeSet, VecDeque};

use super::entry::Entry;

/// What a bookie answered to a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadOutcome {
    /// At least one entry, intact and consecutive from the first that was asked for.
    Found(Vec<Entry>),
    Missing,
    /// It has the first entry, but not intact.
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Member {
    /// A fence or a read is under way.
    Awaited,
    Ready,
    Lacks {
        entry: u64,
        reliably: bool,
    },
    Failed,
    /// It was sent nothing.
    Absent,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The ledger has this many entries, once those in `tail` have been written back to a quorum.
    Ends { entries: u64, tail: Vec<Entry> },
    /// The bookies that answered are not enough to find the end.
    Undecided,
}

pub struct Recovery {
    members: Vec<Member>,
    reliable: Vec<bool>,
    /// The members whose disks have given an error, or have been changed.
    faulty: BTreeSet<usize>,
    acks: usize,
    /// Entries before this are known to be confirmed.
    confirmed: u64,
    /// The entries found from `confirmed` on.
    tail: VecDeque<Entry>,
}

impl Recovery {
    /// Starts with a fence on its way to each member.
    pub fn new(reliable: Vec<bool>, acks: usize, confirmed: u64) -> Self {
        let members = vec![Member::Awaited; reliable.len()];
        Self { members, reliable, faulty: BTreeSet::new(), acks, confirmed, tail: VecDeque::new() }
    }

    /// The ledger was created without `member`, which is not to be asked anything.
    pub fn handle_absent(&mut self, member: usize) {
        self.members[member] = Member::Absent;
    }

    /// The member runs on another disk than when the ledger was created.
    pub fn handle_changed_disk(&mut self, member: usize) {
        self.faulty.insert(member);
    }

    /// The member answered that it cannot read the entry `first`, or, in a fence, its last one. It
    /// may not be fenced then, but the other two must be for its word to count.
    pub fn handle_disk_error(&mut self, member: usize, first: Option<u64>) {
        self.faulty.insert(member);
        self.reliable[member] = false;
        self.members[member] =
            first.map_or(Member::Ready, |entry| Member::Lacks { entry, reliably: false });
    }

    /// `last` is only a hint of where to start: after a write-back it may not be the last.
    pub fn handle_fenced(&mut self, member: usize, last: Option<&Entry>) {
        self.members[member] = Member::Ready;
        self.confirmed = self.confirmed.max(last.map_or(0, |entry| entry.confirmed));
        while self.tail.pop_front_if(|entry| entry.id < self.confirmed).is_some() {}
    }

    pub fn handle_read(&mut self, member: usize, first: u64, outcome: ReadOutcome) {
        self.members[member] = match outcome {
            ReadOutcome::Found(entries) => {
                let next = self.next();
                self.tail.extend(entries.into_iter().filter(|entry| entry.id >= next));
                Member::Ready
            }
            ReadOutcome::Missing => Member::Lacks { entry: first, reliably: self.reliable[member] },
            // A power cut can tear an entry that nobody else got. That must not block for ever.
            ReadOutcome::Damaged => Member::Lacks { entry: first, reliably: false },
        };
    }

    pub fn handle_failure(&mut self, member: usize) {
        self.members[member] = Member::Failed;
    }

    /// A member to read from, and the first entry to ask it for.
    pub fn poll_read(&mut self) -> Option<(usize, u64)> {
        let next = self.next();
        let member = self.members.iter().position(|member| member.can_be_asked(next))?;
        self.members[member] = Member::Awaited;
        Some((member, next))
    }

    pub fn poll_outcome(&mut self) -> Option<Outcome> {
        let next = self.next();
        let (mut denials, mut reliable_denials) = (0, 0);
        for member in &self.members {
            let reliably = match *member {
                Member::Lacks { entry, reliably } if entry == next => reliably,
                Member::Absent => true,
                _ => continue,
            };
            denials += 1;
            reliable_denials += usize::from(reliably);
        }
        let size = self.members.len();
        if reliable_denials > size - self.acks || (denials == size && self.faulty.len() < self.acks)
        {
            return Some(Outcome::Ends { entries: next, tail: self.tail.drain(..).collect() });
        }
        let has_more = |member: &Member| *member == Member::Awaited || member.can_be_asked(next);
        (!self.members.iter().any(has_more)).then_some(Outcome::Undecided)
    }

    fn next(&self) -> u64 {
        self.confirmed + self.tail.len() as u64
    }
}

impl Member {
    fn can_be_asked(self, next: u64) -> bool {
        match self {
            Self::Ready => true,
            Self::Lacks { entry, .. } => entry < next,
            Self::Awaited | Self::Failed | Self::Absent => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    struct Bookie {
        holds: u64,
        is_reliable: bool,
        is_up: bool,
    }

    const fn healthy(holds: u64) -> Bookie {
        Bookie { holds, is_reliable: true, is_up: true }
    }

    const fn restarted(holds: u64) -> Bookie {
        Bookie { is_reliable: false, ..healthy(holds) }
    }

    const fn down(holds: u64) -> Bookie {
        Bookie { is_up: false, ..healthy(holds) }
    }

    /// Recovers a ledger with `confirmed` confirmed entries, answering in the order that `random`
    /// picks.
    fn recover<const N: usize>(
        bookies: [Bookie; N],
        confirmed: u64,
        random: &[usize],
    ) -> Option<u64> {
        let entry = |id: u64| {
            let confirmed = confirmed.min(id.saturating_sub(3));
            Entry { id, confirmed, length: 0, payload: Bytes::new() }
        };
        let mut recovery =
            Recovery::new(bookies.map(|bookie| bookie.is_reliable).into(), N / 2 + 1, 0);
        let mut awaited = Vec::from_iter((0..N).map(|member| (member, None)));
        for pick in random.iter().cycle() {
            let (member, read) = awaited.remove(pick % awaited.len());
            let Bookie { holds, is_up, .. } = bookies[member];
            match read {
                _ if !is_up => recovery.handle_failure(member),
                None => recovery.handle_fenced(member, holds.checked_sub(1).map(entry).as_ref()),
                Some(first) if first < holds => {
                    let batch = (first..holds).take(2).map(entry).collect();
                    recovery.handle_read(member, first, ReadOutcome::Found(batch));
                }
                Some(first) => recovery.handle_read(member, first, ReadOutcome::Missing),
            }
            match recovery.poll_outcome() {
                Some(Outcome::Ends { entries, tail }) => {
                    let from = entries - tail.len() as u64;
                    assert!(from <= confirmed, "an unconfirmed entry is not written back");
                    assert_eq!(tail, (from..entries).map(entry).collect::<Vec<_>>());
                    return Some(entries);
                }
                Some(Outcome::Undecided) => break,
                None => {}
            }
            awaited.extend(std::iter::from_fn(|| recovery.poll_read()).map(|(m, e)| (m, Some(e))));
        }
        None
    }

    #[test]
    fn an_old_disk_and_a_lagging_bookie_cannot_end_a_ledger_between_them() {
        assert_eq!(recover([restarted(100), healthy(100), down(200)], 200, &[0]), None);
        assert_eq!(recover([restarted(100), healthy(100), healthy(200)], 200, &[0]), Some(200));
    }

    #[test]
    fn two_healthy_bookies_or_three_restarted_ones_are_enough() {
        assert_eq!(recover([down(9), healthy(9), healthy(2)], 9, &[0]), Some(9));
        assert_eq!(recover([restarted(9), restarted(8), restarted(0)], 8, &[0]), Some(9));
    }

    #[test]
    fn a_torn_entry_counts_as_lacking_but_not_reliably() {
        let mut recovery = Recovery::new(vec![true; 3], 2, 5);
        recovery.handle_read(0, 5, ReadOutcome::Damaged);
        recovery.handle_read(1, 5, ReadOutcome::Missing);
        assert_eq!(recovery.poll_outcome(), None);
        recovery.handle_read(2, 5, ReadOutcome::Damaged);
        assert_eq!(recovery.poll_outcome(), Some(Outcome::Ends { entries: 5, tail: vec![] }));
    }

    #[test]
    fn one_disk_that_gives_errors_counts_as_lacking_but_two_do_not() {
        for (faulty, outcome) in
            [(1, Outcome::Ends { entries: 5, tail: vec![] }), (2, Outcome::Undecided)]
        {
            let mut recovery = Recovery::new(vec![false; 3], 2, 5);
            (0..faulty).for_each(|member| recovery.handle_disk_error(member, None));
            (faulty..3).for_each(|member| recovery.handle_fenced(member, None));
            while let Some((member, first)) = recovery.poll_read() {
                assert_eq!(recovery.poll_outcome(), None);
                match member < faulty {
                    true => recovery.handle_disk_error(member, Some(first)),
                    false => recovery.handle_read(member, first, ReadOutcome::Missing),
                }
            }
            assert_eq!(recovery.poll_outcome(), Some(outcome));
        }
    }

    #[test]
    fn one_changed_disk_counts_as_lacking_but_two_do_not() {
        for (changed, outcome) in
            [(1, Outcome::Ends { entries: 5, tail: vec![] }), (2, Outcome::Undecided)]
        {
            let mut recovery = Recovery::new(vec![false; 3], 2, 5);
            (0..changed).for_each(|member| recovery.handle_changed_disk(member));
            (0..3).for_each(|member| recovery.handle_read(member, 5, ReadOutcome::Missing));
            assert_eq!(recovery.poll_outcome(), Some(outcome));
        }
    }

    #[test]
    fn a_bookie_that_lacks_one_entry_is_still_asked_for_the_next() {
        let entry = Entry { id: 5, confirmed: 0, length: 0, payload: Bytes::new() };
        let mut recovery = Recovery::new(vec![false; 3], 2, 5);
        recovery.handle_read(0, 5, ReadOutcome::Damaged);
        recovery.handle_read(1, 5, ReadOutcome::Found(vec![entry]));
        (1..3).for_each(|member| recovery.handle_read(member, 6, ReadOutcome::Missing));
        assert_eq!((recovery.poll_outcome(), recovery.poll_read()), (None, Some((0, 6))));
    }

    #[test]
    fn a_bookie_that_was_sent_nothing_and_a_reliable_one_are_enough_but_a_restarted_one_is_not() {
        let mut recovery = Recovery::new(vec![true, false, true], 2, 5);
        recovery.handle_absent(0);
        recovery.handle_read(1, 5, ReadOutcome::Missing);
        assert_eq!(recovery.poll_outcome(), None);
        recovery.handle_read(2, 5, ReadOutcome::Missing);
        assert_eq!(recovery.poll_outcome(), Some(Outcome::Ends { entries: 5, tail: vec![] }));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn of_five_bookies_two_may_have_gone_back_and_any_three_sound_ones_are_enough(
            bookies in any::<[(u8, bool, bool); 5]>(),
            forgotten in 0..12_u64,
            random in prop::collection::vec(0..60_usize, 1..30),
        ) {
            let mut bookies = bookies.map(|(holds, is_reliable, is_up)| {
                Bookie { holds: u64::from(holds % 12), is_reliable, is_up }
            });
            let mut acked = bookies.map(|bookie| bookie.holds);
            acked.sort_unstable();
            for bookie in bookies[..2].iter_mut().filter(|bookie| !bookie.is_reliable) {
                bookie.holds = bookie.holds.saturating_sub(forgotten);
            }
            match recover(bookies, acked[2], &random) {
                Some(entries) => prop_assert!(entries >= acked[2]),
                None => {
                    prop_assert!(bookies.iter().any(|bookie| !bookie.is_up));
                    prop_assert!(bookies.iter().filter(|b| b.is_up && b.is_reliable).count() < 3);
                }
            }
        }

        #[test]
        fn no_confirmed_entry_is_cut_off_while_at_most_one_disk_went_back(
            bookies in any::<[(u8, bool, bool); 3]>(),
            forgotten in 0..12_u64,
            random in prop::collection::vec(0..6_usize, 1..30),
        ) {
            let mut bookies = bookies.map(|(holds, is_reliable, is_up)| {
                Bookie { holds: u64::from(holds % 12), is_reliable, is_up }
            });
            let mut acked = bookies.map(|bookie| bookie.holds);
            acked.sort_unstable();
            if !bookies[0].is_reliable {
                bookies[0].holds = bookies[0].holds.saturating_sub(forgotten);
            }
            match recover(bookies, acked[1], &random) {
                Some(entries) => prop_assert!(entries >= acked[1]),
                None => {
                    prop_assert!(bookies.iter().any(|bookie| !bookie.is_up));
                    prop_assert!(bookies.iter().filter(|b| b.is_up && b.is_reliable).count() < 2);
                }
            }
        }
    }
}
