//! Writes cached files out slowly, before the kernel writes them out all at once.
//!
//! Left alone, the kernel collects gigabytes and then floods the disk with them. Whatever shares
//! that disk waits for seconds, and if that is a journal node, so does every user.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const PIECE_BYTES: u32 = 1 << 20;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Downloads wait while this much has yet to be written.
const BACKLOG_BYTES_MAX: u64 = 512 << 20;

/// The files that have yet to be written, and the thread that does so while there are any.
#[derive(Default)]
pub(crate) struct WriteBack {
    /// Each with its size. The first is being written.
    queue: Mutex<VecDeque<(PathBuf, u64)>>,
    progressed: Condvar,
    /// Files that the disk has failed to take. The kernel says so once, and then counts their pages as written.
    failed: Mutex<BTreeSet<PathBuf>>,
}

impl WriteBack {
    pub fn push(self: &Arc<Self>, path: PathBuf, bytes: u64) {
        let (mut queue, this) = (self.queue.lock(), self.clone());
        let thread = std::thread::Builder::new().name("write-back".into());
        // With no thread to be had, the kernel writes the file in its own time.
        if !queue.is_empty() || thread.spawn(move || this.run()).is_ok() {
            queue.push_back((path, bytes));
        }
    }

    /// Blocks while the disk is far behind.
    pub fn wait_for_room(&self) {
        self.progressed.wait_while(&mut self.queue.lock(), |queue| {
            queue.iter().map(|(_, bytes)| bytes).sum::<u64>() > BACKLOG_BYTES_MAX
        });
    }

    /// Makes a file's contents durable, at the same pace.
    pub fn sync(&self, path: &Path) -> io::Result<()> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        self.note(path, write_slowly(&file, bytes).and_then(|()| file.sync_data()));
        match self.failed.lock().contains(path) {
            true => Err(io::Error::other("the disk has failed to write it")),
            false => Ok(()),
        }
    }

    /// The file has been removed or replaced.
    pub fn forget(&self, path: &Path) {
        self.failed.lock().remove(path);
    }

    fn note(&self, path: &Path, written: io::Result<()>) {
        if let Err(error) = written
            && self.failed.lock().insert(path.to_owned())
        {
            tracing::warn!(?path, %error, "a cached file has not reached the disk, and replaces none");
        }
    }

    fn run(&self) {
        let mut next = self.queue.lock().front().cloned();
        while let Some((path, bytes)) = next {
            File::open(&path).iter().for_each(|file| self.note(&path, write_slowly(file, bytes)));
            let mut queue = self.queue.lock();
            queue.pop_front();
            self.progressed.notify_all();
            next = queue.front().cloned();
        }
    }
}

/// Blocks until the disk has been given all of `file`, which stays in the page cache.
fn write_slowly(file: &File, bytes: u64) -> io::Result<()> {
    const FLAGS: libc::c_uint = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    (0..bytes.cast_signed()).step_by(PIECE_BYTES as usize).try_for_each(|offset| {
        throttled(|| {
            // SAFETY: the call touches no memory.
            let status = unsafe {
                libc::sync_file_range(file.as_raw_fd(), offset, PIECE_BYTES.into(), FLAGS)
            };
            let error = (status != 0).then(io::Error::last_os_error);
            // After any other failure, the kernel writes in its own time.
            let is_lost =
                |it: &io::Error| matches!(it.raw_os_error(), Some(libc::EIO | libc::ENOSPC));
            error.filter(is_lost).map_or(Ok(()), Err)
        })
    })
}

/// Does `work`, and then leaves the disk to others for as long as that took.
pub(crate) fn throttled<T>(work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    std::thread::sleep(PAUSE_MAX.min(began.elapsed()));
    result
}
