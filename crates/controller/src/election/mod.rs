//! Waits for the lease to fall vacant, and claims it.
//!
//! The claim is a compare-and-swap, so when it is made matters for speed only. A controller that cannot
//! read the lease gives up without having written anything.
//!
//! A read costs a quorum write, so there are few while the leader itself keeps saying that all is well.
//!
//! A leader that neither says anything nor renews the lease is replaced in about half a second. One that still
//! speaks gets longer, since it is only busy or waiting for the metadata store. Both times are counted in reads
//! that succeeded, so they stretch when this controller or the store is slow too.

mod messages;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Store;
use driftwood_metadata::{Error, Metadata, Op, Version, Versioned};
use driftwood_net::Network;
use driftwood_protocol::timeouts::{
    FOLLOWER_CONTACT_MAX, LEASE_EXPIRES_AFTER, LEASE_POLL_EVERY, SILENT_LEASE_EXPIRES_AFTER,
};
use driftwood_protocol::{ClusterId, FormatLevel, Term};
use rand::Rng;
use rand::rngs::StdRng;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub use self::messages::{FromFollower, ToFollower};
use self::watcher::{Contacts, LeaderWatcher};
use crate::metadata_writer::{CALL_TIMEOUT, MetadataWriter, within};
use crate::mirror::Target;
use crate::older_cluster::older_leader;
use crate::records::{self, Contact, LEASE_KEY, Lease, encode, split_level};
use crate::{Leadership, Stores, Unreadable};

pub struct Candidate {
    cluster: ClusterId,
    contact: Contact,
    metadata: Arc<dyn Metadata>,
    store: Store,
    journal: driftwood_journal::Journal,
    network: Arc<dyn Network>,
    leadership: watch::Sender<Leadership>,
    /// Whether a lease in our own name is one that nobody uses: our last process's, or a claim
    /// whose answer was lost. Otherwise we gave it up, and others go first.
    may_reclaim: bool,
    /// How long a leader may be wholly silent.
    silence_max: Duration,
    rng: StdRng,
}

/// What a campaign and the rest of a follower tell each other.
pub struct Following<'a> {
    /// How far the leader is known to have written.
    pub target: &'a watch::Sender<Target>,
    /// Whether this controller has read the records.
    pub is_warm: watch::Receiver<bool>,
}

/// The lease.
pub struct Won {
    pub writer: MetadataWriter,
    /// The controller that led before, if that was another.
    pub predecessor: Option<Contact>,
}

/// What has been seen of the lease during one leader's term.
#[derive(Default)]
struct LeaseWatch {
    term: Term,
    version: Version,
    /// Only reads that succeed count, so an outage of the store deposes nobody.
    unchanged_for: Duration,
    contacts: watch::Sender<Contacts>,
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
            let trusted_until =
                self.contacts.borrow().reassured_at.map(|at| at + FOLLOWER_CONTACT_MAX);
            if let Some(later) = trusted_until.filter(|it| *it > until) {
                (until, self.has_fallen_silent) = (later, true);
            }
        }
    }

    /// A leader that was never heard may just be behind a firewall.
    fn is_leader_silent(&self) -> bool {
        self.contacts
            .borrow()
            .heard_at
            .is_some_and(|at| at.elapsed() >= self.unchanged_for.max(FOLLOWER_CONTACT_MAX))
    }

    /// Fails if the lease is being renewed at a level that this build cannot run at. Taking it over
    /// would stop every node of the older release.
    fn refuse_older_leader(
        &self,
        lease: &Lease,
        version: Version,
        level: FormatLevel,
    ) -> Result<(), Unreadable> {
        if level >= FormatLevel::CURRENT || lease.term != self.term || version == self.version {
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
        stores: &Stores,
        network: Arc<dyn Network>,
        leadership: watch::Sender<Leadership>,
        evict_after: Duration,
        rng: StdRng,
    ) -> Self {
        // An operator who allows executors a long silence means it for the leader too.
        let silence_max =
            evict_after.saturating_mul(2).clamp(SILENT_LEASE_EXPIRES_AFTER, LEASE_EXPIRES_AFTER);
        Self {
            cluster,
            contact,
            metadata: stores.metadata.clone(),
            store: stores.store.clone(),
            journal: stores.journal.clone(),
            network,
            leadership,
            may_reclaim: true,
            silence_max,
            rng,
        }
    }

    /// Returns once we have the lease.
    pub async fn campaign(&mut self, following: Following<'_>) -> Result<Won, Unreadable> {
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
                    let found = found.as_ref().map(decode).transpose()?;
                    if let Some(((lease, version), level)) = &found {
                        lease_watch.refuse_older_leader(lease, *version, *level)?;
                    }
                    let found = found.map(|(lease, _)| lease);
                    following.target.send_replace(Target::AtLeast(
                        found.as_ref().map_or(0, |(lease, _)| lease.changes),
                    ));
                    if found
                        .as_ref()
                        .is_none_or(|found| self.is_vacant(found, &mut lease_watch, &following))
                        && let Some(writer) = self.claim(found.as_ref()).await
                    {
                        self.leadership.send_replace(Leadership::Unknown);
                        let predecessor = found
                            .map(|(lease, _)| lease.holder)
                            .filter(|it| it.name != self.contact.name);
                        return Ok(Won { writer, predecessor });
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
        following: &Following,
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
                let watcher = LeaderWatcher {
                    network: self.network.clone(),
                    metadata: self.metadata.clone(),
                    store: self.store.clone(),
                    journal: self.journal.clone(),
                    cluster: self.cluster,
                    address: control_address,
                    name: self.contact.name.clone(),
                    api_url: self.contact.api_url.clone(),
                    contacts: lease_watch.contacts.clone(),
                    target: following.target.clone(),
                    is_warm: following.is_warm.clone(),
                };
                lease_watch.watcher.spawn(watcher.run());
            }
        }
        let unchanged_for = lease_watch.handle_read(*version);
        if is_ours {
            self.may_reclaim || unchanged_for >= 2 * LEASE_EXPIRES_AFTER
        } else {
            let is_lost = lease_watch.is_gone
                || (unchanged_for >= self.silence_max && lease_watch.is_leader_silent());
            // One that would have to read every record lets another go first.
            (is_lost && *following.is_warm.borrow()) || unchanged_for >= LEASE_EXPIRES_AFTER
        }
    }

    /// The claim itself raises the format level of a cluster that an older release has stored.
    async fn claim(&mut self, old: Option<&(Lease, Version)>) -> Option<MetadataWriter> {
        let term = old.map_or(Term(0), |(lease, _)| lease.term).next();
        let checksum = old.and_then(|(lease, _)| lease.checksum);
        let (nonce, changes) = (self.rng.random(), old.map_or(0, |(lease, _)| lease.changes));
        let lease =
            Lease { term, holder: self.contact.clone(), nonce, serial: 0, checksum, changes };
        let expect = old.map(|&(_, version)| version).into();
        let put = Op::Put { key: LEASE_KEY.to_owned(), value: encode(&lease), expect };
        let outcome = within(CALL_TIMEOUT, self.metadata.commit(vec![put])).await;
        self.may_reclaim = match outcome {
            Ok(_) => false,
            Err(Error::Unavailable(_)) => true,
            Err(_) => self.may_reclaim,
        };
        let version = *outcome.ok()?.first()?;
        Some(MetadataWriter::new(self.metadata.clone(), lease, version))
    }
}

fn decode(found: &Versioned) -> Result<((Lease, Version), FormatLevel), Unreadable> {
    let unreadable = |problem| Unreadable { path: LEASE_KEY.to_owned(), problem };
    let (format, _) = split_level(&found.value).map_err(unreadable)?;
    Ok(((records::decode(&found.value).map_err(unreadable)?, found.version), format))
}
