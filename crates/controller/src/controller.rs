//! One controller's life: follow, lead, and follow again.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Store;
use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_metadata::Metadata;
use driftwood_net::{Listener, Network};
use driftwood_protocol::control::millis;
use driftwood_protocol::{ClusterId, FormatRange};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Leader};
use crate::custody::{self, MetadataDisks, SecondCluster};
use crate::election::Candidate;
use crate::leader_term::{Clock, HeartbeatPort, LeaderTerm};
use crate::metadata_writer::Deposed;
use crate::records::{Contact, Records};
use crate::{Handle, Leadership, Policy, Unreadable, Vault};

/// Who a controller is.
pub struct Config {
    /// Its name, unique in the cluster.
    pub name: String,
    /// Where nodes connect, and where executors send their heartbeats.
    pub control_listen: String,
    /// The host by which other controllers reach it.
    pub advertise: String,
    /// Where other controllers forward API calls to.
    pub api_url: String,
    /// What an operator may tune.
    pub policy: Policy,
    /// Encrypts what must not be read from the metadata store.
    pub vault: Vault,
    /// How to reach other nodes.
    pub network: Arc<dyn Network>,
    /// The source of keys and unique ids.
    pub rng: StdRng,
    /// The time since 1970. It is read once; tokio's clock counts on from there.
    pub wall: Duration,
}

/// The three stores.
#[derive(Clone)]
pub struct Stores {
    /// Who owns what.
    pub metadata: Arc<dyn Metadata>,
    /// The executors' logs.
    pub journal: Journal,
    /// Checkpoints and modules.
    pub store: Store,
    /// What the journal and the checkpoint store were opened with. A leader fills it in.
    pub keys: Keys,
    /// Where the metadata is, if that can be told.
    pub metadata_disks: Option<Arc<dyn MetadataDisks>>,
}

/// Why a controller cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    /// The metadata store holds something that no leader could work with.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    /// It holds a copy of a cluster that is running.
    #[error(transparent)]
    SecondCluster(#[from] SecondCluster),
}

/// A controller that listens, and is ready to run.
pub struct Controller {
    config: Config,
    stores: Stores,
    clock: Clock,
    listener: Box<dyn Listener>,
    heartbeats: HeartbeatPort,
    leadership: watch::Sender<Leadership>,
}

impl Controller {
    /// Opens the control port.
    pub async fn bind(config: Config, stores: Stores) -> io::Result<Self> {
        let clock = Clock { origin: Instant::now(), wall_at_origin: config.wall };
        let listener = config.network.listen(&config.control_listen).await?;
        let (host, _) =
            config.control_listen.rsplit_once(':').ok_or(io::ErrorKind::InvalidInput)?;
        let same_port = format!("{host}:{}", listener.port());
        let heartbeats = HeartbeatPort::bind(&*config.network, &same_port).await;
        let leadership = watch::Sender::new(Leadership::Unknown);
        Ok(Self { config, stores, clock, listener, heartbeats, leadership })
    }

    /// Where others reach its control port.
    pub fn control_address(&self) -> String {
        format!("{}:{}", self.config.advertise, self.listener.port())
    }

    /// The way to command it.
    pub fn handle(&self) -> Handle {
        Handle::new(self.leadership.subscribe())
    }

    /// Runs for ever, unless it is [`Stopped`]. Dropping the future ends all its tasks.
    ///
    /// The caller has seen to it that the stores are those of the cluster `id`.
    pub async fn run(mut self, id: ClusterId) -> Result<Infallible, Stopped> {
        let contact = Contact {
            name: self.config.name.clone(),
            control_address: self.control_address(),
            api_url: self.config.api_url.clone(),
        };
        let (metadata, network) = (self.stores.metadata.clone(), self.config.network.clone());
        let mut candidate = Candidate::new(id, contact, metadata, network, self.leadership.clone());
        self.stores.store.set_custody(false);
        let began_in_doubt = tokio::select! {
            biased;
            looked = custody::look_for_original(&self.stores) => looked?,
            never = hang_up_on_all(&mut *self.listener) => match never {},
        };
        loop {
            let (mut writer, mut predecessor) = tokio::select! {
                biased;
                won = candidate.campaign(&mut self.config.rng) => won?,
                never = hang_up_on_all(&mut *self.listener) => match never {},
            };
            self.leadership.send_replace(Leadership::Unknown);
            let Ok(values) = writer.load().await else { continue };
            let mut records = Records::decode(&values, &self.config.vault)?;
            if self.config.policy.trust_metadata {
                writer.trust_records();
            }
            // An unreadable record explains a difference, and itself stops all deletion.
            if !writer.has_all_records() && records.unreadable.is_empty() {
                tracing::error!(
                    "not leading: the metadata store shows other records than the last leader left \
                     there. Restart the metadata nodes one at a time, so that each checks its disk. \
                     If records were changed on purpose, start a controller once with \
                     --trust-metadata; it deletes whatever they do not name"
                );
                continue;
            }
            if began_in_doubt {
                let (stores, now_ms) = (&self.stores, millis(self.clock.now()));
                let disowned =
                    custody::disown_anchors(stores, &mut writer, &values, &mut records, now_ms);
                let Ok(is_copy) = disowned.await else { continue };
                // That would be the original's leader.
                predecessor.take_if(|_| is_copy);
            }
            drop(values);
            let leader = Leader {
                name: self.config.name.clone(),
                term: writer.term(),
                format: writer.format(),
                formats: FormatRange::SUPPORTED,
                policy: self.config.policy,
                vault: self.config.vault.clone(),
                rng: StdRng::from_rng(&mut self.config.rng),
            };
            let cluster = Cluster::new(leader, records, self.clock.now());
            let network = self.config.network.clone();
            let mut leader_term =
                LeaderTerm::new(id, cluster, writer, self.stores.clone(), network, self.clock);
            if let Some(predecessor) = predecessor {
                leader_term.depose(predecessor.control_address);
            }
            let Err(why) =
                leader_term.run(&mut *self.listener, &mut self.heartbeats, &self.leadership).await;
            self.leadership.send_replace(Leadership::Unknown);
            self.stores.store.set_custody(false);
            if let Deposed::SecondCluster(why) = why {
                return Err(why.into());
            }
            tracing::warn!("no longer leading: {why}");
        }
    }
}

async fn hang_up_on_all(listener: &mut dyn Listener) -> Infallible {
    loop {
        if listener.accept().await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
