//! What follows from the programs' [`Links`], and is kept so that no decision has to scan them all.
//!
//! To give executors a new kind of duty, add it to `Links`, and say in [`Indexes::apply`] what it counts towards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use super::catalog::Standing;
use super::line::{PlaceInLine, Rank};
use super::standbys::STANDBYS_MAX;
use super::{Activity, Executor, Program, Site};

/// All of a program that any index depends on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Links {
    owner: Option<Boot>,
    saved_owner: Option<Boot>,
    /// Each with whether it is ready.
    standbys: [Option<(Boot, bool)>; STANDBYS_MAX],
    usable_standbys: usize,
    lacks_standby: bool,
    replica: Option<Boot>,
    fetcher: Option<Boot>,
    /// Its owner and its replica's host, if they are restoring it other than for a move or a wake.
    restorers: [Option<Restorer>; 2],
    place_in_line: Option<PlaceInLine>,
    is_moving: bool,
    is_preparing: bool,
    is_unassigned: bool,
    is_unreported: bool,
    is_troubled: bool,
    has_old_spans: bool,
    is_waking: bool,
    wake_at: Option<Duration>,
    alarm_wake_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Restorer {
    host: Boot,
    has_copy: bool,
    bytes: u64,
}

impl Restorer {
    fn all_of(program: &Program) -> [Option<Self>; 2] {
        let owner = program.record.owner().filter(|_| program.is_being_restored());
        let rival = program.replica.as_ref().filter(|it| !it.is_move()).map(|it| it.host);
        [
            owner.map(|host| (host, !program.came_from_afar)),
            rival.map(|host| (host, program.has_copy_on(host))),
        ]
        .map(|it| {
            it.map(|(host, has_copy)| Self { host, has_copy, bytes: program.reserved_bytes() })
        })
    }
}

impl Links {
    pub fn of(program: &Program) -> Self {
        Self {
            owner: program.record.owner(),
            saved_owner: program.saved.as_ref().and_then(|it| it.owner()),
            standbys: std::array::from_fn(|index| {
                program.standbys().get(index).map(|it| (it.host, it.is_ready()))
            }),
            usable_standbys: program.standbys().iter().filter(|it| it.is_usable()).count(),
            lacks_standby: program.standbys().len() < program.standbys_needed(),
            replica: program.replica.as_ref().map(|it| it.host),
            fetcher: program.fetcher(),
            restorers: Restorer::all_of(program),
            place_in_line: program.place_in_line(),
            is_moving: program.replica.as_ref().is_some_and(|it| it.is_move()),
            is_preparing: program.replica.as_ref().is_some_and(|it| it.is_in_round()),
            is_unreported: program.activity == Activity::Unknown
                && program.standing() == Standing::Unreported,
            is_troubled: program.slow_replay.is_some() || program.give_ups.is_some(),
            has_old_spans: program
                .records()
                .flat_map(|it| it.spans())
                .any(|it| it.to.is_some() || Some(it.log) != program.record.owner()),
            is_unassigned: program.needs_owner_at.is_some(),
            is_waking: program.is_waking(),
            wake_at: program.long_sleep().and_then(|it| it.wake_at()),
            alarm_wake_ms: program
                .long_sleep()
                .and_then(|it| it.alarm_wake_ms)
                .filter(|_| !program.record.hold.holds_alarms()),
        }
    }
}

/// The indexes of one executor.
#[derive(Debug, Default, PartialEq)]
pub struct Duties {
    owned: BTreeSet<ProgramId>,
    assigned: BTreeSet<ProgramId>,
    unreported: BTreeSet<ProgramId>,
    waking: BTreeSet<ProgramId>,
    replicas: BTreeSet<ProgramId>,
    fetching: BTreeSet<ProgramId>,
    restores: BTreeSet<ProgramId>,
    restoring_bytes: u128,
    own_restores: usize,
    in_line_with_files: BTreeSet<(Rank, ProgramId)>,
    standing_by: BTreeSet<ProgramId>,
    unready: BTreeSet<ProgramId>,
    moving: BTreeSet<ProgramId>,
    shares: BTreeMap<Boot, usize>,
}

impl Executor {
    /// Its programs according to the leader's latest decisions, which may not be saved yet.
    pub fn owned(&self) -> &BTreeSet<ProgramId> {
        &self.duties.owned
    }

    /// Its programs according to the metadata store. It has been told only of these.
    pub fn assigned(&self) -> &BTreeSet<ProgramId> {
        &self.duties.assigned
    }

    /// Those of its programs that were long sleepers, and are not live yet.
    pub fn waking(&self) -> &BTreeSet<ProgramId> {
        &self.duties.waking
    }

    /// Those of its programs of which it has told this leader nothing.
    pub fn unreported(&self) -> &BTreeSet<ProgramId> {
        &self.duties.unreported
    }

    /// Others' programs that it holds a replica of.
    pub fn replicas(&self) -> &BTreeSet<ProgramId> {
        &self.duties.replicas
    }

    /// The programs that it is restoring with no copy of its own.
    pub fn fetching(&self) -> &BTreeSet<ProgramId> {
        &self.duties.fetching
    }

    /// The same without moves and wakes, and with those that another executor is racing it for.
    pub fn restores(&self) -> &BTreeSet<ProgramId> {
        &self.duties.restores
    }

    /// The memory that is reserved for those, and for the like that it has a copy of.
    pub fn restoring_bytes(&self) -> u64 {
        u64::try_from(self.duties.restoring_bytes).unwrap_or(u64::MAX)
    }

    /// Whether any of its own programs is being restored, with a copy or without.
    pub fn is_restoring_its_own(&self) -> bool {
        self.duties.own_restores > 0
    }

    /// The first program in the [line](super::Fleet::line) whose files it has.
    pub fn first_in_line_with_files(&self) -> Option<(Rank, ProgramId)> {
        self.duties.in_line_with_files.first().copied()
    }

    /// Others' programs that it is a standby of.
    pub fn standing_by(&self) -> &BTreeSet<ProgramId> {
        &self.duties.standing_by
    }

    /// Those of them that it is not ready to take over.
    pub fn unready(&self) -> &BTreeSet<ProgramId> {
        &self.duties.unready
    }

    /// Its programs whose planned moves are under way.
    pub fn moving(&self) -> &BTreeSet<ProgramId> {
        &self.duties.moving
    }

    /// How many of its programs have `heir` as their first standby.
    pub fn share_of(&self, heir: Boot) -> usize {
        self.duties.shares.get(&heir).copied().unwrap_or(0)
    }
}

/// Those of the whole fleet.
#[derive(Debug, Default, PartialEq)]
pub struct Indexes {
    pub unassigned: BTreeSet<ProgramId>,
    /// Each of those is in one of these two.
    pub line: BTreeSet<(Rank, ProgramId)>,
    pub out_of_line: BTreeSet<ProgramId>,
    pub preparing: BTreeSet<ProgramId>,
    pub troubled: BTreeSet<ProgramId>,
    pub with_old_spans: BTreeSet<ProgramId>,
    pub with_standbys: BTreeSet<ProgramId>,
    /// By how many holders each has.
    pub short_of_standbys: [BTreeSet<ProgramId>; 3],
    /// A third standby does not count, while the two that it is to relieve are ready.
    pub with_unready_standby: usize,
    /// Those of them whose standbys can all take over even so.
    pub lacking_only_bases: usize,
    pub unready_standbys: usize,
    /// All programs' holders, added up.
    pub holdings: usize,
    pub timers: BTreeSet<(Duration, ProgramId)>,
    pub alarms: BTreeSet<(Duration, ProgramId)>,
    /// Long sleepers that have been changed. It may name others too.
    pub to_pack: BTreeSet<ProgramId>,
    pub zone_loads: BTreeMap<Option<String>, usize>,
    pub rack_loads: BTreeMap<Site, usize>,
    /// How many programs of each rack have an executor as their first standby, and as their second.
    pub rack_shares: [BTreeMap<Boot, BTreeMap<Site, usize>>; 2],
}

/// Adds one program to indexes, or takes it out.
#[derive(Clone, Copy)]
enum Edit {
    Add(ProgramId),
    Remove(ProgramId),
}

impl Edit {
    fn mark(self, set: &mut BTreeSet<ProgramId>, applies: bool) {
        match self {
            Self::Add(id) => _ = applies && set.insert(id),
            Self::Remove(id) => _ = applies && set.remove(&id),
        }
    }

    fn queue<K: Ord>(self, queue: &mut BTreeSet<(K, ProgramId)>, key: K) {
        match self {
            Self::Add(id) => _ = queue.insert((key, id)),
            Self::Remove(id) => _ = queue.remove(&(key, id)),
        }
    }

    fn add(self, total: &mut usize, count: usize) {
        match self {
            Self::Add(_) => *total += count,
            Self::Remove(_) => *total -= count,
        }
    }

    fn count<K: Ord + Clone>(self, counts: &mut BTreeMap<K, usize>, key: &K) {
        match (self, counts.get_mut(key)) {
            (Self::Add(_), Some(count)) => *count += 1,
            (Self::Add(_), None) => _ = counts.insert(key.clone(), 1),
            (Self::Remove(_), Some(count @ 2..)) => *count -= 1,
            (Self::Remove(_), _) => _ = counts.remove(key),
        }
    }
}

impl Indexes {
    pub fn relink(
        &mut self,
        executors: &mut BTreeMap<Boot, Executor>,
        id: ProgramId,
        old: Links,
        new: Links,
    ) {
        if old != new {
            self.apply(executors, Edit::Remove(id), &old, &new);
            self.apply(executors, Edit::Add(id), &new, &old);
        }
    }

    /// Leaves alone the indexes for which the `other` links would do the same. A failover changes each of
    /// thousands of programs a dozen times.
    fn apply(
        &mut self,
        executors: &mut BTreeMap<Boot, Executor>,
        edit: Edit,
        links: &Links,
        other: &Links,
    ) {
        let only_ours = |flag: fn(&Links) -> bool| flag(links) && !flag(other);
        let only_our =
            |boot: fn(&Links) -> Option<Boot>| boot(links).filter(|it| Some(*it) != boot(other));
        edit.mark(&mut self.unassigned, only_ours(|it| it.is_unassigned));
        edit.mark(&mut self.troubled, only_ours(|it| it.is_troubled));
        edit.mark(&mut self.with_old_spans, only_ours(|it| it.has_old_spans));
        edit.mark(&mut self.preparing, only_ours(|it| it.is_preparing));
        edit.mark(&mut self.with_standbys, only_ours(|it| it.standbys[0].is_some()));
        let standbys = links.standbys.into_iter().flatten();
        let holders = standbys.clone().count() + usize::from(links.owner.is_some());
        let [ready, unready] =
            [true, false].map(|is_ready| standbys.clone().filter(|it| it.1 == is_ready).count());
        edit.add(&mut self.holdings, holders);
        let (waits, has_heirs) =
            (unready > 0 && ready < 2, links.usable_standbys >= 2.min(ready + unready));
        edit.add(&mut self.with_unready_standby, waits.into());
        edit.add(&mut self.lacking_only_bases, (waits && has_heirs).into());
        edit.add(&mut self.unready_standbys, unready);
        if let Some(short) = self.short_of_standbys.get_mut(holders) {
            edit.mark(short, links.lacks_standby);
        }
        let alarm = links.alarm_wake_ms.map(Duration::from_millis);
        for (queue, at) in [(&mut self.timers, links.wake_at), (&mut self.alarms, alarm)] {
            at.into_iter().for_each(|at| edit.queue(queue, at));
        }
        if let Some(owner) = links.owner.and_then(|it| executors.get_mut(&it)) {
            if links.owner != other.owner {
                edit.count(&mut self.zone_loads, &owner.site.zone);
                edit.count(&mut self.rack_loads, &owner.site);
                edit.mark(&mut owner.duties.owned, true);
            }
            edit.mark(&mut owner.duties.waking, links.is_waking);
            edit.mark(&mut owner.duties.unreported, links.is_unreported);
            edit.mark(&mut owner.duties.moving, links.is_moving);
            for (rank, rack_shares) in self.rack_shares.iter_mut().enumerate() {
                let heir = |it: &Links| Some((it.owner, it.standbys[rank]?.0));
                let Some((_, heir)) = heir(links).filter(|it| Some(*it) != heir(other)) else {
                    continue;
                };
                if rank == 0 {
                    edit.count(&mut owner.duties.shares, &heir);
                }
                let shares = rack_shares.entry(heir).or_default();
                edit.count(shares, &owner.site);
                if shares.is_empty() {
                    rack_shares.remove(&heir);
                }
            }
        }
        if let Some(owner) = only_our(|it| it.saved_owner).and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut owner.duties.assigned, true);
        }
        for (host, is_ready) in standbys.filter(|it| !other.standbys.contains(&Some(*it))) {
            let Some(standby) = executors.get_mut(&host) else { continue };
            edit.mark(&mut standby.duties.standing_by, true);
            edit.mark(&mut standby.duties.unready, !is_ready);
        }
        if let Some(host) = only_our(|it| it.replica).and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut host.duties.replicas, true);
        }
        if let Some(host) = only_our(|it| it.fetcher).and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut host.duties.fetching, true);
        }
        self.apply_restores(executors, edit, links, other);
    }

    fn apply_restores(
        &mut self,
        executors: &mut BTreeMap<Boot, Executor>,
        edit: Edit,
        links: &Links,
        other: &Links,
    ) {
        let is_out_of_line = |it: &Links| it.is_unassigned && it.place_in_line.is_none();
        edit.mark(&mut self.out_of_line, is_out_of_line(links) && !is_out_of_line(other));
        if let Some(place) = links.place_in_line.filter(|it| Some(*it) != other.place_in_line) {
            edit.queue(&mut self.line, place.rank);
            for host in place.files_on.iter().flatten() {
                let Some(host) = executors.get_mut(host) else { continue };
                edit.queue(&mut host.duties.in_line_with_files, place.rank);
            }
        }
        for it in links.restorers.iter().flatten().filter(|_| links.restorers != other.restorers) {
            let Some(Executor { duties, .. }) = executors.get_mut(&it.host) else { continue };
            edit.mark(&mut duties.restores, !it.has_copy);
            edit.add(&mut duties.own_restores, (Some(it.host) == links.owner).into());
            duties.restoring_bytes = match edit {
                Edit::Add(_) => duties.restoring_bytes + u128::from(it.bytes),
                Edit::Remove(_) => duties.restoring_bytes.saturating_sub(it.bytes.into()),
            };
        }
    }
}

#[cfg(test)]
impl super::Fleet {
    /// Builds every index afresh, and checks that nothing changes.
    pub fn check_indexes(&mut self) {
        let indexes = std::mem::take(&mut self.indexes);
        let duties =
            Vec::from_iter(self.executors.values_mut().map(|it| std::mem::take(&mut it.duties)));
        for &id in self.names.values() {
            let links = Links::of(self.program(id).expect("every name has a program"));
            self.indexes.apply(&mut self.executors, Edit::Add(id), &links, &Links::default());
        }
        self.indexes.to_pack.clone_from(&indexes.to_pack);
        assert_eq!(self.indexes, indexes);
        let (mut catalog, mut states) = (super::Catalog::default(), BTreeMap::new());
        let (mut unused, mut cohorts) = (super::UnusedIndex::default(), super::Cohorts::default());
        for program in self.each(self.names.values()) {
            unused.replace(&program.spec, None, program.unused());
            cohorts.replace(None, program.cohort());
            catalog.insert(&program.spec, program.standing());
            if program.standing() != Standing::LeftBehind {
                *states.entry(self.state(program)).or_default() += 1;
            }
        }
        assert_eq!((&self.unused, &self.cohorts), (&unused, &cohorts));
        assert_eq!((&self.catalog, self.states()), (&catalog, states));
        self.executors.values().zip(duties).for_each(|(it, before)| assert_eq!(it.duties, before));
    }
}
