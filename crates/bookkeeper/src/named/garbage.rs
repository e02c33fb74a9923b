//! Which of a store node's files nobody will ever want.
//!
//! That the index does not mention a ledger proves little: the server that was asked may be damaged,
//! or restored from a backup. So a file goes at once only if the index has its *tombstone*, which is
//! made by the transaction that deletes it. A file with neither is an *orphan*: its writer died, or
//! its tombstone has been dropped since. It goes after a long wait, if two servers lack it
//! and the index has not gone back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use tracing::info;
use zookeeper_client::{Client, Error as ZkError};

use super::index::{
    ID_BUCKETS, IDS, NODES_PER_REQUEST, ledger_path, parse_id, require_absent, reservation_path,
    tombstone_path,
};
use crate::provenance::GONE_BACK;
use crate::zookeeper::{INSTANCE, applied, read_children};
use crate::{Error, LedgerId, ZooKeeper};

/// With 400,000 ledgers, this many buckets are 300 kB.
const BUCKETS_PER_REQUEST: usize = 8;
/// The newest tombstones stay, for nodes that are away.
const TOMBSTONES_KEPT: usize = 16_384;
/// Any stays for long enough that each node that is up has collected several times.
const TOMBSTONE_AGE_MIN: Duration = Duration::from_secs(90);

/// One store node's view of the index, from one collection to the next.
pub struct Garbage {
    orphan_grace: Duration,
    /// Since when each has been seen, without a break.
    orphans: BTreeMap<LedgerId, Instant>,
    tombstones: BTreeMap<LedgerId, Instant>,
}

#[derive(Default)]
struct Listing {
    /// Reserved or published.
    wanted: BTreeSet<LedgerId>,
    tombstones: BTreeSet<LedgerId>,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Plan {
    deleted: Vec<LedgerId>,
    old_orphans: Vec<LedgerId>,
    old_tombstones: Vec<LedgerId>,
}

impl Garbage {
    /// Orphans are kept for `orphan_grace`.
    pub fn new(orphan_grace: Duration) -> Self {
        Self { orphan_grace, orphans: BTreeMap::new(), tombstones: BTreeMap::new() }
    }

    /// Those of `on_disk`, which a bookie of `cluster` had files of before this call, that may go.
    pub async fn find(
        &mut self,
        catalog: &ZooKeeper,
        cluster: &str,
        on_disk: &[LedgerId],
    ) -> Result<Vec<LedgerId>, Error> {
        let listed = catalog.repeat(|zk| async move { list(&zk, cluster).await }).await?;
        let foreign = || Error::Unavailable("the metadata nodes are another cluster's".into());
        let Plan { mut deleted, old_orphans, old_tombstones } =
            self.plan(on_disk, listed.ok_or_else(foreign)?, Instant::now());
        for ids in old_orphans.chunks(NODES_PER_REQUEST) {
            if catalog.repeat(|zk| async move { two_servers_lack(&zk, cluster, ids).await }).await?
            {
                deleted.extend(ids);
            }
        }
        for ids in old_tombstones.chunks(NODES_PER_REQUEST) {
            // It is not applied if another node got there first.
            let dropped = catalog.repeat(|zk| async move {
                let mut multi = zk.new_multi_writer();
                ids.iter().try_for_each(|&id| multi.add_delete(&tombstone_path(id), None))?;
                applied(multi.commit().await)
            });
            if dropped.await.is_err() {
                break;
            }
        }
        Ok(deleted)
    }

    fn plan(&mut self, on_disk: &[LedgerId], listing: Listing, now: Instant) -> Plan {
        let unwanted = on_disk.iter().copied().filter(|id| !listing.wanted.contains(id));
        let (deleted, orphans): (Vec<_>, Vec<_>) =
            unwanted.partition(|id| listing.tombstones.contains(id));
        let new = orphans.iter().filter(|id| !self.orphans.contains_key(id)).count();
        if new > 0 {
            let grace = self.orphan_grace;
            info!("keeping {new} files that the metadata does not mention, for {grace:?}");
        }
        let since = |known: &BTreeMap<_, _>, id| (id, known.get(&id).copied().unwrap_or(now));
        self.orphans = orphans.into_iter().map(|id| since(&self.orphans, id)).collect();
        self.tombstones =
            listing.tombstones.into_iter().map(|id| since(&self.tombstones, id)).collect();

        let old_orphans = self.orphans.iter().filter(|(_, at)| now - **at >= self.orphan_grace);
        let mut tombstones = Vec::from_iter(self.tombstones.iter().map(|(&id, &at)| (at, id)));
        tombstones.sort_unstable();
        tombstones.truncate(tombstones.len().saturating_sub(TOMBSTONES_KEPT));
        tombstones.retain(|(at, _)| now - *at >= TOMBSTONE_AGE_MIN);
        Plan {
            deleted,
            old_orphans: old_orphans.map(|(&id, _)| id).collect(),
            old_tombstones: tombstones.into_iter().map(|(_, id)| id).collect(),
        }
    }
}

/// `None` if these are not the servers of `cluster`.
async fn list(zk: &Client, cluster: &str) -> Result<Option<Listing>, ZkError> {
    // A write goes through a quorum, so no later read in this session is older than the files.
    zk.set_data(IDS, &[], None).await?;
    if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() {
        return Ok(None);
    }
    let buckets = Vec::from_iter((0..ID_BUCKETS).map(|bucket| format!("{IDS}/{bucket}")));
    let mut listing = Listing::default();
    for buckets in buckets.chunks(BUCKETS_PER_REQUEST) {
        for nodes in read_children(zk, buckets).await? {
            for node in nodes.ok_or(ZkError::NoNode)? {
                listing.wanted.extend(node.strip_prefix(['L', 'W']).and_then(parse_id));
                listing.tombstones.extend(node.strip_prefix('D').and_then(parse_id));
            }
        }
    }
    Ok(Some(listing))
}

/// Reads are answered by a follower, and writes are judged by the leader, which takes no clients.
async fn two_servers_lack(zk: &Client, cluster: &str, ids: &[LedgerId]) -> Result<bool, ZkError> {
    let paths = Vec::from_iter(ids.iter().flat_map(|&id| [reservation_path(id), ledger_path(id)]));
    if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes()
        || read_children(zk, &paths).await?.iter().any(Option::is_some)
    {
        return Ok(false);
    }
    let mut multi = zk.new_multi_writer();
    require_absent(&mut multi, GONE_BACK)?;
    paths.iter().try_for_each(|path| require_absent(&mut multi, path))?;
    applied(multi.commit().await)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(1000);

    fn ids(bits: impl IntoIterator<Item = u64>) -> Vec<LedgerId> {
        bits.into_iter().map(LedgerId::new).collect()
    }

    fn listing(wanted: &[LedgerId], tombstones: &[LedgerId]) -> Listing {
        let [wanted, tombstones] = [wanted, tombstones].map(|it| it.iter().copied().collect());
        Listing { wanted, tombstones }
    }

    #[test]
    fn a_file_without_a_tombstone_is_kept_until_it_has_been_an_orphan_for_the_whole_grace() {
        let (mut garbage, start, on_disk) = (Garbage::new(GRACE), Instant::now(), ids(1..=4));
        let mut plan = |wanted: &[u64], after| {
            garbage.plan(&on_disk, listing(&ids(wanted.to_vec()), &ids([1, 2])), start + after)
        };
        assert_eq!(plan(&[1], Duration::ZERO), Plan { deleted: ids([2]), ..Plan::default() });
        assert_eq!(plan(&[1, 3], GRACE / 2).old_orphans, []);
        assert_eq!(plan(&[1], GRACE).old_orphans, ids([4]));
    }

    #[test]
    fn only_tombstones_that_are_old_and_too_many_are_dropped() {
        let (mut garbage, start) = (Garbage::new(GRACE), Instant::now());
        let all = ids(0..TOMBSTONES_KEPT as u64 + 2);
        let mut dropped = |tombstones, after| {
            garbage.plan(&[], listing(&[], tombstones), start + after).old_tombstones
        };
        assert_eq!(dropped(&all[5..6], Duration::ZERO), []);
        assert_eq!(dropped(&all[5..6], GRACE), []);
        assert_eq!(dropped(&all, GRACE), ids([5]));
    }
}
