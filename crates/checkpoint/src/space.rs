//! How much room a disk has.

use std::fs::File;
use std::io;
use std::path::Path;

use driftwood_protocol::disk_room::{Space, Use};
use rustix::fs::{FallocateFlags, fallocate};

/// The space on the file system that holds `dir`.
pub fn measure_disk(dir: &Path) -> io::Result<Space> {
    let it = rustix::fs::statvfs(dir)?;
    let bytes = |blocks: u64| blocks.saturating_mul(it.f_frsize);
    Ok(Space { bytes: bytes(it.f_blocks), free_bytes: bytes(it.f_bavail) })
}

/// Fails unless a store of files in `dir` may write so many more `bytes`.
pub(crate) fn check_room(dir: &Path, bytes: u64) -> io::Result<()> {
    // A directory that is missing is for the write itself to make, or to complain of.
    if bytes > measure_disk(dir).unwrap_or(Space::UNKNOWN).room_bytes(Use::Store) {
        let problem = "its disk is nearly full, and the rest is left for the journal";
        return Err(io::Error::new(io::ErrorKind::StorageFull, problem));
    }
    Ok(())
}

/// Room that a large object holds while it waits for more, in a file with no name.
///
/// Executors drop copies only while the disk is nearly full, and know nothing of what others want to write.
/// Taking the room that there is has them make more.
#[derive(Default)]
pub(crate) struct Reservation {
    file: Option<File>,
    pub bytes: u64,
}

impl Reservation {
    /// Takes what room has come free in `dir`. Returns nothing once there are `wanted_bytes`, or waiting is of no use.
    pub fn extend(mut self, dir: &Path, wanted_bytes: u64) -> Option<Self> {
        let space = measure_disk(dir).ok()?;
        let more_bytes = space.bytes_to_reserve(wanted_bytes, self.bytes)?;
        if more_bytes > 0 {
            let file = self.file.take().or_else(|| tempfile::tempfile_in(dir).ok())?;
            fallocate(&file, FallocateFlags::empty(), self.bytes, more_bytes).ok()?;
            self = Self { file: Some(file), bytes: self.bytes + more_bytes };
        }
        Some(self)
    }
}
