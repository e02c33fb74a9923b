//! The formats and the decisions, with no sockets and no clock.

pub mod entry;
pub mod ledger;
pub mod pacing;
pub mod placement;
pub mod quorum;
pub mod recovery;
pub mod wire;

use std::fmt;

/// How many bookies a new ledger is written to.
pub const COPIES: usize = 3;
/// How many of them must have synced an entry for it to be confirmed.
pub const ACKS: usize = 2;

/// Names a ledger. BookKeeper takes only numbers that fit a Java `long` and are not negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LedgerId(u64);

impl LedgerId {
    /// The id made of the low 63 bits of `bits`.
    pub const fn new(bits: u64) -> Self {
        Self(bits & (u64::MAX >> 1))
    }

    pub(crate) const fn bits(self) -> u64 {
        self.0
    }
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
