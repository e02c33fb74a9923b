//! The routes for an app's revisions, and the client's calls to them.

use axum::Extension;
use axum::extract::Path;

use super::filter::Filtered;
use super::routes::Reply;
use super::{Api, Client};
use crate::check_name;
use crate::view::{Refusal, RevisionView};

pub async fn list(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Reply<Vec<RevisionView>> {
    api.handle.grant().check(&name)?;
    api.handle.read(move |it| it.revisions(&name)).await?.map(Filtered)
}

impl Client {
    /// The revisions of an app that are kept, oldest first.
    pub async fn revisions(&self, app: &str) -> Result<Vec<RevisionView>, Refusal> {
        check_name("an app", app)?;
        self.get(&format!("/v1/apps/{app}/revisions")).await
    }
}
