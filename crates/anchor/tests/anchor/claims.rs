//! A caller is told that nothing was done only once that is so for good. All in virtual time.

use std::time::Duration;

use driftwood_protocol::control::{AnchorOrder, AnchorSettings};
use driftwood_protocol::link::{Retirement, ToAnchor};
use driftwood_protocol::naming::{Holder, Tenure};
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Epoch, Frame};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::effects::{HTTP, OK, post, read_request};
use crate::executor::{Executor, PROGRAM};
use crate::rig::{Rig, settings};
use crate::tunnels::{Tunnel, path_with_ticket};

const POST: &str = "POST /CREDENTIAL HTTP/1.1\r\nContent-Length: 0\r\n\r\n";
const HANDSHAKE: &str = "GET /CREDENTIAL HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";
const DENIAL: &str = "HTTP/1.1 502 Bad\r\nDriftwood-Outcome: not-sent\r\nContent-Length: 0\r\n\r\n";

fn drain(rig: &Rig) {
    rig.order(AnchorOrder::Settings(AnchorSettings { drain_within_ms: Some(1_000), ..settings() }));
}

fn assert_in_doubt(head: &str) {
    let forbids_repeat = head.contains("x-should-retry: false") && !head.contains("Retry-After:");
    assert!(head.starts_with("HTTP/1.1 502") && forbids_repeat, "{head}");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_has_had_a_drains_503_is_not_given_to_a_program_that_attaches_just_then() {
    let rig = Rig::on_pipes().await;
    let mut user = rig.user(POST).await;
    sleep(Duration::from_millis(10)).await;
    drain(&rig);
    assert!(user.read_head().await.starts_with("HTTP/1.1 503"));
    let mut executor = rig.executor().await;
    assert!(timeout(Duration::from_secs(60), executor.accept()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_sdk_is_invited_to_repeat_what_a_program_may_have_had_at_a_drain_or_a_new_url() {
    for (request, is_drained) in [(POST, true), (HANDSHAKE, true), (POST, false)] {
        let rig = Rig::on_pipes().await;
        let (mut executor, mut user) = (rig.executor().await, rig.user(request).await);
        executor.accept().await;
        if is_drained {
            drain(&rig);
        } else {
            let mut access = driftwood_protocol::permit::EncryptedAccess::default();
            access.version.url_generation = 1;
            executor.send(ToAnchor::Access(PROGRAM, access));
        }
        assert_in_doubt(&user.read_head().await);
    }
}

/// Vercel's AI SDK repeats a 408, a 409, a 429 and all from 500 up, whatever their headers say.
#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn expected_failure_an_sdk_that_goes_by_the_status_alone_does_not_repeat_it_either() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut user) = (rig.executor().await, rig.user(POST).await);
    executor.accept().await;
    drain(&rig);
    let status: u16 = user.read_head().await[9..12].parse().unwrap();
    assert!(!matches!(status, 408 | 409 | 429 | 500..), "a known issue");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_its_host_has_turned_away_gets_a_503_but_only_on_its_first_socket() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let mut turn_away = async || {
        let serial = executor.accept().await;
        executor.send(ToAnchor::Frame(PROGRAM, serial, Frame::Reset(Failure::Unreachable)));
    };
    let mut user = rig.user(POST).await;
    turn_away().await;
    assert!(user.read_head().await.starts_with("HTTP/1.1 503"));
    for (open, status) in [(json!({}), 503), (json!({"attempt": 2, "age_ms": 5}), 502)] {
        let mut user = Tunnel::open(&rig, "/CREDENTIAL", open).await;
        turn_away().await;
        assert_eq!(user.until("error").await["status"], status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_request_whose_ticket_has_expired_goes_on_with_what_its_first_socket_began() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let mut stranger = Tunnel::open(&rig, &path_with_ticket(1), json!({})).await;
    assert_eq!(stranger.until("error").await["status"], 401);

    let repeat = json!({"attempt": 2, "age_ms": 5_000});
    let mut user = Tunnel::open(&rig, &path_with_ticket(1), repeat).await;
    sleep(Duration::from_millis(10)).await;
    let holder = Holder { url: PROGRAM.into(), tenure: Tenure(1) };
    executor.send(ToAnchor::Named("chat/a".into(), holder));
    let (serial, claim) = timeout(Duration::from_secs(60), executor.accept_claim()).await.unwrap();
    assert!(!claim.is_new, "an expired ticket begins nothing");
    executor.write(serial, OK);
    assert_eq!(user.until("head").await["status"], 200);
}

#[tokio::test(start_paused = true)]
async fn a_word_that_nothing_was_sent_is_not_passed_on_by_a_server_or_a_program() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    let mut upstream = executor.during(server.accept()).await;
    read_request(&mut upstream).await;
    upstream.write(DENIAL).await;
    assert!(!executor.read_head(serial).await.contains("not-sent"));

    let mut user = rig.user(POST).await;
    let serial = executor.accept().await;
    executor.write(serial, DENIAL);
    assert!(!user.read_head().await.contains("not-sent"));
}

#[tokio::test(start_paused = true)]
async fn a_program_is_not_shown_the_count_of_its_callers_tries() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let _user = rig.user("GET /CREDENTIAL HTTP/1.1\r\nX-Stainless-Retry-Count: 1\r\n\r\n").await;
    let serial = executor.accept().await;
    assert!(!executor.read_head(serial).await.contains("Stainless"));
}

#[tokio::test(start_paused = true)]
async fn users_who_are_dismissed_get_what_was_written_and_the_programs_effects_go_on() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let (mut user, serial) = rig.websocket(&mut executor).await;
    let mut unanswered = rig.user(POST).await;
    executor.accept().await;
    executor.write(serial, b"\x81\x01a");
    executor.send(ToAnchor::Dismiss(Retirement { program: PROGRAM, epoch: Epoch(1) }));
    assert_eq!((user.read(3).await, user.read_close().await), (b"\x81\x01a".into(), 1011));
    assert_in_doubt(&unanswered.read_head().await);
    assert!(rig.user(POST).await.read_head().await.starts_with("HTTP/1.1 410"));
    post(&mut executor, &rule);
    read_request(&mut executor.during(server.accept()).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_user_waits_for_the_retry_of_a_program_that_had_dismissed_its_users() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    executor.send(ToAnchor::Dismiss(Retirement { program: PROGRAM, epoch: Epoch(1) }));
    executor.retire();
    sleep(Duration::from_millis(10)).await;
    let _user = rig.user(POST).await;
    sleep(Duration::from_millis(10)).await;
    executor.resume(rig.link().await).await;
    assert!(timeout(Duration::from_secs(60), executor.accept()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_user_waits_for_a_program_that_no_executor_has_for_as_long_as_the_outage_lasts() {
    let rig = Rig::on_pipes().await;
    let (link, mut user) = (rig.link().await, rig.user(POST).await);
    assert!(timeout(Duration::from_secs(600), user.read_head()).await.is_err());
    Executor::start(link).await.accept().await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn expected_failure_a_user_who_can_resume_waits_as_long() {
    let rig = Rig::on_pipes().await;
    let (_link, mut user) = (rig.link().await, Tunnel::open(&rig, "/CREDENTIAL", json!({})).await);
    assert!(timeout(Duration::from_secs(600), user.until("error")).await.is_err(), "a known issue");
}
