//! What housekeeping asks of the stores, and what it learns from them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use driftwood_protocol::{Boot, Layer, ModuleHash, Position, ProgramId};

/// Work on the stores that nobody waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Chore {
    ListLogs,
    /// Give the journal back its full number of copies.
    Repair,
    /// Delete the parts of the log that overlap none of these.
    Trim(Boot, Vec<Range<Position>>),
    /// Seal the log and delete it.
    DeleteLog(Boot),
    /// Delete what a zombie has added to a deleted log.
    SweepLog(Boot),
    /// List the whole checkpoint store.
    Survey,
    /// Write to it, to tell its outage from that of an executor's link to it.
    TryStore,
    Collect(ProgramId, Layers),
    /// Delete everything of a program that was removed.
    Purge(ProgramId),
    /// The module itself stays. Its name can come back into use, and it could not be made again.
    DeleteMachineCode(ModuleHash),
}

impl Chore {
    pub(super) fn is_tidying(&self) -> bool {
        matches!(self, Self::Collect(..) | Self::Purge(_))
    }
}

/// Which of a program's layers to delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layers {
    All,
    /// Those older than the newest of these, and not among them. Newer ones may be about to count.
    Superseded(BTreeSet<Layer>),
}

/// What a chore that succeeded has found out.
#[derive(Debug)]
pub enum Finding {
    Nothing,
    Logs(Vec<Boot>),
    /// How many ledgers are still short of a copy.
    Degraded(usize),
    /// How many layers each program with any object has, and which modules have machine code.
    Objects(BTreeMap<ProgramId, usize>, BTreeSet<ModuleHash>),
}
