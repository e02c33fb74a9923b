//! When an entry is sent to the bookie whose acknowledgement is not needed.
//!
//! A bookie's work is mostly per sync, not per byte. So two bookies get each entry at once, and the
//! third, the *lazy replica*, gets twenty milliseconds' worth at a time and syncs that much less
//! often. As soon as a confirmation is overdue all three get everything, and if one of them is what
//! held it up, that one becomes the lazy replica. Of five bookies, too, only one is lazy.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::quorum::Quorum;

/// The longest that an entry is kept from the lazy replica.
const LAZY_DELAY: Duration = Duration::from_millis(20);
const LAZY_BYTES: usize = 256 << 10;
/// A confirmation that takes this long is overdue. It is what a bookie's stall costs, once.
const OVERDUE: Duration = Duration::from_millis(3);
/// How long all three get every entry at once after that.
const EAGER_PERIOD: Duration = Duration::from_millis(15);

enum Mode {
    /// `held` is since when entries have been kept from `lazy_replica`, and their size.
    Lazy { lazy_replica: usize, held: Option<(Instant, usize)> },
    /// Whoever has not acknowledged `entries` by `until` is slow.
    Eager { until: Instant, entries: u64 },
}

pub struct Pacing {
    mode: Mode,
    default_lazy_replica: usize,
    sent: u64,
    /// When each entry that is not confirmed was sent.
    unconfirmed: VecDeque<Instant>,
}

impl Pacing {
    pub fn new(default_lazy_replica: usize) -> Self {
        let mode = Mode::Lazy { lazy_replica: default_lazy_replica, held: None };
        Self { mode, default_lazy_replica, sent: 0, unconfirmed: VecDeque::new() }
    }

    /// The member that this entry is to be kept from, until [`poll_release`](Self::poll_release).
    pub fn handle_append(&mut self, bytes: usize, now: Instant) -> Option<usize> {
        self.sent += 1;
        self.unconfirmed.push_back(now);
        let Mode::Lazy { lazy_replica, held } = &mut self.mode else { return None };
        held.get_or_insert((now, 0)).1 += bytes;
        Some(*lazy_replica)
    }

    /// The member that is now to be sent all that was kept from it.
    pub fn poll_release(&mut self, quorum: &Quorum, now: Instant) -> Option<usize> {
        while self.unconfirmed.len() as u64 > self.sent - quorum.confirmed().0 {
            self.unconfirmed.pop_front();
        }
        let is_urgent =
            quorum.is_under_replicated() || self.overdue_at().is_some_and(|at| at <= now);
        match &mut self.mode {
            &mut Mode::Lazy { lazy_replica, .. } if is_urgent => {
                self.mode = Mode::Eager { until: now + EAGER_PERIOD, entries: self.sent };
                Some(lazy_replica)
            }
            Mode::Lazy { lazy_replica, held } => held
                .take_if(|&mut (since, bytes)| since + LAZY_DELAY <= now || bytes >= LAZY_BYTES)
                .map(|_| *lazy_replica),
            &mut Mode::Eager { until, entries } if until <= now && !is_urgent => {
                let lazy_replica =
                    quorum.member_without(entries).unwrap_or(self.default_lazy_replica);
                self.mode = Mode::Lazy { lazy_replica, held: None };
                None
            }
            Mode::Eager { .. } => None,
        }
    }

    /// When [`poll_release`](Self::poll_release) must be called, if nothing happens before.
    pub fn poll_deadline(&self) -> Option<Instant> {
        let Mode::Lazy { held, .. } = self.mode else { return None };
        held.map(|(since, _)| since + LAZY_DELAY).into_iter().chain(self.overdue_at()).min()
    }

    fn overdue_at(&self) -> Option<Instant> {
        self.unconfirmed.front().map(|&sent| sent + OVERDUE)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::proto::wire::{Response, Status, Subject};

    /// One entry, sent at the returned time and kept from member 2.
    fn one_entry() -> (Pacing, Quorum, Instant) {
        let (mut pacing, mut quorum, now) =
            (Pacing::new(2), Quorum::new([true; 3]), Instant::now());
        quorum.append(Bytes::new());
        assert_eq!(pacing.handle_append(0, now), Some(2));
        (pacing, quorum, now)
    }

    fn acknowledge(quorum: &mut Quorum, members: &[usize]) {
        let subject = Subject::Add { ledger: 0, entry_id: 0 };
        let response = Response { status: Status::Ok, subject, entries: Vec::new() };
        members.iter().for_each(|&member| quorum.handle_response(member, &response));
    }

    #[test]
    fn the_third_copy_follows_even_if_nothing_more_is_appended() {
        let (mut pacing, mut quorum, sent) = one_entry();
        acknowledge(&mut quorum, &[0, 1]);
        assert_eq!(pacing.poll_release(&quorum, sent + OVERDUE), None);
        assert_eq!(pacing.poll_deadline(), Some(sent + LAZY_DELAY));
        assert_eq!(pacing.poll_release(&quorum, sent + LAZY_DELAY), Some(2));
        assert_eq!(pacing.poll_deadline(), None);
    }

    #[test]
    fn a_bookie_that_stalls_is_waited_for_once_and_then_becomes_the_lazy_replica() {
        let (mut pacing, mut quorum, sent) = one_entry();
        acknowledge(&mut quorum, &[1]);
        assert_eq!(pacing.poll_deadline(), Some(sent + OVERDUE));
        assert_eq!(pacing.poll_release(&quorum, sent + OVERDUE), Some(2));
        acknowledge(&mut quorum, &[2]);
        let later = sent + OVERDUE + EAGER_PERIOD;
        assert_eq!(pacing.poll_release(&quorum, later), None);
        assert_eq!(pacing.handle_append(0, later), Some(0));
    }

    #[test]
    fn no_replica_is_lazy_once_a_bookie_is_lost() {
        let (mut pacing, mut quorum, sent) = one_entry();
        quorum.handle_disconnect(0);
        assert_eq!(pacing.poll_release(&quorum, sent), Some(2));
        acknowledge(&mut quorum, &[1, 2]);
        assert_eq!(pacing.poll_release(&quorum, sent + LAZY_DELAY), None);
        assert_eq!(pacing.handle_append(0, sent + LAZY_DELAY), None);
    }
}
