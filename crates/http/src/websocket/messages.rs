//! Follows one direction of a WebSocket, to tell when it is between two messages.

use super::frame::{CLOSE, HEADER_BYTES_MAX, Header};

/// Where one direction of a WebSocket stands. It reads only the frames' headers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Messages {
    /// The start of a header.
    pub header: Vec<u8>,
    /// What is left of the present frame.
    pub payload_bytes: usize,
    /// Whether a fragmented message lacks its last frame.
    pub is_fragmented: bool,
    /// Whether a Close has begun.
    pub is_closed: bool,
}

/// Some of a frame.
pub enum FramePart<'a> {
    /// It begins.
    Header(Header),
    /// It goes on with these bytes, which may be none.
    Payload(&'a [u8]),
}

impl Messages {
    /// Takes the next bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.inspect(bytes, |_| {});
    }

    /// The same, and shows each header to `visit` once it is whole, and payloads as they come.
    pub fn inspect(&mut self, mut bytes: &[u8], mut visit: impl FnMut(FramePart<'_>)) {
        loop {
            let skipped = self.payload_bytes.min(bytes.len());
            self.payload_bytes -= skipped;
            visit(FramePart::Payload(&bytes[..skipped]));
            bytes = &bytes[skipped..];
            if bytes.is_empty() {
                return;
            }
            let known = self.header.len();
            self.header.extend_from_slice(&bytes[..bytes.len().min(HEADER_BYTES_MAX)]);
            let Some(header) = Header::parse(&self.header) else { return };
            self.header.clear();
            visit(FramePart::Header(header));
            bytes = &bytes[header.header_bytes.saturating_sub(known)..];
            self.payload_bytes = header.frame_bytes - header.header_bytes;
            self.is_closed |= header.opcode == CLOSE;
            if header.opcode < CLOSE {
                self.is_fragmented = !header.fin;
            }
        }
    }

    /// Whether every message that has begun is whole.
    pub fn is_between_messages(&self) -> bool {
        self.header.is_empty() && self.payload_bytes == 0 && !self.is_fragmented
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundaries_are_found_however_the_bytes_are_cut() {
        let long = [&[0x82, 0xfe, 1, 0, 9, 9, 9, 9][..], &[0x81; 256]].concat();
        let fragments_around_a_ping = [0x01, 1, b'a', 0x89, 0, 0x80, 1, b'b'];
        let messages = [&[0x81, 0][..], &long, &fragments_around_a_ping, &[0x8a, 1, 0]];
        for piece_bytes in [1, 2, 3, 7, 300] {
            let mut tracker = Messages::default();
            for message in messages {
                for piece in message.chunks(piece_bytes) {
                    let is_first = piece.as_ptr() == message.as_ptr();
                    assert_eq!(tracker.is_between_messages(), is_first);
                    tracker.push(piece);
                }
            }
            assert!(tracker.is_between_messages() && !tracker.is_closed);
            tracker.push(&[0x88, 0]);
            assert!(tracker.is_closed);
        }
    }
}
