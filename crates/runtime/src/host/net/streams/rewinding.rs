//! What a rewound program must know of the streams that it has had since the moment to which it returns.

use driftwood_protocol::rewind::{CARRIED_MAX, Carried, RECENT_NAMES_MAX};
use driftwood_protocol::{Boot, Spec};

use super::Streams;
use super::resumables::FIRST_REQUEST_WAIT_MS;
use crate::host::Instant;

impl Streams {
    /// Adds its part to `carried`, at the end of the past that is left behind.
    pub fn carry_over_rewind(&self, spec: &Spec, now: Instant, carried: Carried) -> Carried {
        let (parents_calls, late_names) = self.last_calls_and_names();
        Carried {
            serials: self.serials.iter().map(|(anchor, serials)| (*anchor, *serials)).collect(),
            parents_calls,
            late_names,
            recent_names: self.recent_names(now),
            doubt_ms: spec.resume_ms.max(FIRST_REQUEST_WAIT_MS),
            ..carried
        }
    }

    /// Those two lists of what is [`Carried`].
    pub fn last_calls_and_names(&self) -> (Vec<String>, Vec<[u8; 16]>) {
        (self.parents_calls.last_keys(CARRIED_MAX), self.resumables.last_kept(CARRIED_MAX))
    }

    /// Likewise.
    pub fn recent_names(&self, now: Instant) -> Option<Vec<u32>> {
        self.resumables.recent_names(now, RECENT_NAMES_MAX)
    }

    /// The anchor through which it would make its next effect.
    pub fn route(&self) -> Option<Boot> {
        self.outgoing.route
    }

    /// It has just been forked, and so knows nothing of anchors, parents or users.
    pub(in crate::host) fn take_up(&mut self, carried: &Carried, now: Instant) {
        self.serials = carried.serials.iter().copied().collect();
        self.parents_calls.doubt(&carried.parents_calls);
        self.resumables.remember_past(carried, now);
    }
}
