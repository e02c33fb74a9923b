//! A BookKeeper server, of the journal or of the store, that starts with whatever disk it finds.
//!
//! Nothing here tries to tell an old disk from a current one. Every start raises the bookie's boot
//! count instead, after which no client believes its answer that an entry does not exist, and
//! repair checks all that it should have.

mod check;
mod config;
mod disk;

use std::convert::Infallible;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::vec::IntoIter;

use anyhow::Context;
use driftwood_bookkeeper::{Catalog, Error, Rack, ServedBoots, ZooKeeper};
use driftwood_tls::Role;
use tokio::time::sleep;
use tracing::{info, warn};

pub(super) use self::disk::Disk;
use super::{membership, server};
use crate::commands::block_on;
use crate::metrics::Server;
use crate::report::failure;
use crate::security::Security;
use crate::{disk_space, servers};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The flags of both kinds of bookie.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: server::Flags,
    /// The racks that may fail together with this one's. Copies are spread over zones, and then racks
    #[arg(long, value_parser = super::flags::label)]
    zone: Option<String>,
    /// The metadata nodes: zk://HOST:PORT,HOST:PORT,...
    #[arg(long, env = "DRIFTWOOD_METADATA", value_name = "URL")]
    pub(super) metadata: String,
    /// How long to keep data that the metadata neither lists nor records as deleted
    #[arg(long, env = "DRIFTWOOD_ORPHAN_GRACE_MS", value_name = "MS")]
    #[arg(default_value_t = 6 * 3_600_000)]
    pub(super) orphan_grace_ms: u64,
    /// Override one of BookKeeper's own settings
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

/// What differs between the journal's bookies and the store's.
pub(super) struct Tuning {
    /// Lines for BookKeeper's configuration file.
    pub settings: String,
    /// Which says how much of its disk it leaves to others.
    pub purpose: disk_space::Use,
    pub write_cache_mib: u32,
    /// A process for the JVM to keep running.
    pub companion: Option<Command>,
}

/// A bookie whose boot has been counted, and which is ready to run.
pub(super) struct Registered<'a> {
    args: &'a Args,
    pub java: Command,
    catalog: ZooKeeper,
    host: String,
    pub address: String,
    pub dir: PathBuf,
}

impl Registered<'_> {
    /// Turns this process into the bookie. Returns only on failure.
    pub fn exec(self, tuning: &Tuning, security: &Security) -> anyhow::Result<()> {
        let Self { args, mut java, catalog, host, dir, .. } = self;
        config::apply(&mut java, args, tuning, &host, &catalog, security.tls(), &dir)?;
        servers::exec(java)
    }

    /// Gives a journal node an empty disk if it could not start on the one that it has.
    pub fn set_aside_if_damaged(&self, is_trusted: bool) -> anyhow::Result<()> {
        let found = check::find_damage(&self.dir);
        let found = found.inspect_err(|error| warn!("cannot check this disk: {error:#}"));
        let Ok(Some(damage)) = found else { return Ok(()) };
        if is_trusted {
            return Err(failure(
                format!("this disk is damaged, and so cannot be trusted: {damage}"),
                "leave out --trust-disk, and the other nodes refill it",
            ));
        }
        let disk = Disk::new(&self.dir);
        let cluster = disk.cluster()?;
        let aside = disk.set_aside().with_context(|| format!("this disk is damaged: {damage}"))?;
        warn!(
            "this disk is damaged: {damage}; its files are in {}, until you delete them, and the \
             other nodes refill it",
            aside.display()
        );
        disk.claim(&self.address, &cluster).map(drop)
    }

    /// Notes on the disk that it serves this boot, and tells the catalog all that it has served.
    /// A disk that `is_trusted` stands in for every earlier one.
    pub fn register_disk(&self, is_trusted: bool) -> anyhow::Result<()> {
        let (disk, address) = (Disk::new(&self.dir), std::slice::from_ref(&self.address));
        let register = async {
            let boots = retry_forever(async || self.catalog.boots(address).await).await;
            let boot = boots[0].context("its boot count has vanished")?;
            let mut served = disk.served_boots()?;
            served.add(boot);
            let served = if is_trusted { ServedBoots::all(boot) } else { served };
            disk.set_served_boots(&served)?;
            retry_forever(async || self.catalog.register_disk(&self.address, &served).await).await;
            anyhow::Ok(())
        };
        block_on(register).with_context(|| format!("cannot register {}", self.dir.display()))
    }

    /// Deletes what is left of the write-ahead log, for a bookie that keeps none.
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
    /// bookie's address and the metadata nodes'. `make_room` runs for as long as the disk is full.
    pub(super) fn register(
        &self,
        role: Role,
        catalog: ZooKeeper,
        server: fn(String, String) -> Server,
        make_room: impl AsyncFnOnce(&ZooKeeper, &Path) -> Infallible,
        security: &Security,
    ) -> anyhow::Result<Registered<'_>> {
        // Of two mistakes, the dangerous one is named first.
        security.check_listener(&self.server.listen.to_string())?;
        Disk::new(&self.server.identity.dir).check_role(role)?;
        let (host, listen) = (self.host()?, self.server.listen);
        let address = format!("{host}:{}", listen.port());
        let server = server(address.clone(), self.ensemble().to_owned());
        let (java, dir) = self.server.prepare(&server, security)?;
        let start = async {
            tokio::select! {
                biased;
                room = disk_space::wait(&dir) => room?,
                never = make_room(&catalog, &dir) => match never {},
            }
            self.count_boot(&catalog, &address, &dir, security).await
        };
        block_on(start).with_context(|| format!("cannot start BookKeeper in {}", dir.display()))?;
        Ok(Registered { args: self, java, catalog, host, dir, address })
    }

    fn host(&self) -> anyhow::Result<String> {
        let (host, listen) = (self.server.host(), self.server.listen);
        let is_name =
            host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        if !is_name || host == "0.0.0.0" {
            return Err(failure(
                format!("this node cannot go by the name `{host}`"),
                "pass --advertise with this machine's host name or IPv4 address",
            ));
        }
        // BookKeeper listens either everywhere or on the address that it advertises.
        let is_listened_on = |mut found: IntoIter<SocketAddr>| found.any(|at| at == listen);
        if !listen.ip().is_unspecified()
            && !(&*host, listen.port()).to_socket_addrs().is_ok_and(is_listened_on)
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
        security: &Security,
    ) -> anyhow::Result<()> {
        let (disk, url) = (Disk::new(dir), &self.metadata);
        let metadata = driftwood_metadata::open(url, security.tls())?;
        // With another cluster's metadata, the bookie would find none of its ledgers listed.
        let cluster = membership::join_or_found(&*metadata, url, &disk.claims(), security).await?;
        let cluster = cluster.to_string();
        let instance = retry_forever(async || catalog.initialise(&cluster).await).await;
        if instance != cluster {
            return Err(failure(
                format!("the ledgers in {url} belong to cluster {instance}, and not to {cluster}"),
                "a cluster needs metadata nodes of its own",
            ));
        }
        let cookie = disk.claim(address, &cluster)?;
        let rack = Rack { zone: self.zone.clone(), name: self.server.identity.rack.clone() };
        retry_forever(async || catalog.register_boot(address, &rack, &cookie).await).await;
        info!(address, cluster, "starting BookKeeper");
        Ok(())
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
