//! The read-only files that ship inside a module.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::node::{Content, Contents, Inode, Node};
use crate::format::{convert, stored};

/// Files to embed in a module, by their path from the guest's root, such as `lib/data.json`.
#[derive(Clone, Debug, Default)]
pub struct Files(BTreeMap<String, Bytes>);

impl From<BTreeMap<String, Bytes>> for Files {
    fn from(files: BTreeMap<String, Bytes>) -> Self {
        Self(files)
    }
}

impl From<Files> for BTreeMap<String, Bytes> {
    fn from(files: Files) -> Self {
        files.0
    }
}

impl Files {
    /// Adds one file. Directories exist wherever a path implies them.
    pub fn insert(&mut self, path: impl Into<String>, content: impl Into<Bytes>) {
        self.0.insert(path.into(), content.into());
    }

    /// In the order of their paths.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.0.iter().map(|(path, content)| (&**path, &**content))
    }

    /// Where both have a path, the file is `other`'s.
    #[must_use]
    pub fn overlaid_with(mut self, other: &Self) -> Self {
        self.0.extend(other.0.clone());
        self
    }

    /// Every file under `dir`, which becomes the guest's root.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let mut files = Self::default();
        files.insert_tree("", dir)?;
        Ok(files)
    }

    /// Adds every file under `dir`, which becomes `path`. Symbolic links are followed.
    pub fn insert_tree(&mut self, path: &str, dir: &Path) -> io::Result<()> {
        for entry in std::fs::read_dir(dir)? {
            let entry = entry?;
            let path = Path::new(path).join(entry.file_name()).to_string_lossy().into_owned();
            if entry.path().is_dir() {
                self.insert_tree(&path, &entry.path())?;
            } else {
                self.insert(path, std::fs::read(entry.path())?);
            }
        }
        Ok(())
    }
}

/// [`Files`] as a tree, shared by all the programs of one module.
#[derive(Default)]
pub(crate) struct Bundle {
    nodes: BTreeMap<Inode, Node>,
    /// Has the other nodes, if these are only one program's replacements.
    base: Option<Arc<Self>>,
}

impl Bundle {
    /// Fails with the first path that cannot be a file's.
    pub fn new(files: &Files) -> Result<Self, String> {
        let mut bundle = Self::default();
        bundle.nodes.insert(Inode::ROOT, Node::new(Content::directory_in(Inode::ROOT), 0));
        bundle.child(Inode::ROOT, "tmp", Content::directory_in(Inode::ROOT));
        bundle.child(Inode::ROOT, "dev", Content::directory_in(Inode::ROOT));
        bundle.child(Inode::DEV, "null", Content::Null);
        for (path, content) in &files.0 {
            bundle.add(path, content).ok_or_else(|| path.clone())?;
        }
        Ok(bundle)
    }

    /// The same files as `base`, until some are [replaced](Self::replace).
    pub fn over(base: Arc<Self>) -> Self {
        Self { nodes: BTreeMap::new(), base: Some(base) }
    }

    /// Gives the file at `path` what `edit` makes of its contents. `None` if either gives nothing.
    pub fn replace(
        &mut self,
        path: &str,
        edit: impl FnOnce(&[u8]) -> Option<Vec<u8>>,
    ) -> Option<()> {
        let inode = path.split('/').try_fold(Inode::ROOT, |dir, name| {
            let Content::Directory(directory) = &self.node(dir)?.content else { return None };
            Some(directory.entries.get(name)?.inode)
        })?;
        let Content::File(old) = &self.node(inode)?.content else { return None };
        let new = Content::File(Contents::Shared(edit(old)?.into()));
        self.nodes.insert(inode, Node::new(new, 0));
        Some(())
    }

    fn add(&mut self, path: &str, content: &Bytes) -> Option<Inode> {
        let mut names = path.split('/');
        let file = names.next_back()?;
        let dir = names
            .try_fold(Inode::ROOT, |dir, name| self.child(dir, name, Content::directory_in(dir)))?;
        self.child(dir, file, Content::File(Contents::Shared(content.clone())))
    }

    /// Finds or makes `name` in `dir`. The guest's own `/tmp` would hide anything put there.
    fn child(&mut self, dir: Inode, name: &str, content: Content) -> Option<Inode> {
        if matches!(name, "" | "." | "..") || dir == Inode::TMP {
            return None;
        }
        let inode = self.next_inode();
        let Content::Directory(directory) = &mut self.nodes.get_mut(&dir)?.content else {
            return None;
        };
        if let Some(entry) = directory.entries.get(name) {
            return matches!(content, Content::Directory(_)).then_some(entry.inode);
        }
        directory.insert(name, inode);
        self.nodes.insert(inode, Node::new(content, 0));
        Some(inode)
    }

    pub(super) fn next_inode(&self) -> Inode {
        self.base.as_ref().map_or(Inode(self.nodes.len() as u64 + 1), |base| base.next_inode())
    }

    pub(super) fn node(&self, inode: Inode) -> Option<&Node> {
        self.nodes.get(&inode).or_else(|| self.base.as_ref()?.node(inode))
    }
}

convert!(struct Files(stored::Files));
