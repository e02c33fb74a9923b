//! The `/tmp` of programs that 0.3.0 started, which lives in host state. **What it answers is frozen,**
//! since their journals must replay. They leave it behind when they get new code.

mod inheritance;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;

use super::node::{Content, Contents, Directory, Node};
use super::{Bundle, ENTRY_BYTES, Error, Inode};
use crate::format::{Malformed, convert, require, stored};

/// Every checkpoint carries all of `/tmp`.
const TMP_BYTES: usize = 32 << 20;

pub(super) struct FileSystem {
    bundle: Arc<Bundle>,
    /// A node can be changed if and only if it is here.
    tmp: BTreeMap<Inode, Node>,
    next_inode: Inode,
    used_bytes: usize,
    /// The start of an [import](Self::import_piece). No checkpoint is taken before that is whole.
    arriving: Vec<u8>,
}

impl FileSystem {
    pub fn new(bundle: Arc<Bundle>) -> Self {
        let tmp = [(Inode::TMP, Node::new(Content::directory_in(Inode::ROOT), 0))].into();
        Self { next_inode: bundle.next_inode(), bundle, tmp, used_bytes: 0, arriving: Vec::new() }
    }

    pub fn bundle(&self) -> Arc<Bundle> {
        self.bundle.clone()
    }

    pub fn is_unused(&self) -> bool {
        self.tmp.len() == 1 && self.arriving.is_empty()
    }

    fn resize(&mut self, inode: Inode, len: usize, now: u64) -> Result<&mut [u8], Error> {
        let node = self.tmp.get_mut(&inode).ok_or(Error::ReadOnly)?;
        let Content::File(Contents::Own(bytes)) = &mut node.content else {
            return Err(Error::IsDirectory);
        };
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
