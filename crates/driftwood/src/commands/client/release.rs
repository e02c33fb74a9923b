//! `driftwood release`.

use anstream::eprintln;
use anyhow::ensure;
use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramQuery, ProgramView, Refusal, RefusalKind, Release};
use futures::{TryStreamExt, stream};

use super::bulk::{check_app, naming};
use super::programs::sentence;
use crate::commands::print::{Format, counted, spinner};

/// So many releases share a commit.
const AT_ONCE: usize = 64;

/// Let the effects and outgoing connections of a held program go
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// The program
    #[arg(group = "which")]
    name: Option<String>,
    /// Release all of this app's held programs
    #[arg(long, group = "which")]
    app: Option<String>,
    /// Release every held program
    #[arg(long, group = "which")]
    all: bool,
    /// Answer the waiting effect with this key as not sent, and let the others go. See `inspect`
    #[arg(long, value_name = "KEY", conflicts_with_all = ["app", "all"])]
    refuse: Vec<String>,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let release = &Release { refuse: self.refuse };
        if let Some(name) = &self.name {
            return self.format.print(&client.release(name, release).await?, sentence);
        }
        check_app(client, self.app.as_deref()).await?;
        let query =
            ProgramQuery { app: self.app.clone(), urls: Some(false), ..ProgramQuery::default() };
        let pages = client.programs(query);
        // A paused program that has ended can never be released.
        let is_held =
            |it: &ProgramView| it.held && !it.left_behind && !(it.paused && it.outcome.is_some());
        let held = pages.map_ok(|page| stream::iter(page.into_iter().filter(is_held).map(Ok)));
        let releases = held.try_flatten().map_ok(async |program| {
            if program.held_in_original {
                eprintln!(
                    "{} stays held, as it was in the original; release it by name",
                    program.name
                );
                return Ok(Ok(None));
            }
            Ok::<_, Refusal>(match client.release(&program, release).await {
                Err(refusal) if refusal.kind == RefusalKind::NotFound => Ok(None),
                released => released.map(Some).map_err(|why| naming(&program, why)),
            })
        });
        let (mut count, mut listed, progress) = (0, Vec::new(), spinner("released 0".into()));
        let mut errors = Vec::new();
        let all_found = (releases.try_buffered(AT_ONCE).try_for_each(|outcome| {
            let released = outcome.map_err(|it| errors.push(it.error)).unwrap_or_default();
            count += usize::from(released.is_some());
            listed.extend(released.filter(|_| self.format.is_json()));
            progress.set_message(format!("released {count}"));
            std::future::ready(Ok(()))
        }))
        .await;
        drop(progress);
        self.format.print(&listed, |_| format!("released {}\n", counted(count, "program")))?;
        errors.extend(all_found.err().map(|it| format!("the rest: {it}")));
        ensure!(errors.is_empty(), "these could not be released:\n{}", errors.join("\n"));
        Ok(())
    }
}
