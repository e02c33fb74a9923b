//! `wasi:filesystem`.

use driftwood_component::Value;

use super::clocks::{datetime, nanoseconds};
use super::handles::Handle;
use super::streams::{Failure, Input, Output, PIECE_BYTES, at_most};
use super::{Call, Outcome, Stop, functions};
use crate::format::{convert, stored};
use crate::host::{AFTER_DOTS, Error, Inode, Kind, NameError, Open};

const FOLLOW_SYMLINKS: u8 = 1;

const READ: u8 = 1;
const WRITE: u8 = 2;
const MUTATE_DIRECTORY: u8 = 32;

#[derive(Clone, Copy)]
pub(super) struct Descriptor {
    pub inode: Inode,
    flags: u8,
}

pub(super) struct Listing {
    directory: Inode,
    cookie: u64,
}

functions! { call;
    "preopens#get-directories"() => {
        let root = Descriptor { inode: Inode::ROOT, flags: READ | MUTATE_DIRECTORY };
        Value::list([(call.handles.insert(root)?, "/".to_owned())])
    };
    "types#filesystem-error-code"(error) => {
        Some(Value::case(error_code(call.handles.get::<Failure>(error)?.0), ()))
    };
    "types#[method]descriptor.read-via-stream"(this, position) => {
        call.handles.insert(Input::File { inode: call.file(this, READ)?, position })?
    };
    "types#[method]descriptor.write-via-stream"(this, at) => {
        call.handles.insert(Output::File { inode: call.file(this, WRITE)?, position: Some(at) })?
    };
    "types#[method]descriptor.append-via-stream"(this) => {
        call.handles.insert(Output::File { inode: call.file(this, WRITE)?, position: None })?
    };
    "types#[method]descriptor.read"(this, len, at) => call.read_at(this, len, at)?;
    "types#[method]descriptor.write"(this, bytes, at) => {
        call.host.fs.write_at(call.file(this, WRITE)?, at, bytes, call.now())? as u64
    };
    "types#[method]descriptor.set-size"(this, size) => {
        call.host.fs.set_len(call.file(this, WRITE)?, size, call.now())?
    };
    "types#[method]descriptor.advise"(this, _: u64, _: u64, _: Value) => call.inode(this).map(drop)?;
    // Files are as durable as the rest of the program.
    "types#[method]descriptor.sync" | "types#[method]descriptor.sync-data"(this) => {
        call.inode(this).map(drop)?
    };
    "types#[method]descriptor.get-flags"(this) => call.handles.get::<Descriptor>(this)?.flags;
    "types#[method]descriptor.get-type"(this) => {
        descriptor_type(call.host.fs.metadata(call.inode(this)?)?.kind)
    };
    "types#[method]descriptor.is-same-object"(this, other) => call.inode(this)? == call.inode(other)?;
    "types#[method]descriptor.metadata-hash"(this) => (call.inode(this)?.0, 0u64);
    "types#[method]descriptor.metadata-hash-at"(this, how, path) => {
        (call.lookup(this, how, path)?.0, 0u64)
    };
    "types#[method]descriptor.stat"(this) => call.stat(call.inode(this)?)?;
    "types#[method]descriptor.stat-at"(this, how, path) => call.stat(call.lookup(this, how, path)?)?;
    "types#[method]descriptor.set-times"(this, accessed, modified) => {
        call.set_times(call.inode(this)?, accessed, modified)?
    };
    "types#[method]descriptor.set-times-at"(this, how, path, accessed, modified) => {
        call.set_times(call.lookup(this, how, path)?, accessed, modified)?
    };
    "types#[method]descriptor.open-at"(this, how, path, open, flags) => {
        call.open(call.inode(this)?, how, path, open, flags)?
    };
    "types#[method]descriptor.create-directory-at"(this, path) => {
        call.host.fs.create_directory(call.inode(this)?, path, call.now())?
    };
    "types#[method]descriptor.remove-directory-at"(this, path) => {
        call.host.fs.remove_directory(call.inode(this)?, path, call.now())?
    };
    "types#[method]descriptor.unlink-file-at"(this, path) => {
        call.host.fs.remove_file(call.inode(this)?, path, call.now())?
    };
    "types#[method]descriptor.link-at"(this, how, old, to, new) => {
        call.host.fs.link(call.lookup(this, how, old)?, call.inode(to)?, new, call.now())?
    };
    "types#[method]descriptor.rename-at"(this, old, to, new) => {
        call.host.fs.rename((call.inode(this)?, old), (call.inode(to)?, new), call.now())?
    };
    "types#[method]descriptor.symlink-at"(this, target, path) => {
        call.host.fs.symlink(target, call.inode(this)?, path, call.now())?
    };
    "types#[method]descriptor.readlink-at"(this, path) => {
        call.host.fs.read_link(call.lookup(this, 0, path)?)?.to_owned()
    };
    "types#[method]descriptor.read-directory"(this) => call.list(call.inode(this)?)?;
    "types#[method]directory-entry-stream.read-directory-entry"(this) => call.next_entry(this)?;
}

impl Call<'_> {
    pub(super) fn now(&self) -> u64 {
        self.host.clock.wall()
    }

    fn inode(&self, descriptor: Handle) -> Outcome<Inode> {
        Ok(self.handles.get::<Descriptor>(descriptor)?.inode)
    }

    /// A file that was opened for `access`.
    fn file(&self, descriptor: Handle, access: u8) -> Outcome<Inode> {
        let Descriptor { inode, flags } = *self.handles.get(descriptor)?;
        match self.host.fs.metadata(inode)?.kind {
            Kind::Directory => Err(Error::IsDirectory.into()),
            _ if flags & access == 0 => Err(Stop::code("bad-descriptor")),
            _ => Ok(inode),
        }
    }

    fn lookup(&self, directory: Handle, how: u8, path: &str) -> Outcome<Inode> {
        Ok(self.host.fs.lookup(self.inode(directory)?, path, how & FOLLOW_SYMLINKS != 0)?)
    }

    fn open(&mut self, from: Inode, how: u8, path: &str, open: u8, flags: u8) -> Outcome<Handle> {
        let how = Open {
            follow: how & FOLLOW_SYMLINKS != 0,
            create: open & 1 != 0,
            directory: open & 2 != 0,
            exclusive: open & 4 != 0,
            truncate: open & 8 != 0,
            write: flags & WRITE != 0,
        };
        let inode = self.host.fs.open(from, path, how, self.now())?;
        self.handles.insert(Descriptor { inode, flags })
    }

    /// The bytes, and whether the file ended before there were enough.
    fn read_at(&self, descriptor: Handle, len: u64, position: u64) -> Outcome<(Vec<u8>, bool)> {
        let mut bytes = vec![0; at_most(len, PIECE_BYTES)];
        let count = self.host.fs.read_at(self.file(descriptor, READ)?, position, &mut bytes)?;
        let ended = count < bytes.len();
        bytes.truncate(count);
        Ok((bytes, ended))
    }

    fn stat(&self, inode: Inode) -> Outcome<Value<'static>> {
        let stat = self.host.fs.metadata(inode)?;
        let [accessed, modified, changed] =
            [stat.accessed, stat.modified, stat.changed].map(|ns| Some(datetime(ns)));
        Ok((descriptor_type(stat.kind), stat.links, stat.size, accessed, modified, changed).into())
    }

    fn set_times(&mut self, inode: Inode, accessed: Value, modified: Value) -> Outcome {
        let choose = |timestamp: Value| -> Outcome<_> {
            Ok(match timestamp.into_case()? {
                ("no-change", _) => None,
                ("now", _) => Some(self.now()),
                (_, given) => Some(nanoseconds(given.decode()?)),
            })
        };
        let (accessed, modified) = (choose(accessed)?, choose(modified)?);
        Ok(self.host.fs.set_times(inode, accessed, modified, self.now())?)
    }

    fn list(&mut self, directory: Inode) -> Outcome<Handle> {
        self.host.fs.list(directory, u64::MAX).map(drop)?;
        self.handles.insert(Listing { directory, cookie: AFTER_DOTS })
    }

    fn next_entry(&mut self, listing: Handle) -> Outcome<Option<(Value<'static>, String)>> {
        self.handles.edit(listing, |listing: &mut Listing| {
            let mut lines = self.host.fs.list(listing.directory, listing.cookie)?;
            Ok(lines.next().map(|line| {
                listing.cookie = line.cookie;
                (descriptor_type(line.kind), line.name.to_owned())
            }))
        })
    }
}

fn descriptor_type(kind: Kind) -> Value<'static> {
    let name = match kind {
        Kind::File => "regular-file",
        Kind::Directory => "directory",
        Kind::Symlink => "symbolic-link",
        Kind::Null => "character-device",
    };
    Value::case(name, ())
}

impl From<NameError> for Stop {
    fn from(error: NameError) -> Self {
        match error {
            NameError::Other(error) => error.into(),
            NameError::CrossDevice => Self::code("cross-device"),
            NameError::Busy => Self::code("busy"),
        }
    }
}

pub(super) fn error_code(error: Error) -> &'static str {
    match error {
        Error::WouldBlock => "would-block",
        Error::Invalid => "invalid",
        Error::TooManyOpen => "quota",
        Error::NotGranted => "access",
        Error::Refused | Error::Reset => "io",
        Error::BrokenPipe => "pipe",
        Error::NotFound => "no-entry",
        Error::Exists => "exist",
        Error::NotDirectory => "not-directory",
        Error::IsDirectory => "is-directory",
        Error::NotEmpty => "not-empty",
        Error::NameTooLong => "name-too-long",
        Error::Loop => "loop",
        Error::ReadOnly => "read-only",
        Error::NoSpace => "insufficient-space",
        Error::Forbidden => "not-permitted",
    }
}

convert!(struct Descriptor as stored::OpenNode { inode, flags });
convert!(struct Listing as stored::Listing { directory, cookie });
