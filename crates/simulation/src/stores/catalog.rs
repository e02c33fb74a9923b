//! BookKeeper's list of bookies and ledgers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::{Address, Bookie, BookieState, BootCount, Error, LedgerId, Version};
use parking_lot::Mutex;

use super::Service;
use crate::world::moments::{self, Moment};
use crate::world::{current, now};

/// How long a bookie that has died stays registered.
const SESSION: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Catalog {
    service: Service,
    lists: Arc<Mutex<Lists>>,
}

#[derive(Default)]
struct Lists {
    /// Each with the time of its death, if it is dead.
    bookies: BTreeMap<Address, (Bookie, Option<Duration>)>,
    ledgers: BTreeMap<LedgerId, (Bytes, Version)>,
}

impl Lists {
    fn boot(&self, address: &str) -> Option<BootCount> {
        self.bookies.get(address).map(|(bookie, _)| bookie.boot)
    }
}

impl Catalog {
    pub fn new(service: Service) -> Self {
        Self { service, lists: Arc::default() }
    }

    /// Raises a bookie's boot count, as whoever starts one does first.
    pub fn register(&self, address: Address, rack: String) {
        let mut lists = self.lists.lock();
        let boot = BootCount(lists.boot(&address).map_or(0, |last| last.0 + 1));
        let rack = driftwood_bookkeeper::Rack { zone: None, name: rack };
        let bookie = Bookie { address: address.clone(), rack, boot, state: BookieState::Writable };
        lists.bookies.insert(address, (bookie, None));
    }

    pub fn handle_death(&self, address: Address) {
        self.lists.lock().bookies.entry(address).and_modify(|(_, death)| *death = Some(now()));
    }

    /// Every ledger's metadata, which holds its label as text.
    pub fn ledgers(&self) -> Vec<String> {
        let lists = self.lists.lock();
        lists.ledgers.values().map(|(stored, _)| stored.escape_ascii().to_string()).collect()
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Lists) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let lists = self.lists.clone();
        let answer = self.service.call(move || work(&mut lists.lock())).await;
        answer.ok_or_else(|| Error::Unavailable("the catalog did not answer".into()))
    }
}

#[async_trait]
impl driftwood_bookkeeper::Catalog for Catalog {
    async fn bookies(&self) -> Result<Vec<Bookie>, Error> {
        let describe = |(bookie, death): &(Bookie, Option<Duration>)| match death {
            Some(at) if *at + SESSION < now() => {
                Bookie { state: BookieState::Unregistered, ..bookie.clone() }
            }
            _ => bookie.clone(),
        };
        self.call(move |lists| lists.bookies.values().map(describe).collect()).await
    }

    async fn boots(&self, bookies: &[Address]) -> Result<Vec<Option<BootCount>>, Error> {
        let bookies = bookies.to_vec();
        self.call(move |lists| bookies.iter().map(|address| lists.boot(address)).collect()).await
    }

    async fn get(&self, ledger: LedgerId) -> Result<Option<(Bytes, Version)>, Error> {
        self.call(move |lists| lists.ledgers.get(&ledger).cloned()).await
    }

    async fn put(
        &self,
        ledger: LedgerId,
        metadata: Bytes,
        replacing: Option<Version>,
        boots: &[(Address, BootCount)],
    ) -> Result<Option<Version>, Error> {
        moments::announce(Moment::ChangesLedger, current().host);
        let boots = boots.to_vec();
        let put = move |lists: &mut Lists| {
            let holds = lists.ledgers.get(&ledger).map(|(_, version)| *version) == replacing
                && boots.iter().all(|(address, boot)| lists.boot(address) == Some(*boot));
            let version = holds.then_some(Version(replacing.map_or(0, |old| old.0 + 1)))?;
            lists.ledgers.insert(ledger, (metadata, version));
            Some(version)
        };
        self.call(put).await
    }

    async fn delete(&self, ledger: LedgerId) -> Result<(), Error> {
        self.call(move |lists| drop(lists.ledgers.remove(&ledger))).await
    }
}
