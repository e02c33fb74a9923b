//! `driftwood:host/tmp`: the files of `/tmp` by their inodes, with no handle to release.
//!
//! TypeScript's `node:fs` walks paths and keeps descriptors itself, and stores names and contents
//! here, so that they have the same limit and outlive an upgrade as in other languages. The
//! interface is defined in `sdk/js/wit/world.wit`.

use driftwood_component::Value;

use super::filesystem::AFTER_DOTS;
use super::streams::{PIECE_BYTES, at_most};
use super::{Call, Outcome, Stop, functions};
use crate::host::{Error, Inode, Kind, Open};

pub(super) const INTERFACE: &str = "driftwood:host/tmp@0.1.0";

functions! { call;
    "tmp#top"() => Inode::TMP.0;
    "tmp#entries"(dir) => call.entries(Inode(dir)).map_err(errno)?;
    "tmp#make"(dir, name, kind: Value) => call.make(Inode(dir), name, kind)?;
    "tmp#link"(inode, dir, name) => {
        call.host.fs.link(Inode(inode), Inode(dir), name, call.now()).map_err(errno)?
    };
    "tmp#remove"(dir, name) => call.remove(Inode(dir), name).map_err(errno)?;
    "tmp#rename"(from, old, to, new) => {
        call.host.fs.rename((Inode(from), old), (Inode(to), new), call.now()).map_err(errno)?
    };
    "tmp#read-at"(inode, offset, len) => {
        let mut bytes = vec![0; at_most(len, PIECE_BYTES)];
        let count = call.host.fs.read_at(Inode(inode), offset, &mut bytes).map_err(errno)?;
        bytes.truncate(count);
        bytes
    };
    "tmp#write-at"(inode, offset, bytes) => {
        call.host.fs.write_at(Inode(inode), offset, bytes, call.now()).map(drop).map_err(errno)?
    };
    "tmp#resize"(inode, len) => call.host.fs.set_len(Inode(inode), len, call.now()).map_err(errno)?;
}

impl Call<'_> {
    fn entries(&self, dir: Inode) -> Result<Value<'static>, Error> {
        let fs = &self.host.fs;
        let entries = fs.list(dir, AFTER_DOTS)?.into_iter().map(|line| {
            let kind = match line.kind {
                Kind::File | Kind::Null => Value::case("file", ()),
                Kind::Directory => Value::case("directory", ()),
                Kind::Symlink => Value::case("symlink", fs.read_link(line.inode)?.to_owned()),
            };
            let metadata = fs.metadata(line.inode)?;
            Ok((line.name.to_owned(), line.inode.0, kind, metadata.size, metadata.modified))
        });
        Ok(Value::list(entries.collect::<Result<Vec<_>, Error>>()?))
    }

    fn make(&mut self, dir: Inode, name: &str, kind: Value) -> Outcome<u64> {
        let now = self.now();
        let fs = &mut self.host.fs;
        let made = match kind.into_case()? {
            ("directory", _) => fs.create_directory(dir, name, now),
            ("symlink", target) => fs.symlink(target.decode()?, dir, name, now),
            _ => {
                let how = Open { create: true, exclusive: true, ..Open::default() };
                fs.open(dir, name, how, now).map(|inode| fs.close(inode))
            }
        };
        Ok(made.and_then(|()| fs.lookup(dir, name, false)).map_err(errno)?.0)
    }

    fn remove(&mut self, dir: Inode, name: &str) -> Result<(), Error> {
        let now = self.now();
        match self.host.fs.remove_file(dir, name, now) {
            Err(Error::IsDirectory) => self.host.fs.remove_directory(dir, name, now),
            outcome => outcome,
        }
    }
}

fn errno(error: Error) -> Stop {
    let name = match error {
        Error::NoSpace => "ENOSPC",
        Error::NotFound => "ENOENT",
        Error::Exists => "EEXIST",
        Error::NotDirectory => "ENOTDIR",
        Error::IsDirectory => "EISDIR",
        Error::NotEmpty => "ENOTEMPTY",
        Error::NameTooLong => "ENAMETOOLONG",
        Error::Forbidden | Error::ReadOnly => "EPERM",
        _ => "EINVAL",
    };
    Stop::Fail(name.to_owned().into())
}
