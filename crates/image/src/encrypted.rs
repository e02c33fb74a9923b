//! A layer that is kept as ciphertext, of which each read decrypts only what it needs.
//!
//! The ciphertext may still be arriving, in a file with holes. A hole does not decrypt, and nor does a
//! wrong or half-written byte. So a reader needs no map of what has come: it asks whenever a read fails.

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::{fmt, io};

use driftwood_encryption::MessageKey;

use crate::{Corrupt, Source};

/// A ciphertext, with the key that opens it and nothing else.
pub struct Encrypted {
    /// Where the ciphertext is.
    pub stored: Source,
    /// A worker may be given it.
    pub key: MessageKey,
    /// How to get what has not arrived.
    pub rest: Rest,
}

/// What a reader does about a range of the plaintext that it cannot decrypt.
pub enum Rest {
    /// All has arrived, so it is damaged.
    None,
    /// The read fails with [`Corrupt::NotYet`], and this brings the range.
    Fetch(Arc<dyn Fetch>),
    /// The read blocks in this, which returns once the range is there.
    Ask(Box<dyn Fn(Range<usize>) -> io::Result<()> + Send + Sync>),
}

/// Brings ranges of a layer from elsewhere.
pub trait Fetch: Send + Sync {
    /// Succeeds once this range of the plaintext is there, and has been found sound.
    fn fetch(
        self: Arc<Self>,
        range: Range<usize>,
    ) -> Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;
}

impl Encrypted {
    /// One whose bytes are all there.
    pub fn new(stored: Source, key: MessageKey) -> Self {
        Self { stored, key, rest: Rest::None }
    }

    /// The same ciphertext, with another way to get the `rest`.
    pub fn with_rest(&self, rest: Rest) -> Source {
        Self { stored: self.stored.clone(), key: MessageKey::import(self.key.export()), rest }
            .into()
    }

    /// How large a buffer it takes to read `range` of the plaintext.
    pub(crate) fn room_for(&self, range: &Range<usize>) -> usize {
        self.key.stored_range(range).len()
    }

    /// Reads `range` into such a buffer, and says where in that it is.
    pub(crate) fn read(&self, range: Range<usize>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        if let Some(found) = self.decrypt(&range, buffer)? {
            return Ok(found);
        }
        let found = match &self.rest {
            Rest::None => None,
            Rest::Fetch(_) => return Err(io::Error::other(Corrupt::NotYet(range))),
            Rest::Ask(ask) => ask(range.clone()).and_then(|()| self.decrypt(&range, buffer))?,
        };
        found.ok_or_else(|| io::Error::other(Corrupt::Checksum))
    }

    fn decrypt(&self, range: &Range<usize>, buffer: &mut [u8]) -> io::Result<Option<Range<usize>>> {
        let address = buffer.as_ptr().addr();
        self.stored.copy_to(self.key.stored_range(range).start, buffer)?;
        let start =
            self.key.open(range.clone(), buffer).ok().map(|it| it.as_ptr().addr() - address);
        Ok(start.map(|start| start..start + range.len()))
    }
}

impl Source {
    /// What brings the rest of it, if it may still be arriving in this process.
    pub fn fetcher(&self) -> Option<&Arc<dyn Fetch>> {
        let Self::Encrypted(encrypted) = self else { return None };
        if let Rest::Fetch(fetcher) = &encrypted.rest { Some(fetcher) } else { None }
    }

    /// Whether a read may have to wait for another machine.
    pub(crate) fn is_remote(&self) -> bool {
        matches!(self, Self::Encrypted(it) if !matches!(it.rest, Rest::None))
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
