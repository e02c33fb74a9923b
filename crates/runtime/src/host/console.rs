//! Standard input, output and error.

use bytes::{Buf, BytesMut};
use driftwood_protocol::Offset;
use driftwood_protocol::clip::CONSOLE_BYTES_MAX;
use driftwood_protocol::console::{Excerpt, TIMES_MAX};

use crate::format::{self, convert, stored};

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
    /// As in an [`Excerpt`].
    times: Vec<(Offset, u64)>,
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
    end: Offset,
}

impl RestingConsole {
    /// Like [`Console::since`].
    pub fn since(&self, from: Offset) -> Excerpt {
        // Whoever follows the output asks again and again, and there is never any more.
        if from >= self.end {
            return Excerpt::empty(self.end);
        }
        let all = zstd::decode_all(&*self.compressed).expect("we compressed it");
        format::decode_whole::<Excerpt>(&all).expect("we encoded it").since(from)
    }
}

impl Console {
    pub fn into_resting(self) -> RestingConsole {
        let all = self.since(Offset(0));
        let compressed = zstd::bulk::compress(&format::encode(&all), 1);
        let compressed = compressed.expect("any bytes can be compressed")[..].into();
        RestingConsole { compressed, end: all.end() }
    }

    pub(super) fn write(&mut self, channel: Channel, bytes: &[u8], wall_ns: Option<u64>) {
        let Some((_, but_last)) = bytes.split_last() else { return };
        let begins_line =
            self.ring.last().is_none_or(|last| *last == b'\n') || but_last.contains(&b'\n');
        if let Some(wall_ns) = wall_ns.filter(|_| begins_line) {
            self.note_time(self.ring_start.after(self.ring.len()), wall_ns / 1_000_000);
        }
        self.append(channel, bytes);
    }

    fn append(&mut self, channel: Channel, bytes: &[u8]) {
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
    pub fn since(&self, from: Offset) -> Excerpt {
        Excerpt::of(self.ring_start, &self.ring, &self.times, from)
    }

    /// Puts an earlier program's output before all that this one has written.
    pub(super) fn follow(&mut self, earlier: Excerpt) {
        let (own, end) = (self.since(Offset(0)), earlier.end());
        (self.ring, self.ring_start, self.times) = (BytesMut::new(), earlier.from, earlier.times);
        self.append(Channel::Stdout, &earlier.bytes);
        own.times.iter().for_each(|(at, ms)| self.note_time(end.after(at.since(own.from)), *ms));
        self.append(Channel::Stdout, &own.bytes);
    }

    fn note_time(&mut self, at: Offset, wall_ms: u64) {
        if self.times.last().is_none_or(|(_, last_ms)| *last_ms != wall_ms) {
            if self.times.len() >= TIMES_MAX {
                self.times.drain(..TIMES_MAX / 8);
            }
            self.times.push((at, wall_ms));
        }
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

convert!(struct Console as stored::Console { ring, ring_start, times, stdin, stdin_open } without { tap });
convert!(enum Channel as stored::Channel { Stdout, Stderr });

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ring_keeps_the_latest_bytes_at_their_true_offsets() {
        let all: Vec<u8> = (0..=250).cycle().take(3 * RING_BYTES).collect();
        for piece in [1000, RING_BYTES, 2 * RING_BYTES] {
            let mut console = Console::default();
            all.chunks(piece).for_each(|bytes| console.write(Channel::Stdout, bytes, None));
            let start = all.len() - RING_BYTES;
            let since =
                |from| (console.since(Offset(from)).from, console.since(Offset(from)).bytes);
            assert_eq!(since(0), (Offset(start as u64), all[start..].to_vec()));
            assert_eq!(since(u64::MAX), (Offset(all.len() as u64), vec![]));
        }
    }

    #[test]
    fn each_line_keeps_the_time_at_which_it_began_through_an_upgrade_and_a_sleep() {
        let (mut old, mut new) = <(Console, Console)>::default();
        for (ms, text) in [(1, "a"), (2, "b\nc"), (3, "d\n")] {
            old.write(Channel::Stdout, text.as_bytes(), Some(ms * 1_000_000));
        }
        new.write(Channel::Stderr, b"e\nf\n", Some(4_000_000));
        new.follow(old.since(Offset(0)));
        let resting = new.into_resting();
        let times = |from| Vec::from_iter(resting.since(Offset(from)).lines().map(|it| it.0));
        assert_eq!(times(0), [1, 2, 4, 4].map(Some));
        assert_eq!(times(4), [None, Some(4), Some(4)]);
        assert_eq!(times(8), [Some(4)]);
    }
}
