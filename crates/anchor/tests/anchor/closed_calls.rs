//! Calls to children that were closed while they waited for a controller.

use driftwood_protocol::control::{AnchorOrder, AnchorReport, ChildAnswer};
use driftwood_protocol::link::{FromAnchor, ToAnchor};
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{EgressRule, Frame, Serial};

use crate::effects::{HTTP, post, read_request};
use crate::executor::{Executor, PROGRAM};
use crate::rig::Rig;

async fn notify_child(executor: &mut Executor) {
    let rule = EgressRule::new("http://kid.app.driftwood".parse().unwrap());
    let serial = crate::effects::open(executor, &rule, 1);
    executor.stop_reading(serial);
    executor.write(serial, "POST /a/note HTTP/1.1\r\nContent-Length: 0\r\n\r\n");
    executor.end(serial);
    executor.finish(serial).await;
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
