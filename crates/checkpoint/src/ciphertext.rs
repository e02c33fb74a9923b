//! Between the bytes that a [`Store`](crate::Store)'s callers see and those that its backend does.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_encryption::{
    self as encryption, Encryptor, Keys, Place, WriteKey, ciphertext_bytes,
};
use driftwood_image::{Buffer, Source};
use driftwood_protocol::KeyId;

use crate::Error;
use crate::store::unavailable;

/// Small enough to stay in a core's cache from its encryption to its next use.
const PIECE_BYTES: usize = 256 << 10;

/// An object's ciphertext, which is made as it is read. Its data key is not retired while this exists.
pub struct Ciphertext {
    plaintext: Source,
    encryptor: Encryptor,
    _in_use: Option<Arc<WriteKey>>,
}

impl Ciphertext {
    /// That of `plaintext`, for an object named `key`.
    pub fn new(keys: &Keys, key: &str, plaintext: Source) -> Result<Self, Error> {
        let write_key = keys.for_writing().map_err(|why| error(key, why))?;
        let encryptor = write_key.begin(Place::Object(key), plaintext.size());
        Ok(Self { plaintext, encryptor, _in_use: Some(write_key) })
    }

    /// The same, for a writer that has its own way to keep the data key from being retired.
    pub(crate) fn without_hold(self) -> Self {
        Self { _in_use: None, ..self }
    }

    /// What a stored object that ends in `end` must be, if it holds `plaintext`.
    pub(crate) fn expected(
        keys: &Keys,
        key: &str,
        plaintext: Source,
        end: &[u8],
    ) -> Result<Self, Error> {
        let encryptor =
            keys.for_comparing(Place::Object(key), ciphertext_bytes(plaintext.size()), end);
        Ok(Self { plaintext, encryptor: encryptor.map_err(|why| error(key, why))?, _in_use: None })
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        ciphertext_bytes(self.plaintext.size())
    }

    pub(crate) fn is_in_memory(&self) -> bool {
        self.plaintext.in_memory().is_some()
    }

    /// Part of it. This may block on the disk.
    pub fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        if range.is_empty() || range.end > self.size() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let plaintext = self.plaintext.read(self.encryptor.plaintext_range(&range))?;
        Ok(self.encryptor.encrypt(range, &plaintext).into())
    }

    /// The same, a little at a time.
    pub(crate) fn pieces(&self, range: Range<usize>) -> impl Iterator<Item = io::Result<Bytes>> {
        let end = range.end;
        range.step_by(PIECE_BYTES).map(move |start| self.read(start..end.min(start + PIECE_BYTES)))
    }
}

/// Room for an object, all of which must be overwritten.
pub(crate) fn buffer(key: &str, bytes: usize) -> Result<Buffer, Error> {
    Buffer::for_overwriting(bytes).map_err(|error| unavailable(key, error))
}

pub(crate) async fn decrypt(
    keys: &Keys,
    key: &str,
    mut object: Buffer,
) -> Result<(Bytes, KeyId), Error> {
    let decrypted = keys.decrypt(Place::Object(key), &mut object).await;
    let (bytes, key_id) = decrypted.map_err(|why| error(key, why))?;
    Ok((object.freeze().slice(..bytes), key_id))
}

pub(crate) fn error(key: &str, why: encryption::Error) -> Error {
    match why {
        encryption::Error::Corrupt => Error::Corrupt(key.to_owned()),
        encryption::Error::Unsupported(format) => Error::Unsupported(key.to_owned(), format),
        encryption::Error::NoKeys | encryption::Error::KeyNotReceived(_) => unavailable(key, why),
    }
}
