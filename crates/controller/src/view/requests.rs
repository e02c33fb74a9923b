//! The bodies of requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::Epoch;
use serde::{Deserialize, Serialize};

/// The body of `POST /v1/programs`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// The app.
    pub app: String,
    /// The new program's name.
    pub name: String,
    /// Laid over the app's environment.
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// Changes to the app's files, for this program alone: see [`Spec::edits`](driftwood_protocol::Spec::edits).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub edits: BTreeMap<String, Bytes>,
    /// Any unique text. A repeat that carries the same is not taken for a clash of names.
    pub request: Option<String>,
}

/// The body of `POST /v1/programs/NAME/migrate`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Migrate {
    /// The destination, or else any other executor.
    pub to: Option<String>,
    /// The epoch that the caller saw, so that a repeat does not move the program twice.
    pub from_epoch: Option<Epoch>,
}

/// The body of `POST /v1/programs/NAME/upgrade`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// How long to wait for the program to be between turns.
    pub wait_ms: Option<u64>,
}

/// The body of `POST /v1/programs/NAME/fork`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    /// The new program's name.
    pub name: String,
    /// Whether its effects may leave at once.
    #[serde(default)]
    pub release: bool,
    /// Any unique text. A repeat that carries the same is not taken for a clash of names.
    pub request: Option<String>,
}

/// The body of `POST /v1/programs/NAME/release`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Release {
    /// The keys of waiting effects that are answered as not sent, and not let go with the others.
    #[serde(default)]
    pub refuse: Vec<String>,
}

/// The body of `POST /v1/programs/NAME/retry`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retry {
    /// The epoch that the caller saw, so that a repeat does not try twice.
    pub from_epoch: Option<Epoch>,
}

/// The body of `POST /v1/nodes/NAME/drain`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// How long an anchor's connections may last.
    pub deadline_ms: Option<u64>,
}
