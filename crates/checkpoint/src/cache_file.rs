//! One file of a [`Cache`](crate::Cache).
//!
//! ```text
//! ┌─────────────────────────┬───────────────────────────────────────────┐
//! │ the object's ciphertext │ its xxh3, seeded with the key's (u64, LE) │
//! └─────────────────────────┴───────────────────────────────────────────┘
//! ```
//!
//! Driftwood 0.3.0 wrote the object itself in place of its ciphertext. The signed label at the end of
//! every ciphertext tells the two apart. Anybody can make such a file. So one that holds a program's state counts
//! only under a name that 0.3.0 could have given it, and only once it is known to be the last copy.

use std::io::{self, Write};

use bytes::Buf;
use driftwood_encryption::{self as encryption, Keys, Place, TRAILER_BYTES};
use driftwood_image::{Corrupt, Encrypted, Source};
use driftwood_protocol::audit::Subject;
use driftwood_protocol::{KeyId, Layer};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::Ciphertext;

pub(crate) const CHECKSUM_BYTES: usize = 8;
const READ_BYTES: usize = 1 << 20;

/// The size of an object whose file is sure to fit in so many bytes.
pub(crate) fn room_within(bytes: u64) -> u64 {
    let most = usize::try_from(bytes).unwrap_or(usize::MAX).min(usize::MAX / 2);
    bytes.saturating_sub((encryption::ciphertext_bytes(most) - most + CHECKSUM_BYTES) as u64)
}

pub(crate) fn write(key: &str, object: &Ciphertext, file: &mut dyn Write) -> io::Result<()> {
    let mut checksum = hasher(key);
    for piece in object.pieces(0..object.size()) {
        let piece = piece?;
        checksum.update(&piece);
        file.write_all(&piece)?;
    }
    file.write_all(&checksum.digest().to_le_bytes())
}

/// The object in `file`, and the data key that it is under, if any. An encrypted one is checked as it
/// is read, and a plain one now.
pub(crate) fn open(
    keys: &Keys,
    key: &str,
    file: &Source,
    is_last_copy: bool,
) -> Result<(Source, Option<KeyId>), Corrupt> {
    let bytes = file.size().checked_sub(CHECKSUM_BYTES).ok_or(Corrupt::Checksum)?;
    let (end, stored) =
        (file.read(bytes.saturating_sub(TRAILER_BYTES)..bytes)?, file.clone().truncated(bytes));
    if !keys.is_ciphertext(&end).map_err(unopened)? {
        // Modules and machine code prove themselves.
        let is_state = matches!(Subject::of_key(key), Some(Subject::Program(_)));
        if is_state && !Layer::is_untagged_key(key) {
            return Err(Corrupt::Checksum);
        }
        verify(key, file)?;
        // This is no proof of damage, so the file stays.
        let unproved = Corrupt::Unreadable(io::ErrorKind::PermissionDenied);
        return (!is_state || is_last_copy).then_some((stored, None)).ok_or(unproved);
    }
    let key = keys.for_ranges(Place::Object(key), bytes, &end).map_err(unopened)?;
    let object = Encrypted::new(stored, key.ok_or(Corrupt::Checksum)?);
    Ok((object.into(), Some(keys.key_of(&end).map_err(unopened)?)))
}

/// Reads every byte of `file`, a little at a time. It takes no key.
pub(crate) fn verify(key: &str, file: &Source) -> Result<(), Corrupt> {
    let bytes = file.size().checked_sub(CHECKSUM_BYTES).ok_or(Corrupt::Checksum)?;
    let mut checksum = hasher(key);
    for start in (0..bytes).step_by(READ_BYTES) {
        checksum.update(&file.read(start..bytes.min(start + READ_BYTES))?);
    }
    let expected = file.read(bytes..file.size())?.get_u64_le();
    if checksum.digest() == expected { Ok(()) } else { Err(Corrupt::Checksum) }
}

fn hasher(key: &str) -> Xxh3 {
    Xxh3::with_seed(xxh3_64(key.as_bytes()))
}

fn unopened(why: encryption::Error) -> Corrupt {
    match why {
        encryption::Error::Corrupt => Corrupt::Checksum,
        encryption::Error::Unsupported(format) => format.into(),
        encryption::Error::NoKeys | encryption::Error::KeyNotReceived(_) => {
            Corrupt::Unreadable(io::ErrorKind::PermissionDenied)
        }
    }
}
