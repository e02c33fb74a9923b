//! What the programs that are awake take of an executor.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ProgramId;

/// How often an executor reports it.
pub const PERIOD: Duration = Duration::from_secs(2);

/// By app, and then by program.
pub type Usage = BTreeMap<String, BTreeMap<ProgramId, Share>>;

/// One program's part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Thousandths of a core, over the last period.
    pub cpu_millicores: u64,
    /// Its linear memory, some of which may be paged out.
    pub memory_bytes: u64,
}
