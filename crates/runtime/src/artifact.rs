//! Compiled code as it is stored.
//!
//! ```text
//! ┌────────────────┬──────────┬────────────┬─────────┬─────────────┐
//! │ Wasmtime's ELF │ metadata │ ELF length │ version │ tag         │
//! │                │ postcard │ u64        │ u32     │ HMAC-SHA256 │
//! └────────────────┴──────────┴────────────┴─────────┴─────────────┘
//! ```
//!
//! Driftwood's fields follow the ELF so that Wasmtime can map the file as it is, and share its
//! pages.
//!
//! The ELF runs outside the sandbox, and whoever can write to a store can also compute a checksum.
//! So the tag, over all that precedes it, is made with a key, and is checked before anything is parsed.

use bytes::Bytes;
use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::CodeKey;
use serde::{Deserialize, Serialize};

use crate::{LoadError, module};

/// Part of an engine's fingerprint, so builds that differ in it keep their artifacts apart. Compiled
/// code can be made again, which is why this need not follow the cluster's format level.
pub(crate) const VERSION: u32 = 4;

/// What a program needs of its module besides machine code.
#[derive(Serialize, Deserialize)]
pub(crate) struct ModuleMetadata<'a> {
    pub module: String,
    /// Of all that the machine code depends on, which is the engine and the module without its files.
    pub code_digest: [u8; 32],
    /// The module's own section, unchanged. It says which builds can run the module, and those are
    /// not the same as the builds that can load this code.
    #[serde(borrow, with = "serde_bytes")]
    pub section: Option<&'a [u8]>,
}

pub(crate) fn pack(elf: Vec<u8>, metadata: &ModuleMetadata<'_>, key: &CodeKey) -> Vec<u8> {
    let elf_bytes = elf.len() as u64;
    let mut artifact = postcard::to_extend(metadata, elf).expect("metadata is plain data");
    artifact.extend(elf_bytes.to_le_bytes());
    artifact.extend(VERSION.to_le_bytes());
    artifact.extend(key.tag(&artifact));
    artifact
}

/// Machine code whose tag has been checked.
#[derive(Clone)]
pub struct Artifact {
    bytes: Bytes,
    module: ModuleHash,
}

impl Artifact {
    /// Checks every byte, and that this build can run the module.
    pub(crate) fn verify(bytes: Bytes, key: &CodeKey) -> Result<Self, LoadError> {
        let (_, metadata) = unpack(check_tag(&bytes, key)?)?;
        module::decode_files(metadata.section.map(|it| bytes.slice_ref(it)).as_ref())?;
        let module = ModuleHash(metadata.module);
        Ok(Self { bytes, module })
    }

    /// The module that it was compiled from.
    pub fn module(&self) -> &ModuleHash {
        &self.module
    }

    /// It as it is stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Returns the artifact, if it was signed with `key`.
pub(crate) fn check_tag<'a>(artifact: &'a [u8], key: &CodeKey) -> Result<&'a [u8], LoadError> {
    let (signed, tag) = artifact.split_last_chunk().ok_or_else(damaged)?;
    key.verify(signed, tag).then_some(artifact).ok_or_else(damaged)
}

/// Returns the ELF and the metadata of an artifact that has been verified.
pub(crate) fn unpack(artifact: &[u8]) -> Result<(&[u8], ModuleMetadata<'_>), LoadError> {
    let (rest, _tag) = artifact.split_last_chunk::<{ CodeKey::TAG_BYTES }>().ok_or_else(damaged)?;
    let (rest, version) = rest.split_last_chunk().ok_or_else(damaged)?;
    let version = u32::from_le_bytes(*version);
    if version != VERSION {
        return Err(LoadError::Artifact(format!("it has format version {version}")));
    }
    let (rest, elf_bytes) = rest.split_last_chunk().ok_or_else(damaged)?;
    let elf_bytes = usize::try_from(u64::from_le_bytes(*elf_bytes)).map_err(|_| damaged())?;
    let (elf, metadata) = rest.split_at_checked(elf_bytes).ok_or_else(damaged)?;
    Ok((elf, postcard::from_bytes(metadata).map_err(|_| damaged())?))
}

fn damaged() -> LoadError {
    LoadError::Artifact("it is damaged, forged or signed with another key".into())
}
