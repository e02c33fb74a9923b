//! Answers that come in pieces, and go on over a new stream.

use driftwood_protocol::answer_pieces::{FollowUp, Piece};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{Frame, Resume, StreamId};
use driftwood_runtime::Input;

use crate::effects::{ANSWER, REQUEST, answer, effect};
use crate::rig::{ANCHOR, Disruption, OTHER_ANCHOR, egress};
use crate::scripted::*;

fn events<'a>(cursor: &'a str, content: &'a str) -> Piece<'a> {
    Piece::Events { cursor: Some(cursor).filter(|it| !it.is_empty()), content: content.as_bytes() }
}

/// Sends all of `pieces` but their last `missing_bytes`.
fn send(guest: &mut ScriptedGuest, stream: StreamId, pieces: &[Piece<'_>], missing_bytes: usize) {
    let mut bytes = Vec::new();
    pieces.iter().for_each(|piece| piece.encode(&mut bytes));
    guest.peer(stream).sender.write(&bytes[..bytes.len() - missing_bytes]);
    guest.run_until_idle();
}

/// Reads the start of an answer, whose next piece has come in part.
fn begin(guest: &mut ScriptedGuest) -> u64 {
    let fd = guest.connect("model:80").unwrap();
    guest.write(fd, REQUEST).unwrap();
    send(guest, egress(ANCHOR, 1), &[Piece::Id("r"), events("1", "one"), events("2", "lost")], 1);
    assert_eq!([guest.read(fd), guest.read(fd)], [Ok("one".into()), Err(AGAIN)]);
    fd
}

fn follow_up(guest: &mut ScriptedGuest, stream: StreamId) -> Option<FollowUp> {
    assert_eq!(effect(guest, stream), ("uid-1".into(), REQUEST.trim_end_matches("hi").into()));
    let Some(Opening::Effect { follow_up, .. }) = &guest.peer(stream).opening else { panic!() };
    follow_up.clone()
}

fn after(cursor: &str) -> Option<FollowUp> {
    Some(FollowUp::Resume { id: "r".into(), cursor: cursor.into() })
}

fn cut(guest: &mut ScriptedGuest, stream: StreamId, failure: Failure) {
    guest.peer(stream).sender.end(Ending::Broken(failure));
    guest.run_until_idle();
}

#[test]
fn an_answer_goes_on_after_its_last_whole_piece_and_leaves_its_connection_usable() {
    under_every_disruption(|guest| {
        let fd = begin(guest);
        cut(guest, egress(ANCHOR, 1), Failure::PeerLost);
        assert_eq!(follow_up(guest, egress(ANCHOR, 2)), after("1"));
        send(guest, egress(ANCHOR, 2), &[events("2", "two")], 0);

        guest.lose_anchor(ANCHOR);
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        assert_eq!(follow_up(guest, egress(OTHER_ANCHOR, 1)), after("2"));
        send(guest, egress(OTHER_ANCHOR, 1), &[Piece::Last(b" end")], 0);
        assert_eq!(guest.read(fd), Ok("two end".into()));

        guest.write(fd, REQUEST).unwrap();
        assert_eq!(effect(guest, egress(OTHER_ANCHOR, 2)), ("uid-2".into(), REQUEST.into()));
        answer(guest, egress(OTHER_ANCHOR, 2));
        assert_eq!(guest.read(fd), Ok(ANSWER.into()));
    });
}

#[test]
fn an_answer_of_which_nothing_was_shown_is_asked_for_again_under_its_key() {
    under_every_disruption(|guest| {
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        send(guest, egress(ANCHOR, 1), &[Piece::Id("other"), events("1", "lost")], 1);
        cut(guest, egress(ANCHOR, 1), Failure::Unknown);
        assert_eq!(effect(guest, egress(ANCHOR, 2)), ("uid-1".into(), REQUEST.into()));
        send(guest, egress(ANCHOR, 2), &[Piece::Id("r"), events("1", "one")], 0);
        cut(guest, egress(ANCHOR, 2), Failure::PeerLost);
        assert_eq!(follow_up(guest, egress(ANCHOR, 3)), after("1"));
        assert_eq!(guest.read(fd), Ok("one".into()));
    });
}

#[test]
fn an_answer_breaks_if_it_has_no_cursor_or_is_refused_or_gets_no_further() {
    let cases =
        [("", Failure::PeerLost, 1), ("1", Failure::Unreachable, 1), ("1", Failure::Unknown, 9)];
    for (cursor, failure, streams) in cases {
        under_every_disruption(|guest| {
            let fd = guest.connect("model:80").unwrap();
            guest.write(fd, REQUEST).unwrap();
            for serial in 1..=streams {
                send(guest, egress(ANCHOR, serial), &[Piece::Id("r"), events(cursor, "a")], 0);
                cut(guest, egress(ANCHOR, serial), failure);
                assert_eq!(guest.read(fd), Ok("a".into()));
            }
            assert_eq!((guest.read(fd), guest.peers.len() as u64), (Err(RESET), streams));
        });
    }
}

#[test]
fn an_answer_leaves_an_anchor_in_doubt_only_at_a_cursor_and_for_another() {
    under_every_disruption(|guest| {
        let (fd, first) = (guest.connect("model:80").unwrap(), egress(ANCHOR, 1));
        guest.write(fd, REQUEST).unwrap();
        for (cursor, route) in [("1", ANCHOR), ("", OTHER_ANCHOR), ("3", OTHER_ANCHOR)] {
            assert_eq!(guest.peer(first).final_frame, None);
            send(guest, first, &[Piece::Id("r"), events(cursor, "a")], 0);
            guest.program.deliver(Input::Route(Some(route)));
            guest.program.deliver(Input::AnchorInDoubt(ANCHOR));
            assert_eq!([guest.read(fd), guest.read(fd)], [Ok("a".into()), Err(AGAIN)]);
        }
        assert_eq!(follow_up(guest, egress(OTHER_ANCHOR, 1)), after("3"));
    });
}

#[test]
fn an_answer_that_the_guest_closes_is_cancelled() {
    under_every_disruption(|guest| {
        let fd = begin(guest);
        guest.close(fd);
        let cancel = FollowUp::Cancel { id: "r".into(), cursor: Some("1".into()) };
        assert_eq!(follow_up(guest, egress(ANCHOR, 2)), Some(cancel));
        assert_eq!(guest.peer(egress(ANCHOR, 1)).final_frame, Some(Frame::Reset(Failure::Aborted)));
    });
}

#[test]
fn a_cancellation_that_its_anchor_never_took_goes_through_another() {
    let refusal = || Input::Frame(egress(ANCHOR, 2), Frame::Reset(Failure::AnchorLost));

    for loss in [refusal(), Input::AnchorLost(ANCHOR)] {
        let guest = &mut ScriptedGuest::new();
        let fd = begin(guest);
        guest.close(fd);
        guest.program.deliver(loss);
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        guest.run_until_idle();
        let again = egress(OTHER_ANCHOR, 1);
        let cancel = FollowUp::Cancel { id: "r".into(), cursor: Some("1".into()) };
        assert_eq!(follow_up(guest, again), Some(cancel));
    }
}

#[test]
fn a_guest_that_does_not_read_holds_the_provider_back() {
    let mut guest = ScriptedGuest::new();
    let (fd, content) = (guest.connect("model:80").unwrap(), "x".repeat(100 << 10));
    guest.write(fd, REQUEST).unwrap();
    send(&mut guest, egress(ANCHOR, 1), &[events("1", &content); 50], 0);
    assert!(guest.peer(egress(ANCHOR, 1)).sender.kept_bytes() > 3 << 20);
}

#[test]
fn a_fork_neither_takes_up_nor_cancels_its_parents_answer() {
    for reads in [true, false] {
        let guest = &mut ScriptedGuest::new();
        let fd = guest.connect("model:80").unwrap();
        guest.write(fd, REQUEST).unwrap();
        send(guest, egress(ANCHOR, 1), &[Piece::Id("r"), events("1", "one")], 0);

        guest.program = guest.replay_on(&guest.code).unwrap();
        let (spec, world) = (guest.spec.clone(), guest.world.clone());
        guest.program.fork(&spec, &Default::default());
        guest.program.tap_console();
        guest.program.go_live(world, None);
        if reads {
            assert_eq!([guest.read(fd), guest.read(fd)], [Ok("one".into()), Err(RESET)]);
        }
        guest.close(fd);
        assert_eq!(guest.program.streams(), []);
    }
}

/// Begins an answer as [`begin`] does, and has it leave its anchor, which is only in doubt.
fn begin_and_move(guest: &mut ScriptedGuest) -> u64 {
    let fd = begin(guest);
    guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    guest.program.deliver(Input::AnchorInDoubt(ANCHOR));
    assert_eq!(guest.read(fd), Err(AGAIN));
    assert_eq!(follow_up(guest, egress(OTHER_ANCHOR, 1)), after("1"));
    fd
}

/// Sends the rest of what [`begin`] left unfinished, and the end.
fn finish_first_stream(guest: &mut ScriptedGuest) {
    guest.peer(egress(ANCHOR, 1)).sender.write(b"t");
    send(guest, egress(ANCHOR, 1), &[Piece::Last(b" end")], 0);
}

#[test]
fn an_answer_whose_move_is_refused_goes_on_through_its_first_anchor() {
    for (failure, tries) in [(Failure::Unreachable, 1), (Failure::Unknown, 8)] {
        for wakes_early in [false, true] {
            under_every_disruption(|guest| {
                let fd = begin_and_move(guest);
                if wakes_early {
                    finish_first_stream(guest);
                }
                for serial in 1..=tries {
                    send(guest, egress(OTHER_ANCHOR, serial), &[events("1", ":")], 0);
                    assert_eq!(guest.read(fd), Ok(":".into()));
                    cut(guest, egress(OTHER_ANCHOR, serial), failure);
                }
                if !wakes_early {
                    guest.program.deliver(Input::AnchorInDoubt(ANCHOR));
                    assert_eq!(guest.read(fd), Err(AGAIN), "the answer broke");
                    finish_first_stream(guest);
                }
                assert_eq!(guest.read(fd), Ok("lost end".into()));
                assert_eq!(
                    (guest.program.streams(), guest.peers.len() as u64),
                    (vec![], 1 + tries)
                );
            });
        }
    }
}

#[test]
fn a_moved_answer_gives_up_its_first_stream_once_it_goes_on_or_is_closed() {
    for is_closed in [false, true] {
        under_every_disruption(|guest| {
            let fd = begin_and_move(guest);
            assert_eq!(guest.peer(egress(ANCHOR, 1)).final_frame, None);
            if is_closed {
                guest.close(fd);
            } else {
                send(guest, egress(OTHER_ANCHOR, 1), &[events("2", "two")], 0);
                assert_eq!(guest.read(fd), Ok("two".into()));
            }
            assert!(guest.peer(egress(ANCHOR, 1)).final_frame.is_some());
        });
    }
}

#[test]
fn plain_events_go_back_to_their_first_stream_only_if_the_server_has_accepted_no_other() {
    for failures in [
        &[Failure::Unreachable][..],
        &[Failure::Aborted],
        &[Failure::Unknown, Failure::Unreachable],
    ] {
        let mut spec = ScriptedGuest::new().spec.clone();
        spec.egress.iter_mut().for_each(|rule| rule.resume = Some(Resume::LastEventId));
        let guest = &mut ScriptedGuest::with(spec, Disruption::Nothing);
        let fd = begin_and_move(guest);
        for (serial, failure) in (1..).zip(failures) {
            cut(guest, egress(OTHER_ANCHOR, serial), *failure);
        }
        assert_eq!(
            guest.read(fd),
            Err(if failures == [Failure::Unreachable] { AGAIN } else { RESET })
        );
    }
}

#[test]
fn an_answer_breaks_if_its_move_is_refused_and_its_first_anchor_is_dead() {
    under_every_disruption(|guest| {
        let fd = begin_and_move(guest);
        guest.lose_anchor(ANCHOR);
        cut(guest, egress(OTHER_ANCHOR, 1), Failure::Unreachable);
        assert_eq!((guest.read(fd), guest.program.streams()), (Err(RESET), vec![]));
    });
}

#[test]
fn a_restored_copy_takes_up_and_cancels_an_answer_only_once_it_is_released() {
    for is_closed_while_held in [false, true] {
        let guest = &mut ScriptedGuest::new();
        let fd = begin(guest);
        guest.program.deliver(Input::Hold(Hold::Restored));
        guest.lose_anchor(ANCHOR);
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        assert_eq!(guest.read(fd), Err(AGAIN));
        if is_closed_while_held {
            guest.close(fd);
        }
        let sent = |guest: &ScriptedGuest| {
            guest.peers.keys().filter(|it| it.anchor == OTHER_ANCHOR).count()
        };
        assert_eq!(sent(guest), 0);
        guest.program.deliver(Input::Hold(Hold::Released { refused: Default::default() }));
        guest.run_until_idle();
        if !is_closed_while_held {
            assert_eq!(follow_up(guest, egress(OTHER_ANCHOR, 1)), after("1"));
            guest.close(fd);
            assert!(matches!(
                follow_up(guest, egress(OTHER_ANCHOR, 2)),
                Some(FollowUp::Cancel { .. })
            ));
        }
        assert_eq!(sent(guest), if is_closed_while_held { 0 } else { 2 });
    }
}
