//! The writing end of a log.
//!
//! ```text
//!   LogWriter ── entries ──▶ driver ── retired ledgers ──▶ linker ──▶ metadata store
//!             ◀─ committed ─   │    ◀─────── spares ──────
//!                              ▼
//!                           ledgers
//! ```
//!
//! The [`pipeline`] makes the decisions and the [`driver`] carries them out. Whatever needs the
//! metadata store is left to the [`linker`], so that an append never waits for it.

mod contact;
mod driver;
mod linker;
mod pipeline;

use bytes::Bytes;
use driftwood_protocol::{Boot, Position};
use tokio::sync::{mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

pub use self::contact::Contact;
use self::driver::Driver;
use self::linker::Linker;
pub use self::pipeline::Rolling;
use crate::{Error, Journal, MAX_ENTRY_BYTES, Sealed};

/// Appends to one log. Dropping it is like a crash: entries not yet durable may or may not survive.
///
/// It holds every entry until that is durable, and does not push back. The caller bounds this, by
/// bounding how far [`append`](Self::append) may run ahead of [`committed`](Self::committed).
pub struct LogWriter {
    entries: mpsc::UnboundedSender<Bytes>,
    committed: watch::Receiver<Position>,
    next: Position,
    contact: Contact,
    _driver: AbortOnDropHandle<Result<(), Sealed>>,
}

impl LogWriter {
    pub(crate) async fn create(journal: Journal, log: Boot) -> Result<Self, Error> {
        let (linker, first) = Linker::start(journal.clone(), log).await?;
        let (entries, queue) = mpsc::unbounded_channel();
        let (progress, committed) = watch::channel(Position(0));
        let contact = Contact::default();
        let driver = Driver::new(journal, log, linker, contact.clone());
        let _driver = AbortOnDropHandle::new(tokio::spawn(driver.run(first, queue, progress)));
        Ok(Self { entries, committed, next: Position(0), contact, _driver })
    }

    /// Shows whether the journal is within reach, while [`committed`](Self::committed) keeps waiting.
    pub fn contact(&self) -> Contact {
        self.contact.clone()
    }

    /// Sends `entry` on its way, and returns its position. It goes nowhere until there is a key.
    ///
    /// # Panics
    ///
    /// If the entry is larger than [`MAX_ENTRY_BYTES`].
    pub fn append(&mut self, entry: Bytes) -> Position {
        assert!(entry.len() <= MAX_ENTRY_BYTES, "an entry of {} bytes is too large", entry.len());
        // The driver is gone only if the log is sealed, which `committed` reports.
        self.entries.send(entry).ok();
        let position = self.next;
        self.next = position.next();
        position
    }

    /// Waits until more entries are durable than when this last returned, and returns how many are.
    ///
    /// It waits out any outage, and is cancel-safe. A writer learns that it has been sealed when it
    /// next appends, if not before.
    pub async fn committed(&mut self) -> Result<Position, Sealed> {
        self.committed.changed().await.map_err(|_| Sealed)?;
        Ok(*self.committed.borrow_and_update())
    }
}
