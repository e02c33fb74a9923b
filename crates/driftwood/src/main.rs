//! The `driftwood` command.

use std::process::ExitCode;

use anstream::eprintln;
use driftwood::commands::Cli;

pub(crate) fn main() -> ExitCode {
    Cli::from_args().run().unwrap_or_else(|error| {
        eprintln!("{}", driftwood::report::render(&error));
        ExitCode::FAILURE
    })
}
