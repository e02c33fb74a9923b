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
use driftwood_protocol::{ClusterId, Term};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::cluster::{Follower, Leader};
use crate::custody::{self, MetadataDisks, SecondCluster};
use crate::election::{Candidate, Following, Won};
use crate::leader_term::{Clock, HeartbeatPort, LeaderTerm, Lobby};
use crate::metadata_writer::{Deposed, MetadataWriter};
use crate::mirror::{Mirror, Target};
use crate::older_cluster::wait_until_stopped;
use crate::records::Contact;
use crate::{Handle, Leadership, Policy, StorePace, Unreadable, Vault};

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
    /// Reads the wall clock, as a time since 1970.
    pub wall: Arc<dyn Fn() -> Duration + Send + Sync>,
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
        let clock = Clock::new(config.wall.clone());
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
        let mut candidate = Candidate::new(
            id,
            contact,
            &self.stores,
            self.config.network.clone(),
            self.leadership.clone(),
            self.config.policy.evict_after,
            StdRng::from_rng(&mut self.config.rng),
        );
        self.stores.store.set_custody(false);
        let look = async {
            wait_until_stopped(&*self.stores.metadata).await?;
            if !self.config.policy.trust_metadata {
                custody::await_bookies(&self.stores).await?;
            }
            Ok::<_, Stopped>(custody::look_for_original(&self.stores).await?)
        };
        let began_in_doubt = tokio::select! {
            biased;
            looked = look => looked?,
            never = hang_up_on_all(&mut *self.listener) => match never {},
        };
        loop {
            let mut lobby = Lobby::new(id, StdRng::from_rng(&mut self.config.rng));
            let succession = Succession {
                config: &mut self.config,
                stores: &self.stores,
                clock: self.clock.clone(),
                began_in_doubt,
            };
            let prepared = tokio::select! {
                biased;
                prepared = succession.prepare(&mut candidate) => prepared?,
                never = lobby.run(&mut *self.listener, &mut self.heartbeats) => match never {},
                never = custody::keep_own_disk_noted(&self.stores) => match never {},
            };
            let Some((Won { writer, predecessor }, mut follower)) = prepared else { continue };
            let (heard, callers) = lobby.open(&mut self.heartbeats);
            follower.set_wall(self.clock.wall(), self.clock.now());
            let cluster = follower.take_over(writer.term(), heard, self.clock.now());
            let network = self.config.network.clone();
            let mut leader_term = LeaderTerm::new(
                id,
                cluster,
                writer,
                self.stores.clone(),
                network,
                self.clock.clone(),
            );
            if let Some(predecessor) = predecessor {
                leader_term.depose(predecessor.control_address);
            }
            let Err(why) = leader_term
                .run(callers, &mut *self.listener, &mut self.heartbeats, &self.leadership)
                .await;
            self.leadership.send_replace(Leadership::Unknown);
            self.stores.store.set_custody(false);
            if let Deposed::SecondCluster(why) = why {
                leader_term.fence_own_executors().await;
                return Err(why.into());
            }
            tracing::warn!("no longer leading: {why}");
        }
    }
}

/// What it takes to become the next leader.
struct Succession<'a> {
    config: &'a mut Config,
    stores: &'a Stores,
    clock: Clock,
    began_in_doubt: bool,
}

impl Succession<'_> {
    /// Follows until this controller has the lease and every record. `None` if it must then start over.
    async fn prepare(
        mut self,
        candidate: &mut Candidate,
    ) -> Result<Option<(Won, Follower)>, Unreadable> {
        let ((target, targets), (is_warm, warmth)) =
            (watch::channel(Target::Unknown), watch::channel(false));
        let (mut won, mirror) = {
            let mut mirror = std::pin::pin!(self.mirror(targets, &is_warm));
            let mut won = tokio::select! {
                biased;
                won = candidate.campaign(Following { target: &target, is_warm: warmth }) => won?,
                _ = &mut mirror => unreachable!("it has not been given its last target"),
            };
            target.send_replace(Target::Last(won.writer.changes()));
            let Ok(mirror) = won.writer.keep_lease_during(mirror).await else { return Ok(None) };
            (won, mirror)
        };
        let Some(mut follower) = self.verify(&mut won.writer, mirror).await? else {
            return Ok(None);
        };
        if self.began_in_doubt {
            let disowned = custody::disown_anchors(
                self.stores,
                &mut won.writer,
                &mut follower,
                self.clock.wall(),
            );
            let Ok(is_copy) = disowned.await else { return Ok(None) };
            // That would be the original's leader.
            won.predecessor.take_if(|_| is_copy);
        }
        Ok(Some((won, follower)))
    }

    /// A mirror that has the lease's checksum is right. Any other is replaced by a reading of every record
    /// under the lease, before anything is concluded from it.
    async fn verify(
        &mut self,
        writer: &mut MetadataWriter,
        mirror: Mirror,
    ) -> Result<Option<Follower>, Unreadable> {
        let Mirror { follower, inventory, .. } = mirror;
        writer.adopt(inventory);
        if writer.has_all_records() == Some(true) {
            return follower.check().map(|()| Some(follower));
        }
        drop(follower);
        let (last, is_warm) =
            (watch::Sender::new(Target::Last(writer.changes())), watch::Sender::new(false));
        let read = writer.keep_lease_during(self.mirror(last.subscribe(), &is_warm)).await;
        let Ok(Mirror { follower, inventory, .. }) = read else { return Ok(None) };
        // This confirms that nobody else has written meanwhile.
        let Ok(()) = writer.commit(Vec::new()).await else { return Ok(None) };
        follower.check()?;
        writer.adopt(inventory);
        if self.config.policy.trust_metadata || writer.has_all_records().is_none() {
            writer.trust_records();
        }
        // An unreadable record explains a difference, and itself stops all deletion.
        if writer.has_all_records() == Some(false) && follower.can_read_all() {
            tracing::error!(
                "not leading: the metadata store shows other records than the last leader left \
                 there. Restart the metadata nodes one at a time, so that each checks its disk. \
                 If records were changed on purpose, start a controller once with \
                 --trust-metadata; it deletes whatever they do not name"
            );
            return Ok(None);
        }
        Ok(Some(follower))
    }

    async fn mirror(
        &mut self,
        target: watch::Receiver<Target>,
        is_warm: &watch::Sender<bool>,
    ) -> Mirror {
        let (config, clock) = (&mut *self.config, &self.clock);
        let store_pace = StorePace::of(&self.stores.store);
        let new_follower = || {
            let leader = Leader {
                name: config.name.clone(),
                api_url: config.api_url.clone(),
                term: Term::default(),
                policy: config.policy,
                store_pace,
                vault: config.vault.clone(),
                rng: StdRng::from_rng(&mut config.rng),
            };
            Follower::new(leader, clock.now())
        };
        Mirror::follow(&self.stores.metadata, clock.clone(), new_follower, target, is_warm).await
    }
}

async fn hang_up_on_all(listener: &mut dyn Listener) -> Infallible {
    loop {
        if listener.accept().await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
