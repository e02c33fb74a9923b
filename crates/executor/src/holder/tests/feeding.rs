use std::time::Duration;

use driftwood_protocol::control::Memory;
use driftwood_protocol::feed::{Label, Offer};
use driftwood_protocol::holding::Supply;
use driftwood_protocol::{Epoch, ProgramId};
use tokio::time::sleep;

use super::rig::{Cluster, KIB, MIB, MINUTE, Node, Owner, PROGRAM, until};
use crate::holder::Standing;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_new_standby_gets_the_whole_chain_while_the_store_is_out() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    for _ in 0..3 {
        owner.capture(300 * KIB);
        owner.store().await;
    }
    owner.capture(KIB);
    cluster.stop_store();
    owner.feed(&a, &[&b]);
    until(|| b.supply() == Some(Supply::Current(Epoch(1)))).await;
    b.assert_restores(&owner).await;
    assert!(b.holders.has(PROGRAM, owner.history.latest.checkpoint.layers[2].moment()));
    assert!(a.fed_bytes() < 400 * KIB, "what it lacked was not merged first");
}

#[tokio::test(start_paused = true)]
async fn a_standby_is_whole_at_every_moment_keeps_little_and_tells_the_leader_nothing() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(200 * KIB);
    sleep(MINUTE).await;
    let reports = b.reports().len();
    for round in 1..=200 {
        owner.capture(300 * KIB);
        until(|| b.has(&owner)).await;
        if round % 10 == 0 {
            owner.store().await;
        }
        for pause_ms in [1, 1, 1, 5, 20, 16_000] {
            sleep(Duration::from_millis(pause_ms)).await;
            assert!(b.has(&owner));
        }
    }
    cluster.stop_store();
    b.assert_restores(&owner).await;
    assert!(b.disk.used_bytes() < 10 * MIB && a.disk.used_bytes() < 10 * MIB);
    assert!(a.fed_bytes() < 202 * 301 * KIB, "a merge was sent, and not made by the standby");
    assert_eq!(b.reports().len(), reports);
    let [written, by_owner] = [&b, &a].map(|it| it.holders.layers.meters.held_bytes.get());
    assert!(
        written <= by_owner * 11 / 10,
        "the standby wrote {written} bytes, and the owner {by_owner}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_base_goes_on_where_its_connection_broke() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(8 * MIB);
    owner.feed(&a, &[&b]);
    for _ in 0..10 {
        sleep(2 * SECOND).await;
        cluster.wires.cut();
    }
    b.assert_restores(&owner).await;
    assert!(a.fed_bytes() < 11 * MIB);
}

#[tokio::test(start_paused = true)]
async fn drafts_pass_other_programs_heaps() {
    let [a, b] = Cluster::new().nodes().await;
    let [mut fed, mut new @ ..] = [1, 2, 3, 4, 5].map(|id| Owner::new(&a, ProgramId(id)));
    fed.feed(&a, &[&b]);
    fed.capture(KIB);
    sleep(MINUTE).await;
    for owner in &mut new {
        owner.capture(2 * MIB);
        owner.feed(&a, &[&b]);
    }
    sleep(SECOND / 4).await;
    fed.capture(KIB);

    until(|| b.has(&fed)).await;
    assert!(!new.iter().any(|owner| b.has(owner)));
    until(|| new.iter().all(|owner| b.has(owner))).await;
}

#[tokio::test(start_paused = true)]
async fn both_standbys_get_each_draft_and_the_first_that_keeps_up_says_how_rare_they_may_be() {
    let cluster = Cluster::new();
    let [a, b, c] = cluster.nodes().await;
    b.holders.handle_idle_cores(4.1);
    c.holders.handle_idle_cores(1.1);
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b, &c]);
    // It uses a fifth of a core. Returns the tenths of a second that its drafts may then be apart.
    let mut stream = async |standbys: &[&Node]| {
        for _ in 0..30 {
            owner.capture(KIB);
            owner.ownership.handle_run(SECOND / 10);
            owner.ownership.handle_run(SECOND / 10);
            sleep(SECOND).await;
        }
        assert!(standbys.iter().all(|standby| standby.has(&owner)));
        let Standing::Fed(allowed) = owner.ownership.standing() else { panic!("it is not fed") };
        allowed.as_millis() / 100
    };
    assert_eq!(stream(&[&b, &c]).await, 58);
    b.holders.handle_idle_cores(0.0);
    assert_eq!(stream(&[&b, &c]).await, 0);
    drop(b);
    assert_eq!(stream(&[&c]).await, 13);
    c.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn an_heir_goes_on_with_the_surviving_standby_and_a_zombie_takes_nothing_from_that() {
    let cluster = Cluster::new();
    let [a, b, c] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b, &c]);
    owner.capture(MIB);
    sleep(5 * SECOND).await;
    for _ in 0..70 {
        owner.capture(KIB);
        sleep(SECOND).await;
    }
    let zombie = owner.fail_over(&b);
    owner.feed(&b, &[&c]);
    owner.capture(KIB);
    until(|| c.supply() == Some(Supply::Current(Epoch(2))) && c.has(&owner)).await;
    assert!(b.fed_bytes() < 10 * KIB);

    cluster.wires.cut();
    for _ in 0..1_000 {
        sleep(SECOND / 100).await;
        assert!(c.has(&owner));
    }
    assert_eq!(
        [zombie.standing(), owner.ownership.standing()],
        [Standing::Unfed, Standing::Fed(Duration::ZERO)]
    );
    c.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_keeps_its_old_chain_until_a_new_base_is_on_its_disk() {
    let cluster = Cluster::new();
    let [a, b, c] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b, &c]);
    owner.capture(MIB);
    sleep(MINUTE).await;
    let old = owner.tip.unwrap();
    owner.fail_over(&b);
    owner.capture_base(2 * MIB);
    c.disk.hangs.store(true, std::sync::atomic::Ordering::Relaxed);
    owner.feed(&b, &[&c]);
    until(|| c.has(&owner)).await;
    assert!(c.holders.has(PROGRAM, old));
    c.disk.hangs.store(false, std::sync::atomic::Ordering::Relaxed);
    until(|| !c.holders.has(PROGRAM, old) && c.disk.files.lock().len() == 1).await;
    c.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_nothing_while_it_has_no_memory_and_catches_up_afterwards() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    *b.platform.memory.lock() = Memory { capacity_bytes: 1 << 30, used_bytes: 1 << 30 };
    owner.feed(&a, &[&b]);
    owner.capture(MIB);
    sleep(MINUTE).await;
    assert_eq!((a.fed_bytes(), b.supply()), (0, Some(Supply::Seeding(Epoch(1)))));
    b.platform.memory.lock().used_bytes = 0;
    until(|| b.supply() == Some(Supply::Current(Epoch(1)))).await;
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_no_owner_calls_reads_the_store_and_keeps_what_it_has_if_that_fails() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    for _ in 0..2 {
        owner.capture(KIB);
        owner.store().await;
        b.holders.hold(PROGRAM, owner.list());
        until(|| b.reports().last().is_some_and(|(_, it)| it.on_disk == owner.tip)).await;
    }
    let mut missing = owner.history.latest.checkpoint.layers[0];
    missing.serial = 100;
    b.holders.hold(PROGRAM, super::rig::latest(&[missing]));
    sleep(MINUTE).await;
    cluster.stop_store();
    b.assert_restores(&owner).await;
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_is_damaged_or_not_of_the_size_that_it_claims_is_refused() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(KIB);
    let (top, peer) = (owner.tip.unwrap(), a.peers.get(&b.address));
    let label = a.holders.labels(PROGRAM, top)[0];
    let sound = a.holders.span(PROGRAM, None, top, &[]).await.unwrap().read_all().unwrap();
    let mut damaged = sound.to_vec();
    damaged[KIB / 2] ^= 1;
    b.holders.hold(PROGRAM, Default::default());
    peer.until_connected().await;
    for (label, bytes, is_taken) in [
        (label, damaged.into(), false),
        (Label { bytes: label.bytes - 1, ..label }, sound.clone(), false),
        (Label { bytes: label.bytes + 1, ..label }, sound.clone(), false),
        (Label { bytes: u64::MAX, ..label }, sound.clone(), false),
        (Label { after: Some(top), ..label }, sound.clone(), false),
        (label, sound, true),
    ] {
        let offer = Offer {
            sender: owner.id,
            outline: Some(Default::default()),
            piece: Some((label, 0, bytes)),
        };
        let has = peer.offer(offer).await.unwrap().has.unwrap();
        assert_eq!(has.moments.contains(&top), is_taken, "{label:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_stops_being_current_as_soon_as_a_new_heap_begins_to_arrive() {
    let [a, b] = Cluster::new().nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(KIB);
    sleep(MINUTE).await;
    owner.capture(65 * MIB);
    sleep(SECOND).await;
    assert_eq!(b.supply(), Some(Supply::Seeding(Epoch(1))));
}

#[tokio::test(start_paused = true)]
async fn a_standby_does_not_call_itself_current_while_a_heap_waits_for_its_turn() {
    for has_small_base in [false, true] {
        let [a, b] = Cluster::new().nodes().await;
        let mut owner = Owner::new(&a, PROGRAM);
        owner.feed(&a, &[&b]);
        if has_small_base {
            owner.capture(KIB);
        }
        sleep(MINUTE).await;
        assert_eq!(b.supply(), Some(Supply::Current(Epoch(1))));
        let peer = a.peers.get(&b.address);
        let _turns = (peer.seeding[0].lock().await, peer.seeding[1].lock().await);
        owner.capture(20 * MIB);
        until(|| b.supply() == Some(Supply::Seeding(Epoch(1)))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_draft_is_verified_where_it_holds_up_no_task_and_only_then_kept() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    *b.platform.held_jobs.lock() = Some(Vec::new());
    let [small, large] = [(1, KIB), (2, 2 * MIB)].map(|(program, bytes)| {
        let mut owner = Owner::new(&a, ProgramId(program));
        owner.feed(&a, &[&b]);
        owner.capture(bytes);
        owner
    });
    sleep(4 * SECOND).await;
    assert!(a.fed_bytes() > 2 * MIB && b.has(&small) && !b.has(&large));

    let jobs = b.platform.held_jobs.lock().take();
    jobs.into_iter().flatten().for_each(|job| job());
    sleep(SECOND / 100).await;
    assert!(b.has(&large));
}

#[tokio::test(start_paused = true)]
async fn a_base_waits_for_a_long_restore_on_the_standby_but_not_for_one_that_never_ends() {
    let [a, b] = Cluster::new().nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(2 * MIB);
    owner.feed(&a, &[&b]);
    b.holders.hush();
    let restoring = b.holders.clone();
    tokio::spawn(async move { restoring.prolong_hush().await });
    sleep(3 * SECOND).await;
    assert!(!b.has(&owner));
    sleep(3 * SECOND).await;
    assert!(b.has(&owner));
}

#[tokio::test(start_paused = true)]
async fn a_heap_that_is_arriving_keeps_no_other_programs_drafts_out() {
    let cluster = Cluster::new();
    let [a, b, standby] = cluster.nodes().await;
    *standby.platform.memory.lock() = Memory { capacity_bytes: 128 << 20, used_bytes: 80 << 20 };
    let (mut small, mut large) = (Owner::new(&a, PROGRAM), Owner::new(&b, ProgramId(2)));
    small.feed(&a, &[&standby]);
    large.feed(&b, &[&standby]);
    large.capture(20 * MIB);
    until(|| b.fed_bytes() > MIB).await;
    small.capture(KIB);
    until(|| standby.has(&small)).await;
    assert!(!standby.has(&large));
    until(|| standby.has(&large)).await;
}
