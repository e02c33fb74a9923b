//! Takes an executor's programs from it.
//!
//! ```text
//!   silent ──▶ suspect: standbys build replicas ──▶ responds again: they drop them
//!                 │
//!   dropped ──▶ evicted ──▶ log sealed ──▶ spans closed, new ones opened ──▶ commit ──▶ Assign
//! ```
//!
//! Every arrow is taken the moment that it can be, and executors do not wait for one another.

use std::ops::Range;

use driftwood_protocol::{Boot, Position};

use super::fleet::Activity;
use super::moves::Purpose;
use super::{Cluster, Output};
use crate::view::{Cause, Ending};

impl Cluster {
    /// Has the slow part of recovery begin now, so that it overlaps the timeout and the seal.
    pub(super) fn suspect(&mut self, boot: Boot) {
        let executor = &self.fleet.executors()[&boot];
        tracing::warn!(executor = executor.name, "suspected; preparing its programs elsewhere");
        for id in executor.owned().clone() {
            let program = &self.fleet.programs()[&id];
            // Nobody is waiting for a sleeper, and most suspicions come to nothing.
            if program.activity == Activity::Running
                && program.is_movable()
                && let Some(target) =
                    self.failover_target(id, Some(boot)).filter(|&target| target != boot)
            {
                self.build_replica(id, target, Purpose::Suspicion);
            }
        }
    }

    pub(super) fn clear_suspicion(&mut self, boot: Boot) {
        self.record_event(
            self.fleet.executors()[&boot].name.clone(),
            "was silent or stalled for a moment",
        );
        for id in self.fleet.executors()[&boot].owned().clone() {
            let replica = self.fleet.programs()[&id].replica.as_ref();
            if replica.is_some_and(|replica| replica.purpose == Purpose::Suspicion) {
                self.abandon_replica(id);
            }
        }
    }

    pub(super) fn evict(&mut self, boot: Boot, cause: Cause) {
        // The seal does the fencing, so it need not wait for the eviction to be saved.
        self.outputs.push_back(Output::Seal(boot));
        let event = self.record_eviction(boot, cause);
        self.end_boot(boot);
        self.audit.handle_eviction(boot, self.now);
        let executor = self.executor(boot);
        executor.eviction = Some((cause, event));
        let (owned, replicas) = (executor.owned().clone(), executor.replicas().clone());
        let standing_by = executor.standing_by().clone();

        if !owned.is_empty() {
            self.reviews.hold_off(self.now);
        }
        for id in owned {
            let program = &mut *self.program(id);
            program.pause_replica();
            (program.activity, program.failover) = (Activity::NotLive, Some(event));
        }
        for id in replicas {
            self.abandon_replica(id);
        }
        self.forget_candidate(boot);
        for id in standing_by {
            self.set_standby(id, None);
            self.reviews.request(id);
        }
        self.rebalancer.restart_wait(self.now);
    }

    pub(super) fn handle_sealed(&mut self, boot: Boot, kept: Range<Position>) {
        let (cause, event) =
            self.fleet.executors()[&boot].eviction.expect("only the evicted are sealed");
        self.record_sealed(event);
        for id in self.fleet.executors()[&boot].owned().clone() {
            self.end_incarnation(id, kept.clone(), Ending::Lost(cause));
            self.reassign(id, None);
        }
        self.fleet.remove_executor(boot);
    }
}
