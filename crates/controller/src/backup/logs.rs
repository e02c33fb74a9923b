//! Which entries of the journal a backup needs, and where they are once it has been restored.
//!
//! ```text
//!   the original's log   · · 2 3 · · · 7 8 9      only what some span names is copied
//!   the restored log         0 1       2 3 4      under a new name, and sealed
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use driftwood_protocol::{Boot, History, Position, Span, Watermarks};
use serde::{Deserialize, Serialize};

use super::contents::Section;
use crate::cluster::merged;

/// What a backup has of one log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogCopy {
    pub log: Boot,
    /// How far it was durable after the last record had been read, if it has open spans.
    pub end: Option<Position>,
    /// In order, and apart.
    pub ranges: Vec<Range<Position>>,
    /// Each item is an entry.
    pub entries: Section,
}

impl LogCopy {
    pub fn entry_count(&self) -> u64 {
        self.ranges.iter().map(|it| it.end.0 - it.start.0).sum()
    }
}

/// The spans of all programs.
#[derive(Default)]
pub struct Needs {
    closed: BTreeMap<Boot, Vec<Range<Position>>>,
    /// Where each log's earliest open span begins.
    open: BTreeMap<Boot, Position>,
}

impl Needs {
    pub fn add<'a>(&mut self, spans: impl Iterator<Item = &'a Span>) {
        for &Span { log, from, to, .. } in spans {
            let closed = self.closed.entry(log).or_default();
            match to {
                Some(to) => closed.push(from..to),
                None => {
                    _ = self.open.entry(log).and_modify(|it| *it = from.min(*it)).or_insert(from)
                }
            }
        }
    }

    pub fn open_logs(&self) -> BTreeSet<Boot> {
        self.open.keys().copied().collect()
    }

    /// What to copy, given the `ends` of the open logs.
    pub fn plan(self, ends: &BTreeMap<Boot, Position>) -> Vec<LogCopy> {
        let plan = |(log, mut ranges): (Boot, Vec<_>)| {
            let end = ends.get(&log).copied();
            // As in `History::close`, a span keeps the last entry.
            let rest = |(from, end): (&Position, Position)| {
                Position(from.0.min(end.0.saturating_sub(1)))..end
            };
            ranges.extend(self.open.get(&log).zip(end).map(rest));
            ranges.retain(|it| !it.is_empty());
            LogCopy { log, end, ranges: merged(ranges), entries: Section::default() }
        };
        self.closed.into_iter().map(plan).collect()
    }
}

/// The logs that have been restored, by their old names.
#[derive(Default)]
pub struct Relocation(BTreeMap<Boot, NewLog>);

struct NewLog {
    name: Boot,
    end: Option<Position>,
    /// Each range that was copied, and the new position of its start.
    ranges: Vec<(Range<Position>, u64)>,
}

impl Relocation {
    pub fn add(&mut self, copy: &LogCopy, name: Boot) {
        let mut next = 0;
        let place = |range: &Range<Position>| {
            let start = next;
            next += range.end.0 - range.start.0;
            (range.clone(), start)
        };
        let ranges = copy.ranges.iter().map(place).collect();
        self.0.insert(copy.log, NewLog { name, end: copy.end, ranges });
    }

    /// Closes the open spans, and points all to the new logs. `None` if the backup lacks one of those.
    pub fn apply(&self, history: &mut History) -> Option<()> {
        if let Some(open) = history.latest.open_span() {
            history.close(Position(0)..self.0.get(&open.log)?.end?, Watermarks::default());
        }
        for lineage in history.kept_mut() {
            let inherited = lineage.parent.iter_mut().flat_map(|parent| parent.all_spans_mut());
            inherited.chain(&mut lineage.spans).try_for_each(|span| self.relocate(span))?;
        }
        Some(())
    }

    /// The same for one closed span.
    pub fn relocate(&self, span: &mut Span) -> Option<()> {
        let log = self.0.get(&span.log)?;
        (span.log, span.from, span.to) =
            (log.name, log.place(span.from), Some(log.place(span.to?)));
        Some(())
    }
}

impl NewLog {
    /// That is how many of the entries before `old` were copied.
    fn place(&self, old: Position) -> Position {
        let before = &self.ranges[..self.ranges.partition_point(|(range, _)| range.start < old)];
        Position(before.last().map_or(0, |(range, new)| new + old.min(range.end).0 - range.start.0))
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Epoch;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_span_has_the_entries_that_a_failover_would_have_given_it(
            programs in prop::collection::vec((0..90u64, 0..10u64, prop::option::of(0..110u64)), 1..8),
        ) {
            const END: Position = Position(100);
            let (old, new) = (Boot(1), Boot(2));
            let histories = Vec::from_iter(programs.into_iter().map(|(from, count, reopened_at)| {
                let mut history = History::default();
                history.open(Epoch(1), old, Position(from));
                history.close(Position(0)..Position(from + count), Watermarks::default());
                reopened_at.into_iter().for_each(|at| history.open(Epoch(2), old, Position(at)));
                history
            }));
            let (mut needs, mut relocation) = (Needs::default(), Relocation::default());
            histories.iter().for_each(|history| needs.add(history.spans()));
            let ends = needs.open_logs().into_iter().map(|log| (log, END)).collect();
            let copy = needs.plan(&ends).remove(0);
            let copied = Vec::from_iter(copy.ranges.iter().flat_map(|it| it.start.0..it.end.0));
            relocation.add(&copy, new);

            let entries = |span: &Span| span.from.0..span.to.unwrap().0;
            for mut history in histories {
                let mut restored = history.clone();
                relocation.apply(&mut restored).unwrap();
                history.close(Position(0)..END, Watermarks::default());
                for (before, after) in history.spans().zip(restored.spans()) {
                    let found = entries(after).map(|at| copied[usize::try_from(at).unwrap()]);
                    prop_assert!(after.log == new && found.eq(entries(before)));
                }
            }
        }
    }
}
