//! `driftwood node store`: a bookie tuned for large objects, and beside it a process that repairs.
//!
//! `journal/a-replicated-checkpoint-store.md` has the measurements behind its settings.

use std::time::Duration;

use anyhow::Context;
use driftwood_checkpoint::store_nodes;

use super::bookie::{self, Tuning};
use crate::commands::block_on;
use crate::metrics::Server;
use crate::security::Security;
use crate::servers;

const SETTINGS: &str = "\
# This storage syncs each entry before it is acknowledged, so the write-ahead log holds nothing.
ledgerStorageClass=driftwood.FilePerLedger
journalWriteData=false
journalSyncData=false
journalPreAllocSizeMB=1
journalMaxSizeMB=4
journalMaxBackups=0
# This only makes the bookie trim that log by the clock.
entryLogPerLedgerEnabled=true
flushInterval=60000

# Each thread waits for the disk, with one entry of 2 MiB.
numAddWorkerThreads=8
numReadWorkerThreads=8
maxAddsInProgressLimit=128
maxReadsInProgressLimit=128
# How often deleted objects are looked for. Each time, it lists all objects in ZooKeeper.
gcWaitTime=20000
";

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
        let mut bookie = self.bookie.register(catalog, server, security)?;
        // It is never synced, and BookKeeper would refuse to start on what a power cut leaves of it.
        bookie.discard_write_ahead_log()?;

        // This warns that entries can be lost without that log, which is so only with other storage.
        bookie
            .java
            .arg("-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.bookie.BookieImpl=error");

        let mut repairer = servers::companion("repairer", security)?;
        repairer.arg(format!("--store={}", self.bookie.metadata.replacen("zk:", "bk:", 1)));
        repairer.arg(format!("--address={}", bookie.address));
        repairer.arg(format!("--scrub-pause-ms={}", self.scrub.scrub_pause_ms));
        repairer.spawn().context("cannot start the process that repairs")?;

        let settings = format!("{SETTINGS}driftwoodInstance={}", bookie.cluster);
        bookie.exec(&Tuning { settings, write_cache_mib: 0 }, security)
    }
}

/// Repair the copies that the parent process, a store node, answers for
#[derive(Debug, clap::Args)]
pub struct Repairer {
    #[arg(long)]
    store: String,
    #[arg(long)]
    address: String,
    #[command(flatten)]
    scrub: Scrub,
}

impl Repairer {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        let ledgers = store_nodes(&self.store, security.tls()).context("bad --store")?;
        let scrub_pause = Duration::from_millis(self.scrub.scrub_pause_ms);
        block_on(async { match ledgers.keep_repaired(&self.address, scrub_pause).await {} })
    }
}
