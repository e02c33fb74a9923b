//! Requests that wait for an executor to have room.

use std::time::Duration;

use driftwood_protocol::Frame;
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::stream::{Failure, Opening};
use driftwood_protocol::timeouts::ADMISSION_WAIT_MAX;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::executor::{Executor, PROGRAM};
use crate::rig::Rig;
use crate::tunnels::Tunnel;

async fn busy_executor(rig: &Rig) -> Executor {
    let link = rig.link().await;
    link.to_anchor.send(ToAnchor::AskFirst(Some(ADMISSION_WAIT_MAX))).unwrap();
    Executor::start(link).await
}

async fn come_back_busy(executor: &mut Executor, rig: &Rig) {
    let link = rig.link().await;
    link.to_anchor.send(ToAnchor::AskFirst(Some(ADMISSION_WAIT_MAX))).unwrap();
    executor.resume(link).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_four_seconds_in_all_through_a_failover_and_a_replaced_anchor() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = busy_executor(&rig).await;
    let (mut user, began) = (rig.get().await, Instant::now());
    assert_eq!(executor.next().await, FromAnchor::Waiting(PROGRAM, true));
    sleep(Duration::from_secs(2)).await;
    executor.crash();
    sleep(Duration::from_secs(10)).await;
    come_back_busy(&mut executor, &rig).await;
    sleep(Duration::from_secs(1)).await;
    rig.replace_anchor().await;
    come_back_busy(&mut executor, &rig).await;
    assert!(user.read_head().await.starts_with("HTTP/1.1 503"));
    assert_eq!(began.elapsed().as_secs(), 14);
}

#[tokio::test(start_paused = true)]
async fn a_request_waits_no_longer_than_its_executor_says() {
    let rig = Rig::on_pipes().await;
    let link = rig.link().await;
    link.to_anchor.send(ToAnchor::AskFirst(Some(Duration::from_secs(1)))).unwrap();
    let _executor = Executor::start(link).await;
    let (mut user, began) = (rig.get().await, Instant::now());
    assert!(user.read_head().await.starts_with("HTTP/1.1 503"));
    assert_eq!(began.elapsed().as_secs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_request_does_not_wait_afresh_when_its_executor_becomes_less_patient() {
    let rig = Rig::on_pipes().await;
    let mut executor = busy_executor(&rig).await;
    let (mut user, began) = (rig.get().await, Instant::now());
    assert_eq!(executor.next().await, FromAnchor::Waiting(PROGRAM, true));
    sleep(Duration::from_millis(3_900)).await;
    executor.send(ToAnchor::AskFirst(Some(Duration::from_millis(1_500))));
    // As a program does when it falls asleep.
    executor.attach_again().await;
    assert!(user.read_head().await.starts_with("HTTP/1.1 503"));
    assert!(began.elapsed() <= ADMISSION_WAIT_MAX, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_user_who_resumes_passes_a_request_that_waits_and_does_not_bring_it_in() {
    let rig = Rig::on_pipes().await;
    let (mut executor, _user) = (busy_executor(&rig).await, rig.get().await);
    assert_eq!(executor.next().await, FromAnchor::Waiting(PROGRAM, true));
    let _resumed = Tunnel::open(&rig, "/CREDENTIAL", json!({"attempt": 2, "is_new": false})).await;
    let FromAnchor::Frame(_, passing, Frame::Open(it)) = executor.next().await else { panic!() };
    assert!(matches!(*it, Opening::Resumable { .. }), "{it:?}");
    executor.send(ToAnchor::LetIn(PROGRAM));
    let FromAnchor::Frame(_, later, Frame::Open(it)) = executor.next().await else { panic!() };
    assert!(*it == Opening::Ingress && later > passing, "{it:?} as {later:?}");
}

#[tokio::test(start_paused = true)]
async fn a_resuming_user_whose_request_is_sent_back_is_told_to_connect_again() {
    let rig = Rig::on_pipes().await;
    let mut executor = busy_executor(&rig).await;
    let mut user = Tunnel::open(&rig, "/CREDENTIAL", json!({"attempt": 2, "age_ms": 900})).await;
    let serial = executor.accept().await;
    executor.send(ToAnchor::Frame(PROGRAM, serial, Frame::Reset(Failure::AnchorLost)));
    assert_eq!(user.next().await, json!({"close": 1012}));
}

#[tokio::test(start_paused = true)]
async fn users_who_all_connect_at_once_are_not_evicted_before_they_can_speak() {
    let rig = Rig::on_pipes().await;
    let mut first = rig.user("").await;
    let _others = futures::future::join_all((0..1_800).map(|_| rig.user(""))).await;
    sleep(Duration::from_millis(100)).await;
    first.write("GET /healthz HTTP/1.1\r\n\r\n").await;
    assert!(first.read_head().await.starts_with("HTTP/1.1"));
}
