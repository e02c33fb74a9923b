//! Which anchors have lately asked about each program.
//!
//! A program may be between executors when an anchor asks. The anchor would ask again, but its users
//! should not wait for that.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::timeouts::INQUIRIES_SPAN;
use driftwood_protocol::{Boot, ProgramId};

#[derive(Default)]
pub struct Askers {
    /// Those of this span of time, and those of the last.
    spans: [BTreeSet<(ProgramId, Boot)>; 2],
    span_ends_at: Duration,
}

impl Askers {
    pub fn handle_inquiry(&mut self, program: ProgramId, anchor: Boot) {
        self.spans[0].insert((program, anchor));
    }

    pub fn handle_tick(&mut self, now: Duration) {
        if now >= self.span_ends_at {
            self.spans = [BTreeSet::new(), std::mem::take(&mut self.spans[0])];
            self.span_ends_at = now + INQUIRIES_SPAN;
        }
    }

    pub fn of(&self, program: ProgramId) -> BTreeSet<Boot> {
        let all = (program, Boot(0))..=(program, Boot(u64::MAX));
        self.spans.iter().flat_map(|span| span.range(all.clone())).map(|(_, it)| *it).collect()
    }
}
