//! `driftwood build`.

use std::path::PathBuf;

use anstream::println;

use super::print::spinner;
use crate::project;

/// Turn a Go, Python or TypeScript project into the module that its driftwood.toml names
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory that holds driftwood.toml
    #[arg(id = "project", value_name = "DIR", default_value = ".")]
    dir: PathBuf,
}

impl Args {
    /// Builds the project, installing what it needs.
    pub fn run(self) -> anyhow::Result<()> {
        let progress = spinner(format!("building {}", self.dir.display()));
        let module = project::build(&self.dir);
        drop(progress);
        println!("built {}", module?.display());
        Ok(())
    }
}
