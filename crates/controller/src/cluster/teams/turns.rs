//! Sees to it that a command whose stamp keeps going stale gets its turn.
//!
//! A new stamp is a round trip old when it comes back, so a caller far away would lose to nearer ones for ever.
//! Its stamp is never judged more kindly. Commands that came well after it are turned away instead.

use std::collections::BTreeMap;
use std::time::Duration;

/// Commands that came within this of each other race, which keeps a target busy.
const SENIORITY: Duration = Duration::from_secs(1);
/// A caller that has sent no further try for so long has gone.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// One that never brings a good stamp then goes to the back.
const WAIT_MAX: Duration = Duration::from_secs(10);
const WAITING_MAX: usize = 4_096;

struct Waiting {
    since: Duration,
    heard_at: Duration,
}

/// The commands that have been turned away, by target and call.
#[derive(Default)]
pub struct Turns(BTreeMap<(u64, u64), Waiting>);

impl Turns {
    /// Returns whether the try may go on, which it never may unless its stamp `is_current`.
    pub fn admit(&mut self, target: u64, call: u64, is_current: bool, now: Duration) -> bool {
        self.0.retain(|_, it| now < it.heard_at + SILENCE_MAX && now < it.since + WAIT_MAX);
        let since = self.0.remove(&(target, call)).map_or(now, |it| it.since);
        let mut rivals = self.0.range((target, 0)..=(target, u64::MAX));
        let is_admitted = is_current && rivals.all(|(_, it)| since < it.since + SENIORITY);
        if !is_admitted && self.0.len() < WAITING_MAX {
            self.0.insert((target, call), Waiting { since, heard_at: now });
        }
        is_admitted
    }
}
