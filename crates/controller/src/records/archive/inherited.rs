//! Moves the [past that a lineage begins with](Parent) out of the logs, so that it can be kept for long.
//!
//! The new segments are the fork's own objects, since its parent may be removed at any time.

use driftwood_protocol::KeyId;
use driftwood_protocol::audit::Object;
use driftwood_protocol::fork::{Parent, Rescue, Stretch};
use driftwood_protocol::past::{Copied, Copying};

/// The next segment to write: for its first spans, or in place of one that is under a key before the `current`.
/// The order lacks its ticket, its program and its serial.
pub fn next_copy(parent: &Parent, current: KeyId) -> Option<Copying> {
    parent.stretches().find_map(|Stretch { id, uid, stored_until, end, segments, spans }| {
        let order = Copying { inherited_from: Some(id), uid: uid.into(), ..Copying::default() };
        if !spans.is_empty() {
            return Some(Copying { spans: spans.to_vec(), from: stored_until, end, ..order });
        }
        let old = segments.iter().find(|it| it.key_id < current)?;
        let end = old.chunks.end;
        Some(Copying { merged: vec![old.clone()], from: end, end: Some(end), ..order })
    })
}

/// Which of the parent's stretches the `order` was for, if any was. Several parents may have the same.
pub fn place_of(order: &Copying, parent: &Parent) -> Option<usize> {
    parent.stretches().position(|it| {
        let has_its_spans =
            (it.spans, it.stored_until, it.end) == (&order.spans[..], order.from, order.end);
        it.uid == order.uid
            && order.merged.iter().all(|one| it.segments.contains(one))
            && (order.spans.is_empty() || has_its_spans)
    })
}

pub fn handle_copied(parent: &mut Parent, order: &Copying, copied: &Copied, current: KeyId) {
    let place = place_of(order, parent);
    if let Some((_, segments, spans)) = place.and_then(|it| parent.stretches_mut().nth(it)) {
        copied.apply(order, segments, spans, current);
        spans.retain(|_| order.spans.is_empty() || copied.rest.is_some());
    }
}

/// A reading has found this `segment` under an older key than its record says, as after a restore.
pub fn handle_old_key(parent: &mut Parent, segment: &Object) {
    for (id, segments, _) in parent.stretches_mut() {
        let same = segments.iter_mut().filter(|it| it.object(id) == *segment);
        same.for_each(|it| it.key_id = KeyId::default());
    }
}

/// Drops what no replay up to its end needs.
pub fn shorten(parent: &mut Parent) {
    parent.rescues_mut().for_each(Rescue::forget_lists);
    let reaches = Vec::from_iter(parent.stretches().map(|it| (it.stored_until, it.end)));
    for ((_, segments, spans), (stored_until, end)) in parent.stretches_mut().zip(reaches) {
        if let Some(end) = end.filter(|it| *it <= stored_until) {
            segments.retain(|it| it.chunks.start < end);
            spans.clear();
        }
    }
}
