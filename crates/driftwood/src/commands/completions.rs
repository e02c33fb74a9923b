//! `driftwood completions`.

use clap::CommandFactory;
use clap_complete::Shell;

use super::Cli;
use super::print::emit;

/// Print a script that completes commands and flags: source <(driftwood completions bash)
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The shell to write it for
    shell: Shell,
}

impl Args {
    /// Prints the script.
    pub fn run(self) -> anyhow::Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Cli::command(), "driftwood", &mut script);
        emit(&script).map(drop)
    }
}
