//! HTTP requests as effects.

use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, Frame, Retry, Serial, Spec, StreamId};
use driftwood_runtime::Input;

use crate::rig::{ANCHOR, DISRUPTIONS, OTHER_ANCHOR, Rig, egress, spec, untagged};
use crate::scripted::*;

pub const REQUEST: &str = "POST /v1 HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi";
pub const ANSWER: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

/// The key, without its tag, and the bytes of a whole effect.
pub fn effect(rig: &mut Rig, stream: StreamId) -> (String, String) {
    rig.run_until_idle();
    let peer = rig.peer(stream);
    let Some(Opening::Effect { key, .. }) = peer.opening.clone() else { panic!("not an effect") };
    assert_eq!(peer.receiver.ending(), Some(Ending::Clean));
    (untagged(&key), peer.read())
}

pub fn answer(rig: &mut Rig, stream: StreamId) {
    rig.peer(stream).sender.write(ANSWER.as_bytes());
    rig.peer(stream).sender.end(Ending::Clean);
}

pub fn assert_error(answer: Result<String, u64>, status: &str) {
    let answer = answer.unwrap();
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
    // Only a 503 may be retried, and it is given only for a request that was not sent.
    assert!(answer.contains(&format!("x-should-retry: {}", status == "503")), "{answer}");
}

#[test]
fn pipelined_requests_are_effects_one_after_another_with_keys_of_their_own() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        let (head, rest) = REQUEST.split_at(REQUEST.len() - 1);
        guest.write(fd, head).unwrap();
        assert!(guest.peers.is_empty(), "half a request left");
        guest.write(fd, &format!("{rest}{REQUEST}")).unwrap();
        for number in 1..=2 {
            let stream = egress(ANCHOR, number);
            assert_eq!(effect(guest, stream), (format!("uid-{number}"), REQUEST.into()));
            assert_eq!(guest.peers.len() as u64, number);
            answer(guest, stream);
            assert_eq!(guest.read(fd), Ok(ANSWER.into()));
            assert_eq!(guest.peer(stream).final_frame, Some(Frame::Release));
        }
        guest.lose_anchor(ANCHOR);
        assert_eq!(guest.read(fd), Err(AGAIN), "an idle connection depends on no anchor");
    });
}

#[test]
fn a_program_that_is_ending_sends_the_rest_of_a_long_request_and_records_nothing() {
    const BODY_BYTES: u64 = 3 << 20;
    let (mut guest, stream) = (ScriptedGuest::new(), egress(ANCHOR, 1));
    let fd = guest.connect("model:80").unwrap();
    guest.write(fd, &format!("POST /v1 HTTP/1.1\r\nContent-Length: {BODY_BYTES}\r\n\r\n")).unwrap();
    let mut left = BODY_BYTES;
    while left > 0 {
        left -= guest.write_zeros(fd, left.min(32 << 10)).unwrap().unwrap();
    }
    guest.close(fd);
    guest.run_until_idle();
    assert!(guest.program.is_uploading_to(ANCHOR));

    let mut anchor = guest.peer(stream).receiver.clone();
    while anchor.ending().is_none() {
        anchor.consume(anchor.unread().len());
        if let Some(ack) = anchor.poll_frame() {
            guest.program.deliver(Input::Frame(stream, ack));
        }
        match guest.program.poll_last_output().expect("the rest never left") {
            (_, Frame::Data { offset, bytes }) => anchor.handle_data(offset, &bytes).unwrap(),
            (_, Frame::End { offset, ending }) => anchor.handle_end(offset, ending).unwrap(),
            _ => {}
        }
    }
    assert_eq!(anchor.ending(), Some(Ending::Clean));
    assert!(!guest.program.is_uploading_to(ANCHOR) && !guest.program.has_records());
}

#[test]
fn an_unanswered_effect_goes_through_the_next_anchor_unchanged() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        let first = effect(guest, egress(ANCHOR, 1));
        guest.run_until_idle();
        guest.lose_anchor(ANCHOR);
        assert_eq!(guest.read(fd), Err(AGAIN));
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        assert_eq!(effect(guest, egress(OTHER_ANCHOR, 1)), first);
        answer(guest, egress(OTHER_ANCHOR, 1));
        assert_eq!(guest.read(fd), Ok(ANSWER.into()));
    });
}

#[test]
fn of_the_effects_at_an_anchor_that_is_away_only_those_that_nobody_could_miss_are_diverted() {
    under_every_disruption(|guest| {
        let [_once, streaming, waiting] = ["bank:443", "model:80", "model:80"].map(|address| {
            let fd = guest.connect(address).unwrap();
            guest.write(fd, REQUEST).unwrap();
            fd
        });
        guest.peer(egress(ANCHOR, 2)).sender.write(b"H");
        guest.program.deliver(Input::AnchorAway(ANCHOR));
        assert_eq!(guest.read(streaming), Ok("H".into()));
        assert_eq!(guest.peer(egress(ANCHOR, 3)).final_frame, None, "there is no other way yet");

        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        guest.program.deliver(Input::AnchorAway(ANCHOR));
        assert_eq!(effect(guest, egress(OTHER_ANCHOR, 1)), ("uid-3".into(), REQUEST.into()));
        answer(guest, egress(OTHER_ANCHOR, 1));
        assert_eq!([guest.read(waiting), guest.read(streaming)], [Ok(ANSWER.into()), Err(AGAIN)]);
        assert_eq!(guest.peer(egress(ANCHOR, 1)).final_frame, None);
    });
}

#[test]
fn what_a_program_has_opened_at_an_overdue_anchor_breaks_and_its_users_there_stay() {
    under_every_disruption(|guest| {
        let user = guest.connect_user();
        let [once, streaming, raw] = ["bank:443", "model:80", "cache:6379"].map(|address| {
            let fd = guest.connect(address).unwrap();
            _ = guest.write(fd, REQUEST);
            fd
        });
        guest.peer(egress(ANCHOR, 2)).sender.write(b"H");
        assert_eq!(guest.read(streaming), Ok("H".into()));
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        guest.program.deliver(Input::AnchorOverdue(ANCHOR));
        assert!(guest.read(once).unwrap().starts_with("HTTP/1.1 424"));
        assert!(guest.read(streaming).is_err_and(|it| it != AGAIN));
        assert_eq!(guest.read(raw), Err(AGAIN), "nobody waits for it");
        guest.call("fd_fdstat_set_flags", &[raw, 0], b"").unwrap();
        guest.start_read(raw);
        assert!(guest.finish_read().is_none() && guest.program.waits_for(ANCHOR));
        guest.program.deliver(Input::AnchorOverdue(ANCHOR));
        assert_eq!(guest.finish_read(), Some(Err(RESET)));
        assert!(guest.peers.keys().all(|it| it.anchor == ANCHOR), "something was sent again");
        assert_eq!(guest.peer(user).final_frame, None);
        assert_eq!(guest.program.attach(ANCHOR).streams.len(), 1);
    });
}

#[test]
fn an_effect_is_not_sent_again_through_an_anchor_that_is_shutting_down() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        guest.program.deliver(Input::Frame(egress(ANCHOR, 1), Frame::Reset(Failure::AnchorLost)));
        assert_eq!((guest.read(fd), guest.peers.len()), (Err(AGAIN), 1));
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        assert_eq!(effect(guest, egress(OTHER_ANCHOR, 1)).0, "uid-1");
    });
}

#[test]
fn an_effect_that_was_turned_away_goes_once_the_same_route_is_given_again() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        guest.program.deliver(Input::Frame(egress(ANCHOR, 1), Frame::Reset(Failure::AnchorLost)));
        assert_eq!(guest.read(fd), Err(AGAIN));
        guest.program.deliver(Input::Route(Some(ANCHOR)));
        assert_eq!(effect(guest, egress(ANCHOR, 2)).0, "uid-1");
    });
}

#[test]
fn an_effect_in_doubt_ends_in_an_answer_that_forbids_retrying() {
    for (address, sends) in [("bank:443", 1), ("model:80", 8)] {
        under_every_disruption(|guest| {
            let fd = guest.connect(address).unwrap();
            guest.write(fd, REQUEST).unwrap();
            for stream in (1..=sends).map(|serial| egress(ANCHOR, serial)) {
                assert_eq!(effect(guest, stream), ("uid-1".into(), REQUEST.into()));
                guest.program.deliver(Input::Frame(stream, Frame::Reset(Failure::Unknown)));
            }
            assert_error(guest.read(fd), "424");
            assert_eq!(guest.peers.len() as u64, sends);
        });
    }
}

#[test]
fn a_post_of_mcp_is_sent_once_unless_its_rule_says_that_it_is_idempotent() {
    let body = r#"{"jsonrpc":"2.0","id":0,"method":"initialize"}"#;
    let request = format!("POST /mcp HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    for (retry, sends) in [(Retry::Default, 1), (Retry::Idempotent, 8)] {
        for disruption in DISRUPTIONS {
            let rules = vec![EgressRule { retry, ..spec().egress[0].clone() }];
            let guest = &mut ScriptedGuest::with(Spec { egress: rules, ..spec() }, disruption);
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, &request).unwrap();
            for stream in (1..=sends).map(|serial| egress(ANCHOR, serial)) {
                assert_eq!(effect(guest, stream), ("uid-1".into(), request.clone()));
                let opening = guest.peer(stream).opening.clone();
                assert!(
                    matches!(opening, Some(Opening::Effect { is_only_attempt, .. }) if is_only_attempt == (sends == 1))
                );
                guest.program.deliver(Input::Frame(stream, Frame::Reset(Failure::Unknown)));
            }
            assert_error(guest.read(fd), "424");
            assert_eq!(guest.peers.len() as u64, sends);
        }
    }
}

/// Level 1 leaves such an attempt behind if its anchors are stopped first. So does a change of the rule.
#[test]
fn a_second_attempt_at_a_post_of_mcp_that_an_earlier_incarnation_left_waiting_is_not_sent() {
    let mut idempotent = spec();
    idempotent.egress[0].retry = Retry::Idempotent;
    let guest = &mut ScriptedGuest::with(idempotent, DISRUPTIONS[0]);
    let [mcp, other] = [(); 2].map(|()| guest.connect("model:80").unwrap());
    guest.write(mcp, &REQUEST.replace("Content", "Mcp-Session-Id: a\r\nContent")).unwrap();
    guest.write(other, REQUEST).unwrap();
    guest.lose_anchor(ANCHOR);
    guest.run_until_idle();
    guest.spec.egress = spec().egress;
    for _ in 0..2 {
        guest.crash(Default::default());
        guest.run_until_idle();
    }
    guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    assert_error(guest.read(mcp), "424");
    assert_eq!((effect(guest, egress(OTHER_ANCHOR, 1)).1, guest.peers.len()), (REQUEST.into(), 1));
}

#[test]
fn a_program_that_is_set_back_gives_new_effects_new_keys_and_keeps_those_under_way() {
    // The second has a module of level 1.
    for code in [ScriptedGuest::new().code.clone(), crate::stored::level_1_guest()] {
        let guest = &mut ScriptedGuest::running(&code, spec(), DISRUPTIONS[0]);
        let [under_way, later] = [(); 2].map(|()| guest.connect("model:80").unwrap());
        guest.write(under_way, REQUEST).unwrap();
        assert!(guest.checkpoint());
        let backup = guest.chunks.len();
        let futures = [(); 2].map(|()| {
            guest.chunks.truncate(backup);
            guest.keys.remove("uid-2");
            guest.peers.clear();
            guest.crash(Default::default());
            guest.lose_anchor(ANCHOR);
            guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
            guest.write(later, REQUEST).unwrap();
            let sent = [1, 2].map(|serial| effect(guest, egress(OTHER_ANCHOR, serial)).0);
            sent.map(|key| guest.keys[&key].clone())
        });
        assert_eq!(futures[0][0], futures[1][0]);
        assert_ne!(futures[0][1], futures[1][1]);
    }
}

#[test]
fn attempts_are_numbered_and_run_out_however_many_anchors_die() {
    for (address, attempts_max) in [("bank:443", 1), ("model:80", 8)] {
        under_every_disruption(|guest| {
            let fd = guest.connect(address).unwrap();
            guest.write(fd, REQUEST).unwrap();
            let mut anchor = ANCHOR;
            for expected in 1..=attempts_max {
                guest.run_until_idle();
                let opening = guest.peer(egress(anchor, 1)).opening.clone();
                assert!(
                    matches!(opening, Some(Opening::Effect { attempt, .. }) if attempt == expected)
                );
                guest.lose_anchor(anchor);
                anchor.0 += 1;
                guest.program.deliver(Input::Route(Some(anchor)));
            }
            let answer = guest.read(fd);
            assert!(answer.as_ref().unwrap().contains("may or may not"));
            assert_error(answer, "424");
            assert!(guest.peers.is_empty());
        });
    }
}

#[test]
fn an_answer_that_has_begun_is_never_spliced_with_another() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        guest.peer(egress(ANCHOR, 1)).sender.write(b"H");
        guest.run_until_idle();
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        guest.lose_anchor(ANCHOR);
        assert_eq!([guest.read(fd), guest.read(fd)], [Ok("H".into()), Err(RESET)]);
        assert_eq!(guest.write(fd, REQUEST), Err(RESET));
        assert!(guest.peers.is_empty());
    });
}

const SDK_CALL: &str = "POST /v1 HTTP/1.1\r\nX-Stainless-Lang: python\r\n\r\n";

pub fn chunked(content_type: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nTransfer-Encoding: chunked\r\n\r\n")
}

#[test]
fn a_document_that_breaks_off_becomes_an_answer_that_forbids_retrying() {
    let json = chunked("application/json; charset=utf-8");
    let vercels = "POST /v1 HTTP/1.1\r\nUser-Agent: ai/7 ai-sdk/provider-utils/5\r\n\r\n";
    for (call, begun) in
        [(SDK_CALL, ANSWER.trim_end_matches('k')), (SDK_CALL, &json), (vercels, &json)]
    {
        under_every_disruption(|guest| {
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, call).unwrap();
            guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
            assert_eq!(guest.read(fd), Err(AGAIN));
            guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
            guest.lose_anchor(ANCHOR);
            assert_error(guest.read(fd), "424");
            assert!(guest.peers.is_empty(), "it was sent again");
        });
    }
}

#[test]
fn a_document_whose_head_takes_two_frames_is_held_back() {
    let begun =
        format!("HTTP/1.1 200 OK\r\nA: {}\r\nContent-Length: 2\r\n\r\no", "a".repeat(40_000));

    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, SDK_CALL).unwrap();
        guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
        assert!(guest.read(fd).is_err());
        guest.lose_anchor(ANCHOR);
        assert_error(guest.read(fd), "424");
    });
}

#[test]
fn a_stream_whose_head_takes_two_frames_is_not_held_back() {
    let begun = chunked(&format!("text/event-stream\r\nA: {}", "a".repeat(40_000)));
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, SDK_CALL).unwrap();
        guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
        assert!(guest.read(fd).is_ok_and(|it| it.starts_with("HTTP/1.1 200")));
    });
}

#[test]
fn what_may_be_a_stream_is_not_held_back() {
    for (request, begun) in [
        (SDK_CALL, chunked("text/event-stream")),
        (SDK_CALL, chunked("audio/mpeg")),
        ("POST /watch HTTP/1.1\r\nAccept: application/json\r\n\r\n", chunked("application/json")),
        (&SDK_CALL.replace("POST", "GET"), chunked("application/json")),
    ] {
        under_every_disruption(|guest| {
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, request).unwrap();
            guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
            assert_eq!(guest.read(fd).as_ref(), Ok(&begun));
        });
    }
}

#[test]
fn a_document_longer_than_a_window_is_held_back_and_then_read_whole_or_not_at_all() {
    let body: String = (0..200_000).map(|n| format!("{n},")).collect();
    let answer = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let first_read = |guest: &mut ScriptedGuest, ending| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        guest.peer(egress(ANCHOR, 1)).sender.write(answer.as_bytes());
        assert_eq!(guest.read(fd), Err(AGAIN));
        guest.peer(egress(ANCHOR, 1)).sender.end(ending);
        (fd, guest.read(fd))
    };
    under_every_disruption(|guest| {
        assert_error(first_read(guest, Ending::Broken(Failure::PeerLost)).1, "424");
    });
    under_every_disruption(|guest| {
        assert_eq!(first_read(guest, Ending::Clean).1, Ok(answer[..800].into()));
    });
    let mut guest = ScriptedGuest::new();
    let (fd, first) = first_read(&mut guest, Ending::Clean);
    let reads = Vec::from_iter(first.into_iter().chain(std::iter::from_fn(|| guest.read(fd).ok())));
    assert!(reads.concat() == answer);
    // `wasi:http` takes no part of a chunk's framing until it has been shown all of it.
    assert!(reads.iter().rev().skip(1).all(|read| read.len() == 800), "it came in two pieces");
}

#[test]
fn a_document_too_long_to_hold_back_is_shown_as_it_comes() {
    let mut guest = ScriptedGuest::new();
    let fd = guest.connect("model:80").unwrap();
    guest.write(fd, SDK_CALL).unwrap();
    let begun = chunked("application/json") + "ffffffff\r\n" + &"x".repeat(66 << 20);
    guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
    assert_eq!(guest.read(fd), Ok(begun[..800].into()));
}

#[test]
fn effects_leave_through_the_anchor_of_the_newest_user_who_is_still_there() {
    let mut guest = ScriptedGuest::new();
    guest.connect_user();
    let visitor = StreamId { anchor: OTHER_ANCHOR, serial: Serial::Ingress(1) };
    guest.run_until_idle();
    guest.program.deliver(Input::Frame(visitor, Frame::Open(Box::new(Opening::Ingress))));
    assert_eq!(guest.program.newest_users_anchor(), Some(OTHER_ANCHOR));
    guest.program.deliver(Input::Frame(visitor, Frame::Reset(Failure::PeerLost)));
    guest.run_until_idle();
    assert_eq!(guest.program.newest_users_anchor(), Some(ANCHOR));
}

#[test]
fn closing_in_mid_answer_cancels_the_stream() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        guest.peer(egress(ANCHOR, 1)).sender.write(b"HTTP/1.1 200");
        guest.read(fd).unwrap();
        guest.close(fd);
        assert_eq!(guest.peer(egress(ANCHOR, 1)).final_frame, Some(Frame::Reset(Failure::Aborted)));
    });
}

#[test]
fn continue_is_granted_locally_and_close_is_honoured_after_the_answer() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        let head = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 1\r\n\r\n";
        guest.write(fd, head).unwrap();
        assert_eq!(guest.read(fd), Ok("HTTP/1.1 100 Continue\r\n\r\n".into()));
        guest.write(fd, "x").unwrap();
        assert_eq!((guest.read(fd), guest.write(fd, REQUEST)), (Err(AGAIN), Err(PIPE)));
        answer(guest, egress(ANCHOR, 1));
        assert_eq!([guest.read(fd), guest.read(fd)], [Ok(ANSWER.into()), Ok(String::new())]);
    });
}

#[test]
fn what_is_not_a_request_or_is_too_large_never_leaves() {
    let oversized = "POST / HTTP/1.1\r\nContent-Length: 67108864\r\n\r\n";
    for (bytes, status) in [("\x16\x03\x01 a TLS hello", "400"), (oversized, "413")] {
        under_every_disruption(|guest| {
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, bytes).unwrap();
            guest.write(fd, REQUEST).unwrap();
            assert_error(guest.read(fd), status);
            assert_eq!(guest.read(fd), Ok(String::new()));
            assert!(guest.peers.is_empty());
        });
    }
}

#[test]
fn unfinished_requests_cannot_fill_the_executors_memory() {
    let mut guest = ScriptedGuest::new();
    let answers = [(); 3].map(|()| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, "POST / HTTP/1.1\r\nContent-Length: 60000000\r\n\r\n").unwrap();
        (0..50).for_each(|_| assert_eq!(guest.write_zeros(fd, 1 << 20), Some(Ok(1 << 20))));
        guest.read(fd)
    });
    let [first, second, third] = answers;
    assert_eq!([first, second], [Err(AGAIN), Err(AGAIN)]);
    assert_error(third, "503");
}

#[test]
fn abandoned_requests_cannot_fill_the_executors_memory() {
    let rule = |host| EgressRule::new(format!("http://{host}").parse().unwrap());
    let egress = ["a", "b", "c"].map(rule).into();
    let mut guest = ScriptedGuest::with(Spec { egress, ..spec() }, DISRUPTIONS[0]);
    guest.program.deliver(Input::Route(None));
    let head = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 50 << 20);
    let mut upload = |address| {
        let fd = guest.connect(address).unwrap();
        guest.write(fd, &head)?;
        (0..50).for_each(|_| assert_eq!(guest.write_zeros(fd, 1 << 20), Some(Ok(1 << 20))));
        let answer = guest.read(fd);
        guest.close(fd);
        Ok(answer)
    };
    assert_eq!([upload("a:80"), upload("b:80")], [Ok(Err(AGAIN)), Ok(Err(AGAIN))]);
    assert_eq!(upload("a:80"), Err(AGAIN), "the write must block");
    assert_error(upload("c:80").unwrap(), "503");
}
