//! `wasi:io/poll`.

use driftwood_component::{Value, Violation};

use super::handles::{Handle, Kind, Resource};
use super::http::Future;
use super::ingress::{Connection, Event};
use super::streams::{Input, Output};
use super::{Call, Outcome, Stop, functions};
use crate::format::{convert, stored};
use crate::host::{Instant, Interest, Timer};

#[derive(Clone, Copy)]
pub(super) enum Pollable {
    At(Instant),
    /// Whatever that resource waits for by the time it is polled.
    Of(Handle),
    On(Event),
}

functions! { call;
    "poll#poll"(pollables) => Value::list(call.poll(pollables)?);
    "poll#[method]pollable.block"(pollable) => drop(call.poll(vec![pollable])?);
    "poll#[method]pollable.ready"(pollable) => call.is_ready(*call.handles.get(pollable)?);
}

impl Call<'_> {
    pub(super) fn subscribe<T: Kind>(&mut self, handle: Handle) -> Outcome<Handle> {
        self.handles.get::<T>(handle)?;
        self.handles.insert(Pollable::Of(handle))
    }

    fn poll(&mut self, handles: Vec<Handle>) -> Outcome<Vec<u32>> {
        if handles.is_empty() {
            return Err(Violation("there is nothing to wait for").into());
        }
        let (mut ready, mut expired) = (Vec::new(), Vec::new());
        for (index, handle) in (0..).zip(handles) {
            let pollable = *self.handles.get(handle)?;
            match pollable {
                _ if !self.is_ready(pollable) => {}
                Pollable::At(_) => expired.push(index),
                Pollable::Of(_) | Pollable::On(_) => ready.push(index),
            }
        }
        // Input comes first, so that a guest late for both sees the answer before its timeout.
        ready.append(&mut expired);
        if ready.is_empty() { Err(Stop::Block) } else { Ok(ready) }
    }

    fn is_ready(&mut self, pollable: Pollable) -> bool {
        let resource = match pollable {
            Pollable::At(instant) => return self.host.poll_timer(Timer::At(instant)),
            Pollable::On(Event::Acceptable) => return self.host.poll(Interest::Accept),
            Pollable::Of(handle)
            | Pollable::On(Event::Readable(handle) | Event::Writable(handle)) => {
                self.handles.find(handle)
            }
        };
        let interest = match resource {
            Some(Resource::Input(Input::Stdin)) => Interest::Stdin,
            Some(Resource::Input(Input::Socket(socket))) => Interest::Read(*socket),
            Some(Resource::Output(Output::Socket(socket))) => Interest::Write(*socket),
            Some(Resource::Connection(Connection(socket))) => match pollable {
                Pollable::On(Event::Writable(_)) => Interest::Write(*socket),
                _ => Interest::Read(*socket),
            },
            Some(Resource::Tcp(tcp)) if tcp.is_listening() => Interest::Accept,
            Some(Resource::Tcp(tcp)) => match tcp.socket() {
                Some(socket) => Interest::Dial(socket),
                None => return true,
            },
            Some(
                Resource::Input(Input::Body(exchange))
                | Resource::Future(Future::Response(exchange)),
            ) => return self.exchanges.poll(*exchange, self.host),
            // That includes what has been closed.
            _ => return true,
        };
        if let Interest::Write(socket) = interest {
            self.host.handle_poll_for_room(socket);
        }
        self.host.poll(interest)
    }
}

convert!(enum Pollable as stored::Pollable { At(instant), Of(handle), On(event) });
