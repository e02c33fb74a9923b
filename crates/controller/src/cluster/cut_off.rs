//! Finds executors that lack the checkpoint store or an anchor, while others have it. They have not
//! failed, so their programs leave by planned moves.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Vitals;
use driftwood_protocol::timeouts::{LAG_MAX, TICK};

use super::{Cluster, consecutive_ticks};

/// Executors hear of a store's outage up to this long apart.
const STORE_OUTAGE_SKEW: Duration = Duration::from_secs(1);

impl Cluster {
    /// Call it before `vitals` replace the executor's last.
    pub(super) fn note_use_of_store(&mut self, boot: Boot, vitals: &Vitals) {
        let now = self.now;
        let executor = self.executor(boot);
        let has_written = vitals.checkpoint_bytes > executor.vitals.checkpoint_bytes;
        let lost_at = executor.store_lost_at.filter(|_| !has_written).unwrap_or(now);
        executor.store_lost_at = vitals.store_down.then_some(lost_at);
        if has_written {
            self.store_written_at = now;
        }
    }

    pub(super) fn find_the_cut_off(&mut self) {
        // A store that is merely overloaded lets a few writes through, and moves would only add to it.
        let without_store = self.executors.values().filter(|it| it.vitals.store_down).count();
        let most_reach_store = without_store * 2 <= self.executors.len();
        if without_store > 0 && most_reach_store {
            self.try_store();
        }
        for executor in self.executors.values_mut().filter(|it| it.eviction.is_none()) {
            let others_can_store = |lost_at| self.store_written_at > lost_at + STORE_OUTAGE_SKEW;
            let lags = most_reach_store && executor.store_lost_at.is_some_and(others_can_store);
            executor.store_lag_ticks = consecutive_ticks(executor.store_lag_ticks, lags);
            executor.is_cut_off = TICK * executor.store_lag_ticks > LAG_MAX;
            executor.is_cut_off |= executor.vitals.unreachable.iter().any(|(anchor, &for_ms)| {
                let reached = self.anchors.get(anchor).map_or(0, |anchor| anchor.reached_ticks);
                Duration::from_millis(for_ms).min(TICK * reached) > LAG_MAX
            });
        }
    }
}
