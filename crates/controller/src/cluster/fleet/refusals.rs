//! Programs that some executors cannot take: another version of Driftwood stored them, which the
//! cluster's format level is meant to prevent, or they are too large.
//!
//! The program is not to blame. It is offered to the other executors, and then waits for one that has
//! not refused. Refusals are not saved, so a new leader asks everybody once more.

use std::collections::BTreeSet;

use driftwood_protocol::{Boot, ProgramId};

use super::{Fleet, Program};
use crate::cluster::names::programs_wait;

/// Who cannot take a program. An executor's build and capacity last as long as its boot, and so does
/// this.
pub struct Refusals {
    by: BTreeSet<Boot>,
    last_reason: String,
    /// What kind of executor would do.
    remedy: &'static str,
}

impl Program {
    pub fn is_refused_by(&self, executor: Boot) -> bool {
        self.refusals.as_ref().is_some_and(|refusals| refusals.by.contains(&executor))
    }
}

impl Fleet {
    pub fn handle_unreadable(&mut self, id: ProgramId, by: Boot, last_reason: String) {
        self.refuse(id, Refusals { by: [by].into(), last_reason, remedy: "of another version" });
    }

    /// The program needs so many `bytes`, which rules out every executor that is too small.
    pub fn handle_too_large(&mut self, id: ProgramId, by: Boot, bytes: u64, last_reason: String) {
        // One that this leader has yet to hear from shows no room at all, and may have plenty.
        let executors = self.executors.values();
        let too_small = executors.filter(|it| (1..bytes).contains(&it.vitals.memory.room_bytes()));
        let by = too_small.map(|it| it.boot).chain([by]).collect();
        self.refuse(id, Refusals { by, last_reason, remedy: "with more memory" });
    }

    fn refuse(&mut self, id: ProgramId, mut refusals: Refusals) {
        let earlier = self.program(id).and_then(|it| it.refusals.as_ref());
        let earlier = earlier.into_iter().flat_map(|it| &it.by);
        refusals.by.extend(earlier.filter(|boot| self.executors.contains_key(boot)));
        self.change(id, |program| program.refusals = Some(Box::new(refusals)));
    }

    /// What `status` says of programs that wait because they have been refused.
    pub fn refusal_problem(&self) -> Option<String> {
        let unassigned = self.each(self.unassigned());
        let mut refused = unassigned.filter_map(|it| Some((&it.spec.name, it.refusals.as_ref()?)));
        let (name, refusals) = refused.next()?;
        Some(format!(
            "{} for an executor {}, and nothing is lost; `{name}` was refused because {}",
            programs_wait(1 + refused.count()),
            refusals.remedy,
            refusals.last_reason
        ))
    }
}
