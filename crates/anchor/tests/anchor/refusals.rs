//! How the anchor's own refusals read to a browser.

use driftwood_http::{Body, Response};
use driftwood_protocol::control::{AnchorOrder, AnchorReport, AnchorSettings};

use crate::rig::{Peer, Rig, settings};

const EVENT_SOURCE: &str =
    "GET /CREDENTIAL/events HTTP/1.1\r\nAccept: text/event-stream\r\nOrigin: null\r\n\r\n";

/// The status, and whether the body was whole. The page must be allowed to read it.
async fn outcome(mut user: Peer) -> (u16, bool) {
    let bytes = user.read_to_end().await.unwrap();
    let (head, length) = Response::parse(&bytes).unwrap().unwrap();
    assert!(head.headers.lists("access-control-allow-origin", "null"));
    assert_eq!(head.headers.lists("content-type", "text/event-stream"), head.status == 200);
    (head.status, head.body(false).unwrap() == Body::Sized((bytes.len() - length) as u64))
}

#[tokio::test(start_paused = true)]
async fn an_event_source_that_is_refused_for_now_gets_a_stream_that_breaks_off() {
    let mut rig = Rig::on_pipes().await;
    // No executor has the program.
    assert_eq!(outcome(rig.user(EVENT_SOURCE).await).await, (200, false));

    rig.order(AnchorOrder::Settings(AnchorSettings { drain_within_ms: Some(1), ..settings() }));
    rig.until_reported(AnchorReport::Vitals { connections: 0, draining: true }).await;
    for (request, expected) in [
        (EVENT_SOURCE.to_owned(), (200, false)),
        (EVENT_SOURCE.replace("GET", "POST"), (503, true)),
        (EVENT_SOURCE.replace("Accept: ", "Accept: application/json, "), (503, true)),
        (EVENT_SOURCE.replace("CREDENTIAL", "unknown"), (404, true)),
    ] {
        assert_eq!(outcome(rig.user(&request).await).await, expected, "{request}");
    }
}
