//! StarlingMonkey as a component: `fetch` over `wasi:http`.

use std::sync::LazyLock;

use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Frame, Spec};
use driftwood_runtime::{Code, Files, Input, Step};

use crate::effects::effect;
use crate::guests;
use crate::rig::{ANCHOR, DISRUPTIONS, FakeWorld, OTHER_ANCHOR, Rig, egress, spec};

static JAVASCRIPT: LazyLock<Code> =
    LazyLock::new(|| guests::load("javascript", &guests::javascript(), &Files::default()));

fn start(args: &[&str]) -> Rig {
    let args = args.iter().map(ToString::to_string).collect();
    Rig::new(&JAVASCRIPT, Spec { args, ..spec() }, FakeWorld::running())
}

/// What the guest prints once it has been sent `bytes`.
fn answer(rig: &mut Rig, bytes: &str) -> String {
    let open = rig.peers.values_mut().next_back().unwrap();
    open.sender.write(bytes.as_bytes());
    printed(rig)
}

fn printed(rig: &mut Rig) -> String {
    rig.run_until_idle();
    String::from_utf8(std::mem::take(&mut rig.stdout)).unwrap()
}

#[test]
fn a_fetch_is_one_effect_and_its_answer_streams_however_it_is_cut() {
    for disruption in DISRUPTIONS {
        let (mut rig, bank) = (start(&["ask", "https://bank/pay?now", "abc"]), egress(ANCHOR, 1));
        rig.disruption = disruption;
        let (_, request) = effect(&mut rig, bank);
        let (opening, expected) = (rig.peer(bank).opening.clone(), &spec().egress[1]);
        assert!(
            matches!(opening, Some(Opening::Effect { rule, attempt: 1, .. }) if rule == *expected)
        );
        let (head, body) = request.split_once("\r\n\r\n").unwrap();
        let head = head.to_lowercase();
        assert!(head.starts_with("post /pay?now http/1.1\r\nhost: bank\r\n"), "{head}");
        assert!(
            head.contains("x-tag: 7\r\n") && head.ends_with("content-length: 150000"),
            "{head}"
        );
        assert!(body == "abc".repeat(50_000));

        assert_eq!(answer(&mut rig, "HTTP/1.1 201 Created\r\nX-Tag: 8\r\nTransfer-"), "");
        assert_eq!(answer(&mut rig, "Encoding: chunked\r\n\r\n3\r"), "201 8\n");
        assert_eq!(answer(&mut rig, "\non"), "on\n");
        assert_eq!(answer(&mut rig, "e\r\n3\r\ntwo\r"), "etwo\n");
        assert_eq!(answer(&mut rig, "\n0\r\n"), "");
        assert_eq!(answer(&mut rig, "\r\n"), "end\n");
        assert_eq!((rig.run_until_idle(), rig.peers.len()), (Step::Exited(0), 1));
    }
}

#[test]
fn an_unanswered_fetch_is_sent_again_but_half_an_answer_is_an_error() {
    let mut rig = start(&["ask", "http://model"]);
    let first = effect(&mut rig, egress(ANCHOR, 1));
    assert!(first.1.starts_with("GET / HTTP/1.1\r\n") && !first.1.contains("length"), "{first:?}");
    rig.lose_anchor(ANCHOR);
    rig.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    assert_eq!(effect(&mut rig, egress(OTHER_ANCHOR, 1)), first);

    let half = "HTTP/1.1 200 OK\r\nContent-Length: 8\r\n\r\nhalf";
    assert_eq!(answer(&mut rig, half), "200 null\nhalf\n");
    rig.lose_anchor(OTHER_ANCHOR);
    assert_eq!(printed(&mut rig), "failed\n");
}

#[test]
fn a_fetch_gets_an_answer_with_hundreds_of_headers() {
    let mut rig = start(&["ask", "http://model"]);
    effect(&mut rig, egress(ANCHOR, 1));
    let cookies = "Set-Cookie: a=b\r\n".repeat(500);
    let head = format!("HTTP/1.1 200 OK\r\n{cookies}X-Tag: 8\r\nContent-Length: 1\r\n\r\n");
    assert_eq!(answer(&mut rig, &head), "200 8\n");
}

#[test]
fn a_fetch_in_doubt_gets_an_answer_and_not_an_error_that_an_sdk_would_retry() {
    let mut rig = start(&["ask", "https://bank"]);
    effect(&mut rig, egress(ANCHOR, 1));
    rig.lose_anchor(ANCHOR);
    let output = printed(&mut rig);
    assert!(output.starts_with("424") && output.contains("may or may not"), "{output}");
}

#[test]
fn a_fetch_that_no_http_rule_grants_sends_nothing() {
    for url in ["https://model", "http://elsewhere", "http://cache:6379", "https://model:80"] {
        let mut rig = start(&["ask", url]);
        assert_eq!(printed(&mut rig), "failed\n");
        assert!(rig.peers.is_empty(), "{url}");
    }
}

/// Answers more fetches than a program may have connections, and returns how many it still holds.
fn repeat(args: &[&str]) -> usize {
    let mut rig = start(args);
    for serial in 1..=1100 {
        let model = egress(ANCHOR, serial);
        effect(&mut rig, model);
        rig.peer(model).sender.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok");
        rig.peer(model).sender.end(Ending::Clean);
        rig.peers.retain(|_, peer| peer.final_frame != Some(Frame::Release));
    }
    rig.peers.len()
}

#[test]
fn finished_fetches_hold_no_connection_although_the_engine_keeps_their_handles() {
    assert_eq!(repeat(&["repeat", "reading"]), 1);
}

#[test]
fn answers_that_are_never_read_do_not_use_up_the_connections() {
    assert!(repeat(&["repeat"]) <= 129);
}
