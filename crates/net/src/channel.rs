//! Messages over a socket: a length as four big-endian bytes, then that many bytes.

use std::io;

use bytes::{Buf, BytesMut};
use driftwood_protocol::timeouts::LINK_PADDED_EVERY;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use crate::Socket;

const LENGTH_BYTES: usize = 4;
/// Both ends hold to this. The protocols keep their messages far below it.
const MESSAGE_BYTES_MAX: usize = 16 << 20;
/// See [`Outbound::is_full`].
const BACKLOG_BYTES: usize = 256 << 10;
/// More than fits in one packet, even with jumbo frames.
const PADDED_BYTES: usize = 10_000;
const READ_BYTES: usize = 32 << 10;
const IDLE_BUFFER_BYTES_MAX: usize = 256 << 10;

/// How messages become bytes.
#[derive(Clone, Copy, Debug)]
pub enum Encoding {
    /// Small and fast, for links, where every event passes.
    Compact,
    /// Readable by people, for control connections.
    Json,
}

/// Frames a socket. Connections between nodes begin with a [`handshake`](crate::handshake) instead.
pub fn channel(socket: Socket, encoding: Encoding) -> (Inbound, Outbound) {
    let inbound = Inbound {
        reader: socket.reader,
        encoding,
        buffer: BytesMut::new(),
        message_bytes_max: MESSAGE_BYTES_MAX,
        last_message_bytes: 0,
    };
    let outbound = Outbound {
        writer: socket.writer,
        encoding,
        buffer: Vec::new(),
        written: 0,
        is_flushed: true,
        refused_bytes: None,
        pads_next: false,
        pad_at: None,
    };
    (inbound, outbound)
}

/// The receiving half of a [`channel`].
pub struct Inbound {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    encoding: Encoding,
    buffer: BytesMut,
    message_bytes_max: usize,
    last_message_bytes: usize,
}

impl Inbound {
    /// Refuses longer messages from now on, as soon as their length has come. `None` is the usual limit.
    pub fn set_limit(&mut self, message_bytes_max: Option<usize>) {
        self.message_bytes_max = message_bytes_max.unwrap_or(MESSAGE_BYTES_MAX);
    }

    /// The size of the message that was received last.
    pub fn last_message_bytes(&self) -> usize {
        self.last_message_bytes
    }

    /// Waits for the next message. A closed connection is an error. Cancel safe.
    pub async fn recv<M: DeserializeOwned>(&mut self) -> io::Result<M> {
        loop {
            if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
            // The buffer grows with the bytes that arrive, not with the length that they claim.
            if self.buffer.capacity() - self.buffer.len() < READ_BYTES / 4 {
                self.buffer.reserve(READ_BYTES);
            }
            if self.reader.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    /// The next message if it has been read from the socket already.
    pub fn try_recv<M: DeserializeOwned>(&mut self) -> io::Result<Option<M>> {
        let Some((length, rest)) = self.buffer.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        if length > self.message_bytes_max {
            return Err(invalid(format!("a message of {length} bytes is too long")));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let message = match self.encoding {
            Encoding::Compact => postcard::from_bytes(body).map_err(invalid)?,
            Encoding::Json => serde_json::from_slice(body).map_err(invalid)?,
        };
        self.buffer.advance(LENGTH_BYTES + length);
        self.last_message_bytes = length;
        Ok(Some(message))
    }
}

/// The sending half of a [`channel`]. Messages queue up until it is flushed, to share one write.
pub struct Outbound {
    writer: Box<dyn AsyncWrite + Send + Unpin>,
    encoding: Encoding,
    buffer: Vec<u8>,
    written: usize,
    /// TLS takes bytes that the socket has no room for, and sends them only when flushed.
    is_flushed: bool,
    /// The size of a message that was too long to send.
    refused_bytes: Option<usize>,
    pads_next: bool,
    pad_at: Option<Instant>,
}

impl Outbound {
    /// Has the next message fill packets of the largest size, with spaces that both encodings ignore.
    ///
    /// A path with a wrong MTU passes small packets only. If each end pads its first message, such a
    /// path counts as cut. Otherwise every new connection would pass for a recovery, and stall again.
    pub fn pad_next(&mut self) {
        self.pads_next = true;
    }

    /// The same, and again now and then. A path may go bad under a connection that has only small messages.
    pub fn keep_padding(&mut self) {
        self.pad_next();
        self.pad_at = Some(Instant::now() + LINK_PADDED_EVERY);
    }

    /// Queues a message. One that the other end would refuse as too long is not sent, and breaks the
    /// connection at the next flush, so that the mistake is reported where it was made.
    pub fn push(&mut self, message: &impl Serialize) {
        let start = self.buffer.len();
        // The clock is read only once for each batch.
        if start == 0 && self.pad_at.is_some_and(|at| at <= Instant::now()) {
            self.keep_padding();
        }
        self.buffer.extend([0; LENGTH_BYTES]);
        let encoded = match self.encoding {
            Encoding::Compact => postcard::to_io(message, &mut self.buffer).is_ok(),
            Encoding::Json => serde_json::to_writer(&mut self.buffer, message).is_ok(),
        };
        assert!(encoded, "messages are plain data");
        if std::mem::take(&mut self.pads_next) {
            self.buffer.resize(self.buffer.len().max(start + PADDED_BYTES), b' ');
        }
        let bytes = self.buffer.len() - start - LENGTH_BYTES;
        let Some(length) = u32::try_from(bytes).ok().filter(|_| bytes <= MESSAGE_BYTES_MAX) else {
            let kind = std::any::type_name_of_val(message);
            tracing::error!(kind, bytes, "a message is too long to send; this is a bug");
            self.buffer.truncate(start);
            (self.refused_bytes, self.is_flushed) = (Some(bytes), false);
            return;
        };
        self.buffer[start..start + LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    }

    /// How many bytes are queued. It is not zero until a flush has run to its end.
    pub fn queued_bytes(&self) -> usize {
        (self.buffer.len() - self.written).max(usize::from(!self.is_flushed))
    }

    /// Whether further messages should wait where they are, so that a heartbeat is never behind much.
    pub fn is_full(&self) -> bool {
        self.queued_bytes() >= BACKLOG_BYTES
    }

    /// Writes everything that is queued. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        if let Some(bytes) = self.refused_bytes {
            return Err(invalid(format!("a message of {bytes} bytes is too long to send")));
        }
        self.is_flushed = false;
        while self.written < self.buffer.len() {
            match self.writer.write(&self.buffer[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => self.written += count,
            }
            // A peer that is always a little behind must not make the buffer grow for ever.
            if self.written >= self.queued_bytes() {
                self.buffer.drain(..std::mem::take(&mut self.written));
            }
        }
        self.buffer.shrink_to(IDLE_BUFFER_BYTES_MAX);
        self.writer.flush().await?;
        self.is_flushed = true;
        Ok(())
    }

    /// Queues a message and flushes.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.push(message);
        self.flush().await
    }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::control::{Report, Up};
    use driftwood_protocol::link::{FromAnchor, ToAnchor};
    use proptest::prelude::*;

    use super::*;

    #[tokio::test]
    async fn messages_survive_being_cut_into_tiny_writes() {
        for encoding in [Encoding::Compact, Encoding::Json] {
            let (near, far) = tokio::io::duplex(3);
            let (_, mut outbound) = channel(Socket::new(near), encoding);
            let (mut inbound, _) = channel(Socket::new(far), encoding);
            let sent = ["", "one", &"long".repeat(1000)].map(String::from);
            sent.iter().for_each(|message| outbound.push(message));
            let receive = async {
                for message in &sent {
                    assert_eq!(&inbound.recv::<String>().await.unwrap(), message);
                }
            };
            tokio::join!(outbound.flush(), receive).0.unwrap();
        }
    }

    #[tokio::test]
    async fn padding_lengthens_one_message_and_changes_none() {
        for encoding in [Encoding::Compact, Encoding::Json] {
            let (near, far) = tokio::io::duplex(1 << 16);
            let (_, mut outbound) = channel(Socket::new(near), encoding);
            let (mut inbound, _) = channel(Socket::new(far), encoding);
            outbound.pad_next();
            (0..2).for_each(|_| outbound.push(&ToAnchor::PING));
            assert!((PADDED_BYTES..PADDED_BYTES + 100).contains(&outbound.queued_bytes()));
            outbound.flush().await.unwrap();
            for _ in 0..2 {
                assert_eq!(inbound.recv::<ToAnchor>().await.unwrap(), ToAnchor::PING);
            }
        }
    }

    #[tokio::test]
    async fn bytes_that_the_writer_holds_back_still_count_as_queued() {
        let (near, _far) = tokio::io::duplex(1);
        let (_, mut outbound) =
            channel(Socket::new(tokio::io::BufWriter::new(near)), Encoding::Json);
        assert!(futures::FutureExt::now_or_never(outbound.send(&"held back")).is_none());
        assert_ne!(outbound.queued_bytes(), 0);
    }

    #[tokio::test]
    async fn the_longest_message_that_can_be_sent_is_the_longest_that_can_be_received() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (_, mut outbound) = channel(Socket::new(near), Encoding::Json);
        let (mut inbound, _) = channel(Socket::new(far), Encoding::Json);
        let longest = "x".repeat(MESSAGE_BYTES_MAX - "\"\"".len());
        let (sent, received) = tokio::join!(outbound.send(&longest), inbound.recv::<String>());
        assert!(sent.is_ok() && received.unwrap() == longest);

        let refused = futures::FutureExt::now_or_never(outbound.send(&(longest + "x")));
        assert!(refused.unwrap().unwrap_err().to_string().contains("too long to send"));
        drop(outbound);
        assert_eq!(inbound.recv::<()>().await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    fn holding(body: &[u8], encoding: Encoding) -> Inbound {
        let mut buffer = BytesMut::from(&u32::try_from(body.len()).unwrap().to_be_bytes()[..]);
        buffer.extend_from_slice(body);
        Inbound {
            reader: Box::new(tokio::io::empty()),
            encoding,
            buffer,
            message_bytes_max: MESSAGE_BYTES_MAX,
            last_message_bytes: 0,
        }
    }

    proptest! {
        #[test]
        fn a_whole_frame_of_garbage_is_a_message_or_an_error(body: Vec<u8>) {
            let link = holding(&body, Encoding::Compact).try_recv::<ToAnchor>();
            let control = holding(&body, Encoding::Json).try_recv::<Up<Report>>();
            prop_assert!(!matches!(link, Ok(None)) && !matches!(control, Ok(None)));
            let back = holding(&body, Encoding::Compact).try_recv::<FromAnchor>();
            prop_assert!(!matches!(back, Ok(None)));
        }
    }
}
