//! A program's stdout and stderr, as operators read them.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Offset};

/// How many times a console keeps. Older lines have none.
pub const TIMES_MAX: usize = 8 << 10;

/// A stretch of a console.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// Where it starts, which is later than was asked for if some has been overwritten.
    pub from: Offset,
    /// The output.
    pub bytes: Vec<u8>,
    /// Whether its first line began before it.
    pub is_mid_line: bool,
    /// In order. The lines that begin from each offset on were written so many milliseconds after 1970.
    pub times: Vec<(Offset, u64)>,
}

/// The console of a program that has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredConsole {
    /// All that it held.
    pub excerpt: Excerpt,
    /// The program's epoch at its end, since one that is retried ends more than once. 0.4.0 writes none, and ignores it.
    pub epoch: Option<Epoch>,
}

impl StoredConsole {
    /// The excerpt in postcard, and then the epoch if there is one.
    pub fn encode(&self) -> Vec<u8> {
        match self.epoch {
            Some(epoch) => postcard::to_stdvec(&(&self.excerpt, epoch)),
            None => postcard::to_stdvec(&self.excerpt),
        }
        .expect("it is plain data")
    }

    /// Nothing if it is malformed.
    pub fn decode(object: &[u8]) -> Option<Self> {
        let (excerpt, rest) = postcard::take_from_bytes(object).ok()?;
        Some(Self { excerpt, epoch: postcard::from_bytes(rest).ok() })
    }
}

impl Excerpt {
    /// Nothing has been written from `from` on.
    pub fn empty(from: Offset) -> Self {
        Self { from, ..Self::default() }
    }

    /// The part from `from` on of `bytes`, which begin at `start`.
    pub fn of(start: Offset, bytes: &[u8], times: &[(Offset, u64)], from: Offset) -> Self {
        let (before, bytes) = bytes.split_at(from.since(start).min(bytes.len()));
        let from = start.after(before.len());
        let first_time = times.partition_point(|(at, _)| *at <= from).saturating_sub(1);
        let is_mid_line = before.last().is_some_and(|last| *last != b'\n');
        Self { from, bytes: bytes.into(), is_mid_line, times: times[first_time..].into() }
    }

    /// Its part from `from` on.
    #[must_use]
    pub fn since(&self, from: Offset) -> Self {
        Self::of(self.from, &self.bytes, &self.times, from)
    }

    /// Where it ends.
    pub fn end(&self) -> Offset {
        self.from.after(self.bytes.len())
    }

    /// Each line, with its time if it begins here and that is known.
    pub fn lines(&self) -> impl Iterator<Item = (Option<u64>, &[u8])> {
        self.bytes.split_inclusive(|it| *it == b'\n').scan(self.from, |next, line| {
            let start = std::mem::replace(next, next.after(line.len()));
            let time = self.times[..self.times.partition_point(|(at, _)| *at <= start)].last();
            Some((time.filter(|_| start > self.from || !self.is_mid_line).map(|it| it.1), line))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_console_has_its_epoch_after_what_level_2_stored() {
        let excerpt = Excerpt { bytes: b"a".into(), ..Excerpt::empty(Offset(5)) };
        for (epoch, object) in
            [(None, &b"\x05\x01a\0\0"[..]), (Some(Epoch(7)), b"\x05\x01a\0\0\x07")]
        {
            let console = StoredConsole { excerpt: excerpt.clone(), epoch };
            assert_eq!(console.encode(), object);
            assert_eq!(StoredConsole::decode(object), Some(console));
        }
    }
}
