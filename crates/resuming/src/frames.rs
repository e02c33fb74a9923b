//! Whole WebSocket messages, to and from bytes. The state is plain data, which an anchor hands to its successor.

use driftwood_http::Malformed;
use driftwood_http::websocket::frame::{
    BINARY, CLOSE, CONTINUATION, CONTROL_PAYLOAD_MAX, Header, PING, PONG, TEXT, apply_mask,
};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use serde::{Deserialize, Serialize};

/// The `Sec-WebSocket-Accept` for a `Sec-WebSocket-Key`.
pub fn accept_key(key: &[u8]) -> String {
    let text = [key, b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"].concat();
    data_encoding::BASE64.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &text).as_ref())
}

/// Appends a message in one frame. Only a client has a `mask`.
pub fn encode(opcode: u8, payload: &[u8], mask: Option<[u8; 4]>, out: &mut Vec<u8>) {
    let length = (payload.len() as u64).to_be_bytes();
    let (short, long) = match payload.len() {
        ..126 => (length[7], &length[8..]),
        126..65_536 => (126, &length[6..]),
        _ => (127, &length[..]),
    };
    out.extend([0x80 | opcode, short | mask.map_or(0, |_| 0x80)]);
    out.extend_from_slice(long);
    match mask {
        Some(mask) => out.extend(mask.into_iter().chain(apply_mask(payload, mask))),
        None => out.extend_from_slice(payload),
    }
}

/// Appends a text message that holds `message` as JSON.
pub fn encode_json(message: &impl Serialize, mask: Option<[u8; 4]>, out: &mut Vec<u8>) {
    encode(TEXT, &serde_json::to_vec(message).expect("it is plain data"), mask, out);
}

/// Gathers frames into messages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decoder {
    message_bytes_max: usize,
    input: Vec<u8>,
    /// How much of `input` has been decoded.
    taken_bytes: usize,
    /// The opcode and the start of a message that comes in several frames.
    partial: Option<(u8, Vec<u8>)>,
}

impl Decoder {
    /// One that refuses longer messages.
    pub fn new(message_bytes_max: usize) -> Self {
        Self { message_bytes_max, input: Vec::new(), taken_bytes: 0, partial: None }
    }

    /// Takes the next bytes. The caller must then [poll](Self::poll) until there is nothing.
    pub fn push(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// The opcode and the payload of the next message or control frame.
    pub fn poll(&mut self) -> Result<Option<(u8, Vec<u8>)>, Malformed> {
        while let Some(header) = Header::parse(&self.input[self.taken_bytes..]) {
            self.check(header)?;
            let Some(frame) = self.input[self.taken_bytes..].get(..header.frame_bytes) else {
                break;
            };
            let payload =
                apply_mask(&frame[header.header_bytes..], header.mask.unwrap_or_default());
            self.taken_bytes += header.frame_bytes;
            if header.fin && header.opcode != CONTINUATION {
                return Ok(Some((header.opcode, payload)));
            }
            self.partial.get_or_insert((header.opcode, Vec::new())).1.extend(payload);
            if header.fin {
                return Ok(self.partial.take());
            }
        }
        if self.taken_bytes > 0 {
            self.input = self.input.split_off(std::mem::take(&mut self.taken_bytes));
        }
        Ok(None)
    }

    fn check(&self, header: Header) -> Result<(), Malformed> {
        let room = self.message_bytes_max - self.partial.as_ref().map_or(0, |it| it.1.len());
        let fits = header.frame_bytes - header.header_bytes <= room;
        let is_valid = match header.opcode {
            CONTINUATION => fits && self.partial.is_some(),
            TEXT | BINARY => fits && self.partial.is_none(),
            CLOSE | PING | PONG => header.fin && header.short_length <= CONTROL_PAYLOAD_MAX,
            _ => false,
        };
        let problem = Malformed("a WebSocket frame is invalid, or its message is too long");
        (is_valid && !header.reserved_bits).then_some(()).ok_or(problem)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_of_any_length_come_back_however_they_are_cut_and_longer_ones_are_refused() {
        let (mut decoder, mut bytes, mut lengths) = (Decoder::new(70_000), Vec::new(), Vec::new());
        for length in [0, 125, 126, 65_535, 65_536] {
            encode(BINARY, &vec![7; length], Some([1, 2, 3, 4]), &mut bytes);
        }
        // In two frames, with a ping between them.
        bytes.extend([BINARY, 1, 7, 0x80 | PING, 0, 0x80, 2, 7, 7]);
        for piece in bytes.chunks(3) {
            decoder.push(piece);
            while let Some((_, payload)) = decoder.poll().unwrap() {
                assert!(payload.iter().all(|byte| *byte == 7));
                lengths.push(payload.len());
            }
        }
        assert_eq!(lengths, [0, 125, 126, 65_535, 65_536, 0, 3]);
        decoder.push(&[0x80 | BINARY, 127, 255, 255, 255, 255, 255, 255, 255, 255]);
        assert!(decoder.poll().is_err());
    }

    #[test]
    fn a_key_is_answered_as_in_the_rfc() {
        assert_eq!(accept_key(b"dGhlIHNhbXBsZSBub25jZQ=="), "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
    }
}
