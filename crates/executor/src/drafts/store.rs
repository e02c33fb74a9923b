//! The standby's end: the drafts that it has been sent, in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use driftwood_net::pre_auth::PreAuthQueue;
use driftwood_net::{Encoding, Inbound, Listener, Socket, handshake};
use driftwood_protocol::control::{Incarnation, Memory};
use driftwood_protocol::{ClusterId, Epoch, FormatRange, Layer, Lineage, ProgramId};
use driftwood_tls::Role;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{Draft, Envelope, LARGE_DRAFT_BYTES, Label, Received, STALE_AFTER};

const BYTES_MAX: u64 = 4 << 30;

/// Every program's drafts, oldest first.
pub struct DraftStore {
    memory: Box<dyn Fn() -> Memory + Send + Sync>,
    chains: Mutex<BTreeMap<ProgramId, Chain>>,
}

struct Chain {
    sender: Epoch,
    drafts: Vec<Received>,
    mentioned_at: Instant,
}

impl DraftStore {
    /// Drafts get a share of the executor's `memory`, and beyond that whatever it can spare.
    pub fn within(memory: impl Fn() -> Memory + Send + Sync + 'static) -> Self {
        Self { memory: Box::new(memory), chains: Mutex::default() }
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
        drafts.map(|it| &it.draft).filter(is_within).cloned().collect()
    }

    /// Takes out the drafts that `layers` hold. If there are no layers, it drops all.
    pub fn handle_checkpoint(&self, program: ProgramId, layers: &[Layer]) -> Vec<Draft> {
        let mut chains = self.chains.lock();
        let (Some(last), Some(chain)) = (layers.last(), chains.get_mut(&program)) else {
            chains.remove(&program);
            return Vec::new();
        };
        chain.drafts.extract_if(.., |it| !it.draft.is_after(last)).map(|it| it.draft).collect()
    }

    pub fn discard(&self, program: ProgramId) {
        self.chains.lock().remove(&program);
    }

    pub fn expire(&self) {
        self.chains.lock().retain(|_, chain| chain.mentioned_at.elapsed() < STALE_AFTER);
    }

    /// Whether to take the draft with this label. Any draft shows that its chain is still needed.
    fn wants(&self, Incarnation { program, epoch }: Incarnation, label: Label) -> bool {
        let (mut chains, memory) = (self.chains.lock(), (self.memory)());
        let all_bytes: u64 = chains.values().map(Chain::bytes).sum();
        let mut own_bytes = 0;
        if let Some(chain) = chains.get_mut(&program).filter(|chain| chain.sender >= epoch) {
            if chain.sender > epoch {
                return false;
            }
            (own_bytes, chain.mentioned_at) = (chain.bytes(), Instant::now());
            if !chain.is_continued_by(label.layer) {
                return false;
            }
        }
        // An eighth of the executor's memory is for others' drafts, if it knows how much that is.
        let share = Some(memory.capacity_bytes / 8).filter(|share| (1..BYTES_MAX).contains(share));
        let is_within_shares = all_bytes < share.unwrap_or(BYTES_MAX)
            && own_bytes.max(label.layer.bytes) <= LARGE_DRAFT_BYTES;
        is_within_shares || memory.can_spare(label.layer.bytes)
    }

    fn add(&self, Incarnation { program, epoch }: Incarnation, received: Received) {
        let mut chains = self.chains.lock();
        let empty = || Chain { sender: epoch, drafts: Vec::new(), mentioned_at: Instant::now() };
        let chain = chains.entry(program).or_insert_with(empty);
        // A new owner sends afresh whatever it has inherited.
        if chain.sender < epoch {
            *chain = empty();
        }
        if chain.sender == epoch && chain.is_continued_by(received.draft.label.layer) {
            // A merge takes the place of its parts.
            let kept = chain.drafts.iter().take_while(|it| it.parent != received.parent).count();
            chain.drafts.truncate(kept);
            chain.drafts.push(received);
        }
    }
}

impl Chain {
    fn bytes(&self) -> u64 {
        self.drafts.iter().map(|it| it.draft.label.layer.bytes).sum()
    }

    fn is_continued_by(&self, Layer { epoch, serial, .. }: Layer) -> bool {
        let last = self.drafts.last().map(|it| it.draft.label.layer);
        last.is_none_or(|last| (epoch, serial) > (last.epoch, last.serial))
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
        let Envelope { sender, label } = timeout(STALE_AFTER * 5, inbound.recv()).await??;
        let receive = Draft::recv(&mut inbound, label, store.wants(sender, label));
        if let Some(received) = timeout(STALE_AFTER * 5, receive).await?? {
            store.add(sender, received);
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_image::{Mode, Tracker};
    use driftwood_net::{Network, Pipes};
    use driftwood_protocol::{Boot, History, Position};

    use super::super::Senders;
    use super::*;

    const PROGRAM: ProgramId = ProgramId(1);

    fn layer(epoch: u64, serial: u64) -> Layer {
        Layer { epoch: Epoch(epoch), serial, bytes: 1 }
    }

    fn send(store: &DraftStore, sender: u64, layers: &[Layer]) {
        layers.iter().for_each(|&layer| send_merge(store, sender, layer, layer));
    }

    /// Sends one draft that holds those from `first` to `layer`.
    fn send_merge(store: &DraftStore, sender: u64, first: Layer, layer: Layer) {
        let label = Label { layer, chunks: 0, from: Position(0) };
        let sender = Incarnation { program: PROGRAM, epoch: Epoch(sender) };
        let draft = Draft { label, object: bytes::Bytes::from("x").into() };
        let parent = u128::from(first.epoch.0) << 64 | u128::from(first.serial);
        if store.wants(sender, label) {
            store.add(sender, Received { draft, parent });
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
        let store = DraftStore::within(Memory::default);
        send(&store, 1, &[layer(1, 1), layer(1, 2)]);
        send(&store, 1, &[layer(1, 1), layer(1, 2), layer(1, 3)]);
        assert_eq!(held(&store, &[1]), [layer(1, 1), layer(1, 2), layer(1, 3)]);
        store.handle_checkpoint(PROGRAM, &[Layer { bytes: 0, ..layer(1, 2) }]);
        assert_eq!(held(&store, &[1]), [layer(1, 3)]);
    }

    #[test]
    fn a_merge_replaces_its_parts_and_a_large_one_needs_memory_to_spare() {
        let large = Layer { bytes: 1 << 30, ..layer(1, 4) };
        for (used_bytes, expected) in
            [(1 << 30, &[layer(1, 1), large][..]), (5 << 30, &[1, 2, 3].map(|it| layer(1, it)))]
        {
            let store = DraftStore::within(move || Memory { capacity_bytes: 8 << 30, used_bytes });
            send(&store, 1, &[layer(1, 1), layer(1, 2), layer(1, 3)]);
            send_merge(&store, 1, layer(1, 2), large);
            assert_eq!(held(&store, &[1]), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn drafts_are_kept_for_as_long_as_their_owner_offers_them() {
        let (pipes, store) =
            (Arc::new(Pipes::default()), Arc::new(DraftStore::within(Memory::default)));
        let listener = pipes.listen("").await.unwrap();
        let address = format!("127.0.0.1:{}", listener.port());
        tokio::spawn(receive(listener, ClusterId::default(), store.clone()));
        let sender = Incarnation { program: PROGRAM, epoch: Epoch(1) };
        let route = Senders::new(pipes, ClusterId::default()).route(sender, address);
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let drafts = [1, 2].map(|serial| {
            let object = tracker.capture(&[], vec![0]).finish();
            let layer = Layer { bytes: object.size() as u64, ..layer(1, serial) };
            Draft { label: Label { layer, chunks: 0, from: Position(0) }, object }
        });
        for offered in [&drafts[..], &[]] {
            route.offer(offered);
            for _ in 0..100 {
                tokio::time::sleep(STALE_AFTER / 20).await;
                store.expire();
            }
            assert_eq!(held(&store, &[1]).len(), offered.len());
        }
    }

    #[test]
    fn a_new_owners_drafts_replace_the_old_ones_and_a_zombie_adds_none() {
        let store = DraftStore::within(Memory::default);
        send(&store, 1, &[layer(1, 1), layer(1, 2)]);
        send(&store, 2, &[layer(1, 1), layer(2, 1)]);
        send(&store, 1, &[layer(1, 3)]);
        assert_eq!(held(&store, &[1, 2]), [layer(1, 1), layer(2, 1)]);
        assert_eq!(held(&store, &[1]), [layer(1, 1)]);
    }
}
