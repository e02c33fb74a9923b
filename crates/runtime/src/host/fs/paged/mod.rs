//! The bundle and a [`Volume`] as one tree, with quotas and the errors that Linux gives.
//!
//! A quota counts files' lengths and their names, and not the blocks beneath them. So a call knows
//! that it will succeed before it changes anything, and writing within a file never fails.

mod copy;
mod import;
mod names;
mod partial;
mod paths;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use driftwood_image::Mode;
use driftwood_protocol::FileLimits;

pub(crate) use self::copy::Gathering;
use self::partial::PartialFile;
use super::node::Content;
use super::volume::{Area, BLOCK_BYTES, Node, Volume};
use super::{
    AFTER_DOTS, Bundle, ENTRY_BYTES, Error, Inode, Kind, Listed, Listing, Metadata, NameError,
    Open, Operations, Pages,
};
use crate::format::{Malformed, convert, require, stored};

const MOUNTS: [(&str, Inode); 3] =
    [("tmp", Inode::TMP), ("dev", Inode::DEV), ("workspace", Inode::WORKSPACE)];
const SET_USER: u16 = 0o4000;
const SET_GROUP: u16 = 0o2000;
const GROUP_MAY_RUN: u16 = 0o10;
const NAME_CHARGE: u64 = ENTRY_BYTES as u64;

pub(crate) struct Paged {
    pub limits: FileLimits,
    /// What counts against each limit.
    used: FileLimits,
    /// Where `/` leads.
    pub root: Inode,
    bundle: Arc<Bundle>,
    volume: Volume,
    /// Handles, which keep a node alive after its last name. Here, opening a file dirties no page.
    opens: BTreeMap<Inode, u64>,
    /// The latest writes of `driftwood cp`, newest first: each one's id, and why it failed.
    copies: VecDeque<(u64, Option<String>)>,
    /// The files of which it has sent only a part. The one that has waited longest for more is first.
    pub(super) partial_files: Vec<PartialFile>,
    /// The start of an [import](Operations::import). No checkpoint is taken before that is whole.
    arriving: Option<super::level_1::FileSystem>,
}

impl Area {
    /// What a file of this length counts for. `/tmp` counts as it did in 0.3.0, so that what fitted then fits.
    fn charge_for(self, len: u64) -> u64 {
        match self {
            Self::Tmp => len,
            Self::Workspace => len.checked_next_multiple_of(BLOCK_BYTES as u64).unwrap_or(u64::MAX),
        }
    }

    fn of(self, bytes: &mut FileLimits) -> &mut u64 {
        match self {
            Self::Tmp => &mut bytes.tmp_bytes,
            Self::Workspace => &mut bytes.workspace_bytes,
        }
    }
}

impl Paged {
    pub fn new(bundle: Arc<Bundle>, limits: FileLimits, tracking: Mode) -> Self {
        let (volume, used) =
            (Volume::new(tracking), FileLimits { tmp_bytes: 0, workspace_bytes: 0 });
        Self {
            limits,
            used,
            root: Inode::ROOT,
            bundle,
            volume,
            opens: BTreeMap::new(),
            copies: VecDeque::new(),
            partial_files: Vec::new(),
            arriving: None,
        }
    }

    pub fn pages_mut(&mut self) -> &mut Pages {
        &mut self.volume.pages
    }

    pub fn allocated_bytes(&self) -> usize {
        self.volume.allocated_bytes()
    }

    pub fn take_workspace_change(&mut self) -> bool {
        std::mem::take(&mut self.volume.has_workspace_changed)
    }

    pub fn take_tmp_change(&mut self) -> bool {
        std::mem::take(&mut self.volume.has_tmp_changed)
    }

    pub fn keep_details(&mut self) {
        self.volume.keeps_details = true;
    }

    pub fn keeps_details(&self) -> bool {
        self.volume.keeps_details
    }

    pub fn is_empty(&self) -> bool {
        self.used.tmp_bytes == 0 && self.used.workspace_bytes == 0
    }

    /// Files stay within reach even if the manifest no longer asks for a workspace.
    fn has_workspace(&self) -> bool {
        self.limits.workspace_bytes > 0 || self.used.workspace_bytes > 0
    }

    fn node(&self, inode: Inode) -> Option<Node> {
        self.volume.node(inode)
    }

    /// A node that can be changed.
    fn writable(&self, inode: Inode) -> Result<Node, Error> {
        let absent = || self.bundle.node(inode).map_or(Error::NotFound, |_| Error::ReadOnly);
        self.node(inode).ok_or_else(absent)
    }

    /// Charges for a file's new length.
    fn resized(&mut self, inode: Inode, len: impl FnOnce(u64) -> u64) -> Result<Node, Error> {
        let node @ Node { kind: Kind::File, area, size, .. } = self.writable(inode)? else {
            return Err(Error::IsDirectory);
        };
        let (old, new) = (area.charge_for(size), area.charge_for(len(size)));
        self.charge(area, new.saturating_sub(old))?;
        self.refund(area, old.saturating_sub(new));
        Ok(node)
    }

    fn charge(&mut self, area: Area, bytes: u64) -> Result<(), Error> {
        let used = area.of(&mut self.used);
        if bytes > area.of(&mut self.limits).saturating_sub(*used) {
            return Err(Error::NoSpace);
        }
        *used += bytes;
        Ok(())
    }

    fn refund(&mut self, area: Area, bytes: u64) {
        let used = area.of(&mut self.used);
        *used = used.saturating_sub(bytes);
    }

    /// What appears in `dir` whatever it has by those names, each with its cookie. They are listed first.
    fn mounts(&self, dir: Inode) -> impl Iterator<Item = (u64, &str, Inode)> {
        let count = if dir == self.root { 2 + usize::from(self.has_workspace()) } else { 0 };
        let mounts = MOUNTS.into_iter().take(count).zip(AFTER_DOTS + 1..);
        mounts.map(|((name, inode), cookie)| (cookie, name, inode))
    }

    /// The entries that `dir` itself has after `cookie`, each with its own.
    fn entries(&self, dir: Inode, cookie: u64) -> impl Iterator<Item = (u64, &str, Inode)> {
        let mut bundled = Vec::new();
        if let Some(Content::Directory(directory)) = self.bundle.node(dir).map(|it| &it.content) {
            let entries = directory.entries.iter();
            bundled.extend(
                entries.map(|(name, it)| (it.serial + MOUNTS.len() as u64, &**name, it.inode)),
            );
            bundled.retain(|(own, ..)| *own > cookie);
            bundled.sort_unstable();
        }
        let paged = self.node(dir).map(|node| self.volume.entries(&node, cookie.saturating_add(1)));
        let paged = paged.into_iter().flatten();
        paged
            .filter_map(|it| Some((it.key, str::from_utf8(it.name).ok()?, it.inode)))
            .chain(bundled)
    }
}

impl Operations for Paged {
    fn lookup(&self, from: Inode, path: &str, follow: bool) -> Result<Inode, Error> {
        Ok(self.walk().resolve(from, path, follow)?.inode)
    }

    fn metadata(&self, inode: Inode) -> Result<Metadata, Error> {
        let bundled = || Some(self.bundle.node(inode)?.metadata(inode));
        self.node(inode).map(|node| node.metadata()).or_else(bundled).ok_or(Error::NotFound)
    }

    fn read_link(&self, inode: Inode) -> Result<&str, Error> {
        let link = self.node(inode).filter(|node| node.kind == Kind::Symlink);
        link.and_then(|link| self.volume.text(&link)).ok_or(Error::Invalid)
    }

    fn list(&self, dir: Inode, cookie: u64) -> Result<Listing<'_>, Error> {
        let dots = [(1, ".", dir), (AFTER_DOTS, "..", self.parent_of(dir)?)];
        if self.metadata(dir)?.links == 0 {
            return Err(Error::NotFound);
        }
        let fixed = dots.into_iter().chain(self.mounts(dir)).filter(move |(own, ..)| *own > cookie);
        let is_hidden = move |name| self.mounts(dir).any(|(_, mounted, _)| mounted == name);
        let own = self.entries(dir, cookie).filter(move |(_, name, _)| !is_hidden(*name));
        Ok(Box::new(fixed.chain(own).filter_map(|(cookie, name, inode)| {
            Some(Listed { cookie, name, inode, kind: self.metadata(inode).ok()?.kind })
        })))
    }

    fn read_at(&self, inode: Inode, offset: u64, out: &mut [u8]) -> Result<usize, Error> {
        match self.node(inode) {
            Some(node @ Node { kind: Kind::File, .. }) => Ok(self.volume.read(&node, offset, out)),
            Some(_) => Err(Error::IsDirectory),
            None => self.bundle.node(inode).ok_or(Error::NotFound)?.read_at(offset, out),
        }
    }

    fn write_at(
        &mut self,
        inode: Inode,
        offset: u64,
        data: &[u8],
        now: u64,
    ) -> Result<usize, Error> {
        if !data.is_empty() && inode != Inode::NULL {
            let end = offset.checked_add(data.len() as u64).ok_or(Error::NoSpace)?;
            let node = self.resized(inode, |len| len.max(end))?;
            self.volume.write(node, offset, data, now);
        }
        Ok(data.len())
    }

    fn set_len(&mut self, inode: Inode, len: u64, now: u64) -> Result<(), Error> {
        self.resized(inode, |_| len).map(|node| self.volume.set_len(node, len, now))
    }

    fn set_times(
        &mut self,
        inode: Inode,
        accessed: Option<u64>,
        modified: Option<u64>,
        now: u64,
    ) -> Result<(), Error> {
        let mut node = self.writable(inode)?;
        node.accessed = accessed.unwrap_or(node.accessed);
        node.modified = modified.unwrap_or(node.modified);
        self.volume.save_changed(node, now);
        Ok(())
    }

    fn set_mode(&mut self, inode: Inode, mode: u16, now: u64) -> Result<(), Error> {
        let mut node = self.writable(inode)?;
        node.mode = mode & 0o7777;
        self.volume.save_changed(node, now);
        Ok(())
    }

    fn set_owner(&mut self, inode: Inode, user: u64, group: u64, now: u64) -> Result<(), Error> {
        let mut node = self.writable(inode)?;
        let given = |id| u32::try_from(id).ok().filter(|id| *id != u32::MAX);
        node.owner.user = given(user).unwrap_or(node.owner.user);
        node.owner.group = given(group).unwrap_or(node.owner.group);
        if node.kind != Kind::Directory {
            node.mode &= !(SET_USER | if node.mode & GROUP_MAY_RUN == 0 { 0 } else { SET_GROUP });
        }
        self.volume.save_changed(node, now);
        Ok(())
    }

    fn open(&mut self, from: Inode, path: &str, how: Open, now: u64) -> Result<Inode, Error> {
        let Metadata { inode, kind, .. } = match how.create {
            true => self.find_or_create(from, path, how, now)?,
            false => self.walk().resolve(from, path, how.follow)?,
        };
        match kind {
            Kind::Directory if how.write || how.truncate || how.create => {
                return Err(Error::IsDirectory);
            }
            Kind::Directory => {}
            _ if how.directory => return Err(Error::NotDirectory),
            Kind::Symlink => return Err(Error::Loop),
            Kind::File if how.truncate => self.set_len(inode, 0, now)?,
            Kind::File if how.write => self.writable(inode).map(drop)?,
            Kind::File | Kind::Null => {}
        }
        if self.bundle.node(inode).is_none() {
            *self.opens.entry(inode).or_default() += 1;
        }
        Ok(inode)
    }

    fn close(&mut self, inode: Inode) {
        match self.opens.remove(&inode) {
            Some(handles @ 2..) => _ = self.opens.insert(inode, handles - 1),
            Some(_) => self.free_if_orphan(inode),
            None => {}
        }
    }

    fn create_directory(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        let (dir, name) = self.vacancy(from, path, Kind::Directory)?;
        self.create(dir, name, Kind::Directory, &[], now).map(drop)
    }

    fn symlink(&mut self, target: &str, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        paths::check(target)?;
        let (dir, name) = self.vacancy(from, path, Kind::Symlink)?;
        self.create(dir, name, Kind::Symlink, target.as_bytes(), now).map(drop)
    }

    fn link(&mut self, inode: Inode, from: Inode, path: &str, now: u64) -> Result<(), NameError> {
        self.add_name(inode, self.vacancy(from, path, Kind::File)?, now)
    }

    fn rename(
        &mut self,
        old: (Inode, &str),
        new: (Inode, &str),
        now: u64,
    ) -> Result<(), NameError> {
        self.move_name(self.walk().place(old.0, old.1)?, self.walk().place(new.0, new.1)?, now)
    }

    fn remove_file(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        let place = self.walk().place(from, path)?;
        if place.is_dots() { Err(Error::IsDirectory) } else { self.remove(place, Kind::File, now) }
    }

    fn remove_directory(&mut self, from: Inode, path: &str, now: u64) -> Result<(), Error> {
        let place = self.walk().place(from, path)?;
        match place.name {
            "." => Err(Error::Invalid),
            ".." => Err(Error::NotEmpty),
            _ => self.remove(place, Kind::Directory, now),
        }
    }

    fn mount(&mut self, bundle: Arc<Bundle>) {
        self.bundle = bundle;
    }

    fn import(&mut self, piece: &[u8], more: bool) -> Result<(), Malformed> {
        self.import_level_1(piece, more)
    }
}

convert!(struct Paged as stored::Paged { limits, used, root, volume, opens, copies } without { bundle, partial_files, arriving }
    then |it: Self| require(it.limits.are_possible(), "its files have no possible limit").map(|()| it));
