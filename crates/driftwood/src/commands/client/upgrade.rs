//! `driftwood upgrade`.

use std::time::Duration;

use anyhow::bail;
use driftwood_controller::Steer;
use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramView, Upgrade, UpgradeApp};
use driftwood_protocol::control::{Outcome, millis};

use super::programs::sentence;
use super::rollout;
use crate::commands::print::{Format, spinner};

const DRY_RUNS_AT_ONCE: u16 = 8;
const WAIT_FOR_ONE: Duration = Duration::from_secs(120);

/// Bring a program, or all of an app's, up to the app's latest deployment. Users stay connected
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true))]
pub struct Args {
    /// The program
    #[arg(group = "which")]
    name: Option<String>,
    /// Upgrade all of this app's programs. The cluster goes on with that if this command ends
    #[arg(long, group = "which")]
    app: Option<String>,
    /// How many of them to upgrade at a time [default: up to 4 on each executor]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    at_once: Option<u16>,
    /// How many seconds to wait for a program to be between turns [default: 120, or with --app 15]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=240))]
    wait: Option<u64>,
    /// Apply only the limits and egress rules, which asks nothing of the program
    #[arg(long)]
    keep_code: bool,
    /// Give new code even to a program whose old SDK cannot hand its /tmp over, which then loses that
    #[arg(long, conflicts_with = "keep_code")]
    drop_files: bool,
    /// Try the new code on copies, change nothing, and list what would be carried, dropped or refused
    #[arg(long, conflicts_with_all = ["keep_code", "drop_files"])]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        if self.dry_run {
            let (name, app) = (self.name.as_deref(), self.app.as_deref());
            let at_once = self.at_once.unwrap_or(DRY_RUNS_AT_ONCE).into();
            return super::dry_run::run(client, name, app, at_once, &self.format).await;
        }
        let Self { at_once, keep_code, drop_files, format, .. } = self;
        let wait = self.wait.map(Duration::from_secs);
        let Some(name) = &self.name else {
            let steer =
                Steer::Upgrade(UpgradeApp { at_once, keep_code, drop_files, revision: None });
            let app = self.app.unwrap_or_default();
            return rollout::steer(client, &app, &steer, wait, format).await;
        };
        let upgrade =
            Upgrade { wait_ms: Some(millis(wait.unwrap_or(WAIT_FOR_ONE))), keep_code, drop_files };
        let progress = spinner(format!("upgrading {name}"));
        let before = client.inspect(name).await?.program;
        let after = client.upgrade(&before, &upgrade).await?;
        drop(progress);
        if let ProgramView {
            outcome: Some(Outcome::Failed(why) | Outcome::Diverged(why)),
            state,
            ..
        } = &after
            && before.outcome.is_none()
        {
            bail!("`{name}` has {state}: {why}");
        }
        format.print(&after, |program| {
            let revision = program.revision.map(|it| format!("{name} has revision {it}\n"));
            revision.unwrap_or_default() + &sentence(program)
        })
    }
}
