//! The standby's end: the drafts that it has been sent, in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::pre_auth::PreAuthQueue;
use driftwood_net::{Encoding, Inbound, Listener, Socket, handshake};
use driftwood_protocol::control::{Incarnation, Memory};
use driftwood_protocol::{ClusterId, Epoch, FormatRange, Layer, Lineage, ProgramId};
use driftwood_tls::Role;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Draft;

const BYTES_MAX: u64 = 4 << 30;
const PROGRAM_BYTES_MAX: u64 = 128 << 20;
/// By now a chain is in a checkpoint, or its program has another standby.
const STALE_AFTER: Duration = Duration::from_secs(120);

/// Every program's drafts, oldest first.
pub struct DraftStore {
    bytes_max: u64,
    chains: Mutex<BTreeMap<ProgramId, Chain>>,
}

struct Chain {
    sender: Epoch,
    drafts: Vec<Draft>,
    bytes: u64,
    added_at: Instant,
}

impl DraftStore {
    /// Others' drafts get an eighth of an executor's memory at most, if it knows how much that is.
    pub fn within(memory: Memory) -> Self {
        let share = Some(memory.capacity_bytes / 8).filter(|share| (1..BYTES_MAX).contains(share));
        Self { bytes_max: share.unwrap_or(BYTES_MAX), chains: Mutex::default() }
    }

    /// The drafts from the time that `lineage` covers. Those of any other epoch are of a life that
    /// it does not know, or that it has a checkpoint of.
    pub fn after(&self, program: ProgramId, lineage: &Lineage) -> Vec<Draft> {
        let is_within = |draft: &&Draft| {
            lineage.spans.iter().any(|span| span.epoch == draft.label.layer.epoch)
                && lineage.checkpoint.layers.last().is_none_or(|top| draft.is_after(top))
        };
        let chains = self.chains.lock();
        let drafts = chains.get(&program).into_iter().flat_map(|chain| &chain.drafts);
        drafts.filter(is_within).cloned().collect()
    }

    /// Takes out the drafts that `layers` hold. If there are no layers, it drops all.
    pub fn handle_checkpoint(&self, program: ProgramId, layers: &[Layer]) -> Vec<Draft> {
        let mut chains = self.chains.lock();
        let (Some(last), Some(chain)) = (layers.last(), chains.get_mut(&program)) else {
            chains.remove(&program);
            return Vec::new();
        };
        let stored = chain.drafts.extract_if(.., |draft| !draft.is_after(last)).collect();
        chain.bytes = chain.drafts.iter().map(|draft| draft.label.layer.bytes).sum();
        stored
    }

    pub fn discard(&self, program: ProgramId) {
        self.chains.lock().remove(&program);
    }

    pub fn expire(&self) {
        self.chains.lock().retain(|_, chain| chain.added_at.elapsed() < STALE_AFTER);
    }

    fn add(&self, Incarnation { program, epoch }: Incarnation, draft: Draft) {
        let mut chains = self.chains.lock();
        let is_full = chains.values().map(|chain| chain.bytes).sum::<u64>() >= self.bytes_max;
        let empty =
            || Chain { sender: epoch, drafts: Vec::new(), bytes: 0, added_at: Instant::now() };
        let chain = chains.entry(program).or_insert_with(empty);
        // A new owner sends afresh whatever it has inherited.
        if chain.sender < epoch {
            *chain = empty();
        }
        let is_news = chain.drafts.last().is_none_or(|last| draft.is_after(&last.label.layer));
        if chain.sender == epoch && is_news && chain.bytes < PROGRAM_BYTES_MAX && !is_full {
            (chain.bytes, chain.added_at) = (chain.bytes + draft.label.layer.bytes, Instant::now());
            chain.drafts.push(draft);
        }
    }
}

/// Fills `store` with what owners send.
pub async fn receive(
    listener: Box<dyn Listener>,
    cluster: ClusterId,
    store: Arc<DraftStore>,
) -> Infallible {
    let greet = move |socket: Socket| async move {
        socket.roles.contains(Role::Executor).then_some(())?;
        let (inbound, mut outbound) =
            handshake(socket, Encoding::Compact, FormatRange::SUPPORTED).await.ok()?;
        outbound.send(&cluster).await.ok()?;
        Some((inbound, outbound))
    };
    let (mut arrivals, mut owners) = (PreAuthQueue::new(listener, greet), JoinSet::new());
    loop {
        let ((inbound, outbound), store) = (arrivals.next().await, store.clone());
        while owners.try_join_next().is_some() {}
        owners.spawn(async move {
            let (Err(error), _open) = (fill(inbound, &store).await, outbound);
            tracing::debug!(%error, "an owner has stopped sending drafts");
        });
    }
}

/// An owner that has vanished without a word is hung up on. One that was merely idle dials again.
async fn fill(mut inbound: Inbound, store: &DraftStore) -> io::Result<Infallible> {
    loop {
        let (sender, draft) = timeout(STALE_AFTER * 5, Draft::recv(&mut inbound)).await??;
        store.add(sender, draft);
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Boot, History, Position};

    use super::super::Label;
    use super::*;

    const PROGRAM: ProgramId = ProgramId(1);

    fn layer(epoch: u64, serial: u64) -> Layer {
        Layer { epoch: Epoch(epoch), serial, bytes: 1 }
    }

    fn send(store: &DraftStore, sender: u64, layers: &[Layer]) {
        for &layer in layers {
            let label = Label { layer, chunks: 0, from: Position(0) };
            let sender = Incarnation { program: PROGRAM, epoch: Epoch(sender) };
            store.add(sender, Draft { label, object: bytes::Bytes::from("x").into() });
        }
    }

    fn held(store: &DraftStore, epochs: &[u64]) -> Vec<Layer> {
        let mut history = History::default();
        for &epoch in epochs {
            history.open(Epoch(epoch), Boot(epoch), Position(0));
            history.close(Position(0)..Position(9), Default::default());
        }
        store.after(PROGRAM, &history.latest).iter().map(|draft| draft.label.layer).collect()
    }

    #[test]
    fn a_new_connection_repeats_nothing_and_a_checkpoint_takes_what_it_holds() {
        let store = DraftStore::within(Memory::default());
        send(&store, 1, &[layer(1, 1), layer(1, 2)]);
        send(&store, 1, &[layer(1, 1), layer(1, 2), layer(1, 3)]);
        assert_eq!(held(&store, &[1]), [layer(1, 1), layer(1, 2), layer(1, 3)]);
        store.handle_checkpoint(PROGRAM, &[Layer { bytes: 0, ..layer(1, 2) }]);
        assert_eq!(held(&store, &[1]), [layer(1, 3)]);
    }

    #[test]
    fn a_new_owners_drafts_replace_the_old_ones_and_a_zombie_adds_none() {
        let store = DraftStore::within(Memory::default());
        send(&store, 1, &[layer(1, 1), layer(1, 2)]);
        send(&store, 2, &[layer(1, 1), layer(2, 1)]);
        send(&store, 1, &[layer(1, 3)]);
        assert_eq!(held(&store, &[1, 2]), [layer(1, 1), layer(2, 1)]);
        assert_eq!(held(&store, &[1]), [layer(1, 1)]);
    }
}
