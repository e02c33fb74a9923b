//! A node's connection to whichever controller leads.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::time::Duration;

use driftwood_protocol::control::{Down, Hello, Up};
use driftwood_protocol::heartbeat::{HeartbeatPath, LogProgress};
use driftwood_protocol::timeouts::{
    ANCHOR_VITALS_EVERY, HEARTBEAT_EVERY, LEADER_SILENCE_MAX, VITALS_EVERY,
};
use driftwood_protocol::{ClusterId, Term, UnsupportedFormat};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};

use crate::Network;
use crate::calling::{Caller, Leader, Standing};
use crate::heartbeat::{Recipients, aligned_ticks, send_heartbeats};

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
    /// Kept at how many controllers have said that they follow, on connections that are still open.
    pub followers: Arc<AtomicU8>,
}

/// What lasts from one connection to the next.
struct Node<R, M, V> {
    vitals: V,
    reports: mpsc::UnboundedReceiver<R>,
    questions: mpsc::Receiver<R>,
    events: mpsc::Sender<UplinkEvent<M>>,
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
        self.run_with_questions(vitals, reports, mpsc::channel(1).1, events).await;
    }

    /// The same, with `questions`: reports whose senders wait while the leader does not keep up. They go last.
    pub async fn run_with_questions<R: Serialize, M: DeserializeOwned>(
        self,
        vitals: impl FnMut() -> R,
        reports: mpsc::UnboundedReceiver<R>,
        questions: mpsc::Receiver<R>,
        events: mpsc::Sender<UplinkEvent<M>>,
    ) {
        let ((recipients, latest), started_at) =
            (watch::channel(Recipients::new()), Instant::now());
        let heartbeats = async {
            let Some(log_progress) = &self.log_progress else { return pending().await };
            send_heartbeats(self.hello.boot, started_at, log_progress, latest).await
        };
        let (found, leaders) = mpsc::channel(1);
        let (standing, _) = crate::watch::channel(Standing {
            cluster: self.hello.cluster,
            highest: Term::default(),
            has_leader: false,
        });
        let caller = Caller {
            network: &*self.network,
            hello: &self.hello,
            followers: &self.followers,
            standing,
            recipients,
            found,
        };
        let mut calls = FuturesUnordered::new();
        for (index, address) in self.controllers.iter().enumerate() {
            calls.push(caller.keep_calling(index, address));
        }
        tokio::select! {
            biased;
            never = heartbeats => match never {},
            Some(never) = calls.next() => match never {},
            () = self.stay_connected(&caller, leaders, Node { vitals, reports, questions, events, started_at }) => {}
        }
    }

    async fn stay_connected<R: Serialize, M: DeserializeOwned>(
        &self,
        caller: &Caller<'_>,
        mut leaders: Leaders,
        mut node: Node<R, M, impl FnMut() -> R>,
    ) {
        let mut successor = None;
        loop {
            let found = match successor.take() {
                Some(found) => found,
                None => tokio::select! {
                    biased;
                    () = async { while next_report(&mut node.reports, &mut node.questions).await.is_some() {} } => return,
                    found = next_leader(caller, &mut leaders) => found,
                },
            };
            let mut leader = match found {
                Ok(leader) => leader,
                Err(mismatch) => {
                    _ = node.events.send(UplinkEvent::Refused(mismatch)).await;
                    return;
                }
            };
            // They were meant for the last leader.
            while node.reports.try_recv().is_ok() || node.questions.try_recv().is_ok() {}
            let standing =
                Standing { cluster: Some(leader.cluster), highest: leader.term, has_leader: true };
            if caller.standing.send_replace(standing).cluster.is_none() {
                _ = node.events.send(UplinkEvent::Joined(leader.cluster)).await;
            }
            tracing::info!(term = %leader.term, "connected to the leading controller");
            if node.events.send(UplinkEvent::Connected).await.is_err() {
                return;
            }
            tokio::select! {
                biased;
                found = next_leader(caller, &mut leaders) => successor = Some(found),
                ended = self.run_session(caller, &mut leader, &mut node) => match ended {
                    Ok(()) => return,
                    Err(error) => tracing::warn!(%error, "lost the leading controller"),
                },
            }
            caller.standing.send_modify(|it| it.has_leader = successor.is_some());
            // A leader that has been replaced may well read nothing, and must not hold us up.
            let patience = if successor.is_some() { Duration::ZERO } else { VITALS_EVERY };
            _ = timeout(patience, leader.outbound.send(&Up::<R>::Goodbye)).await;
            if node.events.send(UplinkEvent::Disconnected).await.is_err() {
                return;
            }
        }
    }

    /// Returns an error when the connection is lost, and `Ok` when the node is done with it.
    async fn run_session<R: Serialize, M: DeserializeOwned>(
        &self,
        caller: &Caller<'_>,
        Leader { controller, inbound, outbound, .. }: &mut Leader,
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
                        Down::Leading(_) | Down::Cluster(_) | Down::Following(_) => {}
                        Down::Message(message) => undelivered = Some(message),
                        Down::Heartbeats(HeartbeatPath { key, are_arriving }) => {
                            caller.send_heartbeats_to(controller, key);
                            ticks = aligned_ticks(node.started_at, self.vitals_period(are_arriving));
                            outbound.push(&Up::Message((node.vitals)()));
                        }
                    }
                }
                report = next_report(&mut node.reports, &mut node.questions), if !outbound.is_full() => match report {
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
}

/// Nothing, once the node has dropped its end of `reports`. Cancel safe.
async fn next_report<R>(
    reports: &mut mpsc::UnboundedReceiver<R>,
    questions: &mut mpsc::Receiver<R>,
) -> Option<R> {
    tokio::select! {
        biased;
        report = reports.recv() => report,
        Some(question) = questions.recv() => Some(question),
    }
}

type Leaders = mpsc::Receiver<Result<Leader, UnsupportedFormat>>;

/// Waits for a leader that is better than the one that the node has, if it has one.
async fn next_leader(
    caller: &Caller<'_>,
    leaders: &mut Leaders,
) -> Result<Leader, UnsupportedFormat> {
    loop {
        let found = leaders.recv().await.expect("the caller has the other end");
        let standing = *caller.standing.borrow();
        if found.as_ref().map_or(!standing.has_leader, |leader| standing.prefers(leader)) {
            return found;
        }
    }
}
