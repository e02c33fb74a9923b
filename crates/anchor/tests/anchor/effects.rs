//! HTTP requests as effects: what is sent, how often, and what the program is told.

use std::time::Duration;

use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, FormatLevel, Retry, Serial};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::executor::Executor;
use crate::rig::{Peer, Rig, SWITCHING};

pub const HTTP: &str = "http://127.0.0.1";
pub const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
const STREAMING: &str = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
const PROCESSING: &str = "HTTP/1.1 102 Processing\r\n\r\n";
const IN_DOUBT: (String, Ending) = (String::new(), Ending::Broken(Failure::Unknown));

pub fn open(executor: &mut Executor, rule: &EgressRule, attempt: u8) -> Serial {
    executor.open(opening(rule, attempt, false, FormatLevel::V2))
}

pub fn opening(
    rule: &EgressRule,
    attempt: u8,
    is_only_attempt: bool,
    interface: FormatLevel,
) -> Opening {
    Opening::Effect {
        rule: rule.clone(),
        key: "key-1".into(),
        attempt,
        is_only_attempt,
        interface,
        follow_up: None,
    }
}

pub fn post(executor: &mut Executor, rule: &EgressRule) -> Serial {
    post_attempt(executor, rule, 1)
}

fn post_attempt(executor: &mut Executor, rule: &EgressRule, attempt: u8) -> Serial {
    post_as(executor, opening(rule, attempt, false, FormatLevel::V2))
}

fn post_as(executor: &mut Executor, opening: Opening) -> Serial {
    let serial = executor.open(opening);
    executor.write(serial, "POST /pay HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}");
    executor.end(serial);
    serial
}

pub async fn read_request(upstream: &mut Peer) -> String {
    let head = upstream.read_head().await;
    assert_eq!(upstream.read(2).await, b"{}");
    head
}

pub async fn expect_failure(executor: &mut Executor, serial: Serial, why: &str) {
    let (answer, ending) = executor.read_to_end(serial).await;
    let status =
        if answer.contains("was not sent") { "502 Bad Gateway" } else { "424 Failed Dependency" };
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}\r\nx-should-retry: false")), "{answer}");
    assert!(answer.contains(why) && ending == Ending::Clean, "{answer}");
}

#[tokio::test]
async fn an_answer_streams_and_its_connection_serves_the_next_effect() {
    let rig = Rig::on_sockets().await;
    let (mut executor, (mut server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.headers.insert("Authorization".into(), "Bearer ${secret.KEY}".into());
    let serial = post(&mut executor, &rule);
    let mut upstream = server.accept().await;
    let head = read_request(&mut upstream).await;
    assert!(head.contains("Idempotency-Key: key-1\r\nAuthorization: Bearer sesame"), "{head}");
    for piece in [STREAMING, "1\r\na\r\n", "1\r\nb\r\n", "0\r\n\r\n"] {
        upstream.write(piece).await;
        assert_eq!(executor.read(serial, piece.len()).await, piece.as_bytes());
    }
    assert_eq!(executor.read_to_end(serial).await.1, Ending::Clean);

    let serial = post(&mut executor, &rule);
    read_request(&mut upstream).await;
    upstream.write(OK).await;
    assert_eq!(executor.read_to_end(serial).await, (OK.into(), Ending::Clean));
}

#[tokio::test]
async fn a_server_that_drops_a_large_request_gets_the_very_same_bytes_again() {
    let rig = Rig::on_sockets().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let body = "prompt ".repeat(1 << 20);
    let request = format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());

    let mut heads = Vec::new();
    for (attempt, reply) in (1..).zip(["", "HTTP/1.1 200 half a he", OK]) {
        let serial = open(&mut executor, &rule, attempt);
        executor.write(serial, &request);
        executor.end(serial);
        executor.finish(serial).await;
        let mut upstream = server.accept().await;
        heads.push(upstream.read_head().await);
        assert!(upstream.read(body.len()).await == body.as_bytes());
        upstream.write(reply).await;
        drop(upstream);
        let outcome = if reply == OK { (OK.into(), Ending::Clean) } else { IN_DOUBT };
        assert_eq!(executor.read_to_end(serial).await, outcome);
    }
    assert!(heads.iter().all(|head| *head == heads[0]));
}

#[tokio::test]
async fn a_refusal_arrives_even_if_the_server_never_reads_the_body() {
    let rig = Rig::on_sockets().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let (serial, body) = (open(&mut executor, &rule, 1), "x".repeat(32 << 20));
    executor
        .write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
    executor.end(serial);
    let mut upstream = executor.during(server.accept()).await;
    let refusal = "HTTP/1.1 413 No\r\nContent-Length: 0\r\n\r\n";
    upstream.write(refusal).await;
    assert_eq!(executor.read_to_end(serial).await, (refusal.into(), Ending::Clean));
}

/// Returns once the server has the head of a request with this long a body, and none of the body.
async fn begin_upload(rig: &Rig, executor: &mut Executor, bytes: usize) -> (Serial, Peer) {
    let (mut server, rule) = rig.server(HTTP).await;
    let (serial, body) = (open(executor, &rule, 1), "x".repeat(bytes));
    executor.write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {bytes}\r\n\r\n{body}"));
    executor.end(serial);
    let mut upstream = executor.during(server.accept()).await;
    upstream.read_head().await;
    (serial, upstream)
}

#[tokio::test]
async fn a_server_that_accepts_a_request_before_reading_it_gets_all_of_it() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for bytes in [1 << 20, 32 << 20] {
        let (serial, mut upstream) = begin_upload(&rig, &mut executor, bytes).await;
        upstream.write(OK).await;
        executor.during(upstream.read(bytes)).await;
        assert_eq!(executor.read_to_end(serial).await, (OK.into(), Ending::Clean));
    }

    // The guest is content with the status, and closes.
    let (serial, mut upstream) = begin_upload(&rig, &mut executor, 32 << 20).await;
    upstream.write(STREAMING).await;
    executor.read_head(serial).await;
    executor.close(serial);
    executor.during(upstream.read(32 << 20)).await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_accepts_a_request_is_waited_for_while_it_reads_and_no_longer() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (serial, mut upstream) = begin_upload(&rig, &mut executor, 32 << 20).await;
    upstream.write(OK).await;
    for _ in 0..16 {
        executor.during(sleep(Duration::from_secs(5))).await;
        upstream.read(1 << 20).await;
    }
    let ended = timeout(Duration::from_secs(3600), executor.read_to_end(serial)).await;
    assert_eq!(ended, Ok((String::new(), Ending::Broken(Failure::PeerLost))));
}

#[tokio::test]
async fn an_answer_is_never_whole_if_a_reset_has_cut_it_or_the_request_that_it_accepted() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for begun in [OK, "HTTP/1.1 200 OK\r\n\r\nhalf", "HTTP/1.1 500 Oh\r\n\r\nhalf"] {
        let (serial, mut upstream) = begin_upload(&rig, &mut executor, 32 << 20).await;
        upstream.write(begun).await;
        if begun != OK {
            executor.read_head(serial).await;
        }
        drop(upstream);
        let (read, ending) = executor.read_to_end(serial).await;
        assert!(ending != Ending::Clean && read != OK, "{begun}");
    }
}

#[tokio::test]
async fn a_cut_upload_does_not_look_whole_if_the_reset_comes_with_the_answer() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (serial, mut upstream) = begin_upload(&rig, &mut executor, 1 << 20).await;
    // Time for the anchor's kernel to take all of it. The server's takes only some.
    executor.during(sleep(Duration::from_millis(200))).await;
    upstream.write(OK).await;
    drop(upstream);
    let (read, ending) = executor.read_to_end(serial).await;
    assert!(ending != Ending::Clean && read != OK, "{read}");
}

#[tokio::test]
async fn a_guest_that_speaks_http_1_0_is_given_no_chunks() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    for answer in ["HTTP/1.1 200 OK\r\n\r\nhi", &format!("{STREAMING}2\r\nhi\r\n0\r\n\r\n")] {
        let serial = open(&mut executor, &rule, 1);
        executor.write(serial, "GET / HTTP/1.0\r\n\r\n");
        executor.end(serial);
        let mut upstream = server.accept().await;
        upstream.read_head().await;
        upstream.write(answer).await;
        drop(upstream);
        let expected = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nhi";
        assert_eq!(executor.read_to_end(serial).await, (expected.into(), Ending::Clean));
    }
}

#[tokio::test]
async fn a_server_may_send_hours_of_interim_heads_but_not_a_flood() {
    let rig = Rig::on_sockets().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    let mut upstream = server.accept().await;
    read_request(&mut upstream).await;
    upstream.write(PROCESSING.repeat(36_000) + OK).await;
    assert_eq!(executor.read_to_end(serial).await, (OK.into(), Ending::Clean));

    let serial = post(&mut executor, &rule);
    read_request(&mut upstream).await;
    _ = upstream.0.writer.write_all((PROCESSING.repeat(40_000) + OK).as_bytes()).await;
    expect_failure(&mut executor, serial, "1xx heads").await;
}

#[tokio::test]
async fn a_program_that_floods_its_user_with_interim_heads_is_cut_off() {
    let rig = Rig::on_sockets().await;
    let (mut executor, mut user) = (rig.executor().await, rig.get().await);
    let serial = executor.accept().await;
    executor.write(serial, PROCESSING.repeat(40_000) + OK);
    let head = executor.during(user.read_head()).await;
    assert!(head.starts_with("HTTP/1.1 502"), "{head}");
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_effect_is_sent_eight_times_or_once_and_is_then_in_doubt() {
    for (retry, sends) in [(Retry::Idempotent, 8), (Retry::Never, 1)] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
        let rule = EgressRule { retry, ..rule };
        let mut serial = post(&mut executor, &rule);
        read_request(&mut server.accept().await).await;
        for attempt in 2..=sends {
            assert_eq!(executor.read_to_end(serial).await, IN_DOUBT);
            serial = post_attempt(&mut executor, &rule, attempt);
            read_request(&mut server.accept().await).await;
        }
        assert!(server.gets_no_connection().await);
        expect_failure(&mut executor, serial, "may or may not").await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_only_attempt_is_in_doubt_at_once_with_the_status_that_its_module_knows() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    for (interface, status) in [(FormatLevel::V1, "502"), (FormatLevel::V2, "424")] {
        let serial = post_as(&mut executor, opening(&rule, 1, true, interface));
        read_request(&mut server.accept().await).await;
        let (answer, _) = executor.read_to_end(serial).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
        assert!(answer.contains("Driftwood-Outcome: unknown"), "{answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_anchor_makes_no_attempt_that_the_program_has_not_counted() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    read_request(&mut server.accept().await).await;
    assert!(server.gets_no_connection().await);
    assert_eq!(executor.read_to_end(serial).await, IN_DOUBT);
}

#[tokio::test(start_paused = true)]
async fn an_effect_that_may_be_sent_only_once_never_risks_an_idle_connection() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let mut connections = Vec::new();
    for retry in [Retry::Idempotent, Retry::Never] {
        let serial = post(&mut executor, &EgressRule { retry, ..rule.clone() });
        let mut upstream = server.accept().await;
        read_request(&mut upstream).await;
        upstream.write(OK).await;
        assert_eq!(executor.read_to_end(serial).await.0, OK);
        connections.push(upstream);
    }
    assert_eq!(connections[0].read_to_end().await, Ok(vec![]), "it expires unused");
}

#[tokio::test(start_paused = true)]
async fn once_an_answer_has_begun_the_effect_is_never_sent_again() {
    let error = "HTTP/1.1 500 Oops\r\nContent-Length: 0\r\n\r\n";
    let redirect = "HTTP/1.1 307 Go\r\nLocation: /\r\nContent-Length: 0\r\n\r\n";
    let cut = format!("{STREAMING}5\r\nhe");
    let broken = Ending::Broken(Failure::PeerLost);
    for (reply, ending) in [(error, Ending::Clean), (redirect, Ending::Clean), (&cut, broken)] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
        let serial = post(&mut executor, &rule);
        let mut upstream = server.accept().await;
        read_request(&mut upstream).await;
        upstream.write(reply).await;
        drop(upstream);
        assert_eq!(executor.read_to_end(serial).await, (reply.into(), ending));
        assert!(server.gets_no_connection().await);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_first_attempt_is_ever_reported_as_not_sent() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (_, down)) = (rig.executor().await, rig.server(HTTP).await);
    let headers = [("Authorization".into(), "${secret.ABSENT}".into())].into();
    for rule in [down.clone(), EgressRule { headers, ..down }] {
        for (attempt, outcome) in
            [(1, "was not sent"), (2, "may or may not"), (8, "may or may not")]
        {
            let serial = post_attempt(&mut executor, &rule, attempt);
            expect_failure(&mut executor, serial, outcome).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_anchor_with_no_room_invites_a_retry_only_of_a_first_attempt() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let body = vec![b'x'; 52 << 20];
    let (mut unread, mut answers) = (Vec::new(), Vec::new());
    for attempt in [1, 1, 1, 1, 1, 2] {
        let serial = open(&mut executor, &rule, attempt);
        executor.write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len()));
        executor.write(serial, &body);
        executor.end(serial);
        match unread.len() {
            ..4 => unread.push(executor.during(server.accept()).await),
            _ => answers.push(executor.read_to_end(serial).await.0),
        }
    }
    assert!(answers[0].starts_with("HTTP/1.1 503 Service Unavailable\r\nx-should-retry: true"));
    assert!(answers[1].starts_with("HTTP/1.1 424 Failed Dependency\r\nx-should-retry: false"));
    assert!(answers.iter().all(|answer| answer.contains("too many large requests")), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_servers_error_invites_no_retry_if_an_earlier_attempt_may_have_been_carried_out() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    for status in [200, 400, 408, 409, 429, 500, 503, 529] {
        let start = format!("HTTP/1.1 {status} X\r\nContent-Length: 2");
        let reply = format!("{start}\r\nX-Should-Retry: true\r\nRetry-After: 1\r\n\r\nno");
        let marked =
            format!("{start}\r\nx-should-retry: false\r\nDriftwood-Outcome: unknown\r\n\r\nno");
        let replaced = marked
            .replace(&format!("{status} X"), "424 Failed Dependency")
            .replace("unknown", &format!("unknown\r\nDriftwood-Status: {status}"));
        let (old, new) = match status {
            200 => (&reply, &reply),
            400 => (&marked, &marked),
            _ => (&marked, &replaced),
        };
        for (attempt, level, read) in [(1, 2, &reply), (2, 1, old), (2, 2, new)] {
            let serial = post_as(&mut executor, opening(&rule, attempt, false, FormatLevel(level)));
            let mut upstream = server.accept().await;
            read_request(&mut upstream).await;
            upstream.write(&reply).await;
            drop(upstream);
            assert_eq!(executor.read_to_end(serial).await, (read.clone(), Ending::Clean));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_redirect_is_not_followed_to_a_second_change_if_an_earlier_attempt_may_have_made_one() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    for (method, attempt, level, status, seen) in [
        ("POST", 1, 2, 307, 307),
        ("POST", 2, 2, 307, 424),
        ("POST", 2, 1, 308, 502),
        ("POST", 2, 2, 302, 302),
        ("PATCH", 2, 2, 302, 424),
        ("PATCH", 2, 2, 303, 303),
        ("GET", 2, 2, 307, 307),
    ] {
        let serial = executor.open(opening(&rule, attempt, false, FormatLevel(level)));
        executor.write(serial, format!("{method} /pay HTTP/1.1\r\nContent-Length: 2\r\n\r\n{{}}"));
        executor.end(serial);
        let mut upstream = server.accept().await;
        read_request(&mut upstream).await;
        upstream.write(format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n")).await;
        let (answer, _) = executor.read_to_end(serial).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {seen}")), "{method}: {answer}");
        assert_eq!(answer.contains("Driftwood-Outcome: unknown"), seen != status, "{answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tool_is_waited_for_as_long_as_the_guest_waits() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    let mut upstream = server.accept().await;
    read_request(&mut upstream).await;
    assert!(server.gets_no_connection().await && server.gets_no_connection().await);
    upstream.write(OK).await;
    assert_eq!(executor.read_to_end(serial).await, (OK.into(), Ending::Clean));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_never_reads_is_left_once_the_guest_has_gone() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let (serial, body) = (open(&mut executor, &rule, 1), "x".repeat(8 << 20));
    executor
        .write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
    executor.end(serial);
    let mut upstream = executor.during(server.accept()).await;
    executor.close(serial);
    assert!(server.gets_no_connection().await);
    assert!(upstream.read_to_end().await.unwrap_or_default().len() < body.len());
}

#[tokio::test(start_paused = true)]
async fn an_answer_counts_however_many_headers_it_has_and_even_if_it_cannot_be_read() {
    let with = |headers: String| OK.replace("OK\r\n", &format!("OK\r\n{headers}"));
    for (reply, is_readable) in [
        (with("Set-Cookie: a=b\r\n".repeat(3000)), true),
        (with(format!("Long: {}\r\n", "a".repeat(64 << 10))), false),
        (with("Content-Length: 3\r\n".into()), false),
        (with("no colon\r\n".into()), false),
        (SWITCHING.into(), false),
        ("paid\n".into(), false),
    ] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
        let serial = post(&mut executor, &rule);
        let mut upstream = server.accept().await;
        read_request(&mut upstream).await;
        _ = upstream.0.writer.write_all(reply.as_bytes()).await;
        match is_readable {
            true => assert!(executor.read_to_end(serial).await == (reply, Ending::Clean)),
            false => expect_failure(&mut executor, serial, "may or may not").await,
        }
        assert!(server.gets_no_connection().await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_model_is_read_while_the_program_is_away() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    let mut upstream = server.accept().await;
    executor.crash();
    let answer = format!("{STREAMING}{}0\r\n\r\n", "5\r\ntoken\r\n".repeat(500_000));
    upstream.write(&answer).await;
    drop(upstream);
    sleep(Duration::from_secs(600)).await;

    executor.resume(rig.link().await).await;
    assert!(executor.read_to_end(serial).await == (answer, Ending::Clean));
    assert!(server.gets_no_connection().await);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_the_guest_walks_away_from_is_sent_once() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    executor.close(serial);
    executor.retire();
    let mut upstream = server.accept().await;
    read_request(&mut upstream).await;
    assert_eq!(upstream.read_to_end().await, Ok(vec![]));
    assert!(server.gets_no_connection().await);
}

#[tokio::test]
async fn a_guest_that_closes_cancels_the_answer() {
    let rig = Rig::on_sockets().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = post(&mut executor, &rule);
    let mut upstream = server.accept().await;
    read_request(&mut upstream).await;
    upstream.write(STREAMING).await;
    executor.read_head(serial).await;
    executor.close(serial);
    assert_eq!(upstream.read_to_end().await, Err(std::io::ErrorKind::ConnectionReset));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_of_half_a_request_or_of_one_whose_secret_is_missing() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    let half = open(&mut executor, &rule, 1);
    executor.write(half, "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{");
    rule.headers.insert("Authorization".into(), "${secret.ABSENT}".into());
    let serial = post(&mut executor, &rule);
    expect_failure(&mut executor, serial, "driftwood secret set ABSENT").await;
    executor.retire();
    assert!(server.gets_no_connection().await);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_cannot_decrypt_a_programs_own_secrets_does_not_send_the_clusters() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    let mut access = driftwood_protocol::permit::EncryptedAccess::default();
    access.version.secrets = 1;
    executor.send(driftwood_protocol::link::ToAnchor::Access(crate::executor::PROGRAM, access));
    executor.next().await;
    rule.headers.insert("Authorization".into(), "${secret.KEY}".into());
    let serial = post(&mut executor, &rule);
    expect_failure(&mut executor, serial, "cannot be decrypted").await;
    assert!(server.gets_no_connection().await);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_cancelled_while_its_server_is_down_is_never_sent() {
    for is_cancelled in [false, true] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (_other, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
        // Pipes give out their ports in order.
        rule.to.port += 1;
        let serial = post(&mut executor, &rule);
        executor.during(sleep(Duration::from_secs(1))).await;
        if is_cancelled {
            executor.give_up(serial);
        }
        let (mut server, _) = rig.server(HTTP).await;
        assert_eq!(server.gets_no_connection().await, is_cancelled);
    }
}

/// A closed request waits on the link of a paused anchor, while a later one may be answered through another.
/// No fix is possible: see `journal/bugs/cancelled-request-waited-in-a-stalled-anchor.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it came late")]
async fn a_cancelled_request_is_not_sent_after_a_pause_of_the_anchor() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let closed = post(&mut executor, &rule);
    executor.give_up(closed);
    tokio::time::advance(Duration::from_secs(5)).await;
    assert!(timeout(Duration::from_secs(10), server.accept()).await.is_err(), "it came late");
}
