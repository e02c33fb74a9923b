//! Whether a catalog is the one that its bookies use, and not a copy of it or an older state.
//!
//! ```text
//!   /bookie-counts/<address>   the version is a count that the bookie raises, and keeps on its disk too
//!   /gone-back                 exists once a bookie has found its count lower here than on its disk
//!   /vouched                   is written whenever the catalog's owner has found it to be current
//! ```

use tracing::warn;
use zookeeper_client::{Client, Error as ZkError, Stat};

use crate::zookeeper::{AVAILABLE, BOOTS, INSTANCE, PERSISTENT, READ_ONLY, if_exists, read_data};
use crate::{Address, Error, ZooKeeper};

const COUNTS: &str = "/bookie-counts";
pub const GONE_BACK: &str = "/gone-back";
/// `deps/bookie/Tombstones.java` reads it.
const VOUCHED: &str = "/vouched";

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
    /// One for every bookie that has a boot count.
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
            Ok(registrations)
        })
        .await
    }

    /// Raises the count of the bookie at `address` in `cluster`, and returns it. If that was below the
    /// `last` that it was given, the catalog [has gone back](Self::has_gone_back).
    pub async fn raise_count(
        &self,
        cluster: &str,
        address: &str,
        last: Option<i32>,
    ) -> Result<i32, Error> {
        let path = &format!("{COUNTS}/{address}");
        let raised = self.repeat(|zk| async move {
            if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() {
                return Ok(None);
            }
            // A server that merely lags must not pass for one that has gone back.
            touch(&zk, COUNTS).await?;
            if zk.check_stat(path).await?.map(|stat| stat.version) < last {
                warn!("the metadata is older than this disk, so files that it omits are kept");
                touch(&zk, GONE_BACK).await?;
            }
            Ok(Some(touch(&zk, path).await?.version))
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
        self.repeat(|zk| async move { touch(&zk, VOUCHED).await.map(drop) }).await
    }
}

async fn touch(zk: &Client, path: &str) -> Result<Stat, ZkError> {
    if let Some(stat) = if_exists(zk.set_data(path, &[], None).await)? {
        return Ok(stat);
    }
    zk.mkdir(path, &PERSISTENT).await?;
    zk.set_data(path, &[], None).await
}
