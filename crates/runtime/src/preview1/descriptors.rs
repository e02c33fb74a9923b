//! The table of open descriptors.

use super::errno::Errno;
use crate::format::{convert, stored};
use crate::host::{Channel, Inode, SocketId};

const MAX_DESCRIPTORS: usize = 1024;

pub(crate) struct Descriptors(Vec<Option<Descriptor>>);

#[derive(Clone, Copy)]
pub(super) struct Descriptor {
    pub object: Object,
    pub flags: Flags,
}

/// WASI's `fdflags`.
#[derive(Clone, Copy, Default)]
pub(super) struct Flags(pub u32);

#[derive(Clone, Copy)]
pub(super) enum Object {
    Stdin,
    Console(Channel),
    /// The one preopened directory.
    Root,
    File(File),
    Listener,
    Socket(SocketId),
}

/// An open file or directory.
#[derive(Clone, Copy)]
pub(super) struct File {
    pub inode: Inode,
    pub position: u64,
    pub read: bool,
    pub write: bool,
}

impl Flags {
    pub fn new(bits: u32) -> Result<Self, Errno> {
        if bits < 1 << 5 { Ok(Self(bits)) } else { Err(Errno::Invalid) }
    }

    pub fn append(self) -> bool {
        self.0 & 1 != 0
    }

    pub fn nonblocking(self) -> bool {
        self.0 & 4 != 0
    }
}

impl Default for Descriptors {
    fn default() -> Self {
        let objects = [
            Object::Stdin,
            Object::Console(Channel::Stdout),
            Object::Console(Channel::Stderr),
            Object::Root,
        ];
        Self(objects.map(|object| Some(Descriptor { object, flags: Flags::default() })).into())
    }
}

impl Descriptors {
    pub(super) fn get(&self, fd: u32) -> Result<Descriptor, Errno> {
        self.0.get(fd as usize).copied().flatten().ok_or(Errno::BadDescriptor)
    }

    pub(super) fn get_mut(&mut self, fd: u32) -> Result<&mut Descriptor, Errno> {
        self.0.get_mut(fd as usize).and_then(Option::as_mut).ok_or(Errno::BadDescriptor)
    }

    /// The file or directory behind `fd`.
    pub(super) fn inode(&self, fd: u32) -> Result<Inode, Errno> {
        match self.get(fd)?.object {
            Object::Root => Ok(Inode::ROOT),
            Object::File(file) => Ok(file.inode),
            _ => Err(Errno::BadDescriptor),
        }
    }

    pub(super) fn seekable(&mut self, fd: u32) -> Result<&mut File, Errno> {
        match &mut self.get_mut(fd)?.object {
            Object::File(file) => Ok(file),
            _ => Err(Errno::NotSeekable),
        }
    }

    pub(super) fn socket(&self, fd: u32) -> Result<SocketId, Errno> {
        match self.get(fd)?.object {
            Object::Socket(socket) => Ok(socket),
            Object::Listener => Err(Errno::NotConnected),
            _ => Err(Errno::NotSocket),
        }
    }

    /// Gives the lowest free number to what `open` makes, calling it only if there is one.
    pub(super) fn insert(
        &mut self,
        flags: Flags,
        open: impl FnOnce() -> Result<Object, Errno>,
    ) -> Result<usize, Errno> {
        let fd = self.0.iter().position(Option::is_none).unwrap_or(self.0.len());
        if fd == MAX_DESCRIPTORS {
            return Err(Errno::TooManyOpen);
        }
        let descriptor = Some(Descriptor { object: open()?, flags });
        self.0.resize(self.0.len().max(fd + 1), None);
        self.0[fd] = descriptor;
        Ok(fd)
    }

    pub(super) fn remove(&mut self, fd: u32) -> Result<Descriptor, Errno> {
        self.0.get_mut(fd as usize).and_then(Option::take).ok_or(Errno::BadDescriptor)
    }
}

convert!(struct Descriptors(Vec<Option<stored::Descriptor>>));
convert!(struct Descriptor as stored::Descriptor { object, flags });
convert!(struct Flags(u32));
convert!(enum Object as stored::Object {
    Stdin, Console(channel), Root, File(file), Listener, Socket(socket),
});
convert!(struct File as stored::File { inode, position, read, write });
