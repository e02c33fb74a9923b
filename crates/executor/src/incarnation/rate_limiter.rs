//! Keeps a program that floods the journal from filling memory or crowding out its neighbours.
//!
//! Its records are counted in instalments. While it is over a limit its worker is not listened to,
//! and so blocks as soon as its socket is full.

use std::time::Duration;

const INSTALMENT_BYTES: usize = 256 << 10;
/// How many instalments may wait for the journal.
const UNSYNCED_MAX: u32 = 2;
/// One instalment per this long is 32 MB/s, several hundred times what a streaming agent writes.
const INSTALMENT_TIME: Duration = Duration::from_millis(8);
const BURST: Duration = Duration::from_millis(250);

/// One program's share of the log. Times are the machine's uptime.
#[derive(Default)]
pub struct RateLimiter {
    bytes: usize,
    paid_until: Duration,
    unsynced: u32,
    paused_until: Option<Duration>,
}

impl RateLimiter {
    /// Returns whether the chunk completes an instalment, whose sync must then be reported.
    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) -> bool {
        self.bytes += bytes;
        if self.bytes < INSTALMENT_BYTES {
            return false;
        }
        let instalments = std::mem::take(&mut self.bytes).div_ceil(INSTALMENT_BYTES);
        let cost = INSTALMENT_TIME * u32::try_from(instalments).unwrap_or(u32::MAX);
        self.paid_until = self.paid_until.max(now) + cost;
        self.paused_until = self.paid_until.checked_sub(BURST).filter(|until| *until > now);
        self.unsynced += 1;
        true
    }

    pub fn handle_synced(&mut self) {
        self.unsynced -= 1;
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.paused_until.take_if(|until| *until <= now);
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.paused_until
    }

    pub fn is_paused(&self) -> bool {
        self.paused_until.is_some() || self.awaits_journal()
    }

    pub fn awaits_journal(&self) -> bool {
        self.unsynced >= UNSYNCED_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(60);

    #[test]
    fn a_burst_is_free_and_a_flood_is_paced() {
        let mut limiter = RateLimiter::default();
        for instalment in 0..1000 {
            assert!(limiter.handle_chunk(NOW, INSTALMENT_BYTES));
            limiter.handle_synced();
            assert_eq!(limiter.is_paused(), instalment >= 31);
        }
        let until = NOW + INSTALMENT_TIME * 1000 - BURST;
        assert_eq!(limiter.deadline(), Some(until));
        limiter.handle_timeout(until);
        assert!(!limiter.is_paused());
    }

    #[test]
    fn a_program_cannot_run_far_ahead_of_the_journal() {
        let mut limiter = RateLimiter::default();
        (0..UNSYNCED_MAX).for_each(|_| _ = limiter.handle_chunk(NOW, INSTALMENT_BYTES));
        assert!(limiter.is_paused() && limiter.deadline().is_none());
        limiter.handle_synced();
        assert!(!limiter.is_paused());
    }
}
