//! Without TLS, the API proves that it has the node key before it is sent the token.
//!
//! Any user of the machine can listen on the port of a controller that is down. So a caller that has
//! the key first asks for `/healthz` with a challenge, and goes on only over that same connection.

use axum::Router;
use axum::extract::Request;
use axum::middleware::{self, Next};
use driftwood_net::SharedKey;
use http::HeaderValue;

pub(super) const CHALLENGE_HEADER: &str = "driftwood-challenge";
pub(super) const PROOF_HEADER: &str = "driftwood-proof";

pub(super) fn proof(key: &SharedKey, port: u16, challenge: [u8; 16]) -> HeaderValue {
    hex::encode(key.answer(port, challenge)).try_into().expect("digits make a header")
}

/// Has `router`, which is served on `port`, answer challenges.
pub fn with_proof(router: Router, key: SharedKey, port: u16) -> Router {
    router.layer(middleware::from_fn(move |request: Request, next: Next| {
        let challenge = request.headers().get(CHALLENGE_HEADER);
        let challenge = challenge.and_then(|it| hex::decode(it).ok()?.try_into().ok());
        let proof = challenge.map(|challenge| proof(&key, port, challenge));
        async move {
            let mut response = next.run(request).await;
            proof.map(|proof| response.headers_mut().insert(PROOF_HEADER, proof));
            response
        }
    }))
}
