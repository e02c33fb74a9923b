//! Programs that some executors cannot take: another version of Driftwood stored them, which the
//! cluster's format level is meant to prevent, or they are too large.
//!
//! The program is not to blame. It is offered to the other executors, and then waits for one that has
//! not refused. Refusals are not saved, so a new leader asks everybody once more.

use std::collections::BTreeSet;

use driftwood_protocol::control::Outcome;
use driftwood_protocol::{Boot, Epoch, Position, ProgramId};

use super::Cluster;
use super::fleet::{Activity, Program};
use super::problems::programs_wait;
use crate::records::Key;
use crate::view::Ending;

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
        let text =
            format!("{} could not read it: {last_reason}", self.fleet.executors()[&owner].name);
        self.record_event(self.fleet.programs()[&id].spec.name.clone(), text);
        self.refuse(id, Refusals { by: [owner].into(), last_reason, remedy: "of another version" });
    }

    /// It is saved and never lowered, since a machine that is down looks like one that has gone for good.
    pub(super) fn note_room(&mut self, bytes: u64) {
        if bytes > self.settings.largest_room_bytes {
            self.settings.largest_room_bytes = bytes;
            self.unsaved.urgently(Key::Settings);
        }
    }

    /// A program fails only if it asks for more than it has ever had, and no executor has had that much.
    /// One that merely cannot be restored has come from a larger executor, which may come back.
    pub(super) fn handle_no_room(&mut self, owner: Boot, id: ProgramId, at: Position, bytes: u64) {
        let program = &self.fleet.programs()[&id];
        let asks_for_more =
            program.activity == Activity::Running || program.record.epoch == Epoch(1);
        self.end_incarnation(id, Position(0)..at, Ending::GivenUp);
        let most = self.settings.largest_room_bytes;
        let need = format!("it needs {} MiB of memory", bytes.div_ceil(1 << 20));
        if asks_for_more && most < bytes {
            let text = format!(
                "{need}, and no executor has room for more than {} MiB, a quarter of its own; \
                 start a larger executor, and `driftwood retry` it",
                most >> 20
            );
            return self.end_program(id, Outcome::Failed(text));
        }
        // One that this leader has yet to hear from shows no room at all, and may have plenty.
        let rooms =
            self.fleet.executors().iter().map(|(&boot, it)| (boot, it.vitals.memory.room_bytes()));
        let too_small = rooms.filter(|(_, room)| (1..bytes).contains(room)).map(|(boot, _)| boot);
        let by = too_small.chain([owner]).collect();
        let text =
            format!("left {}, which is too small: {need}", self.fleet.executors()[&owner].name);
        self.record_event(self.fleet.programs()[&id].spec.name.clone(), text);
        self.refuse(id, Refusals { by, last_reason: need, remedy: "with more memory" });
    }

    fn refuse(&mut self, id: ProgramId, mut refusals: Refusals) {
        let earlier = self.program(id).refusals.take().into_iter().flat_map(|it| it.by);
        refusals.by.extend(earlier.filter(|boot| self.fleet.executors().contains_key(boot)));
        self.program(id).refusals = Some(Box::new(refusals));
        self.reassign(id, None);
    }

    /// What `status` says of programs that wait because they have been refused.
    pub(super) fn compatibility_problem(&self) -> Option<String> {
        let unassigned = self.fleet.each(self.fleet.unassigned());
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
