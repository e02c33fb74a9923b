//! Finds executors that lack the checkpoint store, the metadata store or an anchor, while others have
//! it, or whose own disk hangs. They have not failed, so their programs leave by planned moves.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Vitals;
use driftwood_protocol::timeouts::{LAG_MAX, TICK};

use super::{Cluster, consecutive_ticks};

/// Executors hear of a store's outage up to this long apart.
const OUTAGE_SKEW: Duration = Duration::from_secs(1);

/// Whether one executor can reach one store.
#[derive(Default)]
pub struct Reachability {
    /// Since when it has been unable to reach the store.
    lost_at: Option<Duration>,
    /// For how many ticks since then the store has been known to work for others.
    lag_ticks: u32,
}

impl Reachability {
    fn handle_report(&mut self, is_down: bool, now: Duration) {
        self.lost_at = is_down.then(|| self.lost_at.unwrap_or(now));
    }

    /// `worked_at` is the last write by anybody, unless most executors lack the store. One that is
    /// merely overloaded lets a few writes through, and moves would only add to its load.
    fn handle_tick(&mut self, worked_at: Option<Duration>) {
        let lags = self.lost_at.is_some_and(|lost_at| worked_at > Some(lost_at + OUTAGE_SKEW));
        self.lag_ticks = consecutive_ticks(self.lag_ticks, lags);
    }

    fn is_cut(&self) -> bool {
        TICK * self.lag_ticks > LAG_MAX
    }
}

impl Cluster {
    /// Call it before `vitals` replace the executor's last.
    pub(super) fn note_use_of_stores(&mut self, boot: Boot, vitals: &Vitals) {
        let now = self.now;
        let executor = self.executor(boot);
        let has_written = vitals.checkpoint_bytes > executor.vitals.checkpoint_bytes;
        if has_written {
            executor.store.lost_at = None;
        }
        executor.store.handle_report(vitals.store_down, now);
        executor.metadata.handle_report(vitals.metadata_down, now);
        if has_written {
            self.store_written_at = now;
        }
    }

    pub(super) fn find_the_cut_off(&mut self) {
        let is_minority = |is_down: fn(&Vitals) -> bool| {
            let count = self.executors.values().filter(|it| is_down(&it.vitals)).count();
            (1..=self.executors.len() / 2).contains(&count)
        };
        let [few_lack_store, few_lack_metadata] =
            [is_minority(|it| it.store_down), is_minority(|it| it.metadata_down)];
        // In a quiet cluster, no checkpoint would show that the store is up.
        if few_lack_store {
            self.try_store();
        }
        for executor in self.executors.values_mut().filter(|it| it.eviction.is_none()) {
            executor.store.handle_tick(few_lack_store.then_some(self.store_written_at));
            executor.metadata.handle_tick(few_lack_metadata.then_some(self.unsaved.committed_at));
            executor.is_cut_off = executor.store.is_cut() || executor.metadata.is_cut();
            executor.is_cut_off |= executor.vitals.disk_hangs;
            executor.is_cut_off |= executor.vitals.unreachable.iter().any(|(anchor, &for_ms)| {
                let reached = self.anchors.get(anchor).map_or(0, |anchor| anchor.reached_ticks);
                Duration::from_millis(for_ms).min(TICK * reached) > LAG_MAX
            });
        }
    }
}
