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
mod losses;
mod thinning;

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::fork::Parent;
use driftwood_protocol::past::{EarlierRevision, Point, Retention, Segment, join_spans};
use driftwood_protocol::rewind::Turns;
use driftwood_protocol::{Checkpoint, History, Layer, Lineage, ModuleHash, ProgramId, Span};
use serde::{Deserialize, Serialize};

use self::hand_overs::HandOver;
use super::encode_compactly;

/// Points are thinned to so many. Each upgrade and rewind begins one that cannot be, so there may be more.
const POINTS_MAX: usize = 64;
/// So many segments hold over 15 GiB, and fit the record beside those.
const SEGMENTS_MAX: usize = 1_024;
/// The most of a record, compressed, that an archive takes. That is room for about a thousand upgrades and rewinds.
const RECORD_BYTES_MAX: usize = 256 << 10;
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
const EARLIER_REVISIONS_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Oldest first. The history's latest lineage follows them.
    points: Vec<KeptPoint>,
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
    /// Set while its parent has the turns that the program keeps for another's rewind.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_inherited: bool,
    /// Set if it has a parent, and ends in the middle of a wake that may yet become a turn.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    ends_awake: bool,
}

impl KeptPoint {
    fn new(mut point: Point, now_ms: u64) -> Self {
        point.lineage.parent.iter_mut().for_each(|it| inherited::shorten(it));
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
            is_inherited: false,
            ends_awake: false,
        }
    }

    fn expires_ms(&self, retention: Option<Retention>) -> u64 {
        let by_retention = self.ended_ms.saturating_add(retention.map_or(0, |it| it.keep_ms));
        let unless_way_back = if self.is_inherited { u64::MAX } else { by_retention };
        self.hand_over.as_ref().map_or(unless_way_back, |it| it.until_ms)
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
            && point.lineage.parent.is_none()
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

    /// Whether it stays whatever `[history]` says.
    fn is_pinned(&self) -> bool {
        self.hand_over.is_some() || self.is_inherited
    }

    /// Whether it keeps a part of some log.
    fn has_spans(&self) -> bool {
        self.uncopied > 0
            || self.point.lineage.parent.iter().any(|it| it.all_spans().next().is_some())
    }

    /// A way back has no segment if its code was checkpointed as it handed over, and a segment is where a spec is kept.
    fn lacks_spec(&self) -> bool {
        let Lineage { segments, spans, .. } = &self.point.lineage;
        self.hand_over.is_some() && segments.is_empty() && spans.is_empty()
    }

    /// With whose layers it is made of, if this is a point of `own`.
    fn first_checkpoint(&self, own: ProgramId) -> (ProgramId, &Checkpoint) {
        let Lineage { checkpoint, parent, .. } = &self.point.lineage;
        parent.as_ref().map_or((own, checkpoint), |it| (it.id, &it.checkpoint))
    }

    fn checkpoints_mut(
        &mut self,
        own: ProgramId,
    ) -> impl Iterator<Item = (ProgramId, &mut Checkpoint)> {
        let Lineage { checkpoint, parent, .. } = &mut self.point.lineage;
        let first = parent.as_mut().map_or((own, checkpoint), |it| (it.id, &mut it.checkpoint));
        std::iter::once(first).chain(self.shortcuts.iter_mut().map(move |it| (own, &mut it.0)))
    }

    /// Its turns can then be listed, and not replayed.
    fn drop_start(&mut self) {
        let Point { lineage, lacks_checkpoint, .. } = &mut self.point;
        (lineage.checkpoint.layers, lineage.parent, *lacks_checkpoint) = (Vec::new(), None, true);
    }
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

    /// The pasts that its points begin with.
    pub fn parents(&self) -> impl Iterator<Item = &Parent> {
        self.points.iter().filter_map(|it| it.point.lineage.parent.as_deref())
    }

    fn parents_mut(&mut self) -> impl Iterator<Item = &mut Parent> {
        self.points.iter_mut().filter_map(|it| it.point.lineage.parent.as_deref_mut())
    }

    /// Those that have yet to be copied. They are closed.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        let own = self.points.iter().flat_map(|it| &it.point.lineage.spans);
        own.chain(self.parents().flat_map(Parent::all_spans))
    }

    pub fn spans_mut(&mut self) -> impl Iterator<Item = &mut Span> {
        self.points.iter_mut().flat_map(|it| {
            let Lineage { spans, parent, .. } = &mut it.point.lineage;
            spans.iter_mut().chain(parent.iter_mut().flat_map(|it| it.all_spans_mut()))
        })
    }

    pub fn modules(&self) -> BTreeSet<ModuleHash> {
        self.points.iter().map(|it| it.point.module.clone()).collect()
    }

    /// Whether a segment has yet to be written for this `uid`, and so needs its spec.
    pub fn awaits_copy_of(&self, uid: &str) -> bool {
        self.points.iter().any(|it| (it.uncopied > 0 || it.lacks_spec()) && it.point.uid == uid)
    }

    /// What the store has for `[history]` alone, beside `history`.
    pub fn bytes(&self, history: &History) -> u64 {
        stored_bytes(self.points.iter().filter(|it| !it.is_pinned()), history)
    }

    /// Whether the program's record has room for it. Only many points, or those with a past, can fill that.
    fn fits_record(&self) -> bool {
        let is_small = self.points.len() <= POINTS_MAX
            && self.segments().count() <= SEGMENTS_MAX
            && self.parents().next().is_none();
        is_small || encode_compactly(self).len() <= RECORD_BYTES_MAX
    }

    /// When the first of its points will be too old. Nothing, if it has none.
    pub fn expires_ms(&self, retention: Option<Retention>) -> Option<u64> {
        self.points.iter().map(|it| it.expires_ms(retention)).min()
    }

    /// Since when its oldest spans have waited to be copied.
    pub fn uncopied_since_ms(&self) -> Option<u64> {
        self.points.iter().find(|it| it.has_spans()).map(|it| it.uncopied_since_ms)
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

    /// The checkpoint that has displaced its last lineage was taken while the guest was at work.
    pub fn handle_awake_end(&mut self) {
        let last = self.points.last_mut().filter(|it| it.point.lineage.parent.is_some());
        last.into_iter().for_each(|it| it.ends_awake = true);
    }

    /// Keeps a fork's `first` lineage, and so the turns in its parent, until [`Self::forget_inherited`].
    pub fn keep_inherited(&mut self, first: Point, now_ms: u64) {
        self.points.push(KeptPoint { is_inherited: true, ..KeptPoint::new(first, now_ms) });
    }

    pub fn has_inherited(&self) -> bool {
        self.points.first().is_some_and(|it| it.is_inherited)
    }

    pub fn forget_inherited(&mut self) {
        self.points.retain(|it| !it.is_inherited);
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
        self.rewinds.extend(self.points.first().map(|_| skipped));
    }

    /// Thins and drops the oldest points, until the rest are within `retention`.
    pub fn trim(&mut self, retention: Option<Retention>, history: &History, now_ms: u64) {
        retention.into_iter().for_each(|it| self.thin(it));
        let size_bytes = retention.map_or(0, |it| it.size_bytes);
        self.forget_hand_overs(now_ms);
        while let Some(oldest) = self.points.iter().position(|it| !it.is_pinned()) {
            let has_expired =
                retention.is_none() || self.points[oldest].expires_ms(retention) <= now_ms;
            if !has_expired && self.bytes(history) <= size_bytes && self.fits_record() {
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

    /// Like [`History::rewrite`].
    pub fn rewrite(&mut self, own: ProgramId, of: ProgramId, old: &[Layer], base: Layer) {
        let is_rewrite = old.last().is_some_and(|top| base.is_rewrite_of(top));
        let checkpoints = self.points.iter_mut().flat_map(|it| it.checkpoints_mut(own));
        checkpoints
            .filter(|(whose, it)| is_rewrite && *whose == of && it.layers == old)
            .for_each(|(_, it)| it.layers = vec![base]);
    }
}

#[cfg(test)]
mod tests;
