//! Finds executors that lack the checkpoint store, the metadata store or an anchor, while others have
//! it, or whose own disk hangs. They have not failed, so their programs leave by planned moves.
//!
//! If most executors lack an anchor, the fault is more likely that anchor's, and the few that reach it
//! could not hold every program. Then only the programs that it is waiting for move.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::Vitals;
use driftwood_protocol::timeouts::{INQUIRIES_SPAN, LAG_MAX, TICK};
use driftwood_protocol::{Boot, ProgramId};

use super::evacuation::MOVES_PER_DESTINATION_MAX;
use super::fleet::Executor;
use super::moves::Purpose;
use super::strain::SHED_PERCENT;
use super::{Cluster, consecutive_ticks};
use crate::view::Ending;

/// Executors hear of a store's outage up to this long apart.
const OUTAGE_SKEW: Duration = Duration::from_secs(1);

/// When an anchor first and last asked about a program whose owner does not reach it.
pub type Inquiries = Range<Duration>;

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
            let count = self.fleet.executors().values().filter(|it| is_down(&it.vitals)).count();
            (1..=self.fleet.executors().len() / 2).contains(&count)
        };
        let [few_lack_store, few_lack_metadata] =
            [is_minority(|it| it.store_down), is_minority(|it| it.metadata_down)];
        // In a quiet cluster, no checkpoint would show that the store is up.
        if few_lack_store {
            self.try_store();
        }
        let badly_connected = self.badly_connected_anchors();
        let responsive = self.fleet.executors().values().filter(|it| it.presence.is_responsive());
        let steady = BTreeSet::from_iter(responsive.flat_map(|it| &it.vitals.steady).copied());
        for executor in self.fleet.executors_mut().filter(|it| it.eviction.is_none()) {
            executor.store.handle_tick(few_lack_store.then_some(self.store_written_at));
            executor.metadata.handle_tick(few_lack_metadata.then_some(self.unsaved.committed_at));
            executor.is_cut_off = executor.store.is_cut() || executor.metadata.is_cut();
            executor.is_cut_off |= executor.vitals.disk_hangs;
            let unreachable = executor.vitals.unreachable.iter().filter(|(anchor, for_ms)| {
                let reached = self.anchors.get(anchor).map_or(0, |anchor| anchor.reached_ticks);
                Duration::from_millis(**for_ms).min(TICK * reached) > LAG_MAX
            });
            let flapping = executor.vitals.flapping.iter().filter(|(it, _)| steady.contains(it));
            executor.lacked_anchors = unreachable.chain(flapping).map(|(&it, _)| it).collect();
            executor.is_cut_off |= !executor.lacked_anchors.is_subset(&badly_connected);
        }
    }

    /// The anchors that most executors lack. Each says which programs it waits for, if need be through
    /// the executors that reach it.
    fn badly_connected_anchors(&self) -> BTreeSet<Boot> {
        let anchors = self.anchors.keys().copied().filter(|anchor| {
            let lacks = |it: &&Executor| it.lacks(*anchor);
            self.fleet.executors().values().filter(lacks).count() * 2 > self.fleet.executors().len()
        });
        anchors.collect()
    }

    pub(super) fn note_inquiry(&mut self, anchor: Boot, programs: &[ProgramId]) {
        for &id in programs {
            let owner = self.fleet.program(id).and_then(|program| program.record.owner());
            if owner.is_some_and(|it| self.fleet.executors()[&it].lacks(anchor)) {
                self.stranded.entry((id, anchor)).or_insert(self.now..self.now).end = self.now;
            }
        }
    }

    pub(super) fn move_stranded_programs(&mut self) {
        self.stranded.retain(|_, asked| self.now <= asked.end + INQUIRIES_SPAN);
        let due =
            self.stranded.iter().filter(|(_, asked)| asked.end >= asked.start + INQUIRIES_SPAN);
        for (id, anchor) in Vec::from_iter(due.map(|(key, _)| *key)) {
            if let Some(to) = self.destination_with(anchor, id) {
                self.build_replica(id, to, Purpose::Move(Ending::Evacuated));
            }
        }
    }

    /// It must lack no anchor that the owner has, or the program might have to move straight back.
    fn destination_with(&self, anchor: Boot, id: ProgramId) -> Option<Boot> {
        let program = self.fleet.program(id)?;
        let owner = &self.fleet.executors()[&program.record.owner()?];
        if !owner.lacked_anchors.contains(&anchor) || !owner.is_healthy() || !self.may_move_now(id)
        {
            return None;
        }
        let avoid = program.placement_failure.as_ref().map(|failure| failure.executor);
        self.best_executor(&program.spec.module, avoid, |boot, it| {
            it.replicas().len() < MOVES_PER_DESTINATION_MAX
                && it.is_eligible()
                && it.can_restore()
                && it.reaches(anchor)
                && it.lacked_anchors.is_subset(&owner.lacked_anchors)
                && it.memory_percent_with(0) < SHED_PERCENT
                && !program.is_refused_by(boot)
        })
    }
}
