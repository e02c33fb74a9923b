//! Why a lineage did not lead to a running program.

use std::fmt::Display;

use driftwood_image::Corrupt;
use driftwood_worker::{Failure, FailureKind, Lost};

use crate::layers::LayerError;
use crate::log::tail::ReadError;
use crate::modules::CodeError;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// It is damaged, or the program does not follow it. Another lineage may do better.
    #[error("{why}")]
    Diverged {
        why: String,
        /// Whether drafts were restored, and so may be to blame.
        with_drafts: bool,
    },
    /// Part of a log that it names is gone, as it should be if the lineage is out of date.
    #[error("{0}")]
    Missing(String),
    /// The store has lost or damaged one of its layers, and this machine has no good copy.
    #[error("{0}")]
    Damaged(String),
    /// It is sound, but this build cannot read it. The other lineage leads through the same records.
    #[error("{0}")]
    Unsupported(String),
    /// The program trapped, as it would anywhere.
    #[error("{0}")]
    Trap(String),
    /// Another machine may do better.
    #[error("{0}")]
    Host(String),
    /// A larger machine may do better.
    #[error("there is no room here for a program of {0} bytes")]
    NoRoom(u64),
    /// Its worker died or was stuck, which says nothing about the program.
    #[error("{0}")]
    WorkerLost(String),
    /// The draft that it slept on has gone from this machine. The journal has all that was in it.
    #[error("the draft that it slept on is no longer on this executor")]
    DraftLost,
    /// Its worker needed a page that its source did not give.
    #[error("{0}")]
    PageLost(String),
    /// It needs the store, and another lineage does not.
    #[error("its checkpoint is only in the store, and the one before is here")]
    StoreDown,
    /// It waits for the store, and a lineage that was damaged is no longer.
    #[error("its other checkpoint has been repaired")]
    Repaired,
}

impl RestoreError {
    /// Whether it is this machine's trouble, so that the same attempt may succeed later.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Host(_) | Self::WorkerLost(_) | Self::PageLost(_) | Self::DraftLost)
    }

    /// A worker's failure at some `place` in a program's past.
    pub fn new(failure: &Failure, place: impl Display, with_drafts: bool) -> Self {
        match failure.kind {
            FailureKind::Diverged | FailureKind::Corrupt => {
                Self::Diverged { why: format!("{place}: {failure}"), with_drafts }
            }
            FailureKind::Unsupported => Self::Unsupported(failure.to_string()),
            FailureKind::Trap => Self::Trap(failure.to_string()),
            FailureKind::NoRoom(bytes) => Self::NoRoom(bytes),
            FailureKind::Host => Self::Host(failure.to_string()),
        }
    }
}

impl From<Lost> for RestoreError {
    fn from(lost: Lost) -> Self {
        match lost {
            Lost::Page(_) => Self::PageLost(lost.to_string()),
            _ => Self::WorkerLost(lost.to_string()),
        }
    }
}

impl From<LayerError> for RestoreError {
    fn from(error: LayerError) -> Self {
        match error {
            LayerError::Corrupt(why @ Corrupt::Unsupported(_)) => {
                Self::Unsupported(why.to_string())
            }
            LayerError::Store(why @ driftwood_checkpoint::Error::Unsupported(..)) => {
                Self::Unsupported(why.to_string())
            }
            LayerError::NotHeld => Self::DraftLost,
            _ if error.is_damage() => Self::Damaged(error.to_string()),
            _ => Self::Host(error.to_string()),
        }
    }
}

impl From<ReadError> for RestoreError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Lost(why) => Self::Missing(why),
            ReadError::Unsupported(why) => Self::Unsupported(why),
        }
    }
}

impl From<CodeError> for RestoreError {
    fn from(error: CodeError) -> Self {
        match error {
            CodeError::Unsupported(_) => Self::Unsupported(error.to_string()),
            CodeError::Unusable(_) => Self::Host(error.to_string()),
        }
    }
}
