//! When the store is listed, to find what it has lost.
//!
//! Losses tend to come many at once, so one subject is listed now and then, and any damage that is
//! found brings on a listing of everything. What to look for is fixed before a listing begins. It was all
//! stored by then, so whatever is missing, and still named afterwards, has been lost.

use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};

use super::Facts;

const LIST_ALL_GAP_MIN: Duration = Duration::from_secs(10);
/// How many subjects are gathered, or missing objects looked up, in one turn of the deciding thread.
const PER_TICK: usize = 512;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Sampling,
    /// All that is named up to this subject.
    Gathering(Option<Subject>, Vec<Object>),
    ListingAll,
}

#[derive(Default)]
pub struct Listings {
    step: Step,
    sampled: Option<Subject>,
    /// What the last listing lacked, and has yet to be looked up.
    missing: Vec<Object>,
    /// How many listings of everything must end before all that the store lacks is known.
    owed: u8,
    sample_every: Duration,
    sample_at: Duration,
    list_all_at: Duration,
    listed_all_at: Duration,
}

impl Listings {
    pub fn new(now: Duration, sample_every: Duration) -> Self {
        Self { sample_every, listed_all_at: now, ..Self::default() }
    }

    /// What to look for in a listing, if one is due. One runs at a time.
    pub fn poll(&mut self, facts: &Facts) -> Option<Vec<Object>> {
        if matches!(self.step, Step::Idle) && self.missing.is_empty() && facts.now >= self.sample_at
        {
            self.sample_at = facts.now + self.sample_every;
            if facts.now < self.list_all_at {
                self.step = Step::Sampling;
                return Some(self.next_sample(facts));
            }
            (self.listed_all_at, self.list_all_at) =
                (facts.now, facts.now + facts.fleet.listing_period());
            self.step = Step::Gathering(None, Vec::new());
        }
        let Step::Gathering(cursor, objects) = &mut self.step else { return None };
        let mut spent = 0;
        while spent < PER_TICK {
            *cursor = facts.subject_after(cursor.as_ref());
            let Some(subject) = cursor else {
                let objects = std::mem::take(objects);
                self.step = Step::ListingAll;
                return Some(objects);
            };
            objects.extend(facts.named(subject));
            spent += facts.program(subject).map_or(1, |it| it.record.archive.weight());
        }
        None
    }

    fn next_sample(&mut self, facts: &Facts) -> Vec<Object> {
        let sample = (0..PER_TICK).find_map(|_| {
            self.sampled = facts.subject_after(self.sampled.as_ref());
            Some(facts.named(self.sampled.as_ref()?)).filter(|it| !it.is_empty())
        });
        sample.into_iter().flatten().collect()
    }

    pub fn handle_listed(&mut self, missing: Option<Vec<Object>>) {
        let was_all = matches!(std::mem::take(&mut self.step), Step::ListingAll);
        self.owed = self.owed.saturating_sub(u8::from(was_all && missing.is_some()));
        if was_all && (missing.is_none() || self.is_store_behind()) {
            self.handle_damage();
        }
        self.missing = missing.unwrap_or_default();
    }

    pub fn poll_missing(&mut self) -> Vec<Object> {
        self.missing.split_off(self.missing.len().saturating_sub(PER_TICK))
    }

    /// A listing that is under way may have been of the store as it was before.
    pub fn handle_setback(&mut self) {
        self.owed = 1 + u8::from(matches!(self.step, Step::Gathering(..) | Step::ListingAll));
        self.handle_damage();
    }

    pub fn is_store_behind(&self) -> bool {
        self.owed > 0
    }

    pub fn handle_damage(&mut self) {
        self.list_all_at = self.list_all_at.min(self.listed_all_at + LIST_ALL_GAP_MIN);
    }
}
