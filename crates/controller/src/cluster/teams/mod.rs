//! Who may ask for what, and the record of who did.

mod audit_log;
mod once;
mod quotas;
pub(super) mod receipts;
mod scope;
mod tokens;
mod turns;

use std::sync::OnceLock;

use driftwood_protocol::control::Secret;

pub use self::audit_log::Ring;
use self::once::Course;
pub use self::once::digest;
use super::copies::changes_a_path;
use super::goals::Goal;
use super::{BackupStep, Cluster, Command, RequestId, RestoreStep};
use crate::api::without_tokens;
use crate::records::Receipt;
use crate::view::{AuditEntry, Fork, Grant, Refusal, RefusalKind, Rewind, Start, Token};

/// Enough for any route with the longest name, each byte of which may be encoded as three.
const CALL_BYTES_MAX: usize = 1_000;

#[derive(Default)]
pub struct Teams {
    pub tokens: tokens::Tokens,
    pub audit_log: audit_log::AuditLog,
    pub receipts: receipts::Receipts,
    turns: turns::Turns,
}

impl Teams {
    pub fn handle_stored_calls(&mut self, page: u32, entries: Vec<AuditEntry>) {
        if audit_log::has_changes(page) {
            entries.iter().for_each(|it| self.receipts.inherit(it));
        }
        self.audit_log.handle_stored(page, entries);
    }
}

/// Who has made a call to the API.
#[derive(Debug)]
pub struct Caller {
    /// Unless it is the cluster's own.
    pub(crate) token: Option<String>,
    /// To be kept out of the audit log.
    pub(crate) cluster_token: Secret,
    pub(crate) grant: Grant,
    pub(crate) call: String,
    /// Where its commands are recorded, if they are.
    pub(crate) ring: Option<Ring>,
    /// The same for all tries of one command.
    pub(crate) id: Option<u64>,
    /// A saved serial of the audit log, from before this try was sent.
    pub(crate) stamp: Option<u64>,
    /// What the call is to make, once that is known.
    pub(crate) subject: OnceLock<String>,
}

impl Command {
    /// What it is to make, if a call's path does not say.
    pub(crate) fn subject(&self) -> Option<&str> {
        match self.inner() {
            Self::Start(Start { name, .. }) | Self::Fork(_, Fork { name, .. }) => Some(name),
            Self::Deploy(app) | Self::DeployCanary(app, _) => Some(&app.manifest.name),
            Self::CreateToken(id, _) => Some(id),
            Self::Copy(_, work) => changes_a_path(work).then_some("files"),
            _ => None,
        }
    }

    fn is_recorded(&self) -> bool {
        match self.inner() {
            Self::Reserve(..)
            | Self::CountKeys
            | Self::ListStreams(_)
            | Self::ReadPast(..)
            | Self::Backup(
                BackupStep::Renew(..) | BackupStep::Freeze(..) | BackupStep::Locate(_),
            )
            | Self::Restore(_, RestoreStep::Programs(_)) => false,
            Self::Copy(_, work) => changes_a_path(work),
            _ => true,
        }
    }

    /// Has a new program or rollout remember the call that made it.
    fn name_request(&mut self, id: u64) {
        match self {
            Self::On(_, command) => command.name_request(id),
            Self::Steer(.., call) => *call = Some(id),
            Self::Start(Start { request, .. })
            | Self::Fork(_, Fork { request, .. })
            | Self::Rewind(_, Rewind { request, .. }) => {
                request.get_or_insert_with(|| format!("{id:016x}"));
            }
            _ => {}
        }
    }
}

impl Cluster {
    /// The entry is saved no later than the command's first change.
    pub(super) fn begin_for(
        &mut self,
        request: RequestId,
        caller: &Caller,
        mut command: Command,
    ) -> Result<Goal, Refusal> {
        if let Command::Record(Some(denial)) = &command {
            self.record_call(Ring::Denials, caller, Some(denial));
            return Ok(Goal::Confirmed);
        }
        self.check_token(caller)?;
        if let Command::Record(None) = command {
            self.record_call(Ring::Readings, caller, None);
            return Ok(Goal::Confirmed);
        }
        self.check_scope(&caller.grant, &mut command)?;
        caller.id.inspect(|id| command.name_request(*id));
        let ring = caller.ring.filter(|_| command.is_recorded());
        let receipt = self.receipt_for(caller, &command);
        let goal_if_gone = match self.course_of(caller, &command)? {
            Course::Join(goal) => return Ok(goal),
            Course::Begin => None,
            Course::Redo(goal) => Some(goal),
        };
        // Without an id, a try may be a repeat, which must not keep putting the deadline off.
        let is_new_call = caller.id.is_some() && self.begun(caller, &command).is_none();
        let new_deadline_ms = match command.inner() {
            Command::Drain(_, drain) => drain.deadline_ms.filter(|_| is_new_call),
            _ => None,
        };
        let (goal, changed) = self.changed_by(|it| {
            let goal = it.begin_as(&caller.grant, request, command);
            if let (Ok(Goal::Drained(node)), Some(within_ms)) = (&goal, new_deadline_ms) {
                it.put_off_deadline(node, within_ms);
            }
            goal
        });
        let is_gone = goal.as_ref().is_err_and(|it| it.kind == RefusalKind::NotFound);
        if let Some(goal) = goal_if_gone.filter(|_| is_gone) {
            return Ok(goal);
        }
        let has_yet_to_begin = goal.as_ref().is_err_and(Refusal::is_awaiting_executor);
        if let Some(ring) = ring.filter(|_| !has_yet_to_begin) {
            self.record_call(ring, caller, goal.as_ref().err());
            if let Some(receipt) = receipt {
                let serial = self.teams.audit_log.last_serial();
                let made = goal.as_ref().map_or(0, |goal| self.made_for(goal));
                let receipt = Receipt { serial, made, was_refused: goal.is_err(), ..receipt };
                let kept = self.leader.policy.receipts_kept;
                self.teams.receipts.add(ring, kept, receipt, changed, &mut self.unsaved);
            }
        }
        goal
    }

    fn record_call(&mut self, ring: Ring, caller: &Caller, refusal: Option<&Refusal>) {
        let call = without_tokens(&caller.call, &caller.cluster_token);
        let clipped = |text: &str| format!("{:.300}", without_tokens(text, &caller.cluster_token));
        let entry = AuditEntry {
            serial: 0,
            at_ms: self.now_ms(),
            token: caller.token.clone().unwrap_or_else(|| "cluster".into()),
            token_name: caller.token.as_ref().and_then(|id| self.teams.tokens.name_of(id)),
            call: call[..call.floor_char_boundary(CALL_BYTES_MAX)].to_owned(),
            subject: caller.subject.get().filter(|_| ring != Ring::Readings).map(|it| clipped(it)),
            refusal: refusal.map(|it| clipped(&it.error)),
        };
        self.teams.audit_log.append(ring, entry, &mut self.unsaved);
    }

    /// A token's grant never changes, but the token may end at any time during a call.
    pub fn check_token(&self, caller: &Caller) -> Result<(), Refusal> {
        caller.token.as_ref().map_or(Ok(()), |id| self.grant_of(id).map(drop))
    }

    /// What a caller's next try should carry.
    pub fn stamp(&self) -> u64 {
        self.teams.audit_log.saved_serial()
    }

    pub fn grant_of(&self, token: &str) -> Result<Grant, Refusal> {
        self.teams.tokens.grant_of(token, self.now_ms(), self.sleep_clock())
    }

    pub fn tokens(&self) -> Vec<Token> {
        let shown = |it: &Token| Token { runs_out_ms: None, ..it.clone() };
        self.teams.tokens.record().iter().map(shown).collect()
    }

    pub fn audit_entries(&self, after: u64) -> Vec<AuditEntry> {
        self.teams.audit_log.page_after(after)
    }
}
