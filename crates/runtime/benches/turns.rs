//! What a turn costs the host, at its worst: a guest that does nothing but echo, so that each message is
//! a whole turn. Times are this thread's CPU time.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/guests.rs"]
mod guests;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/runtime/rig.rs"]
mod rig;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::rig::{FakeWorld, Rig, spec};

const MESSAGES: u32 = 200_000;
/// As for a voice agent.
const GAP: Duration = Duration::from_millis(20);

/// Its iovecs are at 0, for its handshake, and at 8, for messages of 16 bytes.
const ECHO: &str = r#"(module
    (import "driftwood" "listen" (func $listen (param i32) (result i32)))
    (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\40\00\00\00\11\00\00\00\80\00\00\00\10\00\00\00")
    (data (i32.const 64) "HTTP/1.1 101 \r\n\r\n")
    (func $receive (drop (call $read (i32.load (i32.const 16)) (i32.const 8) (i32.const 1) (i32.const 20))))
    (func $send (param i32) (drop (call $write (i32.load (i32.const 16)) (local.get 0) (i32.const 1) (i32.const 20))))
    (func (export "_start")
        (drop (call $listen (i32.const 16)))
        (drop (call $accept (i32.load (i32.const 16)) (i32.const 0) (i32.const 16)))
        (call $receive) (call $receive) (call $receive) (call $send (i32.const 0))
        (loop (call $receive) (call $send (i32.const 8)) (br 0))))"#;

fn main() {
    let mut rig = Rig::new(&guests::wat(ECHO), spec(), FakeWorld::running());
    let user = rig.connect_user();
    rig.peer(user).sender.write(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n");
    rig.run_until_idle();
    rig.peer(user).read();
    rig.chunks.clear();

    let started = cpu_time();
    for _ in 0..MESSAGES {
        rig.world.advance(GAP);
        rig.peer(user).sender.write(b"\x82\x0efourteen bytes");
        rig.run_until_idle();
        let received = &mut rig.peer(user).receiver;
        assert_eq!(received.unread().len(), 16, "a message was not echoed");
        received.consume(16);
    }
    let live = cpu_time() - started;

    let each = |total: usize| total as f64 / f64::from(MESSAGES);
    let turns = rig.program.last_turn().map_or(0, |turn| turn.number.0);
    println!("per message, over {MESSAGES} in {turns} turns:");
    println!("  chunks         {:.2}", each(rig.chunks.len()));
    println!("  journal bytes  {:.1}", each(rig.chunks.concat().len()));
    println!("  live           {:.2?}, the fake peers included", live / MESSAGES);
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
