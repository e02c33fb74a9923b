//! Joins one harness's stamps, which reach three servers in any order, into a single history.
//!
//! Suppose an output escapes, and the program is then resumed from inputs that differ by one clock
//! reading. The anchor drops the repeated output by its offset, so nothing looks doubled. But the
//! next stamp names a predecessor that nobody saw, and that is a fork.

use std::ops::Range;

use super::{Violation, require};
use crate::wire::Stamp;

/// Runs stay apart only where a lost connection left a hole. Beyond this many runs, the oldest are
/// forgotten.
const MAX_RUNS: usize = 64;

#[derive(Default)]
pub struct Chain {
    /// The first and last stamp of each run of consecutive outputs, in order.
    runs: Vec<(Stamp, Stamp)>,
    has_forgotten: bool,
    written_off: Vec<Range<u64>>,
}

impl Chain {
    pub fn add(&mut self, stamp: Stamp) -> Result<(), Violation> {
        let at = self.runs.partition_point(|(_, last)| last.output < stamp.output);
        if let Some((first, last)) = self.runs.get(at) {
            let output = stamp.output;
            let differs = |known: &Stamp| known.output == output && *known != stamp;
            require!(!differs(first) && !differs(last), Fork, "output {output} has two versions");
            require!(output < first.output, Duplicate, "output {output} was seen before");
        }
        self.runs.insert(at, (stamp, stamp));
        self.join(at + 1)?;
        self.join(at)?;
        if self.runs.len() > MAX_RUNS {
            self.runs.remove(0);
            self.has_forgotten = true;
        }
        Ok(())
    }

    /// Merges run `at` into the one before, if they touch.
    fn join(&mut self, at: usize) -> Result<(), Violation> {
        let Some([(_, end), (start, last)]) = self.runs.get_mut(at.wrapping_sub(1)..=at) else {
            return Ok(());
        };
        if end.output + 1 == start.output {
            require!(
                start.previous == end.hash,
                Fork,
                "output {} follows {:x}, but the output seen before it was {:x}",
                start.output,
                start.previous,
                end.hash
            );
            *end = *last;
            self.runs.remove(at);
        }
        Ok(())
    }

    /// Allows that these outputs never arrive.
    pub fn write_off(&mut self, outputs: Range<u64>) {
        self.written_off.retain(|old| old.end >= self.runs[0].0.output);
        self.written_off.push(outputs);
    }

    /// The first output that was neither seen nor written off, although a later one was seen.
    pub fn first_hole(&self) -> Option<u64> {
        let before = self.runs.first().filter(|_| !self.has_forgotten).map(|run| 0..run.0.output);
        let between = self.runs.windows(2).map(|pair| pair[0].1.output + 1..pair[1].0.output);
        let mut unseen = before.into_iter().chain(between).flatten();
        unseen.find(|output| !self.written_off.iter().any(|range| range.contains(output)))
    }
}
