//! `GET /v1/programs/NAME/logs`.

use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use driftwood_protocol::Offset;
use driftwood_protocol::console::Excerpt;
use serde::Deserialize;

use super::replay::store_refusal;
use super::routes::Which;
use super::{Api, END_HEADER, ENDED_HEADER, OFFSET_HEADER, REWIND_HEADER};
use crate::view::{Refusal, RefusalKind};
use crate::{Answer, Command, stored_console};

/// The end of the year 9999. A time is a worker's word, and no later one can be printed.
pub const TIME_MS_MAX: u64 = 253_402_300_799_999;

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
    let last_rewind = || {
        let name = name.clone();
        api.handle.read(move |it| it.rewind_digest_of(&name))
    };
    // A reading may wait through a rewind, and its offsets are then of another log.
    let (answer, rewind) = loop {
        let rewind = last_rewind().await?;
        let read = which.only(Command::ReadConsole(name.clone(), from));
        let answer = api.handle.command(read).await?;
        if last_rewind().await? == rewind {
            break (answer, rewind);
        }
    };
    let (excerpt, has_ended) = match answer {
        Answer::ConsoleStored(id, uid) => {
            let stored = stored_console::read(&api.stores.store, id, &uid).await;
            let stored = stored.map_err(store_refusal)?.ok_or_else(|| lost(&name))?;
            (stored.excerpt.since(from), true)
        }
        Answer::ConsoleStoredIfAny(id, uid) => {
            let stored = stored_console::read(&api.stores.store, id, &uid).await;
            let stored = stored.map_err(store_refusal)?;
            (stored.map_or(Excerpt::empty(from), |it| it.excerpt.since(from)), true)
        }
        Answer::Console(excerpt) if !excerpt.bytes.is_empty() => (excerpt, false),
        _ => (Excerpt::empty(from), false),
    };
    let headers = [
        (OFFSET_HEADER, excerpt.from.max(from).to_string()),
        (END_HEADER, excerpt.end().max(from).to_string()),
        (ENDED_HEADER, has_ended.to_string()),
        (REWIND_HEADER, format!("{rewind:x}")),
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

fn lost(name: &str) -> Refusal {
    RefusalKind::Conflict
        .because(format!("the checkpoint store has no good copy of the output of `{name}`"))
        .help("whatever it printed is lost, unless a backup or an earlier store has it")
}
