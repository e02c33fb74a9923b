//! A node's connection to whichever controller leads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Down, Greeting, HEARTBEAT, Hello, Up};
use driftwood_protocol::{Term, UnsupportedFormat};
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::{Encoding, Inbound, Network, Outbound, format_mismatch, handshake};

/// How long the leader may be silent before we look for another. Counting it in our own heartbeats,
/// rather than reading the clock, keeps a node that was itself paused from hanging up.
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(50);
/// Reports wait their turn, so only heartbeats that the leader does not read can add up to this.
const QUEUED_BYTES_MAX: usize = 64 << 20;

/// What an [`Uplink`] tells its node.
#[derive(Debug)]
pub enum UplinkEvent<M> {
    /// It has found a leader. Reports made before now may have been lost.
    Connected,
    /// It has lost that leader, and is looking for one.
    Disconnected,
    /// A message from the leader.
    Message(M),
    /// The cluster is at a level that this build cannot read. Nothing follows.
    Refused(UnsupportedFormat),
}

/// Keeps a node connected to the leading controller, and sends its heartbeats.
pub struct Uplink {
    /// How to reach controllers.
    pub network: Arc<dyn Network>,
    /// The control address of every controller.
    pub controllers: Vec<String>,
    /// Who we are.
    pub hello: Hello,
    /// How often to report our vitals.
    pub heartbeat: Duration,
}

impl Uplink {
    /// Carries `reports` up and `events` down until the node drops its end of either.
    ///
    /// Reports are dropped while there is no leader.
    pub async fn run<R: Serialize, M: DeserializeOwned>(
        self,
        mut vitals: impl FnMut() -> R,
        mut reports: mpsc::UnboundedReceiver<R>,
        events: mpsc::Sender<UplinkEvent<M>>,
    ) {
        let mut highest = Term::default();
        loop {
            let discard = async { while reports.recv().await.is_some() {} };
            let leader = tokio::select! {
                biased;
                () = discard => return,
                leader = self.find_leader::<M>(highest) => leader,
            };
            let (term, mut inbound, mut outbound) = match leader {
                Ok(leader) => leader,
                Err(mismatch) => {
                    _ = events.send(UplinkEvent::Refused(mismatch)).await;
                    return;
                }
            };
            highest = term;
            tracing::info!(%term, "connected to the leading controller");
            if events.send(UplinkEvent::Connected).await.is_err() {
                return;
            }
            let session = run_session(
                (&mut inbound, &mut outbound),
                self.heartbeat,
                &mut vitals,
                &mut reports,
                &events,
            );
            let Err(error) = session.await else { return };
            tracing::warn!(%error, "lost the leading controller");
            _ = timeout(HEARTBEAT, outbound.send(&Up::<R>::Goodbye)).await;
            if events.send(UplinkEvent::Disconnected).await.is_err() {
                return;
            }
        }
    }

    /// Calls every controller at once, so that one that is paused hides no other.
    async fn find_leader<M: DeserializeOwned>(
        &self,
        at_least: Term,
    ) -> Result<(Term, Inbound, Outbound), UnsupportedFormat> {
        let calls = self.controllers.iter().map(|address| {
            Box::pin(async move {
                loop {
                    match timeout(HANDSHAKE_TIMEOUT, self.connect::<M>(address)).await {
                        Ok(Ok(leader)) if leader.0 >= at_least => return Ok(leader),
                        Ok(Err(error)) if let Some(it) = format_mismatch(&error) => return Err(it),
                        _ => sleep(REDIAL).await,
                    }
                }
            })
        });
        futures::future::select_all(calls).await.0
    }

    async fn connect<M: DeserializeOwned>(
        &self,
        address: &str,
    ) -> io::Result<(Term, Inbound, Outbound)> {
        let socket = self.network.connect(address).await?;
        let (mut inbound, mut outbound) =
            handshake(socket, Encoding::Json, self.hello.formats).await?;
        outbound.send(&Greeting::Node(self.hello.clone())).await?;
        match inbound.recv::<Down<M>>().await? {
            Down::Leading(term) => Ok((term, inbound, outbound)),
            Down::Message(_) => Err(io::Error::other("the controller did not state its term")),
        }
    }
}

/// Returns an error when the connection is lost, and `Ok` when the node is done with it.
async fn run_session<R: Serialize, M: DeserializeOwned>(
    (inbound, outbound): (&mut Inbound, &mut Outbound),
    heartbeat: Duration,
    vitals: &mut impl FnMut() -> R,
    reports: &mut mpsc::UnboundedReceiver<R>,
    events: &mpsc::Sender<UplinkEvent<M>>,
) -> io::Result<()> {
    let mut heartbeats = interval(heartbeat);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut silent_heartbeats = 0;
    // A message that the node has no room for yet. Heartbeats must go on while it waits.
    let mut undelivered = None;
    loop {
        tokio::select! {
            biased;
            _ = heartbeats.tick() => {
                silent_heartbeats += u32::from(undelivered.is_none());
                if heartbeat * silent_heartbeats > LEADER_TIMEOUT || outbound.queued_bytes() > QUEUED_BYTES_MAX {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                outbound.push(&Up::Message(vitals()));
                // A long run of orders would otherwise keep the flush below from its turn.
                outbound.flush().now_or_never().transpose()?;
            }
            room = events.reserve(), if undelivered.is_some() => {
                let (Ok(room), Some(message)) = (room, undelivered.take()) else { return Ok(()) };
                room.send(UplinkEvent::Message(message));
            }
            down = inbound.recv::<Down<M>>(), if undelivered.is_none() => {
                silent_heartbeats = 0;
                if let Down::Message(message) = down? {
                    undelivered = Some(message);
                }
            }
            report = reports.recv(), if !outbound.is_full() => match report {
                Some(report) => outbound.push(&Up::Message(report)),
                None => return Ok(()),
            },
            flushed = outbound.flush(), if outbound.queued_bytes() > 0 => flushed?,
        }
    }
}
