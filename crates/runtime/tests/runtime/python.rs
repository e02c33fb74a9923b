//! CPython as a component: WASI 0.2's sockets, names and files, through its libc.

use std::sync::LazyLock;

use driftwood_protocol::stream::{Ending, Opening};
use driftwood_protocol::{Spec, StreamId};
use driftwood_runtime::{Code, Files, Input, Step};

use crate::guests;
use crate::rig::{DISRUPTIONS, Disruption, FakeWorld, OTHER_ANCHOR, Rig, egress, spec};

static PYTHON: LazyLock<Code> =
    LazyLock::new(|| guests::load("python", &guests::python(), &Files::default()));

fn start(function: &str) -> Rig {
    Rig::new(&PYTHON, Spec { args: vec![function.into()], ..spec() }, FakeWorld::running())
}

fn output_of(function: &str) -> String {
    let mut rig = start(function);
    assert_eq!(rig.run_until_idle(), Step::Exited(0), "{}", String::from_utf8_lossy(&rig.stderr));
    String::from_utf8(rig.stdout).unwrap()
}

/// A user on one anchor, whose line has gone to the cache through the other.
fn relay(disruption: Disruption) -> (Rig, StreamId, StreamId) {
    let (mut rig, cache) = (start("relay"), egress(OTHER_ANCHOR, 1));
    rig.disruption = disruption;
    rig.program.deliver(Input::Route(Some(OTHER_ANCHOR)));
    rig.run_until_idle();
    let user = rig.connect_user();
    rig.peer(user).sender.write(b"ping\n");
    rig.run_until_idle();
    assert_eq!(String::from_utf8_lossy(&rig.stderr), "");
    assert_eq!(rig.peer(cache).opening, Some(Opening::Raw(spec().egress[2].clone())));
    assert_eq!(rig.peer(cache).read(), "PING\n");
    (rig, user, cache)
}

#[test]
fn asyncio_relays_more_than_any_buffer_holds_to_a_slow_user() {
    let sent: String = (0..500_000).map(|n| format!("{n} ")).collect();
    for disruption in DISRUPTIONS {
        let (mut rig, user, cache) = relay(disruption);
        rig.peer(cache).sender.write(sent.as_bytes());
        rig.peer(cache).sender.end(Ending::Clean);
        let mut received = String::new();
        while rig.peer(user).receiver.ending().is_none() {
            rig.run_until_idle();
            let piece = rig.peer(user).read();
            assert!(!piece.is_empty(), "it stalled after {} bytes", received.len());
            received += &piece;
        }
        assert!(received == sent, "{disruption:?}");
    }
}

#[test]
fn python_sees_a_lost_anchor_as_an_error_and_not_as_an_end() {
    let (mut rig, user, _) = relay(Disruption::Nothing);
    rig.lose_anchor(OTHER_ANCHOR);
    rig.run_until_idle();
    assert_eq!(rig.peer(user).read(), "broken");
}

#[test]
fn only_granted_names_resolve_and_only_granted_ports_connect() {
    assert_eq!(output_of("names"), "240.0.0.3 240.0.0.2 10.0.0.7\nunresolved\nEACCES\nEACCES\n");
}

#[test]
fn python_can_write_files_in_tmp_and_nowhere_else() {
    assert_eq!(output_of("files"), "['d', 'link'] one two 7.0\n200000 EROFS\nENOTEMPTY ENOENT\n");
}
