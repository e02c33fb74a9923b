//! Users' connections and raw streams.

use std::time::Duration;

use driftwood_protocol::link::Seen;
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, Frame, Offset, Serial, Spec, StreamId};
use driftwood_runtime::{Fault, Input, Step};

use crate::guests;
use crate::rig::{ANCHOR, Disruption, FakeWorld, OTHER_ANCHOR, Rig, egress, spec};
use crate::scripted::*;

/// A user, and the guest's blocking socket for them.
pub fn accept(guest: &mut ScriptedGuest) -> (StreamId, u64) {
    let user = guest.connect_user();
    let listener = guest.get("listen", &[], b"").unwrap();
    (user, guest.get("sock_accept", &[listener, 0], b"").unwrap())
}

#[test]
fn bytes_and_closes_pass_once_and_in_order_both_ways() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        guest.start_read(fd);
        assert_eq!(guest.finish_read(), None);
        guest.peer(user).sender.write(b"ping");
        guest.peer(user).sender.end(Ending::Clean);
        assert_eq!(guest.finish_read(), Some(Ok("ping".into())));
        assert_eq!(guest.read(fd), Ok(String::new()));

        assert_eq!(guest.write(fd, "pong"), Ok(4));
        guest.close(fd);
        assert_eq!(guest.peer(user).final_frame, None, "released before its output was read");
        assert_eq!(guest.peer(user).read(), "pong");
        assert_eq!(guest.peer(user).receiver.ending(), Some(Ending::Clean));
        guest.run_until_idle();
        assert_eq!(guest.peer(user).final_frame, Some(Frame::Release));
        assert_eq!(guest.program.anchors().count(), 0);
    });
}

#[test]
fn a_slow_reader_blocks_the_writer_until_it_catches_up() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        let taken = guest.write_zeros(fd, 1 << 22).unwrap().unwrap();
        assert!(taken < 1 << 20);
        assert_eq!(guest.write_zeros(fd, 1), None);
        assert_eq!(guest.peer(user).read().len() as u64, taken);
        assert!(guest.outcome().is_some_and(|outcome| outcome.is_ok()));
    });
}

#[test]
fn losing_an_anchor_is_an_error_after_the_bytes_that_had_arrived() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        guest.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
        let bystander = guest.connect("cache:6379").unwrap();
        assert_eq!(Vec::from_iter(guest.program.anchors()), [ANCHOR, OTHER_ANCHOR]);
        guest.peer(user).sender.write(b"last words");
        guest.run_until_idle();
        guest.lose_anchor(ANCHOR);
        assert_eq!(guest.read(fd), Ok("last words".into()));
        assert_eq!([guest.read(fd), guest.read(fd)], [Err(RESET), Err(RESET)]);
        assert_eq!(guest.write(fd, "anyone?"), Err(RESET));
        assert_eq!(guest.write(bystander, "fine"), Ok(4));
    });
}

#[test]
fn connect_reaches_only_what_is_listed_and_fails_later_if_that_is_down() {
    under_every_disruption(|guest| {
        for address in ["cache:6380", "evil:6379", "cache:6379@evil:6379"] {
            assert_eq!(guest.connect(address), Err(ACCESS));
        }
        guest.program.deliver(Input::Route(None));
        let fd = guest.connect("CACHE:6379").unwrap();
        assert_eq!((guest.write(fd, "PING"), guest.read(fd)), (Ok(4), Err(AGAIN)));
        assert!(guest.peers.is_empty());

        guest.program.deliver(Input::Route(Some(ANCHOR)));
        guest.run_until_idle();
        let stream = egress(ANCHOR, 1);
        assert!(matches!(guest.peer(stream).opening, Some(Opening::Raw(_))));
        assert_eq!(guest.peer(stream).read(), "PING");
        guest.program.deliver(Input::Frame(stream, Frame::Reset(Failure::Unreachable)));
        assert_eq!(guest.read(fd), Err(REFUSED));
    });
}

#[test]
fn shutting_one_direction_leaves_the_other_open() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        guest.call("sock_shutdown", &[fd, 2], b"").unwrap();
        assert_eq!(guest.write(fd, "more"), Err(PIPE));
        assert_eq!(guest.peer(user).receiver.ending(), Some(Ending::Clean));
        guest.peer(user).sender.write(b"still here");
        assert_eq!(guest.read(fd), Ok("still here".into()));
    });
}

#[test]
fn users_beyond_the_backlog_and_sockets_beyond_the_table_are_refused() {
    let mut guest = ScriptedGuest::new();
    let users = Vec::from_iter((0..129).map(|_| guest.connect_user()));
    guest.run_until_idle();
    assert_eq!(guest.peer(users[127]).final_frame, None);
    assert_eq!(guest.peer(users[128]).final_frame, Some(Frame::Reset(Failure::Unreachable)));
    for address in ["cache:6379", "model:80"] {
        assert_eq!((0..1024).find_map(|_| guest.connect(address).err()), Some(TOO_MANY));
    }
}

#[test]
fn a_burst_beyond_the_backlog_is_admitted_as_the_guest_accepts_it() {
    under_every_disruption(|guest| {
        let listener = guest.get("listen", &[], b"").unwrap();
        for _ in 1..200 {
            guest.program.deliver(command("sock_accept", &[listener, 0, OUT], (0, 0), b""));
        }
        let users = Vec::from_iter((0..200).map(|_| guest.connect_user()));
        users.iter().for_each(|user| guest.peer(*user).sender.write(b"ping"));
        guest.run_until_idle();
        guest.stdout.clear();
        assert!(users.iter().all(|user| guest.peer(*user).final_frame.is_none()));
        let last = guest.get("sock_accept", &[listener, 0], b"").unwrap();
        assert_eq!(guest.read(last), Ok("ping".into()));
    });
}

#[test]
fn the_rest_of_a_burst_takes_no_stream_that_the_first_users_turns_need() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    let address = b"cache:6379";
    for _ in 0..128 {
        guest.program.deliver(command("sock_accept", &[listener, 0, OUT], (0, 0), b""));
    }
    for _ in 0..128 {
        guest.program.deliver(command(
            "connect",
            &[DATA, address.len() as u64, OUT],
            (0, 0),
            address,
        ));
    }
    let users = Vec::from_iter((0..200).map(|_| guest.connect_user()));
    guest.run_until_idle();
    assert_eq!(users.iter().filter(|it| guest.peer(**it).final_frame.is_none()).count(), 200);
    assert_eq!(guest.peers.len(), 200 + 128);
}

#[test]
fn a_guest_that_never_rests_gets_the_rest_of_a_burst_as_its_first_users_leave() {
    let guest = &mut ScriptedGuest::new();
    let listener = guest.get("listen", &[], b"").unwrap();
    guest.call("fd_fdstat_set_flags", &[listener, 4], b"").unwrap();
    let users = Vec::from_iter((0..140).map(|_| guest.connect_user()));
    for user in &users[..128] {
        guest.program.deliver(Input::Frame(*user, Frame::Reset(Failure::PeerLost)));
    }
    for _ in 0..140 {
        guest.program.deliver(command("sock_accept", &[listener, 0, OUT], (0, 0), b""));
        guest.program.deliver(command("fd_close", &[listener + 1], (0, 0), b""));
    }
    guest.run_until_idle();
    guest.stdout.clear();
    assert!(guest.get("sock_accept", &[listener, 0], b"").is_err(), "a user was left waiting");
}

#[test]
fn a_guest_that_never_blocks_or_accepts_has_the_rest_of_a_burst_refused_in_the_end() {
    let code = crate::guests::wat(
        r#"(module (import "wasi_snapshot_preview1" "sched_yield" (func $yield (result i32)))
            (memory (export "memory") 1) (func (export "_start") (loop (drop (call $yield)) (br 0))))"#,
    );
    let mut rig = crate::rig::Rig::new(&code, spec(), crate::rig::FakeWorld::frozen());
    let users = Vec::from_iter((0..129).map(|_| rig.connect_user()));
    for refusal in [None, Some(Frame::Reset(Failure::Unreachable))] {
        let calls = rig.program.calls();
        while rig.program.calls() == calls {
            rig.step().unwrap();
        }
        rig.step().unwrap();
        assert_eq!(rig.peer(users[128]).final_frame, refusal);
        rig.world.advance(std::time::Duration::from_secs(60));
    }
}

#[test]
fn a_program_that_exits_still_delivers_what_it_wrote() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        guest.write(fd, "goodbye").unwrap();
        guest.program.deliver(Input::Stdin { bytes: [][..].into(), more: false });
        assert_eq!(guest.run_until_idle(), Step::Exited(0));
        assert!(!guest.program.is_drained());
        assert_eq!(guest.peer(user).read(), "goodbye");
        assert_eq!(guest.run_until_idle(), Step::Exited(0));
        assert!(guest.program.is_drained());
    });
}

#[test]
fn what_was_lost_with_a_link_is_sent_again() {
    let mut guest = ScriptedGuest::new();
    let fd = guest.connect("cache:6379").unwrap();
    guest.write(fd, "SET a 1").unwrap();
    guest.peers.clear();
    guest.reattach().unwrap();
    guest.run_until_idle();
    assert_eq!(guest.peer(egress(ANCHOR, 1)).read(), "SET a 1");
}

#[test]
fn an_anchor_that_saw_more_or_other_bytes_proves_a_divergence() {
    for seen in ["heads", "tails, and more"] {
        let mut guest = ScriptedGuest::new();
        let (user, fd) = accept(&mut guest);
        guest.write(fd, "tails").unwrap();
        guest.peer(user).receiver = Default::default();
        guest.peer(user).receiver.handle_data(Offset(0), seen.as_bytes()).unwrap();
        assert!(matches!(guest.reattach(), Err(Fault::Diverged { .. })));
        assert!(matches!(guest.step(), Err(Fault::Diverged { .. })), "it must never go on");
    }
}

#[test]
fn a_gap_in_an_anchors_bytes_breaks_the_stream_rather_than_skipping_them() {
    under_every_disruption(|guest| {
        let (user, fd) = accept(guest);
        let frame = Frame::Data { offset: Offset(1), bytes: "b".into() };
        guest.program.deliver(Input::Frame(user, frame));
        assert_eq!(guest.read(fd), Err(RESET));
        assert_eq!(guest.peer(user).final_frame, Some(Frame::Reset(Failure::Aborted)));
    });
}

#[test]
fn output_is_withheld_until_the_chunk_that_caused_it_is_taken() {
    let mut guest = ScriptedGuest::new();
    guest.queue_call("connect", &[DATA, 10, OUT], (0, 0), b"cache:6379");
    while guest.program.run().unwrap() == Step::Yielded {}
    assert_eq!(guest.program.poll_output(), None);
    assert!(guest.program.checkpoint().unwrap().is_none());
    assert!(guest.program.take_chunk().is_some());
    assert!(matches!(guest.program.poll_output(), Some((_, Frame::Open(_)))));
}

#[test]
fn a_sleeper_tells_news_from_repeats_and_knows_whether_an_anchor_has_all_its_output() {
    let mut guest = ScriptedGuest::new();
    let (user, fd) = accept(&mut guest);
    guest.write(fd, "hello").unwrap();
    guest.start_read(fd);
    guest.run_until_idle();
    let sleeper = guest.sleeper().unwrap();

    let data = Frame::Data { offset: Offset(0), bytes: "wake up".into() };
    let open = Frame::Open(Opening::Ingress.into());
    let next_user = StreamId { serial: Serial::Ingress(99), ..user };
    assert!(sleeper.is_news(user, &data) && sleeper.is_news(user, &Frame::Ack(Offset(5))));
    assert!(sleeper.is_news(next_user, &open));
    assert!(!sleeper.is_news(user, &Frame::Ack(Offset(0))) && !sleeper.is_news(next_user, &data));

    let seen = |progress| [Seen { serial: user.serial, progress }];
    assert!(sleeper.resync(user.anchor, &seen(guest.peer(user).receiver.progress())).is_some());
    assert!(sleeper.resync(user.anchor, &seen(Default::default())).is_none());
    assert!(sleeper.resync(user.anchor, &[]).is_none());
}

#[test]
fn a_rule_for_either_name_of_this_machine_grants_the_other_and_no_refusal_is_logged() {
    for (granted, dialled) in [("127.0.0.1", "localhost"), ("localhost", "127.0.0.1")] {
        let rules = ["tcp://*:7".to_owned(), format!("tcp://{granted}:7")];
        let rules = rules.map(|to| EgressRule::new(to.parse().unwrap()));
        let spec = Spec { egress: rules.to_vec(), ..spec() };
        let mut guest = ScriptedGuest::with(spec, Disruption::Nothing);
        guest.connect(&format!("{dialled}:7")).unwrap();
        assert_eq!(guest.peer(egress(ANCHOR, 1)).opening, Some(Opening::Raw(rules[1].clone())));
        assert!(guest.connect(&format!("{dialled}:8")).is_err());
    }
}

/// It makes the calls that Go does, and exits with the outcome.
const DIALLER: &str = r#"(module
  (import "driftwood" "dial" (func $dial (param i32 i32 i32) (result i32)))
  (import "driftwood" "dialled" (func $dialled (param i32) (result i32)))
  (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
  (memory (export "memory") 1)
  (data (i32.const 8) "\02") ;; a subscription to writing, whose descriptor is at 16
  (data (i32.const 128) "cache:7")
  (func (export "_start")
    (drop (call $dial (i32.const 128) (i32.const 7) (i32.const 16)))
    (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 96)))
    (call $exit (call $dialled (i32.load (i32.const 16))))))"#;

#[test]
fn connecting_to_a_closed_port_fails() {
    let code = guests::wat(DIALLER);
    for (scheme, outcome) in [("tcp", REFUSED), ("tls", REFUSED), ("tcp", 0), ("tls", 0)] {
        let rule = EgressRule::new(format!("{scheme}://cache:7").parse().unwrap());
        let mut rig = Rig::new(&code, Spec { egress: vec![rule], ..spec() }, FakeWorld::frozen());
        assert!(!matches!(rig.run_until_idle(), Step::Exited(_)), "{scheme} has not waited");
        assert!(rig.checkpoint());
        rig.crash(Duration::from_secs(1));
        rig.run_until_idle();
        match outcome {
            0 => rig.program.deliver(Input::Frame(egress(ANCHOR, 1), Frame::Ack(Offset(0)))),
            _ => rig.peer(egress(ANCHOR, 1)).sender.end(Ending::Broken(Failure::Unreachable)),
        }
        let Step::Exited(status) = rig.run_until_idle() else { panic!("{scheme} still waits") };
        assert_eq!(u64::try_from(status), Ok(outcome), "{scheme}");
    }
}
