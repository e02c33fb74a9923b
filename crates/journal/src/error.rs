//! How the journal fails.

use std::ops::Range;

use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::{Boot, Position, UnsupportedFormat};

/// The log was sealed. Its writer will never have another append acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log has been sealed")]
pub struct Sealed;

/// Why a call failed. Every call may safely be repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too few nodes answered, a disk failed, or this node has yet to be sent the key. Try again.
    #[error("the journal is unavailable: {0}")]
    Unavailable(String),
    /// The log cannot be created, because it has been sealed.
    #[error("log {0} has been sealed; join as a new boot")]
    Sealed(Boot),
    /// The log cannot be created, because it has had a writer.
    #[error("log {0} has already had a writer; join as a new boot")]
    Exists(Boot),
    /// The metadata store has no such log. That says nothing of what was written to it.
    #[error("log {0} is not in the metadata store")]
    Absent(Boot),
    /// Entries were trimmed, or lie beyond the end of a sealed log. Trying again will not help.
    #[error("log {log} lacks positions {}..{}", .range.start, .range.end)]
    Missing {
        /// The log that was read.
        log: Boot,
        /// From the first position that was not found to the end of what was asked for.
        range: Range<Position>,
    },
    /// Stored bytes fail their checksum or their authentication, or make no sense.
    #[error("the journal is corrupt: {0}")]
    Corrupt(String),
    /// This part of the journal is sound, but another version of Driftwood is needed to read it.
    #[error("{0} cannot be read here: {1}")]
    Unsupported(String, UnsupportedFormat),
    /// The URL names no backend.
    #[error(
        "`{0}` is not the URL of a journal; use file:///DIR or bk://HOST:PORT,...[?copies=N], where N is 3 or 5"
    )]
    Url(String),
}

impl Error {
    pub(crate) fn unreadable(what: String, why: Unreadable) -> Self {
        match why {
            Unreadable::Damaged => Self::Corrupt(format!("{what} is damaged")),
            Unreadable::Unsupported(format) => Self::Unsupported(what, format),
        }
    }
}

impl From<driftwood_metadata::Error> for Error {
    fn from(error: driftwood_metadata::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}
