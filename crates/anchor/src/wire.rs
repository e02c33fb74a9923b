//! A connection to a user or a server, with or without TLS, in a form that can be handed over.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use driftwood_net::Socket;
use driftwood_tls::Records;
use tokio::io::{AsyncRead, AsyncWrite, Join, ReadBuf, join};

use crate::egress::Lease;
use crate::outside;

const WRITE_BYTES_MAX: usize = 64 << 10;
/// A peer can send records that hold no data, and must not keep a thread with them.
const READS_PER_TURN: usize = 4;

pub struct Wire {
    pub socket: Socket,
    pub tls: Option<Box<Records>>,
    /// The local port, if this process has dialled the connection.
    pub _lease: Option<Box<Lease>>,
}

type Halves<'a> =
    Join<&'a mut (dyn AsyncRead + Send + Unpin), &'a mut (dyn AsyncWrite + Send + Unpin)>;

impl Wire {
    pub fn plain(socket: Socket) -> Self {
        Self::new(socket, None)
    }

    pub fn new(socket: Socket, tls: Option<Box<Records>>) -> Self {
        Self { socket, tls, _lease: None }
    }

    /// The socket as one stream, for a handshake.
    pub fn bare(&mut self) -> Halves<'_> {
        join(&mut *self.socket.reader, &mut *self.socket.writer)
    }

    /// What the kernel has been given, and the peer has not acknowledged.
    pub fn queued_bytes(&self) -> usize {
        self.socket.send_queue.as_ref().map_or(0, |queue| queue.bytes())
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| !tls.unsent().is_empty()) {
            match ready!(Pin::new(&mut self.socket.writer).poll_write(cx, tls.unsent()))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => tls.handle_sent(count),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, tls, .. } = self.get_mut();
        let Some(tls) = tls else { return Pin::new(&mut socket.reader).poll_read(cx, buffer) };
        for _ in 0..READS_PER_TURN {
            if let Some(read) = tls.read(buffer.remaining(), |data| buffer.put_slice(data)) {
                return Poll::Ready(read);
            }
            if tls.has_backlog() {
                tls.handle_received(&[]);
                break;
            }
            let is_open = ready!(outside::poll_read(&mut socket.reader, cx, |bytes| {
                tls.handle_received(bytes);
                !bytes.is_empty()
            }))?;
            if !is_open {
                // Anybody on the path can end a TCP connection, so this is no clean end.
                let problem = "peer closed connection without sending TLS close_notify";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, problem)));
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let wire = self.get_mut();
        ready!(wire.poll_send(cx))?;
        let Some(tls) = &mut wire.tls else {
            return Pin::new(&mut wire.socket.writer).poll_write(cx, bytes);
        };
        let count = bytes.len().min(WRITE_BYTES_MAX);
        Poll::Ready(tls.write(&bytes[..count]).map(|()| count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket.writer).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(tls) = &mut self.tls {
            tls.close()?;
        }
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket.writer).poll_shutdown(cx)
    }
}
