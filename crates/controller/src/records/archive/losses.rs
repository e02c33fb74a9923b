//! What the store has lost of a program's kept points. No executor has a copy, so it can only be told.

use std::collections::BTreeSet;

use driftwood_protocol::audit::Object;
use driftwood_protocol::past::Segment;
use driftwood_protocol::{Layer, ProgramId};

use super::{Archive, KeptPoint};

/// For how long a loss is a problem, so that somebody may put the object back. Its turns stay named as missing.
const PROBLEM_FOR_MS: u64 = 24 * 3_600_000;

/// `own` is the id of the program whose archive it is.
impl Archive {
    /// The point that has this segment takes no more, so that later turns do not depend on it.
    pub fn handle_lost_segment(&mut self, own: ProgramId, segment: &Object, now_ms: u64) {
        self.points.change_each(
            |it| it.point.lineage.segments.iter().any(|it| it.object(own) == *segment),
            |it| it.is_broken = true,
        );
        self.lost.entry(segment.key()).or_insert(now_ms);
    }

    pub fn handle_found(&mut self, segment: &Object) {
        self.lost.remove(&segment.key());
    }

    /// Stops naming the checkpoints that have this layer `of` some program. Only a shortcut's is no loss.
    pub fn handle_lost_layer(&mut self, own: ProgramId, of: ProgramId, layer: Layer, now_ms: u64) {
        let forget = |kept: &mut KeptPoint| {
            kept.shortcuts.retain(|it| own != of || !it.0.layers.contains(&layer));
            let (whose, checkpoint) = kept.first_checkpoint(own);
            if whose == of && checkpoint.layers.contains(&layer) {
                kept.drop_start();
                self.lost.entry(layer.key(of)).or_insert(now_ms);
            }
        };
        self.points.change_each(|_| true, forget);
    }

    pub fn has_lost(&self, object: &Object) -> bool {
        !self.lost.is_empty() && self.lost.contains_key(&object.key())
    }

    /// The keys of the objects that it has lost.
    pub fn losses(&self) -> impl Iterator<Item = &String> {
        self.lost.keys()
    }

    /// Until when its last loss is a problem.
    pub fn problem_until_ms(&self) -> Option<u64> {
        self.lost.values().max().map(|it| it.saturating_add(PROBLEM_FOR_MS))
    }

    /// Forgets the segments that are no longer `named`, and the layers that are no longer a problem.
    pub fn forget_losses(&mut self, named: impl Iterator<Item = Object>, now_ms: u64) {
        if !self.lost.is_empty() {
            let (named, has_points) =
                (BTreeSet::from_iter(named.map(|it| it.key())), self.has_points());
            self.lost.retain(|key, at_ms| match Segment::serial_in(key) {
                Some(_) => named.contains(key),
                None => has_points && now_ms < at_ms.saturating_add(PROBLEM_FOR_MS),
            });
        }
    }
}
