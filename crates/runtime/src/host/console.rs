//! Standard input, output and error.

use bytes::{Buf, BytesMut};
use driftwood_protocol::Offset;
use driftwood_protocol::clip::CONSOLE_BYTES_MAX;

use crate::format::{convert, stored};

const RING_BYTES: usize = CONSOLE_BYTES_MAX;

/// One of the two standard output streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Standard output.
    Stdout,
    /// Standard error.
    Stderr,
}

#[derive(Default)]
pub(crate) struct Console {
    /// Both channels, interleaved as they were written.
    ring: BytesMut,
    ring_start: Offset,
    pub(super) stdin: BytesMut,
    /// Whether more input may come. In a cluster none ever does.
    pub(super) stdin_open: bool,
    tap: Option<Tap>,
}

/// Everything written since it was last taken, for an embedder that must lose nothing.
#[derive(Default)]
struct Tap {
    writes: Vec<(Channel, Vec<u8>)>,
    bytes: usize,
}

/// A console that is not written to any more, in little memory.
pub(crate) struct RestingConsole {
    compressed: Box<[u8]>,
    start: Offset,
    bytes: usize,
}

impl RestingConsole {
    /// Like [`Console::since`].
    pub fn since(&self, from: Offset) -> (Offset, Vec<u8>) {
        let skip = from.since(self.start).min(self.bytes);
        // Whoever follows the output asks again and again, and there is never any more.
        if skip == self.bytes {
            return (self.start.after(skip), Vec::new());
        }
        let ring = zstd::bulk::decompress(&self.compressed, self.bytes);
        (self.start.after(skip), ring.expect("we compressed it").split_off(skip))
    }
}

impl Console {
    pub fn into_resting(self) -> RestingConsole {
        let compressed = zstd::bulk::compress(&self.ring, 1).expect("any bytes can be compressed");
        RestingConsole {
            compressed: compressed[..].into(),
            start: self.ring_start,
            bytes: self.ring.len(),
        }
    }

    pub(super) fn write(&mut self, channel: Channel, bytes: &[u8]) {
        if let Some(tap) = &mut self.tap {
            tap.bytes += bytes.len();
            match tap.writes.last_mut() {
                Some((last, written)) if *last == channel => written.extend_from_slice(bytes),
                _ => tap.writes.push((channel, bytes.to_vec())),
            }
        }
        let excess = (self.ring.len() + bytes.len()).saturating_sub(RING_BYTES);
        let from_ring = excess.min(self.ring.len());
        self.ring.advance(from_ring);
        self.ring.extend_from_slice(&bytes[excess - from_ring..]);
        self.ring_start = self.ring_start.after(excess);
    }

    /// What the ring still holds from `from` on, and where that starts.
    pub fn since(&self, from: Offset) -> (Offset, Vec<u8>) {
        let skip = from.since(self.ring_start).min(self.ring.len());
        (self.ring_start.after(skip), self.ring[skip..].to_vec())
    }

    /// Puts an earlier program's output, which begins at `start`, before all that this one has written.
    pub(super) fn follow(&mut self, start: Offset, earlier: &[u8]) {
        let own = std::mem::take(&mut self.ring);
        self.ring_start = start;
        self.write(Channel::Stdout, earlier);
        self.write(Channel::Stdout, &own);
    }

    pub fn unread_stdin(&self) -> usize {
        self.stdin.len()
    }

    pub fn tap(&mut self) {
        self.tap.get_or_insert_default();
    }

    pub fn tapped_bytes(&self) -> usize {
        self.tap.as_ref().map_or(0, |tap| tap.bytes)
    }

    pub fn take_tapped(&mut self) -> Vec<(Channel, Vec<u8>)> {
        self.tap.as_mut().map(|tap| std::mem::take(tap).writes).unwrap_or_default()
    }
}

convert!(struct Console as stored::Console { ring, ring_start, stdin, stdin_open } without { tap });
convert!(enum Channel as stored::Channel { Stdout, Stderr });

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ring_keeps_the_latest_bytes_at_their_true_offsets() {
        let all: Vec<u8> = (0..=250).cycle().take(3 * RING_BYTES).collect();
        for piece in [1000, RING_BYTES, 2 * RING_BYTES] {
            let mut console = Console::default();
            all.chunks(piece).for_each(|bytes| console.write(Channel::Stdout, bytes));
            let start = all.len() - RING_BYTES;
            assert_eq!(console.since(Offset(0)), (Offset(start as u64), all[start..].to_vec()));
            assert_eq!(console.since(Offset(u64::MAX)), (Offset(all.len() as u64), vec![]));
        }
    }
}
