//! The room and the anchors of the streams that a program opens.

use std::time::Duration;

use driftwood_protocol::stream::Failure;
use driftwood_protocol::{Boot, EgressRule, Frame};
use driftwood_runtime::Input;

use crate::alarms::{NINE, rings, set};
use crate::effects::REQUEST;
use crate::rig::{ANCHOR, DISRUPTIONS, OTHER_ANCHOR, spec};
use crate::scripted::*;

/// Writes and closes a request. Returns the anchor that it went to, if it was sent.
fn notify(guest: &mut ScriptedGuest, address: &str) -> Option<Boot> {
    let before = Vec::from_iter(guest.peers.keys().copied());
    let fd = guest.connect(address).unwrap();
    guest.write(fd, REQUEST).unwrap();
    guest.close(fd);
    let stream = *guest.peers.keys().find(|it| !before.contains(it))?;
    assert_eq!(guest.peer(stream).read(), REQUEST);
    guest.run_until_idle();
    Some(stream.anchor)
}

#[test]
fn users_cannot_take_the_streams_that_an_alarms_handler_needs() {
    let guest = &mut ScriptedGuest::new();
    set(guest, "a", NINE);
    let listener = guest.get("listen", &[], b"").unwrap();
    for _ in 0..256 {
        guest.connect_user();
        guest.get("sock_accept", &[listener, 0], b"").unwrap();
    }
    guest.world.advance(Duration::from_mins(61));
    assert_eq!(rings(guest), ["a"]);
    assert_eq!(notify(guest, "model:80"), Some(ANCHOR));
    assert!(guest.checkpoint());
    assert_eq!(std::iter::from_fn(|| guest.connect("cache:6379").ok()).count(), 256);
    guest.crash(Duration::ZERO);
    let user = guest.connect_user();
    guest.run_until_idle();
    assert_eq!(guest.peer(user).final_frame, Some(Frame::Reset(Failure::Unreachable)));
    guest.replay_on(&guest.code).unwrap();
}

#[test]
fn calls_to_children_follow_the_user_while_all_have_been_answered() {
    for disruption in DISRUPTIONS {
        let mut spec = spec();
        spec.egress.push(EgressRule::new("http://kid.app.driftwood".parse().unwrap()));
        let guest = &mut ScriptedGuest::with(spec, disruption);
        notify(guest, "model:80");
        for route in [ANCHOR, OTHER_ANCHOR, ANCHOR] {
            guest.program.deliver(Input::Route(Some(route)));
            let before = Vec::from_iter(guest.peers.keys().copied());
            let fd = guest.connect("kid.app.driftwood:80").unwrap();
            guest.write(fd, REQUEST).unwrap();
            let stream = *guest.peers.keys().find(|it| !before.contains(it)).unwrap();
            assert_eq!((stream.anchor, guest.peer(stream).read()), (route, REQUEST.into()));
            guest.peer(stream).sender.write(b"HTTP/1.1 204 No Content\r\n\r\n");
            guest.run_until_idle();
            guest.close(fd);
        }
        guest.replay_on(&guest.code).unwrap();
    }
}
