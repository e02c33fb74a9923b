use driftwood_protocol::feed::{Label, Resume};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Boot, Epoch, Position};
use futures::FutureExt;

use super::rig::{Cluster, KIB, Owner, PROGRAM, until};
use crate::holder::chain::{Chain, Job};
use crate::holder::part::{Part, Place, key, parse_key};

#[test]
fn a_files_name_says_what_it_holds_and_any_other_name_is_ignored() {
    let [after, top] = [1, 9].map(|serial| Moment { epoch: Epoch(2), serial, capturer: 77 });
    for (after, resume) in
        [(None, None), (Some(after), Some(Resume { chunks: 5, from: Position(6) }))]
    {
        let label = Label { after, top, resume, bytes: 3 };
        assert_eq!(parse_key(&key(PROGRAM, &label), 3), Some(label));
    }
    for name in
        ["layer-1-2", "part-", "part-1.2__", "part-1.2.x__", "part-1.2.3__4", "part-1.2.3_1.2.3_"]
    {
        assert_eq!(parse_key(&format!("programs/1/{name}"), 3), None, "{name}");
    }
}

/// The first is as after an upgrade, and the second as in a cluster that was restored from a backup.
#[tokio::test(start_paused = true)]
async fn a_draft_is_not_used_for_a_lineage_that_lacks_its_incarnation() {
    let [a] = Cluster::new().nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.capture(KIB);
    for (epoch, log, is_used) in [(2, 1, false), (1, 2, false), (1, 1, true)] {
        let mut lineage = owner.history.latest.clone();
        (lineage.spans[0].epoch, lineage.spans[0].log) = (Epoch(epoch), Boot(log));
        assert_eq!(a.holders.newest(PROGRAM, &lineage, |_| true).is_some(), is_used);
    }
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_just_short_of_the_checkpoint_goes_on_from_the_fallbacks_log() {
    let cluster = Cluster::new();
    let [a, b] = cluster.nodes().await;
    let mut owner = Owner::new(&a, PROGRAM);
    owner.feed(&a, &[&b]);
    owner.capture(KIB);
    until(|| b.has(&owner)).await;
    owner.feed(&a, &[]);
    owner.capture(KIB);
    owner.store().await;
    let (latest, fallback) = (&owner.history.latest, owner.history.fallback.as_ref());
    let turns =
        [&a, &b].map(|it| it.holders.until_better(PROGRAM, latest, fallback).now_or_never());
    assert_eq!(turns, [None, Some(())]);
}

#[test]
fn a_chain_stays_short_on_a_disk_that_has_no_room_for_a_new_base() {
    let mut chain = Chain::default();
    chain.outline.memory_bytes = 100 << 20;
    for serial in 1..=30 {
        let top = Moment { epoch: Epoch(1), serial, capturer: 1 };
        let bytes = if serial <= 2 { 100 << 20 } else { 1 << 10 };
        let label = Label { after: chain.outline.tip.replace(top), top, resume: None, bytes };
        chain.add(Part { label, place: Place::Disk });
    }
    let job = chain.next_job(&chain.paths(&[]), 10 << 20, false);
    assert!(matches!(&job, Some(Job::Write(run)) if run.len() == 27), "{job:?}");
}
