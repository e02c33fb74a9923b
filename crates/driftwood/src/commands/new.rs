//! `driftwood new`.

use std::path::PathBuf;

use anstream::println;

use crate::project::{self, Language};

/// Write a small working agent
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Its language
    #[arg(long)]
    lang: Language,
    /// Where to write it. The app is named after this directory
    #[arg(id = "project", value_name = "DIR")]
    dir: PathBuf,
}

impl Args {
    /// Writes the project, and says what to do next.
    pub fn run(self) -> anyhow::Result<()> {
        let name = project::create(&self.dir, self.lang)?;
        let dir = self.dir.display();
        println!("wrote the app {name} in {dir}; next: driftwood build {dir}");
        Ok(())
    }
}
