//! `cluster.json`: what a local cluster consists of, for the other commands and for scripts.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Context;
use driftwood_net::SharedKey;
use driftwood_protocol::FormatLevel;
use driftwood_protocol::control::Secret;
pub use driftwood_tls::Role;
use serde::{Deserialize, Serialize};

/// The contents of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The format level at which the cluster was made.
    pub made_at_format: Option<FormatLevel>,
    /// The API, on a port that answers while any controller does.
    pub api: String,
    /// Each controller's own API.
    pub apis: Vec<String>,
    /// The bearer token that the API asks for.
    pub token: String,
    /// What nodes prove to each other without TLS, and controllers to commands. Unlike the token, it
    /// is never sent.
    #[serde(default)]
    pub node_key: String,
    /// Whether the metadata, journal and store nodes speak TLS, though the API does not.
    #[serde(default)]
    pub tls_for_stores_only: bool,
    /// Every node, running or not.
    pub nodes: Vec<Node>,
}

/// One process of a local cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Such as `executor-0`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// The rack that it pretends to be in.
    pub rack: String,
    /// The zone that an executor pretends to be in, if the cluster has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// The process that was last started for it, which may since have ended.
    pub pid: u32,
    /// When that process started, in the kernel's ticks: distinguishes it from a later process with
    /// the same pid.
    pub pid_started: u64,
    /// Its disk.
    pub dir: PathBuf,
    /// Where its output goes. It is outside `dir`, so that it outlives a wiped disk.
    pub log: PathBuf,
    /// The loopback ports that are this node's for good. Clients use the first.
    pub ports: Vec<u16>,
    /// The base URL of its `/metrics` and `/healthz`, on the last port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<String>,
}

impl Node {
    /// The address of the node's `port`th port.
    pub fn address(&self, port: usize) -> String {
        format!("127.0.0.1:{}", self.ports.get(port).unwrap_or(&0))
    }
}

impl ClusterFile {
    /// Where the file of the cluster in `dir` is.
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// Reads the file of the cluster in `dir`, if one was ever started there.
    pub fn read(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = Self::path(dir);
        let cannot_read = || format!("cannot read {}", path.display());
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            json => {
                serde_json::from_slice(&json.with_context(cannot_read)?).with_context(cannot_read)
            }
        }
    }

    /// Replaces the file atomically and durably. Only its owner may read it, as it has the keys.
    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let write = || -> io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(dir)?;
            file.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(Self::path(dir))?;
            fs::File::open(dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", Self::path(dir).display()))
    }

    /// The node key, ready for use.
    pub fn shared_key(&self) -> SharedKey {
        SharedKey::new(Secret(self.node_key.clone()))
    }

    /// Whether all its ports speak TLS.
    pub fn has_tls(&self) -> bool {
        self.api.starts_with("https:")
    }

    /// The address in `api`, unless that is one controller's own.
    pub fn shared_api(&self) -> Option<SocketAddr> {
        let (_, address) = self.api.split_once("://")?;
        address.parse().ok().filter(|_| !self.apis.contains(&self.api))
    }

    /// The credentials with which commands reach any node that speaks TLS. `dir` is the cluster's.
    pub fn certs(&self, dir: &Path) -> Option<PathBuf> {
        (self.has_tls() || self.tls_for_stores_only).then(|| dir.join("certs/localhost"))
    }

    /// The nodes of one role, in order.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}
