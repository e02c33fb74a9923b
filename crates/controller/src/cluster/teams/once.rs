//! Carries a command out once, however often it is sent and however late a try arrives.
//!
//! Each try has the command's id, and a **stamp**: the last serial of the audit log that a leader had saved
//! when the caller last heard from one.
//!
//! - A try whose stamp is older than the last try at its target does nothing. Its caller, if it still waits,
//!   sends another with the new stamp. So a try that was given up cannot undo what came after it.
//! - A try whose command has a [receipt](super::receipts) waits for the same goal. It acts only to make up
//!   for what was lost with a leader, since a command may take several commits. If the program has been rewound
//!   since the first try, whoever asked for that, the repeat is refused.

use driftwood_protocol::{KeyId, ProgramId};
use sha2::{Digest, Sha256};

use super::Caller;
use super::receipts::Begun;
use crate::cluster::copies::changes_a_path;
use crate::cluster::fleet::Program;
use crate::cluster::goals::Goal;
use crate::cluster::{BackupStep, Cluster, Command, RestoreStep};
use crate::records::{Key, Receipt};
use crate::view::RefusalKind::Conflict;
use crate::view::{Fork, ProgramView, Refusal, Rewind, Start};

/// One team must not be able to choose a name that has the digest of another's.
pub fn digest(parts: &[&str]) -> u64 {
    u64::from_be_bytes(*Sha256::digest(parts.join("\0")).first_chunk().expect("it is longer"))
}

impl Command {
    /// What it changes, unless a late or a second try is harmless.
    fn target(&self) -> Option<u64> {
        Some(match self {
            Self::On(_, command) | Self::By(_, command) => return command.target(),
            Self::Deploy(app) | Self::DeployCanary(app, _) => digest(&["app", &app.manifest.name]),
            Self::RemoveApp(app) | Self::Steer(app, ..) => digest(&["app", app]),
            Self::SetQuota(app, _) | Self::ChangeQuota(app, _) => digest(&["quota", app]),
            Self::Start(Start { name, .. })
            | Self::Fork(_, Fork { name, .. })
            | Self::Stop(name)
            | Self::ForceStop(name)
            | Self::Retry(name, _)
            | Self::Rewind(name, _)
            | Self::Remove(name) => digest(&["program", name]),
            Self::Migrate(name, _) => digest(&["executor of", name]),
            Self::Upgrade(name, _) => digest(&["code of", name]),
            Self::Release(name, _) => digest(&["hold of", name]),
            Self::Copy(name, work) if changes_a_path(work) => digest(&["files of", name]),
            Self::RotateUrl(name) => digest(&["URL of", name]),
            Self::SetProgramSecret(program, name, ..)
            | Self::RemoveProgramSecret(program, name) => digest(&["secret of", program, name]),
            Self::SetSecret(name, ..) | Self::RemoveSecret(name) => digest(&["secret", name]),
            Self::CreateToken(id, _) | Self::RevokeToken(id) => digest(&["token", id]),
            Self::Drain(node, _) | Self::Undrain(node) => digest(&["drain", node]),
            Self::Cordon(node) | Self::Uncordon(node) => digest(&["cordon", node]),
            Self::Forget(node) => digest(&["node", node]),
            Self::RotateKey | Self::RetireKeys => digest(&["keys"]),
            Self::ClaimStore => digest(&["custody"]),
            Self::Backup(BackupStep::Begin(id) | BackupStep::End(id)) => digest(&["backup", id]),
            Self::Restore(_, RestoreStep::Begin | RestoreStep::Finish) => digest(&["restore"]),
            Self::Backup(_)
            | Self::Restore(..)
            | Self::Reserve(..)
            | Self::Enrol
            | Self::CountKeys
            | Self::Ticket(..)
            | Self::ReadConsole(..)
            | Self::ListStreams(_)
            | Self::ReadPast(..)
            | Self::DryRun(_)
            | Self::Record(_)
            | Self::Copy(..) => return None,
        })
    }

    /// What all its tries have in common. A rewind's `request` needs no header beside it.
    fn call(&self, caller: &Caller) -> Option<u64> {
        match self.inner() {
            Self::Rewind(_, Rewind { request: Some(request), .. }) => Some(digest(&[request])),
            _ => caller.id,
        }
    }

    pub(in crate::cluster) fn is_change(&self) -> bool {
        self.target().is_some()
    }

    /// Whether a second try would undo a rewind that came after the first.
    fn yields_to_rewind(&self) -> bool {
        matches!(
            self.inner(),
            Self::Stop(_) | Self::ForceStop(_) | Self::Release(..) | Self::Upgrade(..)
        )
    }

    /// Whether a try that finds nothing there has reached the goal of an earlier one.
    pub(super) fn is_removal(&self) -> bool {
        matches!(
            self.inner(),
            Self::RemoveApp(_)
                | Self::RemoveSecret(_)
                | Self::RemoveProgramSecret(..)
                | Self::RevokeToken(_)
                | Self::Forget(_)
        )
    }
}

impl Program {
    /// It differs after each rewind, and is 0 before the first.
    fn rewind_digest(&self) -> u64 {
        self.record.rewound.as_ref().map_or(0, |it| digest(&[&it.request, &it.at_ms.to_string()]))
    }
}

/// What is to be done with a try.
pub enum Course {
    Begin,
    /// It is a repeat, which is safe to carry out again. If what it removes is gone, this is its goal.
    Redo(Goal),
    /// It is a repeat, and only waits.
    Join(Goal),
}

impl Cluster {
    pub(super) fn course_of(
        &mut self,
        caller: &Caller,
        command: &Command,
    ) -> Result<Course, Refusal> {
        let Some(target) = command.target() else { return Ok(Course::Begin) };
        let (log, receipts) = (&self.teams.audit_log, &self.teams.receipts);
        let current = receipts.last_try(target)..=log.saved_serial();
        let begun = self.begun(caller, command);
        let is_current = caller.stamp.is_none_or(|it| current.contains(&it));
        // No further try would fare better.
        if let (false, None, Command::On(id, command)) = (is_current, begun, command) {
            self.check_name_is_its(*id, command)?;
        }
        // Callers that give no id share one place in the queue.
        if !self.teams.turns.admit(target, caller.id.unwrap_or(0), is_current, self.now) {
            return Err(Refusal::stale());
        }
        match begun {
            Some(begun) => self.course_of_repeat(command.inner(), begun),
            None => Ok(Course::Begin),
        }
    }

    pub(crate) fn rewind_digest_of(&self, name: &str) -> u64 {
        self.fleet.named(name).map_or(0, Program::rewind_digest)
    }

    /// What is known of the command, if an earlier try has begun it.
    pub(super) fn begun(&self, caller: &Caller, command: &Command) -> Option<Begun> {
        self.teams.receipts.begun(command.target()?, command.call(caller)?)
    }

    fn course_of_repeat(&self, command: &Command, begun: Begun) -> Result<Course, Refusal> {
        let Begun { program, made, is_superseded, last_rewind } = begun;
        if !matches!(command, Command::Remove(_) if made > 0) {
            self.check_name_is_its(ProgramId(program), command)?;
        }
        let program = command.program().and_then(|name| self.fleet.named(name));
        if let Some(it) =
            program.filter(|it| last_rewind.is_some_and(|was| was != it.rewind_digest()))
        {
            return Err(Conflict
                .because(format!("`{}` has been rewound since this call's first try", it.spec.name))
                .help("if you still mean it, make a new call"));
        }
        let runs_on = program.is_some_and(|it| it.record.outcome.is_none() && !it.record.stopping);
        let join_if = |is_done, goal| if is_done { Course::Join(goal) } else { Course::Begin };
        let goal = match command {
            Command::Start(Start { name, request, .. })
            | Command::Fork(_, Fork { name, request, .. }) => {
                return match self.check_new_name(name, request.as_ref())? {
                    Some(id) => Ok(Course::Join(Goal::Live(id))),
                    // A fork is made only once its parent's past is known.
                    None if matches!(command, Command::Fork(..)) && made == 0 && !is_superseded => {
                        Ok(Course::Begin)
                    }
                    None => Err(Conflict
                        .because(format!("`{name}` is gone again, and may have run meanwhile"))
                        .help("run the command again to make another")),
                };
            }
            Command::Rewind(name, how) if is_superseded && !self.knows_rewind(name, how) => {
                return Err(Conflict
                    .because(format!("a later command has acted on `{name}`"))
                    .help("`driftwood events` shows whether it was rewound before that"));
            }
            Command::Stop(name) | Command::ForceStop(name) if is_superseded && runs_on => {
                return Err(Conflict
                    .because(format!("a later command has made `{name}` run again"))
                    .help("if you still mean it, make a new call"));
            }
            Command::Remove(_) if made > 0 => {
                let id = ProgramId(made);
                return Ok(join_if(!self.fleet.contains(id), Goal::Gone(id)));
            }
            Command::Remove(name) | Command::RotateUrl(name) if made == 0 => {
                let is_done = self.door.reservations.tenure(name).is_none();
                return Ok(join_if(is_done, Goal::tickets_revoked(name)));
            }
            Command::RotateUrl(name) => {
                let id = self.program_named(name)?;
                return Ok(join_if(self.url_generation(id) >= made, Goal::AccessInForce(id)));
            }
            Command::Upgrade(name, _) => {
                let ProgramView { id, revision, .. } = self.inspect(name)?.program;
                let is_done = revision == Some(made) && self.latest_revision(id) != made;
                return Ok(join_if(is_done, Goal::Live(id)));
            }
            Command::RotateKey => {
                let key = KeyId(made);
                return Ok(join_if(self.keys.ring().newest() >= key, Goal::Rotated(key)));
            }
            Command::Deploy(app) | Command::DeployCanary(app, _) => {
                Goal::Deployed(app.manifest.name.clone())
            }
            Command::RemoveApp(app) | Command::Steer(app, ..) => Goal::Deployed(app.clone()),
            Command::SetSecret(..) | Command::RemoveSecret(_) => Goal::SecretsInForce,
            Command::SetProgramSecret(name, ..) | Command::RemoveProgramSecret(name, _) => {
                Goal::AccessInForce(self.program_named(name)?)
            }
            Command::CreateToken(..) | Command::RevokeToken(_) => Goal::Saved(Key::Tokens),
            Command::Drain(node, _) => Goal::Drained(node.clone()),
            Command::Undrain(node) => Goal::Undrained(node.clone()),
            Command::SetQuota(app, _) | Command::ChangeQuota(app, _) => {
                Goal::QuotaInForce(app.clone())
            }
            Command::Cordon(_) | Command::Uncordon(_) | Command::Forget(_) => {
                Goal::Saved(Key::Settings)
            }
            // Nothing else undoes the others, or they name their epoch, or the program's host knows a repeat.
            _ => return Ok(Course::Begin),
        };
        Ok(match (is_superseded, command.is_removal()) {
            (true, _) => Course::Join(goal),
            (false, true) => Course::Redo(goal),
            (false, false) => Course::Begin,
        })
    }

    /// What is known of it before the command begins. There is none if a repeat is harmless.
    pub(super) fn receipt_for(&self, caller: &Caller, command: &Command) -> Option<Receipt> {
        let name = command.inner().program();
        let program = name.and_then(|it| self.fleet.names().get(it)).map_or(0, |id| id.0);
        let rewindable =
            name.filter(|_| command.yields_to_rewind()).and_then(|it| self.fleet.named(it));
        let last_rewind = rewindable.map(Program::rewind_digest);
        let (target, call) = (command.target()?, command.call(caller).unwrap_or(0));
        Some(Receipt { target, call, program, last_rewind, ..Receipt::default() })
    }

    pub(super) fn made_for(&self, goal: &Goal) -> u64 {
        match *goal {
            Goal::Gone(id) | Goal::Live(id) => id.0,
            Goal::Upgraded(id, _) => self.latest_revision(id),
            Goal::AccessInForce(id) => self.url_generation(id),
            Goal::Rotated(key) => key.0,
            _ => 0,
        }
    }

    fn latest_revision(&self, id: ProgramId) -> u64 {
        let revisions =
            self.fleet.program(id).and_then(|it| self.apps.revisions(&it.spec.app).ok());
        revisions.map_or(0, |it| it.current().number)
    }

    fn url_generation(&self, id: ProgramId) -> u64 {
        self.accesses.wanted().get(&id).map_or(0, |it| it.url_generation.into())
    }
}
