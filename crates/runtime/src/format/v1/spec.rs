//! What a program is and may do. A checkpoint holds the rules that its open connections follow.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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
}

#[derive(Serialize, Deserialize)]
pub(crate) enum JournalMode {
    Pipelined,
    Strict,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EgressRule {
    pub to: Target,
    pub retry: Retry,
    pub headers: BTreeMap<String, String>,
    pub allow: Vec<String>,
    pub public_only: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Target {
    pub scheme: Scheme,
    pub host: String,
    pub port: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Scheme {
    Http,
    Https,
    Tcp,
    Tls,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Retry {
    Idempotent,
    Never,
}
