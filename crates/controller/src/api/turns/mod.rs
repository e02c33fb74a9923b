//! `GET /v1/programs/NAME/turns`, and `/turns/N`. An executor does the reading.

mod views;

use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use driftwood_net::Claim;
use driftwood_protocol::control::millis;
use driftwood_protocol::trace::{
    Findings, Polled, Question, Reader, Reading, Selection, TURNS_MAX, Unread,
};
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{Boot, ProgramId, duration};
use http::StatusCode;
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::Api;
use super::filter::{Filtered, off_thread};
use super::routes::Which;
use crate::cluster::Hidden;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Overloaded, Pending, Unavailable};
use crate::view::{Refusal, Replaying, TurnQuery};
use crate::{Answer, Command};

const LIMIT_DEFAULT: usize = 1_000;
/// A caller that has not asked for progress waits this long at most.
const WAIT_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);
/// An executor forgets an answer that nobody asks about.
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// What the leader may hold of answers that take more than one piece, from then until they have been sent.
pub const ANSWERS_BYTES_MAX: usize = 512 << 20;
/// Each takes a core while it is masked.
pub const ANSWERS_AT_ONCE: usize = 8;
/// JSON spends six bytes on a control character, a turn has its input and output twice, and masking needs copies.
const HELD_PER_BYTE: usize = 16;
/// An anchor that is cut off may go on sending a secret, and clocks differ.
const SECRET_LINGERS_MS: u64 = 60_000;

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
) -> Result<Response, Refusal> {
    let reading = Reading::new(Question::Turns(selection(&query)?), rand::random());
    match fetch(reading, &api, which, &name, false).await? {
        Ok(Fetched { findings: Ok(Findings::Turns(listing)), hidden, claim }) => {
            Ok(off_thread(claim, move || views::list(listing, &hidden.mask())).await)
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
        let parts = Result::<Vec<u64>, _>::from_iter(text.split('-').map(str::parse));
        let Ok(&[executor, id, ref diverged_on @ ..]) = parts.as_deref() else {
            return Err(Invalid.because("`reading` is not from a 202"));
        };
        let diverged_on = diverged_on.first().copied().map(Boot);
        reading.reader = Reader { begun_on: Some(Boot(executor)), diverged_on };
        reading.poll.reading = id;
    }
    let cannot = |why| format!("turn {number} of `{name}` cannot be read: {why}");
    let Fetched { findings, hidden, claim } =
        match fetch(reading, &api, which, &name, query.progress).await? {
            Ok(fetched) => fetched,
            Err(replaying) => {
                return Ok((StatusCode::ACCEPTED, Filtered(replaying)).into_response());
            }
        };
    let unmasked_until_ms =
        hidden.forgotten_until_ms.map(|it| it.saturating_add(SECRET_LINGERS_MS));
    match findings {
        Ok(Findings::Turn(entry, _)) if Some(entry.at_ms) <= unmasked_until_ms => Err(NotFound
            .because(cannot(
                "its secrets have been changed so often since that they can no longer be masked"
                    .into(),
            ))),
        Ok(Findings::Turn(entry, transcript)) => {
            Ok(off_thread(claim, move || views::turn(entry, transcript, &hidden.mask())).await)
        }
        Ok(Findings::Turns(_)) => Err(malformed()),
        Err(Unread::NotYet) => Err(NotFound
            .because(format!("`{name}` has had no turn {number}"))
            .help(format!("see `driftwood trace {name}`"))),
        Err(Unread::Lost(why)) => Err(NotFound
            .because(cannot(why))
            .help("`[history]` in its manifest says how much is kept")),
        Err(Unread::Unavailable(why) | Unread::Diverged(why)) => {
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
        wants_every_turn: false,
    })
}

struct Fetched {
    findings: Result<Findings, Unread>,
    hidden: Hidden,
    claim: Option<Claim>,
}

/// Returns the progress instead, if that is wanted and the answer takes a while.
async fn fetch(
    mut reading: Reading,
    api: &Api,
    which: Which,
    name: &str,
    wants_progress: bool,
) -> Result<Result<Fetched, Replaying>, Refusal> {
    // The secrets must be those of the program that is read, whoever has its name by then. No program has the last id.
    let asked = name.to_owned();
    let known = api.handle.read(move |it| it.id_and_app_of(&asked)).await?;
    let (id, app) = known.unwrap_or((ProgramId(u64::MAX), String::new()));
    let (id, deadline, mut claim) = (which.id.unwrap_or(id), Instant::now() + WAIT_MAX, None);
    while Instant::now() < deadline {
        let command = Command::ReadPast(name.to_owned(), reading.poll.clone(), reading.reader);
        let (executor, polled) = match api.handle.command(Command::On(id, command.into())).await {
            Ok(Answer::PastRead(executor, polled)) => (executor, polled),
            Err(refusal) if refusal.kind != Pending => return Err(refusal),
            _ => continue,
        };
        match polled {
            Polled::Working { percent } if wants_progress => {
                let diverged_on = reading.reader.diverged_on.map(|it| format!("-{}", it.0));
                let (id, rest) = (reading.poll.reading, diverged_on.unwrap_or_default());
                let reading = format!("{}-{id}{rest}", executor.0);
                return Ok(Err(Replaying { percent, reading }));
            }
            Polled::Piece { bytes_left: bytes @ 1.., .. } => {
                let new = || api.traces.claim(&app, bytes.saturating_mul(HELD_PER_BYTE), false);
                if timeout(POLL_AGAIN_AFTER, claim.get_or_insert_with(new).granted()).await.is_err()
                {
                    reading.reader.begun_on = Some(executor);
                    continue;
                }
            }
            Polled::Unknown => sleep(PAUSE).await,
            Polled::Refused => {
                let why = format!(
                    "app `{app}` has too many traces under way on the executor of `{name}`"
                );
                return Err(Overloaded.because(why).help("ask for fewer at a time"));
            }
            _ => {}
        }
        let handle = move || (reading.handle_reply(executor, polled), reading);
        let answer;
        (answer, reading) = spawn_blocking(handle).await.map_err(|_| malformed())?;
        if let Some(findings) = answer {
            let hidden = api.handle.read(move |it| it.hidden_from(id)).await??;
            return Ok(Ok(Fetched { findings, hidden, claim }));
        }
        // One that begins again waits for its executor, whose places may be held by answers that wait for this.
        claim.take_if(|_| reading.poll.offset == 0);
    }
    Err(Conflict.because(format!("no executor has read the past of `{name}` in time")))
}

fn malformed() -> Refusal {
    Unavailable.because("an executor's answer is malformed, which is a bug")
}
