//! How a layer travels between an executor and a worker: as a file, if it has one.

use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_image::Source;
use driftwood_sandbox::descriptor;
use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum Sent {
    Bytes(Bytes),
    File(#[serde(with = "descriptor")] Arc<File>, usize),
}

pub fn serialize<S: Serializer>(source: &Source, serializer: S) -> Result<S::Ok, S::Error> {
    let sent = match source {
        Source::Memory(bytes) => Sent::Bytes(bytes.clone()),
        Source::Shared { file, .. } | Source::File { file, .. } => {
            Sent::File(file.clone(), source.size())
        }
        Source::Encrypted(_) => return Err(Error::custom("a ciphertext needs its key")),
    };
    sent.serialize(serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Source, D::Error> {
    Ok(match Sent::deserialize(deserializer)? {
        Sent::Bytes(bytes) => Source::Memory(bytes),
        Sent::File(file, bytes) => Source::File { file, bytes },
    })
}

/// For a layer that may be encrypted. Only an executor sends those: it could not seal a worker's.
pub mod with_key {
    use driftwood_encryption::MessageKey;
    use driftwood_image::Encrypted;

    use super::{Deserialize, Deserializer, Serialize, Serializer, Source};

    #[derive(Serialize, Deserialize)]
    struct Keyed(#[serde(with = "super")] Source, Option<([u8; 32], usize)>);

    pub fn serialize<S: Serializer>(source: &Source, serializer: S) -> Result<S::Ok, S::Error> {
        let keyed = match source {
            Source::Encrypted(it) => Keyed(it.stored.clone(), Some(it.key.export())),
            _ => Keyed(source.clone(), None),
        };
        keyed.serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Source, D::Error> {
        Ok(match Keyed::deserialize(deserializer)? {
            Keyed(stored, Some(key)) => Encrypted::new(stored, MessageKey::import(key)).into(),
            Keyed(plain, None) => plain,
        })
    }
}
