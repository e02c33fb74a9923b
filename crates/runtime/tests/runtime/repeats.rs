//! A model SDK's repeat of a call keeps its key, or is refused.

use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_runtime::Input;

use crate::effects::{ANSWER, REQUEST, answer, assert_error, chunked, effect};
use crate::rig::{ANCHOR, Disruption, Peer, egress};
use crate::scripted::*;

/// A model SDK's request, after so many tries of the same call.
pub fn sdk_try(count: u8, prompt: &str) -> String {
    let length = prompt.len();
    format!(
        "POST /v1 HTTP/1.1\r\nX-Stainless-Retry-Count: {count}\r\nContent-Length: {length}\r\n\r\n{prompt}"
    )
}

pub fn ask(guest: &mut ScriptedGuest, address: &str, request: &str) -> u64 {
    let fd = guest.connect(address).unwrap();
    guest.write(fd, request).unwrap();
    fd
}

pub fn time_out(guest: &mut ScriptedGuest, address: &str, request: &str) {
    let fd = ask(guest, address, request);
    guest.give_up(fd);
}

/// The anchor says that its server has each request that has been closed, so later ones may go.
pub fn give_receipts(guest: &mut ScriptedGuest) {
    guest.run_until_idle();
    let wants_one = |peer: &Peer| peer.final_frame.is_none() && !peer.notices.is_empty();
    while let Some((&stream, _)) = guest.peers.iter().find(|(_, peer)| wants_one(peer)) {
        answer(guest, stream);
        guest.run_until_idle();
    }
}

/// The same from an SDK that names its calls. All have one prompt.
fn named(call: u64, count: u8) -> String {
    sdk_try(count, "pay").replace("X-", &format!("driftwood-call: {call}.{count}\r\nX-"))
}

/// Makes a request, which the server answers with `status` and any headers after it. Returns its key.
fn exchange(guest: &mut ScriptedGuest, request: &str, status: &str) -> String {
    give_receipts(guest);
    let (sent, fd) = (guest.peers.len() as u64, ask(guest, "model:80", request));
    let stream = egress(ANCHOR, sent + 1);
    let (key, _) = effect(guest, stream);
    let head = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n");
    guest.peer(stream).sender.write(head.as_bytes());
    guest.peer(stream).sender.end(Ending::Clean);
    assert_eq!(guest.read(fd), Ok(head));
    guest.close(fd);
    key
}

fn assert_refused(guest: &mut ScriptedGuest, address: &str, request: &str) {
    let (sent, fd) = (guest.peers.len(), ask(guest, address, request));
    assert_error(guest.read(fd), "424");
    assert_eq!(guest.peers.len(), sent, "it was sent as well");
    guest.close(fd);
}

/// With its name, and as a guest that `driftwood build` did not make would send it.
const FORMS: [fn(u8) -> String; 2] = [|count| named(1, count), |count| sdk_try(count, "pay")];

#[test]
fn a_repeat_after_a_timeout_keeps_its_key_and_its_bytes() {
    // Old SDKs have no count of their own.
    let uncounted = |count| {
        named(1, count)
            .replace("X-Stainless-Retry-Count", "X")
            .replace(&format!("X: {count}"), "X: 0")
    };
    for form in FORMS.into_iter().chain([uncounted as fn(u8) -> String]) {
        under_every_disruption(|guest| {
            (0..2).for_each(|count| time_out(guest, "model:80", &form(count)));
            let fd = ask(guest, "model:80", &form(2));
            for serial in 1..=3 {
                assert_eq!(effect(guest, egress(ANCHOR, serial)), ("uid-1".into(), form(0)));
            }
            let opening = guest.peer(egress(ANCHOR, 3)).opening.clone();
            assert!(matches!(opening, Some(Opening::Effect { attempt: 3, .. })));
            answer(guest, egress(ANCHOR, 3));
            assert_eq!(guest.read(fd), Ok(ANSWER.into()));
        });
    }
}

#[test]
fn a_call_that_is_repeated_while_there_is_no_anchor_arrives_once_under_any_rule() {
    for form in FORMS {
        under_every_disruption(|guest| {
            guest.program.deliver(Input::Route(None));
            (0..2).for_each(|count| time_out(guest, "bank:443", &form(count)));
            let fd = ask(guest, "bank:443", &form(2));
            guest.program.deliver(Input::Route(Some(ANCHOR)));
            assert_eq!(effect(guest, egress(ANCHOR, 1)).1, form(2));
            answer(guest, egress(ANCHOR, 1));
            assert_eq!((guest.read(fd), guest.peers.len()), (Ok(ANSWER.into()), 1));
        });
    }
}

#[test]
fn a_repeat_is_refused_if_its_rule_forbids_it_or_its_content_has_changed() {
    for form in FORMS {
        for (address, repeat) in
            [("bank:443", form(1)), ("model:80", form(1).replace("pay", "buy"))]
        {
            under_every_disruption(|guest| {
                time_out(guest, address, &form(0));
                assert_refused(guest, address, &repeat);
            });
        }
    }
}

#[test]
fn a_repeat_is_refused_once_an_answer_has_begun() {
    let speech = chunked("audio/mpeg");
    let broken = Ending::Broken(Failure::AnchorLost);
    for (begun, ending) in
        [(&*speech, Some(broken)), (&*speech, None), (ANSWER, Some(Ending::Clean))]
    {
        for form in FORMS {
            under_every_disruption(|guest| {
                let fd = ask(guest, "model:80", &form(0));
                guest.peer(egress(ANCHOR, 1)).sender.write(begun.as_bytes());
                ending.into_iter().for_each(|it| guest.peer(egress(ANCHOR, 1)).sender.end(it));
                assert_eq!(guest.read(fd), Ok(begun.into()));
                guest.close(fd);
                assert_refused(guest, "model:80", &form(1));
            });
        }
    }
}

#[test]
fn only_a_repeat_that_the_server_invited_is_a_new_effect() {
    for form in FORMS {
        under_every_disruption(|guest| {
            let keys =
                [(0, "429 "), (1, "529 "), (2, "401 "), (3, "424 \r\nDriftwood-Outcome: unknown")]
                    .map(|(count, status)| exchange(guest, &form(count), status));
            assert_eq!(keys, ["uid-1", "uid-2", "uid-3", "uid-4"]);
            assert_refused(guest, "model:80", &form(4));
        });
    }
}

#[test]
fn a_repeat_takes_no_place_of_a_like_call_that_was_cancelled_seconds_before() {
    under_every_disruption(|guest| {
        exchange(guest, &named(1, 0), "429 ");
        time_out(guest, "model:80", &named(2, 0));
        time_out(guest, "model:80", &named(3, 0));
        exchange(guest, &named(4, 0), "200 ");
        assert_refused(guest, "model:80", &named(4, 1));
        // Had the others not been cancelled, each would have gone on as itself.
        assert_eq!(exchange(guest, &named(2, 1), "200 "), "uid-2");
        assert_eq!(exchange(guest, &named(1, 1), "200 "), "uid-5");
    });
}

#[test]
fn without_a_name_no_repeat_is_sent_that_could_be_another_calls() {
    for first in [Some("429 "), Some("200 "), None] {
        under_every_disruption(|guest| {
            match first {
                Some(status) => _ = exchange(guest, &sdk_try(0, "pay"), status),
                None => time_out(guest, "model:80", &sdk_try(0, "pay")),
            }
            exchange(guest, &sdk_try(0, "pay"), "429 ");
            assert_refused(guest, "model:80", &sdk_try(1, "pay"));
            assert_refused(guest, "model:80", &sdk_try(1, "never seen"));
        });
    }
}

#[test]
fn one_try_may_make_several_requests_but_is_not_repeated_if_one_was_carried_out() {
    under_every_disruption(|guest| {
        let elsewhere = |call| named(call, 0).replace("/v1", "/v2");
        for (call, status) in [(1, "307 "), (2, "303 "), (3, "200 ")] {
            exchange(guest, &named(call, 0), status);
            exchange(guest, &elsewhere(call), "429 ");
        }
        assert_eq!(exchange(guest, &named(1, 1), "200 "), "uid-7");
        assert_refused(guest, "model:80", &named(2, 1));
        assert_refused(guest, "model:80", &named(3, 1));
    });
}

#[test]
fn a_repeat_of_a_try_that_timed_out_behind_a_redirect_is_not_sent_to_the_first_url() {
    under_every_disruption(|guest| {
        exchange(guest, &named(1, 0), "307 ");
        time_out(guest, "model:80", &named(1, 0).replace("/v1", "/v2"));
        assert_refused(guest, "model:80", &named(1, 1));
    });
}

#[test]
fn a_busy_program_gives_no_repeat_a_new_key() {
    let guest = &mut ScriptedGuest::new();
    exchange(guest, &named(1, 0), "200 ");
    time_out(guest, "model:80", &named(2, 0));
    exchange(guest, &named(3, 0), "429 ");
    let slow = ask(guest, "model:80", &named(4, 0));
    (5..600).for_each(|call| _ = exchange(guest, &named(call, 0), "200 "));
    guest.close(slow);

    assert_refused(guest, "model:80", &named(1, 1));
    let keys = [2, 3, 4].map(|call| exchange(guest, &named(call, 1), "200 "));
    assert_eq!(keys, ["uid-2", "uid-600", "uid-4"]);
    // Its first try found no connection.
    assert_eq!(exchange(guest, &named(600, 1), "200 "), "uid-601");
}

#[test]
fn without_a_name_a_forgotten_calls_repeat_takes_no_place_of_a_like_call() {
    let guest = &mut ScriptedGuest::new();
    let mut others = (0..).map(|number| sdk_try(0, &number.to_string()));
    let mut forget = |guest: &mut ScriptedGuest| {
        others.by_ref().take(512).for_each(|other| _ = exchange(guest, &other, "200 "));
    };
    // Its answer loses the race with its timeout.
    exchange(guest, &sdk_try(0, "pay"), "200 ");
    let slow = ["alone", "twice"].map(|prompt| ask(guest, "model:80", &sdk_try(0, prompt)));
    forget(guest);
    exchange(guest, &sdk_try(0, "pay"), "429 ");
    exchange(guest, &sdk_try(0, "twice"), "200 ");
    forget(guest);
    slow.into_iter().for_each(|fd| guest.close(fd));
    guest.disruption = Disruption::Move;

    assert_refused(guest, "model:80", &sdk_try(1, "pay"));
    assert_refused(guest, "model:80", &sdk_try(1, "twice"));
    assert_eq!(exchange(guest, &sdk_try(1, "alone"), "200 "), "uid-2");
    exchange(guest, &sdk_try(0, "new"), "429 ");
    assert_eq!(exchange(guest, &sdk_try(1, "new"), "200 "), "uid-1031");
}

#[test]
#[should_panic = "a known issue"]
fn a_repeat_with_neither_a_name_nor_a_count_keeps_its_key() {
    under_every_disruption(|guest| {
        time_out(guest, "model:80", REQUEST);
        give_receipts(guest);
        ask(guest, "model:80", REQUEST);
        let [first, second] = [1, 2].map(|serial| effect(guest, egress(ANCHOR, serial)).0);
        assert_eq!(first, second, "a known issue");
    });
}

#[test]
fn a_repeat_that_an_operators_refusal_stops_is_in_doubt_if_an_earlier_try_was_sent() {
    let guest = &mut ScriptedGuest::new();
    time_out(guest, "model:80", &named(1, 0));
    give_receipts(guest);
    guest.program.deliver(Input::Hold(Hold::Held));
    ask(guest, "model:80", &named(2, 0));
    let refused =
        guest.program.streams().into_iter().filter(|it| it.is_held).filter_map(|it| it.key);
    guest.program.deliver(Input::Hold(Hold::Released { refused: refused.collect() }));
    guest.run_until_idle();

    assert_refused(guest, "model:80", &named(1, 1));
    let another = ask(guest, "model:80", &named(3, 1));
    assert!(guest.read(another).unwrap().contains("not-sent"));
}

#[test]
fn a_request_that_follows_the_redirect_of_a_change_is_never_called_not_sent() {
    for (first, status, outcome) in [
        ("POST", 303, "unknown"),
        ("DELETE", 302, "unknown"),
        ("POST", 307, "not-sent"),
        ("GET", 303, "not-sent"),
    ] {
        let guest = &mut ScriptedGuest::new();
        let request = |line: &str| format!("{line} HTTP/1.1\r\n\r\n");
        exchange(
            guest,
            &request(&format!("{first} /orders")),
            &format!("{status} \r\nLocation: /a"),
        );
        exchange(guest, &request("GET /a"), "307 \r\nLocation: orders/1");
        for (line, outcome) in [
            ("GET /orders/1", outcome),
            ("PATCH /orders/1", outcome),
            ("POST /orders/1", "not-sent"),
            ("GET /orders/2", "not-sent"),
        ] {
            give_receipts(guest);
            let stream = egress(ANCHOR, guest.peers.len() as u64 + 1);
            let fd = ask(guest, "model:80", &request(line));
            let refusal =
                "HTTP/1.1 403 \r\nDriftwood-Outcome: not-sent\r\nContent-Length: 0\r\n\r\n";
            guest.peer(stream).sender.write(refusal.as_bytes());
            guest.peer(stream).sender.end(Ending::Clean);
            let answer = guest.read(fd).unwrap();
            assert!(answer.contains(&format!("Outcome: {outcome}")), "{first} {status}: {answer}");
        }
    }
}

#[test]
fn a_repeat_that_is_over_the_programs_budget_is_in_doubt_if_an_earlier_try_was_sent() {
    let guest = &mut ScriptedGuest::new();
    time_out(guest, "model:80", &named(1, 0));
    give_receipts(guest);
    let (piece, mut room) = ("a".repeat(1 << 14), 2 * driftwood_http::REQUEST_BYTES_MAX - 10);
    let head = format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", 60 << 20);
    for _ in 0..3 {
        let (fd, mut left) = (ask(guest, "model:80", &head), room.min(50 << 20) - head.len());
        room -= left + head.len();
        while left > 0 {
            guest.write(fd, &piece[..left.min(piece.len())]).unwrap();
            left = left.saturating_sub(piece.len());
        }
    }

    assert_refused(guest, "model:80", &named(1, 1));
    let another = ask(guest, "model:80", &named(2, 1));
    assert!(guest.read(another).unwrap().contains("not-sent"));

    // The budget ends within the head.
    for (call, outcome) in [(1, "unknown"), (2, "not-sent")] {
        let request = named(call, 2);
        let fd = ask(guest, "model:80", &request[..20]);
        guest.write(fd, &request[20..]).unwrap();
        assert!(guest.read(fd).unwrap().contains(outcome), "call {call}");
    }
}
