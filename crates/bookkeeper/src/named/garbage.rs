//! Which of a store node's files nobody will ever want.
//!
//! That the index does not mention a ledger proves little: the server that was asked may be damaged,
//! or restored from a backup. So a file goes at once only if the index has its *tombstone*, which is
//! made by the transaction that deletes it. A file with neither is an *orphan*: its writer died, or
//! its tombstone has been dropped since. It goes after a long wait, if two servers lack it
//! and the index has not gone back.
//!
//! Every node collects often, so a collection reads only the tombstones, and looks up a few of the
//! node's own files. Nothing that it asks for grows with the whole store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use tracing::info;
use zookeeper_client::{Client, Error as ZkError};

use super::index::{NODES_PER_REQUEST, PACKS_PER_REQUEST};
use super::layout::{
    ID_BUCKETS, IDS, NAMES, PACK_COUNT, TOMBSTONES, ledger_path, pack_of_id, pack_path, parse_id,
    require_absent, reservation_path, tombstone_path,
};
use super::pack::Pack;
use crate::provenance::GONE_BACK;
use crate::zookeeper::{INSTANCE, applied, if_exists, read_data};
use crate::{Error, LedgerId, ZooKeeper};

/// Any stays for long enough that each node that is up has collected several times.
const TOMBSTONE_AGE_MIN: Duration = Duration::from_secs(90);
/// Each file is looked up so many times in an orphan's grace.
const LOOKS_PER_GRACE: u32 = 4;
/// Files are looked up in the order of their packs.
const SLICES: u64 = PACK_COUNT;

/// One store node's view of the index, from one collection to the next.
pub struct Garbage {
    orphan_grace: Duration,
    tombstones_kept: usize,
    /// Since when each has been missing, whenever it was looked up.
    orphans: BTreeMap<LedgerId, Instant>,
    tombstones: BTreeMap<LedgerId, Instant>,
    /// The first slice to look up next, and when those before it were.
    next_slice: u64,
    looked_at: Instant,
    /// How many buckets have been cleared of the tombstones that level 4 kept there.
    cleared_buckets: u64,
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Plan {
    deleted: Vec<LedgerId>,
    old_orphans: Vec<LedgerId>,
    old_tombstones: Vec<LedgerId>,
}

impl Garbage {
    /// So many of the newest tombstones stay, for nodes that are away.
    pub const TOMBSTONES_KEPT: usize = 16_384;

    /// Orphans are kept for `orphan_grace`.
    pub fn new(orphan_grace: Duration) -> Self {
        let (orphans, tombstones, next_slice, cleared_buckets) = Default::default();
        let (tombstones_kept, looked_at) = (Self::TOMBSTONES_KEPT, Instant::now());
        Self {
            orphan_grace,
            tombstones_kept,
            orphans,
            tombstones,
            next_slice,
            looked_at,
            cleared_buckets,
        }
    }

    /// The same with another number of tombstones to keep.
    #[must_use]
    pub fn keeping(self, tombstones_kept: usize) -> Self {
        Self { tombstones_kept, ..self }
    }

    /// Those of `on_disk`, which a bookie of `cluster` had files of before this call, that may go.
    pub async fn find(
        &mut self,
        catalog: &ZooKeeper,
        cluster: &str,
        on_disk: &[LedgerId],
    ) -> Result<Vec<LedgerId>, Error> {
        let listed = catalog.repeat(|zk| async move { tombstones(&zk, cluster).await }).await?;
        let foreign = || Error::Unavailable("the metadata nodes are another cluster's".into());
        let (tombstones, now) = (listed.ok_or_else(foreign)?, Instant::now());
        let (slices, mut wanted) = (self.slices_due(now), BTreeMap::new());
        for ids in &by_pack(self.due(on_disk, &tombstones, slices)) {
            let found = catalog.in_turn(|zk| async move { look_up(&zk, ids).await }).await?;
            wanted.extend(ids.iter().copied().zip(found.0));
        }
        if slices > 0 {
            (self.next_slice, self.looked_at) = ((self.next_slice + slices) % SLICES, now);
        }
        let Plan { mut deleted, old_orphans, old_tombstones } =
            self.plan(on_disk, &wanted, tombstones, now);
        for ids in &by_pack(old_orphans) {
            let confirm = |zk| async move { two_servers_lack(&zk, cluster, ids).await };
            if catalog.in_turn(confirm).await? {
                deleted.extend(ids);
            }
        }
        _ = drop_all(catalog, old_tombstones.into_iter().map(tombstone_path).collect()).await;
        _ = self.clear_a_bucket(catalog).await;
        Ok(deleted)
    }

    fn slices_due(&self, now: Instant) -> u64 {
        let pass = (self.orphan_grace / LOOKS_PER_GRACE).as_nanos();
        let due = ((now - self.looked_at).as_nanos() * u128::from(SLICES)).checked_div(pass);
        due.and_then(|due| u64::try_from(due).ok()).map_or(SLICES, |due| due.min(SLICES))
    }

    /// The files to look up: those that have a tombstone, and those in the next so many `slices`.
    fn due(
        &self,
        on_disk: &[LedgerId],
        tombstones: &BTreeSet<LedgerId>,
        slices: u64,
    ) -> Vec<LedgerId> {
        let is_next = |id: &LedgerId| id.bits().wrapping_sub(self.next_slice) % SLICES < slices;
        on_disk.iter().copied().filter(|id| is_next(id) || tombstones.contains(id)).collect()
    }

    /// `wanted` says of each file that has been looked up whether it is reserved or published.
    fn plan(
        &mut self,
        on_disk: &[LedgerId],
        wanted: &BTreeMap<LedgerId, bool>,
        tombstones: BTreeSet<LedgerId>,
        now: Instant,
    ) -> Plan {
        let is_unwanted =
            |id: &LedgerId| wanted.get(id).map_or(self.orphans.contains_key(id), |it| !it);
        let unwanted = on_disk.iter().copied().filter(is_unwanted);
        let (deleted, orphans): (Vec<_>, Vec<_>) = unwanted.partition(|id| tombstones.contains(id));
        let new = orphans.iter().filter(|id| !self.orphans.contains_key(id)).count();
        if new > 0 {
            let grace = self.orphan_grace;
            info!("keeping {new} files that the metadata does not mention, for {grace:?}");
        }
        let since = |known: &BTreeMap<_, _>, id| (id, known.get(&id).copied().unwrap_or(now));
        self.orphans = orphans.into_iter().map(|id| since(&self.orphans, id)).collect();
        self.tombstones = tombstones.into_iter().map(|id| since(&self.tombstones, id)).collect();

        let old_orphans = self.orphans.iter().filter(|(_, at)| now - **at >= self.orphan_grace);
        let mut tombstones = Vec::from_iter(self.tombstones.iter().map(|(&id, &at)| (at, id)));
        tombstones.sort_unstable();
        tombstones.truncate(tombstones.len().saturating_sub(self.tombstones_kept));
        tombstones.retain(|(at, _)| now - *at >= TOMBSTONE_AGE_MIN);
        Plan {
            deleted,
            old_orphans: old_orphans.map(|(&id, _)| id).collect(),
            old_tombstones: tombstones.into_iter().map(|(_, id)| id).collect(),
        }
    }

    /// A file that still has such a tombstone goes as an orphan.
    async fn clear_a_bucket(&mut self, catalog: &ZooKeeper) -> Result<(), Error> {
        if self.cleared_buckets < ID_BUCKETS {
            let dir = &format!("{IDS}/{}", self.cleared_buckets);
            let nodes = catalog.in_turn(|zk| async move { zk.list_children(dir).await }).await?;
            let old = nodes.iter().filter(|node| node.starts_with('D'));
            drop_all(catalog, old.map(|node| format!("{dir}/{node}")).collect()).await?;
            self.cleared_buckets += 1;
        }
        Ok(())
    }
}

/// It stops if one is gone, since another node is then doing the same.
async fn drop_all(catalog: &ZooKeeper, paths: Vec<String>) -> Result<(), Error> {
    for paths in paths.chunks(NODES_PER_REQUEST) {
        let dropped = catalog.in_turn(|zk| async move {
            let mut multi = zk.new_multi_writer();
            paths.iter().try_for_each(|path| multi.add_delete(path, None))?;
            applied(multi.commit().await)
        });
        if !dropped.await? {
            break;
        }
    }
    Ok(())
}

/// `None` if these are not the servers of `cluster`.
async fn tombstones(zk: &Client, cluster: &str) -> Result<Option<BTreeSet<LedgerId>>, ZkError> {
    // A write goes through a quorum, so no later read in this session is older than the files.
    zk.set_data(NAMES, &[], None).await?;
    if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() {
        return Ok(None);
    }
    let nodes = if_exists(zk.list_children(TOMBSTONES).await)?.unwrap_or_default();
    Ok(Some(nodes.iter().filter_map(|node| parse_id(node)).collect()))
}

/// In as many requests as it takes to look them up, with those of a pack together.
fn by_pack(mut ids: Vec<LedgerId>) -> Vec<Vec<LedgerId>> {
    ids.sort_unstable_by_key(|&id| pack_of_id(id));
    let packs = ids.chunk_by(|&a, &b| pack_of_id(a) == pack_of_id(b));
    let parts = Vec::from_iter(packs.flat_map(|ids| ids.chunks(NODES_PER_REQUEST / 4)));
    parts.chunks(PACKS_PER_REQUEST).map(<[_]>::concat).collect()
}

/// Whether each may be reserved or published, and the packs that say so. It is the first before it is the
/// second, and they are read in that order. A pack that is damaged may have any of its ids.
async fn look_up(zk: &Client, ids: &[LedgerId]) -> Result<(Vec<bool>, Vec<Pack>), ZkError> {
    let numbers = BTreeSet::from_iter(ids.iter().map(|&id| pack_of_id(id)));
    let paths = ids.iter().flat_map(|&id| [reservation_path(id), ledger_path(id)]);
    let nodes = read_data(zk, paths.chain(numbers.iter().copied().map(pack_path)));
    let ((), mut nodes) = futures::try_join!(zk.sync(IDS), nodes)?;
    let packs = numbers.into_iter().zip(nodes.split_off(2 * ids.len()));
    let packs = BTreeMap::from_iter(packs.filter_map(|(n, it)| Some((n, Pack::new(n, it).ok()?))));
    let is_wanted = |(&id, own): (&LedgerId, &[Option<_>])| {
        own.iter().any(Option::is_some)
            || packs.get(&pack_of_id(id)).is_none_or(|pack| pack.find(id).is_some())
    };
    let wanted = ids.iter().zip(nodes.chunks(2)).map(is_wanted).collect();
    Ok((wanted, packs.into_values().collect()))
}

/// Reads are answered by a follower, and writes are judged by the leader, which takes no clients.
async fn two_servers_lack(zk: &Client, cluster: &str, ids: &[LedgerId]) -> Result<bool, ZkError> {
    let (wanted, packs) = look_up(zk, ids).await?;
    if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() || wanted.contains(&true) {
        return Ok(false);
    }
    let mut multi = zk.new_multi_writer();
    require_absent(&mut multi, GONE_BACK)?;
    let mut paths = ids.iter().flat_map(|&id| [reservation_path(id), ledger_path(id)]);
    paths.try_for_each(|path| require_absent(&mut multi, &path))?;
    packs.iter().try_for_each(|pack| pack.add_check(&mut multi))?;
    applied(multi.commit().await)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(1000);

    fn ids<T: FromIterator<LedgerId>>(bits: impl IntoIterator<Item = u64>) -> T {
        bits.into_iter().map(LedgerId::new).collect()
    }

    #[test]
    fn a_file_without_a_tombstone_is_kept_until_it_has_been_an_orphan_for_the_whole_grace() {
        let (mut garbage, start, on_disk) =
            (Garbage::new(GRACE), Instant::now(), ids::<Vec<_>>(1..=4));
        let mut plan = |wanted: &[u64], after| {
            let looked_up = on_disk.iter().map(|id| (*id, wanted.contains(&id.bits()))).collect();
            garbage.plan(&on_disk, &looked_up, ids([1, 2]), start + after)
        };
        assert_eq!(plan(&[1], Duration::ZERO), Plan { deleted: ids([2]), ..Plan::default() });
        assert_eq!(plan(&[1, 3], GRACE / 2).old_orphans, []);
        assert_eq!(plan(&[1], GRACE).old_orphans, [LedgerId::new(4)]);
    }

    #[test]
    fn a_file_that_has_not_been_looked_up_stays_what_it_was() {
        let (mut garbage, start, on_disk) =
            (Garbage::new(GRACE), Instant::now(), ids::<Vec<_>>(1..=2));
        garbage.plan(&on_disk, &[(on_disk[0], false)].into(), ids([]), start);
        let plan = garbage.plan(&on_disk, &[].into(), ids([]), start + GRACE);
        assert_eq!(plan, Plan { old_orphans: ids([1]), ..Plan::default() });
    }

    #[test]
    fn a_collection_looks_up_files_with_tombstones_and_its_share_of_the_rest() {
        let (mut garbage, on_disk) = (Garbage::new(GRACE), ids::<Vec<_>>(0..2 * SLICES));
        let slices = garbage.slices_due(garbage.looked_at + GRACE / LOOKS_PER_GRACE / 16);
        assert_eq!(garbage.slices_due(garbage.looked_at + GRACE), SLICES);
        let mut seen = BTreeSet::new();
        for round in 0..16 {
            garbage.next_slice = (100 + round * slices) % SLICES;
            let due = garbage.due(&on_disk, &ids([7]), slices);
            assert!(due.contains(&LedgerId::new(7)) && due.len() <= on_disk.len() / 16 + 1);
            seen.extend(due);
        }
        assert_eq!(seen.len(), on_disk.len());
    }

    #[test]
    fn only_tombstones_that_are_old_and_too_many_are_dropped() {
        let (mut garbage, start) = (Garbage::new(GRACE), Instant::now());
        let mut dropped = |tombstones, after| {
            garbage.plan(&[], &[].into(), ids(tombstones), start + after).old_tombstones
        };
        assert_eq!(dropped(5..6, Duration::ZERO), []);
        assert_eq!(dropped(5..6, GRACE), []);
        assert_eq!(dropped(0..Garbage::TOMBSTONES_KEPT as u64 + 2, GRACE), [LedgerId::new(5)]);
    }
}
