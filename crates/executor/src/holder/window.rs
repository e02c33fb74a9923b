//! How much of an executor's seeding may be on its way to a peer.
//!
//! Too little leaves a fast link idle for most of each round trip. Too much overflows the queue of a slow
//! one, and users' packets are lost with it. So it follows the time that pieces take.

use std::time::Duration;

pub const BYTES_MIN: usize = 256 << 10;
const BYTES_MAX: usize = 4 << 20;
/// How long a piece may take, beyond two of the quickest round trips.
const QUEUE: Duration = Duration::from_millis(8);

pub struct Window {
    bytes: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: BYTES_MIN, quickest: Duration::MAX }
    }
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// An offer has been answered. Only one with a seed's whole share of the window says what the link can carry.
    pub fn handle_answer(&mut self, took: Duration, was_full: bool) {
        self.quickest = self.quickest.min(took);
        if was_full {
            // A quick answer proves that the link has room. A slow one may only have waited for a core.
            let sixteenths = if took < 2 * self.quickest + QUEUE { 20 } else { 15 };
            self.bytes = (self.bytes / 16 * sixteenths).clamp(BYTES_MIN, BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_link_is_mostly_busy_and_one_that_turns_slow_soon_has_a_short_queue() {
        let (mut window, round_trip) = (Window::default(), Duration::from_millis(2));
        window.handle_answer(round_trip, false);
        for mb_per_s in [1_250, 37, 250] {
            let sending = |it: &Window| Duration::from_micros(it.bytes() as u64 / mb_per_s);
            for _ in 0..40 {
                window.handle_answer(round_trip + sending(&window), true);
                window.handle_answer(round_trip, false);
            }
            assert!((round_trip..2 * QUEUE).contains(&sending(&window)), "at {mb_per_s} MB/s");
        }
    }
}
