//! Mutual TLS, on which only members of the cluster can connect.

use std::io;
use std::sync::LazyLock;

use async_trait::async_trait;
use driftwood_tls::{Acceptor, Certificate, Credentials, Roles};
use tokio::io::{BufReader, join};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

use crate::pre_auth::PreAuthQueue;
use crate::{DatagramReceiver, DatagramSender, Listener, Network, Socket, Tcp};

/// rustls asks for 4 KiB at a time, which must not be a system call each on a busy link.
const READ_BYTES: usize = 32 << 10;
const HANDSHAKE_THREADS_MAX: usize = 4;

/// Where callers' handshakes are answered. A fleet makes hundreds at once, and on a listener's own
/// thread their arithmetic would hold up an anchor's events or the leader's ticks.
static HANDSHAKES: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(cores.div_ceil(2).min(HANDSHAKE_THREADS_MAX))
        .thread_name("handshakes")
        .build()
        .expect("a runtime with no driver needs only threads")
});

/// TCP on which each end shows a certificate from the cluster's authority.
#[derive(Clone, Debug)]
pub struct MutualTls(pub Credentials);

#[async_trait]
impl Network for MutualTls {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        self.authenticate(address, self.reach(address).await?).await
    }

    async fn reach(&self, address: &str) -> io::Result<Socket> {
        Tcp.connect(address).await
    }

    async fn authenticate(&self, address: &str, reached: Socket) -> io::Result<Socket> {
        let Socket { reader, writer, peer, .. } = buffered(reached);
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
    // The set ends the handshake if the queue evicts this caller.
    let (mut handshake, stream) = (JoinSet::new(), join(socket.reader, socket.writer));
    handshake.spawn_on(async move { acceptor.secure(stream).await }, HANDSHAKES.handle());
    let secured = handshake.join_next().await?.ok()?;
    // Not a warning, or unauthenticated clients could fill the disk with them.
    let (stream, certificate) =
        secured.inspect_err(|error| tracing::debug!(%error, "a handshake failed")).ok()?;
    let roles = certificate.as_ref().map_or(Roles::NONE, Certificate::roles);
    Some(Socket { roles, certificate, send_queue: socket.send_queue, ..Socket::new(stream) })
}

fn buffered(socket: Socket) -> Socket {
    Socket { reader: Box::new(BufReader::with_capacity(READ_BYTES, socket.reader)), ..socket }
}

#[cfg(test)]
mod tests {
    use driftwood_tls::Authority;
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    fn member() -> Credentials {
        let dir = tempfile::tempdir().unwrap();
        let own = dir.path().join("a");
        Authority::open(dir.path()).unwrap().issue(&["a"], Roles::ALL, &own).unwrap();
        Credentials::load(&own).unwrap()
    }

    #[tokio::test]
    async fn a_handshake_is_answered_while_its_listeners_thread_does_other_work() {
        let (member, (near, far)) = (member(), duplex(1 << 16));
        let mut accepted = Box::pin(accept_tls(member.for_members().clone(), Socket::new(far)));
        assert!(futures::poll!(&mut accepted).is_pending());
        let dialled = member.connector().secure("a:1", near);
        let dialled = tokio::time::timeout(std::time::Duration::from_secs(60), dialled).await;
        let _stream = dialled.expect("nobody answered").unwrap();
        assert!(accepted.await.unwrap().certificate.is_some());
    }

    #[tokio::test]
    async fn a_handshake_that_is_given_up_closes_its_socket() {
        let (mut near, far) = duplex(1 << 16);
        let mut accepted = Box::pin(accept_tls(member().for_members().clone(), Socket::new(far)));
        assert!(futures::poll!(&mut accepted).is_pending());
        drop(accepted);
        assert_eq!(near.read(&mut [0]).await.unwrap(), 0);
    }
}
