//! What a replay shows of where turns begin, and what a program keeps when it goes back to one.

use std::time::Duration;

use driftwood_protocol::alarms::Doubts;
use driftwood_protocol::copy::{Change, REWOUND, Request, Work};
use driftwood_protocol::fork::{Cut, ForkTerms};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::rewind::{FIRINGS_MAX, Sighting};
use driftwood_protocol::stream::{Claim, Opening};
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{FileLimits, FormatLevel, Frame, JournalMode, Serial, Spec, StreamId};
use driftwood_runtime::{Input, Program, Step, firings_in, skim};

use crate::alarms::{NINE, rings, set};
use crate::clocks::{MONOTONIC, SECOND, poll, timer};
use crate::effects::{ANSWER, REQUEST};
use crate::rig::{ANCHOR, Disruption, spec};
use crate::scripted::*;
use crate::sockets::accept;
use crate::turns::{open_websocket, write_after_a_timer};

const HOUR: Duration = Duration::from_hours(1);

fn sight(guest: &ScriptedGuest, turn: Option<u64>) -> Sighting {
    let mut program = Program::new(&guest.code, &guest.spec).unwrap();
    program.look_out_for(turn.map(TurnNumber), 0);
    guest.chunks.iter().for_each(|chunk| program.replay(chunk).unwrap());
    program.take_sighting()
}

fn replay_until(guest: &ScriptedGuest, chunks: u64) -> Program {
    let mut program = Program::new(&guest.code, &guest.spec).unwrap();
    (0..chunks).zip(&guest.chunks).for_each(|(_, chunk)| program.replay(chunk).unwrap());
    program
}

fn rewind(guest: &mut ScriptedGuest, turn: u64) {
    rewind_with(guest, turn, sight(guest, Some(turn)));
}

/// What is `seen` at the end need not come from a replay of the turn.
fn rewind_with(guest: &mut ScriptedGuest, turn: u64, seen: Sighting) {
    guest.program = replay_until(guest, sight(guest, Some(turn)).sought.unwrap().1);
    let (spec, world) = (Spec { uid: "rewound".into(), ..guest.spec.clone() }, guest.world.clone());
    let terms = ForkTerms { carried: Some(seen.carried.into()), ..ForkTerms::default() };
    guest.program.fork(&spec, &terms);
    guest.program.tap_console();
    guest.program.go_live(world, None);
    guest.peers.clear();
}

/// What a replay shows that begins and ends after so many chunks, as one does at a checkpoint.
fn glimpse(guest: &ScriptedGuest, chunks: usize) -> Sighting {
    let mut program = replay_until(guest, chunks as u64);
    program.look_out_for(None, chunks as u64);
    program.take_sighting()
}

/// Whether the guest is given the stream, which it then answers.
fn serves(guest: &mut ScriptedGuest, opening: Opening) -> bool {
    guest.connect_as(ANCHOR, opening);
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.call("fd_fdstat_set_flags", &[listener, 4], b"").unwrap();
    let fd = guest.get("sock_accept", &[listener, 0], b"");
    guest.close(listener);
    let Ok(fd) = fd else { return false };
    guest.write(fd, ANSWER).unwrap();
    guest.close(fd);
    true
}

/// From every chunk on, the records alone say what a replay does, except that they count too many effects.
fn assert_skimming_shows_the_end(guest: &ScriptedGuest) {
    let end = sight(guest, None);
    for start in 0..=guest.chunks.len() {
        let mut seen = glimpse(guest, start);
        skim(&mut seen, &guest.chunks[start..]);
        for ((_, skimmed), (_, real)) in seen.carried.serials.iter_mut().zip(&end.carried.serials) {
            skimmed.egress = skimmed.egress.min(real.egress);
        }
        assert_eq!((&seen.carried, seen.chunks), (&end.carried, end.chunks), "from chunk {start}");
    }
}

#[test]
fn a_turn_begins_after_the_last_chunk_that_ended_at_rest_whatever_happens_to_the_program() {
    under_every_disruption(|guest| {
        let (user, fd) = open_websocket(guest);
        let calls = guest.program.calls();
        guest.peer(user).sender.write(b"\x81\x01a");
        guest.run_until_idle();
        guest.start_read(fd);
        guest.outcome().unwrap().unwrap();
        let model = guest.connect("model:80").unwrap();
        guest.write(model, REQUEST).unwrap();

        let (turn, chunks) = sight(guest, Some(2)).sought.unwrap();
        let before = replay_until(guest, chunks);
        assert_eq!((turn.number.0, before.calls()), (2, calls));
        assert_eq!(before.last_turn().map(|it| it.number.0), Some(1));
        assert_eq!(replay_until(guest, chunks + 1).last_turn().map(|it| it.number.0), Some(2));

        let last = sight(guest, None);
        assert!(
            last.is_unfinished && last.effects.len() == 1 && last.carried.last_timers_turn == 0
        );
    });
}

#[test]
fn the_moment_before_a_timers_turn_is_before_its_clock_has_moved() {
    for journal in [JournalMode::Pipelined, JournalMode::Strict] {
        let guest = &mut ScriptedGuest::with(Spec { journal, ..spec() }, Disruption::Nothing);
        let (_, fd) = open_websocket(guest);
        write_after_a_timer(guest, fd, "\x01\x01a");
        let seen = sight(guest, None);
        let (turn, chunks) = seen.sought.unwrap();
        assert_eq!(seen.carried.last_timers_turn, turn.number.0);

        let mut before = replay_until(guest, chunks);
        before.set_paused(true);
        before.go_live(guest.world.clone(), None);
        (0..5).for_each(|_| _ = before.run().unwrap());
        assert_eq!(before.calls(), turn.calls, "with a {journal:?} journal");
    }
}

#[test]
fn a_timer_from_before_a_turn_that_calls_within_it_counts_as_a_timers_turn() {
    for (is_old, expected) in [(true, 1), (false, 0)] {
        let guest = &mut ScriptedGuest::new();
        let model = guest.connect("model:80").unwrap();
        let call = |guest: &mut ScriptedGuest| {
            poll(guest, &[timer(MONOTONIC, SECOND, false)]);
            let (args, bytes) = ([model, IOVEC, 1, OUT], REQUEST.as_bytes());
            guest.queue_call("fd_write", &args, (DATA, bytes.len() as u64), bytes);
        };
        is_old.then(|| call(guest));
        guest.run_until_idle();
        guest.connect_as(ANCHOR, Opening::Ingress);
        guest.run_until_idle();
        (!is_old).then(|| call(guest));
        guest.run_until_idle();
        guest.world.advance(2 * SECOND);
        guest.outcome().unwrap().unwrap();
        let seen = sight(guest, None);
        assert_eq!((seen.turns.len(), seen.effects.len()), (1, 1));
        assert_eq!(seen.carried.last_timers_turn, expected);
    }
}

#[test]
fn a_strict_programs_request_that_follows_an_answer_begins_a_turn_of_its_own() {
    let spec = Spec { journal: JournalMode::Strict, ..spec() };
    let guest = &mut ScriptedGuest::with(spec, Disruption::Nothing);
    let (_, fd) = accept(guest);
    guest.queue_call(
        "fd_write",
        &[fd, IOVEC, 1, OUT],
        (DATA, ANSWER.len() as u64),
        ANSWER.as_bytes(),
    );
    guest.queue_call("fd_close", &[fd], (0, 0), b"");
    assert_eq!(guest.step().unwrap(), Step::AwaitingSync);
    let next = StreamId { anchor: ANCHOR, serial: Serial::Ingress(2) };
    guest.program.deliver(Input::Frame(next, Frame::Open(Opening::Ingress.into())));
    guest.run_until_idle();
    let seen = sight(guest, None);
    let turns = Vec::from_iter(seen.turns.iter().map(|it| (it.0.number.0, it.0.is_under_way())));
    assert_eq!((turns, seen.is_joined), (vec![(1, false), (2, true)], false));
}

#[test]
fn a_turn_is_joined_by_more_of_a_body_only_once_its_answer_has_begun() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        for piece in ["POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n", "one"] {
            guest.peer(user).sender.write(piece.as_bytes());
            assert_eq!(guest.read(fd).unwrap(), piece);
        }
        guest.write(fd, "HTTP/1.1 200 OK\r\n\r\ngot one").unwrap();
        assert!(!sight(guest, None).is_joined);
        guest.peer(user).sender.write(b"two");
        assert_eq!(guest.read(fd).unwrap(), "two");
        assert!(sight(guest, None).is_joined);
    });
}

#[test]
fn a_turn_is_joined_by_a_second_message_in_the_same_piece_or_a_later_user_and_not_by_a_pong() {
    for (piece, is_joined) in [(&b"\x81\x01a\x8a\x00"[..], false), (b"\x81\x01a\x81\x01b", true)] {
        let guest = &mut ScriptedGuest::new();
        let (user, _) = open_websocket(guest);
        guest.peer(user).sender.write(piece);
        guest.run_until_idle();
        assert_eq!(sight(guest, None).is_joined, is_joined);
    }
    under_every_disruption(|guest| {
        for is_joined in [false, true, true] {
            accept(guest);
            assert_eq!(sight(guest, None).is_joined, is_joined);
        }
    });
}

#[test]
fn a_rewound_program_uses_no_turns_number_and_no_streams_serial_again() {
    let guest = &mut ScriptedGuest::new();
    (0..3).for_each(|_| assert!(serves(guest, Opening::Ingress)));
    let serials = guest.program.serials();
    rewind(guest, 2);
    assert_eq!(guest.program.serials(), serials);
    assert_eq!(guest.program.last_turn().unwrap().number.0, 1);
    assert!(serves(guest, Opening::Ingress));
    assert_eq!(guest.program.last_turn().unwrap().number.0, 4);
}

#[test]
fn a_request_that_was_left_behind_is_not_carried_out_again_and_a_new_one_is() {
    let call = |tag: u8, number: u8, attempt| {
        let key = format!("parent-{tag:016x}-{number}");
        Opening::FromParent { key, attempt, interface: FormatLevel::V2 }
    };
    let claim = |name: u8, attempt| Opening::Resumable {
        claim: Claim { name: [name; 16], attempt, is_new: true, window_ms: 1, ..Claim::default() },
        request: REQUEST.into(),
    };
    let guest = &mut ScriptedGuest::new();
    for first in [Opening::Ingress, call(1, 1, 2), call(2, 2, 1), claim(1, 1), claim(2, 2)] {
        assert!(serves(guest, first));
    }
    guest.connect("model:80").and_then(|it| guest.write(it, REQUEST)).unwrap();
    assert_skimming_shows_the_end(guest);
    rewind(guest, 2);
    // An anchor may deliver a first attempt after a later one has come through another.
    for repeat in [call(1, 1, 1), call(2, 2, 2), claim(1, 2), claim(2, 1)] {
        assert!(!serves(guest, repeat.clone()), "{repeat:?}");
    }
    assert!(serves(guest, call(2, 3, 2)) && serves(guest, claim(3, 1)));
    guest.world.advance(HOUR);
    guest.call("sched_yield", &[], b"").unwrap();
    assert!(serves(guest, claim(4, 2)));
}

#[test]
fn a_rewound_program_has_that_moments_alarms_less_the_firings_though_none_is_replayed() {
    let guest = &mut ScriptedGuest::new();
    ["fired", "cancelled"].into_iter().for_each(|id| set(guest, id, NINE));
    set(guest, "hourly", r#"{"cron": "0 * * * *", "path": "/"}"#);
    assert!(serves(guest, Opening::Ingress));
    let turn = guest.program.last_turn().unwrap().number.0;
    set(guest, "cancelled", r#"{"at": "2030-01-01T00:00:00Z", "path": "/"}"#);
    set(guest, "later", r#"{"at": "2027-01-15T09:30:00Z", "path": "/"}"#);
    guest.world.advance(HOUR + Duration::from_secs(1));
    assert_eq!(rings(guest), ["fired", "hourly"]);
    assert_skimming_shows_the_end(guest);

    rewind_with(guest, turn, glimpse(guest, guest.chunks.len()));
    assert_eq!(rings(guest), ["cancelled"]);
    guest.world.advance(HOUR);
    assert_eq!(rings(guest), ["hourly"]);
}

#[test]
fn a_rewind_brings_back_a_cancelled_alarm_however_many_others_have_fired_since() {
    let guest = &mut ScriptedGuest::new();
    ["a", "cancelled", "z"].into_iter().for_each(|id| set(guest, id, NINE));
    assert!(serves(guest, Opening::Ingress));
    let turn = guest.program.last_turn().unwrap().number.0;
    set(guest, "cancelled", r#"{"at": "2030-01-01T00:00:00Z", "path": "/"}"#);
    guest.world.advance(HOUR + Duration::from_secs(1));
    assert_eq!(rings(guest), ["a", "z"]);
    for id in 0..=FIRINGS_MAX {
        set(guest, &id.to_string(), NINE);
        assert_eq!(rings(guest), [id.to_string()]);
    }

    let moment = usize::try_from(sight(guest, Some(turn)).sought.unwrap().1).unwrap();
    let mut end = glimpse(guest, guest.chunks.len());
    let mut doubts = Doubts::new(&glimpse(guest, moment), &end.carried.firings, &end.watched);
    for chunk in &guest.chunks[moment..] {
        doubts.handle_firings(&Vec::from_iter(firings_in(chunk)));
    }
    doubts.handle_all_before(u64::MAX);
    end.carried.unfired = doubts.finish().0;
    rewind_with(guest, turn, end);
    assert_eq!(rings(guest), ["cancelled"]);
}

#[test]
fn a_call_that_a_paused_fork_has_inherited_is_in_doubt_at_its_release_and_is_not_sent_again() {
    let guest = &mut ScriptedGuest::new();
    let model = guest.connect("model:80").unwrap();
    guest.write(model, REQUEST).unwrap();
    guest.program = replay_until(guest, u64::MAX);
    let spec = Spec { uid: "fork".into(), ..guest.spec.clone() };
    guest.program.fork(&spec, &ForkTerms { is_paused: true, ..ForkTerms::default() });
    guest.program.tap_console();
    let world = guest.world.clone();
    guest.program.go_live(world, None);
    guest.peers.clear();
    guest.program.deliver(Input::Route(Some(ANCHOR)));
    guest.program.deliver(Input::Hold(Hold::Resumed { refused: Vec::new() }));
    assert!(guest.read(model).unwrap().starts_with("HTTP/1.1 424") && guest.peers.is_empty());
}

#[test]
fn a_cut_that_level_3_has_stored_hides_the_rest_of_its_piece_in_every_replay() {
    let guest = &mut ScriptedGuest::new();
    let (user, fd) = open_websocket(guest);
    guest.peer(user).sender.write(b"\x81\x01a\x8a\x00\x81\x02bb");
    guest.run_until_idle();
    // The guest reads its command, and then the piece.
    let calls = guest.program.calls() + 1;
    guest.start_read(fd);
    guest.outcome().unwrap().unwrap();
    let cut = Cut { calls, stream: 1, bytes: 5, spares_others: false, steps_max: u64::MAX };

    let fork = || {
        let mut program = Program::new(&guest.code, &guest.spec).unwrap();
        program.tap_console();
        program.cut_replay(cut);
        guest.chunks.iter().for_each(|it| program.replay(it).unwrap());
        program.fork(&guest.spec, &ForkTerms::default());
        program
    };
    let mut live = fork();
    let seen = Vec::from_iter(live.take_console().into_iter().flat_map(|(_, bytes)| bytes));
    let has_seen = |message: &[u8]| seen.windows(message.len()).any(|it| it == message);
    assert!(has_seen(b"\x81\x01a") && !has_seen(b"\x81\x02bb"));
    live.go_live(guest.world.clone(), None);
    live.deliver(command("sched_yield", &[], (0, 0), b""));
    live.run().unwrap();
    fork().replay(&live.take_chunk().unwrap()).unwrap();
}

#[test]
fn no_file_is_copied_into_a_program_that_has_exited() {
    let spec = Spec { file_limits: FileLimits::MAX, ..spec() };
    let mut guest = ScriptedGuest::with(spec, Disruption::Nothing);
    let copy = |program: &mut Program, id| {
        let work = Work::Write(vec![(format!("/workspace/{id}"), Change::Directory)]);
        program.copy(Request { id, work }).unwrap().outcome
    };
    copy(&mut guest.program, 1).unwrap();
    guest.program.deliver(Input::Stdin { bytes: [][..].into(), more: false });
    guest.run_until_idle();
    assert!(copy(&mut guest.program, 2).unwrap_err().contains("has exited"));
}

#[test]
fn after_a_rewind_a_repeated_request_is_refused_only_if_the_program_has_had_it() {
    let claim = |name, attempt| {
        let (is_new, window_ms) = (true, 120_000);
        let claim = Claim { name: [name; 16], attempt, is_new, window_ms, ..Claim::default() };
        Opening::Resumable { claim, request: REQUEST.as_bytes().into() }
    };
    let guest = &mut ScriptedGuest::new();
    assert!((1..200).all(|name| serves(guest, claim(name, 1))));
    rewind(guest, 1);
    assert!((1..200).all(|name| !serves(guest, claim(name, 2))));
    assert!(serves(guest, claim(200, 2)) && !serves(guest, claim(200, 1)));
}

fn make_directory(id: u64) -> Request {
    Request { id, work: Work::Write(vec![(format!("/tmp/{id}"), Change::Directory)]) }
}

#[test]
fn a_copy_is_seen_if_going_back_to_the_last_rest_would_drop_it() {
    under_every_disruption(|guest| {
        guest.run_until_idle();
        guest.program.copy(make_directory(1)).unwrap().outcome.unwrap();
        guest.run_until_idle();
        let (_, fd) = accept(guest);
        guest.run_until_idle();
        assert!(!sight(guest, None).has_copy_since_rest);

        guest.program.copy(make_directory(2)).unwrap().outcome.unwrap();
        guest.run_until_idle();
        guest.crash(Duration::ZERO);
        guest.run_until_idle();
        assert!(glimpse(guest, guest.chunks.len()).has_copy_since_rest);

        guest.write(fd, ANSWER).unwrap();
        guest.close(fd);
        guest.run_until_idle();
        assert!(!sight(guest, None).has_copy_since_rest);
    });
}

#[test]
fn a_copy_in_either_direction_does_not_go_on_across_a_rewind() {
    let guest = &mut ScriptedGuest::new();
    let read = || Request { id: 9, work: Work::Read(vec![("/tmp".into(), 0)]) };
    guest.run_until_idle();
    let (_, before) = guest.program.copy_once(read(), None).unwrap();
    guest.connect_as(ANCHOR, Opening::Ingress);
    guest.run_until_idle();
    let (_, after) = guest.program.copy_once(make_directory(1), before).unwrap();
    guest.run_until_idle();
    rewind(guest, 1);
    for (request, mark) in [(read(), before), (make_directory(2), after)] {
        let (reply, _) = guest.program.copy_once(request, mark).unwrap();
        assert_eq!(reply.outcome, Err(REWOUND.into()));
    }
}
