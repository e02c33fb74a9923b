//! Which generation of formats a build writes.
//!
//! A build writes and speaks one level, [`FormatLevel::CURRENT`], and nodes of two levels never work
//! together. What was stored at an earlier level stays readable for ever. A cluster's level is that
//! of its lease, so the first leader of a newer build raises it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A generation of everything that nodes store or send to each other.
///
/// Reading never depends on the cluster's level: stored bytes say which level wrote them, and a
/// sleeping program's may be older than the cluster's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatLevel(pub u8);

impl FormatLevel {
    /// The level of Driftwood 0.3.0. What earlier versions wrote has no level, and is refused.
    pub const V1: Self = Self(1);
    /// The level of Driftwood 0.4.0.
    pub const V2: Self = Self(2);
    /// The level of the builds between 0.4.0 and 0.5.0.
    pub const V3: Self = Self(3);
    /// The level of Driftwood 0.5.0.
    pub const V4: Self = Self(4);
    /// The level of Driftwood 0.6.0.
    pub const V5: Self = Self(5);
    /// The only one that this build writes and speaks.
    pub const CURRENT: Self = Self::V5;

    /// Fails unless this build can read what was written at this level.
    pub fn check(self) -> Result<Self, UnsupportedFormat> {
        FormatRange::READABLE.check(self)
    }
}

/// What a host's interface is until it has been given its module's.
impl Default for FormatLevel {
    fn default() -> Self {
        Self::V2
    }
}

impl fmt::Display for FormatLevel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Consecutive levels, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRange {
    /// The lowest.
    pub oldest: FormatLevel,
    /// The highest.
    pub newest: FormatLevel,
}

impl FormatRange {
    /// What this build says of itself to other nodes. Those before 0.5.0 named two levels.
    pub const SUPPORTED: Self = Self { oldest: FormatLevel::CURRENT, newest: FormatLevel::CURRENT };
    /// Those whose stored data this build reads.
    pub const READABLE: Self = Self { oldest: FormatLevel::V1, newest: FormatLevel::CURRENT };

    /// Each of them, oldest first.
    pub fn levels(self) -> impl Iterator<Item = FormatLevel> {
        (self.oldest.0..=self.newest.0).map(FormatLevel)
    }

    /// Fails unless a node that has named these levels speaks this build's.
    pub fn check_peer(self) -> Result<(), UnsupportedFormat> {
        let nearest = FormatLevel::CURRENT.min(self.newest).max(self.oldest);
        Self::SUPPORTED.check(nearest).map(drop)
    }

    fn check(self, level: FormatLevel) -> Result<FormatLevel, UnsupportedFormat> {
        let is_supported = (self.oldest..=self.newest).contains(&level);
        is_supported.then_some(level).ok_or(UnsupportedFormat { level, supported: self })
    }
}

impl fmt::Display for FormatRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self { oldest, newest } if oldest == newest => write!(f, "level {oldest}"),
            Self { oldest, newest } => write!(f, "levels {oldest} to {newest}"),
        }
    }
}

/// Something was written at a level that this build does not know. That does not make it damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is at format level {level}, and this version of Driftwood works only with {supported}\n\
     help: {}; see docs/operations/upgrading.md",
    if *.level > .supported.newest {
        "run a newer version"
    } else {
        "run an older version, or stop all that is of the older one before starting this one"
    }
)]
pub struct UnsupportedFormat {
    /// The level that was found.
    pub level: FormatLevel,
    /// What the reader knows.
    pub supported: FormatRange,
}
