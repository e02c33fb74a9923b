//! The pace at which every stored object is read, to find those that are corrupt or under an old key.

use std::time::Duration;

use driftwood_protocol::audit::Subject;

use super::Facts;
use super::facts::total_bytes;
use crate::cluster::TICK;
use crate::cluster::fleet::Activity;

/// Leaves the store to any failovers that a new leader has to finish first.
const DELAY: Duration = Duration::from_secs(10);
const PASS_OVERDUE: Duration = Duration::from_hours(7 * 24);
/// A cluster reads as if it had at least so many executors.
const EXECUTORS_MIN: usize = 4;
const BYTES_PER_MS_PER_EXECUTOR: u64 = 1 << 10;
/// What a request counts as, since stores charge for each.
const REQUEST_BYTES: u64 = 256 << 10;
/// Programs that run have more copies than others, and soon replace their layers. So passes leave them out for
/// this long for each program that executors hold, up to a limit.
const AWAKE_REST_PER_PROGRAM: Duration = Duration::from_secs(8);
const AWAKE_REST_MAX: Duration = Duration::from_secs(1_000);
const SUBJECTS_PER_TICK: usize = 64;

pub struct Scrub {
    cursor: Option<Subject>,
    /// The subjects that are being read.
    under_way: Vec<Subject>,
    next_at: Duration,
    pass_min: Duration,
    pass_began_at: Duration,
    /// When the last pass began that includes the programs that run.
    full_pass_began_at: Duration,
}

impl Scrub {
    pub fn new(now: Duration, cursor: Option<Subject>, pass_min: Duration) -> Self {
        let (pass_began_at, full_pass_began_at) = (now, now);
        Self {
            cursor,
            under_way: Vec::new(),
            next_at: now + DELAY,
            pass_min,
            pass_began_at,
            full_pass_began_at,
        }
    }

    /// The subjects to read next.
    pub fn poll(&mut self, facts: &Facts, is_unread: impl Fn(&Subject) -> bool) -> Vec<Subject> {
        self.under_way.retain(is_unread);
        let (before, executors) =
            (self.under_way.len(), facts.fleet.executors().len().max(EXECUTORS_MIN));
        self.next_at = self.next_at.max(facts.now.saturating_sub(TICK));
        for _ in 0..SUBJECTS_PER_TICK {
            if facts.now < self.next_at || self.under_way.len() >= executors {
                break;
            }
            self.cursor = facts.subject_after(self.cursor.as_ref());
            let Some(subject) = &self.cursor else {
                self.begin_pass(facts);
                break;
            };
            let is_left_out = self.pass_began_at != self.full_pass_began_at
                && facts.program(subject).is_some_and(|it| it.activity == Activity::Running);
            let named = if is_left_out { Default::default() } else { facts.named(subject) };
            if !named.is_empty() {
                let bytes = total_bytes(&named).saturating_add(named.len() as u64 * REQUEST_BYTES);
                let rate = BYTES_PER_MS_PER_EXECUTOR * executors as u64;
                let rest = Duration::from_micros(bytes.saturating_mul(1_000) / rate);
                self.next_at += rest.div_f64(facts.fleet.load().background_pace());
                self.under_way.push(subject.clone());
            }
        }
        self.under_way[before..].to_vec()
    }

    fn begin_pass(&mut self, facts: &Facts) {
        self.next_at = self.next_at.max(self.pass_began_at + self.pass_min);
        self.pass_began_at = self.next_at;
        let held = u32::try_from(facts.fleet.with_standbys().len()).unwrap_or(u32::MAX);
        if self.next_at
            >= self.full_pass_began_at + AWAKE_REST_MAX.min(AWAKE_REST_PER_PROGRAM * held)
        {
            self.full_pass_began_at = self.next_at;
        }
    }

    pub fn problem(&self, now: Duration) -> Option<String> {
        (now > self.pass_began_at + PASS_OVERDUE).then(|| {
            "the scrub has not got through the checkpoint store in a week, so corruption may go \
             unnoticed: add executors, or remove programs"
                .to_owned()
        })
    }
}
