//! Starting, draining, being evicted, and whom links are for.

use std::io::ErrorKind;
use std::sync::Arc;

use driftwood_anchor::{Anchor, Config, Error, OutsideTcp, Trust};
use driftwood_net::{Network, Tcp};
use driftwood_protocol::Boot;
use driftwood_protocol::control::{AnchorOrder, AnchorReport, AnchorSettings};
use driftwood_protocol::inquiry::{Fate, Inquiry};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::timeouts::LINK_CONNECT_MAX;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use crate::executor::{Link, PROGRAM};
use crate::rig::{ANCHOR, EXECUTOR, Rig, settings};

fn drain_within(ms: Option<u64>) -> AnchorOrder {
    AnchorOrder::Settings(AnchorSettings { drain_within_ms: ms, ..settings() })
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_has_handed_over_hangs_up_on_callers_that_it_will_never_accept() {
    let rig = Rig::on_pipes().await;
    let mut caller = rig.hand_over_while_called().await;
    let read = timeout(LINK_CONNECT_MAX, caller.reader.read(&mut [0])).await;
    assert_eq!(read.expect("the caller was left waiting").unwrap(), 0);
}

#[tokio::test]
async fn an_evicted_anchor_resets_its_peers_and_fails() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = (rig.get().await, executor.accept().await);
    executor.write(serial, "HTTP/1.1 200 OK\r\n\r\n");
    user.read_head().await;
    rig.order(AnchorOrder::Evicted);
    assert_eq!(user.read_to_end().await, Err(ErrorKind::ConnectionReset));
    assert!(matches!(rig.anchor.await.unwrap(), Err(Error::Evicted)));
}

#[tokio::test(start_paused = true)]
async fn a_draining_anchor_refuses_new_users_and_closes_the_rest_at_the_deadline() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    rig.order(drain_within(Some(60_000)));
    rig.until_reported(AnchorReport::Vitals { connections: 1, draining: true }).await;
    assert!(rig.get().await.read_head().await.starts_with("HTTP/1.1 503"));
    executor.write(serial, b"\x81\x01a");
    assert_eq!(user.read(3).await, b"\x81\x01a");

    assert_eq!(user.read_close().await, 1012);
    assert_eq!(executor.read_to_end(serial).await.1, Ending::Broken(Failure::AnchorLost));
    rig.until_reported(AnchorReport::Vitals { connections: 0, draining: true }).await;

    rig.order(drain_within(None));
    rig.until_reported(AnchorReport::Vitals { connections: 1, draining: false }).await;
    rig.websocket(&mut executor).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_that_its_program_has_had_is_not_invited_again_at_a_drains_deadline() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let mut user = rig.get().await;
    executor.accept().await;
    rig.order(drain_within(Some(1_000)));
    let head = user.read_head().await;
    assert!(head.starts_with("HTTP/1.1 502") && !head.contains("Retry-After"), "{head}");
}

#[tokio::test]
async fn an_anchor_told_to_end_says_that_it_is_restarting() {
    let mut rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut user, _) = rig.websocket(&mut executor).await;
    rig.terminate.take();
    assert_eq!(user.read_close().await, 1012);
    rig.anchor.await.unwrap().unwrap();
}

#[tokio::test]
async fn links_are_only_for_unsealed_executors_that_mean_this_boot() {
    let rig = Rig::on_sockets().await;
    let mut link = rig.link().await;
    assert!(!rig.call(Boot(2), ANCHOR).await.answers_ping().await);
    assert!(!rig.call(EXECUTOR, Boot(99)).await.answers_ping().await);
    assert!(link.answers_ping().await);

    rig.order(AnchorOrder::Settings(AnchorSettings { executors: vec![], ..settings() }));
    while link.from_anchor.recv().await.is_some() {}
    assert!(!rig.call(EXECUTOR, ANCHOR).await.answers_ping().await);
}

#[tokio::test]
async fn a_user_of_a_removed_program_is_told_once_the_controller_has_been_asked() {
    let mut rig = Rig::on_sockets().await;
    let mut user = rig.get().await;
    let inquiry = Inquiry { program: PROGRAM, url_generation: 0, has_peers: true, last_user: 1 };
    rig.until_reported(AnchorReport::Inquire(vec![inquiry])).await;
    rig.order(AnchorOrder::Fates(vec![(PROGRAM, Fate::Gone)]));
    assert!(user.read_head().await.starts_with("HTTP/1.1 410"));
}

fn config(listen: &str) -> Config {
    Config {
        boot: ANCHOR,
        listen: listen.into(),
        link_listen: "127.0.0.1:0".into(),
        advertise: None,
        cluster: Arc::new(Tcp),
        outside: Arc::new(OutsideTcp),
        trust: Trust::nobody(),
    }
}

#[tokio::test]
async fn an_embedded_anchor_needs_no_controller() {
    let anchor = Anchor::bind(config("127.0.0.1:0")).await.unwrap();
    let socket = Tcp.connect(anchor.link_address()).await.unwrap();
    tokio::spawn(anchor.serve_standalone(settings(), std::future::pending()));
    let hello = ToAnchor::Hello { executor: EXECUTOR, anchor: ANCHOR };
    assert!(Link::over(socket, hello).await.answers_ping().await);
}

#[tokio::test]
async fn an_anchor_will_not_advertise_a_wildcard() {
    assert!(matches!(Anchor::bind(config("0.0.0.0:0")).await, Err(Error::Wildcard { .. })));
}
