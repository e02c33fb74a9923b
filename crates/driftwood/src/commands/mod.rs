//! One file per command.

mod backup;
mod build;
mod certs;
mod client;
mod completions;
mod dashboard;
mod down;
mod new;
mod print;
mod replay;
mod run;
mod up;

use std::process::ExitCode;

use tokio::runtime::Runtime;

use crate::discovery::Discovery;
use crate::node;

/// Keeps WebAssembly programs and their connections alive through crashes and moves
#[derive(Debug, clap::Parser)]
#[command(name = "driftwood", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Discovery,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    Up(up::Args),
    /// Stop every node of the cluster on this machine, keeping its data
    Down,
    #[command(flatten)]
    Client(client::Command),
    /// Copy the cluster to a folder or a bucket, or fill a new cluster from there
    #[command(subcommand)]
    Backup(backup::Command),
    /// Print a link that opens the dashboard. It carries the token
    Dashboard,
    New(new::Args),
    Build(build::Args),
    Run(run::Args),
    Replay(replay::Args),
    Certs(certs::Args),
    Node(Box<node::Args>),
    Completions(completions::Args),
}

impl Cli {
    /// Parses this process's arguments, or exits.
    pub fn from_args() -> Self {
        let matches = <Self as clap::CommandFactory>::command().get_matches();
        let parsed = <Self as clap::FromArgMatches>::from_arg_matches(&matches);
        let mut cli = parsed.unwrap_or_else(|error| error.exit());
        cli.cluster.rank_flags_above_variables(&matches);
        cli
    }

    /// Carries out the command.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self.command {
            Command::Up(args) => block_on(args.run(&self.cluster))?,
            Command::Down => down::run(&self.cluster)?,
            Command::Client(command) => block_on(command.run(&self.cluster))?,
            // Encrypting and copying take more than one thread.
            Command::Backup(command) => Runtime::new()?.block_on(command.run(&self.cluster))?,
            Command::Dashboard => block_on(dashboard::run(&self.cluster))?,
            Command::Completions(args) => args.run()?,
            Command::New(args) => args.run()?,
            Command::Build(args) => args.run()?,
            Command::Run(args) => return block_on(args.run()),
            Command::Replay(args) => args.run(&self.cluster)?,
            Command::Certs(args) => args.run()?,
            Command::Node(args) => args.run(&self.cluster)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Runs a command that has I/O to wait for, on this thread alone.
pub fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// Reads the value of an `--env`.
pub(crate) fn assignment(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) =
        text.split_once('=').filter(|(key, _)| !key.is_empty()).ok_or("write it as KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_flags_collide() {
        super::Cli::command().debug_assert();
    }
}
