//! `GET /v1/programs/NAME/turns`, and `/turns/N`. An executor does the reading.

mod masking;
mod views;

use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use driftwood_protocol::control::millis;
use driftwood_protocol::trace::{
    Findings, Polled, Question, Reader, Reading, Selection, TURNS_MAX, Unread,
};
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{Boot, duration};
use http::StatusCode;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use self::masking::Mask;
use super::Api;
use super::filter::Filtered;
use super::routes::Which;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Pending, Unavailable};
use crate::view::{Refusal, Replaying, TurnList, TurnQuery};
use crate::{Answer, Command};

const LIMIT_DEFAULT: usize = 1_000;
/// A caller that has not asked for progress waits this long at most.
const WAIT_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
pub struct ReadingQuery {
    #[serde(default)]
    progress: bool,
    reading: Option<String>,
}

pub async fn list(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    Query(query): Query<TurnQuery>,
) -> Result<Filtered<TurnList>, Refusal> {
    let reading = Reading::new(Question::Turns(selection(&query)?), rand::random());
    match fetch(reading, &api, &which, &name, false).await? {
        Ok(Ok(Findings::Turns(listing))) => {
            Ok(Filtered(views::list(listing, &mask(&api, &name).await?)))
        }
        _ => Err(malformed()),
    }
}

pub async fn read(
    Extension(api): Extension<Api>,
    Path((name, number)): Path<(String, u64)>,
    Query(which): Query<Which>,
    Query(query): Query<ReadingQuery>,
) -> Result<Response, Refusal> {
    let mut reading = Reading::new(Question::Turn(TurnNumber(number)), rand::random());
    if let Some(text) = &query.reading {
        let parts = text.split_once('-').and_then(|(at, id)| at.parse().ok().zip(id.parse().ok()));
        let (executor, id) = parts.ok_or_else(|| Invalid.because("`reading` is not from a 202"))?;
        (reading.reader, reading.poll.reading) = (Reader::Same(Boot(executor)), id);
    }
    let cannot = |why| format!("turn {number} of `{name}` cannot be read: {why}");
    match fetch(reading, &api, &which, &name, query.progress).await? {
        Err(replaying) => Ok((StatusCode::ACCEPTED, Filtered(replaying)).into_response()),
        Ok(Ok(Findings::Turn(entry, transcript))) => {
            Ok(Filtered(views::turn(entry, transcript, &mask(&api, &name).await?)).into_response())
        }
        Ok(Ok(Findings::Turns(_))) => Err(malformed()),
        Ok(Err(Unread::NotYet)) => Err(NotFound
            .because(format!("`{name}` has had no turn {number}"))
            .help(format!("see `driftwood trace {name}`"))),
        Ok(Err(Unread::Lost(why))) => Err(NotFound
            .because(cannot(why))
            .help("`[history]` in its manifest says how much is kept")),
        Ok(Err(Unread::Unavailable(why) | Unread::Diverged(why))) => {
            Err(Conflict.because(cannot(why)).help("see `driftwood status`"))
        }
    }
}

fn selection(
    &TurnQuery { ref since, after, before, limit }: &TurnQuery,
) -> Result<Selection, Refusal> {
    let since = since.as_deref().map(duration::parse).transpose();
    let since = since.map_err(|_| Invalid.because("`since` must be a time, like `15m` or `2d`"))?;
    let limit = limit.unwrap_or(LIMIT_DEFAULT);
    if !(1..=TURNS_MAX).contains(&limit) {
        return Err(Invalid.because(format!("`limit` must be from 1 to {TURNS_MAX}")));
    }
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(Selection {
        numbers: after.unwrap_or(0).saturating_add(1)..before.unwrap_or(u64::MAX),
        since_ms: since.map_or(0, |it| millis(now.saturating_sub(it))),
        limit,
        prefers_newest: after.is_none(),
    })
}

async fn mask(api: &Api, name: &str) -> Result<Mask, Refusal> {
    let name = name.to_owned();
    api.handle.read(move |it| it.secrets_sent_for(&name)).await.map(Mask::new)
}

/// Returns the progress instead, if that is wanted and the answer takes a while.
async fn fetch(
    mut reading: Reading,
    api: &Api,
    which: &Which,
    name: &str,
    wants_progress: bool,
) -> Result<Result<Result<Findings, Unread>, Replaying>, Refusal> {
    let deadline = Instant::now() + WAIT_MAX;
    while Instant::now() < deadline {
        let command = Command::ReadPast(name.to_owned(), reading.poll.clone(), reading.reader);
        let (executor, polled) = match api.handle.command(which.only(command)).await {
            Ok(Answer::PastRead(executor, polled)) => (executor, polled),
            Err(refusal) if refusal.kind != Pending => return Err(refusal),
            _ => continue,
        };
        match polled {
            Polled::Working { percent } if wants_progress => {
                let reading = format!("{}-{}", executor.0, reading.poll.reading);
                return Ok(Err(Replaying { percent, reading }));
            }
            Polled::Unknown => sleep(PAUSE).await,
            _ => {}
        }
        if let Some(answer) = reading.handle_reply(executor, polled) {
            return Ok(Ok(answer));
        }
    }
    Err(Conflict.because(format!("no executor has read the past of `{name}` in time")))
}

fn malformed() -> Refusal {
    Unavailable.because("an executor's answer is malformed, which is a bug")
}
