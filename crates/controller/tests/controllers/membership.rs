//! Who is let in, in virtual time.

use std::time::Duration;

use driftwood_net::UplinkEvent;
use driftwood_protocol::{Boot, ClusterId, FormatRange};
use tokio::time::{sleep, timeout};

use crate::rig::{CLUSTER, Rig, until};

const LONG: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_node_of_another_cluster_is_neither_admitted_nor_told_anything() {
    let rig = Rig::new();
    let controller = rig.controller("c0", "").await;
    let _log = rig.journal.create(Boot(1)).await.unwrap();
    let (_reports, mut events, _uplink) = rig.uplink(ClusterId(2), 1, FormatRange::SUPPORTED);
    let event = timeout(LONG, events.recv()).await;
    assert!(event.is_err(), "{event:?}");
    assert_eq!(controller.handle.nodes().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_executor_is_admitted_only_once_its_log_is_found() {
    let rig = Rig::new();
    let handle = &rig.controller("c0", "").await.handle;
    let (_reports, mut events, _uplink) = rig.uplink(CLUSTER, 1, FormatRange::SUPPORTED);
    assert!(matches!(events.recv().await, Some(UplinkEvent::Connected)));
    sleep(LONG).await;
    assert!(events.is_empty());
    assert_eq!(handle.status().await.unwrap().executors_up, 0);

    let _log = rig.journal.create(Boot(1)).await.unwrap();
    until("it joins", async || handle.status().await.unwrap().executors_up == 1).await;
}
