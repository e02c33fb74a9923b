//! Keeps a long history's record small. An old point gives its checkpoint up, and its records join the point before.
//!
//! Its turns are then replayed from further back, and take longer to read.

use std::cmp::Reverse;

use driftwood_protocol::past::{Point, Retention, Segment};

use super::{Archive, KeptPoint, POINT_RECORD_BYTES, POINTS_MAX, POINTS_PER_RETENTION};

/// The newest points stay as they are, since their turns are read the most.
const UNTHINNED_POINTS: usize = 24;
/// A point that takes no more has its segments joined until it has so few, or until they are large.
const CLOSED_SEGMENTS_MAX: usize = 4;

impl Archive {
    /// Joins two neighbours that are about the quickest to replay, which keeps the slowest reading short. Of those
    /// it gives up the checkpoint with the most layers, since each object takes memory on the metadata nodes.
    pub(super) fn thin(&mut self, retention: Retention) {
        while self.points.len() > POINTS_MAX {
            let old = Vec::from_iter(self.points.iter().take(self.points.len() - UNTHINNED_POINTS));
            let joins = old.windows(2).enumerate().filter_map(|(index, it)| {
                let layers = it[1].point.lineage.checkpoint.layers.len();
                let may_join = !it[1].is_pinned() && it[0].may_absorb(it[1], retention);
                may_join
                    .then(|| (Reverse(layers), it[0].ran_ms.saturating_add(it[1].ran_ms), index))
            });
            let least_ms = joins.clone().map(|(_, ran_ms, _)| ran_ms).min().unwrap_or(0);
            let quick = joins.filter(|(_, ran_ms, _)| ran_ms - least_ms <= least_ms / 2);
            let Some((_, _, index)) = quick.min() else { return };
            let later = self.points.remove(index + 1);
            self.points.change(index, |it| it.absorb(later));
        }
    }

    /// The smallest two neighbours in a point that has too many.
    pub(super) fn segments_to_join(&self) -> Option<(&Point, &[Segment])> {
        let closed =
            self.points.iter().take(self.points.len().checked_sub(1)?).filter(|it| !it.is_broken);
        let mut crowded = closed.filter(|it| it.point.lineage.segments.len() > CLOSED_SEGMENTS_MAX);
        crowded.find_map(|KeptPoint { point, .. }| {
            let bytes = |pair: &&[Segment]| pair[0].bytes + pair[1].bytes;
            let pair = point.lineage.segments.windows(2).min_by_key(bytes)?;
            (bytes(&pair) <= POINT_RECORD_BYTES).then_some((point, pair))
        })
    }
}

impl KeptPoint {
    /// The two would go together, so they must still be a small part of `keep` and of `size`.
    fn may_absorb(&self, next: &Self, Retention { keep_ms, size_bytes }: Retention) -> bool {
        self.leads_to(&next.point)
            && self.uncopied + next.uncopied == 0
            && !next.is_broken
            && self.record_bytes() + next.record_bytes() <= size_bytes / POINTS_PER_RETENTION
            && next.ended_ms.saturating_sub(self.began_ms) <= keep_ms / POINTS_PER_RETENTION
    }

    fn absorb(&mut self, next: Self) {
        self.point.lineage.segments.extend(next.point.lineage.segments);
        (self.point.end, self.ended_ms) = (next.point.end, next.ended_ms);
        self.ran_ms = self.ran_ms.saturating_add(next.ran_ms);
    }
}
