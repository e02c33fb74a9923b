//! What keeps a guest from closing requests faster than they can be delivered.
//!
//! | Requests that wait | A new connection to their target | A further request to their server or child |
//! |---|---|---|
//! | below 1,024 and 32 MiB | is made at once | is taken |
//! | from there on | is queued, as by a server that is slow to accept | is taken |
//! | from 8,192 on | the same | fails to be written, and is logged |
//!
//! A connection that has been made takes every write. Libraries keep what a write does not take, and report it
//! as sent, since no kernel refuses the first bytes of a connection.

use super::http::Connection;
use super::{Net, Socket, SocketId};
use crate::host::Instant;

/// Nothing says yet which child a connection to an app is for, and a child that is full must hold up no other.
/// It is long enough for a child that is merely slower than its parent to take a call.
const CHILDREN_WAIT_NS: u64 = 250_000_000;

/// A connection that is queued takes no write.
#[derive(Clone, Copy)]
pub(super) struct Queued {
    /// Whether its guest waits to hear that it is made.
    pub awaits_dial: bool,
    /// When it is made in any case.
    pub until: Option<Instant>,
}

impl Net {
    pub(super) fn queue_if_crowded(&mut self, socket: SocketId, now: Instant) {
        if let Some(Socket::Http(connection)) = self.sockets.get(&socket)
            && self.streams.accounts_for_requests()
            && self.streams.has_too_many_closed(&connection.rule().to)
        {
            let until = connection.rule().to.app().map(|_| now.saturating_add(CHILDREN_WAIT_NS));
            self.queued.insert(socket, Queued { awaits_dial: false, until });
        }
    }

    /// Journals from before the record `AccountForRequests` held up every write in place of that.
    pub(super) fn blocks_writes(&self, socket: SocketId, connection: &Connection) -> bool {
        match self.streams.accounts_for_requests() {
            true => self.queued.contains_key(&socket),
            false => self.streams.has_too_many_closed(&connection.rule().to),
        }
    }

    pub(in crate::host) fn let_queued_through(&mut self, now: Instant) {
        self.queued.retain(|socket, queued| {
            let Some(Socket::Http(connection)) = self.sockets.get(socket) else { return false };
            queued.until.is_none_or(|until| now < until)
                && self.streams.has_too_many_closed(&connection.rule().to)
        });
    }

    /// When the guest's clock must move next, for the sake of a queued connection.
    pub fn queue_deadline(&self) -> Option<Instant> {
        self.queued.values().filter_map(|it| it.until).min()
    }

    /// How many more requests may wait, as closed ones or behind others on their connections.
    pub(super) fn room_for_requests(&self) -> usize {
        let pipelined = self.sockets.values().map(|socket| match socket {
            Socket::Http(connection) => connection.pipelined_requests(),
            Socket::Stream(_) => 0,
        });
        self.streams.room_for_closed().saturating_sub(pipelined.sum())
    }
}
