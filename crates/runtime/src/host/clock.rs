//! The time as the guest knows it.
//!
//! It moves only when a record says so, and by a nanosecond at each reading so that no two
//! readings are equal. A reading takes longer than that, so this clock never overtakes the real
//! one, and a deadline it has reached has really passed.

use crate::format::{convert, stored};

/// Nanoseconds on the guest's monotonic clock.
pub(crate) type Instant = u64;

/// Go's runtime refuses to start if the monotonic clock reads zero.
const ORIGIN: Instant = 1_000_000_000;

#[derive(Debug)]
pub(crate) struct Clock {
    now: Instant,
    /// Wall time minus monotonic time, modulo 2⁶⁴.
    wall_offset_ns: u64,
    /// Monotonic time minus the uptime of the last live incarnation's world, modulo 2⁶⁴.
    uptime_offset_ns: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { now: ORIGIN, wall_offset_ns: 0, uptime_offset_ns: 0 }
    }
}

impl Clock {
    /// The guest reads the monotonic clock.
    pub fn read_monotonic(&mut self) -> Instant {
        self.advance(1);
        self.now
    }

    /// The guest reads the wall clock, in nanoseconds since 1970.
    pub fn read_wall(&mut self) -> u64 {
        self.advance(1);
        self.wall()
    }

    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn wall(&self) -> u64 {
        self.now.wrapping_add(self.wall_offset_ns)
    }

    /// When the wall clock will read `wall_ns`, unless it jumps first.
    pub fn instant_of_wall(&self, wall_ns: u64) -> Instant {
        self.now.saturating_add(wall_ns.saturating_sub(self.wall()))
    }

    /// How far this clock is behind at `uptime_ns`.
    pub fn lag_ns(&self, uptime_ns: u64) -> u64 {
        distance(self.now, uptime_ns.wrapping_add(self.uptime_offset_ns))
    }

    /// What this clock would read at `uptime_ns`, if it caught up.
    pub fn at(&self, uptime_ns: u64) -> Instant {
        self.now.saturating_add(self.lag_ns(uptime_ns))
    }

    /// The uptime at which the real clock reaches `instant`.
    pub fn uptime_of(&self, instant: Instant) -> u64 {
        // Deadlines centuries away must not wrap round into the past.
        distance(self.uptime_offset_ns, instant.min(self.now.saturating_add(1 << 60)))
    }

    /// How far the wall clock has jumped, either way, if it reads `wall_ns` at `uptime_ns`.
    pub fn wall_jump_ns(&self, uptime_ns: u64, wall_ns: u64) -> i64 {
        let expected =
            uptime_ns.wrapping_add(self.uptime_offset_ns).wrapping_add(self.wall_offset_ns);
        wall_ns.wrapping_sub(expected).cast_signed()
    }

    pub(super) fn advance(&mut self, ns: u64) {
        self.now = self.now.saturating_add(ns);
    }

    pub(super) fn jump_wall(&mut self, ns: i64) {
        self.wall_offset_ns = self.wall_offset_ns.wrapping_add_signed(ns);
    }

    /// Aligns the guest's present instant with `uptime_ns` and `wall_ns` on a new machine's clocks.
    pub(super) fn rebase(&mut self, uptime_ns: u64, wall_ns: u64) {
        self.uptime_offset_ns = self.now.wrapping_sub(uptime_ns);
        self.wall_offset_ns = wall_ns.wrapping_sub(self.now);
    }
}

/// `to - from` modulo 2⁶⁴, or zero if `to` is the earlier.
fn distance(from: u64, to: u64) -> u64 {
    to.wrapping_sub(from).cast_signed().max(0).cast_unsigned()
}

convert!(struct Clock as stored::Clock { now, wall_offset_ns, uptime_offset_ns });
