//! The `driftwood` command as a build that is one format level ahead, for the test of a roll.

#[path = "../src/main.rs"]
mod driftwood_main;

fn main() -> std::process::ExitCode {
    driftwood_main::main()
}
