//! Which answers are kept from the guest until they are whole.
//!
//! Model SDKs take a connection that breaks in a 200's body for a reason to call again, under a new
//! key. While the guest has seen nothing, it can be given a 502 that forbids this instead.

use driftwood_http::{Body, Headers, Request, Response};
use driftwood_protocol::stream::WINDOW_BYTES;

/// All that one program has held back beyond its streams' windows. More is shown as it comes.
pub(super) const BUDGET_BYTES: usize = 64 << 20;
/// A shorter answer waits in its stream, and is never copied.
pub(super) const TAKE_AT_BYTES: usize = WINDOW_BYTES / 2;

const JSON: &[u8] = b"application/json";
const STREAM_TYPES: [&[u8]; 3] =
    [b"text/event-stream", b"application/x-ndjson", b"application/jsonl"];

/// Whether the answer that begins with `received` is one document, to a request that does something.
///
/// An answer without a length may never end, so it is held back only if it is the JSON that was asked for.
pub(super) fn is_held_back(request: &[u8], received: &[u8]) -> bool {
    let (Ok(Some((request, _))), Ok(Some((answer, _)))) =
        (Request::parse(request), Response::parse(received))
    else {
        return false;
    };
    let has_type = |kind| names(&answer.headers, "content-type", kind);
    if matches!(&*request.method, "GET" | "HEAD") || STREAM_TYPES.into_iter().any(has_type) {
        return false;
    }
    match answer.body(false) {
        Ok(Body::Sized(bytes)) => bytes <= BUDGET_BYTES as u64,
        _ => has_type(JSON) && names(&request.headers, "accept", JSON),
    }
}

fn names(headers: &Headers, name: &str, media_type: &[u8]) -> bool {
    let mut parts = headers.values(name).flat_map(|it| it.split(|byte| b",;".contains(byte)));
    parts.any(|part| part.trim_ascii().eq_ignore_ascii_case(media_type))
}
