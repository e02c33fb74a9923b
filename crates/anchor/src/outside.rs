//! Sockets to users and upstream servers.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_net::{Listener, Network, ReceiveQueue, SendQueue, Socket};
use driftwood_tasks::yield_turn;
use driftwood_tls::Roles;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream, lookup_host};

use crate::fallback::dial_any;
use crate::wire::Wire;

const READ_BYTES: usize = 16 << 10;
/// When an anchor dies, all its users reconnect to the others at once.
const BACKLOG: i32 = 4096;
const PAIR_TIMEOUT: Duration = Duration::from_millis(100);
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);

/// TCP whose connections are reset when dropped, unless they were shut down first.
///
/// The kernel does the resetting, so it holds after `kill -9` too: a peer never mistakes the
/// anchor's death for the end of an answer. A stand-in for this network should do the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutsideTcp;

impl OutsideTcp {
    /// Connects to whichever of `addresses` answers.
    pub(crate) async fn connect_to(addresses: &[SocketAddr]) -> io::Result<Socket> {
        Resetting::socket(dial_any(addresses, TcpStream::connect).await?)
    }

    /// Both ends of a connection over loopback, on which nothing has to be waited for.
    ///
    /// All use one listener. A port that has been listened on is kept from every dial, to any server,
    /// until a minute after the close.
    fn loopback_pair() -> io::Result<(Socket, Socket)> {
        static LISTENER: Mutex<Option<std::net::TcpListener>> = Mutex::new(None);
        let mut kept = LISTENER.lock();
        if let Some(Ok(pair)) = kept.as_ref().map(Self::pair_on) {
            return Ok(pair);
        }
        Self::pair_on(kept.insert(std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?))
    }

    fn pair_on(listener: &std::net::TcpListener) -> io::Result<(Socket, Socket)> {
        let near = std::net::TcpStream::connect_timeout(&listener.local_addr()?, PAIR_TIMEOUT)?;
        let (far, caller) = listener.accept()?;
        if caller != near.local_addr()? {
            return Err(io::Error::other("another process has connected in our place"));
        }
        let adopt = |stream: std::net::TcpStream| {
            stream.set_nonblocking(true)?;
            Resetting::socket(TcpStream::from_std(stream)?)
        };
        Ok((adopt(near)?, adopt(far)?))
    }

    /// Accepts users on a socket that is listening already.
    pub fn listener(listener: TcpListener) -> Box<dyn Listener> {
        Box::new(ResettingListener(listener))
    }

    /// A connection that another process has set up. Its options are left as they are, since that
    /// process may yet go on with it.
    pub fn inherit(descriptor: OwnedFd) -> io::Result<Socket> {
        Ok(Resetting::wrap(TcpStream::from_std(descriptor.into())?))
    }
}

#[async_trait]
impl Network for OutsideTcp {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        Self::connect_to(&Vec::from_iter(lookup_host(address).await?)).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = TcpListener::bind(address).await?;
        SockRef::from(&listener).listen(BACKLOG)?;
        Ok(Self::listener(listener))
    }

    fn pair(&self) -> io::Result<(Socket, Socket)> {
        Self::loopback_pair()
    }
}

struct ResettingListener(TcpListener);

#[async_trait]
impl Listener for ResettingListener {
    async fn accept(&mut self) -> io::Result<Socket> {
        Resetting::socket(self.0.accept().await?.0)
    }

    fn port(&self) -> u16 {
        self.0.port()
    }
}

#[derive(Clone)]
struct Resetting(Arc<Shared>);

struct Shared {
    stream: Mutex<TcpStream>,
    /// See [`ReceiveQueue::look`].
    must_look: AtomicBool,
}

impl Resetting {
    fn socket(stream: TcpStream) -> io::Result<Socket> {
        let options = SockRef::from(&stream);
        options.set_linger(Some(Duration::ZERO))?;
        options.set_tcp_keepalive(&KEEPALIVE)?;
        stream.set_nodelay(true)?;
        Ok(Self::wrap(stream))
    }

    fn wrap(stream: TcpStream) -> Socket {
        let (peer, descriptor) = (stream.peer_addr().ok(), Some(stream.as_raw_fd()));
        let shared = Self(Arc::new(Shared { stream: stream.into(), must_look: false.into() }));
        Socket {
            send_queue: Some(Arc::new(shared.clone())),
            receive_queue: Some(Arc::new(shared.clone())),
            peer,
            descriptor,
            reader: Box::new(shared.clone()),
            writer: Box::new(shared),
            roles: Roles::ALL,
            certificate: None,
        }
    }
}

impl SendQueue for Resetting {
    fn bytes(&self) -> usize {
        let has_peer = self.0.stream.lock().peer_addr().is_ok();
        if has_peer { self.undelivered_bytes() } else { 0 }
    }

    fn undelivered_bytes(&self) -> usize {
        let stream = self.0.stream.lock();
        let mut bytes: libc::c_int = 0;
        // SAFETY: the descriptor is open, and this request (`SIOCOUTQ`) writes one `int`.
        unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        usize::try_from(bytes).unwrap_or(0)
    }
}

impl ReceiveQueue for Resetting {
    fn set_wake_bytes(&self, bytes: usize) {
        let bytes = libc::c_int::try_from(bytes).unwrap_or(1);
        let (socket, size) = (self.0.stream.lock().as_raw_fd(), libc::c_int::BITS / 8);
        let (level, name) = (libc::SOL_SOCKET, libc::SO_RCVLOWAT);
        // SAFETY: the descriptor is open, and this option is one `int`.
        unsafe { libc::setsockopt(socket, level, name, (&raw const bytes).cast(), size) };
    }

    fn look(&self) {
        self.0.must_look.store(true, Ordering::Relaxed);
    }
}

impl AsyncRead for Resetting {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut stream = self.0.stream.lock();
        if self.0.must_look.swap(false, Ordering::Relaxed) {
            // SAFETY: the kernel only initializes bytes.
            match SockRef::from(&*stream).recv(unsafe { buffer.unfilled_mut() }) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                read => {
                    let count = read?;
                    // SAFETY: it has written so many.
                    unsafe { buffer.assume_init(count) };
                    buffer.advance(count);
                    return Poll::Ready(Ok(()));
                }
            }
        }
        Pin::new(&mut *stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Resetting {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.stream.lock()).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        SockRef::from(&*self.0.stream.lock()).set_linger(None)?;
        Pin::new(&mut *self.0.stream.lock()).poll_shutdown(cx)
    }
}

/// Reads into the stack, so that an idle socket owns no buffer. At the end `take` gets no bytes.
pub fn poll_read<T>(
    reader: &mut (dyn AsyncRead + Send + Unpin),
    cx: &mut Context<'_>,
    take: impl FnOnce(&[u8]) -> T,
) -> Poll<io::Result<T>> {
    let mut space = [MaybeUninit::uninit(); READ_BYTES];
    let mut buffer = ReadBuf::uninit(&mut space);
    ready!(Pin::new(reader).poll_read(cx, &mut buffer))?;
    Poll::Ready(Ok(take(buffer.filled())))
}

/// Adds at least one byte to `buffer`. Cancel safe.
pub async fn read_more(
    reader: &mut (dyn AsyncRead + Send + Unpin),
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.reserve(1024);
    match reader.read_buf(buffer).await? {
        0 => Err(closed()),
        _ => Ok(()),
    }
}

pub fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")
}

/// Closes cleanly, and waits for the peer to: unread input would turn the close into a reset.
pub async fn close_gracefully(mut wire: Wire) -> io::Result<()> {
    wire.shutdown().await?;
    while poll_fn(|cx| poll_read(&mut wire, cx, <[u8]>::len)).await? > 0 {
        yield_turn().await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::coop::unconstrained;

    use super::*;

    #[tokio::test]
    async fn calls_to_children_take_no_listening_port_each_and_survive_a_stranger() {
        let port = || OutsideTcp.pair().unwrap().0.peer.unwrap();
        let first = port();
        assert_eq!([port(), port()], [first; 2]);
        let _stranger = std::net::TcpStream::connect(first).unwrap();
        let (mut near, mut far) = OutsideTcp.pair().unwrap();
        near.writer.write_u8(7).await.unwrap();
        assert_eq!(far.reader.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_peer_that_floods_a_closing_connection_does_not_keep_the_thread() {
        let flood = tokio::io::join(tokio::io::repeat(0).take(1 << 20), tokio::io::sink());
        let closing = close_gracefully(Wire::plain(Socket::new(flood)));
        assert!(unconstrained(closing).now_or_never().is_none());
    }
}
