//! Writes cached files out slowly, before the kernel writes them out all at once.
//!
//! Left alone, the kernel collects gigabytes and then floods the disk with them. Whatever shares
//! that disk waits for seconds, and if that is a journal node, so does every user.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::pace::{Flow, Queued};

const PIECE_BYTES: u32 = 1 << 20;
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Downloads and new heaps wait while this much has yet to be written.
pub(crate) const BACKLOG_BYTES_MAX: u64 = 512 << 20;

/// The files that have yet to be written, and the thread that does so while there are any.
pub(crate) struct WriteBack {
    flow: Arc<Flow>,
    /// The first is being written.
    queue: Mutex<VecDeque<(PathBuf, Queued)>>,
    progressed: Condvar,
}

impl Flow {
    /// Slowly writes out a new file that belongs to no cache.
    pub fn write_back(self: &Arc<Self>, path: PathBuf, bytes: u64) {
        Arc::new(WriteBack::new(self.clone())).push(path, bytes);
    }
}

impl WriteBack {
    pub fn new(flow: Arc<Flow>) -> Self {
        Self { flow, queue: Mutex::default(), progressed: Condvar::new() }
    }

    pub fn push(self: &Arc<Self>, path: PathBuf, bytes: u64) {
        let (mut queue, this) = (self.queue.lock(), self.clone());
        let thread = std::thread::Builder::new().name("write-back".into());
        // With no thread to be had, the kernel writes the file in its own time.
        if !queue.is_empty() || thread.spawn(move || this.run()).is_ok() {
            queue.push_back((path, self.flow.queue(bytes)));
        }
    }

    /// Blocks while the disk is far behind.
    pub fn wait_for_room(&self) {
        self.progressed
            .wait_while(&mut self.queue.lock(), |_| self.flow.backlog_bytes() > BACKLOG_BYTES_MAX);
    }

    fn run(&self) {
        let first = |queue: &VecDeque<(PathBuf, _)>| queue.front().map(|(path, _)| path.clone());
        let mut next = first(&self.queue.lock());
        while let Some(path) = next {
            File::open(path).iter().for_each(|file| self.write_slowly(file));
            let mut queue = self.queue.lock();
            queue.pop_front();
            self.progressed.notify_all();
            next = first(&queue);
        }
    }

    /// Blocks until the disk has been given all of `file`, which stays in the page cache.
    fn write_slowly(&self, file: &File) {
        const FLAGS: libc::c_uint = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let bytes = file.metadata().map_or(0, |it| it.len().cast_signed());
        for offset in (0..bytes).step_by(PIECE_BYTES as usize) {
            let piece = u32::try_from(bytes - offset).map_or(PIECE_BYTES, |it| it.min(PIECE_BYTES));
            std::thread::sleep(self.flow.book(Instant::now(), piece as usize));
            throttled(|| {
                // SAFETY: the call touches no memory. If it fails, the kernel writes in its own time.
                unsafe { libc::sync_file_range(file.as_raw_fd(), offset, piece.into(), FLAGS) };
            });
        }
    }
}

/// Does `work`, and then leaves the disk to others for as long as that took.
pub(crate) fn throttled(work: impl FnOnce()) {
    let began = Instant::now();
    work();
    std::thread::sleep(PAUSE_MAX.min(began.elapsed()));
}
