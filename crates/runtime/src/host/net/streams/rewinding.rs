//! What a rewound program must know of the streams that it has had since the moment to which it returns.

use driftwood_protocol::rewind::{CARRIED_MAX, Carried};
use driftwood_protocol::{Boot, Spec};

use super::Streams;
use crate::host::Instant;

/// An anchor lets a first request wait this long for its program, however short the window.
const DOUBT_MS_MIN: u64 = 120_000;

impl Streams {
    /// Adds its part to `carried`, at the end of the past that is left behind.
    pub fn carry_over_rewind(&self, spec: &Spec, carried: Carried) -> Carried {
        let (parents_calls, late_names) = self.last_calls_and_names();
        Carried {
            serials: self.serials.iter().map(|(anchor, serials)| (*anchor, *serials)).collect(),
            parents_calls,
            late_names,
            doubt_ms: spec.resume_ms.max(DOUBT_MS_MIN),
            ..carried
        }
    }

    /// Those two lists of what is [`Carried`].
    pub fn last_calls_and_names(&self) -> (Vec<String>, Vec<[u8; 16]>) {
        (self.parents_calls.last_keys(CARRIED_MAX), self.resumables.last_kept(CARRIED_MAX))
    }

    /// The anchor through which it would make its next effect.
    pub fn route(&self) -> Option<Boot> {
        self.outgoing.route
    }

    /// It has just been forked, and so knows nothing of anchors, parents or users.
    pub(in crate::host) fn take_up(&mut self, carried: &Carried, now: Instant) {
        self.serials = carried.serials.iter().copied().collect();
        self.parents_calls.doubt(&carried.parents_calls);
        self.resumables.doubt(&carried.late_names, now, carried.doubt_ms);
    }
}
