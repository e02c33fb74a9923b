//! Which of the alarms that were pending at a moment have fired since, so that a rewind brings back all the others.
//!
//! ```text
//!   the end's last firings ─▶ what it has watched since an upgrade ─▶ the records since the moment ─▶ in doubt
//! ```
//!
//! Each is asked only about the alarms that those before it have left open. An alarm in doubt counts as fired,
//! since none may fire twice.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::rewind::{Firings, Sighting};

/// The most pending alarms in a [`Sighting`], which must fit one message of a worker.
pub const PENDING_MAX: usize = 200_000;
/// The most that are [`Watched`] at once.
pub const WATCHED_MAX: usize = 16_384;
/// A way back lasts for a day of the cluster's clock, which may run late.
const WATCHED_FOR_MS: u64 = 3 * 24 * 3_600_000;

/// The alarms that were pending at a recent upgrade, by the hashes of their ids. Their firings are not forgotten,
/// since a program without a history keeps no records between that moment and its latest checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watched(pub BTreeMap<u64, Watch>);

/// What is known of one of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// When it has last fired, or 0.
    pub fired_ms: u64,
    /// As in the [`Firings`] when the watch began.
    pub forgotten_ms: u64,
    /// When the watch may end.
    pub until_ms: u64,
}

impl Watched {
    /// The same, with the alarms that are `pending` at an upgrade. Give the earliest first.
    #[must_use]
    pub fn with(&self, pending: impl Iterator<Item = u64>, firings: &Firings, now_ms: u64) -> Self {
        let (mut all, last) = (self.0.clone(), firings.by_alarm());
        all.retain(|_, it| it.until_ms > now_ms);
        for alarm in pending {
            if all.len() < WATCHED_MAX || all.contains_key(&alarm) {
                let fired_ms = last.get(&alarm).copied().unwrap_or(0);
                let new = Watch { fired_ms, forgotten_ms: firings.forgotten_ms, until_ms: 0 };
                all.entry(alarm).or_insert(new).until_ms = now_ms.saturating_add(WATCHED_FOR_MS);
            }
        }
        Self(all)
    }

    /// These alarms have fired, at these dates.
    pub fn handle_firings(&mut self, firings: &[(u64, u64)]) {
        for (alarm, at_ms) in firings {
            self.0.entry(*alarm).and_modify(|it| it.fired_ms = *at_ms);
        }
    }
}

/// A bit for each alarm that was pending at a moment, earliest first. It is set if that alarm is known not to have
/// fired, though it was due by the date of a firing that has been forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfired(pub Vec<u64>);

impl Unfired {
    /// Whether the bit of the alarm in this place is set.
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }

    fn add(&mut self, place: usize) {
        self.0.resize(self.0.len().max(place / 64 + 1), 0);
        self.0[place / 64] |= 1 << (place % 64);
    }
}

/// The alarms of one moment that the end's [`Firings`] cannot vouch for.
pub struct Doubts {
    open: BTreeMap<u64, Doubt>,
    unfired: Unfired,
    /// The firings from before the moment, which new code's first records repeat.
    earlier: BTreeMap<u64, u64>,
}

struct Doubt {
    place: usize,
    due_ms: u64,
    /// It has not fired after this date.
    until_ms: u64,
}

impl Doubts {
    /// `then` has seen the moment. The `end` has these firings, and has `watched` if the moment has led to it.
    pub fn new(then: &Sighting, end: &Firings, watched: &Watched) -> Self {
        let (known, since) = (&then.carried.firings, end.since(&then.carried.firings));
        let (fired, mut earlier) = (since.by_alarm(), known.by_alarm());
        earlier.extend(then.watched.0.iter().map(|(alarm, it)| (*alarm, it.fired_ms)));
        let mut this = Self { open: BTreeMap::new(), unfired: Unfired::default(), earlier };
        for (place, &(alarm, due_ms)) in then.alarms.iter().enumerate() {
            if due_ms > since.forgotten_ms || fired.get(&alarm).is_some_and(|it| *it >= due_ms) {
                continue;
            }
            let watch = watched.0.get(&alarm);
            let until_ms = watch.map_or(since.forgotten_ms, |it| it.forgotten_ms);
            match watch {
                Some(it) if this.is_firing_of(alarm, due_ms, it.fired_ms) => {}
                _ if until_ms < due_ms || until_ms <= known.forgotten_ms => this.unfired.add(place),
                _ => _ = this.open.insert(alarm, Doubt { place, due_ms, until_ms }),
            }
        }
        this
    }

    /// Whether no record could add anything.
    pub fn are_settled(&self) -> bool {
        self.open.is_empty()
    }

    /// The next records after the moment have these firings.
    pub fn handle_firings(&mut self, firings: &[(u64, u64)]) {
        for &(alarm, at_ms) in firings {
            if self.open.get(&alarm).is_some_and(|it| self.is_firing_of(alarm, it.due_ms, at_ms)) {
                self.open.remove(&alarm);
            }
        }
    }

    /// It has been given every firing before this date.
    pub fn handle_all_before(&mut self, date_ms: u64) {
        for (_, doubt) in self.open.extract_if(.., |_, it| it.until_ms < date_ms) {
            self.unfired.add(doubt.place);
        }
    }

    /// Returns how many are still in doubt, too.
    pub fn finish(self) -> (Unfired, u64) {
        (self.unfired, self.open.len() as u64)
    }

    fn is_firing_of(&self, alarm: u64, due_ms: u64, at_ms: u64) -> bool {
        at_ms >= due_ms && self.earlier.get(&alarm) != Some(&at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rewind::FIRINGS_MAX;

    const FIRED: u64 = 1;
    const CANCELLED: u64 = 2;
    const LATE: u64 = 3;

    /// The first two were due at 10, and their fate has been forgotten.
    fn moment_and_end() -> (Sighting, Firings) {
        let alarms = vec![(FIRED, 10), (CANCELLED, 10), (LATE, 9_000)];
        let mut end = Firings::of(FIRED, 11);
        (100..200 + FIRINGS_MAX as u64).for_each(|it| end.extend(&Firings::of(it, it)));
        (Sighting { alarms, ..Sighting::default() }, end)
    }

    #[test]
    fn records_settle_an_alarm_only_once_they_are_past_all_that_has_been_forgotten() {
        let (then, end) = moment_and_end();
        for (read_until, expected) in [(199, (vec![], 1)), (200, (vec![0b10], 0))] {
            let mut doubts = Doubts::new(&then, &end, &Watched::default());
            doubts.handle_firings(&[(FIRED, 11), (CANCELLED, 9)]);
            doubts.handle_all_before(read_until);
            let (Unfired(bits), in_doubt) = doubts.finish();
            assert_eq!((bits, in_doubt), expected);
        }
    }

    /// The bug is open: see `journal/alarms-since-a-moment.md`.
    #[test]
    #[should_panic = "in doubt"]
    fn expected_failure_any_number_of_cancelled_alarms_come_back_without_records() {
        let (_, end) = moment_and_end();
        let alarms = Vec::from_iter((10_000..).take(WATCHED_MAX + 1).map(|it| (it, 10)));
        let watched = Watched::default().with(alarms.iter().map(|it| it.0), &Firings::default(), 5);
        let then = Sighting { alarms, ..Sighting::default() };
        assert_eq!(Doubts::new(&then, &end, &watched).finish().1, 0, "some are in doubt");
    }

    #[test]
    fn alarms_that_have_been_watched_since_the_moment_need_no_records() {
        let (then, end) = moment_and_end();
        let pending = then.alarms.iter().map(|it| it.0);
        let mut watched = Watched::default().with(pending, &Firings::default(), 5);
        watched.handle_firings(&[(FIRED, 11)]);
        assert_eq!(Doubts::new(&then, &end, &watched).finish(), (Unfired(vec![0b10]), 0));

        let expired = watched.with([LATE].into_iter(), &end, 5 + WATCHED_FOR_MS);
        assert_eq!(Doubts::new(&then, &end, &expired).finish(), (Unfired::default(), 2));
    }
}
