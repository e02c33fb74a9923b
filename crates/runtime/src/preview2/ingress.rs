//! `driftwood:host/ingress`: connections in and out, for guests that cannot wait on a pollable.
//!
//! A JavaScript engine polls only for its own timers and requests. Without this, its guest would
//! have to look for input at intervals, journaling each look and never falling asleep. The
//! interface is defined in `sdk/js/wit/world.wit`.

use driftwood_component::{Value, Violation};

use super::handles::Handle;
use super::poll::Pollable;
use super::streams::PIECE_BYTES;
use super::{Call, Outcome, Stop, functions};
use crate::format::{convert, stored};
use crate::host::{Error, SocketId};

pub(super) const INTERFACE: &str = "driftwood:host/ingress@0.1.0";

#[derive(Clone, Copy)]
pub(super) struct Connection(pub SocketId);

/// What a timer can be made to wait for in place of its deadline.
#[derive(Clone, Copy)]
pub(super) enum Event {
    Acceptable,
    Readable(Handle),
    Writable(Handle),
}

functions! { call;
    "ingress#accept"() => match call.host.accept() {
        Ok(socket) => Some(call.handles.insert(Connection(socket))?),
        Err(_) => None,
    };
    "ingress#connect"(address) => call.open_connection(address)?;
    "ingress#read"(connection) => call.read_connection(connection)?;
    "ingress#write"(connection, bytes) => call.write_connection(connection, bytes)?;
    "ingress#shutdown"(connection) => call.host.net.shut_write(call.handles.get::<Connection>(connection)?.0);
    "ingress#close"(connection) => call.host.net.close(call.handles.take::<Connection>(connection)?.0);
    "ingress#tie-next-timer"(event: Value) => call.tie_next_timer(event)?;
}

impl Call<'_> {
    fn open_connection(&mut self, address: &str) -> Outcome<Handle> {
        let reason = match self.host.connect(address) {
            Ok(socket) => return self.handles.insert(Connection(socket)),
            Err(Error::NotGranted) => "no rule in driftwood.toml allows it",
            Err(Error::TooManyOpen) => "too many connections are open",
            Err(_) => "that is not a host and a port",
        };
        Err(Stop::Fail(reason.to_owned().into()))
    }

    fn read_connection(&mut self, connection: Handle) -> Outcome<Option<Vec<u8>>> {
        let Connection(socket) = *self.handles.get(connection)?;
        let mut bytes = vec![0; self.host.net.unread(socket).clamp(1, PIECE_BYTES)];
        match self.host.receive(socket, &mut bytes) {
            Ok(count) => {
                bytes.truncate(count);
                Ok((count > 0).then_some(bytes))
            }
            Err(Error::WouldBlock) => Ok(Some(Vec::new())),
            Err(_) => Err(Stop::plain()),
        }
    }

    fn write_connection(&mut self, connection: Handle, bytes: &[u8]) -> Outcome<bool> {
        let Connection(socket) = *self.handles.get(connection)?;
        if bytes.len() > PIECE_BYTES {
            return Err(Violation("it was given more than 64 KiB").into());
        }
        match self.host.net.room(socket).and_then(|_| self.host.send_whole(socket, bytes)) {
            Ok(()) => Ok(true),
            Err(Error::WouldBlock) => Ok(false),
            Err(_) => Err(Stop::plain()),
        }
    }

    fn tie_next_timer(&mut self, event: Value) -> Outcome {
        *self.tie = Some(match event.into_case()? {
            ("readable", connection) => Event::Readable(connection.decode()?),
            ("writable", connection) => Event::Writable(connection.decode()?),
            _ => Event::Acceptable,
        });
        Ok(())
    }

    /// A pollable for `deadline`, or for the event that has been tied to it.
    pub(super) fn timer(&mut self, deadline: u64) -> Outcome<Handle> {
        self.handles.insert(self.tie.take().map_or(Pollable::At(deadline), Pollable::On))
    }
}

convert!(struct Connection(u64));
convert!(enum Event as stored::Event { Acceptable, Readable(handle), Writable(handle) });
