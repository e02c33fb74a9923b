//! Who may call the API.

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use driftwood_protocol::control::Secret;
use http::header::AUTHORIZATION;
use sha2::{Digest, Sha256};

use crate::view::{Refusal, RefusalKind};

/// What a caller must present. Being on the same machine is not enough, because that also holds for
/// its other users, the pages in their browsers, and whoever comes through a reverse proxy.
#[derive(Clone, Debug)]
pub enum Access {
    /// This bearer token.
    Token(Secret),
    /// No token is accepted, so only the routes that need none can be used.
    Nobody,
}

pub(super) async fn check(
    State(access): State<Access>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    access.admit(&request)?;
    Ok(next.run(request).await)
}

impl Access {
    pub(super) fn admit<B>(&self, request: &Request<B>) -> Result<(), Refusal> {
        let shown = request.headers().get(AUTHORIZATION);
        let shown = shown.and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
        // Digests are compared, so that the time taken says nothing about the token.
        if let (Self::Token(Secret(token)), Some(shown)) = (self, shown)
            && Sha256::digest(shown) == Sha256::digest(token)
        {
            return Ok(());
        }
        Err(RefusalKind::Unauthorized
            .because(if shown.is_some() { "the token is wrong" } else { "the API needs a token" })
            .help("set DRIFTWOOD_TOKEN to the controllers' token; a local cluster's is in cluster.json"))
    }
}
