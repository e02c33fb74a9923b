//! The commands that call a cluster's API.

mod apps;
mod bulk;
mod connect;
mod cp;
mod deploy;
mod dev;
mod dry_run;
mod events;
mod going_back;
mod inspect;
mod key;
mod logs;
mod machines;
mod nodes;
mod programs;
mod ps;
mod release;
mod rollout;
mod secret;
mod selector;
mod teams;
mod ticket;
mod top;
mod trace;
mod upgrade;

use std::path::PathBuf;

use super::print::Format;
use crate::discovery::Discovery;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Upload an app. Programs that are running keep their code until `upgrade`
    Deploy {
        /// Its driftwood.toml, or the directory that holds it
        manifest: PathBuf,
        /// Give it to this share of the app's programs, old and new, such as 5%, until `promote` or `rollback`
        #[arg(long, value_name = "SHARE")]
        canary: Option<driftwood_controller::view::Share>,
        #[command(flatten)]
        format: Format,
    },
    /// List the apps, and how many programs run each revision
    Apps(Format),
    /// Manage an app
    #[command(subcommand)]
    App(apps::Command),
    /// List an app's last ten revisions
    History {
        /// The app
        app: String,
        #[command(flatten)]
        format: Format,
    },
    Dev(dev::Args),
    Start(programs::Start),
    Ps(ps::Args),
    Top(top::Args),
    /// Show a program's incarnations, checkpoints, connections and effects
    Inspect(programs::Named),
    Logs(logs::Args),
    Trace(trace::Args),
    Connect(connect::Args),
    Cp(cp::Args),
    Migrate(programs::Migrate),
    Upgrade(upgrade::Args),
    Promote(rollout::Promote),
    Rollback(rollout::Rollback),
    Fork(going_back::Fork),
    Rewind(going_back::Rewind),
    Release(release::Args),
    /// End a program for good, once its anchors have what it wrote. One that has failed stays as it is, with its state
    Stop(bulk::Stop),
    /// Run a failed or diverged program again, from the state that was kept, and with its app's
    /// latest `memory` if that is more
    Retry(bulk::Args),
    Ticket(ticket::Args),
    /// Give a program a new URL. The old one and its tickets stop working, and its connections are closed
    RotateUrl(programs::Named),
    /// Delete a program that has ended, and its data
    Rm(bulk::Args),
    /// List the controllers, anchors and executors
    Nodes(Format),
    /// Show the load, and the memory and cores that would be left if the sleepers woke and a zone were lost
    Capacity(Format),
    /// Keep new programs away from executors. Those that they have stay
    Cordon(machines::Executors),
    /// Let cordoned executors take programs again
    Uncordon(machines::Executors),
    Drain(nodes::Drain),
    /// Let a drained node take work again
    Undrain {
        /// The executor or anchor
        node: String,
    },
    /// Stop counting a node that is gone for good as part of the cluster
    Forget {
        /// The controller, anchor or executor, which must be down
        node: String,
    },
    /// Print the cluster's format level, which the first leader of a new release raises by itself
    RaiseFormat,
    /// Tell a cluster that was started from a copy of another's disks that the original is gone for good, so
    /// that it may delete from its store
    ClaimStore,
    /// Show the cluster in brief, and all that is wrong with it
    Status(Format),
    /// Show the present leader's last 2,048 events, with a timeline of each failover
    Events(Format),
    /// Manage the values that anchors put in place of ${secret.NAME}
    #[command(subcommand)]
    Secret(secret::Command),
    /// Manage the keys that checkpoints and journal entries are encrypted with
    #[command(subcommand)]
    Key(key::Command),
    /// Manage the tokens that teams and services call the API with
    #[command(subcommand)]
    Token(teams::Token),
    Audit(teams::Audit),
    /// Limit what an app may take
    #[command(subcommand)]
    Quota(teams::Quota),
}

impl Command {
    pub async fn run(self, cluster: &Discovery) -> anyhow::Result<()> {
        let client = &cluster.endpoints()?.client();
        match self {
            Self::Deploy { manifest, canary, format } => {
                deploy::run(client, &manifest, canary, format).await
            }
            Self::Apps(format) => format.print(&client.apps().await?, |it| apps::table(it)),
            Self::App(command) => command.run(client).await,
            Self::History { app, format } => {
                format.print(&client.revisions(&app).await?, |it| apps::history(it))
            }
            Self::Dev(args) => args.run(client).await,
            Self::Start(args) => args.run(client).await,
            Self::Ps(args) => args.run(client).await,
            Self::Top(args) => args.run(client).await,
            Self::Inspect(it) => inspect::run(client, it).await,
            Self::Logs(args) => args.run(client).await,
            Self::Trace(args) => args.run(client).await,
            Self::Connect(args) => args.run(client).await,
            Self::Cp(args) => args.run(client).await,
            Self::Migrate(args) => args.run(client).await,
            Self::Upgrade(args) => args.run(client).await,
            Self::Promote(args) => args.run(client).await,
            Self::Rollback(args) => args.run(client).await,
            Self::Fork(args) => args.run(client).await,
            Self::Rewind(args) => args.run(client).await,
            Self::Release(args) => args.run(client).await,
            Self::Ticket(args) => args.run(client).await,
            Self::Stop(it) => it.run(client).await,
            Self::Retry(it) => it.run(bulk::Verb::Retry, client).await,
            Self::RotateUrl(it) => match client.rotate_url(&it.name).await {
                Ok(program) => it.format.print(&program, programs::sentence_and_urls),
                Err(refusal) => ticket::revoke_unused(client, &it.name, refusal).await,
            },
            Self::Rm(it) => it.run(bulk::Verb::Remove, client).await,
            Self::Nodes(format) => format.print(&client.nodes().await?, |it| nodes::table(it)),
            Self::Capacity(format) => format.print(&client.capacity().await?, machines::capacity),
            Self::Cordon(it) => it.set_cordon(client, true).await,
            Self::Uncordon(it) => it.set_cordon(client, false).await,
            Self::Drain(args) => args.run(client).await,
            Self::Undrain { node } => Ok(client.undrain(&node).await?),
            Self::Forget { node } => Ok(client.forget(&node).await?),
            Self::ClaimStore => Ok(client.claim_store().await?),
            Self::RaiseFormat => nodes::raise_format(client).await,
            Self::Status(format) => {
                format.print(&nodes::ask_status(client, cluster).await?, nodes::status)
            }
            Self::Events(format) => format.print(&client.events().await?, |it| events::text(it)),
            Self::Secret(command) => command.run(client).await,
            Self::Token(command) => command.run(client).await,
            Self::Audit(args) => args.run(client).await,
            Self::Quota(command) => command.run(client).await,
            Self::Key(command) => command.run(client).await,
        }
    }
}
