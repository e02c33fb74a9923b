//! An earlier state of a program that is kept only so that it can be rewound, or forked from there.
//!
//! A history's two lineages lead to the present, so they soon begin after the start of a long turn.
//! A refuge leads nowhere, and so does not grow.

use serde::{Deserialize, Serialize};

use crate::code::CodeDigest;
use crate::{History, Lineage, Position};

/// A refuge keeps a part of a log, and with it a data key. This many checkpoints are about 15 minutes of computing.
const CHECKPOINTS_MAX: u32 = 256;

/// The start of a long turn that is under way, or its old code just after an upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refuge {
    /// Its spans are all closed.
    pub lineage: Lineage,
    /// Set if that is the old code's, and ends where that handed over.
    pub old_code: Option<OldCode>,
    /// How many checkpoints it has outlasted.
    pub age: u32,
}

/// What tells the old code's spec from the new.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldCode {
    /// The last revision that had the code when the program left it.
    pub revision: u64,
    /// From level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<CodeDigest>,
    /// The one that gave the program that code. From level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code_revision: Option<u64>,
    /// The first revision that had the limits and rules which it had then. From level 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limits_revision: Option<u64>,
    /// From its spec.
    pub predecessor: Option<String>,
    /// Whether only a [pause](crate::permit::Hold::Paused) kept it from failing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_paused: bool,
}

impl OldCode {
    /// The number that orders it among the app's revisions.
    pub fn source(&self) -> u64 {
        self.code_revision.unwrap_or(self.revision)
    }
}

impl History {
    /// The program has been idle for long, or waits in the middle of a turn. `watermark` is as below.
    pub fn drop_fallback(&mut self, watermark: Position) {
        if let Some(fallback) = self.fallback.take() {
            self.keep_start_of_turn(fallback, watermark);
        }
    }

    /// The lineage that has the start of the last turn, if the latest begins after that.
    pub fn start_of_turn(&self) -> Option<&Lineage> {
        let has_it = |it: &&Lineage| Some(it.checkpoint.chunks) <= self.turn_began_after;
        let refuge = self.refuge.as_ref().filter(|it| it.old_code.is_none());
        self.fallback.as_ref().filter(has_it).or(refuge.map(|it| &it.lineage))
    }

    /// The lineage has been `displaced` as the fallback, and its log has no record of it before `watermark`.
    pub fn keep_start_of_turn(&mut self, mut displaced: Lineage, watermark: Position) {
        let waited_after = self.turn_began_after.unwrap_or(u64::MAX);
        let earlier =
            self.refuge.take().filter(|it| it.old_code.is_none() && it.age < CHECKPOINTS_MAX);
        let oldest = self.lineages().last().filter(|it| waited_after < it.checkpoint.chunks);
        let Some(&next) = oldest.and_then(|it| it.spans.first()) else { return };
        if let Some(mut refuge) = earlier.filter(|_| waited_after < displaced.checkpoint.chunks) {
            refuge.age += 1;
            return self.refuge = Some(refuge);
        }
        displaced.spans.retain_mut(|span| {
            if span.epoch == next.epoch {
                // A checkpoint can fall between two chunks of one entry.
                let end = span.range().end.min(next.from.next());
                span.from = if span.to.is_none() { span.from.max(watermark) } else { span.from };
                span.to = Some(end);
            }
            span.epoch <= next.epoch && !span.range().is_empty()
        });
        self.refuge = Some(Box::new(Refuge { lineage: displaced, old_code: None, age: 0 }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Boot, Checkpoint, Epoch, Layer, Tag};

    /// Checkpoint `serial` is after ten times as many chunks and entries.
    fn advance(history: &mut History, serial: u64, waited_after: u64) {
        let layers = vec![Layer { epoch: Epoch(1), serial, tag: Tag::NONE, bytes: 1 }];
        let displaced = history.fallback.clone();
        assert!(history.advance(Checkpoint { layers, chunks: 10 * serial }, Position(10 * serial)));
        history.turn_began_after = Some(waited_after);
        displaced.into_iter().for_each(|it| history.keep_start_of_turn(it, Position(12)));
    }

    #[test]
    fn a_program_that_sleeps_in_the_middle_of_a_turn_keeps_its_start_without_a_fallback() {
        for (waited_after, kept) in [(15, vec![3, 1]), (25, vec![3, 2]), (30, vec![3])] {
            let mut history = History::default();
            history.open(Epoch(1), Boot(1), Position(0));
            (1..=3).for_each(|serial| advance(&mut history, serial, waited_after));
            history.drop_fallback(Position(12));
            assert_eq!(Vec::from_iter(history.layers().map(|it| it.serial)), kept);
            assert_eq!(history.spans().filter(|it| it.to.is_none()).count(), 1);
        }
    }

    #[test]
    fn the_start_of_a_turn_is_kept_without_growing_until_that_is_finished_or_for_a_limited_time() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(0));
        (1..50).for_each(|serial| advance(&mut history, serial, 15));
        assert_eq!(Vec::from_iter(history.layers().map(|it| it.serial)), [49, 48, 1]);
        assert_eq!(history.spans().last().unwrap().range(), Position(12)..Position(21));

        let mut rested = history.clone();
        advance(&mut rested, 50, 495);
        assert_eq!(rested.refuge, None);
        (50..300).for_each(|serial| advance(&mut history, serial, 15));
        assert!(history.spans().all(|it| it.from > Position(2_500)));
    }
}
