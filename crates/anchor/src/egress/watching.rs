//! Keeps a fast answer from waking the anchor between two ticks.

use std::sync::Arc;

use driftwood_net::ReceiveQueue;

use crate::switchboard::{GATHERED_BYTES_MAX, Reading};
use crate::wire::Wire;

/// Has a socket do as its stream's [`Reading`] says, until this is dropped. The socket may then go to a pool
/// or to another process, and there every byte must wake its reader.
pub struct Watching {
    queue: Option<Arc<dyn ReceiveQueue>>,
    is_quiet: bool,
}

impl Watching {
    pub fn new(wire: &Wire) -> Self {
        Self { queue: wire.socket.receive_queue.clone(), is_quiet: false }
    }

    /// Call it before a read, and before a wait.
    pub fn follow(&mut self, reading: Reading) {
        let (Some(queue), is_quiet) = (&self.queue, reading != Reading::AsItComes) else { return };
        if std::mem::replace(&mut self.is_quiet, is_quiet) != is_quiet {
            // Lowering it wakes the reader for what has come already.
            queue.set_wake_bytes(if is_quiet { GATHERED_BYTES_MAX } else { 1 });
        }
        if reading == Reading::Now {
            queue.look();
        }
    }
}

impl Drop for Watching {
    fn drop(&mut self) {
        self.follow(Reading::AsItComes);
    }
}
