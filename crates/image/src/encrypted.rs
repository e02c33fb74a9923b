//! A layer that is kept as ciphertext, of which each read decrypts only what it needs.

use std::ops::Range;
use std::{fmt, io};

use driftwood_encryption::MessageKey;

use crate::Source;

/// A ciphertext, with the key that opens it and nothing else.
pub struct Encrypted {
    /// Where the ciphertext is.
    pub stored: Source,
    /// A worker may be given it.
    pub key: MessageKey,
}

impl Encrypted {
    /// One whose bytes are all there.
    pub fn new(stored: Source, key: MessageKey) -> Self {
        Self { stored, key }
    }

    /// How large a buffer it takes to read `range` of the plaintext.
    pub(crate) fn room_for(&self, range: &Range<usize>) -> usize {
        self.key.stored_range(range).len()
    }

    /// Reads `range` into such a buffer, and says where in that it is.
    pub(crate) fn read(&self, range: Range<usize>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        let address = buffer.as_ptr().addr();
        self.stored.copy_to(self.key.stored_range(&range).start, buffer)?;
        let plaintext = self.key.open(range, buffer).map_err(|_| io::ErrorKind::InvalidData)?;
        let start = plaintext.as_ptr().addr() - address;
        Ok(start..start + plaintext.len())
    }
}

impl From<Encrypted> for Source {
    fn from(encrypted: Encrypted) -> Self {
        Self::Encrypted(encrypted.into())
    }
}

impl fmt::Debug for Encrypted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Encrypted").field(&self.stored).finish()
    }
}
