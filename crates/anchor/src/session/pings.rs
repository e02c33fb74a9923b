//! Takes the pings out of what one end of a WebSocket sends, or else the pongs.

use serde::{Deserialize, Serialize};

use super::frame::{
    BINARY, CLOSE, CONTINUATION, CONTROL_PAYLOAD_MAX, HEADER_BYTES_MAX, Header, PING, PONG, TEXT,
    apply_mask,
};

const PING_BYTES_MAX: usize = HEADER_BYTES_MAX + CONTROL_PAYLOAD_MAX as usize;

#[derive(Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    /// For the program.
    Bytes(&'a [u8]),
    /// A ping or a pong that is taken out, and its payload, unmasked.
    Taken { frame: &'a [u8], payload: &'a [u8] },
    /// Text where a frame should begin. A server that still reads HTTP would take it for a request.
    Text(&'a [u8]),
}

/// Passes on every byte but those of valid pings.
///
/// After a Close, or a frame for which the program must fail the connection, it passes on
/// everything: a server of its own would answer no ping from then on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PingFilter {
    taken_opcode: u8,
    /// A client masks its frames, and a server does not.
    is_masked: bool,
    /// Whether an extension may have given the reserved bits of data frames a meaning.
    extended: bool,
    /// The start of a header, or of a ping.
    partial: Vec<u8>,
    /// What is left of a frame that is being passed on.
    passing_bytes: usize,
    mid_message: bool,
}

impl PingFilter {
    /// For a client's pings.
    pub fn new(extended: bool) -> Self {
        let (partial, passing_bytes, mid_message) = Default::default();
        Self { taken_opcode: PING, is_masked: true, extended, partial, passing_bytes, mid_message }
    }

    pub fn of_server(extended: bool) -> Self {
        Self { is_masked: false, ..Self::new(extended) }
    }

    /// For a client's pongs.
    pub fn of_pongs(extended: bool) -> Self {
        Self { taken_opcode: PONG, ..Self::new(extended) }
    }

    pub fn push(&mut self, mut bytes: &[u8], mut emit: impl FnMut(Piece<'_>)) {
        while let Some((&byte, rest)) = bytes.split_first() {
            if self.passing_bytes > 0 {
                let (passed, rest) = bytes.split_at(self.passing_bytes.min(bytes.len()));
                self.passing_bytes -= passed.len();
                emit(Piece::Bytes(passed));
                bytes = rest;
            } else {
                self.partial.push(byte);
                self.examine(&mut emit);
                bytes = rest;
            }
        }
    }

    /// The bytes held back when the client stopped short.
    pub fn remainder(&self) -> &[u8] {
        &self.partial
    }

    fn examine(&mut self, emit: &mut impl FnMut(Piece<'_>)) {
        debug_assert!(self.partial.len() <= PING_BYTES_MAX);
        let Some(header) = Header::parse(&self.partial) else { return };
        let is_taken = header.opcode == self.taken_opcode;
        let is_valid = self.is_valid(header) && header.mask.is_some() == self.is_masked;
        match (is_valid && header.opcode != CLOSE).then(|| header.mask.unwrap_or_default()) {
            Some(_) if is_taken && self.partial.len() < header.frame_bytes => return,
            Some(mask) if is_taken => {
                let payload = apply_mask(&self.partial[header.header_bytes..], mask);
                emit(Piece::Taken { frame: &self.partial, payload: &payload });
            }
            Some(_) => {
                if ![PING, PONG].contains(&header.opcode) {
                    self.mid_message = !header.fin;
                }
                self.passing_bytes = header.frame_bytes - header.header_bytes;
                emit(Piece::Bytes(&self.partial));
            }
            None => {
                self.passing_bytes = usize::MAX;
                // Python's `http.server` skips Latin-1's two spaces before a method.
                let is_text = self.partial[..2].iter().all(|it| matches!(it, ..0x80 | 0x85 | 0xa0));
                emit(if is_text {
                    Piece::Text(&self.partial)
                } else {
                    Piece::Bytes(&self.partial)
                });
            }
        }
        self.partial.clear();
    }

    fn is_valid(&self, header: Header) -> bool {
        let understood = self.extended || !header.reserved_bits;
        match header.opcode {
            CONTINUATION => understood && self.mid_message,
            TEXT | BINARY => understood && !self.mid_message,
            CLOSE | PING | PONG => {
                header.fin && !header.reserved_bits && header.short_length <= CONTROL_PAYLOAD_MAX
            }
            _ => false,
        }
    }
}
