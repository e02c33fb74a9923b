//! A node's connection to whichever controller leads.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Down, Greeting, Hello, Secret, Up};
use driftwood_protocol::heartbeat::{HeartbeatPath, LogProgress};
use driftwood_protocol::timeouts::{
    ANCHOR_VITALS_EVERY, CONTROL_DIAL_TIMEOUT, CONTROL_REDIAL, HEARTBEAT_EVERY, LEADER_SILENCE_MAX,
    VITALS_EVERY,
};
use driftwood_protocol::{ClusterId, Term, UnsupportedFormat};
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::heartbeat::{Recipient, aligned_ticks, send_heartbeats};
use crate::{Encoding, Inbound, Network, Outbound, format_mismatch, handshake};

/// Reports wait their turn, so only vitals that the leader does not read can add up to this.
const QUEUED_BYTES_MAX: usize = 64 << 20;

/// What an [`Uplink`] tells its node.
#[derive(Debug)]
pub enum UplinkEvent<M> {
    /// Its `Hello` named no cluster, and it now belongs to this one. `Connected` follows.
    Joined(ClusterId),
    /// It has found a leader. Reports made before now may have been lost.
    Connected,
    /// It has lost that leader, and is looking for one.
    Disconnected,
    /// A message from the leader.
    Message(M),
    /// The cluster is at a level that this build cannot read. Nothing follows.
    Refused(UnsupportedFormat),
}

/// Keeps a node connected to the leading controller, and shows it that the node is alive.
pub struct Uplink {
    /// How to reach controllers.
    pub network: Arc<dyn Network>,
    /// The control address of every controller.
    pub controllers: Vec<String>,
    /// Who we are.
    pub hello: Hello,
    /// What an executor's heartbeats say. It must not block. An anchor sends none: the verdict on it
    /// takes far longer than any retransmission.
    pub log_progress: Option<Box<dyn Fn() -> LogProgress + Send + Sync>>,
}

/// A connection to a controller that has said that it leads.
struct Leader {
    cluster: ClusterId,
    term: Term,
    address: String,
    inbound: Inbound,
    outbound: Outbound,
}

/// What came of calling a controller.
enum Answer {
    Leads(Leader),
    /// It leads this cluster, which is not ours.
    Foreign(ClusterId),
}

/// What lasts from one connection to the next.
struct Node<R, M, V> {
    vitals: V,
    reports: mpsc::UnboundedReceiver<R>,
    events: mpsc::Sender<UplinkEvent<M>>,
    recipient: watch::Sender<Option<Recipient>>,
    started_at: Instant,
}

impl Uplink {
    /// Carries `reports` up and `events` down until the node drops its end of either.
    ///
    /// Reports are dropped while there is no leader.
    pub async fn run<R: Serialize, M: DeserializeOwned>(
        self,
        vitals: impl FnMut() -> R,
        reports: mpsc::UnboundedReceiver<R>,
        events: mpsc::Sender<UplinkEvent<M>>,
    ) {
        let ((recipient, latest), started_at) = (watch::channel(None), Instant::now());
        let heartbeats = async {
            let Some(log_progress) = &self.log_progress else { return pending().await };
            send_heartbeats(self.hello.boot, started_at, log_progress, latest).await
        };
        tokio::select! {
            biased;
            never = heartbeats => match never {},
            () = self.stay_connected(Node { vitals, reports, events, recipient, started_at }) => {}
        }
    }

    async fn stay_connected<R: Serialize, M: DeserializeOwned>(
        &self,
        mut node: Node<R, M, impl FnMut() -> R>,
    ) {
        let (mut hello, mut highest) = (self.hello.clone(), Term::default());
        loop {
            let discard = async { while node.reports.recv().await.is_some() {} };
            let found = tokio::select! {
                biased;
                () = discard => return,
                found = self.find_leader::<M>(&hello, highest) => found,
            };
            let mut leader = match found {
                Ok(leader) => leader,
                Err(mismatch) => {
                    _ = node.events.send(UplinkEvent::Refused(mismatch)).await;
                    return;
                }
            };
            highest = leader.term;
            if hello.cluster.replace(leader.cluster).is_none() {
                _ = node.events.send(UplinkEvent::Joined(leader.cluster)).await;
            }
            tracing::info!(term = %leader.term, "connected to the leading controller");
            if node.events.send(UplinkEvent::Connected).await.is_err() {
                return;
            }
            let Err(error) = self.run_session(&mut leader, &mut node).await else { return };
            tracing::warn!(%error, "lost the leading controller");
            _ = timeout(VITALS_EVERY, leader.outbound.send(&Up::<R>::Goodbye)).await;
            if node.events.send(UplinkEvent::Disconnected).await.is_err() {
                return;
            }
        }
    }

    /// Calls every controller at once, so that one that is paused hides no other.
    ///
    /// A leader of another cluster is passed over. The mistake may be that controller's, and what
    /// this node holds must then last until it is undone.
    async fn find_leader<M: DeserializeOwned>(
        &self,
        hello: &Hello,
        at_least: Term,
    ) -> Result<Leader, UnsupportedFormat> {
        let calls = self.controllers.iter().map(|address| {
            Box::pin(async move {
                let mut complained_of = None;
                loop {
                    match timeout(CONTROL_DIAL_TIMEOUT, self.connect::<M>(hello, address)).await {
                        Ok(Ok(Answer::Leads(leader))) if leader.term >= at_least => {
                            return Ok(leader);
                        }
                        Ok(Ok(Answer::Foreign(theirs))) if complained_of != Some(theirs) => {
                            complained_of = Some(theirs);
                            let ours = hello.cluster.unwrap_or_default();
                            tracing::error!(
                                "this node belongs to cluster {ours}, but the controller at \
                                 {address} leads cluster {theirs}; check --controllers, and the \
                                 stores that both were given"
                            );
                        }
                        Ok(Err(error)) if let Some(it) = format_mismatch(&error) => return Err(it),
                        _ => sleep(CONTROL_REDIAL).await,
                    }
                }
            })
        });
        futures::future::select_all(calls).await.0
    }

    async fn connect<M: DeserializeOwned>(
        &self,
        hello: &Hello,
        address: &str,
    ) -> io::Result<Answer> {
        let socket = self.network.connect(address).await?;
        let address = socket.peer.map_or(address.to_owned(), |peer| peer.to_string());
        let (mut inbound, mut outbound) = handshake(socket, Encoding::Json, hello.formats).await?;
        outbound.pad_next();
        outbound.send(&Greeting::Node(hello.clone())).await?;
        let Down::Cluster(cluster) = inbound.recv::<Down<M>>().await? else {
            return Err(io::Error::other("the controller did not name its cluster"));
        };
        if hello.cluster.is_some_and(|ours| ours != cluster) {
            return Ok(Answer::Foreign(cluster));
        }
        match inbound.recv::<Down<M>>().await? {
            Down::Leading(term) => {
                Ok(Answer::Leads(Leader { cluster, term, address, inbound, outbound }))
            }
            _ => Err(io::Error::other("the controller did not state its term")),
        }
    }

    /// Returns an error when the connection is lost, and `Ok` when the node is done with it.
    async fn run_session<R: Serialize, M: DeserializeOwned>(
        &self,
        Leader { address, inbound, outbound, .. }: &mut Leader,
        node: &mut Node<R, M, impl FnMut() -> R>,
    ) -> io::Result<()> {
        outbound.push(&Up::Message((node.vitals)()));
        let mut ticks = aligned_ticks(node.started_at, self.vitals_period(false));
        // A sum of our own ticks, so that a node that was itself paused does not hang up.
        let mut silence = Duration::ZERO;
        // A message that the node has no room for yet. Vitals must go on while it waits.
        let mut undelivered = None;
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    silence += ticks.period() * undelivered.is_none().into();
                    if silence > LEADER_SILENCE_MAX || outbound.queued_bytes() > QUEUED_BYTES_MAX {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    outbound.push(&Up::Message((node.vitals)()));
                    // A long run of orders would otherwise keep the flush below from its turn.
                    outbound.flush().now_or_never().transpose()?;
                }
                room = node.events.reserve(), if undelivered.is_some() => {
                    let (Ok(room), Some(message)) = (room, undelivered.take()) else { return Ok(()) };
                    room.send(UplinkEvent::Message(message));
                }
                down = inbound.recv::<Down<M>>(), if undelivered.is_none() => {
                    silence = Duration::ZERO;
                    match down? {
                        Down::Leading(_) | Down::Cluster(_) => {}
                        Down::Message(message) => undelivered = Some(message),
                        Down::Heartbeats(HeartbeatPath { key, are_arriving }) => {
                            node.recipient.send_replace(self.recipient(address, key));
                            ticks = aligned_ticks(node.started_at, self.vitals_period(are_arriving));
                            outbound.push(&Up::Message((node.vitals)()));
                        }
                    }
                }
                report = node.reports.recv(), if !outbound.is_full() => match report {
                    Some(report) => outbound.push(&Up::Message(report)),
                    None => return Ok(()),
                },
                flushed = outbound.flush(), if outbound.queued_bytes() > 0 => flushed?,
            }
        }
    }

    /// Vitals take the place of heartbeats that do not arrive, as on a network that drops all UDP.
    fn vitals_period(&self, heartbeats_arrive: bool) -> Duration {
        match self.log_progress {
            None => ANCHOR_VITALS_EVERY,
            Some(_) if heartbeats_arrive => VITALS_EVERY,
            Some(_) => HEARTBEAT_EVERY,
        }
    }

    fn recipient(&self, address: &str, key: Secret) -> Option<Recipient> {
        let sender = self.network.datagram_sender(address);
        let sender =
            sender.inspect_err(|error| tracing::warn!(%error, "cannot send heartbeats over UDP"));
        Some(Recipient { sender: sender.ok()?, key })
    }
}
