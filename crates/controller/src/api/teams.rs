//! The routes for tokens, the audit log and quotas, and the client's calls to them.

use std::collections::BTreeMap;

use axum::Extension;
use axum::extract::{Path, Query};
use bytes::Bytes;
use http::Method;

use super::filter::Filtered;
use super::routes::{After, Done, Reply, parse};
use super::{Api, Client, client};
use crate::cluster::Cluster;
use crate::records::to_json;
use crate::view::{
    AuditEntry, IssuedToken, Quota, QuotaChange, Refusal, RefusalKind, Token, TokenRequest,
};
use crate::{Command, check_name};

pub async fn tokens(Extension(api): Extension<Api>) -> Reply<Vec<Token>> {
    api.handle.read(Cluster::tokens).await.map(Filtered)
}

pub async fn create_token(Extension(api): Extension<Api>, body: Bytes) -> Reply<IssuedToken> {
    // Every try of one call makes the same token.
    let id = format!("{:016x}", api.handle.call_id().unwrap_or_else(rand::random));
    api.handle.command(Command::CreateToken(id.clone(), parse(&body)?)).await?;
    let details = api.handle.read(Cluster::tokens).await?.into_iter().find(|it| it.id == id);
    let issued =
        api.access.issue(&id).zip(details).map(|(token, details)| IssuedToken { token, details });
    issued.map(Filtered).ok_or_else(|| RefusalKind::Conflict.because("it was revoked meanwhile"))
}

pub async fn revoke_token(Extension(api): Extension<Api>, Path(id): Path<String>) -> Done {
    api.carry_out(Command::RevokeToken(id)).await
}

pub async fn audit(
    Extension(api): Extension<Api>,
    Query(query): Query<After>,
) -> Reply<Vec<AuditEntry>> {
    api.handle.read(move |cluster| cluster.audit_entries(query.after)).await.map(Filtered)
}

pub async fn quotas(Extension(api): Extension<Api>) -> Reply<BTreeMap<String, Quota>> {
    let mut quotas = api.handle.read(Cluster::quotas).await?;
    quotas.retain(|app, _| api.handle.grant().covers(app));
    Ok(Filtered(quotas))
}

pub async fn set_quota(
    Extension(api): Extension<Api>,
    Path(app): Path<String>,
    body: Bytes,
) -> Done {
    check_name("an app", &app)?;
    api.carry_out(Command::SetQuota(app, parse(&body)?)).await
}

pub async fn change_quota(
    Extension(api): Extension<Api>,
    Path(app): Path<String>,
    body: Bytes,
) -> Done {
    check_name("an app", &app)?;
    api.carry_out(Command::ChangeQuota(app, parse(&body)?)).await
}

impl Client {
    /// The tokens, without their secrets.
    pub async fn tokens(&self) -> Result<Vec<Token>, Refusal> {
        self.get("/v1/tokens").await
    }

    /// Makes a token.
    pub async fn create_token(&self, asked: &TokenRequest) -> Result<IssuedToken, Refusal> {
        client::parse(&self.call(Method::POST, "/v1/tokens", to_json(asked)).await?)
    }

    /// That token does nothing afterwards, even in a call that it had begun.
    pub async fn revoke_token(&self, id: &str) -> Result<(), Refusal> {
        // The token itself would end up in the audit log.
        if u64::from_str_radix(id, 16).is_err() {
            return Err(RefusalKind::Invalid
                .because("that is no token's id")
                .help("see `driftwood token list`"));
        }
        self.call(Method::DELETE, &format!("/v1/tokens/{id}"), Bytes::new()).await.map(drop)
    }

    /// The first entries of the audit log after this serial.
    pub async fn audit(&self, after: u64) -> Result<Vec<AuditEntry>, Refusal> {
        self.get(&format!("/v1/audit?after={after}")).await
    }

    /// The quotas, by app.
    pub async fn quotas(&self) -> Result<BTreeMap<String, Quota>, Refusal> {
        self.get("/v1/quotas").await
    }

    /// Replaces an app's quota.
    pub async fn set_quota(&self, app: &str, quota: Quota) -> Result<(), Refusal> {
        check_name("an app", app)?;
        self.call(Method::PUT, &format!("/v1/quotas/{app}"), to_json(&quota)).await.map(drop)
    }

    /// Changes some parts of an app's quota.
    pub async fn change_quota(&self, app: &str, change: QuotaChange) -> Result<(), Refusal> {
        check_name("an app", app)?;
        self.call(Method::PATCH, &format!("/v1/quotas/{app}"), to_json(&change)).await.map(drop)
    }
}
