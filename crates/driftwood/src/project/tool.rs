//! The programs that a build runs, and what to say when one is missing.

use std::io::ErrorKind;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, bail};

use crate::report::failure;

/// A program on the `PATH`.
pub struct Tool {
    name: &'static str,
    /// What to install to get it.
    package: &'static str,
    /// Arguments with which it succeeds only if it is fit for use.
    probe: &'static [&'static str],
}

pub const GO: Tool = Tool { name: "go", package: "Go 1.26 or later", probe: &["version"] };

pub const PYTHON: Tool = Tool {
    name: "python3",
    package: "Python 3.10 or later, with pip",
    probe: &["-c", "import sys, pip; sys.exit(sys.version_info < (3, 10))"],
};

pub const NODE: Tool = Tool {
    name: "node",
    package: "Node.js 20 or later",
    probe: &["-e", "process.exitCode = Number(parseInt(process.versions.node) < 20)"],
};

pub const NPM: Tool = Tool { name: "npm", package: "Node.js with npm", probe: &["--version"] };

impl Tool {
    /// Fails, with advice, unless the tool is there and recent enough.
    pub fn require(&self) -> anyhow::Result<()> {
        let Self { name, package, probe } = self;
        let problem = match Command::new(name).args(*probe).output() {
            Ok(output) if output.status.success() => return Ok(()),
            Ok(_) => format!("the `{name}` on the PATH is too old, or incomplete"),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                format!("`{name}` is not on the PATH")
            }
            Err(error) => format!("cannot run `{name}`: {error}"),
        };
        Err(failure(problem, format!("install {package}")))
    }

    /// The tool, to be run in `dir`.
    pub fn command(&self, dir: &Path) -> Command {
        let mut command = Command::new(self.name);
        command.current_dir(dir).stdin(Stdio::null());
        command
    }
}

/// Says nothing if the command succeeds. If it fails, what it printed is the error.
pub fn run(command: &mut Command) -> anyhow::Result<()> {
    let name = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run `{name}`"))?;
    if output.status.success() {
        return Ok(());
    }
    match String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim_end() {
        "" => bail!("`{name}` ended with {}", output.status),
        complaint => bail!("{complaint}"),
    }
}

/// Like [`run`], for a script that prints notes for the author as it goes, and errors on stderr.
pub fn run_with_notes(command: &mut Command) -> anyhow::Result<()> {
    run(command.stdout(std::io::stderr()))
}
