//! What a program is and may do.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{JournalMode, Target, v1};

#[derive(Serialize, Deserialize)]
pub(crate) struct Spec {
    pub id: u64,
    pub uid: String,
    pub name: String,
    pub app: String,
    pub module: String,
    pub args: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub edits: BTreeMap<String, Bytes>,
    pub memory_bytes: u64,
    pub journal: JournalMode,
    pub max_delay_ms: u64,
    pub egress: Vec<EgressRule>,
    pub predecessor: Option<String>,
}

impl From<v1::Spec> for Spec {
    fn from(old: v1::Spec) -> Self {
        Self {
            id: old.id,
            uid: old.uid,
            name: old.name,
            app: old.app,
            module: old.module,
            args: old.args,
            env: old.env,
            edits: old.edits,
            memory_bytes: old.memory_bytes,
            journal: old.journal,
            max_delay_ms: old.max_delay_ms,
            egress: old.egress.into_iter().map(Into::into).collect(),
            predecessor: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EgressRule {
    pub to: Target,
    pub retry: Retry,
    pub headers: BTreeMap<String, String>,
    pub allow: Vec<String>,
    pub public_only: bool,
    pub resume: Option<Resume>,
}

impl From<v1::EgressRule> for EgressRule {
    fn from(old: v1::EgressRule) -> Self {
        let RuleWithoutResume { to, retry, headers, allow, public_only } = old.into();
        Self { to, retry, headers, allow, public_only, resume: None }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Resume {
    OpenaiResponses,
    GeminiInteractions,
    LastEventId,
}

/// A raw stream's rule, and any rule inside a record of level 1.
#[derive(Serialize, Deserialize)]
pub(crate) struct RuleWithoutResume {
    pub to: Target,
    pub retry: Retry,
    pub headers: BTreeMap<String, String>,
    pub allow: Vec<String>,
    pub public_only: bool,
}

impl From<v1::EgressRule> for RuleWithoutResume {
    fn from(v1::EgressRule { to, retry, headers, allow, public_only }: v1::EgressRule) -> Self {
        let retry = match retry {
            v1::Retry::Idempotent => Retry::Default,
            v1::Retry::Never => Retry::Never,
        };
        Self { to, retry, headers, allow, public_only }
    }
}

/// Level 1 stored a rule that said nothing as `Idempotent`. `Default` has that one's place, so rules
/// inside its records are read as this type.
#[derive(Serialize, Deserialize)]
pub(crate) enum Retry {
    Default,
    Never,
    Idempotent,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Grants {
    pub rules: Vec<EgressRule>,
    pub hosts: Vec<String>,
    pub looked_up: Vec<String>,
    pub forgotten: u64,
}

impl From<v1::Grants> for Grants {
    fn from(v1::Grants { rules, hosts, looked_up, forgotten }: v1::Grants) -> Self {
        Self { rules: rules.into_iter().map(Into::into).collect(), hosts, looked_up, forgotten }
    }
}
