//! From HTTP to [`Handle`](crate::Handle) and back.

use std::time::SystemTime;

use axum::Extension;
use axum::extract::{Path, Query};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Binding, Secret};
use driftwood_protocol::copy::Encoded;
use driftwood_protocol::fork::Rescue;
use driftwood_protocol::ticket::{IssuedTicket, TicketRequest};
use http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Api;
use super::filter::Filtered;
use crate::view::{AppView, Event, Inspection, KeyState, KeyView, KeysView, NodeView, ProgramView};
use crate::view::{Fork, Forked, Refusal, RefusalKind, Release, Rewound, SecretView, Start};
use crate::view::{StreamView, TokenRole, TurnView};
use crate::{Answer, Command, Leadership};

pub type Reply<T> = Result<Filtered<T>, Refusal>;
pub type Done = Result<StatusCode, Refusal>;

/// No body at all stands for `{}`.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| RefusalKind::Invalid.because(format!("cannot read the request: {error}")))
}

/// The query of a call that names a program.
#[derive(Clone, Copy, Deserialize)]
pub struct Which {
    /// The program that the caller knew by that name.
    pub(super) id: Option<ProgramId>,
}

impl Which {
    pub(super) fn only(self, command: Command) -> Command {
        match self.id {
            Some(id) => Command::On(id, Box::new(command)),
            None => command,
        }
    }
}

impl Api {
    pub(super) async fn carry_out(&self, command: Command) -> Done {
        self.handle.command(command).await.map(|_| StatusCode::NO_CONTENT)
    }

    async fn streams(
        &self,
        which: Which,
        name: &str,
    ) -> Result<(Vec<StreamView>, Option<TurnView>), Refusal> {
        match self.handle.command(which.only(Command::ListStreams(name.to_owned()))).await? {
            Answer::Streams(streams, last_turn) => Ok((streams, last_turn.map(Into::into))),
            _ => Err(RefusalKind::Unavailable.because("its executor answered another question")),
        }
    }

    async fn carry_out_on(&self, name: &str, which: Which, command: Command) -> Reply<ProgramView> {
        self.handle.command(which.only(command)).await?;
        self.program(name, which).await
    }

    async fn program(&self, name: &str, which: Which) -> Reply<ProgramView> {
        let program = self.handle.inspect(name).await?.program;
        let is_same = which.id.is_none_or(|id| id == program.id);
        is_same.then_some(Filtered(program)).ok_or_else(|| Refusal::replaced(name))
    }
}

pub async fn health(Extension(api): Extension<Api>) -> &'static str {
    match *api.handle.leadership().borrow() {
        Leadership::Leading(_) => "leading\n",
        Leadership::Following { .. } => "following\n",
        Leadership::Unknown => "leaderless\n",
    }
}

#[derive(Deserialize)]
pub struct After {
    #[serde(default)]
    pub after: u64,
}

pub async fn events(
    Extension(api): Extension<Api>,
    Query(query): Query<After>,
) -> Reply<Vec<Event>> {
    api.handle.events(query.after).await.map(Filtered)
}

pub async fn apps(Extension(api): Extension<Api>) -> Reply<Vec<AppView>> {
    api.handle.apps().await.map(Filtered)
}

pub async fn remove_app(Extension(api): Extension<Api>, Path(name): Path<String>) -> Done {
    api.carry_out(Command::RemoveApp(name)).await
}

pub async fn start(Extension(api): Extension<Api>, body: Bytes) -> Reply<ProgramView> {
    let start: Start = parse(&body)?;
    // Edits are code.
    if !start.edits.is_empty() {
        api.require_role(TokenRole::Deploy)?;
    }
    api.carry_out_on(&start.name.clone(), Which { id: None }, Command::Start(start)).await
}

pub async fn inspect(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
) -> Reply<Inspection> {
    api.handle.inspect(&name).await.map(Filtered)
}

pub async fn streams(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Reply<Vec<StreamView>> {
    api.streams(which, &name).await.map(|(streams, _)| Filtered(streams))
}

pub async fn last_turn(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Reply<Option<TurnView>> {
    api.streams(which, &name).await.map(|(_, last_turn)| Filtered(last_turn))
}

pub async fn copy(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Result<Bytes, Refusal> {
    match api.handle.command(which.only(Command::Copy(name, Encoded(body)))).await? {
        Answer::Copied(Some(Encoded(reply))) => Ok(reply),
        _ => Err(RefusalKind::Pending.because("the program is busy")),
    }
}

pub async fn remove(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Done {
    api.carry_out(which.only(Command::Remove(name))).await
}

pub async fn migrate(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<ProgramView> {
    api.carry_out_on(&name, which, Command::Migrate(name.clone(), parse(&body)?)).await
}

pub async fn upgrade(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<ProgramView> {
    api.carry_out_on(&name, which, Command::Upgrade(name.clone(), parse(&body)?)).await
}

pub async fn fork(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<Forked> {
    let fork: Fork = parse(&body)?;
    api.handle.command(which.only(Command::Fork(name, fork.clone()))).await?;
    let Inspection { program, history, .. } = api.handle.inspect(&fork.name).await?;
    let rescue = history.parent().and_then(|parent| parent.last_rescue().cloned());
    let Rescue { effects, unlisted_effects, inputs_left_out, turns, is_before_upgrade, .. } =
        rescue.unwrap_or_default();
    let before_upgrade = is_before_upgrade;
    Ok(Filtered(Forked {
        program,
        effects,
        unlisted_effects,
        inputs_left_out,
        turns,
        before_upgrade,
    }))
}

pub async fn rewind(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<Rewound> {
    match api.handle.command(which.only(Command::Rewind(name, parse(&body)?))).await? {
        Answer::Rewound(rewound) => Ok(Filtered(*rewound)),
        _ => Err(RefusalKind::Unavailable.because("the leader answered another question")),
    }
}

pub async fn release(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<ProgramView> {
    let (release, program): (Release, _) =
        (parse(&body)?, api.handle.inspect(&name).await?.program);
    let which = Which { id: which.id.or(Some(program.id)) };
    // A mistyped key must not let go of the effect that it was meant to stop.
    if program.held && !release.refuse.is_empty() {
        let waiting = api.streams(which, &name).await?.0;
        let waits =
            |key: &&String| waiting.iter().any(|it| it.held && it.key.as_ref() == Some(key));
        if let Some(key) = release.refuse.iter().find(|key| !waits(key)) {
            return Err(RefusalKind::Conflict
                .because(format!(
                    "no effect of `{name}` waits with the key {key:?}, so it stays held"
                ))
                .help(format!("see `driftwood inspect {name}`")));
        }
    }
    api.carry_out_on(&name, which, Command::Release(name.clone(), release)).await
}

#[derive(Deserialize)]
pub struct Force {
    #[serde(default)]
    force: bool,
}

pub async fn stop(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    Query(Force { force }): Query<Force>,
) -> Reply<ProgramView> {
    let command = if force { Command::ForceStop } else { Command::Stop };
    api.carry_out_on(&name, which, command(name.clone())).await
}

pub async fn rotate_url(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Result<Response, Refusal> {
    let done = api.carry_out(which.only(Command::RotateUrl(name.clone()))).await?;
    match api.program(&name, which).await {
        // The name had only tickets.
        Err(none) if none.kind == RefusalKind::NotFound && which.id.is_none() => {
            Ok(done.into_response())
        }
        program => Ok(program.into_response()),
    }
}

pub async fn ticket(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<IssuedTicket> {
    let terms = parse::<TicketRequest>(&body)?.terms(SystemTime::now());
    let terms = terms.map_err(|problem| RefusalKind::Invalid.because(problem))?;
    match api.handle.command(which.only(Command::Ticket(name, terms))).await? {
        Answer::Ticket(ticket) => Ok(Filtered(ticket)),
        _ => Err(RefusalKind::Unavailable.because("the leader answered another question")),
    }
}

pub async fn retry(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    body: Bytes,
) -> Reply<ProgramView> {
    api.carry_out_on(&name, which, Command::Retry(name.clone(), parse(&body)?)).await
}

pub async fn nodes(Extension(api): Extension<Api>) -> Reply<Vec<NodeView>> {
    api.handle.nodes().await.map(Filtered)
}

pub async fn drain(Extension(api): Extension<Api>, Path(name): Path<String>, body: Bytes) -> Done {
    api.carry_out(Command::Drain(name, parse(&body)?)).await
}

pub async fn undrain(Extension(api): Extension<Api>, Path(name): Path<String>) -> Done {
    api.carry_out(Command::Undrain(name)).await
}

pub async fn forget(Extension(api): Extension<Api>, Path(name): Path<String>) -> Done {
    api.carry_out(Command::Forget(name)).await
}

pub async fn claim_store(Extension(api): Extension<Api>) -> Done {
    api.handle.command(Command::ClaimStore).await?;
    let refuse = |why| RefusalKind::Unavailable.because(format!("cannot claim the store: {why}"));
    crate::custody::claim(&api.stores).await.map(|()| StatusCode::NO_CONTENT).map_err(refuse)
}

/// A leader has raised the level by taking over, so it is enough that one answers.
pub async fn raise_format(Extension(api): Extension<Api>) -> Done {
    api.handle.read(|_| StatusCode::NO_CONTENT).await
}

pub async fn keys(Extension(api): Extension<Api>) -> Reply<KeysView> {
    api.handle.command(Command::CountKeys).await?;
    api.handle.keys().await.map(Filtered)
}

pub async fn rotate_key(Extension(api): Extension<Api>) -> Reply<KeyView> {
    api.handle.command(Command::RotateKey).await?;
    let mut keys = api.handle.keys().await?.keys.into_iter();
    let current = keys.find(|key| key.state == KeyState::Current);
    current.map(Filtered).ok_or_else(|| RefusalKind::Pending.because("no key has been saved yet"))
}

pub async fn retire_keys(Extension(api): Extension<Api>) -> Reply<KeysView> {
    api.handle.command(Command::CountKeys).await?;
    api.handle.command(Command::RetireKeys).await?;
    api.handle.keys().await.map(Filtered)
}

pub async fn secrets(Extension(api): Extension<Api>) -> Reply<Vec<SecretView>> {
    api.handle.secrets().await.map(Filtered)
}

pub async fn set_secret(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
    Query(query): Query<Vec<(String, String)>>,
    value: String,
) -> Done {
    let invalid = |error| RefusalKind::Invalid.because(error);
    let (mut binding, mut program) = (Binding::default(), None);
    for (key, text) in query {
        match key.as_str() {
            "app" => binding.apps.insert(text),
            "host" => binding.hosts.insert(text.parse().map_err(invalid)?),
            "program" => program.replace(text).is_none(),
            _ => continue,
        };
    }
    let command = match program {
        Some(program) => Command::SetProgramSecret(program, name, Secret(value), binding),
        None => api
            .require_role(TokenRole::Deploy)
            .map(|()| Command::SetSecret(name, Secret(value), binding))?,
    };
    api.carry_out(which.only(command)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretOwner {
    program: Option<String>,
    id: Option<ProgramId>,
}

pub async fn remove_secret(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(SecretOwner { program, id }): Query<SecretOwner>,
) -> Done {
    let command = match program {
        Some(program) => Command::RemoveProgramSecret(program, name),
        None => api.require_role(TokenRole::Deploy).map(|()| Command::RemoveSecret(name))?,
    };
    api.carry_out(Which { id }.only(command)).await
}
