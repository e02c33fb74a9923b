//! Notices that a thread has had to wait long for a core, from the kernel's own count.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// So much between two looks means a wait of 300 ms for one time slice. Dozens of guests on a core wait less.
const LONG_WAIT: Duration = Duration::from_millis(500);

pub struct CoreWaits {
    counts: Option<File>,
    looked_at: Duration,
    waited: Duration,
}

impl CoreWaits {
    /// For the calling thread, which must not be confined yet.
    pub fn open() -> Self {
        let counts = File::open("/proc/thread-self/schedstat").ok();
        Self { counts, looked_at: Duration::ZERO, waited: Duration::ZERO }
    }

    /// Call it after each time slice, with the machine's uptime.
    pub fn poll_long_wait(&mut self, now: Duration) -> bool {
        if now < self.looked_at + LOOK_EVERY {
            return false;
        }
        let before = self.waited;
        (self.looked_at, self.waited) = (now, self.read().unwrap_or(before));
        self.waited >= before + LONG_WAIT
    }

    fn read(&self) -> Option<Duration> {
        let mut text = [0; 64];
        let bytes = self.counts.as_ref()?.read_at(&mut text, 0).ok()?;
        let waited_ns = str::from_utf8(&text[..bytes]).ok()?.split(' ').nth(1)?;
        waited_ns.parse().ok().map(Duration::from_nanos)
    }
}
