//! Whether nodes speak TLS, and where they may listen if they do not.

use std::net::ToSocketAddrs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use driftwood_net::{Listener, MutualTls, Network, SharedKey, Tcp, with_tls};
use driftwood_protocol::control::Secret;
use driftwood_tls::{Credentials, Role};

use crate::report::failure;

/// What protects a node's traffic. The default is nothing, on loopback only.
#[derive(Clone, Debug, Default)]
pub struct Security {
    credentials: Option<Credentials>,
    /// Whether the credentials are used with the stores alone.
    is_for_stores_only: bool,
    node_key: Option<SharedKey>,
    is_insecure: bool,
}

impl Security {
    /// With the credentials in `certs`, if any. One that `is_insecure` refuses nothing.
    pub fn load(certs: Option<&Path>, is_insecure: bool) -> anyhow::Result<Self> {
        let credentials = certs.map(Credentials::load).transpose().map_err(|error| {
            failure(error.to_string(), "--certs takes a machine's folder from `driftwood certs`")
        })?;
        Ok(Self { credentials, is_insecure, ..Self::default() })
    }

    /// Keeps TLS to ZooKeeper and BookKeeper, which cannot be taught a node key. Every other port
    /// is as it would be without credentials.
    #[must_use]
    pub fn for_stores_only(self, is_for_stores_only: bool) -> Self {
        Self { is_for_stores_only, ..self }
    }

    /// Without TLS, has nodes prove to each other that they know `key`, if there is one.
    #[must_use]
    pub fn with_node_key(self, key: Option<String>) -> Self {
        Self { node_key: key.map(Secret).map(SharedKey::new), ..self }
    }

    /// This machine's credentials, if the stores speak TLS.
    pub fn tls(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    /// The same, if our own ports speak it too.
    pub fn own_tls(&self) -> Option<&Credentials> {
        self.tls().filter(|_| !self.is_for_stores_only)
    }

    /// What nodes prove to each other, if they have no TLS.
    pub fn node_key(&self) -> Option<SharedKey> {
        self.node_key.clone().filter(|_| self.own_tls().is_none())
    }

    /// How executors, anchors and controllers reach each other.
    pub fn network(&self) -> Arc<dyn Network> {
        match (self.own_tls(), &self.node_key) {
            (Some(credentials), _) => Arc::new(MutualTls(credentials.clone())),
            (None, Some(key)) => Arc::new(key.clone()),
            (None, None) => Arc::new(Tcp),
        }
    }

    /// How to reach ZooKeeper, which knows nothing of a node key.
    pub fn server_network(&self) -> Arc<dyn Network> {
        match self.tls() {
            Some(credentials) => Arc::new(MutualTls(credentials.clone())),
            None => Arc::new(Tcp),
        }
    }

    /// Opens a port [`for_anyone`](Self::for_anyone).
    pub async fn listen_for_anyone(&self, address: &str) -> anyhow::Result<Box<dyn Listener>> {
        self.check_listener(address)?;
        let listener = Tcp.listen(address).await;
        Ok(self.for_anyone(listener.with_context(|| format!("cannot listen on {address}"))?))
    }

    /// Asks callers for no certificate. Operators and scrapers must not need one, since it would
    /// also let them into the stores.
    pub fn for_anyone(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        match self.own_tls() {
            Some(credentials) => with_tls(listener, credentials.for_anyone().clone()),
            None => listener,
        }
    }

    /// The scheme of the API.
    pub fn http_scheme(&self) -> &'static str {
        if self.own_tls().is_some() { "https" } else { "http" }
    }

    /// Fails if other nodes would not take this machine for one of `role`.
    pub fn check_role(&self, role: Role) -> anyhow::Result<()> {
        match self.tls().map(Credentials::roles) {
            Some(roles) if !roles.contains(role) => Err(failure(
                format!("this machine's certificate is for {roles}, and not for {role}"),
                format!("give it another, from `driftwood certs --role {role}`"),
            )),
            _ => Ok(()),
        }
    }

    /// Fails if other nodes that dial `host` would not take this machine for it.
    pub fn check_host(&self, host: &str) -> anyhow::Result<()> {
        self.own_tls().map_or(Ok(()), |it| it.insist_on_host(host)).map_err(|error| {
            let help = "give each machine its own folder from `driftwood certs`, and pass one of \
                        the names in it to --advertise";
            failure(error.to_string(), help)
        })
    }

    /// Fails if listening for other nodes on `address` would admit unauthenticated peers.
    pub fn check_listener(&self, address: &str) -> anyhow::Result<()> {
        if self.own_tls().is_some() {
            return Ok(());
        }
        self.check_plaintext(address, "make certificates with `driftwood certs` and pass --certs")
    }

    /// Fails if other machines could reach `address`, where there will be no TLS.
    pub fn check_plaintext(&self, address: &str, remedy: &str) -> anyhow::Result<()> {
        if self.is_insecure || is_loopback(address)? {
            return Ok(());
        }
        Err(failure(
            format!("{address} is open to other machines, and would have no TLS"),
            format!("{remedy}; or pass --insecure, if you trust all who can reach it"),
        ))
    }
}

/// Whether only this machine can reach a listener on `address`, a `host:port`.
fn is_loopback(address: &str) -> anyhow::Result<bool> {
    let found = address.to_socket_addrs();
    let mut found = found.with_context(|| format!("cannot listen on {address}"))?;
    Ok(found.all(|address| address.ip().to_canonical().is_loopback()))
}
