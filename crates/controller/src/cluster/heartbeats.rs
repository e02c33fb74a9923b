//! Takes in an executor's heartbeats and vitals, and tells it when the heartbeats do not arrive.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::{Secret, Vitals};
use driftwood_protocol::heartbeat::{Heartbeat, HeartbeatPath, HeartbeatVerifier, LogProgress};

use super::{Cluster, Output};

/// After this many vitals with no heartbeat among them, the fault is not a lost packet or two.
const VITALS_ALONE_MAX: u32 = 2;
/// About ten seconds' worth.
const VITALS_ALONE_UNTIL_WARNING: u32 = 400;

/// One executor's.
pub struct Heartbeats {
    verifier: HeartbeatVerifier,
    /// How many vitals have come since the last heartbeat.
    vitals_alone: u32,
}

impl Heartbeats {
    pub fn new(key: [u8; 32]) -> Self {
        let verifier = HeartbeatVerifier::new(Secret(hex::encode(key)));
        Self { verifier, vitals_alone: VITALS_ALONE_MAX }
    }

    fn are_arriving(&self) -> bool {
        self.vitals_alone < VITALS_ALONE_MAX
    }
}

impl Cluster {
    pub(super) fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let boot = heartbeat.boot();
        let executor = self.executors.get_mut(&boot).filter(|it| it.eviction.is_none());
        let Some(executor) = executor else { return };
        let Some(progress) = executor.heartbeats.verifier.verify(heartbeat) else { return };
        self.set_vitals_alone(boot, 0);
        self.handle_log_progress(boot, progress);
    }

    pub(super) fn handle_vitals(&mut self, boot: Boot, vitals: Vitals) {
        self.note_use_of_store(boot, &vitals);
        let executor = self.executor(boot);
        let known = std::mem::replace(&mut executor.vitals, vitals).log_progress();
        let vitals_alone = executor.heartbeats.vitals_alone.saturating_add(1);
        if vitals_alone == VITALS_ALONE_UNTIL_WARNING {
            tracing::warn!(
                executor = executor.name,
                "no heartbeat arrives, so a lost TCP packet may get this executor evicted; allow \
                 UDP from executors to the controllers' control port"
            );
        }
        self.set_vitals_alone(boot, vitals_alone);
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

    fn set_vitals_alone(&mut self, boot: Boot, count: u32) {
        let heartbeats = &mut self.executor(boot).heartbeats;
        let were_arriving = heartbeats.are_arriving();
        heartbeats.vitals_alone = count;
        if heartbeats.are_arriving() != were_arriving {
            self.send_heartbeat_path(boot);
        }
    }

    pub(super) fn send_heartbeat_path(&mut self, boot: Boot) {
        let executor = &self.executors[&boot];
        let key = executor.heartbeats.verifier.key().clone();
        let path = HeartbeatPath { key, are_arriving: executor.heartbeats.are_arriving() };
        self.outputs.extend(executor.presence.session.map(|it| Output::HeartbeatPath(it, path)));
    }
}
