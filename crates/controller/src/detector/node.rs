//! The evidence against one node, and the verdict that follows from it.

use std::time::Duration;

use driftwood_protocol::timeouts::{
    ANCHOR_SILENCE_MAX, ANCHOR_SUSPECT_AFTER, CONTROL_SILENCE_MAX, EVICT_IN_DOUBT_AFTER, LAG_MAX,
    LOG_EVICT_AFTER, LOG_SLOW_AFTER, LOG_SUSPECT_AFTER, SUSPECT_AFTER, TICK,
};

use super::{Kind, Verdict};
use crate::view::Cause;

/// Silences and the stall are sums of ticks, and not differences of clock readings.
pub struct Node {
    kind: Kind,
    is_connected: bool,
    heard_at: Duration,
    silence: Duration,
    /// The same, leaving out heartbeats that came as datagrams.
    control_silence: Duration,
    /// Until then, its silence or a dropped connection may be the leader's fault.
    doubted_until: Duration,
    /// How long its log had waited for a commit, at its last heartbeat.
    log_wait: Duration,
    /// How long we have watched that log be slow while another was not. An executor that wakes from a
    /// pause reports a long wait at once, and has not had its chance to end it.
    stall: Duration,
}

impl Node {
    pub fn new(kind: Kind, now: Duration, doubted_until: Duration) -> Self {
        Self {
            kind,
            is_connected: false,
            heard_at: now,
            silence: Duration::ZERO,
            control_silence: Duration::ZERO,
            doubted_until,
            log_wait: Duration::ZERO,
            stall: Duration::ZERO,
        }
    }

    pub fn doubt_until(&mut self, until: Duration) {
        self.doubted_until = until;
    }

    pub fn is_in_doubt(&self, now: Duration) -> bool {
        now < self.doubted_until
    }

    /// A new connection shows that the way to the node is open, whatever happened before.
    pub fn handle_connected(&mut self, now: Duration) {
        (self.is_connected, self.doubted_until) = (true, now);
        self.handle_report(now);
    }

    pub fn handle_disconnected(&mut self) {
        self.is_connected = false;
    }

    pub fn handle_report(&mut self, now: Duration) {
        (self.heard_at, self.silence, self.control_silence) = (now, Duration::ZERO, Duration::ZERO);
    }

    pub fn handle_heartbeat(&mut self, log_wait: Duration, now: Duration) {
        if self.control_silence <= CONTROL_SILENCE_MAX {
            (self.heard_at, self.silence, self.log_wait) = (now, Duration::ZERO, log_wait);
            if !self.is_log_slow() {
                self.stall = Duration::ZERO;
            }
        }
    }

    pub fn count_silence(&mut self) {
        self.silence += TICK;
        self.control_silence += TICK;
    }

    pub fn count_stall(&mut self) {
        if self.is_log_slow() && self.is_responsive() {
            self.stall += TICK;
        }
    }

    pub fn verdict(&self, evict_after: Duration, now: Duration, doubts_journal: bool) -> Verdict {
        let silence = match self.kind {
            Kind::Anchor => Limits::without_suspicion(ANCHOR_SILENCE_MAX),
            _ if self.is_in_doubt(now) => Limits::without_suspicion(EVICT_IN_DOUBT_AFTER),
            _ => Limits { suspect: SUSPECT_AFTER, fail: evict_after },
        };
        let stall = match doubts_journal {
            true => Limits::without_suspicion(LAG_MAX),
            false => Limits { suspect: LOG_SUSPECT_AFTER, fail: LOG_EVICT_AFTER },
        };
        let stalled_for = self.log_wait.min(LOG_SLOW_AFTER + self.stall);
        // An operator who allows a long silence means it for every case.
        if self.silence > silence.fail.max(evict_after) {
            Verdict::Failed(Cause::Silent)
        } else if stalled_for > stall.fail.max(evict_after) {
            Verdict::Failed(Cause::Stalled)
        } else if self.silence > silence.suspect || stalled_for > stall.suspect {
            Verdict::Suspect
        } else {
            Verdict::Alive
        }
    }

    pub fn is_responsive(&self) -> bool {
        let limit = if self.rack().is_some() { SUSPECT_AFTER } else { ANCHOR_SUSPECT_AFTER };
        self.is_connected && self.silence <= limit
    }

    pub fn is_log_slow(&self) -> bool {
        self.log_wait > LOG_SLOW_AFTER
    }

    /// Only executors have one here.
    pub fn rack(&self) -> Option<&str> {
        match &self.kind {
            Kind::Executor { rack } => Some(rack),
            Kind::Anchor => None,
        }
    }

    pub fn heard_at(&self) -> Duration {
        self.heard_at
    }
}

/// How long one sign of progress may be missing.
struct Limits {
    suspect: Duration,
    fail: Duration,
}

impl Limits {
    /// An anchor has no standby. And a doubt concerns many executors at once, whose programs would
    /// overload the rest, most likely for nothing.
    fn without_suspicion(fail: Duration) -> Self {
        Self { suspect: Duration::MAX, fail }
    }
}
