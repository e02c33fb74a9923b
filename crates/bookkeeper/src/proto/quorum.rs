//! A writer's view of its bookies: what is confirmed, and who has been given up.
//!
//! A bookie that is given up is never taken back, so each holds a prefix of the ledger, and all
//! there is to know about one is a count.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::acks_of;
use super::entry::Entry;
use super::wire::{Response, Status, Subject};

/// How often [`Quorum::handle_tick`] is to be called.
pub const TICK: Duration = Duration::from_millis(500);
/// A bookie that owes an answer for this many ticks is given up. Counting ticks, not time, means
/// that a writer that was itself stopped does not blame its bookies.
const TIMEOUT_TICKS: u32 = 8;
/// A bookie this far behind the others is given up, which bounds what is queued for it.
const MAX_LAG_BYTES: u64 = 32 << 20;
/// What an entry costs to queue, beyond its payload.
const OVERHEAD_BYTES: u64 = 128;

/// What a ledger tells its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This many entries, counted from the first, are synced on a quorum.
    Confirmed(u64),
    /// The ledger still works, but a new one would be safer. Reported at most once.
    NeedsRollover,
    /// Too few bookies are left. This is the last event.
    Broken,
    /// Another client is recovering the ledger, or has. This is the last event.
    Fenced,
}

#[derive(Clone, Copy)]
struct Member {
    is_live: bool,
    acked: u64,
    silent_ticks: u32,
}

pub struct Quorum {
    members: Vec<Member>,
    sent: u64,
    confirmed: u64,
    reported: u64,
    /// The ledger's length at each count of entries from the least that still matters up to `sent`.
    lengths: VecDeque<u64>,
    is_fenced: bool,
    is_patient: bool,
}

impl Quorum {
    pub fn new(connected: impl IntoIterator<Item = bool>) -> Self {
        let member = |is_live| Member { is_live, acked: 0, silent_ticks: 0 };
        Self {
            members: connected.into_iter().map(member).collect(),
            sent: 0,
            confirmed: 0,
            reported: 0,
            lengths: VecDeque::from([0]),
            is_fenced: false,
            is_patient: false,
        }
    }

    /// The entry to send to every live member.
    pub fn append(&mut self, payload: Bytes) -> Entry {
        let (id, length) = (self.sent, self.length_at(self.sent) + payload.len() as u64);
        self.sent += 1;
        self.lengths.push_back(length);
        Entry { id, confirmed: self.confirmed, length, payload }
    }

    pub fn handle_response(&mut self, member: usize, response: &Response) {
        let Member { is_live, acked, silent_ticks } = &mut self.members[member];
        self.is_fenced |= response.status == Status::Fenced;
        let is_next =
            matches!(response.subject, Subject::Add { entry_id, .. } if entry_id == *acked);
        *is_live &= response.status == Status::Ok && is_next && *acked < self.sent;
        if *is_live {
            *acked += 1;
            *silent_ticks = 0;
            self.confirm();
        }
    }

    pub fn handle_disconnect(&mut self, member: usize) {
        self.members[member].is_live = false;
    }

    pub fn handle_tick(&mut self) {
        for member in self.members.iter_mut().filter(|member| member.is_live) {
            member.silent_ticks += u32::from(member.acked < self.sent);
        }
        self.give_up_the_silent();
    }

    /// While it is patient, no bookie is given up for silence alone.
    pub fn set_patient(&mut self, is_patient: bool) {
        self.is_patient = is_patient;
        self.give_up_the_silent();
    }

    fn give_up_the_silent(&mut self) {
        for member in &mut self.members {
            member.is_live &= self.is_patient || member.silent_ticks < TIMEOUT_TICKS;
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        if self.reported < self.confirmed {
            self.reported = self.confirmed;
            Some(Event::Confirmed(self.confirmed))
        } else if self.is_fenced {
            Some(Event::Fenced)
        } else {
            (self.live().count() < acks_of(self.members.len())).then_some(Event::Broken)
        }
    }

    pub fn is_live(&self, member: usize) -> bool {
        self.members[member].is_live
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    /// Whether new entries get fewer copies than they should.
    pub fn is_under_replicated(&self) -> bool {
        self.live().count() < self.members.len()
    }

    /// Whether no answer is awaited.
    pub fn is_drained(&self) -> bool {
        self.live().all(|member| member.acked == self.sent)
    }

    /// How many entries are confirmed, and the size of their payloads.
    pub fn confirmed(&self) -> (u64, u64) {
        (self.confirmed, self.length_at(self.confirmed))
    }

    pub fn has_all_confirmed(&self, member: usize) -> bool {
        self.members[member].acked >= self.confirmed
    }

    /// A member that has acknowledged fewer than `entries`.
    pub fn member_without(&self, entries: u64) -> Option<usize> {
        self.members.iter().position(|member| member.acked < entries)
    }

    fn confirm(&mut self) {
        // What a bookie acknowledged before it was given up still counts.
        while self.members.iter().filter(|member| member.acked > self.confirmed).count()
            >= acks_of(self.members.len())
        {
            self.confirmed += 1;
        }
        let queued = |this: &Self, entries| this.length_at(entries) + entries * OVERHEAD_BYTES;
        for index in 0..self.members.len() {
            let Member { is_live, acked, .. } = self.members[index];
            self.members[index].is_live =
                is_live && queued(self, self.confirmed) <= queued(self, acked) + MAX_LAG_BYTES;
        }
        let oldest = self.live().map(|member| member.acked).fold(self.confirmed, u64::min);
        while self.lengths.len() as u64 > self.sent - oldest + 1 {
            self.lengths.pop_front();
        }
    }

    fn live(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_live)
    }

    fn length_at(&self, entries: u64) -> u64 {
        let from_end = usize::try_from(self.sent - entries).expect("they fit in memory");
        self.lengths[self.lengths.len() - 1 - from_end]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_entries(count: usize) -> Quorum {
        let mut quorum = Quorum::new([true; 3]);
        (0..count).for_each(|_| drop(quorum.append(vec![0; 1 << 20].into())));
        quorum
    }

    fn answer(quorum: &mut Quorum, member: usize, status: Status, entry_id: u64) {
        let subject = Subject::Add { ledger: 0, entry_id };
        quorum.handle_response(member, &Response { status, subject, entries: Vec::new() });
    }

    #[test]
    fn an_entry_is_confirmed_by_the_second_bookie_to_acknowledge_it() {
        let mut quorum = with_entries(2);
        answer(&mut quorum, 0, Status::Ok, 0);
        answer(&mut quorum, 0, Status::Ok, 1);
        assert_eq!(quorum.poll_event(), None);
        answer(&mut quorum, 2, Status::Ok, 0);
        assert_eq!(quorum.poll_event(), Some(Event::Confirmed(1)));
        assert_eq!(quorum.append(Bytes::new()).confirmed, 1);
    }

    #[test]
    fn a_bookie_that_refused_skipped_or_invented_an_entry_confirms_nothing_more() {
        for (status, entry_id) in [(Status::Refused(101), 0), (Status::Ok, 1), (Status::Ok, 9)] {
            let mut quorum = with_entries(2);
            answer(&mut quorum, 0, Status::Ok, 0);
            answer(&mut quorum, 1, status, entry_id);
            answer(&mut quorum, 1, Status::Ok, 0);
            assert_eq!((quorum.poll_event(), quorum.is_live(1)), (None, false));
        }
    }

    #[test]
    fn one_bookies_word_of_a_fence_ends_the_ledger_whatever_the_others_say_later() {
        let mut quorum = with_entries(1);
        answer(&mut quorum, 0, Status::Ok, 0);
        assert!(!quorum.is_fenced());
        answer(&mut quorum, 1, Status::Fenced, 0);
        answer(&mut quorum, 2, Status::Ok, 0);
        assert!(quorum.is_fenced());
        let events = [quorum.poll_event(), quorum.poll_event()];
        assert_eq!(events, [Some(Event::Confirmed(1)), Some(Event::Fenced)]);
    }

    #[test]
    fn a_writer_knows_which_bookie_lacks_a_confirmed_entry_and_believes_none_that_was_not_sent() {
        let mut quorum = with_entries(1);
        (0..2).for_each(|member| answer(&mut quorum, member, Status::Ok, 0));
        assert!(quorum.has_all_confirmed(0) && !quorum.is_drained());
        assert_eq!(quorum.member_without(1), Some(2));
        answer(&mut quorum, 2, Status::Ok, 0);
        assert!(quorum.is_drained() && quorum.member_without(1).is_none());

        answer(&mut quorum, 0, Status::Ok, 1);
        assert!(!quorum.is_live(0));
    }

    #[test]
    fn a_stopped_bookie_is_given_up_before_much_is_queued_for_it() {
        let mut quorum = with_entries(40);
        for id in 0..40 {
            assert_eq!(quorum.is_live(2), id < 32);
            (0..2).for_each(|member| answer(&mut quorum, member, Status::Ok, id));
        }
        assert_eq!(quorum.poll_event(), Some(Event::Confirmed(40)));
        assert_eq!((quorum.confirmed(), quorum.lengths.len()), ((40, 40 << 20), 1));
        assert!(!quorum.has_all_confirmed(2));
    }

    #[test]
    fn silence_breaks_a_ledger_only_while_answers_are_owed() {
        let mut quorum = with_entries(0);
        (0..100).for_each(|_| quorum.handle_tick());
        assert_eq!(quorum.poll_event(), None);
        quorum.append(Bytes::new());
        (0..TIMEOUT_TICKS).for_each(|_| quorum.handle_tick());
        assert_eq!(quorum.poll_event(), Some(Event::Broken));
    }

    #[test]
    fn a_patient_writer_outlasts_any_number_of_pauses_and_gives_up_once_it_has_a_choice() {
        let mut quorum = with_entries(0);
        quorum.set_patient(true);
        for (id, paused) in (0..6).zip((0..3).cycle()) {
            quorum.append(Bytes::new());
            (1..3).for_each(|it| answer(&mut quorum, (paused + it) % 3, Status::Ok, id));
            (0..2 * TIMEOUT_TICKS).for_each(|_| quorum.handle_tick());
            assert_eq!(quorum.poll_event(), Some(Event::Confirmed(id + 1)));
            answer(&mut quorum, paused, Status::Ok, id);
        }
        quorum.append(Bytes::new());
        (0..TIMEOUT_TICKS).for_each(|_| quorum.handle_tick());
        assert_eq!((quorum.poll_event(), quorum.is_under_replicated()), (None, false));
        quorum.set_patient(false);
        assert_eq!(quorum.poll_event(), Some(Event::Broken));
    }
}
