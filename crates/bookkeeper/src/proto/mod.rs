//! The formats and the decisions, with no sockets and no clock.

pub mod ensemble;
pub mod entry;
pub mod ledger;
pub mod pacing;
pub mod placement;
pub mod quorum;
pub mod recovery;
pub mod wire;

use std::fmt;

/// How many bookies a new ledger is written to. Each ledger keeps the number that it was made with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// One bookie may be faulty.
    Three = 3,
    /// Two may be, for two thirds more traffic and disk. It is for clusters with so many bookies that
    /// one is often down while another restarts: see `journal/five-journal-copies.md`.
    Five = 5,
}

impl Copies {
    /// The number.
    pub const fn count(self) -> usize {
        self as usize
    }
}

/// How many of a ledger's bookies must have synced an entry for it to be confirmed.
pub const fn acks_of(copies: usize) -> usize {
    copies / 2 + 1
}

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
