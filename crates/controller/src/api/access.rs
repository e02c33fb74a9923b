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
    /// Either of two bearer tokens.
    Token {
        /// The cluster's.
        lasting: Secret,
        /// Known to this process alone. Whoever has its port next, and is sent this by a browser
        /// that cannot tell the difference, can do nothing with it.
        temporary: Secret,
    },
    /// No token is accepted, so only the routes that need none can be used.
    Nobody,
}

pub(super) async fn check(
    State(access): State<Access>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    access.admit(&request)?;
    // The call may be forwarded to the leader, which knows only this one.
    if let Access::Token { lasting, .. } = &access
        && let Ok(value) = format!("Bearer {}", lasting.0).parse()
    {
        request.headers_mut().insert(AUTHORIZATION, value);
    }
    Ok(next.run(request).await)
}

impl Access {
    /// With the cluster's token, and a new temporary one.
    pub fn token(lasting: Secret) -> Self {
        Self::Token { lasting, temporary: Secret(format!("{:032x}", rand::random::<u128>())) }
    }

    pub(super) fn temporary_token(&self) -> Option<Secret> {
        match self {
            Self::Token { temporary, .. } => Some(temporary.clone()),
            Self::Nobody => None,
        }
    }

    pub(super) fn admit<B>(&self, request: &Request<B>) -> Result<(), Refusal> {
        let shown = request.headers().get(AUTHORIZATION);
        let shown = shown.and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
        // Digests are compared, so that the time taken says nothing about the token.
        if let (Self::Token { lasting, temporary }, Some(shown)) = (self, shown)
            && [lasting, temporary].iter().any(|it| Sha256::digest(shown) == Sha256::digest(&it.0))
        {
            return Ok(());
        }
        Err(RefusalKind::Unauthorized
            .because(if shown.is_some() { "the token is wrong" } else { "the API needs a token" })
            .help("set DRIFTWOOD_TOKEN to the controllers' token; a local cluster's is in cluster.json"))
    }
}
