//! Which ledgers make up a log. Plain data: storing it is the business of `chains`.
//!
//! A position holds the same bytes in every ledger that has it, since a writer only ever repeats
//! an entry at the position it had. So ledgers may overlap, and a log is simply the longest run of
//! positions that its ledgers cover without a hole.

use std::ops::Range;

use driftwood_protocol::Position;

use crate::Sealed;
use crate::format::{ChainV1, SegmentV1};

/// A ledger that will get no more entries, and the positions that it contributes to the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub index: u64,
    /// Starts at the ledger's first entry. Empty if nothing in the ledger counts.
    pub range: Range<Position>,
}

impl Segment {
    pub fn empty(index: u64) -> Self {
        Self { index, range: Range::default() }
    }

    pub fn overlaps(&self, other: &Range<Position>) -> bool {
        self.range.start.max(other.start) < self.range.end.min(other.end)
    }
}

/// The default is the chain of a log that has not been created.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    /// Finished ledgers that have not been trimmed. Those that are not empty are in log order.
    finished: Vec<Segment>,
    /// Ledgers that the writer may still append to, oldest first.
    open: Vec<u64>,
    /// Where the finished ledgers end, trimmed or not.
    frontier: Position,
    next_index: u64,
    /// Once set, `open` is exactly what has to be fenced, and only a sealer changes it.
    frozen: bool,
}

impl Chain {
    pub fn finished(&self) -> &[Segment] {
        &self.finished
    }

    pub fn open(&self) -> &[u64] {
        &self.open
    }

    pub fn frontier(&self) -> Position {
        self.frontier
    }

    /// The ledger to be linked next, which may exist already.
    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen
    }

    /// Whether a seal has begun, and the ends of the last ledgers have yet to be copied here.
    pub fn is_unsettled(&self) -> bool {
        self.frozen && !self.open.is_empty()
    }

    /// Whether `position` is in a finished ledger, or could be in an open one.
    pub fn may_hold(&self, position: Position) -> bool {
        self.finished.iter().any(|segment| segment.range.contains(&position))
            || (position >= self.frontier && !self.open.is_empty())
    }

    /// Applies an update from the writer: ledgers that it has finished, and perhaps a new one. It
    /// is idempotent.
    pub fn advance(&mut self, retired: &[Segment], new: Option<u64>) -> Result<(), Sealed> {
        if self.frozen {
            return Err(Sealed);
        }
        retired.iter().cloned().for_each(|segment| self.finish(segment));
        if new == Some(self.next_index) {
            self.open.push(self.next_index);
            self.next_index += 1;
        }
        Ok(())
    }

    pub fn freeze(&mut self) {
        self.frozen = true;
    }

    /// Ends a frozen chain, given all that each open ledger held when it was fenced, oldest first.
    pub fn finish_fenced(&mut self, fenced: &[Segment]) {
        assert!(self.frozen, "only a frozen chain can be settled");
        for segment in fenced {
            // Entries beyond a hole were never acknowledged, however durable they are.
            let extends = segment.range.contains(&self.frontier);
            self.finish(if extends { segment.clone() } else { Segment::empty(segment.index) });
        }
    }

    fn finish(&mut self, segment: Segment) {
        if let Some(place) = self.open.iter().position(|&index| index == segment.index) {
            self.open.remove(place);
            self.frontier = self.frontier.max(segment.range.end);
            self.finished.push(segment);
        }
    }

    /// Once the log is sealed, the unbroken stretch at its end that has not been trimmed.
    pub fn sealed_range(&self) -> Option<Range<Position>> {
        let start = self.finished.iter().rev().fold(self.frontier, |start, segment| {
            if segment.range.end >= start { start.min(segment.range.start) } else { start }
        });
        (self.frozen && self.open.is_empty()).then_some(start..self.frontier)
    }

    /// The finished ledgers that overlap none of `keep`.
    pub fn unneeded(&self, keep: &[Range<Position>]) -> Vec<u64> {
        let needed = |segment: &Segment| keep.iter().any(|range| segment.overlaps(range));
        self.finished.iter().filter(|segment| !needed(segment)).map(|s| s.index).collect()
    }

    pub fn forget(&mut self, deleted: &[u64]) {
        self.finished.retain(|segment| !deleted.contains(&segment.index));
    }
}

impl From<&Chain> for ChainV1 {
    fn from(Chain { finished, open, frontier, next_index, frozen }: &Chain) -> Self {
        let segment = |Segment { index, range }: &Segment| SegmentV1 {
            index: *index,
            start: range.start.0,
            end: range.end.0,
        };
        Self {
            finished: finished.iter().map(segment).collect(),
            open: open.clone(),
            frontier: frontier.0,
            next_index: *next_index,
            frozen: *frozen,
        }
    }
}

impl From<ChainV1> for Chain {
    fn from(ChainV1 { finished, open, frontier, next_index, frozen }: ChainV1) -> Self {
        let segment = |SegmentV1 { index, start, end }| Segment {
            index,
            range: Position(start)..Position(end),
        };
        let finished = finished.into_iter().map(segment).collect();
        Self { finished, open, frontier: Position(frontier), next_index, frozen }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn segment(index: u64, range: Range<u64>) -> Segment {
        Segment { index, range: Position(range.start)..Position(range.end) }
    }

    fn settled(fenced: &[Segment]) -> Chain {
        let mut chain = Chain::default();
        for segment in fenced {
            chain.advance(&[], Some(segment.index)).unwrap();
        }
        chain.freeze();
        assert_eq!(chain.sealed_range(), None);
        chain.finish_fenced(fenced);
        chain
    }

    #[test]
    fn entries_beyond_a_hole_do_not_count() {
        let chain = settled(&[segment(0, 0..7), segment(1, 8..20)]);
        assert_eq!(chain.sealed_range(), Some(Position(0)..Position(7)));
    }

    #[test]
    fn a_ledger_that_repeats_entries_fills_the_hole() {
        let chain = settled(&[segment(0, 0..7), segment(1, 8..20), segment(2, 5..30)]);
        assert_eq!(chain.sealed_range(), Some(Position(0)..Position(30)));
        assert_eq!(chain.unneeded(&[Position(0)..Position(9), Position(9)..Position(30)]), [1]);
    }

    #[test]
    fn a_second_sealer_cannot_move_the_end() {
        let mut chain = settled(&[segment(0, 0..7)]);
        chain.finish_fenced(&[segment(0, 0..9)]);
        assert_eq!(chain.sealed_range(), Some(Position(0)..Position(7)));
    }

    #[test]
    fn the_sealed_range_starts_after_the_last_trimmed_ledger() {
        let mut chain = settled(&[segment(0, 0..3), segment(1, 3..6), segment(2, 6..9)]);
        chain.forget(&[1]);
        assert_eq!(chain.sealed_range(), Some(Position(6)..Position(9)));
        chain.forget(&[2]);
        assert_eq!(chain.sealed_range(), Some(Position(9)..Position(9)));
    }

    #[test]
    fn a_repeated_update_does_not_bring_back_a_trimmed_ledger() {
        let mut chain = Chain::default();
        chain.advance(&[], Some(0)).unwrap();
        chain.advance(&[segment(0, 0..3)], Some(1)).unwrap();
        chain.forget(&[0]);
        let before = chain.clone();
        chain.advance(&[segment(0, 0..3)], Some(1)).unwrap();
        assert_eq!(chain, before);
    }
}
