//! The HTTP API, and a client for it. Bodies are the JSON of [`view`](crate::view), and every
//! error is a [`Refusal`].
//!
//! `table.rs` lists the routes, and `docs/reference/api.md` describes them.

mod access;
mod backups;
mod bodies;
mod client;
mod compile_queue;
mod dashboard;
mod deploy;
mod dry_run;
mod filter;
mod forward;
mod guard;
mod listing;
mod logs;
mod machines;
mod malformed;
mod patience;
mod proof;
mod replay;
mod restores;
mod revisions;
mod routes;
mod server;
mod status;
mod table;
mod teams;
mod transport;
mod turns;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use driftwood_net::{FairQueue, SharedKey};
use driftwood_protocol::timeouts::RETRY_AFTER;
use driftwood_tls::Connector;
use http::{StatusCode, header};

pub(crate) use self::access::without_tokens;
pub use self::access::{Access, ISSUED_PREFIX, Owner};
pub use self::client::{Client, Console, Target};
use self::compile_queue::CompileQueue;
pub use self::deploy::{Compiler, Upload};
use self::guard::Rule;
pub use self::proof::with_proof;
pub use self::server::serve;
pub use self::status::{StoreHealth, StoreReport};
use self::transport::Transport;
use crate::view::{Refusal, RefusalKind};
use crate::{Handle, Stores};

/// The offset of the first byte in an answer to `logs`.
const OFFSET_HEADER: &str = "driftwood-offset";
/// The offset at which to go on.
const END_HEADER: &str = "driftwood-next-offset";
/// Whether the program has ended, so that no more will follow.
const ENDED_HEADER: &str = "driftwood-ended";
/// It differs after each rewind, which sets the offsets back.
const REWIND_HEADER: &str = "driftwood-rewind";
/// Any unique text, the same in every try of one command.
const CALL_HEADER: &str = "driftwood-call";
/// In an answer to a request with that header: what the next try should carry under this name.
const STAMP_HEADER: &str = "driftwood-stamp";
/// The newest format level that the caller reads. 0.4.0 does not send it.
const READS_HEADER: &str = "driftwood-reads";
const UPLOAD_BYTES_MAX: usize = 1 << 30;

#[derive(Clone)]
struct Api {
    handle: Handle,
    stores: Stores,
    store_health: Arc<dyn StoreHealth>,
    compiler: Arc<dyn Compiler>,
    compile_queue: Arc<CompileQueue>,
    bodies: bodies::Bodies,
    /// For the answers of `trace`.
    traces: FairQueue,
    uploads: Arc<restores::Uploads>,
    transport: Transport,
    access: Access,
}

/// Serves the API for any controller: one that does not lead forwards to the one that does.
/// Executors can enrol if it is given an `Extension` with an `Arc<Authority>`.
pub fn router(
    handle: Handle,
    stores: Stores,
    store_health: Arc<dyn StoreHealth>,
    compiler: Arc<dyn Compiler>,
    access: Access,
    tls: &Connector,
    node_key: Option<SharedKey>,
) -> Router {
    let api = Api {
        handle,
        stores,
        store_health,
        compiler,
        compile_queue: Arc::new(CompileQueue::new()),
        bodies: bodies::Bodies::new(),
        traces: FairQueue::new(turns::ANSWERS_BYTES_MAX, turns::ANSWERS_AT_ONCE),
        uploads: Arc::default(),
        transport: Transport::new(tls).with_node_key(node_key),
        access: access.clone(),
    };
    let on_leader = |(path, handler, role, reach, parameters): table::Route| {
        let guard =
            from_fn_with_state((api.clone(), Rule { role, reach, parameters }), guard::guard);
        (
            path,
            handler
                .route_layer(guard)
                .route_layer(from_fn_with_state(api.clone(), forward::to_leader)),
        )
    };
    let [status, listing] = table::status_and_listing().map(on_leader);
    let temporary_token = async |State(access): State<Access>, request: Request| {
        access.temporary_token(&request).map(Json)
    };
    (table::others().into_iter().map(on_leader))
        .fold(Router::new(), |router, (path, handler)| router.route(path, handler))
        .route(status.0, status.1.route_layer(from_fn_with_state(api.clone(), status::complete)))
        .route(listing.0, listing.1.route_layer(from_fn(listing::in_pages)))
        .route("/v1/temporary-token", get(temporary_token).with_state(access.clone()))
        .route_layer(from_fn_with_state(access, access::check))
        .route("/healthz", get(routes::health).layer(Extension(api)))
        .merge(dashboard::router())
        .fallback(async || RefusalKind::NotFound.because("the API has no such path"))
        .layer(map_response(malformed::as_refusal))
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, retry_after) = match self.is_for_want_of_executor() {
            true => (
                StatusCode::SERVICE_UNAVAILABLE,
                Some([(header::RETRY_AFTER, RETRY_AFTER.as_secs())]),
            ),
            false => (self.kind.status(), None),
        };
        // The guard finds it there.
        (status, retry_after, Extension(self.clone()), Json(self)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_that_no_executor_can_take_is_told_when_to_try_again_and_one_over_its_quota_is_not() {
        let answer = |refusal: Refusal| {
            let response = refusal.into_response();
            (response.status().as_u16(), response.headers().contains_key(header::RETRY_AFTER))
        };
        assert_eq!(answer(Refusal::awaits_executor("e0 is overloaded")), (503, true));
        assert_eq!(
            answer(Refusal::no_executor(RefusalKind::Overloaded, "e0 is full")),
            (503, true)
        );
        assert_eq!(answer(RefusalKind::Overloaded.because("that is over its quota")), (429, false));
    }
}
