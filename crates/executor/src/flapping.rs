//! Tells a link that has recovered from one that is only made again, and breaks again.

use std::time::Duration;

use driftwood_protocol::timeouts::{AWAY_AFTER, LINK_STEADY_AFTER};

/// Fewer short lives in a row may be chance, or an anchor that is being replaced.
const SHORT_LIVES_MIN: u32 = 3;

/// The latest links to one anchor. Times are uptimes.
#[derive(Default)]
pub struct Flapping {
    /// When the present link was made, or else when the last broke.
    changed_at: Duration,
    is_open: bool,
    /// How many in a row have broken early, and when the first of them was made.
    short_lives: u32,
    began_at: Duration,
    /// When the last one broke that had lasted, or else the first of all, and how many have broken since.
    failing_since: Option<Duration>,
    failures: u32,
}

impl Flapping {
    /// A link has come or gone.
    pub fn handle_change(&mut self, now: Duration, is_open: bool) {
        if self.is_open && self.has_settled(now) {
            (self.failing_since, self.failures) = (Some(now), 0);
        } else if self.is_open {
            self.failures = self.failures.saturating_add(1);
            self.failing_since.get_or_insert(now);
        }
        if self.has_settled(now) {
            self.short_lives = 0;
        } else if self.is_open {
            if self.short_lives == 0 {
                self.began_at = self.changed_at;
            }
            self.short_lives = self.short_lives.saturating_add(1);
        }
        (self.changed_at, self.is_open) = (now, is_open);
    }

    /// For how long no link has lasted, if they keep breaking.
    pub fn duration(&self, now: Duration) -> Option<Duration> {
        (self.short_lives >= SHORT_LIVES_MIN && !self.has_settled(now)).then(|| now - self.began_at)
    }

    /// Whether links have been made, and none has lasted, for as long as effects wait for one.
    pub fn is_hopeless(&self, now: Duration) -> bool {
        let has_lasted = self.is_open && self.has_settled(now);
        let is_long = self.failing_since.is_some_and(|since| now >= since + AWAY_AFTER);
        self.failures >= 2 && is_long && !has_lasted
    }

    /// It takes twice as long as to stop flapping, since executors make their links at different times.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.is_open && now >= self.changed_at + 2 * LINK_STEADY_AFTER
    }

    /// Whether the link has lasted, or has gone so long that the anchor is plainly out of reach.
    fn has_settled(&self, now: Duration) -> bool {
        now >= self.changed_at + LINK_STEADY_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a link every `period_s` seconds, which breaks a second before the next.
    fn after_links(count: u64, period_s: u64) -> (Flapping, Duration) {
        let mut flapping = Flapping::default();
        for made_at in (0..count).map(|index| index * period_s) {
            flapping.handle_change(Duration::from_secs(made_at), true);
            flapping.handle_change(Duration::from_secs(made_at + period_s - 1), false);
        }
        let now = Duration::from_secs(count * period_s);
        flapping.handle_change(now, true);
        (flapping, now)
    }

    #[test]
    fn links_flap_from_the_third_that_breaks_early_until_one_lasts() {
        for (count, period_s) in [(2, 2), (10, 7)] {
            let (flapping, now) = after_links(count, period_s);
            assert_eq!(flapping.duration(now), None);
        }
        let (mut flapping, now) = after_links(3, 5);
        assert_eq!(flapping.duration(now), Some(now));
        let later = now + LINK_STEADY_AFTER;
        assert_eq!(flapping.duration(later), None);
        assert!(!flapping.is_steady(later) && flapping.is_steady(later + LINK_STEADY_AFTER));
        flapping.handle_change(later, false);
        assert_eq!(flapping.duration(later), None);
    }

    #[test]
    fn short_links_are_hopeless_however_far_apart_until_one_lasts() {
        let (mut flapping, secs) = (Flapping::default(), Duration::from_secs);
        for (at, is_open) in [(0, true), (3, false), (12, true), (15, false)] {
            flapping.handle_change(secs(at), is_open);
            assert!(!flapping.is_hopeless(secs(at)));
        }
        flapping.handle_change(secs(24), true);
        assert!(flapping.is_hopeless(secs(28)) && !flapping.is_hopeless(secs(29)));
        flapping.handle_change(secs(29), false);
        assert!(!flapping.is_hopeless(secs(60)));
    }

    #[test]
    fn the_time_for_which_the_first_short_link_worked_does_not_count_against_the_anchor() {
        let (mut flapping, secs) = (Flapping::default(), Duration::from_secs);
        for (at, is_open) in [(0, true), (4, false), (9, true), (11, false)] {
            flapping.handle_change(secs(at), is_open);
        }
        assert!(!flapping.is_hopeless(secs(3) + AWAY_AFTER));
        assert!(flapping.is_hopeless(secs(4) + AWAY_AFTER));
    }
}
