//! How much room a disk has.

use std::io;
use std::path::Path;

use driftwood_protocol::disk_room::{Space, Use};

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
