//! Mutual TLS, on which only members of the cluster can connect.

use std::io;

use async_trait::async_trait;
use driftwood_tls::{Acceptor, Certificate, Credentials, Roles};
use tokio::io::{BufReader, join};

use crate::pre_auth::PreAuthQueue;
use crate::{DatagramReceiver, DatagramSender, Listener, Network, Socket, Tcp};

/// rustls asks for 4 KiB at a time, which must not be a system call each on a busy link.
const READ_BYTES: usize = 32 << 10;

/// TCP on which each end shows a certificate from the cluster's authority.
#[derive(Clone, Debug)]
pub struct MutualTls(pub Credentials);

#[async_trait]
impl Network for MutualTls {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let Socket { reader, writer, peer, .. } = buffered(Tcp.connect(address).await?);
        let stream = self.0.connector().secure(address, join(reader, writer)).await?;
        let shown = Certificate::of_peer(stream.get_ref().1);
        let roles = shown.as_ref().map_or(Roles::NONE, Certificate::roles);
        Ok(Socket { roles, peer, ..Socket::new(stream) })
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(self.protect(Tcp.listen(address).await?))
    }

    fn protect(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        let acceptor = self.0.for_members().clone();
        let authenticate = move |socket| accept_tls(acceptor.clone(), buffered(socket));
        Box::new(PreAuthQueue::new(listener, authenticate))
    }

    fn datagram_sender(&self, address: &str) -> io::Result<Box<dyn DatagramSender>> {
        Tcp.datagram_sender(address)
    }

    async fn datagram_receiver(&self, address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
        Tcp.datagram_receiver(address).await
    }
}

/// Yields only those connections that complete a handshake.
pub fn with_tls(listener: Box<dyn Listener>, acceptor: Acceptor) -> Box<dyn Listener> {
    Box::new(PreAuthQueue::new(listener, move |socket| accept_tls(acceptor.clone(), socket)))
}

async fn accept_tls(acceptor: Acceptor, socket: Socket) -> Option<Socket> {
    let secured = acceptor.secure(join(socket.reader, socket.writer)).await;
    // Not a warning, or unauthenticated clients could fill the disk with them.
    let (stream, certificate) =
        secured.inspect_err(|error| tracing::debug!(%error, "a handshake failed")).ok()?;
    let roles = certificate.as_ref().map_or(Roles::NONE, Certificate::roles);
    Some(Socket { roles, certificate, send_queue: socket.send_queue, ..Socket::new(stream) })
}

fn buffered(socket: Socket) -> Socket {
    Socket { reader: Box::new(BufReader::with_capacity(READ_BYTES, socket.reader)), ..socket }
}
