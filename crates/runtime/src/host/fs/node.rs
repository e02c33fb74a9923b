//! Files, directories and symbolic links.

use std::collections::BTreeMap;
use std::ops::Deref;

use bytes::{Bytes, BytesMut};

use super::Error;
use crate::format::{Convert, Malformed, convert, stored};

/// Names a node for life, and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Inode(pub u64);

impl Inode {
    pub const ROOT: Self = Self(1);
    pub const TMP: Self = Self(2);
    pub const DEV: Self = Self(3);
    pub const NULL: Self = Self(4);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    File,
    Directory,
    Symlink,
    /// `/dev/null`, the only device.
    Null,
}

impl Kind {
    /// The bits of Linux's `st_mode` that say what a node is.
    pub fn mode_bits(self) -> u16 {
        match self {
            Self::Null => 0o020_000,
            Self::Directory => 0o040_000,
            Self::File => 0o100_000,
            Self::Symlink => 0o120_000,
        }
    }

    /// The permissions that a node is made with.
    pub fn usual_mode(self) -> u16 {
        match self {
            Self::File => 0o644,
            Self::Directory => 0o755,
            Self::Symlink => 0o777,
            Self::Null => 0o666,
        }
    }
}

/// What the guest may learn about a node. Times are wall nanoseconds, and zero in the bundle.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Metadata {
    pub inode: Inode,
    pub kind: Kind,
    /// Its permissions, which forbid nothing.
    pub mode: u16,
    pub links: u64,
    pub size: u64,
    pub accessed: u64,
    pub modified: u64,
    /// When anything about it last changed, and when it was made. Without details, these are the two above.
    pub changed: u64,
    pub born: u64,
    pub owner: Owner,
}

/// Whose a node is. Like permissions, it forbids nothing. Without details, all are root's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Owner {
    pub user: u32,
    pub group: u32,
}

pub(super) struct Node {
    pub content: Content,
    pub links: u64,
    /// Open handles, which keep an unlinked node alive.
    pub opens: u64,
    pub accessed: u64,
    pub modified: u64,
}

pub(super) enum Content {
    File(Contents),
    Directory(Directory),
    Symlink(String),
    Null,
}

pub(super) enum Contents {
    Own(BytesMut),
    /// A part of the module.
    Shared(Bytes),
}

impl Deref for Contents {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Own(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }
}

impl Convert<Bytes> for Contents {
    fn store(&self) -> Bytes {
        Bytes::copy_from_slice(self)
    }

    fn load(stored: Bytes) -> Result<Self, Malformed> {
        Ok(Self::Own(stored.into()))
    }
}

pub(super) struct Directory {
    pub parent: Inode,
    pub entries: BTreeMap<String, Entry>,
    last_serial: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub inode: Inode,
    /// Orders a listing, so that one resumed after a deletion skips nothing.
    pub serial: u64,
}

impl Node {
    pub fn new(content: Content, now: u64) -> Self {
        Self { content, links: 1, opens: 0, accessed: now, modified: now }
    }

    pub fn kind(&self) -> Kind {
        match self.content {
            Content::File(_) => Kind::File,
            Content::Directory(_) => Kind::Directory,
            Content::Symlink(_) => Kind::Symlink,
            Content::Null => Kind::Null,
        }
    }

    pub fn metadata(&self, inode: Inode) -> Metadata {
        let (Self { links, accessed, modified, .. }, kind) = (self, self.kind());
        let (mode, size) = (kind.usual_mode(), self.size() as u64);
        Metadata {
            inode,
            kind,
            mode,
            links: *links,
            size,
            accessed: *accessed,
            modified: *modified,
            changed: *modified,
            born: *accessed,
            owner: Owner::default(),
        }
    }

    pub fn read_at(&self, offset: u64, out: &mut [u8]) -> Result<usize, Error> {
        let bytes = match &self.content {
            Content::File(bytes) => bytes,
            Content::Null => return Ok(0),
            Content::Directory(_) | Content::Symlink(_) => return Err(Error::IsDirectory),
        };
        let rest = usize::try_from(offset).ok().and_then(|at| bytes.get(at..)).unwrap_or_default();
        let count = rest.len().min(out.len());
        out[..count].copy_from_slice(&rest[..count]);
        Ok(count)
    }

    pub fn size(&self) -> usize {
        match &self.content {
            Content::File(bytes) => bytes.len(),
            Content::Directory(_) | Content::Null => 0,
            Content::Symlink(target) => target.len(),
        }
    }
}

impl Content {
    pub fn directory_in(parent: Inode) -> Self {
        // Serials 1 and 2 are `.` and `..`.
        Self::Directory(Directory { parent, entries: BTreeMap::new(), last_serial: 2 })
    }
}

impl Directory {
    pub fn insert(&mut self, name: &str, inode: Inode) {
        self.last_serial += 1;
        self.entries.insert(name.to_owned(), Entry { inode, serial: self.last_serial });
    }
}

convert!(struct Inode(u64));
convert!(struct Node as stored::Node { content, links, opens, accessed, modified });
convert!(enum Content as stored::Content { File(bytes), Directory(directory), Symlink(to), Null });
convert!(struct Directory as stored::Directory { parent, entries, last_serial });
convert!(struct Entry as stored::Entry { inode, serial });
