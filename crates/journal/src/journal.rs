//! The handle through which logs are created, sealed, read and cleaned up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_bookkeeper::{Client, Recent, transport};
use driftwood_encryption::Keys;
use driftwood_metadata::{Metadata, Version};
use driftwood_protocol::{Boot, KeyId, Position};
use driftwood_tls::Credentials;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tracing::warn;

use crate::chain::Chain;
use crate::chains::Chains;
use crate::outage::Outage;
use crate::read::Choice;
use crate::{
    BookKeeper, Error, Files, LedgerId, Ledgers, LogWriter, Redundancy, Rolling, ciphertext,
    journal_nodes, read, seal,
};

const DELETES_IN_FLIGHT: usize = 8;

/// All of a cluster's logs. Cheap to clone.
#[derive(Clone)]
pub struct Journal {
    pub(crate) ledgers: Arc<dyn Ledgers>,
    pub(crate) chains: Chains,
    /// Only for reads, which can tell when a chain is out of date.
    pub(crate) recent_chains: Arc<Recent<Boot, Chain>>,
    /// For seals that may be about to begin.
    pub(crate) suspects_chains: Arc<Recent<Boot, (Chain, Version)>>,
    /// Where ledgers start, which never changes.
    pub(crate) recent_starts: Arc<Recent<LedgerId, Position>>,
    pub(crate) outage: Arc<Outage>,
    pub(crate) keys: Keys,
    pub(crate) rolling: Rolling,
}

impl Journal {
    /// A journal that keeps its entries in `ledgers`, encrypted with `keys`, and its chains in `metadata`.
    pub fn new(ledgers: Arc<dyn Ledgers>, metadata: Arc<dyn Metadata>, keys: Keys) -> Self {
        Self {
            ledgers,
            chains: Chains { metadata },
            keys,
            recent_chains: Arc::default(),
            suspects_chains: Arc::default(),
            recent_starts: Arc::default(),
            outage: Arc::default(),
            rolling: Rolling::default(),
        }
    }

    /// Opens the journal at `url`. It does not wait for the journal to be reachable.
    pub fn open(
        url: &str,
        metadata: Arc<dyn Metadata>,
        tls: Option<&Credentials>,
        keys: Keys,
    ) -> Result<Self, Error> {
        let ledgers: Arc<dyn Ledgers> = match url.split_once("://") {
            Some(("file", dir)) if dir.starts_with('/') => Arc::new(Files::open(dir)?),
            _ if let Some((catalog, copies)) = journal_nodes(url, tls) => {
                let client = Client::new(Arc::new(catalog), transport(tls));
                Arc::new(BookKeeper::new(client.with_copies(copies)))
            }
            _ => return Err(Error::Url(url.to_owned())),
        };
        Ok(Self::new(ledgers, metadata, keys))
    }

    /// Changes when the writers created from this handle move on to a new ledger.
    #[must_use]
    pub fn with_rolling(self, rolling: Rolling) -> Self {
        Self { rolling, ..self }
    }

    /// Makes an embedded journal unavailable whenever its directory lacks a file of this name.
    pub fn require_marker(&self, name: &str) {
        self.ledgers.require_marker(name);
    }

    /// Creates a log, waiting out any outage. Fails if the log has been sealed, or has
    /// had a writer. Only the boot that `log` names may call this.
    pub async fn create(&self, log: Boot) -> Result<LogWriter, Error> {
        LogWriter::create(self.clone(), log).await
    }

    /// Ends a log for good, and returns the stretch at its end that can still be read.
    ///
    /// Every caller gets the same end. Whatever the writer was told is durable, or will yet be
    /// told, lies before it. A log that the metadata store lacks is [`Error::Absent`], never empty:
    /// its writer may have been given another store.
    pub async fn seal(&self, log: Boot) -> Result<Range<Position>, Error> {
        seal::seal(self, log).await
    }

    /// Looks up what a seal of `log` in the next seconds would have to. It changes nothing, and the writer goes on.
    pub async fn prepare_seal(&self, log: Boot) {
        seal::prepare(self, log).await;
    }

    /// Returns all of `range`, or an error.
    ///
    /// The log may be live. The caller must know that the range is durable: beyond that, this may
    /// return entries that a seal leaves out.
    pub async fn read(&self, log: Boot, range: Range<Position>) -> Result<Vec<Bytes>, Error> {
        self.read_by(log, &range, Choice::Quickest).await
    }

    /// The same for a few hundred entries that a user is waiting for. It overtakes other reads.
    pub async fn read_urgently(
        &self,
        log: Boot,
        range: Range<Position>,
    ) -> Result<Vec<Bytes>, Error> {
        self.read_by(log, &range, Choice::Urgent).await
    }

    /// Some of what a live log's nodes have of `range`, from its start, **whether or not that is durable.**
    ///
    /// A position never holds two different entries. So one of these is the log's own if a seal turns out to end
    /// beyond it, and until then it proves nothing.
    pub async fn read_unconfirmed(
        &self,
        log: Boot,
        range: Range<Position>,
    ) -> Result<Vec<Bytes>, Error> {
        let entries = read::read_unconfirmed(self, log, range.clone()).await?;
        ciphertext::decrypt(&self.keys, log, range.start, entries).await
    }

    async fn read_by(
        &self,
        log: Boot,
        range: &Range<Position>,
        choice: Choice,
    ) -> Result<Vec<Bytes>, Error> {
        let read = |choice| async move {
            let entries = self.outage.watch(read::read(self, log, range.clone(), choice)).await?;
            ciphertext::decrypt(&self.keys, log, range.start, entries).await
        };
        match read(choice).await {
            Err(error @ Error::Corrupt(_)) => {
                warn!(%error, "trying the journal's other copies");
                read(Choice::Genuine).await
            }
            outcome => outcome,
        }
    }

    /// The oldest key that the log's entries are encrypted with, unless none was found.
    pub async fn oldest_key(&self, log: Boot) -> Result<Option<KeyId>, Error> {
        ciphertext::oldest_key(self, log).await
    }

    /// Deletes the ledgers that the writer is done with and that overlap none of `keep`.
    ///
    /// A live log grows while the caller decides what to keep, so `keep` should then include a
    /// range from the last position that the caller knows of to `Position(u64::MAX)`.
    pub async fn trim(&self, log: Boot, keep: &[Range<Position>]) -> Result<(), Error> {
        let unneeded = self.settled(log, self.chains.get(log).await?).await.unneeded(keep);
        if unneeded.is_empty() {
            return Ok(());
        }
        // Delete the ledgers before their chain entries. A crash in between then leaves entries for
        // the next trim to remove, rather than ledgers that nothing refers to.
        self.delete_ledgers(log, unneeded.clone()).await?;
        let forgotten = self.chains.update(log, |chain| {
            chain.forget(&unneeded);
            Ok(())
        });
        forgotten.await.map(drop)
    }

    /// Seals a log and deletes all its entries. It stays sealed.
    pub async fn delete(&self, log: Boot) -> Result<(), Error> {
        let chain = match seal::settle(self, log, seal::Entries::Unwanted).await {
            Err(Error::Absent(_)) => return Ok(()),
            settled => settled?,
        };
        let mut ledgers = chain.unneeded(&[]);
        // The writer may have died between creating a ledger and linking it.
        ledgers.push(chain.next_index());
        self.delete_ledgers(log, ledgers).await?;
        self.chains.mark_deleted(log).await
    }

    /// Deletes the ledger that a sealed log's writer may have created too late for [`Self::delete`].
    pub async fn sweep(&self, log: Boot) -> Result<(), Error> {
        let chain = self.chains.get(log).await?;
        self.delete_ledgers(log, Vec::from_iter(chain.is_frozen().then(|| chain.next_index())))
            .await
    }

    /// Sweeps a deleted log for the last time, and removes the mark that it was sealed. A log that
    /// has not been deleted stays as it is.
    ///
    /// Its writer is still refused, however late it wakes. To all others it is then a log that was
    /// never created.
    pub async fn forget(&self, log: Boot) -> Result<(), Error> {
        self.sweep(log).await?;
        self.chains.forget(log).await
    }

    /// Whether the log has been created, and not deleted.
    pub async fn has_log(&self, log: Boot) -> Result<bool, Error> {
        self.chains.is_live(log).await
    }

    /// Every log that has been created, and not deleted.
    pub async fn logs(&self) -> Result<Vec<Boot>, Error> {
        Ok(self.chains.list().await?.into_iter().map(|(log, _)| log).collect())
    }

    /// Gives every finished ledger its full number of copies again, as far as there are nodes for
    /// them. One process should call this every few seconds; two doing so only waste effort.
    ///
    /// Open ledgers need no such care: their writers leave them as soon as they can do better.
    pub async fn repair(&self) -> Result<Redundancy, Error> {
        let mut ids = Vec::new();
        let settle = |(log, chain)| async move { (log, self.settled(log, chain).await) };
        for (log, chain) in join_all(self.chains.list().await?.into_iter().map(settle)).await {
            // Newest first, because the oldest are likely to be trimmed before their turn comes.
            let useful = chain.finished().iter().rev().filter(|segment| !segment.range.is_empty());
            ids.extend(useful.map(|segment| LedgerId { log, index: segment.index }));
        }
        self.ledgers.repair(&ids).await
    }

    /// For each server, by address, how many ledgers lack the copy that it should have. Open ones
    /// count too: until this is empty, the loss of another server can lose entries.
    pub async fn missing_copies(&self) -> Result<BTreeMap<String, usize>, Error> {
        let mut ids = Vec::new();
        for (log, chain) in self.chains.list().await? {
            let finished = chain.finished().iter().filter(|segment| !segment.range.is_empty());
            let indexes = finished.map(|segment| &segment.index).chain(chain.open());
            ids.extend(indexes.map(|&index| LedgerId { log, index }));
        }
        self.ledgers.missing_copies(&ids).await
    }

    /// Whether most journal nodes answer this process, as they must for a seal.
    pub async fn is_in_reach(&self) -> bool {
        self.ledgers.is_in_reach(|all| all / 2 + 1).await
    }

    /// Whether every journal node that is registered answers this process, so that it could seal after losing any.
    pub async fn is_wholly_in_reach(&self) -> bool {
        self.ledgers.is_in_reach(|all| all).await
    }

    /// Spares seals and reads the handshakes with journal nodes, for as long as it runs.
    pub async fn stay_connected(self) {
        self.ledgers.stay_connected().await;
    }

    /// Makes the first seal and the first reads as quick as later ones, for as long as it runs.
    /// `nonce` must differ between calls.
    pub async fn warm_up(self, nonce: u64) {
        self.ledgers.warm_up(nonce).await;
    }

    /// Finishes a seal that has been begun, if there is one and it can be finished.
    pub(crate) async fn settled(&self, log: Boot, chain: Chain) -> Chain {
        if !chain.is_unsettled() {
            return chain;
        }
        seal::settle(self, log, seal::Entries::Kept).await.unwrap_or(chain)
    }

    async fn delete_ledgers(&self, log: Boot, indexes: Vec<u64>) -> Result<(), Error> {
        stream::iter(indexes)
            .map(|index| self.ledgers.delete(LedgerId { log, index }))
            .buffered(DELETES_IN_FLIGHT)
            .try_collect()
            .await
    }
}
