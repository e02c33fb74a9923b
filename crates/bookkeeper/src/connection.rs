//! Frames to and from one bookie, over any kind of stream.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes, BytesMut};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_util::io::poll_read_buf;

use crate::proto::wire::{Frame, Response};

const PARTS_PER_WRITE: usize = 64;
const MIN_READ_BYTES: usize = 1024;
/// A machine that loses power closes no connection. Without probes, a writer would keep a spare
/// ledger whose bookie has restarted, and whose seal then needs both of the others.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(5))
    .with_retries(12);

/// A connection to a bookie.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

/// A way to reach bookies.
///
/// Safety rests on a stream leading to one bookie *process* and ending with it, so nothing in
/// between may reconnect on its own.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Connects to the bookie at `address`. The caller supplies the time limit.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    /// Whether a connection to `address` can be opened, at the least cost to the bookie.
    async fn accepts(&self, address: &str) -> bool {
        self.connect(address).await.is_ok()
    }
}

/// Plain TCP.
#[derive(Clone, Copy, Debug)]
pub struct Tcp;

#[async_trait]
impl Transport for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(dial(address).await?))
    }
}

async fn dial(address: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(stream)
}

/// Has no task of its own: bytes move only while it is polled, on the poller's thread.
pub struct Connection {
    stream: Box<dyn Stream>,
    unsent: VecDeque<Bytes>,
    received: BytesMut,
    moved_bytes: usize,
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream, unsent: VecDeque::new(), received: BytesMut::new(), moved_bytes: 0 }
    }

    /// The next response, unless no byte moves either way for the time of `silence`.
    pub async fn response(&mut self, silence: Duration) -> Option<io::Result<Response>> {
        let mut alarm = pin!(sleep(silence));
        poll_fn(|cx| {
            let before = self.moved_bytes;
            if let Poll::Ready(response) = self.poll_response(cx) {
                return Poll::Ready(Some(response));
            }
            if self.moved_bytes != before {
                alarm.set(sleep(silence));
            }
            alarm.as_mut().poll(cx).map(|()| None)
        })
        .await
    }

    /// The caller bounds how much is queued.
    pub fn queue(&mut self, frame: Frame) {
        self.unsent.extend(frame.into_iter().filter(|part| !part.is_empty()));
    }

    /// Sends what it can, and returns the next response.
    pub fn poll_response(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Response>> {
        // Whether or not all was sent, the answers must be read, or both ends could block.
        let _: Poll<()> = self.poll_send(cx)?;
        loop {
            if let Some(response) = Response::take(&mut self.received).map_err(io::Error::other)? {
                return Poll::Ready(Ok(response));
            }
            if self.received.len() == self.received.capacity() || self.received.is_empty() {
                self.received.reserve(MIN_READ_BYTES);
            }
            match ready!(poll_read_buf(Pin::new(&mut self.stream), cx, &mut self.received))? {
                0 => return Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
                bytes => self.moved_bytes += bytes,
            }
        }
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let mut slices = [IoSlice::new(&[]); PARTS_PER_WRITE];
            slices
                .iter_mut()
                .zip(&self.unsent)
                .for_each(|(slice, part)| *slice = IoSlice::new(part));
            let slices = &slices[..self.unsent.len().min(PARTS_PER_WRITE)];
            let mut written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices))?;
            if written == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
            self.moved_bytes += written;
            while let Some(part) = self.unsent.pop_front_if(|part| part.len() <= written) {
                written -= part.len();
            }
            if let Some(part) = self.unsent.front_mut() {
                part.advance(written);
            }
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;

    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    /// Unlike a socket filter, this needs no privilege.
    fn drop_packets_below_ttl(stream: &TcpStream, ttl: libc::c_int) {
        let (value, bytes) = ((&raw const ttl).cast(), size_of_val(&ttl).try_into().unwrap());
        // SAFETY: the socket is open, and `value` points at `bytes` bytes.
        let status = unsafe {
            libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MINTTL, value, bytes)
        };
        assert_eq!(status, 0, "{}", io::Error::last_os_error());
    }

    #[tokio::test]
    async fn an_idle_connection_ends_once_the_bookies_machine_has_lost_power_and_come_back() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = dial(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (bookie, _) = listener.accept().await.unwrap();

        // The bookie's kernel forgets the connection, and its reset is dropped.
        drop_packets_below_ttl(&stream, 255);
        SockRef::from(&bookie).set_linger(Some(Duration::ZERO)).unwrap();
        drop(bookie);
        drop_packets_below_ttl(&stream, 0);

        let mut connection = Connection::new(Box::new(stream));
        let end = timeout(Duration::from_secs(60), poll_fn(|cx| connection.poll_response(cx)));
        let error = end.await.expect("the connection has not ended").err();
        assert_eq!(error.map(|error| error.kind()), Some(ErrorKind::ConnectionReset));
    }
}
