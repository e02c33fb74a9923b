//! Makes a test of each script in `known-issues/fixed`, so that they share a queue with all others.

use std::fs;
use std::path::Path;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use driftwood_lab::guest::repository;
use libtest_mimic::{Arguments, Trial};

fn run(script: &Path) -> Result<()> {
    let mut runner = Command::new(repository().join(".deps/known-issues/bin/python"));
    runner.arg(repository().join("known-issues/run"));
    runner.args(["--driftwood", env!("CARGO_BIN_EXE_driftwood")]);
    // One script's name is the end of another's.
    runner.arg(Path::new("/").join(script.file_name().context("a script has a name")?));
    let status =
        runner.status().context("cannot run the script; `make test-deps` installs Python")?;
    ensure!(status.success(), "{} has failed", script.display());
    Ok(())
}

/// A line such as `# Module: on_disk` puts a script in that module, by which `.config/nextest.toml` schedules it.
fn module(script: &Path) -> Result<String> {
    let text = fs::read_to_string(script)?;
    let module = text.lines().find_map(|line| line.strip_prefix("# Module: "));
    Ok(module.map(|it| format!("{it}::")).unwrap_or_default())
}

fn main() -> Result<ExitCode> {
    let mut trials = Vec::new();
    for entry in fs::read_dir(repository().join("known-issues/fixed"))? {
        let script = entry?.path();
        if let Some(name) = script.file_name().and_then(|it| it.to_str()?.strip_suffix(".py")) {
            let name = module(&script)? + name;
            trials
                .push(Trial::test(name, move || Ok(run(&script).map_err(|it| format!("{it:#}"))?)));
        }
    }
    Ok(libtest_mimic::run(&Arguments::from_args(), trials).exit_code())
}
