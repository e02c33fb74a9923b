//! `driftwood stop`, `retry` and `rm`, of one program or of all that a selector matches.

use anyhow::{anyhow, ensure};
use driftwood_controller::api::Client;
use driftwood_controller::view::{
    LOST_RECORDS, ProgramQuery, ProgramState, ProgramView, Refusal, RefusalKind,
    is_for_lost_records,
};
use driftwood_protocol::control::Outcome;
use futures::{TryStreamExt, stream};
use serde::Serialize;

use super::programs::sentence;
use super::selector::Selector;
use crate::commands::print::{Format, counted, spinner};

/// Those that are under way together share the leader's commits.
const AT_ONCE: usize = 64;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The program
    #[arg(required_unless_present = "Selector", conflicts_with = "Selector")]
    name: Option<String>,
    #[command(flatten)]
    selector: Selector,
    #[command(flatten)]
    format: Format,
}

#[derive(Debug, clap::Args)]
pub struct Stop {
    #[command(flatten)]
    programs: Args,
    /// Do not wait for an executor or an anchor. Users get an error in place of output that has not reached their anchor
    #[arg(long)]
    force: bool,
}

impl Stop {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        self.programs.run(if self.force { Verb::ForceStop } else { Verb::Stop }, client).await
    }
}

#[derive(Clone, Copy)]
pub enum Verb {
    Stop,
    ForceStop,
    Retry,
    Remove,
}

#[derive(Default, Serialize)]
struct Tally {
    done: usize,
    /// Those that matched, but that there was nothing to do for.
    skipped: usize,
    errors: Vec<String>,
}

impl Args {
    pub async fn run(self, verb: Verb, client: &Client) -> anyhow::Result<()> {
        let Self { name, selector, format } = self;
        match (verb, &name) {
            (Verb::Stop, Some(name)) => {
                let progress =
                    spinner(format!("stopping {name}; `--force` would not wait for its output"));
                let program = client.stop(name).await;
                drop(progress);
                format.print(&program?, sentence)
            }
            (Verb::ForceStop, Some(name)) => {
                format.print(&client.force_stop(name).await?, sentence)
            }
            (Verb::Retry, Some(name)) => {
                let program = client.retry(&client.inspect(name).await?.program).await?;
                format.print(&program, sentence)?;
                check_recovered(&program).map_err(|it| anyhow!(naming(&program, it)))
            }
            (Verb::Remove, Some(name)) => match client.remove(name).await {
                Ok(()) => Ok(()),
                Err(refusal) => super::ticket::revoke_unused(client, name, refusal).await,
            },
            (_, None) => verb.apply_to_all(client, selector.query(), format).await,
        }
    }
}

impl Verb {
    async fn apply_to_all(
        self,
        client: &Client,
        query: ProgramQuery,
        format: Format,
    ) -> anyhow::Result<()> {
        check_app(client, query.app.as_deref()).await?;
        let (past, needless) = match self {
            Self::Stop | Self::ForceStop => ("stopped", "had ended already"),
            Self::Retry => ("retried", "had neither failed nor diverged"),
            Self::Remove => ("removed", "had gone already"),
        };
        let (mut tally, progress) = (Tally::default(), spinner(format!("{past} 0")));
        let pages = client.programs(ProgramQuery { urls: Some(false), ..query });
        // What a rewind has left goes with its program, unless that was removed under 0.5.0.
        let is_selected = |it: &ProgramView| match self {
            Self::Retry => !it.left_behind,
            _ => it.left_by.is_none(),
        };
        let programs = pages
            .map_ok(|page| stream::iter(page.into_iter().filter(is_selected).map(Ok)))
            .try_flatten();
        let outcomes = programs.map_ok(async |it| {
            Ok::<_, Refusal>(self.apply(client, &it).await.map_err(|why| naming(&it, why)))
        });
        let listed = (outcomes.try_buffer_unordered(AT_ONCE).try_for_each(|outcome| {
            match outcome {
                Ok(true) => tally.done += 1,
                Err(refusal) if refusal.kind != RefusalKind::NotFound => {
                    tally.errors.push(refusal.error)
                }
                _ => tally.skipped += 1,
            }
            progress.set_message(format!("{past} {}", tally.done));
            std::future::ready(Ok(()))
        }))
        .await;
        drop(progress);
        format.print(&tally, |Tally { done, skipped, errors }| {
            let skipped = (*skipped > 0).then(|| format!("; {skipped} {needless}"));
            let errors = String::from_iter(errors.iter().map(|error| format!("{error}\n")));
            format!("{errors}{past} {}{}\n", counted(*done, "program"), skipped.unwrap_or_default())
        })?;
        listed?;
        ensure!(tally.errors.is_empty(), "{} could not be {past}", tally.errors.len());
        Ok(())
    }

    /// Returns whether there was anything to do.
    async fn apply(self, client: &Client, program: &ProgramView) -> Result<bool, Refusal> {
        match (self, program.state) {
            (Self::Stop, _) if program.outcome.is_none() => {
                client.stop(program).await.map(|_| true)
            }
            (Self::ForceStop, _) if program.outcome.is_none() => {
                client.force_stop(program).await.map(|_| true)
            }
            (Self::Retry, _) if has_lost_records(program) => Err(RefusalKind::Conflict.because(
                format!("{LOST_RECORDS}, and only `driftwood retry {}` accepts that", program.name),
            )),
            (Self::Retry, ProgramState::Failed | ProgramState::Diverged) => {
                check_recovered(&client.retry(program).await?).map(|()| true)
            }
            (Self::Remove, _) => client.remove(program).await.map(|()| true),
            _ => Ok(false),
        }
    }
}

/// A mistyped app must not pass for one that has no programs left to do.
pub async fn check_app(client: &Client, app: Option<&str>) -> Result<(), Refusal> {
    match app {
        Some(app) => client.revisions(app).await.map(drop),
        None => Ok(()),
    }
}

/// Not every refusal says which program it is about.
pub fn naming(program: &ProgramView, refusal: Refusal) -> Refusal {
    let name = format!("`{}`", program.name);
    match refusal.error.starts_with(&name) {
        true => refusal,
        false => Refusal { error: format!("{name}: {}", refusal.error), ..refusal },
    }
}

fn has_lost_records(program: &ProgramView) -> bool {
    program.outcome.as_ref().is_some_and(is_for_lost_records)
}

fn check_recovered(retried: &ProgramView) -> Result<(), Refusal> {
    let ProgramView { name, state, outcome, .. } = retried;
    let Some(Outcome::Failed(why) | Outcome::Diverged(why)) = outcome else { return Ok(()) };
    let why = why.lines().next().unwrap_or_default();
    Err(RefusalKind::Conflict
        .because(format!("`{name}` has {state} again: {why}"))
        .help(format!("see `driftwood inspect {name}`")))
}
