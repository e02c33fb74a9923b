//! The host's state, apart from its network.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{EgressRule, Net, Serials};

#[derive(Serialize, Deserialize)]
pub(crate) struct Host {
    pub clock: Clock,
    pub entropy: Entropy,
    pub console: Console,
    pub fs: FileSystem,
    pub net: Net,
    pub grants: Grants,
    pub wait: Wait,
    pub memory_limit: MemoryLimit,
    pub exit_code: Option<i32>,
    pub digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Grants {
    pub rules: Vec<EgressRule>,
    pub hosts: Vec<String>,
    pub looked_up: Vec<String>,
    pub forgotten: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Predecessor {
    pub serials: BTreeMap<u64, Serials>,
    pub console_start: u64,
    pub console: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Clock {
    pub now: u64,
    pub wall_offset_ns: u64,
    pub uptime_offset_ns: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entropy {
    pub seed: [u8; 32],
    pub draws: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Console {
    pub ring: Bytes,
    pub ring_start: u64,
    pub stdin: Bytes,
    pub stdin_open: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Wait {
    pub since: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MemoryLimit {
    pub bytes: u64,
    pub in_force_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FileSystem {
    pub tmp: BTreeMap<u64, Node>,
    pub next_inode: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Node {
    pub content: Content,
    pub links: u64,
    pub opens: u64,
    pub accessed: u64,
    pub modified: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Content {
    File(Bytes),
    Directory(Directory),
    Symlink(String),
    Null,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Directory {
    pub parent: u64,
    pub entries: BTreeMap<String, Entry>,
    pub last_serial: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    pub inode: u64,
    pub serial: u64,
}

/// A module's read-only files, by path.
pub(crate) type Files = BTreeMap<String, Bytes>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Error {
    WouldBlock,
    Invalid,
    TooManyOpen,
    NotGranted,
    Refused,
    Reset,
    BrokenPipe,
    NotFound,
    Exists,
    NotDirectory,
    IsDirectory,
    NotEmpty,
    NameTooLong,
    Loop,
    ReadOnly,
    NoSpace,
    Forbidden,
}
