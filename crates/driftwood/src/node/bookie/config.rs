//! The settings that the journal's bookies and the store's have in common.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use driftwood_bookkeeper::ZooKeeper;
use driftwood_protocol::timeouts::BOOKIE_SESSION;
use driftwood_tls::{Credentials, MEMBER_ROLE};

use super::disk::{JOURNAL, LEDGERS, SCRATCH};
use super::{Args, Tuning};
use crate::disk_space::{self, LEAST_FREE_BYTES, Space, Use};
use crate::servers::zookeeper_tls;

const FILE: &str = "bookie.conf";

const SETTINGS: &str = "\
# Autorecovery would trust an old disk, and close a ledger too early. Our client repairs instead.
autoRecoveryDaemonEnabled=false

diskCheckInterval=1000
serverNumIOThreads=2
numHighPriorityWorkerThreads=2
numLongPollWorkerThreads=1
allocatorPoolingConcurrency=4
enableStatistics=false
extraServerComponents=driftwood.ExitUnlessServing

allowLoopback=true
zkRetryBackoffStartMs=100
zkRetryBackoffMaxMs=1000
";

const TLS_SETTINGS: &str = "\
tlsProviderFactoryClass=org.apache.bookkeeper.tls.TLSContextFactory
# Java's own ciphers are slow until the optimising compiler has been over them.
tlsProvider=OpenSSL
tlsEnabledProtocols=TLSv1.3
tlsKeyStoreType=PEM
tlsTrustStoreType=PEM
tlsClientAuthentication=true
# Paths are not written here, where they would be read as Latin-1 and split at their commas.
tlsKeyStore=${sys:zookeeper.ssl.keyStore.location}
tlsCertificatePath=${sys:zookeeper.ssl.keyStore.location}
tlsTrustStore=${sys:zookeeper.ssl.trustStore.location}
# It looks for new certificates when it is dialled, in place of reading them on SIGHUP.
tlsCertFilesRefreshDurationSeconds=1
";

const TLS_JAVA_OPTIONS: &[&str] = &[
    "-Dzookeeper.client.secure=true",
    "-Dzookeeper.clientCnxnSocket=org.apache.zookeeper.ClientCnxnSocketNetty",
];

const JAVA_OPTIONS: &[&str] = &[
    // The heap holds little, so a collection is quick, and there is no barrier to pay for.
    "-XX:+UseSerialGC",
    // Each entry wakes three threads whose caches have gone cold, so what counts is how much memory
    // they touch. Netty's pools of small objects cost more than allocating does.
    "-XX:+UseTransparentHugePages",
    "-Dio.netty.recycler.maxCapacityPerThread=0",
    "-Xms48m",
    "-Xmx512m",
    "--add-opens=java.base/java.io=ALL-UNNAMED",
    "--add-opens=java.base/java.lang=ALL-UNNAMED",
    "--add-opens=java.base/java.nio=ALL-UNNAMED",
    "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
    "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
    "-Dio.netty.tryReflectionSetAccessible=true",
    "-Dio.netty.leakDetection.level=disabled",
    // We use no SASL. For its sake ZooKeeper's client would look up each address in reverse, and then
    // expect that name in the certificate, in place of the address that it was given.
    "-Dzookeeper.sasl.client=false",
    "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
    // A client hangs up on the slower of two bookies that it asked, which this logs as an error.
    "-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.proto.BookieRequestHandler=off",
    // This warns of every fence, and a new bookie is sent hundreds to warm it up.
    "-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.proto.ReadEntryProcessor=error",
    // This warns at each collection of every orphan that is kept.
    "-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.bookie.ScanAndCompareGarbageCollector=error",
];

/// Memory outside the heap for all but a write cache: the read cache and the network's buffers.
const OTHER_DIRECT_MIB: u32 = 1024;

/// Writes the settings into `dir`, and makes `java` run a bookie there with them.
pub(super) fn apply(
    java: &mut Command,
    args: &Args,
    tuning: &Tuning,
    host: &str,
    catalog: &ZooKeeper,
    tls: Option<&Credentials>,
    dir: &Path,
) -> anyhow::Result<()> {
    let mut particular = vec![
        format!("metadataServiceUri={}", catalog.service_uri()),
        format!("advertisedAddress={host}"),
        format!("bookiePort={}", args.server.listen.port()),
        // This is also the default. Left unsaid, it looks up the machine's name to try other ids.
        format!("bookieId={host}:{}", args.server.listen.port()),
        format!("zkTimeout={}", BOOKIE_SESSION.as_millis()),
        format!("driftwoodOrphanGraceMs={}", args.orphan_grace_ms),
        // Relative, so that the cookie stays true when the directory moves.
        format!("journalDirectories={JOURNAL}"),
        format!("ledgerDirectories={LEDGERS}"),
    ];
    particular.extend(disk_settings(disk_space::measure(dir)?, tuning.purpose));
    if !args.server.listen.ip().is_unspecified() {
        // Any value makes it listen on the advertised address alone.
        particular.push("listeningInterface=default".to_owned());
    }
    if let Some(tls) = tls {
        particular.extend(TLS_SETTINGS.lines().map(String::from));
        particular.push(format!("authorizedRoles={MEMBER_ROLE}"));
        java.args(TLS_JAVA_OPTIONS);
        java.args(zookeeper_tls(tls).map(|(key, value)| format!("-Dzookeeper.ssl.{key}={value}")));
    }
    let ours = particular.iter().map(String::as_str).chain([""]);
    let ours = ours.chain(tuning.settings.lines()).chain([""]).chain(SETTINGS.lines());
    // BookKeeper would make a list of a key that appears twice.
    let is_kept = |line: &&str| !args.settings.iter().any(|setting| key(setting) == key(line));
    let mut text = "# Written by `driftwood node` at every start.\n\n".to_owned();
    for line in ours.filter(is_kept).chain(args.settings.iter().map(String::as_str)) {
        text.extend([line, "\n"]);
    }
    fs::write(dir.join(FILE), text)
        .with_context(|| format!("cannot write BookKeeper's settings in {}", dir.display()))?;

    java.current_dir(dir).args(JAVA_OPTIONS).arg(format!("-Djava.io.tmpdir={SCRATCH}"));
    java.arg(format!("-XX:MaxDirectMemorySize={}m", tuning.write_cache_mib + OTHER_DIRECT_MIB));
    java.args(["driftwood.Main", FILE]);
    if let Some(companion) = &tuning.companion {
        java.arg(companion.get_program()).args(companion.get_args());
    }
    Ok(())
}

/// A bookie turns read-only once its `purpose` has no room left, and writable again a little above that.
fn disk_settings(space: Space, purpose: Use) -> [String; 4] {
    const PARTS: u64 = 1_000_000;
    let usage = |free_bytes: u64| {
        let free = (free_bytes * PARTS).checked_div(space.bytes).unwrap_or(PARTS / 100);
        format!("0.{:06}", PARTS - free.clamp(1, PARTS - 1))
    };
    let floor_bytes = space.floor_bytes(purpose);
    let (full, writable) = (usage(floor_bytes), usage(floor_bytes + LEAST_FREE_BYTES));
    [
        // It looks at its disk once a second, so a store node's storage also checks each write. That
        // stops later than the bookie does, which would otherwise never see that it is full.
        format!("driftwoodReserveBytes={}", floor_bytes.saturating_sub(LEAST_FREE_BYTES / 2)),
        format!("diskUsageThreshold={full}"),
        format!("diskUsageWarnThreshold={writable}"),
        format!("diskUsageLwmThreshold={writable}"),
    ]
}

fn key(setting: &str) -> &str {
    setting.split_once('=').map_or(setting, |(key, _)| key)
}
