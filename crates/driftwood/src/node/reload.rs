//! `driftwood node reload`, and what nodes do on `SIGHUP`.

use std::ffi::OsString;
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, bail};
use driftwood_tls::Credentials;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::replacement::Outcome;

/// A store's server gets the signal and its companions do not, so they look by themselves.
pub const COMPANIONS_RELOAD_EVERY: Duration = Duration::from_secs(10);

/// For a service manager: replace an anchor's process by this binary, or have a node of any other
/// role read its certificates again
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's process
    pid: i32,
    /// Its role and its flags, as for `driftwood node`
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    command: Vec<OsString>,
}

impl Args {
    /// Returns once it is done, or has failed.
    pub fn run(self) -> anyhow::Result<()> {
        if self.command[0] != "anchor" {
            let pid = Pid::from_raw(self.pid.max(0)).context("that is no process")?;
            return kill_process(pid, Signal::HUP).context("cannot signal the node");
        }
        let mut anchor = Command::new(env::current_exe().context("cannot find this binary")?);
        let outcome = Outcome::of(anchor.arg("node").args(self.command))?;
        anchor.spawn().context("cannot start the new process")?;
        drop(anchor);
        if !outcome.blocking_wait() {
            bail!("the new process has ended. Unless it had just taken over, the old one goes on");
        }
        Ok(())
    }
}

/// Calls `reload` at each `SIGHUP` from now on, and after each `period` without one.
pub fn on_hangup(
    period: Duration,
    mut reload: impl FnMut() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    // A thread of its own, since a disk that hangs must not stall the node.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut hangups = {
        let _context = runtime.enter();
        signal(SignalKind::hangup())?
    };
    thread::Builder::new().name("reload".into()).spawn(move || {
        loop {
            let is_asked =
                runtime.block_on(async { timeout(period, hangups.recv()).await.is_ok() });
            match reload() {
                Ok(()) if is_asked => tracing::info!("reloaded certificates"),
                Ok(()) => {}
                Err(error) => tracing::error!("keeping the old certificates: {error:#}"),
            }
        }
    })?;
    Ok(())
}

/// [`on_hangup`], for a node that has no certificate but the cluster's.
pub fn follow(credentials: Option<&Credentials>, period: Duration) -> anyhow::Result<()> {
    let credentials = credentials.cloned();
    on_hangup(period, move || Ok(credentials.iter().try_for_each(Credentials::reload)?))
}

/// For a process that is to become a Java server, which would end. Those look at their files.
pub fn ignore_hangups() {
    // SAFETY: this installs no handler.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}
