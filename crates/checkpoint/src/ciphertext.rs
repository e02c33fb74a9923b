//! Between the bytes that a [`Store`](crate::Store)'s callers see and those that its backend does.

use bytes::Bytes;
use driftwood_encryption::{self as encryption, Keys, Place, WriteKey, ciphertext_bytes};
use driftwood_image::Buffer;
use driftwood_protocol::KeyId;

use crate::Error;
use crate::store::unavailable;

/// Room for an object, all of which must be overwritten.
pub(crate) fn buffer(key: &str, bytes: usize) -> Result<Buffer, Error> {
    Buffer::for_overwriting(bytes).map_err(|error| unavailable(key, error))
}

/// The caller keeps `contents`, to cache it or to try again, so this has to copy.
pub(crate) async fn encrypt(with: &WriteKey, key: &str, contents: &[u8]) -> Result<Bytes, Error> {
    let mut object = buffer(key, ciphertext_bytes(contents.len()))?;
    with.encrypt(Place::Object(key), contents, &mut object).await;
    Ok(object.freeze())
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
