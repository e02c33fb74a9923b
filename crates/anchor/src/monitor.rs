//! An anchor's state, for metrics and health checks. It is computed only on request.

use std::sync::Arc;

use crate::hub::Hub;
use crate::switchboard::Phase;

/// Watches one anchor.
#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<Hub>);

/// An anchor's state at one moment.
#[derive(Clone, Copy, Debug)]
pub struct AnchorStatus {
    /// Whether it turns new users away.
    pub is_draining: bool,
    /// Users' connections, raw connections and effects.
    pub connections: usize,
    /// Those of them whose peer may still be owed output.
    pub undelivered: usize,
    /// Programs that have any here, while no executor answers for them.
    pub awaited_programs: usize,
    /// How long users have waited for one of those, at most.
    pub longest_wait: std::time::Duration,
    /// Programs that it has a record of.
    pub known_programs: usize,
}

impl Monitor {
    /// Why it should be sent no more users, if it should not.
    pub fn problem(&self) -> Option<&'static str> {
        self.0.problem()
    }

    /// Has the anchor time stalls and delays from now on.
    pub fn begin_timing(&self) {
        self.0.switchboard().begin_timing();
    }

    /// Looks at the anchor now.
    pub fn read(&self) -> AnchorStatus {
        let switchboard = self.0.switchboard();
        AnchorStatus {
            is_draining: switchboard.phase() != Phase::Serving,
            connections: switchboard.connections(),
            undelivered: switchboard.undelivered(),
            awaited_programs: switchboard.awaited_programs(),
            longest_wait: switchboard.longest_wait(),
            known_programs: switchboard.known_programs(),
        }
    }
}
