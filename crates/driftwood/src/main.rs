//! The `driftwood` command.

use std::process::ExitCode;

use clap::Parser;
use driftwood::commands::Cli;

pub(crate) fn main() -> ExitCode {
    Cli::parse().run().unwrap_or_else(|error| {
        eprintln!("{}", driftwood::report::render(&error));
        ExitCode::FAILURE
    })
}
