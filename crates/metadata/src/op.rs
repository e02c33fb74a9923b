//! What a commit is made of, and the rules that every backend holds it to.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;

/// The most that the [`Op::size`]s of one commit may add up to. ZooKeeper drops the connection of
/// a client whose request reaches a mebibyte.
pub const MAX_COMMIT_BYTES: usize = 960_000;

const MAX_KEY_BYTES: usize = 200;

/// Names one write of one key. A key that is deleted and written again gets versions that it did
/// not have before. Versions have no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u64);

impl Version {
    /// The version that no key ever has.
    pub const NONE: Self = Self(0);
    /// What to expect of a key that was last written by [`Op::PutGuarded`]. It says only that the key exists.
    pub const GUARDED: Self = Self(u64::MAX);
}

/// A value, and the version to expect when replacing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned {
    /// What was written.
    pub value: Bytes,
    /// Which write it was.
    pub version: Version,
}

/// The state that a key must be in for a commit to be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// The key does not exist.
    Absent,
    /// The key exists at this version.
    Version(Version),
}

impl From<Option<Version>> for Expect {
    fn from(version: Option<Version>) -> Self {
        version.map_or(Self::Absent, Self::Version)
    }
}

/// One step of a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields say it all")]
pub enum Op {
    /// Changes nothing, but makes the commit depend on `key`.
    Check { key: String, expect: Expect },
    /// Creates or replaces `key`.
    Put { key: String, value: Bytes, expect: Expect },
    /// The same, for a key that is only ever written in one commit with another, whose version guards both.
    /// It has no version of its own from then on, and takes about half of the memory on ZooKeeper.
    PutGuarded { key: String, value: Bytes, expect: Expect },
    /// Removes `key`.
    Delete { key: String, expect: Expect },
}

impl Op {
    /// The key that this touches.
    pub fn key(&self) -> &str {
        let (Self::Check { key, .. }
        | Self::Put { key, .. }
        | Self::PutGuarded { key, .. }
        | Self::Delete { key, .. }) = self;
        key
    }

    /// The state that the key must be in.
    pub fn expect(&self) -> Expect {
        let (Self::Check { expect, .. }
        | Self::Put { expect, .. }
        | Self::PutGuarded { expect, .. }
        | Self::Delete { expect, .. }) = self;
        *expect
    }

    /// How much of [`MAX_COMMIT_BYTES`] this uses: the most that any backend sends for it.
    pub fn size(&self) -> usize {
        const VERSION_BYTES: usize = 48;
        match self {
            Self::Put { key, value, .. } => Self::guarded_size(key, value.len()) + VERSION_BYTES,
            Self::PutGuarded { key, value, .. } => Self::guarded_size(key, value.len()),
            Self::Check { key, .. } | Self::Delete { key, .. } => Self::guarded_size(key, 0),
        }
    }

    /// The size of an [`Op::PutGuarded`], or with no bytes that of an [`Op::Delete`].
    pub fn guarded_size(key: &str, value_bytes: usize) -> usize {
        const FRAMING_BYTES: usize = 100;
        FRAMING_BYTES + 2 * key.len() + value_bytes
    }
}

pub(crate) fn validate_key(key: &str) -> Result<(), Error> {
    let is_segment = |segment: &str| {
        !segment.is_empty()
            && !segment.starts_with('.')
            && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    if key.len() <= MAX_KEY_BYTES && key.split('/').all(is_segment) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{key:?} is not a key; use up to {MAX_KEY_BYTES} letters, digits, `-`, `_`, `.` and `/`"
    )))
}

pub(crate) fn validate_commit(ops: &[Op]) -> Result<(), Error> {
    let mut keys = BTreeSet::new();
    for op in ops {
        validate_key(op.key())?;
        if !keys.insert(op.key()) {
            return Err(Error::Invalid(format!("`{}` appears twice in one commit", op.key())));
        }
    }
    let size: usize = ops.iter().map(Op::size).sum();
    if size > MAX_COMMIT_BYTES {
        return Err(Error::Invalid(format!(
            "a commit of {size} bytes is over the limit of {MAX_COMMIT_BYTES}; split it"
        )));
    }
    Ok(())
}
