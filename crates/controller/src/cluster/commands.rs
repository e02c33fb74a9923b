//! What operators ask for. Each command changes what is wanted, then waits for a goal.
//!
//! A caller whose leader died cannot know how far it got, and tries again. `teams/once.rs` sees that no
//! command is carried out twice. A name may be another program's by then, so such a caller also gives
//! [the id](Command::On).

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Binding, Order, Secret};
use driftwood_protocol::copy::Encoded;
use driftwood_protocol::edition::Edition;
use driftwood_protocol::ticket::{IssuedTicket, Terms};
use driftwood_protocol::trace::{Poll, Polled, Reader};
use driftwood_protocol::turn::Turn;
use driftwood_protocol::{Boot, Epoch, History, ModuleHash, Offset, ProgramId, Spec};

use super::fleet::Program;
use super::goals::Goal;
use super::{Cluster, Output, RequestId, millis};
use crate::manifest::{check_env, check_env_fits, check_new_program_name};
use crate::records::{App, Key, ProgramRecord};
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Pending};
use crate::view::{Drain, Fork, Migrate, Refusal, Retry, Rewind, Start};
use crate::view::{Quota, QuotaChange, Release, Share, StreamView, TokenRequest, Upgrade};

const REQUEST_BYTES_MAX: usize = 100;
const ANCHOR_DEADLINE: Duration = Duration::from_secs(30);

/// A request to change the cluster. Programs and nodes are named as people name them.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "commands travel in a box")]
pub enum Command {
    /// Keep this module in the store for a while, though no app uses it yet. It was named in this edition.
    Reserve(ModuleHash, Edition),
    /// Forget an app that has no programs.
    RemoveApp(String),
    /// Done once every live executor has loaded the module, which is in the store.
    Deploy(App),
    /// The same, and that share of the app's programs is to run it.
    DeployCanary(App, Share),
    /// Say which revision an app's programs are to run. Done once that is saved. The number is the same in all tries.
    Steer(String, super::Steer, Option<u64>),
    /// Done once the program is live or has ended.
    Start(Start),
    /// Done once the program is live on another executor.
    Migrate(String, Migrate),
    /// Done once the program is live with its app's latest deployment.
    Upgrade(String, Upgrade),
    /// Try that on a copy of the program.
    DryRun(String),
    /// Done once the new program is live or has ended.
    Fork(String, Fork),
    /// Done once the program is live at an earlier moment, or has ended.
    Rewind(String, Rewind),
    /// Let a held program's effects go. Done once that is saved.
    Release(String, Release),
    /// Done once the program has ended, which it does when its anchors have all that it wrote.
    Stop(String),
    /// The same, without waiting for that.
    ForceStop(String),
    /// Forget a program that has ended, and delete its data.
    Remove(String),
    /// Run a failed or diverged program again. Done once it is live or has ended again.
    Retry(String, Retry),
    /// Done once the node is safe to kill.
    Drain(String, Drain),
    /// Let a drained node take work again.
    Undrain(String),
    /// Keep new work away from an executor.
    Cordon(String),
    /// Undo that.
    Uncordon(String),
    /// Only put in the audit log that an executor gets a certificate.
    Enrol,
    /// Only put in the audit log that the checkpoint store is claimed.
    ClaimStore,
    /// Stop counting a node that is down as part of the cluster. It may join again.
    Forget(String),
    /// Done once every executor encrypts with a new key.
    RotateKey,
    /// Done once the stores have been read to see which keys are still needed.
    CountKeys,
    /// Delete the keys that the last count found to be unneeded.
    RetireKeys,
    /// Set a secret. An empty half of the binding stays as it was, or is left to the first deploy.
    SetSecret(String, Secret, Binding),
    /// Delete a secret, and its binding.
    RemoveSecret(String),
    /// Set a secret for one program: its name, and then as for the cluster's.
    SetProgramSecret(String, String, Secret, Binding),
    /// Delete one program's secret.
    RemoveProgramSecret(String, String),
    /// Give a program a new URL, and close the connections that were made with any other.
    RotateUrl(String),
    /// Make a ticket for a program, or for the one that a first request will create.
    Ticket(String, Terms),
    /// Read the program's stdout and stderr from an offset on.
    ReadConsole(String, Offset),
    /// List the program's connections and effects.
    ListStreams(String),
    /// Ask about the program's past, on the executor that has begun with that, if one has.
    ReadPast(String, Poll, Reader),
    /// Have the program's host carry out a request of `driftwood cp`.
    Copy(String, Encoded),
    /// Carry out a command that names a program, unless that name is no longer this program's.
    On(ProgramId, Box<Command>),
    /// Make a token with this id.
    CreateToken(String, TokenRequest),
    /// End one.
    RevokeToken(String),
    /// Replace an app's quota.
    SetQuota(String, Quota),
    /// Change some parts of it.
    ChangeQuota(String, QuotaChange),
    /// Take a step of a backup.
    Backup(super::BackupStep),
    /// Take a step of restoring the backup with this id.
    Restore(String, super::RestoreStep),
    /// Carry out a command if its caller may ask for that, and put it in the audit log.
    By(Arc<super::Caller>, Box<Command>),
    /// Only put a call in the audit log: one that was refused for this reason, or else a reading.
    Record(Option<Refusal>),
}

impl Command {
    /// Without the id that it may be [wrapped](Self::On) in.
    pub(super) fn inner(&self) -> &Self {
        if let Self::On(_, command) = self { command } else { self }
    }

    pub(crate) fn makes_a_program(&self) -> bool {
        match self {
            Self::On(_, command) | Self::By(_, command) => command.makes_a_program(),
            _ => matches!(self, Self::Start(_) | Self::Fork(..)),
        }
    }

    /// The name of the program that it acts on or reads.
    pub(super) fn program(&self) -> Option<&str> {
        match self {
            Self::Migrate(name, _)
            | Self::Upgrade(name, _)
            | Self::DryRun(name)
            | Self::Fork(name, _)
            | Self::Rewind(name, _)
            | Self::Release(name, _)
            | Self::Stop(name)
            | Self::ForceStop(name)
            | Self::Remove(name)
            | Self::Retry(name, _)
            | Self::SetProgramSecret(name, ..)
            | Self::RemoveProgramSecret(name, _)
            | Self::RotateUrl(name)
            | Self::Ticket(name, _)
            | Self::ReadConsole(name, _)
            | Self::Copy(name, _)
            | Self::ReadPast(name, ..)
            | Self::ListStreams(name) => Some(name),
            _ => None,
        }
    }
}

/// The result of a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Its goal has been reached.
    Done,
    /// Output of a live program.
    Console(Excerpt),
    /// The program has ended, so its output is in the checkpoint store.
    ConsoleStored(ProgramId, String),
    /// The same for a long sleeper that 0.4.0 may have stopped. That stored nothing if it had printed nothing.
    ConsoleStoredIfAny(ProgramId, String),
    /// A program's connections and effects.
    /// With the last turn, if an executor has the program and it has had one.
    Streams(Vec<StreamView>, Option<Turn>),
    /// What that executor says of a program's past.
    PastRead(Boot, Polled),
    /// What a dry run has found, or why it is worth another try.
    Tried(Result<Box<driftwood_protocol::dry_run::Findings>, String>),
    /// What a rewind has left behind.
    Rewound(Box<crate::view::Rewound>),
    /// A ticket.
    Ticket(IssuedTicket),
    /// The reply to a request of `driftwood cp`, unless it must be sent again.
    Copied(Option<Encoded>),
    /// How far a living executor's log is durable.
    Located(driftwood_protocol::Position),
}

impl Cluster {
    pub(super) fn handle_command(&mut self, request: RequestId, command: Command) {
        let caller =
            if let Command::By(caller, _) = &command { Some(caller.clone()) } else { None };
        match self.check_capacity(caller.as_deref()).and_then(|()| self.begin(request, command)) {
            Ok(goal) => self.await_goal(request, goal, caller),
            Err(refusal) => self.outputs.push_back(Output::Reply(request, Err(refusal))),
        }
    }

    fn check_capacity(&self, caller: Option<&super::Caller>) -> Result<(), Refusal> {
        self.check_metadata().and_then(|()| self.check_room_to_wait(caller))
    }

    pub(super) fn begin(&mut self, request: RequestId, command: Command) -> Result<Goal, Refusal> {
        self.admit_beside_restore(&command)?;
        match command {
            Command::Backup(step) => self.step_backup(request, step),
            Command::Restore(backup, step) => self.step_restore(backup, step),
            Command::On(id, command) => {
                self.check_name_is_its(id, &command)?;
                self.begin(request, *command)
            }
            Command::By(caller, command) => self.begin_for(request, &caller, *command),
            Command::CreateToken(id, asked) => {
                self.claim_sleep_clock();
                let clock = self.sleep_clock();
                self.teams.tokens.create(id, asked, &self.fleet.wall, self.now, clock)?;
                Ok(self.save(Key::Tokens))
            }
            Command::RevokeToken(id) => {
                self.teams.tokens.revoke(&id).map(|()| self.save(Key::Tokens))
            }
            Command::SetQuota(app, quota) => self.set_quota(app, quota),
            Command::ChangeQuota(app, change) => {
                let quota = self.settings.record().quotas.get(&app).copied().unwrap_or_default();
                self.set_quota(app, change.applied_to(quota))
            }
            Command::Reserve(module, edition) => self.reserve(module, edition),
            Command::RemoveApp(name) => self.remove_app(name),
            Command::Deploy(app) => self.deploy(app, None),
            Command::DeployCanary(app, share) => self.deploy(app, Some(share)),
            Command::Steer(app, steer, call) => self.steer(app, steer, call),
            Command::Start(start) => {
                check_env(&start.env).and_then(|()| self.start(start)).map(Goal::Live)
            }
            Command::Migrate(name, migrate) => self.migrate(&name, migrate),
            Command::Upgrade(name, how) => Ok(Goal::Upgraded(self.program_named(&name)?, how)),
            Command::DryRun(name) => self.dry_run(request, &name),
            Command::Fork(name, fork) => self.fork(&name, fork),
            Command::Rewind(name, how) => self.rewind(&name, how),
            Command::Release(name, release) => self.release_hold(&name, release),
            Command::Stop(name) => self.stop(&name).map(Goal::Ended),
            Command::ForceStop(name) => self.force_stop(&name).map(Goal::Ended),
            Command::Remove(name) | Command::RotateUrl(name) if self.has_only_tickets(&name) => {
                Ok(self.revoke_tickets_of(&name))
            }
            Command::Remove(name) => self.remove(&name).map(Goal::Gone),
            Command::Retry(name, retry) => self.retry(&name, retry.from_epoch).map(Goal::Live),
            Command::Drain(name, Drain { deadline_ms, force }) => {
                self.drain(&name, deadline_ms.unwrap_or(millis(ANCHOR_DEADLINE)), force)?;
                Ok(Goal::Drained(name))
            }
            Command::Undrain(name) => {
                if self.settings.undrain(&name, &mut self.unsaved) {
                    self.drain_changed(&name, "takes work again");
                }
                self.role_of(&name).map(|_| Goal::Undrained(name))
            }
            Command::Cordon(name) => self.set_cordon(name, true),
            Command::Uncordon(name) => self.set_cordon(name, false),
            Command::Enrol | Command::ClaimStore | Command::Record(_) => Ok(Goal::Confirmed),
            Command::Forget(name) => self.forget(&name).map(|()| Goal::Saved(Key::Settings)),
            Command::RotateKey => self
                .keys
                .rotate(&self.fleet, &mut self.leader, &mut self.unsaved)
                .map(Goal::Rotated),
            Command::CountKeys => {
                self.count_keys();
                Ok(Goal::KeysCounted)
            }
            Command::RetireKeys => self.retire_keys().map(|()| Goal::Saved(Key::DataKeys)),
            Command::SetSecret(name, value, binding) => {
                self.change_secret(&name.clone(), |it, apps| it.set(name, value, binding, apps))
            }
            Command::RemoveSecret(name) => self.change_secret(&name, |it, _| it.remove(&name)),
            Command::SetProgramSecret(program, name, value, binding) => {
                self.set_program_secret(&program, name, value, binding)
            }
            Command::RemoveProgramSecret(program, name) => {
                self.remove_program_secret(&program, &name)
            }
            Command::RotateUrl(name) => self.rotate_url(&name),
            Command::Ticket(name, terms) => self.make_ticket(name, terms),
            Command::ReadConsole(name, from) => {
                let order = |program| Order::ReadConsole { request: request.0, program, from };
                let id = self.ask_owner(&name, order)?;
                self.read_stored_console(id, request, from);
                self.doubt_console(id);
                Ok(Goal::Console(id, from))
            }
            Command::Copy(name, work) => self.copy(request, &name, work),
            Command::ReadPast(name, poll, reader) => self.read_past(request, &name, poll, reader),
            Command::ListStreams(name) => {
                let order = |program| Order::ListStreams { request: request.0, program };
                self.ask_owner(&name, order).map(Goal::Streams)
            }
        }
    }

    pub(super) fn check_name_is_its(
        &self,
        id: ProgramId,
        command: &Command,
    ) -> Result<(), Refusal> {
        let Some(name) = command.program() else { return Ok(()) };
        // A fork that has been made needs its parent no more.
        let is_done = matches!(command, Command::Fork(_, Fork { name, request, .. })
            if matches!(self.check_new_name(name, request.as_ref()), Ok(Some(_))));
        match self.fleet.names().get(name) {
            Some(&other) if other != id && !is_done => Err(Refusal::replaced(name)),
            _ => Ok(()),
        }
    }

    pub(super) fn program_named(&self, name: &str) -> Result<ProgramId, Refusal> {
        self.named_program(name).map(Program::id)
    }

    pub(super) fn named_program(&self, name: &str) -> Result<&Program, Refusal> {
        self.fleet.named(name).ok_or_else(|| {
            NotFound.because(format!("there is no program `{name}`")).help("see `driftwood ps`")
        })
    }

    fn save(&mut self, key: Key) -> Goal {
        self.unsaved.urgently(key.clone());
        Goal::Saved(key)
    }

    pub(super) fn save_secrets(&mut self, has_changed: bool) -> Goal {
        if has_changed {
            self.unsaved.urgently(Key::Secrets);
            self.credentials_changed();
        }
        Goal::SecretsInForce
    }

    pub(super) fn start(&mut self, mut start: Start) -> Result<ProgramId, Refusal> {
        self.check_not_restoring()?;
        if let Some(id) = self.check_new_name(&start.name, start.request.as_ref())? {
            return Ok(id);
        }
        check_namespace(&start.name, &start.app)?;
        start.env.insert(Spec::NAME_VARIABLE.into(), start.name.clone());
        check_env_fits(&start.env)?;
        crate::view::check_labels(&start.labels)?;
        let spec = self.apps.specify(&start, self.fleet.next_id())?;
        self.check_quota(&spec.app, 1, spec.memory_bytes)?;
        let owner = self.home_for(&spec.module, None)?;
        let spec = Spec { id: self.fleet.next_id(), uid: self.leader.random_uid(), ..spec };
        if self.apps.note_run(None, &spec) {
            self.unsaved.urgently(Key::App(spec.app.clone()));
        }
        let record = ProgramRecord {
            request: start.request,
            labels: start.labels,
            ..ProgramRecord::default()
        };
        Ok(self.launch(spec, record, owner))
    }

    /// Refuses a name that is taken, unless by this very `request`, whose program it then returns.
    pub(super) fn check_new_name(
        &self,
        name: &str,
        request: Option<&String>,
    ) -> Result<Option<ProgramId>, Refusal> {
        check_new_program_name(name)?;
        check_request(request)?;
        match self.fleet.named(name) {
            Some(it) if request.is_none() || it.record.request.as_ref() != request => Err(Conflict
                .because(format!("there is already a program `{name}`"))
                .help("choose another name, or free this one with `driftwood stop` and `rm`")),
            Some(known) => Ok(Some(known.id())),
            None => self.unreadable.check_all_names_known().map(|()| None),
        }
    }

    /// Adds a program, whose spec has the next id.
    pub(super) fn launch(&mut self, spec: Spec, record: ProgramRecord, owner: Boot) -> ProgramId {
        let id = spec.id;
        self.add_new_program(spec, record);
        self.begin_incarnation(id, owner);
        if let Some(it) = self.fleet.executor_mut(owner) {
            it.starts.handle_start(it.vitals.pressure.load, self.now);
        }
        id
    }

    pub(super) fn add_new_program(&mut self, spec: Spec, record: ProgramRecord) {
        self.unsaved.urgently(Key::NextId);
        let reserved = self.door.reservations.tenure(&spec.name);
        let record = ProgramRecord { started_at_ms: self.now_ms(), reserved, ..record };
        self.add_program(Program::new(spec, record));
    }

    pub(super) fn remove(&mut self, name: &str) -> Result<ProgramId, Refusal> {
        let program = self.named_program(name)?;
        let id = program.id();
        if program.record.outcome.is_none() {
            return Err(Conflict
                .because(format!("`{name}` has not ended"))
                .help(format!("stop it first, with `driftwood stop {name}`")));
        }
        let is_ended =
            |it: &ProgramRecord| it.outcome.is_some() && it.epoch == program.record.epoch;
        if !program.saved.as_ref().is_some_and(is_ended) && !program.removed {
            return Err(Pending.because(format!("`{name}` is still ending")));
        }
        self.delete_program(id);
        Ok(id)
    }

    /// It must have ended, and have no owner.
    pub(super) fn delete_program(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        self.door.reservations.handle_removal(&program.spec.name, &mut self.unsaved);
        self.leave_secrets_to_parent(id);
        self.drop_past(id);
        self.fleet.change(id, |it| (it.removed, it.record.history) = (true, History::default()));
        self.review_standbys(id);
        self.unsaved.urgently(Key::Program(id));
    }

    fn migrate(&self, name: &str, Migrate { to, from_epoch }: Migrate) -> Result<Goal, Refusal> {
        let program = self.named_program(name)?;
        check_has_reached(program, from_epoch)?;
        let from_epoch = from_epoch.unwrap_or(program.record.epoch);
        Ok(Goal::Moved { id: program.id(), from_epoch, to })
    }

    fn ask_owner(
        &mut self,
        name: &str,
        question: impl FnOnce(ProgramId) -> Order,
    ) -> Result<ProgramId, Refusal> {
        let program = self.named_program(name)?;
        let id = program.id();
        let asked = program.record.owner().filter(|_| program.is_live());
        if let Some(owner) = asked {
            self.order(owner, question(id));
        }
        Ok(id)
    }
}

pub(super) fn check_request(request: Option<&String>) -> Result<(), Refusal> {
    if request.is_some_and(|request| request.len() > REQUEST_BYTES_MAX) {
        return Err(Invalid.because(format!("`request` is over {REQUEST_BYTES_MAX} bytes")));
    }
    Ok(())
}

pub(super) fn check_has_reached(
    program: &Program,
    from_epoch: Option<Epoch>,
) -> Result<(), Refusal> {
    let (name, epoch) = (&program.spec.name, program.record.epoch);
    from_epoch.filter(|seen| *seen > epoch).map_or(Ok(()), |seen| {
        Err(Conflict
            .because(format!("`from_epoch` is {seen}, and `{name}` is only in epoch {epoch}"))
            .help(format!("give the epoch that `driftwood inspect {name}` shows")))
    })
}

/// An app's JWTs open whatever has a name of the form `APP/NAME`, so only its own programs may.
pub(super) fn check_namespace(name: &str, app: &str) -> Result<(), Refusal> {
    match name.split_once('/') {
        Some((other, _)) if other != app => Err(Invalid
            .because(format!("a program of `{app}` cannot have a name that begins `{other}/`"))),
        _ => Ok(()),
    }
}
