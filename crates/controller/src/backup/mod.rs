//! Copies a running cluster to a folder or a bucket, and from there into a new cluster.
//!
//! ```text
//!   create:   pin ─▶ records ─▶ the logs' ends ─▶ entries ─▶ objects ─▶ manifest ─▶ unpin
//!   restore:  verify ─▶ begin ─▶ objects ─▶ entries ─▶ records ─▶ finish
//! ```
//!
//! A backup is what a power cut would have left: the saved records, and the objects and log entries that
//! they name. So no program takes part in making one, and each comes back by an ordinary failover.
//!
//! This code runs in the command, and calls the API. No node learns where backups are, or their key, and
//! no backup has a key of the cluster's.

mod archive;
mod contents;
mod create;
mod families;
mod logs;
mod restore;
mod transfers;

use std::fmt::Display;

use driftwood_protocol::FormatLevel;

pub use self::archive::{Archive, Repository};
pub use self::contents::Summary;
pub(crate) use self::contents::{Catalog, Page, SavedProgram};
pub use self::create::create;
pub(crate) use self::restore::RestoreStage;
pub use self::restore::{restore, verify};
pub(crate) use self::transfers::OBJECTS_AT_ONCE;
use crate::api::Client;
use crate::view::{Refusal, RefusalKind};

/// A large object travels in pieces of this size.
pub(crate) const PIECE_BYTES: usize = 4 << 20;

/// Each waits a few seconds for a leader.
const STATUS_ATTEMPTS: usize = 10;

/// A backup is in the formats of the command that makes it, and must open in the release that it was made of.
async fn check_format_level(client: &Client) -> Result<(), Refusal> {
    for _ in 0..STATUS_ATTEMPTS {
        if let Some(format) = client.status().await?.format {
            let (theirs, ours) = (format.level, FormatLevel::CURRENT);
            let refusal = RefusalKind::Conflict
                .because(format!(
                    "the cluster is at format level {theirs}, and this command at {ours}"
                ))
                .help("run it with the release that the cluster's nodes have");
            return if theirs == ours { Ok(()) } else { Err(refusal) };
        }
    }
    Err(RefusalKind::Unavailable.because("no controller leads"))
}

/// How far a command has got. It is shown as one line.
#[derive(Debug, Default)]
pub struct Progress(parking_lot::Mutex<Stage>);

#[derive(Debug, Default)]
struct Stage {
    what: &'static str,
    done: u64,
    total: u64,
}

impl Progress {
    fn begin(&self, what: &'static str, total: u64) {
        *self.0.lock() = Stage { what, done: 0, total };
    }

    fn advance(&self, by: usize) {
        self.0.lock().done += by as u64;
    }
}

impl Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self.0.lock() {
            Stage { what: "", .. } => write!(f, "beginning"),
            Stage { what, done, total } => {
                write!(f, "{what}: {}%", (done * 100 / total.max(1)).min(100))
            }
        }
    }
}
