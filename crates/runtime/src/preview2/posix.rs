//! `driftwood:host/posix`: files by their paths, with Linux's flags, modes and errors.
//!
//! It is what TypeScript's `node:fs` is made of, as `wasi:filesystem` has no permissions and needs
//! handles. The interface is defined in `sdk/js/wit/world.wit`.

use driftwood_component::Value;

use super::streams::at_most;
use super::{Call, Stop, functions};
use crate::host::{AFTER_DOTS, Error, Inode, NameError, Open};

pub(super) const INTERFACE: &str = "driftwood:host/posix@0.1.0";

const READ_BYTES_MAX: usize = 1 << 20;
/// Added to an inode, it makes a call one about the owner, and the times of birth and change. A new import would keep a
/// module from running at level 2.
const DETAILS: u64 = 1 << 63;
/// The working directory.
const HERE: Inode = Inode::OWN_ROOT;

functions! { call;
    "posix#enter-own-root"() => call.host.fs.enter_own_root();
    "posix#status"(path, follow) => match call.host.fs.lookup(HERE, path, follow) {
        Err(Error::NotFound) => None,
        found => Some(found.and_then(|inode| call.status(inode)).map_err(errno)?),
    };
    "posix#status-of"(inode) => call.status(Inode(inode)).map_err(errno)?;
    "posix#entries"(path) => call.entries(path).map_err(errno)?;
    "posix#read-link"(path) => {
        let link = call.host.fs.lookup(HERE, path, false).map_err(errno)?;
        call.host.fs.read_link(link).map_err(errno)?.to_owned()
    };
    "posix#open"(path, flags) => call.host.fs.open(HERE, path, how(flags), call.now()).map_err(errno)?.0;
    "posix#close"(inode) => call.host.fs.close(Inode(inode));
    "posix#read-at"(inode, offset, len) => call.read_piece(Inode(inode), offset, len).map_err(errno)?;
    "posix#write-at"(inode, offset, bytes) => call.write_whole(Inode(inode), offset, bytes).map_err(errno)?;
    "posix#resize"(inode, len) => call.host.fs.set_len(Inode(inode), len, call.now()).map_err(errno)?;
    "posix#set-mode"(inode, mode) => call.host.fs.set_mode(Inode(inode), mode, call.now()).map_err(errno)?;
    "posix#set-times"(inode, first, second) => call.set_pair(Inode(inode), first, second).map_err(errno)?;
    "posix#make-directory"(path) => call.host.fs.create_directory(HERE, path, call.now()).map_err(errno)?;
    "posix#remove-directory"(path) => call.host.fs.remove_directory(HERE, path, call.now()).map_err(errno)?;
    "posix#unlink"(path) => call.host.fs.remove_file(HERE, path, call.now()).map_err(errno)?;
    "posix#rename"(old, new) => call.host.fs.rename((HERE, old), (HERE, new), call.now()).map_err(errno)?;
    "posix#symlink"(target, path) => call.host.fs.symlink(target, HERE, path, call.now()).map_err(errno)?;
    "posix#link"(old, new) => {
        let inode = call.host.fs.lookup(HERE, old, false).map_err(errno)?;
        call.host.fs.link(inode, HERE, new, call.now()).map_err(errno)?
    };
}

impl Call<'_> {
    /// The inode itself, and whether its details are meant.
    fn split(&self, inode: Inode) -> (Inode, bool) {
        let asked = inode.0 & if self.host.fs.keeps_details() { DETAILS } else { 0 };
        (Inode(inode.0 ^ asked), asked != 0)
    }

    fn status(&self, inode: Inode) -> Result<Value<'static>, Error> {
        let (inode, is_for_details) = self.split(inode);
        let it = self.host.fs.metadata(inode)?;
        let [a, b, c, d] = match is_for_details {
            true => [it.owner.user.into(), it.owner.group.into(), it.born, it.changed],
            false => [it.links, it.size, it.accessed, it.modified],
        };
        Ok((it.kind.mode_bits() | it.mode, it.inode.0, a, b, c, d).into())
    }

    fn set_pair(&mut self, inode: Inode, first: u64, second: u64) -> Result<(), Error> {
        match self.split(inode) {
            (inode, true) => self.host.fs.set_owner(inode, first, second, self.now()),
            (inode, false) => self.host.fs.set_times(inode, Some(first), Some(second), self.now()),
        }
    }

    /// In the order of their names, as Node.js gives them.
    fn entries(&self, path: &str) -> Result<Value<'static>, Error> {
        let listing = self.host.fs.list(self.host.fs.lookup(HERE, path, true)?, AFTER_DOTS)?;
        let mut entries =
            Vec::from_iter(listing.map(|it| (it.name.to_owned(), it.kind.mode_bits())));
        entries.sort_unstable();
        Ok(Value::list(entries))
    }

    fn read_piece(&self, inode: Inode, offset: u64, len: u64) -> Result<Vec<u8>, Error> {
        let rest = self.host.fs.metadata(inode)?.size.saturating_sub(offset);
        let mut bytes = vec![0; at_most(len.min(rest), READ_BYTES_MAX)];
        self.host.fs.read_at(inode, offset, &mut bytes).map(|_| bytes)
    }

    /// Returns where it ended.
    fn write_whole(
        &mut self,
        inode: Inode,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> Result<u64, Error> {
        let offset = offset.unwrap_or(self.host.fs.metadata(inode)?.size);
        Ok(offset.saturating_add(self.host.fs.write_at(inode, offset, bytes, self.now())? as u64))
    }
}

fn how(flags: u32) -> Open {
    let has = |flag: u32| flags & flag != 0;
    Open {
        write: has(0o3),
        create: has(0o100),
        exclusive: has(0o200),
        truncate: has(0o1000),
        directory: has(0o200_000),
        follow: !has(0o400_000),
    }
}

fn errno(error: impl Into<NameError>) -> Stop {
    Stop::Fail(error.into().errno().to_owned().into())
}
