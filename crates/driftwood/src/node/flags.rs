//! Flags that several roles share.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use driftwood_bookkeeper::NamedLedgers;
use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_metadata::Metadata;
use driftwood_protocol::control::{LABEL_BYTES_MAX, is_label};

use crate::report::failure;
use crate::security::Security;

/// Who a node is, and where its disk is.
#[derive(Debug, clap::Args)]
pub struct Identity {
    /// This node's name, unique in the cluster
    #[arg(long, value_parser = label)]
    pub name: String,
    /// The group of machines that may fail together with this one
    #[arg(long, default_value = "rack-0", value_parser = label)]
    pub rack: String,
    /// Where this node keeps its files
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
}

/// Parses the name of a node, a rack or a zone.
pub fn label(text: &str) -> Result<String, String> {
    let problem = || format!("use 1 to {LABEL_BYTES_MAX} bytes, and no control characters");
    is_label(text).then(|| text.to_owned()).ok_or_else(problem)
}

impl Identity {
    /// Creates the node's directory if need be, and returns its absolute path.
    pub fn create_dir(&self) -> anyhow::Result<PathBuf> {
        fs::create_dir_all(&self.dir)
            .and_then(|()| self.dir.canonicalize())
            .with_context(|| format!("cannot create {}", self.dir.display()))
    }
}

/// Where the controllers are.
#[derive(Debug, clap::Args)]
pub struct Controllers {
    /// Every controller's --control-listen address, with commas between
    #[arg(long, env = "DRIFTWOOD_CONTROLLERS", value_name = "HOST:PORT")]
    #[arg(required = true, value_delimiter = ',')]
    pub controllers: Vec<String>,
}

/// Where the three stores are.
#[derive(Debug, clap::Args)]
pub struct Stores {
    /// The metadata store: zk://HOST:PORT,HOST:PORT,... or file:///DIR
    #[arg(long, env = "DRIFTWOOD_METADATA", value_name = "URL")]
    pub metadata: String,
    /// The journal: bk:// and the metadata nodes' addresses, optionally with ?copies=3 or 5; or file:///DIR
    #[arg(long, env = "DRIFTWOOD_JOURNAL", value_name = "URL")]
    pub journal: String,
    /// The checkpoint store: bk:// and the metadata nodes' addresses, optionally with ?copies=N;
    /// s3://BUCKET?endpoint=URL (keys come from AWS_*); or file:///DIR
    #[arg(long, env = "DRIFTWOOD_STORE", value_name = "URL")]
    pub store: String,
}

impl Stores {
    /// Opens the metadata store.
    pub fn open_metadata(&self, security: &Security) -> anyhow::Result<Arc<dyn Metadata>> {
        driftwood_metadata::open(&self.metadata, security.tls()).context("cannot open --metadata")
    }

    /// Opens the journal, whose chains of ledgers are kept in `metadata`.
    pub fn open_journal(
        &self,
        metadata: Arc<dyn Metadata>,
        security: &Security,
        keys: &Keys,
    ) -> anyhow::Result<Journal> {
        Journal::open(&self.journal, metadata, security.tls(), keys.clone())
            .context("cannot open --journal")
    }

    /// A client of the store nodes, unless the checkpoint store is embedded or S3.
    pub fn store_nodes(&self, security: &Security) -> Option<NamedLedgers> {
        driftwood_checkpoint::store_nodes(&self.store, security.tls())
    }

    /// Opens the checkpoint store.
    pub fn open_store(&self, security: &Security, keys: &Keys) -> anyhow::Result<Store> {
        Store::open(&self.store, security.tls(), keys.clone()).context("cannot open --store")
    }
}

/// `host:port`, with brackets around an IPv6 address.
pub fn join_address(host: &str, port: u16) -> String {
    match host.trim_matches(['[', ']']) {
        host if host.contains(':') => format!("[{host}]:{port}"),
        host => format!("{host}:{port}"),
    }
}

/// The host by which others reach a listener on `address`.
pub fn public_host(advertise: Option<&str>, address: &str) -> anyhow::Result<String> {
    match advertise {
        Some(host) if host.contains(':') && !host.starts_with('[') => Ok(format!("[{host}]")),
        Some(host) => Ok(host.to_owned()),
        None if address.parse().is_ok_and(|it: SocketAddr| it.ip().is_unspecified()) => {
            Err(failure(format!("nobody can dial {address}"), "name this machine with --advertise"))
        }
        None => Ok(address.rsplit_once(':').map_or(address, |(host, _)| host).to_owned()),
    }
}
