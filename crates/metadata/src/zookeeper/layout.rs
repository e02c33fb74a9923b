//! Where keys live among znodes.
//!
//! ```text
//! /driftwood
//!   /:programs        a directory, with `:` for `/`; a container, so it goes when it is empty
//!     /17             a key; its data is the generation (4 bytes, big-endian), then the value
//!       /9f03c2a1     the generation again, as a name
//! ```
//!
//! ZooKeeper can compare only a znode's count of writes, which starts again at zero when the znode
//! is deleted and created anew, so a writer that was paused meanwhile would overwrite an unrelated
//! value. Each creation therefore draws a random *generation*. A [`Version`] is the generation and
//! the count, and every conditional write checks both, the generation by requiring its child znode
//! to exist.

use std::num::NonZeroU32;

use bytes::Bytes;
use zookeeper_client::{Acls, CreateMode, Error, MultiWriter, Stat};

use crate::{Expect, Op, Version, Versioned};

pub(super) const ROOT: &str = "/driftwood";

pub(super) fn dir_path(dir: &str) -> String {
    format!("{ROOT}/:{}", dir.replace('/', ":"))
}

/// The directory and the name of `key`.
pub(super) fn split(key: &str) -> (&str, &str) {
    key.rsplit_once('/').unwrap_or(("", key))
}

pub(super) fn key_path(key: &str) -> String {
    let (dir, name) = split(key);
    format!("{}/{name}", dir_path(dir))
}

/// The value in a key's data.
pub(super) fn value(data: &[u8]) -> Option<&[u8]> {
    data.get(4..)
}

pub(super) fn decode(data: Vec<u8>, stat: &Stat) -> Result<Versioned, Error> {
    let Some(generation) = data.first_chunk().copied().map(u32::from_be_bytes) else {
        return Err(Error::UnexpectedError(format!("a znode under {ROOT} is not Driftwood's")));
    };
    Ok(Versioned { value: Bytes::from(data).slice(4..), version: pack(generation, stat.version) })
}

fn pack(generation: u32, count: i32) -> Version {
    Version(u64::from(generation) << 32 | u64::from(count.cast_unsigned()))
}

#[expect(clippy::cast_possible_truncation, reason = "takes the two halves")]
fn unpack(version: Version) -> (u32, i32) {
    ((version.0 >> 32) as u32, (version.0 as u32).cast_signed())
}

/// Adds `op` to `multi`, and returns the version to answer with if that succeeds.
///
/// Every op becomes exactly two steps. Only when it expects an absent key can the first fail
/// with `NoNode` for want of a directory.
pub(super) fn add(multi: &mut MultiWriter<'_>, op: &Op) -> Result<Version, Error> {
    let path = key_path(op.key());
    let generation_path = |generation: u32| format!("{path}/{generation:08x}");
    let data = |generation: u32, value: &[u8]| [&generation.to_be_bytes(), value].concat();
    let persistent = CreateMode::Persistent.with_acls(Acls::anyone_all());
    let existing = match op.expect() {
        Expect::Absent => None,
        Expect::Version(version) => Some(unpack(version)),
    };
    match (op, existing) {
        (Op::Put { value, .. }, None) => {
            let generation = rand::random::<NonZeroU32>().get();
            multi.add_create(&path, &data(generation, value), &persistent)?;
            multi.add_create(&generation_path(generation), &[], &persistent)?;
            return Ok(pack(generation, 0));
        }
        (Op::Put { value, .. }, Some((generation, count))) => {
            multi.add_check_version(&generation_path(generation), 0)?;
            multi.add_set_data(&path, &data(generation, value), Some(count))?;
            return Ok(pack(generation, count.wrapping_add(1)));
        }
        // ZooKeeper has no test for absence but to create.
        (Op::Check { .. } | Op::Delete { .. }, None) => {
            multi.add_create(&path, &[], &persistent)?;
            multi.add_delete(&path, None)?;
        }
        (Op::Check { .. }, Some((generation, count))) => {
            multi.add_check_version(&generation_path(generation), 0)?;
            multi.add_check_version(&path, count)?;
        }
        (Op::Delete { .. }, Some((generation, count))) => {
            multi.add_delete(&generation_path(generation), None)?;
            multi.add_delete(&path, Some(count))?;
        }
    }
    Ok(Version::NONE)
}

/// The op that a step of the multi came from.
pub(super) fn op_of_step(ops: &[Op], step: usize) -> Option<&Op> {
    ops.get(step / 2)
}
