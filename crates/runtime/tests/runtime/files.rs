//! The bundle and `/tmp`. Go's own tests of package `os` cover the rest.

use std::time::Duration;

use driftwood_protocol::Spec;
use driftwood_protocol::copy::{Change, FORGOTTEN, Found, MODE_COOKIE, Piece, Request, Work};
use driftwood_protocol::overlay::Overlay;
use driftwood_runtime::{Fault, Program, Step, World};

use crate::rig::{DISRUPTIONS, spec};
use crate::scripted::*;

const CREATE: u64 = 1;
const READ: u64 = 1 << 1;
const WRITE: u64 = 1 << 6;

fn open(guest: &mut ScriptedGuest, path: &str, how: u64, rights: u64) -> Result<u64, u64> {
    guest.get("path_open", &[3, 1, DATA, path.len() as u64, how, rights, 0, 0], path.as_bytes())
}

fn unlink(guest: &mut ScriptedGuest, path: &str) -> Result<(), u64> {
    guest.call("path_unlink_file", &[3, DATA, path.len() as u64], path.as_bytes()).map(drop)
}

#[test]
fn the_bundle_can_be_read_but_not_changed_or_left() {
    under_every_disruption(|guest| {
        let fd = open(guest, "tmp/../../../etc/motd", 0, READ).unwrap();
        assert_eq!(guest.read(fd), Ok("hello".into()));
        assert_eq!(open(guest, "../../etc/passwd", 0, READ), Err(44));
        assert_eq!(open(guest, "etc/motd", 0, WRITE), Err(READ_ONLY));
        assert_eq!(open(guest, "etc/new", CREATE, WRITE), Err(READ_ONLY));
        assert_eq!(unlink(guest, "etc/motd"), Err(READ_ONLY));
    });
}

#[test]
fn an_overlay_replaces_and_adds_files_but_only_over_its_own_base() {
    let base = ScriptedGuest::new().code.clone();
    let overlay = |base, path: &str| {
        let files = [(path.into(), "new".into())].into();
        Overlay { base, source: [0; 32], roots: [].into(), files }.encode()
    };
    for (path, motd) in [("etc/motd", "new"), ("app/main", "hello")] {
        let code = base.overlaid(&overlay(base.module().clone(), path)).unwrap();
        assert_eq!(code.module().base().as_ref(), Some(base.module()));
        for disruption in DISRUPTIONS {
            let mut guest = ScriptedGuest::running(&code, spec(), disruption);
            for (path, text) in [(path, "new"), ("etc/motd", motd)] {
                let fd = open(&mut guest, path, 0, READ).unwrap();
                assert_eq!(guest.read(fd).unwrap(), text);
            }
        }
    }
    assert!(base.overlaid(&overlay(base.module().clone(), "etc/motd/below")).is_err());
    assert!(base.overlaid(&overlay(Default::default(), "app/main")).is_err());
}

#[test]
fn an_edit_is_seen_by_its_program_alone_and_must_fit_the_module() {
    let edit =
        zstd::bulk::Compressor::with_dictionary(9, b"hello").unwrap().compress(b"hello again");
    let edits = std::collections::BTreeMap::from([(
        "etc/motd".to_owned(),
        bytes::Bytes::from(edit.unwrap()),
    )]);
    let read = |spec, disruption| {
        let mut guest = ScriptedGuest::with(spec, disruption);
        let fd = open(&mut guest, "etc/motd", 0, READ).unwrap();
        guest.read(fd).unwrap()
    };
    for disruption in DISRUPTIONS {
        assert_eq!(read(Spec { edits: edits.clone(), ..spec() }, disruption), "hello again");
        assert_eq!(read(spec(), disruption), "hello");
    }

    for (path, edit) in [("etc/new", edits["etc/motd"].clone()), ("etc/motd", "nonsense".into())] {
        let spec = Spec { edits: [(path.into(), edit)].into(), ..spec() };
        let started = Program::new(&ScriptedGuest::new().code, &spec);
        assert!(matches!(started, Err(Fault::Trap { reason, .. }) if reason.contains(path)));
    }
}

#[test]
fn a_deleted_file_lives_on_while_it_is_open() {
    under_every_disruption(|guest| {
        let writer = open(guest, "tmp/plan", CREATE, WRITE).unwrap();
        let reader = open(guest, "tmp/plan", 0, READ).unwrap();
        unlink(guest, "tmp/plan").unwrap();
        guest.write(writer, "step 1").unwrap();
        guest.close(writer);
        assert_eq!(guest.read(reader), Ok("step 1".into()));
    });
}

#[test]
fn files_have_permissions_and_times_of_change() {
    under_every_disruption(|guest| {
        let fd = open(guest, "tmp/a", CREATE, WRITE).unwrap();
        let try_all = |guest: &mut ScriptedGuest| {
            let work = Work::Read(vec![("/tmp".into(), MODE_COOKIE)]);
            let found = guest.program.copy(Request { id: 1, work }).unwrap().outcome.unwrap();
            let is_set = guest.call("fd_filestat_set_times", &[fd, 0o750, 0, 16], b"").is_ok();
            guest.call("fd_filestat_set_times", &[fd, 0, 7, 4], b"").unwrap();
            let stat = guest.call("fd_filestat_get", &[fd, DATA], b"").unwrap();
            (found, is_set, stat.word(DATA + 16) >> 16, stat.word(DATA + 56) == 7)
        };
        guest.crash(Duration::ZERO);
        assert_eq!(try_all(guest), (vec![Found::Mode(0o755)], true, 0o100_750, false));

        let work = Work::Write(vec![("/tmp/private".into(), Change::DirectoryWithMode(0o700))]);
        guest.program.copy(Request { id: 2, work }).unwrap().outcome.unwrap();
        let dir = open(guest, "tmp/private", 0, READ).unwrap();
        let stat = guest.call("fd_filestat_get", &[dir, DATA], b"").unwrap();
        assert_eq!(stat.word(DATA + 16) >> 16, 0o40_700);
        guest.replay_on(&guest.code).unwrap();
    });
}

#[test]
fn a_write_that_is_sent_again_is_made_once() {
    under_every_disruption(|guest| {
        let piece = Piece { version: 1, size: 6, mode: 0o644, offset: 0, bytes: "copied".into() };
        let request =
            Request { id: 7, work: Work::Write(vec![("/tmp/a".into(), Change::Piece(piece))]) };
        for expected in ["copied", "edited"] {
            assert_eq!(guest.program.copy(request.clone()).unwrap().outcome, Ok(Vec::new()));
            let [reader, writer] = [READ, WRITE].map(|it| open(guest, "tmp/a", 0, it).unwrap());
            assert_eq!(guest.read(reader), Ok(expected.into()));
            guest.write(writer, "edited").unwrap();
        }
    });
}

#[test]
fn a_write_that_may_have_been_forgotten_is_not_made_again() {
    let mut guest = ScriptedGuest::new();
    let write = |id, path: &str| {
        let piece = Piece { version: id, size: 0, mode: 0o644, offset: 0, bytes: "".into() };
        Request { id, work: Work::Write(vec![(path.into(), Change::Piece(piece))]) }
    };
    let (_, first) =
        guest.program.copy_once(Request { id: 1, work: Work::Read(Vec::new()) }, None).unwrap();
    let (_, mut mark) = guest.program.copy_once(write(2, "/tmp/job"), first).unwrap();
    unlink(&mut guest, "tmp/job").unwrap();
    for id in 3..300 {
        let (other, next) = guest.program.copy_once(write(id, "/tmp/other"), mark).unwrap();
        let (repeat, _) = guest.program.copy_once(write(2, "/tmp/job"), first).unwrap();
        assert_eq!(
            (other.outcome.err(), repeat.outcome.err().as_deref()),
            (None, (id > 257).then_some(FORGOTTEN))
        );
        mark = next;
    }
    open(&mut guest, "tmp/job", 0, READ).unwrap_err();
}

/// Sends the mebibyte at `at` of a file that has `size` of them.
fn send_piece(
    guest: &mut ScriptedGuest,
    path: &str,
    version: u64,
    at: u64,
    size: u64,
) -> Result<(), String> {
    let bytes = vec![b'x'; 1 << 20].into();
    let piece = Piece { version, size: size << 20, mode: 0o644, offset: at << 20, bytes };
    let work = Work::Write(vec![(path.into(), Change::Piece(piece))]);
    guest.program.copy(Request { id: version * 100 + at, work }).unwrap().outcome.map(drop)
}

fn names_in_tmp(guest: &mut ScriptedGuest) -> Vec<String> {
    let work = Work::Read(vec![("/tmp".into(), 0)]);
    match guest.program.copy(Request { id: 0, work }).unwrap().outcome.unwrap().remove(0) {
        Found::Directory(names, _) => names,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_file_has_no_name_until_its_last_piece_has_come() {
    under_every_disruption(|guest| {
        for at in 0..3 {
            assert_eq!(names_in_tmp(guest), [""; 0]);
            send_piece(guest, "/tmp/a", 1, at, 3).unwrap();
            guest.run_until_idle();
            guest.crash(Duration::ZERO);
        }
        assert_eq!(names_in_tmp(guest), ["a"]);
        let fd = open(guest, "tmp/a", 0, READ).unwrap();
        assert!(guest.read(fd).unwrap().starts_with("xxx"));
        guest.replay_on(&guest.code).unwrap();
    });
}

#[test]
fn a_file_that_lacks_a_piece_is_not_put_in_place() {
    let guest = &mut ScriptedGuest::new();
    send_piece(guest, "/tmp/a", 1, 0, 3).unwrap();
    assert!(send_piece(guest, "/tmp/a", 1, 2, 3).unwrap_err().contains("copy it again"));
    assert_eq!(names_in_tmp(guest), [""; 0]);
}

#[test]
fn an_interrupted_copy_gives_its_room_to_the_next_and_in_the_end_to_the_program() {
    let guest = &mut ScriptedGuest::new();
    send_piece(guest, "/tmp/a", 1, 0, 20).unwrap();
    send_piece(guest, "/tmp/a", 2, 0, 20).unwrap();
    assert!(send_piece(guest, "/tmp/b", 3, 0, 20).unwrap_err().contains("no room"));
    guest.world.advance(Duration::from_secs(10));
    send_piece(guest, "/tmp/b", 4, 0, 20).unwrap();

    let Step::Blocked { until: Some(at) } = guest.run_until_idle() else { panic!("no timer") };
    guest.world.advance(at - guest.world.uptime());
    assert_eq!(guest.run_until_idle(), Step::Blocked { until: None });
    let fd = open(guest, "tmp/big", CREATE, WRITE).unwrap();
    let written = (0..64).take_while(|_| guest.write_zeros(fd, 1 << 20) != Some(Err(NO_SPACE)));
    assert_eq!(written.count(), 31);
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn a_copy_that_would_outgrow_the_machine_is_refused_and_the_program_goes_on() {
    let mut guest =
        ScriptedGuest::running(&CODE.clone().with_room(16 << 20), spec(), DISRUPTIONS[0]);
    for (id, size, fits) in [(1, 20 << 20, false), (2, 1 << 20, true)] {
        let piece = Piece { version: id, size, mode: 0o644, offset: 0, bytes: "start".into() };
        let work = Work::Write(vec![("/tmp/a".into(), Change::Piece(piece))]);
        assert_eq!(guest.program.copy(Request { id, work }).unwrap().outcome.is_ok(), fits);
    }
    open(&mut guest, "tmp/b", CREATE, WRITE).unwrap();
}

#[test]
fn tmp_fills_up_and_deleting_makes_room() {
    let mut guest = ScriptedGuest::new();
    for _ in 0..2 {
        let fd = open(&mut guest, "tmp/big", CREATE, WRITE).unwrap();
        let written = (0..64).take_while(|_| guest.write_zeros(fd, 1 << 20) != Some(Err(NO_SPACE)));
        assert_eq!(written.count(), 31);
        unlink(&mut guest, "tmp/big").unwrap();
        guest.close(fd);
    }
}
