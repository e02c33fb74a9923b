//! A follower's connection to the leader, and its proof that it could take over.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Store;
use driftwood_journal::Journal;
use driftwood_metadata::Metadata;
use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::ClusterId;
use driftwood_protocol::control::{Down, Greeting, Up};
use driftwood_protocol::timeouts::{
    CONTROL_DIAL_TIMEOUT, LEASE_CONFIRM_EVERY, LEASE_POLL_EVERY, STORE_TRIAL_TIMEOUT,
};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{FromFollower, ToFollower};
use crate::metadata_writer::{CALL_TIMEOUT, within};
use crate::mirror::Target;
use crate::records::LEASE_KEY;

/// For how long a read shows that the metadata store and the journal are in reach. The next may time out once.
const READ_COUNTS_FOR: Duration =
    LEASE_CONFIRM_EVERY.saturating_add(CALL_TIMEOUT).saturating_add(Duration::from_secs(2));

const ASK_JOURNAL_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// When the leader last said anything, and when it last said that all is well.
#[derive(Clone, Copy, Default)]
pub struct Contacts {
    pub heard_at: Option<Instant>,
    pub reassured_at: Option<Instant>,
}

pub struct LeaderWatcher {
    pub network: Arc<dyn Network>,
    pub metadata: Arc<dyn Metadata>,
    pub store: Store,
    pub journal: Journal,
    pub cluster: ClusterId,
    /// The leader's.
    pub address: String,
    /// Ours.
    pub name: String,
    /// Ours.
    pub api_url: String,
    pub contacts: watch::Sender<Contacts>,
    pub target: watch::Sender<Target>,
    /// Whether this controller has read the records.
    pub is_warm: watch::Receiver<bool>,
}

/// When this controller last showed what it reaches.
#[derive(Clone, Copy)]
struct ReadAt {
    /// The metadata store and most journal nodes, which is enough to lead.
    enough: Instant,
    /// Every journal node. The leader may die together with one, and a seal then needs the others.
    whole_journal: Instant,
}

enum Outcome {
    Answered,
    Rejected,
    Unanswered,
}

impl LeaderWatcher {
    /// Returns once a leader that has answered before rejects our connection. One that never answered
    /// may just be behind a firewall, and the two of us would then take the lease from each other in
    /// turn.
    pub async fn run(self) {
        // The lease has just been read, which is how the leader is known.
        let now = Instant::now();
        let read_at = watch::Sender::new(ReadAt { enough: now, whole_journal: now });
        tokio::select! {
            biased;
            () = self.follow_until_rejected(&read_at) => {}
            never = self.keep_reading_lease(&read_at) => match never {},
            never = self.keep_asking_journal(&read_at) => match never {},
        }
    }

    /// In a quiet cluster nothing else would show that this controller has lost the metadata store or the journal.
    async fn keep_reading_lease(&self, read_at: &watch::Sender<ReadAt>) -> Infallible {
        loop {
            let age = read_at.borrow().enough.elapsed();
            sleep(LEASE_CONFIRM_EVERY.saturating_sub(age).max(ASK_JOURNAL_AGAIN_AFTER)).await;
            while within(CALL_TIMEOUT, self.metadata.get(LEASE_KEY)).await.is_err() {
                sleep(LEASE_POLL_EVERY).await;
            }
            if self.journal.is_in_reach().await {
                read_at.send_modify(|it| it.enough = Instant::now());
            }
        }
    }

    async fn keep_asking_journal(&self, read_at: &watch::Sender<ReadAt>) -> Infallible {
        loop {
            let age = read_at.borrow().whole_journal.elapsed();
            sleep(LEASE_CONFIRM_EVERY.saturating_sub(age).max(ASK_JOURNAL_AGAIN_AFTER)).await;
            // A node that has died must not be awaited for longer than it stays registered.
            if timeout(CALL_TIMEOUT, self.journal.is_wholly_in_reach()).await == Ok(true) {
                read_at.send_modify(|it| it.whole_journal = Instant::now());
            }
        }
    }

    async fn follow_until_rejected(&self, read_at: &watch::Sender<ReadAt>) {
        let mut has_answered = false;
        loop {
            match self.follow(read_at).await {
                Outcome::Answered => has_answered = true,
                Outcome::Rejected if has_answered => return,
                Outcome::Rejected | Outcome::Unanswered => sleep(LEASE_POLL_EVERY).await,
            }
        }
    }

    /// Answers the leader's heartbeats for as long as they come.
    async fn follow(&self, read_at: &watch::Sender<ReadAt>) -> Outcome {
        let socket = match timeout(
            CONTROL_DIAL_TIMEOUT,
            self.network.connect_to(driftwood_tls::Role::Controller, &self.address),
        )
        .await
        {
            Ok(Ok(socket)) => socket,
            Ok(Err(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
                return Outcome::Rejected;
            }
            _ => return Outcome::Unanswered,
        };
        let greeted = handshake(socket, Encoding::Json);
        let (mut inbound, mut outbound) = match timeout(CONTROL_DIAL_TIMEOUT, greeted).await {
            Ok(Ok(channel)) => channel,
            Ok(Err(_)) => return Outcome::Rejected,
            Err(_) => return Outcome::Unanswered,
        };
        let (name, api_url) = (self.name.clone(), self.api_url.clone());
        outbound.push(&Greeting::Follower(self.cluster, name, api_url));
        let mut has_answered = false;
        let mut store_trial = JoinSet::new();
        loop {
            let heartbeat = async {
                outbound.flush().await?;
                inbound.recv::<Down<ToFollower>>().await
            };
            match timeout(CONTROL_DIAL_TIMEOUT, heartbeat).await {
                Ok(Ok(Down::Message(ToFollower::Reassurance(changes)))) => {
                    self.handle_reassurance(changes)
                }
                Ok(Ok(Down::Message(ToFollower::TryStore))) => {
                    if store_trial.is_empty() {
                        store_trial.spawn(writes_promptly(self.store.clone()));
                    }
                }
                Ok(Ok(Down::Cluster(theirs))) if theirs == self.cluster => {}
                // Our leader has left that address.
                Ok(Ok(Down::Cluster(_))) => return Outcome::Rejected,
                Ok(Ok(_)) => {
                    has_answered = true;
                    self.contacts.send_modify(|it| it.heard_at = Some(Instant::now()));
                    let ReadAt { enough, whole_journal } = *read_at.borrow();
                    let could_lead = *self.is_warm.borrow() && enough.elapsed() < READ_COUNTS_FOR;
                    let is_ready = could_lead && whole_journal.elapsed() < READ_COUNTS_FOR;
                    outbound.push(&Up::Message(FromFollower::IsReady(is_ready)));
                    if matches!(store_trial.try_join_next(), Some(Ok(true))) && could_lead {
                        outbound.push(&Up::Message(FromFollower::StoreWorks));
                    }
                }
                _ if has_answered => return Outcome::Answered,
                Ok(Err(_)) => return Outcome::Rejected,
                Err(_) => return Outcome::Unanswered,
            }
        }
    }

    fn handle_reassurance(&self, changes: u64) {
        self.contacts.send_modify(|it| it.reassured_at = Some(Instant::now()));
        // We may have taken the lease since the leader said this.
        self.target.send_if_modified(|target| match target {
            Target::AtLeast(known) => std::mem::replace(known, changes) != changes,
            Target::Unknown | Target::Last(_) => false,
        });
    }
}

/// It gets half of the leader's time, so that a store which is slow for both makes neither look better.
async fn writes_promptly(store: Store) -> bool {
    matches!(timeout(STORE_TRIAL_TIMEOUT / 2, store.try_write()).await, Ok(Ok(())))
}
