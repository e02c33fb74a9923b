//! Names and their ledgers in ZooKeeper.
//!
//! ```text
//!   /named/ids/<id % 256>/W<id>        ephemeral: the ledger is being written
//!                         L<id>        the closed ledger's metadata, labelled with its name
//!         /names/<hash>/<name>         id: u64 │ marks: u8, of which 1 is lost and 2 is crowded
//!                       <name>%lost    present while it is lost, so that a listing can tell
//!         /crowded/<id>                present while it is crowded, so that it can be found
//!         /progress/<address>          see `progress.rs`
//! ```
//!
//! A store node deletes the ledgers that `ids` has neither node for. So a writer that dies leaves
//! nothing behind, and one whose session has ended can no longer publish what it wrote.
//!
//! Names that share their first two segments share a hash, and can be listed with one request.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use futures::try_join;
use xxhash_rust::xxh3::xxh3_64;
use zookeeper_client::{
    Acls, Client, CreateMode, CreateOptions, Error as ZkError, MultiWriteError, MultiWriter, Stat,
};

use super::Listed;
use super::progress::PROGRESS;
use crate::proto::ledger::Ledger;
use crate::zookeeper::{
    AVAILABLE, INSTANCE, PERSISTENT, applied, boot_path, if_exists, read_children, read_data,
};
use crate::{Bookie, Error, LedgerId, Version, ZooKeeper};

const IDS: &str = "/ids";
const NAMES: &str = "/names";
const CROWDED: &str = "/crowded";
pub const ID_BUCKETS: u64 = 256;
/// With 400,000 names, a listing of one prefix returns about a hundred.
const NAME_BUCKETS: u64 = 4096;
const LOST_SUFFIX: &str = "%lost";
const EPHEMERAL: CreateOptions<'static> = CreateMode::Ephemeral.with_acls(Acls::anyone_all());
/// How many nodes one request reads or deletes, so that it holds up no other for long.
const NODES_PER_REQUEST: usize = 64;
/// With 400,000 ledgers, this many buckets are 600 kB.
const ID_BUCKETS_PER_REQUEST: usize = 16;

/// What is wrong with a named ledger.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Marks {
    /// No copy can be had. It is not deleted, since a disk that has one may yet come back.
    pub is_lost: bool,
    /// Its copies are in fewer racks than they could be.
    pub is_crowded: bool,
}

/// What a name means.
#[derive(Clone, Copy)]
struct Binding {
    id: LedgerId,
    marks: Marks,
    version: i32,
}

impl ZooKeeper {
    /// Keeps bookies from collecting the entries of `id`, for as long as this session lasts.
    pub(super) async fn reserve(&self, id: LedgerId) -> Result<(), Error> {
        self.repeat(|zk| async move {
            match zk.create(&reservation_path(id), &[], &EPHEMERAL).await {
                // Ids are random, so that was an earlier attempt.
                Ok(_) | Err(ZkError::NodeExists) => Ok(()),
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// Gives up the reservation of `id`, unless it has been published.
    pub(super) async fn release(&self, id: LedgerId) -> Result<(), Error> {
        let path = &reservation_path(id);
        self.repeat(|zk| async move { if_exists(zk.delete(path, None).await).map(drop) }).await
    }

    /// Makes the label of the reserved ledger `id` mean it, deletes the ledger that the name meant
    /// before, and reserves `next`, which saves the next write a transaction.
    ///
    /// Returns `false` if the reservation has lapsed, or one of `members` has restarted or is no
    /// longer registered. A ledger thus starts out with no copy in doubt, and repair has to look
    /// for those only when a bookie changes.
    pub(super) async fn publish(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        members: &[&Bookie],
        marks: Marks,
        next: LedgerId,
    ) -> Result<bool, Error> {
        let (name, metadata) = (ledger.label().unwrap_or_default(), &ledger.encode());
        self.repeat(|zk| async move {
            // Nearly every name is new, so it is looked up only after a failure.
            let mut before = None;
            loop {
                let mut multi = zk.new_multi_writer();
                for member in members {
                    multi.add_check_version(&boot_path(&member.address), member.boot.0)?;
                    multi.add_check_version(&format!("{AVAILABLE}/{}", member.address), -1)?;
                }
                multi.add_delete(&reservation_path(id), None)?;
                multi.add_create(&reservation_path(next), &[], &EPHEMERAL)?;
                let conditions = 2 * members.len() + 2;
                if let Some(before) = before {
                    unbind(&mut multi, name, before)?;
                }
                multi.add_create(&ledger_path(id), metadata, &PERSISTENT)?;
                multi.add_create(&name_path(name), &encode(id, marks), &PERSISTENT)?;
                change_marks(&mut multi, name, id, Marks::default(), marks)?;
                let outcome = multi.commit().await;
                let is_refused = matches!(
                    outcome,
                    Err(MultiWriteError::OperationFailed { index, .. }) if index < conditions
                );
                if applied(outcome)? {
                    return Ok(true);
                }
                before = binding(&zk, name).await?;
                // An earlier attempt may have been applied, and its answer lost.
                let is_published = before.is_some_and(|before| before.id == id);
                if is_published || is_refused {
                    return Ok(is_published);
                }
            }
        })
        .await
    }

    /// The ledger that `name` means, and its metadata.
    pub(super) async fn resolve(&self, name: &str) -> Result<Option<(LedgerId, Bytes)>, Error> {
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

    pub(super) async fn delete_names(&self, names: &[String]) -> Result<(), Error> {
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

    /// Replaces a ledger's metadata and its marks together. Returns `false` if the metadata is no
    /// longer at `version`, or if `checked`, whose copy it vouches for, has restarted.
    pub(super) async fn update(
        &self,
        id: LedgerId,
        (before, version): &(Ledger, Version),
        after: &Ledger,
        checked: Option<&Bookie>,
        marks: Marks,
    ) -> Result<bool, Error> {
        let name = before.label().unwrap_or_default();
        self.repeat(|zk| async move {
            let found = binding(&zk, name).await?.filter(|found| found.id == id);
            let Some(found) = found else { return Ok(false) };
            if before == after && found.marks == marks {
                return Ok(true);
            }
            let mut multi = zk.new_multi_writer();
            if let Some(bookie) = checked {
                multi.add_check_version(&boot_path(&bookie.address), bookie.boot.0)?;
            }
            multi.add_set_data(&ledger_path(id), &after.encode(), Some(version.0))?;
            multi.add_set_data(&name_path(name), &encode(id, marks), Some(found.version))?;
            change_marks(&mut multi, name, id, found.marks, marks)?;
            applied(multi.commit().await)
        })
        .await
    }

    pub(super) async fn crowded(&self) -> Result<Vec<LedgerId>, Error> {
        let nodes = self.repeat(|zk| async move { if_exists(zk.list_children(CROWDED).await) });
        Ok(nodes.await?.iter().flatten().filter_map(|node| parse_id(node)).collect())
    }

    /// How many named ledgers have their copies in fewer racks than they could.
    pub async fn crowded_count(&self) -> Result<u32, Error> {
        self.repeat(|zk| async move {
            let ((), stat) = try_join!(zk.sync(IDS), zk.check_stat(CROWDED))?;
            Ok(stat.map_or(0, |stat| stat.num_children.unsigned_abs()))
        })
        .await
    }

    /// Those of `on_disk`, which a bookie of `cluster` had files of before this call, that nobody
    /// will ever want.
    ///
    /// An id is listed before its first entry is sent, and is never listed again once it is not.
    pub async fn garbage(
        &self,
        cluster: &str,
        on_disk: &[LedgerId],
    ) -> Result<Vec<LedgerId>, Error> {
        let buckets = BTreeSet::from_iter(on_disk.iter().map(|id| id.bits() % ID_BUCKETS));
        let buckets = &Vec::from_iter(buckets.iter().map(|bucket| format!("{IDS}/{bucket}")));
        let garbage = self.repeat(|zk| async move {
            // A write goes through a quorum, so no later read in this session is older than the files.
            zk.set_data(IDS, &[], None).await?;
            if zk.get_data(INSTANCE).await?.0 != cluster.as_bytes() {
                return Ok(None);
            }
            let mut garbage = BTreeSet::from_iter(on_disk.iter().copied());
            for buckets in buckets.chunks(ID_BUCKETS_PER_REQUEST) {
                for nodes in read_children(&zk, buckets).await? {
                    for node in nodes.ok_or(ZkError::NoNode)? {
                        let id = node.strip_prefix(['L', 'W']).and_then(parse_id);
                        id.map(|id| garbage.remove(&id));
                    }
                }
            }
            Ok(Some(Vec::from_iter(garbage)))
        });
        let foreign = || Error::Unavailable("the metadata nodes are another cluster's".into());
        garbage.await?.ok_or_else(foreign)
    }

    pub(super) async fn names(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let buckets: Vec<u64> = match group(prefix) {
            Some(_) => vec![name_bucket(prefix)],
            None => (0..NAME_BUCKETS).collect(),
        };
        let (prefix, mut names) = (escape(prefix), BTreeMap::new());
        for buckets in buckets.chunks(NODES_PER_REQUEST) {
            let listing = self.repeat(|zk| async move {
                let paths = buckets.iter().map(|bucket| format!("{NAMES}/{bucket}"));
                Ok(try_join!(zk.sync(NAMES), read_children(&zk, paths))?.1)
            });
            for nodes in listing.await? {
                let unborn = || Error::Unavailable("no bookie has been started yet".into());
                for node in nodes.ok_or_else(unborn)?.iter().filter(|it| it.starts_with(&prefix)) {
                    let lost = node.strip_suffix(LOST_SUFFIX);
                    *names.entry(unescape(lost.unwrap_or(node))).or_default() |= lost.is_some();
                }
            }
        }
        Ok(names.into_iter().map(|(name, is_lost)| Listed { name, is_lost }).collect())
    }

    /// The ledgers in one of the [`ID_BUCKETS`]. Those with unusable metadata are left out.
    pub(super) async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error> {
        self.repeat(|zk| async move {
            let dir = format!("{IDS}/{bucket}");
            let ((), nodes) = try_join!(zk.sync(IDS), zk.list_children(&dir))?;
            let ids = nodes.iter().filter_map(|node| parse_id(node.strip_prefix('L')?));
            let (ids, mut ledgers) = (Vec::from_iter(ids), Vec::new());
            for ids in ids.chunks(NODES_PER_REQUEST) {
                let nodes = read_data(&zk, ids.iter().map(|&id| ledger_path(id))).await?;
                let decode = |(&id, node): (_, Option<(Vec<u8>, _)>)| {
                    Some((id, Ledger::decode(&node?.0).ok()?))
                };
                ledgers.extend(ids.iter().zip(nodes).filter_map(decode));
            }
            Ok(ledgers)
        })
        .await
    }
}

/// The nodes that exist from the start and for good, parents first.
pub fn directories() -> impl Iterator<Item = String> {
    let ids = (0..ID_BUCKETS).map(|bucket| format!("{IDS}/{bucket}"));
    let names = (0..NAME_BUCKETS).map(|bucket| format!("{NAMES}/{bucket}"));
    [IDS, NAMES, CROWDED, PROGRESS].map(String::from).into_iter().chain(ids).chain(names)
}

pub fn ledger_path(id: LedgerId) -> String {
    format!("{IDS}/{}/L{id}", id.bits() % ID_BUCKETS)
}

fn reservation_path(id: LedgerId) -> String {
    format!("{IDS}/{}/W{id}", id.bits() % ID_BUCKETS)
}

fn name_path(name: &str) -> String {
    format!("{NAMES}/{}/{}", name_bucket(name), escape(name))
}

fn parse_id(text: &str) -> Option<LedgerId> {
    text.parse().ok().map(LedgerId::new)
}

fn name_bucket(name: &str) -> u64 {
    xxh3_64(group(name).unwrap_or(name).as_bytes()) % NAME_BUCKETS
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

fn encode(id: LedgerId, Marks { is_lost, is_crowded }: Marks) -> Vec<u8> {
    [&id.bits().to_be_bytes()[..], &[u8::from(is_lost) | u8::from(is_crowded) << 1]].concat()
}

fn decode(name: &str, (data, stat): (Vec<u8>, Stat)) -> Result<Binding, ZkError> {
    let mut data = &data[..];
    let (Ok(id), Ok(marks)) = (data.try_get_u64(), data.try_get_u8()) else {
        return Err(ZkError::UnexpectedError(format!("the node of `{name}` is damaged")));
    };
    let marks = Marks { is_lost: marks & 1 != 0, is_crowded: marks & 2 != 0 };
    Ok(Binding { id: LedgerId::new(id), marks, version: stat.version })
}

async fn binding(zk: &Client, name: &str) -> Result<Option<Binding>, ZkError> {
    if_exists(zk.get_data(&name_path(name)).await)?.map(|node| decode(name, node)).transpose()
}

/// Deleting the ledger also makes the transaction fail if the name has been given to another.
fn unbind(multi: &mut MultiWriter<'_>, name: &str, binding: Binding) -> Result<(), ZkError> {
    multi.add_delete(&ledger_path(binding.id), None)?;
    multi.add_delete(&name_path(name), Some(binding.version))?;
    change_marks(multi, name, binding.id, binding.marks, Marks::default())
}

/// Creates and deletes the nodes that mirror the marks.
fn change_marks(
    multi: &mut MultiWriter<'_>,
    name: &str,
    id: LedgerId,
    before: Marks,
    after: Marks,
) -> Result<(), ZkError> {
    for (path, change) in [
        (name_path(name) + LOST_SUFFIX, (before.is_lost, after.is_lost)),
        (format!("{CROWDED}/{id}"), (before.is_crowded, after.is_crowded)),
    ] {
        match change {
            (false, true) => multi.add_create(&path, &[], &PERSISTENT)?,
            (true, false) => multi.add_delete(&path, None)?,
            _ => {}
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
