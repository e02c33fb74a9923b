//! `driftwood apps`, `app` and `history`.

use driftwood_controller::api::Client;
use driftwood_controller::view::{AppView, RevisionView};

use crate::commands::print::{self, ago, or_dash};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Delete an app that has no programs left, and its code
    Rm {
        /// The app
        app: String,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let Self::Rm { app } = self;
        Ok(client.remove_app(&app).await?)
    }
}

pub fn table(apps: &[AppView]) -> String {
    let row = |app: &AppView| {
        let states = Vec::from_iter(app.programs.iter().map(|(state, n)| format!("{n} {state}")));
        [
            app.name.clone(),
            app.revision.to_string(),
            format!("{:.12}", app.module.0),
            states.join(", "),
        ]
    };
    print::table(["NAME", "REVISION", "MODULE", "PROGRAMS"], apps.iter().map(row))
}

pub fn history(revisions: &[RevisionView]) -> String {
    let row = |it: &RevisionView| {
        [
            format!("{}{}", it.revision, if it.current { " (current)" } else { "" }),
            or_dash(it.deployed_at_ms.map(ago)),
            format!("{:.12}", it.module.0),
            it.changes.join(", "),
        ]
    };
    print::table(["REVISION", "DEPLOYED", "MODULE", "CHANGES"], revisions.iter().map(row))
}
