//! How far the guest's memory may grow.

use crate::format::{convert, stored};

/// The limit, as the journal last gave it.
///
/// A record says between which two host calls it was admitted, but not where in between. The guest
/// may have used the old limit by then, so a lower one holds only from the next call on.
#[derive(Default)]
pub(crate) struct MemoryLimit {
    pub bytes: u64,
    /// The highest that it has been since the last host call.
    pub in_force_bytes: u64,
}

impl MemoryLimit {
    pub(super) fn set(&mut self, bytes: u64) {
        (self.bytes, self.in_force_bytes) = (bytes, self.in_force_bytes.max(bytes));
    }

    pub(super) fn finish_call(&mut self) {
        self.in_force_bytes = self.bytes;
    }
}

convert!(struct MemoryLimit as stored::MemoryLimit { bytes, in_force_bytes });
