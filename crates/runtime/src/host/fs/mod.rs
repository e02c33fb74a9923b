//! The guest's files: a read-only bundle at `/`, and a small `/tmp` that lives in host state.
//!
//! No host file is behind any of it, so paths need no confinement: `..` stops at the root.

mod bundle;
mod inheritance;
mod node;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use self::bundle::Bundle;
pub use self::bundle::Files;
use self::node::{Content, Directory, Node};
pub(crate) use self::node::{Inode, Kind, Metadata};
pub(crate) use self::tree::Open;
use super::Error;
use crate::format::{Malformed, convert, require, stored};

/// Every checkpoint carries all of `/tmp`.
const TMP_BYTES: usize = 32 << 20;

/// The quota charged for each directory entry, which bounds the number of empty files and links.
const ENTRY_BYTES: usize = 1024;

pub(crate) struct FileSystem {
    bundle: Arc<Bundle>,
    /// A node can be changed if and only if it is here.
    tmp: BTreeMap<Inode, Node>,
    next_inode: Inode,
    used_bytes: usize,
    /// The start of an [import](Self::import). No checkpoint is taken before that is whole.
    arriving: Vec<u8>,
}

/// One line of a directory's listing.
pub(crate) struct Listed<'a> {
    /// Resumes the listing after this line.
    pub cookie: u64,
    pub name: &'a str,
    pub inode: Inode,
    pub kind: Kind,
}

impl FileSystem {
    pub fn new(bundle: Arc<Bundle>) -> Self {
        let tmp = [(Inode::TMP, Node::new(Content::directory_in(Inode::ROOT), 0))].into();
        Self { next_inode: bundle.next_inode(), bundle, tmp, used_bytes: 0, arriving: Vec::new() }
    }

    /// Supplies what a checkpoint leaves out.
    pub fn mount(&mut self, bundle: Arc<Bundle>) {
        self.bundle = bundle;
    }

    pub fn metadata(&self, inode: Inode) -> Result<Metadata, Error> {
        let node = self.node(inode)?;
        let Node { links, accessed, modified, .. } = *node;
        Ok(Metadata {
            inode,
            kind: node.kind(),
            links,
            size: node.size() as u64,
            accessed,
            modified,
        })
    }

    pub fn read_at(&self, inode: Inode, offset: u64, out: &mut [u8]) -> Result<usize, Error> {
        let bytes = match &self.node(inode)?.content {
            Content::File(bytes) => bytes,
            Content::Null => return Ok(0),
            Content::Directory(_) | Content::Symlink(_) => return Err(Error::IsDirectory),
        };
        let rest = usize::try_from(offset).ok().and_then(|at| bytes.get(at..)).unwrap_or_default();
        let count = rest.len().min(out.len());
        out[..count].copy_from_slice(&rest[..count]);
        Ok(count)
    }

    pub fn write_at(
        &mut self,
        inode: Inode,
        offset: u64,
        data: &[u8],
        now: u64,
    ) -> Result<usize, Error> {
        let start = usize::try_from(offset).map_err(|_| Error::NoSpace)?;
        let end = start.checked_add(data.len()).ok_or(Error::NoSpace)?;
        if !data.is_empty() && inode != Inode::NULL {
            let len = self.node(inode)?.size().max(end);
            self.resize(inode, len, now)?[start..end].copy_from_slice(data);
        }
        Ok(data.len())
    }

    pub fn set_len(&mut self, inode: Inode, len: u64, now: u64) -> Result<(), Error> {
        self.resize(inode, usize::try_from(len).map_err(|_| Error::NoSpace)?, now).map(drop)
    }

    pub fn set_times(
        &mut self,
        inode: Inode,
        accessed: Option<u64>,
        modified: Option<u64>,
    ) -> Result<(), Error> {
        let node = self.node_mut(inode)?;
        node.accessed = accessed.unwrap_or(node.accessed);
        node.modified = modified.unwrap_or(node.modified);
        Ok(())
    }

    pub fn read_link(&self, inode: Inode) -> Result<&str, Error> {
        match &self.node(inode)?.content {
            Content::Symlink(target) => Ok(target),
            _ => Err(Error::Invalid),
        }
    }

    /// The entries of `dir` after `cookie`, starting with `.` and `..` when that is zero.
    pub fn list(&self, dir: Inode, cookie: u64) -> Result<Vec<Listed<'_>>, Error> {
        let directory = self.directory(dir)?;
        let named = directory
            .entries
            .iter()
            .map(|(name, entry)| (entry.serial, name.as_str(), entry.inode));
        let mut listing = Vec::new();
        for (serial, name, inode) in
            [(1, ".", dir), (2, "..", directory.parent)].into_iter().chain(named)
        {
            if serial > cookie {
                listing.push(Listed {
                    cookie: serial,
                    name,
                    inode,
                    kind: self.node(inode)?.kind(),
                });
            }
        }
        listing.sort_unstable_by_key(|line| line.cookie);
        Ok(listing)
    }

    /// Gives up a handle from [`Self::open`].
    pub fn close(&mut self, inode: Inode) {
        if let Some(node) = self.tmp.get_mut(&inode) {
            node.opens = node.opens.saturating_sub(1);
            self.collect(inode);
        }
    }

    fn resize(&mut self, inode: Inode, len: usize, now: u64) -> Result<&mut [u8], Error> {
        let node = self.tmp.get_mut(&inode).ok_or(Error::ReadOnly)?;
        let Content::File(bytes) = &mut node.content else { return Err(Error::IsDirectory) };
        let others = self.used_bytes - bytes.len();
        if len > TMP_BYTES - others {
            return Err(Error::NoSpace);
        }
        self.used_bytes = others + len;
        bytes.resize(len, 0);
        // Free the memory too, or a guest could hold more than its quota by truncating files.
        if len < bytes.capacity() / 4 {
            *bytes = bytes[..].into();
        }
        node.modified = now;
        Ok(bytes)
    }

    fn charge(&mut self, bytes: usize) -> Result<(), Error> {
        if bytes > TMP_BYTES - self.used_bytes {
            return Err(Error::NoSpace);
        }
        self.used_bytes += bytes;
        Ok(())
    }

    /// Frees a node that neither a name nor a handle leads to.
    fn collect(&mut self, inode: Inode) {
        if let Some(node) = self.tmp.get(&inode).filter(|node| node.links == 0 && node.opens == 0) {
            self.used_bytes -= node.size();
            self.tmp.remove(&inode);
        }
    }

    fn node(&self, inode: Inode) -> Result<&Node, Error> {
        self.tmp.get(&inode).or_else(|| self.bundle.node(inode)).ok_or(Error::NotFound)
    }

    fn node_mut(&mut self, inode: Inode) -> Result<&mut Node, Error> {
        self.tmp.get_mut(&inode).ok_or(Error::ReadOnly)
    }

    fn directory(&self, inode: Inode) -> Result<&Directory, Error> {
        match self.node(inode)? {
            Node { links: 0, content: Content::Directory(_), .. } => Err(Error::NotFound),
            Node { content: Content::Directory(directory), .. } => Ok(directory),
            _ => Err(Error::NotDirectory),
        }
    }
}

convert!(struct FileSystem as stored::FileSystem {
    tmp, next_inode,
} without { bundle, used_bytes, arriving } then Self::recounted);

impl FileSystem {
    /// Checks that `/tmp` is a tree whose link counts are right, and works out what it uses.
    fn recounted(mut self) -> Result<Self, Malformed> {
        let mut links = BTreeMap::<_, u64>::new();
        let mut names = vec![(Inode::ROOT, Inode::TMP)];
        while let Some((parent, inode)) = names.pop() {
            let node = self.tmp.get(&inode).ok_or(Malformed("a name in /tmp leads nowhere"))?;
            let found = links.entry(inode).or_default();
            *found += 1;
            if let Content::Directory(directory) = &node.content {
                require(*found == 1 && directory.parent == parent, "/tmp is not a tree")?;
                names.extend(directory.entries.values().map(|entry| (inode, entry.inode)));
                self.used_bytes += directory.entries.len() * ENTRY_BYTES;
            }
        }
        for (inode, node) in &self.tmp {
            let found = links.get(inode).copied().unwrap_or_default();
            require(node.links == found, "a link count in /tmp is wrong")?;
            let was_issued =
                *inode == Inode::TMP || (Inode::NULL < *inode && *inode < self.next_inode);
            require(was_issued, "/tmp has an inode that was never issued")?;
            self.used_bytes += node.size();
        }
        require(self.used_bytes <= TMP_BYTES, "/tmp is over its quota").map(|()| self)
    }
}
