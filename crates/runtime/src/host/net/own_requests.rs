//! Requests to `http://self.driftwood`. Each waits for a record with its answer.

use super::{InvalidArrival, Net, Socket, SocketId};

impl Net {
    /// One that has no answer yet.
    pub fn own_request(&self) -> Option<(SocketId, &bytes::Bytes)> {
        self.to_own_host.iter().find_map(|id| match &self.sockets[id] {
            Socket::Http(connection) => Some((*id, connection.own_request()?)),
            Socket::Stream(_) => None,
        })
    }

    pub(in crate::host) fn answer_own_request(
        &mut self,
        socket: SocketId,
        answer: &[u8],
    ) -> Result<(), InvalidArrival> {
        match self.sockets.get_mut(&socket) {
            Some(Socket::Http(connection)) if connection.own_request().is_some() => {
                connection.answer_own_request(answer);
                Ok(())
            }
            _ => Err(InvalidArrival),
        }
    }

    pub(super) fn find_own_connections(&mut self) {
        let is_own = |it: &Socket| matches!(it, Socket::Http(it) if it.rule().to.is_own_host());
        let own = self.sockets.iter().filter(|(_, socket)| is_own(socket));
        self.to_own_host = own.map(|(id, _)| *id).collect();
    }
}
