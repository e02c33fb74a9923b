//! `driftwood node ROLE`: one file per role.

pub mod anchor;
mod bookie;
mod compiler;
pub mod controller;
pub mod executor;
pub mod flags;
pub mod heap;
mod huge_pages;
mod journal;
mod machine;
pub mod membership;
pub mod metadata;
mod metadata_disks;
mod reload;
mod server;
mod set_aside;
mod shared_port;
pub mod store;
pub(crate) mod store_health;
mod whereabouts;
mod worker;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use clap::builder::FalseyValueParser;
use driftwood_tls::Role;
use rustix::fs::Mode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};

use crate::discovery::Discovery;
use crate::logging::Logging;
use crate::metrics::exporter;
use crate::security::Security;

/// Run one node of a cluster in this process
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    launcher: Launcher,
    #[command(flatten)]
    logging: Logging,
    /// Listen beyond loopback without TLS. Whoever reaches this node can then read and change all
    #[arg(long, global = true, env = "DRIFTWOOD_INSECURE", value_parser = FalseyValueParser::new())]
    #[arg(help_heading = "Every role")]
    // It spares making certificates, for a network that only the cluster can reach. See `journal/mutual-tls.md`.
    insecure: bool,
    /// Without TLS: a long random text that executors, anchors and controllers prove to each other,
    /// which keeps this machine's other users out. Set it in the environment, where they cannot see it
    #[arg(long, global = true, env = "DRIFTWOOD_NODE_KEY", hide_env_values = true)]
    #[arg(help_heading = "Every role", value_name = "KEY")]
    node_key: Option<String>,
    /// Use --certs with the metadata, journal and store nodes alone, and the node key elsewhere
    #[arg(long, global = true, help_heading = "Every role")]
    tls_for_stores_only: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Launcher {
    Anchor(anchor::Args),
    Controller(controller::Args),
    Journal(journal::Args),
    Executor(executor::Args),
    Metadata(metadata::Args),
    Store(store::Args),
    Reload(reload::Args),
    #[command(hide = true)]
    Exporter(exporter::Args),
    #[command(hide = true)]
    Worker(worker::Args),
    /// Prepare or compile one module, confined
    #[command(hide = true)]
    Compiler,
    #[command(hide = true)]
    Repairer(store::Repairer),
}

impl Args {
    /// Runs the node until it fails or is killed.
    pub fn run(self, cluster: &Discovery) -> anyhow::Result<()> {
        self.logging.start()?;
        // Every connection is a descriptor, and the usual soft limit is 1,024.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
        // Heaps and journals hold private conversations. The servers that we become inherit this.
        umask(Mode::RWXG | Mode::RWXO);
        let enrolled = match &self.launcher {
            Launcher::Executor(args) => args.enrol(cluster)?,
            _ => None,
        };
        let security = &Security::load(enrolled.as_deref().or(cluster.certs()), self.insecure)?
            .for_stores_only(self.tls_for_stores_only)
            .with_node_key(self.node_key);
        let acting_as = |role| security.check_role(role).map(|()| security);
        match self.launcher {
            Launcher::Controller(_) | Launcher::Executor(_) => {
                reload::follow(security.tls(), Duration::MAX)?;
            }
            Launcher::Exporter(_) | Launcher::Repairer(_) => {
                reload::follow(security.tls(), reload::COMPANIONS_RELOAD_EVERY)?;
            }
            Launcher::Journal(_) | Launcher::Metadata(_) | Launcher::Store(_) => {
                reload::ignore_hangups();
            }
            // An anchor has more to reload, and the others have nothing.
            Launcher::Anchor(_)
            | Launcher::Reload(_)
            | Launcher::Worker(_)
            | Launcher::Compiler => {}
        }
        if matches!(self.launcher, Launcher::Anchor(_) | Launcher::Executor(_)) {
            huge_pages::collapse_own_code();
        }
        match self.launcher {
            Launcher::Reload(args) => args.run(),
            Launcher::Anchor(args) => args.run(acting_as(Role::Anchor)?),
            Launcher::Controller(args) => args.run(acting_as(Role::Controller)?, cluster.token()),
            Launcher::Journal(args) => args.run(acting_as(Role::Journal)?),
            Launcher::Executor(args) => args.run(acting_as(Role::Executor)?, self.logging),
            Launcher::Metadata(args) => args.run(acting_as(Role::Metadata)?),
            Launcher::Store(args) => args.run(acting_as(Role::Store)?),
            Launcher::Worker(args) => args.run(),
            Launcher::Compiler => Ok(driftwood_compiler::serve()?),
            Launcher::Exporter(args) => args.run(security),
            Launcher::Repairer(args) => args.run(security),
        }
    }
}

/// Starts a process that will confine itself. It inherits no environment, where credentials may be.
fn child_command(role: &str) -> Command {
    // This very build, even if its file has been replaced by an upgrade.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("driftwood").args(["node", role]).env_clear();
    command
}

/// Guests, events and heavy work have threads of their own. More of these would only take turns at waking up.
const RUNTIME_THREADS_MAX: usize = 8;

/// Runs a node's tasks. Nodes have no clean shutdown: being killed is the one way to
/// stop, so it is the way that gets tested.
pub fn serve(node: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    serve_with(|| {}, node)
}

/// The same, on threads that each call `prepare` first.
fn serve_with(prepare: fn(), node: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(RUNTIME_THREADS_MAX);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .on_thread_start(prepare)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(node);
    // A task stuck on a dead disk must not keep a failed node from exiting.
    runtime.shutdown_background();
    outcome
}
