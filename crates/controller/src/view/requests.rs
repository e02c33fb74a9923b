//! The bodies and queries of requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::Epoch;
use driftwood_protocol::rewind::Before;
use serde::{Deserialize, Serialize};

use super::{Labels, ProgramState, ProgramView};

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
    /// What it can be found by.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: Labels,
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
    /// Whether to apply only the limits and egress rules.
    #[serde(default)]
    pub keep_code: bool,
    /// Whether to give it new code even if its files cannot be handed over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drop_files: bool,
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
    /// An earlier moment to begin at.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<Before>,
    /// Whether its clock stands still too, until it is released or upgraded.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub paused: bool,
    /// Any unique text. A repeat that carries the same is not taken for a clash of names.
    pub request: Option<String>,
}

/// The body of `POST /v1/programs/NAME/rewind`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rewind {
    /// With none, only a last, unfinished turn that had one input is left behind.
    pub before: Option<Before>,
    /// Whether to pause the program even if it leaves no timer's turn behind.
    #[serde(default)]
    pub paused: bool,
    /// Any unique text. A repeat that carries the same does not rewind the program again.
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
    /// Whether to drain an executor even if that leaves no headroom.
    #[serde(default)]
    pub force: bool,
}

/// The most programs that the leader lists in one step.
pub const PAGE_MAX: usize = 1_000;

/// The query of `GET /v1/programs`, which answers in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProgramQuery {
    /// Only those of this app.
    pub app: Option<String>,
    /// Only those in this state.
    pub state: Option<ProgramState>,
    /// Only those with all of these [labels](super::parse_selectors).
    #[serde(default)]
    pub label: Vec<String>,
    /// Only those whose names contain this.
    pub search: Option<String>,
    /// Only those whose names come after this.
    pub after: Option<String>,
    /// At most so many. An answer with fewer is the last.
    pub limit: Option<usize>,
    /// False leaves out their URLs, which are most of the bytes if there are many anchors.
    pub urls: Option<bool>,
    /// True adds what each takes.
    pub usage: Option<bool>,
}

impl ProgramQuery {
    /// Its path in the API.
    pub fn path(&self) -> String {
        format!("/v1/programs?{}", serde_html_form::to_string(self).expect("it is plain data"))
    }

    /// The part of it that one request should ask for.
    #[must_use]
    pub fn first_page(&self) -> Self {
        Self { limit: Some(self.limit.map_or(PAGE_MAX, |it| it.min(PAGE_MAX))), ..self.clone() }
    }

    /// What is left of it, if anything, once [`Self::first_page`] has been answered with `page`.
    pub fn rest(self, page: &[ProgramView]) -> Option<Self> {
        let last = page.get(PAGE_MAX - 1).filter(|_| self.limit != Some(PAGE_MAX))?;
        Some(Self {
            after: Some(last.name.clone()),
            limit: self.limit.map(|it| it.saturating_sub(PAGE_MAX)),
            ..self
        })
    }
}
