//! The way back from an upgrade: the point that ends where the old code handed over.
//!
//! A history's [refuge](driftwood_protocol::refuge) has the same moment, but only for two checkpoints, since it keeps
//! a part of a log from being trimmed. A point's records are copied to the store, so it can stay for a day.

use driftwood_protocol::holding::Moment;
use driftwood_protocol::past::{Point, Segment};
use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::{Checkpoint, History, Layer, ProgramId};
use serde::{Deserialize, Serialize};

use super::{Archive, KeptPoint, RECORD_BYTES_MAX, encode_compactly, stored_bytes};

const KEPT_FOR_MS: u64 = 24 * 3_600_000;
/// A program whose ways back take so much of the store, or of its record, gets new code only from a rollback.
const STORED_BYTES_MAX: u64 = 16 << 30;
const RECORDED_BYTES_MAX: usize = RECORD_BYTES_MAX / 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HandOver {
    pub until_ms: u64,
    /// What tells its spec from the next, until a segment has that.
    old_code: Option<OldCode>,
    /// Set until the store's copy of its checkpoint has been read. Executors keep theirs until then.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_unread: bool,
}

impl KeptPoint {
    pub(super) fn is_unread(&self) -> bool {
        self.hand_over.as_ref().is_some_and(|it| it.is_unread)
    }

    /// The checkpoint from which its end is replayed, with whose layers that is made of.
    fn last_checkpoint(&self, own: ProgramId) -> (ProgramId, &Checkpoint) {
        self.shortcuts.last().map_or_else(|| self.first_checkpoint(own), |it| (own, &it.0))
    }
}

impl Archive {
    /// `last` is the old code's latest lineage, which `[history]` may just have added.
    pub fn keep_hand_over(&mut self, mut last: Point, old_code: Option<OldCode>, now_ms: u64) {
        if !self.points.last().is_some_and(|it| it.point.uid == last.uid && it.point.end.is_none())
        {
            last.end = last.lineage.spans.is_empty().then(|| last.start());
            self.points.push(KeptPoint::new(last, now_ms));
        }
        let is_unread = (self.points.last())
            .is_some_and(|it| !it.last_checkpoint(ProgramId::default()).1.layers.is_empty());
        let hand_over =
            HandOver { until_ms: now_ms.saturating_add(KEPT_FOR_MS), old_code, is_unread };
        // Only hundreds of rollbacks get this far. Each leaves code that is being taken back.
        let has_room = self.hand_overs_in_record() <= RECORD_BYTES_MAX;
        self.points.change_last(|it| it.hand_over = has_room.then_some(hand_over));
    }

    /// The program has exited, and this is its `last` lineage. A rewind must know all that it has done, so that stays
    /// for as long as there is a way back.
    pub fn keep_end(&mut self, last: Point, now_ms: u64) {
        let until_ms =
            self.ways_back().filter_map(|it| it.hand_over.as_ref()).map(|it| it.until_ms);
        if let Some(until_ms) = until_ms.max() {
            self.keep_hand_over(last, None, now_ms);
            self.points
                .change_last(|it| it.hand_over.iter_mut().for_each(|it| it.until_ms = until_ms));
        }
    }

    /// The checkpoints of the ways back that executors still have to keep, each with whose layers it is made of.
    pub fn unread_ways_back(
        &self,
        own: ProgramId,
    ) -> impl Iterator<Item = (ProgramId, &Checkpoint)> {
        let unread = self.points.among(|it| it.has_unread).filter(|it| it.is_unread());
        unread.map(move |it| it.last_checkpoint(own)).filter(|it| !it.1.layers.is_empty())
    }

    /// Leaves to the store the one that ends in the capture `top` `of` some program.
    pub fn handle_way_back_read(&mut self, own: ProgramId, of: ProgramId, top: Moment) {
        let is_that = |kept: &KeptPoint| {
            let (whose, checkpoint) = kept.last_checkpoint(own);
            whose == of && checkpoint.layers.last().map(Layer::moment) == Some(top)
        };
        self.points
            .change_each(is_that, |it| it.hand_over.iter_mut().for_each(|it| it.is_unread = false));
    }

    /// Whether an upgrade may add a way back.
    pub fn has_room_for_hand_over(&self) -> bool {
        stored_bytes(self.ways_back(), &History::default()) < STORED_BYTES_MAX
            && self.hand_overs_in_record() < RECORDED_BYTES_MAX
    }

    fn hand_overs_in_record(&self) -> usize {
        encode_compactly(&Vec::from_iter(self.ways_back())).len()
    }

    fn ways_back(&self) -> impl Iterator<Item = &KeptPoint> {
        self.points.iter().filter(|it| it.hand_over.is_some())
    }

    /// The `uid` of each code that has handed over, newest first, and what tells its spec from the next.
    pub fn hand_overs(&self) -> impl Iterator<Item = (&String, Option<&OldCode>)> {
        let points = self.points.iter().rev();
        points.filter_map(|it| Some((&it.point.uid, it.hand_over.as_ref()?.old_code.as_ref())))
    }

    pub fn hand_over_segments(&self) -> impl Iterator<Item = &Segment> {
        self.ways_back().flat_map(|KeptPoint { point, .. }| {
            let inherited = point.lineage.parent.iter().flat_map(|it| it.stretches());
            inherited.flat_map(|it| it.segments).chain(&point.lineage.segments)
        })
    }

    /// Leaves those that are too old by then to `[history]`.
    pub(super) fn forget_hand_overs(&mut self, now_ms: u64) {
        self.points.change_each(
            |it| it.hand_over.as_ref().is_some_and(|it| it.until_ms <= now_ms),
            |it| it.hand_over = None,
        );
    }
}
