//! Writes a request to its server.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::hub::Port;
use crate::wire::Wire;

/// How much of a prompt is copied or written before other tasks get a turn.
pub const SLICE_BYTES: usize = 64 << 10;
/// A server that has answered, and then takes nothing for this long, does not want the rest.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel has no event for a send queue that has emptied.
const QUEUE_POLL_EVERY: Duration = Duration::from_millis(10);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Upload {
    unsent: Bytes,
    /// Whether all was written, once it is over.
    has_succeeded: Option<bool>,
}

impl Upload {
    pub fn new(request: Bytes) -> Self {
        Self { unsent: request, has_succeeded: None }
    }

    pub fn is_over(&self) -> bool {
        self.has_succeeded.is_some()
    }

    pub fn is_done(&self) -> bool {
        self.has_succeeded == Some(true)
    }

    /// The kernel reports a reset once. If a write got that report, a read finds an ordinary end.
    pub fn has_failed(&self) -> bool {
        self.has_succeeded == Some(false)
    }

    /// Whether the server's machine has acknowledged all of it.
    pub fn is_delivered(&self, wire: &Wire) -> bool {
        self.is_done() && wire.socket.send_queue.iter().all(|it| it.undelivered_bytes() == 0)
    }

    /// How much the server's machine has yet to take.
    pub fn bytes_left(&self, wire: &Wire) -> usize {
        self.unsent.len() + wire.queued_bytes()
    }

    /// Writes the rest, and returns whether it was all delivered. Cancel safe.
    pub async fn deliver(&mut self, wire: &mut Wire, port: &Port) -> bool {
        loop {
            let before = (self.unsent.len(), wire.queued_bytes());
            match timeout(UNREAD_TIMEOUT, self.write_and_drain(wire, port)).await {
                Ok(()) => return self.is_done(),
                Err(_) if before == (self.unsent.len(), wire.queued_bytes()) => return false,
                Err(_) => {}
            }
        }
    }

    async fn write_and_drain(&mut self, wire: &mut Wire, port: &Port) {
        poll_fn(|cx| {
            self.advance(wire, port, cx);
            if self.is_over() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        while self.is_done() && !self.is_delivered(wire) {
            sleep(QUEUE_POLL_EVERY).await;
            let is_open = wire.socket.writer.write(&[]).await.is_ok();
            self.has_succeeded = Some(is_open || self.is_delivered(wire));
        }
    }

    /// Writes one slice, and has the task woken for the next. A failure is left for the reader to
    /// find, as an answer may come before it.
    pub fn advance(&mut self, wire: &mut Wire, port: &Port, cx: &mut Context<'_>) {
        if !self.is_over()
            && let Poll::Ready(outcome) = self.poll_slice(wire, cx)
        {
            // An empty view would keep the whole prompt alive for as long as the answer streams.
            (self.unsent, self.has_succeeded) = (Bytes::new(), Some(outcome.is_ok()));
            port.charge(0);
        }
    }

    fn poll_slice(&mut self, wire: &mut Wire, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.unsent.is_empty() {
            let slice = &self.unsent[..self.unsent.len().min(SLICE_BYTES)];
            match ready!(Pin::new(&mut *wire).poll_write(cx, slice))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.unsent.advance(count),
            }
        }
        if self.unsent.is_empty() {
            return Pin::new(wire).poll_flush(cx);
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }
}
