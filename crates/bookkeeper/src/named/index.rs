//! The index of names and their ledgers, and its transactions in ZooKeeper.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use bytes::Bytes;
use futures::try_join;
use zookeeper_client::{
    Acls, Client, CreateMode, CreateOptions, Error as ZkError, MultiReadResult, MultiWriteError,
};

use super::Listed;
use super::binding::{Binding, Slot, read_ledger};
use super::duties::crowded_member;
use super::layout::{
    ID_BUCKETS, IDS, LOST_SUFFIX, NAMES, PACKS, bucket_path, buckets_of, escape, group,
    ledger_path, name_path, pack_of_name, pack_path, parse_id, require_absent, reservation_path,
    tombstone_path, unescape,
};
use super::pack::{Entry, Pack};
use super::progress::PROGRESS;
use crate::proto::ledger::Ledger;
use crate::zookeeper::{
    AVAILABLE, FAILING_SUFFIX, PERSISTENT, READ_ONLY, absent, applied, boot_path, if_exists,
    read_children, read_data,
};
use crate::{Bookie, Error, LedgerId, Version, ZooKeeper};

const EPHEMERAL: CreateOptions<'static> = CreateMode::Ephemeral.with_acls(Acls::anyone_all());
/// How many nodes one request reads or deletes, so that it holds up no other for long.
pub const NODES_PER_REQUEST: usize = 64;
pub const PACKS_PER_REQUEST: usize = 16;

/// What is wrong with a named ledger. It has at most one mark, the first that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// No copy can be had. It is not deleted, since a disk that has one may yet come back.
    Lost = 1,
    /// One of its copies is known to be missing, corrupt or unreadable.
    Damaged = 4,
    /// Its copies are in fewer racks than they could be.
    Crowded = 2,
}

impl Mark {
    pub(super) const ALL: [Self; 3] = [Self::Lost, Self::Damaged, Self::Crowded];

    pub(super) fn of(ledger: &Ledger, bookie_list: &[Bookie]) -> Option<Self> {
        Self::ALL.into_iter().find(|mark| match mark {
            Self::Lost => ledger.has_no_known_copy(),
            Self::Damaged => ledger.has_absent_copy(),
            Self::Crowded => crowded_member(ledger, bookie_list).is_some(),
        })
    }

    pub(super) fn encode(mark: Option<Self>) -> u8 {
        mark.map_or(0, |mark| mark as u8)
    }

    pub(super) fn decode(stored: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|mark| *mark as u8 == stored)
    }

    pub(super) fn directory(self) -> &'static str {
        match self {
            Self::Lost => "/lost",
            Self::Damaged => "/damaged",
            Self::Crowded => "/crowded",
        }
    }
}

/// A ledger whose every copy is synced, and which is about to be given its name.
pub(super) struct Publication<'a> {
    /// It is reserved.
    pub id: LedgerId,
    /// Its label is the name.
    pub ledger: &'a Ledger,
    pub members: &'a [&'a Bookie],
    pub mark: Option<Mark>,
    /// Whether the ledger that the name means now may be deleted for it.
    pub may_replace: bool,
    /// It is reserved in the same transaction, which saves the next write one.
    pub next: LedgerId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Published {
    Yes,
    /// The name means another ledger, which may not be replaced.
    NameIsTaken,
    /// The reservation has lapsed, or a member has restarted or is no longer in service.
    Refused,
}

/// What writers, readers and repairers need of the index. No call waits for ever, and one that
/// fails may have been applied.
#[async_trait]
pub(super) trait Index: Send + Sync + 'static {
    /// Keeps bookies from collecting the entries of `id`, or of what a name makes of it, for as long as this session lasts.
    async fn reserve(&self, id: LedgerId) -> Result<(), Error>;

    /// Gives up the reservation of `id`, unless it has been published.
    async fn release(&self, id: LedgerId) -> Result<(), Error>;

    /// The same if no entry of `id` has been sent, which needs no tombstone.
    async fn release_unused(&self, id: LedgerId) -> Result<(), Error>;

    /// Gives a ledger its name. Since its members are checked, it starts out with no copy in doubt,
    /// and repair has to look for those only when a bookie changes.
    async fn publish(&self, publication: &Publication<'_>) -> Result<Published, Error>;

    /// The ledger that `name` means, and its metadata.
    async fn resolve(&self, name: &str) -> Result<Option<(LedgerId, Bytes)>, Error>;

    async fn delete_names(&self, names: &[String]) -> Result<(), Error>;

    /// Replaces a ledger's metadata and its mark together. Returns `false` if the metadata is no
    /// longer at that version, or if `checked`, whose copy it vouches for, has restarted.
    async fn update(
        &self,
        id: LedgerId,
        before: &(Ledger, Version),
        after: &Ledger,
        checked: Option<&Bookie>,
        mark: Option<Mark>,
    ) -> Result<bool, Error>;

    async fn marked(&self, mark: Mark) -> Result<Vec<LedgerId>, Error>;

    async fn names(&self, prefix: &str) -> Result<Vec<Listed>, Error>;

    /// The ledgers in one of the [`ID_BUCKETS`]. Those with unusable metadata are left out.
    async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error>;

    /// Says how many copies the repairer at `address` has left, of those that it found in doubt
    /// while the bookies had this `fingerprint`.
    async fn report(&self, address: &str, fingerprint: u64, left: usize) -> Result<(), Error>;

    /// Takes a bookie out of service, or puts it back, unless it has restarted. Either counts as a
    /// restart, since its disk may have forgotten anything.
    async fn set_failing(&self, bookie: &Bookie, is_failing: bool) -> Result<(), Error>;
}

#[async_trait]
impl Index for ZooKeeper {
    async fn reserve(&self, id: LedgerId) -> Result<(), Error> {
        self.in_turn(|zk| async move {
            match zk.create(&reservation_path(id), &[], &EPHEMERAL).await {
                // Ids are random, so that was an earlier attempt.
                Ok(_) | Err(ZkError::NodeExists) => Ok(()),
                Err(error) => Err(error),
            }
        })
        .await
    }

    async fn release(&self, id: LedgerId) -> Result<(), Error> {
        let path = &reservation_path(id);
        self.in_turn(|zk| async move {
            if_exists(zk.delete(path, None).await)?;
            // That passed through a quorum, so the id is published by now or never.
            if read_ledger(&zk, id).await?.is_some() {
                return Ok(());
            }
            let mut multi = zk.new_multi_writer();
            require_absent(&mut multi, &ledger_path(id))?;
            multi.add_create(&tombstone_path(id), &[], &PERSISTENT)?;
            applied(multi.commit().await).map(drop)
        })
        .await
    }

    async fn release_unused(&self, id: LedgerId) -> Result<(), Error> {
        let path = &reservation_path(id);
        self.in_turn(|zk| async move {
            // Most have ended with their session, and a deletion that fails is a transaction too.
            if zk.check_stat(path).await?.is_some() {
                if_exists(zk.delete(path, None).await)?;
            }
            Ok(())
        })
        .await
    }

    async fn publish(&self, publication: &Publication<'_>) -> Result<Published, Error> {
        let Publication { id, ledger, members, mark, may_replace, next } = *publication;
        let (name, metadata) = (ledger.label().unwrap_or_default(), &ledger.encode());
        self.in_turn(|zk| async move {
            let mut is_refused = false;
            loop {
                // The first reading may be stale. A transaction that has failed makes the next one current.
                let slot = Slot::read(&zk, name).await?;
                match slot.binding {
                    // An earlier attempt was applied, and its answer lost.
                    Some(before) if before.id == id => return Ok(Published::Yes),
                    _ if is_refused => return Ok(Published::Refused),
                    Some(_) if !may_replace => return Ok(Published::NameIsTaken),
                    _ => {}
                }
                let mut multi = zk.new_multi_writer();
                for member in members {
                    multi.add_check_version(&boot_path(&member.address), member.boot.0)?;
                    let list = if member.is_writable() { AVAILABLE } else { READ_ONLY };
                    multi.add_check_version(&format!("{list}/{}", member.address), -1)?;
                }
                multi.add_delete(&reservation_path(id), None)?;
                multi.add_create(&reservation_path(next), &[], &EPHEMERAL)?;
                let conditions = 2 * members.len() + 2;
                slot.bind(&mut multi, Entry { id, mark, metadata: metadata.clone() })?;
                let outcome = multi.commit().await;
                is_refused = matches!(
                    outcome,
                    Err(MultiWriteError::OperationFailed { index, .. }) if index < conditions
                );
                if applied(outcome)? {
                    return Ok(Published::Yes);
                }
            }
        })
        .await
    }

    async fn resolve(&self, name: &str) -> Result<Option<(LedgerId, Bytes)>, Error> {
        self.repeat(|zk| async move {
            loop {
                let ((), slot) = try_join!(zk.sync(NAMES), Slot::read(&zk, name))?;
                let Some(Binding { id, .. }) = slot.binding else { return Ok(None) };
                if let Some(metadata) = slot.packed_metadata() {
                    return Ok(Some((id, metadata.clone())));
                }
                // Otherwise the name was replaced or deleted between the two reads.
                if let Some((metadata, _)) = if_exists(zk.get_data(&ledger_path(id)).await)? {
                    return Ok(Some((id, metadata.into())));
                }
            }
        })
        .await
    }

    async fn delete_names(&self, names: &[String]) -> Result<(), Error> {
        let names =
            Vec::from_iter(BTreeSet::from_iter(names.iter().map(|it| (pack_of_name(it), it))));
        let of_one_pack = names.chunk_by(|(a, _), (b, _)| a == b);
        let requests =
            Vec::from_iter(of_one_pack.flat_map(|names| names.chunks(NODES_PER_REQUEST)));
        for names in requests {
            let number = names[0].0;
            self.repeat(|zk| async move {
                loop {
                    let paths = names.iter().map(|(_, name)| name_path(name));
                    let nodes = read_data(&zk, paths.chain([pack_path(number)]));
                    let ((), mut nodes) = try_join!(zk.sync(NAMES), nodes)?;
                    let mut pack = Pack::new(number, nodes.pop().flatten())?;
                    let (mut multi, packed) = (zk.new_multi_writer(), pack.entries.len());
                    for ((_, name), node) in names.iter().zip(nodes) {
                        if let Some(binding) = Binding::of(name, node, &pack)? {
                            binding.unbind(&mut multi, name, &mut pack)?;
                        }
                    }
                    if pack.entries.len() < packed {
                        pack.add_write(&mut multi)?;
                    }
                    if applied(multi.commit().await)? {
                        return Ok(());
                    }
                }
            })
            .await?;
        }
        Ok(())
    }

    async fn update(
        &self,
        id: LedgerId,
        (before, version): &(Ledger, Version),
        after: &Ledger,
        checked: Option<&Bookie>,
        mark: Option<Mark>,
    ) -> Result<bool, Error> {
        let name = before.label().unwrap_or_default();
        self.in_turn(|zk| async move {
            let slot = Slot::read(&zk, name).await?;
            let Some(found) = slot.binding.filter(|it| it.id == id) else { return Ok(false) };
            if slot.packed_metadata().is_some_and(|it| Ledger::decode(it).as_ref() != Ok(before)) {
                return Ok(false);
            }
            if before == after && found.mark == mark {
                return Ok(true);
            }
            let mut multi = zk.new_multi_writer();
            if let Some(bookie) = checked {
                multi.add_check_version(&boot_path(&bookie.address), bookie.boot.0)?;
            }
            slot.rewrite(&mut multi, *version, Entry { id, mark, metadata: after.encode() })?;
            applied(multi.commit().await)
        })
        .await
    }

    async fn marked(&self, mark: Mark) -> Result<Vec<LedgerId>, Error> {
        let list = |zk: Client| async move { if_exists(zk.list_children(mark.directory()).await) };
        Ok(self.repeat(list).await?.iter().flatten().filter_map(|node| parse_id(node)).collect())
    }

    async fn names(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let (escaped, mut names) = (escape(prefix), BTreeMap::<_, bool>::new());
        let mut add = |buckets: Vec<Option<Vec<String>>>, packs: Vec<Pack>| {
            for nodes in buckets {
                let unborn = || Error::Unavailable("no bookie has been started yet".into());
                for node in nodes.ok_or_else(unborn)?.iter().filter(|it| it.starts_with(&escaped)) {
                    let lost = node.strip_suffix(LOST_SUFFIX);
                    *names.entry(unescape(lost.unwrap_or(node))).or_default() |= lost.is_some();
                }
            }
            let packed = packs.into_iter().flat_map(|pack| pack.entries);
            for (name, entry) in packed.filter(|(name, _)| name.starts_with(prefix)) {
                names.insert(name, entry.mark == Some(Mark::Lost));
            }
            Ok::<_, Error>(())
        };
        if group(prefix).is_some() {
            let list =
                |zk: Client| async move { try_join!(zk.sync(NAMES), read_group(&zk, prefix)) };
            let ((), (bucket, pack)) = self.repeat(list).await?;
            add(vec![bucket], vec![pack])?;
        } else {
            let buckets = Vec::from_iter(buckets_of(prefix).map(|it| format!("{NAMES}/{it}")));
            for buckets in buckets.chunks(NODES_PER_REQUEST) {
                add(self.list_in_turn(buckets).await?, Vec::new())?;
            }
            let buckets = Vec::from_iter((0..ID_BUCKETS).map(|it| format!("{PACKS}/{it}")));
            for buckets in buckets.chunks(NODES_PER_REQUEST) {
                for numbers in
                    pack_numbers(self.list_in_turn(buckets).await?).chunks(PACKS_PER_REQUEST)
                {
                    let packs = self.packs(numbers).await?.into_iter().collect::<Result<_, _>>();
                    add(Vec::new(), packs.map_err(|error| Error::Unavailable(error.to_string()))?)?;
                }
            }
        }
        Ok(names.into_iter().map(|(name, is_lost)| Listed { name, is_lost }).collect())
    }

    async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error> {
        let mut lists = self.list_in_turn(&[IDS, PACKS].map(|it| format!("{it}/{bucket}"))).await?;
        let numbers = pack_numbers(lists.split_off(1));
        let unborn = || Error::Unavailable("no bookie has been started yet".into());
        let nodes = lists.pop().flatten().ok_or_else(unborn)?;
        let ids = nodes.iter().filter_map(|node| parse_id(node.strip_prefix('L')?));
        let (ids, mut ledgers) = (Vec::from_iter(ids), Vec::new());
        for ids in ids.chunks(NODES_PER_REQUEST) {
            let read = |zk: Client| async move {
                try_join!(zk.sync(IDS), read_data(&zk, ids.iter().map(|&id| ledger_path(id))))
            };
            let ((), nodes) = self.in_turn(read).await?;
            let decode =
                |(&id, node): (_, Option<(Vec<u8>, _)>)| Some((id, Ledger::decode(&node?.0).ok()?));
            ledgers.extend(ids.iter().zip(nodes).filter_map(decode));
        }
        for numbers in numbers.chunks(PACKS_PER_REQUEST) {
            let entries =
                self.packs(numbers).await?.into_iter().flatten().flat_map(|it| it.entries);
            let decode = |(_, it): (_, Entry)| Some((it.id, Ledger::decode(&it.metadata).ok()?));
            ledgers.extend(entries.filter_map(decode));
        }
        Ok(ledgers)
    }

    async fn report(&self, address: &str, fingerprint: u64, left: usize) -> Result<(), Error> {
        let path = &format!("{PROGRESS}/{address}");
        let report = &[fingerprint, left as u64].map(u64::to_be_bytes).concat();
        let write = |zk: Client| async move {
            if if_exists(zk.set_data(path, report, None).await)?.is_none() {
                zk.create(path, report, &PERSISTENT).await?;
            }
            Ok(())
        };
        self.repeat(write).await
    }

    async fn set_failing(&self, bookie: &Bookie, is_failing: bool) -> Result<(), Error> {
        let suffix = if is_failing { FAILING_SUFFIX } else { &[] };
        let data = &[bookie.rack.encode().as_bytes(), suffix].concat();
        self.repeat(|zk| async move {
            match zk.set_data(&boot_path(&bookie.address), data, Some(bookie.boot.0)).await {
                Ok(_) | Err(ZkError::BadVersion) => Ok(()),
                Err(error) => Err(error),
            }
        })
        .await
    }
}

impl ZooKeeper {
    /// Each step of a long reading may go to another server, which must not be behind the last.
    async fn list_in_turn(&self, dirs: &[String]) -> Result<Vec<Option<Vec<String>>>, Error> {
        let list = |zk: Client| async move { try_join!(zk.sync(IDS), read_children(&zk, dirs)) };
        Ok(self.in_turn(list).await?.1)
    }

    async fn packs(&self, numbers: &[u64]) -> Result<Vec<Result<Pack, ZkError>>, Error> {
        let read = |zk: Client| async move {
            try_join!(zk.sync(IDS), read_data(&zk, numbers.iter().copied().map(pack_path)))
        };
        let ((), nodes) = self.in_turn(read).await?;
        Ok(numbers.iter().zip(nodes).map(|(&number, node)| Pack::new(number, node)).collect())
    }

    /// How many named ledgers have `mark`.
    pub async fn count_marked(&self, mark: Mark) -> Result<u32, Error> {
        self.repeat(|zk| async move {
            let ((), stat) = try_join!(zk.sync(IDS), zk.check_stat(mark.directory()))?;
            Ok(stat.map_or(0, |stat| stat.num_children.unsigned_abs()))
        })
        .await
    }
}

fn pack_numbers(buckets: Vec<Option<Vec<String>>>) -> Vec<u64> {
    buckets.into_iter().flatten().flatten().filter_map(|node| node.parse().ok()).collect()
}

/// The bucket and the pack of the names that start with `prefix`.
async fn read_group(zk: &Client, prefix: &str) -> Result<(Option<Vec<String>>, Pack), ZkError> {
    let (mut multi, number) = (zk.new_multi_reader(), pack_of_name(prefix));
    multi.add_get_children(&bucket_path(prefix))?;
    multi.add_get_data(&pack_path(number))?;
    let (mut bucket, mut pack) = (None, None);
    for result in multi.commit().await? {
        match result {
            MultiReadResult::Children { children } => bucket = Some(children),
            MultiReadResult::Data { data, stat } => pack = Some((data, stat)),
            other => _ = absent::<()>(other)?,
        }
    }
    Ok((bucket, Pack::new(number, pack)?))
}
