use std::time::Duration;

use driftwood_protocol::holding::{Standbys, Supply};
use driftwood_protocol::pressure::Load;
use driftwood_protocol::{Epoch, ProgramId};
use tokio::time::{Instant, sleep};

use super::rig::{Cluster, KIB, MIB, MINUTE, Node, Owner, PROGRAM, until};
use crate::holder::RelyOn;

const SECOND: Duration = Duration::from_secs(1);
const USABLE: Option<Supply> = Some(Supply::Usable(Epoch(1)));
const CURRENT: Option<Supply> = Some(Supply::Current(Epoch(1)));

/// A program with so many bytes in the store, and one draft.
async fn stored(node: &Node, program: ProgramId, bytes: usize) -> Owner {
    let mut owner = Owner::new(node, program);
    owner.capture(bytes);
    owner.store().await;
    owner.capture(KIB);
    owner
}

/// Whether it could go on from the owner's last capture, with the store's help.
fn has_newest(node: &Node, owner: &Owner) -> bool {
    let newest = node.holders.newest(owner.id.program, &owner.history.latest, |_| true);
    newest.map(|it| it.moment) == owner.tip
}

#[tokio::test(start_paused = true)]
async fn a_standby_can_take_over_long_before_it_has_the_base_and_is_no_copy_until_then() {
    let [a, b] = Cluster::new().nodes().await;
    let mut owner = stored(&a, PROGRAM, 20 * MIB).await;
    owner.feed(&a, &[&b]);
    until(|| b.supply() == USABLE && has_newest(&b, &owner)).await;
    assert!(a.fed_bytes() < MIB);
    for _ in 0..10 {
        owner.capture(KIB);
        sleep(SECOND).await;
        b.assert_restores(&owner).await;
    }

    let (lineage, (_, holding)) = (&owner.history.latest, b.reports().pop().unwrap());
    assert_eq!((Some(holding.supply), holding.reach, holding.on_disk), (USABLE, None, None));
    assert!(b.holders.heirs_draft(PROGRAM, lineage).is_none());
    let layers = &lineage.checkpoint.layers;
    assert!(b.holders.proof(PROGRAM).cover_checkpoint(layers, RelyOn::Files).await.is_err());

    until(|| b.supply() == CURRENT).await;
    assert!(b.has(&owner) && b.holders.heirs_draft(PROGRAM, lineage).is_some());
    b.holders.proof(PROGRAM).cover_checkpoint(layers, RelyOn::Files).await.unwrap();
    assert!(a.fed_bytes() < 21 * MIB);
}

#[tokio::test(start_paused = true)]
async fn every_program_gets_its_newest_parts_before_any_gets_its_base() {
    let [a, b, c] = Cluster::new().nodes().await;
    let mut owners = Vec::new();
    for program in 1..=10 {
        owners.push(stored(&a, ProgramId(program), 4 * MIB).await);
    }
    owners.iter_mut().for_each(|it| it.feed(&a, &[&b, &c]));
    let all = || owners.iter().flat_map(|owner| [(&b, owner), (&c, owner)]);
    until(|| all().all(|(node, owner)| has_newest(node, owner))).await;
    assert!(!all().any(|(node, owner)| node.has(owner)));
    until(|| all().all(|(node, owner)| node.has(owner))).await;
}

#[tokio::test(start_paused = true)]
async fn every_program_gets_one_whole_standby_before_those_that_have_one_get_another() {
    let [a, b, c, d] = Cluster::new().nodes().await;
    let mut owners = Vec::new();
    for program in 1..=12 {
        owners.push(stored(&a, ProgramId(program), 2 * MIB).await);
    }
    let (covered, exposed) = owners.split_at_mut(9);
    covered.iter_mut().for_each(|it| it.feed(&a, &[&b]));
    exposed.iter_mut().for_each(|it| it.feed(&a, &[&d]));
    until(|| covered.iter().all(|it| b.has(it)) && exposed.iter().all(|it| d.has(it))).await;
    covered.iter_mut().for_each(|it| it.feed(&a, &[&b, &c]));
    sleep(SECOND / 2).await;
    // These are at the back of the queue when they lose their whole standby.
    exposed.iter_mut().for_each(|it| it.feed(&a, &[&d, &c]));
    sleep(SECOND / 2).await;
    exposed.iter_mut().for_each(|it| it.feed(&a, &[&c]));

    until(|| exposed.iter().all(|it| c.has(it))).await;
    assert!(covered.iter().filter(|it| c.has(it)).count() <= 1);
    until(|| covered.iter().all(|it| c.has(it))).await;
}

#[tokio::test(start_paused = true)]
async fn heaps_that_are_not_stored_yet_each_reach_one_standby_before_they_reach_a_second() {
    let [a, b, c] = Cluster::new().nodes().await;
    let mut owners = Vec::from_iter((1..=10).map(|it| Owner::new(&a, ProgramId(it))));
    for (index, owner) in owners.iter_mut().enumerate() {
        owner.capture(2 * MIB);
        owner.feed(&a, &if index % 2 == 0 { [&b, &c] } else { [&c, &b] });
    }
    until(|| owners.iter().all(|it| b.has(it) || c.has(it))).await;
    assert!(owners.iter().filter(|it| b.has(it) && c.has(it)).count() <= 2);
    until(|| owners.iter().all(|it| b.has(it) && c.has(it))).await;
}

#[tokio::test(start_paused = true)]
async fn a_base_is_finished_although_checkpoints_replace_it_and_connections_break_meanwhile() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = stored(&a, PROGRAM, 20 * MIB).await;
    owner.feed(&a, &[&b]);
    for round in 0..4 {
        sleep(2 * SECOND).await;
        // This one merges all that was stored, so the standby's drafts rest on nothing that is named.
        let below = owner.history.latest.checkpoint.layers.clone();
        owner.store_on(if round == 1 { Vec::new() } else { below }).await;
        owner.capture(KIB);
        until(|| has_newest(&b, &owner)).await;
        b.assert_restores(&owner).await;
        cluster.wires.cut();
    }
    until(|| b.supply() == CURRENT).await;
    cluster.stop_store();
    b.assert_restores(&owner).await;
    sleep(MINUTE).await;
    assert_eq!(b.holders.shared.book.lock().standby_bytes / MIB as u64, 0);
}

#[tokio::test(start_paused = true)]
async fn the_busier_end_sets_a_bases_pace_unless_the_store_is_down() {
    let [idle, full] = [0, 900_000]
        .map(|demand_millicores| Load { demand_millicores, supply_millicores: 900_000 });
    // At this speed the floor is 100 KB a second, and the link ten times that.
    for (loads, is_store_down, seconds) in [
        ([idle, idle], false, 2..4),
        ([full, idle], false, 20..25),
        ([idle, full], false, 15..25),
        ([full, full], true, 2..4),
    ] {
        let [a, b] = Cluster::new().nodes().await;
        let mut owner = stored(&a, PROGRAM, 2 * MIB).await;
        let mut outages = Vec::new();
        for (node, load) in [&a, &b].into_iter().zip(loads) {
            *node.platform.bytes_per_core_second.lock() = Some(2.5e6);
            node.holders.handle_load(load);
            outages.extend(is_store_down.then(|| node.holders.layers.meters.wait_for_store()));
        }
        let began = Instant::now();
        owner.feed(&a, &[&b]);
        until(|| b.has(&owner)).await;
        assert!(seconds.contains(&began.elapsed().as_secs()), "{loads:?}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn only_what_is_sent_to_a_standby_in_another_zone_counts_as_crossing_zones() {
    let [a, b, c] = Cluster::new().nodes().await;
    let mut owner = stored(&a, PROGRAM, MIB).await;
    owner.feed(&a, &[&b, &c]);
    let addresses = vec![Some(b.address.clone()), Some(c.address.clone())];
    let standbys = Standbys { addresses, in_other_zones: vec![c.address.clone()] };
    owner.ownership.set_standbys(standbys, &a.peers);
    until(|| b.has(&owner) && c.has(&owner)).await;
    let meters = &a.holders.layers.meters;
    assert_eq!(2 * meters.cross_zone_bytes.get(), meters.fed_bytes.get());
}
