//! `driftwood upgrade`.
//!
//! A roll keeps no state of its own. Upgrading a program that is up to date does nothing, so running
//! the command again goes on where it stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{bail, ensure};
use driftwood_controller::api::Client;
use driftwood_controller::view::{
    ProgramQuery, ProgramState, ProgramView, Refusal, RefusalKind, Upgrade,
};
use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Outcome, millis};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use tokio::time::Instant;

use super::programs::sentence;
use crate::commands::print::{Format, spinner};

/// A roll stops after this many programs in a row have failed.
const FAILURES_IN_A_ROW_MAX: usize = 3;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Bring a program, or all of an app's, up to the app's latest deployment. Users stay connected
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// The program
    #[arg(group = "which")]
    name: Option<String>,
    /// Upgrade all of this app's programs
    #[arg(long, group = "which")]
    app: Option<String>,
    /// How many of them to upgrade at a time
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    at_once: u16,
    /// How many seconds to wait for a program to be between turns
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..=240))]
    wait: u64,
    /// Apply only the limits and egress rules, which asks nothing of the program
    #[arg(long)]
    keep_code: bool,
    #[command(flatten)]
    format: Format,
}

/// How far a roll has got.
#[derive(Debug, Default, Serialize)]
struct Roll {
    up_to_date: usize,
    /// Those that have no handler for their state.
    left_alone: Vec<String>,
    failed: Vec<Failure>,
    not_tried: usize,
    #[serde(skip)]
    failures_in_a_row: usize,
    /// Those that are counted as up to date.
    #[serde(skip)]
    upgraded: BTreeSet<ProgramId>,
}

#[derive(Debug, Serialize)]
struct Failure {
    name: String,
    error: String,
}

impl Failure {
    fn of(program: &ProgramView) -> Option<Self> {
        let (Outcome::Failed(why) | Outcome::Diverged(why)) = program.outcome.as_ref()? else {
            return None;
        };
        let ProgramView { name, state, .. } = program;
        Some(Self { name: name.clone(), error: format!("`{name}` has {state}: {why}") })
    }
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let upgrade = Upgrade {
            wait_ms: Some(millis(Duration::from_secs(self.wait))),
            keep_code: self.keep_code,
        };
        match (&self.name, &self.app) {
            (Some(name), _) => {
                let progress = spinner(format!("upgrading {name}"));
                let before = client.inspect(name).await?.program;
                let after = client.upgrade(&before, &upgrade).await?;
                drop(progress);
                if let (None, Some(failure)) = (&before.outcome, Failure::of(&after)) {
                    bail!(failure.error);
                }
                self.format.print(&after, sentence)
            }
            (None, app) => self.roll(client, app.as_deref().unwrap_or_default(), &upgrade).await,
        }
    }

    async fn roll(&self, client: &Client, app: &str, upgrade: &Upgrade) -> anyhow::Result<()> {
        let is_deployed = client.apps().await?.iter().any(|it| it.name == app);
        ensure!(is_deployed, "there is no app `{app}`");
        let query = ProgramQuery { app: Some(app.to_owned()), ..ProgramQuery::default() };
        let mut programs = client.find_programs(query, |it| it.outcome.is_none()).await?;
        // Sleepers go last, so that none is woken for code that fails.
        programs.sort_by_key(|program| program.state == ProgramState::Sleeping);

        let mut roll = Roll { not_tried: programs.len(), ..Roll::default() };
        let (mut waiting, mut under_way) = (programs.iter(), FuturesUnordered::new());
        let (progress, mut shown_at) = (spinner(format!("upgrading {app}")), Instant::now());
        loop {
            let room =
                if roll.has_stopped() { 0 } else { usize::from(self.at_once) - under_way.len() };
            under_way.extend(
                waiting
                    .by_ref()
                    .take(room)
                    .map(async |program| (&program.name, client.upgrade(program, upgrade).await)),
            );
            let Some((name, outcome)) = under_way.next().await else { break };
            roll.record(name, outcome);
            let text = format!(
                "upgrading {app}: {} of {}",
                programs.len() - roll.not_tried,
                programs.len()
            );
            if shown_at.elapsed() >= PROGRESS_EVERY {
                if progress.is_hidden() {
                    eprintln!("{text}");
                }
                // If this gets no answer, the next look will see as much.
                roll.review(&failed_programs(client, app).await.unwrap_or_default());
                shown_at = Instant::now();
            }
            progress.set_message(text);
        }
        let last_look = failed_programs(client, app).await.map(|programs| roll.review(&programs));
        drop(progress);
        self.format.print(&roll, Roll::text)?;
        roll.verdict()?;
        Ok(last_look?)
    }
}

async fn failed_programs(client: &Client, app: &str) -> Result<Vec<ProgramView>, Refusal> {
    let mut failed = Vec::new();
    for state in [ProgramState::Failed, ProgramState::Diverged] {
        let query = ProgramQuery {
            app: Some(app.to_owned()),
            state: Some(state),
            ..ProgramQuery::default()
        };
        failed.extend(client.find_programs(query, |_| true).await?);
    }
    Ok(failed)
}

impl Roll {
    fn has_stopped(&self) -> bool {
        self.failures_in_a_row >= FAILURES_IN_A_ROW_MAX
    }

    fn record(&mut self, name: &str, outcome: Result<ProgramView, Refusal>) {
        self.not_tried -= 1;
        match outcome {
            Ok(program) => {
                self.up_to_date += 1;
                self.upgraded.insert(program.id);
                if !self.has_stopped() && Failure::of(&program).is_none() {
                    self.failures_in_a_row = 0;
                }
                self.review(&[program]);
            }
            Err(refusal) if refusal.kind == RefusalKind::NotFound => {}
            Err(refusal) if refusal.kind == RefusalKind::NoHandler => {
                self.left_alone.push(name.to_owned())
            }
            Err(refusal) => {
                self.failures_in_a_row += 1;
                self.failed.push(Failure { name: name.to_owned(), error: refusal.error });
            }
        }
    }

    /// New code can take over, and fail a moment later.
    fn review(&mut self, programs: &[ProgramView]) {
        for program in programs {
            if let Some(failure) = Failure::of(program)
                && self.upgraded.remove(&program.id)
            {
                self.up_to_date -= 1;
                self.failures_in_a_row += 1;
                self.failed.push(failure);
            }
        }
    }

    fn text(&self) -> String {
        let mut text = format!("{} up to date\n", self.up_to_date);
        text.extend(
            self.left_alone
                .iter()
                .map(|name| format!("{name} was left alone: it has no state handler\n")),
        );
        text.extend(self.failed.iter().map(|failure| format!("{}\n", failure.error)));
        text
    }

    fn verdict(&self) -> anyhow::Result<()> {
        let (left_alone, failed) = (self.left_alone.len(), self.failed.len());
        if self.not_tried > 0 {
            bail!(
                "stopped after {FAILURES_IN_A_ROW_MAX} failures in a row, with {} programs not tried\n\
                 help: fix the code, deploy it, and run this again",
                self.not_tried
            );
        }
        ensure!(
            left_alone + failed == 0,
            "{failed} programs failed to upgrade, and {left_alone} have no state handler"
        );
        Ok(())
    }
}
