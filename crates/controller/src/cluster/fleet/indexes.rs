//! What follows from the programs' [`Links`], and is kept so that no decision has to scan them all.
//!
//! To give executors a new kind of duty, add it to `Links`, and say in [`Indexes::apply`] what it counts towards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use super::{Executor, Program, Site};

/// All of a program that any index depends on.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Links {
    owner: Option<Boot>,
    saved_owner: Option<Boot>,
    standby: Option<Boot>,
    standby_cold_since: Option<Duration>,
    candidate: Option<Boot>,
    replica: Option<Boot>,
    is_moving: bool,
    is_preparing: bool,
    is_unassigned: bool,
}

impl Links {
    pub fn of(program: &Program) -> Self {
        Self {
            owner: program.record.owner(),
            saved_owner: program.saved.as_ref().and_then(|it| it.owner()),
            standby: program.record.standby,
            standby_cold_since: program.standby_cold_since,
            candidate: program.candidate,
            replica: program.replica.as_ref().map(|it| it.host),
            is_moving: program.replica.as_ref().is_some_and(|it| it.is_move()),
            is_preparing: program.replica.as_ref().is_some_and(|it| it.is_in_round()),
            is_unassigned: program.needs_owner_at.is_some(),
        }
    }
}

/// The indexes of one executor.
#[derive(Debug, Default, PartialEq)]
pub struct Duties {
    owned: BTreeSet<ProgramId>,
    assigned: BTreeSet<ProgramId>,
    replicas: BTreeSet<ProgramId>,
    standing_by: BTreeSet<ProgramId>,
    backlog: BTreeSet<ProgramId>,
    candidacies: BTreeSet<ProgramId>,
    moving: BTreeSet<ProgramId>,
    changing_standby: BTreeSet<ProgramId>,
    standbys: BTreeMap<Boot, usize>,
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

    /// Others' programs that it holds a replica of.
    pub fn replicas(&self) -> &BTreeSet<ProgramId> {
        &self.duties.replicas
    }

    /// Others' programs that it is the standby of.
    pub fn standing_by(&self) -> &BTreeSet<ProgramId> {
        &self.duties.standing_by
    }

    /// Those of them whose checkpoints it lacks.
    pub fn backlog(&self) -> &BTreeSet<ProgramId> {
        &self.duties.backlog
    }

    /// Others' programs that it is to be the standby of, once it has their checkpoints.
    pub fn candidacies(&self) -> &BTreeSet<ProgramId> {
        &self.duties.candidacies
    }

    /// Its programs whose planned moves are under way.
    pub fn moving(&self) -> &BTreeSet<ProgramId> {
        &self.duties.moving
    }

    /// Its programs that have a candidate for their standby's place.
    pub fn changing_standby(&self) -> &BTreeSet<ProgramId> {
        &self.duties.changing_standby
    }

    /// How many of its programs each other executor is the standby of.
    pub fn standbys(&self) -> &BTreeMap<Boot, usize> {
        &self.duties.standbys
    }
}

/// Those of the whole fleet.
#[derive(Debug, Default, PartialEq)]
pub struct Indexes {
    pub unassigned: BTreeSet<ProgramId>,
    pub preparing: BTreeSet<ProgramId>,
    pub zone_loads: BTreeMap<Option<String>, usize>,
    pub rack_loads: BTreeMap<Site, usize>,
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
            self.apply(executors, Edit::Remove(id), old);
            self.apply(executors, Edit::Add(id), new);
        }
    }

    fn apply(&mut self, executors: &mut BTreeMap<Boot, Executor>, edit: Edit, links: Links) {
        edit.mark(&mut self.unassigned, links.is_unassigned);
        edit.mark(&mut self.preparing, links.is_preparing);
        if let Some(owner) = links.owner.and_then(|it| executors.get_mut(&it)) {
            edit.count(&mut self.zone_loads, &owner.site.zone);
            edit.count(&mut self.rack_loads, &owner.site);
            edit.mark(&mut owner.duties.owned, true);
            edit.mark(&mut owner.duties.moving, links.is_moving);
            edit.mark(&mut owner.duties.changing_standby, links.candidate.is_some());
            links.standby.inspect(|standby| edit.count(&mut owner.duties.standbys, standby));
        }
        if let Some(owner) = links.saved_owner.and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut owner.duties.assigned, true);
        }
        if let Some(standby) = links.standby.and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut standby.duties.standing_by, true);
            edit.mark(&mut standby.duties.backlog, links.standby_cold_since.is_some());
        }
        if let Some(candidate) = links.candidate.and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut candidate.duties.candidacies, true);
        }
        if let Some(host) = links.replica.and_then(|it| executors.get_mut(&it)) {
            edit.mark(&mut host.duties.replicas, true);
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
        for (&id, program) in &self.programs {
            self.indexes.apply(&mut self.executors, Edit::Add(id), Links::of(program));
        }
        assert_eq!(self.indexes, indexes);
        self.executors.values().zip(duties).for_each(|(it, before)| assert_eq!(it.duties, before));
    }
}
