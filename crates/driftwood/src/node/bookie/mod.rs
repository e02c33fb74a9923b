//! A BookKeeper server, of the journal or of the store, that starts with whatever disk it finds.
//!
//! Nothing here tries to tell an old disk from a current one. Every start raises the bookie's boot
//! count instead, after which no client believes its answer that an entry does not exist, and
//! repair checks all that it should have.

mod config;
mod disk;

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::vec::IntoIter;

use anyhow::Context;
use driftwood_bookkeeper::{Error, ZooKeeper};
use tokio::time::sleep;
use tracing::{info, warn};

use self::disk::Disk;
use super::flags::Identity;
use crate::commands::block_on;
use crate::metrics::{Exporter, Server};
use crate::report::failure;
use crate::security::Security;
use crate::{disk_space, servers};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The flags of both kinds of bookie.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    identity: Identity,
    #[command(flatten)]
    exporter: Exporter,
    /// Where to serve executors and controllers
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The name by which others reach this machine [default: the address in --listen]
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// The metadata nodes: zk://HOST:PORT,HOST:PORT,...
    #[arg(long, env = "DRIFTWOOD_METADATA", value_name = "URL")]
    pub(super) metadata: String,
    /// Override one of BookKeeper's own settings
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

/// What differs between the journal's bookies and the store's.
pub(super) struct Tuning {
    /// Lines for BookKeeper's configuration file.
    pub settings: String,
    pub write_cache_mib: u32,
}

/// A bookie whose boot has been counted, and which is ready to run.
pub(super) struct Registered<'a> {
    args: &'a Args,
    pub java: Command,
    catalog: ZooKeeper,
    host: String,
    pub address: String,
    pub dir: PathBuf,
    /// The id that the catalog and the disk agree on.
    pub cluster: String,
}

impl Registered<'_> {
    /// Turns this process into the bookie. Returns only on failure.
    pub fn exec(self, tuning: &Tuning, security: &Security) -> anyhow::Result<()> {
        let Self { args, mut java, catalog, host, dir, .. } = self;
        config::apply(&mut java, args, tuning, &host, &catalog, security.tls(), &dir)?;
        servers::exec(java)
    }

    /// Deletes the write-ahead log, for a bookie that keeps nothing there.
    pub fn discard_write_ahead_log(&self) -> anyhow::Result<()> {
        let discarded = Disk::new(&self.dir).discard_write_ahead_log();
        discarded.with_context(|| format!("cannot clean {}", self.dir.display()))
    }
}

impl Args {
    fn ensemble(&self) -> &str {
        self.metadata.strip_prefix("zk://").unwrap_or_default()
    }

    pub(super) fn catalog(&self, security: &Security) -> anyhow::Result<ZooKeeper> {
        let catalog = ZooKeeper::new(self.ensemble()).ok_or_else(|| {
            failure(
                format!("--metadata {} does not name a ZooKeeper ensemble", self.metadata),
                "use zk://HOST:PORT,HOST:PORT,HOST:PORT",
            )
        })?;
        Ok(catalog.with_tls(security.tls()))
    }

    /// Starts the exporter, claims the disk and raises the boot count. `server` is given the
    /// bookie's address and the metadata nodes'.
    pub(super) fn register(
        &self,
        catalog: ZooKeeper,
        server: fn(String, String) -> Server,
        security: &Security,
    ) -> anyhow::Result<Registered<'_>> {
        security.check_listener(&self.listen.to_string())?;
        let host = self.host()?;
        let java = servers::java()?;
        let dir = self.identity.create_dir()?;
        // The boot count may rise only once the previous process is dead. A free port proves that.
        TcpListener::bind(self.listen)
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        let address = format!("{host}:{}", self.listen.port());
        let server = server(address.clone(), self.ensemble().to_owned());
        self.exporter.start(&server, self.listen, &dir, security)?;
        let cluster = block_on(self.count_boot(&catalog, &address, &dir))
            .with_context(|| format!("cannot start BookKeeper in {}", dir.display()))?;
        Ok(Registered { args: self, java, catalog, host, address, dir, cluster })
    }

    fn host(&self) -> anyhow::Result<String> {
        let host = self.advertise.clone().unwrap_or_else(|| self.listen.ip().to_string());
        let is_name =
            host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        if !is_name || host == "0.0.0.0" {
            return Err(failure(
                format!("this node cannot go by the name `{host}`"),
                "pass --advertise with this machine's host name or IPv4 address",
            ));
        }
        // BookKeeper listens either everywhere or on the address that it advertises.
        let is_listened_on = |mut found: IntoIter<SocketAddr>| found.any(|at| at == self.listen);
        if !self.listen.ip().is_unspecified()
            && !(&*host, self.listen.port()).to_socket_addrs().is_ok_and(is_listened_on)
        {
            return Err(failure(
                format!("--advertise {host} does not resolve to the address in --listen"),
                "to advertise another address, listen on 0.0.0.0",
            ));
        }
        Ok(host)
    }

    async fn count_boot(
        &self,
        catalog: &ZooKeeper,
        address: &str,
        dir: &Path,
    ) -> anyhow::Result<String> {
        disk_space::wait(dir)?;
        let proposal = format!("{:032x}", rand::random::<u128>());
        let cluster = retry_forever(async || catalog.initialise(&proposal).await).await;
        let cookie = Disk::new(dir).claim(address, &cluster)?;
        retry_forever(async || catalog.register_boot(address, &self.identity.rack, &cookie).await)
            .await;
        info!(address, cluster, "starting BookKeeper");
        Ok(cluster)
    }
}

/// After a power cut, nodes come back in any order.
async fn retry_forever<T>(request: impl AsyncFn() -> Result<T, Error>) -> T {
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) => warn!(%error, "waiting for the metadata nodes"),
        }
        sleep(RETRY_PAUSE).await;
    }
}
