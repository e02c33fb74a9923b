//! The handle on a cluster. Each of its larger operations has a file of its own.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::bookies::Bookies;
use crate::proto::acks_of;
use crate::proto::ledger::Ledger;
use crate::read::{Check, Hedging, Source};
use crate::recover::Premises;
use crate::scrub::Schedule;
use crate::{Address, Bookie, Catalog, Copies, Error, LedgerId, Recent, Transport, Version};

const BOOKIE_LIST_TTL: Duration = Duration::from_millis(500);

/// A client of one BookKeeper cluster. Cheap to clone. No call waits for ever.
#[derive(Clone)]
pub struct Client {
    pub(crate) catalog: Arc<dyn Catalog>,
    /// If it is not set, each ledger gets the number that is safest at the time.
    pub(crate) copies: Option<Copies>,
    pub(crate) bookies: Arc<Bookies>,
    pub(crate) hedging: Arc<Mutex<Hedging>>,
    pub(crate) sources: Arc<Recent<LedgerId, Source>>,
    /// Those of the ledgers that it has last created, which it reads without the catalog.
    pub(crate) own_sources: Arc<Mutex<VecDeque<Arc<Source>>>>,
    pub(crate) premises: Arc<Recent<LedgerId, Premises>>,
    pub(crate) scrubs: Arc<Mutex<Schedule>>,
    pub(crate) check: Option<Check>,
    /// Whether its reads are those of [`Self::peek`].
    pub(crate) peeks: bool,
    /// Whether they are those of [`Self::read_urgently`].
    pub(crate) is_urgent: bool,
    bookie_list: Arc<Mutex<Option<BookieList>>>,
}

struct BookieList {
    bookies: Arc<[Bookie]>,
    fetched: Instant,
}

impl Client {
    /// A client that connects when it first needs to.
    pub fn new(catalog: Arc<dyn Catalog>, transport: Arc<dyn Transport>) -> Self {
        let bookies = Arc::new(Bookies::new(transport));
        let (hedging, sources, premises, scrubs, check, peeks, is_urgent, bookie_list) =
            Default::default();
        Self {
            catalog,
            copies: None,
            bookies,
            hedging,
            sources,
            own_sources: Arc::default(),
            premises,
            scrubs,
            check,
            peeks,
            is_urgent,
            bookie_list,
        }
    }

    /// Fixes how many copies the ledgers get that this client creates.
    #[must_use]
    pub fn with_copies(self, copies: impl Into<Option<Copies>>) -> Self {
        Self { copies: copies.into(), ..self }
    }

    /// Has its reads pass over every copy of an entry that fails `check`.
    #[must_use]
    pub fn with_check(self, check: Check) -> Self {
        Self { check: Some(check), ..self }
    }

    /// Deletes a ledger if it exists. Bookies free its space at their next collection.
    pub async fn delete(&self, id: LedgerId) -> Result<(), Error> {
        self.catalog.delete(id).await?;
        self.sources.forget(id);
        Ok(())
    }

    /// Whether the machines of enough of `ensemble` to confirm an entry accept a connection. It asks
    /// nothing of the bookies themselves, and the caller supplies the time limit.
    pub async fn reaches(&self, ensemble: &[Address]) -> bool {
        let calls = ensemble.iter().map(|bookie| self.bookies.accepts(bookie));
        let accepted = FuturesUnordered::from_iter(calls).filter(|&accepts| ready(accepts));
        let acks = acks_of(ensemble.len());
        accepted.take(acks).count().await == acks
    }

    /// The most copies that a new ledger could get among `bookies`.
    pub(crate) fn most_copies(&self, bookies: &[Bookie]) -> usize {
        let has_five = bookies.len() >= Copies::Five.count();
        self.copies.unwrap_or(if has_five { Copies::Five } else { Copies::Three }).count()
    }

    pub(crate) fn fewest_copies(&self) -> usize {
        self.copies.unwrap_or(Copies::Three).count()
    }

    pub(crate) async fn ledger(&self, id: LedgerId) -> Result<(Ledger, Version), Error> {
        let (stored, version) = self.catalog.get(id).await?.ok_or(Error::NoLedger(id))?;
        Ok((decode(id, Some(&stored))?, version))
    }

    /// All bookies, as of a moment ago.
    pub(crate) async fn bookie_list(&self) -> Result<Arc<[Bookie]>, Error> {
        self.bookie_list_within(BOOKIE_LIST_TTL).await
    }

    /// All bookies, as of at most `max_age` ago.
    pub(crate) async fn bookie_list_within(
        &self,
        max_age: Duration,
    ) -> Result<Arc<[Bookie]>, Error> {
        if let Some(bookie_list) = &*self.bookie_list.lock()
            && bookie_list.fetched.elapsed() < max_age
        {
            return Ok(bookie_list.bookies.clone());
        }
        let bookies: Arc<[Bookie]> = self.catalog.bookies().await?.into();
        *self.bookie_list.lock() =
            Some(BookieList { bookies: bookies.clone(), fetched: Instant::now() });
        Ok(bookies)
    }
}

/// A ledger's metadata, from what the catalog has of it.
pub fn decode(id: LedgerId, stored: Option<&Bytes>) -> Result<Ledger, Error> {
    let stored = stored.ok_or(Error::NoLedger(id))?;
    Ledger::decode(stored).map_err(|reason| Error::Unusable { ledger: id, reason })
}
