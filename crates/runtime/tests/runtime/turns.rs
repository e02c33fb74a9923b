//! Where turns begin and end, and that nothing which happens to a program changes that.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Ending, Opening};
use driftwood_protocol::turn::Cause::{self, *};
use driftwood_protocol::{FormatLevel, Frame, Serial, StreamId};
use driftwood_runtime::{Handover, Input, Takeover, World};

use crate::clocks::{MONOTONIC, SECOND, poll, timer};
use crate::effects::{ANSWER, REQUEST};
use crate::rig::{ANCHOR, FakeWorld, OTHER_ANCHOR, Rig, egress, spec};
use crate::scripted::*;
use crate::sockets::accept;
use crate::{alarms, guests};

const UNDER_WAY: bool = true;
const FINISHED: bool = false;

#[track_caller]
fn assert_turn(guest: &mut Rig, number: u64, cause: Cause, is_under_way: bool) {
    guest.run_until_idle();
    let turn = guest.program.last_turn().expect("it has had no turn");
    assert_eq!((turn.number.0, turn.cause, turn.is_under_way()), (number, cause, is_under_way));
    assert_eq!(guest.program.is_idle(), !is_under_way);
    assert_eq!(guest.replay_on(&guest.code).unwrap().last_turn(), Some(turn));
}

pub fn open_websocket(guest: &mut ScriptedGuest) -> (StreamId, u64) {
    let (user, fd) = accept(guest);
    guest.peer(user).sender.write(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
    guest.read(fd).unwrap();
    guest.write(fd, "HTTP/1.1 101 \r\n\r\n").unwrap();
    (user, fd)
}

fn accept_next(guest: &mut ScriptedGuest) -> u64 {
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.get("sock_accept", &[listener, 0], b"").unwrap()
}

/// The guest sleeps for a second, and then makes this write with no other input.
pub fn write_after_a_timer(guest: &mut ScriptedGuest, fd: u64, text: &str) {
    poll(guest, &[timer(MONOTONIC, SECOND, false)]);
    guest.queue_call("fd_write", &[fd, IOVEC, 1, OUT], (DATA, text.len() as u64), text.as_bytes());
    guest.run_until_idle();
    guest.world.advance(2 * SECOND);
    guest.outcome().unwrap().unwrap();
}

#[test]
fn a_turn_lasts_until_its_request_is_answered_and_its_effects_are_over_and_other_input_joins_it() {
    under_every_disruption(|guest| {
        assert_eq!(guest.program.last_turn(), None);
        let (_, first) = accept(guest);
        let model = guest.connect("model:80").unwrap();
        guest.write(model, REQUEST).unwrap();
        let (_, second) = accept(guest);
        for fd in [first, second] {
            guest.write(fd, ANSWER).unwrap();
            guest.close(fd);
            assert_turn(guest, 1, Request, UNDER_WAY);
        }
        guest.peer(egress(ANCHOR, 1)).sender.write(ANSWER.as_bytes());
        assert_turn(guest, 1, Request, UNDER_WAY);
        // It never reads that answer.
        guest.peer(egress(ANCHOR, 1)).sender.end(Ending::Clean);
        assert_turn(guest, 1, Request, FINISHED);

        accept(guest);
        assert_turn(guest, 2, Request, UNDER_WAY);
        guest.lose_anchor(ANCHOR);
        assert_turn(guest, 2, Request, FINISHED);
    });
}

#[test]
fn a_turn_has_the_time_and_the_position_of_its_cause_and_its_embedder_is_told_of_each_change_once()
{
    let guest = &mut ScriptedGuest::new();
    guest.world.advance(60 * SECOND);
    let (calls, at) = (guest.program.calls(), guest.world.wall());
    let (_, fd) = accept(guest);
    let begun = guest.program.take_turn().unwrap();
    assert_eq!((begun.calls, begun.at_ms.into(), begun.took_ms), (calls, at.as_millis(), None));
    assert_eq!(guest.program.take_turn(), None);
    guest.world.advance(3 * SECOND);
    guest.close(fd);
    assert_eq!(guest.program.take_turn().unwrap().took_ms, Some(3_000));
    assert_eq!(guest.sleeper().unwrap().last_turn(), guest.program.last_turn());
}

#[test]
fn a_message_begins_a_turn_that_lasts_until_it_is_whole_and_a_ping_begins_none() {
    under_every_disruption(|guest| {
        let (user, fd) = open_websocket(guest);
        guest.peer(user).sender.write(b"\x09\x01a");
        guest.read(fd).unwrap();
        guest.write(fd, "\x0a\x01a").unwrap();
        write_after_a_timer(guest, fd, "\x09\x00");
        assert_turn(guest, 1, Request, FINISHED);

        guest.start_read(fd);
        guest.peer(user).sender.write(b"\x01\x02a");
        assert_turn(guest, 2, Message, UNDER_WAY);
        guest.start_read(fd);
        guest.peer(user).sender.write(b"b\x80\x00");
        assert_turn(guest, 2, Message, FINISHED);
    });
}

#[test]
fn a_timer_begins_a_turn_only_if_the_guest_then_answers_or_calls_and_it_begins_before_the_timer() {
    under_every_disruption(|guest| {
        let (_, fd) = accept(guest);
        guest.write(fd, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n").unwrap();
        write_after_a_timer(guest, fd, ": keepalive\n\n");
        assert_turn(guest, 1, Request, FINISHED);

        // It reads its command, and waits in the next call.
        let waits_at = guest.program.calls() + 1;
        write_after_a_timer(guest, fd, "data: tick\n\n");
        assert_turn(guest, 2, Timer, FINISHED);
        assert_eq!(guest.program.last_turn().unwrap().calls, waits_at);

        let model = guest.connect("model:80").unwrap();
        write_after_a_timer(guest, model, REQUEST);
        assert_turn(guest, 3, Timer, UNDER_WAY);
    });
}

#[test]
fn a_subscription_to_events_keeps_no_turn_open_and_any_other_get_does() {
    for (accept_header, is_under_way) in [("text/event-stream", FINISHED), ("*/*", UNDER_WAY)] {
        under_every_disruption(|guest| {
            let (_, user) = accept(guest);
            let server = guest.connect("model:80").unwrap();
            let request =
                format!("GET / HTTP/1.1\r\nHost: model\r\nAccept: {accept_header}\r\n\r\n");
            guest.write(server, &request).unwrap();
            guest.write(user, ANSWER).unwrap();
            guest.close(user);
            assert_turn(guest, 1, Request, is_under_way);

            let head = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: 1\n\n";
            guest.peer(egress(ANCHOR, 1)).sender.write(head);
            guest.read(server).unwrap();
            assert_turn(guest, 1, Request, is_under_way);
        });
    }
}

#[test]
fn a_server_that_sleeps_without_listening_is_still_in_its_turn() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.queue_call("sock_accept", &[listener, 0, OUT], (0, 0), b"");
    assert_eq!(guest.outcome(), None);
    guest.connect_user();
    let fd = guest.outcome().unwrap().unwrap().word(OUT);
    guest.queue_call("fd_close", &[fd], (0, 0), b"");
    poll(guest, &[timer(MONOTONIC, SECOND, false)]);
    assert_turn(guest, 1, Request, UNDER_WAY);
    guest.world.advance(2 * SECOND);
    assert_turn(guest, 1, Request, FINISHED);
}

#[test]
fn a_failure_begins_a_turn_that_is_never_finished_and_a_clean_exit_begins_none() {
    let exit = |code| format!("(call $exit (i32.const {code}))");
    for (end, is_turn) in [(exit(0), false), (exit(3), true), ("unreachable".into(), true)] {
        let code = guests::wat(&format!(
            r#"(module
                (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
                (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
                (import "wasi_snapshot_preview1" "sched_yield" (func $yield (result i32)))
                (memory (export "memory") 1)
                (func (export "_start")
                    (drop (call $yield))
                    (i64.store (i32.const 88) (i64.const 1000000))
                    (drop (call $poll (i32.const 64) (i32.const 128) (i32.const 1) (i32.const 16)))
                    {end}))"#
        ));
        let mut rig = Rig::new(&code, spec(), FakeWorld::frozen());
        rig.run_until_idle();
        rig.world.advance(SECOND);
        while rig.step() == Ok(driftwood_runtime::Step::Yielded) {}
        let turn = rig.replay_on(&code).unwrap().last_turn();
        let expected = is_turn.then_some((Timer, 1, None));
        assert_eq!(turn.map(|it| (it.cause, it.calls, it.took_ms)), expected, "{end}");
    }
}

#[test]
fn an_alarm_begins_a_turn_and_setting_one_does_not() {
    under_every_disruption(|guest| {
        alarms::set(guest, "a", alarms::NINE);
        assert_eq!(guest.program.last_turn(), None);
        guest.world.advance(3600 * SECOND);
        assert_turn(guest, 1, Alarm, UNDER_WAY);
        assert_eq!(alarms::rings(guest), ["a"]);
        assert_turn(guest, 1, Alarm, FINISHED);
    });
}

#[test]
fn a_barred_alarm_waits_for_leave_unless_it_would_join_a_turn() {
    let guest = &mut ScriptedGuest::new();
    alarms::set(guest, "a", alarms::NINE);
    guest.program.bar_alarms();
    guest.world.advance(3600 * SECOND);
    guest.run_until_idle();
    assert!(guest.program.has_waiting_alarm() && guest.program.last_turn().is_none());
    guest.program.allow_alarm();
    assert_turn(guest, 1, Alarm, UNDER_WAY);
    alarms::set(guest, "b", alarms::NINE);
    assert_eq!(alarms::rings(guest), ["a", "b"]);
}

#[test]
fn the_host_answers_a_ping_from_before_a_restore_and_that_begins_no_turn() {
    const PONG: &[u8] = b"\x8a\x81\0\0\0\0a";
    under_every_disruption(|guest| {
        let (user, fd) = open_websocket(guest);
        guest.queue_call("fd_write", &[fd, IOVEC, 1, OUT], (DATA, 3), b"\x89\x01a");
        guest.outcome().unwrap().unwrap();
        guest.run_until_idle();
        assert!(guest.program.answer_ping(user));
        guest.run_until_idle();
        guest.start_read(fd);
        let page = guest.outcome().unwrap().unwrap();
        assert_eq!(page.bytes(DATA, page.word(OUT)), PONG);
        assert_turn(guest, 1, Request, FINISHED);
        guest.peer(user).sender.write(b"\x01\x01c");
        assert_eq!(guest.read(fd).unwrap(), "\x01\x01c");
    });
}

#[test]
fn the_host_answers_a_ping_once_for_a_user_whose_input_waits_unless_the_user_has() {
    let guest = &mut ScriptedGuest::new();
    let (user, fd) = open_websocket(guest);
    assert!(!guest.program.answer_ping(user));
    for payload in *b"ab" {
        let ping = [0x89, 1, payload];
        guest.queue_call("fd_write", &[fd, IOVEC, 1, OUT], (DATA, 3), &ping);
        guest.outcome().unwrap().unwrap();
        guest.run_until_idle();
        let pong = [0x8a, 0x81, 0, 0, 0, 0, payload];
        if payload == b'a' {
            assert_eq!([(); 2].map(|()| guest.program.answer_ping(user)), [true, false]);
        } else {
            guest.peer(user).sender.write(&pong);
        }
        guest.run_until_idle();
        guest.start_read(fd);
        let page = guest.outcome().unwrap().unwrap();
        assert_eq!(page.bytes(DATA, page.word(OUT)), pong);
        assert!(!guest.program.answer_ping(user));
        assert_turn(guest, 1, Request, FINISHED);
    }
    guest.peer(user).sender.write(b"\x01\x01c");
    assert_eq!(guest.read(fd).unwrap(), "\x01\x01c");
}

#[test]
fn an_input_can_be_asked_about_before_it_is_admitted_and_a_repeat_begins_no_turn() {
    let guest = &mut ScriptedGuest::new();
    let (user, _) = open_websocket(guest);
    let offset = guest.program.attach(ANCHOR).streams[0].progress.offset;
    let data =
        |bytes: &'static [u8]| Input::Frame(user, Frame::Data { offset, bytes: bytes.into() });
    let open = |opening: &Opening| {
        let id = StreamId { anchor: OTHER_ANCHOR, serial: Serial::Ingress(99) };
        Input::Frame(id, Frame::Open(Box::new(opening.clone())))
    };
    let key = "parent-0123456789abcdef-1";
    let call =
        |attempt| Opening::FromParent { key: key.into(), attempt, interface: FormatLevel::V2 };
    let resumable = |attempt| Opening::Resumable {
        claim: Claim { attempt, is_new: true, window_ms: 9_000, ..Claim::default() },
        request: b"GET / HTTP/1.1\r\n\r\n"[..].into(),
    };
    let message = data(b"\x89\x00\x81\x01a");
    let inputs = [
        message.clone(),
        data(b"\x89\x01a"),
        open(&Opening::Ingress),
        open(&call(1)),
        open(&resumable(1)),
    ];
    let causes =
        |guest: &ScriptedGuest| inputs.each_ref().map(|it| guest.program.turn_begun_by(it));
    assert_eq!(causes(guest), [Some(Message), None, Some(Request), Some(Parent), Some(Request)]);
    let sleeper = guest.sleeper().unwrap();
    let asleep = inputs.each_ref().map(|input| {
        let Input::Frame(stream, frame) = input else { unreachable!() };
        sleeper.turn_begun_by(*stream, frame)
    });
    assert_eq!(asleep, causes(guest));

    guest.connect_as(ANCHOR, call(1));
    assert_turn(guest, 2, Parent, UNDER_WAY);
    assert_eq!(causes(guest), [None; 5], "each would join");
    guest.connect_as(ANCHOR, resumable(1));
    guest.program.deliver(message);
    for _ in 0..2 {
        let fd = accept_next(guest);
        guest.write(fd, "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n").unwrap();
    }
    assert_turn(guest, 2, Parent, FINISHED);
    for repeat in [inputs[0].clone(), open(&call(2)), open(&resumable(2))] {
        assert_eq!(guest.program.turn_begun_by(&repeat), None, "{repeat:?}");
    }
}

#[test]
fn new_code_counts_on_from_the_old_and_the_upgrade_itself_is_no_turn() {
    const ACCEPTED: &str = "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\nContent-Length: 0\r\n\r\n";
    let (old, new) = (&mut ScriptedGuest::new(), &mut ScriptedGuest::new());
    for _ in 0..2 {
        let (_, fd) = accept(old);
        old.close(fd);
    }
    let mut handover = Handover::new(Duration::MAX);
    handover.advance(&mut old.program, true, Duration::ZERO).unwrap();
    let fd = accept_next(old);
    old.write(fd, ACCEPTED).unwrap();
    let legacy = handover.advance(&mut old.program, true, Duration::ZERO).unwrap().unwrap();

    let mut takeover = Takeover::begin(&mut new.program, &legacy).unwrap();
    let fd = accept_next(new);
    new.read(fd).unwrap();
    new.write(fd, ACCEPTED).unwrap();
    takeover.advance(&mut new.program).unwrap();
    assert!(takeover.is_done());
    assert_turn(new, 2, Request, FINISHED);
    new.crash(Duration::ZERO);
    new.connect_as(OTHER_ANCHOR, Opening::Ingress);
    assert_turn(new, 3, Request, UNDER_WAY);
}
