//! Words the anchor's own refusals so that a user's client treats them as it would a server that
//! is down.
//!
//! A browser's `EventSource` tries again after a network error, but never after a status other than
//! 200, or an answer that its page may not read. Breaking the connection would not do, since a load
//! balancer turns that into a 502. So it gets a stream of events that breaks off.

use driftwood_http::{Doubt, Headers, Notice, Outcome, Request, Response};
use driftwood_protocol::timeouts::RETRY_AFTER;
use serde::{Deserialize, Serialize};

const EVENT_STREAM: &str = "text/event-stream";
/// A page's SDK goes by these. With credentials, a `*` would expose none.
const ADVICE_HEADERS: &str = "Retry-After, x-should-retry, Driftwood-Outcome";

/// What a request says about who will read a refusal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recipient {
    page_origin: Option<Vec<u8>>,
    is_event_source: bool,
    asks_for_head: bool,
}

impl Recipient {
    pub fn of(request: &Request) -> Self {
        let Request { method, headers, .. } = request;
        let wants_only_events = headers.values("accept").eq([EVENT_STREAM.as_bytes()]);
        Self {
            page_origin: headers.values("origin").next().map(Vec::from),
            is_event_source: method == "GET" && wants_only_events,
            asks_for_head: method == "HEAD",
        }
    }

    /// The whole answer, after which the connection closes.
    pub fn refuse(&self, notice: &Notice) -> Vec<u8> {
        let (Notice { status, message }, mut headers) = (notice, Headers::default());
        // A refusal tells nothing that the page does not know from having the URL.
        if let Some(origin) = &self.page_origin {
            headers.add("Access-Control-Allow-Origin", origin.clone());
            headers.add("Access-Control-Allow-Credentials", "true");
            headers.add("Access-Control-Expose-Headers", ADVICE_HEADERS);
        }
        match status.as_u16() {
            401 => headers.add("WWW-Authenticate", "Bearer"),
            429 | 503 => headers.add("Retry-After", RETRY_AFTER.as_secs().to_string()),
            _ => {}
        }
        headers.add("Cache-Control", "no-store");
        headers.add("Connection", "close");
        let (status, body) = if self.is_event_source && status.is_server_error() {
            let comment = format!(": {message}\n");
            headers.add("Driftwood-Status", status.as_str());
            headers.add("Content-Type", EVENT_STREAM);
            // One byte never comes, so that no other client takes this for a stream that ended well.
            headers.add("Content-Length", (comment.len() + 1).to_string());
            (http::StatusCode::OK, comment)
        } else {
            headers.add("Content-Type", "text/plain; charset=utf-8");
            headers.add("Content-Length", (message.len() + 1).to_string());
            (*status, if self.asks_for_head { String::new() } else { format!("{message}\n") })
        };
        let reason = status.canonical_reason().unwrap_or_default().into();
        let mut head = Response { minor_version: 1, status: status.into(), reason, headers };
        if notice.is_in_doubt() {
            Outcome::Unknown(Doubt::BadGateway).mark(&mut head);
        }
        [head.encode(), body.into()].concat()
    }
}
