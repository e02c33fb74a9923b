//! `driftwood top`.

use std::cmp::Reverse;

use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramQuery, Usage};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use serde::Serialize;

use crate::commands::print::{self, Format};

/// Show what takes the most CPU, memory and storage
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What each line is of
    #[arg(long, value_enum, default_value = "app")]
    by: By,
    /// What comes first
    #[arg(long, value_enum, default_value = "cpu")]
    sort: Sort,
    /// Only this app, or its programs
    #[arg(long)]
    app: Option<String>,
    /// At most so many lines
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    limit: usize,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum By {
    App,
    Program,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Sort {
    Cpu,
    Memory,
    Storage,
}

#[derive(Serialize)]
struct Line {
    name: String,
    app: String,
    programs: usize,
    #[serde(flatten)]
    usage: Usage,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (lines, header) = match self.by {
            By::App => (self.apps(client).await?, ["APP", "PROGRAMS"]),
            By::Program => (self.programs(client).await?, ["NAME", "APP"]),
        };
        let row = |Line { name, app, programs, usage }: &Line| {
            [
                name.clone(),
                if let By::App = self.by { programs.to_string() } else { app.clone() },
                format!("{:.3}", usage.cpu_millicores as f64 / 1e3),
                HumanBytes(usage.memory_bytes).to_string(),
                HumanBytes(usage.storage_bytes).to_string(),
            ]
        };
        let header = [header[0], header[1], "CORES", "MEMORY", "STORAGE"];
        // A token for some apps is not told the cluster's figures.
        let load = client.capacity().await.map(|it| {
            let cores = it.usable_millicores as f64 / 1e3;
            format!("\nThe cluster's load is {:.2}, on {cores} cores.\n", it.load)
        });
        let load = load.unwrap_or_default();
        self.format.print(&lines, |lines| print::table(header, lines.iter().map(row)) + &load)
    }

    async fn apps(&self, client: &Client) -> anyhow::Result<Vec<Line>> {
        let mut apps = client.apps().await?;
        apps.retain(|it| self.app.as_ref().is_none_or(|app| *app == it.name));
        Ok(self.largest(apps.into_iter().map(|it| Line {
            app: it.name.clone(),
            name: it.name,
            programs: it.programs.values().sum(),
            usage: it.usage,
        })))
    }

    async fn programs(&self, client: &Client) -> anyhow::Result<Vec<Line>> {
        let (app, urls, usage) = (self.app.clone(), Some(false), Some(true));
        let mut pages = client.programs(ProgramQuery { app, urls, usage, ..Default::default() });
        let mut lines = Vec::new();
        while let Some(page) = pages.try_next().await? {
            lines = self.largest(lines.into_iter().chain(page.into_iter().map(|it| Line {
                name: it.name,
                app: it.app,
                programs: 1,
                usage: it.usage.unwrap_or_default(),
            })));
        }
        Ok(lines)
    }

    fn largest(&self, lines: impl Iterator<Item = Line>) -> Vec<Line> {
        let mut lines = Vec::from_iter(lines);
        lines.sort_by_key(|line| {
            let Usage { cpu_millicores: cpu, memory_bytes: memory, storage_bytes: storage } =
                line.usage;
            Reverse(match self.sort {
                Sort::Cpu => [cpu, memory, storage],
                Sort::Memory => [memory, storage, cpu],
                Sort::Storage => [storage, memory, cpu],
            })
        });
        lines.truncate(self.limit);
        lines
    }
}
