//! The way back from an upgrade: the point that ends where the old code handed over.
//!
//! A history's [refuge](driftwood_protocol::refuge) has the same moment, but only for two checkpoints, since it keeps
//! a part of a log from being trimmed. A point's records are copied to the store, so it can stay for a day.

use driftwood_protocol::past::{Point, Segment};
use driftwood_protocol::refuge::OldCode;
use serde::{Deserialize, Serialize};

use super::{Archive, KeptPoint};

const KEPT_FOR_MS: u64 = 24 * 3_600_000;
/// Each is a whole checkpoint. With two, a rollback that has kept a spoilt state can still be followed by a rewind.
const HAND_OVERS_MAX: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HandOver {
    pub until_ms: u64,
    /// If the checkpoint has all of the old code's records, no segment is written that would have its spec.
    old_code: Option<OldCode>,
}

impl Archive {
    /// `last` is the old code's latest lineage, which `[history]` may just have added.
    pub fn keep_hand_over(&mut self, mut last: Point, old_code: Option<OldCode>, now_ms: u64) {
        if !self.points.last().is_some_and(|it| it.point.uid == last.uid && it.point.end.is_none())
        {
            last.end = last.lineage.spans.is_empty().then(|| last.start());
            self.points.push(KeptPoint::new(last, now_ms));
        }
        let hand_over = HandOver { until_ms: now_ms.saturating_add(KEPT_FOR_MS), old_code };
        self.points.last_mut().expect("there is one").hand_over = Some(hand_over);
        let kept = self.points.iter_mut().rev().filter(|it| it.hand_over.is_some());
        kept.skip(HAND_OVERS_MAX).for_each(|it| it.hand_over = None);
    }

    /// The `uid` of each code that has handed over, newest first, and what tells its spec from the next.
    pub fn hand_overs(&self) -> impl Iterator<Item = (&String, Option<&OldCode>)> {
        let points = self.points.iter().rev();
        points.filter_map(|it| Some((&it.point.uid, it.hand_over.as_ref()?.old_code.as_ref())))
    }

    pub fn hand_over_segments(&self) -> impl Iterator<Item = &Segment> {
        let kept = self.points.iter().filter(|it| it.hand_over.is_some());
        kept.flat_map(|it| &it.point.lineage.segments)
    }

    /// Leaves those that are too old by then to `[history]`.
    pub fn forget_hand_overs(&mut self, now_ms: u64) {
        self.points.iter_mut().for_each(|it| _ = it.hand_over.take_if(|it| it.until_ms <= now_ms));
    }
}
