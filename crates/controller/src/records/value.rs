//! How a record becomes a value in the metadata store.
//!
//! ```text
//!   v1 {"epoch":3,…}                   the format level that wrote it, a space, and JSON
//!   v1 nonce │ ciphertext │ tag        the same JSON, encrypted
//!   v2 zstd frame                      in place of the JSON in either, for a program's records
//! ```
//!
//! The part up to the space is the same at every level, so any version can tell a value that is too
//! new for it from one that is damaged.

use bytes::Bytes;
use driftwood_protocol::FormatLevel;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::compression::{compress, compress_list, decompress};
use crate::Vault;

pub fn encode(record: &impl Serialize) -> Bytes {
    with_level(&to_json(record))
}

pub fn encrypt(record: &impl Serialize, vault: &Vault, nonce: [u8; 12]) -> Bytes {
    with_level(&vault.encrypt(nonce, to_json(record).into()))
}

pub fn encode_compactly(record: &impl Serialize) -> Bytes {
    with_level(&compress(&to_json(record)))
}

/// The compact value of a JSON object that has as many of the first `members` between its `ends` as fit into `room`
/// bytes, and how many those are.
pub(super) fn encode_object(
    ends: [&[u8]; 2],
    members: impl Iterator<Item = Vec<u8>>,
    room: usize,
) -> (Bytes, usize) {
    let (body, count) = compress_list(ends, members, room.saturating_sub(with_level(&[]).len()));
    (with_level(&body), count)
}

pub fn encrypt_compactly(record: &impl Serialize, vault: &Vault, nonce: [u8; 12]) -> Bytes {
    with_level(&vault.encrypt(nonce, compress(&to_json(record))))
}

/// The same value, as if `level` had written it.
#[cfg(test)]
pub fn at_level(level: FormatLevel, value: Bytes) -> Bytes {
    [format!("v{level} ").as_bytes(), split_level(&value).expect("it is sound").1].concat().into()
}

pub fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, String> {
    from_json(split_level(value)?.1)
}

pub fn decrypt<T: DeserializeOwned>(value: &[u8], vault: &Vault) -> Result<T, String> {
    from_json(&vault.decrypt(split_level(value)?.1).ok_or(
        "it is encrypted with a key that this controller lacks\n\
         help: give every controller the same --secrets-key-file, and while that is being \
         replaced, the one before as --old-secrets-key-file",
    )?)
}

/// The level that wrote `value`, if this build reads it, and the rest of the value.
pub fn split_level(value: &[u8]) -> Result<(FormatLevel, &[u8]), String> {
    let parse = || {
        let value = value.strip_prefix(b"v")?;
        let space = value.iter().position(|&byte| byte == b' ')?;
        let level = str::from_utf8(&value[..space]).ok()?.parse().ok()?;
        Some((FormatLevel(level), &value[space + 1..]))
    };
    let (level, rest) = parse().ok_or(
        "it is in an unknown format\n\
         help: go on with the version that wrote it, or start a new cluster on empty stores",
    )?;
    Ok((level.check().map_err(|mismatch| mismatch.to_string())?, rest))
}

pub fn to_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it is plain data").into()
}

fn with_level(body: &[u8]) -> Bytes {
    [format!("v{} ", FormatLevel::CURRENT).as_bytes(), body].concat().into()
}

fn from_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(&decompress(body)?).map_err(|error| error.to_string())
}
