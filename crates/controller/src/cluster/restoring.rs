//! The leader's part in restoring a [backup](crate::backup): it takes the records in.
//!
//! Until the last step no program runs, changes or is removed, and nothing is deleted. So any step can be
//! repeated, under any leader.

use std::collections::BTreeSet;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Outcome;
use driftwood_protocol::long_sleep::ModuleUse;

use super::fleet::Program;
use super::goals::Goal;
use super::secrets::ClusterSecrets;
use super::{Cluster, Command};
use crate::backup::{Catalog, RestoreStage, SavedProgram};
use crate::check_name;
use crate::records::{Key, Revisions, Secrets};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, Pending};

/// Leaves room to count on.
const ID_MAX: ProgramId = ProgramId(u64::MAX / 2);

/// In their order. The objects and logs that the records name must be in the stores before those.
#[derive(Clone, Debug)]
pub enum RestoreStep {
    Begin,
    /// In the order of their ids, with every span closed.
    Programs(Vec<SavedProgram>),
    Catalog(Box<Catalog>),
    Finish,
}

impl Command {
    pub(super) fn would_disturb_restore(&self) -> bool {
        self.program().is_some()
            || matches!(
                self,
                Self::Reserve(..)
                    | Self::Deploy(_)
                    | Self::DeployCanary(..)
                    | Self::Steer(..)
                    | Self::RemoveApp(_)
                    | Self::SetSecret(..)
                    | Self::RemoveSecret(_)
            )
    }
}

impl Cluster {
    pub(super) fn step_restore(
        &mut self,
        backup: String,
        step: RestoreStep,
    ) -> Result<Goal, Refusal> {
        let (subject, is_restoring) = (format!("backup {backup}"), self.check_restoring(&backup));
        match step {
            RestoreStep::Begin if is_restoring.is_ok() => {}
            RestoreStep::Begin => {
                if self.check_may_restore(&backup)? == RestoreStage::Finished {
                    return is_restoring.map(|()| Goal::Restored);
                }
                self.settings.set_restoring(Some(backup), &mut self.unsaved);
                self.record_event(subject, "is being restored");
            }
            RestoreStep::Programs(all) => {
                return is_restoring.and_then(|()| self.restore_programs(all));
            }
            RestoreStep::Catalog(it) => {
                return is_restoring.and_then(|()| self.restore_catalog(*it));
            }
            RestoreStep::Finish if self.settings.restoring().is_none() => {
                return Ok(Goal::Restored);
            }
            RestoreStep::Finish => {
                is_restoring?;
                self.settings.set_restoring(None, &mut self.unsaved);
                let gone = self.families.parents().filter(|id| !self.fleet.contains(*id));
                self.tie_up(&BTreeSet::from_iter(gone));
                self.record_event(subject, "has been restored");
                return Ok(Goal::Restored);
            }
        }
        Ok(Goal::Saved(Key::Settings))
    }

    /// A backup has no machine code, and programs serve nobody until executors have compiled it.
    pub(super) fn check_restored(&self) -> Result<(), Refusal> {
        self.check_saved(&Key::Settings)?;
        let modules = self.apps.modules().keys();
        let mut needed =
            modules.filter(|it| self.idle_modules.use_of(it, &self.apps) == ModuleUse::Loaded);
        needed.try_for_each(|it| self.check_loaded(it)).map_err(|refusal| {
            refusal.help(
                "the backup is restored, and its programs run once their modules are compiled",
            )
        })
    }

    /// Refuses unless the cluster has never been used, or has only restored all or some of this backup. Says
    /// how far that has got.
    ///
    /// To be empty is not enough. The deletion of a removed program or module may still be on its way, and
    /// the backup's have the same ids.
    pub(crate) fn check_may_restore(&self, backup: &str) -> Result<RestoreStage, Refusal> {
        check_name("a backup", backup)?;
        let has_records = self.fleet.next_id() > ProgramId(1) || !self.apps.deployed().is_empty();
        let is_used = has_records
            || self.settings.record().edition.0 > 0
            || !self.secrets.record().values.is_empty()
            || !self.unreadable.is_empty();
        match self.settings.restoring() {
            Some(other) if other != backup => Err(Conflict
                .because(format!("this cluster is in the middle of restoring backup {other}"))
                .help(format!("finish that with `--id {other}`, or start a new cluster"))),
            None if self.settings.record().restored.as_deref() == Some(backup) => {
                Ok(RestoreStage::Finished)
            }
            None if is_used => Err(Conflict
                .because("this cluster is not empty: it has, or has had, programs, apps or secrets")
                .help("restore into a new cluster, with stores of its own")),
            _ if has_records => Ok(RestoreStage::HasObjects),
            _ => Ok(RestoreStage::LacksObjects),
        }
    }

    pub(crate) fn check_restoring(&self, backup: &str) -> Result<(), Refusal> {
        match self.settings.restoring() == Some(backup) {
            true => Ok(()),
            false => Err(Conflict.because(format!("backup {backup:.100} is not being restored"))),
        }
    }

    /// After a command that changes what was restored, the restore cannot be run again.
    pub(super) fn admit_beside_restore(&mut self, command: &Command) -> Result<(), Refusal> {
        if command.would_disturb_restore() {
            self.check_not_restoring()?;
            if command.is_change() {
                self.settings.forget_restored(&mut self.unsaved);
            }
        }
        Ok(())
    }

    pub(super) fn check_not_restoring(&self) -> Result<(), Refusal> {
        self.restore_problem().map_or(Ok(()), |why| Err(Conflict.because(why)))
    }

    pub(super) fn restore_problem(&self) -> Option<String> {
        Some(format!(
            "backup {} is being restored, and no program runs until that is over: if \
             `driftwood backup restore` was interrupted, run it again",
            self.settings.restoring()?
        ))
    }

    /// Commits take programs in the order of their ids, so all below the next id are here already.
    fn restore_programs(&mut self, programs: Vec<SavedProgram>) -> Result<Goal, Refusal> {
        let is_sound = |it: &SavedProgram| {
            it.spec.id < ID_MAX && it.record.spans().all(|span| span.to.is_some())
        };
        if !programs.iter().all(is_sound) || !programs.is_sorted_by_key(|it| it.spec.id) {
            return Err(Invalid.because("these are not the programs of a backup"));
        }
        let ids = programs.iter().map(|it| it.spec.id);
        let keys = ids.flat_map(|id| [Key::Access(id), Key::Program(id)]).rev().collect();
        for program in programs {
            if program.spec.id >= self.fleet.next_id() {
                self.free_name(&program.spec.name)?;
                self.restore_program(program);
            }
        }
        Ok(Goal::AllSaved(keys))
    }

    /// A program that was removed during the backup may be in it, beside a later one of the same name.
    fn free_name(&mut self, name: &str) -> Result<(), Refusal> {
        let Some(earlier) = self.fleet.named(name) else { return Ok(()) };
        let id = earlier.id();
        if earlier.record.outcome.is_none() {
            self.end_program(id, Outcome::Stopped);
        }
        self.delete_program(id);
        Err(Pending.because(format!("an earlier `{name}` is being removed")))
    }

    fn restore_program(&mut self, saved: SavedProgram) {
        let SavedProgram { spec, record, access, former_specs } = saved;
        let (id, mut program) = (spec.id, Program::new(spec, record));
        program.former_specs = former_specs;
        program.record.standbys.clear();
        if program.has_past() {
            let epoch = program.record.epoch;
            program.record.hold_restored();
            // A long sleeper has no effect under way.
            if program.record.long_sleep.is_none() {
                // Only its owner knew whether it had been used since.
                program.record.unused_since_ms = None;
                program
                    .record
                    .history
                    .lineages_mut()
                    .for_each(|it| it.restored_after = Some(epoch));
            }
        }
        // A parent may count its effects again from a lower number, and no late request of the original's comes here.
        let record = &mut program.record;
        (record.started_by, record.kept_by, record.removals, record.forgotten_removal) =
            Default::default();
        self.add_program(program);
        self.unsaved.urgently(Key::Program(id));
        let changed = self.accesses.handle_restored(id, access);
        self.save_accesses(changed);
        // A secret may have been set after the parent was copied, and before the child.
        let has_parent = self.families.parent(id).is_none_or(|it| self.fleet.contains(it));
        if has_parent && self.has_secrets_to_pass_down(id) {
            self.pass_secrets_down(id);
        }
    }

    fn restore_catalog(&mut self, catalog: Catalog) -> Result<Goal, Refusal> {
        let name_of = |app: &Revisions| app.current().app.manifest.name.clone();
        catalog.apps.iter().try_for_each(|app| check_name("an app", &name_of(app)))?;
        self.settings.restore(&catalog, self.now, &mut self.unsaved)?;
        self.adopt_turn_quotas();
        self.teams.tokens.forget_clock();
        self.unsaved.urgently(Key::Tokens);
        self.fleet.raise_next_id(catalog.next_id.min(ID_MAX));
        let url_key = self.secrets.record().url_key.clone();
        self.secrets = ClusterSecrets::new(Secrets { url_key, ..catalog.secrets });
        let mut keys = vec![Key::Settings, Key::Secrets, Key::NextId];
        for app in catalog.apps {
            let name = name_of(&app);
            self.apps.handle_stored(&name, Some(app));
            keys.push(Key::App(name));
        }
        keys.iter().for_each(|key| self.unsaved.urgently(key.clone()));
        self.send_modules();
        self.credentials_changed();
        self.send_cluster_info();
        Ok(Goal::AllSaved(keys))
    }
}
