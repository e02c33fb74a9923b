//! `driftwood apps`, `app` and `history`.

use driftwood_controller::api::Client;
use driftwood_controller::view::{AppView, RevisionCount, RevisionView, RolloutKind, RolloutView};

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
            Vec::from_iter(
                app.revisions.iter().map(count).chain(app.rollout.iter().filter_map(progress)),
            )
            .join("; "),
        ]
    };
    print::table(["NAME", "REVISION", "MODULE", "PROGRAMS", "BY REVISION"], apps.iter().map(row))
}

fn count(&RevisionCount { revision, programs, failed }: &RevisionCount) -> String {
    let revision = revision.map_or("other code".into(), |it| format!("revision {it}"));
    format!("{programs} on {revision} ({failed} failed)")
}

/// Nothing, if it is over.
fn progress(rollout: &RolloutView) -> Option<String> {
    let RolloutView { revision, waiting, .. } = rollout;
    let left = rollout.not_tried + rollout.under_way + waiting;
    let what = match rollout.kind {
        RolloutKind::Canary { share } => format!("revision {revision} is a canary for {share}"),
        _ if left == 0 => return None,
        _ => format!("{left} have yet to get revision {revision}, of which {waiting} are busy"),
    };
    Some(what + &rollout.stopped.map(|why| format!("; stopped {why}")).unwrap_or_default())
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
