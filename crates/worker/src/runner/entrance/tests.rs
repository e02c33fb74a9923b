use std::sync::Arc;

use driftwood_protocol::stream::Claim;
use driftwood_protocol::{Boot, FormatLevel, Offset, Serial, Spec};
use driftwood_runtime::{Engine, Files, Step, module_hash, prepare};

use super::*;
use crate::SystemWorld;

/// It agrees to one WebSocket, and reads that for ever.
const GUEST: &str = r#"(module
    (import "driftwood" "listen" (func $listen (param i32) (result i32)))
    (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 16) "\40\00\00\00\11\00\00\00" "\00\01\00\00\00\01\00\00")
    (data (i32.const 64) "HTTP/1.1 101 \r\n\r\n")
    (func (export "_start")
        (drop (call $listen (i32.const 0)))
        (drop (call $accept (i32.load (i32.const 0)) (i32.const 0) (i32.const 0)))
        (drop (call $read (i32.load (i32.const 0)) (i32.const 24) (i32.const 1) (i32.const 8)))
        (drop (call $write (i32.load (i32.const 0)) (i32.const 16) (i32.const 1) (i32.const 8)))
        (loop $again
            (drop (call $read (i32.load (i32.const 0)) (i32.const 24) (i32.const 1) (i32.const 8)))
            (br $again))))"#;
const MESSAGE: &[u8] = b"\x81\x01a";
const PONG: &[u8] = b"\x8a\x00";

fn user(number: u64) -> StreamId {
    StreamId { anchor: Boot(1), serial: Serial::Ingress(number) }
}

struct Rig {
    entrance: Entrance,
    program: Program,
    now: Duration,
    sent: Offset,
}

impl Rig {
    /// Its user has connected.
    fn new(asking: Asking) -> Self {
        let module = prepare(&wat::parse_str(GUEST).unwrap(), &Files::default()).unwrap();
        let spec = Spec { module: module_hash(&module), memory_bytes: 1 << 20, ..Spec::default() };
        let engine = Engine::new();
        let code = engine.load(&engine.compile(&module).unwrap()).unwrap();
        let mut program = Program::new(&code, &spec).unwrap();
        program.go_live(Arc::new(SystemWorld), None);
        let mut rig =
            Self { entrance: Entrance::default(), program, now: Duration::ZERO, sent: Offset(0) };
        rig.entrance.set_asking(asking, &mut rig.program);
        assert_eq!(rig.offer(user(1), Frame::Open(Opening::Ingress.into())), 0);
        assert_eq!(rig.say(0, b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n"), 0);
        assert_eq!(rig.let_in(), 2);
        rig
    }

    fn run(&mut self, frames: Vec<(StreamId, Frame)>) -> usize {
        let count = frames.len();
        frames.into_iter().for_each(|(id, frame)| self.program.deliver(Input::Frame(id, frame)));
        while self.program.run().unwrap() == Step::Yielded {}
        count
    }

    /// Returns how many frames have reached the program.
    fn offer(&mut self, stream: StreamId, frame: Frame) -> usize {
        let frames = self.entrance.handle_frame(self.now, (stream, frame), &self.program).collect();
        self.run(frames)
    }

    fn say(&mut self, after_ms: u64, bytes: &'static [u8]) -> usize {
        self.now += Duration::from_millis(after_ms);
        let after = self.sent.after(bytes.len());
        let offset = std::mem::replace(&mut self.sent, after);
        self.offer(user(1), Frame::Data { offset, bytes: bytes.into() })
    }

    fn let_in(&mut self) -> usize {
        assert!(self.entrance.poll_asking(self.now, &self.program), "it has not asked");
        assert!(!self.entrance.poll_asking(self.now, &self.program), "it asks twice");
        let frames = self.entrance.open(self.now, &mut self.program);
        self.run(frames)
    }
}

#[test]
fn a_message_waits_with_all_that_follows_it_and_a_pong_or_an_acknowledgement_does_not() {
    let mut rig = Rig::new(Asking::ForNewWork);
    assert_eq!([rig.say(0, PONG), rig.say(0, MESSAGE), rig.say(0, PONG)], [1, 0, 0]);
    assert_eq!(rig.offer(user(1), Frame::Ack(Offset(1))), 1);
    assert_eq!(rig.let_in(), 2);
    assert_eq!(rig.program.last_turn().unwrap().number.0, 2);
}

#[test]
fn of_a_users_speech_only_the_first_piece_waits_unless_the_app_has_a_quota() {
    for (asking, passed) in [(Asking::ForNewWork, 50), (Asking::Always, 0)] {
        let mut rig = Rig::new(asking);
        assert_eq!((rig.say(0, MESSAGE), rig.let_in()), (0, 1));
        assert_eq!((0..50).map(|_| rig.say(20, MESSAGE)).sum::<usize>(), passed);
        assert_eq!(rig.say(1_000, MESSAGE), 0);
    }
}

#[test]
fn speech_that_follows_a_pause_waits_only_until_it_has_shown_itself() {
    for (asking, gap_ms, waiting) in [
        (Asking::ForNewWork, 20, 11),
        (Asking::ForNewWork, 160, 50),
        (Asking::ForNewWork, 0, 50),
        (Asking::Always, 20, 50),
    ] {
        let mut rig = Rig::new(asking);
        let is_let_in =
            |_: &u32| rig.say(gap_ms, MESSAGE) > 0 || rig.entrance.holds_up_exchange(rig.now);
        assert_eq!(
            (1..=50).find(is_let_in).unwrap_or(50),
            waiting,
            "{asking:?}, {gap_ms} ms apart"
        );
    }
}

#[test]
fn under_a_quota_a_user_who_resumes_sends_a_waiting_attempt_back_and_does_not_bring_it_in() {
    let open = |name, is_new| {
        let claim = Claim { name: [name; 16], attempt: 2, is_new, ..Claim::default() };
        Frame::Open(
            Opening::Resumable { claim, request: b"GET / HTTP/1.1\r\n\r\n"[..].into() }.into(),
        )
    };
    let mut rig = Rig::new(Asking::Always);
    assert_eq!([rig.offer(user(2), open(1, true)), rig.offer(user(3), open(2, false))], [0, 1]);
    assert_eq!((rig.entrance.poll_sent_back(), rig.program.streams().len()), (Some(user(2)), 1));
    assert_eq!((rig.offer(user(4), open(1, true)), rig.let_in()), (0, 1));
    assert_eq!(rig.program.streams().len(), 2);
}

#[test]
fn speech_goes_on_at_once_after_a_move_and_a_later_message_waits() {
    let mut rig = Rig::new(Asking::ForNewWork);
    assert_eq!((rig.say(0, MESSAGE), rig.let_in()), (0, 1));
    let was_short = rig.program.last_turn().unwrap().took_ms < Some(150);
    rig.entrance = Entrance::default();
    rig.entrance.set_asking(Asking::ForNewWork, &mut rig.program);
    assert_eq!([rig.say(900, MESSAGE), rig.say(900, MESSAGE)], [was_short.into(), 0]);
}

#[test]
fn a_parents_call_never_waits_and_brings_the_requests_whose_serials_it_would_pass() {
    let mut rig = Rig::new(Asking::Always);
    assert_eq!(rig.offer(user(2), Frame::Open(Opening::Ingress.into())), 0);
    let key = "parent-0123456789abcdef-1".into();
    let call = Opening::FromParent { key, attempt: 1, interface: FormatLevel::V2 };
    assert_eq!(rig.offer(user(3), Frame::Open(call.into())), 2);
    assert_eq!(rig.program.streams().len(), 3);
}
