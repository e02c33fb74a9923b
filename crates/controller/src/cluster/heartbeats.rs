//! Takes in an executor's heartbeats and vitals, and tells it when the heartbeats do not arrive.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{Secret, Vitals};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatPath, HeartbeatVerifier, LogProgress};

use super::executors::Executor;
use super::{Cluster, Output};

/// After this many ticks with vitals but no heartbeat, the fault is not a lost packet or two.
const MISSED_TICKS_MAX: u32 = 2;
/// Ten seconds' worth.
const MISSED_TICKS_UNTIL_WARNING: u32 = 200;

/// One executor's.
pub struct Heartbeats {
    verifier: HeartbeatVerifier,
    /// Whether vitals have come since the last tick, and a heartbeat.
    has_vitals: bool,
    has_heartbeat: bool,
    /// How many ticks since the last heartbeat have had vitals.
    missed_ticks: u32,
}

impl Heartbeats {
    pub fn new(key: [u8; 32]) -> Self {
        let verifier = HeartbeatVerifier::new(Secret(hex::encode(key)));
        Self { verifier, has_vitals: false, has_heartbeat: false, missed_ticks: MISSED_TICKS_MAX }
    }

    fn are_arriving(&self) -> bool {
        self.missed_ticks < MISSED_TICKS_MAX
    }

    fn handle_tick(&mut self) {
        let has_vitals = std::mem::take(&mut self.has_vitals);
        self.missed_ticks = match std::mem::take(&mut self.has_heartbeat) {
            true => 0,
            false => self.missed_ticks.saturating_add(has_vitals.into()),
        };
    }
}

impl Cluster {
    pub(super) fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let boot = heartbeat.boot();
        let executor = self.executors.get_mut(&boot).filter(|it| it.eviction.is_none());
        let Some(executor) = executor else { return };
        let Some(progress) = executor.heartbeats.verifier.verify(heartbeat) else { return };
        executor.heartbeats.has_heartbeat = true;
        self.handle_log_progress(boot, progress);
    }

    pub(super) fn handle_vitals(&mut self, boot: Boot, vitals: Vitals) {
        self.note_use_of_store(boot, &vitals);
        self.note_room(vitals.memory.room_bytes());
        let executor = self.executor(boot);
        let known = std::mem::replace(&mut executor.vitals, vitals).log_progress();
        executor.heartbeats.has_vitals = true;
        self.handle_log_progress(boot, known);
    }

    /// Heartbeats and vitals overtake each other, so the later of their two accounts is kept.
    fn handle_log_progress(&mut self, boot: Boot, progress: LogProgress) {
        let vitals = &mut self.executor(boot).vitals;
        let LogProgress { durable, stalled_ms } = progress.max(vitals.log_progress());
        (vitals.durable, vitals.stalled_ms) = (durable, stalled_ms);
        self.detector.handle_heartbeat(boot, Duration::from_millis(stalled_ms));
        self.handle_sign_of_life(boot);
    }

    /// This waits for a tick, when all datagrams have been read. A leader that is behind reads
    /// vitals in bursts, and must not answer its own overload by asking for four times as many.
    pub(super) fn review_heartbeat_paths(&mut self) {
        let mut changed = Vec::new();
        for (&boot, Executor { name, heartbeats, .. }) in &mut self.executors {
            let (were_arriving, missed_ticks) =
                (heartbeats.are_arriving(), heartbeats.missed_ticks);
            heartbeats.handle_tick();
            changed.extend((heartbeats.are_arriving() != were_arriving).then_some(boot));
            if missed_ticks == MISSED_TICKS_UNTIL_WARNING && heartbeats.missed_ticks > missed_ticks
            {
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
        let executor = &self.executors[&boot];
        let key = executor.heartbeats.verifier.key().clone();
        let path = HeartbeatPath { key, are_arriving: executor.heartbeats.are_arriving() };
        self.outputs.extend(executor.presence.session.map(|it| Output::HeartbeatPath(it, path)));
    }
}
