//! The sockets of users who can resume. All in virtual time.

use std::time::Duration;

use driftwood_http::websocket::frame::{BINARY, CLOSE, PING, PONG, TEXT};
use driftwood_protocol::Frame;
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::naming::{Holder, Tenure};
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::ticket::{Terms, Ticket};
use driftwood_resuming::frames::{Decoder, encode};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::executor::PROGRAM;
use crate::rig::{Peer, Rig, settings};

const MINUTE: Duration = Duration::from_secs(60);
const SWITCHING: &str = "HTTP/1.1 101 OK\r\n\r\n";
const MESSAGE: &[u8] = b"\x81\x82\0\0\0\0hi";

pub struct Tunnel(Peer);

impl Tunnel {
    /// Sends a first `open`, with these `changes`.
    pub async fn open(rig: &Rig, path: &str, changes: Value) -> Self {
        let handshake = format!(
            "GET {path} HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Protocol: driftwood.resume.1\r\n\r\n"
        );
        let mut tunnel = Self(rig.user(&handshake).await);
        assert!(tunnel.0.read_head().await.starts_with("HTTP/1.1 101"));
        let mut open = json!({"type": "open", "secret": "s".repeat(32), "attempt": 1, "is_new": true, "sent": 0, "received": 0});
        changes.as_object().into_iter().flatten().for_each(|(key, it)| open[key] = it.clone());
        tunnel.say(open).await;
        tunnel
    }

    async fn take_up_websocket(rig: &Rig) -> Self {
        Self::open(rig, "/CREDENTIAL", json!({"attempt": 2, "is_new": false, "websocket": true}))
            .await
    }

    async fn send(&mut self, opcode: u8, payload: &[u8]) {
        let mut frame = Vec::new();
        encode(opcode, payload, Some([0; 4]), &mut frame);
        self.0.write(frame).await;
    }

    async fn say(&mut self, message: Value) {
        self.send(TEXT, message.to_string().as_bytes()).await;
    }

    /// A text message, a binary one's length, or the close code. It answers pings.
    pub async fn next(&mut self) -> Value {
        let mut decoder = Decoder::new(1 << 20);
        loop {
            decoder.push(&self.0.read(1).await);
            match decoder.poll().unwrap() {
                Some((TEXT, text)) => return serde_json::from_slice(&text).unwrap(),
                Some((BINARY, bytes)) => return json!({"bytes": bytes.len()}),
                Some((CLOSE, code)) => {
                    return json!({"close": u16::from_be_bytes([code[0], code[1]])});
                }
                Some((PING, payload)) => self.send(PONG, &payload).await,
                _ => {}
            }
        }
    }

    pub async fn until(&mut self, kind: &str) -> Value {
        loop {
            let message = self.next().await;
            if message["type"] == kind {
                return message;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_goodbye_is_confirmed_only_once_the_program_has_it() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    let serial = executor.accept().await;
    executor.write(serial, SWITCHING);
    user.until("head").await;
    executor.crash();
    user.send(BINARY, MESSAGE).await;
    user.say(json!({"type": "bye"})).await;
    assert!(timeout(Duration::from_secs(3), user.next()).await.is_err());
    executor.resume(rig.link().await).await;
    assert_eq!(executor.read(serial, MESSAGE.len()).await, MESSAGE);
    assert_eq!(executor.during(user.next()).await, json!({"close": 1000}));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_goodbye_that_the_program_refuses_is_not_asked_for_again() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    user.send(BINARY, MESSAGE).await;
    user.say(json!({"type": "bye"})).await;
    let serial = executor.accept().await;
    executor.send(ToAnchor::Frame(executor.program, serial, Frame::Reset(Failure::Aborted)));
    assert_eq!(user.next().await["cause"], 409);
}

#[tokio::test(start_paused = true)]
async fn the_last_frames_of_a_user_who_has_gone_wait_for_the_program_and_its_head() {
    let leaving = json!({"type": "leaving", "sent": MESSAGE.len()});
    for (goodbye, close) in
        [(json!({"type": "bye"}), &b""[..]), (leaving, b"\x88\x82\0\0\0\0\x03\xe9")]
    {
        let rig = Rig::on_pipes().await;
        let mut user = Tunnel::take_up_websocket(&rig).await;
        user.send(BINARY, MESSAGE).await;
        user.say(goodbye).await;
        user.send(CLOSE, &[]).await;
        drop(user);
        sleep(MINUTE).await;
        let mut executor = rig.executor().await;
        let serial = timeout(MINUTE, executor.accept()).await.unwrap();
        executor.write(serial, SWITCHING);
        let expected = [MESSAGE, close].concat();
        assert_eq!(timeout(MINUTE, executor.read(serial, expected.len())).await.unwrap(), expected);
        assert_eq!(executor.read_to_end(serial).await, (String::new(), Ending::Clean));
    }
}

#[tokio::test(start_paused = true)]
async fn a_user_is_found_silent_after_the_program_has_closed_too() {
    let rig = Rig::on_pipes().await;
    let (mut executor, _user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    let (serial, silent_since) = (executor.accept().await, Instant::now());
    executor.write(serial, SWITCHING);
    executor.close(serial);
    let news = executor.next().await;
    assert!(matches!(news, FromAnchor::Frame(_, _, Frame::Reset(Failure::AnchorLost))), "{news:?}");
    assert!(silent_since.elapsed().as_secs() <= 12);
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_socket_closes_is_not_yet_known_to_be_absent() {
    let rig = Rig::on_pipes().await;
    let (mut executor, user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    executor.accept().await;
    drop(user);
    let news = executor.next().await;
    assert!(matches!(news, FromAnchor::Frame(_, _, Frame::Reset(Failure::Unknown))), "{news:?}");
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_no_executor_reaches_advises_a_move_and_gives_no_connection_up() {
    let rig = Rig::on_pipes().await;
    let (mut user, began) = (Tunnel::take_up_websocket(&rig).await, Instant::now());
    while began.elapsed() < 15 * MINUTE {
        assert_eq!(user.next().await, json!({"type": "move"}));
    }
    let mut executor = rig.executor().await;
    let serial = executor.accept().await;
    executor.write(serial, SWITCHING);
    user.until("head").await;
}

#[tokio::test(start_paused = true)]
async fn a_new_user_is_advised_to_move_too_and_waits_as_long_as_a_standard_one() {
    let rig = Rig::on_pipes().await;
    let (mut user, began) = (Tunnel::open(&rig, "/CREDENTIAL", json!({})).await, Instant::now());
    assert_eq!(user.next().await, json!({"type": "move"}));
    assert_eq!(user.until("error").await["status"], 503);
    assert!((120..125).contains(&began.elapsed().as_secs()));
}

#[tokio::test(start_paused = true)]
async fn a_request_is_withdrawn_only_while_no_program_has_heard_of_it() {
    let rig = Rig::on_pipes().await;
    let mut user = Tunnel::open(&rig, "/CREDENTIAL", json!({})).await;
    user.until("move").await;
    user.say(json!({"type": "withdraw"})).await;
    assert_eq!(user.next().await, json!({"type": "withdrawn"}));

    let mut again = Tunnel::open(&rig, "/CREDENTIAL", json!({"attempt": 2})).await;
    again.until("move").await;
    let mut executor = rig.executor().await;
    loop {
        if let FromAnchor::Frame(_, _, Frame::Open(opening)) = executor.next().await
            && let Opening::Resumable { claim, .. } = *opening
            && claim.is_new
        {
            assert_eq!(claim.attempt, 2);
            break;
        }
    }
    again.say(json!({"type": "withdraw"})).await;
    again.say(json!({"type": "ping"})).await;
    assert_eq!(again.next().await, json!({"type": "pong"}));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_first_sent_before_the_window_begins_nothing() {
    for (age_ms, wait_s, may_begin) in
        [(0, 100, true), (110_000, 0, true), (110_000, 20, false), (u64::MAX, 0, false)]
    {
        let rig = Rig::on_pipes().await;
        let mut user =
            Tunnel::open(&rig, "/CREDENTIAL", json!({"attempt": 2, "age_ms": age_ms})).await;
        _ = timeout(Duration::from_secs(wait_s), user.until("accepted")).await;
        let news = rig.executor().await.next().await;
        let FromAnchor::Frame(_, _, Frame::Open(opening)) = news else { panic!("{news:?}") };
        assert!(
            matches!(*opening, Opening::Resumable { claim, .. } if claim.is_new == may_begin),
            "{age_ms} {wait_s}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_comes_in_small_messages_and_its_end_says_whether_the_upload_is_still_read() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let mut user =
        Tunnel::open(&rig, "/CREDENTIAL", json!({"method": "POST", "body_bytes": 9})).await;
    let serial = executor.accept().await;
    executor.write(serial, format!("HTTP/1.1 202 OK\r\n\r\n{}", "a".repeat(9_000)));
    executor.end(serial);
    user.until("head").await;
    assert_eq!(user.next().await, json!({"bytes": 4096}));
    assert_eq!(user.until("end").await, json!({"type": "end", "is_reading": true}));
    executor.stop_reading(serial);
    assert_eq!(user.next().await, json!({"type": "end"}));
}

#[tokio::test(start_paused = true)]
async fn a_request_in_doubt_is_told_to_move_only_if_its_repeat_would_last_as_long() {
    for (window_ms, is_told) in [(10_000, false), (120_000, true)] {
        let rig = Rig::on_pipes().await;
        let mut executor = rig.executor().await;
        executor.resume_ms = window_ms;
        executor.crash();
        executor.resume(rig.link().await).await;
        let mut user = Tunnel::open(&rig, "/CREDENTIAL", json!({})).await;
        sleep(Duration::from_millis(10)).await;
        executor.crash();
        assert_eq!(timeout(MINUTE, user.until("move")).await.is_ok(), is_told);
    }
}

pub fn path_with_ticket(expires_at_ms: u64) -> String {
    let terms = Terms { expires_at_ms, ..Terms::default() };
    let ticket = Ticket { name: "chat/a".into(), tenure: Tenure(1), generation: 0, terms };
    format!("/apps/chat/a/?ticket={}", ticket.sign(&settings().url_key))
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_program_cannot_be_looked_up_hears_from_its_anchor_and_is_moved_on() {
    let rig = Rig::on_pipes().await;
    let mut user = Tunnel::open(&rig, &path_with_ticket(u64::MAX), json!({"is_new": false})).await;
    while timeout(Duration::from_secs(2), user.next()).await.unwrap()["type"] != "move" {}
}

#[tokio::test(start_paused = true)]
async fn an_expired_ticket_no_longer_reaches_a_program_that_has_had_no_connection_since() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    for (refusal, status) in
        [(Some(Frame::Reset(Failure::Aborted)), 409), (Some(Frame::Release), 409), (None, 401)]
    {
        let mut user = Tunnel::open(&rig, &path_with_ticket(1), json!({"is_new": false})).await;
        sleep(Duration::from_millis(10)).await;
        let holder = Holder { url: PROGRAM.into(), tenure: Tenure(1) };
        executor.send(ToAnchor::Named("chat/a".into(), holder));
        if let Some(refusal) = refusal {
            let serial = executor.accept().await;
            executor.send(ToAnchor::Frame(PROGRAM, serial, refusal));
        }
        let error = executor.during(user.until("error")).await;
        assert_eq!((&error["status"], &error["cause"]), (&json!(502), &json!(status)));
    }
}

#[tokio::test(start_paused = true)]
async fn every_ping_of_a_quiet_user_is_answered() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    let serial = executor.accept().await;
    executor.write(serial, SWITCHING);
    user.until("head").await;
    for _ in 0..300 {
        executor.during(sleep(Duration::from_secs(2))).await;
        user.say(json!({"type": "ping"})).await;
        let answer = timeout(Duration::from_secs(1), user.next()).await;
        assert_eq!(answer, Ok(json!({"type": "pong"})));
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_request_by_name_waits_as_long_as_a_standard_one_and_gets_its_answer() {
    let rig = Rig::on_pipes().await;
    let _executor = rig.executor().await;
    let mut user = Tunnel::open(&rig, &path_with_ticket(u64::MAX), json!({})).await;
    let (began, mut message) = (Instant::now(), json!({"type": "pong"}));
    while message["type"] == "pong" {
        message = timeout(Duration::from_secs(2), user.next()).await.unwrap();
    }
    assert_eq!(message["status"], 503, "{message}");
    assert!((30..35).contains(&began.elapsed().as_secs()));
}

#[tokio::test(start_paused = true)]
async fn a_first_request_by_name_can_be_withdrawn_from_an_anchor_that_is_cut_off() {
    let rig = Rig::on_pipes().await;
    let mut user = Tunnel::open(&rig, &path_with_ticket(u64::MAX), json!({})).await;
    user.until("move").await;
    user.say(json!({"type": "withdraw"})).await;
    assert_eq!(user.next().await, json!({"type": "withdrawn"}));
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_leaving_need_not_wait_for_acks() {
    let rig = Rig::on_pipes().await;
    let (mut executor, mut user) = (rig.executor().await, Tunnel::take_up_websocket(&rig).await);
    let serial = executor.accept().await;
    executor.write(serial, SWITCHING);
    user.until("head").await;
    executor.crash();
    let input = MESSAGE.repeat(400_000);
    user.say(json!({"type": "leaving", "sent": input.len()})).await;
    for piece in input.chunks(60_000) {
        user.send(BINARY, piece).await;
    }
    drop(user);
    executor.resume(rig.link().await).await;
    let expected = [&input[..], b"\x88\x82\0\0\0\0\x03\xe9"].concat();
    assert!(timeout(MINUTE, executor.read(serial, expected.len())).await.unwrap() == expected);
}
