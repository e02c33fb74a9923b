//! `driftwood node worker`, which executors start for themselves.

use std::process::Command;

use crate::logging::Logging;

/// Load one module, and fork a confined process for each of its programs
#[derive(Debug, clap::Args)]
pub struct Args {}

impl Args {
    /// Serves the executor that is at the other end of standard input.
    pub fn run(self) -> anyhow::Result<()> {
        // SAFETY: nothing before this starts a thread. Whoever can run this command by hand can also
        // run any machine code.
        Ok(unsafe { driftwood_worker::serve() }?)
    }
}

/// The command that starts one.
pub fn command(logging: &Logging) -> Command {
    let mut command = super::child_command("worker");
    command.args(logging.flags());
    command
}
