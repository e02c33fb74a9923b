//! The tokens that operators have made. Their secrets follow from their ids, and are kept nowhere.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::wall_clock::WallClock;

use crate::manifest::check_name;
use crate::records::to_json;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Unauthorized};
use crate::view::{Grant, Refusal, Token, TokenRequest, TokenRole};

/// They are one record.
const BYTES_MAX: usize = 256 << 10;
const NAME_BYTES_MAX: usize = 100;
/// Unless its room is needed. The clock by which it has expired may be wrong, and about to be corrected.
const EXPIRED_KEPT_FOR: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct Tokens(Vec<Token>);

impl Tokens {
    pub fn handle_stored(&mut self, tokens: Vec<Token>) {
        self.0 = tokens;
    }

    pub fn record(&self) -> &[Token] {
        &self.0
    }

    pub fn name_of(&self, id: &str) -> Option<String> {
        self.0.iter().find(|it| it.id == id)?.name.clone()
    }

    /// A token ends at its date, or once long sleepers' `clock`, which never gains, has counted its ttl.
    pub fn grant_of(&self, id: &str, now_ms: u64, clock: Duration) -> Result<Grant, Refusal> {
        match self.0.iter().find(|it| it.id == id) {
            None => Err(Unauthorized.because("this token has been revoked, or has expired")),
            Some(it)
                if has_expired(it, now_ms)
                    || it.runs_out_ms.is_some_and(|at| at < millis(clock)) =>
            {
                Err(Unauthorized.because("this token has expired"))
            }
            Some(it) => Ok(Grant { role: it.role, apps: it.apps.clone() }),
        }
    }

    pub fn create(
        &mut self,
        id: String,
        asked: TokenRequest,
        wall: &WallClock,
        now: Duration,
        clock: Duration,
    ) -> Result<(), Refusal> {
        if self.0.iter().any(|it| it.id == id) {
            return Ok(());
        }
        let TokenRequest { role, apps, name, ttl_ms } = asked;
        apps.iter().try_for_each(|app| check_name("an app", app))?;
        if role == TokenRole::Join && !apps.is_empty() {
            return Err(Invalid.because("an executor runs every app, so `join` takes no --app"));
        }
        if name
            .as_ref()
            .is_some_and(|it| it.len() > NAME_BYTES_MAX || it.contains(char::is_control))
        {
            return Err(Invalid
                .because(format!("a token's name is one line of up to {NAME_BYTES_MAX} bytes")));
        }
        let now_ms = wall.date_ms(now);
        let expires_at_ms = ttl_ms.map(|ms| now_ms.saturating_add(ms));
        let runs_out_ms = ttl_ms.map(|ms| millis(clock).saturating_add(ms));
        let is_old = |at_ms| wall.has_passed(EXPIRED_KEPT_FOR, at_ms, now);
        let mut all = self.0.clone();
        all.retain(|it| !it.expires_at_ms.is_some_and(is_old));
        all.push(Token { id, name, role, apps, created_at_ms: now_ms, expires_at_ms, runs_out_ms });
        if to_json(&all).len() > BYTES_MAX {
            all.retain(|it| !has_expired(it, now_ms));
        }
        if to_json(&all).len() > BYTES_MAX {
            return Err(Conflict.because("there is no room for another token").help("revoke some"));
        }
        self.0 = all;
        Ok(())
    }

    /// A restore replaces that clock.
    pub fn forget_clock(&mut self) {
        self.0.iter_mut().for_each(|it| it.runs_out_ms = None);
    }

    pub fn revoke(&mut self, id: &str) -> Result<(), Refusal> {
        let missing =
            || NotFound.because("no token has that id").help("see `driftwood token list`");
        self.0.remove(self.0.iter().position(|it| it.id == id).ok_or_else(missing)?);
        Ok(())
    }
}

fn has_expired(token: &Token, now_ms: u64) -> bool {
    token.expires_at_ms.is_some_and(|at_ms| at_ms <= now_ms)
}
