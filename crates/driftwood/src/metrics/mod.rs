//! `/metrics` and `/healthz`. Most figures are read when they are asked for, from what the node keeps
//! for its heartbeat anyway. Those by app are counted as things happen. For the stores' servers, a
//! separate [`exporter`] process serves both.

pub(crate) mod catalog;
pub mod exporter;
mod page;
mod roles;
mod stores;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use driftwood_controller::api::{self, Access};
use driftwood_net::Listener;

pub use self::exporter::Exporter;
pub use self::page::Page;
pub use self::stores::Server;
use crate::ports::address_aliases;
use crate::security::Security;

/// A node that reports its health and its metrics.
pub trait Monitored: Send + Sync + 'static {
    /// Why it should be given no work, if it should not.
    fn problem(&self) -> impl Future<Output = Option<&'static str>> + Send;

    /// Its metrics will be served.
    fn begin(&self) {}

    /// Writes its figures.
    fn measure(&self, page: &mut Page) -> impl Future<Output = ()> + Send;

    /// The process that does its work.
    fn pid(&self) -> u32 {
        std::process::id()
    }
}

/// The flag that turns the two endpoints on.
#[derive(Debug, clap::Args)]
pub struct Metrics {
    /// Where to serve /metrics, for Prometheus, and /healthz. Neither asks for the token
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
}

impl Metrics {
    /// The [`address_aliases`] of its port, if it has one.
    pub fn ports(&self, advertise: Option<&str>) -> Vec<String> {
        self.metrics_listen.iter().flat_map(|listen| address_aliases(listen, advertise)).collect()
    }

    /// Where they are to be served, if anywhere.
    pub fn address(&self) -> Option<&str> {
        self.metrics_listen.as_deref()
    }

    /// Serves in the background, for as long as the runtime lasts.
    pub async fn serve<S: Monitored>(&self, security: &Security, node: S) -> anyhow::Result<()> {
        let Some(address) = &self.metrics_listen else { return Ok(()) };
        tokio::spawn(answer(security.listen_for_anyone(address).await?, node));
        Ok(())
    }
}

/// Serves both endpoints.
pub async fn answer<S: Monitored>(listener: Box<dyn Listener>, node: S) -> Infallible {
    node.begin();
    let router = Router::new()
        .route("/metrics", get(metrics::<S>))
        .route("/healthz", get(health::<S>))
        .layer(map_response(async |answer: Response| ([(CONNECTION, "close")], answer)))
        .with_state(Arc::new(node));
    // No caller is ever authenticated, so each connection gets one answer within a time limit.
    api::serve(listener, router, Access::Nobody).await
}

async fn metrics<S: Monitored>(State(node): State<Arc<S>>) -> impl IntoResponse {
    let mut page = Page::default();
    page.flag(catalog::HEALTHY, node.problem().await.is_none());
    page.set_each(catalog::BUILD_INFO, [([env!("CARGO_PKG_VERSION")], 1)]);
    page.describe_process(node.pid());
    node.measure(&mut page).await;
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.into_text())
}

async fn health<S: Monitored>(State(node): State<Arc<S>>) -> impl IntoResponse {
    match node.problem().await {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n")),
    }
}
