//! `driftwood node metadata`: a ZooKeeper server that is safe to start on an old, empty or damaged disk.
//!
//! ZooKeeper believes whatever it finds on disk. A server that comes back with an old copy votes
//! as if it had never acknowledged anything newer, and together with one lagging peer it elects a
//! leader that lacks acknowledged writes. So ZooKeeper starts at once only if [`fingerprint`] shows
//! the disk to be as it was left. Otherwise this process first waits for [`admission`]. A disk that
//! fails its [`check`] is never used, and no node starts beside one of another cluster ([`identity`]).

mod admission;
mod check;
mod config;
mod disk;
mod files;
mod fingerprint;
mod heap;
mod identity;
mod mode;
mod peers;

use std::path::PathBuf;

use anyhow::Context;
use driftwood_net::Listener;
use driftwood_protocol::ClusterId;
use tokio::time::Instant;
use tracing::{info, warn};

use self::admission::Admission;
use self::check::{Damage, Sound};
use self::config::Ensemble;
use self::disk::{Disk, Progress};
use self::fingerprint::DiskFingerprint;
use self::heap::Heap;
pub use self::mode::mode;
pub(crate) use self::mode::mode_within;
use self::peers::Rank;
pub use self::peers::cluster_of;
pub(super) use self::peers::{DAMAGED, disk_of, has_no_data};
use super::server;
use crate::commands::block_on;
use crate::metrics::Server;
use crate::report::failure;
use crate::security::Security;
use crate::{disk_space, servers};

/// Keep metadata, as one of three ZooKeeper servers. They also use the two ports after --listen's
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: server::Flags,
    /// All three metadata nodes, this one included, with commas between
    #[arg(long, value_name = "HOST:PORT", required = true, value_delimiter = ',')]
    peers: Vec<String>,
    /// A file outside --dir, best under /run, that lets a restart without a reboot skip the wait
    /// for the other nodes
    #[arg(long, value_name = "FILE")]
    disk_fingerprint: Option<PathBuf>,
    /// Vote with this disk at once; if it is old or empty, acknowledged writes can be lost
    #[arg(long)]
    // It brings back a quorum once no two sound nodes are left, and is for that one start.
    // See `journal/old-and-empty-metadata-disks.md`.
    trust_disk: bool,
    /// The most memory for Java's heap; more than 1024 also tunes ZooKeeper for a large tree
    /// [default: half of the machine's, from 1024 to 16384]
    #[arg(long, value_name = "MIB")]
    heap_mib: Option<u32>,
}

impl Args {
    pub(super) fn run(self, security: &Security) -> anyhow::Result<()> {
        let listen = self.server.listen;
        let ensemble = Ensemble::new(&self.peers, &self.server.host(), listen.port())?;
        // The other two ports are opened on the address that the peers know.
        security.check_listener(&ensemble.own())?;
        let (mut java, dir) =
            self.server.prepare(&Server::Metadata { address: ensemble.own() }, security)?;
        block_on(disk_space::wait(&dir))?;
        let heap = Heap::choose(self.heap_mib, &Disk::new(&dir));
        let cluster = block_on(self.get_ready(&ensemble, &Disk::new(&dir), heap, security))
            .with_context(|| format!("cannot start ZooKeeper in {}", dir.display()))?;
        java.args(peers::java_options(cluster, &Disk::new(&dir).id_with_whereabouts()?));
        config::apply(&mut java, &ensemble, listen, heap, security.tls(), &dir)?;
        java.args(self.fingerprint().map(|fingerprint| fingerprint.note()));
        servers::exec(java)
    }

    fn fingerprint(&self) -> Option<DiskFingerprint> {
        self.disk_fingerprint.as_deref().map(DiskFingerprint::new)
    }

    /// Returns the cluster, once it is safe for ZooKeeper to vote with what is then on `disk`.
    async fn get_ready(
        &self,
        ensemble: &Ensemble,
        disk: &Disk,
        heap: Heap,
        security: &Security,
    ) -> anyhow::Result<ClusterId> {
        // Holding the port also shows that no earlier ZooKeeper of this node is still running.
        let mut port = security
            .server_network()
            .listen(&self.server.listen.to_string())
            .await
            .with_context(|| format!("cannot listen on {}", self.server.listen))?;
        let fingerprint = self.fingerprint();
        let written = fingerprint.as_ref().and_then(|it| it.recognise(disk));
        let found = check::check(disk, written.filter(|_| !self.trust_disk), heap.mib)?;
        let rank = found.as_ref().map(|sound| Rank { progress: sound.progress, id: ensemble.id() });
        let network = &*security.server_network();
        let cluster = match identity::recall(disk)? {
            Some(cluster) => cluster,
            None => {
                let is_empty = rank.is_ok_and(|rank| rank.progress == Progress::default());
                let fingerprint = self.disk_fingerprint.as_deref();
                let learn = identity::learn(network, ensemble, disk, is_empty, fingerprint);
                waiting(&mut *port, ensemble, rank, None, learn).await?
            }
        };
        let sound = match found {
            Ok(sound) if self.trust_disk => {
                warn!("voting with an unverified disk, as told to");
                sound
            }
            Err(damage) if self.trust_disk => {
                return Err(failure(
                    format!("this disk is damaged, and so cannot be trusted: {damage}"),
                    "leave out --trust-disk, and the other two nodes refill it; if only one of them \
                     has a sound disk, give this one an empty --dir",
                ));
            }
            Ok(sound) if written.is_some() => {
                info!("the disk is as this node left it");
                sound
            }
            _ => {
                let is_marked = identity::recall(disk)?.is_some();
                let wait = admission::wait(ensemble, rank.ok(), cluster, is_marked, security);
                match waiting(&mut *port, ensemble, rank, Some(cluster), wait).await? {
                    Admission::OthersServe => {
                        info!(
                            "the other two nodes have every write; taking a fresh copy from them"
                        );
                        if let Some(aside) = disk.set_aside()? {
                            info!(
                                "the old files are in {}, until you delete them",
                                aside.display()
                            );
                        }
                        admission::note_disk(ensemble, disk.id_with_whereabouts()?, security).await;
                        Sound::default()
                    }
                    Admission::AheadOf(peer) => {
                        info!("this disk has all that {peer} has");
                        found?
                    }
                }
            }
        };
        // Peers that start at the same moment would otherwise wait for each other's answers.
        drop(port);
        identity::refuse_strangers(
            cluster,
            ensemble,
            identity::ask_peers(network, ensemble, Instant::now()).await,
        )?;
        identity::remember(disk, cluster)?;
        if let Some(fingerprint) = fingerprint {
            fingerprint.record(disk, sound).context("cannot write --disk-fingerprint")?;
        }
        Ok(cluster)
    }
}

/// Until `wait` ends, tells peers and the operator that this node waits, and with what.
async fn waiting<T>(
    port: &mut dyn Listener,
    ensemble: &Ensemble,
    rank: Result<Rank, &Damage>,
    cluster: Option<ClusterId>,
    wait: impl Future<Output = T>,
) -> T {
    tokio::select! {
        biased;
        never = admission::remind(ensemble, rank.err()) => match never {},
        outcome = wait => outcome,
        never = peers::answer(port, rank, cluster) => match never {},
    }
}
