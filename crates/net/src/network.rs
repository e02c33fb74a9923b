//! The traits through which nodes reach the network, and their TCP implementation.

use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::sync::Arc;

use async_trait::async_trait;
use driftwood_tls::{Certificate, Role, Roles};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::datagram::{DatagramReceiver, DatagramSender, udp_receiver, udp_sender};

/// A client that finds the accept queue full waits a second to retry, and a burst of connections
/// fills a short queue.
const BACKLOG: i32 = 4096;

/// Makes ordered, reliable byte connections between nodes, and may carry datagrams too.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Dials `host:port`. It may hang, so callers bring a timeout.
    async fn connect(&self, address: &str) -> io::Result<Socket>;

    /// The same, but it fails if whoever answers may not act as `role`.
    async fn connect_to(&self, role: Role, address: &str) -> io::Result<Socket> {
        let socket = self.connect(address).await?;
        socket.roles.check_server(role.into()).map_err(io::Error::other)?;
        Ok(socket)
    }

    /// The first half of [`connect`](Self::connect), which takes no work of the peer's process.
    async fn reach(&self, address: &str) -> io::Result<Socket> {
        self.connect(address).await
    }

    /// The second half, in which both ends prove who they are.
    async fn authenticate(&self, _address: &str, reached: Socket) -> io::Result<Socket> {
        Ok(reached)
    }

    /// Listens on `host:port`.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Both ends of a connection within this process.
    fn pair(&self) -> io::Result<(Socket, Socket)> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Makes a listener of plain TCP into one of this network.
    fn protect(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        listener
    }

    /// Sends to `address`, which is not looked up. Datagrams get none of a connection's protection.
    fn datagram_sender(&self, _address: &str) -> io::Result<Box<dyn DatagramSender>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Receives on `host:port`.
    async fn datagram_receiver(&self, _address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// A listening end of a [`Network`].
#[async_trait]
pub trait Listener: Send + 'static {
    /// Waits for the next connection. Cancel safe.
    async fn accept(&mut self) -> io::Result<Socket>;

    /// The port that it listens on.
    fn port(&self) -> u16;
}

/// What the kernel has accepted from a writer, and the peer has not yet acknowledged.
pub trait SendQueue: Send + Sync {
    /// Its size, which is zero once the connection is dead.
    fn bytes(&self) -> usize;

    /// The same, with what a reset has thrown away.
    fn undelivered_bytes(&self) -> usize;
}

/// What the kernel has received, and the reader has not yet taken.
pub trait ReceiveQueue: Send + Sync {
    /// From now on a reader is woken only by so many bytes, or by the connection's end.
    fn set_wake_bytes(&self, bytes: usize);

    /// Has the next read take whatever there is, though that has woken nobody.
    fn look(&self);
}

/// A connection, which closes once all of its parts are dropped.
pub struct Socket {
    /// Bytes from the peer.
    pub reader: Box<dyn AsyncRead + Send + Unpin>,
    /// Bytes to the peer.
    pub writer: Box<dyn AsyncWrite + Send + Unpin>,
    /// What the peer may act as. Only TLS narrows this down.
    pub roles: Roles,
    /// What the peer has shown to a listener under TLS.
    pub certificate: Option<Certificate>,
    /// Only on networks that can tell.
    pub send_queue: Option<Arc<dyn SendQueue>>,
    /// Only on networks where that saves anything.
    pub receive_queue: Option<Arc<dyn ReceiveQueue>>,
    /// Which of a name's addresses was dialled, on networks that look names up.
    pub peer: Option<SocketAddr>,
    /// Open for as long as all the parts are, on networks whose sockets another process can be given.
    pub descriptor: Option<RawFd>,
}

impl Socket {
    /// Splits any byte stream.
    pub fn new(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            roles: Roles::ALL,
            certificate: None,
            send_queue: None,
            receive_queue: None,
            peer: None,
            descriptor: None,
        }
    }

    fn tcp(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let peer = stream.peer_addr().ok();
        let (reader, writer) = stream.into_split();
        Ok(Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            roles: Roles::ALL,
            certificate: None,
            send_queue: None,
            receive_queue: None,
            peer,
            descriptor: None,
        })
    }
}

/// Plain TCP, and UDP.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        Socket::tcp(TcpStream::connect(address).await?)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = TcpListener::bind(address).await?;
        SockRef::from(&listener).listen(BACKLOG)?;
        Ok(Box::new(listener))
    }

    fn datagram_sender(&self, address: &str) -> io::Result<Box<dyn DatagramSender>> {
        udp_sender(address)
    }

    async fn datagram_receiver(&self, address: &str) -> io::Result<Box<dyn DatagramReceiver>> {
        udp_receiver(address).await
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Socket> {
        Socket::tcp(TcpListener::accept(self).await?.0)
    }

    fn port(&self) -> u16 {
        self.local_addr().map_or(0, |address| address.port())
    }
}
