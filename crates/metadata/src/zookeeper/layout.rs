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
//! to exist. ZooKeeper takes a count of -1 for "any", so a key is created anew before its count wraps to that.
//!
//! A [guarded](Op::PutGuarded) key needs none of that. Its generation is zero, and it has no child.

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
    let version = if generation == 0 { Version::GUARDED } else { pack(generation, stat.version) };
    Ok(Versioned { value: Bytes::from(data).slice(4..), version })
}

fn pack(generation: u32, count: i32) -> Version {
    Version(u64::from(generation) << 32 | u64::from(count.cast_unsigned()))
}

/// What a key's znodes are expected to be.
#[derive(Clone, Copy)]
enum Existing {
    Guarded,
    Versioned { generation: u32, count: i32 },
}

#[expect(clippy::cast_possible_truncation, reason = "takes the two halves")]
fn unpack(version: Version) -> Existing {
    Existing::Versioned {
        generation: (version.0 >> 32) as u32,
        count: (version.0 as u32).cast_signed(),
    }
}

/// What an op has become.
pub(super) struct Added {
    pub steps: usize,
    /// What to answer with if they succeed.
    pub version: Version,
}

/// Adds `op` to `multi`. Only when it expects an absent key can its first step fail with `NoNode` for
/// want of a directory.
pub(super) fn add(multi: &mut MultiWriter<'_>, op: &Op) -> Result<Added, Error> {
    let path = key_path(op.key());
    let generation_path = |generation: u32| format!("{path}/{generation:08x}");
    let data = |generation: u32, value: &[u8]| [&generation.to_be_bytes(), value].concat();
    let persistent = CreateMode::Persistent.with_acls(Acls::anyone_all());
    let existing = match op.expect() {
        Expect::Absent => None,
        Expect::Version(Version::GUARDED) => Some(Existing::Guarded),
        Expect::Version(version) => Some(unpack(version)),
    };
    let new_generation = || rand::random::<NonZeroU32>().get();
    let (steps, version) = match (op, existing) {
        (
            Op::Put { value, .. },
            None | Some(Existing::Guarded | Existing::Versioned { count: -2 | -1, .. }),
        ) => {
            let deletions = match existing {
                None => 0,
                Some(_) => {
                    add(multi, &Op::Delete { key: op.key().into(), expect: op.expect() })?.steps
                }
            };
            let generation = new_generation();
            multi.add_create(&path, &data(generation, value), &persistent)?;
            multi.add_create(&generation_path(generation), &[], &persistent)?;
            (2 + deletions, pack(generation, 0))
        }
        (Op::Put { value, .. }, Some(Existing::Versioned { generation, count })) => {
            multi.add_check_version(&generation_path(generation), 0)?;
            multi.add_set_data(&path, &data(generation, value), Some(count))?;
            (2, pack(generation, count.wrapping_add(1)))
        }
        (Op::PutGuarded { value, .. }, None) => {
            multi.add_create(&path, &data(0, value), &persistent)?;
            (1, Version::GUARDED)
        }
        (Op::PutGuarded { value, .. }, Some(Existing::Guarded)) => {
            multi.add_set_data(&path, &data(0, value), None)?;
            (1, Version::GUARDED)
        }
        (Op::PutGuarded { value, .. }, Some(Existing::Versioned { generation, count })) => {
            multi.add_delete(&generation_path(generation), None)?;
            multi.add_set_data(&path, &data(0, value), Some(count))?;
            (2, Version::GUARDED)
        }
        // ZooKeeper has no test for absence but to create.
        (Op::Check { .. } | Op::Delete { .. }, None) => {
            multi.add_create(&path, &[], &persistent)?;
            multi.add_delete(&path, None)?;
            (2, Version::NONE)
        }
        (Op::Check { .. }, Some(Existing::Guarded)) => {
            multi.add_check_version(&path, -1)?;
            (1, Version::NONE)
        }
        (Op::Check { .. }, Some(Existing::Versioned { generation, count })) => {
            multi.add_check_version(&generation_path(generation), 0)?;
            multi.add_check_version(&path, count)?;
            (2, Version::NONE)
        }
        (Op::Delete { .. }, Some(Existing::Guarded)) => {
            multi.add_delete(&path, None)?;
            (1, Version::NONE)
        }
        (Op::Delete { .. }, Some(Existing::Versioned { generation, count })) => {
            multi.add_delete(&generation_path(generation), None)?;
            multi.add_delete(&path, Some(count))?;
            (2, Version::NONE)
        }
    };
    Ok(Added { steps, version })
}
