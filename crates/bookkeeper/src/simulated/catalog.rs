//! A catalog whose answers are old by the time they arrive, and are sometimes lost.

use std::sync::atomic::Ordering;

use async_trait::async_trait;
use bytes::Bytes;

use super::Simulated;
use crate::{Address, Bookie, BootCount, Catalog, Error, LedgerId, Version};

/// One answer to a write in this many is lost.
const LOSS_ODDS: u64 = 40;

impl Simulated {
    async fn round_trip<T>(&self, request: impl FnOnce() -> T) -> T {
        self.random.delay().await;
        let answer = request();
        self.random.delay().await;
        answer
    }

    fn boot(&self, address: &str) -> Option<BootCount> {
        self.bookie(address).map(|bookie| bookie.describe().boot)
    }
}

#[async_trait]
impl Catalog for Simulated {
    async fn bookies(&self) -> Result<Vec<Bookie>, Error> {
        Ok(self.round_trip(|| self.bookies.iter().map(|bookie| bookie.describe()).collect()).await)
    }

    async fn boots(&self, bookies: &[Address]) -> Result<Vec<Option<BootCount>>, Error> {
        self.lookups.fetch_add(1, Ordering::Relaxed);
        Ok(self.round_trip(|| bookies.iter().map(|address| self.boot(address)).collect()).await)
    }

    async fn get(&self, ledger: LedgerId) -> Result<Option<(Bytes, Version)>, Error> {
        self.lookups.fetch_add(1, Ordering::Relaxed);
        Ok(self.round_trip(|| self.ledgers.lock().get(&ledger).cloned()).await)
    }

    async fn get_many(&self, ledgers: &[LedgerId]) -> Result<Vec<Option<Bytes>>, Error> {
        let get = |ledger| Some(self.ledgers.lock().get(ledger)?.0.clone());
        Ok(self.round_trip(|| ledgers.iter().map(get).collect()).await)
    }

    async fn put(
        &self,
        ledger: LedgerId,
        metadata: Bytes,
        replacing: Option<Version>,
        boots: &[(Address, BootCount)],
    ) -> Result<Option<Version>, Error> {
        let written = self.round_trip(|| {
            let mut ledgers = self.ledgers.lock();
            let holds = ledgers.get(&ledger).map(|(_, version)| *version) == replacing
                && boots.iter().all(|(address, boot)| self.boot(address) == Some(*boot));
            let version = Version(replacing.map_or(0, |version| version.0 + 1));
            holds.then(|| ledgers.insert(ledger, (metadata, version))).map(|_| version)
        });
        let written = written.await;
        if self.random.below(LOSS_ODDS) == 0 {
            return Err(Error::Unavailable("the catalog's answer was lost".into()));
        }
        Ok(written)
    }

    async fn delete(&self, ledger: LedgerId) -> Result<(), Error> {
        self.round_trip(|| self.ledgers.lock().remove(&ledger)).await;
        Ok(())
    }
}
