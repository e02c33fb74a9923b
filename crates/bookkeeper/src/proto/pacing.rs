//! When an entry is sent to the bookie whose acknowledgement is not needed.
//!
//! A bookie's work is mostly per sync, not per byte. So two bookies get each entry at once, and the
//! third, the *trailer*, gets twenty milliseconds' worth at a time and syncs that much less often.
//! As soon as a confirmation is overdue all three get everything, and if one of them is what held
//! it up, that one trails from then on.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::quorum::Quorum;

/// The longest that an entry is kept from the trailer.
const TRAIL: Duration = Duration::from_millis(20);
const TRAIL_BYTES: usize = 256 << 10;
/// A confirmation that takes this long is overdue. It is what a bookie's stall costs, once.
const OVERDUE: Duration = Duration::from_millis(3);
/// How long nobody trails after that.
const HURRY: Duration = Duration::from_millis(15);

enum Mode {
    /// `held` is since when entries have been kept from `trailer`, and their size.
    Trailing { trailer: usize, held: Option<(Instant, usize)> },
    /// Whoever has not acknowledged `entries` by `until` is slow.
    Hurrying { until: Instant, entries: u64 },
}

pub struct Pacing {
    mode: Mode,
    usual_trailer: usize,
    sent: u64,
    /// When each entry that is not confirmed was sent.
    unconfirmed: VecDeque<Instant>,
}

impl Pacing {
    pub fn new(usual_trailer: usize) -> Self {
        let mode = Mode::Trailing { trailer: usual_trailer, held: None };
        Self { mode, usual_trailer, sent: 0, unconfirmed: VecDeque::new() }
    }

    /// The member that this entry is to be kept from, until [`poll_release`](Self::poll_release).
    pub fn handle_append(&mut self, bytes: usize, now: Instant) -> Option<usize> {
        self.sent += 1;
        self.unconfirmed.push_back(now);
        let Mode::Trailing { trailer, held } = &mut self.mode else { return None };
        held.get_or_insert((now, 0)).1 += bytes;
        Some(*trailer)
    }

    /// The member that is now to be sent all that was kept from it.
    pub fn poll_release(&mut self, quorum: &Quorum, now: Instant) -> Option<usize> {
        while self.unconfirmed.len() as u64 > self.sent - quorum.confirmed().0 {
            self.unconfirmed.pop_front();
        }
        let is_urgent =
            quorum.is_under_replicated() || self.overdue_at().is_some_and(|at| at <= now);
        match &mut self.mode {
            &mut Mode::Trailing { trailer, .. } if is_urgent => {
                self.mode = Mode::Hurrying { until: now + HURRY, entries: self.sent };
                Some(trailer)
            }
            Mode::Trailing { trailer, held } => held
                .take_if(|&mut (since, bytes)| since + TRAIL <= now || bytes >= TRAIL_BYTES)
                .map(|_| *trailer),
            &mut Mode::Hurrying { until, entries } if until <= now && !is_urgent => {
                let trailer = quorum.member_without(entries).unwrap_or(self.usual_trailer);
                self.mode = Mode::Trailing { trailer, held: None };
                None
            }
            Mode::Hurrying { .. } => None,
        }
    }

    /// When [`poll_release`](Self::poll_release) must be called, if nothing happens before.
    pub fn poll_deadline(&self) -> Option<Instant> {
        let Mode::Trailing { held, .. } = self.mode else { return None };
        held.map(|(since, _)| since + TRAIL).into_iter().chain(self.overdue_at()).min()
    }

    fn overdue_at(&self) -> Option<Instant> {
        self.unconfirmed.front().map(|&sent| sent + OVERDUE)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::proto::wire::{Response, Status};

    /// One entry, sent at the returned time and kept from member 2.
    fn one_entry() -> (Pacing, Quorum, Instant) {
        let (mut pacing, mut quorum, now) =
            (Pacing::new(2), Quorum::new([true; 3]), Instant::now());
        quorum.append(Bytes::new());
        assert_eq!(pacing.handle_append(0, now), Some(2));
        (pacing, quorum, now)
    }

    fn acknowledge(quorum: &mut Quorum, members: &[usize]) {
        let response = Response { status: Status::Ok, entry_id: 0, entries: Vec::new() };
        members.iter().for_each(|&member| quorum.handle_response(member, &response));
    }

    #[test]
    fn the_third_copy_follows_even_if_nothing_more_is_appended() {
        let (mut pacing, mut quorum, sent) = one_entry();
        acknowledge(&mut quorum, &[0, 1]);
        assert_eq!(pacing.poll_release(&quorum, sent + OVERDUE), None);
        assert_eq!(pacing.poll_deadline(), Some(sent + TRAIL));
        assert_eq!(pacing.poll_release(&quorum, sent + TRAIL), Some(2));
        assert_eq!(pacing.poll_deadline(), None);
    }

    #[test]
    fn a_bookie_that_stalls_is_waited_for_once_and_then_trails() {
        let (mut pacing, mut quorum, sent) = one_entry();
        acknowledge(&mut quorum, &[1]);
        assert_eq!(pacing.poll_deadline(), Some(sent + OVERDUE));
        assert_eq!(pacing.poll_release(&quorum, sent + OVERDUE), Some(2));
        acknowledge(&mut quorum, &[2]);
        let later = sent + OVERDUE + HURRY;
        assert_eq!(pacing.poll_release(&quorum, later), None);
        assert_eq!(pacing.handle_append(0, later), Some(0));
    }

    #[test]
    fn nobody_trails_once_a_bookie_is_lost() {
        let (mut pacing, mut quorum, sent) = one_entry();
        quorum.handle_disconnect(0);
        assert_eq!(pacing.poll_release(&quorum, sent), Some(2));
        acknowledge(&mut quorum, &[1, 2]);
        assert_eq!(pacing.poll_release(&quorum, sent + TRAIL), None);
        assert_eq!(pacing.handle_append(0, sent + TRAIL), None);
    }
}
