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

#[cfg(test)]
mod tests {
    use driftwood_net::Network;
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::OutsideTcp;

    /// With room for more, so that Tokio knows the socket to be empty.
    async fn read(wire: &mut Wire) -> u8 {
        let mut bytes = [0; 2];
        assert_eq!(wire.read(&mut bytes).await.unwrap(), 1);
        bytes[0]
    }

    #[tokio::test]
    async fn what_an_unwatched_socket_holds_is_found_at_the_tick_and_by_its_next_user() {
        let (near, mut far) = OutsideTcp.pair().unwrap();
        let mut wire = Wire::plain(near);
        let mut watching = Watching::new(&wire);
        let mut leave_unread = async |wire: &mut Wire, watching: &mut Watching, byte| {
            watching.follow(Reading::AtTick);
            far.writer.write_u8(byte).await.unwrap();
            while far.send_queue.as_ref().unwrap().bytes() > 0 {
                tokio::task::yield_now().await;
            }
            tokio::task::yield_now().await;
            assert!(wire.read_u8().now_or_never().is_none());
        };
        leave_unread(&mut wire, &mut watching, 1).await;
        watching.follow(Reading::Now);
        assert_eq!(read(&mut wire).await, 1);
        leave_unread(&mut wire, &mut watching, 2).await;
        drop(watching);
        assert_eq!(read(&mut wire).await, 2);

        let mut watching = Watching::new(&wire);
        leave_unread(&mut wire, &mut watching, 3).await;
        far.writer.shutdown().await.unwrap();
        assert_eq!(read(&mut wire).await, 3);
    }
}
