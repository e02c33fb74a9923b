//! The routes for machines that come and go, and the client's calls to them.

use std::sync::Arc;

use axum::Extension;
use axum::extract::Path;
use bytes::Bytes;
use driftwood_protocol::naming::escape;
use driftwood_tls::{Authority, Folder, check_host};
use http::Method;

use super::filter::Filtered;
use super::routes::{Done, Reply};
use super::{Api, Client, client};
use crate::view::RefusalKind::{Conflict, Invalid};
use crate::view::{Capacity, Refusal};
use crate::{Command, check_name};

pub async fn capacity(Extension(api): Extension<Api>) -> Reply<Capacity> {
    api.handle.capacity().await.map(Filtered)
}

pub async fn cordon(Extension(api): Extension<Api>, Path(name): Path<String>) -> Done {
    api.carry_out(Command::Cordon(name)).await
}

pub async fn uncordon(Extension(api): Extension<Api>, Path(name): Path<String>) -> Done {
    api.carry_out(Command::Uncordon(name)).await
}

pub async fn enrol(
    Extension(api): Extension<Api>,
    authority: Option<Extension<Arc<Authority>>>,
    Path(host): Path<String>,
) -> Reply<Folder> {
    check_host(&host).map_err(|why| Invalid.because(why))?;
    let Extension(authority) = authority.ok_or_else(|| {
        Conflict
            .because("the leader cannot make certificates")
            .help("start every controller with --authority")
    })?;
    api.handle.command(Command::Enrol).await?;
    authority.enrol(&host).map(Filtered).map_err(|error| Conflict.because(error.to_string()))
}

impl Client {
    /// How much room the executors have.
    pub async fn capacity(&self) -> Result<Capacity, Refusal> {
        self.get("/v1/capacity").await
    }

    /// Keeps new work away from an executor, or lets it come again.
    pub async fn set_cordon(&self, node: &str, is_cordoned: bool) -> Result<(), Refusal> {
        check_name("a node", node)?;
        let verb = if is_cordoned { "cordon" } else { "uncordon" };
        self.call(Method::POST, &format!("/v1/nodes/{node}/{verb}"), Bytes::new()).await.map(drop)
    }

    /// Gets an executor's key and certificate for the machine that others dial as `host`.
    pub async fn enrol(&self, host: &str) -> Result<Folder, Refusal> {
        let path = format!("/v1/certificates/{}", escape(host));
        client::parse(&self.call(Method::POST, &path, Bytes::new()).await?)
    }
}
