//! Names and their ledgers in ZooKeeper.
//!
//! ```text
//!   /named/ids/<id % 256>/W<id>        ephemeral: the ledger is being written
//!                         L<id>        the closed ledger's metadata, labelled with its name
//!         /tombstones/<id>             the ledger was deleted, or its writer gave up
//!         /names/<hash>/<name>         id: u64 │ mark: u8, which is 0, 1 (lost), 2 (crowded) or 4 (damaged)
//!                       <name>%lost    present while it is lost, so that a listing can tell
//!         /lost/<id>                   its name; present while it has that mark, so that it can be found
//!         /crowded/<id>, /damaged/<id> the same
//!         /losses/N<serial>            see `losses.rs`
//!         /progress/<address>          see `progress.rs`
//! ```
//!
//! A writer whose session has ended can no longer publish what it wrote, so an id that has neither
//! `W` nor `L` is never wanted again. `garbage.rs` says when a store node believes that.
//!
//! Names that share their first two segments share a hash, and can be listed with one request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use futures::try_join;
use xxhash_rust::xxh3::xxh3_64;
use zookeeper_client::{
    Acls, Client, CreateMode, CreateOptions, Error as ZkError, MultiWriteError, MultiWriter, Stat,
};

use super::Listed;
use super::duties::crowded_member;
use super::losses::{LOSSES, add_notice};
use super::progress::PROGRESS;
use crate::proto::ledger::Ledger;
use crate::zookeeper::{
    AVAILABLE, FAILING_SUFFIX, PERSISTENT, READ_ONLY, applied, boot_path, if_exists, read_children,
    read_data,
};
use crate::{Bookie, Error, LedgerId, Version, ZooKeeper};

pub const IDS: &str = "/ids";
pub const TOMBSTONES: &str = "/tombstones";
const NAMES: &str = "/names";
pub const ID_BUCKETS: u64 = 256;
/// With 400,000 names, a listing of one prefix returns about a hundred.
const NAME_BUCKETS: u64 = 4096;
const LOST_SUFFIX: &str = "%lost";
const EPHEMERAL: CreateOptions<'static> = CreateMode::Ephemeral.with_acls(Acls::anyone_all());
/// How many nodes one request reads or deletes, so that it holds up no other for long.
pub const NODES_PER_REQUEST: usize = 64;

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
    const ALL: [Self; 3] = [Self::Lost, Self::Damaged, Self::Crowded];

    pub(super) fn of(ledger: &Ledger, bookie_list: &[Bookie]) -> Option<Self> {
        Self::ALL.into_iter().find(|mark| match mark {
            Self::Lost => ledger.has_no_known_copy(),
            Self::Damaged => ledger.has_absent_copy(),
            Self::Crowded => crowded_member(ledger, bookie_list).is_some(),
        })
    }

    fn directory(self) -> &'static str {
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
    /// Keeps bookies from collecting the entries of `id`, for as long as this session lasts.
    async fn reserve(&self, id: LedgerId) -> Result<(), Error>;

    /// Gives up the reservation of `id`, unless it has been published.
    async fn release(&self, id: LedgerId) -> Result<(), Error>;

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

/// What a name means.
#[derive(Clone, Copy)]
struct Binding {
    id: LedgerId,
    mark: Option<Mark>,
    version: i32,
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
            let mut multi = zk.new_multi_writer();
            require_absent(&mut multi, &ledger_path(id))?;
            multi.add_create(&tombstone_path(id), &[], &PERSISTENT)?;
            applied(multi.commit().await).map(drop)
        })
        .await
    }

    async fn publish(&self, publication: &Publication<'_>) -> Result<Published, Error> {
        let Publication { id, ledger, members, mark, may_replace, next } = *publication;
        let (name, metadata) = (ledger.label().unwrap_or_default(), &ledger.encode());
        self.in_turn(|zk| async move {
            // Nearly every name is new, so it is looked up only after a failure.
            let mut before = None;
            loop {
                let mut multi = zk.new_multi_writer();
                for member in members {
                    multi.add_check_version(&boot_path(&member.address), member.boot.0)?;
                    let list = if member.is_writable() { AVAILABLE } else { READ_ONLY };
                    multi.add_check_version(&format!("{list}/{}", member.address), -1)?;
                }
                multi.add_delete(&reservation_path(id), None)?;
                multi.add_create(&reservation_path(next), &[], &EPHEMERAL)?;
                let conditions = 2 * members.len() + 2;
                if let Some(before) = before {
                    unbind(&mut multi, name, before)?;
                }
                multi.add_create(&ledger_path(id), metadata, &PERSISTENT)?;
                multi.add_create(&name_path(name), &encode(id, mark), &PERSISTENT)?;
                change_mark(&mut multi, name, id, None, mark)?;
                let outcome = multi.commit().await;
                let is_refused = matches!(
                    outcome,
                    Err(MultiWriteError::OperationFailed { index, .. }) if index < conditions
                );
                if applied(outcome)? {
                    return Ok(Published::Yes);
                }
                before = binding(&zk, name).await?;
                match before {
                    // An earlier attempt was applied, and its answer lost.
                    Some(before) if before.id == id => return Ok(Published::Yes),
                    _ if is_refused => return Ok(Published::Refused),
                    Some(_) if !may_replace => return Ok(Published::NameIsTaken),
                    _ => {}
                }
            }
        })
        .await
    }

    async fn resolve(&self, name: &str) -> Result<Option<(LedgerId, Bytes)>, Error> {
        self.repeat(|zk| async move {
            loop {
                let ((), found) = try_join!(zk.sync(NAMES), binding(&zk, name))?;
                let Some(Binding { id, .. }) = found else { return Ok(None) };
                // Otherwise the name was replaced or deleted between the two reads.
                if let Some((metadata, _)) = if_exists(zk.get_data(&ledger_path(id)).await)? {
                    return Ok(Some((id, metadata.into())));
                }
            }
        })
        .await
    }

    async fn delete_names(&self, names: &[String]) -> Result<(), Error> {
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        for names in names.chunks(NODES_PER_REQUEST) {
            self.repeat(|zk| async move {
                loop {
                    let nodes = read_data(&zk, names.iter().map(|name| name_path(name)));
                    let ((), nodes) = try_join!(zk.sync(NAMES), nodes)?;
                    let mut multi = zk.new_multi_writer();
                    for (name, node) in names.iter().zip(nodes) {
                        if let Some(node) = node {
                            unbind(&mut multi, name, decode(name, node)?)?;
                        }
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
            let found = binding(&zk, name).await?.filter(|found| found.id == id);
            let Some(found) = found else { return Ok(false) };
            if before == after && found.mark == mark {
                return Ok(true);
            }
            let mut multi = zk.new_multi_writer();
            if let Some(bookie) = checked {
                multi.add_check_version(&boot_path(&bookie.address), bookie.boot.0)?;
            }
            multi.add_set_data(&ledger_path(id), &after.encode(), Some(version.0))?;
            multi.add_set_data(&name_path(name), &encode(id, mark), Some(found.version))?;
            change_mark(&mut multi, name, id, found.mark, mark)?;
            applied(multi.commit().await)
        })
        .await
    }

    async fn marked(&self, mark: Mark) -> Result<Vec<LedgerId>, Error> {
        let list = |zk: Client| async move { if_exists(zk.list_children(mark.directory()).await) };
        Ok(self.repeat(list).await?.iter().flatten().filter_map(|node| parse_id(node)).collect())
    }

    async fn names(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let buckets = Vec::from_iter(buckets_of(prefix));
        let (prefix, mut names) = (escape(prefix), BTreeMap::new());
        for some in buckets.chunks(NODES_PER_REQUEST) {
            let list = |zk: Client| async move {
                let paths = some.iter().map(|bucket| format!("{NAMES}/{bucket}"));
                Ok(try_join!(zk.sync(NAMES), read_children(&zk, paths))?.1)
            };
            let listing = match buckets.len() {
                1 => self.repeat(list).await?,
                _ => self.in_turn(list).await?,
            };
            for nodes in listing {
                let unborn = || Error::Unavailable("no bookie has been started yet".into());
                for node in nodes.ok_or_else(unborn)?.iter().filter(|it| it.starts_with(&prefix)) {
                    let lost = node.strip_suffix(LOST_SUFFIX);
                    *names.entry(unescape(lost.unwrap_or(node))).or_default() |= lost.is_some();
                }
            }
        }
        Ok(names.into_iter().map(|(name, is_lost)| Listed { name, is_lost }).collect())
    }

    async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error> {
        let dir = &format!("{IDS}/{bucket}");
        let list = |zk: Client| async move { try_join!(zk.sync(IDS), zk.list_children(dir)) };
        let ((), nodes) = self.in_turn(list).await?;
        let ids = nodes.iter().filter_map(|node| parse_id(node.strip_prefix('L')?));
        let (ids, mut ledgers) = (Vec::from_iter(ids), Vec::new());
        for ids in ids.chunks(NODES_PER_REQUEST) {
            // It may be another server by now, which must not be behind the first.
            let read = |zk: Client| async move {
                try_join!(zk.sync(IDS), read_data(&zk, ids.iter().map(|&id| ledger_path(id))))
            };
            let ((), nodes) = self.in_turn(read).await?;
            let decode =
                |(&id, node): (_, Option<(Vec<u8>, _)>)| Some((id, Ledger::decode(&node?.0).ok()?));
            ledgers.extend(ids.iter().zip(nodes).filter_map(decode));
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
    /// How many named ledgers have `mark`.
    pub async fn count_marked(&self, mark: Mark) -> Result<u32, Error> {
        self.repeat(|zk| async move {
            let ((), stat) = try_join!(zk.sync(IDS), zk.check_stat(mark.directory()))?;
            Ok(stat.map_or(0, |stat| stat.num_children.unsigned_abs()))
        })
        .await
    }
}

/// The nodes that exist from the start and for good, parents first.
pub fn directories() -> impl Iterator<Item = String> {
    let ids = (0..ID_BUCKETS).map(|bucket| format!("{IDS}/{bucket}"));
    let names = (0..NAME_BUCKETS).map(|bucket| format!("{NAMES}/{bucket}"));
    let top = [IDS, TOMBSTONES, NAMES, LOSSES, PROGRESS]
        .into_iter()
        .chain(Mark::ALL.map(Mark::directory));
    top.map(String::from).chain(ids).chain(names)
}

pub fn ledger_path(id: LedgerId) -> String {
    format!("{IDS}/{}/L{id}", id.bits() % ID_BUCKETS)
}

pub fn tombstone_path(id: LedgerId) -> String {
    format!("{TOMBSTONES}/{id}")
}

pub fn reservation_path(id: LedgerId) -> String {
    format!("{IDS}/{}/W{id}", id.bits() % ID_BUCKETS)
}

fn name_path(name: &str) -> String {
    format!("{NAMES}/{}/{}", name_bucket(name), escape(name))
}

pub fn parse_id(text: &str) -> Option<LedgerId> {
    text.parse().ok().map(LedgerId::new)
}

fn name_bucket(name: &str) -> u64 {
    xxh3_64(group(name).unwrap_or(name).as_bytes()) % NAME_BUCKETS
}

/// Those that may have a name which starts with `prefix`.
pub(super) fn buckets_of(prefix: &str) -> RangeInclusive<u64> {
    match group(prefix) {
        Some(_) => name_bucket(prefix)..=name_bucket(prefix),
        None => 0..=NAME_BUCKETS - 1,
    }
}

/// What comes before the second slash.
fn group(name: &str) -> Option<&str> {
    name.match_indices('/').nth(1).map(|(end, _)| &name[..end])
}

fn escape(name: &str) -> String {
    name.replace('%', "%25").replace('/', "%2F")
}

fn unescape(node: &str) -> String {
    node.replace("%2F", "/").replace("%25", "%")
}

fn encode(id: LedgerId, mark: Option<Mark>) -> Vec<u8> {
    [&id.bits().to_be_bytes()[..], &[mark.map_or(0, |mark| mark as u8)]].concat()
}

fn decode(name: &str, (data, stat): (Vec<u8>, Stat)) -> Result<Binding, ZkError> {
    let mut data = &data[..];
    let (Ok(id), Ok(mark)) = (data.try_get_u64(), data.try_get_u8()) else {
        return Err(ZkError::UnexpectedError(format!("the node of `{name}` is damaged")));
    };
    let mark = Mark::ALL.into_iter().find(|it| *it as u8 == mark);
    Ok(Binding { id: LedgerId::new(id), mark, version: stat.version })
}

async fn binding(zk: &Client, name: &str) -> Result<Option<Binding>, ZkError> {
    if_exists(zk.get_data(&name_path(name)).await)?.map(|node| decode(name, node)).transpose()
}

/// ZooKeeper has no test for absence but to create.
pub fn require_absent(multi: &mut MultiWriter<'_>, path: &str) -> Result<(), ZkError> {
    multi.add_create(path, &[], &PERSISTENT)?;
    multi.add_delete(path, None)
}

/// Deleting the ledger also makes the transaction fail if the name has been given to another.
fn unbind(multi: &mut MultiWriter<'_>, name: &str, binding: Binding) -> Result<(), ZkError> {
    multi.add_delete(&ledger_path(binding.id), None)?;
    multi.add_create(&tombstone_path(binding.id), &[], &PERSISTENT)?;
    multi.add_delete(&name_path(name), Some(binding.version))?;
    change_mark(multi, name, binding.id, binding.mark, None)
}

/// Creates and deletes the nodes that mirror the mark.
fn change_mark(
    multi: &mut MultiWriter<'_>,
    name: &str,
    id: LedgerId,
    before: Option<Mark>,
    after: Option<Mark>,
) -> Result<(), ZkError> {
    let paths = |mark: Mark| {
        let beside_name = (mark == Mark::Lost).then(|| name_path(name) + LOST_SUFFIX);
        beside_name.into_iter().chain([format!("{}/{id}", mark.directory())])
    };
    if before != after {
        for path in before.into_iter().flat_map(paths) {
            multi.add_delete(&path, None)?;
        }
        for path in after.into_iter().flat_map(paths) {
            multi.add_create(&path, name.as_bytes(), &PERSISTENT)?;
        }
        if after == Some(Mark::Lost) {
            add_notice(multi, name)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_name_is_in_the_bucket_of_its_prefix_and_never_passes_for_a_lost_mark(
            prefix in "[a%]{0,2}/[a%]{0,2}/", rest in "(%|2F|25|lost|/){0,5}",
        ) {
            let name = format!("{prefix}{rest}");
            prop_assert_eq!(name_bucket(&name), name_bucket(&prefix));
            prop_assert_eq!(&unescape(&escape(&name)), &name);
            prop_assert!(!escape(&name).ends_with(LOST_SUFFIX) && !escape(&name).contains('/'));
        }
    }
}
