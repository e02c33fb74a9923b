//! When the store is listed, to find what it has lost, and scrubbed, to find what it has corrupted.
//!
//! Losses tend to come many at once, so one subject is listed every second, and any damage that is
//! found brings on a listing of everything.

use std::time::Duration;

use driftwood_protocol::audit::Subject;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
const LIST_ALL_EVERY: Duration = Duration::from_secs(300);
const LIST_ALL_GAP_MIN: Duration = Duration::from_secs(10);
/// Leaves the store to any failovers that a new leader has to finish first.
const SCRUB_DELAY: Duration = Duration::from_secs(10);
/// A small cluster would otherwise read the same few objects without a break.
const SCRUB_PASS_MIN: Duration = Duration::from_secs(60);
const SCRUB_BYTES_PER_S_PER_EXECUTOR: u64 = 256 << 10;
const SCRUB_BYTES_PER_S_MIN: u64 = 4 << 20;

/// What to list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    Sample,
    All,
}

pub struct Schedule {
    /// The last subjects that were sampled and scrubbed.
    pub sampled: Option<Subject>,
    pub scrubbed: Option<Subject>,
    /// How many passes the scrub has made.
    pub passes: usize,
    listing: Option<Listing>,
    /// How many listings of everything must end before all that the store lacks is known.
    listings_owed: u8,
    sample_at: Duration,
    list_all_at: Duration,
    listed_all_at: Duration,
    scrub_at: Duration,
    pass_began_at: Duration,
}

impl Schedule {
    /// The scrub begins after `scrubbed`. If that is drawn at random, leaders whose terms are
    /// shorter than a pass still cover everything between them.
    pub fn new(now: Duration, scrubbed: Option<Subject>) -> Self {
        Self {
            sampled: None,
            scrubbed,
            passes: 0,
            listing: None,
            listings_owed: 0,
            sample_at: now,
            list_all_at: now,
            listed_all_at: now,
            scrub_at: now + SCRUB_DELAY,
            pass_began_at: now,
        }
    }

    /// One runs at a time.
    pub fn poll_listing(&mut self, now: Duration) -> Option<Listing> {
        if self.listing.is_some() || now < self.sample_at {
            return None;
        }
        self.sample_at = now + SAMPLE_EVERY;
        self.listing = Some(if now >= self.list_all_at { Listing::All } else { Listing::Sample });
        if self.listing == Some(Listing::All) {
            (self.listed_all_at, self.list_all_at) = (now, now + LIST_ALL_EVERY);
        }
        self.listing
    }

    pub fn handle_listed(&mut self, has_succeeded: bool) {
        let was_all = self.listing.take() == Some(Listing::All);
        self.listings_owed = self.listings_owed.saturating_sub(u8::from(was_all && has_succeeded));
        if was_all && (!has_succeeded || self.is_store_behind()) {
            self.handle_damage();
        }
    }

    /// A listing that is under way may have been of the store as it was before.
    pub fn handle_setback(&mut self) {
        self.listings_owed = 1 + u8::from(self.listing == Some(Listing::All));
        self.handle_damage();
    }

    pub fn is_store_behind(&self) -> bool {
        self.listings_owed > 0
    }

    pub fn handle_damage(&mut self) {
        self.list_all_at = self.listed_all_at + LIST_ALL_GAP_MIN;
    }

    pub fn is_scrub_due(&self, now: Duration) -> bool {
        now >= self.scrub_at
    }

    /// A subject of so many `bytes` is being scrubbed, in a cluster of so many `executors`.
    pub fn handle_scrub(&mut self, now: Duration, subject: Subject, bytes: u64, executors: usize) {
        let rate = SCRUB_BYTES_PER_S_MIN.max(SCRUB_BYTES_PER_S_PER_EXECUTOR * executors as u64);
        self.scrub_at = now + Duration::from_millis(bytes.saturating_mul(1000) / rate);
        self.scrubbed = Some(subject);
    }

    pub fn handle_end_of_pass(&mut self, now: Duration) {
        self.scrub_at = now.max(self.pass_began_at + SCRUB_PASS_MIN);
        (self.pass_began_at, self.scrubbed) = (self.scrub_at, None);
        self.passes += 1;
    }
}
