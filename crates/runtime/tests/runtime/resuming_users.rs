//! When a user who can resume is absent, and when it is given up.

use std::time::Duration;

use driftwood_protocol::stream::{Claim, Ending, Failure, Opening};
use driftwood_protocol::{Frame, StreamId};
use driftwood_runtime::{Input, Step};

use crate::rig::ANCHOR;
use crate::scripted::*;

const HEAD: &str = "HTTP/1.1 200 OK\r\n\r\n";
const PIECE_BYTES: u64 = 200_000;

fn claim(guest: &mut ScriptedGuest, attempt: u32) -> StreamId {
    let claim = Claim { attempt, is_new: true, window_ms: 120_000, ..Claim::default() };
    guest.connect_as(
        ANCHOR,
        Opening::Resumable { claim, request: b"GET / HTTP/1.1\r\n\r\n"[..].into() },
    )
}

fn answered(guest: &mut ScriptedGuest) -> (StreamId, u64) {
    let user = claim(guest, 1);
    let listener = guest.get("listen", &[], b"").unwrap();
    let fd = guest.get("sock_accept", &[listener, 0], b"").unwrap();
    guest.write(fd, HEAD).unwrap();
    (user, fd)
}

fn lose(guest: &mut ScriptedGuest, user: StreamId, failure: Failure) {
    guest.peers.remove(&user);
    guest.program.deliver(Input::Frame(user, Frame::Reset(failure)));
    guest.run_until_idle();
}

fn blocked_on_a_slow_reader() -> (ScriptedGuest, StreamId) {
    let mut guest = ScriptedGuest::new();
    let (user, fd) = answered(&mut guest);
    while guest.write_zeros(fd, PIECE_BYTES).is_some() {}
    (guest, user)
}

#[test]
fn a_slow_reader_that_changes_its_socket_is_never_absent() {
    let (mut guest, user) = blocked_on_a_slow_reader();
    lose(&mut guest, user, Failure::Unknown);
    assert!(guest.outcome().is_none() && guest.sleeper().is_none());
    let user = claim(&mut guest, 2);
    guest.world.advance(Duration::from_secs(60));
    assert!(guest.outcome().is_none() && !guest.program.has_absent_users());
    assert!(guest.peer(user).read().starts_with(HEAD));
    assert!(matches!(guest.outcome(), Some(Ok(_))));
}

#[test]
fn a_slow_reader_that_stays_away_holds_the_guest_up_for_ten_seconds_and_a_silent_one_no_longer() {
    for (failure, seconds) in [(Failure::Unknown, 10), (Failure::AnchorLost, 0)] {
        let (mut guest, user) = blocked_on_a_slow_reader();
        lose(&mut guest, user, failure);
        assert!(matches!(guest.run_until_idle(), Step::Blocked { until: Some(_) }));
        guest.world.advance(Duration::from_secs(seconds));
        assert!(matches!(guest.outcome(), Some(Ok(_))) && guest.program.has_absent_users());
    }
}

#[test]
fn a_slow_reader_has_as_long_when_its_anchor_dies_and_other_users_are_lost_at_once() {
    let mut guest = ScriptedGuest::new();
    let (_, fd) = answered(&mut guest);
    guest.connect_as(ANCHOR, Opening::Ingress);
    while guest.write_zeros(fd, PIECE_BYTES).is_some() {}
    assert_eq!(guest.program.attach(ANCHOR).streams.len(), 2);
    for _ in 0..2 {
        guest.lose_anchor(ANCHOR);
        assert!(guest.outcome().is_none() && !guest.program.has_absent_users());
        assert_eq!(guest.program.attach(ANCHOR).streams.len(), 1);
        guest.world.advance(Duration::from_secs(5));
    }
    assert!(matches!(guest.outcome(), Some(Ok(_))) && guest.program.has_absent_users());
    guest.lose_anchor(ANCHOR);
    guest.run_until_idle();
    assert_eq!(guest.program.anchors().count(), 0);
}

#[test]
fn no_connection_of_the_original_is_taken_up_at_a_program_from_a_backup() {
    for (is_absent, confirmed_bytes) in [(false, 1), (true, 1), (true, PIECE_BYTES)] {
        under_every_disruption(|guest| {
            let (user, fd) = answered(guest);
            guest.write_zeros(fd, confirmed_bytes).unwrap().unwrap();
            guest.peer(user).read();
            guest.run_until_idle();
            if is_absent {
                lose(guest, user, Failure::AnchorLost);
            }
            guest.program.doubt_unsent();
            guest.lose_anchor(ANCHOR);
            assert_eq!(guest.write(fd, "more"), Err(RESET));
            let user = claim(guest, 9);
            guest.run_until_idle();
            assert_eq!(guest.peer(user).final_frame, Some(Frame::Reset(Failure::Aborted)));
        });
    }
}

#[test]
fn a_program_that_is_ending_sends_all_that_a_user_is_owed() {
    let (mut guest, _) = blocked_on_a_slow_reader();
    let bytes = std::iter::from_fn(|| guest.program.poll_last_output()).map(|it| match it {
        (_, Frame::Data { bytes, .. }) => bytes.len(),
        _ => 0,
    });
    assert_eq!(bytes.sum::<usize>(), 2 << 20);
}

#[test]
fn a_first_request_that_was_repeated_is_refused_however_late_it_comes() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    for number in 0..300u128 {
        let (name, attempt) = (number.to_le_bytes(), if number == 0 { 2 } else { 1 });
        let claim = Claim { name, attempt, is_new: true, window_ms: 1_000, ..Claim::default() };
        let user = guest.connect_as(ANCHOR, Opening::Resumable { claim, request: [][..].into() });
        let fd = guest.get("sock_accept", &[listener, 0], b"").unwrap();
        lose(guest, user, Failure::PeerLost);
        guest.close(fd);
        guest.world.advance(Duration::from_secs(60));
    }
    guest.world.advance(Duration::from_secs(60));
    let late = claim(guest, 1);
    guest.run_until_idle();
    assert_eq!(guest.peer(late).final_frame, Some(Frame::Reset(Failure::Aborted)));
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn a_refusal_tells_an_anchor_that_no_connection_is_left_to_take_up() {
    for has_user in [true, false] {
        let guest = &mut ScriptedGuest::new();
        if has_user {
            answered(guest);
        }
        let claim = Claim { name: [1; 16], attempt: 2, ..Claim::default() };
        let user = guest.connect_as(ANCHOR, Opening::Resumable { claim, request: [][..].into() });
        guest.run_until_idle();
        let refusal = if has_user { Frame::Reset(Failure::Aborted) } else { Frame::Release };
        assert_eq!(guest.peer(user).final_frame, Some(refusal));
    }
}

#[test]
fn a_goodbye_is_acknowledged_before_the_guest_has_read_up_to_it_and_the_input_then_needs_no_anchor()
{
    let mut guest = ScriptedGuest::new();
    let (user, fd) = answered(&mut guest);
    guest.peer(user).sender.write(b"body");
    guest.peer(user).sender.end(Ending::Clean);
    guest.write(fd, "answer").unwrap();
    assert!(guest.peer(user).sender.is_finished());
    guest.lose_anchor(ANCHOR);
    guest.run_until_idle();
    assert_eq!(guest.read(fd), Ok("GET / HTTP/1.1\r\n\r\nbody".into()));
    assert_eq!(guest.read(fd), Ok(String::new()));
}

#[test]
fn a_busy_program_tells_a_repeated_request_that_it_has_had_from_one_that_it_has_not() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    let mut is_served = |name: u128, attempt| {
        let name = name.to_le_bytes();
        let claim = Claim { name, attempt, is_new: true, window_ms: 120_000, ..Claim::default() };
        let user =
            guest.connect_as(ANCHOR, Opening::Resumable { claim, request: b"GET"[..].into() });
        guest.world.advance(Duration::from_millis(5));
        guest.run_until_idle();
        let is_refused = guest.peer(user).final_frame.is_some();
        if !is_refused {
            let fd = guest.get("sock_accept", &[listener, 0], b"").unwrap();
            lose(guest, user, Failure::PeerLost);
            guest.close(fd);
        }
        !is_refused
    };
    assert!((1..17_000).all(|name| is_served(name, 1)));
    assert_eq!([is_served(1, 2), is_served(0, 2)], [false, true]);
    guest.replay_on(&guest.code).unwrap();
}
