//! The routes from which a backup is read, and the client's calls to them.

use std::collections::BTreeSet;

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::IntoResponse;
use bytes::Bytes;
use driftwood_protocol::{Boot, FormatLevel, Position, ProgramId};
use futures::stream::BoxStream;
use http::{HeaderMap, Method};
use serde::Deserialize;

use super::filter::Filtered;
use super::replay::{check_key, store_refusal};
use super::routes::{Done, Reply, parse};
use super::{Api, Client, READS_HEADER};
use crate::backup::{Catalog, PIECE_BYTES, Page};
use crate::cluster::BackupStep;
use crate::records::{Pinned, to_json};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Unavailable};
use crate::{Answer, Command};

/// That of the whole object, in the answer with a piece.
const SIZE_HEADER: &str = "driftwood-size";

pub async fn begin(Extension(api): Extension<Api>, Path(id): Path<String>) -> Done {
    api.carry_out(Command::Backup(BackupStep::Begin(id))).await
}

pub async fn renew(Extension(api): Extension<Api>, Path(id): Path<String>, body: Bytes) -> Done {
    api.carry_out(Command::Backup(BackupStep::Renew(id, parse(&body)?))).await
}

pub async fn freeze(Extension(api): Extension<Api>, Path(id): Path<String>, body: Bytes) -> Done {
    api.carry_out(Command::Backup(BackupStep::Freeze(id, parse(&body)?))).await
}

pub async fn end(Extension(api): Extension<Api>, Path(id): Path<String>) -> Done {
    api.carry_out(Command::Backup(BackupStep::End(id))).await
}

/// The command decodes the records and writes them again, so an older one would drop what it does not know.
pub async fn programs(
    Extension(api): Extension<Api>,
    Path((id, from)): Path<(String, ProgramId)>,
    headers: HeaderMap,
) -> Reply<Page> {
    let reads = headers.get(READS_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let level = FormatLevel::CURRENT;
    if reads.is_none_or(|it| FormatLevel(it) < level) {
        return Err(Conflict
            .because(format!(
                "this command is too old to back up a cluster at format level {level}"
            ))
            .help("run it with the release that the cluster's nodes have"));
    }
    api.handle.read(move |it| it.backup_page(&id, from)).await?.map(Filtered)
}

pub async fn catalog(Extension(api): Extension<Api>, Path(id): Path<String>) -> Reply<Catalog> {
    api.handle.read(move |it| it.backup_catalog(&id)).await?.map(Filtered)
}

pub async fn log_end(Extension(api): Extension<Api>, Path(log): Path<Boot>) -> Reply<Position> {
    if let Answer::Located(end) =
        api.handle.command(Command::Backup(BackupStep::Locate(log))).await?
    {
        return Ok(Filtered(end));
    }
    // Its executor's end is saved, so the log is sealed or about to be, and every seal finds the same end.
    let kept = api.stores.journal.seal(log).await.map_err(journal_refusal)?;
    match api.stores.journal.has_log(log).await.map_err(journal_refusal)? {
        true => Ok(Filtered(kept.end)),
        false => Err(NotFound.because(format!("log {log} has been deleted"))),
    }
}

pub(super) fn journal_refusal(error: driftwood_journal::Error) -> Refusal {
    match error {
        driftwood_journal::Error::Unavailable(_) => Unavailable.because(error.to_string()),
        _ => Conflict.because(error.to_string()),
    }
}

#[derive(Deserialize)]
pub struct Start {
    from: usize,
}

pub async fn piece(
    Extension(api): Extension<Api>,
    Path(key): Path<String>,
    Query(Start { from }): Query<Start>,
) -> Result<impl IntoResponse, Refusal> {
    check_key(&key)?;
    let part = api.stores.store.get_part(&key, from..from.saturating_add(PIECE_BYTES)).await;
    part.map(|(size, bytes)| ([(SIZE_HEADER, size.to_string())], bytes)).map_err(store_refusal)
}

impl Client {
    pub(crate) async fn begin_backup(&self, id: &str) -> Result<(), Refusal> {
        self.call(Method::PUT, &format!("/v1/backups/{id}"), Bytes::new()).await.map(drop)
    }

    pub(crate) async fn renew_backup(&self, id: &str, what: Pinned) -> Result<(), Refusal> {
        self.call(Method::POST, &format!("/v1/backups/{id}/renew"), to_json(&what)).await.map(drop)
    }

    pub(crate) async fn freeze_families(
        &self,
        id: &str,
        members: &BTreeSet<ProgramId>,
    ) -> Result<(), Refusal> {
        let path = format!("/v1/backups/{id}/freeze");
        self.call(Method::POST, &path, to_json(members)).await.map(drop)
    }

    pub(crate) async fn end_backup(&self, id: &str) -> Result<(), Refusal> {
        self.call(Method::DELETE, &format!("/v1/backups/{id}"), Bytes::new()).await.map(drop)
    }

    pub(crate) async fn backup_page(&self, id: &str, from: ProgramId) -> Result<Page, Refusal> {
        self.get(&format!("/v1/backups/{id}/programs/{from}")).await
    }

    pub(crate) async fn backup_catalog(&self, id: &str) -> Result<Catalog, Refusal> {
        self.get(&format!("/v1/backups/{id}/catalog")).await
    }

    pub(crate) async fn log_end(&self, log: Boot) -> Result<Position, Refusal> {
        self.get(&format!("/v1/journal/{}/end", log.0)).await
    }

    /// An object of about so many `bytes`, in order. Unlike [`Self::object`], it may have any size.
    pub fn object_in_pieces<'a>(
        &'a self,
        key: &'a str,
        bytes: u64,
    ) -> BoxStream<'a, Result<Bytes, Refusal>> {
        if bytes <= PIECE_BYTES as u64 {
            return Box::pin(futures::stream::once(self.object(key)));
        }
        let next = move |from: Option<u64>| async move {
            let Some(from) = from else { return Ok(None) };
            let (size, piece) = self.piece(key, from).await?;
            if piece.is_empty() {
                return Err(Conflict.because(format!("`{key}` ends early")));
            }
            let rest = Some(from + piece.len() as u64).filter(|it| *it < size);
            Ok(Some((piece, rest)))
        };
        Box::pin(futures::stream::try_unfold(Some(0), next))
    }

    /// The size of an object, and some of its bytes from an offset on.
    async fn piece(&self, key: &str, from: u64) -> Result<(u64, Bytes), Refusal> {
        let path = format!("/v1/pieces/{key}?from={from}");
        let (head, bytes) = self.call(Method::GET, &path, Bytes::new()).await?.into_parts();
        let size = head.headers.get(SIZE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        Ok((size.ok_or_else(|| Invalid.because(format!("`{key}` came without its size")))?, bytes))
    }
}
