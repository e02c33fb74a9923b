//! Free space on a store's disk.

use std::io;
use std::path::Path;
use std::time::Duration;

/// BookKeeper and ZooKeeper each reserve a piece of log as they start, and exit if they cannot.
pub const LEAST_FREE_BYTES: u64 = 64 << 20;
const POLL_EVERY: Duration = Duration::from_millis(250);
const POLLS_PER_WARNING: u32 = 240;

/// The size of a file system.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// All of it.
    pub bytes: u64,
    /// What a user other than root may still fill.
    pub free_bytes: u64,
}

impl Space {
    /// Whether a server would not get far with what is left. Some file systems give no size.
    pub fn is_full(self) -> bool {
        self.bytes > 0 && self.free_bytes < LEAST_FREE_BYTES
    }
}

/// The space on the file system that holds `dir`.
pub fn measure(dir: &Path) -> io::Result<Space> {
    let it = rustix::fs::statvfs(dir)?;
    let bytes = |blocks: u64| blocks.saturating_mul(it.f_frsize);
    Ok(Space { bytes: bytes(it.f_blocks), free_bytes: bytes(it.f_bavail) })
}

/// Returns once `dir` is not full. A server that is restarted on a full disk waits here and logs
/// why, instead of crashing once a second.
pub async fn wait(dir: &Path) -> anyhow::Result<()> {
    for poll in (0..POLLS_PER_WARNING).cycle() {
        if !measure(dir)?.is_full() {
            break;
        }
        if poll == 0 {
            let (dir, mib) = (dir.display(), LEAST_FREE_BYTES >> 20);
            tracing::warn!("the disk of {dir} is full; this node starts once {mib} MiB are free");
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    Ok(())
}
