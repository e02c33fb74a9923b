//! Which answers are kept from the guest until they are whole.
//!
//! Model SDKs take a connection that breaks in a 200's body for a reason to call again, under a new
//! key. While the guest has seen nothing, it can be given an error that forbids this instead.

use driftwood_http::{Body, Headers, Request, Response};
use driftwood_protocol::FormatLevel;
use driftwood_protocol::stream::{ACK_BYTES, FRAME_BYTES, WINDOW_BYTES, WINDOW_BYTES_MIN};

/// All that one program has held back beyond its streams' windows. More is shown as it comes.
pub(super) const BUDGET_BYTES: usize = 64 << 20;
/// A shorter answer waits in its stream, and is never copied.
pub(super) const TAKE_AT_BYTES: usize = WINDOW_BYTES_MIN - ACK_BYTES;
/// More than any reader needs to see in one piece.
pub(super) const TOP_UP_BELOW_BYTES: usize = WINDOW_BYTES / 2;

/// OpenAI's and Anthropic's SDKs send it in every language, as do all others from their generator.
const MODEL_SDK_HEADER: &str = "x-stainless-lang";
/// Vercel's and Google's put these in `User-Agent`. Modules of level 1 were run without regard to them.
const MODEL_SDK_AGENTS: [&[u8]; 2] = [b"ai-sdk", b"google-genai-sdk/"];
const JSON: &str = "application/json";
pub(super) const EVENT_STREAM: &str = "text/event-stream";
pub(super) const STREAM_TYPES: [&str; 3] =
    [EVENT_STREAM, "application/x-ndjson", "application/jsonl"];

/// Whether the answer that begins with `received` is one document, to a request that does something.
///
/// An answer without a length may never end, even if it is JSON. So it is held back only from clients
/// whose servers label every stream as one.
pub(super) fn is_held_back(request: &[u8], received: &[u8], interface: FormatLevel) -> bool {
    let (Ok(Some((request, _))), Ok(Some((answer, _)))) =
        (Request::parse(request), Response::parse(received))
    else {
        return false;
    };
    let has_type = |kind| answer.headers.has_media_type(kind);
    if matches!(&*request.method, "GET" | "HEAD") || STREAM_TYPES.into_iter().any(has_type) {
        return false;
    }
    match answer.body(false) {
        Ok(Body::Sized(bytes)) => bytes <= BUDGET_BYTES as u64,
        _ => has_type(JSON) && is_from_model_sdk(&request.headers, interface),
    }
}

/// A long head comes in two frames.
pub(super) fn lacks_rest_of_head(received: &[u8]) -> bool {
    (FRAME_BYTES..WINDOW_BYTES_MIN).contains(&received.len())
        && matches!(Response::parse(received), Ok(None))
}

fn is_from_model_sdk(headers: &Headers, interface: FormatLevel) -> bool {
    let mut products = headers.values("user-agent").flat_map(|it| it.split(|byte| *byte == b' '));
    let is_known = |product: &[u8]| MODEL_SDK_AGENTS.iter().any(|it| product.starts_with(it));
    headers.contains(MODEL_SDK_HEADER) || interface > FormatLevel::V1 && products.any(is_known)
}
