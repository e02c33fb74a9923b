//! The revision that an app's programs are to run, and how they come by it.

use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

use crate::view::{Failures, RolloutKind, Stop};

/// That of a rollout which level 4 stored.
pub const FIRST_SERIAL: u64 = 1;

/// It stays in force until a later one replaces it, so that it reaches programs which wait for days.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    /// The same for all tries of the command that has set it.
    pub id: u64,
    /// Counts its app's rollouts.
    #[serde(default = "first_serial")]
    pub serial: u64,
    pub revision: u64,
    pub kind: RolloutKind,
    /// Programs from this one on are younger than it, and keep what they were started with.
    pub programs_before: ProgramId,
    /// The last revision that was deployed before it, once there is a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newest_revision: Option<u64>,
    /// Set for a canary, from level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub baseline: Option<Baseline>,
    /// The most programs that get it at a time, if the operator has said.
    pub at_once: Option<u16>,
    pub drop_files: bool,
    pub failures: Failures,
    pub stopped: Option<Stop>,
    /// How many programs a rollback has rewound, and how many turns those have left behind.
    pub rewound: u64,
    pub turns_left_behind: u64,
}

/// The revisions that stay in force beside a canary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Baseline {
    /// The one that the app as a whole goes by.
    pub standard: u64,
    /// The one for new programs outside the canary's share.
    pub spared: u64,
}

/// What a program keeps in spite of its app's rollouts. Each field has the serial of the last rollout that must leave
/// that alone, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overrides {
    pub code: u64,
    pub limits: u64,
    /// Its memory may still be raised.
    pub memory: u64,
}

impl Overrides {
    /// Its code and its limits.
    pub fn all(serial: u64) -> Self {
        Self { code: serial, ..Self::limits(serial) }
    }

    pub fn limits(serial: u64) -> Self {
        Self { limits: serial, ..Self::default() }
    }

    #[must_use]
    pub fn and(self, Self { code, limits, memory }: Self) -> Self {
        Self {
            code: self.code.max(code),
            limits: self.limits.max(limits),
            memory: self.memory.max(memory),
        }
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

fn first_serial() -> u64 {
    FIRST_SERIAL
}

impl Rollout {
    /// It gets its serial as it is [set](super::Revisions::set_rollout).
    pub fn new(id: u64, revision: u64, kind: RolloutKind, programs_before: ProgramId) -> Self {
        Self {
            id,
            serial: 0,
            revision,
            kind,
            programs_before,
            newest_revision: None,
            baseline: None,
            at_once: None,
            drop_files: false,
            failures: Failures::default(),
            stopped: None,
            rewound: 0,
            turns_left_behind: 0,
        }
    }

    /// It must do nothing to a program that it would not have done then, since it may long have seemed over.
    pub fn is_of_level_4(&self) -> bool {
        self.serial == FIRST_SERIAL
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

    /// Whether this revision had been deployed when it began.
    pub fn knows(&self, revision: u64) -> bool {
        self.newest_revision.is_none_or(|newest| revision <= newest)
    }

    /// Whether it takes the place of an `earlier` one. If not, that goes on with the programs that it has yet to reach.
    pub fn replaces(&self, earlier: &Self) -> bool {
        match self.kind {
            RolloutKind::Upgrade => true,
            _ if earlier.is_canary() => true,
            RolloutKind::Canary { .. } => false,
            RolloutKind::KeepCode => earlier.kind == RolloutKind::KeepCode,
            RolloutKind::Rollback { .. } => {
                earlier.revision > self.revision
                    || earlier.revision == self.revision && earlier.is_rollback()
            }
        }
    }
}
