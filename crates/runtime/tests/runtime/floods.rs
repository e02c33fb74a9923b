//! One program that is sent more requests than it can answer.

use std::time::Duration;

use driftwood_protocol::stream::Failure;
use driftwood_protocol::timeouts::{FLOODED_WAIT_MAX, STALL_MAX, UNACCEPTED_WAIT_MAX};
use driftwood_protocol::{Frame, StreamId};
use driftwood_runtime::Input;

use crate::clocks::SECOND;
use crate::rig::{ANCHOR, FakeWorld, Rig, spec};
use crate::scripted::*;

const REFUSAL: Option<Frame> = Some(Frame::Reset(Failure::Unreachable));

/// A guest that accepts every user at once, and then works for ever.
fn busy_guest() -> Rig {
    let code = crate::guests::wat(
        r#"(module
            (import "driftwood" "listen" (func $listen (param i32) (result i32)))
            (import "wasi_snapshot_preview1" "fd_fdstat_set_flags" (func $flags (param i32 i32) (result i32)))
            (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
            (memory (export "memory") 1)
            (func (export "_start")
                (drop (call $listen (i32.const 0)))
                (drop (call $flags (i32.load (i32.const 0)) (i32.const 4)))
                (loop (drop (call $accept (i32.load (i32.const 0)) (i32.const 0) (i32.const 8))) (br 0))))"#,
    );
    Rig::new(&code, spec(), FakeWorld::frozen())
}

fn work_for(rig: &mut Rig, time: Duration) {
    for _ in 0..time.as_secs() {
        rig.world.advance(SECOND);
        let calls = rig.program.calls();
        while rig.program.calls() < calls + 100 {
            rig.step().unwrap();
        }
        rig.step().unwrap();
    }
}

fn is_admitted(rig: &Rig, user: StreamId) -> bool {
    rig.program.attach(ANCHOR).streams.iter().any(|it| it.serial == user.serial)
}

fn end(rig: &mut Rig, user: StreamId) {
    rig.program.deliver(Input::Frame(user, Frame::Reset(Failure::PeerLost)));
}

#[test]
fn a_flooded_guest_gets_a_request_for_each_that_ends_and_the_rest_are_refused_unseen() {
    let rig = &mut busy_guest();
    work_for(rig, 3 * SECOND);
    let users = Vec::from_iter((0..30).map(|_| rig.connect_user()));
    let admitted = |rig: &Rig| users.iter().filter(|it| is_admitted(rig, **it)).count();
    work_for(rig, SECOND);
    for (ended, user) in users.iter().enumerate().take(9) {
        assert!((8..=9).contains(&admitted(rig)), "{} after {ended}", admitted(rig));
        assert!(users.iter().all(|it| rig.peer(*it).final_frame.is_none()));
        end(rig, *user);
        work_for(rig, SECOND);
    }
    let later = rig.connect_user();
    work_for(rig, FLOODED_WAIT_MAX - 9 * SECOND);
    assert!(users[19..].iter().all(|it| rig.peer(*it).final_frame == REFUSAL));
    assert_eq!(rig.peer(later).final_frame, None);
    // No successor takes a refused request for a new one.
    assert!(rig.replay_on(&rig.code).unwrap().attach(ANCHOR).accepted >= 30);
}

#[test]
fn quick_requests_reach_a_busy_guest_that_holds_many_long_polls() {
    let rig = &mut busy_guest();
    (0..20).for_each(|_| _ = rig.connect_user());
    work_for(rig, 3 * SECOND);
    for _ in 0..5 {
        let quick = rig.connect_user();
        work_for(rig, SECOND);
        assert!(is_admitted(rig, quick));
        end(rig, quick);
    }
    let [poll, quick] = [(); 2].map(|()| rig.connect_user());
    work_for(rig, 4 * SECOND);
    assert!(is_admitted(rig, poll) && is_admitted(rig, quick));
}

#[test]
fn a_flooded_guest_is_still_flooded_after_a_move() {
    let rig = &mut busy_guest();
    (0..8).for_each(|_| _ = rig.connect_user());
    work_for(rig, SECOND);
    rig.crash(SECOND);
    let users = Vec::from_iter((0..20).map(|_| rig.connect_user()));
    work_for(rig, SECOND);
    assert_eq!(users.iter().filter(|it| is_admitted(rig, **it)).count(), 1);
}

#[test]
fn a_stall_of_a_flooded_guest_refuses_nobody() {
    let rig = &mut busy_guest();
    work_for(rig, 3 * SECOND);
    let users = Vec::from_iter((0..20).map(|_| rig.connect_user()));
    work_for(rig, SECOND);
    rig.world.advance(STALL_MAX);
    work_for(rig, SECOND);
    assert!(!is_admitted(rig, users[19]) && rig.peer(users[19]).final_frame.is_none());
}

#[test]
fn a_guest_that_waits_gets_every_request_however_many_it_owes() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    for _ in 0..20 {
        let user = guest.connect_user();
        guest.get("sock_accept", &[listener, 0], b"").unwrap();
        guest.world.advance(STALL_MAX);
        assert_eq!(guest.peer(user).final_frame, None);
    }
}

#[test]
fn requests_that_a_guest_takes_too_slowly_are_refused_in_its_backlog() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    let users = [(); 3].map(|()| guest.connect_user());
    guest.run_until_idle();
    guest.world.advance(STALL_MAX);
    guest.run_until_idle();
    assert!(users.iter().all(|it| guest.peer(*it).final_frame.is_none()), "no line has formed");

    let later = guest.connect_user();
    guest.peer(later).sender.write(b"later");
    guest.get("sock_accept", &[listener, 0], b"").unwrap();
    guest.world.advance(UNACCEPTED_WAIT_MAX - SECOND);
    guest.run_until_idle();
    assert_eq!(users.map(|it| guest.peer(it).final_frame.clone()), [None, REFUSAL, REFUSAL]);
    guest.crash(SECOND);
    let next = guest.get("sock_accept", &[listener, 0], b"").unwrap();
    assert_eq!(guest.read(next), Ok("later".into()));
}
