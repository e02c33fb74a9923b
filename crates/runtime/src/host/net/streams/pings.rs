//! Answers a WebSocket server's pings for a user who is absent, or whose message waits for admission, so
//! that its keep-alive does not give the user up.
//!
//! The pongs are no part of the stream, and have no offsets. The user's own answers to the same pings come
//! later, and RFC 6455 has a server ignore pongs that it does not wait for.

use driftwood_http::websocket::FramePart;
use driftwood_http::websocket::frame::{CONTROL_PAYLOAD_MAX, PING, PONG, masked_control};

use crate::format::{Malformed, convert, require, stored};

/// A guest that pings and never reads gets no more than this.
const UNREAD_PONG_BYTES_MAX: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct Pings {
    /// The guest's last ping, unless the host has answered it: its payload so far, and how much is to come.
    payload: Option<Vec<u8>>,
    missing_bytes: u8,
    /// At most so much of what the guest has yet to read is the host's.
    pub unread_pong_bytes: u64,
}

impl Pings {
    pub fn handle_output(&mut self, part: &FramePart<'_>) {
        match (part, &mut self.payload) {
            (FramePart::Header(it), _)
                if it.opcode == PING && it.short_length <= CONTROL_PAYLOAD_MAX =>
            {
                (self.payload, self.missing_bytes) = (Some(Vec::new()), it.short_length);
            }
            (FramePart::Payload(bytes), Some(payload)) if self.missing_bytes > 0 => {
                payload.extend_from_slice(bytes);
                let count = u8::try_from(bytes.len()).unwrap_or(u8::MAX);
                self.missing_bytes = self.missing_bytes.saturating_sub(count);
            }
            _ => {}
        }
    }

    /// The answer to the last ping, once. The guest has `unread_bytes` before it.
    pub fn poll_pong(&mut self, unread_bytes: usize) -> Option<Vec<u8>> {
        self.unread_pong_bytes = self.unread_pong_bytes.min(unread_bytes as u64);
        let pong = self.pong().filter(|_| self.unread_pong_bytes < UNREAD_PONG_BYTES_MAX)?;
        self.payload = None;
        self.unread_pong_bytes += pong.len() as u64;
        Some(pong)
    }

    /// Forgets the last ping if the user's next `bytes` begin with its answer.
    pub fn handle_input(&mut self, bytes: &[u8]) {
        if let [first, _, a, b, c, d, ..] = *bytes
            && first & 0x0f == PONG
        {
            self.payload.take_if(|it| bytes.starts_with(&masked_control(PONG, it, [a, b, c, d])));
        }
    }

    /// The answer to the last ping, if that is whole and has had none.
    pub fn pong(&self) -> Option<Vec<u8>> {
        let payload = self.payload.as_ref().filter(|_| self.missing_bytes == 0)?;
        Some(masked_control(PONG, payload, [0; 4]))
    }

    fn checked(self) -> Result<Self, Malformed> {
        let bytes = self.payload.as_ref().map_or(0, Vec::len) + usize::from(self.missing_bytes);
        require(bytes <= CONTROL_PAYLOAD_MAX.into(), "a ping is too long").map(|()| self)
    }
}

convert!(struct Pings as stored::Pings { payload, missing_bytes, unread_pong_bytes } then Self::checked);
