//! A small process that serves a store's metrics, and dies with it.
//!
//! A store's launcher turns into the server, so nothing of ours is left in that process. The servers'
//! own providers would each need a web server, a key store and a port of their own, and none of
//! them can report that its server hangs.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;

use super::stores::{Server, StoreProbe};
use super::{Metrics, answer};
use crate::commands::block_on;
use crate::ports::{self, address_aliases};
use crate::security::Security;
use crate::servers;

/// How long to wait for the port. The previous exporter has been killed, but may not have exited
/// yet.
const PREDECESSOR_LIMIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// The flags that give a store an exporter.
#[derive(Debug, clap::Args)]
pub struct Exporter {
    #[command(flatten)]
    metrics: Metrics,
    /// With --metrics-listen: the controllers, who are told this node's ports, for anchors to avoid
    #[arg(long, env = "DRIFTWOOD_CONTROLLERS", value_name = "HOST:PORT", value_delimiter = ',')]
    controllers: Vec<String>,
}

impl Exporter {
    /// Starts it, for the server that this process is about to become. Only the main thread may call
    /// this: the exporter is killed when its caller ends.
    pub fn start(
        &self,
        server: &Server,
        listen: SocketAddr,
        dir: &Path,
        security: &Security,
    ) -> anyhow::Result<()> {
        let Some(address) = &self.metrics.metrics_listen else { return Ok(()) };
        security.check_listener(address)?;
        let port = bind(address).with_context(|| format!("cannot listen on {address}"))?;

        let mut exporter = servers::companion("exporter", security)?;
        exporter.args(["--server", &serde_json::to_string(server)?]);
        exporter.arg("--dir").arg(dir).stdin(OwnedFd::from(port));
        exporter.args(self.controllers.iter().map(|it| format!("--controller={it}")));
        let host = server.address().rsplit_once(':').map(|(host, _)| host);
        let ports = [self.metrics.ports(host), address_aliases(&listen.to_string(), host)].concat();
        exporter.args(ports.iter().map(|it| format!("--port={it}")));
        exporter.spawn().context("cannot serve metrics")?;
        Ok(())
    }
}

fn bind(address: &str) -> io::Result<TcpListener> {
    let began = Instant::now();
    loop {
        match TcpListener::bind(address) {
            Err(_) if began.elapsed() < PREDECESSOR_LIMIT => thread::sleep(RETRY_PAUSE),
            outcome => return outcome,
        }
    }
}

/// Serve the parent process's metrics, on the listening socket that is this one's stdin
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    companion: servers::Companion,
    #[arg(long, value_name = "JSON", value_parser = |json: &str| serde_json::from_str::<Server>(json))]
    server: Server,
    #[arg(long)]
    dir: PathBuf,
    #[arg(long = "controller")]
    controllers: Vec<String>,
    #[arg(long = "port")]
    ports: Vec<String>,
}

impl Args {
    /// Serves until it is killed.
    pub fn run(self, security: &Security) -> anyhow::Result<()> {
        let pid = self.companion.follow_server()?;
        let port = TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
        port.set_nonblocking(true)?;
        block_on(async {
            let port = security.for_anyone(Box::new(tokio::net::TcpListener::from_std(port)?));
            ports::announce(security.network(), self.controllers, None, self.ports);
            let probe = StoreProbe::new(self.server, pid, self.dir, security.clone());
            match answer(port, probe).await {}
        })
    }
}
