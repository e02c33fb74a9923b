//! Questions to a provider whose reply to a request for an answer's rest can mean two things.
//!
//! Each takes that request and a new connection, and returns nothing if the provider does not say.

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

/// Tells a model that thinks for long from a stream that will never bring more than keepalives.
pub async fn is_in_progress(mut request: Request, mut wire: Wire) -> Option<bool> {
    dialect::redirect_to_stored(&mut request)?;
    let json = fetch(&request, "application/json", &mut wire).await?;
    let Stored { status } = serde_json::from_slice(&json).ok()?;
    Some(matches!(&*status, "queued" | "in_progress"))
}

/// Tells a server that hangs up on such requests from a proxy that does so because its server is dead.
/// Only a refusal counts, as it would for the `GET`: a proxy that does CORS grants `OPTIONS` itself.
pub async fn is_alive(mut request: Request, mut wire: Wire) -> Option<bool> {
    request.method = "OPTIONS".into();
    request.headers.remove("last-event-id");
    Some(matches!(ask(&request, &mut wire).await?.0.status, 400..502))
}

/// Returns the answer's head, and what has come of its body.
async fn ask(request: &Request, wire: &mut Wire) -> Option<(Response, Vec<u8>)> {
    wire.write_all(&request.encode()).await.ok()?;
    wire.flush().await.ok()?;
    let mut received = Vec::new();
    loop {
        outside::read_more(wire, &mut received).await.ok()?;
        if let Some((head, length)) = Response::parse(&received).ok()? {
            return Some((head, received.split_off(length)));
        }
    }
}

/// The whole content of a successful answer.
async fn fetch(request: &Request, media_type: &str, wire: &mut Wire) -> Option<Vec<u8>> {
    let (head, mut received) = ask(request, wire).await?;
    if head.status != 200 || !head.headers.has_media_type(media_type) {
        return None;
    }
    let (mut body, mut content) = (head.body(false).ok()?, Vec::new());
    let is_framed =
        ["content-length", "transfer-encoding"].iter().any(|it| head.headers.contains(it));
    while content.len() + received.len() <= EVENT_BYTES_MAX {
        let count = body.decode(&received, usize::MAX, |it| content.extend_from_slice(it)).ok()?;
        received.drain(..count);
        if body.is_complete() {
            return Some(content);
        }
        if let Err(error) = outside::read_more(wire, &mut received).await {
            return (!is_framed && error.kind() == outside::closed().kind()).then_some(content);
        }
    }
    None
}
