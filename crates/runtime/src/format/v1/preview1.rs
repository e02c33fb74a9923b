//! A core module's descriptors.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub object: Object,
    pub flags: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Object {
    Stdin,
    Console(Channel),
    Root,
    File(File),
    Listener,
    Socket(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Channel {
    Stdout,
    Stderr,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct File {
    pub inode: u64,
    pub position: u64,
    pub read: bool,
    pub write: bool,
}
