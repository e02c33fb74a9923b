//! Bounds the memory that requests' bodies, and the leader's answers, take in one controller, and shares it between tokens.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use driftwood_net::{Claim, FairQueue};
use futures::FutureExt;
use tokio::time::timeout;

use super::UPLOAD_BYTES_MAX;
use crate::view::Refusal;
use crate::view::RefusalKind::Overloaded;

/// A body is there twice while it is gathered.
const COPIES: usize = 2;
const BODIES_BYTES_MAX: usize = 2 * COPIES * UPLOAD_BYTES_MAX;
const BODIES_MAX: usize = 4_096;
/// For all routes but those of uploads. It is axum's own limit.
const BODY_BYTES_MAX: usize = 2 << 20;
/// This much takes no more than its connection does.
const SMALL_BYTES: usize = 64 << 10;
const WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Bodies(FairQueue);

/// A request has this among its extensions, for work that keeps its body after it has been answered or given up.
#[derive(Clone)]
pub struct Room {
    _claim: Option<Arc<Claim>>,
}

impl Bodies {
    pub fn new() -> Self {
        Self(FairQueue::new(BODIES_BYTES_MAX, BODIES_MAX))
    }

    /// Waits until the body of a request with this `token` may be read.
    pub fn admit(
        &self,
        token: &str,
        request: &Request,
    ) -> impl Future<Output = Result<Room, Refusal>> + use<> {
        let length = request.body().size_hint().upper().and_then(|it| usize::try_from(it).ok());
        let bytes = length.unwrap_or(usize::MAX).min(limit_of(request));
        let mut claim = (bytes > SMALL_BYTES).then(|| self.0.claim(token, COPIES * bytes, false));
        async move {
            if let Some(claim) = &mut claim {
                timeout(WAIT_MAX, claim.granted()).await.map_err(|_| no_room())?;
            }
            Ok(Room { _claim: claim.map(Arc::new) })
        }
    }

    /// An answer of the leader's, which the caller may be slow to take. It is here already, and so cannot wait.
    pub fn pass_on(&self, token: &str, answer: Bytes) -> Result<Body, Refusal> {
        if answer.len() <= SMALL_BYTES {
            return Ok(answer.into());
        }
        let mut claim = self.0.claim(token, answer.len(), false);
        claim.granted().now_or_never().ok_or_else(no_room)?;
        Ok(holding(answer, claim))
    }
}

fn no_room() -> Refusal {
    let why = "the controller has no room for another large request of this token";
    Overloaded.because(why).help("try again once its others have ended")
}

/// The most that its body may have.
pub fn limit_of(request: &Request) -> usize {
    let path = request.uri().path();
    if path == "/v1/apps" || path.starts_with("/v1/restores/") {
        UPLOAD_BYTES_MAX
    } else {
        BODY_BYTES_MAX
    }
}

/// A body that keeps `held` until it has been sent, or given up.
pub fn holding(body: Bytes, held: impl Send + 'static) -> Body {
    Bytes::from_owner(Holding { body, _held: held }).into()
}

struct Holding<T> {
    body: Bytes,
    _held: T,
}

impl<T> AsRef<[u8]> for Holding<T> {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_token_with_uploads_that_never_end_is_refused_more_and_keeps_nobody_else_waiting() {
        let endless = |path| {
            let body = Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
            Request::post(path).body(body).unwrap()
        };
        let bodies = Bodies::new();
        let first = bodies.admit("one", &endless("/v1/apps")).await.unwrap();
        assert!(
            bodies.admit("one", &endless("/v1/apps")).await.is_err_and(|it| it.kind == Overloaded)
        );
        assert!(bodies.admit("one", &Request::new("small".into())).await.is_ok());
        assert!(bodies.admit("another", &endless("/v1/apps")).await.is_ok());
        drop(first);
        assert!(bodies.admit("one", &endless("/v1/apps")).await.is_ok());
    }
}
