//! Who is let in, in virtual time.

use std::time::Duration;

use driftwood_net::{Encoding, Inbound, Network, Outbound, UplinkEvent, handshake};
use driftwood_protocol::control::{
    AnchorOrder, AnchorReport, Down, Greeting, Hello, LIST_ITEMS_MAX, Order, Role, Up,
};
use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::{Boot, ClusterId, FormatRange, ProgramId};
use tokio::time::{sleep, timeout};

use crate::rig::{CLUSTER, Rig, until};

const LONG: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_node_of_another_cluster_is_neither_admitted_nor_told_anything() {
    let rig = Rig::new();
    let controller = rig.controller("c0", "").await;
    let _log = rig.journal.create(Boot(1)).await.unwrap();
    let (_reports, mut events, _uplink) = rig.uplink(ClusterId(2), 1);
    let event = timeout(LONG, events.recv()).await;
    assert!(event.is_err(), "{event:?}");
    assert_eq!(controller.handle.nodes().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_executor_is_admitted_only_once_its_log_is_found() {
    let rig = Rig::new();
    let handle = &rig.controller("c0", "").await.handle;
    let (_reports, mut events, _uplink) = rig.uplink(CLUSTER, 1);
    assert!(matches!(events.recv().await, Some(UplinkEvent::Connected)));
    // It is told nothing but to begin again, with a new log.
    let event = timeout(LONG, events.recv()).await;
    assert!(matches!(event, Ok(Some(UplinkEvent::Message(Order::Evicted)))), "{event:?}");
    sleep(LONG).await;
    assert!(events.is_empty());
    assert_eq!(handle.status().await.unwrap().executors_up, 0);

    let _executor = rig.executor(2);
    until("it joins", async || handle.status().await.unwrap().executors_up == 1).await;
}

/// Calls the leader as an anchor with this name, rack, address and URL. Returns the connection if it
/// is admitted.
async fn join_as_anchor(rig: &Rig, texts: [&str; 4]) -> Option<(Inbound, Outbound)> {
    let ([name, rack, link_address, url], formats) =
        (texts.map(String::from), FormatRange::SUPPORTED);
    let (boot, role) = (Boot(rand::random()), Role::Anchor { link_address, url });
    let socket = rig.network.connect("c0:1").await.ok()?;
    let (mut inbound, mut outbound) = handshake(socket, Encoding::Json).await.ok()?;
    outbound
        .send(&Greeting::Node(Hello {
            cluster: None,
            name,
            rack,
            zone: None,
            machine: Default::default(),
            boot,
            role,
            formats,
        }))
        .await
        .ok()?;
    for _ in 0..100 {
        let vitals = AnchorReport::Vitals { connections: 0, draining: false };
        outbound.send(&Up::Message(vitals)).await.ok()?;
        if let Down::Message(AnchorOrder::Settings(_)) = inbound.recv().await.ok()? {
            return Some((inbound, outbound));
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn a_greeting_with_any_text_too_long_is_refused_and_deposes_nobody() {
    let rig = Rig::new();
    let handle = &rig.controller("c0", "").await.handle;
    let sound = ["a0", "rack", "a0:1", "ws://a0"];
    for text in ["x".repeat(2_000_000), "x".repeat(990_000), "x".repeat(301), "\x1b[2J".into()] {
        for field in 0..sound.len() {
            let mut texts = sound;
            texts[field] = &text;
            assert!(join_as_anchor(&rig, texts).await.is_none());
        }
    }
    assert!(join_as_anchor(&rig, sound).await.is_some());
    assert_eq!(handle.status().await.unwrap().term.0, 1);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_cannot_take_the_name_of_an_executor_that_is_down_or_of_a_controller() {
    let rig = Rig::new();
    let handle = &rig.controller("c0", "").await.handle;
    let executor = rig.executor(1);
    until("it joins", async || handle.status().await.unwrap().executors_up == 1).await;
    executor.abort();
    until("it is down", async || handle.status().await.unwrap().executors_up == 0).await;
    for name in ["e1", "c0"] {
        assert!(join_as_anchor(&rig, [name, "rack", "a0:1", "ws://a0"]).await.is_none(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_leaves_its_answers_unread_is_not_listened_to() {
    let rig = Rig::new();
    let _controller = rig.controller("c0", "").await;
    let anchor = join_as_anchor(&rig, ["a0", "rack", "a0:1", "ws://a0"]).await;
    let (_unread, mut outbound) = anchor.unwrap();
    let inquiry =
        Inquiry { program: ProgramId(0), url_generation: 0, has_peers: true, last_user: 1 };
    let question = Up::Message(AnchorReport::Inquire(vec![inquiry; LIST_ITEMS_MAX]));
    let mut taken = 0;
    while let Ok(Ok(())) = timeout(Duration::from_secs(1), outbound.send(&question)).await {
        taken += 1;
        assert!(taken < 1_000, "the leader keeps the answers to all of these");
    }
}
