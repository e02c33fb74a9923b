//! Whether a catalog is the one that its bookies use, and not a copy of it or an older state.
//!
//! ```text
//!   /bookie-counts/<address>   the version is a count that the bookie raises, and keeps on its disk too;
//!                              the data is the disk's count, if that is higher and has been reported
//!   /gone-back                 exists once a bookie has found its count lower here than on its disk
//!   /vouched                   is written whenever the catalog's owner has found it to be current;
//!                              the data is the bookies that were away then, one on each line
//! ```

use std::collections::BTreeSet;

use tracing::warn;
use zookeeper_client::{Client, Error as ZkError, Stat};

use crate::proto::ledger::Ledger;
use crate::zookeeper::{
    AVAILABLE, BOOTS, INSTANCE, PERSISTENT, READ_ONLY, ROOT, if_exists, read_data,
};
use crate::{Address, BookieState, Catalog, Error, ZooKeeper};

const COUNTS: &str = "/bookie-counts";
pub const GONE_BACK: &str = "/gone-back";
/// `plugins/bookie/Tombstones.java` reads it.
const VOUCHED: &str = "/vouched";
const LEDGERS_PER_READ: usize = 256;

/// A bookie that has been started at some time. A copy of a catalog begins with the original's
/// registrations, but in a later epoch of ZooKeeper's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registration {
    /// Where it listens.
    pub address: Address,
    /// The epoch in which it registered, if it still is registered.
    pub made_in: Option<i64>,
    /// The present epoch.
    pub seen_in: i64,
}

impl ZooKeeper {
    /// One for every bookie that has a boot count, unless it has been retired.
    pub async fn registrations(&self) -> Result<Vec<Registration>, Error> {
        self.repeat(|zk| async move {
            // A write goes through a quorum, so the reads that follow are current.
            let Some(now) = if_exists(zk.set_data(BOOTS, &[], None).await)? else {
                return Ok(Vec::new());
            };
            let mut registrations = Vec::new();
            for address in zk.list_children(BOOTS).await? {
                let paths = [AVAILABLE, READ_ONLY].map(|dir| format!("{dir}/{address}"));
                let nodes = read_data(&zk, paths).await?.into_iter().flatten();
                let made_in = nodes.map(|(_, stat)| stat.czxid >> 32).max();
                registrations.push(Registration { address, made_in, seen_in: now.mzxid >> 32 });
            }
            let retired = retired(&zk).await?;
            registrations.retain(|it| it.made_in.is_some() || !retired.contains(&it.address));
            Ok(registrations)
        })
        .await
    }

    /// Raises the count of the bookie at `address` in `cluster`, and returns it. If that was below the
    /// `last` that it was given, the catalog [has gone back](Self::has_gone_back). The count then stays
    /// `last` until that is accepted, so that the later state is recognised if it returns.
    pub async fn raise_count(
        &self,
        cluster: &str,
        address: &str,
        last: Option<i32>,
    ) -> Result<Option<i32>, Error> {
        let path = &format!("{COUNTS}/{address}");
        let raised = self.repeat(|zk| async move {
            if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() {
                return Ok(None);
            }
            // A server that merely lags must not pass for one that has gone back.
            write(&zk, COUNTS, "").await?;
            let (reported, stat) = if_exists(zk.get_data(path).await)?.unzip();
            let missed = last.filter(|_| stat.map(|it| it.version) < last);
            let report = missed.map(|it| it.to_string()).unwrap_or_default();
            if missed.is_some() && reported.as_deref() != Some(report.as_bytes()) {
                write(&zk, GONE_BACK, "").await?;
                write(&zk, path, &report).await?;
                warn!("the metadata is older than this disk, so files that it omits are kept");
            }
            if zk.check_stat(GONE_BACK).await?.is_some() {
                return Ok(Some(last));
            }
            Ok(Some(Some(write(&zk, path, &report).await?.version)))
        });
        let foreign = || Error::Unavailable("the metadata nodes are another cluster's".into());
        raised.await?.ok_or_else(foreign)
    }

    /// Whether a bookie has known a later state of this catalog. If so, no named ledger is taken for an orphan.
    pub async fn has_gone_back(&self) -> Result<bool, Error> {
        self.repeat(|zk| async move { Ok(zk.check_stat(GONE_BACK).await?.is_some()) }).await
    }

    /// Gives up that later state.
    pub async fn accept_going_back(&self) -> Result<(), Error> {
        self.repeat(|zk| async move { if_exists(zk.delete(GONE_BACK, None).await).map(drop) }).await
    }

    /// Says that this catalog is current. A bookie of unnamed ledgers deletes an orphan only if this is
    /// called after the orphan's grace has ended.
    pub async fn vouch(&self) -> Result<(), Error> {
        let bookies = self.bookies().await?;
        let away = bookies.iter().filter(|it| it.state == BookieState::Unregistered);
        let away = &Vec::from_iter(away.map(|it| &*it.address)).join("\n");
        self.repeat(|zk| async move { write(&zk, VOUCHED, away).await.map(drop) }).await
    }
}

/// The bookies that were away when the catalog was last vouched for, and have no ledger that could be fenced.
async fn retired(zk: &Client) -> Result<BTreeSet<Address>, ZkError> {
    let Some((away, _)) = if_exists(zk.get_data(VOUCHED).await)? else { return Ok([].into()) };
    let mut retired =
        BTreeSet::from_iter(String::from_utf8_lossy(&away).lines().map(Address::from));
    let mut names = zk.list_children(ROOT).await?;
    names.retain(|name| name.strip_prefix('L').is_some_and(|id| id.parse::<u64>().is_ok()));
    for names in names.chunks(LEDGERS_PER_READ) {
        if retired.is_empty() {
            break;
        }
        let paths = Vec::from_iter(names.iter().map(|name| format!("{ROOT}/{name}")));
        for (stored, _) in read_data(zk, paths).await?.into_iter().flatten() {
            if let Ok(ledger) = Ledger::decode(&stored) {
                retired.retain(|it| !ledger.last_ensemble().1.contains(it));
            }
        }
    }
    Ok(retired)
}

async fn write(zk: &Client, path: &str, text: &str) -> Result<Stat, ZkError> {
    if let Some(stat) = if_exists(zk.set_data(path, text.as_bytes(), None).await)? {
        return Ok(stat);
    }
    zk.mkdir(path, &PERSISTENT).await?;
    zk.set_data(path, text.as_bytes(), None).await
}
