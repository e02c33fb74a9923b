//! What a rewound program must know of the streams that it has had since the moment to which it returns.

use driftwood_protocol::Spec;
use driftwood_protocol::rewind::{CARRIED_MAX, Carried};

use super::Streams;
use crate::host::Instant;

/// An anchor lets a first request wait this long for its program, however short the window.
const DOUBT_MS_MIN: u64 = 120_000;

impl Streams {
    /// Adds its part to `carried`, at the end of the past that is left behind.
    pub fn carry_over_rewind(&self, spec: &Spec, carried: Carried) -> Carried {
        Carried {
            serials: self.serials.iter().map(|(anchor, serials)| (*anchor, *serials)).collect(),
            parents_calls: self.parents_calls.last_keys(CARRIED_MAX),
            late_names: self.resumables.last_kept(CARRIED_MAX),
            doubt_ms: spec.resume_ms.max(DOUBT_MS_MIN),
            ..carried
        }
    }

    /// It has just been forked, and so knows nothing of anchors, parents or users.
    pub(in crate::host) fn take_up(&mut self, carried: &Carried, now: Instant) {
        self.serials = carried.serials.iter().copied().collect();
        self.parents_calls.doubt(&carried.parents_calls);
        self.resumables.doubt(&carried.late_names, now, carried.doubt_ms);
    }
}
