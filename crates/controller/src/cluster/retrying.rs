//! `retry`: a failed or diverged program runs again from the end of its journal.

use std::sync::Arc;

use driftwood_protocol::{Epoch, ProgramId, Spec};

use super::Cluster;
use super::commands::check_has_reached;
use crate::records::{Key, Overrides};
use crate::view::Refusal;
use crate::view::RefusalKind::Conflict;

impl Cluster {
    /// It gets the `memory` of its app's latest deployment, if that is more, and no earlier rollout takes that back.
    pub(super) fn retry(
        &mut self,
        name: &str,
        from_epoch: Option<Epoch>,
    ) -> Result<ProgramId, Refusal> {
        let program = self.named_program(name)?;
        check_has_reached(program, from_epoch)?;
        let (id, is_unassigned) = (program.id(), program.needs_owner_at.is_some());
        if from_epoch.is_some_and(|seen| seen < program.record.epoch || is_unassigned) {
            return Ok(id);
        }
        if program.record.outcome.is_none() || !program.needs_module() || program.removed {
            return Err(Conflict.because(format!("`{name}` has neither failed nor diverged")));
        }
        // It could not run, and its users, who are now turned away, would wait for it.
        if self.audit.has_lost(program, &self.audit_facts()) {
            let why = format!("no good copy can be found of any checkpoint of `{name}`");
            return Err(Conflict
                .because(why)
                .help("`driftwood status` says how to bring one back"));
        }
        let deployed = self.apps.deployed().get(&program.spec.app);
        let memory_bytes = deployed.map_or(0, |it| it.manifest.memory_bytes);
        let (spec, serial) = (program.spec.clone(), self.last_rollout_of(program));
        self.check_quota(&spec.app, 1, spec.memory_bytes.max(memory_bytes))?;
        self.fleet.change(id, |it| {
            it.record.hold = it.record.hold_to_run();
            (it.record.outcome, it.record.is_left_behind) = (None, false);
        });
        if memory_bytes > spec.memory_bytes {
            let text = format!("may now use {} MiB of memory", memory_bytes >> 20);
            self.record_event(spec.name.clone(), text);
            self.replace_spec(id, Arc::new(Spec { memory_bytes, ..Spec::clone(&spec) }));
            self.add_overrides(id, Overrides { memory: serial, ..Overrides::default() });
        }
        self.unsaved.urgently(Key::Program(id));
        self.reassign(id, None);
        Ok(id)
    }
}
