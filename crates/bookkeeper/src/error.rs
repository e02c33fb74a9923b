//! How a call fails.

use crate::LedgerId;

/// Why a call failed. Every call may safely be repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too few bookies or metadata servers answered. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// The ledger was deleted, or never created.
    #[error("ledger {0} does not exist")]
    NoLedger(LedgerId),
    /// Every bookie that is registered, or should have an entry of this named ledger, answered that
    /// it does not.
    #[error("no bookie has a good copy of ledger {0}")]
    Lost(LedgerId),
    /// Only bookies that have left, or whose disks give errors, could have an entry of this named ledger.
    #[error("the bookies that have ledger {0} are gone, or cannot read it")]
    Stranded(LedgerId),
    /// The id is taken by a ledger with another label, or by one that has been closed.
    #[error("ledger {0} already exists")]
    Exists(LedgerId),
    /// The ledger's metadata is damaged, or asks for a feature that this client lacks.
    #[error("ledger {ledger} cannot be used: {reason}")]
    Unusable {
        /// Which ledger.
        ledger: LedgerId,
        /// What is wrong with it.
        reason: &'static str,
    },
}
