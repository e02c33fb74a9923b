//! A module with a workspace, an alarm, and a request for another that is half written.

use std::time::Duration;

use driftwood_protocol::{FileLimits, FormatLevel, Spec};

use super::Fixture;
use super::core::{CREATE, open};
use crate::alarms::{NINE, rings, set};
use crate::rig::{Disruption, spec};
use crate::scripted::{self, DATA, ScriptedGuest};

#[test]
fn a_workspace_and_alarms_stored_at_level_2_go_on() {
    go_on(FormatLevel::V2);
}

#[test]
fn a_workspace_and_alarms_stored_at_level_3_go_on() {
    go_on(FormatLevel::V3);
}

#[test]
fn a_workspace_and_alarms_stored_at_level_4_go_on() {
    go_on(FormatLevel::V4);
}

#[test]
fn a_workspace_and_alarms_stored_at_level_5_go_on() {
    go_on(FormatLevel::V5);
}

fn go_on(level: FormatLevel) {
    let source = scripted::source(r#"(export "_start" (func $run_commands))"#);
    let fixture = Fixture::open(level, "workspace", &source, &scripted::files());
    let spec = Spec { file_limits: FileLimits::MAX, ..spec() };
    let guest = &mut ScriptedGuest::running(&fixture.code, spec, Disruption::Nothing);
    let notes = Vec::from_iter((0..200).map(|it| format!("workspace/notes/{it}")));

    guest.call("path_create_directory", &[3, DATA, 15], b"workspace/notes").unwrap();
    for path in &notes {
        let file = open(guest, path, CREATE);
        guest.write(file, path).unwrap();
        guest.close(file);
    }
    set(guest, "a", NINE);
    assert!(guest.checkpoint());
    let sparse = open(guest, "workspace/sparse", CREATE);
    guest.get("fd_seek", &[sparse, 1 << 30, 0], b"").unwrap();
    guest.write(sparse, "in a layer").unwrap();
    let has_modes = level >= FormatLevel::V3;
    if has_modes {
        guest.crash(Duration::ZERO);
        guest.call("fd_filestat_set_times", &[sparse, 0o750, 0, 16], b"").unwrap();
    }
    let request = guest.connect("self.driftwood:80").unwrap();
    let head = format!("PUT /alarms/b HTTP/1.1\r\nContent-Length: {}\r\n\r\n", NINE.len());
    guest.write(request, &head).unwrap();
    assert!(guest.checkpoint());
    guest.write(sparse, ", in the journal").unwrap();

    fixture.resume(fixture.history(guest), guest);

    for path in &notes {
        let file = open(guest, path, 0);
        assert_eq!(guest.read(file).as_ref(), Ok(path));
        guest.close(file);
    }
    guest.write(sparse, ", and new").unwrap();
    guest.get("fd_seek", &[sparse, (1 << 30) - 1, 0], b"").unwrap();
    assert_eq!(guest.read(sparse), Ok("\0in a layer, in the journal, and new".into()));
    if has_modes {
        let stat = guest.call("fd_filestat_get", &[sparse, DATA], b"").unwrap();
        assert_eq!(stat.word(DATA + 16) >> 16, 0o100_750);
    }
    guest.write(request, NINE).unwrap();
    assert!(rings(guest).is_empty());
    guest.world.advance(Duration::from_secs(3600));
    assert_eq!(rings(guest), ["a", "b"]);
}
