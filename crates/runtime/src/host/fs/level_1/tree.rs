//! The guest's operations, with the errors that 0.3.0 gave.

use std::sync::Arc;

use super::{Bundle, Content, Contents, Directory, ENTRY_BYTES, Error, FileSystem, Inode, Node};
use crate::format::Malformed;
use crate::host::fs::{Kind, Listed, Listing, Metadata, NameError, Open, Operations};

const NAME_BYTES: usize = 255;
const PATH_BYTES: usize = 4096;
const SYMLINK_HOPS: u32 = 32;

/// Where a path leads: a name in a directory, which may or may not be taken.
struct Place {
    dir: Inode,
    name: String,
    inode: Option<Inode>,
    /// The path ended in a slash, so only a directory can be meant.
    slash: bool,
}

impl Operations for FileSystem {
    fn mount(&mut self, bundle: Arc<Bundle>) {
        self.bundle = bundle;
    }

    fn metadata(&self, inode: Inode) -> Result<Metadata, Error> {
        Ok(self.node(inode)?.metadata(inode))
    }

    fn read_at(&self, inode: Inode, offset: u64, out: &mut [u8]) -> Result<usize, Error> {
        self.node(inode)?.read_at(offset, out)
    }

    fn write_at(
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

    fn set_len(&mut self, inode: Inode, len: u64, now: u64) -> Result<(), Error> {
        self.resize(inode, usize::try_from(len).map_err(|_| Error::NoSpace)?, now).map(drop)
    }

    fn set_times(
        &mut self,
        inode: Inode,
        accessed: Option<u64>,
        modified: Option<u64>,
        _now: u64,
    ) -> Result<(), Error> {
        let node = self.node_mut(inode)?;
        node.accessed = accessed.unwrap_or(node.accessed);
        node.modified = modified.unwrap_or(node.modified);
        Ok(())
    }

    fn read_link(&self, inode: Inode) -> Result<&str, Error> {
        match &self.node(inode)?.content {
            Content::Symlink(target) => Ok(target),
            _ => Err(Error::Invalid),
        }
    }

    fn list(&self, dir: Inode, cookie: u64) -> Result<Listing<'_>, Error> {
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
        Ok(Box::new(listing.into_iter()))
    }

    fn close(&mut self, inode: Inode) {
        if let Some(node) = self.tmp.get_mut(&inode) {
            node.opens = node.opens.saturating_sub(1);
            self.collect(inode);
        }
    }

    fn lookup(&self, from: Inode, path: &str, follow: bool) -> Result<Inode, Error> {
        self.place(from, path, follow || path.ends_with('/'))?.inode.ok_or(Error::NotFound)
    }

    fn open(&mut self, from: Inode, path: &str, how: Open, now: u64) -> Result<Inode, Error> {
        let must_be_new = how.create && how.exclusive;
        let place = self.place(from, path, (how.follow || path.ends_with('/')) && !must_be_new)?;
        let inode = match place.inode {
            Some(_) if must_be_new => return Err(Error::Exists),
            Some(inode) => inode,
            None if !how.create || how.directory => return Err(Error::NotFound),
            None => self.create(&place, Content::File(Contents::Own([][..].into())), now)?,
        };
        match self.node(inode)?.kind() {
            Kind::Symlink => return Err(Error::Loop),
            Kind::File | Kind::Null if how.directory => return Err(Error::NotDirectory),
            Kind::Directory if how.write || how.truncate => return Err(Error::IsDirectory),
            Kind::File if how.truncate => self.set_len(inode, 0, now)?,
            Kind::File if how.write => self.node_mut(inode).map(drop)?,
            Kind::File | Kind::Directory | Kind::Null => {}
        }
        if let Some(node) = self.tmp.get_mut(&inode) {
            node.opens += 1;
        }
        Ok(inode)
    }

    fn create_directory(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        let place = self.place(from, path, false)?;
        self.create(&place, Content::directory_in(place.dir), now).map(drop)
    }

    fn symlink(&mut self, target: &str, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        if target.len() > PATH_BYTES {
            return Err(Error::NameTooLong);
        }
        let place = self.place(from, path, false)?;
        self.create(&place, Content::Symlink(target.to_owned()), now).map(drop)
    }

    fn link(&mut self, inode: Inode, from: Inode, path: &str, now: u64) -> Result<(), NameError> {
        let place = self.place(from, path, false)?;
        self.check_vacant(&place, Kind::File)?;
        if self.node_mut(inode)?.kind() == Kind::Directory {
            return Err(Error::Forbidden.into());
        }
        self.charge(ENTRY_BYTES)?;
        self.node_mut(inode)?.links += 1;
        self.edit(place.dir, now)?.insert(&place.name, inode);
        Ok(())
    }

    fn remove_file(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        self.remove(&self.place(from, path, false)?, Kind::File, now)
    }

    fn remove_directory(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        self.remove(&self.place(from, path, false)?, Kind::Directory, now)
    }

    fn rename(
        &mut self,
        old: (Inode, &str),
        new: (Inode, &str),
        now: u64,
    ) -> Result<(), NameError> {
        let (old, new) = (self.place(old.0, old.1, false)?, self.place(new.0, new.1, false)?);
        let inode = old.inode.ok_or(Error::NotFound)?;
        let kind = self.node(inode)?.kind();
        self.check_editable(&old)?;
        self.check_editable(&new)?;
        if new.inode == Some(inode) {
            return Ok(());
        }
        if new.slash && kind != Kind::Directory {
            return Err(Error::NotDirectory.into());
        }
        if self.is_within(new.dir, inode)? {
            return Err(Error::Invalid.into());
        }
        if new.inode.is_some() {
            self.remove(&new, kind, now)?;
        }
        self.edit(old.dir, now)?.entries.remove(&old.name);
        self.edit(new.dir, now)?.insert(&new.name, inode);
        if let Content::Directory(directory) = &mut self.node_mut(inode)?.content {
            directory.parent = new.dir;
        }
        Ok(())
    }

    fn set_mode(&mut self, _: Inode, _: u16, _: u64) -> Result<(), Error> {
        Err(Error::Forbidden)
    }

    fn set_owner(&mut self, _: Inode, _: u64, _: u64, _: u64) -> Result<(), Error> {
        Err(Error::Forbidden)
    }

    fn import(&mut self, piece: &[u8], more: bool) -> Result<(), Malformed> {
        self.import_piece(piece, more)
    }
}

impl FileSystem {
    fn create(&mut self, place: &Place, content: Content, now: u64) -> Result<Inode, Error> {
        let node = Node::new(content, now);
        self.check_vacant(place, node.kind())?;
        self.charge(ENTRY_BYTES + node.size())?;
        let inode = self.next_inode;
        self.next_inode.0 += 1;
        self.tmp.insert(inode, node);
        self.edit(place.dir, now)?.insert(&place.name, inode);
        Ok(inode)
    }

    /// Removes a name, which must be a directory's if and only if `like` is.
    fn remove(&mut self, place: &Place, like: Kind, now: u64) -> Result<(), Error> {
        let inode = place.inode.ok_or(Error::NotFound)?;
        match (&self.node(inode)?.content, like) {
            (Content::Directory(_), Kind::File | Kind::Symlink) => return Err(Error::IsDirectory),
            (Content::File(_) | Content::Symlink(_), Kind::Directory) => {
                return Err(Error::NotDirectory);
            }
            (Content::Directory(directory), _) if !directory.entries.is_empty() => {
                return Err(Error::NotEmpty);
            }
            _ => self.check_editable(place)?,
        }
        self.edit(place.dir, now)?.entries.remove(&place.name);
        self.used_bytes -= ENTRY_BYTES;
        self.node_mut(inode)?.links -= 1;
        self.collect(inode);
        Ok(())
    }

    fn check_vacant(&self, place: &Place, kind: Kind) -> Result<(), Error> {
        if place.inode.is_some() {
            return Err(Error::Exists);
        }
        if place.slash && kind != Kind::Directory {
            return Err(Error::NotFound);
        }
        self.check_editable(place)
    }

    fn check_editable(&self, place: &Place) -> Result<(), Error> {
        if matches!(place.name.as_str(), "." | "..") {
            return Err(Error::Invalid);
        }
        if self.tmp.contains_key(&place.dir) { Ok(()) } else { Err(Error::ReadOnly) }
    }

    fn edit(&mut self, dir: Inode, now: u64) -> Result<&mut Directory, Error> {
        let node = self.node_mut(dir)?;
        let Content::Directory(directory) = &mut node.content else {
            return Err(Error::NotDirectory);
        };
        node.modified = now;
        Ok(directory)
    }

    fn is_within(&self, mut dir: Inode, ancestor: Inode) -> Result<bool, Error> {
        while dir != ancestor && dir != Inode::ROOT {
            dir = self.directory(dir)?.parent;
        }
        Ok(dir == ancestor)
    }

    fn place(&self, from: Inode, path: &str, follow: bool) -> Result<Place, Error> {
        self.walk(from, path, follow, &mut { SYMLINK_HOPS })
    }

    fn walk(&self, from: Inode, path: &str, follow: bool, hops: &mut u32) -> Result<Place, Error> {
        match path {
            "" => return Err(Error::NotFound),
            _ if path.len() > PATH_BYTES => return Err(Error::NameTooLong),
            _ if path.contains('\0') => return Err(Error::Invalid),
            _ => {}
        }
        let mut dir = if path.starts_with('/') { Inode::ROOT } else { from };
        let mut names = path.split('/').filter(|name| !name.is_empty());
        let last = names.next_back().unwrap_or(".");
        for name in names {
            dir = self.step(dir, name, true, hops)?.inode.ok_or(Error::NotFound)?;
        }
        let mut place = self.step(dir, last, follow, hops)?;
        place.slash |= path.ends_with('/');
        if let Some(inode) = place.inode.filter(|_| place.slash) {
            self.directory(inode)?;
        }
        Ok(place)
    }

    fn step(&self, dir: Inode, name: &str, follow: bool, hops: &mut u32) -> Result<Place, Error> {
        let directory = self.directory(dir)?;
        let inode = match name {
            "." => Some(dir),
            ".." => Some(directory.parent),
            _ if name.len() > NAME_BYTES => return Err(Error::NameTooLong),
            _ => directory.entries.get(name).map(|entry| entry.inode),
        };
        if let Some(target) = inode.filter(|_| follow).and_then(|inode| self.read_link(inode).ok())
        {
            *hops = hops.checked_sub(1).ok_or(Error::Loop)?;
            return self.walk(dir, target, true, hops);
        }
        Ok(Place { dir, name: name.to_owned(), inode, slash: false })
    }
}
