//! What a program's record names of its past because of `[history]` or an upgrade, and the rules for that.
//!
//! ```text
//!   a checkpoint is displaced ─▶ its spans join the last point, or it begins a new one
//!   a segment has been written ─▶ the spans go, and with them the hold on the logs
//!   too old, or too large ──────▶ the oldest point goes, with its segments
//!   too many points ────────────▶ two old ones become one, and no turn goes
//! ```

mod copying;
mod hand_overs;
pub mod inherited;
mod kept_point;
mod losses;
mod pages;
mod points;
mod storing;
mod thinning;

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::fork::Parent;
use driftwood_protocol::past::{EarlierRevision, Point, Retention, Segment};
use driftwood_protocol::rewind::Turns;
use driftwood_protocol::{Checkpoint, History, Layer, Lineage, ModuleHash, ProgramId, Span};
use serde::{Deserialize, Serialize};

use self::kept_point::KeptPoint;
pub use self::pages::{Page, Pages};
use self::points::Points;
use super::encode_compactly;

/// Points are thinned to so many. Each upgrade and rewind begins one that cannot be, so there may be more.
const POINTS_MAX: usize = 64;
/// So many segments hold over 15 GiB, and fit a commit beside those.
const SEGMENTS_MAX: usize = 1_024;
/// The most of the metadata store that an archive takes, with its pages, all of which one commit may have to write.
/// That is room for about a thousand upgrades and rewinds.
const RECORD_BYTES_MAX: usize = 256 << 10;
const POINT_RECORD_BYTES: u64 = 32 << 20;
/// A point goes as a whole, so each has at most one part in so many of `keep`, and of `size`.
const POINTS_PER_RETENTION: u64 = 8;
/// The last few checkpoints that are this much replay apart are kept too, since recent turns are read the most.
const SHORTCUT_RAN_MS: u64 = 500;
const SHORTCUTS_MAX: usize = 4;
const EARLIER_REVISIONS_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Oldest first. The history's latest lineage follows them.
    points: Points,
    /// Set only in a value of the metadata store, which leaves out the points in the pages that have this digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    absent_pages: Option<u64>,
    /// No segment with a lower serial is ever taken on again, so those that are not named may be deleted.
    next_serial: u64,
    /// See [`Past::rewinds`](driftwood_protocol::past::Past::rewinds).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rewinds: Vec<Turns>,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_revisions: Vec<EarlierRevision>,
    /// The key of each object that the store has lost, and when that was found.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    lost: BTreeMap<String, u64>,
}

/// What the store has for some points, beside `history`.
fn stored_bytes<'a>(points: impl Iterator<Item = &'a KeptPoint>, history: &History) -> u64 {
    let (mut layers, mut bytes) = (BTreeSet::<&Layer>::new(), 0u64);
    for kept @ KeptPoint { point, shortcuts, .. } in points {
        let (_, first) = kept.first_checkpoint(ProgramId::default());
        layers.extend(shortcuts.iter().map(|it| &it.0).chain([first]).flat_map(|it| &it.layers));
        let inherited = point.lineage.parent.iter().flat_map(|it| it.stretches());
        let segments = inherited.flat_map(|it| it.segments).chain(&point.lineage.segments);
        bytes = segments.map(|it| it.bytes).fold(bytes, u64::saturating_add);
    }
    let inherited = history.parents().flat_map(|it| &it.checkpoint.layers);
    history.layers().chain(inherited).for_each(|it| _ = layers.remove(it));
    layers.iter().map(|it| it.bytes).fold(bytes, u64::saturating_add)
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

    pub fn earlier_revisions(&self) -> &[EarlierRevision] {
        &self.earlier_revisions
    }

    pub fn has_points(&self) -> bool {
        !self.points.is_empty()
    }

    /// Each point, and the later checkpoints within it.
    pub fn points(&self) -> impl Iterator<Item = (&Point, impl Iterator<Item = &Checkpoint>)> {
        self.points.iter().map(|it| (&it.point, it.shortcuts.iter().map(|it| &it.0)))
    }

    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.points().flat_map(|(it, later)| std::iter::once(&it.lineage.checkpoint).chain(later))
    }

    /// Of all the layers in those. It decodes no page.
    pub fn newest_layer(&self) -> Option<Layer> {
        self.points.outline().newest_layer
    }

    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.points.iter().flat_map(|it| &it.point.lineage.segments)
    }

    /// The pasts that its points begin with.
    pub fn parents(&self) -> impl Iterator<Item = &Parent> {
        self.points.among(|it| it.has_parents).filter_map(|it| it.point.lineage.parent.as_deref())
    }

    fn change_parents(&mut self, mut change: impl FnMut(&mut Parent)) {
        self.points.change_each(
            |it| it.point.lineage.parent.is_some(),
            |it| it.point.lineage.parent.iter_mut().for_each(|it| change(it)),
        );
    }

    /// Those that may keep a part of some log.
    fn uncopied(&self) -> impl Iterator<Item = &KeptPoint> {
        self.points.among(|it| it.has_spans)
    }

    /// Those that have yet to be copied. They are closed.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.uncopied().flat_map(|it| {
            let Lineage { spans, parent, .. } = &it.point.lineage;
            spans.iter().chain(parent.iter().flat_map(|it| it.all_spans()))
        })
    }

    pub fn change_spans(&mut self, mut change: impl FnMut(&mut Span)) {
        self.points.change_each(
            |_| true,
            |it| {
                let Lineage { spans, parent, .. } = &mut it.point.lineage;
                let inherited = parent.iter_mut().flat_map(|it| it.all_spans_mut());
                spans.iter_mut().chain(inherited).for_each(&mut change);
            },
        );
    }

    pub fn modules(&self) -> BTreeSet<&ModuleHash> {
        let paged = self.pages().all().iter().flat_map(Page::modules);
        paged.chain(self.points.recent().iter().map(|it| &it.point.module)).collect()
    }

    /// Whether a segment has yet to be written for this `uid`, and so needs its spec.
    pub fn awaits_copy_of(&self, uid: &str) -> bool {
        self.points.iter().any(|it| (it.uncopied > 0 || it.lacks_spec()) && it.point.uid == uid)
    }

    /// What the store has for `[history]` alone, beside `history`.
    pub fn bytes(&self, history: &History) -> u64 {
        stored_bytes(self.points.iter().filter(|it| !it.is_pinned()), history)
    }

    /// Whether the metadata store has room for it. Only many points, or those with a past, can fill that.
    fn fits_record(&self) -> bool {
        let is_small = self.points.len() <= POINTS_MAX
            && self.segments().count() <= SEGMENTS_MAX
            && self.parents().next().is_none();
        is_small
            || self.pages().bytes() + encode_compactly(&self.without_pages()).len()
                <= RECORD_BYTES_MAX
    }

    /// When the first of its points will be too old. Nothing, if it has none.
    pub fn expires_ms(&self, retention: Option<Retention>) -> Option<u64> {
        self.points.iter().map(|it| it.expires_ms(retention)).min()
    }

    /// Since when its oldest spans have waited to be copied.
    pub fn uncopied_since_ms(&self) -> Option<u64> {
        self.uncopied().find(|it| it.has_spans()).map(|it| it.uncopied_since_ms)
    }
}

/// Adding and dropping.
impl Archive {
    /// Takes on a lineage that recovery is about to do without.
    pub fn extend(&mut self, next: Point, retention: Retention, now_ms: u64) {
        if next.lineage.spans.is_empty() || next.end == Some(next.start()) {
            return;
        }
        if !self.points.last().is_some_and(|it| it.takes(&next, retention, now_ms)) {
            return self.points.push(KeptPoint::new(next, now_ms));
        }
        self.points.change_last(|last| last.take(next, now_ms));
    }

    /// The checkpoint that has displaced its last lineage was taken while the guest was at work.
    pub fn handle_awake_end(&mut self) {
        self.points.change_last(|it| it.ends_awake |= it.point.lineage.parent.is_some());
    }

    /// Keeps a fork's `first` lineage, and so the turns in its parent, until [`Self::forget_inherited`].
    pub fn keep_inherited(&mut self, first: Point, now_ms: u64) {
        self.points.push(KeptPoint { is_inherited: true, ..KeptPoint::new(first, now_ms) });
    }

    pub fn has_inherited(&self) -> bool {
        self.points.among(|it| it.has_parents).next().is_some_and(|it| it.is_inherited)
    }

    pub fn forget_inherited(&mut self) {
        if self.has_inherited() {
            self.points.remove(0);
        }
    }

    /// The program is being removed.
    pub fn clear(&mut self) {
        *self = Self { next_serial: self.next_serial, ..Self::default() };
    }

    /// Turns from before the oldest that is remembered have no revision.
    pub fn handle_new_limits(&mut self, earlier: EarlierRevision) {
        let all = &mut self.earlier_revisions;
        all.push(earlier);
        if all.len() > EARLIER_REVISIONS_MAX {
            all.remove(0);
            (all[0].uid, all[0].revision) = Default::default();
        }
    }

    pub fn handle_rewind(&mut self, skipped: Turns) {
        self.rewinds.extend(self.has_points().then_some(skipped));
    }

    /// Thins and drops the oldest points, until the rest are within `retention`.
    pub fn trim(&mut self, retention: Option<Retention>, history: &History, now_ms: u64) {
        // A backup has all in one list, and so had a record of level 4.
        self.points.fill_pages();
        retention.into_iter().for_each(|it| self.thin(it));
        let size_bytes = retention.map_or(0, |it| it.size_bytes);
        self.forget_hand_overs(now_ms);
        loop {
            let unpinned = self.points.iter().enumerate().find(|it| !it.1.is_pinned());
            let Some((index, oldest)) = unpinned else { break };
            let has_expired = retention.is_none() || oldest.expires_ms(retention) <= now_ms;
            if !has_expired && self.bytes(history) <= size_bytes && self.fits_record() {
                break;
            }
            if has_expired || self.points.len() > 1 || oldest.shortcuts.is_empty() {
                self.points.remove(index);
            } else {
                self.points.change(index, |it| it.shortcuts.clear());
            }
            // A segment that was written for nothing must go too, and no later one may come to condemn it.
            self.next_serial += u64::from(self.points.is_empty());
        }
        let oldest = self.points.iter().next().map(|it| it.point.lineage.segments.first());
        let first_turn = oldest.map_or(u64::MAX, |it| it.map_or(0, |it| it.turns.start));
        self.rewinds.retain(|it| it.last.0 >= first_turn.saturating_sub(1));
    }

    /// Of the checkpoints whose records have been copied, only the last few that are far enough apart stay.
    fn drop_spare_shortcuts(&mut self) {
        let mut room = SHORTCUTS_MAX;
        let all = self.points.iter().enumerate();
        let with_shortcuts = all.filter(|(_, it)| !it.is_broken && !it.shortcuts.is_empty());
        for index in Vec::from_iter(with_shortcuts.map(|it| it.0)).into_iter().rev() {
            room -= self.points.change(index, |it| it.keep_shortcuts(room));
        }
    }

    /// Like [`History::rewrite`].
    pub fn rewrite(&mut self, own: ProgramId, of: ProgramId, old: &[Layer], base: Layer) {
        let is_rewrite = old.last().is_some_and(|top| base.is_rewrite_of(top));
        self.points.change_each(
            |_| is_rewrite,
            |kept| {
                kept.checkpoints_mut(own)
                    .filter(|(whose, it)| *whose == of && it.layers == old)
                    .for_each(|(_, it)| it.layers = vec![base]);
            },
        );
    }
}

#[cfg(test)]
mod tests;
