//! Takes in an executor's heartbeats and vitals, and tells it when the heartbeats do not arrive.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{Secret, Vitals};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatPath, HeartbeatVerifier, LogProgress};

use super::fleet::Executor;
use super::{Cluster, Output, consecutive_ticks};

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

    /// Vitals are too rare to keep an executor alive, so more are asked for after one empty tick.
    fn are_arriving(&self) -> bool {
        self.missed_ticks == 0
    }

    fn handle_tick(&mut self) {
        let is_missed = !std::mem::take(&mut self.has_heartbeat);
        self.missed_ticks = consecutive_ticks(self.missed_ticks, is_missed);
    }
}

impl Cluster {
    pub(super) fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let boot = heartbeat.boot();
        let executor = self.fleet.executor_mut(boot).filter(|it| it.eviction.is_none());
        let Some(executor) = executor else { return };
        let Some(progress) = executor.heartbeats.verifier.verify(heartbeat) else { return };
        executor.heartbeats.has_heartbeat = true;
        self.handle_log_progress(boot, progress);
    }

    pub(super) fn handle_vitals(&mut self, boot: Boot, vitals: Vitals) {
        self.note_use_of_stores(boot, &vitals);
        self.note_room(vitals.memory.room_bytes());
        self.detector.handle_orders_stall(boot, Duration::from_millis(vitals.orders_stalled_ms));
        let executor = self.executor(boot);
        let known = std::mem::replace(&mut executor.vitals, vitals).log_progress();
        self.handle_log_progress(boot, known);
    }

    /// Heartbeats and vitals overtake each other, so the later of their two accounts is kept.
    fn handle_log_progress(&mut self, boot: Boot, progress: LogProgress) {
        let vitals = &mut self.executor(boot).vitals;
        let latest = progress.max(vitals.log_progress());
        vitals.set_log_progress(latest);
        self.detector.handle_heartbeat(boot, latest);
        self.handle_sign_of_life(boot);
    }

    /// This waits for a tick, when all datagrams have been read. A leader that is behind reads
    /// vitals in bursts, and must not answer its own overload by asking for ten times as many.
    pub(super) fn review_heartbeat_paths(&mut self) {
        let mut changed = Vec::new();
        for Executor { boot, name, heartbeats, presence, .. } in self.fleet.executors_mut() {
            let were_arriving = heartbeats.are_arriving();
            heartbeats.handle_tick();
            changed.extend((heartbeats.are_arriving() != were_arriving).then_some(*boot));
            if heartbeats.missed_ticks == MISSED_TICKS_UNTIL_WARNING && presence.is_responsive() {
                tracing::warn!(
                    executor = name,
                    "no heartbeat arrives, so a lost TCP packet may get this executor evicted; \
                     allow UDP from executors to the controllers' control port"
                );
            }
        }
        changed.into_iter().for_each(|boot| self.send_heartbeat_path(boot));
    }

    pub(super) fn send_heartbeat_path(&mut self, boot: Boot) {
        let executor = &self.fleet.executors()[&boot];
        let key = executor.heartbeats.verifier.key().clone();
        let path = HeartbeatPath { key, are_arriving: executor.heartbeats.are_arriving() };
        self.outputs.extend(executor.presence.session.map(|it| Output::HeartbeatPath(it, path)));
    }
}
