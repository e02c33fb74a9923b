//! The pings of servers to which a program has opened a WebSocket.

use driftwood_http::websocket::frame::{self, Header, PING, PONG};
use driftwood_protocol::Serial;
use driftwood_protocol::stream::{Opening, WINDOW_BYTES};

use crate::executor::Executor;
use crate::rig::{Peer, Rig, SWITCHING};

const UPGRADE: &str = "GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";
const MESSAGE: &[u8] = b"\x81\x82\0\0\0\0hi";

/// A connection on which each of these requests has had its answer.
async fn after(rig: &Rig, executor: &mut Executor, exchanges: &[(&str, &str)]) -> (Peer, Serial) {
    let (mut server, rule) = rig.server("tcp://127.0.0.1").await;
    let serial = executor.open(Opening::Raw(rule));
    let mut upstream = server.accept().await;
    for (request, answer) in exchanges {
        executor.write(serial, request);
        assert_eq!(upstream.read(request.len()).await, request.as_bytes());
        upstream.write(answer).await;
        assert_eq!(executor.read(serial, answer.len()).await, answer.as_bytes());
    }
    (upstream, serial)
}

async fn assert_ping_is_answered(upstream: &mut Peer, payload: &[u8]) {
    upstream.write(frame::control(PING, payload)).await;
    let pong = upstream.read(6 + payload.len()).await;
    let mask = Header::parse(&pong).unwrap().mask.unwrap();
    assert_eq!(pong, frame::masked_control(PONG, payload, mask));
}

#[tokio::test(start_paused = true)]
async fn a_ping_gets_one_pong_between_frames_in_a_stall_and_the_program_still_sees_it() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let login = (
        "POST /login HTTP/1.1\r\nContent-Length: 2\r\n\r\nme",
        "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
    );
    let tunnel = ("CONNECT far:80 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n");
    for earlier in [&[][..], &[tunnel, login]] {
        let exchanges = [earlier, &[(UPGRADE, SWITCHING)]].concat();
        let (mut upstream, serial) = after(&rig, &mut executor, &exchanges).await;
        executor.write(serial, [MESSAGE, &MESSAGE[..7]].concat());
        assert_eq!(upstream.read(MESSAGE.len()).await, MESSAGE);

        let length = 4 * WINDOW_BYTES;
        let unread = [&b"\x82\x7f"[..], &(length as u64).to_be_bytes(), &vec![0; length]].concat();
        upstream.write(&unread).await;
        assert_ping_is_answered(&mut upstream, b"there?").await;
        let sent = [unread, frame::control(PING, b"there?")].concat();
        assert!(executor.read(serial, sent.len()).await == sent);

        let [late, unasked] =
            [&b"there?"[..], b"heartbeat"].map(|it| frame::masked_control(PONG, it, [1, 2, 3, 4]));
        executor.write(serial, [&MESSAGE[7..], &late, &unasked, &MESSAGE[..1]].concat());
        executor.end(serial);
        let rest = [MESSAGE, &unasked, &MESSAGE[..1]].concat();
        assert_eq!(upstream.read_to_end().await.unwrap(), rest);
    }
}

#[tokio::test(start_paused = true)]
async fn pings_are_answered_though_requests_were_pipelined_before_the_upgrade() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let requests =
        format!("HEAD / HTTP/1.1\r\n\r\nPUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nme{UPGRADE}");
    let head = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";
    let answers = format!("{head}{head}ok{SWITCHING}");
    let ((early, late), (first, rest)) = (requests.split_at(30), answers.split_at(head.len()));
    for exchanges in [&[(&*requests, &*answers)][..], &[(early, first), (late, rest)]] {
        let (mut upstream, _) = after(&rig, &mut executor, exchanges).await;
        let answered = assert_ping_is_answered(&mut upstream, b"there?");
        tokio::time::timeout(std::time::Duration::from_secs(1), answered).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_added_to_a_connection_that_is_no_websocket() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    for exchanges in [
        &[(UPGRADE, "HTTP/1.1 403 Forbidden\r\n\r\n")][..],
        &[("GET / HTTP/1.1\r\nUpgrade: tcp\r\n\r\n", SWITCHING)],
        &[(UPGRADE, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: tcp\r\n\r\n")],
        &[("*1\r\n", "+OK"), (UPGRADE, SWITCHING)],
    ] {
        let (mut upstream, serial) = after(&rig, &mut executor, exchanges).await;
        upstream.write(frame::control(PING, b"")).await;
        executor.read(serial, 2).await;
        executor.end(serial);
        assert_eq!(upstream.read_to_end().await.unwrap(), b"");
    }
}
