//! Things that outlast what they were begun for: a replica, half a transfer, an upload.

use std::time::Duration;

use driftwood_image::{Image, Layer};
use driftwood_protocol::control::Memory;
use tokio::time::sleep;

use super::rig::{Cluster, KIB, MIB, MINUTE, Owner, PROGRAM, until};

#[tokio::test(start_paused = true)]
async fn a_moves_destination_goes_on_from_its_replicas_draft_though_later_ones_have_been_merged() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    (0..2).for_each(|_| owner.capture(KIB));
    until(|| b.has(&owner)).await;
    let draft = owner.tip.unwrap();
    let _replica = b.holders.open(PROGRAM, draft, &[]).await.unwrap();
    for _ in 0..3 {
        sleep(MINUTE).await;
        owner.capture(KIB);
    }
    owner.tip = Some(draft);
    owner.fail_over(&b);
    assert!(!owner.ownership.backlog().is_broken);
}

#[tokio::test(start_paused = true)]
async fn half_of_a_base_that_will_never_be_finished_does_not_keep_the_next_one_out() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    *b.platform.memory.lock() = Memory { capacity_bytes: 32 << 20, used_bytes: 20 << 20 };
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(5 * MIB);
    owner.feed(&a, &[&b]);
    sleep(Duration::from_secs(2)).await;
    owner.capture_base(5 * MIB);
    cluster.wires.cut();
    until(|| b.has(&owner)).await;
}

#[tokio::test(start_paused = true)]
async fn an_earlier_incarnations_upload_that_lands_late_overwrites_nothing() {
    let cluster = Cluster::new();
    let [a] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(MIB);
    owner.store().await;
    owner.capture(KIB);
    let (top, below) = (owner.tip.unwrap(), owner.history.latest.checkpoint.layers.clone());
    let late = a.holders.store(owner.id, below, top, false).await.unwrap()[1].key(PROGRAM);
    let delta = cluster.store.get(&late).await.unwrap();

    owner.fail_over(&a);
    let base = a.holders.store(owner.id, Vec::new(), top, false).await.unwrap()[0].key(PROGRAM);
    cluster.store.put(&late, delta).await.unwrap();
    Image::chain(vec![Layer::open(cluster.store.get(&base).await.unwrap()).unwrap()]).unwrap();
}
