//! One point of an archive, and what decides whether it takes more records.

use driftwood_protocol::past::{Point, Retention, join_spans};
use driftwood_protocol::{Checkpoint, Lineage, ProgramId};
use serde::{Deserialize, Serialize};

use super::hand_overs::HandOver;
use super::{POINT_RECORD_BYTES, POINTS_PER_RETENTION, SHORTCUT_RAN_MS, inherited};

/// A checkpoint's records take up to so long to replay...
const CHECKPOINT_RAN_MS: u64 = 4_000;
/// ...so a point that takes another after this long stays below 20 s.
const POINT_RAN_MS: u64 = 20_000 - CHECKPOINT_RAN_MS;
const POINT_SPANS_MAX: usize = 16;

/// Times are by the [cluster's clock](crate::records::Settings::clock_ms), so that no wrong date deletes a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeptPoint {
    pub point: Point,
    /// Later checkpoints within it, each with what `ran_ms` was then.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shortcuts: Vec<(Checkpoint, u64)>,
    /// When it was given its first records, and its last.
    pub began_ms: u64,
    pub ended_ms: u64,
    /// About how long its segments take to replay.
    pub ran_ms: u64,
    /// For how many checkpoints it has only spans, and since when no copy of those has succeeded.
    pub uncopied: u64,
    pub uncopied_since_ms: u64,
    /// The store has lost one of its segments, so only its shortcuts lead to the turns after that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_broken: bool,
    /// Set while it is the way back from an upgrade, whatever `[history]` says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hand_over: Option<HandOver>,
    /// Set while its parent has the turns that the program keeps for another's rewind.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inherited: bool,
    /// Set if it has a parent, and ends in the middle of a wake that may yet become a turn.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_awake: bool,
}

impl KeptPoint {
    pub fn new(mut point: Point, now_ms: u64) -> Self {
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

    pub fn expires_ms(&self, retention: Option<Retention>) -> u64 {
        let by_retention = self.ended_ms.saturating_add(retention.map_or(0, |it| it.keep_ms));
        let unless_way_back = if self.is_inherited { u64::MAX } else { by_retention };
        self.hand_over.as_ref().map_or(unless_way_back, |it| it.until_ms)
    }

    /// Whether it has been given up on before all its records were copied.
    pub fn has_gap(&self) -> bool {
        let point = &self.point;
        point.lineage.spans.is_empty() && point.end > Some(point.stored_until())
    }

    pub fn record_bytes(&self) -> u64 {
        self.point.lineage.segments.iter().map(|it| it.bytes).sum()
    }

    /// Whether a replay from its checkpoint could go on into `next`.
    pub fn leads_to(&self, next: &Point) -> bool {
        let Self { point, .. } = self;
        (&point.uid, point.revision, point.end) == (&next.uid, next.revision, Some(next.start()))
            && point.lineage.parent.is_none()
            && !(point.lacks_checkpoint || self.has_gap() || self.is_broken)
    }

    pub fn takes(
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

    pub fn take(&mut self, next: Point, now_ms: u64) {
        // The copy may find an earlier segment lost, and only this checkpoint then leads to the new turns.
        self.shortcuts.push((next.lineage.checkpoint, self.ran_ms));
        join_spans(&mut self.point.lineage.spans, &next.lineage.spans);
        self.uncopied_since_ms = if self.uncopied == 0 { now_ms } else { self.uncopied_since_ms };
        (self.point.end, self.ended_ms, self.uncopied) = (next.end, now_ms, self.uncopied + 1);
    }

    /// Whether it stays whatever `[history]` says.
    pub fn is_pinned(&self) -> bool {
        self.hand_over.is_some() || self.is_inherited
    }

    /// Whether it keeps a part of some log.
    pub fn has_spans(&self) -> bool {
        self.uncopied > 0
            || self.point.lineage.parent.iter().any(|it| it.all_spans().next().is_some())
    }

    /// A way back has no segment if its code was checkpointed as it handed over, and a segment is where a spec is kept.
    pub fn lacks_spec(&self) -> bool {
        let Lineage { segments, spans, .. } = &self.point.lineage;
        self.hand_over.is_some() && segments.is_empty() && spans.is_empty()
    }

    /// With whose layers it is made of, if this is a point of `own`.
    pub fn first_checkpoint(&self, own: ProgramId) -> (ProgramId, &Checkpoint) {
        let Lineage { checkpoint, parent, .. } = &self.point.lineage;
        parent.as_ref().map_or((own, checkpoint), |it| (it.id, &it.checkpoint))
    }

    pub fn checkpoints_mut(
        &mut self,
        own: ProgramId,
    ) -> impl Iterator<Item = (ProgramId, &mut Checkpoint)> {
        let Lineage { checkpoint, parent, .. } = &mut self.point.lineage;
        let first = parent.as_mut().map_or((own, checkpoint), |it| (it.id, &mut it.checkpoint));
        std::iter::once(first).chain(self.shortcuts.iter_mut().map(move |it| (own, &mut it.0)))
    }

    /// Keeps at most so many of those whose records have been copied, and returns how many. A way back keeps its last besides.
    pub fn keep_shortcuts(&mut self, room: usize) -> usize {
        let (stored_until, mut last_ms) = (self.point.stored_until(), 0);
        let way_back = self.shortcuts.pop_if(|_| self.hand_over.is_some());
        let copied = self.shortcuts.partition_point(|it| it.0.chunks < stored_until);
        let waiting = self.shortcuts.split_off(copied);
        self.shortcuts.retain(|&(_, ran_ms)| {
            let is_apart = ran_ms >= last_ms + SHORTCUT_RAN_MS;
            last_ms = if is_apart { ran_ms } else { last_ms };
            is_apart
        });
        self.shortcuts.drain(..self.shortcuts.len().saturating_sub(room));
        let kept = self.shortcuts.len();
        self.shortcuts.extend(waiting.into_iter().filter(|_| self.uncopied > 0).chain(way_back));
        kept
    }

    /// Its turns can then be listed, and not replayed.
    pub fn drop_start(&mut self) {
        let Point { lineage, lacks_checkpoint, .. } = &mut self.point;
        (lineage.checkpoint.layers, lineage.parent, *lacks_checkpoint) = (Vec::new(), None, true);
    }
}
