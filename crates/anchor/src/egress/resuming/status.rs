//! Asks OpenAI or Gemini whether an answer is still being made.
//!
//! Nothing else tells a model that thinks for long from a stream that will never bring more than keepalives.

use driftwood_http::{Request, Response};
use serde::Deserialize;
use tokio::io::AsyncWriteExt;

use super::{EVENT_BYTES_MAX, dialect};
use crate::outside;
use crate::wire::Wire;

#[derive(Deserialize)]
struct Stored {
    status: String,
}

/// `resumption` is a request for the answer's rest. Returns nothing if the provider does not say.
pub async fn is_in_progress(resumption: &[u8], mut wire: Wire) -> Option<bool> {
    let (mut request, _) = Request::parse(resumption).ok()??;
    dialect::redirect_to_stored(&mut request)?;
    wire.write_all(&request.encode()).await.ok()?;
    wire.flush().await.ok()?;
    let mut received = Vec::new();
    let (head, length) = loop {
        outside::read_more(&mut wire, &mut received).await.ok()?;
        if let Some(parsed) = Response::parse(&received).ok()? {
            break parsed;
        }
    };
    if head.status != 200 || !head.headers.has_media_type("application/json") {
        return None;
    }
    received.drain(..length);
    let (mut body, mut json) = (head.body(false).ok()?, Vec::new());
    while json.len() + received.len() <= EVENT_BYTES_MAX {
        let count = body.decode(&received, usize::MAX, |it| json.extend_from_slice(it)).ok()?;
        received.drain(..count);
        if body.is_complete() || outside::read_more(&mut wire, &mut received).await.is_err() {
            break;
        }
    }
    let Stored { status } = serde_json::from_slice(&json).ok()?;
    Some(matches!(&*status, "queued" | "in_progress"))
}
