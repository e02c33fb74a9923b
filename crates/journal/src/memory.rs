//! Ledgers in memory, for tests. An entry is durable the moment it is appended.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Error, LedgerEvent, LedgerId, LedgerWriter, Ledgers};

/// Ledgers that last as long as this value or a clone of it.
#[derive(Clone, Default)]
pub struct Memory {
    ledgers: Arc<Mutex<BTreeMap<LedgerId, Ledger>>>,
}

#[derive(Default)]
struct Ledger {
    entries: Vec<Bytes>,
    fenced: bool,
}

impl Memory {
    /// A store with no ledgers.
    pub fn new() -> Self {
        Self::default()
    }
}

#[async_trait]
impl Ledgers for Memory {
    async fn create(&self, id: LedgerId) -> Result<Box<dyn LedgerWriter>, Error> {
        self.ledgers.lock().entry(id).or_default();
        Ok(Box::new(Writer { store: self.clone(), id, queued: Vec::new() }))
    }

    async fn fence(&self, id: LedgerId) -> Result<u64, Error> {
        let mut ledgers = self.ledgers.lock();
        let gone = || Error::Unavailable(format!("ledger {id} does not exist"));
        let ledger = ledgers.get_mut(&id).ok_or_else(gone)?;
        ledger.fenced = true;
        Ok(ledger.entries.len() as u64)
    }

    async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let ledgers = self.ledgers.lock();
        let stored = ledgers.get(&id).map_or(&[][..], |ledger| &ledger.entries);
        Ok(entries.map_while(|entry| stored.get(usize::try_from(entry).ok()?).cloned()).collect())
    }

    async fn delete(&self, id: LedgerId) -> Result<(), Error> {
        self.ledgers.lock().remove(&id);
        Ok(())
    }
}

struct Writer {
    store: Memory,
    id: LedgerId,
    queued: Vec<Bytes>,
}

impl LedgerWriter for Writer {
    fn append(&mut self, entry: Bytes) {
        self.queued.push(entry);
    }

    fn poll_event(&mut self, _: &mut Context<'_>) -> Poll<LedgerEvent> {
        if self.queued.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(match self.store.ledgers.lock().get_mut(&self.id) {
            Some(Ledger { entries, fenced: false }) => {
                entries.append(&mut self.queued);
                LedgerEvent::Durable(entries.len() as u64)
            }
            _ => LedgerEvent::Fenced,
        })
    }
}
