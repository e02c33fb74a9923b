//! Calls to children that wait for a controller or for room, above all those that have been closed.

use std::time::Duration;

use driftwood_protocol::control::{AnchorOrder, AnchorReport, ChildAction, ChildAnswer};
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{EgressRule, Frame, Serial};
use tokio::time::timeout;

use crate::effects::{HTTP, post, read_request};
use crate::executor::{Executor, PROGRAM};
use crate::rig::Rig;

fn ask_child(executor: &mut Executor, line: &str) -> Serial {
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    let serial = crate::effects::open(executor, &rule, 1);
    executor.write(serial, format!("{line} HTTP/1.1\r\nContent-Length: 0\r\n\r\n"));
    executor.end(serial);
    serial
}

async fn notify_child(executor: &mut Executor) {
    let serial = ask_child(executor, "POST /a/note");
    executor.stop_reading(serial);
    executor.finish(serial).await;
}

/// Plays the controller, and a child that is full, until the anchor sends a frame that is `wanted`.
async fn while_full<T>(
    rig: &mut Rig,
    executor: &mut Executor,
    mut wanted: impl FnMut(Serial, Frame) -> Option<T>,
) -> T {
    let playing = async {
        loop {
            tokio::select! {
                report = rig.next_report() => if let AnchorReport::Child(asked) = report {
                    let is_removal = asked.action == ChildAction::Remove;
                    let answer = if is_removal { ChildAnswer::Removed } else { ChildAnswer::Is(PROGRAM) };
                    rig.order(AnchorOrder::Child(asked.id, answer));
                },
                message = executor.next() => if let FromAnchor::Frame(_, serial, frame) = message {
                    if matches!(frame, Frame::Open(_)) {
                        executor.send(ToAnchor::Frame(PROGRAM, serial, Frame::Reset(Failure::Unreachable)));
                    }
                    if let Some(found) = wanted(serial, frame) {
                        return found;
                    }
                },
            }
        }
    };
    timeout(Duration::from_mins(1), playing).await.expect("the anchor has given up, or hangs")
}

async fn turn_away(rig: &mut Rig, executor: &mut Executor) {
    while_full(rig, executor, |_, frame| matches!(frame, Frame::Open(_)).then_some(())).await;
}

async fn answer_while_full(rig: &mut Rig, executor: &mut Executor, line: &str) -> String {
    let asked = ask_child(executor, line);
    let answer = while_full(rig, executor, |serial, frame| match frame {
        Frame::Data { bytes, .. } if serial == asked => Some(bytes),
        _ => None,
    });
    String::from_utf8(answer.await.into()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_is_offered_for_as_long_as_its_child_is_full() {
    for is_closed_at_once in [true, false] {
        let mut rig = Rig::on_pipes().await;
        let mut executor = rig.executor().await;
        let call = ask_child(&mut executor, "POST /a/note");
        if !is_closed_at_once {
            turn_away(&mut rig, &mut executor).await;
        }
        executor.stop_reading(call);
        for _ in 0..300 {
            turn_away(&mut rig, &mut executor).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_parent_is_told_that_its_child_stays_full_and_can_remove_it() {
    for closed_calls in [0, 3] {
        let mut rig = Rig::on_pipes().await;
        let mut executor = rig.executor().await;
        for _ in 0..closed_calls {
            notify_child(&mut executor).await;
        }
        let answer = answer_while_full(&mut rig, &mut executor, "POST /a/ask").await;
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("not sent"), "{answer}");
        let answer = answer_while_full(&mut rig, &mut executor, "DELETE /a").await;
        assert!(answer.starts_with("HTTP/1.1 204"), "{answer}");
    }
}

#[tokio::test]
async fn a_closed_call_that_its_child_turns_away_is_offered_again() {
    let mut rig = Rig::on_sockets().await;
    let mut executor = rig.executor().await;
    notify_child(&mut executor).await;
    while !matches!(rig.next_report().await, AnchorReport::Child(_)) {}
    // The rig has one program, which stands for the child too.
    rig.order(AnchorOrder::Child(1, ChildAnswer::Is(PROGRAM)));
    for offer in (1..=3).map(Serial::Ingress) {
        let request = loop {
            if let FromAnchor::Frame(_, serial, Frame::Data { bytes, .. }) = executor.next().await
                && serial == offer
            {
                break bytes;
            }
        };
        assert!(request.starts_with(b"POST /note "));
        // The second refusal comes only once the anchor has hung up.
        while offer == Serial::Ingress(2)
            && !matches!(executor.next().await, FromAnchor::Frame(_, it, Frame::End { .. }) if it == offer)
        {
        }
        executor.send(ToAnchor::Frame(PROGRAM, offer, Frame::Reset(Failure::Unreachable)));
    }
}

#[tokio::test(start_paused = true)]
async fn closed_calls_that_wait_for_a_controller_leave_room_for_other_effects() {
    let rig = Rig::on_pipes().await;
    let (mut executor, (mut server, rule)) = (rig.executor().await, rig.server(HTTP).await);
    for _ in 0..3_840 {
        notify_child(&mut executor).await;
    }
    let refused =
        post(&mut executor, &EgressRule::new("http://kid.app.driftwood".parse().unwrap()));
    let (answer, _) = executor.read_to_end(refused).await;
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("not sent"), "{answer}");
    post(&mut executor, &rule);
    read_request(&mut executor.during(server.accept()).await).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn no_closed_call_is_refused_however_many_wait() {
    let rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    for _ in 0..3_840 {
        notify_child(&mut executor).await;
    }
    // A program that closes this one at once never sees its refusal.
    let call = ask_child(&mut executor, "POST /a/note");
    let refusal = timeout(Duration::from_secs(1), executor.read_to_end(call)).await;
    assert!(refusal.is_err(), "a known issue");
}
