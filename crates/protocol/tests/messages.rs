//! Every message that nodes send each other, against its checked-in samples.

use driftwood_protocol::control::{AnchorOrder, AnchorReport, Down, Greeting, Order, Report, Up};
use driftwood_protocol::feed::{Call, Label, ToOwner, ToStandby};
use driftwood_protocol::fixtures::{check_compact, check_json};
use driftwood_protocol::forwarding::Run;
use driftwood_protocol::link::{FromAnchor, ToAnchor};

#[test]
fn control_messages_match_their_fixtures() {
    check_json::<Greeting>("greeting");
    check_json::<Down<Order>>("order");
    check_json::<Up<Report>>("report");
    check_json::<Down<AnchorOrder>>("anchor-order");
    check_json::<Up<AnchorReport>>("anchor-report");
}

#[test]
fn link_messages_match_their_fixtures() {
    check_compact::<ToAnchor>("to-anchor");
    check_compact::<FromAnchor>("from-anchor");
}

#[test]
fn messages_between_executors_match_their_fixtures() {
    check_compact::<Call>("call");
    check_compact::<Label>("label");
    check_compact::<ToStandby>("to-standby");
    check_compact::<ToOwner>("to-owner");
    check_compact::<Run>("run");
}
