//! The revision that an app's programs are to run, and how they come by it.

use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

use crate::view::{Failures, RolloutKind, Stop};

/// It stays in force until the next replaces it, so that it reaches programs which wait for days.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    /// The same for all tries of the command that has set it.
    pub id: u64,
    pub revision: u64,
    pub kind: RolloutKind,
    /// Programs from this one on are younger than it, and keep what they were started with.
    pub programs_before: ProgramId,
    /// The most programs that get it at a time, if the operator has said.
    pub at_once: Option<u16>,
    pub drop_files: bool,
    pub failures: Failures,
    pub stopped: Option<Stop>,
    /// How many programs a rollback has rewound, and how many turns those have left behind.
    pub rewound: u64,
    pub turns_left_behind: u64,
}

impl Rollout {
    pub fn new(id: u64, revision: u64, kind: RolloutKind, programs_before: ProgramId) -> Self {
        Self {
            id,
            revision,
            kind,
            programs_before,
            at_once: None,
            drop_files: false,
            failures: Failures::default(),
            stopped: None,
            rewound: 0,
            turns_left_behind: 0,
        }
    }

    pub fn is_canary(&self) -> bool {
        matches!(self.kind, RolloutKind::Canary { .. })
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self.kind, RolloutKind::Rollback { .. })
    }

    /// Whether it is a canary that leaves this program on the revision before.
    pub fn spares(&self, program: ProgramId) -> bool {
        matches!(self.kind, RolloutKind::Canary { share } if !share.has(program))
    }
}
