//! Who may ask for what, and the record of who did.

mod audit_log;
mod quotas;
mod scope;
mod tokens;

pub use self::audit_log::Ring;
use super::goals::Goal;
use super::{BackupStep, Cluster, Command, RequestId, RestoreStep};
use crate::view::{AuditEntry, Grant, Refusal, RefusalKind, Token};

#[derive(Default)]
pub struct Teams {
    pub tokens: tokens::Tokens,
    pub audit_log: audit_log::AuditLog,
}

/// Who has made a call to the API.
#[derive(Debug)]
pub struct Caller {
    /// Unless it is the cluster's own.
    pub(crate) token: Option<String>,
    pub(crate) grant: Grant,
    pub(crate) call: String,
    /// Where its commands are recorded, if they are.
    pub(crate) ring: Option<Ring>,
}

impl Cluster {
    /// The entry is saved no later than the command's first change.
    pub(super) fn begin_for(
        &mut self,
        request: RequestId,
        caller: &Caller,
        mut command: Command,
    ) -> Result<Goal, Refusal> {
        let (ring, subject) = match &command {
            Command::Reserve(..) | Command::CountKeys | Command::ListStreams(_) => (None, None),
            Command::Backup(BackupStep::Renew(..) | BackupStep::Locate(_))
            | Command::Restore(_, RestoreStep::Programs(_)) => (None, None),
            Command::Record(None) => (Some(Ring::Readings), None),
            Command::Start(start) => (caller.ring, Some(start.name.clone())),
            Command::Fork(_, fork) => (caller.ring, Some(fork.name.clone())),
            Command::Deploy(app) => (caller.ring, Some(app.manifest.name.clone())),
            Command::CreateToken(id, _) => (caller.ring, Some(id.clone())),
            _ => (caller.ring, None),
        };
        let token_name = caller.token.as_ref().and_then(|id| self.teams.tokens.name_of(id));
        let goal = self
            .check_scope(&caller.grant, &mut command)
            .and_then(|()| self.begin_as(&caller.grant, request, command));
        let refusal = goal.as_ref().err();
        let is_denial =
            |it: &&Refusal| matches!(it.kind, RefusalKind::Forbidden | RefusalKind::Unauthorized);
        if let Some(ring) = refusal.filter(is_denial).map(|_| Ring::Denials).or(ring) {
            let entry = AuditEntry {
                serial: 0,
                at_ms: self.now_ms(),
                token: caller.token.clone().unwrap_or_else(|| "cluster".into()),
                token_name,
                call: format!("{:.400}", caller.call),
                subject: subject.map(|it| format!("{it:.300}")),
                refusal: refusal.map(|it| format!("{:.300}", it.error)),
            };
            self.teams.audit_log.append(ring, entry, &mut self.unsaved);
        }
        goal
    }

    pub fn grant_of(&self, token: &str) -> Result<Grant, Refusal> {
        self.teams.tokens.grant_of(token, self.now_ms())
    }

    pub fn tokens(&self) -> Vec<Token> {
        self.teams.tokens.record().to_vec()
    }

    pub fn audit_entries(&self, after: u64) -> Vec<AuditEntry> {
        self.teams.audit_log.page_after(after)
    }
}
