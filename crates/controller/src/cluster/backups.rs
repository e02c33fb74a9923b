//! The leader's part in a [backup](crate::backup): it deletes nothing meanwhile, and hands out its records.

use std::collections::BTreeSet;
use std::ops::Bound;

use driftwood_protocol::control::{Order, millis};
use driftwood_protocol::{Boot, ProgramId, Spec};

use super::fleet::Program;
use super::goals::Goal;
use super::{Cluster, RequestId};
use crate::backup::{Catalog, Page, SavedProgram};
use crate::check_name;
use crate::records::{Key, Pinned, Secrets};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, NotFound, Pending};

const BACKUPS_MAX: usize = 8;
/// A page keeps the leader busy for a few milliseconds.
const PAGE_PROGRAMS: usize = 512;

/// Each but `Locate` has the backup's id.
#[derive(Clone, Debug)]
pub enum BackupStep {
    Begin(String),
    /// It is refused if anything may have been deleted since the beginning, from what was pinned.
    Renew(String, Pinned),
    /// For a moment, start and remove no children in the families of these programs. It replaces the last list.
    Freeze(String, BTreeSet<ProgramId>),
    /// Find out how far a log is durable. The answer is only `Done` if its executor has ended.
    Locate(Boot),
    End(String),
}

impl Cluster {
    pub(super) fn step_backup(
        &mut self,
        request: RequestId,
        step: BackupStep,
    ) -> Result<Goal, Refusal> {
        match step {
            BackupStep::Begin(id) if self.pinned_by(&id).is_ok() => {}
            BackupStep::Begin(id) => {
                check_name("a backup", &id)?;
                self.check_may_begin_backup()?;
                self.record_event(format!("backup {id}"), "has begun");
                self.settings.pin(id, Pinned::StoreAndJournal, self.now, &mut self.unsaved);
            }
            BackupStep::Renew(id, what) => {
                let what = self.pinned_by(&id)?.min(what);
                self.settings.pin(id, what, self.now, &mut self.unsaved);
            }
            BackupStep::Freeze(id, members) => {
                self.pinned_by(&id)?;
                self.settings.freeze(id, members, self.now);
            }
            BackupStep::Locate(log) => return self.locate(request, log),
            BackupStep::End(id) => {
                if self.settings.unpin(&id, &mut self.unsaved) {
                    self.record_event(format!("backup {id}"), "has ended");
                }
            }
        }
        Ok(Goal::Saved(Key::Settings))
    }

    fn check_may_begin_backup(&self) -> Result<(), Refusal> {
        self.check_not_restoring()?;
        if self.settings.record().backups.len() >= BACKUPS_MAX {
            return Err(Conflict
                .because(format!("{BACKUPS_MAX} backups are under way already"))
                .help("one whose command was killed is forgotten after two minutes"));
        }
        Ok(())
    }

    fn locate(&mut self, request: RequestId, log: Boot) -> Result<Goal, Refusal> {
        match self.membership.saved_boots().get(&log) {
            None => Err(NotFound.because(format!("there is no log {log}"))),
            Some(boot) if boot.ended_at_ms.is_some() => Ok(Goal::Confirmed),
            Some(_) => {
                self.order(log, Order::Locate(request.0));
                Ok(Goal::Located)
            }
        }
    }

    pub(super) fn forget_silent_backups(&mut self) {
        if let Some(id) = self.settings.silent_backup(self.now) {
            self.settings.unpin(&id, &mut self.unsaved);
            self.record_event(format!("backup {id}"), "was given up, since its command is silent");
        }
    }

    fn pinned_by(&self, backup: &str) -> Result<Pinned, Refusal> {
        self.settings.record().backups.get(backup).copied().ok_or_else(|| {
            Conflict.because(format!("backup {backup:.100} is not under way")).help(
                "a cluster gives up one that it has not heard of for two minutes; make another",
            )
        })
    }

    fn check_may_hand_out(&self, backup: &str) -> Result<(), Refusal> {
        if !self.unreadable.is_empty() {
            return Err(Conflict
                .because("some records are unreadable, and would be missing from the backup")
                .help("see `driftwood status`"));
        }
        self.pinned_by(backup).and(self.check_not_restoring())
    }

    /// Some programs from an id on, as the next leader would find them.
    pub(crate) fn backup_page(&self, backup: &str, from: ProgramId) -> Result<Page, Refusal> {
        self.check_may_hand_out(backup)?;
        let (mut programs, mut next) = (Vec::new(), self.fleet.first_from(Bound::Included(from)));
        let mut relatives = BTreeSet::new();
        while let Some(program) = next.and_then(|id| self.fleet.program(id))
            && programs.len() + relatives.len() < PAGE_PROGRAMS
        {
            let mut family = self.families.family(program.id());
            if family.iter().any(|id| *id < program.id()) {
                family = vec![program.id()];
            }
            // Its spec may be newer than its saved record.
            let is_unsaved = |it: &&Program| {
                it.saved.is_some() && (it.is_spec_dirty || it.saving.is_some() && it.is_saving_spec)
            };
            if let Some(unsaved) = self.fleet.each(&family).find(is_unsaved) {
                if programs.is_empty() {
                    return Err(Pending.because(format!("`{}` is being saved", unsaved.spec.name)));
                }
                break;
            }
            relatives.extend(family);
            relatives.remove(&program.id());
            programs.extend(self.saved_program(program));
            next = self.fleet.first_from(Bound::Excluded(program.id()));
        }
        let relatives =
            self.fleet.each(&relatives).filter_map(|it| self.saved_program(it)).collect();
        let (next_id, total) = (self.fleet.next_id(), self.fleet.names().len() as u64);
        Ok(Page { programs, relatives, next_id, next, total })
    }

    fn saved_program(&self, program: &Program) -> Option<SavedProgram> {
        let mut record = program.saved.clone()?;
        if let Some(owner) = record.owner() {
            // The log may have been trimmed to its watermarks.
            let saved = self.membership.saved_boots().get(&owner).map(|it| it.watermarks);
            let reported = self.fleet.executor(owner).map(|it| it.vitals.watermarks);
            saved.into_iter().chain(reported).for_each(|it| record.history.narrow(it));
        }
        let access = self.accesses.wanted().get(&program.id()).cloned();
        let former_specs = program.former_specs.clone();
        Some(SavedProgram { spec: Spec::clone(&program.spec), record, access, former_specs })
    }

    pub(crate) fn backup_catalog(&self, backup: &str) -> Result<Catalog, Refusal> {
        self.check_may_hand_out(backup)?;
        Ok(Catalog {
            apps: self
                .apps
                .deployed()
                .keys()
                .flat_map(|it| self.apps.revisions(it))
                .cloned()
                .collect(),
            modules: self.apps.modules().keys().cloned().collect(),
            secrets: Secrets { url_key: Default::default(), ..self.secrets.record().clone() },
            quotas: self.settings.record().quotas.clone(),
            edition: self.settings.record().edition,
            clock_ms: millis(self.settings.clock(self.now)),
            sleep_lead_ms: self.settings.record().sleep_clock.map(|it| it.lead_ms),
            next_id: self.fleet.next_id(),
        })
    }
}
