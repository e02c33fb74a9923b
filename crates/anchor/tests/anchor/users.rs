//! Users' requests and WebSockets, through moves and failures.

use std::io::ErrorKind;

use driftwood_protocol::stream::{Ending, Failure, WINDOW_BYTES};
use driftwood_protocol::timeouts::STALL_MAX;
use tokio::time::timeout;

use crate::rig::{FORWARDED, Rig, SWITCHING};

const PING: &[u8] = b"\x89\x81\0\0\0\0?";
const PONG: &[u8] = b"\x8a\x01?";

/// A binary frame. A client's has a mask, of zeros.
fn frame(from_client: bool, length: usize) -> Vec<u8> {
    let mut frame = vec![0x82, if from_client { 0xff } else { 0x7f }];
    frame.extend((length as u64).to_be_bytes());
    frame.extend(&[0; 4][..if from_client { 4 } else { 0 }]);
    frame.extend((0..=250).cycle().take(length));
    frame
}

#[tokio::test]
async fn a_program_sees_each_request_on_a_connection_of_its_own_and_no_credential() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let first = "POST /CREDENTIAL/a/b?c=d HTTP/1.1\r\nReferer: http://h/CREDENTIAL/\r\n\
        Connection: keep-alive\r\nContent-Length: 2\r\n\r\nhi";
    let mut user = rig.user(&format!("{first}GET /CREDENTIAL/second HTTP/1.1\r\n\r\n")).await;

    let serial = executor.accept().await;
    executor.write(serial, "HTTP/1.1 204 No Content\r\n\r\nHTTP/1.1 666 Smuggled\r\n\r\n");
    let head = user.read_head().await;
    assert!(head.starts_with("HTTP/1.1 204 ") && !head.contains("Connection"), "{head}");
    let seen = format!(
        "POST /a/b?c=d HTTP/1.1\r\nContent-Length: 2\r\n{FORWARDED}Connection: close\r\n\r\nhi"
    );
    assert_eq!(executor.read_to_end(serial).await, (seen, Ending::Clean));

    let serial = executor.accept().await;
    assert!(executor.read_head(serial).await.starts_with("GET /second "));
    executor.write(serial, "HTTP/1.0 200 OK\r\nContent-Length: 3\r\n\r\ntwo");
    assert!(user.read_head().await.starts_with("HTTP/1.1 200 "));
    assert_eq!(user.read(3).await, b"two");

    // An earlier request's credential opens nothing for this one.
    user.write("GET /third HTTP/1.1\r\n\r\n").await;
    assert!(user.read_to_end().await.unwrap().starts_with(b"HTTP/1.1 404 "));
}

#[tokio::test]
async fn a_connection_is_closed_if_its_user_asks_or_the_end_of_either_message_is_in_doubt() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for (request, answer) in [
        ("HTTP/1.1\r\nConnection: close", "Content-Length: 0"),
        ("HTTP/1.0", "Content-Length: 0"),
        ("HTTP/1.1\r\nContent-Length: 9", "Content-Length: 0"),
        ("HTTP/1.1", "Content-Length: 0, 0"),
    ] {
        let mut user = rig.user(&format!("GET /CREDENTIAL {request}\r\n\r\n")).await;
        let serial = executor.accept().await;
        executor.write(serial, format!("HTTP/1.1 200 OK\r\n{answer}\r\n\r\n"));
        executor.close(serial);
        assert!(user.read_to_end().await.unwrap().ends_with(b"\r\nConnection: close\r\n\r\n"));
    }
}

#[tokio::test]
async fn a_user_of_http_1_0_gets_no_chunks_and_a_reset_if_the_last_is_missing() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for (last, end) in [("0\r\n\r\n", Ok(Vec::new())), ("", Err(ErrorKind::ConnectionReset))] {
        let mut user = rig.user("GET /CREDENTIAL HTTP/1.0\r\n\r\n").await;
        let serial = executor.accept().await;
        executor.write(serial, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n");
        assert!(!user.read_head().await.contains("chunked"));
        assert_eq!(user.read(2).await, b"hi");
        executor.write(serial, last);
        executor.close(serial);
        assert_eq!(user.read_to_end().await, end);
    }
}

#[tokio::test]
async fn no_header_reaches_a_program_as_a_trailer() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let request = "POST /CREDENTIAL HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n\
        2\r\nhi\r\n0\r\nDriftwood-Claims: {}\r\nDrift";
    let mut user = rig.user(request).await;
    let serial = executor.accept().await;
    executor.read_head(serial).await;
    user.write("wood-Alarm: a\r\n\r\n").await;
    assert_eq!(executor.read_head(serial).await, "2\r\nhi\r\n0\r\n\r\n");
}

#[tokio::test]
async fn a_refused_upgrade_is_no_tunnel() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let request = "GET /CREDENTIAL?a HTTP/1.1\r\nUpgrade: websocket\r\n\r\nGET /b HTTP/1.1\r\n\r\n";
    let mut user = rig.user(request).await;
    let serial = executor.accept().await;
    executor.write(serial, "HTTP/1.1 403 Forbidden\r\n\r\n");
    user.read_head().await;
    drop(user);
    let seen = format!("GET /?a HTTP/1.1\r\nUpgrade: websocket\r\n{FORWARDED}\r\n");
    assert_eq!(executor.read_to_end(serial).await.0, seen);
}

#[tokio::test]
async fn however_a_program_frames_its_page_a_user_gets_it_sandboxed_or_not_at_all() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for (before, status) in [
        ("HTTP/1.1 200 OK\r\nSet-Cookie: a=b\r\n\r\n", "200"),
        ("HTTP/1.1 103 Early Hints\r\nSet-Cookie: a=b\r\n\r\nHTTP/1.1 200 OK\r\n\r\n", "200"),
        ("HTTP/1.1 100 Continue\r\nSet-Cookie: a=b\r\n\r\nHTTP/1.1 200 OK\r\n\r\n", "200"),
        ("HTTP/1.1 204 No Content\r\n\r\nHTTP/1.1 200 OK\r\nSet-Cookie: a=b\r\n\r\n", "204"),
        ("", "502"),
        ("HTTP/1.1 200 OK\r\nBad header: a\r\n\r\n", "502"),
        ("HTTP/1.1 200 OK\r\nSet-Cookie: a=b\r\nA: ", "502"),
        ("HTTP/1.1 099 Odd\r\n\r\n", "502"),
        ("HTTP/1.1 101 Switching Protocols\r\n\r\n", "502"),
        ("HTTP/1.1 200 OK\r\nContent-Length: 0, 8\r\n\r\n", "502"),
    ] {
        let mut user = rig.user("GET /CREDENTIAL HTTP/1.1\r\nConnection: close\r\n\r\n").await;
        let serial = executor.accept().await;
        executor.write(serial, format!("{before}<script>"));
        executor.close(serial);
        let got = String::from_utf8(user.read_to_end().await.unwrap()).unwrap();
        let got = got.trim_start_matches("HTTP/1.1 100 Continue\r\n\r\n");
        assert!(got.starts_with(&format!("HTTP/1.1 {status}")), "{before}: {got}");
        assert_eq!(got.contains("<script>"), status == "200", "{before}: {got}");
        assert_eq!(got.contains("Policy: sandbox"), status != "502", "{before}: {got}");
        assert!(!got.contains("Set-Cookie"), "{before}: {got}");
    }
}

#[tokio::test]
async fn a_request_without_a_valid_url_gets_an_error_that_says_why() {
    let rig = Rig::on_sockets().await;
    for (request, status) in [
        ("GET /7-00000000000000000000000000000000/ HTTP/1.1\r\n\r\n", "404"),
        ("GET / HTTP/1.1\r\n\r\n", "404"),
        ("\x16\x03\x01 a TLS hello", "400"),
        (&format!("GET /{}", "a".repeat(100_000)), "400"),
    ] {
        let answer = rig.user(request).await.read_to_end().await.unwrap();
        assert!(answer.starts_with(format!("HTTP/1.1 {status}").as_bytes()));
    }
}

#[tokio::test]
async fn frames_sent_before_the_upgrade_was_answered_are_not_lost() {
    let rig = Rig::on_sockets().await;
    let mut user = rig.user("GET /CREDENTIAL HTTP/1.1\r\nUpgrade: websocket\r\n\r\n").await;
    user.write([PING, &frame(true, 3)].concat()).await;
    let mut executor = rig.executor().await;
    let serial = executor.accept().await;
    executor.read_head(serial).await;
    executor.write(serial, SWITCHING);
    assert_eq!((user.read_head().await, user.read(3).await), (SWITCHING.into(), PONG.into()));
    assert_eq!(executor.read(serial, 17).await, frame(true, 3));
}

/// Go's server goes on reading requests after a handler has merely set its status to 101.
#[tokio::test]
async fn no_request_reaches_a_program_in_place_of_a_frame() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    for before in [&b""[..], b"\r\n", PING, b"\x85", b"\xa0", b" \xa0"] {
        let (mut user, serial) = rig.websocket(&mut executor).await;
        user.write([before, b"PUT /.driftwood/state HTTP/1.1\r\n\r\n"].concat()).await;
        let broken = Ending::Broken(Failure::PeerLost);
        assert_eq!(executor.read_to_end(serial).await, (String::new(), broken));
    }
}

#[tokio::test]
async fn pings_are_answered_while_the_program_is_away_mid_frame_with_its_window_full() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    executor.write(serial, b"\x81\x01a\x81\x05he");
    assert_eq!(user.read(3).await, b"\x81\x01a");
    executor.crash();

    let upload = frame(true, WINDOW_BYTES + WINDOW_BYTES / 2);
    user.write([&upload, PING, &frame(true, 1)].concat()).await;
    assert_eq!(user.read(3).await, PONG);

    executor.resume(rig.link().await).await;
    executor.write(serial, "llo");
    assert_eq!(user.read(7).await, b"\x81\x05hello");
    let without_ping = [upload, frame(true, 1)].concat();
    assert!(executor.read(serial, without_ping.len()).await == without_ping);
}

#[tokio::test(start_paused = true)]
async fn a_ping_behind_a_large_message_is_answered_while_the_program_is_away() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    executor.crash();

    let upload = frame(true, 10 << 20);
    let ping = async {
        user.write([&upload, PING].concat()).await;
        user.read(3).await
    };
    assert_eq!(timeout(STALL_MAX, ping).await.unwrap(), PONG);
    executor.resume(rig.link().await).await;
    assert!(executor.read(serial, upload.len()).await == upload);
}

#[tokio::test]
async fn frames_far_larger_than_the_window_pass_both_ways_through_moves() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = rig.websocket(&mut executor).await;
    let down = [frame(false, 3 << 20), frame(false, 9 << 20)].concat();
    let up = frame(true, 12 << 20);
    executor.write(serial, &down);

    let (sent, length) = (up.clone(), down.len());
    let user = tokio::spawn(async move {
        user.write(sent).await;
        (user.read(length).await, user)
    });
    for piece in up.chunks(1 << 19) {
        assert!(executor.read(serial, piece.len()).await == piece);
        executor.resume(rig.link().await).await;
    }
    assert!(executor.during(user).await.unwrap().0 == down);
}

#[tokio::test]
async fn a_user_who_stops_reading_holds_up_nobody_else() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut slow, to_slow) = rig.websocket(&mut executor).await;
    let (mut quick, to_quick) = rig.websocket(&mut executor).await;
    let flood = frame(false, 1 << 16).repeat(512);
    executor.write(to_slow, &flood);
    executor.write(to_quick, &flood);
    assert!(executor.during(quick.read(flood.len())).await == flood);
    assert!(executor.during(slow.read(flood.len())).await == flood);
}

#[tokio::test]
async fn when_a_program_fails_no_user_sees_a_clean_end() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut websocket, serial) = rig.websocket(&mut executor).await;
    executor.write(serial, b"\x81\x05he");
    let (mut reading, serial) = (rig.get().await, executor.accept().await);
    executor.write(serial, "HTTP/1.1 200 OK\r\n\r\n");
    reading.read_head().await;
    let (mut unanswered, _) = (rig.get().await, executor.accept().await);

    executor.retire();
    assert_eq!(websocket.read_close().await, 1011);
    assert_eq!(reading.read_to_end().await, Err(ErrorKind::ConnectionReset));
    assert!(unanswered.read_head().await.starts_with("HTTP/1.1 502"));
    assert!(rig.get().await.read_head().await.starts_with("HTTP/1.1 410"));
}

#[tokio::test]
async fn an_answer_that_the_program_finished_arrives_whole_and_ends_cleanly() {
    let rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    let (mut user, serial) = (rig.get().await, executor.accept().await);
    let body = vec![b'x'; WINDOW_BYTES / 2];
    executor.write(serial, [b"HTTP/1.1 200 OK\r\n\r\n", &body[..]].concat());
    executor.close(serial);
    executor.retire();
    user.write("unread input must not turn the close into a reset").await;
    user.read_head().await;
    assert!(user.read_to_end().await == Ok(body));
}
