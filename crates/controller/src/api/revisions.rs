//! The routes for an app's revisions, and the client's calls to them.

use axum::extract::Path;
use axum::{Extension, Json};

use super::routes::Reply;
use super::{Api, Client};
use crate::check_name;
use crate::view::{Refusal, RevisionView};

pub async fn list(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Reply<Vec<RevisionView>> {
    api.record_denial(api.handle.grant().check(&name)).await?;
    api.handle.read(move |it| it.revisions(&name)).await?.map(Json)
}

impl Client {
    /// The revisions of an app that are kept, oldest first.
    pub async fn revisions(&self, app: &str) -> Result<Vec<RevisionView>, Refusal> {
        check_name("an app", app)?;
        self.get(&format!("/v1/apps/{app}/revisions")).await
    }
}
