//! `driftwood node journal`: a bookie tuned for small entries that many users wait for.
//!
//! `journal/why-bookkeeper.md` has the measurements behind its settings.

use std::fs;
use std::future::pending;

use anyhow::Context;
use driftwood_tls::Role;

use super::bookie::{self, Tuning};
use crate::metrics::Server;
use crate::security::Security;

const LEDGER_INDEX_FILE: &str = "ledger-index.conf";

const SETTINGS: &str = "\
# An entry is acknowledged once it is synced. Whatever arrives during one sync shares the next.
journalSyncData=true
journalFlushWhenQueueEmpty=true
journalMaxGroupWaitMSec=1
numAddWorkerThreads=0
journalChannelProvider=driftwood.ZeroedJournal
numReadWorkerThreads=4
# TLS starts only if the client asks. This refuses one that does not, and one that stops reading.
bookieAuthProviderFactoryClass=driftwood.SendTimeout
# A caller can keep one such buffer in use before it has shown a certificate.
byteBufAllocatorSizeMax=262144

gcOverreplicatedLedgerWaitTime=0
# This is where `driftwood.Tombstones` has its say.
verifyMetadataOnGC=true
# A damaged write-ahead log only loses entries, as an old disk does, so the bookie may start.
skipReplayJournalInvalidRecord=true

# Small, frequent flushes: a large one would hold up the write-ahead log's syncs.
ledgerStorageClass=driftwood.ExitUnlessFlushing
flushInterval=1000
flushEntrylogBytes=4194304
dbStorage_readAheadCacheMaxSizeMb=32
dbStorage_readAheadCacheBatchSize=0
dbStorage_rocksDB_blockCacheSize=16777216
dbStorage_rocksDB_writeBufferSizeMB=4
dbStorage_rocksDB_sstSizeInMB=4
readBufferSizeBytes=8192

# Entries live for a minute or two, so small files can soon be deleted whole. Compaction does the rest.
journalMaxSizeMB=32
journalMaxBackups=0
logSizeLimit=33554432
gcWaitTime=5000
minorCompactionInterval=60
minorCompactionThreshold=0.2
majorCompactionInterval=900
majorCompactionThreshold=0.5
isThrottleByBytes=true
compactionRateByBytes=20000000
isForceGCAllowWhenNoSpace=true
";

/// The list of ledgers is tiny, but RocksDB would reserve 70 MB of disk for its log.
const LEDGER_INDEX_SETTINGS: &str = "\
[DBOptions]
create_if_missing=true
keep_log_file_num=2
[CFOptions \"default\"]
write_buffer_size=1048576
";

/// Keep journal entries, as one of three or more BookKeeper servers
#[derive(Debug, clap::Args)]
#[group(id = "journal")]
pub struct Args {
    #[command(flatten)]
    bookie: bookie::Args,
    /// Memory for recent entries; give it at least two seconds' worth of writes
    #[arg(long, value_name = "MIB", default_value_t = 64)]
    #[arg(value_parser = clap::value_parser!(u32).range(16..=1 << 20))]
    cache_mib: u32,
    /// Speak for this node's earlier disks; if two were lost, programs can go back in time
    #[arg(long, env = "DRIFTWOOD_TRUST_JOURNAL_DISK")]
    // It lets logs be sealed again once too many disks are gone for good, and is for that one start.
    // See `journal/bugs/unmounted-journal-disks-set-programs-back.md`.
    trust_disk: bool,
}

impl Args {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        let catalog = self.bookie.catalog(security)?;
        let server = |address, catalog| Server::Journal { address, catalog };
        let bookie = self.bookie.register(
            Role::Journal,
            catalog,
            server,
            async |_, _| pending().await,
            security,
        )?;
        bookie.set_aside_if_damaged(self.trust_disk)?;
        bookie.register_disk(self.trust_disk)?;
        fs::write(bookie.dir.join(LEDGER_INDEX_FILE), LEDGER_INDEX_SETTINGS)
            .with_context(|| format!("cannot write to {}", bookie.dir.display()))?;
        let settings = format!(
            "{SETTINGS}ledgerMetadataRocksdbConf={LEDGER_INDEX_FILE}\n\
             dbStorage_writeCacheMaxSizeMb={}",
            self.cache_mib
        );
        bookie.exec(
            &Tuning {
                settings,
                purpose: crate::disk_space::Use::Journal,
                write_cache_mib: self.cache_mib,
                companion: None,
            },
            security,
        )
    }
}
