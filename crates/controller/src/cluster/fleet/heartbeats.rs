//! Whether an executor's heartbeats arrive.

use driftwood_protocol::control::Secret;
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatPath, HeartbeatVerifier, LogProgress};

use super::Executor;
use crate::cluster::consecutive_ticks;

/// Ten seconds' worth.
const MISSED_TICKS_UNTIL_WARNING: u32 = 200;

/// One executor's.
pub struct Heartbeats {
    verifier: HeartbeatVerifier,
    /// Whether one has come since the last tick.
    has_heartbeat: bool,
    /// How many ticks in a row have had none.
    missed_ticks: u32,
}

impl Heartbeats {
    pub fn new(key: [u8; 32]) -> Self {
        let verifier = HeartbeatVerifier::new(Secret(hex::encode(key)));
        Self { verifier, has_heartbeat: false, missed_ticks: 1 }
    }

    /// The executor signs with this key already, since we gave it one as a follower.
    pub fn go_on_from(&mut self, verifier: HeartbeatVerifier) {
        self.verifier = verifier;
    }

    /// Vitals are too rare to keep an executor alive, so more are asked for after one empty tick.
    fn are_arriving(&self) -> bool {
        self.missed_ticks == 0
    }

    /// What it says, if it is genuine.
    pub fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) -> Option<LogProgress> {
        self.verifier.verify(heartbeat).inspect(|_| self.has_heartbeat = true)
    }

    pub fn path(&self) -> HeartbeatPath {
        HeartbeatPath { key: self.verifier.key().clone(), are_arriving: self.are_arriving() }
    }
}

impl Executor {
    /// Returns the path of its heartbeats, if that has changed in this tick.
    ///
    /// This waits for a tick, when all datagrams have been read. A leader that is behind reads
    /// vitals in bursts, and must not answer its own overload by asking for ten times as many.
    pub fn review_heartbeats(&mut self) -> Option<HeartbeatPath> {
        let (were_arriving, it) = (self.heartbeats.are_arriving(), &mut self.heartbeats);
        it.missed_ticks =
            consecutive_ticks(it.missed_ticks, !std::mem::take(&mut it.has_heartbeat));
        if it.missed_ticks == MISSED_TICKS_UNTIL_WARNING && self.presence.is_responsive() {
            tracing::warn!(
                executor = self.name,
                "no heartbeat arrives, so a lost TCP packet may get this executor evicted; \
                 allow UDP from executors to the controllers' control port"
            );
        }
        (it.are_arriving() != were_arriving).then(|| it.path())
    }
}
