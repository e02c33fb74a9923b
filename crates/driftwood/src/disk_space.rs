//! Free space on a store's disk.

use std::path::Path;
use std::time::Duration;

pub use driftwood_checkpoint::measure_disk as measure;
pub use driftwood_protocol::disk_room::{Space, Use};

/// BookKeeper and ZooKeeper each reserve a piece of log as they start, and exit if they cannot.
pub const LEAST_FREE_BYTES: u64 = 64 << 20;
const POLL_EVERY: Duration = Duration::from_millis(250);
const POLLS_PER_WARNING: u32 = 240;

/// Whether a server would not get far with what is left. Some file systems give no size.
pub fn is_full(space: Space) -> bool {
    space.bytes > 0 && space.free_bytes < LEAST_FREE_BYTES
}

/// Returns once `dir` is not full. A server that is restarted on a full disk waits here and logs
/// why, instead of crashing once a second.
pub async fn wait(dir: &Path) -> anyhow::Result<()> {
    for poll in (0..POLLS_PER_WARNING).cycle() {
        if !is_full(measure(dir)?) {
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
