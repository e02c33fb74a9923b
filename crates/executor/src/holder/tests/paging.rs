//! Restores on an executor that lacks the chain, from sources that are slow, bad or dying.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Error, Stride};
use driftwood_image::{Corrupt, Image, Mode, Source, Tracker};
use driftwood_net::Network;
use driftwood_protocol::feed::{Label, Resume};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Epoch, Position, ProgramId};
use object_store::ObjectStoreExt;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::rig::{Cluster, MIB, MINUTE, Node, Owner, PROGRAM, until};
use crate::holder::Opened;
use crate::layers::LayerError;
use crate::progress::Progress;

const HEAP_BYTES: usize = 8 * MIB;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const LATE: std::ops::Range<usize> = 7 * MIB + 10_000..7 * MIB + 20_000;

/// An owner that has stored a heap, the layer that it made of that, and an executor that has nothing.
async fn stored_heap() -> (Cluster, Owner, Bytes, [Node; 2]) {
    let cluster = Cluster::new();
    let nodes = cluster.nodes().await;
    let (mut owner, mut heap) = (Owner::new(&nodes[0], PROGRAM), vec![0; HEAP_BYTES]);
    rand::fill(&mut heap[..]);
    // SAFETY: the heap outlives the tracker, which only reads it.
    let mut tracker = unsafe { Tracker::new(&mut heap[..0], HEAP_BYTES, Mode::Portable) };
    let object = tracker.capture(&heap, vec![7]).encode();
    let top = Moment { epoch: Epoch(1), serial: 1, capturer: 1 };
    let resume = Some(Resume { chunks: 1, from: Position(0) });
    owner.ownership.add(
        Label { after: None, top, resume, bytes: object.len() as u64 },
        object.into(),
        0,
    );
    owner.tip = Some(top);
    owner.store().await;
    let object = cluster.store.get(&key(&owner)).await.unwrap();
    cluster.objects.config_mut(|it| it.wait_get_per_call = ROUND_TRIP);
    (cluster, owner, object, nodes)
}

fn key(owner: &Owner) -> String {
    owner.history.latest.checkpoint.layers[0].key(PROGRAM)
}

async fn from_store(node: &Node, owner: &Owner) -> Result<Source, LayerError> {
    let stored = &owner.history.latest.checkpoint.layers;
    node.holders.open(PROGRAM, owner.tip.unwrap(), stored).await.map(base)
}

async fn from_holder(cluster: &Cluster, node: &Node, owner: &Owner) -> Option<Source> {
    borrow(cluster, node, owner).await.map(base)
}

async fn borrow(cluster: &Cluster, node: &Node, owner: &Owner) -> Option<Opened> {
    let (network, lineage) = (cluster.wires.clone() as Arc<dyn Network>, &owner.history.latest);
    let (network, asking) = ((network, Default::default()), CancellationToken::new().drop_guard());
    let lender = timeout(MINUTE / 6, node.holders.find_lender(&network, PROGRAM, lineage, asking))
        .await
        .ok()?;
    Some(node.holders.borrow(PROGRAM, lender, &lineage.checkpoint.layers, |_| true).await?.1)
}

fn base(opened: Opened) -> Source {
    Image::chain(opened.layers.clone()).unwrap();
    opened.layers[0].source().clone()
}

/// As a worker does.
async fn touch(layer: &Source) -> std::io::Result<Bytes> {
    layer.fetcher().unwrap().clone().fetch(LATE).await?;
    layer.read(LATE)
}

#[tokio::test(start_paused = true)]
async fn a_heap_opens_in_one_round_trip_a_page_takes_another_and_the_rest_follows() {
    let (_cluster, mut owner, object, [_first, heir]) = stored_heap().await;
    let began = Instant::now();
    let layer = from_store(&heir, &owner).await.unwrap();
    assert_eq!(layer.read(LATE).map_err(Corrupt::from), Err(Corrupt::NotYet(LATE)));
    assert!(touch(&layer).await.unwrap() == object[LATE]);
    assert!(began.elapsed() < 3 * ROUND_TRIP, "{:?}", began.elapsed());

    owner.fail_over(&heir);
    assert!(!heir.has(&owner));
    until(|| heir.disk.used_bytes() > HEAP_BYTES && heir.has(&owner)).await;
}

#[tokio::test(start_paused = true)]
async fn a_page_waits_out_an_outage_of_the_store() {
    let (cluster, owner, object, [_first, heir]) = stored_heap().await;
    let layer = from_store(&heir, &owner).await.unwrap();
    cluster.stop_store();
    let mut page = std::pin::pin!(touch(&layer));
    assert!(timeout(5 * MINUTE, &mut page).await.is_err());
    cluster.objects.config_mut(|it| it.wait_get_per_call = ROUND_TRIP);
    assert!(page.await.unwrap() == object[LATE]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_counts_as_downloading_only_while_bytes_keep_coming() {
    for is_cut in [false, true] {
        let (cluster, owner, _, [_first, heir]) = stored_heap().await;
        let progress = Progress::default();
        let layer = progress.track(from_store(&heir, &owner)).await.unwrap();
        assert!(progress.is_downloading());
        if is_cut {
            cluster.stop_store();
        }
        until(|| !progress.is_downloading()).await;
        assert_eq!(layer.read(LATE).is_err(), is_cut);
    }
}

#[tokio::test(start_paused = true)]
async fn a_heap_that_has_been_brought_needs_no_source_and_outlasts_the_layers_that_were_opened() {
    for is_lent in [false, true] {
        let (cluster, owner, object, [first, heir]) = stored_heap().await;
        let _replica = heir.holders.expect_replica(PROGRAM, vec![first.address.clone()]);
        let opened = match is_lent {
            true => from_holder(&cluster, &heir, &owner).await.unwrap(),
            false => from_store(&heir, &owner).await.unwrap(),
        };
        // The leader takes whatever an executor has no duty to for leftovers.
        heir.holders.discard(PROGRAM);
        heir.holders.bring(PROGRAM, &owner.history.latest.checkpoint.layers).await;
        drop(opened);
        cluster.stop_store();
        let layer = timeout(MINUTE, from_store(&heir, &owner)).await.expect("it needs the store");
        assert!(layer.unwrap().read(LATE).unwrap() == object[LATE]);
    }
}

async fn damage_a_late_page(cluster: &Cluster, owner: &Owner) {
    let path = key(owner).into();
    let mut stored = cluster.objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
    stored[driftwood_encryption::ciphertext_bytes(LATE.start)] ^= 1;
    cluster.objects.put(&path, stored.into()).await.unwrap();
}

async fn assert_builds_nothing(heir: &Node, owner: &mut Owner) {
    let tip = owner.tip;
    drop(owner.fail_over(heir));
    owner.capture(100);
    let (top, below) = (owner.tip.unwrap(), owner.history.latest.checkpoint.layers.clone());
    heir.holders.begin_upload(owner.id, top);
    let stored = heir.holders.store(owner.id, below, top, false).await;
    assert!(matches!(stored, Err(LayerError::Store(Error::Corrupt(_)))), "{stored:?}");
    owner.tip = tip;
}

/// As when a program goes back to sleep before the rest has come.
#[tokio::test(start_paused = true)]
async fn a_bad_page_is_not_built_on_after_its_download_was_dropped() {
    let (cluster, mut owner, _, [_first, heir]) = stored_heap().await;
    damage_a_late_page(&cluster, &owner).await;
    heir.own(owner.id, &owner.history);
    drop(from_store(&heir, &owner).await.unwrap());
    assert_builds_nothing(&heir, &mut owner).await;
}

#[tokio::test(start_paused = true)]
async fn starting_new_code_neither_adds_to_what_must_be_read_nor_excuses_any() {
    let (cluster, mut owner, _, [_first, heir]) = stored_heap().await;
    damage_a_late_page(&cluster, &owner).await;
    heir.own(owner.id, &owner.history);
    drop(heir.holders.reopening(PROGRAM, from_store(&heir, &owner)).await.unwrap());
    assert!(heir.holders.look(PROGRAM, |held| held.unread.clone()).is_empty());
    drop(from_store(&heir, &owner).await.unwrap());
    drop(heir.holders.reopening(PROGRAM, from_store(&heir, &owner)).await.unwrap());
    assert_builds_nothing(&heir, &mut owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_bad_page_is_not_built_on_after_a_lender_broke_off() {
    let (cluster, mut owner, _, [first, heir]) = stored_heap().await;
    damage_a_late_page(&cluster, &owner).await;
    heir.own(owner.id, &owner.history);
    heir.holders.set_lenders(PROGRAM, vec![first.address.clone()]);
    let _layer = from_holder(&cluster, &heir, &owner).await.unwrap();
    cluster.wires.cut();
    assert_builds_nothing(&heir, &mut owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_bad_page_in_the_store_is_never_served_nor_built_on_and_the_next_restore_calls_it_damage()
{
    let (cluster, mut owner, _, [_first, heir]) = stored_heap().await;
    damage_a_late_page(&cluster, &owner).await;
    heir.own(owner.id, &owner.history);
    let layer = from_store(&heir, &owner).await.unwrap();
    assert_builds_nothing(&heir, &mut owner).await;
    assert!(touch(&layer).await.is_err());
    assert!(from_store(&heir, &owner).await.is_err_and(|error| error.is_damage()));
}

#[tokio::test(start_paused = true)]
async fn a_holder_lends_its_chain_without_the_store_even_if_its_files_go_meanwhile() {
    let (cluster, mut owner, _, [first, heir]) = stored_heap().await;
    cluster.stop_store();
    heir.own(owner.id, &owner.history);
    heir.holders.set_lenders(PROGRAM, vec!["127.0.0.1:9".into(), first.address.clone()]);
    let layer = from_holder(&cluster, &heir, &owner).await.unwrap();
    drop(owner.fail_over(&heir));
    assert!(!heir.has(&owner));
    first.holders.release(PROGRAM);
    first.holders.discard(PROGRAM);

    touch(&layer).await.unwrap();
    until(|| heir.disk.used_bytes() > HEAP_BYTES && heir.has(&owner)).await;
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_breaks_off_is_not_asked_again_and_the_store_takes_its_place() {
    let (cluster, mut owner, _, [first, heir]) = stored_heap().await;
    heir.own(owner.id, &owner.history);
    heir.holders.set_lenders(PROGRAM, vec![first.address.clone()]);
    let layer = from_holder(&cluster, &heir, &owner).await.unwrap();
    cluster.wires.cut();

    let why = touch(&layer).await.unwrap_err().to_string();
    assert_eq!(why, "the transfer of its checkpoint broke off: connection aborted");
    assert!(from_holder(&cluster, &heir, &owner).await.is_none());
    owner.fail_over(&heir);
    until(|| heir.has(&owner)).await;
}

/// Each request takes a millisecond of the paused clock.
#[tokio::test(start_paused = true)]
async fn a_draft_is_borrowed_in_few_round_trips_however_small_the_stores_units_are() {
    let mut cluster = Cluster::new();
    cluster.store = cluster.store.with_stride(Stride { unit_bytes: 256, ..Stride::NEAR });
    let [first, heir] = cluster.nodes().await;
    let mut owner = Owner::new(&first, PROGRAM);
    owner.capture(100);
    owner.store().await;
    owner.capture(MIB);
    owner.fail_over(&first);
    heir.own(owner.id, &owner.history);
    heir.holders.set_lenders(PROGRAM, vec![first.address.clone()]);

    let network = (cluster.wires.clone() as Arc<dyn Network>, Default::default());
    let (lineage, asking) = (&owner.history.latest, CancellationToken::new().drop_guard());
    let lender = heir.holders.find_lender(&network, PROGRAM, lineage, asking);
    let (lender, began) = (timeout(MINUTE, lender).await.unwrap(), Instant::now());
    let lent = heir.holders.borrow(PROGRAM, lender, &lineage.checkpoint.layers, |_| true).await;
    assert_eq!(lent.unwrap().1.layers.last().unwrap().state().unwrap().len(), MIB);
    assert!(began.elapsed() < Duration::from_millis(100), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_broke_off_is_asked_again_if_the_store_is_down() {
    let (cluster, owner, _, [first, heir]) = stored_heap().await;
    heir.own(owner.id, &owner.history);
    heir.holders.set_lenders(PROGRAM, vec![first.address.clone()]);
    let layer = from_holder(&cluster, &heir, &owner).await.unwrap();
    cluster.wires.cut();
    assert!(touch(&layer).await.is_err());

    cluster.stop_store();
    let borrow = async {
        until(|| heir.holders.layers.meters.is_store_down()).await;
        from_holder(&cluster, &heir, &owner).await
    };
    tokio::select! {
        biased;
        _ = from_store(&heir, &owner) => panic!("the store has answered"),
        layer = borrow => assert!(touch(&layer.unwrap()).await.is_ok()),
    }
}

#[tokio::test(start_paused = true)]
async fn few_heaps_come_whole_at_once_and_the_pages_of_the_others_do_not_wait_for_them() {
    let (cluster, owner, object, [_first, heir]) = stored_heap().await;
    let (stored, mut layers) = (&owner.history.latest.checkpoint.layers, Vec::new());
    for program in (10..20).map(ProgramId) {
        cluster.store.put(&stored[0].key(program), object.clone()).await.unwrap();
        layers.push(base(heir.holders.open(program, owner.tip.unwrap(), stored).await.unwrap()));
    }
    timeout(2 * ROUND_TRIP, touch(&layers[9])).await.unwrap().unwrap();
    let having = |at: usize| layers.iter().filter(|it| it.read(at..at + 1).is_ok()).count();
    until(|| having(6 * MIB) > 0).await;
    assert_eq!(having(MIB), 4);
    until(|| having(6 * MIB) == 10).await;
}

#[tokio::test(start_paused = true)]
async fn borrowed_drafts_are_kept_while_the_heap_below_them_is_on_its_way() {
    for keeps_pin in [true, false] {
        let (cluster, mut owner, _, [first, heir]) = stored_heap().await;
        owner.captures = 1;
        owner.capture(100);
        heir.own(owner.id, &owner.history);
        heir.holders.set_lenders(PROGRAM, vec![first.address.clone()]);
        let mut opened = borrow(&cluster, &heir, &owner).await.unwrap();
        assert_eq!(opened.drafts, 1);
        heir.holders.adopt_opened(PROGRAM, &mut opened);
        opened.pin.take_if(|_| !keeps_pin);
        heir.own(owner.id, &owner.history);
        drop(owner.fail_over(&heir));
        assert_eq!(owner.ownership.backlog().is_broken, !keeps_pin);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn a_sleeper_for_which_no_holder_has_room_wakes_without_the_store() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(MIB);
    owner.store().await;
    owner.capture(100);
    a.holders.secure(owner.id, owner.tip.unwrap(), owner.ownership.watch()).await.unwrap();
    until(|| b.has(&owner)).await;
    [&a, &b].iter().for_each(|it| it.disk.leave_free(0));
    until(|| !a.has(&owner) && !b.has(&owner)).await;
    cluster.stop_store();

    let (network, lineage) = (cluster.wires.clone() as Arc<dyn Network>, &owner.history.latest);
    let (network, draft) =
        ((network, Default::default()), a.holders.newest(PROGRAM, lineage, |_| true));
    let opened = a.holders.borrow_below(&network, PROGRAM, &lineage.checkpoint, draft);
    assert!(timeout(MINUTE, opened).await.into_iter().flatten().next().is_some(), "a known issue");
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_on_a_draft_borrows_the_checkpoint_that_has_given_way_on_its_own_disk() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(MIB);
    owner.store().await;
    owner.capture(100);
    a.holders.secure(owner.id, owner.tip.unwrap(), owner.ownership.watch()).await.unwrap();
    until(|| b.has(&owner)).await;
    a.disk.leave_free(0);
    until(|| !a.has(&owner)).await;
    cluster.stop_store();

    let (network, lineage) = (cluster.wires.clone() as Arc<dyn Network>, &owner.history.latest);
    let (network, draft) =
        ((network, Default::default()), a.holders.newest(PROGRAM, lineage, |_| true));
    let opened = a.holders.borrow_below(&network, PROGRAM, &lineage.checkpoint, draft);
    let layers = timeout(MINUTE, opened).await.unwrap().unwrap().layers;
    assert_eq!(layers.last().unwrap().state().unwrap().len(), 100);
    Image::chain(layers).unwrap();
}
