//! Calls that no handler should get, and how they are refused.

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use http::StatusCode;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use serde::Deserialize;

use super::routes::parse;
use crate::view::Refusal;
use crate::view::RefusalKind::{Invalid, NotFound};

const BODY_BYTES_MAX: usize = 4 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Nothing {}

/// For a route that reads no body. Its caller may have meant a condition by one, such as `id`.
pub async fn refuse_body(request: Request) -> Result<Request, Refusal> {
    let (head, body) = request.into_parts();
    match to_bytes(body, BODY_BYTES_MAX).await.map(|it| parse::<Option<Nothing>>(it.trim_ascii())) {
        Ok(Ok(_)) => Ok(Request::from_parts(head, Body::empty())),
        _ => {
            Err(Invalid.because("this call takes no body").help("any parameter goes in the query"))
        }
    }
}

/// axum refuses a bad method, path, query or body by itself, in plain text or with none.
pub async fn as_refusal(response: Response) -> Response {
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let error = match to_bytes(body, BODY_BYTES_MAX).await {
        Ok(text) if !text.is_empty() => String::from_utf8_lossy(&text).into_owned(),
        _ => head.status.canonical_reason().unwrap_or_default().to_lowercase(),
    };
    head.headers.remove(CONTENT_TYPE);
    head.headers.remove(CONTENT_LENGTH);
    let kind = if head.status == StatusCode::NOT_FOUND { NotFound } else { Invalid };
    (head, kind.because(error)).into_response()
}
