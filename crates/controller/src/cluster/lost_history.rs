//! Tells programs' archives what the [audit](super::audit) has found of the objects that only the store has.

use std::collections::BTreeSet;

use driftwood_protocol::ProgramId;
use driftwood_protocol::audit::{Condition, Object, Subject};

use super::Cluster;
use super::fleet::Program;
use super::names::Names;
use crate::records::inherited;
use crate::view::{Problem, ProblemKind};

impl Cluster {
    pub(super) fn handle_segment_lost(&mut self, segment: &Object) {
        let now_ms = self.clock_ms();
        for id in self.programs_that_name(segment) {
            self.change_archive(id, |it, _| it.handle_lost_segment(id, segment, now_ms));
            let text =
                format!("has lost a part of its history: the store lacks `{}`", segment.key());
            self.record_event_of(id, text);
        }
    }

    /// These are the `conditions` of some objects `of` one program.
    pub(super) fn handle_segments_read(
        &mut self,
        of: ProgramId,
        conditions: &[(Object, Condition)],
    ) {
        let has_losses = |it: &Program| it.record.archive.problem_until_ms().is_some();
        let has_losses = self.audit_facts().dependants(of).any(has_losses);
        for (segment, condition) in
            conditions.iter().filter(|it| matches!(it.0, Object::Segment(..)))
        {
            let is_old = *condition == Condition::UnderOldKey;
            if !(is_old || has_losses && *condition == Condition::Sound) {
                continue;
            }
            for id in self.programs_that_name(segment) {
                self.change_archive(id, |it, _| {
                    it.handle_found(segment);
                    is_old.then(|| it.handle_old_key(id, segment));
                });
                if is_old {
                    self.change_kept_history(id, |it| inherited::handle_old_key(it, segment));
                }
            }
        }
    }

    /// No holder has a layer that only points name, so nobody could mend it. Returns whether there is any damage
    /// to the programs whose layers `id` names, since a layer may come to be such a one.
    pub(super) fn forget_lost_points(&mut self, id: ProgramId) -> bool {
        let parents = self.fleet.program(id).into_iter().flat_map(|it| it.record.archive.parents());
        let subjects = parents.map(|it| it.id).chain([id]).map(Subject::Program);
        let damage = Vec::from_iter(subjects.flat_map(|it| self.audit.damage(&it)).cloned());
        let now_ms = self.clock_ms();
        for object in &damage {
            if let Object::Layer(of, layer) = *object
                && self.audit_facts().is_only_pinned(of, layer)
                && self.change_archive(id, |it, _| it.handle_lost_layer(id, of, layer, now_ms))
            {
                self.record_event_of(id, "has lost a checkpoint of its history".into());
            }
        }
        !damage.is_empty()
    }

    pub(super) fn lost_history_problems(&self) -> Vec<Problem> {
        let harmed = self.fleet.each(self.archiving.with_losses(self.clock_ms()));
        ProblemKind::History.of(Names::from_iter(harmed.map(|it| &it.spec.name)).list().map(|names| {
            format!(
                "the checkpoint store has lost a part of the history of {names}, so some turns cannot \
                 be read or gone back to: `driftwood events` names any object to put back from a backup"
            )
        }))
    }

    fn programs_that_name(&self, segment: &Object) -> BTreeSet<ProgramId> {
        let Subject::Program(of) = segment.subject() else { return Default::default() };
        let names_it = |it: &&Program| it.record.segments(it.id()).any(|it| it == *segment);
        self.audit_facts().dependants(of).filter(names_it).map(Program::id).collect()
    }
}
