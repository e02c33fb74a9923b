use std::sync::atomic::Ordering;
use std::time::Duration;

use driftwood_checkpoint::{Store, Trust};
use driftwood_encryption::Keys;
use driftwood_protocol::disk_room::Use;
use driftwood_protocol::holding::Supply;
use driftwood_protocol::{Epoch, ProgramId};
use rand::SeedableRng;
use tokio::time::sleep;

use super::rig::{Cluster, EMPTY, KIB, MIB, MINUTE, Owner, PROGRAM, until};
use crate::holder::IN_MEMORY_BYTES_MAX;
use crate::holder::scrub::VERIFIED_AT_BOOT_BYTES;

const CURRENT: Option<Supply> = Some(Supply::Current(Epoch(1)));

#[tokio::test(start_paused = true)]
async fn a_standby_that_restarts_is_sent_only_what_it_had_in_memory() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(MIB);
    owner.capture(KIB);
    sleep(MINUTE).await;
    let (disk, before) = (b.disk.clone(), a.fed_bytes());
    drop(b);
    let b = cluster.node(disk).await;
    owner.feed(&a, &[&b]);
    until(|| b.supply() == CURRENT).await;
    b.assert_restores(&owner).await;
    assert!(a.fed_bytes() - before < 2 * KIB);
}

#[tokio::test(start_paused = true)]
async fn a_large_chain_that_an_earlier_boot_left_is_verified_as_soon_as_the_keys_come() {
    let mut cluster = Cluster::new();
    let [a] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(usize::try_from(VERIFIED_AT_BOOT_BYTES).unwrap() + MIB);
    sleep(MINUTE).await;
    let (disk, keys) = (a.disk.clone(), Keys::new(SeedableRng::seed_from_u64(1)));
    drop((owner, a));

    cluster.store = Store::new(cluster.objects.clone(), keys.clone());
    let a = cluster.node(disk).await;
    sleep(Duration::from_secs(1)).await;
    keys.set(&Keys::ring_for_tests());
    sleep(Duration::from_secs(1)).await;
    let cache = &a.holders.layers.cache;
    assert_eq!(
        cache.open_copies(&cache.keys(), |_, trust| Ok(trust)).await,
        [Some(Trust::Verified)]
    );
}

#[tokio::test(start_paused = true)]
async fn copies_of_the_stores_objects_that_an_older_version_left_become_the_chain() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(KIB);
    owner.store().await;
    let key = owner.history.latest.checkpoint.layers[0].key(PROGRAM);
    let object = cluster.store.get(&key).await.unwrap();
    b.holders.layers.cache.insert(&key, object, Trust::Unknown).await;
    let b = cluster.node(b.disk).await;
    cluster.stop_store();
    b.assert_restores(&owner).await;
    owner.fail_over(&b);
    until(|| b.has(&owner) && !b.disk.files.lock().contains_key(&key)).await;
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standbys_bad_file_is_sent_again_and_an_owners_is_never_passed_on() {
    let cluster = Cluster::new();
    let [a, b, c] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(MIB);
    sleep(MINUTE).await;
    b.disk.corrupt_all();
    assert!(!b.holders.verify(PROGRAM).await);
    until(|| b.supply() != CURRENT).await;
    until(|| b.supply() == CURRENT).await;
    b.assert_restores(&owner).await;

    a.disk.corrupt_all();
    owner.feed(&a, &[&b, &c]);
    until(|| owner.ownership.backlog().is_broken).await;
    sleep(MINUTE).await;
    assert!(!c.has(&owner));
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_with_no_room_says_so_takes_only_drafts_and_is_seeded_once_there_is_room() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    b.disk.leave_free(EMPTY.floor_bytes(Use::NewCopies));
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(MIB);
    owner.store().await;
    sleep(MINUTE).await;
    owner.feed(&a, &[&b]);
    owner.capture(KIB);
    sleep(MINUTE).await;
    assert!(b.supply() == Some(Supply::NoRoom) && a.fed_bytes() < 2 * KIB);
    b.assert_restores(&owner).await;

    b.disk.leave_free(EMPTY.floor_bytes(Use::NewCopies) + 3 * MIB as u64 / 2);
    cluster.stop_store();
    until(|| b.supply() == CURRENT).await;
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn drafts_take_little_memory_however_long_the_disks_hang_and_the_store_is_out() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(KIB);
    sleep(MINUTE).await;
    [&a, &b].iter().for_each(|it| it.disk.hangs.store(true, Ordering::Relaxed));
    for _ in 0..100 {
        owner.capture(MIB);
        sleep(Duration::from_secs(2)).await;
        let on_standby = b.holders.shared.book.lock().standby_bytes;
        assert!(owner.ownership.backlog().bytes.max(on_standby) <= IN_MEMORY_BYTES_MAX);
    }
    [&a, &b].iter().for_each(|it| it.disk.hangs.store(false, Ordering::Relaxed));
    until(|| b.supply() == CURRENT).await;
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standbys_chain_gives_way_before_an_owners_and_a_last_copy_never_does() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owners =
        [(&b, 1), (&a, 2), (&a, 3), (&a, 4)].map(|(node, id)| Owner::new(node, ProgramId(id)));
    for owner in &mut owners {
        owner.capture(KIB);
        owner.store().await;
    }
    owners[1..].iter_mut().for_each(|owner| owner.feed(&a, &[&b]));
    sleep(MINUTE).await;
    let [_, only_here, corrupt, _] =
        owners.each_ref().map(|it| it.history.latest.checkpoint.layers[0].key(it.id.program));
    cluster.store.delete(&only_here).await.unwrap();
    cluster.store.put(&corrupt, "corrupt".into()).await.unwrap();

    for (free_bytes, kept) in [
        (EMPTY.floor_bytes(Use::NewCopies), [true; 4]),
        (EMPTY.floor_bytes(Use::KeptCopies), [true, true, true, false]),
        (0, [false, true, true, false]),
    ] {
        b.disk.leave_free(free_bytes);
        sleep(MINUTE).await;
        assert_eq!(owners.each_ref().map(|owner| b.has(owner)), kept);
        assert_eq!(b.disk.files.lock().len(), kept.iter().filter(|it| **it).count());
    }
}

#[tokio::test(start_paused = true)]
async fn leftovers_are_reported_while_chains_that_ran_out_of_room_wait_for_the_store() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owners = Vec::from_iter((1..=30).map(|id| Owner::new(&a, ProgramId(id))));
    for owner in &mut owners {
        owner.feed(&a, &[&b]);
        owner.capture(KIB);
        owner.store().await;
    }
    sleep(MINUTE).await;
    b.disk.leave_free(EMPTY.floor_bytes(Use::NewCopies));
    for owner in &mut owners {
        owner.feed(&a, &[]);
        owner.capture_base(MIB);
        owner.store_on(Vec::new()).await;
    }
    cluster.stop_store();
    owners.iter_mut().for_each(|owner| owner.feed(&a, &[&b]));
    sleep(MINUTE).await;
    b.take_reports_of_leftovers();
    sleep(MINUTE).await;
    assert!(b.take_reports_of_leftovers() >= 2);
}

#[tokio::test(start_paused = true)]
async fn files_outlast_a_duty_until_they_are_discarded_and_a_late_order_spares_a_holders() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(KIB);
    sleep(MINUTE).await;
    [&a, &b].iter().for_each(|it| it.holders.discard(PROGRAM));
    b.holders.stand_down(PROGRAM);
    a.holders.release(PROGRAM);
    sleep(MINUTE).await;
    for node in [a, b] {
        node.assert_restores(&owner).await;
        node.holders.discard(PROGRAM);
        until(|| node.disk.used_bytes() == 0 && node.holders.shared.book.lock().entries.is_empty())
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_file_stays_unreadable_begins_a_new_chain_and_can_seed_and_sleep_again() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(KIB);
    owner.store().await;
    sleep(MINUTE / 2).await;
    let file = a.disk.files.lock().keys().next().cloned().unwrap();
    a.disk.unreadable.lock().insert(file.clone());
    owner.feed(&a, &[&b]);
    sleep(MINUTE).await;
    assert!(!owner.ownership.backlog().is_broken, "one failed read is not worth a base");
    until(|| owner.ownership.backlog().is_broken).await;

    owner.capture_base(KIB);
    assert!(!owner.ownership.backlog().is_broken);
    until(|| b.has(&owner)).await;
    a.holders.secure(owner.id, owner.tip.unwrap(), owner.ownership.watch()).await.unwrap();
    assert!(a.disk.files.lock().contains_key(&file), "it may be a checkpoint's last copy");
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_seldom_has_a_corrupt_layer_read_again() {
    let cluster = Cluster::new();
    let [a] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(KIB);
    owner.store().await;
    sleep(MINUTE).await;
    let key = owner.history.latest.checkpoint.layers[0].key(PROGRAM);
    cluster.store.put(&key, "corrupt".into()).await.unwrap();
    a.disk.leave_free(0);
    sleep(MINUTE).await;
    assert!((1..=4).contains(&a.take_damage_reports()) && a.has(&owner));
}

#[tokio::test(start_paused = true)]
async fn what_a_sleeper_has_deleted_leaves_every_holder_with_its_fallback_and_no_sooner() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(6 * MIB);
    owner.store().await;
    sleep(MINUTE).await;
    let fallback = owner.tip.unwrap();
    owner.capture(KIB);
    owner.store_on(Vec::new()).await;
    sleep(MINUTE).await;
    assert!([&a, &b].iter().all(|it| it.holders.has(PROGRAM, fallback)));

    owner.history.fallback = None;
    a.own(owner.id, &owner.history);
    for node in [&a, &b] {
        until(|| node.disk.used_bytes() < MIB).await;
        node.assert_restores(&owner).await;
    }
}
