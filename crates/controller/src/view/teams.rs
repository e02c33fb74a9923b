//! Tokens, the audit log and quotas: what it takes for several teams to share a cluster.
//!
//! The metadata store holds these too, so changing one changes a format.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};

use super::{Refusal, RefusalKind};

/// What a token may do. From `Read` on, each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TokenRole {
    /// Get certificates for executors, which of the others only `Admin` may.
    Join,
    /// See apps, programs and nodes, but no URL and nothing that a program has said.
    Read,
    /// Start, reach, stop and remove programs.
    Start,
    /// Change code and secrets.
    Deploy,
    /// Anything.
    Admin,
}

/// A role, for some apps or for all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What it may do.
    pub role: TokenRole,
    /// To which apps. None stands for all, and for the cluster itself.
    pub apps: BTreeSet<String>,
}

impl Grant {
    /// That of the cluster's own token.
    pub const EVERYTHING: Self = Self { role: TokenRole::Admin, apps: BTreeSet::new() };

    /// Whether it is only for some apps.
    pub fn is_limited(&self) -> bool {
        !self.apps.is_empty()
    }

    /// Whether it is for this one.
    pub fn covers(&self, app: &str) -> bool {
        !self.is_limited() || self.apps.contains(app)
    }

    /// Refuses any other app.
    pub fn check(&self, app: &str) -> Result<(), Refusal> {
        if self.covers(app) { Ok(()) } else { Err(self.refuse("touch another app")) }
    }

    pub(crate) fn refuse(&self, what: &str) -> Refusal {
        let apps = Vec::from_iter(self.apps.iter().map(|app| format!("`{app}`"))).join(", ");
        RefusalKind::Forbidden
            .because(format!("this token is limited to {apps}, so it may not {what}"))
    }
}

/// The body of `POST /v1/tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    /// What it may do.
    pub role: TokenRole,
    /// To which apps, if not to all.
    #[serde(default, deserialize_with = "some_apps", skip_serializing_if = "BTreeSet::is_empty")]
    pub apps: BTreeSet<String>,
    /// Who or what it is for.
    pub name: Option<String>,
    /// How long it lasts, if not until it is revoked.
    pub ttl_ms: Option<u64>,
}

/// A list that a caller's filter has left empty must not make a token for all apps.
fn some_apps<'de, D: serde::Deserializer<'de>>(from: D) -> Result<BTreeSet<String>, D::Error> {
    let apps = Some(BTreeSet::deserialize(from)?).filter(|it| !it.is_empty());
    apps.ok_or_else(|| serde::de::Error::custom("`apps` is empty; for all apps, leave it out"))
}

/// A token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// What lists and the audit log call it.
    pub id: String,
    /// Who or what it is for.
    pub name: Option<String>,
    /// What it may do.
    pub role: TokenRole,
    /// To which apps, if not to all.
    pub apps: BTreeSet<String>,
    /// When it was made.
    pub created_at_ms: u64,
    /// When it stops working.
    pub expires_at_ms: Option<u64>,
    /// The same by a clock that nobody can set back, from level 3 on. It is stored, and never shown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) runs_out_ms: Option<u64>,
}

/// The answer to `POST /v1/tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedToken {
    /// What to show the API. It cannot be asked for again.
    pub token: String,
    /// As in the list.
    #[serde(flatten)]
    pub details: Token,
}

/// A call that changed something, read a conversation, or was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// It rises through all terms.
    pub serial: u64,
    /// When the leader took the call.
    pub at_ms: u64,
    /// The id of the caller's token, or `cluster` for the cluster's own.
    pub token: String,
    /// That token's name.
    pub token_name: Option<String>,
    /// The method, path and query.
    pub call: String,
    /// What it was to make, if the path does not say.
    pub subject: Option<String>,
    /// Why it was not carried out, if that was known at once.
    pub refusal: Option<String>,
}

/// The most that an app's programs may take together, without those that have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// How many there may be.
    pub programs: Option<u64>,
    /// What their manifests' `memory` may add up to.
    pub memory_bytes: Option<u64>,
    /// How many of them may have a turn under way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turns: Option<u32>,
}

/// A change to some parts of a [`Quota`]. What is left out stays as it is, and a null lifts that limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QuotaChange {
    /// As in the quota.
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub programs: Option<Option<u64>>,
    /// Likewise.
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub memory_bytes: Option<Option<u64>>,
    /// Likewise.
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub turns: Option<Option<u32>>,
}

impl QuotaChange {
    pub(crate) fn applied_to(self, quota: Quota) -> Quota {
        Quota {
            programs: self.programs.unwrap_or(quota.programs),
            memory_bytes: self.memory_bytes.unwrap_or(quota.memory_bytes),
            turns: self.turns.unwrap_or(quota.turns),
        }
    }
}

/// Tells a null from a field that is left out.
fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}
