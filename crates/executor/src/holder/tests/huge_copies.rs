use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::audit::Object;
use driftwood_protocol::control::Memory;
use tokio::time::{Instant, sleep, timeout};

use super::rig::{Cluster, MIB, Node, Owner, PROGRAM, until};
use crate::huge_copies::TURN_MAX;
use crate::scheduler::Work;

const HEAP: usize = 9 * MIB;
const SECOND: Duration = Duration::from_secs(1);

/// A program whose heap is huge for its executor, with a checkpoint and a later draft.
async fn saved(node: &Node, program: ProgramId) -> Owner {
    *node.platform.memory.lock() = Memory { capacity_bytes: 4 * HEAP as u64, used_bytes: 0 };
    let mut owner = Owner::new(node, program);
    owner.capture(HEAP);
    owner.store().await;
    owner.capture(HEAP);
    sleep(SECOND).await;
    owner
}

/// Begins to store the newest draft, which takes so long.
async fn upload(cluster: &Cluster, node: &Node, owner: &Owner, takes: Duration) {
    cluster.objects.config_mut(|it| it.wait_put_per_call = takes);
    let (holders, id, top) = (node.holders.clone(), owner.id, owner.tip.unwrap());
    holders.begin_upload(id, top);
    tokio::spawn(async move { holders.store(id, Vec::new(), top, false).await });
    sleep(SECOND / 10).await;
}

async fn seconds_to_audit(node: &Node, owner: &Owner) -> u64 {
    let object = Object::Layer(owner.id.program, owner.history.latest.checkpoint.layers[0]);
    let began = Instant::now();
    node.holders.layers.auditor.read_stored(&object).await.unwrap();
    began.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn an_audit_waits_for_the_upload_of_its_own_program_only_and_not_for_ever() {
    let cluster = Cluster::new();
    let [node] = cluster.nodes().await;
    let (owner, other) = (saved(&node, PROGRAM).await, saved(&node, ProgramId(2)).await);
    upload(&cluster, &node, &owner, Duration::from_hours(1)).await;
    assert_eq!(seconds_to_audit(&node, &other).await, 0);
    assert_eq!(seconds_to_audit(&node, &owner).await, TURN_MAX.as_secs() - 1);
}

#[tokio::test(start_paused = true)]
async fn files_are_not_merged_while_an_upload_holds_the_heap_and_drafts_still_reach_the_disk() {
    let cluster = Cluster::new();
    let [node] = cluster.nodes().await;
    let mut owner = saved(&node, PROGRAM).await;
    let written = || node.holders.layers.meters.held_bytes.get() / HEAP as u64;
    upload(&cluster, &node, &owner, Duration::from_hours(1)).await;
    let before = written();
    for _ in 0..4 {
        owner.capture(HEAP);
        sleep(SECOND).await;
    }
    let parts = |owner: &Owner| node.holders.labels(PROGRAM, owner.tip.unwrap()).len();
    assert!(written() > before, "no draft was written");
    assert_eq!(parts(&owner), 6, "a merge was in memory beside the upload");
    until(|| parts(&owner) < 6).await;
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_waits_out_an_outage_lets_its_copy_go_before_another_is_made() {
    let cluster = Cluster::new();
    let [node] = cluster.nodes().await;
    let owner = saved(&node, PROGRAM).await;
    cluster.objects.config_mut(|it| it.wait_put_per_call = Duration::from_hours(1));
    let outage_ends_at = Instant::now() + 10 * TURN_MAX;
    let (holders, id, top) = (node.holders.clone(), owner.id, owner.tip.unwrap());
    holders.begin_upload(id, top);
    let stored = tokio::spawn(async move { holders.store(id, Vec::new(), top, false).await });
    let scheduler = &node.holders.layers.scheduler;
    let others = async {
        loop {
            sleep(2 * SECOND).await;
            let _turn = scheduler.room_for(PROGRAM, HEAP as u64).await;
            assert_eq!(scheduler.running(Work::Upload), 0, "a copy was made beside the upload's");
            if Instant::now() >= outage_ends_at {
                cluster.objects.config_mut(|it| it.wait_put_per_call = Duration::ZERO);
            }
        }
    };
    let layers = tokio::select! {
        stored = timeout(Duration::from_hours(1), stored) => stored.unwrap().unwrap().unwrap(),
        never = others => never,
    };
    assert_eq!(layers[0].moment(), top);
    node.holders.layers.auditor.read_stored(&Object::Layer(PROGRAM, layers[0])).await.unwrap();
}
