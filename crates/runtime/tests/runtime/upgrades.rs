//! When old code may hand over, and when new code has taken over.

use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::stream::{Claim, Opening};
use driftwood_protocol::upgrade::{NotUpgraded, STATE_BYTES_MAX};
use driftwood_protocol::{FileLimits, Retry, Spec, StreamId};
use driftwood_runtime::{CHUNK_BYTES_MAX, Handover, Input, Takeover};

use crate::rig::{ANCHOR, DISRUPTIONS, OTHER_ANCHOR, egress, spec};
use crate::scripted::*;
use crate::sockets::accept;

const WAIT: Duration = Duration::from_secs(120);
const STATE_BYTES: u64 = 1 << 20;
const ACCEPTED: &str = "HTTP/1.1 200 OK\r\nDriftwood-State: 1\r\n";

fn accept_call(guest: &mut ScriptedGuest) -> u64 {
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.get("sock_accept", &[listener, 0], b"").unwrap()
}

fn write_all_zeros(guest: &mut ScriptedGuest, fd: u64, mut count: u64) {
    while count > 0 {
        count -= guest.write_zeros(fd, count.min(1 << 20)).unwrap().unwrap();
    }
}

/// The guest is asked for its state only once `peer` has read what it has been sent.
fn assert_waits_for(guest: &mut ScriptedGuest, peer: StreamId) {
    let mut handover = Handover::new(WAIT);
    assert_eq!(handover.advance(&mut guest.program, true, Duration::ZERO), Ok(None));
    assert!(!handover.is_asking(), "the guest may hold output that the host had no room for");

    let receiver = &mut guest.peer(peer).receiver;
    receiver.consume(receiver.unread().len());
    guest.run_until_idle();
    assert_eq!(handover.advance(&mut guest.program, true, Duration::ZERO), Ok(None));
    assert!(handover.is_asking());
}

#[test]
fn old_code_is_not_asked_while_a_user_is_behind_with_its_messages() {
    let guest = &mut ScriptedGuest::new();
    let (user, fd) = accept(guest);
    guest.peer(user).sender.write(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
    guest.read(fd).unwrap();
    guest.write(fd, "HTTP/1.1 101 \r\n\r\n").unwrap();
    // The host has room left, but not for another message of this size.
    for _ in 0..4 {
        guest.get("fd_write", &[fd, IOVEC, 1], &[0x82, 126, 0xe0, 0]).unwrap();
        write_all_zeros(guest, fd, 0xe000);
    }
    assert_waits_for(guest, user);
}

#[test]
fn old_code_is_not_asked_while_a_server_is_behind_with_a_raw_upload() {
    let guest = &mut ScriptedGuest::new();
    let fd = guest.connect("cache:6379").unwrap();
    write_all_zeros(guest, fd, 256 << 10);
    assert_waits_for(guest, egress(ANCHOR, 1));
}

/// A guest that has been asked for its state, and has sent the head of its answer.
fn begin_to_hand_over() -> (ScriptedGuest, Handover, u64) {
    let (mut guest, mut handover) = (ScriptedGuest::new(), Handover::new(WAIT));
    handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
    let fd = accept_call(&mut guest);
    guest.write(fd, &format!("{ACCEPTED}Content-Length: {STATE_BYTES}\r\n\r\n")).unwrap();
    (guest, handover, fd)
}

#[test]
fn a_state_does_not_count_if_the_workspace_has_changed_since_it_began_to_be_given() {
    for (path, counts) in [("tmp/a", true), ("workspace/a", false)] {
        let spec = Spec { file_limits: FileLimits::MAX, ..spec() };
        let (mut guest, mut handover) =
            (ScriptedGuest::with(spec, DISRUPTIONS[0]), Handover::new(WAIT));
        handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
        let fd = accept_call(&mut guest);
        guest.write(fd, &format!("{ACCEPTED}Content-Length: 0\r\n\r\n")).unwrap();
        guest
            .call("path_create_directory", &[3, DATA, path.len() as u64], path.as_bytes())
            .unwrap();
        let legacy = handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
        assert_eq!(legacy.is_some(), counts, "{path}");
    }
}

#[test]
fn no_timer_can_come_due_while_old_code_works_on_its_answer() {
    let (mut guest, handover, _) = begin_to_hand_over();
    let clock = |guest: &mut ScriptedGuest| {
        guest.world.advance(Duration::from_secs(1));
        guest.get("clock_time_get", &[1, 0], b"").unwrap()
    };
    let asked_at = clock(&mut guest);
    assert!(clock(&mut guest) < asked_at + 1_000);
    handover.call_off(&mut guest.program);
    assert!(clock(&mut guest) >= asked_at + 2_000_000_000);
}

#[test]
fn the_clock_moves_again_for_a_handler_that_keeps_reading_it() {
    let (mut guest, _handover, _) = begin_to_hand_over();
    let [first, .., last] = [(); 7].map(|()| {
        guest.world.advance(Duration::from_secs(1));
        guest.get("clock_time_get", &[1, 0], b"").unwrap()
    });
    assert!(last >= first + 6_000_000_000);
}

#[test]
fn a_handler_may_write_files_before_it_answers_unless_something_else_has_woken_the_guest() {
    for (path, is_woken) in [("workspace/a", false), ("workspace/a", true), ("tmp/a", true)] {
        let spec = Spec { file_limits: FileLimits::MAX, ..spec() };
        let (mut guest, mut handover) =
            (ScriptedGuest::with(spec, DISRUPTIONS[0]), Handover::new(WAIT));
        guest.connect("cache:6379").unwrap();
        handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
        let fd = accept_call(&mut guest);
        if is_woken {
            guest.peer(egress(ANCHOR, 1)).sender.write(b"news");
        }
        guest
            .call("path_create_directory", &[3, DATA, path.len() as u64], path.as_bytes())
            .unwrap();
        guest.write(fd, &format!("{ACCEPTED}Content-Length: 0\r\n\r\n")).unwrap();
        let legacy = handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
        assert_eq!(legacy.is_none(), is_woken, "{path}");
    }
}

#[test]
fn old_code_that_trickles_its_state_does_not_hold_up_its_users_for_ever() {
    let (mut guest, mut handover, fd) = begin_to_hand_over();
    let refusal = (0..60).find_map(|second| {
        guest.write(fd, ".").unwrap();
        handover.advance(&mut guest.program, true, Duration::from_secs(second)).err()
    });
    assert!(matches!(refusal, Some(NotUpgraded::Refused(why)) if why.contains("too long")));
}

fn legacy() -> Bytes {
    let (mut guest, mut handover, fd) = begin_to_hand_over();
    write_all_zeros(&mut guest, fd, STATE_BYTES);
    handover.advance(&mut guest.program, true, Duration::ZERO).unwrap().unwrap()
}

/// New code that has sent `head` before reading anything.
fn answer_early(head: &str) -> (ScriptedGuest, Takeover, u64) {
    let mut guest = ScriptedGuest::new();
    let takeover = Takeover::begin(&mut guest.program, &legacy()).unwrap();
    let fd = accept_call(&mut guest);
    guest.write(fd, &format!("{ACCEPTED}{head}\r\n\r\n")).unwrap();
    (guest, takeover, fd)
}

fn read_state(guest: &mut ScriptedGuest, takeover: &mut Takeover, fd: u64) {
    let mut read_bytes = 0;
    while read_bytes <= STATE_BYTES {
        takeover.advance(&mut guest.program).unwrap();
        assert!(!takeover.is_done(), "it has read only {read_bytes} bytes");
        guest.queue_call("fd_read", &[fd, IOVEC, 1, OUT], (1 << 16, 1 << 20), b"");
        read_bytes += guest.outcome().unwrap().unwrap().word(OUT);
    }
}

#[test]
fn new_code_that_answers_early_gets_all_of_the_state_or_does_not_take_over() {
    let (mut guest, mut takeover, fd) = answer_early("Content-Length: 0");
    read_state(&mut guest, &mut takeover, fd);
    takeover.advance(&mut guest.program).unwrap();
    assert!(takeover.is_done());

    let (mut guest, mut takeover, fd) = answer_early("Content-Length: 0");
    guest.close(fd);
    assert!(takeover.advance(&mut guest.program).unwrap_err().contains("before it had read"));

    // A handler that fails after its head has gone can only break off.
    let (mut guest, mut takeover, fd) = answer_early("Transfer-Encoding: chunked");
    read_state(&mut guest, &mut takeover, fd);
    takeover.advance(&mut guest.program).unwrap();
    guest.close(fd);
    assert!(takeover.advance(&mut guest.program).unwrap_err().contains("cut short"));
}

/// What a guest hands over, with a state of so many `bytes`.
fn hand_over(guest: &mut ScriptedGuest, bytes: u64) -> Result<Option<Bytes>, NotUpgraded> {
    let mut handover = Handover::new(WAIT);
    handover.advance(&mut guest.program, true, Duration::ZERO).unwrap();
    let fd = accept_call(guest);
    guest.write(fd, &format!("{ACCEPTED}Content-Length: {bytes}\r\n\r\n")).unwrap();
    write_all_zeros(guest, fd, bytes);
    handover.advance(&mut guest.program, true, Duration::ZERO)
}

#[test]
fn a_state_may_be_as_large_as_its_limit_and_no_larger() {
    let most = STATE_BYTES_MAX as u64;
    assert!(hand_over(&mut ScriptedGuest::new(), most).is_ok_and(|it| it.is_some()));
    assert!(hand_over(&mut ScriptedGuest::new(), most + 1).is_err());
}

/// A guest that has written so much for each of some users who have lost their sockets.
fn with_absent_users(kept_kib: &[u64]) -> ScriptedGuest {
    let mut guest = ScriptedGuest::new();
    for (user, kib) in (0..).zip(kept_kib) {
        let claim = Claim { name: [user; 16], is_new: true, window_ms: 9_000, ..Claim::default() };
        let request = b"GET / HTTP/1.1\r\n\r\n"[..].into();
        guest.connect_as(ANCHOR, Opening::Resumable { claim, request });
        let fd = accept_call(&mut guest);
        guest.write(fd, "HTTP/1.1 200 OK\r\n\r\n").unwrap();
        guest.lose_anchor(ANCHOR);
        write_all_zeros(&mut guest, fd, kib << 10);
        guest.close(fd);
    }
    guest
}

#[test]
fn what_waits_for_absent_users_goes_to_new_code_in_chunks_that_the_journal_takes() {
    let legacy = hand_over(&mut with_absent_users(&[400, 4_070, 100, 4_070]), 0).unwrap().unwrap();
    let mut guest = ScriptedGuest::new();
    let mut takeover = Takeover::begin(&mut guest.program, &legacy).unwrap();
    let fd = accept_call(&mut guest);
    guest.read(fd).unwrap();
    guest.write(fd, &format!("{ACCEPTED}Content-Length: 0\r\n\r\n")).unwrap();
    while !takeover.is_done() {
        takeover.advance(&mut guest.program).unwrap();
        guest.step().unwrap();
    }
    let sent = guest.program.streams().iter().map(|it| it.sent_bytes >> 10).sum::<u64>();
    assert_eq!(sent, 8_640);
    assert!(guest.chunks.iter().all(|chunk| chunk.len() <= CHUNK_BYTES_MAX));

    let too_much = hand_over(&mut with_absent_users(&[4_095]), 0);
    assert!(too_much.is_ok_and(|it| it.is_none()), "no record has room for that");
}

#[test]
fn a_sleeper_is_needed_for_new_rules_only_if_they_change_one_that_it_uses() {
    let mut guest = ScriptedGuest::new();
    guest.connect("cache:6379").unwrap();
    for is_needed in [false, false, true] {
        guest.spec.egress.remove(0);
        assert_eq!(guest.sleeper().unwrap().has_outdated_streams(), is_needed);
    }
    guest.crash(std::time::Duration::ZERO);
    guest.run_until_idle();
    assert!(!guest.sleeper().unwrap().has_outdated_streams(), "it could never sleep again");
}

#[test]
fn an_effect_gets_no_further_attempt_once_its_rule_has_other_terms() {
    for (host, retry, is_sent_again) in [
        ("model:80", Retry::Default, true),
        ("model:80", Retry::Idempotent, false),
        ("bank:443", Retry::Default, false),
    ] {
        let mut guest = ScriptedGuest::new();
        let fd = guest.connect(host).unwrap();
        guest.write(fd, &format!("GET / HTTP/1.1\r\nHost: {host}\r\n\r\n")).unwrap();
        guest.spec.egress.iter_mut().for_each(|rule| rule.retry = retry);
        guest.program = guest.replay_on(&guest.code).unwrap();
        let world = guest.world.clone();
        guest.program.go_live(world, None);
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        guest.lose_anchor(ANCHOR);
        guest.run_until_idle();
        assert_eq!(guest.peers.contains_key(&egress(OTHER_ANCHOR, 1)), is_sent_again, "{host}");
        guest.replay_on(&guest.code).unwrap();
    }
}

#[test]
fn an_sdks_repeat_gets_no_attempt_under_its_old_key_once_the_rules_have_changed() {
    let mut guest = ScriptedGuest::new();
    let call = |guest: &mut ScriptedGuest, number| {
        let fd = guest.connect("bank:443").unwrap();
        guest.write(fd, &format!("GET / HTTP/1.1\r\nDriftwood-Call: 1.{number}\r\n\r\n")).unwrap();
        fd
    };
    let first = call(&mut guest, 0);
    guest.close(first);
    guest.spec.egress.iter_mut().for_each(|rule| rule.retry = Retry::Default);
    guest.crash(Duration::ZERO);
    let repeat = call(&mut guest, 1);
    assert!(guest.read(repeat).unwrap().starts_with("HTTP/1.1 424"));
    guest.replay_on(&guest.code).unwrap();
}
