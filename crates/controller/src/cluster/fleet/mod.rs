//! The executors, the programs, and which executor does what for which program.
//!
//! A program names its executors: its owner, its standbys and so on. Every index that leads the other way is
//! derived from that, and nothing else can write to one. A program is changed only through a [`ProgramMut`],
//! which brings the indexes up to date when it is dropped. So an index names only programs that exist, and
//! its lookups return the programs themselves.

mod catalog;
mod cohorts;
mod executor;
mod fitness;
mod give_ups;
mod heartbeats;
mod indexes;
mod line;
mod load;
mod packed;
mod price;
mod program;
mod reachability;
mod refusals;
mod replica;
mod restore_pace;
mod room;
mod site;
mod standbys;
mod start_pace;
mod unused;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref, DerefMut};
use std::time::Duration;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::wall_clock::WallClock;
use driftwood_protocol::{Boot, History, ModuleHash, Position, ProgramId};

use self::catalog::{Catalog, Standing};
use self::cohorts::Cohorts;
pub use self::cohorts::{Cohort, Health};
pub use self::executor::{Departure, Executor, is_log_moving};
pub use self::fitness::Fitness;
pub use self::give_ups::{BACK_OFF, PlacementFailure};
use self::indexes::{Indexes, Links};
pub use self::line::Waiting;
use self::packed::Packed;
pub use self::program::{Activity, Deferred, PAST_INCARNATIONS_MAX, Program};
pub use self::replica::{NextStep, Purpose, ROUND_TIMEOUT, Replica};
pub use self::room::{CRITICAL_PERCENT, FULL_PERCENT, ROOMY_PERCENT, SHED_PERCENT};
pub use self::site::{Exposure, Extent, Site};
pub use self::standbys::{HEIRS_PER_EXECUTOR, Readiness, Standby};
pub use self::unused::Unused;
use self::unused::UnusedIndex;
use crate::view::Ending;

pub struct Fleet {
    /// An evicted executor stays here until its log is sealed.
    executors: BTreeMap<Boot, Executor>,
    programs: BTreeMap<ProgramId, Program>,
    /// Most long sleepers are here, and not in `programs`.
    packed: Packed,
    names: BTreeMap<String, ProgramId>,
    catalog: Catalog,
    totals: catalog::TotalsByApp,
    unused: UnusedIndex,
    cohorts: Cohorts,
    /// The first that was never used.
    next_id: ProgramId,
    indexes: Indexes,
    extent: Extent,
    /// For each rack, how many executors may be first standbys of its programs.
    survivors: BTreeMap<Site, usize>,
    /// When the leader or some executor last wrote to the checkpoint store.
    store_written_at: Duration,
    /// What the dates in records go by.
    pub wall: WallClock,
}

/// The executors.
impl Fleet {
    pub fn new(next_id: ProgramId) -> Self {
        let (executors, programs, packed, names, catalog, indexes, extent, store_written_at) =
            Default::default();
        Self {
            wall: WallClock::default(),
            executors,
            programs,
            packed,
            names,
            catalog,
            totals: Default::default(),
            unused: UnusedIndex::default(),
            cohorts: Cohorts::default(),
            next_id,
            indexes,
            extent,
            survivors: BTreeMap::new(),
            store_written_at,
        }
    }

    pub fn executors(&self) -> &BTreeMap<Boot, Executor> {
        &self.executors
    }

    pub fn executor(&self, boot: Boot) -> Option<&Executor> {
        self.executors.get(&boot)
    }

    pub fn executor_mut(&mut self, boot: Boot) -> Option<&mut Executor> {
        self.executors.get_mut(&boot)
    }

    pub fn executors_mut(&mut self) -> impl Iterator<Item = &mut Executor> {
        self.executors.values_mut()
    }

    /// Call it before any program names the executor. One that is here already keeps its site and its duties.
    pub fn add_executor(&mut self, mut executor: Executor) {
        if let Some(known) = self.executors.remove(&executor.boot) {
            (executor.site, executor.duties) = (known.site, known.duties);
        }
        self.executors.insert(executor.boot, executor);
        self.measure_extent();
    }

    fn measure_extent(&mut self) {
        let alive = self.executors.values().filter(|it| it.eviction.is_none());
        self.extent = Extent::of(alive.clone().map(|it| &it.site));
        let all = alive.clone().count();
        self.survivors.clear();
        alive.for_each(|it| *self.survivors.entry(it.site.clone()).or_insert(all) -= 1);
        // First standbys are in other zones, if there are any.
        let mut abroad = BTreeMap::new();
        for (site, others) in &self.survivors {
            *abroad.entry(site.zone.clone()).or_insert(all) -= all - others;
        }
        for (site, others) in self.survivors.iter_mut().filter(|_| abroad.len() > 1) {
            *others = abroad[&site.zone];
        }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// Call it once the executor's duties have gone to others. Only saved records may still name it.
    pub fn remove_executor(&mut self, boot: Boot) {
        let removed = self.executors.remove(&boot);
        debug_assert!(removed.is_none_or(|it| it.load() == 0 && it.standing_by().is_empty()));
    }

    pub fn owner_of(&self, program: &Program) -> Option<&Executor> {
        self.executor(program.record.owner()?)
    }

    /// A copy of one of an executor's indexes, for a caller that changes those programs one by one.
    pub fn duties(
        &self,
        boot: Boot,
        index: fn(&Executor) -> &BTreeSet<ProgramId>,
    ) -> Vec<ProgramId> {
        self.executor(boot).into_iter().flat_map(index).copied().collect()
    }

    /// How many programs the executors of this rack own.
    pub fn rack_load(&self, site: &Site) -> usize {
        self.indexes.rack_loads.get(site).copied().unwrap_or(0)
    }

    pub fn zone_load(&self, site: &Site) -> usize {
        self.indexes.zone_loads.get(&site.zone).copied().unwrap_or(0)
    }

    /// `event` tells of it. Its programs stay its own until its log is sealed.
    pub fn handle_eviction(&mut self, boot: Boot, ending: Ending, event: u64) {
        self.executors.entry(boot).and_modify(|it| it.eviction = Some((ending, event)));
        for id in self.duties(boot, Executor::owned) {
            self.note_size(id);
            self.change(id, |program| {
                program.lose_owner();
                program.failover = Some(event);
            });
        }
        self.measure_extent();
    }

    pub fn handle_drain(&mut self, name: &str, is_drained: bool) {
        for executor in self.executors.values_mut().filter(|it| it.name == name) {
            executor.is_drained = is_drained;
            executor.departed.clear();
        }
    }

    /// Finds in their records the programs that left these executors before this leader knew them to be retiring.
    pub fn recall_departures(&mut self, is_new: impl Fn(&Executor) -> bool) {
        let retiring = self.executors.values_mut().filter(|it| it.is_retiring() && is_new(it));
        let mut by_name = BTreeMap::from_iter(retiring.map(|it| (it.name.clone(), it)));
        if by_name.is_empty() {
            return;
        }
        for (id, program) in &self.programs {
            let past = &program.record.past;
            let evacuations = past.iter().filter(|it| it.ending == Ending::Evacuated);
            for left in evacuations.chain(past.last()) {
                by_name.get_mut(&left.executor).map(|it| it.departed.insert(*id));
            }
        }
    }

    /// Forgets those of the programs that have left an executor which have ended, or are live again and not the only
    /// whole copy outside the store.
    pub fn forget_settled_departures(&mut self, boot: Boot) {
        let Some(executor) = self.executors.get_mut(&boot) else { return };
        let is_unsettled =
            |it: &Program| (!it.is_settled() || it.awaits_first_copy()) && !it.has_ended();
        executor.departed.retain(|id| self.programs.get(id).is_some_and(is_unsettled));
    }
}

/// The programs.
impl Fleet {
    /// All but the long sleepers that are [packed](packed). A program that is missing here may well exist.
    pub fn programs(&self) -> &BTreeMap<ProgramId, Program> {
        &self.programs
    }

    /// How many programs that leaves out.
    pub fn packed_count(&self) -> usize {
        self.packed.len()
    }

    /// How many of those use each module.
    pub fn packed_modules(&self) -> &BTreeMap<ModuleHash, usize> {
        self.packed.modules()
    }

    /// How often to list the whole checkpoint store: every five minutes, or 5.6 hours with a million long sleepers.
    pub fn listing_period(&self) -> Duration {
        Duration::from_secs(300.max(self.packed.len() as u64 / 50))
    }

    pub fn contains(&self, id: ProgramId) -> bool {
        self.programs.contains_key(&id) || self.packed.contains(id)
    }

    /// The lowest id from there on, of all programs.
    pub fn first_from(&self, from: Bound<ProgramId>) -> Option<ProgramId> {
        let unpacked = self.programs.range((from, Bound::Unbounded)).next().map(|(id, _)| *id);
        unpacked.into_iter().chain(self.packed.first_from(from)).min()
    }

    /// The program's history as decided, up to the last position that is known to be durable.
    pub fn durable_history(&self, program: &Program) -> History {
        let mut history = program.record.history.clone();
        if let Some(vitals) = self.owner_of(program).map(|it| &it.vitals) {
            history.close(Position(0)..vitals.durable, vitals.watermarks);
        }
        history
    }

    pub fn long_sleeper(&self, id: ProgramId) -> Option<&Program> {
        self.program(id).filter(|it| it.long_sleep().is_some())
    }

    /// The same question, with nothing to decode.
    pub fn is_long_sleeper(&self, id: ProgramId) -> bool {
        self.packed.contains(id)
            || self.programs.get(&id).is_some_and(|it| it.long_sleep().is_some())
    }

    pub fn has_long_sleepers(&self) -> bool {
        self.packed_count() > 0 || !self.indexes.to_pack.is_empty()
    }

    /// Long sleepers' next timers by the cluster's clock, soonest first.
    pub fn timers(&self) -> impl Iterator<Item = &(Duration, ProgramId)> {
        self.indexes.timers.iter()
    }

    /// The same for their alarms, by the wall clock.
    pub fn alarms(&self) -> impl Iterator<Item = &(Duration, ProgramId)> {
        self.indexes.alarms.iter()
    }

    /// Packs the long sleepers whose changes have been saved.
    pub fn pack(&mut self) {
        self.packed.forget_decoded();
        self.indexes.to_pack.retain(|id| match self.programs.get(id) {
            Some(program) if program.may_be_packed() => {
                self.programs.remove(id).into_iter().for_each(|it| self.packed.insert(it));
                false
            }
            program => program.is_some_and(|it| it.long_sleep().is_some()),
        });
    }

    pub fn next_id(&self) -> ProgramId {
        self.next_id
    }

    pub fn raise_next_id(&mut self, to: ProgramId) {
        self.next_id = self.next_id.max(to);
    }

    pub fn names(&self) -> &BTreeMap<String, ProgramId> {
        &self.names
    }

    pub fn program(&self, id: ProgramId) -> Option<&Program> {
        self.programs.get(&id).or_else(|| self.packed.get(id))
    }

    /// See [`Archive::weight`](crate::records::Archive::weight).
    pub fn weight_of(&self, id: ProgramId) -> usize {
        self.program(id).map_or(1, |it| it.record.archive.weight())
    }

    pub fn named(&self, name: &str) -> Option<&Program> {
        self.program(*self.names.get(name)?)
    }

    /// Those of these programs that exist.
    pub fn each<'a>(
        &'a self,
        ids: impl IntoIterator<Item = &'a ProgramId>,
    ) -> impl Iterator<Item = &'a Program> {
        ids.into_iter().filter_map(|id| self.program(*id))
    }

    /// The programs that wait for an owner.
    pub fn unassigned(&self) -> &BTreeSet<ProgramId> {
        &self.indexes.unassigned
    }

    pub fn with_standbys(&self) -> &BTreeSet<ProgramId> {
        &self.indexes.with_standbys
    }

    pub fn count_with_unready_standby(&self) -> usize {
        self.indexes.with_unready_standby
    }

    /// Those of them whose standbys can take over even so.
    pub fn count_lacking_only_bases(&self) -> usize {
        self.indexes.lacking_only_bases
    }

    /// The programs whose records name a log other than by their owner's open span.
    pub fn with_old_spans(&self) -> impl Iterator<Item = &Program> {
        self.each(&self.indexes.with_old_spans)
    }

    /// The programs whose replays are slow, or that executors have given up.
    pub fn troubled(&self) -> impl Iterator<Item = &Program> {
        self.each(&self.indexes.troubled)
    }

    /// The programs whose replicas have yet to finish a round.
    pub fn preparing(&self) -> &BTreeSet<ProgramId> {
        &self.indexes.preparing
    }

    /// Whether `incarnation` is the decided one, and `boot` its owner.
    pub fn is_current(&self, boot: Boot, incarnation: Incarnation) -> bool {
        self.program(incarnation.program).is_some_and(|program| {
            program.incarnation() == incarnation && program.record.owner() == Some(boot)
        })
    }

    pub fn program_mut(&mut self, id: ProgramId) -> Option<ProgramMut<'_>> {
        self.programs.extend(self.packed.remove(id).map(|program| (id, program)));
        let program = self.programs.get_mut(&id)?;
        let (executors, indexes) = (&mut self.executors, &mut self.indexes);
        let (before, stood) = (Links::of(program), program.standing());
        let (catalog, totals) = (&mut self.catalog, &mut self.totals);
        let had = program.totals();
        let (was_unused, unused) = (program.unused(), &mut self.unused);
        Some(ProgramMut {
            cohort: program.cohort(),
            cohorts: &mut self.cohorts,
            was_unused,
            unused,
            program,
            before,
            stood,
            had,
            catalog,
            totals,
            executors,
            indexes,
        })
    }

    /// Applies `change` to the program, if it exists.
    pub fn change<T>(
        &mut self,
        id: ProgramId,
        change: impl FnOnce(&mut Program) -> T,
    ) -> Option<T> {
        self.program_mut(id).map(|mut program| change(&mut program))
    }

    pub fn add_program(&mut self, program: Program) {
        self.indexes.relink(
            &mut self.executors,
            program.id(),
            Links::default(),
            Links::of(&program),
        );
        self.next_id = self.next_id.max(program.id().next());
        self.names.insert(program.spec.name.clone(), program.id());
        self.catalog.insert(&program.spec, program.standing());
        self.totals.replace(&program.spec.app, Default::default(), program.totals());
        self.unused.replace(&program.spec, None, program.unused());
        self.cohorts.replace(None, program.cohort());
        match program.may_be_packed() {
            true => self.packed.insert(program),
            false => _ = self.programs.insert(program.id(), program),
        }
    }

    pub fn remove_program(&mut self, id: ProgramId) -> Option<Program> {
        let program = self.programs.remove(&id).or_else(|| self.packed.remove(id))?;
        self.names.remove(&program.spec.name);
        self.catalog.remove(&program.spec, program.standing());
        self.totals.replace(&program.spec.app, program.totals(), Default::default());
        self.unused.replace(&program.spec, program.unused(), None);
        self.cohorts.replace(program.cohort(), None);
        self.indexes.relink(&mut self.executors, id, Links::of(&program), Links::default());
        Some(program)
    }
}

/// A program that is being changed. Its id, name and app must stay as they are.
pub struct ProgramMut<'a> {
    program: &'a mut Program,
    before: Links,
    stood: Standing,
    had: catalog::Totals,
    catalog: &'a mut Catalog,
    totals: &'a mut catalog::TotalsByApp,
    was_unused: unused::Entry,
    unused: &'a mut UnusedIndex,
    cohort: cohorts::Entry,
    cohorts: &'a mut Cohorts,
    executors: &'a mut BTreeMap<Boot, Executor>,
    indexes: &'a mut Indexes,
}

impl Deref for ProgramMut<'_> {
    type Target = Program;

    fn deref(&self) -> &Program {
        self.program
    }
}

impl DerefMut for ProgramMut<'_> {
    fn deref_mut(&mut self) -> &mut Program {
        self.program
    }
}

impl Drop for ProgramMut<'_> {
    fn drop(&mut self) {
        let has = self.program.totals();
        self.totals.replace(&self.program.spec.app, self.had, has);
        let standing = self.program.standing();
        if standing != self.stood {
            self.catalog.remove(&self.program.spec, self.stood);
            self.catalog.insert(&self.program.spec, standing);
        }
        self.unused.replace(&self.program.spec, self.was_unused, self.program.unused());
        self.cohorts.replace(self.cohort.take(), self.program.cohort());
        self.indexes.to_pack.extend(self.program.long_sleep().map(|_| self.program.id()));
        self.indexes.relink(
            self.executors,
            self.program.id(),
            self.before,
            Links::of(self.program),
        );
    }
}
