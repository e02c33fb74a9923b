//! The body of every error.

use http::StatusCode;
use serde::{Deserialize, Serialize};

const LEADER_LOST: &str = "the leader did not answer: ";
const AWAITS_EXECUTOR: &str = "no executor can take it yet: ";
const NO_EXECUTOR: &str = "no executor can take it";
const STALE: &str = "this try's `Driftwood-Stamp` is out of date, so it did nothing";

/// Why a request was not carried out: the body of every error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{error}{}", help.iter().map(|help| format!("\nhelp: {help}")).collect::<String>())]
pub struct Refusal {
    /// What a script should make of it.
    pub kind: RefusalKind,
    /// What happened.
    pub error: String,
    /// What to do.
    pub help: Option<String>,
}

/// What a script should make of a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalKind {
    /// The request is malformed.
    Invalid,
    /// The token is missing or wrong.
    Unauthorized,
    /// The token does not allow it.
    Forbidden,
    /// There is no such thing.
    NotFound,
    /// It cannot be done as things are.
    Conflict,
    /// The program cannot be upgraded, as it has no handler for its state.
    NoHandler,
    /// No executor has room.
    Overloaded,
    /// It is under way. Ask again to go on waiting.
    Pending,
    /// It may or may not have been done. Ask again.
    Unavailable,
}

impl RefusalKind {
    pub(crate) fn status(self) -> StatusCode {
        match self {
            Self::Invalid => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Conflict | Self::NoHandler => StatusCode::CONFLICT,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Pending | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    /// A refusal of this kind.
    pub fn because(self, error: impl Into<String>) -> Refusal {
        Refusal { kind: self, error: error.into(), help: None }
    }
}

impl Refusal {
    /// For a command whose program is gone, when a later one has its name.
    pub(crate) fn replaced(name: &str) -> Self {
        RefusalKind::NotFound.because(format!(
            "`{name}` was removed meanwhile, and that is now another program's name"
        ))
    }

    /// For a call whose leader died or was deposed before it could answer.
    pub(crate) fn leader_lost(why: &str) -> Self {
        RefusalKind::Unavailable.because(format!("{LEADER_LOST}{why}"))
    }

    pub(crate) fn is_leader_lost(&self) -> bool {
        self.error.starts_with(LEADER_LOST)
    }

    /// For a try that may have been sent before the last change to its target.
    pub(crate) fn stale() -> Self {
        RefusalKind::Pending.because(STALE).help("send it again with this answer's stamp")
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.error == STALE
    }

    /// For a new program that an executor is likely to take soon. Nothing has been done.
    pub(crate) fn awaits_executor(why: impl std::fmt::Display) -> Self {
        RefusalKind::Pending.because(format!("{AWAITS_EXECUTOR}{why}"))
    }

    pub(crate) fn is_awaiting_executor(&self) -> bool {
        self.error.starts_with(AWAITS_EXECUTOR)
    }

    /// For a new program that no executor is likely to take soon.
    pub(crate) fn no_executor(kind: RefusalKind, why: impl std::fmt::Display) -> Self {
        kind.because(format!("{NO_EXECUTOR}: {why}"))
    }

    /// Whether it is for either of those two reasons.
    pub(crate) fn is_for_want_of_executor(&self) -> bool {
        self.error.starts_with(NO_EXECUTOR)
    }

    /// For a step of `cp` that has not been passed on.
    pub(crate) fn copy_waits() -> Self {
        RefusalKind::Pending.because("other copies are under way")
    }

    /// Whether it is the token that was refused.
    pub(crate) fn is_denial(&self) -> bool {
        matches!(self.kind, RefusalKind::Forbidden | RefusalKind::Unauthorized)
    }

    /// Adds advice.
    #[must_use]
    pub fn help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }
}
