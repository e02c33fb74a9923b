//! The routes for an app's revisions and its rollout, and the client's calls to them.

use axum::Extension;
use axum::extract::{Path, Query};
use bytes::Bytes;
use driftwood_protocol::ProgramId;
use http::Method;
use serde::Deserialize;

use super::filter::Filtered;
use super::routes::{Reply, parse};
use super::{Api, Client, client};
use crate::records::to_json;
use crate::view::{Refusal, RevisionView, RolloutView, Straggler};
use crate::{Command, Steer, check_name};

pub async fn list(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Reply<Vec<RevisionView>> {
    api.handle.grant().check(&name)?;
    api.handle.read(move |it| it.revisions(&name)).await?.map(Filtered)
}

pub async fn upgrade(api: Extension<Api>, name: Path<String>, body: Bytes) -> Reply<RolloutView> {
    steer(api, name, Steer::Upgrade(parse(&body)?)).await
}

pub async fn promote(api: Extension<Api>, name: Path<String>, body: Bytes) -> Reply<RolloutView> {
    steer(api, name, Steer::Promote(parse(&body)?)).await
}

pub async fn rollback(api: Extension<Api>, name: Path<String>, body: Bytes) -> Reply<RolloutView> {
    steer(api, name, Steer::Rollback(parse(&body)?)).await
}

async fn steer(api: Extension<Api>, name: Path<String>, steer: Steer) -> Reply<RolloutView> {
    api.handle.command(Command::Steer(name.clone(), steer, None)).await?;
    rollout(api, name).await
}

pub async fn rollout(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Reply<RolloutView> {
    api.handle.grant().check(&name)?;
    api.handle.rollout(&name).await.map(Filtered)
}

#[derive(Deserialize)]
pub struct First {
    #[serde(default)]
    from: ProgramId,
}

pub async fn stragglers(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(First { from }): Query<First>,
) -> Reply<Vec<Straggler>> {
    api.handle.grant().check(&name)?;
    api.handle.stragglers(&name, from).await.map(Filtered)
}

impl Client {
    /// The revisions of an app that are kept, oldest first.
    pub async fn revisions(&self, app: &str) -> Result<Vec<RevisionView>, Refusal> {
        self.get(&path(app, "revisions")?).await
    }

    /// Says which revision the app's programs are to run. The leader goes on with that by itself.
    pub async fn steer(&self, app: &str, steer: &Steer) -> Result<RolloutView, Refusal> {
        let (verb, body) = match steer {
            Steer::Upgrade(it) => ("upgrade", to_json(it)),
            Steer::Promote(it) => ("promote", to_json(it)),
            Steer::Rollback(it) => ("rollback", to_json(it)),
        };
        client::parse(&self.call(Method::POST, &path(app, verb)?, body).await?)
    }

    /// How far that has got.
    pub async fn rollout(&self, app: &str) -> Result<RolloutView, Refusal> {
        self.get(&path(app, "rollout")?).await
    }

    /// All the programs of which it has something to say.
    pub async fn stragglers(&self, app: &str) -> Result<Vec<Straggler>, Refusal> {
        let mut all: Vec<Straggler> = Vec::new();
        loop {
            let from = all.last().map_or(ProgramId(0), |it| it.id.next());
            let page: Vec<_> = self.get(&path(app, &format!("stragglers?from={from}"))?).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }
}

fn path(app: &str, rest: &str) -> Result<String, Refusal> {
    check_name("an app", app).map(|()| format!("/v1/apps/{app}/{rest}"))
}
