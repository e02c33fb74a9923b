//! Programs that some executors cannot read, because another version of Driftwood stored them.
//!
//! The cluster's format level is meant to prevent this. If it happens all the same, the program is
//! not to blame: it is offered to each executor in turn, and then waits for one that has not refused.
//! Refusals are not saved, so a new leader asks everybody once more.

use std::collections::BTreeSet;

use driftwood_protocol::{Boot, Position, ProgramId};

use super::Cluster;
use super::problems::programs_wait;
use super::program::Program;
use crate::view::Ending;

/// Who has failed to read a program. An executor's build lasts as long as its boot, and so does this.
pub struct Refusals {
    by: BTreeSet<Boot>,
    last_reason: String,
}

impl Program {
    pub fn is_refused_by(&self, executor: Boot) -> bool {
        self.refusals.as_ref().is_some_and(|refusals| refusals.by.contains(&executor))
    }
}

impl Cluster {
    pub(super) fn handle_unreadable(
        &mut self,
        owner: Boot,
        id: ProgramId,
        at: Position,
        why: String,
    ) {
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        let last_reason = why.replace('\n', "; ");
        let text = format!("{} could not read it: {last_reason}", self.executors[&owner].name);
        self.record_event(self.programs[&id].spec.name.clone(), text);

        let earlier = self.program(id).refusals.take().into_iter().flat_map(|it| it.by);
        let by = earlier.filter(|boot| self.executors.contains_key(boot)).chain([owner]).collect();
        self.program(id).refusals = Some(Box::new(Refusals { by, last_reason }));
        self.reassign(id, None);
    }

    /// What `status` says of programs that wait because they have been refused.
    pub(super) fn compatibility_problem(&self) -> Option<String> {
        let unassigned = self.unassigned.keys().map(|id| &self.programs[id]);
        let mut refused = unassigned.filter_map(|it| Some((&it.spec.name, it.refusals.as_ref()?)));
        let (name, refusals) = refused.next()?;
        Some(format!(
            "{} for an executor of another version, and nothing is lost; `{name}` was refused because {}",
            programs_wait(1 + refused.count()),
            refusals.last_reason
        ))
    }
}
