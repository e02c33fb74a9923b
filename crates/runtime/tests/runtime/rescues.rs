//! What a survey finds in a journal, and a replay that leaves the journal at a cut.

use driftwood_protocol::copy::{Change, Request, Work};
use driftwood_protocol::fork::Cut;
use driftwood_protocol::{FileLimits, Spec};
use driftwood_runtime::{Cause, Input, Juncture, Program, Survey};

use crate::rig::{ANCHOR, Disruption, egress, spec};
use crate::scripted::*;
use crate::sockets::accept;

fn survey(guest: &ScriptedGuest) -> Survey {
    let mut program = Program::new(&guest.code, &guest.spec).unwrap();
    program.begin_survey(0);
    guest.chunks.iter().for_each(|chunk| program.replay(chunk).unwrap());
    program.end_survey()
}

fn turns(guest: &ScriptedGuest) -> Vec<Juncture> {
    survey(guest).junctures.into_iter().filter(|it| it.cause == Cause::Turn).collect()
}

#[test]
fn each_message_that_the_guest_reads_is_a_turn_and_a_fork_between_two_can_be_replayed() {
    let guest = &mut ScriptedGuest::new();
    let (user, fd) = accept(guest);
    guest.peer(user).sender.write(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
    guest.read(fd).unwrap();
    guest.write(fd, "HTTP/1.1 101 \r\n\r\n").unwrap();
    // Two messages around a pong, and then one that is never read.
    guest.peer(user).sender.write(b"\x81\x01a\x8a\x00\x81\x02bb");
    guest.start_read(fd);
    guest.outcome().unwrap().unwrap();
    guest.peer(user).sender.write(b"\x81\x01c");
    guest.run_until_idle();

    let [handshake, _, second] = turns(guest)[..] else { panic!("{:?}", turns(guest)) };
    assert!(handshake.cut.is_none());
    assert!(matches!(second.cut, Some(Cut { bytes: 5, .. })));

    let fork = || {
        let mut program = Program::new(&guest.code, &guest.spec).unwrap();
        program.tap_console();
        program.cut_replay(second.cut.unwrap());
        (0..second.chunks).zip(&guest.chunks).for_each(|(_, it)| program.replay(it).unwrap());
        program.fork(&guest.spec);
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
fn a_control_frame_answers_nobody() {
    for (frame, is_answered) in [("\x08\x00", false), ("\x0a\x01a", false), ("\x01\x00", true)] {
        let guest = &mut ScriptedGuest::new();
        let (user, fd) = accept(guest);
        guest.peer(user).sender.write(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
        guest.read(fd).unwrap();
        guest.write(fd, "HTTP/1.1 101 \r\n\r\n").unwrap();
        guest.peer(user).sender.write(b"\x01\x01a");
        guest.read(fd).unwrap();
        guest.write(fd, frame).unwrap();
        assert_eq!(turns(guest)[1].is_answered, is_answered, "{frame:?}");
    }
}

#[test]
fn the_intake_changes_with_what_the_guest_reads_and_not_with_what_only_arrives() {
    let guest = &mut ScriptedGuest::new();
    let (user, fd) = accept(guest);
    let before = survey(guest).intake[1];
    guest.connect_user();
    guest.peer(user).sender.write(b"GET");
    guest.run_until_idle();
    assert_eq!(survey(guest).intake[1], before);
    guest.read(fd).unwrap();
    assert_ne!(survey(guest).intake[1], before);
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
fn the_pieces_of_a_long_answer_hide_no_input_that_was_answered() {
    let guest = &mut ScriptedGuest::new();
    let (fd, effect) = (guest.connect("model:80").unwrap(), egress(ANCHOR, 1));
    guest.write(fd, "GET / HTTP/1.1\r\n\r\n").unwrap();
    guest.peer(effect).sender.write(b"HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n");
    for _ in 0..400 {
        guest.peer(effect).sender.write(b"x");
        guest.read(fd).unwrap();
    }
    let junctures = survey(guest).junctures;
    assert!((200..400).contains(&junctures.iter().filter(|it| it.cause == Cause::More).count()));
    assert!(junctures.iter().all(|it| !it.is_before_gap));
}
