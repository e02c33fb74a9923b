//! A program's stdout and stderr, as operators read them.

use serde::{Deserialize, Serialize};

use crate::Offset;

/// How many times a console keeps. Older lines have none.
pub const TIMES_MAX: usize = 8 << 10;

/// A stretch of a console. That of a program which has ended is stored in this form.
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
