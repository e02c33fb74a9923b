//! How a model SDK's repeats are matched for a module of level 1. Its journals depend on all of this.

use std::time::Duration;

use driftwood_protocol::Frame;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_runtime::Input;

use crate::effects::{ANSWER, REQUEST, answer, assert_error, chunked, effect};
use crate::repeats::{ask, give_receipts, sdk_try, time_out};
use crate::rig::{ANCHOR, DISRUPTIONS, Disruption, egress, spec};
use crate::scripted::ScriptedGuest;

fn level_1(disruption: Disruption) -> ScriptedGuest {
    ScriptedGuest::running(&crate::stored::level_1_guest(), spec(), disruption)
}

fn under_every_disruption(scenario: impl Fn(&mut ScriptedGuest)) {
    for mut guest in DISRUPTIONS.map(level_1) {
        scenario(&mut guest);
        guest.replay_on(&guest.code).unwrap();
    }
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
            give_receipts(guest);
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
    let hang_up = |guest: &mut ScriptedGuest| {
        time_out(guest, "model:80", &sdk_try(0, "pay"));
        give_receipts(guest);
    };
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
        give_receipts(guest);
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
    give_receipts(guest);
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
        let mut guest = level_1(Disruption::Nothing);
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

#[test]
fn a_long_answer_is_remembered_however_many_calls_were_made_meanwhile() {
    let mut guest = level_1(Disruption::Nothing);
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
