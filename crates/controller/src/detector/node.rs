//! The evidence against one node, and the verdict that follows from it.

use std::time::Duration;

use driftwood_protocol::heartbeat::LogProgress;
use driftwood_protocol::timeouts::{
    ANCHOR_SILENCE_MAX, ANCHOR_SUSPECT_AFTER, CONTROL_SILENCE_MAX, EVICT_IN_DOUBT_AFTER,
    EVICT_STARVED_AFTER, LAG_MAX, LOG_EVICT_AFTER, LOG_SLOW_AFTER, LOG_SUSPECT_AFTER,
    STALLED_AFTER, SUSPECT_AFTER, TICK,
};

use super::pauses::Pauses;
use super::{Kind, Verdict};
use crate::view::Cause;

/// An executor's vitals are overdue after this long. It leaves time to see whether others' are too.
const MUTE_AFTER: Duration = Duration::from_nanos_u128(CONTROL_SILENCE_MAX.as_nanos() / 3);

/// A message that shows a node to be alive.
#[derive(Clone, Copy)]
pub struct Sign {
    pub read_at: Duration,
    /// How long after the last tick it arrived.
    pub into_tick: Duration,
}

/// Silences and the stall are sums of ticks, and not differences of clock readings.
pub struct Node {
    kind: Kind,
    is_connected: bool,
    /// Whether its process seems to be gone. Only a new connection shows that it is not.
    is_dropped: bool,
    /// Whether it is yet to connect to this leader, which heard from most nodes before it led.
    is_expected: bool,
    heard_at: Duration,
    /// The earliest that its last message can have been sent, unless it has sent this controller none.
    pub alive_at: Option<Duration>,
    silence: Duration,
    /// How far into the present tick that has been counted.
    counted_to: Duration,
    /// Its silence in whole ticks, leaving out heartbeats that came as datagrams.
    control_silence: Duration,
    /// The whole ticks since its last heartbeat, whether or not that counted.
    heartbeat_silence: Duration,
    /// Until then, its silence or a dropped connection may be the leader's fault.
    doubted_until: Duration,
    /// How long its log had waited for a commit at its last heartbeat, and for contact with the journal.
    commit_wait: Duration,
    contact_wait: Duration,
    /// How long we have watched that log lack a commit, weighted by the share of others that did not.
    stall: Duration,
    /// How long it has been awake while most executors had contact. No more of its wait counts: one
    /// that wakes from a pause reports a long wait at once, and has not had its chance to end it.
    watched: Duration,
    orders_stall: Duration,
    pub pauses: Pauses,
}

impl Node {
    pub fn new(kind: Kind, now: Duration, doubted_until: Duration) -> Self {
        Self {
            kind,
            is_connected: false,
            is_dropped: false,
            is_expected: false,
            heard_at: now,
            alive_at: None,
            silence: Duration::ZERO,
            // A leader's first tick comes at once.
            counted_to: TICK,
            control_silence: Duration::ZERO,
            heartbeat_silence: Duration::MAX,
            doubted_until,
            commit_wait: Duration::ZERO,
            contact_wait: Duration::ZERO,
            stall: Duration::ZERO,
            // A new leader takes most of a wait on trust, or an election would double it.
            watched: LOG_EVICT_AFTER.saturating_sub(LOG_SLOW_AFTER),
            orders_stall: Duration::ZERO,
            pauses: Pauses::default(),
        }
    }

    pub fn expect(&mut self) {
        self.is_expected = true;
    }

    /// Its heartbeats reached us until so long ago, so the way from it is open.
    pub fn inherit(&mut self, silence: Duration, counted: Duration, now: Duration) {
        (self.heard_at, self.silence, self.doubted_until) =
            (now.saturating_sub(silence), counted, now);
        self.alive_at = Some(self.heard_at);
        self.expect();
    }

    pub fn doubt_until(&mut self, until: Duration) {
        self.doubted_until = until;
    }

    pub fn is_in_doubt(&self, now: Duration) -> bool {
        now < self.doubted_until
    }

    /// A new connection shows that the way to the node is open, whatever happened before.
    pub fn handle_connected(&mut self, sign: Sign) {
        (self.is_connected, self.is_dropped, self.doubted_until) = (true, false, sign.read_at);
        self.handle_report(sign);
    }

    pub fn handle_disconnected(&mut self) {
        (self.is_connected, self.is_expected) = (false, false);
    }

    pub fn handle_dropped(&mut self) {
        self.is_dropped = true;
    }

    pub fn handle_report(&mut self, sign: Sign) {
        self.end_silence(sign);
        self.control_silence = Duration::ZERO;
    }

    /// A datagram may be read after a report that arrived later.
    fn end_silence(&mut self, Sign { read_at, into_tick }: Sign) {
        (self.heard_at, self.silence) = (read_at, Duration::ZERO);
        self.counted_to = self.counted_to.max(into_tick);
    }

    pub fn handle_heartbeat(&mut self, log: LogProgress, sign: Sign) {
        self.heartbeat_silence = Duration::ZERO;
        if self.control_silence <= CONTROL_SILENCE_MAX {
            self.end_silence(sign);
            self.commit_wait = Duration::from_millis(log.stalled_ms);
            self.contact_wait = Duration::from_millis(log.unreached_ms);
            self.pauses.handle_report(log.paused_ms);
            if !self.lacks_commit() {
                self.stall = Duration::ZERO;
            }
        }
    }

    pub fn handle_orders_stall(&mut self, stall: Duration) {
        self.orders_stall = stall;
    }

    pub fn handle_tick(&mut self, silence_counts: bool) {
        if silence_counts {
            self.count_silence(TICK);
            self.control_silence += TICK;
        }
        self.heartbeat_silence = self.heartbeat_silence.saturating_add(TICK);
        self.counted_to = Duration::ZERO;
    }

    pub fn count_silence(&mut self, into_tick: Duration) {
        self.silence += into_tick.saturating_sub(self.counted_to);
        self.counted_to = self.counted_to.max(into_tick);
    }

    /// How long after the last tick its silence will have lasted for `limit`.
    pub fn silence_reaches(&self, limit: Duration) -> Duration {
        (self.counted_to + limit).saturating_sub(self.silence)
    }

    pub fn count_stall(&mut self, blame: Duration) {
        if self.lacks_commit() && self.is_responsive() {
            self.stall += blame;
        }
    }

    pub fn watch_contact(&mut self) {
        if self.is_responsive() {
            self.watched += TICK;
        } else if self.is_connected {
            self.watch_contact_afresh();
        }
    }

    pub fn watch_contact_afresh(&mut self) {
        self.watched = Duration::ZERO;
    }

    pub fn verdict(&self, evict_after: Duration, are_most_starved: bool, now: Duration) -> Verdict {
        let is_starved = are_most_starved && self.pauses.are_frequent();
        let evict_after =
            if is_starved { evict_after.max(EVICT_STARVED_AFTER) } else { evict_after };
        let silence = match self.kind {
            Kind::Anchor => Limits::without_suspicion(ANCHOR_SILENCE_MAX),
            _ if self.is_in_doubt(now) || is_starved => {
                Limits::without_suspicion(EVICT_IN_DOUBT_AFTER)
            }
            _ => Limits { suspect: SUSPECT_AFTER, fail: evict_after },
        };
        let cut_off_for = self.contact_wait.min(self.watched);
        let stalled_for = self.commit_wait.min(LOG_SLOW_AFTER + self.stall);
        // An operator who allows a long silence means it for every case.
        if self.is_dropped {
            Verdict::Failed(Cause::Dropped)
        } else if self.silence >= silence.fail.max(evict_after) {
            Verdict::Failed(Cause::Silent)
        } else if cut_off_for > LOG_EVICT_AFTER.max(evict_after) {
            Verdict::Failed(Cause::CutOff)
        } else if stalled_for > LAG_MAX.max(evict_after) {
            Verdict::Failed(Cause::Stalled)
        } else if self.orders_stall >= STALLED_AFTER.max(evict_after) {
            Verdict::Failed(Cause::Stuck)
        } else if self.silence >= silence.suspect || cut_off_for > LOG_SUSPECT_AFTER {
            Verdict::Suspect
        } else {
            Verdict::Alive
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.is_connected && self.is_heard()
    }

    pub fn is_heard(&self) -> bool {
        let limit = if self.rack().is_some() { SUSPECT_AFTER } else { ANCHOR_SUSPECT_AFTER };
        (self.is_connected || self.is_expected) && self.silence < limit
    }

    /// Whether its heartbeats arrive, while nothing does on its connection.
    pub fn is_mute(&self) -> bool {
        self.control_silence > MUTE_AFTER && self.heartbeat_silence <= SUSPECT_AFTER
    }

    pub fn lacks_commit(&self) -> bool {
        self.commit_wait > LOG_SLOW_AFTER
    }

    pub fn lacks_contact(&self) -> bool {
        self.contact_wait > LOG_SLOW_AFTER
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

/// How long a node may be silent.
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
