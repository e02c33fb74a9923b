//! What the client needs of the place where bookies and ledgers are listed.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;

use crate::{Error, LedgerId, ServedBoots};

/// A bookie's `HOST:PORT`, which is also its id.
pub type Address = String;

/// How often a bookie had been started. It rises after one process has died and before the next
/// one serves, so while it stands still, the bookie has forgotten nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BootCount(pub i32);

/// Names one write of a ledger's metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(pub i32);

/// A group of machines that may fail together. Two zones may each have a rack of the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rack {
    /// The group of racks that may fail together with it.
    pub zone: Option<String>,
    /// Neither this nor the zone's name has a control character.
    pub name: String,
}

impl Rack {
    /// As the catalog stores it.
    pub(crate) fn encode(&self) -> String {
        self.zone.as_ref().map_or(self.name.clone(), |zone| format!("{}\t{zone}", self.name))
    }

    pub(crate) fn decode(stored: &str) -> Self {
        let (name, zone) = stored.split_once('\t').unzip();
        Self { zone: zone.map(Into::into), name: name.unwrap_or(stored).into() }
    }
}

#[cfg(test)]
impl From<char> for Rack {
    fn from(name: char) -> Self {
        Self { zone: None, name: name.into() }
    }
}

/// A bookie that has been started at some time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookie {
    /// Where it listens.
    pub address: Address,
    /// The group of machines that may fail together with it.
    pub rack: Rack,
    /// How often it has been started.
    pub boot: BootCount,
    /// Its registration. This lags by seconds, so use it as a hint and never for safety.
    pub state: BookieState,
}

impl Bookie {
    /// Whether its copies count, and it does its share of repair.
    pub fn is_in_service(&self) -> bool {
        matches!(self.state, BookieState::Writable | BookieState::ReadOnly)
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.state == BookieState::Writable
    }
}

/// Whether a bookie is registered, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BookieState {
    /// It takes entries.
    Writable,
    /// Its session with the catalog has ended, or not yet begun.
    Unregistered,
    /// It serves what it has, but its disk is full.
    ReadOnly,
    /// It is registered, but its disk gives errors or it has stopped answering. Only bookies of named
    /// ledgers are ever found to be so.
    Failing,
}

/// Bookies and ledger metadata. No call may wait for ever.
///
/// Only [`put`](Self::put) has to be linearizable. A stale read may cost a retry, but never safety.
#[async_trait]
pub trait Catalog: Send + Sync + 'static {
    /// Every bookie that has a boot count.
    async fn bookies(&self) -> Result<Vec<Bookie>, Error>;

    /// The boot counts of `bookies`, in the same order.
    async fn boots(&self, bookies: &[Address]) -> Result<Vec<Option<BootCount>>, Error>;

    /// What the present disks of `bookies` have served, in the same order, for those that have said.
    async fn disks(&self, bookies: &[Address]) -> Result<Vec<Option<ServedBoots>>, Error> {
        Ok(vec![None; bookies.len()])
    }

    /// A ledger's metadata.
    async fn get(&self, ledger: LedgerId) -> Result<Option<(Bytes, Version)>, Error>;

    /// That of each of `ledgers`, in the same order. It is for a hundred or so.
    async fn get_many(&self, ledgers: &[LedgerId]) -> Result<Vec<Option<Bytes>>, Error> {
        let found = try_join_all(ledgers.iter().map(|&ledger| self.get(ledger))).await?;
        Ok(found.into_iter().map(|it| Some(it?.0)).collect())
    }

    /// Writes a ledger's metadata, provided that it is at version `replacing` (absent, for `None`)
    /// and that `boots` are all still current. Returns `None` if not.
    async fn put(
        &self,
        ledger: LedgerId,
        metadata: Bytes,
        replacing: Option<Version>,
        boots: &[(Address, BootCount)],
    ) -> Result<Option<Version>, Error>;

    /// Removes a ledger's metadata if it exists, and leaves word for bookies to drop its entries.
    async fn delete(&self, ledger: LedgerId) -> Result<(), Error>;
}
