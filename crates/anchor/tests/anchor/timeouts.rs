//! Who is waited for, and for how long. All in virtual time.

use std::sync::Arc;
use std::time::Duration;

use driftwood_anchor::{Anchor, Config, Trust};
use driftwood_net::{Encoding, Network, Pipes, handshake};
use driftwood_protocol::Frame;
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::round::Round;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::timeouts::{HANDOVER_MAX, KEEPALIVE, LIFELINE_AGE_MAX, STALL_MAX};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, advance, sleep};

use crate::rig::{ANCHOR, EXECUTOR, Rig};

const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn no_stall_is_too_long_even_with_the_controller_gone() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    rig.controller.abort();
    executor.crash();
    sleep(HOUR).await;

    executor.resume(rig.link().await).await;
    executor.write(serial, b"\x81\x01a");
    assert_eq!(user.read(3).await, b"\x81\x01a");
    rig.websocket(&mut executor).await;
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_no_executor_reaches_fails_its_health_check_and_keeps_its_users() {
    for loses_controller in [false, true] {
        let rig = Rig::on_pipes().await;
        let is_healthy = async || {
            let head = rig.user("GET /healthz HTTP/1.1\r\n\r\n").await.read_head().await;
            head.starts_with("HTTP/1.1 200")
        };
        let mut executor = rig.executor().await;
        let (mut user, serial) = rig.websocket(&mut executor).await;
        if loses_controller {
            rig.controller.abort();
        }
        sleep(STALL_MAX).await;
        executor.crash();
        sleep(HANDOVER_MAX).await;
        assert!(is_healthy().await);
        sleep(STALL_MAX / 3).await;
        assert!(!is_healthy().await);

        executor.resume(rig.link().await).await;
        executor.write(serial, b"\x81\x01a");
        assert_eq!(user.read(3).await, b"\x81\x01a");
        sleep(KEEPALIVE).await;
        assert!(is_healthy().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_user_waits_out_a_failover_but_not_for_ever() {
    let rig = Rig::on_pipes().await;
    let mut unlucky = rig.get().await;
    sleep(Duration::from_secs(90)).await;
    let mut lucky = rig.get().await;
    assert!(unlucky.read_head().await.starts_with("HTTP/1.1 503"));

    let mut executor = rig.executor().await;
    sleep(HOUR).await;
    executor.write(driftwood_protocol::Serial::Ingress(2), "HTTP/1.1 200 OK\r\n\r\n");
    assert!(lucky.read_head().await.starts_with("HTTP/1.1 200"));
}

#[tokio::test(start_paused = true)]
async fn a_user_may_stop_reading_for_any_time_until_the_program_closes() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    let flood = b"\x81\x02ab".repeat(1 << 20);
    executor.write(serial, &flood);
    executor.during(sleep(HOUR)).await;
    assert!(executor.during(user.read(flood.len())).await == flood);

    executor.write(serial, &flood);
    executor.close(serial);
    executor.finish(serial).await;
    assert!(user.read_to_end().await.unwrap().len() < flood.len());
}

#[tokio::test(start_paused = true)]
async fn slow_unauthenticated_clients_are_dropped_and_cannot_block_others() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (start, mut crowd) = (Instant::now(), Vec::new());
    for _ in 0..3000 {
        crowd.push(rig.user("GET /").await);
    }
    rig.websocket(&mut executor).await;
    assert_eq!(crowd[0].read_to_end().await, Ok(vec![]));
    assert!(start.elapsed() < Duration::from_secs(1), "the oldest makes room at once");
    assert_eq!(crowd[2999].read_to_end().await, Ok(vec![]));
    assert!(start.elapsed() < Duration::from_secs(11));
}

#[tokio::test(start_paused = true)]
async fn a_user_who_has_just_connected_outlasts_a_pause_of_the_anchor() {
    let rig = Rig::on_pipes().await;
    let mut user = rig.user("").await;
    sleep(Duration::from_millis(100)).await;
    // As after SIGCONT, all timers fire before the request is seen.
    advance(STALL_MAX).await;
    sleep(Duration::from_millis(1)).await;
    user.write("GET /healthz HTTP/1.1\r\n\r\n").await;
    assert!(user.read_head().await.starts_with("HTTP/1.1 "));
}

/// A leader that it hears may not hear it.
#[tokio::test(start_paused = true)]
async fn an_anchor_that_the_leader_does_not_answer_asks_the_executors_and_through_them() {
    for has_leader in [true, false] {
        let rig = Rig::on_pipes().await;
        let (mut link, _user) = (rig.link().await, rig.get().await);
        if !has_leader {
            rig.controller.abort();
        }
        let told = async {
            let sought = Some(FromAnchor::Seek(vec![crate::executor::PROGRAM]));
            while link.from_anchor.recv().await != sought {}
            while !matches!(link.from_anchor.recv().await, Some(FromAnchor::Inquire(_))) {}
        };
        tokio::time::timeout(Duration::from_secs(10), told).await.expect("it is never told");
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_falls_silent_is_closed() {
    let rig = Rig::on_pipes().await;
    rig.link().await;
    let (mut inbound, mut outbound) =
        handshake(rig.link_socket().await, Encoding::Compact).await.unwrap();
    outbound.push(&ToAnchor::Hello { executor: EXECUTOR, anchor: ANCHOR });
    outbound.send(&ToAnchor::PING).await.unwrap();
    assert!(matches!(inbound.recv().await.unwrap(), FromAnchor::Pong(_)));
    let closed = tokio::time::timeout(HOUR, inbound.recv::<FromAnchor>()).await;
    assert!(closed.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn a_lifeline_to_this_boot_is_held_in_silence_until_it_is_old_or_the_anchor_dies() {
    let rig = Rig::on_pipes().await;
    let dial = async |anchor| {
        let socket = rig.link_socket().await;
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Compact).await.unwrap();
        outbound.send(&ToAnchor::Lifeline(anchor)).await.unwrap();
        inbound.recv::<FromAnchor>().await.map(|_| (inbound, outbound, Instant::now()))
    };
    assert!(dial(EXECUTOR).await.is_err());
    let (mut inbound, _outbound, began_at) = dial(ANCHOR).await.unwrap();
    assert!(inbound.recv::<FromAnchor>().await.is_err() && began_at.elapsed() >= LIFELINE_AGE_MAX);

    let (mut inbound, _outbound, began_at) = dial(ANCHOR).await.unwrap();
    rig.anchor.abort();
    assert!(inbound.recv::<FromAnchor>().await.is_err() && began_at.elapsed() < KEEPALIVE);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_has_never_reached_a_controller_says_so() {
    let pipes = Arc::new(Pipes::default());
    let (listen, link_listen) = ("127.0.0.1:0".to_owned(), "127.0.0.1:0".to_owned());
    let (cluster, outside, trust) = (pipes.clone(), pipes.clone(), Trust::nobody());
    let config =
        Config { boot: ANCHOR, listen, link_listen, advertise: None, cluster, outside, trust };
    let anchor = Anchor::bind(config).await.unwrap();
    let mut user = pipes.connect(anchor.url().strip_prefix("ws://").unwrap()).await.unwrap();
    user.writer.write_all(b"GET /1-00/ HTTP/1.1\r\nHost: a\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    user.reader.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("controller"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn a_program_that_only_writes_may_be_quiet_for_any_time() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    executor.stop_reading(serial);
    executor.during(sleep(HOUR)).await;
    executor.write(serial, b"\x81\x01a");
    assert_eq!(executor.during(user.read(3)).await, b"\x81\x01a");
}

#[tokio::test(start_paused = true)]
async fn a_resuming_user_is_kept_while_it_answers_pings_and_is_absent_soon_after() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let handshake = "GET /CREDENTIAL HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ZHJpZnR3b29kIGNsaWVudA==\r\n\
        Sec-WebSocket-Protocol: driftwood.resume.1\r\n\r\n";
    let mut user = rig.user(handshake).await;
    assert!(user.read_head().await.starts_with("HTTP/1.1 101"));
    let request = serde_json::from_str("{}").unwrap();
    let mut connection = driftwood_resuming::Connection::new("s".repeat(32), request);
    connection.handle_socket(Duration::ZERO);
    user.write(connection.poll_output()).await;
    executor.accept().await;
    for _ in 0..20 {
        assert_eq!(executor.during(user.read(2)).await, b"\x89\0");
        user.write(b"\x8a\x80\0\0\0\0").await;
    }
    let silent_since = Instant::now();
    let news = executor.next().await;
    assert!(matches!(news, FromAnchor::Frame(_, _, Frame::Reset(Failure::AnchorLost))), "{news:?}");
    assert!((8..=12).contains(&silent_since.elapsed().as_secs()));
}

#[tokio::test(start_paused = true)]
async fn an_executor_that_is_cut_off_with_an_anchor_does_not_keep_it_healthy() {
    for (has_leader, has_journal) in [(false, false), (false, true), (true, false)] {
        let rig = Rig::on_pipes().await;
        let link = rig.link().await;
        rig.controller.abort();
        for _ in 0..2 * STALL_MAX.as_secs() {
            let echo = Round(if has_journal { u64::MAX } else { 0 });
            let ping = ToAnchor::Ping { echo, has_leader };
            link.to_anchor.send(ping).unwrap();
            sleep(KEEPALIVE / 2).await;
        }
        let head = rig.user("GET /healthz HTTP/1.1\r\n\r\n").await.read_head().await;
        assert_eq!(head.starts_with("HTTP/1.1 200"), has_leader || has_journal);
    }
}
