//! Which segment an archive needs next, and what it makes of one.

use driftwood_protocol::audit::Object;
use driftwood_protocol::past::{Copied, Copying, Point, Segment};
use driftwood_protocol::{KeyId, Lineage, Position, ProgramId, Span};

use super::{Archive, KeptPoint, inherited};

/// A segment this small is written again with the next chunks, so that turns do not each leave an object.
const SMALL_SEGMENT_BYTES: u64 = 128 << 10;

impl Archive {
    /// The next to write: for the oldest spans, for the spec of a way back, for a past that a point begins with, or
    /// else in place of one that is under a key before the `current`, or of two that thinning has brought together.
    /// The order lacks its ticket, its program and its spec.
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
        if let Some(KeptPoint { point, is_broken, .. }) = self.uncopied().find(|it| it.uncopied > 0)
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
        if let Some(KeptPoint { point, .. }) = self.points.iter().find(|it| it.lacks_spec()) {
            return Some(order(point, &[], &[], point.start(), Some(point.start())));
        }
        if let Some(order) = self.parents().find_map(|it| inherited::next_copy(it, current)) {
            return Some(Copying { serial: self.next_serial, ..order });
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
        if order.inherited_from.is_some() {
            if order.serial == self.next_serial {
                self.change_parents(|it| inherited::handle_copied(it, order, &copied, current));
                self.next_serial += 1;
            }
            return;
        }
        let is_its = |kept @ KeptPoint { point, .. }: &KeptPoint| {
            if order.spans.is_empty() && order.merged.is_empty() {
                return point.uid == order.uid && kept.lacks_spec();
            }
            let is_waiting = !point.lineage.spans.is_empty() && point.stored_until() == order.from;
            point.uid == order.uid
                && order.merged.iter().all(|it| point.lineage.segments.contains(it))
                && (order.spans.is_empty() || is_waiting)
        };
        let index =
            self.points.iter().position(is_its).filter(|_| order.serial == self.next_serial);
        let Some(index) = index else { return };
        self.next_serial += u64::from(copied.segment.is_some());
        let is_complete = !order.spans.is_empty() && copied.rest.is_none();
        let is_empty = self.points.change(index, |kept| {
            let Lineage { segments, spans, .. } = &mut kept.point.lineage;
            copied.apply(order, segments, spans, current);
            if !order.spans.is_empty() {
                kept.ran_ms = kept.ran_ms.saturating_add(copied.ran_ms);
                kept.uncopied_since_ms = now_ms;
            }
            is_complete && kept.drop_copied_spans(order)
        });
        if is_empty {
            self.points.remove(index);
        }
        if is_complete {
            self.drop_spare_shortcuts();
        }
    }

    /// The journal has lost what this `order` wanted, so its turns are missing.
    pub fn give_up(&mut self, order: &Copying) {
        if order.inherited_from.is_none() {
            let oldest = self.points.iter().position(|it| it.uncopied > 0);
            return oldest.into_iter().for_each(|it| self.points.change(it, KeptPoint::give_up));
        }
        let is_its = |it: &KeptPoint| {
            let parent = it.point.lineage.parent.as_ref();
            parent.is_some_and(|it| inherited::place_of(order, it).is_some())
        };
        self.points.change_each(is_its, KeptPoint::drop_start);
    }

    /// Lets go of the oldest spans, if those have waited since before this time. A way back waits for its whole day.
    pub fn give_up_older_than(&mut self, since_ms: u64) {
        let oldest =
            self.points.iter().enumerate().find(|(_, it)| it.has_spans() && !it.is_pinned());
        if let Some((index, _)) = oldest.filter(|(_, it)| it.uncopied_since_ms < since_ms) {
            self.points.change(index, KeptPoint::give_up);
        }
    }

    /// A reading has found this `segment` under an older key than the record says, as after a restore.
    pub fn handle_old_key(&mut self, own: ProgramId, segment: &Object) {
        let forget_key = |kept: &mut KeptPoint| {
            let same =
                kept.point.lineage.segments.iter_mut().filter(|it| it.object(own) == *segment);
            same.for_each(|it| it.key_id = KeyId::default());
        };
        self.points.change_each(|_| true, forget_key);
        self.change_parents(|it| inherited::handle_old_key(it, segment));
    }
}

impl KeptPoint {
    /// A segment has all that the spans of this `order` held. Returns whether the point turns out to have no records.
    fn drop_copied_spans(&mut self, order: &Copying) -> bool {
        let (stored_until, point) = (self.point.stored_until(), &mut self.point);
        if point.end == order.end {
            (point.lineage.spans, point.end, self.uncopied) = (Vec::new(), Some(stored_until), 0);
        } else if let Some(last) = order.spans.last() {
            // A checkpoint can fall between two chunks of one entry.
            let shared = Position(last.range().end.0.saturating_sub(1));
            point.lineage.spans.retain(|it| it.epoch >= last.epoch);
            let same = point.lineage.spans.iter_mut().filter(|it| it.epoch == last.epoch);
            same.for_each(|it| it.from = it.from.max(shared).min(it.range().end));
            self.uncopied = self.uncopied.saturating_sub(1).max(1);
        }
        if self.uncopied > 0 || self.is_pinned() {
            return false;
        }
        let Lineage { segments, parent, .. } = &self.point.lineage;
        let is_empty = segments.is_empty();
        if parent.is_some() && !self.ends_awake && segments.iter().all(|it| it.turns.is_empty()) {
            // It would keep another program's past for nothing.
            self.drop_start();
        }
        is_empty
    }

    fn give_up(&mut self) {
        let (stored_until, point) = (self.point.stored_until(), &mut self.point);
        if std::mem::take(&mut self.uncopied) == 0 {
            return self.drop_start();
        }
        (point.lineage.spans, point.end) = (Vec::new(), point.end.or(Some(stored_until + 1)));
        self.shortcuts.retain(|it| it.0.chunks < stored_until);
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
