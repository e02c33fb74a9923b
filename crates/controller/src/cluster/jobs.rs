//! What housekeeping asks of the stores, and what it learns from them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Boot, Epoch, Layer, ModuleHash, Position, ProgramId, Tag};

use crate::custody::Raise;
use crate::records::Pinned;

/// A background job on the stores. Nobody waits for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Job {
    ListLogs,
    /// Give the journal back its full number of copies.
    Repair,
    /// Delete the parts of the log that overlap none of these.
    Trim(Boot, Vec<Range<Position>>),
    /// Seal the log and delete it.
    DeleteLog(Boot),
    /// Delete what a zombie has added to a deleted log.
    SweepLog(Boot),
    /// Do that for the last time, and remove what the metadata store has of the log.
    ForgetLog(Boot),
    /// List the whole checkpoint store.
    ScanStore,
    /// Write to the checkpoint store, to tell an outage of the store from one of an executor's or
    /// the leader's link to it.
    TryStore,
    /// Read the console of the program with this uid, which has ended.
    ReadConsole(Incarnation, String),
    /// Find out whether we may delete. It also tries a put, a get and a listing.
    RaiseGeneration(Tag),
    /// Put one more, so that a snapshot of the metadata falls behind.
    MarkGeneration(Tag),
    /// Delete those with lower numbers.
    DeleteGenerations(u64),
    Collect(ProgramId, Layers),
    /// Delete everything of a program that was removed.
    Purge(ProgramId),
    /// With its machine code.
    DeleteModule(ModuleHash),
}

impl Job {
    pub(super) fn deletes(&self) -> bool {
        !matches!(
            self,
            Self::ListLogs
                | Self::Repair
                | Self::ScanStore
                | Self::TryStore
                | Self::ReadConsole(..)
                | Self::RaiseGeneration(_)
                | Self::MarkGeneration(_)
        )
    }

    pub(super) fn deletes_from(&self, pinned: Pinned) -> bool {
        match self {
            Self::Collect(..) | Self::Purge(_) | Self::DeleteModule(_) => true,
            Self::Trim(..) | Self::DeleteLog(_) => pinned == Pinned::StoreAndJournal,
            _ => false,
        }
    }

    pub(super) fn is_cleanup(&self) -> bool {
        matches!(self, Self::Collect(..) | Self::Purge(_))
    }
}

/// Which of a program's layers to delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layers {
    All,
    /// Those that these have [superseded](driftwood_protocol::is_superseded).
    Superseded(BTreeSet<Layer>),
    /// The same, and every segment but those with these keys whose serial is below that.
    AndSegments {
        layers: BTreeSet<Layer>,
        segments: BTreeSet<String>,
        below: u64,
    },
    /// Every object of a program that was removed, but for these that its forks name.
    AllBut {
        layers: BTreeSet<Layer>,
        segments: BTreeSet<String>,
    },
}

/// The result of a job that succeeded.
#[derive(Debug)]
pub enum Finding {
    Nothing,
    Logs(Vec<Boot>),
    Raise(Raise),
    /// It is sound, and was stored at the end of this epoch, if it says.
    Console(Option<Epoch>),
    /// The same, and it is under a key that has been replaced.
    OldConsole(Option<Epoch>),
    /// How many ledgers are still short of a copy.
    Degraded(usize),
    /// How many layers each program with any object has, and which modules have any.
    Objects(BTreeMap<ProgramId, usize>, BTreeSet<ModuleHash>),
}
