//! `driftwood node worker`, which executors start for themselves.

use std::os::unix::process::CommandExt;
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

/// The command that starts one. It inherits no environment, where credentials may be.
pub fn command(logging: &Logging) -> Command {
    // This very build, even if its file has been replaced by an upgrade.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("driftwood").args(["node", "worker"]).args(logging.flags()).env_clear();
    command
}
