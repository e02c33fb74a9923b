//! `driftwood apps` and `app`.

use driftwood_controller::api::Client;
use driftwood_controller::view::AppView;

use crate::commands::print;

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
        [app.name.clone(), format!("{:.12}", app.module.0), states.join(", ")]
    };
    print::table(["NAME", "MODULE", "PROGRAMS"], apps.iter().map(row))
}
