//! Decides how long to keep a peer whose program has finished with it. No sockets and no clock.
//!
//! A write succeeds when the kernel has room, and the kernel reports room only after a third of its
//! buffer has drained, which can be megabytes. A slow reader can make progress for minutes without
//! one write succeeding, so the kernel's send queue is measured as well.

use std::time::Duration;

use tokio::time::Instant;

/// How long a peer may take no output at all. Its own kernel acknowledges what it reads in steps
/// of up to a few hundred kilobytes, so this has to be long for a slow reader to be seen moving.
pub const LINGER_DEFAULT: Duration = Duration::from_secs(600);
/// No event says that the send queue has shrunk. Most empty within a round trip, so it is measured
/// often at first.
const FIRST_PERIOD: Duration = Duration::from_millis(5);
const PERIOD_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Linger {
    limit: Duration,
    began_at: Instant,
    progressed_at: Instant,
    queued_bytes: usize,
}

impl Linger {
    pub fn new(limit: Duration, now: Instant) -> Self {
        Self { limit, began_at: now, progressed_at: now, queued_bytes: usize::MAX }
    }

    pub fn handle_write(&mut self, now: Instant) {
        self.progressed_at = now;
    }

    /// Takes the size of the send queue. Returns when to measure it next, or nothing to give up.
    pub fn handle_queue(&mut self, queued_bytes: usize, now: Instant) -> Option<Instant> {
        if queued_bytes < std::mem::replace(&mut self.queued_bytes, queued_bytes) {
            self.progressed_at = now;
        }
        let period = (now - self.began_at).clamp(FIRST_PERIOD, PERIOD_MAX);
        (now - self.progressed_at < self.limit).then_some(now + period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peer_that_takes_nothing_for_the_whole_limit_is_given_up() {
        let (start, limit) = (Instant::now(), Duration::from_secs(10));
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut linger = Linger::new(limit, start);
        for (queued_bytes, seconds) in [(9, 0), (8, 9), (8, 18), (7, 27)] {
            assert!(linger.handle_queue(queued_bytes, at(seconds)).is_some());
        }
        linger.handle_write(at(36));
        assert!(linger.handle_queue(99, at(45)).is_some());
        assert_eq!(linger.handle_queue(99, at(46)), None);
    }
}
