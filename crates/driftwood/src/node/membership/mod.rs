//! Which cluster a node, its disk and its stores belong to.
//!
//! ```text
//!   the metadata store           the key `cluster/id`
//!   S3, or the embedded store    an object `cluster/ID`
//!   the embedded journal         a mark, as `marks` describes
//!   a journal or store node      BookKeeper's instance id, in ZooKeeper and in the disk's cookie
//!   any other node's disk        a mark
//! ```
//!
//! The metadata store gets the id first, and is read last. So a place that names a cluster which the
//! metadata store does not is a mistake, and never a race. It is refused before anything is written.

mod journal_disk;
pub mod marks;
mod ownership;
mod stores;

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use driftwood_metadata::{Error, Expect, Metadata, Op, ZooKeeper};
use driftwood_protocol::ClusterId;
use tokio::time::sleep;
use tracing::{debug, info, warn};

pub(super) use self::stores::Joining;
use crate::report::failure;
use crate::security::Security;

const KEY: &str = "cluster/id";
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// A place that says which cluster it belongs to.
pub(super) struct Claim {
    pub place: String,
    pub cluster: ClusterId,
}

impl Claim {
    /// A bookie's disk names its cluster twice. Ids are random, so two that differ in one digit were one.
    fn is_damaged_twin_of(&self, twin: &Self) -> bool {
        let [ours, theirs] = [self, twin].map(|it| it.cluster.to_string());
        self.place == twin.place
            && ours.bytes().zip(theirs.bytes()).filter(|(a, b)| a != b).count() == 1
    }

    /// What is wrong, if the metadata store at `url` is that of `found`.
    fn mismatch(&self, url: &str, found: Option<ClusterId>) -> Option<String> {
        let Self { place, cluster } = self;
        (found != Some(*cluster)).then(|| {
            format!("{place} belongs to cluster {cluster}, but --metadata {url} {}", holds(found))
        })
    }
}

fn holds(found: Option<ClusterId>) -> String {
    found.map_or("holds no cluster".to_owned(), |cluster| format!("holds cluster {cluster}"))
}

fn refuse_mismatch(claims: &[Claim], url: &str, found: Option<ClusterId>) -> anyhow::Result<()> {
    let is_damaged = |claim: &Claim| {
        claims.iter().any(|twin| Some(twin.cluster) == found && claim.is_damaged_twin_of(twin))
    };
    claims.iter().filter(|it| !is_damaged(it)).find_map(|claim| claim.mismatch(url, found)).map_or(
        Ok(()),
        |mismatch| {
            Err(failure(
                mismatch,
                "nothing has been changed: check the addresses and paths, and that every disk is \
             mounted; to give a node to another cluster, delete its --dir",
            ))
        },
    )
}

/// The cluster of a node whose disk is only a cache, and which so carries on if that is broken.
pub(super) fn recall(dir: &Path) -> Vec<ClusterId> {
    let found = marks::read(dir);
    found.inspect_err(|error| warn!(%error, "cannot read {}", dir.display())).unwrap_or_default()
}

/// Marks such a disk.
pub(super) fn remember(dir: &Path, cluster: ClusterId) {
    info!(%cluster, "this node belongs to a cluster");
    if let Err(error) = marks::write(dir, cluster) {
        warn!(%error, "cannot create {}", marks::path(dir, cluster).display());
    }
}

/// Returns the cluster whose metadata is at `url`, if all `claims` agree. If there is none, and
/// nothing claims that there was, it makes one. It waits out any outage.
pub(super) async fn join_or_found(
    metadata: &dyn Metadata,
    url: &str,
    claims: &[Claim],
    security: &Security,
) -> anyhow::Result<ClusterId> {
    loop {
        let found = read_id(metadata).await?;
        refuse_mismatch(claims, url, found)?;
        if let Some(cluster) = found {
            stay_with(cluster);
            return Ok(cluster);
        }
        offer(metadata, KEY, new_id(url, security).await.to_string()).await;
    }
}

/// Tries once to write a key that is absent.
async fn offer(metadata: &dyn Metadata, key: &str, value: String) {
    let put = Op::Put { key: key.to_owned(), value: value.into(), expect: Expect::Absent };
    if let Err(error) = metadata.commit(vec![put]).await {
        debug!(%error, key, "not written");
        sleep(RETRY_PAUSE).await;
    }
}

/// Our own metadata nodes have drawn one already, since they need it before they can vote.
async fn new_id(url: &str, security: &Security) -> ClusterId {
    let network = security.server_network();
    for address in url.strip_prefix("zk://").into_iter().flat_map(|servers| servers.split(',')) {
        if let Some(cluster) = super::metadata::cluster_of(&*network, address).await {
            return cluster;
        }
    }
    ClusterId(rand::random())
}

async fn read_id(metadata: &dyn Metadata) -> anyhow::Result<Option<ClusterId>> {
    let id = read(metadata, KEY).await?.map(|text| text.parse()).transpose();
    id.with_context(|| format!("cannot read `{KEY}` in the metadata store"))
}

async fn read(metadata: &dyn Metadata, key: &str) -> anyhow::Result<Option<String>> {
    let mut has_complained = false;
    loop {
        match metadata.get(key).await {
            Ok(found) => return Ok(found.map(|it| String::from_utf8_lossy(&it.value).into_owned())),
            Err(error @ Error::Unavailable(_)) if !has_complained => {
                has_complained = true;
                warn!(%error, "waiting for the metadata store");
            }
            Err(Error::Unavailable(_)) => {}
            Err(error) => return Err(error.into()),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Metadata nodes can come back with other disks while this process runs, and the journal's URL or
/// the store's can name those of another cluster.
pub(super) fn stay_with(ours: ClusterId) {
    ZooKeeper::require(KEY, move |value| {
        let found = value.and_then(|value| String::from_utf8_lossy(value).parse().ok());
        (found != Some(ours))
            .then(|| format!("it {}, and this node belongs to cluster {ours}", holds(found)))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_a_flipped_bit_in_one_of_its_two_ids_is_ours_and_half_of_anothers_is_not() {
        const OURS: u64 = 0x1234_5678_9abc_def0;
        let joins = |ids: [u64; 2]| {
            let claims = ids.map(|id| Claim { place: "--dir d".into(), cluster: ClusterId(id) });
            refuse_mismatch(&claims, "zk://m", Some(ClusterId(OURS))).is_ok()
        };
        assert!(joins([OURS, OURS ^ 4]) && joins([OURS ^ 1 << 60, OURS]));
        assert!(!joins([OURS, !OURS]) && !joins([!OURS, !OURS ^ 4]) && !joins([OURS ^ 4; 2]));
    }
}
