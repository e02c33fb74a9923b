//! Between the bytes that a [`Store`](crate::Store)'s callers see and those that its backend does.

use bytes::Bytes;
use driftwood_encryption::{self as encryption, Keys, Place, WriteKey, ciphertext_bytes};
use driftwood_protocol::KeyId;
use memmap2::{Advice, MmapMut};

use crate::Error;
use crate::store::unavailable;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Room for an object. Unlike `malloc`, a mapping of its own is sure to go back to the kernel when
/// dropped.
pub(crate) fn buffer(key: &str, bytes: usize) -> Result<MmapMut, Error> {
    let buffer = MmapMut::map_anon(bytes).map_err(|error| unavailable(key, error))?;
    // Faulting in a large one 4 KiB at a time costs more than encrypting it.
    if bytes >= HUGE_PAGE_BYTES {
        _ = buffer.advise(Advice::HugePage);
    }
    Ok(buffer)
}

/// The caller keeps `contents`, to cache it or to try again, so this has to copy.
pub(crate) async fn encrypt(with: &WriteKey, key: &str, contents: &[u8]) -> Result<Bytes, Error> {
    let mut object = buffer(key, ciphertext_bytes(contents.len()))?;
    with.encrypt(Place::Object(key), contents, &mut object).await;
    Ok(Bytes::from_owner(object))
}

pub(crate) async fn decrypt(
    keys: &Keys,
    key: &str,
    mut object: MmapMut,
) -> Result<(Bytes, KeyId), Error> {
    let decrypted = keys.decrypt(Place::Object(key), &mut object).await;
    let (bytes, key_id) = decrypted.map_err(|why| error(key, why))?;
    Ok((Bytes::from_owner(object).slice(..bytes), key_id))
}

pub(crate) fn error(key: &str, why: encryption::Error) -> Error {
    match why {
        encryption::Error::Corrupt => Error::Corrupt(key.to_owned()),
        encryption::Error::Unsupported(format) => Error::Unsupported(key.to_owned(), format),
        encryption::Error::NoKeys | encryption::Error::KeyNotReceived(_) => unavailable(key, why),
    }
}
