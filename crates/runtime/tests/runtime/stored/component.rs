//! A component in the middle of one answer, with another awaited, a user, a file and a timer.

use std::time::Duration;

use driftwood_protocol::FormatLevel;
use driftwood_protocol::StreamId;
use driftwood_protocol::stream::Ending;
use driftwood_runtime::{Files, Step};

use super::Fixture;
use crate::rig::{ANCHOR, FakeWorld, Rig, egress, spec};

const HEAD: &str = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

pub fn fixture(level: FormatLevel) -> Fixture {
    Fixture::open(
        level,
        "component",
        include_str!("../../guests/stored-component.wat"),
        &Files::default(),
    )
}

fn answer(rig: &mut Rig, effect: u64, text: &str) -> Step {
    let sender = &mut rig.peer(egress(ANCHOR, effect)).sender;
    sender.write(text.as_bytes());
    if text.ends_with("0\r\n\r\n") {
        sender.end(Ending::Clean);
    }
    rig.run_until_idle()
}

/// What the stored program did before it was stored.
pub fn play(fixture: &Fixture) -> (Rig, StreamId) {
    let mut rig = Rig::new(&fixture.code, spec(), FakeWorld::frozen());
    let user = rig.connect_user();
    rig.run_until_idle();
    assert!(rig.checkpoint());
    answer(&mut rig, 1, &format!("{HEAD}d\r\none"));
    assert!(rig.checkpoint());
    answer(&mut rig, 1, " two");
    (rig, user)
}

#[test]
fn a_component_stored_at_level_1_goes_on() {
    goes_on(FormatLevel::V1);
}

#[test]
fn a_component_stored_at_level_2_goes_on() {
    goes_on(FormatLevel::V2);
}

#[test]
fn a_component_stored_at_level_3_goes_on() {
    goes_on(FormatLevel::V3);
}

#[test]
fn a_component_stored_at_level_4_goes_on() {
    goes_on(FormatLevel::V4);
}

#[test]
fn a_component_stored_at_level_5_goes_on() {
    goes_on(FormatLevel::V5);
}

fn goes_on(level: FormatLevel) {
    let fixture = fixture(level);
    let (mut rig, user) = play(&fixture);
    fixture.resume(fixture.history(&rig), &mut rig);

    answer(&mut rig, 1, " three\r\n0\r\n\r\n");
    let step = answer(&mut rig, 2, &format!("{HEAD}5\r\n four\r\n0\r\n\r\n"));
    assert!(matches!(step, Step::Blocked { until: Some(_) }));
    assert_eq!(rig.peer(user).read(), "one two three four");

    rig.world.advance(Duration::from_secs(61));
    assert_eq!(rig.run_until_idle(), Step::Exited(0));
    assert_eq!(rig.peer(user).read(), ", and a note");
}
