//! Effects that have been closed, and calls to children that wait for room.

use std::time::Duration;

use driftwood_protocol::control::{AnchorOrder, AnchorReport, ChildAnswer};
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::stream::{CHILD_IS_BEHIND, Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, Frame, Offset, ProgramId, Retry, Serial};
use tokio::time::{sleep, timeout};

use crate::effects::{HTTP, OK, open, post, read_request};
use crate::executor::{Executor, PROGRAM};
use crate::rig::{Peer, Rig, Server};

const RECEIPT: &str = "HTTP/1.1 202";

fn tell(executor: &Executor, serial: Serial, frame: Frame) {
    executor.send(ToAnchor::Frame(executor.program, serial, frame));
}

fn close(executor: &Executor, serial: Serial) {
    tell(executor, serial, Frame::Closed { is_given_up: false });
}

/// Under the strictest rule.
fn call(executor: &mut Executor, body_bytes: usize) -> Serial {
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    let serial = open(executor, &EgressRule { retry: Retry::Never, ..rule }, 1);
    let body = "x".repeat(body_bytes);
    let request = format!("POST /a/note HTTP/1.1\r\nContent-Length: {body_bytes}\r\n\r\n{body}");
    executor.write(serial, request);
    executor.end(serial);
    serial
}

pub async fn name_child(rig: &mut Rig, child: ProgramId) {
    while !matches!(rig.next_report().await, AnchorReport::Child(_)) {}
    rig.order(AnchorOrder::Child(1, ChildAnswer::Is(child)));
}

/// The rig has one program, which stands for the child too.
async fn next_frame(executor: &mut Executor) -> (Serial, Frame) {
    loop {
        if let FromAnchor::Frame(_, serial, frame) = executor.next().await {
            return (serial, frame);
        }
    }
}

/// Plays a child that is full until the parent is sent something. Returns that, and the number of offers.
async fn while_full(executor: &mut Executor) -> (Vec<u8>, usize) {
    let mut offers = 0;
    loop {
        match next_frame(executor).await {
            (serial, Frame::Open(opening)) => {
                assert!(matches!(*opening, Opening::FromParent { attempt: 1, .. }), "{opening:?}");
                tell(executor, serial, Frame::Reset(Failure::Unreachable));
                offers += 1;
            }
            (Serial::Egress(_), Frame::Data { bytes, .. }) => return (bytes.into(), offers),
            _ => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_is_offered_for_as_long_as_its_child_is_full_and_its_host_hears_of_that() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let serial = call(&mut executor, 0);
    close(&executor, serial);
    name_child(&mut rig, PROGRAM).await;
    for _ in 0..8 {
        let (bytes, offers) = while_full(&mut executor).await;
        assert!(bytes == CHILD_IS_BEHIND && offers >= 40, "{offers}: {}", bytes.escape_ascii());
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_that_waits_is_told_that_its_child_stays_full() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    call(&mut executor, 0);
    name_child(&mut rig, PROGRAM).await;
    let answer = String::from_utf8(while_full(&mut executor).await.0).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("not sent"), "{answer}");
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_gets_its_receipt_only_once_its_child_has_journaled_all_of_it() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let serial = call(&mut executor, 3);
    close(&executor, serial);
    name_child(&mut rig, PROGRAM).await;
    let offer = executor.accept().await;
    let end = executor.read_head(offer).await.len() as u64 + 3;
    tell(&executor, offer, Frame::Journaled(Offset(end - 1)));
    assert!(timeout(Duration::from_secs(20), executor.read(serial, 1)).await.is_err());
    tell(&executor, offer, Frame::Journaled(Offset(end)));
    assert!(executor.read_to_end(serial).await.0.starts_with(RECEIPT));
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_refusal_is_lost_in_a_failover_or_a_handover_is_left_for_another_attempt() {
    for is_replaced in [false, true] {
        for after in [0, 5, 100].map(Duration::from_secs) {
            let mut rig = Rig::on_pipes().await;
            let mut executor = rig.executor().await;
            let serial = call(&mut executor, 0);
            close(&executor, serial);
            name_child(&mut rig, PROGRAM).await;
            while !matches!(next_frame(&mut executor).await.1, Frame::Open(_)) {}
            executor.count_refusal();
            executor.crash();
            sleep(after).await;
            if is_replaced {
                rig.replace_anchor().await;
            }
            executor.resume(rig.link().await).await;
            let in_doubt = (String::new(), Ending::Broken(Failure::Unknown));
            assert_eq!(executor.read_to_end(serial).await, in_doubt);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_outlasts_an_outage_of_the_controllers() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    let serial = call(&mut executor, 0);
    close(&executor, serial);
    assert!(timeout(Duration::from_mins(5), executor.read(serial, 1)).await.is_err());
    name_child(&mut rig, PROGRAM).await;
    let offer = executor.accept().await;
    assert!(executor.read_head(offer).await.starts_with("POST /note "));
}

#[tokio::test(start_paused = true)]
async fn a_closed_request_is_dialled_like_any_other_and_gets_a_receipt_once_its_server_has_it() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (_other, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    // Pipes give out their ports in order.
    rule.to.port += 1;
    let serial = post(&mut executor, &rule);
    close(&executor, serial);
    assert!(timeout(Duration::from_secs(3), executor.read(serial, 1)).await.is_err());
    let (mut server, _) = rig.server(HTTP).await;
    let mut upstream = executor.during(server.accept()).await;
    read_request(&mut upstream).await;
    assert!(executor.read_to_end(serial).await.0.starts_with(RECEIPT));
}

#[tokio::test(start_paused = true)]
async fn a_closed_request_that_its_server_does_not_take_gets_no_receipt() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let serial = open(&mut executor, &rule, 1);
    close(&executor, serial);
    executor.write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 8 << 20));
    executor.write(serial, vec![b'x'; 8 << 20]);
    executor.end(serial);
    let _unread = executor.during(server.accept()).await;
    let in_doubt = (String::new(), Ending::Broken(Failure::Unknown));
    assert_eq!(executor.read_to_end(serial).await, in_doubt);
}

/// Leaves the anchor with an idle connection.
async fn first_call(executor: &mut Executor, server: &mut Server, rule: &EgressRule) -> Peer {
    let serial = post(executor, rule);
    let mut upstream = executor.during(server.accept()).await;
    read_request(&mut upstream).await;
    upstream.write(OK).await;
    executor.read_to_end(serial).await;
    upstream
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_closed_before_it_is_sent_gets_a_new_connection() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    let _idle = first_call(&mut executor, &mut server, &rule).await;
    let serial = open(&mut executor, &rule, 1);
    close(&executor, serial);
    executor.write(serial, "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}");
    executor.end(serial);
    let fresh = timeout(Duration::from_secs(60), executor.during(server.accept())).await;
    read_request(&mut fresh.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_closed_request_on_an_idle_connection_is_repeated_or_in_doubt_unless_it_is_answered() {
    for hangs_up in [true, false] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
        let idle = first_call(&mut executor, &mut server, &rule).await;
        let serial = post(&mut executor, &rule);
        executor.during(sleep(Duration::from_millis(10))).await;
        close(&executor, serial);
        executor.during(sleep(Duration::from_secs(3))).await;
        let _idle = (!hangs_up).then_some(idle);
        let (answer, ending) = executor.read_to_end(serial).await;
        match hangs_up {
            true => assert_eq!((&*answer, ending), ("", Ending::Broken(Failure::Unknown))),
            false => assert!(answer.contains("Driftwood-Outcome: unknown"), "{answer}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_upload_that_is_answered_early_goes_on_while_it_is_read_and_is_otherwise_in_doubt()
{
    for read_mib in [16, 4] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
        let serial = open(&mut executor, &rule, 1);
        close(&executor, serial);
        executor.write(serial, format!("PUT / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 16 << 20));
        executor.write(serial, vec![b'x'; 16 << 20]);
        executor.end(serial);
        let mut upstream = executor.during(server.accept()).await;
        upstream.read_head().await;
        upstream.write(OK).await;
        for _ in 0..read_mib {
            executor.during(sleep(Duration::from_secs(5))).await;
            upstream.read(1 << 20).await;
        }
        let answer = executor.read_to_end(serial).await.0;
        let status = if read_mib == 16 { RECEIPT } else { "HTTP/1.1 424" };
        assert!(answer.starts_with(status), "{answer}");
    }
}
