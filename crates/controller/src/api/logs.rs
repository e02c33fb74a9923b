//! `GET /v1/programs/NAME/logs`.

use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use driftwood_checkpoint::{Error, Store};
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::{Offset, ProgramId};
use serde::Deserialize;

use super::replay::store_refusal;
use super::routes::Which;
use super::{Api, END_HEADER, ENDED_HEADER, OFFSET_HEADER};
use crate::view::{Refusal, RefusalKind};
use crate::{Answer, Command};

/// The end of the year 9999. A time is a worker's word, and no later one can be printed.
const TIME_MS_MAX: u64 = 253_402_300_799_999;

#[derive(Deserialize)]
pub struct LogsQuery {
    #[serde(default)]
    from: Offset,
    #[serde(default)]
    timestamps: bool,
}

pub async fn logs(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    Query(LogsQuery { from, timestamps }): Query<LogsQuery>,
) -> Result<Response, Refusal> {
    let (excerpt, has_ended) =
        match api.handle.command(which.only(Command::ReadConsole(name, from))).await? {
            Answer::ConsoleStored(id, uid) => {
                (stored(&api.stores.store, id, &uid).await?.since(from), true)
            }
            Answer::Console(excerpt) if !excerpt.bytes.is_empty() => (excerpt, false),
            _ => (Excerpt::empty(from), false),
        };
    let headers = [
        (OFFSET_HEADER, excerpt.from.max(from).to_string()),
        (END_HEADER, excerpt.end().max(from).to_string()),
        (ENDED_HEADER, has_ended.to_string()),
    ];
    Ok((headers, if timestamps { with_times(&excerpt) } else { excerpt.bytes }).into_response())
}

fn with_times(excerpt: &Excerpt) -> Vec<u8> {
    let mut text = Vec::new();
    for (time_ms, line) in excerpt.lines() {
        if let Some(ms) = time_ms {
            let time = SystemTime::UNIX_EPOCH + Duration::from_millis(ms.min(TIME_MS_MAX));
            text.extend(format!("{} ", humantime::format_rfc3339_millis(time)).bytes());
        }
        text.extend(line);
    }
    text
}

async fn stored(store: &Store, id: ProgramId, uid: &str) -> Result<Excerpt, Refusal> {
    match store.get(&id.console_key(uid)).await {
        Err(Error::NotFound(_)) => stored_at_level_1(store, id).await,
        stored => postcard::from_bytes(&stored.map_err(store_refusal)?)
            .map_err(|_| RefusalKind::Conflict.because("its stored output is malformed")),
    }
}

/// That is the offset, big-endian, and then the bytes.
async fn stored_at_level_1(store: &Store, id: ProgramId) -> Result<Excerpt, Refusal> {
    let stored = match store.get(&id.level_1_console_key()).await {
        Err(Error::NotFound(_)) => return Ok(Excerpt::default()),
        stored => stored.map_err(store_refusal)?,
    };
    let (start, bytes) = stored.split_first_chunk().unwrap_or((&[0; 8], &[]));
    Ok(Excerpt { bytes: bytes.into(), ..Excerpt::empty(Offset(u64::from_be_bytes(*start))) })
}
