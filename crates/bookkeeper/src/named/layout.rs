//! Where names and their ledgers are in ZooKeeper.
//!
//! ```text
//!   /named/ids/<n % 256>/W<n>          ephemeral: a ledger is being written, and n is its id >> 16
//!             <id % 256>/L<id>         a loose ledger's metadata, labelled with its name
//!         /names/<hash>/<name>         a loose ledger's id: u64 │ mark: u8, which is 0, 1 (lost), 2 (crowded) or 4 (damaged)
//!                       <name>%lost    present while any ledger is lost, so that a listing can tell
//!         /packs/<n % 256>/<n>         the other ledgers, whose ids and names' hashes end in n: see `pack.rs`
//!         /tombstones/<id>             the ledger was deleted, or its writer gave up
//!         /lost/<id>                   its name; present while it has that mark, so that it can be found
//!         /crowded/<id>, /damaged/<id> the same
//!         /losses/N<serial>            see `losses.rs`
//!         /progress/<address>          see `progress.rs`
//! ```
//!
//! A writer whose session has ended can no longer publish what it wrote, so an id that is neither reserved
//! nor published is never wanted again. `garbage.rs` says when a store node believes that.
//!
//! Names that share their first two segments share a hash, and can be listed with one request.
//!
//! A name is *loose* if its bucket had few others when it was made, as all are that level 4 and those before stored.
//! The rest are *packed*. So the znodes have a bound, and a small store rewrites nothing. A name keeps its
//! form until it is deleted, and no reader can miss one between the two.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;
use zookeeper_client::{Error as ZkError, MultiWriter};

use super::index::Mark;
use super::losses::LOSSES;
use super::progress::PROGRESS;
use crate::LedgerId;
use crate::zookeeper::PERSISTENT;

pub const IDS: &str = "/ids";
pub const NAMES: &str = "/names";
pub const PACKS: &str = "/packs";
pub const TOMBSTONES: &str = "/tombstones";
pub const ID_BUCKETS: u64 = 256;
const NAME_BUCKETS: u64 = 4096;
/// More than a large fleet has programs, so that few share one.
pub const PACK_COUNT: u64 = 1 << 16;
pub const LOOSE_NAMES_PER_BUCKET: i32 = 32;
pub const LOST_SUFFIX: &str = "%lost";

/// The nodes that exist from the start and for good, parents first.
pub fn directories() -> impl Iterator<Item = String> {
    let ids = (0..ID_BUCKETS).map(|bucket| format!("{IDS}/{bucket}"));
    let names = (0..NAME_BUCKETS).map(|bucket| format!("{NAMES}/{bucket}"));
    let top = [IDS, NAMES, LOSSES, PROGRESS].into_iter().chain(Mark::ALL.map(Mark::directory));
    top.map(String::from).chain(ids).chain(names).chain(directories_of_level_5())
}

/// Those of them that a store of an earlier level lacks.
pub fn directories_of_level_5() -> impl Iterator<Item = String> {
    let packs = (0..ID_BUCKETS).map(|bucket| format!("{PACKS}/{bucket}"));
    [TOMBSTONES, PACKS].map(String::from).into_iter().chain(packs)
}

/// The id that a ledger called `name` gets by the reservation of `reserved`. It leads to the name's pack.
pub fn id_for(name: &str, reserved: LedgerId) -> LedgerId {
    LedgerId::new(reservation_of(reserved) * PACK_COUNT + pack_of_name(name))
}

/// Ids are reserved before their names are known, so a reservation is for one id of each pack.
pub fn reservation_of(id: LedgerId) -> u64 {
    id.bits() / PACK_COUNT
}

pub fn pack_of_id(id: LedgerId) -> u64 {
    id.bits() % PACK_COUNT
}

pub fn pack_of_name(name: &str) -> u64 {
    xxh3_64(group(name).unwrap_or(name).as_bytes()) % PACK_COUNT
}

pub fn pack_path(number: u64) -> String {
    format!("{PACKS}/{}/{number}", number % ID_BUCKETS)
}

pub fn ledger_path(id: LedgerId) -> String {
    format!("{IDS}/{}/L{id}", id.bits() % ID_BUCKETS)
}

pub fn tombstone_path(id: LedgerId) -> String {
    format!("{TOMBSTONES}/{id}")
}

pub fn reservation_path(id: LedgerId) -> String {
    let reservation = reservation_of(id);
    format!("{IDS}/{}/W{reservation}", reservation % ID_BUCKETS)
}

pub fn name_path(name: &str) -> String {
    format!("{}/{}", bucket_path(name), escape(name))
}

pub fn bucket_path(name: &str) -> String {
    format!("{NAMES}/{}", name_bucket(name))
}

pub fn parse_id(text: &str) -> Option<LedgerId> {
    text.parse().ok().map(LedgerId::new)
}

fn name_bucket(name: &str) -> u64 {
    pack_of_name(name) % NAME_BUCKETS
}

/// Those that may have a name which starts with `prefix`.
pub fn buckets_of(prefix: &str) -> RangeInclusive<u64> {
    match group(prefix) {
        Some(_) => name_bucket(prefix)..=name_bucket(prefix),
        None => 0..=NAME_BUCKETS - 1,
    }
}

/// What comes before the second slash.
pub fn group(name: &str) -> Option<&str> {
    name.match_indices('/').nth(1).map(|(end, _)| &name[..end])
}

pub fn escape(name: &str) -> String {
    name.replace('%', "%25").replace('/', "%2F")
}

pub fn unescape(node: &str) -> String {
    node.replace("%2F", "/").replace("%25", "%")
}

/// ZooKeeper has no test for absence but to create.
pub fn require_absent(multi: &mut MultiWriter<'_>, path: &str) -> Result<(), ZkError> {
    multi.add_create(path, &[], &PERSISTENT)?;
    multi.add_delete(path, None)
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
