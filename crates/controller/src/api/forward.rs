//! Gets a call to the leader, waiting for one if there is an election.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{Method, request::Parts};
use tokio::time::{Instant, timeout};

use super::transport::Broken;
use super::{Api, CALL_HEADER, READS_HEADER, STAMP_HEADER, bodies};
use crate::Leadership;
use crate::view::{Refusal, RefusalKind};

/// Keeps two controllers that each take the other for the leader from passing a call back and forth.
pub(super) const FORWARDED_HEADER: &str = "driftwood-forwarded";
const ELECTION_WAIT: Duration = Duration::from_secs(8);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub(super) async fn to_leader(
    State(api): State<Api>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let token = api.access.admit(&request)?.unwrap_or_default();
    let (room, limit) = (api.bodies.admit(&token, &request), bodies::limit_of(&request));
    let room = room.await?;
    request.extensions_mut().insert(room.clone());
    let mut leadership = api.handle.leadership();
    if matches!(*leadership.borrow(), Leadership::Leading(_)) {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let body = to_bytes(body, limit).await;
    let body = body.map_err(|error| RefusalKind::Invalid.because(error.to_string()))?;

    let deadline = Instant::now() + ELECTION_WAIT;
    while Instant::now() < deadline {
        let leader = leadership.borrow_and_update().clone();
        match leader {
            Leadership::Leading(_) => {
                return Ok(next.run(Request::from_parts(head, body.into())).await);
            }
            Leadership::Following { api_url, .. }
                if !head.headers.contains_key(FORWARDED_HEADER) =>
            {
                // A leader that is paused never answers, but it is soon replaced.
                let broken = tokio::select! {
                    biased;
                    answer = api.transport.exchange_while_alive(&api_url, copy(&head, &body, &api_url)?) => match answer {
                        // Any other call has had its effect, and must not be refused.
                        Ok(response) if head.method == Method::GET => {
                            let (head, answer) = response.into_parts();
                            return Ok(Response::from_parts(head, api.bodies.pass_on(&token, answer)?));
                        }
                        Ok(response) => return Ok(response.map(Body::from)),
                        Err(broken) => broken,
                    },
                    _ = leadership.changed() => Broken { is_in_doubt: true, why: "it was replaced".into() },
                };
                if broken.is_in_doubt && head.method != Method::GET {
                    return Err(Refusal::leader_lost(&broken.why));
                }
            }
            _ => {}
        }
        _ = timeout(RETRY_AFTER, leadership.changed()).await;
    }
    Err(RefusalKind::Unavailable
        .because("no controller leads")
        .help("running programs are not affected; check that most metadata nodes are up"))
}

fn copy(head: &Parts, body: &Bytes, api_url: &str) -> Result<http::Request<Bytes>, Refusal> {
    let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
    let mut request = http::Request::builder().method(&head.method).uri(format!("{api_url}{path}"));
    for name in
        [AUTHORIZATION.as_str(), CONTENT_TYPE.as_str(), CALL_HEADER, STAMP_HEADER, READS_HEADER]
    {
        if let Some(value) = head.headers.get(name) {
            request = request.header(name, value);
        }
    }
    request.header(FORWARDED_HEADER, "true").body(body.clone()).map_err(|error| {
        RefusalKind::Unavailable.because(format!("cannot forward to {api_url}: {error}"))
    })
}
