//! Go's `net/http`, as a server to a user and as a client to a model.

use std::sync::LazyLock;

use driftwood_protocol::StreamId;
use driftwood_protocol::stream::Ending;
use driftwood_runtime::{Code, Files, Input};

use crate::effects::effect;
use crate::guests;
use crate::rig::{ANCHOR, DISRUPTIONS, Disruption, FakeWorld, OTHER_ANCHOR, Rig, egress, spec};

static RELAY: LazyLock<Code> =
    LazyLock::new(|| guests::load("relay", &guests::go("relay"), &Files::default()));

const MODEL: StreamId =
    StreamId { anchor: OTHER_ANCHOR, serial: driftwood_protocol::Serial::Egress(1) };

/// A user on one anchor, whose question has gone to the model through the other.
fn ask(disruption: Disruption) -> (Rig, StreamId) {
    let mut rig = Rig::new(&RELAY, spec(), FakeWorld::running());
    rig.disruption = disruption;
    rig.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    let user = rig.connect_user();
    rig.peer(user).sender.write(b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n");
    let (key, request) = effect(&mut rig, MODEL);
    assert!(key == "uid-1" && request.starts_with("POST /v1/chat HTTP/1.1\r\n"), "{request}");
    (rig, user)
}

fn send_event(rig: &mut Rig, text: &str) {
    let event = format!("data: {{\"choices\":[{{\"delta\":{{\"content\":\"{text}\"}}}}]}}\n\n");
    rig.peer(MODEL).sender.write(format!("{:x}\r\n{event}\r\n", event.len()).as_bytes());
    rig.run_until_idle();
}

fn begin_answer(rig: &mut Rig) {
    rig.peer(MODEL).sender.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
}

#[test]
fn each_event_reaches_the_user_once_and_the_connection_to_the_model_is_used_again() {
    for disruption in DISRUPTIONS {
        let (mut rig, user) = ask(disruption);
        begin_answer(&mut rig);
        for word in ["<one>", "<two>", "<three>"] {
            send_event(&mut rig, word);
            let received = rig.peer(user).read();
            assert!(received.contains(word) && received.matches('<').count() == 1, "{received}");
        }
        rig.peer(MODEL).sender.write(b"0\r\n\r\n");
        rig.peer(MODEL).sender.end(Ending::Clean);
        rig.run_until_idle();
        assert!(rig.peer(user).read().ends_with("0\r\n\r\n"));
        rig.peer(user).sender.write(b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n");
        assert_eq!(effect(&mut rig, egress(OTHER_ANCHOR, 2)).0, "uid-2");
        assert_eq!(String::from_utf8_lossy(&rig.stderr), "");
    }
}

#[test]
fn go_reports_a_lost_anchor_as_an_error_even_where_an_end_would_have_been_in_order() {
    let (mut rig, _) = ask(Disruption::Nothing);
    // Without a length, only the error tells this answer from a whole one.
    rig.peer(MODEL).sender.write(b"HTTP/1.1 200 OK\r\n\r\n");
    rig.run_until_idle();
    rig.lose_anchor(OTHER_ANCHOR);
    rig.run_until_idle();
    let log = String::from_utf8_lossy(&rig.stderr).to_lowercase();
    assert!(log.contains("connection reset"), "{log}");
}

#[test]
fn a_user_lost_with_an_anchor_cancels_the_models_answer() {
    let (mut rig, _) = ask(Disruption::Nothing);
    begin_answer(&mut rig);
    send_event(&mut rig, "one");
    rig.lose_anchor(ANCHOR);
    rig.run_until_idle();
    assert!(rig.peer(MODEL).final_frame.is_some());
}
