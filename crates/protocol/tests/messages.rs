//! Every message that nodes send each other, against its checked-in samples.

use driftwood_protocol::control::{
    AnchorOrder, AnchorReport, Down, Greeting, Order, Report, Up, Vitals,
};
use driftwood_protocol::drafts::Envelope;
use driftwood_protocol::fixtures::{check_compact, check_json};
use driftwood_protocol::link::{FromAnchor, ToAnchor};

#[test]
fn control_messages_are_as_at_level_1() {
    check_json::<Greeting>("greeting");
    check_json::<Down<Order>>("order");
    check_json::<Up<Report>>("report");
    check_json::<Down<AnchorOrder>>("anchor-order");
    check_json::<Up<AnchorReport>>("anchor-report");
}

#[test]
fn link_messages_and_drafts_are_as_at_level_1() {
    check_compact::<ToAnchor>("to-anchor");
    check_compact::<FromAnchor>("from-anchor");
    check_compact::<Envelope>("draft-envelope");
}

/// The first builds of 0.3.0 did not send that field.
#[test]
fn vitals_that_say_nothing_of_a_cache_are_read() {
    let mut vitals = serde_json::to_value(Vitals::default()).unwrap();
    vitals.as_object_mut().unwrap().remove("has_cache").unwrap();
    assert!(!serde_json::from_value::<Vitals>(vitals).unwrap().has_cache);
}
