//! Which programs' layers are still needed by their forks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use driftwood_protocol::ProgramId;

use crate::records::ProgramRecord;

/// For each program, the forks whose histories name its layers. A program that has been rewound is its own.
#[derive(Default)]
pub struct Forks(BTreeMap<ProgramId, BTreeSet<ProgramId>>);

impl Forks {
    pub fn add(&mut self, id: ProgramId, record: &ProgramRecord) {
        for parent in record.history.parents() {
            self.0.entry(parent.id).or_default().insert(id);
        }
    }

    /// The fork names no layers any more but those of the programs that it `still_names`. Returns whose else it did.
    pub fn remove(&mut self, fork: ProgramId, still_names: &[ProgramId]) -> Vec<ProgramId> {
        let mut released = Vec::new();
        self.0.retain(|&parent, forks| {
            released
                .extend((!still_names.contains(&parent) && forks.remove(&fork)).then_some(parent));
            !forks.is_empty()
        });
        released
    }

    pub fn of(&self, parent: ProgramId) -> impl Iterator<Item = &ProgramId> {
        self.0.get(&parent).into_iter().flatten()
    }

    /// The first program in `range` that has such forks. It may have been removed.
    pub fn first_parent(&self, range: impl RangeBounds<ProgramId>) -> Option<ProgramId> {
        self.0.range(range).next().map(|(&id, _)| id)
    }
}
