//! `wasi:io/streams` and `wasi:io/error`.
//!
//! Whatever is written belongs to the host at once, so flushing has nothing to wait for.

use driftwood_component::{Value, Violation};

use super::handles::Handle;
use super::http::ExchangeId;
use super::{Call, Outcome, Stop, functions};
use crate::host::{Channel, Error, Inode, Interest, SocketId};

/// The most that one read gives, and that one write may hold.
pub(super) const PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub(super) enum Input {
    Stdin,
    Socket(SocketId),
    File {
        inode: Inode,
        position: u64,
    },
    Body(ExchangeId),
    /// It has reported a failure.
    Closed,
}

#[derive(Clone, Copy)]
pub(super) enum Output {
    Stdout,
    Stderr,
    Socket(SocketId),
    /// Without a position, it appends.
    File {
        inode: Inode,
        position: Option<u64>,
    },
    Upload(ExchangeId),
    /// It has reported a failure.
    Closed,
}

/// Why a stream failed.
#[derive(Clone, Copy)]
pub(super) struct Failure(pub Error);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Blocking,
    Immediate,
}

use Mode::{Blocking, Immediate};

use crate::format::{convert, stored};

functions! { call;
    "error#[method]error.to-debug-string"(this) => {
        format!("{:?}", call.handles.get::<Failure>(this)?.0)
    };
    "streams#[method]input-stream.read"(this, len) => call.read(this, len, Immediate)?;
    "streams#[method]input-stream.blocking-read"(this, len) => call.read(this, len, Blocking)?;
    "streams#[method]input-stream.skip"(this, len) => call.read(this, len, Immediate)?.len() as u64;
    "streams#[method]input-stream.blocking-skip"(this, len) => {
        call.read(this, len, Blocking)?.len() as u64
    };
    "streams#[method]input-stream.subscribe"(this) => call.subscribe::<Input>(this)?;
    "streams#[method]output-stream.check-write"(this) => call.permit(this, Immediate)? as u64;
    "streams#[method]output-stream.write"(this, bytes) => call.write(this, bytes, Immediate)?;
    "streams#[method]output-stream.blocking-write-and-flush"(this, bytes) => {
        call.write(this, bytes, Blocking)?
    };
    "streams#[method]output-stream.write-zeroes"(this, len) => {
        call.write(this, &zeroes(len), Immediate)?
    };
    "streams#[method]output-stream.blocking-write-zeroes-and-flush"(this, len) => {
        call.write(this, &zeroes(len), Blocking)?
    };
    "streams#[method]output-stream.flush"(this) => call.permit(this, Immediate).map(drop)?;
    "streams#[method]output-stream.blocking-flush"(this) => call.permit(this, Blocking).map(drop)?;
    "streams#[method]output-stream.splice"(this, from, len) => {
        call.splice(this, from, len, Immediate)?
    };
    "streams#[method]output-stream.blocking-splice"(this, from, len) => {
        call.splice(this, from, len, Blocking)?
    };
    "streams#[method]output-stream.subscribe"(this) => call.subscribe::<Output>(this)?;
}

impl Call<'_> {
    fn read(&mut self, stream: Handle, len: u64, mode: Mode) -> Outcome<Vec<u8>> {
        let mut input = *self.handles.get::<Input>(stream)?;
        let outcome = match self.receive(&mut input, at_most(len, PIECE_BYTES)) {
            Ok(bytes) => bytes.ok_or_else(|| Stop::code("closed")),
            Err(Error::WouldBlock) if mode == Blocking => Err(Stop::Block),
            Err(Error::WouldBlock) => Ok(Vec::new()),
            Err(error) => {
                input = Input::Closed;
                Err(self.failure(error)?)
            }
        };
        self.handles.set(stream, input).and(outcome)
    }

    /// `None` at the end.
    fn receive(&mut self, input: &mut Input, len: usize) -> Result<Option<Vec<u8>>, Error> {
        // Even a read of zero bytes must report whether the stream has ended.
        let available = match *input {
            Input::Closed => return Ok(None),
            Input::Body(exchange) => return self.exchanges.read_body(exchange, len, self.host),
            Input::Stdin => self.host.console.unread_stdin(),
            Input::Socket(socket) => self.host.net.unread(socket),
            Input::File { inode, position } => {
                at_most(self.host.fs.metadata(inode)?.size.saturating_sub(position), PIECE_BYTES)
            }
        };
        let mut bytes = vec![0; available.min(len)];
        match input {
            Input::Stdin => self.host.read_stdin(&mut bytes).map(drop)?,
            Input::Socket(socket) => self.host.receive(*socket, &mut bytes).map(drop)?,
            Input::File { inode, position } => {
                *position += self.host.fs.read_at(*inode, *position, &mut bytes)? as u64;
            }
            Input::Body(_) | Input::Closed => {}
        }
        Ok((available > 0).then_some(bytes))
    }

    /// How much the next write may hold.
    fn permit(&mut self, stream: Handle, mode: Mode) -> Outcome<usize> {
        let room = match *self.handles.get::<Output>(stream)? {
            Output::Closed => return Err(Stop::code("closed")),
            Output::Socket(socket) => {
                self.host.poll(Interest::Write(socket));
                self.host.net.room(socket)
            }
            _ => Ok(PIECE_BYTES),
        };
        match room {
            Ok(_) => Ok(PIECE_BYTES),
            Err(Error::WouldBlock) if mode == Blocking => Err(Stop::Block),
            Err(Error::WouldBlock) => Ok(0),
            Err(error) => Err(self.fail_output(stream, error)?),
        }
    }

    fn write(&mut self, stream: Handle, bytes: &[u8], mode: Mode) -> Outcome {
        if bytes.len() > self.permit(stream, mode)? {
            return Err(Violation("it was given more than `check-write` permits").into());
        }
        let mut output = *self.handles.get::<Output>(stream)?;
        match self.send(&mut output, bytes) {
            Ok(()) => self.handles.set(stream, output),
            Err(error) => Err(self.fail_output(stream, error)?),
        }
    }

    fn send(&mut self, output: &mut Output, bytes: &[u8]) -> Result<(), Error> {
        match output {
            Output::Stdout => _ = self.host.print(Channel::Stdout, bytes),
            Output::Stderr => _ = self.host.print(Channel::Stderr, bytes),
            Output::Socket(socket) => self.host.send_whole(*socket, bytes)?,
            Output::File { inode, position } => {
                let at = position.unwrap_or(self.host.fs.metadata(*inode)?.size);
                let written = self.host.fs.write_at(*inode, at, bytes, self.host.clock.wall())?;
                *position = position.map(|at| at + written as u64);
            }
            Output::Upload(exchange) => self.exchanges.upload(*exchange, bytes, self.host)?,
            Output::Closed => return Err(Error::BrokenPipe),
        }
        Ok(())
    }

    fn splice(&mut self, to: Handle, from: Handle, len: u64, mode: Mode) -> Outcome<u64> {
        let len = len.min(self.permit(to, mode)? as u64);
        let bytes = self.read(from, len, mode)?;
        self.write(to, &bytes, Immediate).map(|()| bytes.len() as u64)
    }

    fn fail_output(&mut self, stream: Handle, error: Error) -> Outcome<Stop> {
        self.handles.set(stream, Output::Closed)?;
        self.failure(error)
    }

    fn failure(&mut self, error: Error) -> Outcome<Stop> {
        Ok(Stop::Fail(Value::case("last-operation-failed", self.handles.insert(Failure(error))?)))
    }
}

pub(super) fn at_most(len: u64, most: usize) -> usize {
    usize::try_from(len).map_or(most, |len| len.min(most))
}

/// Capped at one byte over the limit, which is enough for `write` to refuse it.
fn zeroes(len: u64) -> Vec<u8> {
    vec![0; at_most(len, PIECE_BYTES + 1)]
}

convert!(struct Failure(stored::Error));
convert!(enum Input as stored::Input {
    Stdin, Socket(socket), File { inode, position }, Body(exchange), Closed,
});
convert!(enum Output as stored::Output {
    Stdout, Stderr, Socket(socket), File { inode, position }, Upload(exchange), Closed,
});
