//! What a program's record names of its past because of `[history]` or an upgrade, and the rules for that.
//!
//! ```text
//!   a checkpoint is displaced ─▶ its spans join the last point, or it begins a new one
//!   a segment has been written ─▶ the spans go, and with them the hold on the logs
//!   too old, or too large ──────▶ the oldest point goes, with its segments
//!   too many points ────────────▶ two old ones become one, and no turn goes
//! ```

mod hand_overs;
mod thinning;

use std::collections::BTreeSet;

use driftwood_protocol::past::{Copied, Copying, Point, Retention, Segment, join_spans};
use driftwood_protocol::rewind::Turns;
use driftwood_protocol::{Checkpoint, History, KeyId, Layer, Lineage, ModuleHash, Position, Span};
use serde::{Deserialize, Serialize};

use self::hand_overs::HandOver;

/// These two bound the record. So many segments hold over 15 GiB.
const POINTS_MAX: usize = 64;
const SEGMENTS_MAX: usize = 1_024;
/// A checkpoint's records take up to so long to replay...
const CHECKPOINT_RAN_MS: u64 = 4_000;
/// ...so a point that takes another after this long stays below 20 s.
const POINT_RAN_MS: u64 = 20_000 - CHECKPOINT_RAN_MS;
const POINT_RECORD_BYTES: u64 = 32 << 20;
/// A point goes as a whole, so each has at most one part in so many of `keep`, and of `size`.
const POINTS_PER_RETENTION: u64 = 8;
const POINT_SPANS_MAX: usize = 16;
/// The last few checkpoints that are this much replay apart are kept too, since recent turns are read the most.
const SHORTCUT_RAN_MS: u64 = 500;
const SHORTCUTS_MAX: usize = 4;
/// A segment this small is written again with the next chunks, so that turns do not each leave an object.
const SMALL_SEGMENT_BYTES: u64 = 128 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Oldest first. The history's latest lineage follows them.
    points: Vec<KeptPoint>,
    /// No segment with a lower serial is ever taken on again, so those that are not named may be deleted.
    next_serial: u64,
    /// See [`Past::rewinds`](driftwood_protocol::past::Past::rewinds).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rewinds: Vec<Turns>,
}

/// Times are by the [cluster's clock](super::Settings::clock_ms), so that no wrong date deletes a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct KeptPoint {
    point: Point,
    /// Later checkpoints within it, each with what `ran_ms` was then.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    shortcuts: Vec<(Checkpoint, u64)>,
    /// When it was given its first records, and its last.
    began_ms: u64,
    ended_ms: u64,
    /// About how long its segments take to replay.
    ran_ms: u64,
    /// For how many checkpoints it has only spans, and since when no copy of those has succeeded.
    uncopied: u64,
    uncopied_since_ms: u64,
    /// The store has lost one of its segments, so only its shortcuts lead to the turns after that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_broken: bool,
    /// Set while it is the way back from an upgrade, whatever `[history]` says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    hand_over: Option<HandOver>,
}

impl KeptPoint {
    fn new(point: Point, now_ms: u64) -> Self {
        Self {
            uncopied: u64::from(!point.lineage.spans.is_empty()),
            point,
            shortcuts: Vec::new(),
            began_ms: now_ms,
            ended_ms: now_ms,
            ran_ms: 0,
            uncopied_since_ms: now_ms,
            is_broken: false,
            hand_over: None,
        }
    }

    fn expires_ms(&self, retention: Option<Retention>) -> u64 {
        let by_retention = self.ended_ms.saturating_add(retention.map_or(0, |it| it.keep_ms));
        self.hand_over.as_ref().map_or(by_retention, |it| it.until_ms)
    }

    /// Whether it has been given up on before all its records were copied.
    fn has_gap(&self) -> bool {
        let point = &self.point;
        point.lineage.spans.is_empty() && point.end > Some(point.stored_until())
    }

    fn record_bytes(&self) -> u64 {
        self.point.lineage.segments.iter().map(|it| it.bytes).sum()
    }

    /// Whether a replay from its checkpoint could go on into `next`.
    fn leads_to(&self, next: &Point) -> bool {
        let Self { point, .. } = self;
        (&point.uid, point.revision, point.end) == (&next.uid, next.revision, Some(next.start()))
            && !(point.lacks_checkpoint || self.has_gap() || self.is_broken)
    }

    fn takes(
        &self,
        next: &Point,
        Retention { keep_ms, size_bytes }: Retention,
        now_ms: u64,
    ) -> bool {
        self.leads_to(next)
            && self.ran_ms + self.uncopied * CHECKPOINT_RAN_MS < POINT_RAN_MS
            && self.record_bytes() < POINT_RECORD_BYTES.min(size_bytes / POINTS_PER_RETENTION)
            && now_ms.saturating_sub(self.began_ms) < keep_ms / POINTS_PER_RETENTION
            && self.point.lineage.spans.len() < POINT_SPANS_MAX
    }

    fn checkpoints_mut(&mut self) -> impl Iterator<Item = &mut Checkpoint> {
        let shortcuts = self.shortcuts.iter_mut().map(|it| &mut it.0);
        std::iter::once(&mut self.point.lineage.checkpoint).chain(shortcuts)
    }
}

/// What it names.
impl Archive {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    pub fn rewinds(&self) -> &[Turns] {
        &self.rewinds
    }

    /// Each point, and the later checkpoints within it.
    pub fn points(&self) -> impl Iterator<Item = (&Point, impl Iterator<Item = &Checkpoint>)> {
        self.points.iter().map(|it| (&it.point, it.shortcuts.iter().map(|it| &it.0)))
    }

    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.points().flat_map(|(it, later)| std::iter::once(&it.lineage.checkpoint).chain(later))
    }

    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.points.iter().flat_map(|it| &it.point.lineage.segments)
    }

    /// Those that have yet to be copied. They are closed.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.points.iter().flat_map(|it| &it.point.lineage.spans)
    }

    pub fn spans_mut(&mut self) -> impl Iterator<Item = &mut Span> {
        self.points.iter_mut().flat_map(|it| &mut it.point.lineage.spans)
    }

    pub fn modules(&self) -> BTreeSet<ModuleHash> {
        self.points.iter().map(|it| it.point.module.clone()).collect()
    }

    /// Whether a segment has yet to be written for this `uid`, and so needs its spec.
    pub fn awaits_copy_of(&self, uid: &str) -> bool {
        self.points.iter().any(|it| it.uncopied > 0 && it.point.uid == uid)
    }

    /// What the store has for it alone, beside `history`.
    pub fn bytes(&self, history: &History) -> u64 {
        let mut layers = BTreeSet::from_iter(self.checkpoints().flat_map(|it| &it.layers));
        history.layers().for_each(|it| _ = layers.remove(it));
        let sizes = layers.iter().map(|it| it.bytes).chain(self.segments().map(|it| it.bytes));
        sizes.fold(0, u64::saturating_add)
    }

    /// When the first of its points will be too old. Nothing, if it has none.
    pub fn expires_ms(&self, retention: Option<Retention>) -> Option<u64> {
        self.points.iter().map(|it| it.expires_ms(retention)).min()
    }

    /// Since when its oldest spans have waited to be copied.
    pub fn uncopied_since_ms(&self) -> Option<u64> {
        self.points.iter().find(|it| it.uncopied > 0).map(|it| it.uncopied_since_ms)
    }
}

/// Adding and dropping.
impl Archive {
    /// Takes on a lineage that recovery is about to do without.
    pub fn extend(&mut self, next: Point, retention: Retention, now_ms: u64) {
        if next.lineage.spans.is_empty() || next.end == Some(next.start()) {
            return;
        }
        let Some(last) = self.points.last_mut().filter(|it| it.takes(&next, retention, now_ms))
        else {
            return self.points.push(KeptPoint::new(next, now_ms));
        };
        // The copy may find an earlier segment lost, and only this checkpoint then leads to the new turns.
        last.shortcuts.push((next.lineage.checkpoint, last.ran_ms));
        join_spans(&mut last.point.lineage.spans, &next.lineage.spans);
        last.uncopied_since_ms = if last.uncopied == 0 { now_ms } else { last.uncopied_since_ms };
        (last.point.end, last.ended_ms, last.uncopied) = (next.end, now_ms, last.uncopied + 1);
    }

    pub fn handle_rewind(&mut self, skipped: Turns) {
        self.rewinds.extend(self.points.first().map(|_| skipped));
    }

    /// Thins and drops the oldest points, until the rest are within `retention`.
    pub fn trim(&mut self, retention: Option<Retention>, history: &History, now_ms: u64) {
        retention.into_iter().for_each(|it| self.thin(it));
        let size_bytes = retention.map_or(0, |it| it.size_bytes);
        self.forget_hand_overs(now_ms);
        while let Some(oldest) = self.points.iter().position(|it| it.hand_over.is_none()) {
            let has_expired =
                retention.is_none() || self.points[oldest].expires_ms(retention) <= now_ms;
            let fits = self.points.len() <= POINTS_MAX && self.segments().count() <= SEGMENTS_MAX;
            if !has_expired && fits && self.bytes(history) <= size_bytes {
                break;
            }
            if has_expired || self.points.len() > 1 || self.points[oldest].shortcuts.is_empty() {
                self.points.remove(oldest);
            } else {
                self.points[oldest].shortcuts.clear();
            }
            // A segment that was written for nothing must go too, and no later one may come to condemn it.
            self.next_serial += u64::from(self.points.is_empty());
        }
        let oldest = self.points.first().map(|it| it.point.lineage.segments.first());
        let first_turn = oldest.map_or(u64::MAX, |it| it.map_or(0, |it| it.turns.start));
        self.rewinds.retain(|it| it.last.0 >= first_turn.saturating_sub(1));
    }

    /// Of the checkpoints whose records have been copied, only the last few that are far enough apart stay.
    fn drop_spare_shortcuts(&mut self) {
        let mut room = SHORTCUTS_MAX;
        for kept in self.points.iter_mut().rev().filter(|it| !it.is_broken) {
            let (stored_until, mut last_ms) = (kept.point.stored_until(), 0);
            let copied = kept.shortcuts.partition_point(|it| it.0.chunks < stored_until);
            let waiting = kept.shortcuts.split_off(copied);
            kept.shortcuts.retain(|&(_, ran_ms)| {
                let is_apart = ran_ms >= last_ms + SHORTCUT_RAN_MS;
                last_ms = if is_apart { ran_ms } else { last_ms };
                is_apart
            });
            kept.shortcuts.drain(..kept.shortcuts.len().saturating_sub(room));
            room -= kept.shortcuts.len();
            kept.shortcuts.extend(waiting.into_iter().filter(|_| kept.uncopied > 0));
        }
    }

    /// The point that has this segment takes no more, so that later turns do not depend on it.
    pub fn handle_lost_segment(&mut self, serial: u64) {
        for KeptPoint { point, is_broken, .. } in &mut self.points {
            *is_broken |= point.lineage.segments.iter().any(|it| it.serial == serial);
        }
    }

    /// Lets go of the oldest spans, whose turns are then missing.
    pub fn give_up_copying(&mut self) {
        let Some(kept) = self.points.iter_mut().find(|it| it.uncopied > 0) else { return };
        let (stored_until, point) = (kept.point.stored_until(), &mut kept.point);
        (point.lineage.spans, point.end) = (Vec::new(), point.end.or(Some(stored_until + 1)));
        kept.shortcuts.retain(|it| it.0.chunks < stored_until);
        kept.uncopied = 0;
    }

    /// Stops naming the checkpoints that have this layer.
    pub fn handle_lost(&mut self, layer: Layer) {
        for KeptPoint { point, shortcuts, .. } in &mut self.points {
            shortcuts.retain(|it| !it.0.layers.contains(&layer));
            if point.lineage.checkpoint.layers.contains(&layer) {
                (point.lineage.checkpoint.layers, point.lacks_checkpoint) = (Vec::new(), true);
            }
        }
    }

    /// Like [`History::rewrite`].
    pub fn rewrite(&mut self, old: &[Layer], base: Layer) {
        let checkpoints = self.points.iter_mut().flat_map(KeptPoint::checkpoints_mut);
        let is_rewrite = old.last().is_some_and(|top| base.is_rewrite_of(top));
        checkpoints
            .filter(|it| is_rewrite && it.layers == old)
            .for_each(|it| it.layers = vec![base]);
    }
}

/// Writing segments.
impl Archive {
    /// The next to write: for the oldest spans, or else in place of one that is under a key before the `current`, or
    /// of two that thinning has brought together. The order lacks its ticket, its program and its spec.
    pub fn next_copy(&self, current: KeyId) -> Option<Copying> {
        let order = |point: &Point, merged: &[Segment], spans: &[Span], from, end| Copying {
            serial: self.next_serial,
            uid: point.uid.clone(),
            merged: merged.to_vec(),
            spans: spans.to_vec(),
            from,
            end,
            ..Copying::default()
        };
        if let Some(KeptPoint { point, is_broken, .. }) =
            self.points.iter().find(|it| it.uncopied > 0)
        {
            let Lineage { segments, spans, .. } = &point.lineage;
            let segments = if *is_broken { &[][..] } else { segments };
            let merged = worth_merging(segments);
            let checked = segments[..segments.len() - merged.len()].to_vec();
            return Some(Copying {
                checked,
                ..order(point, merged, spans, point.stored_until(), point.end)
            });
        }
        let under_old_key = self.points.iter().find_map(|KeptPoint { point, .. }| {
            let old = point.lineage.segments.iter().find(|it| it.key_id < current)?;
            Some((point, std::slice::from_ref(old)))
        });
        let (point, segments) = under_old_key.or_else(|| self.segments_to_join())?;
        let end = segments.last()?.chunks.end;
        Some(order(point, segments, &[], end, Some(end)))
    }

    /// Anything may have been dropped or added since the `order`.
    pub fn handle_copied(&mut self, order: &Copying, copied: Copied, current: KeyId, now_ms: u64) {
        let is_its = |KeptPoint { point, .. }: &KeptPoint| {
            let is_waiting = !point.lineage.spans.is_empty() && point.stored_until() == order.from;
            point.uid == order.uid
                && order.merged.iter().all(|it| point.lineage.segments.contains(it))
                && (order.spans.is_empty() || is_waiting)
        };
        let index =
            self.points.iter().position(is_its).filter(|_| order.serial == self.next_serial);
        let Some(index) = index else { return };
        let kept = &mut self.points[index];
        let segments = &mut kept.point.lineage.segments;
        if let Some(new) = copied.segment {
            segments.retain(|it| !new.chunks.contains(&it.chunks.start));
            segments.insert(segments.partition_point(|it| it.chunks.end <= new.chunks.start), new);
            self.next_serial += 1;
        }
        // Those that it has left are lost, and so need no key.
        segments
            .iter_mut()
            .filter(|it| order.merged.contains(it))
            .for_each(|it| it.key_id = current);
        let Some(last) = order.spans.last() else { return };
        (kept.ran_ms, kept.uncopied_since_ms) = (kept.ran_ms.saturating_add(copied.ran_ms), now_ms);
        if copied.is_partial {
            return;
        }
        let (stored_until, point) = (kept.point.stored_until(), &mut kept.point);
        if point.end == order.end {
            (point.lineage.spans, point.end, kept.uncopied) = (Vec::new(), Some(stored_until), 0);
        } else {
            // A checkpoint can fall between two chunks of one entry.
            let shared = Position(last.range().end.0.saturating_sub(1));
            point.lineage.spans.retain(|it| it.epoch >= last.epoch);
            let same = point.lineage.spans.iter_mut().filter(|it| it.epoch == last.epoch);
            same.for_each(|it| it.from = it.from.max(shared).min(it.range().end));
            kept.uncopied = kept.uncopied.saturating_sub(1).max(1);
        }
        if kept.uncopied == 0 && kept.point.lineage.segments.is_empty() && kept.hand_over.is_none()
        {
            self.points.remove(index);
        }
        self.drop_spare_shortcuts();
    }
}

/// The last ones, while each is at most twice the size of those after it. So a point has few, and each byte
/// is written only a few times.
fn worth_merging(segments: &[Segment]) -> &[Segment] {
    let Some((last, earlier)) = segments.split_last() else { return segments };
    let mut bytes = last.bytes;
    let is_small = |it: &&Segment| {
        let later = bytes;
        bytes += it.bytes;
        it.bytes <= SMALL_SEGMENT_BYTES.max(2 * later)
    };
    let count = earlier.iter().rev().take_while(is_small).count();
    if count == 0 && last.bytes > SMALL_SEGMENT_BYTES {
        &[]
    } else {
        &segments[earlier.len() - count..]
    }
}

#[cfg(test)]
mod tests;
