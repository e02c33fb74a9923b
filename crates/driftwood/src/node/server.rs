//! What the launchers of metadata, journal and store nodes all do before they become a server.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;

use super::flags::Identity;
use crate::metrics::{Exporter, Server};
use crate::security::Security;
use crate::servers;

/// The flags of every such node.
#[derive(Debug, clap::Args)]
pub struct Flags {
    #[command(flatten)]
    pub identity: Identity,
    #[command(flatten)]
    exporter: Exporter,
    /// Where to serve the other nodes
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// The name by which others reach this machine [default: the address in --listen]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
}

impl Flags {
    pub fn host(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| self.listen.ip().to_string())
    }

    /// Makes sure that the node's previous process is dead, and starts the exporter. Returns a JVM
    /// to be given its options, and the node's directory.
    pub fn prepare(
        &self,
        server: &Server,
        security: &Security,
    ) -> anyhow::Result<(Command, PathBuf)> {
        security.check_listener(&self.listen.to_string())?;
        let (java, dir) = (servers::java()?, self.identity.create_dir()?);
        // A free port is the proof. A bookie's boot count may rise only after it.
        TcpListener::bind(self.listen)
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        self.exporter.start(server, self.listen, &dir, security)?;
        Ok((java, dir))
    }
}
