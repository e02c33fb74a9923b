//! Sockets, with the calls that WASI 0.1 lacks.

use super::descriptors::{Flags, Object};
use super::errno::{Errno, Stop};
use super::memory::Iovecs;
use super::{Call, Done};

const RECEIVE_PEEK: u32 = 1;

impl Call<'_> {
    pub fn listen(&mut self, fd_out: u32) -> Done {
        let fd = self.fds.insert(Flags::default(), || Ok(Object::Listener))?;
        Ok(self.memory.write_size(fd_out, fd)?)
    }

    pub fn connect(&mut self, address: u32, len: u32, fd_out: u32) -> Done {
        self.open_socket(address, len, fd_out, false)
    }

    /// Like `connect`, for a guest that then asks [`Self::dialled`]. The socket polls as writable once that knows.
    pub fn dial(&mut self, address: u32, len: u32, fd_out: u32) -> Done {
        self.open_socket(address, len, fd_out, true)
    }

    /// Whether the connection could be made, or `EAGAIN` until the anchor has said.
    pub fn dialled(&mut self, fd: u32) -> Done {
        Ok(self.host.net.dial_outcome(self.fds.socket(fd)?)?)
    }

    fn open_socket(&mut self, address: u32, len: u32, fd_out: u32, awaits_dial: bool) -> Done {
        let address = self.memory.str(address, len)?;
        let fd = self.fds.insert(Flags::default(), || {
            let socket = self.host.connect(address)?;
            if awaits_dial {
                self.host.net.await_dial(socket);
            }
            Ok(Object::Socket(socket))
        })?;
        Ok(self.memory.write_size(fd_out, fd)?)
    }

    pub fn encrypts(&mut self, address: u32, len: u32, answer_out: u32) -> Done {
        let encrypts = self.host.encrypts(self.memory.str(address, len)?).map_err(Errno::from)?;
        Ok(self.memory.write_size(answer_out, encrypts.into())?)
    }

    pub fn sock_accept(&mut self, listener: u32, flags: u32, fd_out: u32) -> Done {
        let listener = self.fds.get(listener)?;
        match listener.object {
            Object::Listener => {}
            Object::Socket(_) => return Err(Errno::Invalid.into()),
            _ => return Err(Errno::NotSocket.into()),
        }
        let fd = self.fds.insert(Flags::new(flags)?, || Ok(Object::Socket(self.host.accept()?)));
        let fd =
            fd.map_err(|errno| Stop::unless_nonblocking(errno, listener.flags.nonblocking()))?;
        Ok(self.memory.write_size(fd_out, fd)?)
    }

    /// `WAITALL` is accepted and may return less, as it does on POSIX when a signal arrives.
    pub fn sock_recv(
        &mut self,
        fd: u32,
        at: u32,
        count: u32,
        flags: u32,
        read_out: u32,
        flags_out: u32,
    ) -> Done {
        let socket = self.fds.socket(fd)?;
        if flags & RECEIVE_PEEK == 0 {
            self.fd_read(fd, at, count, read_out)?;
        } else {
            let nonblocking = self.fds.get(fd)?.flags.nonblocking();
            let first = Iovecs { at, count: count.min(1) };
            let seen = self.memory.transfer(first, |out| Ok(self.host.peek(socket, out)?));
            let seen = seen.map_err(|errno| Stop::unless_nonblocking(errno, nonblocking))?;
            self.memory.write_size(read_out, seen)?;
        }
        Ok(self.memory.write(flags_out, &[0, 0])?)
    }

    pub fn sock_send(
        &mut self,
        fd: u32,
        at: u32,
        count: u32,
        _flags: u32,
        written_out: u32,
    ) -> Done {
        self.fds.socket(fd)?;
        self.fd_write(fd, at, count, written_out)
    }

    pub fn sock_shutdown(&mut self, fd: u32, how: u32) -> Done {
        // Go shuts a listener down before it closes it.
        if let Object::Listener = self.fds.get(fd)?.object {
            return Ok(());
        }
        let socket = self.fds.socket(fd)?;
        if !(1..=3).contains(&how) {
            return Err(Errno::Invalid.into());
        }
        if how & 1 != 0 {
            self.host.net.shut_read(socket);
        }
        if how & 2 != 0 {
            self.host.net.shut_write(socket);
        }
        Ok(())
    }
}
