//! How many turns a journal that has proved too slow can carry.
//!
//! Its delay says only that it has too much, and one quick commit would let a whole line in. So each time that
//! it falls behind, the limit drops below the turns that were under way. It then grows, slowly at first.

use std::time::Duration;

const KEPT_SHARE: f64 = 0.7;
/// The limit grows by e to the square of the time over this. So it is back after 7 s, and five times that after 17.
const GROWTH: Duration = Duration::from_secs(12);
const LASTS: Duration = Duration::from_secs(20);

/// How the journal's commits go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Commits {
    #[default]
    Quick,
    /// That may be one hiccup of a disk, or an outage.
    Slow,
    LastinglySlow,
}

/// Times are the machine's uptime.
#[derive(Default)]
pub struct JournalLimit {
    /// The turns that were under way when the commits became slow, if they are.
    overran_with: Option<usize>,
    /// What the limit has dropped to, and when the commits were last slow.
    dropped: Option<(f64, Duration)>,
}

impl JournalLimit {
    pub fn handle_sample(&mut self, now: Duration, commits: Commits, turns: usize) {
        self.dropped.take_if(|(_, at)| now >= *at + LASTS);
        if commits == Commits::Quick {
            self.overran_with = None;
            return;
        }
        let turns = *self.overran_with.get_or_insert(turns);
        if commits == Commits::LastinglySlow || self.dropped.is_some() {
            self.dropped = Some((KEPT_SHARE * turns as f64, now));
        }
    }

    /// Whether another turn may begin beside so many, as of the time of the last sample.
    pub fn has_room(&self, now: Duration, turns: usize) -> bool {
        let limit = |(dropped_to, at): (f64, Duration)| {
            dropped_to.max(1.0) * (now - at).div_duration_f64(GROWTH).powi(2).exp()
        };
        self.overran_with.is_none() && self.dropped.is_none_or(|it| (turns as f64) < limit(it))
    }
}
