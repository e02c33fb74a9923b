//! The `[ingress]` and `[lifetime]` tables: who may reach an app's programs, and when they begin and end.
//!
//! All but `resume` belong to the app, so a deployment changes them for its running programs too.

use driftwood_protocol::control::is_label;
use driftwood_protocol::naming::JwtAuth;
use driftwood_protocol::{Spec, Target};
use serde::{Deserialize, Deserializer, de};
use url::{Position, Url};

use super::{invalid, millis_up_to};
use crate::view::Refusal;

const RESUME_MS_MAX: u64 = 3_600_000;

/// The `[ingress]` table.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ingress {
    /// How long a connection waits for a user who can resume, up to `"1h"`. The default is `"2m"`.
    #[serde(rename = "resume", deserialize_with = "resume")]
    pub resume_ms: u64,
    /// With `"on-first-request"`, a request for `/apps/APP/NAME/` starts that program. The default is
    /// `"never"`.
    pub create: Create,
    /// How many programs the JWTs of one subject may create in a minute. The default is 60.
    pub creates_per_minute: u32,
    /// Which JWTs open its programs.
    pub auth: Option<JwtAuth>,
    /// With `true`, its programs may make tickets for themselves.
    pub tickets: bool,
}

/// The values of `create`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Create {
    Never,
    OnFirstRequest,
}

/// The `[lifetime]` table. Without a time, programs stay for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Lifetime {
    /// How long a program is kept that has no connection, timer or alarm, such as `"30d"`.
    #[serde(rename = "idle", deserialize_with = "lifetime")]
    pub idle_ms: Option<u64>,
    /// How long one is kept that has exited with code 0, or was stopped.
    #[serde(rename = "ended", deserialize_with = "lifetime")]
    pub ended_ms: Option<u64>,
}

impl Default for Ingress {
    fn default() -> Self {
        Self {
            resume_ms: Spec::default_resume_ms(),
            create: Create::Never,
            creates_per_minute: 60,
            auth: None,
            tickets: false,
        }
    }
}

impl Ingress {
    pub(super) fn check(&self) -> Result<(), Refusal> {
        if self.creates_per_minute == 0 {
            return Err(invalid("`creates_per_minute` is 0").help("write `create = \"never\"`"));
        }
        let Some(JwtAuth { jwks, issuer, audience, name_claim }) = &self.auth else {
            return Ok(());
        };
        if ![jwks, issuer, audience, name_claim].into_iter().all(|it| is_label(it)) {
            return Err(invalid("each value in `auth` must be one line of 1 to 300 bytes"));
        }
        let server = Url::parse(jwks).ok().and_then(|it| it[..Position::BeforePath].parse().ok());
        let is_server =
            |it: Target| it.scheme.carries_effects() && !it.is_wildcard() && !it.is_internal();
        if !server.is_some_and(is_server) {
            return Err(invalid(format!("`jwks` is {jwks:?}, which cannot be fetched"))
                .help("write it like https://login.example.com/jwks"));
        }
        Ok(())
    }
}

fn resume<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    millis_up_to(RESUME_MS_MAX, &String::deserialize(deserializer)?)
        .ok_or_else(|| de::Error::custom("resume must be a time from \"0s\" to \"1h\""))
}

/// Zero is refused, since other tools take it for "never".
fn lifetime<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    match millis_up_to(u64::MAX, &String::deserialize(deserializer)?) {
        Some(ms @ 1_000..) => Ok(Some(ms)),
        _ => Err(de::Error::custom(
            "a lifetime is at least \"1s\", like \"30d\"; to keep programs for ever, leave it out",
        )),
    }
}
