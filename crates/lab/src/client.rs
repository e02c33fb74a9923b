//! The `driftwood` command line, as functions.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::cpus::Cpus;
use crate::{disk, guest, wait};

/// Allows for compiling a large module, or draining a full executor, on a busy machine.
const COMMAND_LIMIT: Duration = Duration::from_secs(300);

/// Environment variables for the nodes.
pub(crate) type Settings = Vec<(&'static str, OsString)>;

/// Runs commands against one cluster.
#[derive(Clone, Debug)]
pub struct Client {
    binary: PathBuf,
    /// The environment variable that finds the cluster.
    locator: (&'static str, OsString),
    cpus: Option<Cpus>,
    settings: Settings,
    limit: Duration,
}

/// A row of `driftwood ps`.
#[derive(Clone, Debug, Deserialize)]
pub struct Program {
    /// As given to `start`.
    pub name: String,
    /// Such as `running` or `sleeping`.
    pub state: String,
    /// Its owner, if it has one.
    pub executor: Option<String>,
    /// Rises with each move or failover.
    pub epoch: u64,
    /// Its address at each anchor.
    pub urls: BTreeMap<String, String>,
}

impl Client {
    /// For a cluster that is running elsewhere. Its token is taken from `DRIFTWOOD_TOKEN`.
    pub fn remote(binary: impl Into<PathBuf>, api: &str) -> Self {
        Self {
            binary: binary.into(),
            locator: ("DRIFTWOOD_API", api.into()),
            cpus: None,
            settings: Vec::new(),
            limit: COMMAND_LIMIT,
        }
    }

    /// For commands such as `build`.
    pub fn without_cluster(binary: PathBuf) -> Self {
        Self::local(binary, &guest::repository().join("target/lab/none"), None, Vec::new())
    }

    pub(crate) fn local(
        binary: PathBuf,
        dir: &Path,
        cpus: Option<Cpus>,
        settings: Settings,
    ) -> Self {
        Self {
            binary,
            locator: ("DRIFTWOOD_DIR", dir.into()),
            cpus,
            settings,
            limit: COMMAND_LIMIT,
        }
    }

    /// Runs another build against the same cluster. Nodes that it starts are of that build.
    pub fn with_binary(&self, binary: PathBuf) -> Self {
        Self { binary, ..self.clone() }
    }

    /// Kills any command that takes longer than this.
    pub(crate) fn with_limit(self, limit: Duration) -> Self {
        Self { limit, ..self }
    }

    /// The binary, pointed at this cluster, with no arguments yet.
    pub fn command(&self) -> Command {
        let mut command = self.plain_command();
        disk::survive_limits(&mut command);
        if let Some(cpus) = self.cpus {
            cpus.confine(&mut command);
        }
        command
    }

    /// Enough for a command that starts no node. It can be spawned without a fork, which would hold
    /// up every thread of the lab and make each of its pages fault again.
    fn plain_command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.env_remove("DRIFTWOOD_API").env_remove("DRIFTWOOD_DIR").stdin(Stdio::null());
        command.env(self.locator.0, &self.locator.1);
        command.envs(self.settings.iter().cloned());
        command.env("DRIFTWOOD_TOOLCHAINS", guest::toolchains());
        command
    }

    /// Runs any command, and returns its output or fails with its complaint.
    pub fn cli(&self, args: &[&str]) -> Result<String> {
        let what = format!("`driftwood {}`", args.join(" "));
        // Files, because a pipe would have to be drained and could be held open by a node.
        let (stdout, stderr) = (tempfile::tempfile()?, tempfile::tempfile()?);
        let mut command = if args.contains(&"up") { self.command() } else { self.plain_command() };
        command.args(args).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", self.binary.display()))?;
        let status = wait::for_value(&what, self.limit, || Ok(child.try_wait()?));
        if status.is_err() {
            child.kill()?;
            child.wait()?;
        }
        ensure!(status?.success(), "{what} failed: {}", contents(stderr)?.trim());
        contents(stdout)
    }

    /// Deploys the text of a `driftwood.toml`, whose `module` must be an absolute path.
    pub fn deploy(&self, manifest: &str) -> Result<()> {
        let dir = tempfile::tempdir()?;
        let path = dir.path().join("driftwood.toml");
        std::fs::write(&path, manifest)?;
        self.cli(&["deploy", &path.to_string_lossy()]).map(drop)
    }

    /// Starts a program of `app`.
    pub fn start(&self, app: &str, name: &str, env: &[(&str, String)]) -> Result<Program> {
        let env: Vec<_> = env.iter().map(|(key, value)| format!("{key}={value}")).collect();
        let mut args = vec!["start", app, "--name", name, "--json"];
        args.extend(env.iter().flat_map(|pair| ["--env", pair]));
        serde_json::from_str(&self.cli(&args)?).context("cannot read the output of `start`")
    }

    /// Lists every program.
    pub fn ps(&self) -> Result<Vec<Program>> {
        let listing = self.cli(&["ps", "--json"])?;
        serde_json::from_str(&listing).context("cannot read the output of `ps`")
    }

    /// What the executors have appended to their logs, in one copy, since each of them booted.
    pub(crate) fn journal_bytes(&self) -> Result<u64> {
        let nodes: Vec<serde_json::Value> = serde_json::from_str(&self.cli(&["nodes", "--json"])?)
            .context("cannot read the output of `nodes`")?;
        Ok(nodes.iter().filter_map(|node| node["vitals"]["journal_bytes"].as_u64()).sum())
    }

    /// Looks one program up.
    pub fn program(&self, name: &str) -> Result<Program> {
        let program = self.ps()?.into_iter().find(|program| program.name == name);
        program.with_context(|| format!("there is no program {name}"))
    }

    /// The executor that owns a program.
    pub fn executor_of(&self, name: &str) -> Result<String> {
        self.program(name)?.executor.with_context(|| format!("{name} is on no executor"))
    }

    /// Moves a program, to a given executor or to any other.
    pub fn migrate(&self, name: &str, to: Option<&str>) -> Result<()> {
        let mut args = vec!["migrate", name];
        args.extend(to.iter().flat_map(|to| ["--to", to]));
        self.cli(&args).map(drop)
    }

    /// Empties a node.
    pub fn drain(&self, node: &str) -> Result<()> {
        self.cli(&["drain", node]).map(drop)
    }

    /// Lets a drained node take work again.
    pub fn undrain(&self, node: &str) -> Result<()> {
        self.cli(&["undrain", node]).map(drop)
    }

    /// Stops a program and deletes its data.
    pub fn remove(&self, name: &str) -> Result<()> {
        self.cli(&["stop", name])?;
        self.cli(&["rm", name]).map(drop)
    }
}

fn contents(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
