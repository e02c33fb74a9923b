//! What a backend must provide: ledgers that can be appended to, fenced, read and deleted.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::Check;
use driftwood_encryption::ciphertext_bytes;
use driftwood_protocol::Boot;

use crate::Error;

/// The largest entry that a log takes.
pub const MAX_ENTRY_BYTES: usize = 4 << 20;
/// The largest that a ledger must take.
pub(crate) const MAX_LEDGER_ENTRY_BYTES: usize = ciphertext_bytes(MAX_ENTRY_BYTES);

/// Names a ledger. Because the chain hands these out in order, a writer that dies while creating a
/// ledger leaves it where [`Journal::delete`](crate::Journal::delete) knows to look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LedgerId {
    /// The log that it is part of.
    pub log: Boot,
    /// How many ledgers that log had before it.
    pub index: u64,
}

impl fmt::Display for LedgerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.log, self.index)
    }
}

/// A store of ledgers: sequences of entries, numbered from 0, each with one writer for life.
///
/// ```text
///   writer   append ── append ── append ── append ──▶
///               │         │         │         │
///            Durable   Durable      ?         ✗
///               ▼         ▼         ▼
///   ledger   [  0    ][   1    ][   2    ]│
///                                         └─ fence returns 2 or 3, and the same to everyone
/// ```
///
/// - An entry reported [`Durable`](LedgerEvent::Durable), and every entry before it, survives a
///   power cut of the whole store and the loss of any one of its nodes.
/// - Every entry that is *ever* reported durable lies below the length that
///   [`fence`](Self::fence) returns, even if the ledger has been deleted since.
/// - Every entry below that length is durable, whether or not its writer was told.
/// - No call waits for the writer, which may be stopped at any instruction, or waits for ever.
#[async_trait]
pub trait Ledgers: Send + Sync + 'static {
    /// Creates an empty ledger. May be repeated until a writer it returned has been appended to.
    async fn create(&self, id: LedgerId) -> Result<Box<dyn LedgerWriter>, Error>;

    /// Has ledgers that are in a local directory use that only while it holds a file of this name.
    fn require_marker(&self, _name: &str) {}

    /// Makes a fence in the next seconds quicker, if it can. It does not disturb the writer.
    async fn prepare_fence(&self, _id: LedgerId) {}

    /// Stops the ledger's writer for good, and returns how many entries the ledger has.
    async fn fence(&self, id: LedgerId) -> Result<u64, Error>;

    /// The same, but a store that copies the last entries prefers copies that pass `check`.
    async fn fence_checked(&self, id: LedgerId, _check: Check) -> Result<u64, Error> {
        self.fence(id).await
    }

    /// The same for a ledger that is about to be deleted, so the count may be too low.
    async fn fence_unwanted(&self, id: LedgerId) -> Result<u64, Error> {
        self.fence(id).await
    }

    /// Returns `entries`, up to the first that is not found.
    ///
    /// It does not disturb the writer, and may return entries that are not durable yet.
    async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error>;

    /// The same, but a store that keeps several copies waits for no silent node to learn that an entry is absent.
    async fn peek(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        self.read(id, entries).await
    }

    /// Like [`read`](Self::read), but a store with queues serves it first.
    async fn read_urgently(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        self.read(id, entries).await
    }

    /// Like [`read`](Self::read), but a store that keeps several copies passes over those that fail `check`.
    async fn read_checked(
        &self,
        id: LedgerId,
        entries: Range<u64>,
        _check: Check,
    ) -> Result<Vec<Bytes>, Error> {
        self.read(id, entries).await
    }

    /// Frees the ledger's space, if it exists. It must be fenced, or its writer done with it.
    async fn delete(&self, id: LedgerId) -> Result<(), Error>;

    /// Looks for bad copies, and restores lost ones, of ledgers whose writers are done with them. Those that no longer
    /// exist are skipped. A store that keeps one copy has nothing to do.
    async fn repair(&self, _ids: &[LedgerId]) -> Result<Redundancy, Error> {
        Ok(Redundancy::default())
    }

    /// For each server, by address, how many of these ledgers lack the copy that it should have.
    async fn missing_copies(&self, _ids: &[LedgerId]) -> Result<BTreeMap<String, usize>, Error> {
        Ok(BTreeMap::new())
    }

    /// Whether enough of a ledger's [servers](LedgerWriter::servers) for a commit accept a connection.
    /// The caller supplies the time limit.
    async fn reaches(&self, _servers: &[String]) -> bool {
        true
    }

    /// Whether so many servers answer as are `enough` of all, if there are any.
    async fn is_in_reach(&self, _enough: fn(usize) -> usize) -> bool {
        true
    }

    /// Keeps connections to the servers open, if there are any. It may never return.
    async fn stay_connected(&self) {}

    /// Keeps the servers ready for a seal, if they need that. It may never return.
    async fn warm_up(&self, _nonce: u64) {}
}

/// The writing end of a ledger. Dropping it is like a crash: the ledger stays open.
pub trait LedgerWriter: Send + 'static {
    /// Queues the next entry.
    fn append(&mut self, entry: Bytes);

    /// Makes progress and reports it. Must be called after appending, and never again after
    /// `Broken` or `Fenced`.
    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<LedgerEvent>;

    /// The addresses that its entries go to, if they leave the machine.
    fn servers(&self) -> Arc<[String]> {
        Arc::default()
    }

    /// Says whether there is a ledger to go on in. If not, a server that is only silent is waited for.
    fn set_has_spare(&mut self, _has_spare: bool) {}

    /// Tidies up in the background. Entries not yet reported durable may be dropped.
    fn close(self: Box<Self>) {}
}

/// What a ledger tells its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerEvent {
    /// This many entries, counted from the first, are durable.
    Durable(u64),
    /// The ledger still works, but a new one would be safer.
    NeedsRollover,
    /// Nothing more will become durable here. Another ledger may work.
    Broken,
    /// Someone fenced the ledger.
    Fenced,
}

/// The outcome of a round of repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Redundancy {
    /// Ledgers that were short of a copy and no longer are.
    pub repaired: usize,
    /// Ledgers that are still short of a copy, for want of a node to put it on.
    pub degraded: usize,
}
