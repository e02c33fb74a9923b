//! A core module, 200 calls deep, with files, a user, effects in every stage and a timer.

use std::time::Duration;

use driftwood_protocol::FormatLevel;
use driftwood_protocol::stream::Ending;
use driftwood_runtime::{Input, Step};

use super::Fixture;
use crate::effects::effect;
use crate::rig::{ANCHOR, Disruption, egress, nanos, spec};
use crate::scripted::{self, DATA, IMPORTS, OUT, ScriptedGuest};
use crate::sockets::accept;

/// Each frame holds a value of every type. The exit code is 42 only if they, a global and a table
/// entry are all as they were.
const ENTRY: &str = r#"
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (global $depth (mut i64) (i64.const 0))
    (table $table 1 funcref)
    (elem declare func $forty_two)
    (func $forty_two (result i32) (i32.const 42))
    (func $descend (param $n i32) (result i32)
        (local $long i64) (local $single f32) (local $double f64) (local $lanes v128)
        (local $function funcref)
        (if (i32.eqz (local.get $n)) (then (call $run_commands) (return (i32.const 1))))
        (global.set $depth (i64.add (global.get $depth) (i64.const 1)))
        (local.set $long (i64.shl (i64.extend_i32_u (local.get $n)) (i64.const 32)))
        (local.set $single (f32.convert_i32_u (local.get $n)))
        (local.set $double (f64.convert_i32_u (local.get $n)))
        (local.set $lanes (i32x4.splat (local.get $n)))
        (local.set $function (ref.func $forty_two))
        (call $descend (i32.sub (local.get $n) (i32.const 1)))
        (i32.and (i32.eq (local.get $n) (i32.wrap_i64 (i64.shr_u (local.get $long) (i64.const 32)))))
        (i32.and (i32.eq (local.get $n) (i32.trunc_f32_u (local.get $single))))
        (i32.and (i32.eq (local.get $n) (i32.trunc_f64_u (local.get $double))))
        (i32.and (i32.eq (local.get $n) (i32x4.extract_lane 3 (local.get $lanes))))
        (i32.and (i32.eqz (ref.is_null (local.get $function)))))
    (func (export "_start")
        (table.set $table (i32.const 0) (ref.func $forty_two))
        (call $descend (i32.const 200))
        (i32.and (i64.eq (global.get $depth) (i64.const 200)))
        (call $exit (i32.mul (call_indirect $table (result i32) (i32.const 0)))))"#;

pub const CREATE: u64 = 1;
const READ_WRITE: u64 = 1 << 1 | 1 << 6;
const REQUEST: &str = "POST /v1 HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi";
const ANSWER_HEAD: &str =
    "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nContent-Length: 5\r\n\r\n";
const HALF_A_REQUEST: &str = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nha";

/// The guest's descriptors.
pub struct Open {
    pub file: u64,
    pub unlinked: u64,
    pub user: u64,
    pub cache: u64,
    pub streaming: u64,
    pub awaiting: u64,
    pub writing: u64,
}

pub fn fixture(level: FormatLevel) -> Fixture {
    Fixture::open(level, "core", &scripted::source(ENTRY), &scripted::files())
}

pub fn open(guest: &mut ScriptedGuest, path: &str, how: u64) -> u64 {
    let args = [3, 1, DATA, path.len() as u64, how, READ_WRITE, 0, 0];
    guest.get("path_open", &args, path.as_bytes()).unwrap()
}

/// Journals an answer of every import, most of them refusals.
fn call_every_import(guest: &mut ScriptedGuest) {
    for name in IMPORTS.split(' ').filter_map(|import| import.split(':').next()) {
        match name {
            "fd_close" | "fd_renumber" => _ = guest.call(name, &[99, 99], b""),
            "random_get" => _ = guest.call(name, &[DATA, 32], b""),
            "clock_res_get" | "clock_time_get" => _ = guest.call(name, &[1, OUT, OUT], b""),
            "args_get" | "args_sizes_get" | "environ_get" | "environ_sizes_get" => {
                _ = guest.call(name, &[OUT, DATA], b"");
            }
            _ => _ = guest.call(name, &[3, DATA, 8, DATA, OUT, OUT], b"etc/motd"),
        }
    }
}

/// What the stored program did before it was stored.
pub fn play(fixture: &Fixture) -> (ScriptedGuest, Open) {
    let mut scripted = ScriptedGuest::running(&fixture.code, spec(), Disruption::Nothing);
    let guest = &mut scripted;
    call_every_import(guest);
    guest.call("path_create_directory", &[3, DATA, 9], b"tmp/plans").unwrap();
    guest.call("path_symlink", &[DATA + 4, 7, 3, DATA + 11, 8], b"tmp/plans/atmp/link").unwrap();
    let (file, unlinked) = (open(guest, "tmp/plans/a", CREATE), open(guest, "tmp/gone", CREATE));
    guest.call("path_unlink_file", &[3, DATA, 8], b"tmp/gone").unwrap();
    guest.write(file, "step 1, ").unwrap();
    guest.write(unlinked, "a secret").unwrap();
    assert!(guest.checkpoint());

    let (peer, user) = accept(guest);
    guest.peer(peer).sender.write(b"unread, ");
    guest.write(user, "unacknowledged, ").unwrap();
    let [cache, streaming, awaiting, writing] =
        ["cache:6379", "model:80", "bank:443", "model:80"].map(|to| guest.connect(to).unwrap());
    guest.write(cache, "PING").unwrap();
    guest.write(streaming, &REQUEST.repeat(2)).unwrap();
    guest.write(awaiting, REQUEST).unwrap();
    guest.write(writing, HALF_A_REQUEST).unwrap();
    guest.peer(egress(ANCHOR, 2)).sender.write(format!("{ANSWER_HEAD}he").as_bytes());
    guest.connect_user();
    let timer = [0, 0, 1, nanos(Duration::from_secs(60)), 0, 0].map(u64::to_le_bytes);
    guest.queue_call("poll_oneoff", &[DATA, DATA + 512, 1, OUT], (0, 0), timer.as_flattened());
    assert_eq!(guest.outcome(), None);
    assert!(guest.checkpoint());

    guest.world.advance(Duration::from_secs(20));
    guest.peer(peer).sender.write(b"and journaled");
    guest.peer(egress(ANCHOR, 2)).sender.write(b"l");
    assert_eq!(guest.outcome(), None);
    (scripted, Open { file, unlinked, user, cache, streaming, awaiting, writing })
}

#[test]
fn a_core_module_stored_at_level_1_goes_on() {
    goes_on(FormatLevel::V1);
}

#[test]
fn a_core_module_stored_at_level_2_goes_on() {
    goes_on(FormatLevel::V2);
}

#[test]
fn a_core_module_stored_at_level_3_goes_on() {
    goes_on(FormatLevel::V3);
}

#[test]
fn a_core_module_stored_at_level_4_goes_on() {
    goes_on(FormatLevel::V4);
}

#[test]
fn a_core_module_stored_at_level_5_goes_on() {
    goes_on(FormatLevel::V5);
}

fn goes_on(level: FormatLevel) {
    let fixture = fixture(level);
    let (mut guest, fds) = play(&fixture);
    fixture.resume(fixture.history(&guest), &mut guest);

    // An idle program journals no time, so all of its timer is left.
    guest.world.advance(Duration::from_secs(59));
    assert_eq!(guest.outcome(), None);
    guest.world.advance(Duration::from_secs(2));
    assert_eq!(guest.outcome().unwrap().unwrap().word(OUT), 1);

    guest.write(fds.file, "step 2").unwrap();
    let by_link = open(&mut guest, "tmp/link", 0);
    assert_eq!(guest.read(by_link), Ok("step 1, step 2".into()));
    guest.get("fd_seek", &[fds.unlinked, 0, 0], b"").unwrap();
    assert_eq!(guest.read(fds.unlinked), Ok("a secret".into()));

    assert_eq!(guest.read(fds.user), Ok("unread, and journaled".into()));
    guest.write(fds.user, "and new").unwrap();
    assert_eq!(guest.peers.values_mut().next().unwrap().read(), "unacknowledged, and new");
    guest.peer(egress(ANCHOR, 1)).sender.write(b"PONG");
    assert_eq!(guest.read(fds.cache), Ok("PONG".into()));

    assert_eq!(guest.read(fds.streaming), Ok(format!("{ANSWER_HEAD}hel")));
    guest.peer(egress(ANCHOR, 2)).sender.write(b"lo");
    guest.peer(egress(ANCHOR, 2)).sender.end(Ending::Clean);
    assert_eq!(guest.read(fds.streaming), Ok("lo".into()));
    assert_eq!(effect(&mut guest, egress(ANCHOR, 4)), ("uid-3".into(), REQUEST.into()));
    guest.peer(egress(ANCHOR, 3)).sender.write(ANSWER_HEAD.as_bytes());
    assert_eq!(guest.read(fds.awaiting), Ok(ANSWER_HEAD.into()));
    guest.write(fds.writing, "lf\r\n0\r\n\r\n").unwrap();
    let whole = format!("{HALF_A_REQUEST}lf\r\n0\r\n\r\n");
    assert_eq!(effect(&mut guest, egress(ANCHOR, 5)), ("uid-4".into(), whole));

    guest.program.deliver(Input::Stdin { bytes: [][..].into(), more: false });
    assert_eq!(guest.run_until_idle(), Step::Exited(42));
    // Its open effects are its first turn, if it was stored before there were any.
    assert_eq!(guest.program.last_turn().map(|turn| turn.number.0), Some(1));
}
