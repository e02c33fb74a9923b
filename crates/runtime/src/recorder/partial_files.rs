//! Gives the program back the room of a file whose `driftwood cp` has gone away.

use super::Recorder;
use crate::host::Instant;
use crate::record::Record;

/// A `cp` that lives sends its next piece as soon as the cluster lets it.
const ABANDONED_AFTER_NS: u64 = 120_000_000_000;

impl Recorder {
    pub(super) fn partial_file_deadline(&self) -> Option<Instant> {
        self.next_abandoned_file().map(|(_, at_ns)| self.state.host.clock.instant_of_wall(at_ns))
    }

    /// A paused program's clock stands still, so its files' ages say nothing.
    pub(super) fn drop_abandoned_files(&mut self) {
        while !self.is_paused
            && let Some((version, at_ns)) = self.next_abandoned_file()
            && at_ns <= self.state.host.clock.wall().max(self.wall_ms().saturating_mul(1_000_000))
        {
            self.admit_own(Record::DropPartialFile(version));
        }
    }

    /// Its version, and the date from which it counts as abandoned.
    fn next_abandoned_file(&self) -> Option<(u64, u64)> {
        let host = Some(&self.state.host).filter(|it| it.exit_code().is_none())?;
        let (version, heard_at) = host.fs.paged()?.oldest_partial_file()?;
        Some((version, heard_at.saturating_add(ABANDONED_AFTER_NS)))
    }
}
