//! Knows which sleepers are only in the store, and gets a copy of each long one onto some executor's disk.
//!
//! ```text
//!   executors' `Leftovers` ─▶ walk the long sleepers ─▶ `Hold` for each that nobody has ─▶ `StandDown`
//! ```
//!
//! A copy counts only if it ends in the saved checkpoint, on an executor that is to stay. The new files stay as a
//! former holder's do, and mend the store's copy if that goes bad. Nothing here is saved or deletes anything, so a
//! wrong count costs only a needless copy. Whenever a copy that was counted may be gone, as after an election, that is
//! a problem until a whole walk has looked at every long sleeper again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use driftwood_protocol::holding::{Holding, Moment, Supply};
use driftwood_protocol::timeouts::LEFTOVERS_EVERY;
use driftwood_protocol::{Boot, Layer, ProgramId};

use super::audit::Audit;
use super::fleet::{Executor, Fitness, Fleet, Program};
use super::names::Names;

/// An executor names its files twice meanwhile.
const CLAIM_LASTS: Duration =
    LEFTOVERS_EVERY.saturating_mul(2).saturating_add(Duration::from_secs(5));
const BETWEEN_WALKS: Duration = Duration::from_secs(2);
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
    claims: BTreeMap<ProgramId, Claims>,
    /// The long sleepers that nobody has, and that nobody has room for.
    unheld: BTreeSet<ProgramId>,
    /// The programs that their owners have no room for.
    out_of_room: BTreeMap<ProgramId, Boot>,
    /// The executors whose copies have been counted.
    relied_on: BTreeSet<Boot>,
    /// How many walks must end before each long sleeper is known to be held, or to be a problem.
    walks_owed: u8,
    walk_at: Duration,
    cursor: Bound<ProgramId>,
    under_way: BTreeMap<ProgramId, Download>,
    /// Executors that have lacked room, and copies that have failed, each with the time until which that counts.
    full: BTreeMap<Boot, Duration>,
    failed: BTreeMap<(ProgramId, Boot), Duration>,
}

/// What executors have said of their files of one long sleeper.
#[derive(Default)]
struct Claims {
    /// The capture that it sleeps on, once that has been looked up, which means decoding the program.
    top: Option<Moment>,
    /// Who has a whole chain, where that ends, and until when that counts.
    chains: Vec<(Boot, Moment, Duration)>,
}

struct Download {
    host: Boot,
    top: Option<Moment>,
    bytes: u64,
    overdue_at: Duration,
}

fn top_of(program: &Program) -> Option<Moment> {
    program.record.history.latest.checkpoint.layers.last().map(Layer::moment)
}

fn is_staying(host: Boot, fleet: &Fleet) -> bool {
    fleet.executor(host).is_some_and(|it| it.eviction.is_none() && !it.is_retiring())
}

impl SleeperCopies {
    pub fn new() -> Self {
        Self {
            claims: BTreeMap::new(),
            unheld: BTreeSet::new(),
            out_of_room: BTreeMap::new(),
            relied_on: BTreeSet::new(),
            walks_owed: 1,
            walk_at: Duration::ZERO,
            cursor: Bound::Unbounded,
            under_way: BTreeMap::new(),
            full: BTreeMap::new(),
            failed: BTreeMap::new(),
        }
    }

    /// A walk that is under way may have passed the sleeper that has lost its copy.
    fn recount(&mut self) {
        self.walks_owed = if self.cursor == Bound::Unbounded { 1 } else { 2 };
        self.walk_at = Duration::ZERO;
    }

    /// The program has just become a long sleeper. Its holders count until they have had time to name their files.
    pub fn handle_put_away(
        &mut self,
        program: &Program,
        owner: Boot,
        fleet: &Fleet,
        now: Duration,
    ) {
        let (id, top) = (program.id(), top_of(program));
        let standbys =
            program.record.standbys.iter().copied().filter(|it| program.has_copy_on(*it));
        let owner = Some(owner).filter(|it| self.out_of_room.remove(&id) != Some(*it));
        let has_cache = |it: &Boot| fleet.executor(*it).is_some_and(|it| it.vitals.has_cache);
        let holders = standbys.chain(owner).filter(has_cache);
        let chains = holders.filter_map(|host| Some((host, top?, now + CLAIM_LASTS))).collect();
        self.claims.insert(id, Claims { top, chains });
        if !self.is_held(id, fleet, now) {
            self.recount();
        }
    }

    pub fn handle_wake(&mut self, id: ProgramId) {
        self.claims.remove(&id);
        self.unheld.remove(&id);
    }

    /// All the whole chains that `host` has of a long sleeper end in these captures.
    pub fn handle_files(
        &mut self,
        host: Boot,
        id: ProgramId,
        ends: &[Moment],
        fleet: &Fleet,
        now: Duration,
    ) {
        let Claims { top, chains } = self.claims.entry(id).or_default();
        let was_counted = chains.iter().any(|it| it.0 == host && Some(it.1) == *top);
        chains.retain(|it| it.0 != host);
        chains.reserve_exact(ends.len());
        chains.extend(ends.iter().map(|end| (host, *end, now + CLAIM_LASTS)));
        if was_counted && !self.is_held(id, fleet, now) {
            self.recount();
        }
    }

    pub fn handle_owners_supply(&mut self, owner: Boot, id: ProgramId, supply: Supply) {
        match supply {
            Supply::NoRoom => self.out_of_room.insert(id, owner),
            _ => self.out_of_room.remove(&id),
        };
    }

    /// The programs whose owners have a cache, and no room in it for them.
    pub fn out_of_room<'a>(&self, fleet: &'a Fleet) -> impl Iterator<Item = &'a Program> {
        self.out_of_room.iter().filter_map(|(id, owner)| {
            fleet.programs().get(id).filter(|it| it.record.owner() == Some(*owner))
        })
    }

    /// Returns whether `host` is still getting its copy.
    pub fn handle_holding(
        &mut self,
        host: Boot,
        id: ProgramId,
        holding: Holding,
        fleet: &Fleet,
        now: Duration,
    ) -> bool {
        let Some(download) = self.under_way.get(&id).filter(|it| it.host == host) else {
            return false;
        };
        let is_done = holding.on_disk == download.top;
        if is_done {
            self.under_way.remove(&id);
            self.handle_files(host, id, holding.on_disk.as_slice(), fleet, now);
            self.relied_on.insert(host);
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
            let is_overdue = now >= download.overdue_at;
            self.failed.extend(is_overdue.then_some(((id, download.host), until)));
            is_overdue
                || fleet.long_sleeper(id).map(top_of) != Some(download.top)
                || fleet
                    .executor(download.host)
                    .is_none_or(|it| it.is_retiring() || it.vitals.store_down)
        });
        let abandoned = Vec::from_iter(abandoned.map(|(id, download)| (download.host, id)));
        let gone = self.relied_on.extract_if(.., |host| !is_staying(*host, fleet)).count();
        if gone > 0 || abandoned.iter().any(|(_, id)| fleet.is_long_sleeper(*id)) {
            self.recount();
        }
        abandoned
    }

    /// The downloads to begin. Only a leader hears reports, from `elected_at` on.
    pub fn poll_begun(
        &mut self,
        fleet: &Fleet,
        audit: &Audit,
        elected_at: Duration,
        now: Duration,
    ) -> Vec<(Boot, ProgramId)> {
        let mut begun = Vec::new();
        if now < self.walk_at {
            return begun;
        }
        for _ in 0..PROGRAMS_PER_TICK {
            let next = fleet.first_from(self.cursor);
            // Those in between have been removed.
            let passed = (self.cursor, next.map_or(Bound::Unbounded, Bound::Excluded));
            self.claims.extract_if(passed, |_, _| true).for_each(drop);
            self.unheld.extract_if(passed, |_| true).for_each(drop);
            let Some(id) = next else {
                self.end_walk(fleet, now);
                break;
            };
            if !fleet.is_long_sleeper(id) {
                self.handle_wake(id);
            } else if self.is_held(id, fleet, now) || self.under_way.contains_key(&id) {
                self.unheld.remove(&id);
            } else if now < elected_at + LEFTOVERS_EVERY {
                // Its holder may have yet to report.
                break;
            } else if self.hosts(id, fleet).next().is_some()
                && let Some(program) = fleet.long_sleeper(id)
                && !audit.is_damaged(id, &program.record.history.latest.checkpoint)
            {
                let Some(host) = self.least_busy(self.hosts(id, fleet)) else { break };
                let (top, bytes) = (top_of(program), program.stored_bytes());
                let overdue_at = now + PATIENCE + Duration::from_secs(bytes / PATIENCE_BYTES_PER_S);
                begun.push((host, id));
                self.under_way.insert(id, Download { host, top, bytes, overdue_at });
                self.unheld.remove(&id);
            } else {
                self.unheld.insert(id);
            }
            self.cursor = Bound::Excluded(id);
        }
        begun
    }

    fn is_held(&mut self, id: ProgramId, fleet: &Fleet, now: Duration) -> bool {
        let Some(Claims { top, chains }) = self.claims.get_mut(&id) else { return false };
        *top = top.or_else(|| top_of(fleet.long_sleeper(id)?));
        chains.retain(|&(host, end, until)| {
            let is_up = fleet.executor(host).is_some_and(|it| it.eviction.is_none());
            is_up && Some(end) == *top && now < until
        });
        let holder = chains.iter().map(|it| it.0).find(|it| is_staying(*it, fleet));
        self.relied_on.extend(holder);
        holder.is_some()
    }

    pub fn problem(&self, fleet: &Fleet) -> Option<String> {
        Names::from_iter(fleet.each(self.under_way.keys()).map(|it| &it.spec.name))
            .programs_are("only in the checkpoint store, until an executor has downloaded a copy")
            .or_else(|| self.doubt(fleet))
    }

    fn doubt(&self, fleet: &Fleet) -> Option<String> {
        const DOUBT: &str = "long sleepers may be only in the checkpoint store, until the leader \
            has counted their copies";
        let is_counted =
            self.walks_owed == 0 && self.relied_on.iter().all(|it| is_staying(*it, fleet));
        // With no cache anywhere there is no doubt, and another problem says what to do.
        let has_cache = || fleet.executors().values().any(|it| it.vitals.has_cache);
        (!is_counted && fleet.has_long_sleepers() && has_cache()).then(|| DOUBT.to_owned())
    }

    /// The long sleepers of which no copy is being made.
    pub fn unheld<'a>(&'a self, fleet: &'a Fleet) -> Names<'a> {
        Names::first_of(self.unheld.len(), fleet.each(&self.unheld).map(|it| it.spec.name.as_str()))
    }

    fn end_walk(&mut self, fleet: &Fleet, now: Duration) {
        self.walks_owed = self.walks_owed.saturating_sub(1);
        let pause = if self.walks_owed == 0 { BETWEEN_WALKS } else { Duration::ZERO };
        (self.walk_at, self.cursor) = (now + pause, Bound::Unbounded);
        self.failed.retain(|_, until| now < *until);
        let is_owner = |id, owner| {
            fleet.programs().get(&id).is_some_and(|it| it.record.owner() == Some(owner))
        };
        self.out_of_room.retain(|id, owner| is_owner(*id, *owner));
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
