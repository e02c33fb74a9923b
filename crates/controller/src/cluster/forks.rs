//! Which programs' objects are still needed by their forks, and which forks go with their programs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use driftwood_protocol::ProgramId;

use crate::records::ProgramRecord;

/// An index of what programs' records say.
#[derive(Default)]
pub struct Forks {
    /// For each program, the forks whose records name its objects. A program that has been rewound is its own.
    lent: Relation,
    /// For each, the forks that its rewinds have left.
    left: Relation,
    /// The forks of that kind whose program may be unknown, or gone.
    unchecked: BTreeSet<ProgramId>,
}

/// Programs' forks, and the reverse. No set is empty.
#[derive(Default)]
struct Relation {
    forks: BTreeMap<ProgramId, BTreeSet<ProgramId>>,
    parents: BTreeMap<ProgramId, BTreeSet<ProgramId>>,
}

impl Forks {
    pub fn add(&mut self, id: ProgramId, record: &ProgramRecord) {
        record.lenders().into_iter().for_each(|parent| self.lent.add(parent, id));
        if record.is_left() {
            record.left_by.into_iter().for_each(|parent| self.left.add(parent, id));
            self.unchecked.insert(id);
        }
    }

    /// These are all the records that the fork has now. Returns whose objects it has stopped naming.
    pub fn retain(&mut self, fork: ProgramId, records: &[&ProgramRecord]) -> Vec<ProgramId> {
        self.left.retain(fork, || records.iter().filter_map(|it| it.belongs_to()).collect());
        self.lent.retain(fork, || records.iter().flat_map(|it| it.lenders()).collect())
    }

    pub fn of(&self, parent: ProgramId) -> impl Iterator<Item = &ProgramId> {
        self.lent.forks.get(&parent).into_iter().flatten()
    }

    /// The first program in `range` that has such forks. It may have been removed.
    pub fn first_parent(&self, range: impl RangeBounds<ProgramId>) -> Option<ProgramId> {
        self.lent.forks.range(range).next().map(|(&id, _)| id)
    }

    pub fn left_by(&self, program: ProgramId) -> impl Iterator<Item = ProgramId> {
        self.left.forks.get(&program).into_iter().flatten().copied()
    }

    pub fn check_later(&mut self, fork: ProgramId) {
        self.unchecked.insert(fork);
    }

    /// The next `count` of those to check.
    pub fn poll_unchecked(&mut self, count: usize) -> Vec<ProgramId> {
        std::iter::from_fn(|| self.unchecked.pop_first()).take(count).collect()
    }
}

impl Relation {
    fn add(&mut self, parent: ProgramId, fork: ProgramId) {
        self.forks.entry(parent).or_default().insert(fork);
        self.parents.entry(fork).or_default().insert(parent);
    }

    /// Returns the parents that the fork had besides those that it has `kept`.
    fn retain(
        &mut self,
        fork: ProgramId,
        kept: impl FnOnce() -> BTreeSet<ProgramId>,
    ) -> Vec<ProgramId> {
        let dropped =
            Vec::from_iter(self.parents.get(&fork).map(|it| it - &kept()).unwrap_or_default());
        for &parent in &dropped {
            remove(&mut self.forks, parent, fork);
            remove(&mut self.parents, fork, parent);
        }
        dropped
    }
}

fn remove(sets: &mut BTreeMap<ProgramId, BTreeSet<ProgramId>>, key: ProgramId, member: ProgramId) {
    if sets.get_mut(&key).is_some_and(|it| it.remove(&member) && it.is_empty()) {
        sets.remove(&key);
    }
}
