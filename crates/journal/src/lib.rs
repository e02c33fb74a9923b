//! Durable logs with one writer each, which anyone may seal.
//!
//! A log is a chain of short ledgers. The chain lives in the metadata store and the ledgers behind
//! [`Ledgers`], so appending never waits for the metadata store, and disk is freed a ledger at a
//! time.
//!
//! ```text
//!   position  0         410        822      frontier
//!             ├─────────┼──────────┼────────┼───────────▶
//!   ledger     (trimmed)     1         2       3 (open)     4 (open, the spare)
//! ```
//!
//! Sealing freezes the chain, so that the writer cannot escape into a new ledger, and
//! fences every open ledger in it.
//!
//! Entries are encrypted before they reach a ledger. Chains and ledgers' headers, which hold only
//! positions, are not.
//!
//! This crate must not know what entries contain, or why a log is sealed or trimmed.

mod bookkeeper;
mod chain;
mod chains;
mod ciphertext;
#[cfg(feature = "contract")]
pub mod contract;
mod error;
mod files;
mod format;
mod header;
mod journal;
mod ledgers;
mod memory;
mod outage;
mod read;
mod seal;
mod writer;

pub use bookkeeper::{BookKeeper, journal_nodes};
pub use error::{Error, Sealed};
pub use files::Files;
pub use journal::Journal;
pub use ledgers::{LedgerEvent, LedgerId, LedgerWriter, Ledgers, MAX_ENTRY_BYTES, Redundancy};
pub use memory::Memory;
pub use writer::{Contact, LogWriter, Rolling};
