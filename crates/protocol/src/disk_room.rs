//! Who gives way to whom as a disk fills up.
//!
//! Nodes may share a disk without knowing it, so each leaves room for whatever matters more than its own
//! writes. What can be made again must never stop what cannot.
//!
//! ```text
//! free ─▶ starts are refused ─▶ no new copies ─▶ copies are dropped ─▶ no checkpoints ─▶ no journal
//! ```

/// The least that the journal leaves free, so that a server can still start.
const JOURNAL_BYTES_MIN: u64 = 128 << 20;
const JOURNAL_BYTES_MAX: u64 = 1 << 30;
/// Enough for the writes that are under way when a writer is stopped, and for minutes of journal.
const STEP_BYTES_MAX: u64 = 2 << 30;

/// A use of a disk. Each leaves more of it free than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// The journal, without which no user is answered.
    Journal,
    /// The checkpoint store, without which the journal cannot be trimmed.
    Store,
    /// The copies of checkpoints that an executor has.
    KeptCopies,
    /// More of those.
    NewCopies,
    /// More programs, which would need all of these.
    NewPrograms,
}

/// The size of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// All of it, or 0 if it does not say.
    pub bytes: u64,
    /// What a user other than root may still fill.
    pub free_bytes: u64,
}

impl Space {
    /// That of a file system which gives no size.
    pub const UNKNOWN: Self = Self { bytes: 0, free_bytes: 0 };

    /// How much `purpose` must leave free.
    pub fn floor_bytes(self, purpose: Use) -> u64 {
        let journal = (self.bytes / 100).clamp(JOURNAL_BYTES_MIN, JOURNAL_BYTES_MAX);
        let half_steps = match purpose {
            Use::Journal => return journal,
            Use::Store => 2,
            Use::KeptCopies => 4,
            Use::NewCopies => 5,
            Use::NewPrograms => 6,
        };
        // No journal can be on a disk so small that this is the lesser.
        journal.min(self.bytes * 3 / 4) + (self.bytes / 32).min(STEP_BYTES_MAX) * half_steps / 2
    }

    /// How much more `purpose` may write.
    pub fn room_bytes(self, purpose: Use) -> u64 {
        match self.bytes {
            0 => u64::MAX,
            _ => self.free_bytes.saturating_sub(self.floor_bytes(purpose)),
        }
    }

    /// Whether `purpose` has no room left.
    pub fn is_short_for(self, purpose: Use) -> bool {
        self.room_bytes(purpose) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USES: [Use; 5] =
        [Use::Journal, Use::Store, Use::KeptCopies, Use::NewCopies, Use::NewPrograms];

    #[test]
    fn each_use_stops_before_those_that_matter_more_and_an_empty_disk_has_room_for_all() {
        for bytes in (28..50).map(|bits| 1 << bits) {
            let empty = Space { bytes, free_bytes: bytes };
            assert!(USES.map(|it| empty.floor_bytes(it)).is_sorted_by(|a, b| a < b), "{bytes}");
            assert!(!empty.is_short_for(Use::NewPrograms));
        }
    }

    #[test]
    fn a_large_disk_keeps_only_a_few_gibibytes_and_one_of_no_known_size_none() {
        let large = Space { bytes: 4 << 40, free_bytes: 10 << 30 };
        assert_eq!(USES.map(|it| large.room_bytes(it) >> 30), [9, 7, 5, 4, 3]);
        assert!(!Space::UNKNOWN.is_short_for(Use::NewPrograms));
    }
}
