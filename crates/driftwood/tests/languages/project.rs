//! A project outside the repository, made as an author would make it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use driftwood_lab::guest;
use tempfile::TempDir;

use crate::DRIFTWOOD;

pub const APP: &str = "agent";

/// Go's cache would follow `XDG_CACHE_HOME`, and every test would compile the standard library.
static GO_CACHE: LazyLock<String> = LazyLock::new(|| {
    output(Command::new("go").args(["env", "GOCACHE"])).unwrap().trim_end().into()
});

pub struct Project(TempDir);

impl Project {
    pub fn new(language: &str) -> Result<Self> {
        let project = Self(tempfile::tempdir()?);
        output(project.driftwood().args(["new", "--lang", language, APP]))?;
        if language == "typescript" {
            let lock = guest::repository().join("deps/guests/package-lock.json");
            fs::copy(lock, project.path("package-lock.json"))?;
        }
        Ok(project)
    }

    /// With this main file, and none of the template's dependencies.
    pub fn bare(language: &str, main: &str, source: &str) -> Result<Self> {
        let project = Self::new(language)?;
        for listing in ["requirements.txt", "package.json"].map(|name| project.path(name)) {
            if listing.exists() {
                fs::remove_file(listing)?;
            }
        }
        project.write(main, source)?;
        Ok(project)
    }

    /// With the files of a directory, given relative to the repository.
    pub fn copy_of(dir: &str) -> Result<Self> {
        let project = Self(tempfile::tempdir()?);
        fs::create_dir(project.path(""))?;
        for entry in fs::read_dir(guest::repository().join(dir))? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                fs::copy(entry.path(), project.path("").join(entry.file_name()))?;
            }
        }
        Ok(project)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(APP).join(name)
    }

    pub fn write(&self, name: &str, text: &str) -> Result<()> {
        fs::create_dir_all(self.path(name).with_file_name(""))?;
        Ok(fs::write(self.path(name), text)?)
    }

    pub fn build(&self) -> Result<()> {
        output(self.driftwood().args(["build", APP])).map(drop)
    }

    /// The binary, in the project's parent.
    pub fn driftwood(&self) -> Command {
        let mut command = Command::new(DRIFTWOOD);
        command.current_dir(&self.0).env("DRIFTWOOD_TOOLCHAINS", guest::toolchains());
        command.env("XDG_CACHE_HOME", self.0.path()).env("GOCACHE", &*GO_CACHE);
        command
    }
}

/// What a command printed, or its complaint.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
