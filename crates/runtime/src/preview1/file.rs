//! Calls on open files and directories.

use super::descriptors::{File, Object};
use super::errno::Errno;
use super::fd::{CHARACTER_DEVICE, STREAM_SOCKET};
use super::memory::{Iovecs, words};
use super::{Call, Done};
use crate::host::{Inode, Kind};

/// Our own flag for the calls that set times: the first time is a mode. A new import would keep a module from running at level 2.
const SET_MODE: u32 = 16;
/// Likewise, with a user and a group in place of the two times.
const SET_OWNER: u32 = 32;

pub(super) fn filetype(kind: Kind) -> u8 {
    match kind {
        Kind::Null => CHARACTER_DEVICE,
        Kind::Directory => 3,
        Kind::File => 4,
        Kind::Symlink => 7,
    }
}

impl Call<'_> {
    pub fn fd_pread(&mut self, fd: u32, at: u32, count: u32, position: u64, read_out: u32) -> Done {
        let mut file = File { position, ..*self.fds.seekable(fd)? };
        let read = self.read_file(&mut file, Iovecs { at, count })?;
        Ok(self.memory.write_size(read_out, read)?)
    }

    pub fn fd_pwrite(
        &mut self,
        fd: u32,
        at: u32,
        count: u32,
        position: u64,
        written_out: u32,
    ) -> Done {
        let mut file = File { position, ..*self.fds.seekable(fd)? };
        let written = self.write_file(&mut file, Iovecs { at, count })?;
        Ok(self.memory.write_size(written_out, written)?)
    }

    pub fn fd_seek(&mut self, fd: u32, delta: u64, whence: u32, position_out: u32) -> Done {
        let file = self.fds.seekable(fd)?;
        let base = match whence {
            0 => 0,
            1 => file.position,
            2 => self.host.fs.metadata(file.inode)?.size,
            _ => return Err(Errno::Invalid.into()),
        };
        let position = base.checked_add_signed(delta.cast_signed());
        file.position =
            position.filter(|position| position.cast_signed() >= 0).ok_or(Errno::Invalid)?;
        Ok(self.memory.write(position_out, &file.position.to_le_bytes())?)
    }

    pub fn fd_tell(&mut self, fd: u32, position_out: u32) -> Done {
        self.fd_seek(fd, 0, 1, position_out)
    }

    pub fn fd_advise(&mut self, fd: u32, _position: u64, _len: u64, _advice: u32) -> Done {
        Ok(self.fds.seekable(fd).map(drop)?)
    }

    pub fn fd_allocate(&mut self, fd: u32, position: u64, len: u64) -> Done {
        let size = self.host.fs.metadata(self.fds.inode(fd)?)?.size;
        self.fd_filestat_set_size(fd, size.max(position.saturating_add(len)))
    }

    /// There is nothing to do: files are as durable as the rest of the program.
    pub fn fd_sync(&mut self, fd: u32) -> Done {
        Ok(self.fds.get(fd).map(drop)?)
    }

    pub fn fd_datasync(&mut self, fd: u32) -> Done {
        self.fd_sync(fd)
    }

    pub fn fd_filestat_get(&mut self, fd: u32, out: u32) -> Done {
        let filetype = match self.fds.get(fd)?.object {
            Object::Root | Object::File(_) => return self.write_filestat(self.fds.inode(fd)?, out),
            Object::Stdin | Object::Console(_) => CHARACTER_DEVICE,
            Object::Listener | Object::Socket(_) => STREAM_SOCKET,
        };
        Ok(self.memory.write(out, &words::<64>(&[0, fd.into(), filetype.into(), 1, 0, 0, 0, 0]))?)
    }

    pub fn fd_filestat_set_size(&mut self, fd: u32, size: u64) -> Done {
        match self.fds.get(fd)?.object {
            Object::File(file) if file.write && size.cast_signed() >= 0 => {
                Ok(self.host.fs.set_len(file.inode, size, self.host.clock.wall())?)
            }
            _ => Err(Errno::Invalid.into()),
        }
    }

    pub fn fd_filestat_set_times(
        &mut self,
        fd: u32,
        accessed: u64,
        modified: u64,
        which: u32,
    ) -> Done {
        self.set_times(self.fds.inode(fd)?, accessed, modified, which)
    }

    /// A full buffer, even one that ends inside an entry, tells the guest that there is more.
    pub fn fd_readdir(&mut self, fd: u32, at: u32, len: u32, cookie: u64, used_out: u32) -> Done {
        let out = self.memory.bytes_mut(at, len)?;
        let mut used = 0;
        for line in self.host.fs.list(self.fds.inode(fd)?, cookie)? {
            let name_and_type = line.name.len() as u64 | u64::from(filetype(line.kind)) << 32;
            for part in
                [&words::<24>(&[line.cookie, line.inode.0, name_and_type]), line.name.as_bytes()]
            {
                let count = part.len().min(out.len() - used);
                out[used..used + count].copy_from_slice(&part[..count]);
                used += count;
            }
            if used == out.len() {
                break;
            }
        }
        Ok(self.memory.write_size(used_out, used)?)
    }

    pub fn read_file(&mut self, file: &mut File, iovecs: Iovecs) -> Result<usize, Errno> {
        if !file.read {
            return Err(Errno::BadDescriptor);
        }
        self.memory.transfer(iovecs, |out| {
            let read = self.host.fs.read_at(file.inode, file.position, out)?;
            file.position += read as u64;
            Ok(read)
        })
    }

    pub fn write_file(&mut self, file: &mut File, iovecs: Iovecs) -> Result<usize, Errno> {
        if !file.write {
            return Err(Errno::BadDescriptor);
        }
        self.memory.transfer(iovecs, |bytes| {
            let written =
                self.host.fs.write_at(file.inode, file.position, bytes, self.host.clock.wall())?;
            file.position += written as u64;
            Ok(written)
        })
    }

    pub fn write_filestat(&mut self, inode: Inode, out: u32) -> Done {
        let stat = self.host.fs.metadata(inode)?;
        // WASI has no permissions, so the mode goes in the padding after the type. sdk/go reads it there.
        let mode = if self.host.fs.keeps_details() { stat.kind.mode_bits() | stat.mode } else { 0 };
        // So does the group, and the user goes in the upper half of the device.
        let kind = u64::from(filetype(stat.kind))
            | u64::from(mode) << 16
            | u64::from(stat.owner.group) << 32;
        let fields = [
            1 | u64::from(stat.owner.user) << 32,
            stat.inode.0,
            kind,
            stat.links,
            stat.size,
            stat.accessed,
            stat.modified,
            stat.changed,
        ];
        Ok(self.memory.write(out, &words::<64>(&fields))?)
    }

    /// `which` has two bits for each time: set it as given, or set it to now.
    pub fn set_times(&mut self, inode: Inode, accessed: u64, modified: u64, which: u32) -> Done {
        let now = self.host.clock.wall();
        if which == SET_MODE && self.host.fs.keeps_details() {
            return Ok(self.host.fs.set_mode(inode, (accessed & 0o7777) as u16, now)?);
        }
        if which == SET_OWNER && self.host.fs.keeps_details() {
            return Ok(self.host.fs.set_owner(inode, accessed, modified, now)?);
        }
        let choose = |bits, given| match bits {
            0 => Ok(None),
            1 => Ok(Some(given)),
            2 => Ok(Some(now)),
            _ => Err(Errno::Invalid),
        };
        let (accessed, modified) = (choose(which & 3, accessed)?, choose(which >> 2, modified)?);
        Ok(self.host.fs.set_times(inode, accessed, modified, now)?)
    }
}
