//! Names and their ledgers in ZooKeeper.
//!
//! ```text
//!   /named/ids/<id % 256>/W<id>        ephemeral: the ledger is being written
//!                         L<id>        the closed ledger's metadata, labelled with its name
//!         /names/<hash>/<name>         id: u64 │ whether it is lost: u8
//!                       <name>%lost    present while it is lost, so that a listing can tell
//!         /progress/<address>          see `progress.rs`
//! ```
//!
//! A bookie deletes the ledgers that `ids` has neither node for. So a writer that dies leaves
//! nothing behind, and one whose session has ended can no longer publish what it wrote.
//!
//! Names that share their first two segments share a hash, and can be listed with one request.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use futures::try_join;
use xxhash_rust::xxh3::xxh3_64;
use zookeeper_client::{
    Acls, Client, CreateMode, CreateOptions, Error as ZkError, MultiReadResult, MultiWriteError,
    MultiWriter,
};

use super::progress::PROGRESS;
use crate::proto::ledger::Ledger;
use crate::zookeeper::{AVAILABLE, PERSISTENT, applied, boot_path, if_exists};
use crate::{Bookie, Error, LedgerId, ZooKeeper};

const IDS: &str = "/ids";
const NAMES: &str = "/names";
/// `deps/bookie/LedgerCollector.java` has the same number.
pub const ID_BUCKETS: u64 = 256;
/// With 400,000 names, a listing of one prefix returns about a hundred.
const NAME_BUCKETS: u64 = 4096;
const LOST_SUFFIX: &str = "%lost";
const EPHEMERAL: CreateOptions<'static> = CreateMode::Ephemeral.with_acls(Acls::anyone_all());
/// How many nodes one request reads or deletes, so that it holds up no other for long.
const NODES_PER_REQUEST: usize = 64;

/// What a name means.
#[derive(Clone, Copy)]
struct Binding {
    id: LedgerId,
    is_lost: bool,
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

    /// Makes `name` mean the reserved ledger `id`, and deletes the ledger that it meant before.
    ///
    /// Returns `false` if the reservation has lapsed, or one of `members` has restarted or is no
    /// longer registered. A ledger thus starts out with no copy in doubt, and repair has to look
    /// for work only when a bookie changes.
    pub(super) async fn publish(
        &self,
        name: &str,
        id: LedgerId,
        metadata: &[u8],
        members: &[&Bookie],
    ) -> Result<bool, Error> {
        self.repeat(|zk| async move {
            loop {
                let before = binding(&zk, name).await?;
                if before.is_some_and(|before| before.id == id) {
                    return Ok(true);
                }
                let mut multi = zk.new_multi_writer();
                for member in members {
                    multi.add_check_version(&boot_path(&member.address), member.boot.0)?;
                    multi.add_check_version(&format!("{AVAILABLE}/{}", member.address), -1)?;
                }
                multi.add_delete(&reservation_path(id), None)?;
                let conditions = 2 * members.len() + 1;
                if let Some(before) = before {
                    unbind(&mut multi, name, before)?;
                }
                multi.add_create(&ledger_path(id), metadata, &PERSISTENT)?;
                multi.add_create(&name_path(name), &encode(id, false), &PERSISTENT)?;
                match multi.commit().await {
                    Err(MultiWriteError::OperationFailed { index, .. }) if index < conditions => {
                        return Ok(false);
                    }
                    outcome => {
                        if applied(outcome)? {
                            return Ok(true);
                        }
                    }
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
                    let synced = zk.sync(NAMES);
                    let bindings = try_join_all(names.iter().map(|name| binding(&zk, name)));
                    let ((), bindings) = try_join!(synced, bindings)?;
                    let mut multi = zk.new_multi_writer();
                    for (name, found) in names.iter().zip(bindings) {
                        found.map_or(Ok(()), |found| unbind(&mut multi, name, found))?;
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

    /// Hides `name` from listings, or shows it again, provided that it still means `id`.
    ///
    /// The ledger is not deleted, since a disk that has it may yet come back.
    pub(super) async fn set_lost(
        &self,
        name: &str,
        id: LedgerId,
        is_lost: bool,
    ) -> Result<(), Error> {
        self.repeat(|zk| async move {
            let differs = |found: &Binding| found.id == id && found.is_lost != is_lost;
            while let Some(found) = binding(&zk, name).await?.filter(differs) {
                let mut multi = zk.new_multi_writer();
                multi.add_check_version(&ledger_path(id), -1)?;
                multi.add_set_data(&name_path(name), &encode(id, is_lost), Some(found.version))?;
                match is_lost {
                    true => multi.add_create(&lost_path(name), &[], &PERSISTENT)?,
                    false => multi.add_delete(&lost_path(name), None)?,
                }
                applied(multi.commit().await)?;
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn names(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let buckets: Vec<u64> = match group(prefix) {
            Some(_) => vec![name_bucket(prefix)],
            None => (0..NAME_BUCKETS).collect(),
        };
        let (prefix, mut names) = (escape(prefix), Vec::new());
        for buckets in buckets.chunks(NODES_PER_REQUEST) {
            let listing = self.repeat(|zk| async move {
                let mut multi = zk.new_multi_reader();
                for bucket in buckets {
                    multi.add_get_children(&format!("{NAMES}/{bucket}"))?;
                }
                Ok(try_join!(zk.sync(NAMES), multi.commit())?.1)
            });
            for bucket in listing.await? {
                let MultiReadResult::Children { children } = bucket else {
                    return Err(Error::Unavailable("no bookie has been started yet".into()));
                };
                let nodes: BTreeSet<_> =
                    children.into_iter().filter(|node| node.starts_with(&prefix)).collect();
                let is_shown = |node: &&String| {
                    !node.ends_with(LOST_SUFFIX) && !nodes.contains(&format!("{node}{LOST_SUFFIX}"))
                };
                names.extend(nodes.iter().filter(is_shown).map(|node| unescape(node)));
            }
        }
        Ok(names)
    }

    /// The ledgers in one of the [`ID_BUCKETS`]. Those with unusable metadata are left out.
    pub(super) async fn ledgers_in(&self, bucket: u64) -> Result<Vec<(LedgerId, Ledger)>, Error> {
        self.repeat(|zk| async move {
            let dir = format!("{IDS}/{bucket}");
            let ((), nodes) = try_join!(zk.sync(IDS), zk.list_children(&dir))?;
            let id = |node: &String| node.strip_prefix('L')?.parse().ok().map(LedgerId::new);
            let (ids, mut ledgers): (Vec<_>, _) = (nodes.iter().filter_map(id).collect(), vec![]);
            for ids in ids.chunks(NODES_PER_REQUEST) {
                let mut multi = zk.new_multi_reader();
                ids.iter().try_for_each(|&id| multi.add_get_data(&ledger_path(id)))?;
                for (&id, node) in ids.iter().zip(multi.commit().await?) {
                    if let MultiReadResult::Data { data, .. } = node {
                        ledgers.extend(Ledger::decode(&data).ok().map(|ledger| (id, ledger)));
                    }
                }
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
    [IDS, NAMES, PROGRESS].map(String::from).into_iter().chain(ids).chain(names)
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

fn lost_path(name: &str) -> String {
    name_path(name) + LOST_SUFFIX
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

fn encode(id: LedgerId, is_lost: bool) -> Vec<u8> {
    [&id.bits().to_be_bytes()[..], &[u8::from(is_lost)]].concat()
}

async fn binding(zk: &Client, name: &str) -> Result<Option<Binding>, ZkError> {
    let Some((data, stat)) = if_exists(zk.get_data(&name_path(name)).await)? else {
        return Ok(None);
    };
    let mut data = &data[..];
    let (Ok(id), Ok(is_lost)) = (data.try_get_u64(), data.try_get_u8()) else {
        return Err(ZkError::UnexpectedError(format!("the node of `{name}` is damaged")));
    };
    Ok(Some(Binding { id: LedgerId::new(id), is_lost: is_lost != 0, version: stat.version }))
}

/// Deleting the ledger also makes the transaction fail if the name has been given to another.
fn unbind(multi: &mut MultiWriter<'_>, name: &str, binding: Binding) -> Result<(), ZkError> {
    multi.add_delete(&ledger_path(binding.id), None)?;
    multi.add_delete(&name_path(name), Some(binding.version))?;
    if binding.is_lost { multi.add_delete(&lost_path(name), None) } else { Ok(()) }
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
