//! `GET /v1/status`: the leader's view, and what the stores' nodes say when they are asked.
//!
//! The controller that was called does the asking, and answers even if nobody leads. That is when
//! an operator most needs to know what the cluster is waiting for.

use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::future::BoxFuture;
use tokio::time::timeout;

use super::Api;
use super::filter::Filtered;
use super::forward::FORWARDED_HEADER;
use crate::view::{Problem, ProblemKind, Refusal, StatusView, StoreNodeView};

/// Says that a controller which is sure to lead has found the token good for the whole cluster.
const VOUCHED_HEADER: &str = "driftwood-vouched";
const LEADER_WAIT: Duration = Duration::from_secs(3);
const NO_LEADER: &str = "no controller leads: programs run on, but none can be started, moved or \
    failed over; an election takes a few seconds, and needs two metadata nodes that serve";

/// Knows how to ask the servers behind the three stores.
pub trait StoreHealth: Send + Sync + 'static {
    /// How they are, as found after this was called. It takes a few seconds at most.
    fn report(&self) -> BoxFuture<'_, StoreReport>;
}

/// What one round of questions has found.
#[derive(Clone, Default)]
pub struct StoreReport {
    /// What is wrong.
    pub problems: Vec<Problem>,
    /// The servers that were asked.
    pub nodes: Vec<StoreNodeView>,
}

pub(super) async fn of_leader(
    Extension(api): Extension<Api>,
    request: Request,
) -> Result<Response, Refusal> {
    let grant = api.handle.grant().clone();
    let is_clusters_token = api.access.admit(&request) == Ok(None);
    let answer = api.handle.respond(move |cluster, confirmed| {
        let (is_vouched, status) =
            (confirmed.is_ok() && !grant.is_limited(), cluster.status_for(&grant));
        (is_vouched, if is_clusters_token || is_vouched { status } else { status.without_names() })
    });
    let (is_vouched, status) = answer.await?;
    Ok((is_vouched.then_some([(VOUCHED_HEADER, "true")]), Filtered(status)).into_response())
}

/// Only a leader knows what an issued token is good for. Without its word, one is told only the kinds.
/// With no leader it may have been revoked, and is told only that there is none, as `/healthz` tells anybody.
pub(super) async fn complete(State(api): State<Api>, request: Request, next: Next) -> Response {
    if request.headers().contains_key(FORWARDED_HEADER) {
        return next.run(request).await;
    }
    let is_clusters_token = api.access.admit(&request) == Ok(None);
    let (answer, StoreReport { problems: of_stores, nodes }) =
        tokio::join!(timeout(LEADER_WAIT, next.run(request)), api.store_health.report());
    let is_vouched = answer.as_ref().is_ok_and(|it| it.headers().contains_key(VOUCHED_HEADER));
    let body = match answer {
        Ok(denial) if denial.status().is_client_error() => return denial,
        Ok(answer) => to_bytes(answer.into_body(), usize::MAX).await.ok(),
        Err(_) => None,
    };
    let status = body.and_then(|body| serde_json::from_slice::<StatusView>(&body).ok());
    let leaderless =
        || StatusView::default().caused_by(ProblemKind::NoLeader.of([NO_LEADER.into()]));
    let of_stores = match is_clusters_token || is_vouched {
        true => of_stores,
        false if status.is_none() => Vec::new(),
        false => StatusView::default().caused_by(of_stores).without_names().problem_details,
    };
    let store_nodes = if is_clusters_token || is_vouched { nodes } else { Vec::new() };
    Json(StatusView { store_nodes, ..status.unwrap_or_else(leaderless).caused_by(of_stores) })
        .into_response()
}
