//! How long one node has been silent, and how much of that it may be forgiven.

use std::time::Duration;

use driftwood_protocol::control::QUICK_HEARTBEAT;

use super::{SessionId, TICK};

/// The longest that an executor seems silent while all is well: a heartbeat, a tick, and a little
/// more.
const NORMAL_GAP: Duration = Duration::from_millis(100);
/// An executor that has been late is given this many times as long again...
const GRACE_PER_LATENESS: u32 = 3;
const GRACE_MAX: Duration = Duration::from_millis(1_500);
/// ...until it has gone this long without being as late.
const GRACE_LASTS: Duration = Duration::from_secs(20);
/// The reports of a node that has been silent for longer are not relied on. It is less than any
/// timeout, so that we suspect ourselves before we evict everybody.
const RESPONSIVE_WITHIN: Duration = Duration::from_millis(150);

/// Whether a node is there.
pub struct Presence {
    pub session: Option<SessionId>,
    pub heard_at: Duration,
    pub silent_ticks: u32,
    /// How much longer its heartbeat interval is than an executor's.
    slowness: Duration,
    /// Whether the connection was already open when we last began to suspect ourselves.
    pub is_doubtful: bool,
    /// An extra timeout for a node on a struggling machine, and when it was last granted.
    grace: (Duration, Duration),
}

impl Presence {
    /// For a node that will send a heartbeat every `heartbeat`, once it has connected.
    pub fn awaited(heartbeat: Duration, now: Duration) -> Self {
        Self {
            session: None,
            heard_at: now,
            silent_ticks: 0,
            slowness: heartbeat - QUICK_HEARTBEAT,
            is_doubtful: false,
            grace: (Duration::ZERO, now),
        }
    }

    pub fn connect(&mut self, session: SessionId, now: Duration) {
        let awaited = Self::awaited(QUICK_HEARTBEAT + self.slowness, now);
        *self = Self { session: Some(session), ..awaited };
    }

    pub fn record_contact(&mut self, now: Duration) {
        let earned = GRACE_MAX.min(self.lateness() * GRACE_PER_LATENESS);
        if earned >= self.grace(now) {
            self.grace = (earned, now);
        }
        (self.heard_at, self.silent_ticks) = (now, 0);
    }

    pub fn handle_tick(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
    }

    /// Takes the last tick back, unless it is needed to count the node as no longer speaking.
    pub fn discount_tick(&mut self) {
        self.silent_ticks -= u32::from(self.silence() > self.allow(RESPONSIVE_WITHIN) + TICK);
    }

    pub fn is_responsive(&self) -> bool {
        self.session.is_some() && self.silence() <= self.allow(RESPONSIVE_WITHIN)
    }

    /// Whether it is later than it has been known to be.
    pub fn is_late(&self, now: Duration) -> bool {
        self.lateness() > self.grace(now)
    }

    /// Whether its silence exceeds a `limit` that is meant for an executor with no grace.
    pub fn has_timed_out(&self, limit: Duration, now: Duration) -> bool {
        self.silence() > self.allow(limit) + self.grace(now)
    }

    fn grace(&self, now: Duration) -> Duration {
        let (grace, earned_at) = self.grace;
        if now < earned_at + GRACE_LASTS { grace } else { Duration::ZERO }
    }

    /// What an executor's `limit` comes to for this node, which may also miss a heartbeat.
    fn allow(&self, limit: Duration) -> Duration {
        limit + self.slowness * 2
    }

    fn lateness(&self) -> Duration {
        self.silence().saturating_sub(self.normal_gap())
    }

    /// The longest gap between beats that is no cause for concern.
    pub fn normal_gap(&self) -> Duration {
        NORMAL_GAP + self.slowness
    }

    pub fn silence(&self) -> Duration {
        TICK * self.silent_ticks
    }
}
