//! The manual's commands and code, taken from its pages as they are.

mod spelling;

use std::env;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use driftwood_lab::{Cluster, guest};

use crate::DRIFTWOOD;
use crate::project::output;

/// Runs one of the scripts beside this file, with a `driftwood` on its `PATH` that finds a new cluster.
fn follow(script: &str, arguments: &[&str]) -> Result<()> {
    let cluster = Cluster::builder(DRIFTWOOD).set("DRIFTWOOD_SLEEP_AFTER_MS", "1000").up()?;
    let (home, client) = (tempfile::tempdir()?, cluster.command());
    let path =
        format!("{}:{}", Path::new(DRIFTWOOD).with_file_name("").display(), env::var("PATH")?);
    let mut python = Command::new("python3");
    python
        .arg("-B")
        .arg(guest::repository().join("crates/driftwood/tests/languages/manual").join(script));
    python.envs(client.get_envs().filter_map(|(name, value)| Some((name, value?))));
    output(python.args(arguments).current_dir(&home).env("PATH", path)).map(drop)
}

mod long {
    use super::*;

    #[test]
    fn the_quick_start_leads_through_a_kill_a_trace_a_fix_and_a_rollback() -> Result<()> {
        follow("quick_start.py", &[])
    }

    #[test]
    fn the_manuals_recipes_work_in_go() -> Result<()> {
        follow("recipes.py", &["go"])
    }

    #[test]
    fn the_manuals_recipes_work_in_python() -> Result<()> {
        follow("recipes.py", &["python"])
    }

    #[test]
    fn the_manuals_recipes_work_in_typescript() -> Result<()> {
        follow("recipes.py", &["typescript"])
    }
}
