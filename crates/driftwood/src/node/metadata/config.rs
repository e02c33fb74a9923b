//! ZooKeeper's settings.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use driftwood_tls::Credentials;

use super::heap::Heap;
use crate::report::failure;
use crate::servers::zookeeper_tls;

const SETTINGS: &str = "\
# Written by `driftwood node metadata` at every start.

# A silent leader is replaced after syncLimit ticks. The same limit applies to a follower's fsync.
# The leader pings its followers twice a tick, which is most of an idle ensemble's work.
tickTime=500
syncLimit=2
# The default is 20 ticks, which is less than our clients ask for.
maxSessionTimeout=60000
maxClientCnxns=0
tcpKeepAlive=true
admin.enableServer=false
4lw.commands.whitelist=srvr,mntr,ruok,envi

preAllocSize=4096
# The plug-in also purges after each snapshot that is taken while the node serves.
autopurge.purgeInterval=1
# The first snapshot is of an empty tree, and is not synced.
snapshot.trust.empty=true
# Catch followers up from memory only. A log may have gone bad since it was checked at the start.
snapshotSizeFactor=-1
";

const TLS_SETTINGS: &str = "\
# With no clientPort and no port unification, nothing answers plaintext.
serverCnxnFactory=org.apache.zookeeper.server.SecureCnxnFactory
sslQuorum=true
# It looks at its certificates' files for each connection, in place of reading them on SIGHUP.
ssl.quorum.context.supplier.class=driftwood.QuorumCertificates";

/// What depends on the size of the tree, which the operator implies by the size of the heap.
struct Scale {
    java_options: &'static [&'static str],
    /// How long a follower may take to join, and so how long one that hangs can hold up an election.
    init_ticks: u32,
    /// The disk holds the writes since the last three snapshots, and a start replays those since the last.
    writes_per_snapshot: u32,
    mib_per_snapshot: u32,
}

/// The load is light: favour a quick start and few threads.
const SMALL: Scale = Scale {
    java_options: &["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"],
    init_ticks: 8,
    writes_per_snapshot: 10_000,
    mib_per_snapshot: 128,
};
/// The tree indexes a large checkpoint store. No collection may take as long as `syncLimit`, and a
/// follower with an empty disk takes several seconds to be sent all of it.
const LARGE: Scale = Scale {
    java_options: &["-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50"],
    init_ticks: 40,
    writes_per_snapshot: 400_000,
    mib_per_snapshot: 512,
};

const JAVA_OPTIONS: &[&str] = &[
    "-Xms32m",
    "-Dzookeeper.nio.numSelectorThreads=1",
    // Handing a request to another thread costs more than serving it.
    "-Dzookeeper.nio.numWorkerThreads=0",
    "-Dzookeeper.commitProcessor.numWorkerThreads=0",
    // With one commit between two reads, a follower that is asked for long listings falls ever further behind.
    "-Dzookeeper.commitProcessor.maxCommitBatchSize=256",
    // A leader that wakes up deposed answers `sync` from its old tree, and a bookie deletes every
    // ledger that such an answer lacks. No follower is left to pass one on.
    "-Dzookeeper.leaderServes=no",
    "-Dzookeeper.jmx.log4j.disable=true",
    "-Dzookeeper.cnxTimeout=1000",
    "-Dznode.container.maxNeverUsedIntervalMs=60000",
    // These log every probe, and every client that is turned away during an election.
    "-Dorg.slf4j.simpleLogger.log.org.apache.zookeeper.server.NIOServerCnxn=error",
    "-Dorg.slf4j.simpleLogger.log.org.apache.zookeeper.server.NettyServerCnxn=error",
    // Under TLS, this prints a stack trace for each client that tries the leader, which takes none.
    "-Dorg.slf4j.simpleLogger.log.io.netty.util.concurrent.DefaultPromise=error",
    // And these a line for each connection, whoever makes it.
    "-Dorg.slf4j.simpleLogger.log.org.apache.zookeeper.server.quorum.UnifiedServerSocket=error",
    "-Dorg.slf4j.simpleLogger.log.org.apache.zookeeper.server.auth.X509AuthenticationProvider=warn",
];

/// The three servers, and which of them this is.
#[derive(Debug)]
pub(super) struct Ensemble {
    /// Sorted, so that every node numbers them alike.
    members: [(String, u16); 3],
    own: usize,
}

impl Ensemble {
    pub fn new(peers: &[String], own_host: &str, own_port: u16) -> anyhow::Result<Self> {
        let parse = |peer: &String| {
            let (host, port) = peer.rsplit_once(':')?;
            Some((host.to_owned(), port.parse().ok().filter(|port| *port <= u16::MAX - 2)?))
        };
        let mut members: Vec<_> =
            peers.iter().map(parse).collect::<Option<_>>().unwrap_or_default();
        members.sort();
        members.dedup();
        let members: [(String, u16); 3] = members.try_into().map_err(|_| {
            failure(
                format!("--peers {} is not three different HOST:PORTs", peers.join(",")),
                "give every metadata node the same list, with itself in it",
            )
        })?;
        let is_own = |(host, port): &(String, u16)| {
            host.trim_matches(['[', ']']) == own_host && *port == own_port
        };
        let own = members.iter().position(is_own).ok_or_else(|| {
            failure(
                format!("this node, {own_host}:{own_port}, is not among --peers"),
                "pass --advertise with this machine's name as it is written there",
            )
        })?;
        Ok(Self { members, own })
    }

    /// ZooKeeper's number for this server.
    pub fn id(&self) -> usize {
        self.own + 1
    }

    /// This one's client address.
    pub fn own(&self) -> String {
        self.address(0)
    }

    /// The client addresses of the other two.
    pub fn others(&self) -> [String; 2] {
        [1, 2].map(|step| self.address(step))
    }

    fn address(&self, step: usize) -> String {
        let (host, port) = &self.members[(self.own + step) % 3];
        format!("{host}:{port}")
    }
}

/// Writes the settings into `dir`, and makes `java` run ZooKeeper with them.
pub(super) fn apply(
    java: &mut Command,
    ensemble: &Ensemble,
    listen: SocketAddr,
    heap: Heap,
    tls: Option<&Credentials>,
    dir: &Path,
) -> anyhow::Result<()> {
    let port = if tls.is_some() { "secureClientPort" } else { "clientPort" };
    let scale = if heap.is_for_large_tree { LARGE } else { SMALL };
    let mut lines = vec![
        SETTINGS.to_owned(),
        format!("initLimit={}", scale.init_ticks),
        format!("snapCount={}", scale.writes_per_snapshot),
        format!("snapSizeLimitInKb={}", scale.mib_per_snapshot << 10),
        format!("dataDir={}", escape(&dir.to_string_lossy())),
        format!("{port}Address={}", listen.ip()),
        format!("{port}={}", listen.port()),
        format!("quorumListenOnAllIPs={}", listen.ip().is_unspecified()),
    ];
    for (id, (host, port)) in (1..).zip(&ensemble.members) {
        lines.push(format!("server.{id}={host}:{}:{}", port + 1, port + 2));
    }
    if let Some(tls) = tls {
        // It unpacks its TLS library, which /tmp may not be allowed to run.
        java.arg(format!("-Dio.netty.native.workdir={}", dir.display()));
        lines.push(TLS_SETTINGS.to_owned());
        for (key, value) in zookeeper_tls(tls) {
            lines.extend(["ssl", "ssl.quorum"].map(|to| format!("{to}.{key}={}", escape(&value))));
        }
    }
    let settings = dir.join("zoo.cfg");
    fs::write(&settings, lines.join("\n") + "\n")
        .and_then(|()| fs::write(dir.join("myid"), ensemble.id().to_string()))
        .with_context(|| format!("cannot write ZooKeeper's settings in {}", dir.display()))?;
    java.args(scale.java_options).args(JAVA_OPTIONS).arg(format!("-Xmx{}m", heap.mib));
    java.arg("driftwood.MetadataServer").arg(settings);
    Ok(())
}

/// Java reads a properties file as Latin-1, with backslash escapes.
fn escape(text: &str) -> String {
    let escape_unit = |unit: u16| match u8::try_from(unit) {
        Ok(byte) if byte.is_ascii_graphic() && byte != b'\\' => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    text.encode_utf16().map(escape_unit).collect()
}
