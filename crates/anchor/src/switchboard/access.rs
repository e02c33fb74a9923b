//! What the controller has said of single programs: which URL is theirs, and their own secrets.

use std::sync::Arc;

use driftwood_protocol::control::Access;
use driftwood_protocol::{Epoch, ProgramId};

use super::{Slot, Switchboard};

impl Switchboard {
    pub fn set_access(&mut self, id: ProgramId, access: Access) {
        self.revoke_urls_before(id, access.url_generation);
        let program = self.programs.entry(id).or_default();
        let is_removed = program.epoch == Epoch(u64::MAX);
        program.access = (!is_removed).then(|| Arc::new(access));
    }

    /// That of the program that has the stream.
    pub fn access(&self, slot: Slot) -> Option<Arc<Access>> {
        self.programs.get(&self.streams[slot.0].program)?.access.clone()
    }

    /// Closes the connections that were made with older URLs, which may be a thief's.
    pub(super) fn revoke_urls_before(&mut self, id: ProgramId, generation: u32) {
        let program = self.programs.entry(id).or_default();
        if generation <= program.url_generation {
            return;
        }
        program.url_generation = generation;
        for slot in program.streams.values().copied().collect::<Vec<_>>() {
            self.with(slot, |stream| stream.revoke_url());
        }
    }
}
