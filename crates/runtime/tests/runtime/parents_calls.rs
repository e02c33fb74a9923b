//! A child gets each of its parent's calls once.

use std::time::Duration;

use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Boot, FormatLevel, Frame, StreamId};
use driftwood_runtime::{Handover, Input, Step, Takeover};

use crate::effects::{ANSWER, REQUEST, assert_error};
use crate::guests;
use crate::rig::{ANCHOR, Disruption, OTHER_ANCHOR, spec};
use crate::scripted::*;

/// An attempt at the parent's effect with this `number`, of which `request` has come.
fn attempt(
    guest: &mut ScriptedGuest,
    anchor: Boot,
    (number, attempt): (u64, u8),
    request: &str,
) -> StreamId {
    let key = format!("parent-0123456789abcdef-{number}");
    open(guest, anchor, Opening::FromParent { key, attempt, interface: FormatLevel::V2 }, request)
}

fn open(guest: &mut ScriptedGuest, anchor: Boot, opening: Opening, request: &str) -> StreamId {
    let stream = guest.connect_as(anchor, opening);
    guest.peer(stream).sender.write(request.as_bytes());
    guest.run_until_idle();
    stream
}

fn accept(guest: &mut ScriptedGuest) -> Result<u64, u64> {
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.call("fd_fdstat_set_flags", &[listener, 4], b"").unwrap();
    let accepted = guest.get("sock_accept", &[listener, 4], b"");
    guest.close(listener);
    accepted
}

/// The guest has read the whole of the first attempt at a call.
fn begin(guest: &mut ScriptedGuest, number: u64) -> (StreamId, u64) {
    let stream = attempt(guest, ANCHOR, (number, 1), REQUEST);
    let fd = accept(guest).unwrap();
    assert_eq!(guest.read(fd), Ok(REQUEST.into()));
    (stream, fd)
}

/// The whole answer to a repeat, which the guest must not be given.
fn repeat(guest: &mut ScriptedGuest, call: (u64, u8)) -> Result<String, u64> {
    let stream = attempt(guest, OTHER_ANCHOR, call, REQUEST);
    assert_eq!(
        (accept(guest), guest.peer(stream).receiver.ending()),
        (Err(AGAIN), Some(Ending::Clean))
    );
    let answer = guest.peer(stream).read();
    guest.peer(stream).sender.end(Ending::Clean);
    guest.run_until_idle();
    assert_eq!(guest.peer(stream).final_frame, Some(Frame::Release));
    Ok(answer)
}

#[test]
fn the_next_attempt_takes_a_call_over_wherever_its_anchor_died() {
    let (answer_start, answer_rest) = ANSWER.split_at(20);
    // How much of the request has come, and whether the guest has read that.
    for (length, is_read) in [(0, false), (9, false), (9, true), (REQUEST.len(), true)] {
        under_every_disruption(|guest| {
            attempt(guest, ANCHOR, (1, 1), &REQUEST[..length]);
            let fd = accept(guest).unwrap();
            let mut read = if is_read { guest.read(fd).unwrap() } else { String::new() };
            guest.lose_anchor(ANCHOR);
            guest.write(fd, answer_start).unwrap();

            // The second attempt loses its anchor too, sooner than the first did.
            attempt(guest, Boot(0xc), (1, 2), &REQUEST[..length.min(4)]);
            guest.lose_anchor(Boot(0xc));
            let last = attempt(guest, OTHER_ANCHOR, (1, 3), REQUEST);
            read += &guest.read(fd).unwrap_or_default();
            assert_eq!((&*read, guest.read(fd), accept(guest)), (REQUEST, Err(AGAIN), Err(AGAIN)));
            guest.write(fd, answer_rest).unwrap();
            guest.close(fd);
            assert_eq!(guest.peer(last).read(), ANSWER);
            assert_eq!(guest.peer(last).receiver.ending(), Some(Ending::Clean));
        });
    }
}

#[test]
fn a_request_longer_than_a_window_goes_on_at_the_byte_that_the_guest_has_reached() {
    let request = String::from_iter((0..200_000).map(|number| format!("{number:07}")));
    let guest = &mut ScriptedGuest::new();
    let mut stream = attempt(guest, ANCHOR, (1, 1), &request);
    let (fd, mut read) = (accept(guest).unwrap(), String::new());
    for (number, until) in [(2, 300_000), (3, 1_200_000), (4, request.len())] {
        while read.len() < until {
            read += &guest.read(fd).unwrap();
        }
        guest.lose_anchor(stream.anchor);
        stream = attempt(guest, Boot(0x100 + u64::from(number)), (1, number), &request);
    }
    assert!(read == request && guest.read(fd) == Err(AGAIN));
    guest.write(fd, ANSWER).unwrap();
    assert_eq!(guest.peer(stream).read(), ANSWER);
}

#[test]
fn a_parked_call_holds_up_new_code_and_breaks_in_a_fork() {
    let guest = &mut ScriptedGuest::new();
    let (_, fd) = begin(guest, 1);
    guest.lose_anchor(ANCHOR);
    assert_eq!(guest.read(fd), Err(AGAIN));
    let mut handover = Handover::new(Duration::MAX);
    handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
    assert!(!handover.is_asking());

    guest.program = guest.replay_on(&guest.code).unwrap();
    let (spec, world) = (guest.spec.clone(), guest.world.clone());
    guest.program.fork(&spec, &Default::default());
    guest.program.tap_console();
    guest.program.go_live(world, None);
    assert_eq!(guest.read(fd), Err(RESET));
    assert_eq!(guest.run_until_idle(), Step::Blocked { until: None });
}

#[test]
fn a_later_attempt_takes_over_from_a_silent_anchor_and_an_earlier_one_takes_nothing() {
    under_every_disruption(|guest| {
        let (silent, fd) = begin(guest, 1);
        let third = attempt(guest, OTHER_ANCHOR, (1, 3), REQUEST);
        let late = attempt(guest, ANCHOR, (1, 2), REQUEST);
        guest.write(fd, ANSWER).unwrap();
        assert_eq!((guest.peer(third).read(), accept(guest)), (ANSWER.into(), Err(AGAIN)));
        assert!([silent, late].iter().all(|it| guest.peer(*it).final_frame.is_some()));
    });
}

#[test]
fn an_answer_is_given_again_whether_the_anchor_died_before_or_after_it() {
    for dies_first in [true, false] {
        under_every_disruption(|guest| {
            let (first, fd) = begin(guest, 1);
            if dies_first {
                guest.lose_anchor(ANCHOR);
            }
            guest.write(fd, ANSWER).unwrap();
            guest.close(fd);
            if !dies_first {
                assert_eq!(guest.peer(first).read(), ANSWER);
            }
            assert_eq!(
                [repeat(guest, (1, 2)), repeat(guest, (1, 3))],
                [(); 2].map(|()| Ok(ANSWER.into()))
            );
        });
    }
}

#[test]
fn a_call_whose_parent_hung_up_is_answered_again_only_if_its_answer_is_whole() {
    for answer in [ANSWER, "HTTP/1.1 200 OK\r\n\r\nit has no leng", ""] {
        under_every_disruption(|guest| {
            let (first, fd) = begin(guest, 1);
            guest.peer(first).sender.end(Ending::Clean);
            assert_eq!(guest.read(fd), Ok(String::new()));
            guest.write(fd, answer).unwrap();
            guest.close(fd);
            match repeat(guest, (1, 2)) {
                again if answer == ANSWER => assert_eq!(again, Ok(ANSWER.into())),
                again => assert_error(again, "424"),
            }
        });
    }
}

#[test]
fn a_parent_of_level_1_is_told_of_a_call_in_doubt_with_a_502() {
    under_every_disruption(|guest| {
        let (_, fd) = begin(guest, 1);
        guest.close(fd);
        let key = "parent-0123456789abcdef-1".into();
        let opening = Opening::FromParent { key, attempt: 2, interface: FormatLevel::V1 };
        let again = open(guest, OTHER_ANCHOR, opening, REQUEST);
        assert_error(Ok(guest.peer(again).read()), "502");
    });
}

#[test]
fn a_call_that_level_1_may_have_delivered_without_its_key_is_not_run_again() {
    under_every_disruption(|guest| {
        let untagged = |key: &str, attempt| Opening::FromParent {
            key: key.into(),
            attempt,
            interface: FormatLevel::V1,
        };
        let again = open(guest, OTHER_ANCHOR, untagged("parent-1", 2), REQUEST);
        assert_eq!(accept(guest), Err(AGAIN));
        assert_error(Ok(guest.peer(again).read()), "502");
        // This one had found no anchor.
        open(guest, OTHER_ANCHOR, untagged("parent-2", 1), REQUEST);
        assert!(accept(guest).is_ok());
    });
}

#[test]
fn the_half_answer_of_a_child_that_failed_is_not_given_again_as_whole() {
    let entry = r#"(import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
        (func (export "_start") (call $run_commands) (call $exit (i32.const 3)))"#;
    let code = guests::wat_with(&source(entry), &files());
    let guest = &mut ScriptedGuest::running(&code, spec(), Disruption::Nothing);
    let (_, fd) = begin(guest, 1);
    guest.write(fd, "HTTP/1.0 200 OK\r\n\r\nthe first half").unwrap();
    guest.program.deliver(Input::Stdin { bytes: [][..].into(), more: false });
    assert_eq!(guest.run_until_idle(), Step::Exited(3));
    let again = attempt(guest, OTHER_ANCHOR, (1, 2), REQUEST);
    assert_error(Ok(guest.peer(again).read()), "424");
}

#[test]
fn two_attempts_that_differ_are_never_spliced() {
    under_every_disruption(|guest| {
        attempt(guest, ANCHOR, (1, 1), &REQUEST[..9]);
        let fd = accept(guest).unwrap();
        guest.read(fd).unwrap();
        guest.lose_anchor(ANCHOR);
        attempt(guest, OTHER_ANCHOR, (1, 2), &REQUEST.replace("v1", "v2"));
        assert_eq!(guest.read(fd), Err(RESET));
        assert_error(repeat(guest, (1, 3)), "424");
    });
}

#[test]
fn a_blocked_guest_is_told_after_a_minute_that_its_parent_has_not_come_back() {
    under_every_disruption(|guest| {
        let (_, fd) = begin(guest, 1);
        guest.call("fd_fdstat_set_flags", &[fd, 0], b"").unwrap();
        guest.start_read(fd);
        assert_eq!(guest.finish_read(), None);
        guest.world.advance(Duration::from_secs(3600));
        guest.lose_anchor(ANCHOR);
        assert_eq!(guest.finish_read(), None);
        guest.world.advance(Duration::from_millis(1));
        assert!(matches!(guest.run_until_idle(), Step::Blocked { until: Some(_) }));
        guest.world.advance(Duration::from_secs(59));
        assert_eq!(guest.finish_read(), None);
        guest.world.advance(Duration::from_secs(2));
        assert_eq!(guest.finish_read(), Some(Err(RESET)));
        assert_error(repeat(guest, (1, 2)), "424");
    });
}

#[test]
fn what_is_too_long_or_too_old_to_keep_is_in_doubt_and_is_not_run_again() {
    let guest = &mut ScriptedGuest::new();
    for number in 1..=600 {
        let (stream, fd) = begin(guest, number);
        guest.write(fd, ANSWER).unwrap();
        for _ in (0..5).filter(|_| number == 600) {
            guest.write_zeros(fd, 220 << 10).unwrap().unwrap();
            guest.peer(stream).read();
            guest.run_until_idle();
        }
        guest.close(fd);
        guest.peer(stream).read();
    }
    for call in [(1, 2), (600, 2)] {
        assert_error(repeat(guest, call), "424");
    }
    assert_eq!(repeat(guest, (599, 2)), Ok(ANSWER.into()));
    // Its first attempt never came.
    attempt(guest, OTHER_ANCHOR, (601, 2), REQUEST);
    assert!(accept(guest).is_ok());

    for _ in 0..2 {
        guest.world.advance(Duration::from_secs(601));
        guest.call("clock_time_get", &[1, 0, OUT], b"").unwrap();
    }
    assert_error(repeat(guest, (599, 3)), "424");
}

#[test]
fn new_code_is_not_given_a_call_that_the_old_code_has_had() {
    const STATE: &str = "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\nContent-Length: 0\r\n\r\n";
    let (old, new) = (&mut ScriptedGuest::new(), &mut ScriptedGuest::new());
    let (_, fd) = begin(old, 1);
    old.lose_anchor(ANCHOR);
    old.write(fd, ANSWER).unwrap();
    old.close(fd);

    let mut handover = Handover::new(Duration::from_secs(120));
    handover.advance(&mut old.program, true, Duration::ZERO).unwrap();
    let fd = accept(old).unwrap();
    old.write(fd, STATE).unwrap();
    let legacy = handover.advance(&mut old.program, true, Duration::ZERO).unwrap().unwrap();
    let mut takeover = Takeover::begin(&mut new.program, &legacy).unwrap();
    takeover.advance(&mut new.program).unwrap();
    let fd = accept(new).unwrap();
    new.read(fd).unwrap();
    new.write(fd, STATE).unwrap();
    takeover.advance(&mut new.program).unwrap();
    assert!(takeover.is_done());
    assert_error(repeat(new, (1, 2)), "424");
}

#[test]
fn a_call_that_many_have_overtaken_is_delivered_unless_a_later_attempt_was() {
    let guest = &mut ScriptedGuest::new();
    for call in [(1, 2)].into_iter().chain((3..600).map(|number| (number, 1))) {
        let stream = attempt(guest, ANCHOR, call, REQUEST);
        let fd = accept(guest).unwrap();
        guest.write(fd, ANSWER).unwrap();
        guest.close(fd);
        guest.peer(stream).read();
    }
    assert_error(repeat(guest, (1, 1)), "424");
    let (_, fd) = begin(guest, 2);
    guest.crash(Duration::from_secs(1));
    guest.write(fd, ANSWER).unwrap();
    guest.close(fd);
    guest.disruption = Disruption::Move;
    assert_eq!(repeat(guest, (2, 2)), Ok(ANSWER.into()));
    assert_error(repeat(guest, (1, 1)), "424");
}
