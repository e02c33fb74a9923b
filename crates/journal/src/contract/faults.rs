//! A journal on any backend, with faults that only its writer suffers.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_encryption::{Keys, ciphertext_bytes};
use driftwood_metadata::{self as metadata, Metadata, Op, Version, Versioned};
use driftwood_protocol::Boot;
use parking_lot::Mutex;

use super::{ENTRY_BYTES, assert_holds, eventually};
use crate::{Error, Journal, LedgerEvent, LedgerId, LedgerWriter, Ledgers, LogWriter, Rolling};

/// How many of the tests' entries fill a ledger.
pub const LEDGER_ENTRIES: u64 = 10;

#[derive(Default)]
pub struct Faults {
    pub metadata_down: bool,
    /// Every commit is applied, and every other one reported as failed.
    pub answers_lost: bool,
    /// Ledgers that silently drop what is appended to them.
    pub dropping: BTreeSet<u64>,
    /// Ledgers that report themselves broken when next polled.
    pub broken: BTreeSet<u64>,
    commits: u64,
    /// Ledgers that the writer has polled, which are therefore in the chain.
    adopted: u64,
}

pub struct Rig {
    pub log: Boot,
    pub ledgers: Arc<dyn Ledgers>,
    /// The journal as everyone but the writer sees it.
    pub journal: Journal,
    pub faults: Arc<Mutex<Faults>>,
    /// As the writer sees it.
    pub faulty: Journal,
}

impl Rig {
    pub fn new(ledgers: Arc<dyn Ledgers>) -> Self {
        let metadata: Arc<dyn Metadata> = Arc::new(metadata::Memory::new());
        let faults = Arc::<Mutex<Faults>>::default();
        let full_bytes = usize::try_from(LEDGER_ENTRIES).unwrap() * ciphertext_bytes(ENTRY_BYTES);
        let faulty = Journal::new(
            Arc::new(Faulty(ledgers.clone(), faults.clone())),
            Arc::new(Faulty(metadata.clone(), faults.clone())),
            Keys::for_tests(),
        );
        Self {
            log: Boot(RandomState::new().hash_one(())),
            journal: Journal::new(ledgers.clone(), metadata, Keys::for_tests()),
            faulty: faulty.with_rolling(Rolling { full_bytes, ..Rolling::default() }),
            ledgers,
            faults,
        }
    }

    /// The log's writer, once it has a spare ledger.
    pub async fn writer(&self) -> LogWriter {
        let writer = self.faulty.create(self.log).await.unwrap();
        self.wait_for_ledger(1).await;
        writer
    }

    pub async fn wait_for_ledger(&self, index: u64) {
        eventually("a new ledger", || async { self.faults.lock().adopted > index }).await;
    }

    pub fn id(&self, index: u64) -> LedgerId {
        LedgerId { log: self.log, index }
    }

    pub async fn assert_holds(&self, range: Range<u64>) {
        assert_holds(&self.journal, self.log, range).await;
    }
}

struct Faulty<T>(T, Arc<Mutex<Faults>>);

impl<T> Faulty<T> {
    fn metadata(&self) -> Result<&T, metadata::Error> {
        if self.1.lock().metadata_down {
            return Err(metadata::Error::Unavailable("it is down".into()));
        }
        Ok(&self.0)
    }
}

#[async_trait]
impl Metadata for Faulty<Arc<dyn Metadata>> {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, metadata::Error> {
        self.metadata()?.get(key).await
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, metadata::Error> {
        self.metadata()?.list(dir).await
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, metadata::Error> {
        let versions = self.metadata()?.commit(ops).await?;
        let mut faults = self.1.lock();
        faults.commits += 1;
        if faults.answers_lost && faults.commits % 2 == 1 {
            return Err(metadata::Error::Unavailable("the answer was lost".into()));
        }
        Ok(versions)
    }
}

#[async_trait]
impl Ledgers for Faulty<Arc<dyn Ledgers>> {
    async fn create(&self, id: LedgerId) -> Result<Box<dyn LedgerWriter>, Error> {
        Ok(Box::new(Faulty((id.index, self.0.create(id).await?), self.1.clone())))
    }

    async fn fence(&self, id: LedgerId) -> Result<u64, Error> {
        self.0.fence(id).await
    }

    async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        self.0.read(id, entries).await
    }

    async fn delete(&self, id: LedgerId) -> Result<(), Error> {
        self.0.delete(id).await
    }
}

impl LedgerWriter for Faulty<(u64, Box<dyn LedgerWriter>)> {
    fn append(&mut self, entry: Bytes) {
        let Self((index, writer), faults) = self;
        if !faults.lock().dropping.contains(index) {
            writer.append(entry);
        }
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<LedgerEvent> {
        let Self((index, writer), faults) = self;
        let mut faults = faults.lock();
        faults.adopted = faults.adopted.max(*index + 1);
        if faults.broken.contains(index) {
            return Poll::Ready(LedgerEvent::Broken);
        }
        match writer.poll_event(cx) {
            // The cases count on knowing which ledger is which, even if a node was slow to answer.
            Poll::Ready(LedgerEvent::NeedsRollover) => writer.poll_event(cx),
            event => event,
        }
    }

    fn set_has_spare(&mut self, has_spare: bool) {
        self.0.1.set_has_spare(has_spare);
    }

    fn close(self: Box<Self>) {
        self.0.1.close();
    }
}
