//! Layers that go straight from a program's owner to its standby, about once a second.
//!
//! ```text
//!   captures      d1  d2  d3 … d35      d36  d37  ✝
//!   the standby   ─── has each at once ─────────▶ restores c1 + d36 + d37, and replays a second
//!   the store                 c1 = d1 + … + d35   anyone else restores c1, and replays the rest
//! ```
//!
//! A draft is sent only once the records that led to it are durable, so it is a moment of the
//! program's true past whatever becomes of its owner. No lineage names it, and losing it costs
//! nothing but a longer replay.

mod sender;
mod store;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use driftwood_image::{Source, Spool};
use driftwood_net::{Inbound, Outbound};
use driftwood_protocol::Layer;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::drafts::Envelope;
pub use driftwood_protocol::drafts::Label;
use tokio::sync::oneshot;
use tokio::time::timeout;

pub use self::sender::{Route, Senders};
pub use self::store::{DraftStore, receive};
use crate::platform::Platform;

/// A larger draft is sent only if the store is late. It brings on a checkpoint, which the standby gets
/// from there. Most whole heaps are smaller, and so reach the standby sooner than that, and for less work.
pub const LARGE_DRAFT_BYTES: u64 = 128 << 20;
/// No layer is larger.
const DRAFT_BYTES_MAX: u64 = 5 << 30;
/// A standby drops drafts that their owner has not sent again for this long.
const STALE_AFTER: Duration = Duration::from_secs(120);
/// For dialling, and for sending one piece.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A draft is sent in pieces, so that no message is large and other tasks get their turns.
const PIECE_BYTES: usize = 128 << 10;
/// A larger draft is verified on another thread, for the same reason.
const VERIFIED_IN_PLACE_BYTES_MAX: usize = 8 << 20;

/// A layer that the store does not have.
#[derive(Clone, Debug)]
pub struct Draft {
    pub label: Label,
    /// It is in memory.
    pub object: Source,
}

/// A draft that has been verified, and what it builds on.
struct Received {
    draft: Draft,
    parent: u128,
}

impl Draft {
    /// Whether it was captured after the last draft in `layer`.
    fn is_after(&self, layer: &Layer) -> bool {
        let Layer { epoch, serial, .. } = self.label.layer;
        (epoch, serial) > (layer.epoch, layer.serial)
    }

    async fn send(&self, sender: Incarnation, outbound: &mut Outbound) -> io::Result<()> {
        outbound.push(&Envelope { sender, label: self.label });
        let object = self.object.read_all()?;
        for piece in object.chunks(PIECE_BYTES) {
            timeout(TIMEOUT, outbound.send(&object.slice_ref(piece))).await??;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Receives what follows an envelope. Unless it `is_wanted`, it is only read past.
    async fn recv(
        inbound: &mut Inbound,
        label: Label,
        is_wanted: bool,
    ) -> io::Result<Option<Self>> {
        let bytes = Some(label.layer.bytes).filter(|bytes| *bytes <= DRAFT_BYTES_MAX);
        let bytes = bytes.and_then(|bytes| usize::try_from(bytes).ok());
        let bytes = bytes.ok_or_else(|| io::Error::other("a draft is too large"))?;
        let (mut object, mut missing_bytes) = (Spool::default(), bytes);
        while missing_bytes > 0 {
            let piece: Bytes = inbound.recv().await?;
            missing_bytes = (missing_bytes.checked_sub(piece.len()))
                .ok_or_else(|| io::Error::other("a draft is larger than its label says"))?;
            if is_wanted {
                object.extend(&piece);
            }
            tokio::task::yield_now().await;
        }
        Ok(is_wanted.then(|| Self { label, object: object.finish() }))
    }

    /// Checks a draft that has arrived. A user may soon be waiting for it, so that is urgent.
    async fn verify(self, platform: &dyn Platform) -> io::Result<Received> {
        let is_quick = self.object.size() <= VERIFIED_IN_PLACE_BYTES_MAX;
        let verify = move || {
            let object = self.object.share()?;
            let layer = driftwood_image::Layer::open(object.clone()).map_err(io::Error::other)?;
            Ok(Received { draft: Self { label: self.label, object }, parent: layer.parent() })
        };
        if is_quick {
            return verify();
        }
        let (done, verified) = oneshot::channel();
        platform.spawn_blocking(true, Box::new(move || _ = done.send(verify())));
        verified.await.map_err(io::Error::other)?
    }
}

#[cfg(test)]
mod tests {
    use driftwood_image::{Mode, Tracker};
    use driftwood_net::{Encoding, Socket, channel};
    use driftwood_protocol::{Epoch, Position, ProgramId, Tag};

    use super::*;
    use crate::platform::tests::FakePlatform;

    async fn arrives(object: &[u8], claimed_bytes: u64) -> bool {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (_, mut outbound) = channel(Socket::new(near), Encoding::Compact);
        let layer = Layer { epoch: Epoch(1), serial: 1, tag: Tag::NONE, bytes: claimed_bytes };
        let label = Label { layer, chunks: 0, from: Position(0) };
        let sender = Incarnation { program: ProgramId(1), epoch: layer.epoch };
        Draft { label, object: Bytes::copy_from_slice(object).into() }
            .send(sender, &mut outbound)
            .await
            .unwrap();
        drop(outbound);
        let (mut inbound, _) = channel(Socket::new(far), Encoding::Compact);
        let Envelope { label, .. } = inbound.recv().await.unwrap();
        let Ok(Some(draft)) = Draft::recv(&mut inbound, label, true).await else { return false };
        draft.verify(&FakePlatform::default()).await.is_ok()
    }

    #[tokio::test]
    async fn a_draft_that_is_damaged_or_not_of_the_size_that_it_claims_is_refused() {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let sound = tracker.capture(&[], b"state".into()).encode();
        let bytes = sound.len() as u64;
        assert!(arrives(&sound, bytes).await);
        for claimed_bytes in [0, 1, bytes + 1, u64::MAX] {
            assert!(!arrives(&sound, claimed_bytes).await, "as {claimed_bytes} bytes");
        }
        for at in 0..sound.len() {
            let mut damaged = sound.to_vec();
            damaged[at] ^= 1;
            assert!(!arrives(&damaged, bytes).await, "with byte {at} changed");
        }
    }
}
