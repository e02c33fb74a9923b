//! Gets a copy onto some executor's disk of each long sleeper whose last holders have gone.
//!
//! ```text
//!   count the executors' `Leftovers` ─▶ walk the long sleepers ─▶ `Hold` for each that nobody has ─▶ `StandDown`
//! ```
//!
//! The files then stay as a former holder's do, and mend the store's copy if that goes bad. Nothing here is
//! saved or deletes anything, so a wrong count costs only a needless copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use driftwood_protocol::holding::Holding;
use driftwood_protocol::timeouts::LEFTOVERS_EVERY;
use driftwood_protocol::{Boot, Layer, ProgramId};

use super::audit::Audit;
use super::fleet::{Executor, Fitness, Fleet};
use super::names::Names;
use super::policies::wakes::expected_bytes;

/// Every executor reports twice meanwhile.
const COUNT_TAKES: Duration =
    LEFTOVERS_EVERY.saturating_mul(2).saturating_add(Duration::from_secs(5));
const PROGRAMS_PER_TICK: usize = 1_024;
/// An executor is given no more while so much is on its way there.
const COPIES_PER_HOST_MAX: usize = 16;
const BYTES_PER_HOST_MAX: u64 = 32 << 20;
/// A copy has this long, and a second more for each so many bytes.
const PATIENCE: Duration = Duration::from_mins(1);
const PATIENCE_BYTES_PER_S: u64 = 2 << 20;
/// A cache at its limit would otherwise drop copies and fetch them again without end.
const SETBACK_REMEMBERED_FOR: Duration = Duration::from_hours(1);

pub struct SleeperCopies {
    /// The programs of which some executor has said since the last walk that it has files.
    held: BTreeSet<ProgramId>,
    walk_at: Duration,
    cursor: Bound<ProgramId>,
    under_way: BTreeMap<ProgramId, Download>,
    /// Executors that have lacked room, and copies that have failed, each with the time until which that counts.
    full: BTreeMap<Boot, Duration>,
    failed: BTreeMap<(ProgramId, Boot), Duration>,
}

struct Download {
    host: Boot,
    layers: Vec<Layer>,
    bytes: u64,
    overdue_at: Duration,
}

impl SleeperCopies {
    pub fn new() -> Self {
        let (held, under_way, full, failed) = Default::default();
        Self { held, walk_at: Duration::ZERO, cursor: Bound::Unbounded, under_way, full, failed }
    }

    /// Some executor that is to stay has files of these.
    pub fn handle_held(&mut self, programs: &[ProgramId]) {
        self.held.extend(programs);
    }

    /// Returns whether `host` is still getting its copy.
    pub fn handle_holding(&mut self, host: Boot, id: ProgramId, holding: Holding) -> bool {
        let Some(download) = self.under_way.get(&id).filter(|it| it.host == host) else {
            return false;
        };
        let is_done = holding.on_disk >= download.layers.last().map(Layer::moment);
        if is_done {
            self.under_way.remove(&id);
            self.held.insert(id);
        }
        !is_done
    }

    /// The downloads to call off: those that are overdue, and those whose program or host has changed.
    pub fn poll_abandoned(&mut self, fleet: &Fleet, now: Duration) -> Vec<(Boot, ProgramId)> {
        let until = now + SETBACK_REMEMBERED_FOR;
        let is_full = |it: &&Executor| it.vitals.has_cache && !it.vitals.has_spare_room;
        self.full.extend(fleet.executors().values().filter(is_full).map(|it| (it.boot, until)));
        self.full.retain(|_, until| now < *until);
        let abandoned = self.under_way.extract_if(.., |&id, download| {
            let stored =
                fleet.long_sleeper(id).map(|it| &it.record.history.latest.checkpoint.layers);
            let is_overdue = now >= download.overdue_at;
            self.failed.extend(is_overdue.then_some(((id, download.host), until)));
            is_overdue
                || stored != Some(&download.layers)
                || fleet
                    .executor(download.host)
                    .is_none_or(|it| it.is_retiring() || it.vitals.store_down)
        });
        abandoned.map(|(id, download)| (download.host, id)).collect()
    }

    /// The downloads to begin: who is to hold which checkpoint. Only a leader hears reports, from `elected_at` on.
    pub fn poll_begun(
        &mut self,
        fleet: &Fleet,
        audit: &Audit,
        elected_at: Duration,
        now: Duration,
    ) -> Vec<(Boot, ProgramId, Vec<Layer>)> {
        let mut begun = Vec::new();
        if now < self.walk_at.max(elected_at + COUNT_TAKES) {
            return begun;
        }
        for _ in 0..PROGRAMS_PER_TICK {
            let Some(id) = fleet.first_from(self.cursor) else {
                self.begin_count(now);
                break;
            };
            if !self.held.contains(&id)
                && !self.under_way.contains_key(&id)
                && self.hosts(id, fleet).next().is_some()
                && let Some(program) = fleet.long_sleeper(id)
                && let checkpoint = &program.record.history.latest.checkpoint
                && !audit.is_damaged(id, checkpoint)
            {
                let Some(host) = self.least_busy(self.hosts(id, fleet)) else { break };
                let (layers, bytes) = (checkpoint.layers.clone(), expected_bytes(program));
                let overdue_at = now + PATIENCE + Duration::from_secs(bytes / PATIENCE_BYTES_PER_S);
                begun.push((host, id, layers.clone()));
                self.under_way.insert(id, Download { host, layers, bytes, overdue_at });
            }
            self.cursor = Bound::Excluded(id);
        }
        begun
    }

    pub fn problem(&self, fleet: &Fleet) -> Option<String> {
        Names::from_iter(fleet.each(self.under_way.keys()).map(|it| &it.spec.name))
            .programs_are("only in the checkpoint store, until an executor has downloaded a copy")
    }

    fn begin_count(&mut self, now: Duration) {
        (self.walk_at, self.cursor) = (now + COUNT_TAKES, Bound::Unbounded);
        self.held.clear();
        self.failed.retain(|_, until| now < *until);
    }

    fn hosts(&self, id: ProgramId, fleet: &Fleet) -> impl Iterator<Item = Boot> {
        let able = fleet.executors().values().filter(|it| {
            it.fitness() == Fitness::Good && it.vitals.has_spare_room && !it.vitals.store_down
        });
        able.map(|it| it.boot)
            .filter(move |it| !self.full.contains_key(it) && !self.failed.contains_key(&(id, *it)))
    }

    /// Nothing if all have as much as they may.
    fn least_busy(&self, hosts: impl Iterator<Item = Boot>) -> Option<Boot> {
        let mut loads = BTreeMap::from_iter(hosts.map(|host| (host, (0, 0_u64))));
        for Download { host, bytes, .. } in self.under_way.values() {
            loads.entry(*host).and_modify(|it| *it = (it.0 + 1, it.1.saturating_add(*bytes)));
        }
        loads.retain(|_, (count, bytes)| {
            *count < COPIES_PER_HOST_MAX && *bytes < BYTES_PER_HOST_MAX
        });
        loads.into_iter().min_by_key(|(_, load)| *load).map(|(host, _)| host)
    }
}
