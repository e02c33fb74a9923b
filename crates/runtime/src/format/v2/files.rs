//! What the host's state has of `/tmp` and `/workspace`. `host/fs/volume` draws the rest, which is in
//! the program's second memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FileSystem;

#[derive(Serialize, Deserialize)]
pub(crate) struct WritableFiles {
    pub storage: Storage,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Storage {
    Level1(FileSystem),
    Paged(Paged),
    /// From level 3 on: the same, after the record `FileDetails`.
    Detailed(Paged),
}

impl From<FileSystem> for WritableFiles {
    fn from(old: FileSystem) -> Self {
        Self { storage: Storage::Level1(old) }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Paged {
    pub limits: FileLimits,
    pub used: FileLimits,
    pub root: u64,
    pub volume: VolumeHeader,
    pub opens: BTreeMap<u64, u64>,
    pub copies: Vec<(u64, Option<String>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Directory,
    Symlink(String),
    Piece(FilePiece),
    /// From level 3 on.
    DirectoryWithMode(u16),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FilePiece {
    pub version: u64,
    pub size: u64,
    pub mode: u16,
    pub offset: u64,
    pub bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FileLimits {
    pub tmp_bytes: u64,
    pub workspace_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pages {
    pub sums: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VolumeHeader {
    pub pages: Pages,
    pub allocated_blocks: u32,
    pub lowest_free_block: u32,
    pub table: [u32; 18],
    pub issued_nodes: u32,
    pub free_node: u32,
    pub free_entries: [u32; 3],
}
