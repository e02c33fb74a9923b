//! Files that are of no use to the latest chain just now, and may be the last good copy of something.

use std::sync::atomic::Ordering;

use driftwood_checkpoint::Trust;
use driftwood_protocol::Layer;
use driftwood_protocol::keep::Reason;
use tokio::time::sleep;

use super::rig::{Cluster, KIB, MIB, MINUTE, Node, Owner, PROGRAM, latest, until};

async fn store_base(owner: &mut Owner) -> Vec<Layer> {
    owner.capture_base(KIB);
    owner.store().await;
    owner.history.latest.checkpoint.layers.clone()
}

async fn can_repair(node: &Node, layers: &[Layer]) -> bool {
    node.holders.span(PROGRAM, None, layers.last().unwrap().moment(), layers).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn an_older_versions_copy_of_an_earlier_checkpoint_stays_for_as_long_as_that_is_named() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    let (earlier, latest) = (store_base(&mut owner).await, store_base(&mut owner).await);
    for key in [earlier[0], latest[0]].map(|it| it.key(PROGRAM)) {
        let object = cluster.store.get(&key).await.unwrap();
        b.holders.layers.cache.insert(&key, object, Trust::Unknown).await;
    }
    let b = cluster.node(b.disk).await;
    cluster.store.delete(&earlier[0].key(PROGRAM)).await.unwrap();
    owner.fail_over(&b);
    sleep(MINUTE).await;
    assert!(can_repair(&b, &earlier).await);

    owner.history.fallback = None;
    b.own(owner.id, &owner.history);
    until(|| b.disk.files.lock().len() == 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_forks_checkpoint_does_not_give_way_because_its_parents_latest_is_sound() {
    let cluster = Cluster::new();
    let [a, fed, unfed] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&fed]);
    let forked = store_base(&mut owner).await;
    sleep(MINUTE).await;
    let mut list = latest(&store_base(&mut owner).await);
    list.add(Reason::Forked, &forked);
    a.holders.keep(owner.id, list.clone());
    unfed.holders.hold(PROGRAM, list);
    sleep(MINUTE).await;
    cluster.store.delete(&forked[0].key(PROGRAM)).await.unwrap();
    for node in [&a, &fed, &unfed] {
        node.disk.leave_free(0);
        sleep(MINUTE).await;
        assert!(can_repair(node, &forked).await);
    }
    a.holders.keep(owner.id, owner.list());
    until(|| a.disk.used_bytes() + fed.disk.used_bytes() == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_restarts_without_its_base_keeps_what_builds_on_the_stores() {
    let cluster = Cluster::new();
    let [a] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    for bytes in [MIB, KIB] {
        owner.capture(bytes);
        owner.store().await;
    }
    sleep(MINUTE).await;
    let (disk, layers) = (a.disk.clone(), owner.history.latest.checkpoint.layers.clone());
    drop(a);
    disk.files.lock().retain(|_, file| file.len() < MIB);
    cluster.store.delete(&layers[1].key(PROGRAM)).await.unwrap();
    let a = cluster.node(disk).await;
    a.holders.hold(PROGRAM, latest(&layers));
    sleep(MINUTE).await;
    assert!(can_repair(&a, &layers).await);
}

#[tokio::test(start_paused = true)]
async fn a_standbys_unreadable_file_is_sent_again_and_is_kept_until_that_has_been_done() {
    for has_owner_died in [false, true] {
        let cluster = Cluster::new();
        let [a, b] = cluster.nodes().await;
        let mut owner = Owner::new(&a, PROGRAM);
        owner.feed(&a, &[&b]);
        for bytes in [4 * MIB, KIB] {
            owner.capture(bytes);
            sleep(MINUTE).await;
        }
        let files = b.disk.files.lock().clone();
        let base = files.iter().find(|(_, file)| file.len() > MIB).unwrap().0;
        b.disk.unreadable.lock().insert(base.clone());
        let before = a.fed_bytes();
        until(|| a.fed_bytes() > before).await;
        if has_owner_died {
            owner.feed(&a, &[]);
            b.disk.unreadable.lock().clear();
        }
        sleep(MINUTE).await;
        b.assert_restores(&owner).await;
        assert_eq!(b.disk.files.lock().len(), files.len());
    }
}

#[tokio::test(start_paused = true)]
async fn neither_files_nor_memory_go_for_a_checkpoint_that_is_not_saved_yet() {
    for has_room in [true, false] {
        let cluster = Cluster::new();
        let [a, fed] = cluster.nodes().await;
        if !has_room {
            a.disk.leave_free(0);
        }
        let mut owner = Owner::new(&a, PROGRAM);
        owner.feed(&a, &[&fed]);
        let saved = store_base(&mut owner).await;
        owner.history.fallback = None;
        let saved_history = owner.history.clone();
        sleep(MINUTE).await;
        store_base(&mut owner).await;
        a.own(owner.id, &saved_history);
        sleep(MINUTE).await;
        cluster.store.delete(&saved[0].key(PROGRAM)).await.unwrap();

        let may_sleep = async || {
            a.holders.secure(owner.id, owner.tip.unwrap(), owner.ownership.watch()).await.is_ok()
        };
        assert_eq!(may_sleep().await, has_room);
        for node in [&a, &fed].into_iter().filter(|_| has_room) {
            node.disk.leave_free(0);
            sleep(MINUTE).await;
            assert!(can_repair(node, &saved).await);
        }
        fed.disk.leave_free(0);
        a.own(owner.id, &owner.history);
        until(|| a.disk.used_bytes() + fed.disk.used_bytes() == 0).await;
        assert!(may_sleep().await);
    }
}

#[tokio::test(start_paused = true)]
async fn every_holder_keeps_a_reported_checkpoint_until_a_leader_has_answered() {
    let cluster = Cluster::new();
    let [a, fed, cut_off] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&fed, &cut_off]);
    store_base(&mut owner).await;
    let mut reported = Vec::new();
    for _ in 0..3 {
        owner.capture_base(KIB);
        reported.push(owner.report_on(Vec::new()).await);
        sleep(MINUTE).await;
    }
    // Its list now comes from a leader that has yet to read those reports.
    owner.feed(&a, &[&fed]);
    sleep(MINUTE).await;
    cut_off.holders.hold(PROGRAM, owner.list());
    sleep(MINUTE).await;
    let holders = [&a, &fed, &cut_off];
    for layers in &reported {
        cluster.store.delete(&layers[0].key(PROGRAM)).await.unwrap();
        for node in holders {
            assert!(can_repair(node, layers).await);
        }
    }
    assert!(!a.holders.keep_for_report(owner.id, &reported[0]), "a later one is to be reported");

    a.holders.keep(owner.id, latest(&reported[2]));
    cut_off.holders.hold(PROGRAM, latest(&reported[2]));
    until(|| holders.iter().all(|it| it.disk.files.lock().len() == 1)).await;
}

#[tokio::test(start_paused = true)]
async fn memory_stays_while_a_reported_checkpoint_has_no_good_copy() {
    let cluster = Cluster::new();
    let [a] = cluster.nodes().await;
    a.disk.leave_free(0);
    let mut owner = Owner::new(&a, PROGRAM);
    store_base(&mut owner).await;
    owner.capture_base(KIB);
    let lost = owner.report_on(Vec::new()).await;
    owner.capture_base(KIB);
    let sound = owner.report_on(Vec::new()).await;
    cluster.store.delete(&lost[0].key(PROGRAM)).await.unwrap();
    let may_sleep = async || {
        a.holders.secure(owner.id, owner.tip.unwrap(), owner.ownership.watch()).await.is_ok()
    };
    assert!(!may_sleep().await);
    a.holders.keep(owner.id, latest(&sound));
    assert!(may_sleep().await);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_just_after_a_merge_leaves_the_merged_file_or_its_sources() {
    for fails_syncs in [false, true] {
        let cluster = Cluster::new();
        let [a] = cluster.nodes().await;
        let mut owner = Owner::new(&a, PROGRAM);
        owner.capture(6 * MIB);
        owner.store().await;
        sleep(MINUTE).await;
        owner.capture(KIB);
        sleep(MINUTE).await;
        assert_eq!(a.disk.files.lock().len(), 2);
        a.disk.write_back();
        a.disk.fails_syncs.store(fails_syncs, Ordering::Relaxed);

        // A checkpoint that is much smaller than its files has them merged.
        owner.store_on(Vec::new()).await;
        owner.history.fallback = None;
        a.own(owner.id, &owner.history);
        sleep(MINUTE).await;
        assert!(cluster.node(a.disk.after_power_cut()).await.has(&owner));
        assert_eq!(a.disk.used_bytes() > MIB, fails_syncs, "the sources go once it is synced");
    }
}
