//! Calls to children that wait for a controller or for room, above all those that have been closed.

use std::time::Duration;

use driftwood_protocol::control::{
    AnchorOrder, AnchorReport, AnchorSettings, ChildAction, ChildAnswer,
};
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::stream::{Failure, Opening};
use driftwood_protocol::{EgressRule, FormatLevel, Frame, ProgramId, Serial};
use tokio::time::{sleep, timeout};

use crate::effects::{HTTP, post, read_request};
use crate::executor::{Executor, PROGRAM};
use crate::rig::{Rig, settings};

fn ask_child(executor: &mut Executor, line: &str) -> Serial {
    send(executor, effect(1, false), line, 0)
}

fn effect(number: u64, is_only_attempt: bool) -> Opening {
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    let (key, interface) = (format!("key-{number}"), FormatLevel::V2);
    Opening::Effect { rule, key, attempt: 1, is_only_attempt, interface, follow_up: None }
}

fn send(executor: &mut Executor, effect: Opening, line: &str, body_bytes: usize) -> Serial {
    let (serial, body) = (executor.open(effect), "x".repeat(body_bytes));
    executor
        .write(serial, format!("{line} HTTP/1.1\r\nContent-Length: {body_bytes}\r\n\r\n{body}"));
    executor.end(serial);
    serial
}

async fn notify_child(executor: &mut Executor) {
    send_and_close(executor, effect(1, false), 0).await;
}

async fn send_and_close(executor: &mut Executor, effect: Opening, body_bytes: usize) {
    let serial = send(executor, effect, "POST /a/note", body_bytes);
    executor.stop_reading(serial);
    executor.finish(serial).await;
}

async fn name_child(rig: &mut Rig, child: ProgramId) {
    while !matches!(rig.next_report().await, AnchorReport::Child(_)) {}
    rig.order(AnchorOrder::Child(1, ChildAnswer::Is(child)));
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

/// The child turns a closed call away, and the anchor never hears that. Returns how it is offered next.
async fn lose_refusal(effect: Opening, is_replaced: bool, after: Duration) -> Opening {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    send_and_close(&mut executor, effect, 0).await;
    name_child(&mut rig, PROGRAM).await;
    while !matches!(executor.next().await, FromAnchor::Frame(.., Frame::Open(_))) {}
    executor.count_refusal();
    executor.crash();
    sleep(after).await;
    if is_replaced {
        rig.replace_anchor().await;
    }
    executor.resume(rig.link().await).await;
    let opening = |_, frame| if let Frame::Open(it) = frame { Some(*it) } else { None };
    while_full(&mut rig, &mut executor, opening).await
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_whose_refusal_is_lost_in_a_failover_or_a_handover_is_offered_again() {
    for is_replaced in [false, true] {
        for after in [0, 5, 300].map(Duration::from_secs) {
            let next = lose_refusal(effect(1, false), is_replaced, after).await;
            assert!(matches!(next, Opening::FromParent { attempt: 2, .. }), "{next:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_call_of_any_size_keeps_its_place_however_long_its_child_is_away() {
    for body_bytes in [1, 24 << 20] {
        let (mut rig, child) = (Rig::on_pipes().await, ProgramId(8));
        let mut executor = rig.executor().await;
        send_and_close(&mut executor, effect(1, false), body_bytes).await;
        name_child(&mut rig, child).await;
        sleep(Duration::from_mins(5)).await;
        // The call passes through real sockets, for which virtual time does not wait.
        tokio::time::resume();
        let mut executor = executor.switch_to(child).await;
        let call = timeout(Duration::from_mins(1), async {
            let call = executor.accept().await;
            executor.read_head(call).await;
            call
        });
        let call = call.await.expect("the first offer is gone");
        assert_eq!(executor.read_bytes_to_end(call).await.0.len(), body_bytes);
        tokio::time::pause();
    }
}

#[tokio::test(start_paused = true)]
async fn closed_calls_get_no_further_ahead_of_each_other_than_their_child_remembers() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    notify_child(&mut executor).await;
    for _ in 0..60 {
        turn_away(&mut rig, &mut executor).await;
    }
    sleep(Duration::from_secs(2)).await;
    for number in [600, 2] {
        let call = send(&mut executor, effect(number, false), "POST /a/note", 0);
        executor.stop_reading(call);
    }
    for expected in ["key-2", "key-1", "key-600"] {
        let opening = loop {
            if let FromAnchor::Frame(.., Frame::Open(opening)) = executor.next().await {
                break *opening;
            }
        };
        assert!(
            matches!(&opening, Opening::FromParent { key, .. } if key == expected),
            "{opening:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "the anchor has given up"]
async fn a_closed_call_that_may_be_sent_only_once_outlasts_a_lost_refusal() {
    lose_refusal(effect(1, true), false, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "the call is lost"]
async fn a_closed_call_to_a_full_child_outlasts_the_deadline_of_a_drain() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    notify_child(&mut executor).await;
    rig.order(AnchorOrder::Settings(AnchorSettings {
        drain_within_ms: Some(100_000),
        ..settings()
    }));
    for _ in 0..5 {
        turn_away(&mut rig, &mut executor).await;
    }
    let holding = async {
        loop {
            if let AnchorReport::Vitals { connections: 0, draining: true } = rig.next_report().await
            {
                return;
            }
        }
    };
    assert!(timeout(Duration::from_mins(2), holding).await.is_err(), "the call is lost");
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

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_a_full_child_keep_no_other_from_being_started() {
    let mut rig = Rig::on_pipes().await;
    let mut executor = rig.executor().await;
    notify_child(&mut executor).await;
    for _ in 0..60 {
        turn_away(&mut rig, &mut executor).await;
    }
    sleep(Duration::from_secs(2)).await;
    for _ in 0..3_840 {
        send_and_close(&mut executor, effect(600, false), 0).await;
    }
    let answer = answer_while_full(&mut rig, &mut executor, "PUT /b").await;
    assert!(answer.starts_with("HTTP/1.1 204"), "{answer}");
}
