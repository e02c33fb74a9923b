//! An earlier state of a program that is kept only for a rescue.
//!
//! A history's two lineages lead to the present, so they soon begin after the input that will prove fatal.
//! A refuge leads nowhere, and so does not grow.

use serde::{Deserialize, Serialize};

use crate::{History, Lineage, Position};

/// A refuge keeps a part of a log, and with it a data key. This many checkpoints are about 15 minutes of computing.
const CHECKPOINTS_MAX: u32 = 256;

/// The last wait of a program that has been computing since, or its old code just after an upgrade.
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
    /// A revision of the app that has this code.
    pub revision: u64,
    /// From its spec.
    pub predecessor: Option<String>,
    /// Whether only a [pause](crate::permit::Hold::Paused) kept it from failing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_paused: bool,
}

impl History {
    /// A new checkpoint has `displaced` the fallback, whose log has no record of it before `watermark`.
    /// The guest last waited after so many chunks.
    pub fn keep_last_wait(
        &mut self,
        mut displaced: Lineage,
        waited_after: u64,
        watermark: Position,
    ) {
        let earlier =
            self.refuge.take().filter(|it| it.old_code.is_none() && it.age < CHECKPOINTS_MAX);
        let fallback = self.fallback.as_ref().filter(|it| waited_after < it.checkpoint.chunks);
        let Some(&next) = fallback.and_then(|it| it.spans.first()) else { return };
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
        displaced.into_iter().for_each(|it| history.keep_last_wait(it, waited_after, Position(12)));
    }

    #[test]
    fn the_last_wait_is_kept_without_growing_until_the_guest_waits_again_or_for_a_limited_time() {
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
