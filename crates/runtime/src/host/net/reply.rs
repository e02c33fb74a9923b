//! How far the guest is with its answer to a request, as far as turns need to know.
//!
//! It only watches: nothing that the guest sees depends on it.

use driftwood_http::{Body, Request};

use super::dialogue::final_head;
use super::gathering::{EVENT_STREAM, STREAM_TYPES};
use crate::format::{convert, stored};

pub(crate) enum Reply {
    /// What there is of its head. The parser bounds that.
    Head(Vec<u8>),
    /// The request is answered once its connection ends.
    Document,
    /// A WebSocket, or lines of JSON. It may stay open for ever, so its head has answered the request.
    Stream,
    /// The same for server-sent events, among which comments only keep the connection alive.
    Events { framing: Body, line: Line },
}

/// Where a stream of events is within a line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Line {
    Start,
    Comment,
    Field,
}

impl Reply {
    /// What is known of the answer to the guest's own `request`, if that subscribes to events, as an
    /// `EventSource` or a client of MCP does. It may stay open for ever, and may not even have a head until then.
    pub fn to_subscription(request: &[u8]) -> Option<Self> {
        let (head, _) = request.starts_with(b"GET ").then(|| Request::parse(request))?.ok()??;
        head.headers.lists("accept", EVENT_STREAM).then_some(Self::Stream)
    }

    /// Whether the request has no answer for as long as its connection is open.
    pub fn is_owed(&self) -> bool {
        matches!(self, Self::Head(_) | Self::Document)
    }

    /// Returns false if `bytes` only keep a stream of events alive.
    pub fn handle_output(&mut self, bytes: &[u8]) -> bool {
        match self {
            Self::Head(written) => {
                written.extend_from_slice(bytes);
                if let Some(next) = Self::after_head(written) {
                    *self = next;
                }
                true
            }
            Self::Document | Self::Stream => true,
            Self::Events { framing, line } => {
                let mut has_field = false;
                let read = framing.decode(bytes, usize::MAX, |text| has_field |= line.read(text));
                has_field || read.is_err()
            }
        }
    }

    /// Nothing, until the head is whole.
    fn after_head(written: &[u8]) -> Option<Self> {
        let Ok(parsed) = final_head(written) else { return Some(Self::Document) };
        let (head, length) = parsed?;
        let has_type = |kind| head.headers.has_media_type(kind);
        let mut next = match head.body(false) {
            _ if head.status == 101 => Self::Stream,
            Ok(Body::Sized(_)) | Err(_) => Self::Document,
            Ok(framing) if has_type(EVENT_STREAM) => Self::Events { framing, line: Line::Start },
            Ok(_) if STREAM_TYPES.into_iter().any(has_type) => Self::Stream,
            Ok(_) => Self::Document,
        };
        next.handle_output(&written[length..]);
        Some(next)
    }
}

impl Line {
    /// Returns whether `text` has any of a field.
    fn read(&mut self, text: &[u8]) -> bool {
        let mut has_field = false;
        for byte in text {
            *self = match (*self, byte) {
                (_, b'\r' | b'\n') => Self::Start,
                (Self::Start, b':') => Self::Comment,
                (Self::Start, _) => Self::Field,
                (within, _) => within,
            };
            has_field |= *self == Self::Field;
        }
        has_field
    }
}

convert!(enum Reply as stored::Reply { Head(written), Document, Stream, Events { framing, line } });
convert!(enum Line as stored::Line { Start, Comment, Field });

#[cfg(test)]
mod tests {
    use super::*;

    /// The reply after `head`, written a byte at a time.
    fn after(head: &str) -> Reply {
        let mut reply = Reply::Head(Vec::new());
        head.as_bytes().chunks(1).for_each(|byte| assert!(reply.handle_output(byte)));
        reply
    }

    #[test]
    fn only_a_whole_head_that_announces_a_stream_answers_a_request() {
        for (head, is_owed) in [
            ("HTTP/1.1 101 Switching\r\n\r\n", false),
            ("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream; charset=utf-8\r\n\r\n", false),
            ("HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n", false),
            ("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n", true),
            (
                "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nContent-Length: 9\r\n\r\n",
                true,
            ),
            ("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", true),
            ("HTTP/1.1 100 Continue\r\n\r\n", true),
            ("nonsense\r\n\r\n", true),
        ] {
            assert_eq!(after(head).is_owed(), is_owed, "{head}");
        }
    }

    #[test]
    fn comments_and_framing_are_no_events_however_they_are_cut() {
        let mut reply = after(
            "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n",
        );
        let writes = ["8\r\n: pi", "ng\n\n\r\n", "9\r\n", "data", ": 1\n\n\r\n", "2\r\n:\n\r\n"];
        let told = writes.map(|it| reply.handle_output(it.as_bytes()));
        assert_eq!(told, [false, false, false, true, true, false]);
    }
}
