//! Writes a cached file out slowly, before the kernel writes it out all at once.
//!
//! Left alone, the kernel collects gigabytes and then floods the disk with them. Whatever shares
//! that disk waits for seconds, and if that is a journal node, so does every user.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use parking_lot::{FairMutex, const_fair_mutex};

const PIECE_BYTES: u32 = 1 << 20;
/// The pause is proportional to the work's duration, so it grows when the disk is slow.
const PAUSE_PER_WORK: u32 = 4;
const PAUSE_MAX: Duration = Duration::from_millis(500);

static THROTTLE: FairMutex<()> = const_fair_mutex(());

/// Blocks until the disk has been given all of `file`, which stays in the page cache.
pub(crate) fn write_back_slowly(file: &File) {
    const FLAGS: libc::c_uint = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let bytes = file.metadata().map_or(0, |metadata| metadata.len().cast_signed());
    for offset in (0..bytes).step_by(PIECE_BYTES as usize) {
        throttled(|| {
            // SAFETY: the call touches no memory. If it fails, the kernel writes in its own time.
            unsafe { libc::sync_file_range(file.as_raw_fd(), offset, PIECE_BYTES.into(), FLAGS) };
        });
    }
}

/// Does `work` while no other throttled work runs, and then pauses to leave the disk to others.
pub(crate) fn throttled(work: impl FnOnce()) {
    let _guard = THROTTLE.lock();
    let began = Instant::now();
    work();
    std::thread::sleep(PAUSE_MAX.min(began.elapsed() * PAUSE_PER_WORK));
}
