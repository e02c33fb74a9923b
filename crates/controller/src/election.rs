//! Waits for the lease to fall vacant, and claims it.
//!
//! The claim is a compare-and-swap, so when it is made matters for speed only. A controller that cannot
//! read the lease gives up without having written anything.
//!
//! A read costs a quorum write, so there is none while the leader itself keeps saying that all is well.

use std::sync::Arc;
use std::time::Duration;

use driftwood_metadata::{Error, Metadata, Op, Version, Versioned};
use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::control::{Down, Greeting, Up};
use driftwood_protocol::timeouts::{
    CONTROL_DIAL_TIMEOUT, FOLLOWER_CONTACT_MAX, LEASE_EXPIRES_AFTER, LEASE_POLL_EVERY,
};
use driftwood_protocol::{ClusterId, FormatLevel, FormatRange, Term};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::metadata_writer::{CALL_TIMEOUT, MetadataWriter, cluster_format, within};
use crate::older_cluster::older_leader;
use crate::records::{self, Contact, LEASE_KEY, Lease, encode, split_level};
use crate::{Leadership, Unreadable};

pub struct Candidate {
    cluster: ClusterId,
    contact: Contact,
    metadata: Arc<dyn Metadata>,
    network: Arc<dyn Network>,
    leadership: watch::Sender<Leadership>,
    /// Whether a lease in our own name is one that nobody uses: our last process's, or a claim
    /// whose answer was lost. Otherwise we gave it up, and others go first.
    may_reclaim: bool,
}

/// What has been seen of the lease during one leader's term.
#[derive(Default)]
struct LeaseWatch {
    term: Term,
    version: Version,
    /// Only reads that succeed count, so an outage of the store deposes nobody.
    unchanged_for: Duration,
    /// When the leader last said that all is well.
    reassured_at: watch::Sender<Option<Instant>>,
    /// Ends when the leader is known to be gone.
    watcher: JoinSet<()>,
    is_gone: bool,
    /// Whether the next read follows a time in which the leader said so.
    has_fallen_silent: bool,
}

impl LeaseWatch {
    /// Returns when it is time to read the lease again.
    async fn wait(&mut self) {
        let mut until = Instant::now() + LEASE_POLL_EVERY;
        while until > Instant::now() {
            tokio::select! {
                biased;
                Some(_) = self.watcher.join_next() => return self.is_gone = true,
                () = sleep_until(until) => {}
            }
            let trusted_until = self.reassured_at.borrow().map(|at| at + FOLLOWER_CONTACT_MAX);
            if let Some(later) = trusted_until.filter(|it| *it > until) {
                (until, self.has_fallen_silent) = (later, true);
            }
        }
    }

    /// Fails if the lease is being renewed at a level that this build cannot run at. Taking it over
    /// would stop every node of the older release.
    fn refuse_older_leader(
        &self,
        lease: &Lease,
        version: Version,
        level: FormatLevel,
    ) -> Result<(), Unreadable> {
        if level >= FormatLevel::OLDEST || lease.term != self.term || version == self.version {
            return Ok(());
        }
        Err(older_leader(&lease.holder.name, level))
    }

    /// Takes in a read of the lease, and returns for how long the leader has shown no sign of life.
    fn handle_read(&mut self, version: Version) -> Duration {
        let is_unchanged = std::mem::replace(&mut self.version, version) == version;
        self.unchanged_for = match std::mem::take(&mut self.has_fallen_silent) {
            true => FOLLOWER_CONTACT_MAX,
            false if is_unchanged => self.unchanged_for + LEASE_POLL_EVERY,
            false => Duration::ZERO,
        };
        self.unchanged_for
    }
}

impl Candidate {
    pub fn new(
        cluster: ClusterId,
        contact: Contact,
        metadata: Arc<dyn Metadata>,
        network: Arc<dyn Network>,
        leadership: watch::Sender<Leadership>,
    ) -> Self {
        Self { cluster, contact, metadata, network, leadership, may_reclaim: true }
    }

    /// Returns once we lead, with the controller that led before if that was another.
    pub async fn campaign(
        &mut self,
        rng: &mut StdRng,
    ) -> Result<(MetadataWriter, Option<Contact>), Unreadable> {
        let mut lease_watch = LeaseWatch::default();
        let mut is_in_outage = false;
        loop {
            let read = within(CALL_TIMEOUT, self.metadata.get(LEASE_KEY)).await;
            if let (Err(error), false) =
                (&read, std::mem::replace(&mut is_in_outage, read.is_err()))
            {
                tracing::warn!(%error, "cannot tell who leads");
            }
            match read {
                Ok(found) => {
                    let (found, format) = match &found {
                        Some(found) => decode(found).map(|(lease, at)| (Some(lease), Some(at)))?,
                        None => (None, cluster_format(&*self.metadata).await?),
                    };
                    if let (Some((lease, version)), Some(level)) = (&found, format) {
                        lease_watch.refuse_older_leader(lease, *version, level)?;
                    }
                    // The claim itself raises a stopped cluster of an older release.
                    let format =
                        format.map_or(FormatLevel::NEWEST, |it| it.max(FormatLevel::OLDEST));
                    if found.as_ref().is_none_or(|found| self.is_vacant(found, &mut lease_watch))
                        && let Some(writer) = self.claim(found.as_ref(), format, rng.random()).await
                    {
                        let predecessor = found.map(|(lease, _)| lease.holder);
                        return Ok((writer, predecessor.filter(|it| it.name != self.contact.name)));
                    }
                }
                Err(_) => {
                    (lease_watch.unchanged_for, lease_watch.has_fallen_silent) =
                        (Duration::ZERO, false)
                }
            }
            lease_watch.wait().await;
        }
    }

    fn is_vacant(
        &mut self,
        (lease, version): &(Lease, Version),
        lease_watch: &mut LeaseWatch,
    ) -> bool {
        let is_ours = lease.holder.name == self.contact.name;
        if lease.term != lease_watch.term {
            *lease_watch = LeaseWatch { term: lease.term, ..LeaseWatch::default() };
            let Contact { name, control_address, api_url } = lease.holder.clone();
            if is_ours {
                self.leadership.send_replace(Leadership::Unknown);
            } else {
                tracing::info!(leader = name, term = %lease.term, "following");
                self.may_reclaim = false;
                self.leadership.send_replace(Leadership::Following {
                    api_url,
                    control_address: control_address.clone(),
                });
                let (network, name) = (self.network.clone(), self.contact.name.clone());
                let reassured_at = lease_watch.reassured_at.clone();
                lease_watch.watcher.spawn(watch_leader(
                    network,
                    self.cluster,
                    control_address,
                    name,
                    reassured_at,
                ));
            }
        }
        let unchanged_for = lease_watch.handle_read(*version);
        if is_ours {
            self.may_reclaim || unchanged_for >= 2 * LEASE_EXPIRES_AFTER
        } else {
            lease_watch.is_gone || unchanged_for >= LEASE_EXPIRES_AFTER
        }
    }

    async fn claim(
        &mut self,
        old: Option<&(Lease, Version)>,
        format: FormatLevel,
        nonce: u64,
    ) -> Option<MetadataWriter> {
        let term = old.map_or(Term(0), |(lease, _)| lease.term).next();
        let checksum = old.and_then(|(lease, _)| lease.checksum);
        let lease = Lease { term, holder: self.contact.clone(), nonce, serial: 0, checksum };
        let expect = old.map(|&(_, version)| version).into();
        let put = Op::Put { key: LEASE_KEY.to_owned(), value: encode(format, &lease), expect };
        let outcome = within(CALL_TIMEOUT, self.metadata.commit(vec![put])).await;
        self.may_reclaim = match outcome {
            Ok(_) => false,
            Err(Error::Unavailable(_)) => true,
            Err(_) => self.may_reclaim,
        };
        let version = *outcome.ok()?.first()?;
        Some(MetadataWriter::new(self.metadata.clone(), lease, format, version))
    }
}

fn decode(found: &Versioned) -> Result<((Lease, Version), FormatLevel), Unreadable> {
    let unreadable = |problem| Unreadable { path: LEASE_KEY.to_owned(), problem };
    let (format, _) = split_level(&found.value).map_err(unreadable)?;
    Ok(((records::decode(&found.value).map_err(unreadable)?, found.version), format))
}

/// Returns once a leader that has answered before rejects our connection. One that never answered
/// may just be behind a firewall, and the two of us would then take the lease from each other in
/// turn.
async fn watch_leader(
    network: Arc<dyn Network>,
    cluster: ClusterId,
    address: String,
    name: String,
    reassured_at: watch::Sender<Option<Instant>>,
) {
    let mut has_answered = false;
    loop {
        match follow(&*network, cluster, &address, &name, &reassured_at).await {
            FollowOutcome::Answered => has_answered = true,
            FollowOutcome::Rejected if has_answered => return,
            FollowOutcome::Rejected | FollowOutcome::Unanswered => sleep(LEASE_POLL_EVERY).await,
        }
    }
}

enum FollowOutcome {
    Answered,
    Rejected,
    Unanswered,
}

/// Answers the leader's heartbeats for as long as they come.
async fn follow(
    network: &dyn Network,
    cluster: ClusterId,
    address: &str,
    name: &str,
    reassured_at: &watch::Sender<Option<Instant>>,
) -> FollowOutcome {
    let socket = match timeout(CONTROL_DIAL_TIMEOUT, network.connect(address)).await {
        Ok(Ok(socket)) => socket,
        Ok(Err(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
            return FollowOutcome::Rejected;
        }
        _ => return FollowOutcome::Unanswered,
    };
    let greeted = handshake(socket, Encoding::Json, FormatRange::SUPPORTED);
    let (mut inbound, mut outbound) = match timeout(CONTROL_DIAL_TIMEOUT, greeted).await {
        Ok(Ok(channel)) => channel,
        Ok(Err(_)) => return FollowOutcome::Rejected,
        Err(_) => return FollowOutcome::Unanswered,
    };
    outbound.push(&Greeting::Follower(cluster, name.to_owned(), FormatRange::SUPPORTED));
    let mut has_answered = false;
    loop {
        let heartbeat = async {
            outbound.flush().await?;
            inbound.recv::<Down<()>>().await
        };
        match timeout(CONTROL_DIAL_TIMEOUT, heartbeat).await {
            Ok(Ok(Down::Message(()))) => _ = reassured_at.send_replace(Some(Instant::now())),
            Ok(Ok(Down::Cluster(theirs))) if theirs == cluster => {}
            // Our leader has left that address.
            Ok(Ok(Down::Cluster(_))) => return FollowOutcome::Rejected,
            Ok(Ok(_)) => {
                has_answered = true;
                outbound.push(&Up::Message(()));
            }
            _ if has_answered => return FollowOutcome::Answered,
            Ok(Err(_)) => return FollowOutcome::Rejected,
            Err(_) => return FollowOutcome::Unanswered,
        }
    }
}
