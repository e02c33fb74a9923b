//! Finds executors that lack the checkpoint store, the metadata store or an anchor, while others have
//! it, or whose own disk hangs. They have not failed, so their programs leave by planned moves.
//!
//! If most executors lack some anchor, the few that reach all could not hold every program. Then only
//! the programs that an anchor is waiting for move.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::control::Vitals;
use driftwood_protocol::timeouts::{LAG_MAX, TICK};

use super::Fleet;
use crate::cluster::consecutive_ticks;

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

impl Fleet {
    /// Replaces the executor's vitals, and returns the last.
    pub fn handle_vitals(&mut self, boot: Boot, vitals: Vitals, now: Duration) -> Option<Vitals> {
        let executor = self.executors.get_mut(&boot)?;
        if vitals.checkpoint_bytes > executor.vitals.checkpoint_bytes {
            (executor.store.lost_at, self.store_written_at) = (None, now);
        }
        executor.store.handle_report(vitals.store_down, now);
        executor.metadata.handle_report(vitals.metadata_down, now);
        Some(std::mem::replace(&mut executor.vitals, vitals))
    }

    /// The leader itself has written to the checkpoint store.
    pub fn handle_store_written(&mut self, now: Duration) {
        self.store_written_at = now;
    }

    /// Whether some executors say that the checkpoint store is down, but not most.
    pub fn few_lack_store(&self) -> bool {
        self.is_minority(|it| it.store_down)
    }

    fn is_minority(&self, is_down: fn(&Vitals) -> bool) -> bool {
        let count = self.executors.values().filter(|it| is_down(&it.vitals)).count();
        (1..=self.executors.len() / 2).contains(&count)
    }

    /// Call it on each tick, with the time of the last commit, and for how long each anchor has been
    /// reached by some executor.
    pub fn find_the_cut_off(&mut self, committed_at: Duration, reached: &BTreeMap<Boot, Duration>) {
        let stored_at = self.few_lack_store().then_some(self.store_written_at);
        let committed_at = self.is_minority(|it| it.metadata_down).then_some(committed_at);
        // Only the anchors that some executor complains of are looked at.
        let all_vitals = self.executors.values().map(|it| &it.vitals);
        let flapping = BTreeSet::from_iter(all_vitals.flat_map(|it| it.flapping.keys().copied()));
        let lacking = self.executors.values().filter(|it| {
            let mut lacked = it.vitals.unreachable.keys().chain(it.vitals.flapping.keys());
            // One that nobody reaches draws no program anywhere.
            lacked.any(|anchor| reached.get(anchor).is_some_and(|time| !time.is_zero()))
        });
        let most_lack_an_anchor = lacking.count() * 2 > self.executors.len();
        let responsive = self.executors.values().filter(|it| it.presence.is_responsive());
        let is_steady = |anchor: &Boot| {
            responsive.clone().flat_map(|it| &it.vitals.unsteady).any(|it| !it.contains(anchor))
        };
        let steady = BTreeSet::from_iter(flapping.into_iter().filter(is_steady));
        let has_sound_disk =
            self.executors.values().any(|it| it.is_eligible() && !it.vitals.disk_hangs);
        for executor in self.executors.values_mut().filter(|it| it.eviction.is_none()) {
            executor.store.handle_tick(stored_at);
            executor.metadata.handle_tick(committed_at);
            executor.is_cut_off = executor.store.is_cut() || executor.metadata.is_cut();
            executor.is_cut_off |= executor.vitals.disk_hangs && has_sound_disk;
            let unreachable = executor.vitals.unreachable.iter().filter(|(anchor, for_ms)| {
                let reached = reached.get(anchor).copied().unwrap_or_default();
                Duration::from_millis(**for_ms).min(reached) > LAG_MAX
            });
            let flapping = executor.vitals.flapping.iter().filter(|(it, _)| steady.contains(it));
            executor.lacked_anchors = unreachable.chain(flapping).map(|(&it, _)| it).collect();
            executor.is_cut_off |= !executor.lacked_anchors.is_empty() && !most_lack_an_anchor;
        }
    }
}
