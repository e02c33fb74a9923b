//! The version that stored bytes carry, and a wrapper for those with no checksum of their own.
//!
//! ```text
//! ┌─────────┬──────┬──────────────────────────┐
//! │ version │ body │ CRC-32 of both           │
//! │ u8      │      │ u32, little-endian       │
//! └─────────┴──────┴──────────────────────────┘
//! ```
//!
//! This layout is the same at every level, so that any build can verify bytes that it cannot read.
//! The checksum is looked at first: a version byte that has been damaged must send the reader to
//! another copy, and one that is merely unknown must not.

use crate::{FormatLevel, UnsupportedFormat};

/// The version that stands for level 0, which no release has written.
const VERSION_BEFORE_LEVELS: u8 = 1;
const CHECKSUM_BYTES: usize = 4;

/// Why stored bytes cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They are not what was written. Another copy may be sound.
    #[error("it is damaged or cut short")]
    Damaged,
    /// They are sound, and another version of Driftwood can read them.
    #[error(transparent)]
    Unsupported(#[from] UnsupportedFormat),
}

impl FormatLevel {
    /// The version that bytes written at this level carry.
    pub fn version(self) -> u8 {
        self.0 + VERSION_BEFORE_LEVELS
    }

    /// The level that wrote this version, if this build reads it. Verify the bytes before asking.
    pub fn of_version(version: u8) -> Result<Self, UnsupportedFormat> {
        Self(version.saturating_sub(VERSION_BEFORE_LEVELS)).check()
    }
}

/// Adds the version and the checksum to `body`.
pub fn wrap(level: FormatLevel, body: &[u8]) -> Vec<u8> {
    let version = level.version();
    [&[version], body, &checksum(version, body)].concat()
}

/// Verifies what [`wrap`] made, and returns its level and its body.
pub fn open(bytes: &[u8]) -> Result<(FormatLevel, &[u8]), Unreadable> {
    let [version, rest @ ..] = bytes else { return Err(Unreadable::Damaged) };
    let (body, found) = rest.split_at(rest.len().saturating_sub(CHECKSUM_BYTES));
    if checksum(*version, body) != found {
        return Err(Unreadable::Damaged);
    }
    Ok((FormatLevel::of_version(*version)?, body))
}

fn checksum(version: u8, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&[version]);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refused_level(bytes: &[u8]) -> Option<u8> {
        let Err(Unreadable::Unsupported(format)) = open(bytes) else { return None };
        Some(format.level.0)
    }

    #[test]
    fn the_layout_is_frozen() {
        let stored = b"\x02body\xd3\x70\x0e\x46";
        assert_eq!(wrap(FormatLevel::V1, b"body"), stored);
        assert_eq!(open(stored), Ok((FormatLevel::V1, &b"body"[..])));
    }

    #[test]
    fn newer_and_older_bytes_are_unsupported_and_not_damaged() {
        let next = FormatLevel::CURRENT.0 + 1;
        assert_eq!(refused_level(&wrap(FormatLevel(next), b"body")), Some(next));
        assert_eq!(refused_level(&wrap(FormatLevel(0), b"body")), Some(0));
    }

    #[test]
    fn any_changed_byte_is_damage_even_if_it_is_the_version() {
        let sound = wrap(FormatLevel::CURRENT, b"body");
        for at in 0..sound.len() {
            assert_eq!(open(&sound[..at]), Err(Unreadable::Damaged));
            for mask in 1..=u8::MAX {
                let mut damaged = sound.clone();
                damaged[at] ^= mask;
                assert_eq!(open(&damaged), Err(Unreadable::Damaged), "{mask:#x} at {at}");
            }
        }
    }
}
