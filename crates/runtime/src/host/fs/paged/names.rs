//! Making, moving and removing names. Where several errors apply, the order is Linux's.

use super::paths::Place;
use super::{Error, Inode, Kind, Metadata, NAME_CHARGE, NameError, Node, Open, Paged};

impl Paged {
    pub(super) fn find_or_create(
        &mut self,
        from: Inode,
        path: &str,
        how: Open,
        now: u64,
    ) -> Result<Metadata, Error> {
        if how.directory {
            return Err(Error::Invalid);
        }
        let mut walk = self.walk();
        let mut place = walk.place(from, path)?;
        loop {
            if place.slash && !place.is_dots() {
                return Err(Error::IsDirectory);
            }
            place = match self.child(place)? {
                Some(_) if how.exclusive => return Err(Error::Exists),
                Some(link) if link.kind == Kind::Symlink && how.follow => {
                    walk.follow(place.dir, link.inode)?
                }
                Some(found) => return Ok(found),
                None => break,
            };
        }
        let (dir, name) = (self.writable(place.dir)?, place.name.to_owned());
        Ok(self.create(dir, &name, Kind::File, &[], now)?.metadata())
    }

    /// The directory and the free name at which a node of `kind` can be made.
    pub(super) fn vacancy<'p>(
        &self,
        from: Inode,
        path: &'p str,
        kind: Kind,
    ) -> Result<(Node, &'p str), Error> {
        let place = self.walk().place(from, path)?;
        if self.child(place)?.is_some() {
            return Err(Error::Exists);
        }
        if place.slash && kind != Kind::Directory {
            return Err(Error::NotFound);
        }
        Ok((self.writable(place.dir)?, place.name))
    }

    pub(super) fn create(
        &mut self,
        dir: Node,
        name: &str,
        kind: Kind,
        contents: &[u8],
        now: u64,
    ) -> Result<Node, Error> {
        let node = self.create_unnamed(dir, kind, contents, now)?;
        self.volume.insert(dir, name.as_bytes(), node.inode, now);
        Ok(node)
    }

    /// It is charged for the name that it is to have in `dir`.
    pub(super) fn create_unnamed(
        &mut self,
        dir: Node,
        kind: Kind,
        contents: &[u8],
        now: u64,
    ) -> Result<Node, Error> {
        self.charge(dir.area, NAME_CHARGE + dir.area.charge_for(contents.len() as u64))?;
        let mut node = self.volume.make_node(kind, &dir, now);
        if self.keeps_details() && dir.mode & super::SET_GROUP != 0 {
            node.owner.group = dir.owner.group;
            node.mode |= if kind == Kind::Directory { super::SET_GROUP } else { 0 };
            self.volume.save(&node);
        }
        if !contents.is_empty() {
            self.volume.write(node, 0, contents, now);
        }
        Ok(node)
    }

    pub(super) fn add_name(
        &mut self,
        inode: Inode,
        (dir, name): (Node, &str),
        now: u64,
    ) -> Result<(), NameError> {
        let node = self.node(inode).filter(|node| node.area == dir.area);
        let mut node = match node.ok_or(NameError::CrossDevice)? {
            Node { kind: Kind::Directory, .. } => return Err(Error::Forbidden.into()),
            Node { links: 0, .. } => return Err(Error::NotFound.into()),
            node => node,
        };
        self.charge(dir.area, NAME_CHARGE)?;
        node.links = node.links.saturating_add(1);
        self.volume.save_changed(node, now);
        self.volume.insert(dir, name.as_bytes(), inode, now);
        Ok(())
    }

    pub(super) fn move_name(
        &mut self,
        old: Place<'_>,
        new: Place<'_>,
        now: u64,
    ) -> Result<(), NameError> {
        let area_of = |place: Place<'_>| self.node(place.dir).map(|dir| dir.area);
        if area_of(old) != area_of(new) {
            return Err(NameError::CrossDevice);
        }
        if old.is_dots() || new.is_dots() {
            return Err(NameError::Busy);
        }
        self.writable(old.dir)?;
        let Metadata { inode, kind, .. } = self.child(old)?.ok_or(Error::NotFound)?;
        let replaced = self.child(new)?.map(|replaced| replaced.inode);
        if kind != Kind::Directory && (old.slash || new.slash) {
            return Err(Error::NotDirectory.into());
        }
        if self.is_within(new.dir, inode) {
            return Err(Error::Invalid.into());
        }
        match replaced {
            _ if replaced.into_iter().chain([inode]).any(|it| self.is_mounted(it)) => {
                return Err(NameError::Busy);
            }
            Some(replaced) if self.is_within(old.dir, replaced) => {
                return Err(Error::NotEmpty.into());
            }
            Some(replaced) if replaced == inode => return Ok(()),
            Some(_) => self.remove(new, kind, now)?,
            None => {}
        }
        self.volume.remove(self.writable(old.dir)?, old.name.as_bytes(), now);
        self.volume.insert(self.writable(new.dir)?, new.name.as_bytes(), inode, now);
        let mut moved = self.writable(inode)?;
        moved.parent = new.dir;
        self.volume.save_changed(moved, now);
        Ok(())
    }

    /// Removes a name, which must be a directory's if and only if `like` is.
    pub(super) fn remove(&mut self, place: Place<'_>, like: Kind, now: u64) -> Result<(), Error> {
        let dir = self.writable(place.dir)?;
        let mut node = self.writable(self.child(place)?.ok_or(Error::NotFound)?.inode)?;
        match (node.kind == Kind::Directory, like == Kind::Directory) {
            (true, false) => return Err(Error::IsDirectory),
            (false, wanted) if wanted || place.slash => return Err(Error::NotDirectory),
            _ if self.is_mounted(node.inode) => return Err(Error::Forbidden),
            _ if node.has_entries() => return Err(Error::NotEmpty),
            _ => {}
        }
        self.volume.remove(dir, place.name.as_bytes(), now);
        node.links = node.links.saturating_sub(1);
        self.volume.save_changed(node, now);
        if node.links > 0 {
            self.refund(node.area, NAME_CHARGE);
        } else if !self.opens.contains_key(&node.inode) {
            self.free(node);
        }
        Ok(())
    }

    /// Its last handle has gone.
    pub(super) fn free_if_orphan(&mut self, inode: Inode) {
        if let Some(node @ Node { links: 0, .. }) = self.node(inode) {
            self.free(node);
        }
    }

    pub fn close_all(&mut self) {
        std::mem::take(&mut self.opens).into_keys().for_each(|inode| self.free_if_orphan(inode));
    }

    pub(super) fn free(&mut self, node: Node) {
        self.refund(node.area, node.area.charge_for(node.size).saturating_add(NAME_CHARGE));
        self.volume.free_node(node);
    }

    fn is_within(&self, dir: Inode, ancestor: Inode) -> bool {
        // No tree is deeper than it has names.
        let depth_max = self.used.tmp_bytes.max(self.used.workspace_bytes) / NAME_CHARGE;
        let upwards = std::iter::successors(Some(dir), |dir| Some(self.node(*dir)?.parent));
        upwards.zip(0..=depth_max).any(|(dir, _)| dir == ancestor)
    }
}
