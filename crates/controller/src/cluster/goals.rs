//! Commands that wait for their effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::share::share_of;
use driftwood_protocol::ticket::Ticket;
use driftwood_protocol::{Boot, Epoch, KeyId, ModuleHash, Offset, ProgramId};

use super::fleet::{PAST_INCARNATIONS_MAX, Program};
use super::last_output::stored_console;
use super::pending_fork::{PendingFork, Source};
use super::policies::{evacuation, requests};
use super::rewinding::Rewinder;
use super::{Answer, Caller, Cluster, Output, RequestId, SessionId};
use crate::records::{Key, NameDigest};
use crate::view::RefusalKind::{Conflict, NotFound, Pending, Unavailable};
use crate::view::{Refusal, Rewind, Upgrade};

const WAITERS_MAX: usize = 1_024;
/// How long a command waits before it is answered with `Pending`. Callers then ask again, so one
/// that has disconnected does not hold its slot for long.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);
/// A replay would begin again, at the end of the queue, if its caller had to ask again. One that hangs up is noticed.
const REPLAY_TIMEOUT: Duration = Duration::from_mins(30);
const READ_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Waiter {
    goal: Goal,
    caller: Option<Arc<Caller>>,
    since: Duration,
    /// The commit that must succeed first. A leader that has been deposed without knowing it may
    /// find a goal met already, when its successor has long since changed that.
    confirmation: Option<u64>,
}

pub enum Goal {
    Saved(Key),
    SecretsInForce,
    QuotaInForce(String),
    AccessInForce(ProgramId),
    /// Only that this controller still leads.
    Confirmed,
    Deployed(String),
    Restored,
    Live(ProgramId),
    Moved {
        id: ProgramId,
        from_epoch: Epoch,
        to: Option<String>,
    },
    Upgraded(ProgramId, Upgrade),
    Fork(Box<PendingFork>),
    Rewound(ProgramId, Rewind),
    Ticket(Box<Ticket>),
    Ended(ProgramId),
    Gone(ProgramId),
    Drained(String),
    Undrained(String),
    Rotated(KeyId),
    KeysCounted,
    Console(ProgramId, Offset),
    Streams(ProgramId),
    Copied(Incarnation),
    /// An executor has said how far its log is durable, or what it has read of a past.
    Located,
    /// This executor has answered a dry run, on this connection.
    Tried(Boot, Option<SessionId>),
    AllSaved(Vec<Key>),
}

impl Waiter {
    /// The executor whose replay it waits for, and that one's number. A rewind keeps its own.
    pub fn replay(&self, request: RequestId) -> Option<(Boot, u64)> {
        match &self.goal {
            Goal::Tried(executor, _) => Some((*executor, request.0)),
            Goal::Fork(fork) => match fork.source() {
                Source::Review(question) => question.map(|it| it.replay()),
                _ => None,
            },
            _ => None,
        }
    }

    /// The program whose files it waits for, if it is a step of `cp`.
    pub fn copied_program(&self) -> Option<ProgramId> {
        if let Goal::Copied(asked) = self.goal { Some(asked.program) } else { None }
    }
}

impl Goal {
    /// For a name that has no program.
    pub fn tickets_revoked(name: &str) -> Self {
        Self::AllSaved(vec![Key::NextId, Key::Reservation(NameDigest::of(name))])
    }

    /// Whether its command still makes changes while it waits.
    fn acts(&self) -> bool {
        matches!(
            self,
            Self::Moved { .. } | Self::Upgraded { .. } | Self::Fork(_) | Self::Rewound(..)
        )
    }

    fn is_reading(&self) -> bool {
        matches!(
            self,
            Self::Console(..)
                | Self::Streams(_)
                | Self::Copied(_)
                | Self::Located
                | Self::Tried(..)
        )
    }

    fn timeout(&self) -> Duration {
        match self {
            Self::Console(..) | Self::Streams(_) | Self::Located => READ_TIMEOUT,
            Self::Fork(fork) if fork.is_reviewed() => REPLAY_TIMEOUT,
            Self::Tried(..) => REPLAY_TIMEOUT,
            _ => COMMAND_TIMEOUT,
        }
    }
}

impl Cluster {
    /// A team leaves room for the others, and for the operator.
    pub(super) fn check_room_to_wait(&self, caller: Option<&Caller>) -> Result<(), Refusal> {
        let all = self.waiters.len();
        let (own, limit) = match caller.map(|it| &it.grant).filter(|it| it.is_limited()) {
            Some(team) => {
                let callers = self.waiters.values().filter_map(|it| it.caller.as_ref());
                let own = callers.filter(|it| it.grant.apps == team.apps).count();
                (own, share_of(WAITERS_MAX, all - own))
            }
            None => (all, WAITERS_MAX),
        };
        if own >= limit {
            return Err(Unavailable.because(format!("{all} commands are under way already")));
        }
        Ok(())
    }

    pub(super) fn await_goal(
        &mut self,
        request: RequestId,
        goal: Goal,
        caller: Option<Arc<Caller>>,
    ) {
        let confirmation = (!goal.is_reading()).then(|| self.unsaved.confirm_leadership());
        self.waiters.insert(request, Waiter { goal, caller, since: self.now, confirmation });
        self.progressed = true;
    }

    /// Replays are called off. Any other command is carried through, or soon times out.
    pub(super) fn handle_caller_left(&mut self, request: RequestId) {
        let replays =
            |it: &Waiter| it.replay(request).is_some() || matches!(it.goal, Goal::Rewound(..));
        if self.waiters.get(&request).is_some_and(replays) {
            self.waiters.remove(&request);
            self.outputs
                .push_back(Output::Reply(request, Err(Pending.because("its caller has left"))));
        }
    }

    /// Passes on what an executor has read from one of its programs.
    pub(super) fn handle_reading(&mut self, request: RequestId, answer: Answer) {
        if self.waiters.get(&request).is_some_and(|it| it.goal.is_reading()) {
            self.waiters.remove(&request);
            self.outputs.push_back(Output::Reply(request, Ok(answer)));
        }
    }

    /// Lets the fork that asked `question` go on, if its caller is still waiting.
    pub(super) fn answer_fork(
        &mut self,
        question: u64,
        make: impl FnOnce(&mut Self, &PendingFork) -> Result<ProgramId, Refusal>,
    ) {
        let asker = self.waiters.iter().find_map(|(request, waiter)| match &waiter.goal {
            Goal::Fork(pending) if pending.question == question => {
                Some((*request, pending.clone()))
            }
            _ => None,
        });
        let Some((request, pending)) = asker else { return };
        let Some(waiter) = self.waiters.remove(&request) else { return };
        let (child, changed) =
            self.changed_by(|it| it.check_may_act(&waiter).and_then(|()| make(it, &pending)));
        match child {
            Ok(child) => {
                if let Some(call) = waiter.caller.as_ref().and_then(|it| it.id) {
                    self.teams.receipts.note_made(call, child.0, changed, &mut self.unsaved);
                }
                self.await_goal(request, Goal::Live(child), waiter.caller);
            }
            Err(refusal) => self.outputs.push_back(Output::Reply(request, Err(refusal))),
        }
    }

    pub(super) fn check_goals(&mut self) {
        let (mut waiters, mut moved) = (std::mem::take(&mut self.waiters), BTreeMap::new());
        waiters.retain(|&request, waiter| {
            let reply = self.check_goal(waiter);
            let is_pending = reply.as_ref().is_err_and(|refusal| refusal.kind == Pending);
            let waits_on = is_pending && self.since(waiter.since) < waiter.goal.timeout();
            if let (&Goal::Moved { id, .. }, Ok(_)) = (&waiter.goal, &reply) {
                moved.insert(id, request);
            }
            if !waits_on {
                self.outputs.push_back(Output::Reply(request, reply));
            }
            waits_on
        });
        // A move that a later one has overtaken goes on only if its caller is still there to ask again.
        waiters.retain(|&request, waiter| match waiter.goal {
            Goal::Moved { id, .. } if moved.get(&id) > Some(&request) => {
                let refusal = Pending.because("another move came first");
                self.outputs.push_back(Output::Reply(request, Err(refusal)));
                false
            }
            _ => true,
        });
        self.waiters = waiters;
    }

    fn check_may_act(&self, waiter: &Waiter) -> Result<(), Refusal> {
        let caller = waiter.caller.as_ref().filter(|_| waiter.goal.acts());
        caller.map_or(Ok(()), |it| self.check_token(it))
    }

    /// The reply if it had to be given now.
    fn check_goal(&mut self, waiter: &Waiter) -> Result<Answer, Refusal> {
        self.check_may_act(waiter)?;
        match &waiter.goal {
            Goal::Saved(key) => self.check_saved(key)?,
            Goal::SecretsInForce => self.check_secrets_in_force()?,
            Goal::QuotaInForce(app) => self.check_quota_in_force(app)?,
            &Goal::AccessInForce(id) => self.check_access_in_force(id)?,
            Goal::AllSaved(keys) => keys.iter().try_for_each(|key| self.check_saved(key))?,
            &Goal::Tried(executor, session)
                if !self.is_responsive(executor) || self.session_of(executor) != session =>
            {
                return Ok(Answer::Tried(Err("its executor does not answer".into())));
            }
            Goal::Located | Goal::Tried(..) => {
                return Err(Pending.because("an executor has not answered"));
            }
            Goal::Confirmed => {}
            Goal::Deployed(app) => {
                self.check_deployed(app).and_then(|()| self.check_secrets_in_force())?
            }
            Goal::Restored => self.check_restored()?,
            &Goal::Live(id) => {
                let program = self.surviving(id)?;
                require(program.is_settled() || program.has_ended(), || self.describe(program))?;
            }
            Goal::Moved { id, from_epoch, to } => {
                self.advance_move(*id, *from_epoch, to.as_deref(), waiter.since)?;
            }
            Goal::Upgraded(id, how) => self.advance_upgrade(*id, how, waiter.since)?,
            Goal::Rewound(id, how) => self.advance_rewind(*id, how, Rewinder::Operator)?,
            Goal::Fork(pending) => return Err(self.why_not_forked(pending)),
            Goal::Ticket(it) => self.check_saved(&Key::Reservation(NameDigest::of(&it.name)))?,
            &Goal::Copied(asked) => return Err(self.why_not_copied(asked)),
            &Goal::Ended(id) => self.check_ended(id)?,
            Goal::Gone(id) => {
                let is_gone = !self.fleet.contains(*id) && self.forks.left_by(*id).next().is_none();
                require(is_gone, || "it is being removed")?
            }
            Goal::Drained(name) => self.check_drained(name)?,
            Goal::Undrained(name) => self.check_undrained(name)?,
            &Goal::Rotated(key) => self.keys.check_rotated(key, &self.fleet)?,
            Goal::KeysCounted => self.keys.check_counted(waiter.since)?,
            &Goal::Console(id, from) => {
                let long_sleep = self.surviving(id)?.long_sleep();
                if let Some(end) =
                    long_sleep.map(|it| it.resting.console_end).filter(|it| *it <= from)
                {
                    return Ok(Answer::Console(Excerpt::empty(end)));
                }
                self.check_ended(id)?;
                self.check_console_stored(self.surviving(id)?)?;
                return Ok(stored_console(self.surviving(id)?));
            }
            &Goal::Streams(id) => {
                if self.fleet.long_sleeper(id).is_none() {
                    self.check_ended(id)?;
                }
                return Ok(Answer::Streams(Vec::new(), None));
            }
        }
        let is_confirmed = waiter.confirmation.is_none_or(|it| self.unsaved.has_committed(it));
        require(is_confirmed, || "the metadata store has not confirmed it")?;
        Ok(match &waiter.goal {
            Goal::Ticket(ticket) => Answer::Ticket(self.url_builder().issue(ticket)),
            &Goal::Rewound(id, _) => Answer::Rewound(Box::new(self.rewound(id)?)),
            _ => Answer::Done,
        })
    }

    pub(super) fn surviving(&self, id: ProgramId) -> Result<&Program, Refusal> {
        self.fleet.program(id).ok_or_else(|| NotFound.because("the program was removed meanwhile"))
    }

    pub(super) fn describe(&self, program: &Program) -> String {
        let stalled = self
            .policies
            .races
            .why_stalled(program.id(), &self.fleet)
            .map(|why| format!("; it {why}"));
        let given_up = program.why_given_up(self.now).map(|why| format!("; {why}"));
        let unplaced =
            self.why_unassigned(program).map(|why| format!("; no executor can take it: {why}"));
        let why = stalled.or(given_up).or(unplaced).unwrap_or_default();
        format!("`{}` is still {}{why}", program.spec.name, self.state(program))
    }

    fn check_ended(&self, id: ProgramId) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        require(program.has_ended(), || self.describe(program)).map_err(|waiting| {
            let name = &program.spec.name;
            match program.is_stop_forced {
                true => waiting,
                false => waiting.help(format!(
                    "it ends by itself once its anchors have what it wrote; \
                     `driftwood stop --force {name}` gives that up"
                )),
            }
        })
    }

    pub(super) fn check_saved(&self, key: &Key) -> Result<(), Refusal> {
        require(!self.unsaved.contains(key), || "the metadata store has not confirmed it")
    }

    fn check_secrets_in_force(&self) -> Result<(), Refusal> {
        self.check_saved(&Key::Secrets).and_then(|()| self.check_credentials_passed())
    }

    fn check_deployed(&self, app: &str) -> Result<(), Refusal> {
        self.check_saved(&Key::App(app.to_owned()))?;
        self.apps.latest(app).map_or(Ok(()), |it| self.check_loaded(&it.module))
    }

    pub(super) fn check_loaded(&self, module: &ModuleHash) -> Result<(), Refusal> {
        let mut responsive =
            self.fleet.executors().values().filter(|it| it.presence.is_responsive());
        match responsive.find(|executor| !executor.modules.contains(module)) {
            Some(slow) => Err(Pending.because(format!("{} has not loaded the module", slow.name))),
            None => Ok(()),
        }
    }

    /// Starts the move whenever the program is free to, so it outlasts failovers and other moves.
    fn advance_move(
        &mut self,
        id: ProgramId,
        from_epoch: Epoch,
        to: Option<&str>,
        since: Duration,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let cannot =
            |why: &str| Conflict.because(format!("cannot move `{}`: {why}", program.spec.name));
        if program.record.outcome.is_some() || program.record.stopping {
            return Err(cannot("it has ended"));
        }
        let is_long_sleeper = program.long_sleep().is_some();
        require(program.is_movable() || is_long_sleeper, || self.describe(program))?;
        let owner = self.fleet.owner_of(program);
        let past = &program.record.past;
        let has_been_on = |to| {
            owner.is_some_and(|it| it.name == to)
                || past.iter().any(|it| it.epoch > from_epoch && it.executor == to)
        };
        if to.map_or(program.record.epoch > from_epoch, has_been_on) {
            return Ok(());
        }
        if past.len() >= PAST_INCARNATIONS_MAX && past[0].epoch > from_epoch.next() {
            return Err(cannot(&format!("it has moved many times since epoch {from_epoch}")));
        }
        if let Some(failure) =
            program.placement_failure.as_ref().filter(|failure| failure.at >= since)
        {
            return Err(cannot(&failure.text).help("it runs on where it was"));
        }
        let destination = match to {
            Some(to) => {
                let named =
                    self.membership.boot_named(to).and_then(|boot| self.fleet.executor(boot));
                let named = named.ok_or_else(|| {
                    cannot(&format!("no executor `{to}` is up")).help("see `driftwood nodes`")
                })?;
                if named.is_retiring() {
                    return Err(cannot(&format!("`{to}` is drained")).help("undrain it first"));
                }
                if named.is_cordoned {
                    return Err(cannot(&format!("`{to}` is cordoned")).help("uncordon it first"));
                }
                Some(named.boot)
            }
            None => {
                let check = owner.map_or(Ok(()), |owner| self.check_somewhere_to_go(&owner.name));
                check.map_err(|_| cannot("there is no other executor"))?;
                None
            }
        };
        let refusal = cannot("no executor may take it");
        let begun = match is_long_sleeper {
            true => self.wake(id, destination).map(|()| self.note_migration(id)),
            false => self.grant(&requests::migration(program, destination)).map(drop),
        };
        begun.map_err(|why| match why.is_lasting() {
            true => Conflict
                .because(format!("{refusal}, since {why}"))
                .help("uncordon, undrain or start another executor"),
            false => Pending.because(format!("the move waits, since {why}")),
        })?;
        Err(Pending.because("the move has begun"))
    }

    /// Whoever undrains an anchor may send it users at once.
    fn check_undrained(&self, name: &str) -> Result<(), Refusal> {
        self.check_saved(&Key::Settings)?;
        let mut named = self.anchors.all().values().filter(|it| it.name == name);
        let lags = named.any(|it| it.presence.is_responsive() && it.knows_it_drains);
        let is_drained_again = self.settings.is_drained(name);
        require(!lags || is_drained_again, || format!("`{name}` still turns users away"))
    }

    fn check_drained(&self, name: &str) -> Result<(), Refusal> {
        if !self.settings.is_drained(name) {
            return Err(Conflict.because(format!("`{name}` was undrained meanwhile")));
        }
        self.check_saved(&Key::Settings)?;
        self.check_somewhere_to_go(name)?;
        for (&boot, executor) in self.fleet.executors().iter().filter(|(_, it)| it.name == name) {
            require(executor.is_empty(), || {
                let mut departed = self.fleet.each(&executor.departed);
                if let Some(it) = departed.find(|it| it.is_settled() && executor.owned().is_empty())
                {
                    return format!(
                        "{} has left `{name}`, and waits for a standby to get a copy",
                        it.spec.name
                    );
                }
                let owned = || self.fleet.each(executor.owned());
                let failure =
                    owned().find_map(|it| Some(it.placement_failure.as_ref()?.text.clone()));
                let why = failure.or_else(|| {
                    let next = owned().find(|it| it.is_movable())?;
                    Some(self.place(&evacuation::wish(next)).err()?.to_string())
                });
                let why = why.map(|why| format!("; {why}")).unwrap_or_default();
                format!("`{name}` still has {} programs{why}", executor.owned().len())
            })?;
            require(!self.may_run_unreadable(boot), || {
                format!("`{name}` has a program whose record is unreadable; see `driftwood status`")
            })?;
            require(self.is_safe_to_remove(boot), || {
                format!("`{name}` keeps copies until those in the checkpoint store are verified")
            })?;
        }
        for anchor in self.anchors.all().values().filter(|anchor| anchor.name == name) {
            let count = anchor.connections;
            require(anchor.is_empty(), || format!("`{name}` still has {count} connections"))?;
        }
        Ok(())
    }
}

pub(super) fn require<T: Into<String>>(
    holds: bool,
    otherwise: impl FnOnce() -> T,
) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Pending.because(otherwise())) }
}
