//! Which generation of formats a cluster writes.
//!
//! A cluster has one level, in its metadata. A node can run at any level in its build's
//! [`FormatRange`], and writes only the cluster's. The level is raised once every node can read the
//! next, so whatever one node writes, any other can read. `docs/operations/upgrading.md` has the procedure.
//!
//! What was stored at an earlier level stays readable for ever, though no node runs at that level.

use std::fmt;

use serde::{Deserialize, Serialize};

#[cfg(all(feature = "next-format", not(debug_assertions)))]
compile_error!("the `next-format` feature invents a level for tests, and must never be released");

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
    /// The level of Driftwood 0.4.1.
    pub const V3: Self = Self(3);
    /// The oldest that this build runs at. It is safe to write at any time.
    pub const OLDEST: Self = Self::V2;
    /// The newest that this build runs at, and the level of a cluster that it creates.
    pub const NEWEST: Self = Self(Self::V3.0 + cfg!(feature = "next-format") as u8);

    /// Fails unless this build can read what was written at this level.
    pub fn check(self) -> Result<Self, UnsupportedFormat> {
        FormatRange::READABLE.check(self)
    }
}

impl Default for FormatLevel {
    fn default() -> Self {
        Self::OLDEST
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
    /// Those at which this build writes, and talks to other nodes.
    pub const SUPPORTED: Self = Self { oldest: FormatLevel::OLDEST, newest: FormatLevel::NEWEST };
    /// Those whose stored data this build reads.
    pub const READABLE: Self = Self { oldest: FormatLevel::V1, newest: FormatLevel::NEWEST };

    /// Each of them, oldest first.
    pub fn levels(self) -> impl Iterator<Item = FormatLevel> {
        (self.oldest.0..=self.newest.0).map(FormatLevel)
    }

    /// Just one level.
    pub fn only(level: FormatLevel) -> Self {
        Self { oldest: level, newest: level }
    }

    /// Fails unless `level` is among them.
    pub fn check(self, level: FormatLevel) -> Result<FormatLevel, UnsupportedFormat> {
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
     help: run {} version; see docs/operations/upgrading.md",
    if *.level > .supported.newest { "a newer" } else { "an older" }
)]
pub struct UnsupportedFormat {
    /// The level that was found.
    pub level: FormatLevel,
    /// What the reader knows.
    pub supported: FormatRange,
}
