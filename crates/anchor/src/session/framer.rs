//! Forwards a program's WebSocket frames whole, so that the anchor can insert a Pong or a Close
//! between them.

use serde::{Deserialize, Serialize};

use super::frame::{self, CLOSE, HEADER_BYTES_MAX, Header, PONG};

/// A longer frame goes out in pieces, and the anchor can insert nothing until its end.
pub const WHOLE_FRAME_BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Framer {
    /// The start of a frame, of which the client has seen nothing.
    partial: Vec<u8>,
    /// What is left of a frame that was too long to hold.
    passing_bytes: usize,
    /// The answer to the latest ping during that frame. The RFC lets it stand for earlier ones.
    owed_pong: Vec<u8>,
    closed: bool,
}

impl Framer {
    pub fn push(&mut self, mut bytes: &[u8], outbox: &mut Vec<u8>) {
        while !bytes.is_empty() {
            let count = if self.passing_bytes > 0 {
                self.pass(bytes, outbox)
            } else {
                self.gather(bytes, outbox)
            };
            bytes = &bytes[count..];
        }
    }

    pub fn pong(&mut self, payload: &[u8], outbox: &mut Vec<u8>) {
        self.insert(frame::control(PONG, payload), outbox);
    }

    /// Sends a Pong as soon as it can go between frames. Returns false if it is too late for one.
    pub fn insert(&mut self, pong: Vec<u8>, outbox: &mut Vec<u8>) -> bool {
        match self.passing_bytes {
            _ if self.closed => {}
            0 => outbox.extend(pong),
            _ => self.owed_pong = pong,
        }
        !self.closed
    }

    /// Queues a Close, unless the program has sent one. Returns false if a partly sent frame
    /// prevents it.
    pub fn close(&mut self, code: u16, reason: &str, outbox: &mut Vec<u8>) -> bool {
        if self.passing_bytes > 0 {
            return false;
        }
        if !std::mem::replace(&mut self.closed, true) {
            outbox
                .extend(frame::control(CLOSE, &[&code.to_be_bytes(), reason.as_bytes()].concat()));
        }
        true
    }

    /// Lets out the bytes held back when the program stopped short.
    pub fn flush(&mut self, outbox: &mut Vec<u8>) {
        self.closed = true;
        outbox.append(&mut self.partial);
    }

    pub fn gathered_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Treats the present frame as one that is too long to hold.
    pub fn stop_gathering(&mut self, outbox: &mut Vec<u8>) {
        if let Some(header) = self.header(&[]) {
            self.begin_passing(header, outbox);
        }
    }

    fn begin_passing(&mut self, header: Header, outbox: &mut Vec<u8>) {
        self.closed |= header.opcode == CLOSE;
        self.passing_bytes = header.frame_bytes - self.partial.len();
        outbox.extend(std::mem::take(&mut self.partial));
    }

    fn pass(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) -> usize {
        let count = self.passing_bytes.min(bytes.len());
        outbox.extend_from_slice(&bytes[..count]);
        self.passing_bytes -= count;
        if self.passing_bytes == 0 {
            outbox.append(&mut self.owed_pong);
        }
        count
    }

    /// Takes bytes up to the end of the current frame at most.
    fn gather(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) -> usize {
        let Some(header) = self.header(bytes) else {
            self.partial.extend_from_slice(bytes);
            return bytes.len();
        };
        let missing = header.frame_bytes - self.partial.len();
        if bytes.len() < missing && header.frame_bytes <= WHOLE_FRAME_BYTES_MAX {
            self.partial.extend_from_slice(bytes);
            return bytes.len();
        }
        self.begin_passing(header, outbox);
        self.pass(bytes, outbox)
    }

    fn header(&self, next: &[u8]) -> Option<Header> {
        let mut start = [0; HEADER_BYTES_MAX];
        let known = self.partial.iter().chain(next);
        let count = start.iter_mut().zip(known).map(|(place, byte)| *place = *byte).count();
        Header::parse(&start[..count])
    }
}
