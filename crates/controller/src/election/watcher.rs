//! A follower's connection to the leader.

use std::sync::Arc;

use driftwood_net::{Encoding, Network, handshake};
use driftwood_protocol::control::{Down, Greeting, Up};
use driftwood_protocol::timeouts::{CONTROL_DIAL_TIMEOUT, LEASE_POLL_EVERY};
use driftwood_protocol::{ClusterId, FormatRange};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::mirror::Target;

/// When the leader last said anything, and when it last said that all is well.
#[derive(Clone, Copy, Default)]
pub struct Contacts {
    pub heard_at: Option<Instant>,
    pub reassured_at: Option<Instant>,
}

pub struct LeaderWatcher {
    pub network: Arc<dyn Network>,
    pub cluster: ClusterId,
    /// The leader's.
    pub address: String,
    /// Ours.
    pub name: String,
    pub contacts: watch::Sender<Contacts>,
    pub target: watch::Sender<Target>,
    /// Whether this controller has read the records, which each of its answers says.
    pub is_warm: watch::Receiver<bool>,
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
        let mut has_answered = false;
        loop {
            match self.follow().await {
                Outcome::Answered => has_answered = true,
                Outcome::Rejected if has_answered => return,
                Outcome::Rejected | Outcome::Unanswered => sleep(LEASE_POLL_EVERY).await,
            }
        }
    }

    /// Answers the leader's heartbeats for as long as they come.
    async fn follow(&self) -> Outcome {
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
        let greeted = handshake(socket, Encoding::Json, FormatRange::SUPPORTED);
        let (mut inbound, mut outbound) = match timeout(CONTROL_DIAL_TIMEOUT, greeted).await {
            Ok(Ok(channel)) => channel,
            Ok(Err(_)) => return Outcome::Rejected,
            Err(_) => return Outcome::Unanswered,
        };
        outbound.push(&Greeting::Follower(self.cluster, self.name.clone(), FormatRange::SUPPORTED));
        let mut has_answered = false;
        loop {
            let heartbeat = async {
                outbound.flush().await?;
                inbound.recv::<Down<u64>>().await
            };
            match timeout(CONTROL_DIAL_TIMEOUT, heartbeat).await {
                Ok(Ok(Down::Message(changes))) => self.handle_reassurance(changes),
                Ok(Ok(Down::Cluster(theirs))) if theirs == self.cluster => {}
                // Our leader has left that address.
                Ok(Ok(Down::Cluster(_))) => return Outcome::Rejected,
                Ok(Ok(_)) => {
                    has_answered = true;
                    self.contacts.send_modify(|it| it.heard_at = Some(Instant::now()));
                    outbound.push(&Up::Message(*self.is_warm.borrow()));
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
