//! The standby's end: the drafts that it has been sent, in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::pre_auth::PreAuthQueue;
use driftwood_net::{Encoding, Inbound, Listener, Socket, handshake};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{ClusterId, Epoch, FormatRange, Layer, Lineage, ProgramId};
use driftwood_tls::Role;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{Draft, Envelope, LARGE_DRAFT_BYTES, Label, Received, STALE_AFTER};
use crate::platform::Platform;

const BYTES_MAX: u64 = 4 << 30;
/// An owner is made to send all its drafts again no more often than this.
const RESEND_GAP: Duration = Duration::from_secs(30);

/// Every program's drafts, oldest first.
pub struct DraftStore {
    platform: Arc<dyn Platform>,
    chains: Mutex<BTreeMap<ProgramId, Chain>>,
}

struct Chain {
    sender: Epoch,
    drafts: Vec<Received>,
    /// Drafts that there was no memory for, and that no checkpoint or merge holds, and who sent them.
    gaps: BTreeSet<(Epoch, Layer)>,
    mentioned_at: Instant,
}

impl DraftStore {
    /// Drafts get a share of the executor's memory, and beyond that whatever it can spare.
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform, chains: Mutex::default() }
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
        chain.gaps.retain(|(_, gap)| (gap.epoch, gap.serial) > (last.epoch, last.serial));
        chain.drafts.extract_if(.., |it| !it.draft.is_after(last)).map(|it| it.draft).collect()
    }

    pub fn discard(&self, program: ProgramId) {
        self.chains.lock().remove(&program);
    }

    pub fn expire(&self) {
        self.chains.lock().retain(|_, chain| chain.mentioned_at.elapsed() < STALE_AFTER);
    }

    /// Whether to take the draft with this label. Any draft shows that its chain is still needed.
    fn admit(&self, Incarnation { program, epoch }: Incarnation, label: Label) -> bool {
        let (mut chains, memory) = (self.chains.lock(), self.platform.memory());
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
        let has_memory = is_within_shares || memory.can_spare(label.layer.bytes);
        if !has_memory {
            let chain = chains.entry(program).or_insert_with(|| Chain::new(epoch));
            chain.gaps.insert((epoch, label.layer));
        }
        has_memory
    }

    /// Whether there is memory to spare for the first of this sender's drafts that is missing.
    fn can_fill_gap(&self, Incarnation { program, epoch }: Incarnation) -> bool {
        let gap = self.chains.lock().get(&program).and_then(|chain| chain.first_gap(epoch));
        gap.is_some_and(|gap| self.platform.memory().can_spare(gap.bytes))
    }

    /// Drops the drafts that came after a gap, as their sender is about to send them all again.
    fn rewind(&self, Incarnation { program, epoch }: Incarnation) {
        let mut chains = self.chains.lock();
        let Some(chain) = chains.get_mut(&program) else { return };
        if let Some(gap) = chain.first_gap(epoch).filter(|_| chain.sender == epoch) {
            chain.drafts.retain(|it| !it.draft.is_after(&gap));
        }
        chain.gaps.retain(|(sender, _)| *sender != epoch);
    }

    fn add(&self, Incarnation { program, epoch }: Incarnation, received: Received) {
        let mut chains = self.chains.lock();
        let chain = chains.entry(program).or_insert_with(|| Chain::new(epoch));
        // A new owner sends afresh whatever it has inherited.
        if chain.sender < epoch {
            *chain = Chain { gaps: std::mem::take(&mut chain.gaps), ..Chain::new(epoch) };
        }
        if chain.sender == epoch && chain.is_continued_by(received.draft.label.layer) {
            // A merge takes the place of its parts.
            let kept = chain.drafts.iter().take_while(|it| it.parent != received.parent).count();
            let first_part = chain.drafts.get(kept).unwrap_or(&received).draft.label.layer;
            let parts = first_part..=received.draft.label.layer;
            chain.gaps.retain(|(_, gap)| !parts.contains(gap));
            chain.drafts.truncate(kept);
            chain.drafts.push(received);
        }
    }
}

impl Chain {
    fn new(sender: Epoch) -> Self {
        Self { sender, drafts: Vec::new(), gaps: BTreeSet::new(), mentioned_at: Instant::now() }
    }

    fn first_gap(&self, sender: Epoch) -> Option<Layer> {
        self.gaps.iter().find(|(it, _)| *it == sender).map(|(_, gap)| *gap)
    }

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
///
/// So is one whose drafts were refused, once there is memory to spare: a new connection carries them all.
async fn fill(mut inbound: Inbound, store: &DraftStore) -> io::Result<Infallible> {
    let (mut senders, resend_at) = (BTreeSet::new(), Instant::now() + RESEND_GAP);
    loop {
        let Envelope { sender, label } = timeout(STALE_AFTER * 5, inbound.recv()).await??;
        let is_first = senders.insert(sender);
        if store.can_fill_gap(sender) {
            if is_first {
                store.rewind(sender);
            } else if Instant::now() >= resend_at {
                return Err(io::Error::other("there is memory now for drafts that were refused"));
            }
        }
        let receive = Draft::recv(&mut inbound, label, store.admit(sender, label));
        if let Some(draft) = timeout(STALE_AFTER * 5, receive).await?? {
            store.add(sender, draft.verify(&*store.platform).await?);
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_image::{Mode, Tracker};
    use driftwood_net::{Network, Pipes};
    use driftwood_protocol::control::Memory;
    use driftwood_protocol::{Boot, History, Position, Tag};
    use tokio::time::sleep;

    use super::super::{Route, Senders};
    use super::*;
    use crate::platform::tests::FakePlatform;

    const PROGRAM: ProgramId = ProgramId(1);

    fn layer(epoch: u64, serial: u64) -> Layer {
        Layer { epoch: Epoch(epoch), serial, tag: Tag::NONE, bytes: 1 }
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
        if store.admit(sender, label) {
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

    /// A standby, and an owner's way to it.
    async fn connect(platform: Arc<FakePlatform>) -> (Arc<DraftStore>, Route) {
        let store = Arc::new(DraftStore::new(platform));
        let route = dial(&store).await;
        (store, route)
    }

    async fn dial(store: &Arc<DraftStore>) -> Route {
        let pipes = Arc::new(Pipes::default());
        let listener = pipes.listen("").await.unwrap();
        let address = format!("127.0.0.1:{}", listener.port());
        tokio::spawn(receive(listener, ClusterId::default(), store.clone()));
        let sender = Incarnation { program: PROGRAM, epoch: Epoch(1) };
        Senders::new(pipes, ClusterId::default()).route(sender, address)
    }

    /// A chain of drafts that each have at least so many `bytes`.
    fn drafts(count: u64, bytes: usize) -> Vec<Draft> {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let drafts = (1..=count).map(|serial| {
            let mut state = vec![0; bytes];
            rand::fill(&mut state[..]);
            let object = tracker.capture(&[], state).finish();
            let layer = Layer { bytes: object.size() as u64, ..layer(1, serial) };
            Draft { label: Label { layer, chunks: 0, from: Position(0) }, object }
        });
        drafts.collect()
    }

    fn serials(store: &DraftStore) -> Vec<u64> {
        held(store, &[1]).iter().map(|layer| layer.serial).collect()
    }

    #[test]
    fn a_new_connection_repeats_nothing_and_a_checkpoint_takes_what_it_holds() {
        let store = DraftStore::new(Arc::<FakePlatform>::default());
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
            let store =
                DraftStore::new(FakePlatform::with(Memory { capacity_bytes: 8 << 30, used_bytes }));
            send(&store, 1, &[layer(1, 1), layer(1, 2), layer(1, 3)]);
            send_merge(&store, 1, layer(1, 2), large);
            assert_eq!(held(&store, &[1]), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn drafts_are_kept_for_as_long_as_their_owner_offers_them() {
        let (store, route) = connect(Arc::default()).await;
        let drafts = drafts(2, 1);
        for offered in [&drafts[..], &[]] {
            route.offer(offered);
            for _ in 0..100 {
                sleep(STALE_AFTER / 20).await;
                store.expire();
            }
            assert_eq!(held(&store, &[1]).len(), offered.len());
        }
    }

    #[test]
    fn a_new_owners_drafts_replace_the_old_ones_and_a_zombie_adds_none() {
        let store = DraftStore::new(Arc::<FakePlatform>::default());
        send(&store, 1, &[layer(1, 1), layer(1, 2)]);
        send(&store, 2, &[layer(1, 1), layer(2, 1)]);
        send(&store, 1, &[layer(1, 3)]);
        assert_eq!(held(&store, &[1, 2]), [layer(1, 1), layer(2, 1)]);
        assert_eq!(held(&store, &[1]), [layer(1, 1)]);
    }

    #[test]
    fn a_gap_is_its_senders_alone_and_a_merge_closes_it() {
        let platform = FakePlatform::with(FULL);
        let store = DraftStore::new(platform.clone());
        let owner = |epoch| Incarnation { program: PROGRAM, epoch: Epoch(epoch) };
        let large = |layer| Layer { bytes: LARGE_DRAFT_BYTES + 1, ..layer };
        send(&store, 1, &[layer(1, 1), large(layer(1, 2))]);
        send(&store, 2, &[layer(1, 1), layer(2, 1), large(layer(2, 2)), layer(2, 3)]);
        *platform.memory.lock() = ROOMY;
        store.rewind(owner(1));
        assert_eq!(held(&store, &[1, 2]), [layer(1, 1), layer(2, 1), layer(2, 3)]);
        assert!(store.can_fill_gap(owner(2)));

        send_merge(&store, 2, layer(2, 1), layer(2, 4));
        assert!(!store.can_fill_gap(owner(2)));
    }

    /// Its share is full with one draft of 1,000 bytes.
    const FULL: Memory = Memory { capacity_bytes: 8_000, used_bytes: 5_000 };
    const ROOMY: Memory = Memory { capacity_bytes: 1 << 30, used_bytes: 0 };
    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_draft_that_was_refused_is_sent_again_once_there_is_memory_for_it() {
        // The last draft may be the one that was refused, or an idle program's.
        for (count, expected) in [(2, &[1, 2][..]), (3, &[1, 2, 3]), (90, &Vec::from_iter(1..=90))]
        {
            let platform = FakePlatform::with(FULL);
            let ((store, route), drafts) = (connect(platform.clone()).await, drafts(count, 1_000));
            route.offer(&drafts[..2]);
            sleep(SECOND).await;
            assert_eq!(serials(&store), [1]);

            *platform.memory.lock() = ROOMY;
            for offered in 3..=120 {
                route.offer(&drafts[..offered.min(drafts.len())]);
                sleep(SECOND).await;
            }
            assert_eq!(serials(&store), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_draft_is_not_forgotten_with_its_connection() {
        let platform = FakePlatform::with(FULL);
        let ((store, route), drafts) = (connect(platform.clone()).await, drafts(60, 1_000));
        route.offer(&drafts[..2]);
        sleep(SECOND).await;
        *platform.memory.lock() = ROOMY;
        route.offer(&drafts[..3]);
        sleep(SECOND).await;
        assert_eq!(serials(&store), [1, 3]);

        drop(route);
        let route = dial(&store).await;
        for offered in 3..=60 {
            route.offer(&drafts[..offered]);
            sleep(SECOND).await;
        }
        assert_eq!(serials(&store), Vec::from_iter(1..=60));
    }

    /// Drafts that were dropped would be missed if the owner died before it had sent them again.
    #[tokio::test(start_paused = true)]
    async fn no_draft_is_dropped_for_a_gap_that_a_checkpoint_has_closed() {
        let platform = FakePlatform::with(FULL);
        let ((store, route), drafts) = (connect(platform.clone()).await, drafts(60, 1_000));
        route.offer(&drafts[..2]);
        sleep(SECOND).await;
        store.handle_checkpoint(PROGRAM, &[layer(1, 2)]);
        *platform.memory.lock() = ROOMY;
        for offered in 3..=60 {
            route.offer(&drafts[2..offered]);
            sleep(SECOND / 10).await;
            assert_eq!(serials(&store), Vec::from_iter(3..=offered as u64));
            sleep(SECOND).await;
        }
    }

    /// What was sent before a partition can arrive long after the owner has dialled again.
    #[tokio::test(start_paused = true)]
    async fn a_late_draft_on_an_old_connection_makes_no_gap() {
        let platform = FakePlatform::with(FULL);
        let ((store, old), drafts) = (connect(platform.clone()).await, drafts(90, 1_000));
        old.offer(&drafts[..2]);
        sleep(SECOND).await;
        *platform.memory.lock() = ROOMY;
        let new = dial(&store).await;
        new.offer(&drafts[..4]);
        sleep(RESEND_GAP).await;
        old.offer(&drafts[..3]);
        sleep(SECOND / 10).await;
        drop(old);
        for offered in 5..=90 {
            new.offer(&drafts[..offered]);
            sleep(SECOND).await;
        }
        assert_eq!(serials(&store), Vec::from_iter(1..=90));
    }

    #[tokio::test(start_paused = true)]
    async fn a_standby_hangs_up_never_while_memory_is_short_and_rarely_while_it_comes_and_goes() {
        for (other, hang_ups_max) in [(FULL, 0), (ROOMY, 4)] {
            let platform = FakePlatform::with(FULL);
            let ((_store, route), drafts) = (connect(platform.clone()).await, drafts(120, 1_000));
            let mut hang_ups = 0;
            for offered in 1..=120 {
                *platform.memory.lock() = if offered % 2 == 0 { FULL } else { other };
                route.offer(&drafts[..offered]);
                sleep(SECOND / 10).await;
                hang_ups += usize::from(!route.is_open());
                sleep(SECOND).await;
            }
            assert!(hang_ups <= hang_ups_max, "it hung up {hang_ups} times");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_draft_is_verified_where_it_holds_up_no_task_and_only_then_kept() {
        for is_damaged in [false, true] {
            let platform = Arc::<FakePlatform>::default();
            let ((store, route), mut drafts) =
                (connect(platform.clone()).await, drafts(1, 9 << 20));
            let mut object = drafts[0].object.read_all().unwrap().to_vec();
            object[1 << 20] ^= u8::from(is_damaged);
            drafts[0].object = bytes::Bytes::from(object).into();
            route.offer(&drafts);
            sleep(SECOND).await;
            assert_eq!((serials(&store).len(), platform.jobs.lock().len()), (0, 1));

            platform.jobs.lock().remove(0)();
            sleep(SECOND).await;
            assert_eq!(serials(&store).is_empty(), is_damaged);
        }
    }
}
