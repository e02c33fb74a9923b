//! How long one node has been silent, and how much of that it may be forgiven.

use std::time::Duration;

use driftwood_protocol::control::QUICK_HEARTBEAT;

use super::{SessionId, TICK};

/// The longest that a quick heart seems silent while all is well: a beat, a tick, and a little more.
const PUNCTUAL: Duration = Duration::from_millis(100);
/// An executor that has been late is given this many times as long again...
const GRACE_PER_LATENESS: u32 = 3;
const GRACE_MAX: Duration = Duration::from_millis(1_500);
/// ...until it has gone this long without being as late.
const GRACE_LASTS: Duration = Duration::from_secs(20);
/// A node that has been silent for longer is no witness to anything.
/// It is less than any timeout, so that we doubt ourselves before we evict everybody.
const SPEAKING_WITHIN: Duration = Duration::from_millis(150);

/// Whether a node is there.
pub struct Presence {
    pub session: Option<SessionId>,
    pub heard_at: Duration,
    pub silent_ticks: u32,
    /// How much longer its beats are than a quick heart's.
    slowness: Duration,
    /// Whether the connection was already open when we last turned wary.
    pub is_doubtful: bool,
    /// Extra patience with a node on a struggling machine, and when it was last earned.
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

    pub fn hear(&mut self, now: Duration) {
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
    pub fn excuse_tick(&mut self) {
        self.silent_ticks -= u32::from(self.silence() > self.allow(SPEAKING_WITHIN) + TICK);
    }

    pub fn is_speaking(&self) -> bool {
        self.session.is_some() && self.silence() <= self.allow(SPEAKING_WITHIN)
    }

    /// Whether it is later than it has been known to be.
    pub fn is_late(&self, now: Duration) -> bool {
        self.lateness() > self.grace(now)
    }

    /// Whether its silence is beyond a `limit` that is meant for a quick heart with no grace.
    pub fn has_outstayed(&self, limit: Duration, now: Duration) -> bool {
        self.silence() > self.allow(limit) + self.grace(now)
    }

    fn grace(&self, now: Duration) -> Duration {
        let (grace, earned_at) = self.grace;
        if now < earned_at + GRACE_LASTS { grace } else { Duration::ZERO }
    }

    /// What a quick heart's `limit` comes to for this one, which may also miss a beat.
    fn allow(&self, limit: Duration) -> Duration {
        limit + self.slowness * 2
    }

    fn lateness(&self) -> Duration {
        self.silence().saturating_sub(self.punctual())
    }

    /// The longest gap between beats that is no cause for concern.
    pub fn punctual(&self) -> Duration {
        PUNCTUAL + self.slowness
    }

    pub fn silence(&self) -> Duration {
        TICK * self.silent_ticks
    }
}
