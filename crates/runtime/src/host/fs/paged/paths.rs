//! Where a path leads.

use super::{Content, Error, Inode, Kind, Metadata, Node, Operations, Paged};

const NAME_BYTES_MAX: usize = 255;
const PATH_BYTES_MAX: usize = 4095;
const SYMLINK_HOPS_MAX: u32 = 40;

/// The last name of a path, and the directory in which it is to be looked up.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub dir: Inode,
    pub name: &'a str,
    /// The path ended in a slash, so only a directory can be meant.
    pub slash: bool,
}

impl Place<'_> {
    pub fn is_dots(&self) -> bool {
        matches!(self.name, "." | "..")
    }
}

/// One path's way through the tree, over a limited number of symbolic links.
pub(super) struct Walk<'a> {
    fs: &'a Paged,
    hops: u32,
}

impl<'a> Walk<'a> {
    /// Goes as far as the last name.
    pub fn place<'p>(&mut self, from: Inode, path: &'p str) -> Result<Place<'p>, Error> {
        check(path)?;
        let mut dir = self.fs.metadata(if path.starts_with('/') { self.fs.root } else { from })?;
        let mut names = path.split('/').filter(|name| !name.is_empty());
        let name = names.next_back().unwrap_or(".");
        while dir.kind == Kind::Directory {
            let Some(next) = names.next() else {
                return Ok(Place { dir: dir.inode, name, slash: path.ends_with('/') });
            };
            dir = self.enter(Place { dir: dir.inode, name: next, slash: false }, true)?;
        }
        Err(Error::NotDirectory)
    }

    pub fn resolve(&mut self, from: Inode, path: &str, follow: bool) -> Result<Metadata, Error> {
        let place = self.place(from, path)?;
        self.enter(place, follow)
    }

    /// Goes as far as the last name of the target of `link`, which is in `dir`.
    pub fn follow(&mut self, dir: Inode, link: Inode) -> Result<Place<'a>, Error> {
        self.hops = self.hops.checked_sub(1).ok_or(Error::Loop)?;
        self.place(dir, self.fs.read_link(link)?)
    }

    fn enter(&mut self, place: Place<'_>, follow: bool) -> Result<Metadata, Error> {
        let mut found = self.fs.child(place)?.ok_or(Error::NotFound)?;
        if found.kind == Kind::Symlink && (follow || place.slash) {
            let target = self.follow(place.dir, found.inode)?;
            found = self.enter(target, true)?;
        }
        if place.slash && found.kind != Kind::Directory {
            Err(Error::NotDirectory)
        } else {
            Ok(found)
        }
    }
}

impl Paged {
    pub(super) fn walk(&self) -> Walk<'_> {
        Walk { fs: self, hops: SYMLINK_HOPS_MAX }
    }

    /// What has the name, if anything does.
    pub(super) fn child(
        &self,
        Place { dir, name, .. }: Place<'_>,
    ) -> Result<Option<Metadata>, Error> {
        let mounted = self.mounts(dir).find_map(|(_, own, inode)| (own == name).then_some(inode));
        let inode = match (name, self.node(dir)) {
            _ if mounted.is_some() => mounted,
            (".", _) => Some(dir),
            ("..", _) => Some(self.parent_of(dir)?),
            (_, Some(Node { links: 0, .. })) => return Err(Error::NotFound),
            _ if name.len() > NAME_BYTES_MAX => return Err(Error::NameTooLong),
            (_, Some(dir)) => self.volume.find(&dir, name.as_bytes()).map(|entry| entry.inode),
            (_, None) => match self.bundle.node(dir).map(|node| &node.content) {
                Some(Content::Directory(dir)) => dir.entries.get(name).map(|entry| entry.inode),
                _ => None,
            },
        };
        inode.map(|inode| self.metadata(inode)).transpose()
    }

    pub(super) fn is_mounted(&self, inode: Inode) -> bool {
        self.mounts(self.root).any(|(.., mounted)| mounted == inode)
    }

    pub(super) fn parent_of(&self, dir: Inode) -> Result<Inode, Error> {
        match (self.node(dir), self.bundle.node(dir).map(|node| &node.content)) {
            _ if dir == self.root || self.is_mounted(dir) => Ok(self.root),
            (Some(Node { kind: Kind::Directory, parent, .. }), _) => Ok(parent),
            (None, Some(Content::Directory(directory))) => Ok(directory.parent),
            (None, None) => Err(Error::NotFound),
            _ => Err(Error::NotDirectory),
        }
    }
}

/// Refuses what cannot be a path.
pub(super) fn check(path: &str) -> Result<(), Error> {
    match path {
        "" => Err(Error::NotFound),
        _ if path.len() > PATH_BYTES_MAX => Err(Error::NameTooLong),
        _ if path.contains('\0') => Err(Error::Invalid),
        _ => Ok(()),
    }
}
