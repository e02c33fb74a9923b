//! Takes an executor's programs from it.
//!
//! ```text
//!   silent ──▶ suspect: standbys build replicas ──▶ speaks again: they drop them
//!                 │
//!   dropped ──▶ evicted ──▶ log sealed ──▶ spans closed, new ones opened ──▶ commit ──▶ Assign
//! ```
//!
//! Every arrow is taken the moment that it can be, and executors do not wait for one another.

use std::ops::Range;

use driftwood_protocol::{Boot, Position};

use super::moves::Purpose;
use super::program::Activity;
use super::{Cluster, Output};
use crate::view::{Cause, Ending};

impl Cluster {
    /// Spends the wait for a verdict, and for the seal, on the slow part of recovery.
    pub(super) fn suspect(&mut self, boot: Boot) {
        let executor = &self.executors[&boot];
        tracing::warn!(executor = executor.name, "suspected; preparing its programs elsewhere");
        for id in executor.owned.clone() {
            let program = &self.programs[&id];
            // Nobody is waiting for a sleeper, and most suspicions come to nothing.
            if program.activity == Activity::Running
                && program.is_movable()
                && let Some(heir) = self.heir(id, Some(boot)).filter(|&heir| heir != boot)
            {
                self.build_replica(id, heir, Purpose::Suspicion);
            }
        }
    }

    pub(super) fn acquit(&mut self, boot: Boot) {
        self.note(self.executors[&boot].name.clone(), "was silent for a moment");
        for id in self.executors[&boot].owned.clone() {
            let replica = self.programs[&id].replica.as_ref();
            if replica.is_some_and(|replica| replica.purpose == Purpose::Suspicion) {
                self.abandon_replica(id);
            }
        }
    }

    pub(super) fn evict(&mut self, boot: Boot, cause: Cause) {
        // The seal does the fencing, so it need not wait for the verdict to be saved.
        self.outputs.push_back(Output::Seal(boot));
        self.end_boot(boot);
        self.audit.handle_eviction(boot, self.now);
        let event = self.note_eviction(boot, cause);
        let executor = self.executor(boot);
        executor.eviction = Some((cause, event));
        let (owned, replicas) = (executor.owned.clone(), executor.replicas.clone());
        let standing_by = executor.standing_by.clone();

        if !owned.is_empty() {
            self.reviews.hold_off(self.now);
            self.detector.failed_over_at = Some(self.now);
        }
        for id in owned {
            self.preparing.remove(&id);
            let program = self.program(id);
            (program.activity, program.failover) = (Activity::Dormant, Some(event));
        }
        for id in replicas {
            self.abandon_replica(id);
        }
        for id in standing_by {
            self.set_standby(id, None);
            self.reviews.request(id);
        }
        self.rebalancer.disturb(self.now);
    }

    pub(super) fn handle_sealed(&mut self, boot: Boot, kept: Range<Position>) {
        let (cause, event) = self.executors[&boot].eviction.expect("only the evicted are sealed");
        self.note_sealed(event);
        for id in self.executors[&boot].owned.clone() {
            self.end_incarnation(id, kept.clone(), Ending::Lost(cause));
            self.rehouse(id, None);
        }
        self.executors.remove(&boot);
    }
}
