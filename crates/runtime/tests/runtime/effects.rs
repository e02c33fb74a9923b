//! HTTP requests as effects.

use std::time::Duration;

use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{Frame, Serial, StreamId};
use driftwood_runtime::Input;

use crate::rig::{ANCHOR, OTHER_ANCHOR, Rig, egress};
use crate::scripted::*;

const REQUEST: &str = "POST /v1 HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi";
const ANSWER: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

/// The key and bytes of a whole effect.
pub fn effect(rig: &mut Rig, stream: StreamId) -> (String, String) {
    rig.run_until_idle();
    let peer = rig.peer(stream);
    let Some(Opening::Effect { key, .. }) = peer.opening.clone() else { panic!("not an effect") };
    assert_eq!(peer.receiver.ending(), Some(Ending::Clean));
    (key, peer.read())
}

fn answer(rig: &mut Rig, stream: StreamId) {
    rig.peer(stream).sender.write(ANSWER.as_bytes());
    rig.peer(stream).sender.end(Ending::Clean);
}

fn assert_error(answer: Result<String, u64>, status: &str) {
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
            assert_error(guest.read(fd), "502");
            assert_eq!(guest.peers.len() as u64, sends);
        });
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
            assert_error(answer, "502");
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

fn chunked(content_type: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nContent-Type: {content_type}\r\nTransfer-Encoding: chunked\r\n\r\n")
}

#[test]
fn a_document_that_breaks_off_becomes_an_answer_that_forbids_retrying() {
    let json = chunked("application/json; charset=utf-8");
    for begun in [ANSWER.trim_end_matches('k'), &json] {
        under_every_disruption(|guest| {
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, SDK_CALL).unwrap();
            guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
            assert_eq!(guest.read(fd), Err(AGAIN));
            guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
            guest.lose_anchor(ANCHOR);
            assert_error(guest.read(fd), "502");
            assert!(guest.peers.is_empty(), "it was sent again");
        });
    }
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
        assert_error(first_read(guest, Ending::Broken(Failure::PeerLost)).1, "502");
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

/// A model SDK's request, after so many tries of the same call.
fn sdk_try(count: u8, prompt: &str) -> String {
    let length = prompt.len();
    format!(
        "POST /v1 HTTP/1.1\r\nX-Stainless-Retry-Count: {count}\r\nContent-Length: {length}\r\n\r\n{prompt}"
    )
}

fn ask(guest: &mut ScriptedGuest, address: &str, request: &str) -> u64 {
    let fd = guest.connect(address).unwrap();
    guest.write(fd, request).unwrap();
    fd
}

fn time_out(guest: &mut ScriptedGuest, address: &str, request: &str) {
    let fd = ask(guest, address, request);
    guest.close(fd);
}

#[test]
fn a_call_that_an_sdk_repeats_while_there_is_no_anchor_arrives_once_and_is_answered() {
    for address in ["bank:443", "model:80"] {
        under_every_disruption(|guest| {
            guest.program.deliver(Input::Route(None));
            time_out(guest, address, REQUEST);
            (0..2).for_each(|count| time_out(guest, address, &sdk_try(count, "pay")));
            let fd = ask(guest, address, &sdk_try(2, "pay"));
            guest.program.deliver(Input::Route(Some(ANCHOR)));
            assert_eq!(effect(guest, egress(ANCHOR, 1)).1, REQUEST, "nobody has repeated this one");
            assert_eq!(effect(guest, egress(ANCHOR, 2)).1, sdk_try(2, "pay"));
            answer(guest, egress(ANCHOR, 2));
            assert_eq!((guest.read(fd), guest.peers.len()), (Ok(ANSWER.into()), 2));
        });
    }
}

#[test]
fn a_call_that_an_sdk_repeats_after_its_timeout_keeps_its_key_and_its_bytes() {
    under_every_disruption(|guest| {
        (0..2).for_each(|count| time_out(guest, "model:80", &sdk_try(count, "pay")));
        let fd = ask(guest, "model:80", &sdk_try(2, "pay"));
        for serial in 1..=3 {
            assert_eq!(effect(guest, egress(ANCHOR, serial)), ("uid-1".into(), sdk_try(0, "pay")));
        }
        let opening = guest.peer(egress(ANCHOR, 3)).opening.clone();
        assert!(matches!(opening, Some(Opening::Effect { attempt: 3, .. })));
        answer(guest, egress(ANCHOR, 3));
        assert_eq!(guest.read(fd), Ok(ANSWER.into()));
        // The rig's anchor had acknowledged neither.
        for serial in 1..=2 {
            let called_off = Some(Frame::Reset(Failure::Aborted));
            assert_eq!(guest.peer(egress(ANCHOR, serial)).final_frame, called_off);
        }
    });
}

#[test]
fn a_repeat_that_may_not_be_another_attempt_gets_an_answer_that_forbids_retrying() {
    let upload = |count, boundary: &str| {
        let form = format!("--{boundary}\r\n\r\nsound\r\n--{boundary}--\r\n");
        let content_type = format!("Content-Type: multipart/form-data; boundary={boundary}\r\nX-");
        sdk_try(count, &form).replace("X-", &content_type)
    };
    for (address, first, second) in [
        ("bank:443", sdk_try(0, "pay"), sdk_try(1, "pay")),
        ("model:80", upload(0, "abc"), upload(1, "defg")),
    ] {
        under_every_disruption(|guest| {
            time_out(guest, address, &first);
            let fd = ask(guest, address, &second);
            assert_error(guest.read(fd), "502");
            assert_eq!((effect(guest, egress(ANCHOR, 1)).1, guest.peers.len()), (first.clone(), 1));
        });
    }
}

#[test]
fn an_sdk_cannot_repeat_a_call_whose_answer_had_begun() {
    let speech = chunked("audio/mpeg");
    for (begun, ending) in [
        (&*speech, Some(Ending::Broken(Failure::AnchorLost))),
        (&*speech, None),
        (ANSWER, Some(Ending::Clean)),
    ] {
        under_every_disruption(|guest| {
            let fd = ask(guest, "model:80", &sdk_try(0, "say"));
            guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
            ending.into_iter().for_each(|it| guest.peer(egress(ANCHOR, 1)).sender.end(it));
            assert_eq!(guest.read(fd), Ok(begun.into()));
            guest.close(fd);
            let fd = ask(guest, "model:80", &sdk_try(1, "say"));
            assert_error(guest.read(fd), "502");
            assert_eq!(guest.peers.len(), 1);
        });
    }
}

#[test]
fn a_new_call_and_a_repeat_that_the_server_invited_are_new_effects() {
    under_every_disruption(|guest| {
        let [served, declined] = [(); 2].map(|()| ask(guest, "bank:443", &sdk_try(0, "pay")));
        let busy = "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n";
        guest.peer(egress(ANCHOR, 2)).sender.write(busy.as_bytes());
        guest.peer(egress(ANCHOR, 2)).sender.end(Ending::Clean);
        answer(guest, egress(ANCHOR, 1));
        assert_eq!(
            [declined, served].map(|fd| guest.read(fd)),
            [Ok(busy.into()), Ok(ANSWER.into())]
        );

        guest.write(declined, &sdk_try(1, "pay")).unwrap();
        assert_eq!(effect(guest, egress(ANCHOR, 3)), ("uid-3".into(), sdk_try(1, "pay")));
        ask(guest, "bank:443", &sdk_try(1, "something else"));
        assert_eq!(effect(guest, egress(ANCHOR, 4)).0, "uid-4");
        guest.write(served, &sdk_try(1, "pay")).unwrap();
        assert_error(guest.read(served), "502");
    });
}

#[test]
fn a_repeat_follows_its_own_try_and_not_that_of_a_like_call_that_was_cancelled_before() {
    let decline = |guest: &mut ScriptedGuest| {
        let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
        let (&stream, _) = guest.peers.last_key_value().unwrap();
        let sender = &mut guest.peer(stream).sender;
        sender.write(b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n");
        sender.end(Ending::Clean);
        guest.read(fd).unwrap();
    };
    let hang_up = |guest: &mut ScriptedGuest| time_out(guest, "model:80", &sdk_try(0, "pay"));
    let break_off = |guest: &mut ScriptedGuest| {
        let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
        let sender = &mut guest.peer(egress(ANCHOR, 2)).sender;
        sender.write(chunked("audio/mpeg").as_bytes());
        sender.end(Ending::Broken(Failure::AnchorLost));
        guest.read(fd).unwrap();
    };
    type Call<'a> = &'a dyn Fn(&mut ScriptedGuest);
    let cases: [(Call, Call, _); 4] = [
        (&decline, &hang_up, Some("uid-2")),
        (&hang_up, &decline, Some("uid-3")),
        (&decline, &break_off, None),
        (&hang_up, &break_off, None),
    ];
    for (cancelled, repeated, key) in cases {
        under_every_disruption(|guest| {
            [cancelled, repeated].iter().for_each(|call| call(guest));
            let fd = ask(guest, "model:80", &sdk_try(1, "pay"));
            match key {
                Some(key) => assert_eq!(effect(guest, egress(ANCHOR, 3)).0, key),
                None => assert_error(guest.read(fd), "502"),
            }
        });
    }
}

#[test]
fn a_repeat_after_an_unread_answer_takes_no_cancelled_calls_place() {
    under_every_disruption(|guest| {
        time_out(guest, "model:80", &sdk_try(0, "pay"));
        let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
        answer(guest, egress(ANCHOR, 2));
        guest.close(fd);
        let fd = ask(guest, "model:80", &sdk_try(1, "pay"));
        assert_error(guest.read(fd), "502");
    });
}

/// A first try fails after a minute: with a 429 that has these headers, or else unanswered. The guest
/// reads the answer to a like call `seconds` later, and then repeats one of the two.
fn repeat_after_a_like_call(guest: &mut ScriptedGuest, busy: Option<&str>, seconds: u64) -> u64 {
    let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
    guest.world.advance(Duration::from_secs(60));
    if let Some(headers) = busy {
        let busy = format!("HTTP/1.1 429 Too Many Requests\r\n{headers}Content-Length: 0\r\n\r\n");
        guest.peer(egress(ANCHOR, 1)).sender.write(busy.as_bytes());
        guest.peer(egress(ANCHOR, 1)).sender.end(Ending::Clean);
        guest.run_until_idle();
    }
    guest.close(fd);
    let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
    guest.world.advance(Duration::from_secs(seconds));
    answer(guest, egress(ANCHOR, 2));
    assert_eq!(guest.read(fd), Ok(ANSWER.into()));
    guest.close(fd);
    ask(guest, "model:80", &sdk_try(1, "pay"))
}

#[test]
fn a_repeat_after_a_whole_answer_takes_the_place_of_no_call_whose_own_is_overdue() {
    for (busy, seconds) in [(None, 11), (Some(""), 11), (Some("Retry-After: 30\r\n"), 41)] {
        under_every_disruption(|guest| {
            let fd = repeat_after_a_like_call(guest, busy, seconds);
            assert_error(guest.read(fd), "502");
            assert_eq!(guest.peers.len(), 2);
        });
    }
}

#[test]
fn a_call_that_backs_off_while_a_like_one_is_answered_is_repeated() {
    for (headers, seconds) in [
        ("", 9),
        ("Retry-After: 30\r\n", 39),
        ("Retry-After-Ms: 30000\r\n", 39),
        ("Retry-After: Fri, 31 Dec 1999 23:59:59 GMT\r\n", 69),
    ] {
        let mut guest = ScriptedGuest::new();
        repeat_after_a_like_call(&mut guest, Some(headers), seconds);
        assert_eq!(effect(&mut guest, egress(ANCHOR, 3)).0, "uid-3");
    }
}

#[test]
fn like_calls_whose_backoffs_overlap_are_all_repeated() {
    under_every_disruption(|guest| {
        // The first is repeated at once, and the second after a third has been answered.
        for (serial, headers) in [(1, ""), (2, "Retry-After: 30\r\n")] {
            let fd = ask(guest, "model:80", &sdk_try(0, "pay"));
            let busy = format!("HTTP/1.1 429 Busy\r\n{headers}Content-Length: 0\r\n\r\n");
            guest.peer(egress(ANCHOR, serial)).sender.write(busy.as_bytes());
            guest.peer(egress(ANCHOR, serial)).sender.end(Ending::Clean);
            guest.run_until_idle();
            guest.close(fd);
        }
        for (serial, count, seconds) in [(3, 1, 0), (4, 0, 30), (5, 1, 0)] {
            let fd = ask(guest, "model:80", &sdk_try(count, "pay"));
            assert_eq!(guest.peers.len() as u64, serial, "it was refused");
            guest.world.advance(Duration::from_secs(seconds));
            answer(guest, egress(ANCHOR, serial));
            assert_eq!(guest.read(fd), Ok(ANSWER.into()));
            guest.close(fd);
        }
    });
}

/// If the 429's call was cancelled, this repeat is the other's. The host sees the same as in the
/// test above, where it must go out.
#[test]
fn expected_failure_a_repeat_takes_no_place_of_a_call_that_was_cancelled_seconds_before() {
    let mut guest = ScriptedGuest::new();
    repeat_after_a_like_call(&mut guest, Some(""), 9);
    assert_eq!(guest.peers.len(), 3, "it is fixed: make this an ordinary test");
    let key = effect(&mut guest, egress(ANCHOR, 3)).0;
    // Unlike `eprintln!`, this is shown for a test that passes.
    let line = format!("EXPECTED FAILURE, an SDK's repeat of uid-2 goes out as {key}\n");
    _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
}

#[test]
fn a_long_answer_is_remembered_however_many_calls_were_made_meanwhile() {
    let mut guest = ScriptedGuest::new();
    let long = ask(&mut guest, "model:80", &sdk_try(0, "say"));
    guest.peer(egress(ANCHOR, 1)).sender.write(chunked("audio/mpeg").as_bytes());
    let fd = guest.connect("model:80").unwrap();
    for serial in 2..600 {
        guest.write(fd, &sdk_try(0, &serial.to_string())).unwrap();
        answer(&mut guest, egress(ANCHOR, serial));
        guest.read(fd).unwrap();
    }
    guest.close(long);
    guest.write(fd, &sdk_try(1, "say")).unwrap();
    assert_error(guest.read(fd), "502");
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
    let mut guest = ScriptedGuest::new();
    guest.program.deliver(Input::Route(None));
    let [_, second, third] = [(); 3].map(|()| {
        let fd = guest.connect("model:80").unwrap();
        guest
            .write(fd, &format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 50 << 20))
            .unwrap();
        (0..50).for_each(|_| assert_eq!(guest.write_zeros(fd, 1 << 20), Some(Ok(1 << 20))));
        let answer = guest.read(fd);
        guest.close(fd);
        answer
    });
    assert_eq!(second, Err(AGAIN));
    assert_error(third, "503");
}
