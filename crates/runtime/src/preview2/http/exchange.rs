//! One request and its answer, on a connection of their own.
//!
//! The host sends no request until it is whole, so the body is gathered here and gets a length. The
//! connection closes as soon as the answer has been read, whatever handles the guest still holds.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_http::Body;

use super::peek::{self, Found};
use crate::format::{Malformed, convert, require, stored};
use crate::host::{Error, Host, Interest, SocketId};

/// Bounds all the bodies that are being written.
const UPLOAD_BUDGET_BYTES: usize = 64 << 20;

/// How many answers may lie unread although they have arrived whole. Each holds a stream, and
/// JavaScript that looks only at a status never lets go of the body.
const MAX_UNREAD_ANSWERS: usize = 128;

/// Never reused.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::preview2) struct ExchangeId(u64);

#[derive(Default)]
pub(in crate::preview2) struct Exchanges {
    all: BTreeMap<ExchangeId, Exchange>,
    /// Those that are [`Exchange::Reading`].
    reading: BTreeSet<ExchangeId>,
    last: ExchangeId,
    upload_bytes: usize,
}

enum Exchange {
    Writing(Box<Outgoing>),
    Awaiting { socket: SocketId, bodiless: bool },
    Reading { socket: SocketId, next: Body },
    Done,
    Failed(Error),
}

struct Outgoing {
    body: Vec<u8>,
    promised_bytes: Option<u64>,
    finished: bool,
    submitted: Option<(SocketId, Head)>,
}

pub(super) struct Head {
    /// All but the length and the empty line.
    pub lines: Vec<u8>,
    pub awaits_body: bool,
    /// Whether servers expect a length even when it is zero.
    pub states_length: bool,
    pub bodiless_answer: bool,
}

/// The request.
impl Exchanges {
    pub(super) fn begin(&mut self, promised_bytes: Option<u64>) -> ExchangeId {
        self.last.0 += 1;
        let outgoing =
            Outgoing { body: Vec::new(), promised_bytes, finished: false, submitted: None };
        self.all.insert(self.last, Exchange::Writing(outgoing.into()));
        self.last
    }

    pub(super) fn submit(&mut self, id: ExchangeId, socket: SocketId, head: Head, host: &mut Host) {
        let Some(Exchange::Writing(outgoing)) = self.all.get_mut(&id) else {
            return host.net.close(socket);
        };
        outgoing.finished |= !head.awaits_body;
        outgoing.submitted = Some((socket, head));
        self.discard_oldest_unread(host);
        self.send_if_whole(id, host);
    }

    pub fn upload(&mut self, id: ExchangeId, bytes: &[u8], host: &mut Host) -> Result<(), Error> {
        let outgoing = match self.all.get_mut(&id) {
            Some(Exchange::Writing(outgoing)) if !outgoing.finished => outgoing,
            _ if bytes.is_empty() => return Ok(()),
            _ => return Err(Error::BrokenPipe),
        };
        let len = (outgoing.body.len() + bytes.len()) as u64;
        if outgoing.promised_bytes.is_some_and(|promised| len > promised) {
            return Err(self.fail(id, Error::Invalid, host));
        }
        if self.upload_bytes + bytes.len() > UPLOAD_BUDGET_BYTES {
            return Err(self.fail(id, Error::NoSpace, host));
        }
        self.upload_bytes += bytes.len();
        outgoing.body.extend_from_slice(bytes);
        self.send_if_whole(id, host);
        Ok(())
    }

    pub(super) fn finish_upload(&mut self, id: ExchangeId, host: &mut Host) -> Result<(), Error> {
        if let Some(Exchange::Writing(outgoing)) = self.all.get_mut(&id) {
            if outgoing
                .promised_bytes
                .is_some_and(|promised| promised != outgoing.body.len() as u64)
            {
                return Err(self.fail(id, Error::Invalid, host));
            }
            outgoing.finished = true;
            self.send_if_whole(id, host);
        }
        Ok(())
    }

    /// Fails an exchange whose body is incomplete, so that a partial request is never sent.
    pub fn abandon_upload(&mut self, id: ExchangeId, host: &mut Host) {
        if matches!(self.all.get(&id), Some(Exchange::Writing(outgoing)) if !outgoing.is_whole()) {
            self.fail(id, Error::BrokenPipe, host);
        }
    }

    fn send_if_whole(&mut self, id: ExchangeId, host: &mut Host) {
        let Some(Exchange::Writing(outgoing)) = self.all.get_mut(&id) else { return };
        let whole = outgoing.is_whole();
        let Some((socket, mut head)) = outgoing.submitted.take_if(|_| whole) else { return };
        if head.states_length || !outgoing.body.is_empty() {
            head.lines.extend(format!("content-length: {}\r\n", outgoing.body.len()).as_bytes());
        }
        head.lines.extend(b"\r\n");
        let sent = [&head.lines, &outgoing.body].map(|bytes| host.send_whole(socket, bytes));
        host.net.shut_write(socket);
        self.replace(id, Some(Exchange::Awaiting { socket, bodiless: head.bodiless_answer }), host);
        if let [Err(error), _] | [_, Err(error)] = sent {
            self.fail(id, error, host);
        }
    }
}

/// The answer.
impl Exchanges {
    /// Whether reading its head, or then its body, would get anywhere.
    pub fn poll(&self, id: ExchangeId, host: &mut Host) -> bool {
        let error = match self.all.get(&id) {
            Some(Exchange::Writing(_)) => return false,
            Some(&Exchange::Awaiting { socket, bodiless }) => {
                parse_unread(socket, host, |bytes| peek::head(bytes, bodiless)).err()
            }
            Some(&Exchange::Reading { socket, next }) => {
                parse_unread(socket, host, |bytes| peek::body(bytes, next, 1)).err()
            }
            _ => None,
        };
        error != Some(Error::WouldBlock)
    }

    pub(super) fn read_head(
        &mut self,
        id: ExchangeId,
        host: &mut Host,
    ) -> Result<peek::Head, Error> {
        match self.all.get(&id) {
            Some(Exchange::Writing(_)) => Err(Error::WouldBlock),
            Some(&Exchange::Awaiting { socket, bodiless }) => {
                self.consume(id, socket, host, |bytes| peek::head(bytes, bodiless))
            }
            _ => Err(self.failure(id).unwrap_or(Error::Reset)),
        }
    }

    /// `None` at the end.
    pub fn read_body(
        &mut self,
        id: ExchangeId,
        len: usize,
        host: &mut Host,
    ) -> Result<Option<Vec<u8>>, Error> {
        match self.all.get(&id) {
            Some(Exchange::Reading { .. }) if len == 0 => Ok(Some(Vec::new())),
            Some(&Exchange::Reading { socket, next }) => {
                let bytes = self.consume(id, socket, host, |bytes| peek::body(bytes, next, len))?;
                Ok(Some(bytes).filter(|bytes| !bytes.is_empty()))
            }
            Some(Exchange::Done) => Ok(None),
            _ => Err(self.failure(id).unwrap_or(Error::Reset)),
        }
    }

    pub(super) fn failure(&self, id: ExchangeId) -> Option<Error> {
        if let Some(Exchange::Failed(error)) = self.all.get(&id) { Some(*error) } else { None }
    }

    pub fn remove(&mut self, id: ExchangeId, host: &mut Host) {
        self.replace(id, None, host);
    }

    /// If the guest later reads the discarded answer, it gets an error.
    fn discard_oldest_unread(&mut self, host: &mut Host) {
        let has_arrived = |id: &&ExchangeId| {
            let socket = self.all.get(id).and_then(Exchange::socket);
            socket.is_some_and(|socket| host.net.is_ending(socket))
        };
        let mut unread = self.reading.iter().filter(has_arrived);
        if let Some(&oldest) = unread.next().filter(|_| unread.count() >= MAX_UNREAD_ANSWERS) {
            self.fail(oldest, Error::TooManyOpen, host);
        }
    }

    fn consume<T>(
        &mut self,
        id: ExchangeId,
        socket: SocketId,
        host: &mut Host,
        find: impl FnOnce(&[u8]) -> Result<Found<T>, Error>,
    ) -> Result<T, Error> {
        let Found { item, consumed, next } = match parse_unread(socket, host, find) {
            Ok(found) => found,
            Err(Error::WouldBlock) => return Err(Error::WouldBlock),
            Err(error) => return Err(self.fail(id, error, host)),
        };
        host.net.consume(socket, consumed);
        let done = next.is_complete();
        let exchange = if done { Exchange::Done } else { Exchange::Reading { socket, next } };
        self.replace(id, Some(exchange), host);
        Ok(item)
    }

    fn fail(&mut self, id: ExchangeId, error: Error, host: &mut Host) -> Error {
        self.replace(id, Some(Exchange::Failed(error)), host);
        error
    }

    /// Changes an exchange's state, and releases the socket and the upload budget that it no longer
    /// needs.
    fn replace(&mut self, id: ExchangeId, new: Option<Exchange>, host: &mut Host) {
        let keeps_socket = new.as_ref().and_then(Exchange::socket).is_some();
        match new {
            Some(Exchange::Reading { .. }) => self.reading.insert(id),
            _ => self.reading.remove(&id),
        };
        let old = match new {
            Some(new) => self.all.insert(id, new),
            None => self.all.remove(&id),
        };
        if let Some(Exchange::Writing(outgoing)) = &old {
            self.upload_bytes -= outgoing.body.len();
        }
        if let Some(socket) = old.as_ref().and_then(Exchange::socket).filter(|_| !keeps_socket) {
            host.net.close(socket);
        }
    }
}

impl Exchange {
    fn socket(&self) -> Option<SocketId> {
        match self {
            Self::Writing(outgoing) => outgoing.submitted.as_ref().map(|(socket, _)| *socket),
            Self::Awaiting { socket, .. } | Self::Reading { socket, .. } => Some(*socket),
            Self::Done | Self::Failed(_) => None,
        }
    }
}

impl Outgoing {
    /// A guest that has stated a length may wait for the answer before it finishes the body.
    fn is_whole(&self) -> bool {
        self.finished || self.promised_bytes == Some(self.body.len() as u64)
    }
}

/// What `find` makes of the unread bytes. If it needs more, the call will wake when they come.
fn parse_unread<T>(
    socket: SocketId,
    host: &mut Host,
    find: impl FnOnce(&[u8]) -> Result<T, Error>,
) -> Result<T, Error> {
    let unread = host.net.readable(socket).unwrap_or_default();
    match (unread.len(), find(unread)) {
        (len, Err(Error::WouldBlock)) if host.poll(Interest::More(socket, len)) => {
            Err(Error::Reset)
        }
        (_, found) => found,
    }
}

convert!(struct ExchangeId(u64));
convert!(struct Exchanges as stored::Exchanges {
    all, last,
} without { reading, upload_bytes } then Self::indexed);
convert!(enum Exchange as stored::Exchange {
    Writing(outgoing), Awaiting { socket, bodiless }, Reading { socket, next }, Done, Failed(error),
});
convert!(struct Outgoing as stored::Outgoing { body, promised_bytes, finished, submitted });
convert!(struct Head as stored::Head { lines, awaits_body, states_length, bodiless_answer });

impl Exchanges {
    fn indexed(mut self) -> Result<Self, Malformed> {
        for (id, exchange) in &self.all {
            require(*id <= self.last, "an exchange has a number that was never issued")?;
            match exchange {
                Exchange::Writing(outgoing) => self.upload_bytes += outgoing.body.len(),
                Exchange::Reading { .. } => _ = self.reading.insert(*id),
                Exchange::Awaiting { .. } | Exchange::Done | Exchange::Failed(_) => {}
            }
        }
        Ok(self)
    }
}
