//! What an executor is told of its machine, and how one with no certificate gets one.

use std::path::{Path, PathBuf};

use anyhow::Context;
use driftwood_controller::view::check_labels;
use driftwood_protocol::machine::Machine;
use driftwood_tls::Folder;

use crate::commands::assignment;
use crate::discovery::{Discovery, Endpoints};
use crate::report::failure;

const COST_MAX: f64 = 1e6;
const CERTS: &str = "certs";

#[derive(Debug, clap::Args)]
pub struct MachineFlags {
    /// A label that `nodes` shows, and that `cordon` selects by. May be repeated
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = assignment)]
    labels: Vec<(String, String)>,
    /// What an hour of this machine costs. Programs go where memory is cheapest, while there is room
    #[arg(long, value_name = "PER_HOUR", value_parser = micros, default_value = "0")]
    cost: u64,
    /// Have the cluster forget this executor once it has left or died
    #[arg(long)]
    ephemeral: bool,
    /// Get a certificate from --api with this token, unless DIR/certs has one. --certs then needs only ca.pem
    #[arg(long, env = "DRIFTWOOD_JOIN", hide_env_values = true, value_name = "TOKEN")]
    #[arg(requires = "listen")]
    pub join: Option<String>,
}

#[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is in range")]
fn micros(text: &str) -> Result<u64, String> {
    let cost = text.parse().ok().filter(|it| (0.0..=COST_MAX).contains(it));
    cost.map(|it| (it * 1e6).round() as u64).ok_or(format!("give a number from 0 to {COST_MAX}"))
}

impl MachineFlags {
    pub fn machine(&self) -> anyhow::Result<Machine> {
        let labels = self.labels.iter().cloned().collect();
        check_labels(&labels)?;
        Ok(Machine { labels, cost_micros: self.cost, is_ephemeral: self.ephemeral })
    }
}

/// The folder under `dir` that holds the credentials from an earlier start, unless it has been given others.
pub fn enrolled(cluster: &Discovery, dir: &Path) -> Option<PathBuf> {
    let lacks_own = cluster.certs().is_some_and(|it| !Folder::is_in(it));
    Some(dir.join(CERTS)).filter(|it| lacks_own && Folder::is_in(it))
}

/// Returns the folder under `dir` that then holds the credentials. A restart needs no valid token.
pub fn enrol(cluster: &Discovery, token: &str, host: &str, dir: &Path) -> anyhow::Result<PathBuf> {
    let certs = dir.join(CERTS);
    if Folder::is_in(&certs) {
        return Ok(certs);
    }
    let endpoints = cluster.named_endpoints().context("cannot use --join")?;
    if !endpoints.apis.iter().all(|api| api.starts_with("https://")) {
        return Err(failure(
            "--join needs the https:// URL of a controller's API",
            "pass --api, and with --certs a folder that holds ca.pem; a cluster without TLS needs no --join",
        ));
    }
    let client = Endpoints { token: Some(token.to_owned()), ..endpoints }.client();
    super::serve(async { Ok(client.enrol(host).await?.write(&certs)?) })
        .context("cannot get a certificate")?;
    Ok(certs)
}
