//! The HTTP API, and a client for it. Bodies are the JSON of [`view`](crate::view), and every
//! error is a [`Refusal`].
//!
//! ```text
//!   GET    /                               the dashboard
//!   GET    /healthz                        needs no token, and never waits for a leader
//!   GET    /v1/status  /v1/nodes  /v1/apps  /v1/secrets  /v1/events?after=N
//!   GET    /v1/programs                    ProgramQuery
//!   GET    /v1/temporary-token             opens this controller alone, until it ends
//!   POST   /v1/apps                        an Upload
//!   POST   /v1/programs                    Start
//!   GET    /v1/programs/NAME               DELETE removes it; APP/NAME is escaped, as APP%2FNAME
//!   POST   /v1/programs/NAME/migrate       Migrate; also /stop, and /retry with Retry
//!   POST   /v1/programs/NAME/upgrade       Upgrade; also /fork with Fork, and /release with Release
//!   POST   /v1/programs/NAME/tickets       TicketRequest
//!   GET    /v1/programs/NAME/logs?from=N   bytes, placed by the headers named below
//!   GET    /v1/programs/NAME/streams       its connections and effects
//!   GET    /v1/programs/NAME/past          names /v1/objects/KEY and /v1/journal/LOG?from=N&to=N
//!   POST   /v1/nodes/NAME/drain            Drain; also /undrain
//!   GET    /v1/keys                        reads the stores if there are several
//!   POST   /v1/keys/rotate                 also /retire
//!   PUT    /v1/secrets/NAME?app=A&host=H   the value as text; DELETE removes it
//! ```

mod access;
mod client;
mod compile_queue;
mod dashboard;
mod deploy;
mod forward;
mod listing;
mod logs;
mod proof;
mod replay;
mod routes;
mod server;
mod status;
mod transport;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Json, Router, middleware};
use driftwood_checkpoint::Store;
use driftwood_journal::Journal;
use driftwood_net::SharedKey;
use driftwood_tls::Connector;

pub use self::access::{Access, Owner};
pub use self::client::{Client, Console, Target};
use self::compile_queue::CompileQueue;
pub use self::deploy::{Compiler, Upload};
pub use self::proof::with_proof;
pub use self::server::serve;
pub use self::status::StoreHealth;
use self::transport::Transport;
use crate::view::{Refusal, RefusalKind};
use crate::{Handle, Stores};

/// The offset of the first byte in an answer to `logs`.
const OFFSET_HEADER: &str = "driftwood-offset";
/// The offset at which to go on.
const END_HEADER: &str = "driftwood-next-offset";
/// Whether the program has ended, so that no more will follow.
const ENDED_HEADER: &str = "driftwood-ended";
const UPLOAD_BYTES_MAX: usize = 1 << 30;

#[derive(Clone)]
struct Api {
    handle: Handle,
    store: Store,
    journal: Journal,
    store_health: Arc<dyn StoreHealth>,
    compiler: Arc<dyn Compiler>,
    compile_queue: Arc<CompileQueue>,
    transport: Transport,
}

/// Serves the API for any controller: one that does not lead forwards to the one that does.
pub fn router(
    handle: Handle,
    stores: Stores,
    store_health: Arc<dyn StoreHealth>,
    compiler: Arc<dyn Compiler>,
    access: Access,
    tls: &Connector,
    node_key: Option<SharedKey>,
) -> Router {
    let claim_store = post(routes::claim_store).with_state(stores.clone());
    let Stores { store, journal, .. } = stores;
    let api = Api {
        handle,
        store,
        journal,
        store_health,
        compiler,
        compile_queue: Arc::new(CompileQueue::new()),
        transport: Transport::new(tls).with_node_key(node_key),
    };
    let upload = post(deploy::deploy).layer(DefaultBodyLimit::max(UPLOAD_BYTES_MAX));
    let to_leader = middleware::from_fn_with_state(api.clone(), forward::to_leader);
    let complete = middleware::from_fn_with_state(api.clone(), status::complete);
    Router::new()
        .route("/v1/events", get(routes::events))
        .route("/v1/apps", upload.get(routes::apps))
        .route("/v1/apps/{name}", delete(routes::remove_app))
        .route("/v1/programs", post(routes::start))
        .route("/v1/programs/{name}", get(routes::inspect).delete(routes::remove))
        .route("/v1/programs/{name}/migrate", post(routes::migrate))
        .route("/v1/programs/{name}/upgrade", post(routes::upgrade))
        .route("/v1/programs/{name}/fork", post(routes::fork))
        .route("/v1/programs/{name}/release", post(routes::release))
        .route("/v1/programs/{name}/stop", post(routes::stop))
        .route("/v1/programs/{name}/retry", post(routes::retry))
        .route("/v1/programs/{name}/rotate-url", post(routes::rotate_url))
        .route("/v1/programs/{name}/tickets", post(routes::ticket))
        .route("/v1/programs/{name}/logs", get(logs::logs))
        .route("/v1/programs/{name}/streams", get(routes::streams))
        .route("/v1/programs/{name}/past", get(replay::past))
        .route("/v1/objects/{*key}", get(replay::object))
        .route("/v1/journal/{log}", get(replay::entries))
        .route("/v1/nodes", get(routes::nodes))
        .route("/v1/nodes/{name}", delete(routes::forget))
        .route("/v1/nodes/{name}/drain", post(routes::drain))
        .route("/v1/nodes/{name}/undrain", post(routes::undrain))
        .route("/v1/format/raise", post(routes::raise_format))
        .route("/v1/store/claim", claim_store)
        .route("/v1/keys", get(routes::keys))
        .route("/v1/keys/rotate", post(routes::rotate_key))
        .route("/v1/keys/retire", post(routes::retire_keys))
        .route("/v1/secrets", get(routes::secrets))
        .route("/v1/secrets/{name}", put(routes::set_secret).delete(routes::remove_secret))
        .route_layer(to_leader.clone())
        .route(
            "/v1/programs",
            get(listing::page)
                .route_layer(to_leader.clone())
                .route_layer(middleware::from_fn(listing::in_pages)),
        )
        .route("/v1/status", get(routes::status).route_layer(to_leader).route_layer(complete))
        .route("/v1/temporary-token", get(Json(access.temporary_token())))
        .route_layer(middleware::from_fn_with_state(access, access::check))
        .route("/healthz", get(routes::health))
        .merge(dashboard::router())
        .fallback(async || RefusalKind::NotFound.because("the API has no such path"))
        .with_state(api)
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.kind.status(), Json(self)).into_response()
    }
}
