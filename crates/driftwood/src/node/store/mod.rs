//! `driftwood node store`: a bookie tuned for large objects, and beside it a process that repairs.
//!
//! `journal/a-replicated-checkpoint-store.md` has the measurements behind its settings.

mod collector;
mod count;

use std::convert::Infallible;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use driftwood_bookkeeper::Garbage;
use driftwood_checkpoint::store_nodes;
use driftwood_tls::Role;
use tokio::time::sleep;

use self::collector::keep_collected;
use self::count::keep_counting;
use super::bookie::{self, Disk, Tuning};
use super::membership;
use crate::commands::block_on;
use crate::disk_space::Use;
use crate::metrics::Server;
use crate::security::Security;
use crate::servers;

const SETTINGS: &str = "\
# This storage syncs each entry before it is acknowledged, so there is no write-ahead log.
ledgerStorageClass=driftwood.FilePerLedger
journalWriteData=false
journalSyncData=false
journalChannelProvider=driftwood.NoJournal
journalRemoveFromPageCache=false
journalMaxSizeMB=1000000
journalMaxBackups=0
# This only makes the bookie call the storage's `checkpoint` by the clock.
entryLogPerLedgerEnabled=true
flushInterval=60000

# Each thread waits for the disk, with one entry of 2 MiB.
numAddWorkerThreads=8
numReadWorkerThreads=8

# No thread waits for a client. The plug-in bounds the requests in progress, and so their memory.
# TLS starts only if the client asks, and this is also what refuses one that does not.
bookieAuthProviderFactoryClass=driftwood.Admission
readWorkerThreadsThrottlingEnabled=false
# Entries whose writers have hung up stay queued for as long as the disk hangs.
maxPendingAddRequestsPerThread=24
";

const JAVA_OPTIONS: &[&str] = &[
    // Most of the time goes to the kernel, and the optimising compiler costs more than it saves.
    "-XX:TieredStopAtLevel=1",
    // Buffers are cut from chunks of 64 MiB. One of the usual 4 would be mapped anew for each entry.
    "-Dio.netty.allocator.maxOrder=13",
    // This warns that entries can be lost without that log, which is so only with other storage.
    "-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.bookie.BookieImpl=error",
];

const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// Keep checkpoints and modules, as one of three or more BookKeeper servers
#[derive(Debug, clap::Args)]
#[group(id = "store")]
pub struct Args {
    #[command(flatten)]
    bookie: bookie::Args,
    #[command(flatten)]
    scrub: Scrub,
}

#[derive(Debug, clap::Args)]
struct Scrub {
    /// The pause before each slow reading of this node's copies, which replaces corrupt ones
    #[arg(long, env = "DRIFTWOOD_STORE_SCRUB_PAUSE_MS", value_name = "MS")]
    #[arg(default_value_t = 3_600_000)]
    scrub_pause_ms: u64,
}

impl Args {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        let catalog = self.bookie.catalog(security)?.for_named_ledgers();
        let server = |address, catalog| Server::Store { address, catalog };
        let orphan_grace_ms = self.bookie.orphan_grace_ms;
        let make_room = async |catalog: &_, dir: &_| {
            keep_collected(catalog, dir, Garbage::new(Duration::from_millis(orphan_grace_ms))).await
        };
        let mut bookie = self.bookie.register(Role::Store, catalog, server, make_room, security)?;
        // BookKeeper would look for the log that it believes to have written.
        bookie.discard_write_ahead_log()?;

        bookie.java.args(JAVA_OPTIONS);

        let mut repairer = servers::companion("repairer", security)?;
        repairer.arg(format!("--store={}", self.bookie.metadata.replacen("zk:", "bk:", 1)));
        repairer.arg(format!("--address={}", bookie.address));
        repairer.arg(format!("--scrub-pause-ms={}", self.scrub.scrub_pause_ms));
        repairer.arg(format!("--orphan-grace-ms={orphan_grace_ms}"));
        repairer.arg("--dir").arg(&bookie.dir);

        let (settings, purpose) = (SETTINGS.to_owned(), Use::Store);
        bookie.exec(
            &Tuning { settings, purpose, write_cache_mib: 0, companion: Some(repairer) },
            security,
        )
    }
}

/// Repair the copies that the parent process, a store node, answers for, and delete its garbage
#[derive(Debug, clap::Args)]
pub struct Repairer {
    #[command(flatten)]
    companion: servers::Companion,
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    store: String,
    #[arg(long)]
    address: String,
    #[arg(long)]
    orphan_grace_ms: u64,
    // Fewer let a soak see them level off. See `journal/a-soak-by-bounds.md`.
    #[arg(long, env = "DRIFTWOOD_TOMBSTONES_KEPT", default_value_t = Garbage::TOMBSTONES_KEPT)]
    tombstones_kept: usize,
    #[command(flatten)]
    scrub: Scrub,
}

impl Repairer {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        self.companion.follow_server()?;
        let disk = Disk::new(&self.dir);
        let cluster = disk.cluster()?;
        membership::stay_with(cluster.parse()?);
        let ledgers = store_nodes(&self.store, security.tls()).context("bad --store")?;
        let scrub_pause = Duration::from_millis(self.scrub.scrub_pause_ms);
        let garbage = Garbage::new(Duration::from_millis(self.orphan_grace_ms));
        let garbage = garbage.keeping(self.tombstones_kept);
        block_on(async {
            tokio::select! {
                never = ledgers.keep_repaired(&self.address, scrub_pause) => match never {},
                never = keep_collected(ledgers.catalog(), &self.dir, garbage) => match never {},
                never = keep_counting(ledgers.catalog(), &cluster, &self.address, disk.count_file()) => match never {},
                never = send_heartbeats() => match never {},
            }
        })
    }
}

/// The bookie replaces a repairer that stops sending these (`plugins/bookie/Main.java`).
async fn send_heartbeats() -> Infallible {
    loop {
        _ = writeln!(io::stdout());
        sleep(HEARTBEAT_EVERY).await;
    }
}
